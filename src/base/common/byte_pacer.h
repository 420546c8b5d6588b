#pragma once

#include <algorithm>

#include "common/types.h"

namespace furrow {

// Paces work whose size is known only afterwards: do it when get_ready_time() has passed, then call charge_bytes().
class BytePacer {
 public:
  // `bytes_per_s` must be positive. After an idle period, `burst` of time's worth of bytes passes without delay.
  explicit BytePacer(std::uint64_t bytes_per_s, Duration burst = {}) : bytes_per_s_{bytes_per_s}, burst_{burst} {}

  [[nodiscard]] MonotonicTime get_ready_time() const { return ready_time_; }

  void charge_bytes(std::uint64_t byte_count, MonotonicTime now) {
    const Duration cost{byte_count * Duration::period::den / bytes_per_s_};
    ready_time_ = std::max(ready_time_, now - burst_) + cost;
  }

 private:
  std::uint64_t bytes_per_s_;
  Duration burst_;
  MonotonicTime ready_time_ = MonotonicTime::min();
};

}  // namespace furrow
