#include "random_flow.h"

#include "exchange_api/subaccounts.h"

namespace furrow::exchange {
namespace {

constexpr std::size_t kMarketCount = 3;
constexpr double kInvalidValueProbability = 0.005;

bool can_fill_order(const Action& action) {
  const auto* order = std::get_if<PlaceOrder>(&action);
  return order != nullptr
             ? order->time_in_force != TimeInForce::post_only
             : std::holds_alternative<ReplaceOrder>(action) || std::holds_alternative<PlaceBracketOrder>(action);
}

}  // namespace

RandomFlow::RandomFlow(std::uint64_t seed, bool has_extreme_values, bool has_trigger_orders, bool has_subaccounts)
    : SeededRandom{seed},
      has_extreme_values_{has_extreme_values},
      has_trigger_orders_{has_trigger_orders},
      has_subaccounts_{has_subaccounts} {
  // With 80 keys, the accounts span two index trees.
  key_count_ = draw_element({4U, 12U, 12U, 80U});
  client_order_id_count_ = draw_element({20U, 200U});
  // Small moves leave most margin questions to the cached valuations.
  volatility_permille_ = draw_element({1, 15, 15});
  draw_config();
}

void RandomFlow::draw_config() {
  config_ = make_default_config(kMarketCount, kBridgeKey, kOracleKeys);
  config_.max_oracle_age_ms = 2'000;
  config_.funding_interval_ms = draw_element({300U, 2'000U});
  config_.initial_insurance_fund = draw_element<Amount>({0, 0, 100'000, 1'000'000'000});
  config_.is_initial_price_tradable = draw_flag(0.5);
  config_.allows_deposit_without_id = draw_flag(0.8);
  config_.max_stale_seconds = draw_element({1U, 2U, 86'400U});
  config_.resource_prices = {draw_element({0U, 20'000U}), draw_element({0U, 200U, 20'000U}), draw_element({0U, 1'000U}),
                             draw_element({0U, 100'000U, 1'000'000U}), draw_element({0U, 30'000U})};
  for (MarketConfig& market : config_.markets) {
    market.initial_price = {has_extreme_values_ ? 40'000U : draw_element({40U, 1'000U, 5'000U})};
    market.maintenance_margin_ppm = draw_element({20'000, 50'000, 100'000});
    if (has_extreme_values_ && draw_flag(0.5)) market.initial_margin_ppm = market.maintenance_margin_ppm;
    market.maker_fee_ppm = draw_element({-400, 0, 100});
    market.max_funding_rate_ppm = draw_element({5'000, 100'000});
    market.price_band_ppm = draw_element({15'000, 100'000, 1'000'000});
    market.impact_notional_micros = draw_element({1U, 50'000U});
    market.max_open_interest = {draw_element({0U, 0U, 0U, 300U})};
    prices_.push_back(market.initial_price.value);
  }
  const ExchangeLimits small_limits{.max_accounts = 10,
                                    .max_orders = 30,
                                    .max_orders_per_account = 8,
                                    .max_positions = 12,
                                    .max_trade_keys_per_account = 2,
                                    .max_actions_per_second = 6,
                                    .max_matches_per_order = draw_element({1U, 2U}),
                                    .max_bulk_cancels_per_second = 7,
                                    .max_liquidation_steps_per_second = 3,
                                    .max_deposit_ids = 4,
                                    .max_sessions = 8};
  boost::mp11::mp_for_each<boost::describe::describe_members<ExchangeLimits, boost::describe::mod_public>>(
      [&](auto member) {
        if (draw_flag(0.25)) config_.limits.*member.pointer = small_limits.*member.pointer;
      });
  // A gap across the whole price range takes thousands of steps.
  if (has_extreme_values_)
    config_.limits.max_liquidation_steps_per_second = std::min(config_.limits.max_liquidation_steps_per_second, 200U);
}

MarketId RandomFlow::draw_market() {
  return {static_cast<std::uint16_t>(draw_flag(kInvalidValueProbability) ? kMarketCount
                                                                         : draw_integer(0, kMarketCount - 1))};
}

Price RandomFlow::draw_price(MarketId market, std::int64_t offset_ppm) {
  if (draw_flag(kInvalidValueProbability)) return {draw_element({0U, kMaxPrice.value + 1, UINT32_MAX})};
  if (has_extreme_values_ && draw_flag(0.1)) return {draw_element({1U, kMaxPrice.value})};
  const std::int64_t center = prices_[market.value % kMarketCount];
  const std::int64_t price = center + (center * offset_ppm / kPartsPerMillion);
  return {static_cast<std::uint32_t>(std::clamp<std::int64_t>(price, 1, kMaxPrice.value))};
}

Quantity RandomFlow::draw_quantity() {
  if (draw_flag(kInvalidValueProbability))
    return {draw_element<std::uint64_t>({0, kMaxOrderQuantity.value + 1, UINT64_MAX})};
  if (has_extreme_values_) return {kMaxOrderQuantity.value >> draw_element({0U, 0U, 1U, 7U, 20U, 47U})};
  return {draw_integer(1, draw_element({10U, 100U, 1'000U}))};
}

Amount RandomFlow::draw_amount() {
  if (draw_flag(0.05)) return draw_element<Amount>({0, -1, INT64_MIN, INT64_MAX});
  return static_cast<Amount>(draw_integer(1, has_extreme_values_ ? kMaxNetDeposits / 5 : 300'000));
}

UnixTimeMs RandomFlow::draw_deadline() {
  if (draw_flag(0.1)) return draw_element<UnixTimeMs>({0, time_ms_, 1ULL << 47U, (1ULL << 47U) + 1, UINT64_MAX});
  return time_ms_ + (draw_integer(1, 40) * 125);
}

ClientOrderId RandomFlow::draw_client_order_id() {
  return {draw_integer(0, client_order_id_count_) - (client_order_id_count_ / 2)};  // Includes 0 and UINT64_MAX.
}

PlaceOrder RandomFlow::draw_order() {
  const MarketId market = draw_market();
  const Side side = draw_element({Side::buy, Side::sell});
  const std::int64_t distance_ppm = (static_cast<std::int64_t>(draw_integer(0, 14)) - 4) * 5'000;
  return {market,
          side,
          draw_price(market, side == Side::buy ? -distance_ppm : distance_ppm),
          draw_quantity(),
          draw_client_order_id(),
          draw_flag(0.5) ? TimeInForce::good_till_cancel : static_cast<TimeInForce>(draw_integer(1, 3)),
          draw_flag(0.15),
          draw_flag(0.2) ? draw_deadline() : 0};
}

ExitOrder RandomFlow::draw_exit(MarketId market, Side side, TriggerKind kind) {
  const std::int64_t direction = (side == Side::sell) == (kind == TriggerKind::take_profit) ? 1 : -1;
  const std::int64_t offset_ppm = direction * draw_element({-1, 1, 2, 3, 10, 30, 60}) * 1'000;
  ExitOrder exit{kind, draw_price(market, offset_ppm), draw_client_order_id()};
  if (draw_flag(0.3)) exit.limit_price = draw_price(market, offset_ppm + draw_element({-30'000, 0, 30'000}));
  exit.max_slippage_ppm = draw_flag(0.01) ? 1'000'000 : draw_element({0U, 10'000U, 50'000U, 999'999U});
  return exit;
}

Action RandomFlow::draw_trigger_action() {
  if (draw_flag(0.03)) return WithdrawTo{draw_amount(), Bytes(draw_element({0U, 1U, 20U, 64U, 65U}), height_.value)};
  if (draw_flag(0.01)) return SetTradeKeyLossLimit{0};
  if (draw_flag(0.03)) return AddTradeKey{make_key(key_count_)};
  if (draw_flag(0.15)) return CancelTriggerOrder{draw_client_order_id()};
  const PlaceOrder order = draw_order();
  const auto draw_kind = [&] { return draw_element({TriggerKind::stop_loss, TriggerKind::take_profit}); };
  if (draw_flag(0.5)) {
    const ExitOrder terms = draw_exit(order.market, order.side, draw_kind());
    return PlaceTriggerOrder{order.market,
                             order.side,
                             terms.kind,
                             terms.trigger_price,
                             terms.client_order_id,
                             draw_flag(0.3) ? std::nullopt : std::optional{order.quantity},
                             terms.limit_price,
                             terms.max_slippage_ppm,
                             draw_flag(0.6)};
  }
  PlaceBracketOrder bracket{order.market,          order.side,        order.time_in_force, order.price, order.quantity,
                            order.client_order_id, order.good_till_ms};
  for (const TriggerKind kind : {TriggerKind::take_profit, TriggerKind::stop_loss, draw_kind()}) {
    if (draw_flag(bracket.exits.size() < 2 ? 0.8 : 0.05))
      bracket.exits.push_back(draw_exit(order.market, get_opposite_side(order.side), kind));
  }
  return bracket;
}

Action RandomFlow::draw_action(OrderId last_order_id) {
  if (has_trigger_orders_ && draw_flag(0.4)) return draw_trigger_action();
  if (has_subaccounts_ && draw_flag(0.06))
    return SetLeverageLimit{draw_market(), draw_element<Leverage>({0, 1, 1, 2, 3, 7, UINT16_MAX})};
  const std::uint64_t permille = draw_integer(0, 999);
  if (permille < 650) return draw_order();
  if (permille < 830) {
    const PlaceOrder order = draw_order();
    return ReplaceOrder{order.client_order_id, order.price, order.quantity};
  }
  if (permille < 900) return CancelOrder{draw_client_order_id()};
  if (permille < 940) return CancelOrderById{last_order_id - draw_integer(0, 20)};
  if (permille < 943) return CancelAll{};
  if (permille < 947) return CancelAllInMarket{draw_market()};
  if (permille < 955) return ScheduleCancelAll{draw_deadline()};
  if (permille < 957) return FundInsurance{draw_amount()};
  if (permille < 967) return Withdraw{draw_amount()};
  if (permille < 969) return TransferToExistingAccount{draw_owner_key(), draw_amount()};
  if (permille < 975) return Transfer{draw_flag(0.1) ? PublicKey{} : draw_owner_key(), draw_amount()};
  if (permille < 979) return SetTradeKeyLossLimit{draw_element({0U, 0U, 500U, kNoLossLimitPpm, kNoLossLimitPpm + 1})};
  if (permille < 990) return AddTradeKey{draw_trade_key()};
  if (permille < 998) return RevokeTradeKey{draw_trade_key()};
  return draw_deposit();
}

Action RandomFlow::draw_deposit() {
  if (draw_flag(0.3)) return Deposit{draw_flag(0.02) ? PublicKey{{2}} : draw_owner_key(), draw_amount()};
  return DepositOnce{draw_owner_key(), draw_amount(), draw_integer(0, 30) + (4 * deposit_count_++)};
}

RequestBody RandomFlow::draw_request(OrderId last_order_id) {
  if (draw_flag(height_.value < 5 ? 0.7 : 0.05)) return {.signer = kBridgeKey, .actions = {draw_deposit()}};
  if (draw_flag(0.01)) return draw_oracle_request(draw_owner_key());
  RequestBody request{.signer = draw_owner_key(), .expiry_ms = draw_deadline()};
  if (draw_flag(0.15))
    request.owner = std::exchange(request.signer, draw_flag(0.9) ? draw_trade_key() : draw_owner_key());
  if (has_trigger_orders_ && !request.owner && draw_flag(0.3))
    request.owner = std::exchange(request.signer, make_key(key_count_));
  const std::size_t action_count = draw_flag(0.003) ? kMaxActionsPerRequest + draw_integer(0, 1) : draw_integer(0, 5);
  while (request.actions.size() < action_count) request.actions.push_back(draw_action(last_order_id));
  // Rejected fill_or_kill orders use up an allowance and the work of a request.
  if (draw_flag(0.01)) {
    request.actions.assign(kMaxActionsPerRequest, CancelAllInMarket{draw_market()});
    for (std::uint64_t index = 0; index < 128; ++index)
      request.actions[index] = PlaceOrder{{0}, Side::buy, {1}, {1}, {1'000 + index}};
    std::fill_n(request.actions.begin() + 128, 126,
                PlaceOrder{{0}, Side::sell, {1}, {2}, {999}, TimeInForce::fill_or_kill});
  }
  // These reach the limit of one market, and then outlast their account's equity.
  if (has_trigger_orders_ && draw_flag(0.005)) {
    request.actions.clear();
    for (std::uint64_t id = 2'000; id < 2'034; ++id)
      request.actions.emplace_back(
          PlaceTriggerOrder{{1}, Side::buy, TriggerKind::take_profit, {1}, {id}, Quantity{1}, {}, 0, false});
  }
  if (draw_flag(0.1)) std::erase_if(request.actions, std::not_fn(is_cancel));
  // Derived without a draw. The numbers ascend with the height, but not within 4 heights.
  if (const std::uint64_t bits = (++request_count_ * 0x9E37'79B9'7F4A'7C15) >> 32U; bits % 4 == 0) {
    request.nonce = bits % 5;
    request.actions.emplace_back(Sequence{(4 * height_.value) + (bits % 17), bits % 7 == 0 ? 3 * height_.value : 0});
  }
  return request;
}

// Redirects the request's account and its recipients to subaccounts, mostly of the right parent.
void RandomFlow::add_subaccounts(RequestBody& request) {
  const PublicKey parent_key = get_account_key(request);
  const auto draw_subaccount = [&] {
    return derive_subaccount_key(
        draw_flag(0.9) ? parent_key : draw_owner_key(),
        draw_element<SubaccountIndex>({0, 0, 0, 256, kMaxSubaccountCount - 1, kMaxSubaccountCount}));
  };
  if (draw_flag(0.2)) request.actions.insert(request.actions.begin(), Transfer{parent_key, draw_amount()});
  for (Action& action : request.actions) {
    std::visit(
        [&](auto& alternative) {
          if constexpr (requires { alternative.recipient; }) {
            if (draw_flag(0.7)) alternative.recipient = derive_subaccount_key(alternative.recipient, 0);
            if (draw_flag(0.3)) alternative.recipient = draw_subaccount();
          }
        },
        action);
  }
  if (request.signer != kBridgeKey && draw_flag(0.5)) request.owner = draw_subaccount();
}

RequestBody RandomFlow::draw_oracle_request(const PublicKey& oracle_key) {
  UpdateOraclePrices update{time_ms_ + (draw_flag(0.1) ? draw_integer(0, 6'000) - 3'000 : 0)};
  for (MarketId market; market.value < kMarketCount; ++market.value) {
    const std::int64_t error_ppm =
        (static_cast<std::int64_t>(draw_integer(0, 4'000)) - 2'000) * (draw_flag(0.05) ? 30 : 1);
    if (draw_flag(0.9)) update.prices.push_back({market, draw_price(market, error_ppm)});
  }
  if (draw_flag(0.05)) update.prices.push_back({{static_cast<std::uint16_t>(draw_integer(0, kMarketCount))}, {1'000}});
  return {.signer = oracle_key, .actions = {update}};
}

void RandomFlow::move_prices() {
  for (std::int64_t& price : prices_) {
    const std::int64_t max_permille = draw_flag(0.04) ? 300 : volatility_permille_;
    const std::int64_t permille = static_cast<std::int64_t>(draw_integer(0, 2 * max_permille)) - max_permille;
    price = std::clamp<std::int64_t>(price + (price * permille / 1'000), 10, kMaxPrice.value);
    if (has_extreme_values_ && draw_flag(0.02))
      price = draw_element<std::int64_t>({10, 1'000, 40'000, kMaxPrice.value});
  }
}

TestBlock RandomFlow::generate_block(OrderId last_order_id) {
  height_ = height_ + draw_integer(1, 2);
  time_ms_ += draw_flag(0.03) ? 5'000 : draw_element({1U, 25U, 125U, 250U, 375U});
  move_prices();
  TestBlock block{height_, time_ms_};
  block.is_request_log_congested = height_.value % 16 == 0;
  for (std::uint64_t count = draw_integer(0, 30); count > 0; --count) {
    RequestBody request = draw_request(last_order_id);
    if (has_subaccounts_ && height_.value > 3) add_subaccounts(request);
    const bool is_early = draw_flag(0.3);
    if (is_early) std::erase_if(request.actions, can_fill_order);
    (is_early ? block.maker_requests : block.requests).push_back(std::move(request));
  }
  for (const PublicKey& oracle_key : kOracleKeys) {
    if (draw_flag(0.75))
      (draw_flag(0.9) ? block.system_requests : block.requests).push_back(draw_oracle_request(oracle_key));
  }
  return block;
}

}  // namespace furrow::exchange
