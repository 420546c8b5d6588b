#include "mempool/payload_selector.h"

#include <numeric>

#include "mempool/round_tracker.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// How long a batch waits for its author's previous batch, if that has not arrived and may be lost.
constexpr Duration kPredecessorTimeout = 1s;
constexpr std::size_t kStrikeRotationCount = 2;
constexpr Duration kDeferralDelay = 1s;
constexpr std::size_t kDeferredBytesPerBlock = 32 * kKibibyte;
constexpr Duration kOverdueAge = 400ms;
constexpr Duration kTrustedBatchRetention = 1s;
// After one author has abused it, no other gets trust for the rest of the term.
constexpr Duration kTrustSuspension = 2s;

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
  add_strike(author, proposer, now);
}

// Faulty peers can request any batch, and so make this leader wait for hints. That is all they gain.
void PayloadSelector::record_request(PeerIndex peer, const BatchRequest& request, MonotonicTime now) {
  for (const Hash& digest : request.digests) {
    const auto entry = trusted_batches_.find(digest);
    if (entry == trusted_batches_.end() || std::ranges::count(entry->second.requesters, peer) > 0) continue;
    entry->second.requesters.push_back(peer);
    if (entry->second.requesters.size() <= context_.chain.get_max_faulty_count() / 2) continue;
    add_strike(entry->second.author, context_.self, now);
    trust_resume_time_ = now + kTrustSuspension;
    trusted_batches_.erase(entry);
  }
}

bool PayloadSelector::take_on_trust(const Batch& batch, Selection& selection, MonotonicTime now) {
  if (!has_responsive_rounds(context_.chain) || now < trust_resume_time_ ||
      selection.trusted_bytes + batch.get_encoded_size() > kMaxTrustedBytes) {
    return false;
  }
  selection.trusted_bytes += batch.get_encoded_size();
  trusted_batches_.try_emplace(batch.get_digest(), TrustedBatch{batch->author, now});
  return true;
}

void PayloadSelector::add_strike(PeerIndex author, PeerIndex proposer, MonotonicTime now) {
  const Genesis& genesis = context_.chain.get_genesis();
  const auto block_count =
      static_cast<Duration::rep>(kStrikeRotationCount * genesis.validators.size() * genesis.term_length);
  strike_expiry_times_[author][proposer] = now + block_count * context_.chain.get_block_interval();
}

std::size_t PayloadSelector::count_strikes(PeerIndex author, MonotonicTime now) const {
  const auto proposer_count =
      std::ranges::count_if(strike_expiry_times_[author], [&](const auto& strike) { return now < strike.second; });
  return static_cast<std::size_t>(proposer_count);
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

std::vector<BatchReference> PayloadSelector::list_eligible_batches(PeerIndex author, Selection& selection,
                                                                   Instant now) {
  if (pool_.get_candidates(author).empty() || budgets_.is_exhausted(author, now.monotonic)) return {};
  const std::size_t strike_count = count_strikes(author, now.monotonic);
  const bool is_deferred = strike_count > context_.chain.get_max_faulty_count();
  std::vector<BatchReference> batches;
  std::size_t total_bytes = 0;
  Hash previous_candidate;
  for (const auto& [batch, arrival_time] : pool_.get_candidates(author)) {
    if (selection.listed_digests.contains(batch.get_digest()) || batch->expiry_ms < now.unix_ms) continue;
    const Duration age = now.monotonic - arrival_time;
    const bool awaits_predecessor = age <= kPredecessorTimeout || batch->previous_digest == previous_candidate;
    previous_candidate = batch.get_digest();
    if (awaits_predecessor && !pool_.is_listed_or_committed(batch->previous_digest, selection.listed_digests)) continue;
    const std::size_t holder_count = selection.holder_counts.at(batch.get_digest().get_prefix());
    // Unless every peer holds them, a deferred author's batches are late and few, which bounds the fetches.
    const bool needs_fetches = is_deferred && holder_count <= links_.get_connected_peers().size();
    if (needs_fetches && (age < kDeferralDelay || total_bytes >= kDeferredBytesPerBlock)) continue;
    if (holder_count < get_min_holder_count(age) &&
        (strike_count > 0 || !take_on_trust(batch, selection, now.monotonic)))
      continue;
    selection.listed_digests.insert(batch.get_digest());
    batches.push_back(*pool_.find_reference(batch.get_digest()));
    total_bytes += batch.get_encoded_size();
  }
  return batches;
}

bool PayloadSelector::are_authors_waiting(const DigestSet& listed_digests, Duration delay, Instant now) const {
  std::size_t author_count = 0;
  for (PeerIndex author = 0; context_.chain.is_validator(author); ++author) {
    const auto arrival_time = pool_.find_oldest_unlisted_time(author, listed_digests, now.unix_ms);
    if (arrival_time && *arrival_time + delay <= now.monotonic) ++author_count;
  }
  return author_count > context_.chain.get_max_faulty_count();
}

std::vector<BatchReference> PayloadSelector::select_batches(DigestSet listed_digests, const BlockSpace& limit,
                                                            std::mt19937_64& generator, Instant now) {
  if (pool_.get_total_candidate_bytes() == 0) return {};
  boost::unordered::erase_if(trusted_batches_, [&](const auto& entry) {
    return entry.second.listing_time + kTrustedBatchRetention < now.monotonic;
  });
  std::vector<PeerIndex> authors(context_.chain.get_validator_count());
  std::iota(authors.begin(), authors.end(), PeerIndex{0});
  std::vector<MonotonicTime> arrival_times;
  arrival_times.reserve(authors.size());
  for (const PeerIndex author : authors)
    arrival_times.push_back(
        pool_.find_oldest_unlisted_time(author, listed_digests, now.unix_ms).value_or(now.monotonic));
  std::ranges::stable_sort(authors, {}, [&](PeerIndex author) { return arrival_times[author]; });
  Selection selection{count_holders(), std::move(listed_digests)};
  std::vector<std::vector<BatchReference>> queues;
  queues.reserve(authors.size());
  for (const PeerIndex author : authors) queues.push_back(list_eligible_batches(author, selection, now));
  truncate_to_fair_shares(queues, limit);
  // Neither the size, the number nor the age of an author's batches affects its position.
  std::ranges::shuffle(queues, generator);
  std::vector<BatchReference> references;
  for (const auto& queue : queues) references.insert(references.end(), queue.begin(), queue.end());
  return references;
}

}  // namespace furrow::mempool
