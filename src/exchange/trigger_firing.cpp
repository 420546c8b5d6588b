#include <deque>

#include "exchange/matching.h"
#include "exchange/rules.h"
#include "exchange/settlement.h"

namespace furrow::exchange {
namespace {

constexpr std::uint64_t kEventsPerLiquidationStep = 4;
constexpr std::uint32_t kPositionsPerUnit = 32;

PlaceOrder make_fired_order(const State& state, const TriggerOrder& order, Price mark_price) {
  PlaceOrder action{order.get_market(),       order.get_side(),      order.limit_price,
                    Quantity{order.lots},     order.client_order_id, TimeInForce::good_till_cancel,
                    order.is_reduce_only != 0};
  if (order.limit_price.value == 0) {
    const std::int64_t slippage = std::int64_t{mark_price.value} * order.max_slippage_ppm / kPartsPerMillion;
    action.price = clamp_price(mark_price.value + (get_sign(action.side) * slippage));
    action.time_in_force = TimeInForce::immediate_or_cancel;
  }
  if (action.is_reduce_only) {
    action.quantity = std::min(order.lots != 0 ? action.quantity : kMaxOrderQuantity,
                               state.positions.get_reducible_quantity(order.account, action.market, action.side));
  }
  return action;
}

// The other exit keeps protecting the lots that the order of `exit` neither filled nor left in the book.
void update_other_exit(BlockContext& block, AccountHandle account, const TriggerOrder& exit, std::uint64_t open_lots) {
  const TriggerOrders& orders = block.state.trigger_orders;
  for (const Slot slot : orders.list_market_orders(account.id, exit.get_market())) {
    const TriggerOrder& other = orders.get_order(kNewestLayer, slot);
    if (other.first_exit_id != exit.first_exit_id || other.lots == open_lots) continue;
    if (open_lots == 0) return cancel_trigger_order(block, slot, CancelReason::exit_fired);
    resize_exit(block, account, slot, open_lots);
  }
}

bool is_blocked_by_loss_budget(const Event& event) {
  const auto* remainder = std::get_if<RemainderCancelled>(&event);
  return remainder != nullptr && remainder->reason == CancelReason::trade_key_loss_limit;
}

// Returns the trigger price of a retry, or nothing if `order` ends. At the same price it would fire in every block, and
// without a charge it would be a source of free events. So a retry that the account cannot pay needs a larger move.
std::optional<Price> charge_retry(BlockContext& block, AccountHandle account, const TriggerOrder& order,
                                  Price mark_price) {
  constexpr std::int64_t kUnpaidDistanceDivisor = 200;
  const std::int64_t sign = order.fires_on_rise() ? 1 : -1;
  const Price next_price = clamp_price(mark_price.value + sign);
  if (next_price == mark_price) return std::nullopt;
  const Allowance allowance = block.compute_allowance(*account.record);
  const auto access = block.globals.has_rules(6) ? Allowance::Access::bucket_and_overdraft : Allowance::Access::bucket;
  if (allowance.can_pay(1, access)) {
    allowance.charge_actions(*account.record, 1, access);
    return next_price;
  }
  if (!block.globals.has_rules(6)) return std::nullopt;
  return clamp_price(next_price.value + (sign * (mark_price.value / kUnpaidDistanceDivisor)));
}

// Returns false if orders that DetachBudget leaves in the book stopped the order. It then stays due.
[[nodiscard]] bool fire_order(BlockContext& block, Slot slot, Price mark_price) {
  static constexpr PublicKey kAnyTradeKey;
  State& state = block.state;
  const AccountHandle account =
      state.accounts.mutate_account(state.trigger_orders.get_order(kNewestLayer, slot).account);
  apply_due_schedule(block, account);
  TriggerOrder order = state.trigger_orders.get_order(kNewestLayer, slot);
  if (!order.is_used()) return true;
  ExemptQuantity exempt = state.exempt_quantities.get_quantity(slot);
  const std::size_t event_index = block.events.size();
  block.events.emplace_back(TriggerOrderFired{account.allocate_stamp(), describe_trigger_order(order), mark_price});
  state.trigger_orders.remove_order(account, slot);
  state.exempt_quantities.set_quantity(slot, {});
  // Its later fills would have no exit.
  if (order.has_open_entry != 0) {
    cancel_order(block, state.orders.find_by_client_id(kNewestLayer, account.id, order.entry_client_order_id),
                 CancelReason::exit_fired);
  }

  // The stage has its own budget, so each order gets the work of a whole request, and takes none from the takers.
  state.work_budget.begin_block(block.limits);
  state.work_budget.begin_request(false);
  PlaceOrder action = make_fired_order(state, order, mark_price);
  const std::uint64_t total_lots = action.quantity.value;
  // The exempt lots fire first, and the others after them. Only one order can rest under the client order id, so a
  // split one takes what it can, and all lots rest together once they cross nothing.
  const auto find_own_crossing = [&] { return find_crossing(block, action.market, action.side, action.price); };
  const bool has_limit_price = order.limit_price.value != 0;
  const bool exceeds_exempt_lots = exempt.is_limited != 0 && exempt.lots < total_lots;
  const bool is_split =
      exceeds_exempt_lots && exempt.lots != 0 && (!has_limit_price || find_own_crossing() != Crossing::none);
  if (is_split) {
    action.quantity = {exempt.lots};
    action.time_in_force = TimeInForce::immediate_or_cancel;
  }
  const bool is_budgeted = order.is_from_trade_key != 0 || (exceeds_exempt_lots && !is_split);
  const ActionContext context{account, kNoActionIndex, {}, is_budgeted ? &kAnyTradeKey : nullptr};
  const Rejection rejection = place_order(block, context, action);
  std::get<TriggerOrderFired>(block.events[event_index]).rejection = rejection;
  const OrderPlaced placed = rejection ? OrderPlaced{} : std::get<OrderPlaced>(block.events.back());
  const std::uint64_t open_lots = total_lots - placed.filled_quantity.value - placed.resting_quantity.value;
  const std::uint64_t filled_lots = placed.filled_quantity.value;
  if (exempt.is_limited != 0 && !is_budgeted && filled_lots != 0) {
    subtract_resting_exempt_lots(block, account.id, action.market, action.side, placed.order_id,
                                 placed.filled_quantity);
    limit_waiting_exempt_lots(state, account.id, action.market, action.side, exempt.lots - filled_lots);
  }
  if (order.is_exit != 0) update_other_exit(block, account, order, open_lots);
  if (order.is_reduce_only != 0 && placed.resting_quantity.value != 0 && block.globals.has_rules(6)) {
    const Slot order_slot = state.orders.find_by_client_id(kNewestLayer, account.id, order.client_order_id);
    if (is_budgeted || exempt.is_limited != 0) {
      // Even if all its lots are exempt now, the fills of other fired orders can use up that exemption.
      state.orders.set_signer_kind(order_slot, true);
    } else {
      // Until a trade key increases the position, its exemption only limits that of the waiting trigger orders.
      const Quantity position = state.positions.get_reducible_quantity(account.id, action.market, action.side);
      exempt.lots = exempt.owner_lots = std::min(position + filled_lots, kMaxOrderQuantity).value;
    }
    state.fired_orders.set_record(order_slot, {placed.order_id, exempt.lots, exempt.owner_lots, order.max_slippage_ppm,
                                               order.trade_key_tag, order.is_from_trade_key, order.is_take_profit});
  }
  // A resting remainder has inherited the client order id.
  const bool needs_retry =
      block.globals.has_rules(6)
          ? open_lots != 0 && placed.resting_quantity.value == 0
          : std::ranges::any_of(std::span{block.events}.subspan(event_index), is_blocked_by_loss_budget);
  if (!needs_retry) return true;

  exempt.lots -= std::min<std::uint64_t>(exempt.lots, filled_lots);
  exempt.subtract_owner_lots(filled_lots);
  const Crossing crossing = block.globals.has_rules(6) ? find_own_crossing() : Crossing::none;
  const bool is_blocked = crossing == Crossing::blocked;
  const bool continues_split = is_split && (exempt.lots == 0 || (has_limit_price && crossing == Crossing::none));
  if (!is_blocked && !continues_split) {
    const std::optional<Price> price =
        order.is_reduce_only != 0 ? charge_retry(block, account, order, mark_price) : std::nullopt;
    if (!price) return true;
    order.trigger_price = *price;
  }
  if (order.lots != 0) order.lots = open_lots;
  order.has_open_entry = 0;
  state.exempt_quantities.set_quantity(add_trigger_order(block, account, order), exempt);
  return !is_blocked;
}

// One unit is one event.
class TriggerStage {
 public:
  explicit TriggerStage(BlockContext& block)
      : block_{block},
        state_{block.state},
        orders_{state_.trigger_orders},
        end_event_count_{block.events.size() + block.compute_budget(kEventsPerLiquidationStep *
                                                                    block.limits.max_liquidation_steps_per_second)} {}

  // The markets take turns, so that a crash in one does not delay the others.
  void fire_due_orders() {
    MarketId& cursor = block_.globals.trigger_market_cursor;
    std::deque<MarketId> markets;
    for (auto id = orders_.find_next_market({}); id; id = orders_.find_next_market(*id + 1)) {
      if (find_due_order(*id) != kNoSlot && state_.markets.get_status(kNewestLayer, *id) == MarketStatus::active)
        markets.push_back(*id);
    }
    if (markets.empty()) return;
    std::ranges::rotate(markets, std::ranges::lower_bound(markets, cursor));
    const WorkBudget taker_budget = state_.work_budget;
    for (; !markets.empty() && has_budget(); markets.pop_front()) {
      const MarketId id = markets.front();
      if (const Slot slot = find_due_order(id); slot != kNoSlot) {
        if (fire_order(block_, slot, get_mark_price(id))) markets.push_back(id);
        cursor = id + 1;
      }
    }
    state_.work_budget = taker_budget;
  }

  // Without this, accounts could fill the table and then trade their equity away to another account.
  void cancel_unfunded_orders() {
    if (4ULL * orders_.get_count() < block_.limits.max_orders) return;
    AccountId& cursor = block_.globals.trigger_account_cursor;
    while (has_budget()) {
      const std::optional<AccountId> id = orders_.find_next_account(cursor);
      cursor = id ? *id + 1 : AccountId{};
      if (!id) return;
      const Account& account = state_.accounts.get_account(kNewestLayer, *id);
      visit_cost_ +=
          1 + (state_.portfolios.get_portfolio(kNewestLayer, account.portfolio).position_count / kPositionsPerUnit);
      const Int128 min_equity = ((Int128{account.trigger_order_count} * state_.amounts.equity_per_order) + 1) / 2;
      if (state_.portfolios.has_free_equity(account, MarginLevel::none, min_equity)) continue;
      std::vector<Slot> slots;
      orders_.visit_account_orders(kNewestLayer, *id, [&](Slot slot) { slots.push_back(slot); });
      for (const Slot slot : slots) cancel_trigger_order(block_, slot, CancelReason::insufficient_margin);
    }
  }

 private:
  [[nodiscard]] bool has_budget() const { return block_.events.size() + visit_cost_ < end_event_count_; }
  [[nodiscard]] Price get_mark_price(MarketId id) const {
    return state_.markets.get_market(kNewestLayer, id).mark_price;
  }
  [[nodiscard]] Slot find_due_order(MarketId id) const { return orders_.find_due_order(id, get_mark_price(id)); }

  BlockContext& block_;
  State& state_;
  const TriggerOrders& orders_;
  std::size_t end_event_count_;
  std::size_t visit_cost_ = 0;
};

}  // namespace

void rearm_fired_order(BlockContext& block, const Order& order, const FiredOrder& record) {
  State& state = block.state;
  const AccountHandle account = state.accounts.mutate_account(order.account);
  // The taker has passed its limits already, and can still add a post-only entry's exits or its own fired order.
  if (state.trigger_orders.get_count() + kMaxExitCount >= block.limits.max_orders ||
      account->trigger_order_count >= kMaxTriggerOrdersPerAccount ||
      state.trigger_orders.list_market_orders(account.id, order.get_market()).size() >= kMaxTriggerOrdersPerMarket) {
    return;
  }
  TriggerOrder trigger{.client_order_id = order.client_order_id,
                       .limit_price = order.price,
                       .max_slippage_ppm = record.max_slippage_ppm,
                       .account = account.id,
                       .market_index = order.get_market().value,
                       .is_sell = static_cast<std::uint8_t>(order.get_side() == Side::sell),
                       .is_take_profit = record.is_take_profit,
                       .is_reduce_only = 1,
                       .is_from_trade_key = record.is_from_trade_key,
                       .trade_key_tag = record.trade_key_tag};
  trigger.lots = order.get_resting_quantity().value;
  const std::optional<Price> price =
      charge_retry(block, account, trigger, state.markets.get_market(kNewestLayer, order.get_market()).mark_price);
  if (!price) return;
  trigger.trigger_price = *price;
  // No exempt lot is left, because those fill first.
  const ExemptQuantity exempt{.is_limited = static_cast<std::uint8_t>(record.is_from_trade_key == 0)};
  state.exempt_quantities.set_quantity(add_trigger_order(block, account, trigger), exempt);
}

void fire_trigger_orders(BlockContext& block) {
  if (block.state.trigger_orders.get_count() == 0) return;
  TriggerStage stage{block};
  stage.fire_due_orders();
  stage.cancel_unfunded_orders();
}

}  // namespace furrow::exchange
