#include "mempool/capacity_estimator.h"

#include <cmath>

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// Fixed costs dominate smaller blocks.
constexpr std::size_t kMinSampleBytes = 64 * kKibibyte;
constexpr Duration kMinServiceTime = 100us;
constexpr double kDecayPerBlock = 0.85;
constexpr std::chrono::duration<double> kRecoveryDoublingPeriod = 1s;
// The estimate is at least this share of the recent throughput, which peaks just after each block.
constexpr double kProvenRateShare = 0.6;
// A report is a message to every peer, so a rate that has changed by less than this share is repeated less often.
constexpr double kMinReportedChange = 0.15;
constexpr Duration kMinReportPeriod = 1s;
constexpr Duration kMaxReportPeriod = 3s;
constexpr Duration kReportLifetime = 4s;
// A validator that is busy for less than this share of the time has capacity to spare, and sends no reports.
constexpr double kMinReportedUtilization = 0.4;
// A window at this share of the saturated rate drains the queue. The rate then rises until the stage saturates again.
constexpr double kBottleneckShare = 0.8;
constexpr double kMinBottleneckBytesPerS = 256 * kKibibyte;
constexpr std::chrono::duration<double> kBottleneckDoublingPeriod = 2s;

}  // namespace

CapacityEstimator::CapacityEstimator(const ComponentContext& context, const LinkTable& links)
    : context_{context}, links_{links}, reports_(context.chain.get_validator_count()) {}

void CapacityEstimator::observe_block(const BlockProcessed& processed, Duration idle_time, MonotonicTime now) {
  const Duration busy_time = std::max(processed.execution_delay - idle_time, processed.execution_delay / 2);
  // A block that queued behind another was served only from the time that one finished.
  const Duration block_spacing = now - previous_finish_time_;
  previous_finish_time_ = now;
  const Duration service_time = std::max({std::min(busy_time, block_spacing), processed.disk_delay, kMinServiceTime});
  if (const std::size_t block_bytes = processed.block->get_payload_bytes(); block_bytes >= kMinSampleBytes) {
    bytes_ = bytes_ * kDecayPerBlock + static_cast<double>(block_bytes);
    seconds_ = seconds_ * kDecayPerBlock + std::chrono::duration<double>{service_time}.count();
    if (service_time > kMinReportedUtilization * context_.chain.get_block_interval()) send_report(now);
  } else if (seconds_ > bytes_ / kPriorBytesPerS) {
    // Small blocks give no samples, so one block that met a pause would otherwise set the estimate for good.
    seconds_ = std::max(bytes_ / kPriorBytesPerS, seconds_ / std::exp2(block_spacing / kRecoveryDoublingPeriod));
  }
  processed_rate_.add_count(processed.block->get_payload_bytes(), now);
  update_quorum_rate(now);
}

void CapacityEstimator::send_report(MonotonicTime now) {
  const double bytes_per_s = bytes_ / seconds_;
  const bool has_changed = std::abs(bytes_per_s - sent_bytes_per_s_) > kMinReportedChange * sent_bytes_per_s_;
  if (now < send_time_ + (has_changed ? kMinReportPeriod : kMaxReportPeriod)) return;
  send_time_ = now;
  sent_bytes_per_s_ = bytes_per_s;
  context_.outbox.send_to_peers(links_.get_connected_peers(), CapacityReport{static_cast<std::uint64_t>(bytes_per_s)});
}

void CapacityEstimator::record_report(PeerIndex peer, CapacityReport report, MonotonicTime now) {
  reports_[peer] = {static_cast<double>(report.bytes_per_s), now + kReportLifetime};
}

void CapacityEstimator::record_bottleneck(double bytes_per_s, MonotonicTime now) {
  bottleneck_bytes_per_s_ = std::max(kBottleneckShare * bytes_per_s, kMinBottleneckBytesPerS);
  bottleneck_time_ = now;
}

void CapacityEstimator::update_quorum_rate(MonotonicTime now) {
  bottleneck_bytes_per_s_ *= std::exp2((now - bottleneck_time_) / kBottleneckDoublingPeriod);
  bottleneck_time_ = now;
  // Validators that do not report, this one included, count with this validator's rate.
  std::vector<double> rates;
  rates.reserve(reports_.size());
  for (const Report& report : reports_)
    rates.push_back(now < report.expiry_time ? report.bytes_per_s : bytes_ / seconds_);
  const auto quantile = rates.begin() + static_cast<std::ptrdiff_t>(context_.chain.get_max_faulty_count());
  std::ranges::nth_element(rates, quantile);
  quorum_bytes_per_s_ = std::max(*quantile, kProvenRateShare * processed_rate_.get_rate(now));
}

}  // namespace furrow::mempool
