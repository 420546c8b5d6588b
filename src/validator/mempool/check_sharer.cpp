#include "mempool/check_sharer.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// A claim of its own is a message to every peer, so digests wait this long for a batch to travel with.
constexpr Duration kClaimPeriod = 100ms;
constexpr Duration kMinClaimTimeout = 250ms;
constexpr Duration kMaxClaimTimeoutExtension = 750ms;
constexpr Duration kCleanupPeriod = 1s;
// Beyond f + 1, this share of the validators checks each batch too, so that a few slow ones do not matter.
constexpr std::size_t kSpareCheckerPercent = 8;
// More validators check each batch while over this share of the deferred batches gets too few claims.
constexpr std::size_t kMaxUnclaimedPercent = 5;
// Validators start claiming at a lower rate than they start waiting, because their measurements differ.
constexpr double kClaimThresholdFraction = 0.8;

Metric& get_outcome_counter(MetricRegistry& metrics, std::string_view outcome) {
  return metrics.get_counter("mempool_deferred_checks_total", "Batches whose signature checks were left to peers.",
                             fmt::format("outcome=\"{}\"", outcome));
}

}  // namespace

CheckSharer::CheckSharer(const ComponentContext& context, const Options& options, const LinkTable& links)
    : context_{context},
      options_{options},
      links_{links},
      claims_{0, DigestHasher{context}},
      early_claim_counts_(context.chain.get_validator_count()),
      trusted_batch_count_{get_outcome_counter(context.metrics, "trusted")},
      unclaimed_batch_count_{get_outcome_counter(context.metrics, "unclaimed")} {}

bool CheckSharer::is_rate_above(double threshold_fraction, MonotonicTime now) const {
  const auto threshold = static_cast<double>(options_.shared_check_threshold_per_s);
  return threshold > 0 && request_rate_.get_rate(now) > threshold * threshold_fraction;
}

Duration CheckSharer::get_expected_wait(MonotonicTime now) const {
  return is_rate_above(1, now) ? kClaimPeriod : Duration{};
}

// Peers' checks queue about as long as this validator's. With a fixed timeout, a long queue would make every validator
// check every batch, which lengthens the queue.
Duration CheckSharer::get_claim_timeout() const {
  return kMinClaimTimeout + links_.get_quorum_round_trip() + std::min(2 * check_delay_, kMaxClaimTimeoutExtension);
}

// The checkers are a run of the connected validators, in index order, that starts where the digest says.
bool CheckSharer::is_assigned(const Hash& digest) const {
  const std::size_t validator_count = context_.chain.get_validator_count();
  const std::size_t checker_count = context_.chain.get_max_faulty_count() + 1 +
                                    (validator_count * kSpareCheckerPercent + 99) / 100 + extra_checker_count_;
  const std::vector<PeerIndex>& peers = links_.get_connected_peers();
  const auto first_index = static_cast<PeerIndex>(digest.get_prefix() % validator_count);
  const std::ptrdiff_t distance =
      std::ranges::lower_bound(peers, context_.self) - std::ranges::lower_bound(peers, first_index);
  const std::ptrdiff_t predecessor_count = distance + (first_index > context_.self ? std::ssize(peers) : 0);
  return static_cast<std::size_t>(predecessor_count) < checker_count;
}

void CheckSharer::prepare_batch(const Batch& batch, MonotonicTime now) {
  if (!is_rate_above(1, now)) {
    if (request_rate_.get_rate(now) < static_cast<double>(options_.early_check_threshold_per_s)) return;
    return context_.outbox.send<ExecutionInput>(PrepareBatch{batch});
  }
  Claims& claims = claims_[batch.get_digest()];
  if (claims.deferred_batch) return;
  claims.creation_time = now;
  claims.is_assigned = is_assigned(batch.get_digest());
  claims.is_settled = claims.is_assigned || deferred_bytes_ > kMaxDeferredBytes;
  if (claims.is_settled) return context_.outbox.send<ExecutionInput>(PrepareBatch{batch});

  context_.outbox.send<ExecutionInput>(PrepareBatch{batch, PrepareBatch::Mode::defer});
  claims.deferred_batch = batch;
  deferred_bytes_ += batch.get_encoded_size();
  deferral_order_.emplace_back(now, batch.get_digest());
  if (claims.claimants.size() > context_.chain.get_max_faulty_count()) settle_batch(claims, PrepareBatch::Mode::trust);
}

void CheckSharer::settle_batch(Claims& claims, PrepareBatch::Mode mode) {
  (mode == PrepareBatch::Mode::trust ? trusted_batch_count_ : unclaimed_batch_count_).add();
  ++recent_settled_count_;
  recent_unclaimed_count_ += mode == PrepareBatch::Mode::check ? 1 : 0;
  deferred_bytes_ -= claims.deferred_batch.get_encoded_size();
  claims.is_settled = true;
  context_.outbox.send<ExecutionInput>(PrepareBatch{std::exchange(claims.deferred_batch, {}), mode});
}

// Honest validators all miss the same claims, so they lengthen their runs of checkers together.
void CheckSharer::adapt_checker_count() {
  const std::size_t max_faulty_count = context_.chain.get_max_faulty_count();
  if (recent_unclaimed_count_ * 100 > recent_settled_count_ * kMaxUnclaimedPercent) {
    extra_checker_count_ = std::min(max_faulty_count, extra_checker_count_ + (max_faulty_count + 1) / 2);
  } else if (recent_unclaimed_count_ == 0 && extra_checker_count_ > 0) {
    --extra_checker_count_;
  }
  recent_settled_count_ = 0;
  recent_unclaimed_count_ = 0;
}

void CheckSharer::record_checks(const BatchesChecked& checked, MonotonicTime now) {
  request_rate_.add_count(checked.request_count, now);
  for (const Hash& digest : checked.valid_digests) {
    const auto entry = claims_.find(digest);
    if (entry != claims_.end() && entry->second.is_assigned) check_delay_ = now - entry->second.creation_time;
  }
  if (!is_rate_above(kClaimThresholdFraction, now)) return;
  if (unsent_claim_.digests.empty()) oldest_unsent_time_ = now;
  for (const Hash& digest : checked.valid_digests) {
    if (unsent_claim_.digests.size() < ValidityClaim::kMaxCount) unsent_claim_.digests.push_back(digest);
  }
}

void CheckSharer::record_claim(PeerIndex peer, const ValidityClaim& claim, MonotonicTime now) {
  if (claim.digests.empty() || !is_rate_above(kClaimThresholdFraction, now)) return;
  const std::size_t max_faulty_count = context_.chain.get_max_faulty_count();
  for (const Hash& digest : claim.digests) {
    auto entry = claims_.find(digest);
    if (entry == claims_.end()) {
      if (++early_claim_counts_[peer] > kMaxEarlyClaimsPerPeer) continue;
      entry = claims_.emplace(digest, Claims{.creation_time = now}).first;
    }
    Claims& claims = entry->second;
    if (claims.is_settled || claims.claimants.size() > max_faulty_count ||
        std::ranges::count(claims.claimants, peer) > 0) {
      continue;
    }
    claims.claimants.push_back(peer);
    if (claims.deferred_batch && claims.claimants.size() > max_faulty_count)
      settle_batch(claims, PrepareBatch::Mode::trust);
  }
}

void CheckSharer::advance(NextDeadline& deadline) {
  if (!unsent_claim_.digests.empty() &&
      deadline.poll_timer(oldest_unsent_time_ + std::min(kClaimPeriod, context_.chain.get_block_interval()))) {
    context_.outbox.send_to_peers(links_.get_connected_peers(), std::exchange(unsent_claim_, {}));
  }
  for (; !deferral_order_.empty(); deferral_order_.pop_front()) {
    const auto& [deferral_time, digest] = deferral_order_.front();
    const auto entry = claims_.find(digest);
    if (entry == claims_.end() || !entry->second.deferred_batch) continue;
    if (!deadline.poll_timer(deferral_time + get_claim_timeout())) break;
    settle_batch(entry->second, PrepareBatch::Mode::check);
  }
  if (claims_.empty() || !deadline.consume_period(next_cleanup_time_, kCleanupPeriod)) return;
  adapt_checker_count();
  std::ranges::fill(early_claim_counts_, 0);
  boost::unordered::erase_if(claims_, [&](const auto& entry) {
    return !entry.second.deferred_batch && entry.second.creation_time + kCleanupPeriod < deadline.get_now();
  });
}

}  // namespace furrow::mempool
