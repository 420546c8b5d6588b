#pragma once

#include <algorithm>
#include <optional>

#include "common/clock.h"

namespace furrow::client {

// A smoothed mean and mean deviation, with the gains of TCP's retransmission timer.
class LatencyEstimator {
 public:
  void add_sample(Duration latency) {
    if (!mean_) {
      mean_ = latency;
      deviation_ = latency / kDeviationWeight;
    }
    deviation_ += (std::chrono::abs(latency - *mean_) - deviation_) / kDeviationWindow;
    *mean_ += (latency - *mean_) / kMeanWindow;
  }

  // Returns a latency that few samples exceed, or `default_bound` before the first sample.
  [[nodiscard]] Duration get_upper_bound(Duration default_bound) const {
    return mean_ ? *mean_ + std::max(*mean_, kDeviationWeight * deviation_) : default_bound;
  }

 private:
  static constexpr int kMeanWindow = 8;
  static constexpr int kDeviationWindow = 4;
  static constexpr int kDeviationWeight = 4;

  std::optional<Duration> mean_;
  Duration deviation_{};
};

}  // namespace furrow::client
