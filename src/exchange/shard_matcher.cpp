#include "exchange/shard_matcher.h"

#include "exchange/prefetcher.h"

namespace furrow::exchange {

ShardMatcher::ShardMatcher(State& state, WindowData& window, ShardIndex shard, const SeededHasher& hasher)
    : state_{state}, window_{window}, shard_{shard}, result_{window.market_results[shard]}, budgets_{0, {hasher}} {}

void ShardMatcher::match_commands(UnixTimeMs time_ms, std::size_t max_step_count) {
  time_ms_ = time_ms;
  max_step_count_ = max_step_count;
  const CommandIndex command_count = window_.request_offsets.back();
  for (CommandSet* commands : {&commands_, &result_.placed_orders, &result_.recorded_cancels})
    commands->reset_indexes(command_count);
  for (CommandSet& commands : result_.maker_commands) commands.reset_indexes(command_count);
  result_.steps.clear();
  result_.step_ranges.clear();
  result_.new_portfolios.clear();
  changes_.clear();
  budgets_.clear();
  filled_lots_.assign((state_.config.markets.size() / kShardCount) + 1, 0);

  for (const AccountShardPlan& plan : window_.account_plans) commands_.insert_set(plan.routed_commands[shard_]);
  commands_.list_indexes(window_.get_end_index(), indexes_);
  for_each_batch(std::span{indexes_}, [&](std::span<const CommandIndex> batch) {
    if (batch.front() >= window_.get_end_index()) return;
    prefetch_commands(batch);
    for (const CommandIndex index : batch) {
      Command& command = window_.commands[command_index_ = index];
      const TruncationReason reason =
          command.kind == Command::Kind::place ? execute_placement(command) : execute_cancel(command);
      if (reason != TruncationReason::none) return window_.truncate_at(index, reason);
    }
  });
}

void ShardMatcher::prefetch_commands(std::span<const CommandIndex> indexes) const {
  for (const CommandIndex index : indexes) state::prefetch_bytes_exclusively<1>(&window_.commands[index]);
  PrefetchBatch<Slot> removals;
  PrefetchBatch<MarketId> markets;
  PrefetchBatch<const Order*> placements;
  for (const CommandIndex index : indexes) {
    const Command& command = window_.commands[index];
    if (command.kind == Command::Kind::place) {
      placements.push_back(&command.order);
      markets.push_back(command.order.get_market());
    } else if (command.kind == Command::Kind::cancel_slot) {
      removals.push_back(command.slot);
    }
  }
  const Books& books = state_.orders.get_books();
  state_.markets.prefetch_markets(markets);
  books.prefetch_best_levels(markets);
  state_.orders.prefetch_removals(removals);
  PrefetchBatch<LevelKey> levels;
  PrefetchBatch<const Order*> takers;
  for (const Order* order : placements) {
    if (is_crossing(books, order->get_market(), order->get_side(), order->price)) {
      takers.push_back(order);
    } else {
      levels.push_back({order->get_market(), order->get_side(), order->price});
    }
  }
  books.prefetch_appends(levels);
  prefetch_matching(state_, takers);
  constexpr std::size_t kFreeSlotCount = 16;
  state_.orders.prefetch_free_slots(shard_, std::min(levels.size(), kFreeSlotCount));
}

TruncationReason ShardMatcher::execute_cancel(Command& command) {
  if (command.kind == Command::Kind::cancel_command) command.slot = window_.commands[command.slot].slot;
  const Order& order = get_order(command.slot);
  if (order.is_used() && order.account == command.order.account &&
      order.client_order_id == command.order.client_order_id) {
    command.kind = Command::Kind::cancelled;
    command.order = order;
    remove_order(command.slot);
    return TruncationReason::none;
  }
  command.kind = Command::Kind::cancel_recorded;
  result_.recorded_cancels.insert_index(command_index_);
  return command.is_id_reused ? TruncationReason::reused_id : TruncationReason::none;
}

TruncationReason ShardMatcher::execute_placement(Command& command) {
  Order& order = command.order;
  const OrderTerms terms{state_, order, command.can_rest};
  Rejection rejection = terms.check_market();
  if (!rejection && terms.is_crossing_at(terms.get_effective_price())) {
    const TruncationReason reason = match_order(order, terms.get_effective_price());
    if (reason != TruncationReason::none) return reason;
    if (order.is_post_only != 0 && terms.is_crossing_at(order.price)) rejection = RejectReason::post_only_would_cross;
  }
  if (rejection) {
    command.kind = Command::Kind::rejected;
    command.rejection = *rejection;
    return TruncationReason::none;
  }
  command.kind = Command::Kind::placed;
  order.id = OrderId{kProvisionalIdFlag | command_index_};
  result_.placed_orders.insert_index(command_index_);
  if (order.resting_lots != 0) place_remainder(command, terms, terms.check_after_matching());
  return TruncationReason::none;
}

void ShardMatcher::place_remainder(Command& command, const OrderTerms& terms, std::optional<CancelReason> reason) {
  if (!reason && terms.is_below_min_notional()) reason = CancelReason::below_min_notional;
  if (reason) {
    command.is_remainder_cancelled = true;
    command.remainder_reason = *reason;
  } else if (command.can_rest) {
    const auto kind = state_.orders.has_free_slot(shard_) ? BookChange::Kind::addition_in_free_slot
                                                          : BookChange::Kind::addition_in_new_slot;
    command.slot = state_.orders.add_to_book(command.order);
    changes_.push_back({command.order, command.slot, kNoSlot, command_index_, kind});
  }
}

TruncationReason ShardMatcher::match_order(Order& order, Price limit_price) {
  const ExchangeLimits& limits = state_.config.limits;
  const Books& books = state_.orders.get_books();
  const LotValues values = state_.markets.get_lot_values(kNewestLayer, order.get_market());
  StepRange range{command_index_, static_cast<std::uint32_t>(result_.steps.size())};
  for (std::uint32_t step_count = 0;
       order.resting_lots != 0 && is_crossing(books, order.get_market(), order.get_side(), limit_price); ++step_count) {
    if (step_count == get_max_step_count(limits) || range.fill_count == limits.max_matches_per_order) break;
    if (result_.steps.size() + 2 > max_step_count_) return TruncationReason::limit;
    const Slot slot = books.get_best_level(order.get_market(), get_opposite_side(order.get_side())).first_order;
    const Order& maker = get_order(slot);
    if (const auto reason = find_pending_cancellation(state_, maker, time_ms_)) {
      cancel_maker(slot, *reason);
      continue;
    }
    if (maker.is_reduce_only != 0) return TruncationReason::reduce_only;
    const bool is_self_trade = maker.account == order.account;
    const Quantity quantity = std::min(order.get_resting_quantity(), maker.get_resting_quantity());
    const TruncationReason reason = is_self_trade ? TruncationReason::none : check_fill(order, maker, quantity, values);
    if (reason != TruncationReason::none) return reason;
    if (order.is_post_only != 0) break;
    if (is_self_trade) {
      cancel_maker(slot, CancelReason::self_trade);
    } else {
      fill_maker(order, slot, quantity);
      ++range.fill_count;
    }
  }
  range.step_count = result_.steps.size() - range.first_step;
  if (range.step_count != 0) result_.step_ranges.push_back(range);
  return TruncationReason::none;
}

TruncationReason ShardMatcher::check_fill(const Order& taker, const Order& maker, Quantity quantity,
                                          const LotValues& values) {
  const MarketId market = taker.get_market();
  const std::uint64_t max_growth = filled_lots_[market.value / kShardCount] += quantity.value;
  if (state_.markets.get_market(kNewestLayer, market).open_interest + max_growth >
      get_open_interest_limit(state_.config.markets[market.value]))
    return TruncationReason::limit;
  const FillFees fees = compute_fees(state_, {.market = market}, maker.price, quantity);
  const Int128 taker_loss = compute_loss(taker.get_side(), maker.price, quantity, values);
  if (is_transfer_gain(std::max(taker_loss, -taker_loss), fees.maker_fee + fees.taker_fee))
    return TruncationReason::transfer_gain;
  // The fill releases the margin that the maker's order reserved.
  const Int128 maker_cost =
      FillTerms{maker.get_side(), quantity, fees.maker_fee - taker_loss}.compute_max_cost(values) -
      (Int128{quantity.value} * maker.margin_per_lot);
  const TruncationReason reason =
      charge_party(maker, std::max<Int128>(maker_cost, std::max<Int128>(fees.maker_fee - taker_loss, 0)));
  if (reason != TruncationReason::none) return reason;
  return charge_party(taker,
                      FillTerms{taker.get_side(), quantity, fees.taker_fee + taker_loss}.compute_max_cost(values));
}

// `cost` bounds the decrease of both the equity and the free equity.
TruncationReason ShardMatcher::charge_party(const Order& order, Int128 cost) {
  const Account& account = state_.accounts.get_account(kNewestLayer, order.account);
  if (!state_.orders.list_reduce_only_orders(order.account, order.get_market()).empty())
    return TruncationReason::reduce_only;
  const auto [entry, is_new] = budgets_.try_emplace(order.account);
  FillBudget& budget = entry->second;
  const auto set_surplus = [&](Int128 surplus) {
    budget.free_equity = surplus - compute_reserved_equity(state_.amounts, account);
  };
  if (is_new) set_surplus(state_.portfolios.estimate_surplus(kNewestLayer, account, MarginLevel::initial));
  budget.used_equity += cost;
  const Int128 required = 2 * budget.used_equity * kShardCount;
  if (required > budget.free_equity)
    set_surplus(state_.portfolios.compute_surplus(order.account, account, MarginLevel::initial));
  return required > budget.free_equity ? TruncationReason::fill_margin : TruncationReason::none;
}

void ShardMatcher::fill_maker(Order& taker, Slot slot, Quantity quantity) {
  const Order maker = get_order(slot);
  add_step({maker, quantity});
  for (const AccountId id : {maker.account, taker.account}) {
    if (state_.accounts.get_account(kNewestLayer, id).portfolio == kNoSlot)
      result_.new_portfolios.emplace_back(command_index_, id);
  }
  taker.resting_lots -= quantity.value;
  taker.filled_lots += quantity.value;
  if (quantity == maker.get_resting_quantity()) return remove_order(slot);
  changes_.push_back({maker, slot, kNoSlot, command_index_, BookChange::Kind::reduction});
  state_.orders.reduce_in_book(slot, quantity, true);
  if (state_.amounts.is_below_min_notional(maker.price, maker.get_resting_quantity() - quantity.value))
    cancel_maker(slot, CancelReason::below_min_notional);
}

void ShardMatcher::cancel_maker(Slot slot, CancelReason reason) {
  add_step({get_order(slot), {}, reason});
  remove_order(slot);
}

void ShardMatcher::add_step(const MakerStep& step) {
  result_.steps.push_back(step);
  result_.maker_commands[get_shard(step.order.account)].insert_index(command_index_);
}

void ShardMatcher::remove_order(Slot slot) {
  const Order& order = get_order(slot);
  // The index of reduce-only orders is not sharded.
  if (order.is_reduce_only != 0) window_.truncate_at(command_index_, TruncationReason::reduce_only);
  if (is_provisional(order.id)) window_.commands[get_placing_command(order.id)].is_removed = true;
  changes_.push_back(
      {order, slot, state_.orders.get_books().get_previous_order(slot), command_index_, BookChange::Kind::removal});
  state_.orders.remove_from_book(slot);
}

void ShardMatcher::revert_commands(CommandIndex end_index) {
  for (; !changes_.empty() && changes_.back().command_index >= end_index; changes_.pop_back()) {
    const BookChange& change = changes_.back();
    if (change.kind == BookChange::Kind::removal) {
      if (is_provisional(change.order.id)) window_.commands[get_placing_command(change.order.id)].is_removed = false;
      state_.orders.revert_removal(change.order, change.previous_order);
    } else if (change.kind == BookChange::Kind::reduction) {
      state_.orders.revert_reduction(change.slot, change.order);
    } else {
      state_.orders.revert_addition(change.slot, change.kind == BookChange::Kind::addition_in_free_slot);
    }
  }
}

void ShardMatcher::index_orders() {
  index_changes_.clear_changes();
  for (BookChange& change : changes_) {
    if (change.kind == BookChange::Kind::removal) {
      if (!is_provisional(change.order.id))
        index_changes_.orders.push_back(make_change(change.order, change.slot, true));
    } else if (change.kind != BookChange::Kind::reduction && get_order(change.slot).id == change.order.id) {
      change.order.id = window_.resolve_order_id(change.order.id);
      state_.orders.set_order_id(change.slot, change.order.id);
      index_changes_.orders.push_back(make_change(change.order, change.slot));
    }
  }
  state_.orders.get_indexes().apply_to_order_ids(index_changes_);
}

}  // namespace furrow::exchange
