#pragma once

#include <array>
#include <map>

#include "v4/config.h"

namespace furrow::frozen::exchange {

// The most resting orders that one action visits.
[[nodiscard]] inline std::uint32_t get_max_step_count(const ExchangeLimits& limits) {
  constexpr std::uint32_t kStepsPerMatch = 16;
  return kStepsPerMatch * limits.max_matches_per_order;
}

// Each has its own pool, so that no order takes work from a cancel.
enum class WorkKind : std::uint8_t { matching, bulk_cancel };

// Bounds the resting orders that the actions of one request and of one block visit. It lasts for one block.
//
// Work beyond an action's free units comes from the block's pool, and then from a share that only the acting account
// can use. A block's work is therefore proportional to its actions and to the allowance of their accounts.
class WorkBudget {
 public:
  static constexpr std::uint32_t kFreeWorkPerAction = 8;
  // Keeps a receipt below 3.5 MiB, so that it fits in one peer message.
  static constexpr std::uint32_t kMaxRequestWork = 16'000;

  // Without `is_enforced`, every limit is UINT32_MAX.
  void begin_block(const ExchangeLimits& limits, bool is_enforced) {
    is_enforced_ = is_enforced;
    max_request_work_ = std::min(get_max_step_count(limits), kMaxRequestWork);
    pools_.fill({kRequestsPerPool * max_request_work_, {}});
  }
  void begin_request() { remaining_request_work_ = max_request_work_; }

  // Returns the work that the request and the block leave the next action. count_available_actions() is called only if
  // needed.
  template <typename Counter>
  [[nodiscard]] std::uint32_t compute_limit(WorkKind kind, AccountId account,
                                            const Counter& count_available_actions) const {
    const Pool& pool = pools_[static_cast<std::size_t>(kind)];
    if (!is_enforced_) return UINT32_MAX;
    if (pool.remaining_work >= remaining_request_work_) return kFreeWorkPerAction + remaining_request_work_;
    std::uint32_t share = count_available_actions() / kActionsPerShareUnit;
    if (const auto used = pool.used_shares.find(account); used != pool.used_shares.end())
      share -= std::min(share, used->second);
    return kFreeWorkPerAction + std::min(remaining_request_work_, pool.remaining_work + share);
  }

  // `work` is the total of one action.
  void charge_work(WorkKind kind, AccountId account, std::uint32_t work) {
    Pool& pool = pools_[static_cast<std::size_t>(kind)];
    const std::uint32_t paid_work = work - std::min(work, kFreeWorkPerAction);
    remaining_request_work_ -= std::min(remaining_request_work_, paid_work);
    if (paid_work > pool.remaining_work) pool.used_shares[account] += paid_work - pool.remaining_work;
    pool.remaining_work -= std::min(pool.remaining_work, paid_work);
  }

 private:
  static constexpr std::uint32_t kRequestsPerPool = 4;
  static constexpr std::uint32_t kActionsPerShareUnit = 32;

  struct Pool {
    std::uint32_t remaining_work = 0;
    std::map<AccountId, std::uint32_t> used_shares;  // At most one entry for each request of the block.
  };

  bool is_enforced_ = false;
  std::uint32_t max_request_work_ = 0;
  std::uint32_t remaining_request_work_ = 0;
  std::array<Pool, 2> pools_;  // By WorkKind.
};

}  // namespace furrow::frozen::exchange
