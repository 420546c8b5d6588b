#include "reference_model.h"

namespace furrow::exchange {

void ReferenceModel::add_new_markets() {
  for (MarketId id{static_cast<std::uint16_t>(markets_.size())}; id < config_.get_end_market(); ++id.value) {
    const Price price = config_.markets[id.value].initial_price;
    const bool is_tradable = config_.is_initial_price_tradable || config_.oracle_keys.empty();
    markets_.push_back({{.market = id, .mark_price = price, .is_stale = !is_tradable, .oracle_price = price}});
    markets_.back().info.status = get_status(id);
    if (is_tradable) markets_.back().last_active_ms = now_ms_;
  }
}

void ReferenceModel::apply_change(const UpdateExchange& update) {
  const ExchangeConfig old_config = std::exchange(config_, *apply_update(config_, update));
  add_new_markets();
  for (ModelMarket& market : markets_) {
    const std::size_t index = market.info.market.value;
    const MarketConfig& config = config_.markets[index];
    for (const PublicKey& key : update.remove_oracle_keys) market.oracles.erase(key);
    if (rules_version_ >= 6 && !update.remove_oracle_keys.empty() && market.valid_until_ms) market.valid_until_ms = 0;
    market.has_new_report |= !update.add_oracle_keys.empty() || !update.remove_oracle_keys.empty();
    const auto entry = std::ranges::find(update.update_markets, config.symbol, &MarketUpdate::symbol);
    if (entry == update.update_markets.end()) continue;
    market.has_new_report = true;
    market.is_halted = entry->is_halted.value_or(market.is_halted);
    market.info.delisting_time_ms = entry->delisting_time_ms.value_or(market.info.delisting_time_ms);
    market.is_delisted = market.is_delisted && !entry->delisting_time_ms;
    const std::int64_t max_sum =
        market.sample_count * std::min(config.max_funding_rate_ppm, config.maintenance_margin_ppm / 2);
    market.premium_sum = std::clamp(market.premium_sum, -max_sum, max_sum);
    if (index < old_config.markets.size() &&
        config.maintenance_margin_ppm > old_config.markets[index].maintenance_margin_ppm)
      pass_index_ = 0;
  }
  if (!update.add_bridge_keys.empty() || !update.remove_bridge_keys.empty() ||
      config_.get_bridge_threshold() != old_config.get_bridge_threshold())
    deposit_approvals_.clear();
  if (update.deposit_id_floor) deposit_id_floor_ = update.deposit_id_floor;
}

ReferenceModel::Outcome ReferenceModel::check_market(MarketId id, bool is_reduce_only) const {
  const ModelMarket& market = markets_[id.value];
  if (market.info.delisting_time_ms != 0 && (market.is_delisted || !is_reduce_only))
    return RejectReason::market_delisted;
  return market.is_halted ? Outcome{RejectReason::market_halted} : Outcome{};
}

void ReferenceModel::cancel_delisted_orders() {
  for (; cancel_budget_ > 0; --cancel_budget_) {
    // Within a market: bids, asks, trigger orders for a fall, and those for a rise.
    std::set<std::tuple<MarketId, int, std::int64_t, std::uint64_t>> queue;
    for (const auto& [id, order] : orders_) {
      if (markets_[order.market.value].is_delisted)
        queue.emplace(order.market, order.side == Side::buy ? 0 : 1,
                      -get_sign(order.side) * std::int64_t{order.price.value}, id.value);
    }
    for (const auto& [id, order] : triggers_) {
      const bool fires_on_rise = (order.side == Side::sell) == (order.kind == TriggerKind::take_profit);
      const std::int64_t price = order.trigger_price.value;
      if (markets_[order.market.value].is_delisted && order.quantity != Quantity{})
        queue.emplace(order.market, fires_on_rise ? 3 : 2, fires_on_rise ? price : -price, id.value);
    }
    if (queue.empty()) return;
    const auto [market, kind, rank, id] = *queue.begin();
    if (kind < 2) {
      cancel_order({id}, CancelReason::market_delisted);
    } else {
      cancel_trigger({id}, CancelReason::market_delisted);
    }
  }
}

}  // namespace furrow::exchange
