#include "exchange/shard_settler.h"

#include "common/assert.h"
#include "exchange/rules.h"
#include "exchange/settlement.h"

namespace furrow::exchange {

void ShardSettler::settle_commands(const BlockContext& block, CommandIndex end_index) {
  globals_ = {.height = block.globals.height, .time_ms = block.globals.time_ms};
  BlockContext shard_block{block, globals_, list_changes_};
  list_changes_.clear();
  index_changes_.clear_changes();
  open_interest_changes_.assign(state_.config.markets.size(), 0);
  const AccountShardPlan& plan = window_.account_plans[shard_];
  commands_ = plan.commands;
  for (const MarketShardResult& result : window_.market_results) commands_.insert_set(result.maker_commands[shard_]);
  commands_.list_indexes(end_index, indexes_);

  auto request = plan.requests.begin();
  for_each_batch(std::span{indexes_}, [&](std::span<const CommandIndex> batch) {
    prefetch_commands(batch);
    for (const CommandIndex index : batch) {
      if (request != plan.requests.end() && request->first_command == index) charge_request(shard_block, *request++);
      if (window_.step_range_indexes[index] != 0) settle_steps(shard_block, index);
      if (get_shard(window_.commands[index].order.account) == shard_) settle_outcome(index);
    }
  });
  state_.orders.get_indexes().apply_to_client_ids(index_changes_);
}

void ShardSettler::prefetch_commands(std::span<const CommandIndex> indexes) const {
  for (const CommandIndex index : indexes) state::prefetch_bytes_exclusively<1>(&window_.commands[index]);
  PrefetchBatch<AccountId> accounts;
  PrefetchBatch<CommandIndex> takers;
  for (const CommandIndex index : indexes) {
    if (const AccountId id = window_.commands[index].order.account; get_shard(id) == shard_) accounts.push_back(id);
    if (window_.step_range_indexes[index] == 0) continue;
    takers.push_back(index);
    for (const MakerStep& step : window_.get_steps(index)) state::prefetch_bytes<1>(&step);
  }
  accounts.erase(std::unique(accounts.begin(), accounts.end()), accounts.end());
  state_.accounts.prefetch_accounts_for_write(accounts);
  PrefetchBatch<Trade> trades;
  PrefetchBatch<AccountId> parties;
  for (const CommandIndex index : takers) {
    const PartyResult* result = &window_.party_results[window_.get_step_range(index).first_result];
    for (const MakerStep& step : window_.get_steps(index)) {
      for (const AccountId id : {step.order.account, window_.commands[index].order.account}) {
        if (get_shard(id) == shard_ && trades.size() < kMaxPrefetchBatchSize) {
          state::prefetch_bytes_exclusively<1>(result);
          trades.push_back({parties.emplace_back(id), step.order.get_market()});
        }
        ++result;
      }
    }
  }
  state_.accounts.prefetch_accounts_for_write(parties);
  state_.positions.prefetch_trades(trades, false);
  state_.portfolios.prefetch_portfolios(state_.accounts, parties);
}

void ShardSettler::charge_request(BlockContext& block, const PlannedRequest& request) const {
  const auto commands = std::span{window_.commands}.subspan(request.first_command, request.command_count);
  if (request.is_cancel_only &&
      std::ssize(commands) <= 2 * std::ranges::count(commands, Command::Kind::cancelled, &Command::kind))
    return;
  const bool is_charged = charge_allowance(block, request.account, request.allowance_cost).has_value();
  FURROW_ASSERT(is_charged, "account={} lacks the planned allowance_cost={}", request.account.value,
                request.allowance_cost);
}

void ShardSettler::settle_steps(BlockContext& block, CommandIndex index) {
  const Order& taker = window_.commands[index].order;
  const StepRange& range = window_.get_step_range(index);
  Fill fill{.trade_id = range.first_trade_id, .market = taker.get_market()};
  PartyResult* results = &window_.party_results[range.first_result];
  for (const MakerStep& step : window_.get_steps(index)) {
    if (get_shard(step.order.account) == shard_) {
      const AccountHandle maker = state_.accounts.mutate_account(step.order.account);
      if (step.quantity.value == 0) results[0].sequence = maker.allocate_stamp().sequence;
      if (step.quantity.value == 0 || step.quantity == step.order.get_resting_quantity()) {
        release_order(maker, step.order);
      } else {
        maker->order_margin -= static_cast<Amount>(step.quantity.value * step.order.margin_per_lot);
      }
    }
    if (step.quantity.value != 0) {
      fill.price = step.order.price;
      fill.quantity = step.quantity;
      const FillFees fees = compute_fees(state_, {.market = fill.market}, fill.price, fill.quantity);
      const auto settle_order = [&](const Order& order, Int128 fee, PartyResult& result) {
        if (get_shard(order.account) != shard_) return;
        FillParty party{{order.account}};
        open_interest_changes_[fill.market.value] +=
            settle_party(block, fill, party, order.get_side(), fee, fees.maker_fee + fees.taker_fee);
        result = {party.account.sequence, party.position,        party.fee,
                  party.realized_profit,  party.funding_payment, party.previous_fill_height};
      };
      settle_order(step.order, fees.maker_fee, results[0]);
      settle_order(taker, fees.taker_fee, results[1]);
      ++fill.trade_id.value;
    }
    results += 2;
  }
}

void ShardSettler::settle_outcome(CommandIndex index) {
  Command& command = window_.commands[index];
  const Order& order = command.order;
  const AccountHandle account = state_.accounts.mutate_account(order.account);
  account->last_sequence += command.is_remainder_cancelled ? 1 : 0;
  command.sequence = account.allocate_stamp().sequence;
  if (command.kind == Command::Kind::placed && command.slot != kNoSlot) {
    count_order(*account.record, order, 1);
    if (!command.is_removed) index_changes_.orders.push_back(make_change(order, command.slot));
  } else if (command.kind == Command::Kind::cancelled) {
    release_order(account, order);
  } else if (command.kind == Command::Kind::cancel_recorded) {
    ++account->recorded_cancel_count;
    const std::uint64_t number = window_.first_cancel_number + window_.recorded_cancels.count_indexes_below(index);
    index_changes_.cancels.push_back(
        make_change(RecordedCancel{order.client_order_id, order.get_good_till_ms(), number, account.id}, kNoSlot));
  }
}

void ShardSettler::release_order(AccountHandle account, const Order& order) {
  count_order(*account.record, order, -1);
  if (!is_provisional(order.id)) index_changes_.orders.push_back(make_change(order, kNoSlot, true));
}

void ShardSettler::merge_changes(Globals& globals, std::vector<PositionListChange>& list_changes) {
  globals.insurance_fund_change += globals_.insurance_fund_change;
  globals.funding_balance += globals_.funding_balance;
  state_.orders.add_recorded_cancel_count(index_changes_.cancels.size());
  for (MarketId market{0}; market < state_.config.get_end_market(); ++market.value)
    state_.markets.add_open_interest(market, open_interest_changes_[market.value]);
  const auto first_change = list_changes.insert(list_changes.end(), list_changes_.begin(), list_changes_.end());
  std::ranges::inplace_merge(list_changes, first_change, {}, &PositionListChange::trade_id);
}

}  // namespace furrow::exchange
