#pragma once

#include <algorithm>

#include "common/types.h"

namespace furrow {

// Limits a rate while allowing a burst. It starts full.
class TokenBucket {
 public:
  TokenBucket(double tokens_per_second, double capacity)
      : tokens_per_second_{tokens_per_second}, capacity_{capacity}, tokens_{capacity} {}

  // Takes `count` tokens if that many are available.
  [[nodiscard]] bool take_tokens(std::size_t count, MonotonicTime now) {
    const std::chrono::duration<double> elapsed = now - refill_time_;
    tokens_ = std::min(capacity_, tokens_ + elapsed.count() * tokens_per_second_);
    refill_time_ = now;
    if (static_cast<double>(count) > tokens_) return false;
    tokens_ -= static_cast<double>(count);
    return true;
  }

 private:
  double tokens_per_second_;
  double capacity_;
  double tokens_;
  MonotonicTime refill_time_;
};

}  // namespace furrow
