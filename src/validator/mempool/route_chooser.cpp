#include "mempool/route_chooser.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// The upload along a proposal's path, in all its copies. Beyond it, about half of a 1 Gbit/s link, longer rounds cost
// more than the wait for a broadcast batch.
constexpr double kMaxProposalUploadBytesPerS = 70e6;
// With long rounds, the same share of each round is far more than that wait.
constexpr Duration kMinWideAreaRoundTrip = 20ms;
constexpr double kWideAreaUploadShare = 0.25;
constexpr double kMaxMeanInlineBytes = 0.5 * kMaxInlineBytes;
// A validator's uncommitted inline requests, about four rounds of them, must fit one batch with room to spare.
constexpr double kMaxMeanOwnInlineBytes = kMaxBatchBytes / 6.0;
constexpr double kReturnUtilization = 0.9;
// A request waits through four and a half rounds, so this costs about as much as the wait for a broadcast batch.
constexpr Duration kMaxRoundGrowth = 5ms;
// A backlog of this size would take several long rounds to pass through the leaders.
constexpr double kMaxInlineBacklogBytes = 3.0 * kMaxInlineBytes;
constexpr int kMinInlineTimeoutRounds = 8;
constexpr Duration kMaxInlineTimeout = 1s;
constexpr Duration kLateBatchAge = 300ms;
// Relays only move upload to other validators, which helps if this one has this many times the average traffic.
constexpr double kMinTrafficShareForRelays = 3;

}  // namespace

RouteChooser::RouteChooser(const ComponentContext& context, const Options& options, const LinkTable& links,
                           const RoundTracker& rounds, const BatchPool& pool)
    : chain_{context.chain},
      options_{options},
      links_{links},
      rounds_{rounds},
      pool_{pool},
      self_{context.self},
      inline_gauge_{context.metrics.get_gauge(
          "mempool_inline_route", "1 while requests go to the leader only, and 0 while they are broadcast.")} {}

double RouteChooser::get_upload_utilization(MonotonicTime now) const {
  const auto peer_count = static_cast<double>(chain_.get_validator_count() - 1);
  const double copy_count = links_.get_quorum_round_trip() < kMinWideAreaRoundTrip
                                ? std::min(peer_count, 2 * std::sqrt(peer_count))
                                : peer_count / kWideAreaUploadShare;
  return total_rate_.get_rate(now) * copy_count / kMaxProposalUploadBytesPerS;
}

double RouteChooser::get_block_utilization(MonotonicTime now) const {
  return std::chrono::duration<double>{rounds_.get_round_time()}.count() *
         std::max(total_rate_.get_rate(now) / kMaxMeanInlineBytes, own_rate_.get_rate(now) / kMaxMeanOwnInlineBytes);
}

void RouteChooser::update_route(bool needs_shared_checks, MonotonicTime now) {
  // Inline requests would wait behind that batch until their timeout, and then be sent twice.
  const std::deque<BatchPool::Candidate>& own_batches = pool_.get_candidates(self_);
  const bool has_late_batch = !own_batches.empty() && own_batches.front().arrival_time + kLateBatchAge < now;
  const double max_utilization = is_inline_ ? 1 : kReturnUtilization;
  const bool is_upload_small = get_upload_utilization(now) < max_utilization;
  if (is_upload_small) base_round_time_ = rounds_.get_round_time();
  // Faster links show in rounds that barely grow with the bytes.
  const bool has_upload_capacity =
      is_upload_small || (is_inline_ && rounds_.get_round_time() < base_round_time_ + kMaxRoundGrowth);
  is_inline_ = !has_late_batch && rounds_.is_responsive() && options_.fixed_seal_interval_ms == 0 &&
               !needs_shared_checks && has_upload_capacity && get_block_utilization(now) < max_utilization;
  inline_gauge_.set(is_inline_ ? 1 : 0);
}

Duration RouteChooser::get_inline_timeout(MonotonicTime now) const {
  const double bytes_per_s = std::max(total_rate_.get_rate(now), 1.0);
  const auto backlog_time =
      std::chrono::ceil<Duration>(std::chrono::duration<double>{kMaxInlineBacklogBytes / bytes_per_s});
  return std::max(std::min(backlog_time, kMaxInlineTimeout), kMinInlineTimeoutRounds * rounds_.get_round_time());
}

std::size_t RouteChooser::choose_relay_count(MonotonicTime now) const {
  const auto peer_count = static_cast<double>(links_.get_connected_peers().size());
  const auto threshold = static_cast<double>(options_.relay_threshold_bytes_per_s);
  const double own_bytes_per_s = own_rate_.get_rate(now);
  if (threshold == 0 || own_bytes_per_s * peer_count <= threshold ||
      own_bytes_per_s * (peer_count + 1) <= kMinTrafficShareForRelays * total_rate_.get_rate(now)) {
    return 0;
  }
  // The square root minimizes the time to serialize both hops.
  return static_cast<std::size_t>(std::ceil(std::min(std::sqrt(peer_count), threshold / own_bytes_per_s)));
}

}  // namespace furrow::mempool
