#include "governed_flow.h"

namespace furrow::exchange {
namespace {

std::vector<PublicKey> list_bridge_keys() { return {kBridgeKey, make_key(1ULL << 44U), make_key(1ULL << 45U)}; }

}  // namespace

GovernedFlow::GovernedFlow(std::uint64_t seed)
    : RandomFlow{seed, false, true}, genesis_config_{RandomFlow::get_config()} {
  genesis_config_.markets.pop_back();
  if (seed % 4 == 0) genesis_config_.bridge = Bridge{list_bridge_keys(), 2};
}

MarketUpdate GovernedFlow::draw_market_update(UnixTimeMs time_ms) {
  MarketUpdate update{RandomFlow::get_config().markets[draw_integer(0, 2)].symbol};
  const auto draw_member = [&]<typename T>(std::optional<T>& member,
                                           std::initializer_list<std::type_identity_t<T>> values) {
    if (draw_flag(0.25)) member = draw_element(values);
  };
  draw_member(update.is_halted, {true, false, false});
  draw_member(update.delisting_time_ms, {0, 0, 1, time_ms + 1'500});
  draw_member(update.initial_margin_ppm, {50'000, 100'000, 400'000});
  draw_member(update.maintenance_margin_ppm, {5'000, 50'000, 100'000, 400'000});
  draw_member(update.maker_fee_ppm, {-400, 0, 100});
  draw_member(update.taker_fee_ppm, {400, 5'000});
  draw_member(update.liquidation_fee_ppm, {5'000, 50'000});
  draw_member(update.max_funding_rate_ppm, {0, 5'000, 100'000});
  draw_member(update.price_band_ppm, {15'000, 1'000'000});
  draw_member(update.impact_notional_micros, {1, 50'000});
  draw_member(update.max_open_interest, {Quantity{0}, Quantity{300}});
  draw_member(update.oracle_tolerance_ppm, {1'000, 50'000, 50'000});
  return update;
}

UpdateExchange GovernedFlow::draw_update(UnixTimeMs time_ms) {
  UpdateExchange update;
  if (draw_flag(0.15)) update.add_markets = {RandomFlow::get_config().markets.back()};
  while (draw_flag(0.6)) update.update_markets.push_back(draw_market_update(time_ms));
  if (draw_flag(0.2)) update.add_oracle_keys = {kOracleKeys[draw_integer(0, 2)]};
  if (draw_flag(0.1)) update.remove_oracle_keys = {kOracleKeys[draw_integer(0, 2)]};
  if (draw_flag(0.15)) update.add_bridge_keys = {list_bridge_keys()[draw_integer(0, 2)]};
  if (draw_flag(0.05)) update.remove_bridge_keys = {list_bridge_keys()[draw_integer(0, 2)]};
  if (draw_flag(0.1)) update.bridge_threshold = draw_integer(1, 3);
  if (draw_flag(0.05)) update.deposit_id_floor = draw_element({0U, 400U});
  return update;
}

TestBlock GovernedFlow::generate_block(OrderId last_order_id) {
  TestBlock block = RandomFlow::generate_block(last_order_id);
  for (const RequestBody& request : std::vector{block.requests}) {
    if (request.signer != kBridgeKey) continue;
    for (const PublicKey& key : list_bridge_keys()) {
      if (!draw_flag(0.7)) continue;
      block.requests.push_back({.signer = key, .actions = request.actions});
      if (auto* deposit = std::get_if<DepositOnce>(block.requests.back().actions.data()); deposit && draw_flag(0.1))
        deposit->amount /= 2;
    }
  }
  // Until the last market is listed, a report with its price is rejected as a whole.
  for (RequestBody& request : block.system_requests) {
    if (draw_flag(0.3))
      std::erase_if(std::get<UpdateOraclePrices>(request.actions[0]).prices,
                    [&](const OraclePrice& price) { return price.market >= genesis_config_.get_end_market(); });
  }
  if (draw_flag(0.4)) block.update = draw_update(block.time_ms);
  return block;
}

}  // namespace furrow::exchange
