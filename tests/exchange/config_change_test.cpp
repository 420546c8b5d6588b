#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ConfigChangeTest : public DefaultRulesTest {
 protected:
  // Returns the events of the block that applies `update`.
  std::vector<Event> execute_update(UpdateExchange update) {
    block_.update = std::move(update);
    execute_block();
    return execute_block();
  }
  std::vector<Event> update_market(MarketUpdate update) {
    update.symbol = "M0-PERP";
    return execute_update({.update_markets = {update}});
  }
  std::vector<Event> execute_blocks(int count) {
    std::vector<Event> events;
    while (count-- > 0) std::ranges::copy(execute_block(), std::back_inserter(events));
    return events;
  }
  std::vector<Event> sign_deposit(const PublicKey& signer, std::uint64_t id, Amount amount = kDollar) {
    block_.system_requests.push_back({.signer = signer, .actions = {DepositOnce{make_key(0), amount, id}}});
    return execute_block();
  }
};

TEST_F(ConfigChangeTest, ListedMarketTradesFromTheBlockAfterTheChangeAndAfterASnapshotBetweenThem) {
  start_with_dollars({20'000, 20'000});
  block_.update = {.add_markets = {{.symbol = "NEW-PERP"}}};
  EXPECT_THAT(list_rejections(execute_request(0, {set_market(2, make_order(1, Side::buy, kMarkPrice, kLots))})),
              ElementsAre(RejectReason::unknown_market));
  const auto old_reader = chain_->create_reader();
  chain_ = chain_->restore_snapshot(2);
  execute_trade(0, 1, kLots, 2);
  EXPECT_EQ(get_market(2).open_interest, Quantity{kLots});
  EXPECT_EQ(old_reader->list_markets().size(), 2);
}

TEST_F(ConfigChangeTest, DiscardedChangeHasNoEffect) {
  start_with_dollars({20'000});
  chain_->execute_block({.height = {2}, .time_ms = block_.time_ms, .update = {{.add_markets = {{.symbol = "NEW"}}}}});
  chain_->execute_block({{3}, block_.time_ms + 1});
  chain_->discard_block();
  chain_->discard_block();
  execute_block();
  EXPECT_THAT(list_rejections(execute_request(0, {CancelAllInMarket{{2}}})), ElementsAre(RejectReason::unknown_market));
}

TEST_F(ConfigChangeTest, HaltedMarketOnlyCancels) {
  start_with_dollars({20'000, 20'000});
  set_oracle_price(kMarkPrice);
  execute_trade(0, 1);
  execute_request(0, {make_order(1, Side::buy, kMarkPrice, 1'000)});
  EXPECT_EQ(select_events<MarketStatusChanged>(update_market({.is_halted = true})).at(0).status, MarketStatus::halted);
  EXPECT_THAT(list_rejections(execute_request(0, {make_order(2, Side::buy, 95'000, 1'000),
                                                  ReplaceOrder{{1}, {99'000}, {1'000}}, CancelOrder{{1}}})),
              ElementsAre(RejectReason::market_halted, RejectReason::market_halted));
  const Amount initial_margin = get_account(0).initial_margin;
  exceed_max_oracle_age();
  execute_blocks(20);
  EXPECT_EQ(get_account(0).initial_margin == initial_margin, block_.rules_version == 5);
  update_market({.is_halted = false});
  set_oracle_price(kMarkPrice);
  execute_trade(1, 0);
}

TEST_F(ConfigChangeTest, DelistingAllowsOnlyClosesAndThenSettlesAllPositionsAtOnePrice) {
  start_with_dollars({20'000, 20'000, 20'000});
  execute_trade(0, 1);
  execute_request(2, {make_order(1, Side::buy, kMarkPrice, kLots / 2)});
  update_market({.delisting_time_ms = block_.time_ms + 5'000});
  const std::vector<Event> closes = execute_request(
      0, {make_taker(Side::sell, kMarkPrice, 1'000), make_reduce_only(make_taker(Side::sell, kMarkPrice, 1'000))});
  EXPECT_THAT(list_rejections(closes), ElementsAre(RejectReason::market_delisted));
  EXPECT_EQ(count_filled_lots(closes), 1'000);
  set_oracle_price(101'000);
  const Amount equity = get_account(1).equity;

  const std::vector<Event> events = execute_blocks(24);
  EXPECT_EQ(count_filled_lots(events), kLots);
  for (const Fill& fill : select_events<Fill>(events)) EXPECT_EQ(fill.price, Price{101'000});
  EXPECT_THAT(list_cancel_reasons<OrderCancelled>(events), ElementsAre(CancelReason::market_delisted));
  EXPECT_EQ(get_account(1).withdrawable_amount, equity);
  EXPECT_THAT(select_events<MarkPriceUpdated>(set_oracle_price(102'000)), IsEmpty());
  EXPECT_EQ(get_market().status, MarketStatus::delisted);
}

TEST_F(ConfigChangeTest, HigherMarginLiquidatesBeforeTheMarkPriceTakesALargerStep) {
  start_with_dollars({10'100, 100'000});
  execute_trade(0, 1);
  set_oracle_price(94'800);
  ASSERT_EQ(get_account(0).positions.at(0).size, kLots);
  block_.update = {.update_markets = {{.symbol = "M0-PERP", .maintenance_margin_ppm = 100'000}}};
  execute_block();
  const std::vector<Event> events = set_oracle_price(80'000);
  const auto find_first = [&]<typename T>(const T& /*type*/) {
    return std::ranges::find(events, Event{T{}}.index(), &Event::index);
  };
  EXPECT_LT(find_first(AccountLiquidated{}), find_first(MarkPriceUpdated{}));
}

TEST_F(ConfigChangeTest, RemovedOracleLosesItsReportsAndTheOthersKeepTheirs) {
  start_with_dollars({20'000});
  add_oracle_prices({101'000, 100'000, 100'000});
  execute_block();
  const PublicKey new_key = make_key(1ULL << 44U);
  execute_update({.add_oracle_keys = {new_key}, .remove_oracle_keys = {kOracleKeys[1]}});
  add_oracle_prices({101'000, 101'000});
  execute_block();
  EXPECT_EQ(get_market().oracle_price, Price{100'000});
  block_.system_requests.push_back(
      {.signer = new_key, .actions = {UpdateOraclePrices{block_.time_ms, {{{0}, {100'500}}}}}});
  execute_block();
  EXPECT_EQ(get_market().oracle_price, Price{100'500});
}

TEST_F(ConfigChangeTest, DepositNeedsTheThresholdOfEqualApprovalsOfPresentKeys) {
  const std::vector keys{make_key(1ULL << 44U), make_key(1ULL << 45U), make_key(1ULL << 46U)};
  start_with_dollars({1});
  sign_deposit(kBridgeKey, 1);
  execute_update({.add_bridge_keys = keys, .remove_bridge_keys = {kBridgeKey}, .bridge_threshold = 2});
  EXPECT_THAT(sign_deposit(kBridgeKey, 2), IsEmpty());
  EXPECT_THAT(list_rejections(sign_deposit(keys[0], 1)), ElementsAre(RejectReason::duplicate_deposit));
  for (const auto& [key, amount] : {std::pair{keys[0], kDollar}, {keys[0], kDollar}, {keys[1], 9 * kDollar}})
    EXPECT_THAT(sign_deposit(key, 2, amount), ElementsAre(Event{DepositApproved{0, 2, 1}}));
  EXPECT_EQ(select_events<Deposited>(sign_deposit(keys[2], 2)).size(), 1);
  EXPECT_THAT(list_rejections(sign_deposit(keys[1], 2)), ElementsAre(RejectReason::duplicate_deposit));
  block_.system_requests.push_back({.signer = keys[0], .actions = {Deposit{make_key(0), kDollar}}});
  EXPECT_THAT(list_rejections(execute_block()), ElementsAre(RejectReason::unauthorized));
  EXPECT_EQ(get_account(0).collateral, 3 * kDollar);
}

TEST_F(ConfigChangeTest, DepositIdFloorUndoesTheEvictionOfAHighId) {
  config_.limits.max_deposit_ids = 1;
  start_with_dollars({1});
  for (const std::uint64_t id : {UINT64_MAX, 1UL}) sign_deposit(kBridgeKey, id);
  EXPECT_THAT(list_rejections(sign_deposit(kBridgeKey, 6)), ElementsAre(RejectReason::duplicate_deposit));
  execute_update({.deposit_id_floor = 5});
  EXPECT_THAT(list_rejections(sign_deposit(kBridgeKey, 5)), ElementsAre(RejectReason::duplicate_deposit));
  EXPECT_THAT(list_rejections(sign_deposit(kBridgeKey, 6)), IsEmpty());
}

TEST_F(ConfigChangeTest, LargestConfigurationFitsInTheState) {
  config_ = make_default_config(kMaxMarketCount, kBridgeKey, {});
  UpdateExchange update;
  for (MarketConfig& market : config_.markets) market.symbol.resize(kMaxSymbolSize, 'X');
  for (std::size_t index = 0; index < kMaxChangedMarketCount; ++index)
    update.update_markets.push_back({config_.markets[index].symbol, true, 0, 1, 1, 1, 1, 1, 1, 1, 1, Quantity{1}, 1});
  start_with_dollars({});
  EXPECT_EQ(select_events<MarketStatusChanged>(execute_update(update)).size(), kMaxChangedMarketCount);
}

TEST_F(ConfigChangeTest, InvalidUpdateNamesItsCause) {
  const MarketUpdate halt{"M0-PERP", true};
  const std::vector<std::pair<UpdateExchange, std::string>> cases{
      {{}, "sets nothing"},
      {{.add_markets = {{.symbol = "M1-PERP"}}}, "symbol=M1-PERP is repeated"},
      {{.add_markets = {{.symbol = "A\x1b"}}}, "printable ASCII"},
      {{.add_markets = {{.symbol = "A", .price_decimals = 3}}}, "markets[2].quantity_decimals=4"},
      {{.add_markets = std::vector<MarketConfig>(257)}, "at most 256"},
      {{.update_markets = {{"M2-PERP", true}}}, "no market has the symbol M2-PERP"},
      {{.update_markets = {{"M0-PERP"}}}, "M0-PERP sets nothing"},
      {{.update_markets = {halt, halt}}, "twice"},
      {{.update_markets = {{"M0-PERP", {}, UINT64_MAX}}}, "delisting_time_ms="},
      {{.update_markets = {{"M0-PERP", {}, {}, 200'000, 100'001}}}, "exceeds its present initial_margin_ppm=100000"},
      {{.update_markets = {{.symbol = "M0-PERP", .maker_fee_ppm = -401}}}, "maker_fee_ppm=-401"},
      {{.add_oracle_keys = {kOracleKeys[0]}}, "already one of the oracle keys"},
      {{.remove_oracle_keys = kOracleKeys}, "the last oracle key"},
      {{.remove_bridge_keys = {kOracleKeys[0]}}, "not one of the present bridge keys"},
      {{.remove_bridge_keys = {kBridgeKey}}, "bridge.keys.size=0"},
      {{.bridge_threshold = 2}, "bridge.threshold=2 is outside [1, 1]"}};
  for (const auto& [update, message] : cases) {
    const Result<ExchangeConfig> result = apply_update(config_, update);
    ASSERT_FALSE(result) << message;
    EXPECT_THAT(result.error().message, HasSubstr(message));
  }
}

TEST_F(ConfigChangeTest, HaltedMarketWithoutPricesNeedsTheStaleMarginButKeepsItsPositions) {
  SKIP_UNLESS_RULES_VERSION(6);
  config_.max_stale_seconds = 10;
  start_with_dollars({20'000, 20'000});
  set_oracle_price(kMarkPrice);
  execute_trade(0, 1);
  update_market({.is_halted = true});
  exceed_max_oracle_age();
  execute_blocks(80);
  EXPECT_EQ(get_account(0).initial_margin, (10'000 + 250) * kDollar);  // 9 of 3,600 seconds.
}

TEST_F(ConfigChangeTest, ReportsWhileAMarketIsDelistedPutNoOracleIntoCooldown) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_dollars({20'000});
  const auto publish_prices = [&](const std::vector<std::uint32_t>& prices) {
    add_oracle_prices(prices);
    execute_blocks(40);
  };
  publish_prices({kMarkPrice, kMarkPrice, kMarkPrice});
  publish_prices({103'000, 103'000, 103'000});
  update_market({.delisting_time_ms = 1});
  execute_blocks(4);
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(get_market().status, MarketStatus::delisted);
    publish_prices({110'000, 110'000, 110'000});
    publish_prices({103'000, 103'000, 103'000});
    update_market({.delisting_time_ms = 0});
    if (round == 0) update_market({.delisting_time_ms = 1});
    execute_blocks(4);
  }
  ASSERT_EQ(get_market().status, MarketStatus::active);
  publish_prices({80'000});
  EXPECT_EQ(get_market().status, MarketStatus::disputed);
}

TEST_F(ConfigChangeTest, OneKeyOfTheOraclesOrOfAThresholdBridgeAddsBoundedHistory) {
  SKIP_UNLESS_RULES_VERSION(6);
  const PublicKey other_bridge_key = make_key(1ULL << 44U);
  const RequestBody prices{.signer = kOracleKeys[0],
                           .actions = {UpdateOraclePrices{0, std::vector<OraclePrice>(2'500)}}};
  const RequestBody deposits{.signer = kBridgeKey, .actions = std::vector<Action>(256, DepositOnce{make_key(0), 0, 1})};
  const auto count_executed = [&](const RequestBody& request) {
    block_.system_requests.assign(300, request);
    return execute_block().size() / request.actions.size();
  };
  start_with_dollars({1});
  EXPECT_EQ(count_executed(prices), 101);
  EXPECT_EQ(chain_->create_reader()->check_request(prices, 0, 0).refusal, RejectReason::rate_limited);
  EXPECT_EQ(count_executed(prices), 3);
  EXPECT_EQ(count_executed({.signer = kOracleKeys[1], .actions = prices.actions}), 101);
  EXPECT_EQ(count_executed(deposits), 300);
  execute_update({.add_bridge_keys = {other_bridge_key}, .bridge_threshold = 2});
  EXPECT_EQ(count_executed(deposits), 141);
  EXPECT_EQ(count_executed({.signer = other_bridge_key, .actions = deposits.actions}), 141);
}

TEST_F(ConfigChangeTest, FirstPriceNeedsCloseReportsOrThoseOfAllOracles) {
  SKIP_UNLESS_RULES_VERSION(6);
  config_.is_initial_price_tradable = false;
  start_with_dollars({1});
  add_oracle_prices({110'000, 100'000});
  add_oracle_prices({100'400, 100'000}, 1);
  execute_block();
  EXPECT_EQ(get_market(0).status, MarketStatus::stale);
  EXPECT_EQ(get_market(1).oracle_price, Price{100'200});
  add_oracle_prices({110'000, 100'000, 101'000});
  execute_block();
  EXPECT_EQ(get_market(0).oracle_price, Price{101'000});
}

TEST_F(ConfigChangeTest, PriceThatOnlyRemovedOraclesSupportIsStaleAtOnce) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_dollars({1});
  add_oracle_prices({kMarkPrice, kMarkPrice});
  add_oracle_prices({kMarkPrice, kMarkPrice, kMarkPrice}, 1);
  execute_update({.add_oracle_keys = {make_key(1ULL << 44U)}, .remove_oracle_keys = {kOracleKeys[0]}});
  EXPECT_EQ(get_market(0).status, MarketStatus::stale);
  EXPECT_EQ(get_market(1).status, MarketStatus::active);
}

}  // namespace
}  // namespace furrow::exchange
