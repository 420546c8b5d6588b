#include "migration/v1_exchange.h"

namespace furrow::migration::v1 {
namespace {

using exchange::Fill, exchange::FillParty;

// After this many times max_matches_per_order steps in a block, each further order gets one step.
constexpr std::uint64_t kFullMatchesPerBlock = 256;

bool is_within_limit(Price price, Side taker_side, Price limit_price) {
  return taker_side == Side::buy ? price <= limit_price : price >= limit_price;
}

// Trades `size_change` lots at `price`, and returns the realized profit.
Int128 apply_trade(Position& position, std::int64_t size_change, Int128 price) {
  const Int128 old_lots = get_magnitude(position.size);
  Int128 opened_lots = get_magnitude(size_change);
  Int128 profit = 0;
  if (position.size != 0 && (position.size > 0) != (size_change > 0)) {
    const Int128 closed_lots = std::min(opened_lots, old_lots);
    const Int128 cost_remainder = position.cost - (old_lots * position.entry_price);
    const Int128 closed_cost = (closed_lots * position.entry_price) + (cost_remainder * closed_lots / old_lots);
    profit = get_sign(position.get_side()) * ((closed_lots * price) - closed_cost);
    position.cost -= closed_cost;
    opened_lots -= closed_lots;
  }
  position.cost += opened_lots * price;
  position.size += size_change;
  position.entry_price =
      position.size == 0 ? 0 : static_cast<std::uint64_t>(position.cost / get_magnitude(position.size));
  return profit;
}

}  // namespace

auto BlockExecution::make_taker(const Order& order) -> Taker {
  return {{{order.account}, order.id, order.client_order_id, {order.resting_lots}},
          get_market_id(order),
          order.get_side(),
          order.price};
}

Slot BlockExecution::find_crossing_order(const Taker& taker) const {
  const Slot slot = tables_.index.find_first_slot({get_book_tree(taker.market, get_opposite_side(taker.side))});
  return is_within_limit(tables_.orders[slot].price, taker.side, taker.limit_price) ? slot : kNoSlot;
}

std::uint32_t BlockExecution::get_match_limit(const Taker& taker) const {
  const bool is_budget_used = globals_.match_step_count >= kFullMatchesPerBlock * limits_.max_matches_per_order;
  return taker.kind == FillKind::trade && is_budget_used ? 1 : limits_.max_matches_per_order;
}

std::optional<CancelReason> BlockExecution::find_cancel_reason(const Order& order, const Taker& taker) const {
  if (is_cancelling_all(order.account)) return CancelReason::cancel_all;
  if (!is_valid_deadline(order.get_good_till_ms())) return CancelReason::expired;
  if (order.account == taker.party.account.id) return CancelReason::self_trade;
  return std::nullopt;
}

Slot BlockExecution::find_position(AccountId id, MarketId market) const {
  return tables_.index.find_slot(kNewestLayer, {tree::positions_by_account, id.value, market.value});
}

// Returns how many of the order's resting lots can trade before its account's position is 0.
std::uint64_t BlockExecution::get_reducible_lots(const Order& order) const {
  const std::int64_t size = tables_.positions[find_position(order.account, get_market_id(order))].size;
  return std::clamp<std::int64_t>(-get_sign(order.get_side()) * size, 0, order.resting_lots);
}

// Returns whether a fill-or-kill order can fill. Otherwise it charges the search to the block and the account.
bool BlockExecution::check_complete_fill(const Taker& taker) {
  const std::uint64_t required_lots = taker.party.remaining_quantity.value;
  std::uint64_t available_lots = 0;
  std::uint32_t step_count = 0;
  tables_.index.visit_slots(kNewestLayer, {get_book_tree(taker.market, get_opposite_side(taker.side))}, [&](Slot slot) {
    const Order& order = tables_.orders[slot];
    if (!is_within_limit(order.price, taker.side, taker.limit_price)) return false;
    if (order.is_reduce_only == 0 && !find_cancel_reason(order, taker)) available_lots += order.resting_lots;
    return ++step_count < get_match_limit(taker) && available_lots < required_lots;
  });
  if (available_lots >= required_lots) return true;
  globals_.match_step_count += step_count;
  mutate_account(account_id_).rate_usage += step_count;
  return false;
}

void BlockExecution::match_taker(Taker& taker) {
  for (std::uint32_t budget = get_match_limit(taker); budget != 0 && taker.party.remaining_quantity != Quantity{};
       --budget) {
    const Slot slot = find_crossing_order(taker);
    if (slot == kNoSlot) return;
    ++globals_.match_step_count;
    match_order(taker, slot);
  }
}

void BlockExecution::match_order(Taker& taker, Slot slot) {
  const Order order = tables_.orders[slot];
  if (const auto reason = find_cancel_reason(order, taker)) return cancel_order(slot, *reason);
  const std::uint64_t tradable_lots = order.is_reduce_only != 0 ? get_reducible_lots(order) : order.resting_lots;
  if (tradable_lots == 0) return cancel_order(slot, CancelReason::reduce_only);
  const std::uint64_t lots = std::min(tradable_lots, taker.party.remaining_quantity.value);
  reduce_order(slot, lots);
  tables_.orders.records.mutate(slot).filled_lots += lots;
  if (lots == order.resting_lots) remove_order(slot);
  settle_fill(taker, {{order.account}, order.id, order.client_order_id, {order.resting_lots - lots}}, order.price,
              lots);
}

void BlockExecution::settle_fill(Taker& taker, const FillParty& maker, Price price, std::uint64_t lots) {
  const MarketConfig& market = config_.markets[taker.market.value];
  taker.party.remaining_quantity.value -= lots;
  Fill fill{{++globals_.last_trade_id.value}, taker.kind, taker.market, taker.side, price, {lots}, maker, taker.party};
  const std::int32_t fee_factor = taker.kind == FillKind::deleverage ? 0 : 1;
  settle_party(fill, fill.maker, get_opposite_side(taker.side), fee_factor * market.maker_fee_ppm);
  settle_party(fill, fill.taker, taker.side,
               fee_factor * (taker.kind == FillKind::trade ? market.taker_fee_ppm : market.liquidation_fee_ppm));
  events_.emplace_back(fill);
}

void BlockExecution::settle_party(const Fill& fill, FillParty& party, Side side, std::int32_t fee_ppm) {
  const AccountId id = party.account.id;
  Market& market = tables_.markets.mutate(fill.market.value);
  const Slot slot = find_position(id, fill.market);
  const Position old_position = tables_.positions[slot];
  Position position{old_position.cost, old_position.size,       market.funding_index, id,
                    fill.market.value, old_position.entry_price};
  const Int128 funding = apply_rate(old_position.size, market.funding_index - old_position.funding_index);
  const Int128 profit =
      apply_trade(position, get_sign(side) * static_cast<std::int64_t>(fill.quantity.value), fill.price.value);
  const Int128 fee = apply_rate(Int128{fill.quantity.value} * fill.price.value, fee_ppm);
  mutate_account(id).collateral += profit - fee - funding;
  globals_.insurance_fund_change += fee;
  globals_.funding_balance += funding;
  market.open_interest += std::max<std::int64_t>(position.size, 0) - std::max<std::int64_t>(old_position.size, 0);
  const Height previous_fill_height = store_position(slot, position);
  party = {allocate_stamp(id),  party.order_id,       party.client_order_id,   party.remaining_quantity,
           position.size,       saturate_amount(fee), saturate_amount(profit), saturate_amount(funding),
           previous_fill_height};
}

// `slot` holds the account's old position in the market, if it had one. Returns the account's previous_fill_height.
Height BlockExecution::store_position(Slot slot, const Position& position) {
  Account& account = mutate_account(position.account);
  if (account.portfolio == kNoSlot)
    account.portfolio = tables_.add_record(tables_.portfolios, {.account = position.account});
  Portfolio& portfolio = tables_.portfolios.records.mutate(account.portfolio);
  tables_.replace_cached_position(tables_.positions[slot], position);
  if (slot == kNoSlot) {
    tables_.add_record(tables_.positions, position);
    ++portfolio.position_count;
  } else if (position.size == 0) {
    tables_.remove_record(tables_.positions, slot);
    --portfolio.position_count;
  } else {
    tables_.replace_record(tables_.positions, slot, position);
  }
  if (portfolio.last_fill_height != globals_.height) portfolio.previous_fill_height = portfolio.last_fill_height;
  portfolio.last_fill_height = globals_.height;
  return portfolio.previous_fill_height;
}

}  // namespace furrow::migration::v1
