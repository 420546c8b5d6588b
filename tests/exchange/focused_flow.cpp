#include "focused_flow.h"

namespace furrow::exchange {
namespace {

constexpr std::uint64_t kFirstTradeKey = 1'000'000;

Price offset_price(std::int64_t price, int offset_permille) {
  return {static_cast<std::uint32_t>(price + (price * offset_permille / 1'000))};
}

}  // namespace

FocusedFlow::FocusedFlow(std::uint64_t seed, FlowFocus focus)
    : SeededRandom{seed},
      focus_{focus},
      account_count_{focus == FlowFocus::work_limits || focus == FlowFocus::closes ? 8U : 2U} {
  config_.is_initial_price_tradable = true;
  config_.allows_deposit_without_id = true;
  config_.funding_interval_ms = 20'000;
  config_.resource_prices.min_notional_micros = 0;
  ExchangeLimits& limits = config_.limits;
  limits.max_matches_per_order = draw_element({1U, 2U});
  limits.max_bulk_cancels_per_second = draw_element({7U, 200U});
  limits.max_liquidation_steps_per_second = draw_element({5U, 32'768U});
  if (focus == FlowFocus::sessions) {
    limits.max_orders = draw_element({4U, 24U, 1'000U});
    limits.max_sessions = draw_element({4U, 24U, 1'000U});
    limits.max_actions_per_second = draw_element({25U, 500'000U});
    if (limits.max_orders == 1'000) config_.resource_prices.equity_per_order_micros = 0;
    config_.resource_prices.collateral_per_action_rate_micros = draw_element({0U, 500'000U});
  }
  if (focus == FlowFocus::work_limits) limits.max_actions_per_second = draw_element({200U, 500'000U});
  if (focus == FlowFocus::bulk_cancels) {
    limits.max_bulk_cancels_per_second = draw_element({7U, 60U, 1'000U});
    limits.max_actions_per_second = draw_element({60U, 500'000U});
    limits.max_orders_per_account = 200;
    limits.max_orders = draw_element({150U, 1'000U});
  }
  if (focus == FlowFocus::closes) {
    limits.max_matches_per_order = 5;
    limits.max_orders_per_account = draw_element({3U, 100U});
    config_.resource_prices = {0, draw_element({0U, 500'000U}), 1'000'000, 0, draw_element({0U, 15'000'000U})};
    config_.markets[0].maker_fee_ppm = draw_element({-400, 100});
    config_.markets[0].impact_notional_micros = 30 * kDollar;
  }
  if (focus == FlowFocus::hedges && draw_flag(0.7)) {
    prices_ = {19, 29};
    price_scale_ = 1;
  }
  if (focus == FlowFocus::disputes && draw_flag(0.5))
    config_.oracle_keys.insert(config_.oracle_keys.end(), {make_key(1ULL << 44U), make_key(1ULL << 45U)});
}

PlaceOrder FocusedFlow::make_order(MarketId market, Side side, int offset_permille, std::uint64_t lots) {
  const Price price = offset_price(prices_.at(market.value), side == Side::buy ? offset_permille : -offset_permille);
  return {market, side, price, {lots}, {++order_count_}};
}

void FocusedFlow::add_deposit(const PublicKey& key, Amount dollars) {
  block_.system_requests.push_back({.signer = kBridgeKey, .actions = {Deposit{key, dollars * kDollar}}});
}

void FocusedFlow::add_report(const PublicKey& oracle_key, int offset_permille) {
  UpdateOraclePrices update{block_.time_ms};
  for (MarketId market; market < config_.get_end_market(); ++market.value)
    update.prices.push_back({market, offset_price(prices_.at(market.value), offset_permille)});
  block_.system_requests.push_back({.signer = oracle_key, .actions = {update}});
}

Action FocusedFlow::draw_session_action() {
  const std::uint64_t percent = draw_integer(0, 99);
  const MarketId market = draw_market();
  const Side side = draw_element({Side::buy, Side::sell});
  const ClientOrderId recent_id{order_count_ + 3 - draw_integer(0, 12)};
  if (percent < 35) return make_order(market, side, -90, draw_integer(1, 500));
  if (percent < 45) {
    PlaceOrder order = make_order(market, side, 90, draw_integer(1, 500));
    order.time_in_force = TimeInForce::immediate_or_cancel;
    order.is_reduce_only = draw_flag(0.5);
    return order;
  }
  if (percent < 50) return ReplaceOrder{recent_id, offset_price(prices_[0], 0), {draw_integer(1, 300)}};
  if (percent < 67) return CancelOrder{recent_id};
  if (percent < 74) return CancelAll{};
  if (percent < 82) return CancelAllInMarket{market};
  if (percent < 86) return ScheduleCancelAll{block_.time_ms + draw_integer(1, 5'000)};
  if (percent < 89) return Withdraw{static_cast<Amount>(draw_integer(1, 10 * kDollar))};
  const PublicKey trade_key = make_key(kFirstTradeKey + draw_integer(0, 1));
  return percent < 96 ? Action{AddTradeKey{trade_key}} : RevokeTradeKey{trade_key};
}

void FocusedFlow::add_session_request() {
  RequestBody request{.signer = draw_owner_key(), .expiry_ms = block_.time_ms + draw_integer(0, 5'000)};
  if (draw_flag(0.4)) request.owner = std::exchange(request.signer, make_key(kFirstTradeKey + draw_integer(0, 1)));
  request.nonce = draw_flag(0.7) ? 0 : draw_integer(1, 11);
  for (std::uint64_t count = draw_integer(0, 3); count > 0; --count) request.actions.push_back(draw_session_action());
  for (int count = draw_flag(0.02) ? 20 : 0; count > 0; --count)
    request.actions.emplace_back(make_order({0}, Side::buy, -95, 1));
  if (draw_flag(0.005)) request.actions.assign(40, Withdraw{kDollar});               // Reaches the limit of a debit.
  if (draw_flag(0.05)) request.actions.assign(draw_integer(10, 70), CancelOrder{});  // Reaches that of the overdraft.
  const std::uint64_t number = (4 * block_.height.value) + draw_integer(0, 12);
  const Sequence sequence{number, draw_flag(0.5) ? 0 : number - std::min(number, draw_integer(0, 20))};
  if (draw_flag(0.9))
    request.actions.insert(draw_flag(0.01) ? request.actions.begin() : request.actions.end(), sequence);
  block_.requests.push_back(std::move(request));
}

void FocusedFlow::add_bulk_cancel_request() {
  RequestBody request{.signer = draw_owner_key()};
  const Side side = draw_element({Side::buy, Side::sell});
  if (draw_flag(0.25)) {
    request.actions = {draw_element<Action>({CancelAll{}, CancelAllInMarket{draw_market()}, CancelAllInMarket{{1}},
                                             ScheduleCancelAll{block_.time_ms + 1}})};
    if (draw_flag(0.5)) return block_.requests.push_back(std::move(request));
  }
  const auto draw_id = [&] { return ClientOrderId{draw_integer(0, 999)}; };
  for (std::uint64_t count = draw_integer(0, 40); count > 0; --count) {
    PlaceOrder order = make_order(draw_element<MarketId>({{0}, {1}}), side, draw_flag(0.02) ? 5 : -5, 1);
    order.time_in_force = draw_element({TimeInForce::good_till_cancel, TimeInForce::post_only});
    order.is_reduce_only = draw_flag(0.1);
    order.client_order_id = draw_id();
    if (draw_flag(0.05)) order.good_till_ms = block_.time_ms + 1'000;
    request.actions.emplace_back(order);
  }
  request.actions.emplace_back(CancelOrder{draw_id()});
  request.actions.emplace_back(ReplaceOrder{draw_id(), offset_price(prices_[0], 0), {2}});
  if (draw_flag(0.3)) request.actions.emplace_back(make_order(draw_market(), side, 5, 3));
  block_.requests.push_back(std::move(request));
}

void FocusedFlow::add_closing_request() {
  PlaceOrder order =
      make_order(draw_market(), draw_element({Side::buy, Side::sell}), draw_element({-30, -10, -2, 0, 2, 20}),
                 100 * draw_element({1U, 1U, 2U, 2U, 3U, 5U, 9U}));
  order.client_order_id = {draw_integer(0, 9)};
  order.time_in_force = draw_flag(0.5) ? TimeInForce::good_till_cancel : static_cast<TimeInForce>(draw_integer(1, 3));
  order.is_reduce_only = draw_flag(0.3);
  RequestBody request{.signer = draw_owner_key(), .actions = {order}};
  if (draw_flag(0.2)) request.actions = {ReplaceOrder{order.client_order_id, order.price, order.quantity}};
  if (draw_flag(0.05)) request.actions = {CancelAll{}, AddTradeKey{make_key(kFirstTradeKey)}};
  if (draw_flag(0.02)) request.actions.assign(10, Withdraw{kDollar});
  if (draw_flag(0.02)) request.actions = {SetTradeKeyLossLimit{draw_element({0U, 20'000U, 100'000U, kNoLossLimitPpm})}};
  if (draw_flag(0.5)) request.owner = std::exchange(request.signer, make_key(kFirstTradeKey));
  block_.requests.push_back(std::move(request));
}

void FocusedFlow::add_work_request() {
  RequestBody request{.signer = draw_owner_key()};
  const MarketId market = draw_market();
  const Side side = draw_element({Side::buy, Side::sell});
  const bool is_reduce_only = draw_flag(0.5);
  for (std::uint64_t count = draw_flag(0.7) ? draw_integer(10, 45) : 0; count > 0; --count) {
    PlaceOrder order = make_order(market, side, draw_element({-1, -2}), is_reduce_only ? 1 : 50);
    order.is_reduce_only = is_reduce_only;
    request.actions.emplace_back(order);
  }
  PlaceOrder taker = make_order(market, get_opposite_side(side), 2, draw_element({2U, 100U}));
  taker.time_in_force = static_cast<TimeInForce>(draw_integer(0, 3));
  request.actions.push_back(draw_element<Action>({taker, taker, CancelAll{}, CancelAllInMarket{market}}));
  block_.requests.push_back(std::move(request));
}

// A new account opens opposite positions against account 0, at up to 10x leverage.
void FocusedFlow::add_hedge() {
  const PublicKey key = make_key(account_count_ + block_.height.value);
  add_deposit(key, 1'000);
  Side side = draw_element({Side::buy, Side::sell});
  const std::array<std::uint64_t, 2> weights{100, draw_element({40U, 95U, 100U, 105U, 250U})};
  const std::uint64_t margin_per_unit = (weights[0] * ((prices_[0] / 10) + 1)) + (weights[1] * ((prices_[1] / 10) + 1));
  for (MarketId market; market < config_.get_end_market(); ++market.value) {
    const std::uint64_t lots = weights.at(market.value) * (980 * kDollar / margin_per_unit);
    block_.requests.push_back({.signer = key, .actions = {make_order(market, side, 0, lots)}});
    side = get_opposite_side(side);
    block_.requests.push_back({.signer = make_key(0), .actions = {make_order(market, side, 0, lots)}});
  }
}

// At low prices, the rounding of a step to ticks can take a hedge's whole equity.
void FocusedFlow::move_prices_by_gap() {
  const std::int64_t common_move = (static_cast<std::int64_t>(draw_integer(20, 70)) * price_scale_) - prices_[0];
  for (std::int64_t& price : prices_) {
    const std::int64_t own_move = (static_cast<std::int64_t>(draw_integer(0, 10)) - 5) * price_scale_;
    price = std::max(price + common_move + own_move, 10 * price_scale_);
  }
}

TestBlock FocusedFlow::generate_block(OrderId /*last_order_id*/) {
  block_ = {block_.height + 1, block_.time_ms + draw_element({25U, 250U, 250U, 1'000U})};
  // Any one block can be discarded.
  if (block_.height.value < 4 || draw_flag(0.1)) {
    for (std::uint64_t index = 0; index < account_count_; ++index)
      add_deposit(make_key(index), focus_ == FlowFocus::sessions || focus_ == FlowFocus::closes ? 4 : 1'000'000);
  }
  switch (focus_) {
    case FlowFocus::sessions:
      for (std::uint64_t count = draw_integer(0, 16); count > 0; --count) add_session_request();
      break;
    case FlowFocus::work_limits:
      for (std::uint64_t count = draw_flag(0.04) ? 30 : 1; count > 0; --count) add_work_request();
      break;
    case FlowFocus::bulk_cancels:
      for (std::uint64_t count = draw_integer(0, 4); count > 0; --count) add_bulk_cancel_request();
      break;
    case FlowFocus::closes:
      if (draw_flag(0.2)) prices_[0] = offset_price(prices_[0], draw_element({-30, -5, 5, 30})).value;
      for (const PublicKey& key : config_.oracle_keys) add_report(key, 0);
      for (std::uint64_t count = draw_integer(0, 20); count > 0; --count) add_closing_request();
      break;
    case FlowFocus::hedges:
      if (draw_flag(0.1)) move_prices_by_gap();
      for (const PublicKey& key : config_.oracle_keys) add_report(key, 0);
      if (draw_flag(0.5)) add_hedge();
      break;
    case FlowFocus::disputes:
      if (draw_flag(0.15)) prices_[0] = offset_price(prices_[0], draw_element({-60, -27, -13, 13, 27, 60})).value;
      for (const PublicKey& key : config_.oracle_keys) {
        if (draw_flag(0.4)) add_report(key, draw_flag(0.5) ? 0 : draw_element({-200, -55, -27, 13, 19, 27, 35, 65}));
      }
      // The bid gives the funding samples a premium.
      if (draw_flag(0.2))
        block_.requests.push_back({.signer = make_key(0), .actions = {make_order({0}, Side::buy, 30, 200'000)}});
      break;
  }
  return block_;
}

}  // namespace furrow::exchange
