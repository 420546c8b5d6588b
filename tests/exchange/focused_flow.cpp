#include "focused_flow.h"

#include "exchange_api/session_nonce.h"

namespace furrow::exchange {
namespace {

constexpr std::uint64_t kFirstTradeKey = 1'000'000;

Price offset_price(std::int64_t price, int offset_permille) {
  return {static_cast<std::uint32_t>(price + (price * offset_permille / 1'000))};
}

}  // namespace

FocusedFlow::FocusedFlow(std::uint64_t seed, FlowFocus focus)
    : SeededRandom{seed}, focus_{focus}, account_count_{focus == FlowFocus::work_limits ? 8U : 2U} {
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
    config_.resource_prices.collateral_per_action_rate_micros = draw_element({0U, 500'000U});
  }
  if (focus == FlowFocus::work_limits) limits.max_actions_per_second = draw_element({200U, 500'000U});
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
  if (percent < 35) return make_order(market, side, -90, draw_integer(1, 300));
  if (percent < 45) return make_order(market, side, 90, draw_integer(1, 300));
  if (percent < 50) return ReplaceOrder{recent_id, offset_price(prices_[0], 0), {draw_integer(1, 300)}};
  if (percent < 67) return CancelOrder{recent_id};
  if (percent < 74) return CancelAll{};
  if (percent < 82) return CancelAllInMarket{market};
  if (percent < 86) return ScheduleCancelAll{block_.time_ms + draw_integer(1, 5'000)};
  if (percent < 92) return Withdraw{static_cast<Amount>(draw_integer(1, 10 * kDollar))};
  const PublicKey trade_key = make_key(kFirstTradeKey + draw_integer(0, 1));
  return percent < 98 ? Action{AddTradeKey{trade_key}} : RevokeTradeKey{trade_key};
}

void FocusedFlow::add_session_request() {
  RequestBody request{.signer = draw_owner_key(), .expiry_ms = block_.time_ms + draw_integer(0, 5'000)};
  const std::uint64_t session_id = draw_flag(0.7) ? 0 : 16 * draw_integer(0, 11);  // Some are equal modulo 64.
  const std::uint64_t request_number = (4 * block_.height.value) + draw_integer(0, 12);
  request.nonce =
      make_session_nonce((session_id << 32U) + request_number, draw_flag(0.8) ? kOrderedSessionTag : kSessionTag);
  if (draw_flag(0.4)) request.owner = std::exchange(request.signer, make_key(kFirstTradeKey + draw_integer(0, 1)));
  for (std::uint64_t count = draw_integer(1, 3); count > 0; --count) request.actions.push_back(draw_session_action());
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
  const std::uint64_t first_dollars = draw_integer(2'000, 7'800);
  for (MarketId market; market < config_.get_end_market(); ++market.value) {
    const std::uint64_t dollars = market.value == 0 ? first_dollars : 9'800 - first_dollars;
    const std::uint64_t lots = dollars * kDollar / prices_.at(market.value);
    block_.requests.push_back({.signer = key, .actions = {make_order(market, side, 0, lots)}});
    side = get_opposite_side(side);
    block_.requests.push_back({.signer = make_key(0), .actions = {make_order(market, side, 0, lots)}});
  }
}

// At low prices, the rounding of a step to ticks can take a hedge's whole equity.
void FocusedFlow::move_prices_by_gap() {
  const auto common_permille = static_cast<std::int64_t>(draw_integer(500, 1'700));
  for (std::int64_t& price : prices_) {
    const std::int64_t permille = common_permille + draw_element({0, 0, 10, -100, 200});
    price = std::clamp<std::int64_t>(price * permille / 1'000, 10, 1'000'000);
  }
}

TestBlock FocusedFlow::generate_block(OrderId /*last_order_id*/) {
  block_ = {block_.height + 1, block_.time_ms + draw_element({25U, 250U, 250U, 1'000U})};
  // Any one block can be discarded.
  if (block_.height.value < 4 || draw_flag(0.1)) {
    for (std::uint64_t index = 0; index < account_count_; ++index)
      add_deposit(make_key(index), focus_ == FlowFocus::sessions ? 4 : 1'000'000);
  }
  switch (focus_) {
    case FlowFocus::sessions:
      for (std::uint64_t count = draw_integer(0, 16); count > 0; --count) add_session_request();
      break;
    case FlowFocus::work_limits:
      for (std::uint64_t count = draw_flag(0.04) ? 30 : 1; count > 0; --count) add_work_request();
      break;
    case FlowFocus::hedges:
      if (block_.height.value == 1 && draw_flag(0.5)) prices_ = {23, 41};
      if (draw_flag(0.1)) move_prices_by_gap();
      for (const PublicKey& key : config_.oracle_keys) add_report(key, 0);
      if (draw_flag(0.3)) add_hedge();
      break;
    case FlowFocus::disputes:
      if (draw_flag(0.15)) prices_[0] = offset_price(prices_[0], draw_element({-60, -27, -13, 13, 27, 60})).value;
      for (const PublicKey& key : config_.oracle_keys) {
        if (draw_flag(0.4)) add_report(key, draw_flag(0.5) ? 0 : draw_element({-200, -55, -27, 13, 19, 27, 35, 65}));
      }
      break;
  }
  return block_;
}

}  // namespace furrow::exchange
