#include "exchange/shard_planner.h"

#include "exchange/order_terms.h"
#include "exchange/request_rules.h"

namespace furrow::exchange {

ShardPlanner::ShardPlanner(State& state, WindowData& window, ShardIndex shard, const SeededHasher& hasher)
    : state_{state},
      window_{window},
      shard_{shard},
      plan_{window.account_plans[shard]},
      usages_{0, {hasher}},
      last_commands_{0, {hasher}} {}

void ShardPlanner::plan_requests(const BlockContext& block, const RequestDecoder& decode_requests) {
  const std::vector<CommandIndex>& offsets = window_.request_offsets;
  plan_.requests.clear();
  plan_.commands.reset_indexes(offsets.back());
  plan_.recorded_cancels.reset_indexes(offsets.back());
  for (CommandSet& commands : plan_.routed_commands) commands.reset_indexes(offsets.back());
  usages_.clear();
  last_commands_.clear();
  std::span<const std::uint32_t> indexes = window_.shard_requests[shard_];
  while (!indexes.empty() && offsets[indexes.front()] < window_.get_end_index()) {
    std::size_t request_count = 0;
    for (std::size_t action_count = 0; request_count < indexes.size() && action_count < kPrefetchActionCount;
         ++request_count) {
      for (CommandIndex index = offsets[indexes[request_count]]; index < offsets[indexes[request_count] + 1];
           ++index, ++action_count)
        state::prefetch_bytes_exclusively<1>(&window_.commands[index]);
    }
    if (bodies_.size() < request_count) bodies_.resize(request_count);
    decode_requests(indexes.first(request_count), bodies_);
    look_up_ids(indexes.first(request_count));
    const Lookup* lookups = lookups_.data();
    for (std::size_t position = 0; position < request_count; lookups += bodies_[position++].actions.size()) {
      const TruncationReason reason = plan_request(block, indexes[position], bodies_[position], lookups);
      if (reason != TruncationReason::none) return window_.truncate_at(offsets[indexes[position]], reason);
    }
    indexes = indexes.subspan(request_count);
  }
}

void ShardPlanner::look_up_ids(std::span<const std::uint32_t> request_indexes) {
  PrefetchBatch<AccountId> accounts;
  lookups_.clear();
  for (std::size_t position = 0; position < request_indexes.size(); ++position) {
    const AccountId account = accounts.emplace_back(window_.request_accounts[request_indexes[position]]);
    for (const Action& action : bodies_[position].actions)
      lookups_.push_back({find_client_order_id(action).value_or(ClientOrderId{}), account});
  }
  state_.accounts.prefetch_accounts_for_read(accounts);
  PrefetchBatch<Lookup*> searches;
  for (Lookup& lookup : lookups_) searches.push_back(&lookup);
  state_.orders.get_indexes().search_indexes(searches);
  state_.portfolios.prefetch_valuations(state_.accounts, accounts);
}

TruncationReason ShardPlanner::plan_request(const BlockContext& block, std::uint32_t request_index,
                                            const RequestBody& body, const Lookup* lookups) {
  const AccountId id = window_.request_accounts[request_index];
  if (!is_authorized(state_, kNewestLayer, id, body)) return TruncationReason::unsupported_request;
  AccountUsage& usage = usages_[id];
  const auto cost = static_cast<std::uint32_t>(
      compute_allowance_cost(body, block.globals.time_ms, block.globals.is_request_log_congested != 0));
  PlannedRequest request{id, window_.request_offsets[request_index], 0, cost, true};
  for (const Action& action : body.actions) {
    const CommandIndex index = request.first_command + request.command_count;
    const Lookup& lookup = lookups[request.command_count++];
    const auto* order = std::get_if<PlaceOrder>(&action);
    if (order != nullptr && !order->is_reduce_only && order->time_in_force != TimeInForce::fill_or_kill) {
      request.is_cancel_only = false;
      if (!plan_placement(block, index, *order, lookup, usage)) return TruncationReason::reused_id;
    } else if (std::holds_alternative<CancelOrder>(action)) {
      ++usage.cancel_count;
      if (!plan_cancel(index, lookup, std::min(body.expiry_ms, kMaxTimeMs))) return TruncationReason::reused_id;
    } else {
      return TruncationReason::unsupported_request;
    }
    plan_.commands.insert_index(index);
  }
  plan_.requests.push_back(request);
  usage.allowance_cost += cost;
  return check_usage(block, id, usage);
}

bool ShardPlanner::plan_placement(const BlockContext& block, CommandIndex index, const PlaceOrder& action,
                                  const Lookup& lookup, AccountUsage& usage) {
  Command& command = window_.commands[index] = {.order = make_order(lookup.account, action),
                                                .kind = Command::Kind::place,
                                                .can_rest = can_rest(action.time_in_force)};
  const auto reject_order = [&](RejectReason reason) {
    command.kind = Command::Kind::rejected;
    command.rejection = reason;
    return true;
  };
  if (const Rejection rejection = check_order_fields(block, action)) return reject_order(*rejection);
  if (command.can_rest &&
      state_.accounts.get_account(kNewestLayer, lookup.account).is_cancelling_all(block.globals.time_ms))
    return reject_order(RejectReason::cancel_all_in_progress);
  const ClientOrderKey key{lookup.account, lookup.id};
  if (const auto last_command = last_commands_.find(key); last_command != last_commands_.end()) {
    Command& previous = window_.commands[last_command->second];
    if (previous.kind == Command::Kind::place) return false;
    if (previous.kind == Command::Kind::cancel_recorded) return reject_order(RejectReason::already_cancelled);
    previous.is_id_reused = true;
    if (command.can_rest) last_command->second = index;
  } else {
    if (lookup.own_slot == kRecordedCancelSlot) return reject_order(RejectReason::already_cancelled);
    if (lookup.own_slot != kNoSlot) return false;
    if (command.can_rest) last_commands_.emplace(key, index);
  }
  OrderTerms{state_, command.order, command.can_rest}.set_margin_per_lot();
  usage.order_margin += command.order.get_margin();
  ++usage.order_count;
  plan_.routed_commands[get_shard(action.market)].insert_index(index);
  return true;
}

bool ShardPlanner::plan_cancel(CommandIndex index, const Lookup& lookup, UnixTimeMs expiry_ms) {
  Command& command = window_.commands[index] = {
      .order = make_order(lookup.account, {.client_order_id = lookup.id, .good_till_ms = expiry_ms}),
      .slot = lookup.own_slot,
      .kind = Command::Kind::cancel_slot};
  const auto [last_command, is_first] = last_commands_.try_emplace({lookup.account, lookup.id}, index);
  if (!is_first) {
    command.kind = Command::Kind::cancel_command;
    command.slot = std::exchange(last_command->second, index);
    const Command& previous = window_.commands[command.slot];
    plan_.routed_commands[get_shard(previous.order.get_market())].insert_index(index);
    return previous.kind == Command::Kind::place;
  }
  if (command.slot == kRecordedCancelSlot) return false;
  if (command.slot == kNoSlot) {
    command.kind = Command::Kind::cancel_recorded;
    plan_.recorded_cancels.insert_index(index);
  } else {
    plan_.routed_commands[state_.orders.get_slot_shard(command.slot)].insert_index(index);
  }
  return true;
}

TruncationReason ShardPlanner::check_usage(const BlockContext& block, AccountId id, AccountUsage& usage) {
  const Account& account = state_.accounts.get_account(kNewestLayer, id);
  Portfolios& portfolios = state_.portfolios;
  const std::uint32_t cancel_count = account.recorded_cancel_count + usage.cancel_count;
  if (std::max(account.order_count + usage.order_count, cancel_count) > block.limits.max_orders_per_account)
    return TruncationReason::limit;

  const UnixTimeMs time_ms = block.globals.time_ms;
  if (usage.allowance_cost > usage.proven_allowance)
    usage.proven_allowance =
        compute_min_allowance(account, portfolios.estimate_surplus(kNewestLayer, account, MarginLevel::none), time_ms);
  if (usage.allowance_cost > usage.proven_allowance)
    usage.proven_allowance = compute_min_allowance(account, portfolios.compute_risk(account).equity, time_ms);
  if (usage.allowance_cost > usage.proven_allowance) return TruncationReason::allowance;

  if (usage.order_count == 0 && cancel_count <= kFreeRecordedCancelCount) return TruncationReason::none;
  const Int128 new_reserve =
      usage.order_margin + (Int128{usage.order_count + usage.cancel_count} * state_.amounts.equity_per_order);
  const Int128 required = compute_reserved_equity(state_.amounts, account) + (2 * new_reserve);
  if (required <= usage.proven_surplus) return TruncationReason::none;
  if (required > INT64_MAX || !portfolios.has_free_equity(account, MarginLevel::initial, required))
    return TruncationReason::order_margin;
  usage.proven_surplus = saturate_amount(portfolios.estimate_surplus(kNewestLayer, account, MarginLevel::initial));
  return TruncationReason::none;
}

// The fills of a window take at most half of the equity.
std::uint32_t ShardPlanner::compute_min_allowance(const Account& account, Int128 equity, UnixTimeMs time_ms) const {
  const Allowance allowance{state_.amounts, account, equity / 2, time_ms};
  const bool is_lower_bound =
      equity / 2 >= state_.amounts.entry_fee && allowance.has_capacity_for_missing_points(account);
  return is_lower_bound ? allowance.count_available_actions() : 0;
}

}  // namespace furrow::exchange
