#pragma once

#include "exchange/order_terms.h"
#include "exchange/shard_planner.h"

namespace furrow::exchange {

// The second stage of a ShardedWindow, for one market shard. It changes the shard's books and orders, and reads the
// accounts as they were at the start of the window. A fill proceeds only if a bound proves that its margin checks pass.
class alignas(state::kCacheLineSize) ShardMatcher {
 public:
  ShardMatcher(State& state, WindowData& window, ShardIndex shard, const SeededHasher& hasher);

  void match_commands(UnixTimeMs time_ms, std::size_t max_step_count);
  // Reverts the changes of the commands from `end_index` on.
  void revert_commands(CommandIndex end_index);
  // Replaces the provisional order ids, and updates the index by order id.
  void index_orders();

 private:
  struct BookChange {
    enum class Kind : std::uint8_t { addition_in_free_slot, addition_in_new_slot, reduction, removal };

    Order order;  // Before a reduction or a removal.
    Slot slot;
    Slot previous_order;
    CommandIndex command_index;
    Kind kind;
  };

  struct FillBudget {
    Int128 free_equity = 0;  // A lower bound, at the start of the window.
    Int128 used_equity = 0;
  };

  void prefetch_commands(std::span<const CommandIndex> indexes) const;
  [[nodiscard]] TruncationReason execute_cancel(Command& command);
  [[nodiscard]] TruncationReason execute_placement(Command& command);
  void place_remainder(Command& command, const OrderTerms& terms, std::optional<CancelReason> reason);
  [[nodiscard]] TruncationReason match_order(Order& order, Price limit_price);
  [[nodiscard]] TruncationReason check_fill(const Order& taker, const Order& maker, Quantity quantity,
                                            const LotValues& values);
  [[nodiscard]] TruncationReason charge_party(const Order& order, Int128 cost);
  void fill_maker(Order& taker, Slot slot, Quantity quantity);
  void cancel_maker(Slot slot, CancelReason reason);
  void add_step(const MakerStep& step);
  void remove_order(Slot slot);
  [[nodiscard]] const Order& get_order(Slot slot) const { return state_.orders.get_order(kNewestLayer, slot); }

  State& state_;
  WindowData& window_;
  ShardIndex shard_;
  MarketShardResult& result_;
  UnixTimeMs time_ms_ = 0;
  std::size_t max_step_count_ = 0;
  CommandIndex command_index_ = 0;
  CommandSet commands_;
  std::vector<CommandIndex> indexes_;
  std::vector<BookChange> changes_;
  std::vector<std::uint64_t> filled_lots_;  // By market id divided by kShardCount.
  boost::unordered_flat_map<AccountId, FillBudget, SeededKeyHash> budgets_;
  ChangeLog index_changes_;
};

}  // namespace furrow::exchange
