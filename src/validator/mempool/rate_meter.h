#pragma once

#include <cmath>

#include "common/types.h"

namespace furrow::mempool {

// An exponentially weighted rate per second.
class RateMeter {
 public:
  void add_count(std::size_t count, MonotonicTime now) {
    rate_ = get_rate(now) + static_cast<double>(count) / kTimeConstant.count();
    update_time_ = now;
  }
  [[nodiscard]] double get_rate(MonotonicTime now) const {
    return rate_ * std::exp((update_time_ - now) / kTimeConstant);
  }

 private:
  static constexpr std::chrono::duration<double> kTimeConstant{0.5};
  double rate_ = 0;
  MonotonicTime update_time_;
};

}  // namespace furrow::mempool
