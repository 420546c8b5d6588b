#pragma once

#include "exchange_api/actions.h"
#include "exchange_api/config.h"
#include "state/table.h"

namespace furrow::exchange {

// The deposits that each bridge key has signed. A key replaces only its own approvals.
class DepositApprovals {
 public:
  // An approval replaces that of its key whose deposit id is equal modulo this.
  static constexpr std::uint64_t kCapacityPerKey = 65'536;

  explicit DepositApprovals(state::Store& store)
      : generation_{store, 1}, approvals_{store, kMaxBridgeKeyCount * kCapacityPerKey} {}

  // Counts `key_index`, and the others of the `key_count` keys that have approved exactly `deposit`.
  [[nodiscard]] std::uint8_t count_approvals(std::size_t key_index, std::size_t key_count,
                                             const DepositOnce& deposit) const {
    std::uint8_t count = 0;
    for (std::size_t index = 0; index < key_count; ++index)
      count += index == key_index || approvals_.get(get_index(index, deposit)) == make_approval(deposit) ? 1 : 0;
    return count;
  }
  void add_approval(std::size_t key_index, const DepositOnce& deposit) {
    approvals_.mutate(get_index(key_index, deposit)) = make_approval(deposit);
  }
  void clear_approvals() { ++generation_.mutate(0); }

 private:
  struct Approval {
    std::uint64_t generation;
    std::uint64_t deposit_id;
    Amount amount;
    PublicKey recipient;
    friend bool operator==(const Approval&, const Approval&) = default;
  };

  [[nodiscard]] static std::uint64_t get_index(std::size_t key_index, const DepositOnce& deposit) {
    return (key_index * kCapacityPerKey) + (deposit.deposit_id % kCapacityPerKey);
  }
  [[nodiscard]] Approval make_approval(const DepositOnce& deposit) const {
    return {generation_.get(0) + 1, deposit.deposit_id, deposit.amount, deposit.recipient};
  }

  state::HashedTable<std::uint64_t> generation_;
  state::HashedTable<Approval> approvals_;
};

}  // namespace furrow::exchange
