#include "exchange/sharded_window.h"

namespace furrow::exchange {
namespace {

OrderCancelled make_cancellation(std::optional<ActionIndex> action_index, AccountSequence sequence, OrderId id,
                                 const Order& order, CancelReason reason) {
  return {action_index,          {order.account, sequence},    id,
          order.client_order_id, order.get_market(),           order.get_side(),
          order.price,           order.get_resting_quantity(), reason};
}

void append_step_events(const WindowData& window, CommandIndex index, std::vector<Event>& events) {
  const auto make_party = [&](const Order& order, Quantity remaining_quantity, const PartyResult& result) -> FillParty {
    return {{order.account, result.sequence},
            window.resolve_order_id(order.id),
            order.client_order_id,
            remaining_quantity,
            result.position,
            result.fee,
            result.realized_profit,
            result.funding_payment,
            result.previous_fill_height};
  };
  const Order& taker = window.commands[index].order;
  const PartyResult* results = &window.party_results[window.get_step_range(index).first_result];
  TradeId trade_id = window.get_step_range(index).first_trade_id;
  Quantity remaining_quantity = taker.get_resting_quantity() + taker.filled_lots;
  for (const auto& [maker, quantity, reason] : window.get_steps(index)) {
    if (quantity.value == 0) {
      events.emplace_back(
          make_cancellation(std::nullopt, results[0].sequence, window.resolve_order_id(maker.id), maker, reason));
    } else {
      remaining_quantity.value -= quantity.value;
      events.emplace_back(Fill{TradeId{trade_id.value++}, FillKind::trade, taker.get_market(), taker.get_side(),
                               maker.price, quantity,
                               make_party(maker, maker.get_resting_quantity() - quantity.value, results[0]),
                               make_party(taker, remaining_quantity, results[1])});
    }
    results += 2;
  }
}

void append_outcome(const WindowData& window, const Command& command, ActionIndex action_index,
                    std::vector<Event>& events) {
  const Order& order = command.order;
  const OrderId id = window.resolve_order_id(order.id);
  const AccountStamp stamp{order.account, command.sequence};
  if (command.is_remainder_cancelled) {
    events.emplace_back(RemainderCancelled{{order.account, command.sequence - 1},
                                           id,
                                           order.client_order_id,
                                           order.get_market(),
                                           order.get_resting_quantity(),
                                           command.remainder_reason});
  }
  if (command.kind == Command::Kind::placed) {
    events.emplace_back(OrderPlaced{action_index, stamp, id, order.client_order_id, order.get_market(),
                                    order.get_side(), order.price, Quantity{order.filled_lots},
                                    command.slot == kNoSlot ? Quantity{} : order.get_resting_quantity()});
  } else if (command.kind == Command::Kind::cancelled) {
    events.emplace_back(make_cancellation(action_index, command.sequence, id, order, CancelReason::requested));
  } else if (command.kind == Command::Kind::cancel_recorded) {
    events.emplace_back(CancelRecorded{action_index, stamp, order.client_order_id, order.get_good_till_ms()});
  } else {
    events.emplace_back(ActionRejected{action_index, stamp, command.rejection});
  }
}

// Other cores have written the commands, their steps and their results.
void prefetch_outcomes(const WindowData& window, CommandIndex begin, CommandIndex end) {
  for (CommandIndex index = begin; index < end; ++index) state::prefetch_bytes<1>(&window.commands[index]);
  for (CommandIndex index = begin; index < end; ++index) {
    if (window.step_range_indexes[index] == 0) continue;
    const PartyResult* results = &window.party_results[window.get_step_range(index).first_result];
    for (const MakerStep& step : window.get_steps(index)) {
      state::prefetch_bytes<1>(&step);
      state::prefetch_bytes<2 * sizeof(PartyResult)>(std::exchange(results, results + 2));
    }
  }
}

}  // namespace

ShardedWindow::ShardedWindow(State& state, std::uint64_t hash_seed) : state_{state} {
  const SeededHasher hasher{hash_seed};
  for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
    planners_.emplace_back(state, data_, shard, hasher);
    matchers_.emplace_back(state, data_, shard, hasher);
    settlers_.emplace_back(state, data_, shard);
  }
}

void ShardedWindow::clear_requests() {
  for (std::vector<std::uint32_t>& requests : data_.shard_requests) requests.clear();
  data_.request_accounts.clear();
  data_.request_offsets.resize(1);
}

std::size_t ShardedWindow::match_requests(TaskRunner& runner, const RequestDecoder& decode_requests,
                                          std::size_t max_event_count) {
  const BlockContext& block = block_.emplace(state_, unused_events_);
  // Earlier sequential requests have left changes that the tasks would miss.
  state_.orders.get_indexes().finish_changes();
  state_.orders.get_indexes().defer_changes();
  const CommandIndex command_count = data_.request_offsets.back();
  if (data_.commands.size() < command_count) data_.commands.resize(command_count);
  data_.truncation = UINT64_MAX;
  data_.truncate_at(command_count, TruncationReason::none);
  const std::size_t max_step_count = compute_max_step_count(max_event_count) / kShardCount;
  if (max_step_count == 0) data_.truncate_at(0, TruncationReason::limit);

  runner.run_tasks(kShardCount, [&](std::size_t shard) { planners_[shard].plan_requests(block, decode_requests); });
  const CommandIndex planned_count = end_index_ = data_.get_end_index();
  if (planned_count == 0) return 0;
  runner.run_tasks(kShardCount,
                   [&](std::size_t shard) { matchers_[shard].match_commands(block.globals.time_ms, max_step_count); });
  const auto end_offset = std::ranges::upper_bound(data_.request_offsets, data_.get_end_index()) - 1;
  end_index_ = *end_offset;
  if (end_index_ != planned_count)
    runner.run_tasks(kShardCount, [&](std::size_t shard) { matchers_[shard].revert_commands(end_index_); });
  number_outcomes();
  add_portfolios();
  return end_offset - data_.request_offsets.begin();
}

// Returns the number of steps with which the window reaches no limit of the exchange or of the block, or 0 if its
// commands alone can.
std::size_t ShardedWindow::compute_max_step_count(std::size_t max_event_count) const {
  const ExchangeLimits& limits = state_.config.limits;
  const std::size_t command_count = data_.request_offsets.back();
  const std::uint32_t record_count =
      std::max(state_.orders.get_count(kNewestLayer), state_.orders.get_recorded_cancel_count());
  const std::uint32_t position_count = state_.positions.get_count();
  if (record_count + command_count > limits.max_orders || position_count >= limits.max_positions ||
      2 * command_count >= max_event_count)
    return 0;
  return std::min<std::size_t>(max_event_count - (2 * command_count) - 1,
                               (limits.max_positions - position_count - 1) / 2);
}

void ShardedWindow::number_outcomes() {
  Globals& globals = block_->globals;
  data_.placed_orders.reset_indexes(end_index_);
  data_.recorded_cancels.reset_indexes(end_index_);
  for (const AccountShardPlan& plan : data_.account_plans) data_.recorded_cancels.insert_set(plan.recorded_cancels);
  CommandSet takers;
  takers.reset_indexes(end_index_);
  data_.step_ranges.assign(1, {});
  data_.step_range_indexes.assign(end_index_, 0);
  for (const MarketShardResult& result : data_.market_results) {
    data_.placed_orders.insert_set(result.placed_orders);
    data_.recorded_cancels.insert_set(result.recorded_cancels);
    for (const StepRange& range : result.step_ranges) {
      if (range.command_index >= end_index_) break;
      takers.insert_index(range.command_index);
      data_.step_range_indexes[range.command_index] = data_.step_ranges.size();
      data_.step_ranges.push_back(range);
    }
  }
  data_.placed_orders.compute_ranks();
  data_.recorded_cancels.compute_ranks();
  data_.first_order_id = globals.last_order_id + 1;
  data_.first_cancel_number = globals.recorded_cancel_number + 1;
  globals.last_order_id.value += data_.placed_orders.count_indexes_below(end_index_);
  globals.recorded_cancel_number += data_.recorded_cancels.count_indexes_below(end_index_);

  std::vector<CommandIndex> taker_indexes;
  takers.list_indexes(end_index_, taker_indexes);
  std::uint32_t result_count = 0;
  for (const CommandIndex index : taker_indexes) {
    StepRange& range = data_.step_ranges[data_.step_range_indexes[index]];
    range.first_result = std::exchange(result_count, result_count + (2 * range.step_count));
    range.first_trade_id = globals.last_trade_id + 1;
    globals.last_trade_id.value += range.fill_count;
  }
  if (data_.party_results.size() < result_count) data_.party_results.resize(result_count);
}

// A liquidation pass visits the portfolios in the order of their first fills.
void ShardedWindow::add_portfolios() {
  using NewPortfolio = std::pair<CommandIndex, AccountId>;
  std::vector<NewPortfolio> portfolios;
  for (const MarketShardResult& result : data_.market_results) {
    std::ranges::copy_if(result.new_portfolios, std::back_inserter(portfolios),
                         [&](const NewPortfolio& portfolio) { return portfolio.first < end_index_; });
  }
  std::ranges::stable_sort(portfolios, {}, &NewPortfolio::first);
  for_each_batch(std::span{portfolios}, [&](std::span<const NewPortfolio> batch) {
    PrefetchBatch<AccountId> ids;
    for (const NewPortfolio& portfolio : batch) ids.push_back(portfolio.second);
    state_.accounts.prefetch_accounts_for_write(ids);
    for (const AccountId id : ids) {
      const AccountHandle account = state_.accounts.mutate_account(id);
      if (account->portfolio == kNoSlot) state_.portfolios.add_portfolio(account, {}, {});
    }
  });
}

void ShardedWindow::run_settlement_task(std::size_t task_index) {
  if (task_index < kShardCount) return settlers_[task_index].settle_commands(*block_, end_index_);
  matchers_[task_index - kShardCount].index_orders();
}

void ShardedWindow::merge_shards() {
  list_changes_.clear();
  for (ShardSettler& settler : settlers_) settler.merge_changes(block_->globals, list_changes_);
  state_.positions.apply_list_changes(list_changes_);
}

void ShardedWindow::visit_events(std::size_t begin, std::size_t end,
                                 const std::function<void(std::size_t, std::span<const Event>)>& visit) const {
  const std::vector<CommandIndex>& offsets = data_.request_offsets;
  std::vector<Event> events;
  CommandIndex prefetch_end = offsets[begin];
  for (std::size_t request = begin; request < end; ++request) {
    events.clear();
    for (CommandIndex index = offsets[request]; index < offsets[request + 1]; ++index) {
      if (index == prefetch_end) {
        prefetch_end = std::min<CommandIndex>(index + kPrefetchActionCount, offsets[end]);
        prefetch_outcomes(data_, index, prefetch_end);
      }
      if (data_.step_range_indexes[index] != 0) append_step_events(data_, index, events);
      append_outcome(data_, data_.commands[index], static_cast<ActionIndex>(index - offsets[request]), events);
    }
    visit(request, events);
  }
}

}  // namespace furrow::exchange
