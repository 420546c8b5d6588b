#include "mempool/voter/check_sharer.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// Claims are requested, and old ones are dropped, once in this period.
constexpr Duration kRefreshPeriod = 1s;
// Sharing outlasts its cause by this long, because the rate of finished checks dips whenever admission pauses.
constexpr Duration kMinSharingPeriod = 3s;
static_assert(kMinSharingPeriod > 2 * kRefreshPeriod, "one late ClaimRequest must not end the claims");
// Beyond f + 1, this share of the validators checks each batch too, so that a few slow ones do not matter.
constexpr std::size_t kSpareCheckerPercent = 8;
// From this round trip on, claims take longer than the checks, so only saturated checkers justify them.
constexpr Duration kMinDistantRoundTrip = 50ms;
// Under CPU contention, sharing starts at shared_check_threshold_per_s divided by this.
constexpr double kContendedThresholdDivisor = 6;
// More validators check each batch while over this share of the deferred batches gets too few claims.
constexpr std::size_t kMaxUnclaimedPercent = 5;
// The process is starved if the lateness of its timers adds up to this share of the time. It then shares checks for
// this long, unless a peer's claims of one round would save fewer checks than this, which is what their message costs.
constexpr double kStarvedLatenessShare = 0.1;
constexpr Duration kStarvedSharingPeriod = 10s;
constexpr double kMinChecksPerClaim = 16;

Metric& get_outcome_counter(MetricRegistry& metrics, std::string_view outcome) {
  return metrics.get_counter("mempool_deferred_checks_total", "Batches whose signature checks were left to peers.",
                             fmt::format("outcome=\"{}\"", outcome));
}

}  // namespace

CheckSharer::CheckSharer(const NetworkView& view, CheckLoadMonitor& load)
    : view_{view},
      load_{load},
      claims_{0, DigestHasher{view.context}},
      early_claim_counts_(view.context.chain.get_validator_count()),
      trusted_batch_count_{get_outcome_counter(view.context.metrics, "trusted")},
      unclaimed_batch_count_{get_outcome_counter(view.context.metrics, "unclaimed")} {}

bool CheckSharer::needs_shared_checks(MonotonicTime now) const {
  return claim_requests_.size() + (is_sharing(now) ? 1 : 0) > view_.context.chain.get_max_faulty_count();
}

// If many validators share checks, theirs queue about as long as this validator's. With a fixed timeout, a long queue
// would make every validator check every batch, which lengthens the queue.
void CheckSharer::check_unclaimed_batches(WaitQueue& queue, Duration min_wait, NextDeadline& deadline) {
  if (queue.empty()) return;
  // The round trip to a quorum can be that of a faulty peer, if it was measured while another link was down.
  const Duration round_trip =
      std::min<Duration>(view_.links.get_quorum_round_trip(),
                         std::chrono::milliseconds{view_.context.chain.get_genesis().max_round_trip_ms});
  const Duration timeout =
      min_wait + round_trip +
      (needs_shared_checks(deadline.get_now()) ? 2 * load_.get_peak_delay(deadline.get_now()) : Duration{});
  for (; !queue.empty(); queue.pop_front()) {
    const auto& [start_time, digest] = queue.front();
    const auto entry = claims_.find(digest);
    if (entry == claims_.end() || !entry->second.deferred_batch) continue;
    if (!deadline.poll_timer(start_time + timeout)) return;
    settle_batch(entry->second, PrepareBatch::Mode::check);
  }
}

void CheckSharer::limit_waits(const BlockContent& block, MonotonicTime now) {
  if (deferral_order_.empty()) return;
  for (const BatchReference& reference : block.batches) {
    if (claims_.contains(reference.digest)) listing_order_.emplace_back(now, reference.digest);
  }
}

std::size_t CheckSharer::get_usual_checker_count() const {
  const Chain& chain = view_.context.chain;
  return chain.get_max_faulty_count() + 1 + (chain.get_validator_count() * kSpareCheckerPercent + 99) / 100;
}

// The checkers are a run of the connected validators, in index order, that starts where the digest says.
bool CheckSharer::is_assigned(const Hash& digest) const {
  const std::size_t validator_count = view_.context.chain.get_validator_count();
  const std::size_t checker_count = get_usual_checker_count() + extra_checker_count_;
  const std::vector<PeerIndex>& peers = view_.links.get_connected_peers();
  const auto first_index = static_cast<PeerIndex>(digest.get_prefix() % validator_count);
  const std::ptrdiff_t distance =
      std::ranges::lower_bound(peers, view_.context.self) - std::ranges::lower_bound(peers, first_index);
  const std::ptrdiff_t predecessor_count = distance + (first_index > view_.context.self ? std::ssize(peers) : 0);
  return static_cast<std::size_t>(predecessor_count) < checker_count;
}

void CheckSharer::prepare_batch(const Batch& batch, bool is_listed, MonotonicTime now) {
  if (!is_sharing(now)) return view_.context.outbox.send<ExecutionInput>(PrepareBatch{batch});
  Claims& claims = claims_[batch.get_digest()];
  if (claims.deferred_batch) return;
  claims.creation_time = now;
  // While at most f validators share checks, more than f honest ones check every batch, and this one need check none.
  claims.is_settled =
      (needs_shared_checks(now) && is_assigned(batch.get_digest())) || deferred_bytes_ > view_.options.capacity_bytes;
  if (claims.is_settled) return view_.context.outbox.send<ExecutionInput>(PrepareBatch{batch});

  view_.context.outbox.send<ExecutionInput>(PrepareBatch{batch, PrepareBatch::Mode::defer});
  claims.deferred_batch = batch;
  deferred_bytes_ += batch.get_encoded_size();
  deferral_order_.emplace_back(now, batch.get_digest());
  if (is_listed) listing_order_.emplace_back(now, batch.get_digest());
  if (claims.claimant_count > view_.context.chain.get_max_faulty_count())
    settle_batch(claims, PrepareBatch::Mode::trust);
}

void CheckSharer::settle_batch(Claims& claims, PrepareBatch::Mode mode) {
  (mode == PrepareBatch::Mode::trust ? trusted_batch_count_ : unclaimed_batch_count_).add();
  ++recent_settled_count_;
  recent_unclaimed_count_ += mode == PrepareBatch::Mode::check ? 1 : 0;
  deferred_bytes_ -= claims.deferred_batch.get_encoded_size();
  claims.is_settled = true;
  view_.context.outbox.send<ExecutionInput>(PrepareBatch{std::exchange(claims.deferred_batch, {}), mode});
}

// Honest validators all miss the same claims, so they lengthen their runs of checkers together.
void CheckSharer::adapt_checker_count() {
  const std::size_t max_faulty_count = view_.context.chain.get_max_faulty_count();
  if (recent_unclaimed_count_ * 100 > recent_settled_count_ * kMaxUnclaimedPercent) {
    extra_checker_count_ = std::min(max_faulty_count, extra_checker_count_ + (max_faulty_count + 1) / 2);
  } else if (recent_unclaimed_count_ == 0 && extra_checker_count_ > 0) {
    --extra_checker_count_;
  }
  recent_settled_count_ = 0;
  recent_unclaimed_count_ = 0;
}

// False if the quorum is distant.
bool CheckSharer::exceeds_local_rate(double requests_per_s, MonotonicTime now) const {
  return load_.get_request_rate(now) > requests_per_s && view_.links.get_quorum_round_trip() < kMinDistantRoundTrip;
}

void CheckSharer::share_if_contended(MonotonicTime now) {
  const std::atomic<bool>* const flag = view_.options.cpu_contention_flag;
  if (flag == nullptr || !flag->load(std::memory_order_relaxed)) return;
  // The wait for claims is justified only if most checks are skipped.
  if (2 * get_usual_checker_count() >= view_.context.chain.get_validator_count()) return;
  const auto threshold = static_cast<double>(view_.options.shared_check_threshold_per_s);
  if (threshold > 0 && exceeds_local_rate(threshold / kContendedThresholdDivisor, now))
    sharing_end_time_ = std::max(sharing_end_time_, now + kMinSharingPeriod);
}

void CheckSharer::record_checks(const BatchesChecked& checked, MonotonicTime now) {
  load_.record_checks(checked, is_sharing(now), now);
  const auto threshold = static_cast<double>(view_.options.shared_check_threshold_per_s);
  if (threshold > 0 && (exceeds_local_rate(threshold, now) || load_.is_above_limit(now)))
    sharing_end_time_ = std::max(sharing_end_time_, now + kMinSharingPeriod);
  if (unsent_claim_.digests.empty()) oldest_unsent_time_ = now;
  for (const Hash& digest : checked.valid_digests) {
    // No validator defers the checks of an inline batch.
    if (const Batch* const batch = view_.pool.find_batch(digest); batch != nullptr && is_inline_batch(*batch)) continue;
    recent_valid_digests_.push_back(digest);
    if (!claim_requests_.empty() && unsent_claim_.digests.size() < ValidityClaim::kMaxCount)
      unsent_claim_.digests.push_back(digest);
  }
}

void CheckSharer::record_late_wakeup(Duration lateness, MonotonicTime now) {
  if (view_.options.shared_check_threshold_per_s == 0) return;
  lateness_us_.add_count(static_cast<std::size_t>(lateness.count()), now);
  // A pause has lowered the rate by now.
  const double round_check_count = load_.get_request_rate(now - lateness) *
                                   static_cast<double>(view_.options.request_weight) *
                                   CheckLoadMonitor::Seconds{view_.rounds.get_round_time()}.count();
  if (lateness_us_.get_rate(now) > kStarvedLatenessShare * Duration::period::den &&
      round_check_count >= kMinChecksPerClaim * static_cast<double>(view_.context.chain.get_validator_count() - 1))
    sharing_end_time_ = now + kStarvedSharingPeriod;
}

void CheckSharer::record_claim(PeerIndex peer, const ValidityClaim& claim, MonotonicTime now) {
  if (claim.digests.empty() || (!is_sharing(now) && deferral_order_.empty())) return;
  const std::size_t max_faulty_count = view_.context.chain.get_max_faulty_count();
  for (const Hash& digest : claim.digests) {
    auto entry = claims_.find(digest);
    if (entry == claims_.end()) {
      if (++early_claim_counts_[peer] > kMaxEarlyClaimsPerPeer) continue;
      entry = claims_.emplace(digest, Claims{.creation_time = now}).first;
    }
    Claims& claims = entry->second;
    if (claims.is_settled || claims.claimant_count > max_faulty_count || claims.claimants.test(peer)) continue;
    claims.claimants.set(peer);
    ++claims.claimant_count;
    if (claims.deferred_batch && claims.claimant_count > max_faulty_count)
      settle_batch(claims, PrepareBatch::Mode::trust);
  }
}

void CheckSharer::forget_claims(PeerIndex peer) {
  for (auto& [digest, claims] : claims_)
    claims.claimant_count = static_cast<std::uint16_t>(claims.claimants.reset(peer).count());
}

void CheckSharer::record_claim_request(PeerIndex peer, MonotonicTime now) {
  const bool is_new = claim_requests_.insert_or_assign(peer, now + kMinSharingPeriod).second;
  if (!is_new) return;
  // A slower peer is about to defer batches that this validator has checked already. It gets this message from every
  // validator, so committed batches are left out.
  ValidityClaim claim;
  for (const Hash& digest : recent_valid_digests_) {
    if (!view_.pool.is_committed(digest)) claim.digests.push_back(digest);
  }
  if (!claim.digests.empty()) view_.context.outbox.send_to_peer(peer, std::move(claim));
}

void CheckSharer::handle_new_link(PeerIndex peer, MonotonicTime now) const {
  if (is_sharing(now)) view_.context.outbox.send_to_peer(peer, ClaimRequest{});
}

ValidityClaim CheckSharer::take_broadcast_claim(MonotonicTime now) {
  return needs_shared_checks(now) ? std::exchange(unsent_claim_, {}) : ValidityClaim{};
}

void CheckSharer::send_claims(NextDeadline& deadline) {
  if (unsent_claim_.digests.empty()) return;
  // A claim of its own is a message to every peer, so digests first wait for a batch to travel with, at least as long
  // as busy authors take between batches. Votes wait for the claims, so a wait of a whole round would lengthen rounds.
  const Duration spacing = view_.get_broadcast_spacing();
  // While only a few slow peers ask, no batch carries claims, and the wait only separates the messages.
  const MonotonicTime start_time = needs_shared_checks(deadline.get_now()) ? oldest_unsent_time_ : claim_send_time_;
  if (!deadline.poll_timer(start_time + std::clamp(view_.rounds.get_round_time() / 2, spacing / 4, spacing))) return;
  claim_send_time_ = deadline.get_now();
  std::vector<PeerIndex> peers;
  peers.reserve(claim_requests_.size());
  for (const auto& [peer, expiry_time] : claim_requests_) peers.push_back(peer);
  view_.context.outbox.send_to_peers(peers, std::exchange(unsent_claim_, {}));
}

void CheckSharer::advance(NextDeadline& deadline) {
  send_claims(deadline);
  if (is_sharing(deadline.get_now()) && deadline.consume_period(next_request_time_, kRefreshPeriod))
    view_.context.outbox.send_to_peers(view_.links.get_connected_peers(), ClaimRequest{});
  check_unclaimed_batches(deferral_order_, 5 * view_.get_broadcast_spacing(), deadline);
  check_unclaimed_batches(listing_order_, view_.get_broadcast_spacing() * 3 / 2, deadline);
  const bool has_state = !claims_.empty() || !claim_requests_.empty();
  if (!has_state || !deadline.consume_period(next_cleanup_time_, kRefreshPeriod)) return;
  std::erase_if(claim_requests_, [&](const auto& request) { return request.second <= deadline.get_now(); });
  adapt_checker_count();
  std::ranges::fill(early_claim_counts_, 0);
  boost::unordered::erase_if(claims_, [&](const auto& entry) {
    return !entry.second.deferred_batch && entry.second.creation_time + kRefreshPeriod < deadline.get_now();
  });
}

}  // namespace furrow::mempool
