#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::size_t kOverdraftCount = 64;

class ResourceTest : public DefaultRulesTest {
 protected:
  ResourceTest() { config_.resource_prices.min_notional_micros = 0; }

  // Adds `count` asks at kMarkPrice, with client order ids from `first_id`.
  void add_asks(std::uint32_t account, std::uint64_t count, std::uint64_t lots, std::uint16_t market = 0,
                std::uint64_t first_id = 1) {
    for (std::uint64_t index = 0; index < count; ++index) {
      add_request(account, {set_market(market, make_order(first_id + index, Side::sell, kMarkPrice, lots))});
    }
  }

  // Returns how many of `count` requests that have no effect are executed.
  std::size_t send_flood(std::uint32_t account, std::size_t count, const Action& action = CancelOrderById{}) {
    for (std::size_t index = 0; index < count; ++index) add_request(account, {action});
    return list_rejections(execute_block()).size();
  }

  [[nodiscard]] RequestAdmission check_request(const RequestBody& request, std::uint32_t pending_cost = 0) const {
    return chain_->create_reader()->check_request(request, block_.time_ms, pending_cost);
  }
};

TEST_F(ResourceTest, TransferThatCreatesAccountPaysEntryFee) {
  start_with_dollars({8});
  for (std::uint64_t number = 1; number <= 20; ++number) add_request(0, {Transfer{make_key(number), 1}});
  EXPECT_THAT(select_events<EntryFeePaid>(execute_block()), SizeIs(7));
  EXPECT_EQ(get_totals().account_count, 8);
  EXPECT_EQ(get_totals().insurance_fund, 7 * kDollar);
  EXPECT_THAT(select_events<Transferred>(execute_request(0, {Transfer{make_key(1), 1}})), SizeIs(1));
}

TEST_F(ResourceTest, DepositsAndTradeKeysPayEntryFeeBeyondFirstQuarterOfTheirTables) {
  config_.limits.max_accounts = 8;
  start_with_dollars({10, 10, 10});
  EXPECT_EQ(get_account(1).collateral, 10 * kDollar);
  EXPECT_EQ(get_account(2).collateral, 9 * kDollar);
  block_.system_requests.push_back({.signer = kBridgeKey, .actions = {Deposit{make_key(3), kDollar - 1}}});
  add_request(0, {AddTradeKey{make_key(100)}, AddTradeKey{make_key(101)}, AddTradeKey{make_key(102)}});
  EXPECT_THAT(list_rejections(execute_block()), ElementsAre(RejectReason::deposit_below_entry_fee));
  EXPECT_EQ(get_account(0).collateral, 9 * kDollar);
}

TEST_F(ResourceTest, DepositIdIsCreditedOnceEvenAfterSnapshotAndEviction) {
  config_.limits.max_deposit_ids = 2;
  start_with_dollars({});
  const auto deposit_dollar = [&](std::uint64_t id) {
    block_.system_requests.push_back({.signer = kBridgeKey, .actions = {DepositOnce{make_key(0), kDollar, id}}});
    return list_rejections(execute_block());
  };
  for (const std::uint64_t id : {1, 0, 3, 2}) EXPECT_THAT(deposit_dollar(id), IsEmpty());
  chain_ = chain_->restore_snapshot(2);
  for (const std::uint64_t id : {0, 1, 2, 3})
    EXPECT_THAT(deposit_dollar(id), ElementsAre(RejectReason::duplicate_deposit));
  EXPECT_EQ(get_account(0).collateral, 4 * kDollar);
}

TEST_F(ResourceTest, RegisteringAnotherPersonsKeyAffectsNeitherQueriesNorItsOwner) {
  const PublicKey key = make_key(100);
  start_with_dollars({10, 10});
  add_request(0, {AddTradeKey{key}});
  add_request(1, {AddTradeKey{key}});
  EXPECT_THAT(list_rejections(execute_request(0, {RevokeTradeKey{key}})), IsEmpty());
  EXPECT_FALSE(chain_->create_reader()->find_account_id(key));
  EXPECT_EQ(check_request({.signer = key, .actions = {CancelAll{}}}).refusal, RejectReason::unknown_account);
  EXPECT_EQ(check_request({.signer = key, .owner = make_key(0), .actions = {CancelAll{}}}).refusal,
            RejectReason::unauthorized);
  EXPECT_EQ(check_request({.signer = key, .owner = make_key(1), .actions = {CancelAll{}}}).account, AccountId{1});
}

// The gateway ranks cancels by `is_free`.
TEST_F(ResourceTest, OnlyACancelOfTheSendersOwnOpenOrderIsFree) {
  start_with_dollars({1'000, 1'000});
  add_asks(0, 1, 1);
  const OrderId order_id = select_events<OrderPlaced>(execute_block()).at(0).order_id;
  const auto is_free = [&](std::uint32_t account, const Action& action) {
    return check_request({.signer = make_key(account), .actions = {action}}).is_free;
  };
  for (const Action& cancel : std::vector<Action>{CancelOrder{{1}}, CancelOrderById{order_id}, CancelAll{}}) {
    EXPECT_TRUE(is_free(0, cancel)) << cancel.index();
    EXPECT_FALSE(is_free(1, cancel)) << cancel.index();
  }
  EXPECT_FALSE(is_free(0, CancelOrder{{2}}));
}

TEST_F(ResourceTest, RejectedFillOrKillOrdersUseOnlyTheirSendersAllowance) {
  start_with_dollars({1'000'000, 1'000'000, 5'000, 5'000});
  add_asks(0, 10, 1'000);
  add_asks(2, 1'000, 200, 1);
  add_request(3, std::vector<Action>(
                     256, set_market(1, make_order(1, Side::buy, kMarkPrice, 200'200, TimeInForce::fill_or_kill))));
  const auto events = execute_request(1, {make_order(1, Side::buy, kMarkPrice, 10'000)});
  EXPECT_EQ(count_filled_lots(events), 10'000);
  // The request costs 256, and each order another 1,000 - 16, of the 4,000 actions that $5,000 saves up.
  EXPECT_EQ(std::ranges::count(list_rejections(events), RejectReason::fill_or_kill_unfilled), 3);
}

TEST_F(ResourceTest, FillOrKillOrderTakesOnlyTheStepsThatItsAllowanceCovers) {
  config_.limits.max_matches_per_order = 2'000;
  start_with_dollars({10'000, 100, 10'000});
  add_asks(0, 2'000, 1);
  const PlaceOrder order = make_order(1, Side::buy, kMarkPrice, 2'000, TimeInForce::fill_or_kill);
  EXPECT_THAT(list_rejections(execute_request(1, {order})), ElementsAre(RejectReason::rate_limited));
  EXPECT_EQ(get_account(1).remaining_allowance, 0);
  EXPECT_EQ(count_filled_lots(execute_request(2, {order})), 2'000);
}

TEST_F(ResourceTest, ReviewVisitsAtMost32ImportedReduceOnlyOrdersAndTheOthersCannotOpenPosition) {
  constexpr std::uint64_t kOrderCount = 100;
  migration::StateRecords records{.net_deposits = 2'000 * kDollar, .last_order_id = {kOrderCount}};
  records.markets.resize(config_.markets.size());
  for (const std::uint32_t account : {0, 1}) {
    records.accounts.push_back({make_key(account), 1'000 * kDollar});
    records.positions.push_back({{account}, {0}, account == 0 ? 1 : -1, kMarkPrice});
  }
  for (std::uint64_t id = 1; id <= kOrderCount; ++id) {
    migration::OrderRecord& order = records.orders.emplace_back(migration::OrderRecord{
        .side = Side::sell, .price = {kMarkPrice + 1}, .resting_quantity = {1}, .is_reduce_only = true});
    order.order_id = {id};
    order.client_order_id = {id};
  }
  chain_ = std::make_unique<Chain>(config_, 1);
  chain_->import_records(records);
  // The invariants that execute_block() checks exclude reduce-only orders beyond a position.
  add_trade(1, 0, 1);
  add_request(1, {make_taker(Side::buy, kMarkPrice + 1, kOrderCount)});
  const auto requests = std::exchange(block_.requests, {});
  EXPECT_THAT(select_events<OrderCancelled>(chain_->execute_block({{1}, 1, {requests[0], requests[1]}})), SizeIs(32));
  const auto events = chain_->execute_block({{2}, 2, {requests[2]}});
  EXPECT_THAT(select_events<OrderCancelled>(events), SizeIs(kOrderCount - 32));
  EXPECT_EQ(count_filled_lots(events), 0);
}

TEST_F(ResourceTest, TakerStopsAtMatchLimit) {
  start_with_dollars({1'000'000, 1'000'000});
  add_asks(0, 1'001, 100);
  const auto events = execute_request(1, {make_order(1, Side::buy, kMarkPrice, kLots)});
  EXPECT_THAT(select_events<Fill>(events), SizeIs(1'000));
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(events), ElementsAre(CancelReason::match_limit));
}

TEST_F(ResourceTest, DepositWithoutIdIsUnauthorizedByDefault) {
  config_.allows_deposit_without_id = ExchangeConfig{}.allows_deposit_without_id;
  start_with_dollars({});
  block_.system_requests.push_back(
      {.signer = kBridgeKey, .actions = {Deposit{make_key(0), kDollar}, DepositOnce{make_key(0), kDollar, 1}}});
  EXPECT_THAT(list_rejections(execute_block()), ElementsAre(RejectReason::unauthorized));
  EXPECT_EQ(get_account(0).collateral, kDollar);
}

TEST_F(ResourceTest, EmptiedAccountAddsNoHistoryOnceItsAllowanceIsSpent) {
  start_with_dollars({1'000});
  execute_request(0, {Withdraw{1'000 * kDollar}});
  // Of the least capacity, which is 256.
  EXPECT_EQ(send_flood(0, 5'000), (block_.rules_version == 5 ? 251 : 256) + kOverdraftCount);
  block_.time_ms += 600'000;
  EXPECT_EQ(send_flood(0, 10), 0);
  EXPECT_EQ(send_flood(0, 10, Deposit{make_key(0), 1}), 0);
  EXPECT_EQ(send_flood(1, 10), 0);
  EXPECT_EQ(check_request({.signer = make_key(0), .actions = {CancelOrder{{1}}}}).refusal, RejectReason::rate_limited);
  EXPECT_FALSE(check_request({.signer = kOracleKeys[0], .actions = {UpdateOraclePrices{}}}).refusal);
}

TEST_F(ResourceTest, NewAccountGetsLargeAllowanceOnlyWithCollateral) {
  block_interval_ms_ = 1;
  start_with_dollars({1, 100, 100});
  execute_request(2, {Transfer{make_key(3), 1}});
  const AccountInfo account = get_account(1);
  EXPECT_EQ(std::tuple(account.remaining_allowance, account.allowance_capacity, account.allowance_per_minute),
            std::tuple(1'060, 1'066, 66));
  EXPECT_EQ(send_flood(0, 5'000, Withdraw{}), 50);
  EXPECT_EQ(send_flood(3, 5'000), 50 + kOverdraftCount);
  EXPECT_EQ(send_flood(1, 5'000, Withdraw{}), 1'060);
}

TEST_F(ResourceTest, LifetimeBeyond20SecondsCostsAllowanceOnlyWhileRequestLogIsCongested) {
  block_interval_ms_ = 1;
  start_with_dollars({100, 100, 100, 100});
  const auto count_executed_requests = [&](std::uint32_t account, UnixTimeMs lifetime_ms, bool is_congested) {
    block_.is_request_log_congested = is_congested;
    block_.requests.assign(
        5'000, {.signer = make_key(account), .expiry_ms = block_.time_ms + lifetime_ms, .actions = {Withdraw{}}});
    return list_rejections(execute_block()).size();
  };
  EXPECT_EQ(count_executed_requests(0, 60'000, false), 1'060);
  EXPECT_EQ(count_executed_requests(1, 20'999, true), 1'060);
  EXPECT_EQ(count_executed_requests(2, 21'000, true), 1'060 / 2);
  EXPECT_EQ(count_executed_requests(3, 60'000, true), 1'060 / 41);
}

TEST_F(ResourceTest, AccountWithoutAllowanceStillCancelsOrdersAndRevokesKeys) {
  block_interval_ms_ = 1;
  start_with_dollars({100});
  add_asks(0, 3, 1);
  add_request(0, {AddTradeKey{make_key(100)}});
  send_flood(0, 5'000);
  EXPECT_THAT(execute_request(0, std::vector<Action>(3, CancelOrder{{1}})), IsEmpty());
  for (const Action& action :
       std::vector<Action>{CancelOrder{{1}}, CancelOrderById{{2}}, CancelAll{}, RevokeTradeKey{make_key(100)}}) {
    EXPECT_FALSE(check_request({.signer = make_key(0), .actions = {action}}).refusal);
    EXPECT_THAT(execute_request(0, {action}), testing::Not(IsEmpty()));
    EXPECT_THAT(execute_request(0, {action}), IsEmpty());
  }
  EXPECT_EQ(get_account(0).open_order_count, 0);
}

TEST_F(ResourceTest, RequestIsSkippedUnlessAllowanceCoversAllItsActions) {
  block_interval_ms_ = 1;
  start_with_dollars({1});
  const RequestBody request{.signer = make_key(0), .actions = std::vector<Action>(51, Withdraw{})};
  EXPECT_EQ(check_request(request).retry_after_ms, 10'000);
  EXPECT_THAT(execute_request(0, request.actions), IsEmpty());
  block_.time_ms += 10'000;
  EXPECT_THAT(execute_request(0, request.actions), SizeIs(51));
}

TEST_F(ResourceTest, HedgedMakerWithNegativeCollateralCancelsItsQuotesAndThenCloses) {
  constexpr std::uint64_t kHedgeLots = 450'000;
  constexpr std::uint64_t kQuoteCount = 2'000;
  start_with_dollars({10'000, 10'000'000});
  execute_trade(0, 1, kHedgeLots, 0);
  execute_trade(1, 0, kHedgeLots, 1);
  add_asks(0, kQuoteCount, 10);
  add_oracle_prices({76'000, 76'000}, 1);
  add_request(
      1, {make_order(1, Side::buy, 76'000, kHedgeLots), set_market(1, make_order(2, Side::sell, 76'000, kHedgeLots))});
  add_request(0, {make_reduce_only(make_taker(Side::sell, 76'000))});
  set_oracle_price(76'000);
  ASSERT_LT(get_account(0).collateral, 0);
  const std::uint32_t allowance = get_account(0).remaining_allowance;
  for (std::uint64_t id = 1; id <= kQuoteCount; ++id) add_request(0, {CancelOrder{{id}}});
  const auto events = execute_request(0, {set_market(1, make_reduce_only(make_taker(Side::buy, 76'000)))});
  EXPECT_THAT(select_events<OrderCancelled>(events), SizeIs(kQuoteCount));
  EXPECT_THAT(get_account(0).positions, IsEmpty());
  EXPECT_GT(get_account(0).remaining_allowance, allowance);
}

TEST_F(ResourceTest, AccountWithPositionAndNoCollateralEarnsAllowanceToClose) {
  start_with_dollars({20, 1'000});
  execute_trade(0, 1, 1'000);
  add_request(0, {Withdraw{get_account(0).collateral}});
  add_request(1, {make_order(1, Side::buy, 130'000, 1'000)});
  ASSERT_THAT(list_rejections(set_oracle_price(130'000)), IsEmpty());
  EXPECT_LT(send_flood(0, 5'000), 5'000);
  block_.time_ms += 10'000;
  EXPECT_EQ(count_filled_lots(execute_request(0, {make_reduce_only(make_taker(Side::sell, 130'000))})), 1'000);
}

TEST_F(ResourceTest, RefusalCountsPendingRequestsAndNamesTimeToWait) {
  block_interval_ms_ = 1;
  start_with_dollars({100});
  const RequestBody request{.signer = make_key(0), .actions = {Withdraw{1}}};
  EXPECT_FALSE(check_request(request, 1'059).refusal);
  EXPECT_EQ(check_request(request, 1'060).refusal, RejectReason::rate_limited);
  send_flood(0, 1'071);
  EXPECT_EQ(check_request(request).retry_after_ms, 1'000);  // One action at 1.1 a second.
  block_.time_ms += 1'000;
  EXPECT_THAT(select_events<Withdrawn>(execute_request(0, request.actions)), SizeIs(1));
}

TEST_F(ResourceTest, TransferredCollateralEarnsNoAllowanceForThePast) {
  start_with_dollars({1'000'000, 1});
  block_.time_ms += 600'000;
  add_request(0, {Transfer{make_key(1), 1'000'000 * kDollar}});
  for (int count = 0; count < 2'000; ++count) add_request(1, {Withdraw{1}});
  EXPECT_THAT(select_events<Withdrawn>(execute_block()), SizeIs(50 + 60));  // What $1 earned.
}

TEST_F(ResourceTest, EquityThatArrivesByTradeAddsNoAllowance) {
  block_interval_ms_ = 1;
  start_with_dollars({20, 1'000});
  execute_request(0, {make_order(1, Side::buy, 90'000, 1'900)});
  const AccountInfo account = get_account(0);
  execute_request(1, {make_taker(Side::sell, 90'000, 1'900)});
  EXPECT_GT(get_account(0).allowance_capacity, account.allowance_capacity);
  EXPECT_EQ(get_account(0).remaining_allowance, account.remaining_allowance);
}

TEST_F(ResourceTest, TenMillionDollarsSustain100000ActionsPerSecond) {
  start_with_dollars({10'000'000});
  block_interval_ms_ = 10;
  // 6 s outlast the saved allowance of 500,000 actions.
  for (int block_count = 0; block_count < 600; ++block_count) {
    for (int count = 0; count < 500; ++count)
      add_request(0, {make_order(1, Side::buy, kMarkPrice, 100), CancelOrder{{1}}});
    ASSERT_THAT(select_events<OrderCancelled>(execute_block()), SizeIs(500));
  }
}

TEST_F(ResourceTest, EachOrderAndPositionNeedsCapital) {
  start_with_dollars({10, 10, 3});
  add_asks(0, 100, 1, 1);
  execute_block();
  EXPECT_EQ(get_account(0).open_order_count, 10);
  EXPECT_THAT(list_rejections(execute_request(0, {Withdraw{1}})), SizeIs(1));

  execute_trade(1, 2, 1);
  const auto events = execute_request(2, {set_market(1, make_taker(Side::buy, kMarkPrice, 1))});
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(events), ElementsAre(CancelReason::insufficient_margin));
  EXPECT_EQ(get_account(2).initial_margin, 2 * kDollar);
  EXPECT_EQ(get_account(2).maintenance_margin, kDollar);
}

TEST_F(ResourceTest, OrdersAreCancelledWhenTheirCapitalIsTradedAway) {
  start_with_dollars({100, 1'000});
  add_asks(0, 90, 1, 1);
  add_request(1, {make_order(1, Side::sell, 110'000, 4'000), make_order(2, Side::buy, 90'000, 4'000)});
  EXPECT_EQ(count_filled_lots(
                execute_request(0, {make_taker(Side::buy, 110'000, 4'000), make_taker(Side::sell, 90'000, 1'500)})),
            5'500);
  execute_block();
  EXPECT_EQ(get_account(0).open_order_count, 0);
}

TEST_F(ResourceTest, LargeCancelAllDelaysNeitherSmallOnesNorOtherAccountsTurns) {
  config_.limits.max_bulk_cancels_per_second = 1'024;
  start_with_dollars({100'000, 100'000, 100'000});
  constexpr std::uint64_t kActionWork = 16'008;
  add_asks(0, kActionWork + 4'000, 1);
  add_asks(1, 1'000, 1);
  add_asks(2, kActionWork + 100, 1);
  for (const std::uint32_t account : {0, 1, 2}) add_request(account, {CancelAll{}});
  execute_block();
  EXPECT_EQ(get_account(1).open_order_count, 0);
  execute_block();
  EXPECT_EQ(get_account(2).open_order_count, 0);
  EXPECT_EQ(get_account(0).open_order_count, 4'000 - 156);
}

TEST_F(ResourceTest, TablesOfTheLargestLimitsFitInTheStore) {
  for_each_member(config_.limits, [](const char* /*name*/, std::uint32_t& limit) { limit = kMaxLimit; });
  config_.markets = make_default_config(kMaxMarketCount, kBridgeKey, kOracleKeys).markets;
  start_with_dollars({1});
  EXPECT_EQ(get_totals().account_count, 1);
}

TEST_F(ResourceTest, CancelAllInMarketLeavesOtherMarketsAndReportsWhatRemains) {
  config_.limits.max_matches_per_order = 1;
  start_with_dollars({1'000});
  add_asks(0, 5, 1, 0);
  add_asks(0, 28, 1, 1, 100);
  const auto events = execute_request(0, {CancelAllInMarket{{1}}, CancelAllInMarket{{1}}, CancelAllInMarket{{2}}});
  const auto outcomes = select_events<CancelAllInMarketAccepted>(events);
  EXPECT_EQ(outcomes.at(0).remaining_order_count, 4);
  EXPECT_EQ(outcomes.at(1).remaining_order_count, 0);
  EXPECT_THAT(list_rejections(events), ElementsAre(RejectReason::unknown_market));
  EXPECT_EQ(get_account(0).open_order_count, 5);
}

}  // namespace
}  // namespace furrow::exchange
