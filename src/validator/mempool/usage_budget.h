#pragma once

#include "common/token_bucket.h"
#include "mempool/request_usage.h"

namespace furrow::mempool {

// A balance of bytes that may commit without executing. Each executed byte adds one, and so does time.
class UsageBudget {
 public:
  struct Limits {
    double bytes_per_s = 0;
    std::size_t initial_bytes = 0;
    std::size_t max_bytes = 0;
    Duration max_debt_time{};  // Any debt is repaid within this time.
  };

  UsageBudget(const Limits& limits, MonotonicTime now)
      : limits_{limits}, bucket_{limits.bytes_per_s, static_cast<double>(limits.max_bytes)} {
    bucket_.charge_tokens(limits.max_bytes - limits.initial_bytes, now);
  }

  void apply_usage(const RequestUsage& usage, MonotonicTime now) {
    bucket_.charge_tokens(usage.unexecuted_bytes, now);
    bucket_.credit_tokens(usage.executed_bytes, static_cast<double>(limits_.max_bytes), now);
    bucket_.limit_debt(limits_.max_debt_time, now);
  }

  // Zero while the budget is in debt.
  [[nodiscard]] std::size_t get_balance_bytes(MonotonicTime now) const {
    return static_cast<std::size_t>(std::max(bucket_.get_balance(now), 0.0));
  }
  [[nodiscard]] bool is_in_debt(MonotonicTime now) const { return bucket_.is_in_debt(now); }

 private:
  Limits limits_;
  TokenBucket bucket_;
};

}  // namespace furrow::mempool
