#pragma once

#include <algorithm>

#include "common/types.h"

namespace furrow {

// Limits a rate while allowing a burst. It starts full. Work of a known cost asks first, with take_tokens(). Work whose
// cost is known only afterwards runs while the bucket is not in debt, and then calls charge_tokens().
class TokenBucket {
 public:
  TokenBucket(double tokens_per_second, double capacity)
      : tokens_per_second_{tokens_per_second}, capacity_{capacity}, balance_{capacity} {}

  // Negative while the bucket is in debt.
  [[nodiscard]] double get_balance(MonotonicTime now) const {
    if (balance_ >= capacity_ || now <= update_time_) return balance_;
    const std::chrono::duration<double> elapsed = now - update_time_;
    return std::min(capacity_, balance_ + elapsed.count() * tokens_per_second_);
  }

  // When the debt is repaid, or MonotonicTime::min() without one. A debt needs a positive `tokens_per_second`.
  [[nodiscard]] MonotonicTime get_ready_time() const {
    if (balance_ >= 0) return MonotonicTime::min();
    return update_time_ + std::chrono::ceil<Duration>(std::chrono::duration<double>{-balance_ / tokens_per_second_});
  }

  [[nodiscard]] bool is_in_debt(MonotonicTime now) const { return now < get_ready_time(); }

  // Takes `count` tokens if that many are available.
  [[nodiscard]] bool take_tokens(std::size_t count, MonotonicTime now) {
    if (static_cast<double>(count) > get_balance(now)) return false;
    charge_tokens(count, now);
    return true;
  }

  // Takes `count` tokens, going into debt if necessary.
  void charge_tokens(std::size_t count, MonotonicTime now) {
    set_balance(get_balance(now) - static_cast<double>(count), now);
  }

  // Adds `count` tokens, up to `max_balance`. Unlike time, a credit can raise the balance above the capacity.
  void credit_tokens(std::size_t count, double max_balance, MonotonicTime now) {
    set_balance(std::min(get_balance(now) + static_cast<double>(count), max_balance), now);
  }

  // Cancels the part of the debt that would take longer than `max_wait` to repay.
  void limit_debt(Duration max_wait, MonotonicTime now) {
    set_balance(std::max(get_balance(now), -std::chrono::duration<double>{max_wait}.count() * tokens_per_second_), now);
  }

 private:
  void set_balance(double balance, MonotonicTime now) {
    balance_ = balance;
    update_time_ = std::max(update_time_, now);
  }

  double tokens_per_second_;
  double capacity_;
  double balance_;
  MonotonicTime update_time_ = MonotonicTime::min();
};

// A bucket that holds `burst` of time's worth of tokens.
[[nodiscard]] inline TokenBucket make_pacer(std::uint64_t tokens_per_second, Duration burst = {}) {
  const auto rate = static_cast<double>(tokens_per_second);
  return {rate, rate * std::chrono::duration<double>{burst}.count()};
}

}  // namespace furrow
