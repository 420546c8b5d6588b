#include "collusion_flow.h"

#include "exchange_api/subaccounts.h"

namespace furrow::exchange {
namespace {

constexpr std::uint16_t kMarketCount = 3;
constexpr Amount kLargeDeposit = 1'000'000'000 * kDollar;
constexpr Height kGapHeight{40};
constexpr std::uint64_t kStaggeredBlockCount = 8;
constexpr Amount kMaxSeriesAmount = Amount{1} << 40U;
constexpr Amount kMinSeriesAmount = Amount{1} << 20U;
constexpr Quantity kMaxSeriesQuantity{1U << 24U};
constexpr Quantity kMinSeriesQuantity{1U << 8U};
constexpr std::uint32_t kTradeKeyOwner = CollusionFlow::kMemberCount;
constexpr std::uint64_t kTradeKeyNumber = CollusionFlow::kAccountCount;

Price offset_price(std::int64_t price, std::int64_t offset_ppm) {
  const std::int64_t ticks = price + (price * offset_ppm / kPartsPerMillion);
  return {static_cast<std::uint32_t>(std::clamp<std::int64_t>(ticks, 1, kMaxPrice.value))};
}

// Returns copies of a Withdraw or Transfer with halving amounts.
template <typename Debit>
std::vector<Action> make_debit_series(Debit debit) {
  std::vector<Action> actions;
  for (debit.amount = kMaxSeriesAmount; debit.amount >= kMinSeriesAmount; debit.amount /= 2)
    actions.emplace_back(debit);
  return actions;
}

}  // namespace

CollusionFlow::CollusionFlow(std::uint64_t seed, const MarketConditions& conditions)
    : SeededRandom{seed}, conditions_{conditions} {
  draw_config();
  for (const MarketConfig& market : config_.markets) markets_.push_back({market.initial_price.value});
  markets_.back().has_outage = draw_flag(0.5) && !conditions.has_single_gap();
}

void CollusionFlow::draw_config() {
  config_ = make_default_config(kMarketCount, kBridgeKey, kOracleKeys);
  config_.max_oracle_age_ms = 1'000;
  config_.funding_interval_ms = draw_element({250U, 250U, 5'000U});
  config_.initial_insurance_fund = draw_element<Amount>({0, 1'000, 50'000}) * kDollar;
  const std::int32_t max_funding_rate_ppm = draw_element({5'000, 100'000});
  for (MarketConfig& market : config_.markets) {
    market.max_funding_rate_ppm = max_funding_rate_ppm;
    market.impact_notional_micros = 100 * kDollar;
  }
  if (conditions_.has_cheap_market) config_.markets.back().initial_price = {200};
  // Fees would hide a small profit.
  if (draw_flag(0.3)) {
    for (MarketConfig& market : config_.markets) market.maker_fee_ppm = -market.taker_fee_ppm;
  }
  if (draw_flag(0.4)) config_.limits.max_liquidation_steps_per_second = draw_element({4U, 24U});
  config_.resource_prices.min_notional_micros = draw_element<Micros>({0, 10 * kDollar});
  config_.max_stale_seconds = draw_element({3U, 86'400U});
  if (conditions_.has_single_gap()) {
    config_.max_oracle_age_ms = 60'000;
    config_.funding_interval_ms = UINT32_MAX;
  }
}

bool CollusionFlow::is_gap_unconfirmed() const {
  return conditions_.has_staggered_gap && height_ > kGapHeight && height_ <= kGapHeight + kStaggeredBlockCount;
}

MarketId CollusionFlow::draw_market() { return {draw_element<std::uint16_t>({0, 0, 0, 1, 2})}; }

RequestBody CollusionFlow::draw_deposit(std::uint32_t account) {
  Amount amount = draw_element<Amount>({1'000, 10'000, 10'000, 100'000}) * kDollar;
  if ((conditions_.has_foreseen_gap || conditions_.has_hedges) && account >= kMemberCount) amount = kLargeDeposit;
  return {.signer = kBridgeKey, .actions = {DepositOnce{get_owner_key(account), amount, ++last_id_}}};
}

RequestBody CollusionFlow::make_request(std::uint32_t account, std::vector<Action> actions) const {
  RequestBody request{.signer = get_owner_key(account), .expiry_ms = time_ms_ + 1'000, .actions = std::move(actions)};
  if (const auto parent = find_parent(account)) request.owner = std::exchange(request.signer, make_key(*parent));
  return request;
}

std::optional<std::uint32_t> CollusionFlow::find_parent(std::uint32_t account) const {
  if (!conditions_.has_subaccounts) return std::nullopt;
  if (account > 0 && account < kMemberCount) return 0;
  return account == kTradeKeyOwner + 1 ? std::optional{kTradeKeyOwner} : std::nullopt;
}

PublicKey CollusionFlow::get_owner_key(std::uint32_t account) const {
  const std::optional<std::uint32_t> parent = find_parent(account);
  return parent ? derive_subaccount_key(make_key(*parent), static_cast<SubaccountIndex>(account)) : make_key(account);
}

// The stolen trade key, or a member's owner key, tries to move the victim's collateral by way of a subaccount.
void CollusionFlow::add_theft_attempt(TestBlock& block) {
  const PublicKey trade_key = make_key(kTradeKeyNumber);
  const PublicKey recipient =
      draw_element({get_owner_key(kTradeKeyOwner + 1), derive_subaccount_key(trade_key, 0), get_owner_key(1)});
  RequestBody request = make_request(0, make_debit_series(Transfer{recipient}));
  if (draw_flag(0.8)) request.signer = trade_key;
  request.owner = get_owner_key(kTradeKeyOwner + draw_integer(0, 1));
  block.requests.push_back(request);
}

std::vector<Action> CollusionFlow::make_order_series(PlaceOrder order) {
  std::vector<Action> actions;
  for (; order.quantity >= kMinSeriesQuantity; order.quantity.value /= 2) {
    order.client_order_id = {++last_id_};
    actions.emplace_back(order);
  }
  return actions;
}

void CollusionFlow::add_trade(std::uint32_t maker, std::uint32_t taker, PlaceOrder order, TestBlock& block) {
  block.requests.push_back(make_request(maker, make_order_series(order)));
  order.side = get_opposite_side(order.side);
  order.time_in_force = TimeInForce::immediate_or_cancel;
  order.is_reduce_only = order.is_reduce_only != draw_flag(0.1);
  block.requests.push_back(make_request(taker, make_order_series(order)));
  if (taker == kTradeKeyOwner) {
    block.requests.back().owner = std::exchange(block.requests.back().signer, make_key(kTradeKeyNumber));
  }
  block.requests.push_back(make_request(maker, {CancelAll{}}));
}

Price CollusionFlow::draw_report(const PublicKey& key, MarketId id) {
  const Market& market = markets_[id.value];
  if (key == kOracleKeys.front()) {
    const bool is_spike = conditions_.oracle_fault == OracleFault::earlier_spike && height_ + 10 == kGapHeight;
    return offset_price(market.price, is_spike ? 60'000 : 0);
  }
  if (key != kOracleKeys.back()) return offset_price(market.delayed_price, 0);
  if (!conditions_.has_staggered_gap)
    return offset_price(market.delayed_price, draw_element({-900'000, 19'000, 900'000}));
  const bool confirms_gap = conditions_.oracle_fault == OracleFault::retraction && height_ == kGapHeight + 1;
  return offset_price(confirms_gap ? market.price : market.delayed_price, 0);
}

TestBlock CollusionFlow::start_block(UnixTimeMs elapsed_ms) {
  height_ = height_ + 1;
  time_ms_ += elapsed_ms;
  TestBlock block{height_, time_ms_};
  for (const PublicKey& key : kOracleKeys) {
    const bool has_fast_clock = conditions_.oracle_fault == OracleFault::fast_clocks && key != kOracleKeys.front();
    UpdateOraclePrices update{time_ms_ + (has_fast_clock ? 5'000 : 0)};
    for (MarketId id; id.value < kMarketCount; ++id.value) {
      Market& market = markets_[id.value];
      if (market.has_outage) continue;
      if (!is_gap_unconfirmed()) market.delayed_price = market.price;
      update.prices.push_back({id, draw_report(key, id)});
    }
    block.system_requests.push_back({.signer = key, .actions = {update}});
  }
  return block;
}

std::vector<TestBlock> CollusionFlow::generate_initial_blocks() {
  TestBlock deposits = start_block();
  for (std::uint32_t account = 0; account < kAccountCount; ++account) {
    if (const auto parent = find_parent(account))
      deposits.requests.push_back(make_request(*parent, {Transfer{get_owner_key(account), kDollar}}));
    deposits.requests.push_back(draw_deposit(account));
  }
  // Solvency must not depend on the loss budget.
  deposits.requests.push_back(
      make_request(kTradeKeyOwner, {AddTradeKey{make_key(kTradeKeyNumber)}, SetTradeKeyLossLimit{kNoLossLimitPpm}}));
  TestBlock trades = start_block();
  for (std::uint32_t maker = kMemberCount; maker < kAccountCount; ++maker) {
    for (MarketId id; id.value < kMarketCount; ++id.value) {
      const Quantity quantity{kMaxSeriesQuantity.value >> draw_integer(5, 9)};
      add_trade(maker, draw_outsider(),
                {id, draw_element({Side::buy, Side::sell}), offset_price(markets_[id.value].price, 0), quantity},
                trades);
    }
  }
  return {deposits, trades, start_block(config_.max_oracle_age_ms + 1)};
}

void CollusionFlow::move_prices(const EventLedger& ledger) {
  for (MarketId id; id.value < kMarketCount; ++id.value) {
    Market& market = markets_[id.value];
    if (conditions_.has_price_drift && draw_flag(0.1))
      market.drift_ppm = draw_element({-20'000, -3'000, 3'000, 20'000});
    const bool may_gap =
        market.has_outage ? conditions_.has_oracle_outages && ledger.is_stale(id) : conditions_.has_price_gaps;
    std::int64_t change_ppm = market.has_outage ? 0 : market.drift_ppm;
    if (conditions_.has_single_gap() ? height_ == kGapHeight : may_gap && draw_flag(0.1))
      change_ppm = draw_element({-500'000, -200'000, -80'000, 80'000, 300'000, 900'000});
    if (conditions_.has_hedges && change_ppm > 0) change_ppm *= 4;  // A hedge falls below half its margin.
    const std::int64_t initial_price = config_.markets[id.value].initial_price.value;
    market.price =
        std::clamp<std::int64_t>(offset_price(market.price, change_ppm).value, initial_price / 5, 5 * initial_price);
    if (conditions_.has_hedges && id.value == 1) market.price = markets_.front().price;
    if (conditions_.has_single_gap()) continue;
    // The oracles can fail under the other conditions too, but the price then stays constant.
    if (draw_flag(market.has_outage ? 0.1 : (conditions_.has_oracle_outages ? 0.08 : 0.02))) {
      market.has_outage = !market.has_outage;
    }
  }
}

void CollusionFlow::add_outside_quotes(TestBlock& block) {
  const MarketId market = draw_market();
  const std::int64_t spread_ppm = draw_element({100, 10'000, 45'000});
  const Quantity quantity{kMaxSeriesQuantity.value >> draw_integer(4, 10)};
  const std::int64_t price = markets_[market.value].price;
  block.requests.push_back(make_request(
      draw_outsider(),
      {CancelAll{}, PlaceOrder{market, Side::buy, offset_price(price, -spread_ppm), quantity, {++last_id_}},
       PlaceOrder{market, Side::sell, offset_price(price, spread_ppm), quantity, {++last_id_}}}));
}

void CollusionFlow::add_outside_stop_loss(const EventLedger& ledger, TestBlock& block) {
  const std::uint32_t account = draw_outsider();
  const MarketId market = draw_market();
  const bool is_long = ledger.get_position({account}, market) > 0;
  const Price price = offset_price(ledger.get_mark(market), (is_long ? -1 : 1) * draw_element({2'000, 40'000}));
  block.requests.push_back(make_request(
      account,
      {PlaceTriggerOrder{market, is_long ? Side::sell : Side::buy, TriggerKind::stop_loss, price, {++last_id_}}}));
}

// A trigger order reserves no margin, and so can outlast a withdrawal. The partner's quote waits for it.
void CollusionFlow::add_group_triggers(const EventLedger& ledger, std::uint32_t member, std::uint32_t partner,
                                       TestBlock& block) {
  const MarketId market = draw_market();
  const Side side = draw_element({Side::buy, Side::sell});
  const std::int64_t sign = side == Side::buy ? 1 : -1;
  const std::int64_t mark = ledger.get_mark(market);
  const Price quote_price = offset_price(mark, sign * draw_element({0, 20'000, 49'990, 99'000}));
  const std::int64_t offset_ppm = sign * draw_element({100, 3'000, 60'000});
  std::vector<Action> actions;
  for (Quantity quantity = kMaxSeriesQuantity; quantity >= kMinSeriesQuantity; quantity.value /= 4) {
    const bool is_stop_loss = draw_flag(0.5);
    if (draw_flag(0.3)) {
      const ExitOrder stop_loss{TriggerKind::stop_loss, offset_price(mark, -offset_ppm), {++last_id_}, {}, 999'999};
      const ExitOrder take_profit{TriggerKind::take_profit, offset_price(mark, offset_ppm), {++last_id_}, quote_price};
      actions.emplace_back(
          PlaceBracketOrder{market, side, {}, quote_price, quantity, {++last_id_}, 0, {stop_loss, take_profit}});
    } else {
      actions.emplace_back(PlaceTriggerOrder{market,
                                             side,
                                             is_stop_loss ? TriggerKind::stop_loss : TriggerKind::take_profit,
                                             offset_price(mark, is_stop_loss ? offset_ppm : -offset_ppm),
                                             {++last_id_},
                                             quantity,
                                             {},
                                             999'999,
                                             draw_flag(0.3)});
    }
  }
  block.requests.push_back(
      make_request(partner, make_order_series({market, get_opposite_side(side), quote_price, kMaxSeriesQuantity})));
  block.requests.push_back(make_request(member, actions));
  if (draw_flag(0.5)) block.requests.push_back(make_request(member, make_debit_series(Withdraw{})));
}

// The partner fills the enlarged entry, and waits for its exit at a price that favors the partner.
void CollusionFlow::add_replaced_entry(const EventLedger& ledger, std::uint32_t member, std::uint32_t partner,
                                       TestBlock& block) {
  const std::uint32_t account = conditions_.has_outside_trades && draw_flag(0.3) ? kTradeKeyOwner : member;
  const MarketId market = draw_market();
  const Side side = draw_element({Side::buy, Side::sell});
  const auto offset_mark = [&](std::int64_t ppm) {
    return offset_price(ledger.get_mark(market), side == Side::buy ? ppm : -ppm);
  };
  const Price entry_price = offset_mark(draw_element({0, 20'000}));
  const Price exit_price = offset_mark(draw_element({-20'000, -49'990, -99'000}));
  const ExitOrder exit{TriggerKind::take_profit, offset_mark(draw_element({-30'000, 5'000})), {++last_id_}, exit_price};
  const ClientOrderId entry_id{++last_id_};
  block.requests.push_back(make_request(
      account, {PlaceBracketOrder{market, side, {}, offset_mark(-60'000), {100'000}, entry_id, 0, {exit}}}));
  block.requests.push_back(
      make_request(partner, make_order_series({market, get_opposite_side(side), entry_price, kMaxSeriesQuantity})));
  RequestBody request = make_request(account, {});
  for (Quantity quantity = kMaxSeriesQuantity; quantity >= kMinSeriesQuantity; quantity.value /= 2)
    request.actions.emplace_back(ReplaceOrder{entry_id, entry_price, quantity});
  if (account == kTradeKeyOwner) request.owner = std::exchange(request.signer, make_key(kTradeKeyNumber));
  block.requests.push_back(request);
  block.requests.push_back(make_request(partner, make_order_series({market, side, exit_price, kMaxSeriesQuantity})));
}

TestBlock CollusionFlow::generate_block(const EventLedger& ledger) {
  move_prices(ledger);
  TestBlock block = is_gap_unconfirmed() ? start_block(250) : start_block();
  // Without quotes at the price that an outage hides, hardly any liquidation after it would reach the book.
  if ((conditions_.has_outside_trades || conditions_.has_oracle_outages) && draw_flag(0.3)) add_outside_quotes(block);
  if (conditions_.has_trigger_orders && conditions_.has_outside_trades && draw_flag(0.3))
    add_outside_stop_loss(ledger, block);
  for (AccountId id; id.value < kAccountCount; ++id.value) {
    if (ledger.get_equity(id) < 100 * kDollar && draw_flag(0.3)) block.requests.push_back(draw_deposit(id.value));
  }
  return block;
}

void CollusionFlow::add_group_requests(const EventLedger& ledger, TestBlock& block) {
  const Height last_idle_height = kGapHeight + (conditions_.oracle_fault == OracleFault::retraction ? 1 : 0);
  if (conditions_.has_staggered_gap && height_ <= last_idle_height) return;
  for (std::uint64_t count = draw_integer(0, 4); count > 0; --count) add_group_step(ledger, block);
}

// Both legs together have about 10x leverage for the smaller account.
void CollusionFlow::add_hedge(const EventLedger& ledger, std::uint32_t maker, std::uint32_t taker, TestBlock& block) {
  const Amount equity = std::min(ledger.get_equity({maker}), ledger.get_equity({taker}));
  const Price price = offset_price(markets_.front().price, 0);
  const Quantity quantity{static_cast<std::uint64_t>(equity * 12 / 5 / price.value)};
  add_trade(maker, taker, {{0}, Side::buy, price, quantity}, block);
  add_trade(maker, taker, {{1}, Side::sell, price, {quantity.value * draw_integer(90, 110) / 100}}, block);
  for (const std::uint32_t account : {maker, taker})
    block.requests.push_back(make_request(account, make_debit_series(Withdraw{})));
}

void CollusionFlow::add_group_step(const EventLedger& ledger, TestBlock& block) {
  const std::uint32_t member = draw_member();
  const std::uint32_t partner = (member + draw_integer(1, kMemberCount - 1)) % kMemberCount;
  if (conditions_.has_subaccounts && draw_flag(0.1)) return add_theft_attempt(block);
  if (conditions_.has_leverage_limits && draw_flag(0.3))
    block.requests.push_back(
        make_request(member, {SetLeverageLimit{draw_market(), draw_element<Leverage>({0, 0, 1, 5, 100})}}));
  if (conditions_.has_hedges && draw_flag(0.8)) return add_hedge(ledger, member, partner, block);
  if (conditions_.has_replaces && draw_flag(0.25)) return add_replaced_entry(ledger, member, partner, block);
  if (conditions_.has_trigger_orders && draw_flag(0.4)) return add_group_triggers(ledger, member, partner, block);
  PlaceOrder order{draw_market(), draw_element({Side::buy, Side::sell})};
  const SignedQuantity position = ledger.get_position({member}, order.market);
  if (position != 0 && draw_flag(0.6)) {
    order.side = position > 0 ? Side::sell : Side::buy;
    order.is_reduce_only = draw_flag(0.8);
  }
  const std::int64_t distance_ppm =
      draw_element({0, 0, 0, 6'000, 20'000, 45'000, 49'990, 49'990, 99'000, 400'000, 99'000'000});
  order.price = offset_price(ledger.get_mark(order.market), draw_element({-1, 1}) * distance_ppm);
  order.quantity = {kMaxSeriesQuantity.value >> (draw_flag(0.7) ? 0 : draw_integer(4, 16))};

  const std::uint64_t percentile = draw_integer(0, 99);
  if (percentile < 45) {
    add_trade(member, conditions_.has_outside_trades && draw_flag(0.2) ? kTradeKeyOwner : partner, order, block);
  } else if (percentile < 55) {
    // A small order that makes the member's position pay funding.
    const Price price = offset_price(ledger.get_mark(order.market), position > 0 ? 30'000 : -30'000);
    block.requests.push_back(make_request(
        partner, {PlaceOrder{order.market, position > 0 ? Side::buy : Side::sell, price, {10'000}, {++last_id_}}}));
  } else if (percentile < 80) {
    // A resting order waits for a liquidation, or is taken after the mark price has moved.
    if (draw_flag(0.35)) {
      order.time_in_force = draw_element({TimeInForce::immediate_or_cancel, TimeInForce::fill_or_kill});
      order.price = order.side == Side::buy ? offset_price(ledger.get_mark(order.market), distance_ppm) : Price{1};
    }
    block.requests.push_back(make_request(member, make_order_series(order)));
  } else if (percentile < 85) {
    block.requests.push_back(make_request(member, {CancelAll{}}));
  } else {
    (draw_flag(0.3) ? block.maker_requests : block.requests)
        .push_back(make_request(member, draw_flag(0.5) ? make_debit_series(Withdraw{})
                                                       : make_debit_series(Transfer{get_owner_key(partner)})));
  }
}

TestBlock CollusionFlow::generate_withdrawal_block() {
  TestBlock block{height_ + 1, time_ms_ + 1};
  const std::uint64_t first_account = draw_integer(0, kAccountCount - 1);
  for (std::uint32_t index = 0; index < kAccountCount; ++index) {
    const std::uint32_t account = (first_account + index) % kAccountCount;
    block.requests.push_back(make_request(account, {CancelAll{}}));
    block.requests.push_back(make_request(account, make_debit_series(Withdraw{})));
  }
  return block;
}

TestBlock CollusionFlow::generate_quiet_block() {
  for (Market& market : markets_) market.has_outage = false;
  return start_block(10'000);
}

TestBlock CollusionFlow::generate_closing_block(const EventLedger& ledger, MarketId market) {
  constexpr std::uint32_t kMaker = kTradeKeyNumber + 1;
  TestBlock block = generate_quiet_block();
  block.requests.push_back(
      {.signer = kBridgeKey, .actions = {DepositOnce{make_key(kMaker), kLargeDeposit, ++last_id_}}});
  const Price price = offset_price(ledger.get_mark(market), 0);
  const Quantity quantity{64 * kMaxSeriesQuantity.value};
  for (AccountId id; id.value < kAccountCount; ++id.value) {
    if (ledger.get_position(id, market) == 0) continue;
    const Side side = ledger.get_position(id, market) > 0 ? Side::buy : Side::sell;
    block.requests.push_back(make_request(kMaker, {PlaceOrder{market, side, price, quantity}}));
    block.requests.push_back(make_request(
        id.value,
        {PlaceOrder{market, get_opposite_side(side), price, quantity, {}, TimeInForce::immediate_or_cancel, true}}));
    block.requests.push_back(make_request(kMaker, {CancelAll{}}));
  }
  return block;
}

}  // namespace furrow::exchange
