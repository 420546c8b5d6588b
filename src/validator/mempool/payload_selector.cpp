#include "mempool/payload_selector.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// How long a batch waits for its author's previous batch, which may be lost.
constexpr Duration kPredecessorTimeout = 1s;
constexpr std::size_t kStrikeRotationCount = 2;
constexpr Duration kDeferralDelay = 1s;
constexpr std::size_t kDeferredBytesPerBlock = 32 * kKibibyte;
constexpr Duration kOverdueAge = 400ms;

}  // namespace

PayloadSelector::PayloadSelector(const ComponentContext& context, const LinkTable& links, const BatchPool& pool,
                                 const AuthorBudgets& budgets)
    : context_{context},
      links_{links},
      pool_{pool},
      budgets_{budgets},
      hints_(context.chain.get_validator_count()),
      strike_expiry_times_(context.chain.get_validator_count()),
      withheld_batch_count_{context.metrics.get_counter(
          "mempool_withheld_batches_total", "Committed batches that were fetched and never came from their author.")} {}

void PayloadSelector::record_hint(PeerIndex peer, AvailabilityHint hint) {
  if (hint.digest_prefixes.size() <= kMaxHintedBatchesPerAuthor * hints_.size())
    hints_[peer] = std::move(hint.digest_prefixes);
}

void PayloadSelector::record_withheld_batch(PeerIndex author, PeerIndex proposer, MonotonicTime now) {
  withheld_batch_count_.add();
  const Genesis& genesis = context_.chain.get_genesis();
  const auto block_count =
      static_cast<Duration::rep>(kStrikeRotationCount * genesis.validators.size() * genesis.term_length);
  strike_expiry_times_[author][proposer] = now + block_count * context_.chain.get_block_interval();
}

bool PayloadSelector::is_author_deferred(PeerIndex author, MonotonicTime now) const {
  const auto proposer_count =
      std::ranges::count_if(strike_expiry_times_[author], [&](const auto& strike) { return now < strike.second; });
  return static_cast<std::size_t>(proposer_count) > context_.chain.get_max_faulty_count();
}

// With f silent validators, a quorum is every honest one, and a single one that missed a batch would block it. An
// overdue batch is therefore listed if only a few would have to fetch it.
std::size_t PayloadSelector::get_min_holder_count(Duration age) const {
  const bool is_overdue = age > kOverdueAge + links_.get_quorum_round_trip();
  return context_.chain.get_quorum_size() - (is_overdue ? (context_.chain.get_max_faulty_count() + 2) / 3 : 0);
}

// A peer that repeats a prefix in its hint counts once.
PayloadSelector::HolderCounts PayloadSelector::count_holders() const {
  boost::unordered_flat_map<std::uint64_t, PeerIndex> last_holders;
  HolderCounts counts;
  for (PeerIndex author = 0; context_.chain.is_validator(author); ++author) {
    for (const BatchPool::Candidate& candidate : pool_.get_candidates(author)) {
      last_holders[candidate.batch.get_digest().get_prefix()] = context_.self;
      counts[candidate.batch.get_digest().get_prefix()] = 1;
    }
  }
  for (const PeerIndex peer : links_.get_connected_peers()) {
    for (const std::uint64_t prefix : hints_[peer]) {
      const auto last_holder = last_holders.find(prefix);
      if (last_holder != last_holders.end() && std::exchange(last_holder->second, peer) != peer) ++counts[prefix];
    }
  }
  return counts;
}

std::vector<BatchReference> PayloadSelector::list_eligible_batches(PeerIndex author, const HolderCounts& holder_counts,
                                                                   DigestSet& listed_digests, Instant now) const {
  if (pool_.get_candidates(author).empty() || budgets_.is_exhausted(author, now.monotonic)) return {};
  const bool is_deferred = is_author_deferred(author, now.monotonic);
  std::vector<BatchReference> batches;
  std::size_t total_bytes = 0;
  for (const auto& [batch, arrival_time] : pool_.get_candidates(author)) {
    const Duration age = now.monotonic - arrival_time;
    const std::size_t holder_count = holder_counts.at(batch.get_digest().get_prefix());
    const bool follows_predecessor =
        pool_.is_listed_or_committed(batch->previous_digest, listed_digests) || age > kPredecessorTimeout;
    if (holder_count < get_min_holder_count(age) || !follows_predecessor || batch->expiry_ms < now.unix_ms) continue;
    // Unless every peer holds them, a deferred author's batches are late and few, which bounds the fetches.
    const bool needs_fetches = is_deferred && holder_count <= links_.get_connected_peers().size();
    if (needs_fetches && (age < kDeferralDelay || total_bytes >= kDeferredBytesPerBlock)) continue;
    if (!listed_digests.insert(batch.get_digest()).second) continue;
    batches.push_back(*pool_.find_reference(batch.get_digest()));
    total_bytes += batch.get_encoded_size();
  }
  return batches;
}

std::vector<BatchReference> PayloadSelector::select_batches(DigestSet listed_digests, const BlockSpace& limit,
                                                            std::mt19937_64& generator, Instant now) {
  if (pool_.get_total_candidate_bytes() == 0) return {};
  const HolderCounts holder_counts = count_holders();
  std::vector<std::vector<BatchReference>> queues;
  for (PeerIndex author = 0; context_.chain.is_validator(author); ++author) {
    auto batches = list_eligible_batches(author, holder_counts, listed_digests, now);
    if (!batches.empty()) queues.push_back(std::move(batches));
  }
  // Neither the size nor the number of an author's batches affects its position.
  std::ranges::shuffle(queues, generator);
  truncate_to_fair_shares(queues, limit);
  std::vector<BatchReference> references;
  for (const auto& queue : queues) references.insert(references.end(), queue.begin(), queue.end());
  return references;
}

}  // namespace furrow::mempool
