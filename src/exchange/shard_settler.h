#pragma once

#include "exchange/window_data.h"

namespace furrow::exchange {

// The third stage of a ShardedWindow, for one account shard. It applies the outcomes to the shard's accounts,
// positions, client order ids and recorded cancels, in the order of the block.
class alignas(state::kCacheLineSize) ShardSettler {
 public:
  ShardSettler(State& state, WindowData& window, ShardIndex shard) : state_{state}, window_{window}, shard_{shard} {}

  void settle_commands(const BlockContext& block, CommandIndex end_index);
  // Applies the shard's changes of the state that is not sharded, and appends those of the position lists.
  void merge_changes(Globals& globals, std::vector<PositionListChange>& list_changes);

 private:
  void prefetch_commands(std::span<const CommandIndex> indexes) const;
  void charge_request(BlockContext& block, const PlannedRequest& request) const;
  void settle_steps(BlockContext& block, CommandIndex index);
  void settle_outcome(CommandIndex index);
  void release_order(AccountHandle account, const Order& order);

  State& state_;
  WindowData& window_;
  ShardIndex shard_;
  Globals globals_{};
  CommandSet commands_;
  std::vector<CommandIndex> indexes_;
  std::vector<PositionListChange> list_changes_;
  std::vector<SignedQuantity> open_interest_changes_;  // By market.
  ChangeLog index_changes_;
};

}  // namespace furrow::exchange
