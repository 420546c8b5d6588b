// The effects of an UpdateExchange, and the removal of a delisted market's orders.

#include "common/assert.h"
#include "exchange/rules.h"
#include "exchange/settlement.h"

namespace furrow::exchange {
namespace {

void load_config(State& state) {
  auto contents = state.stored_config.read_contents(kNewestLayer);
  if (contents == state.config_source) return;
  state.config = contents->config;
  state.config_source = std::move(contents);
}

// Returns the first order of a side by price-time priority, detached or not, or kNoSlot.
Slot find_first_order(const Orders& orders, MarketId market, Side side) {
  const Slot slot = orders.get_books().get_best_level(market, side).first_order;
  const DetachedOrders& detached = orders.get_detached_orders();
  if (detached.get_levels().get_best_level(market, side).order_count == 0) return slot;
  const auto get_priority = [&](Slot candidate) {
    const Order& order = orders.get_order(kNewestLayer, candidate);
    return std::pair{get_price_rank(side, order.price), order.id.value};
  };
  const Slot detached_slot = detached.get_first_order(market, side);
  return slot != kNoSlot && get_priority(slot) < get_priority(detached_slot) ? slot : detached_slot;
}

// Returns false if the market has no order and no trigger order.
bool cancel_first_order(BlockContext& block, MarketId market) {
  for (const Side side : {Side::buy, Side::sell}) {
    if (const Slot slot = find_first_order(block.state.orders, market, side); slot != kNoSlot) {
      cancel_order(block, slot, CancelReason::market_delisted);
      return true;
    }
  }
  const Slot slot = block.state.trigger_orders.find_first_order(market);
  if (slot != kNoSlot) cancel_trigger_order(block, slot, CancelReason::market_delisted);
  return slot != kNoSlot;
}

}  // namespace

void schedule_update(State& state, const UpdateExchange& update) {
  state.stored_config.write_contents({state.config, update});
}

void apply_scheduled_update(State& state) {
  load_config(state);
  const std::shared_ptr<const StoredConfig::Contents> old_contents = state.config_source;
  if (!old_contents->pending_update) return;
  const UpdateExchange& update = *old_contents->pending_update;
  Result<ExchangeConfig> config = apply_update(old_contents->config, update);
  FURROW_ASSERT(config.has_value(), "a block has an invalid update: {}", config.error().message);
  state.stored_config.write_contents({*std::move(config)});
  load_config(state);

  // A higher margin can leave accounts below it, and the mark prices must not move until a pass has restored it.
  if (state.markets.apply_update(old_contents->config, update, state.globals.get(0)))
    state.globals.mutate(0).pass_cursor = Portfolios::kFirstSlot;
  if (state.config.bridge != old_contents->config.bridge) state.deposit_approvals.clear_approvals();
  if (update.deposit_id_floor) state.deposit_ids.set_floor(*update.deposit_id_floor);
}

void cancel_delisted_orders(BlockContext& block) {
  std::uint32_t& budget = block.globals.bulk_cancel_budget;
  for (const MarketId market : block.state.markets.list_markets_to_clear()) {
    while (budget != 0 && cancel_first_order(block, market)) --budget;
    if (budget == 0) return;
    block.state.markets.record_empty_book(market);
  }
}

}  // namespace furrow::exchange
