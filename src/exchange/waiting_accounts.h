#pragma once

#include "exchange_api/types.h"
#include "state/table.h"

namespace furrow::exchange {

// The accounts that the current or last pass has left below their maintenance margin, because they await a gain. They
// are checked again in the block that takes the next step.
class WaitingAccounts {
 public:
  explicit WaitingAccounts(state::Store& store) : header_{store, 1}, ids_{store, kMaxCost} {}

  [[nodiscard]] std::uint32_t get_count() const { return header_.get(0).count; }
  [[nodiscard]] AccountId get_id(std::uint32_t index) const { return ids_.get(index); }
  // The sum of the accounts' visit costs.
  [[nodiscard]] std::uint32_t get_cost() const { return header_.get(0).cost; }
  [[nodiscard]] bool was_last_step_partial() const { return header_.get(0).was_last_step_partial != 0; }

  // Returns false if the list is full.
  [[nodiscard]] bool try_add_account(AccountId id, std::uint32_t visit_cost) {
    if (get_cost() + visit_cost > kMaxCost) return false;
    Header& header = header_.mutate(0);
    ids_.mutate(header.count++) = id;
    header.cost += visit_cost;
    return true;
  }
  void clear_for_step(bool is_partial) {
    if (get_count() != 0 || was_last_step_partial() != is_partial) header_.mutate(0) = {0, 0, is_partial ? 1U : 0U};
  }

 private:
  // One block visits the whole list, which then takes about 50 ms.
  static constexpr std::uint32_t kMaxCost = 1U << 20U;

  struct Header {
    std::uint32_t count;
    std::uint32_t cost;
    std::uint32_t was_last_step_partial;
  };

  state::HashedTable<Header> header_;
  state::HashedTable<AccountId> ids_;
};

}  // namespace furrow::exchange
