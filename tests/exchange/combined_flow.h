#pragma once

#include "random_flow.h"

namespace furrow::exchange {

// A RandomFlow with trigger orders and subaccounts in which a trade key replaces recent entries, the owner revokes that
// key, schedules are rejected, and hours pass.
class CombinedFlow : public RandomFlow {
 public:
  explicit CombinedFlow(std::uint64_t seed) : RandomFlow{seed, false, true, true} {}

  [[nodiscard]] TestBlock generate_block(OrderId last_order_id);

 private:
  void add_follow_up(const RequestBody& request, TestBlock& block);
};

// Gives the blocks of `Flow` rules version 5 until a height that the seed chooses, and few orders to detach.
template <typename Flow>
class UpgradedFlow : public Flow {
 public:
  template <typename... Arguments>
  explicit UpgradedFlow(std::uint64_t seed, Arguments... arguments)
      : Flow{seed, arguments...},
        activation_height_{this->template draw_element<std::uint64_t>({0, 0, 60, UINT64_MAX})} {}

  [[nodiscard]] TestBlock generate_block(OrderId last_order_id) {
    TestBlock block = Flow::generate_block(last_order_id);
    block.rules_version = block.height < activation_height_ ? 5 : 6;
    block.detach_pool_count = this->draw_element({0U, 1U, 4U, 20U});
    return block;
  }

 private:
  Height activation_height_;
};

}  // namespace furrow::exchange
