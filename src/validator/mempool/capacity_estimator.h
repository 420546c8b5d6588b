#pragma once

#include "mempool/rate_meter.h"
#include "messages/component.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// Estimates how many bytes of batches per second the chain can process. Each validator measures its own rate while it
// is busy with a block, so the estimate is ready before an overload begins. The chain advances at the pace of the
// slowest validator of its fastest quorum, so validators exchange their rates.
class CapacityEstimator {
 public:
  CapacityEstimator(const ComponentContext& context, const LinkTable& links);

  // `idle_time` is the part of the block's execution delay that was no work of this validator.
  void observe_block(const BlockProcessed& processed, Duration idle_time, MonotonicTime now);
  void record_report(PeerIndex peer, CapacityReport report, MonotonicTime now);

  // A stage ahead of the blocks is saturated at `bytes_per_s`. That shows an overload long before a block's execution
  // time does.
  void record_bottleneck(double bytes_per_s, MonotonicTime now);

  // The (f + 1)th lowest rate, which lies between two honest validators' rates, or that of a recent bottleneck.
  [[nodiscard]] double get_quorum_bytes_per_s() const { return std::min(quorum_bytes_per_s_, bottleneck_bytes_per_s_); }

 private:
  static constexpr double kPriorBytesPerS = 16 * kMebibyte;

  struct Report {
    double bytes_per_s = 0;
    MonotonicTime expiry_time = MonotonicTime::min();
  };

  void send_report(MonotonicTime now);
  void update_quorum_rate(MonotonicTime now);

  const ComponentContext& context_;
  const LinkTable& links_;
  // Decaying sums. The prior has the weight of one small block.
  double bytes_ = kMaxBatchBytes;
  double seconds_ = bytes_ / kPriorBytesPerS;
  RateMeter processed_rate_;
  MonotonicTime previous_finish_time_;
  MonotonicTime send_time_ = MonotonicTime::min();
  double sent_bytes_per_s_ = 0;
  std::vector<Report> reports_;
  double quorum_bytes_per_s_ = bytes_ / seconds_;
  double bottleneck_bytes_per_s_ = std::numeric_limits<double>::infinity();
  MonotonicTime bottleneck_time_;
};

}  // namespace furrow::mempool
