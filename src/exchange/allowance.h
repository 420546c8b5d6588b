#pragma once

#include "exchange/accounts.h"
#include "exchange/resource_amounts.h"
#include "exchange_api/actions.h"

namespace furrow::exchange {

// The token bucket that bounds an account's actions by its equity.
//
// The account stores the points that are missing from the capacity. If a lower bound of its equity refills them all,
// then so does the equity, and most requests need no valuation of the positions. A fall of the capacity would erase
// the last points, so from version 6 on it leaves kMinCapacity of them, and fewer are stored as -1 - points.
//
// Cancels can take what the bucket lacks from an overdraft. That refills separately, so it delays no order.
class Allowance {
 public:
  static constexpr std::uint32_t kOverdraftActionCount = 64;

  // What a request may pay with.
  enum class Access : std::uint8_t {
    bucket,
    bucket_and_overdraft,
    // A client sends a no-op for a refused order. If that took the bucket's last actions, each retry would be refused.
    surplus_and_overdraft,
  };

  // The allowance of `account` after its refill at `time_ms`.
  Allowance(const ResourceAmounts& amounts, const Account& account, Int128 equity, const Globals& globals,
            UnixTimeMs time_ms);
  Allowance(const ResourceAmounts& amounts, const Account& account, Int128 equity, const Globals& globals)
      : Allowance{amounts, account, equity, globals, globals.time_ms} {}

  // Returns whether the bucket can pay, and charge_actions() would store the same at any higher equity.
  [[nodiscard]] bool holds_for_higher_equity(std::size_t action_count, Access access) const {
    const std::int64_t remaining_points = points_ - (static_cast<std::int64_t>(action_count) * kPointsPerAction);
    return remaining_points >= min_estimated_points_ && can_pay_without_overdraft(action_count, access);
  }
  [[nodiscard]] std::uint32_t count_available_actions() const { return convert_to_actions(points_); }
  // Returns those beyond the capacity of an account without equity.
  [[nodiscard]] std::uint32_t count_saved_actions() const {
    return count_bucket_actions(points_, Access::surplus_and_overdraft);
  }
  [[nodiscard]] std::uint32_t count_capacity_actions() const { return convert_to_actions(capacity_); }
  [[nodiscard]] std::uint32_t count_actions_per_minute() const {
    return convert_to_actions(kPeriodsPerMinute * refill_);
  }
  // See RequestAdmission::funded_action_count.
  [[nodiscard]] std::uint32_t count_funded_actions() const {
    return std::min(count_available_actions(), count_actions_per_minute());
  }
  [[nodiscard]] bool can_pay(std::size_t action_count, Access access) const {
    return action_count <= count_bucket_actions(points_, access) + count_overdraft_actions(overdraft_points_, access);
  }
  [[nodiscard]] bool can_pay_without_overdraft(std::size_t action_count, Access access) const {
    return action_count <= count_bucket_actions(points_, access);
  }
  // Returns whether can_pay() is true after a complete refill.
  [[nodiscard]] bool can_pay_when_full(std::size_t action_count, Access access) const {
    return action_count <= count_bucket_actions(capacity_, access) + count_overdraft_actions(0, access);
  }
  // Returns the time to earn what is missing for `action_count` actions, or kInfiniteWaitMs for never.
  [[nodiscard]] std::uint32_t compute_wait_ms(std::size_t action_count, Access access) const;

  // Requires can_pay().
  void charge_actions(Account& account, std::size_t action_count, Access access = Access::bucket) const {
    const std::size_t bucket_count = std::min<std::size_t>(action_count, count_bucket_actions(points_, access));
    store_points(account, points_ - (static_cast<std::int64_t>(bucket_count) * kPointsPerAction));
    account.overdraft_points += (action_count - bucket_count) * kPointsPerAction;
  }
  // Moves up to half of the available actions of `account` to `recipient`, until that has those of a new account.
  void share_actions(Account& account, const Allowance& recipient_allowance, Account& recipient) const;
  // Gives a credited or debited account the points that it had before, or those of a new account, plus what `deposit`
  // would have saved up.
  void apply_credit(const ResourceAmounts& amounts, Account& account, const std::optional<Allowance>& old_allowance,
                    Amount deposit) const;

 private:
  // One point per period is one action in 10 s.
  static constexpr std::int64_t kPointsPerAction = 40;
  static constexpr std::int64_t kPeriodsPerMinute = 60 * kPeriodsPerSecond;
  static constexpr std::int64_t kInitialPoints = 50 * kPointsPerAction;
  static constexpr std::int64_t kMinCapacity = kMaxActionsPerRequest * kPointsPerAction;
  static_assert(kMaxLimit * kPointsPerAction <= INT32_MAX);

  [[nodiscard]] static std::uint32_t convert_to_actions(std::int64_t points) {
    return static_cast<std::uint32_t>(points / kPointsPerAction);
  }
  [[nodiscard]] static std::uint32_t count_bucket_actions(std::int64_t points, Access access) {
    const std::uint32_t count = convert_to_actions(points);
    return count -
           (access == Access::surplus_and_overdraft ? std::min<std::uint32_t>(count, kMaxActionsPerRequest) : 0);
  }
  [[nodiscard]] static std::uint32_t count_overdraft_actions(std::int64_t used_points, Access access) {
    return access == Access::bucket ? 0 : convert_to_actions((kOverdraftActionCount * kPointsPerAction) - used_points);
  }
  // Returns points per period.
  [[nodiscard]] static std::int64_t compute_earnings(const ResourceAmounts& amounts, Int128 equity);
  // Returns the capacity that `earnings` add.
  [[nodiscard]] static std::int64_t compute_savings(std::int64_t earnings);
  void store_points(Account& account, std::int64_t points) const {
    account.allowance_period = period_;
    account.allowance_points =
        static_cast<std::int32_t>(points < kept_points_ ? -1 - points : std::max<std::int64_t>(capacity_ - points, 0));
    account.overdraft_points = overdraft_points_;
  }

  std::int64_t refill_ = 0;  // Per period.
  std::int64_t capacity_ = 0;
  std::int64_t points_ = 0;
  std::int64_t overdraft_points_ = 0;              // In use.
  std::int64_t kept_points_;                       // No fall of the capacity takes these.
  std::int64_t min_estimated_points_ = INT64_MAX;  // A charge that leaves fewer needs the exact equity.
  std::uint32_t period_;
};

}  // namespace furrow::exchange
