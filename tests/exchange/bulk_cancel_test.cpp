#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

enum class BulkCancelKind : std::uint8_t { all, in_market, schedule };

// An action removes at most 24 orders and the timed cancels none, so most cancelled orders stay in the book.
class BulkCancelTest : public DefaultRulesTest, public testing::WithParamInterface<BulkCancelKind> {
 protected:
  static constexpr std::uint32_t kBidCount = 100;

  BulkCancelTest() {
    config_.limits.max_matches_per_order = 1;
    config_.limits.max_bulk_cancels_per_second = 1;
    block_interval_ms_ = 0;
  }

  [[nodiscard]] static std::vector<Action> make_bids(std::uint64_t first_id, std::uint32_t count = kBidCount,
                                                     std::uint16_t market = 0) {
    std::vector<Action> actions;
    actions.reserve(count);
    for (std::uint64_t id = first_id; id < first_id + count; ++id)
      actions.emplace_back(set_market(market, make_order(id, Side::buy, 99'000, 200)));
    return actions;
  }
  void start_with_bids(Amount dollars = 10'000) {
    start_with_dollars({dollars, 10'000});
    place_orders(make_bids(0));
  }
  void place_orders(std::vector<Action> actions, std::uint32_t account = 0) {
    EXPECT_THAT(list_rejections(execute_request(account, std::move(actions))), IsEmpty());
  }
  // Cancels the orders of account 0, which are all in market 0, and executes `actions` right afterwards.
  std::vector<Event> execute_after_cancel(std::vector<Action> actions) {
    if (GetParam() == BulkCancelKind::schedule) {
      execute_request(0, {ScheduleCancelAll{block_.time_ms + 1}});
      ++block_.time_ms;
    } else {
      actions.insert(actions.begin(), GetParam() == BulkCancelKind::all ? Action{CancelAll{}} : CancelAllInMarket{{0}});
    }
    return execute_request(0, std::move(actions));
  }
  [[nodiscard]] bool is_in_book(std::uint64_t client_order_id) const {
    return chain_->create_reader()->find_client_order({0}, {client_order_id}).has_value();
  }
  void remove_cancelled_orders() {
    block_interval_ms_ = 1;
    for (std::uint32_t count = 0; count < 3 * kBidCount; ++count) execute_block();
  }
};

INSTANTIATE_TEST_SUITE_P(EachKind, BulkCancelTest,
                         testing::Values(BulkCancelKind::all, BulkCancelKind::in_market, BulkCancelKind::schedule));

TEST_P(BulkCancelTest, RequoteWithTheSameIdsLeavesExactlyTheNewOrdersAcrossASnapshot) {
  start_with_bids();
  const OrderId last_old_id = get_totals().last_order_id;
  EXPECT_THAT(list_rejections(execute_after_cancel(make_bids(90, 20))), IsEmpty());
  ASSERT_GT(get_account(0).open_order_count, 60);
  chain_ = chain_->restore_snapshot(2);
  EXPECT_THAT(list_rejections(execute_request(0, {ReplaceOrder{{89}, {98'000}, {200}}, make_bids(90, 1)[0],
                                                  ReplaceOrder{{90}, {98'000}, {200}}, ScheduleCancelAll{}})),
              ElementsAre(RejectReason::unknown_order, RejectReason::duplicate_client_order_id));
  remove_cancelled_orders();
  EXPECT_THAT(chain_->create_reader()->list_open_orders({0}, {}, kBidCount).orders,
              testing::AllOf(testing::SizeIs(20),
                             testing::Each(testing::Field(&OrderInfo::order_id, testing::Gt(last_old_id)))));
}

TEST_P(BulkCancelTest, OnlyTheNewOrderFills) {
  start_with_bids();
  execute_after_cancel({make_order(kBidCount, Side::buy, 98'000, 200)});
  for (int count = 0; count < 10; ++count) add_request(1, {make_taker(Side::sell, 98'000, 200)});
  EXPECT_THAT(select_events<Fill>(execute_block()), ElementsAre(testing::Field(&Fill::price, Price{98'000})));
}

// Each taker crosses more cancelled orders than its work covers, before and between its makers.
TEST_P(BulkCancelTest, TakerSkipsAnyNumberOfCancelledOrders) {
  for (const auto kind : {TimeInForce::immediate_or_cancel, TimeInForce::fill_or_kill, TimeInForce::good_till_cancel}) {
    config_.limits.max_matches_per_order = 2;
    start_with_dollars({10'000, 10'000, 10'000});
    for (const std::uint64_t index : {0, 1}) {
      place_orders(make_bids(index * kBidCount));
      place_orders(make_bids(index, 1), 1);
    }
    execute_after_cancel({});
    ASSERT_TRUE(is_in_book(50));
    EXPECT_EQ(count_filled_lots(execute_request(2, {make_order(0, Side::sell, 99'000, 400, kind)})), 400);
  }
}

TEST_P(BulkCancelTest, SkippedOrdersStayInAnUncrossedBookUntilTheirRemovalAcrossASnapshot) {
  start_with_bids();
  execute_after_cancel({make_order(kBidCount, Side::buy, 98'000, 200)});
  EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::sell, 98'000, 200)})), 200);
  place_orders(make_bids(0, 1), 1);
  chain_ = chain_->restore_snapshot(2);
  EXPECT_THAT(chain_->create_reader()->find_book({0}, 5)->bids,
              ElementsAre(testing::Field(&BookLevel::order_count, get_totals().resting_order_count)));
  execute_request(1, {CancelOrder{{0}}});
  const PlaceOrder ask = make_order(0, Side::sell, 99'000, 200, TimeInForce::post_only);
  const std::vector<Event> events = execute_request(1, {ask});
  EXPECT_THAT(list_rejections(events), ElementsAre(RejectReason::post_only_would_cross));
  EXPECT_THAT(select_events<OrderCancelled>(events), testing::SizeIs(24));
  remove_cancelled_orders();
  place_orders({ask}, 1);
  EXPECT_EQ(get_totals().resting_order_count, 1);
}

TEST_P(BulkCancelTest, CancelledOrdersHoldNeitherMarginNorCapital) {
  start_with_bids();
  EXPECT_THAT(list_rejections(execute_after_cancel({Withdraw{10'000 * kDollar}})), IsEmpty());
  ASSERT_TRUE(is_in_book(kBidCount - 1));
  EXPECT_EQ(get_account(0).order_margin, 0);
  remove_cancelled_orders();
  EXPECT_EQ(get_account(0).order_margin, 0);
}

TEST_P(BulkCancelTest, FillOrKillOrderUsesTheMarginOfACancelledOrder) {
  for (const std::uint64_t id : {500, 501}) {
    start_with_bids();
    place_orders({make_order(500, Side::buy, 99'900, 800'000)});
    place_orders({make_order(1, Side::sell, kMarkPrice, 600'000)}, 1);
    const PlaceOrder order = make_order(id, Side::buy, kMarkPrice, 600'000, TimeInForce::fill_or_kill);
    EXPECT_EQ(count_filled_lots(execute_after_cancel({order})), 600'000);
  }
}

TEST_P(BulkCancelTest, CancelledOrdersDoNotLimitALaterReduceOnlyOrder) {
  start_with_bids();
  execute_trade(0, 1, 6'400);
  for (std::uint64_t id = 500; id < 532; ++id)
    place_orders({make_reduce_only(make_order(id, Side::sell, 100'200, 200))});
  const auto events = execute_after_cancel({make_reduce_only(make_order(600, Side::sell, 100'100, 6'400))});
  ASSERT_TRUE(is_in_book(500));
  EXPECT_THAT(select_events<OrderPlaced>(events),
              ElementsAre(testing::Field(&OrderPlaced::resting_quantity, Quantity{6'400})));
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::buy, 100'100, 3'200)})), 3'200);
}

TEST_P(BulkCancelTest, RequotesWorkAtEachOrderLimit) {
  config_.limits.max_orders = config_.limits.max_orders_per_account = kBidCount;
  config_.resource_prices.equity_per_order_micros = 100 * kDollar;
  start_with_bids();
  for (std::uint64_t first_id = 1'000; first_id < 5'000; first_id += 1'000) {
    EXPECT_THAT(list_rejections(execute_after_cancel(make_bids(first_id, kBidCount + 1))),
                ElementsAre(RejectReason::account_order_limit));
  }
}

TEST_P(BulkCancelTest, RepeatedRequotesGainNoOrdersInTheBook) {
  start_with_bids();
  for (std::uint64_t first_id = 1'000; first_id < 5'000; first_id += 1'000) {
    EXPECT_THAT(list_rejections(execute_after_cancel(make_bids(first_id))), IsEmpty());
    EXPECT_EQ(get_account(0).open_order_count, kBidCount);
  }
}

TEST_P(BulkCancelTest, OtherAccountsUseTheSlotsOfCancelledOrdersInAFullTable) {
  config_.limits.max_orders = kBidCount;
  start_with_bids();
  execute_after_cancel({});
  EXPECT_THAT(list_rejections(execute_request(1, make_bids(0, kBidCount + 1))),
              ElementsAre(RejectReason::exchange_order_limit));
  EXPECT_EQ(get_account(0).open_order_count, 0);
}

// The cancel reaches none of the newest 40 bids, so it must leave the post-only order the work to remove them.
TEST_P(BulkCancelTest, PostOnlyOrderRestsAtThePriceOfCancelledOrders) {
  config_.limits.max_matches_per_order = 5;
  start_with_bids();
  for (std::uint64_t id = 500; id < 540; ++id) place_orders({make_order(id, Side::buy, 99'900, 200)});
  EXPECT_THAT(list_rejections(execute_after_cancel({make_order(600, Side::sell, 99'900, 200, TimeInForce::post_only)})),
              IsEmpty());
  EXPECT_TRUE(is_in_book(kBidCount - 1));
}

TEST_F(BulkCancelTest, OverlappingWatermarksCancelExactlyTheEarlierOrdersOfTheirScopes) {
  start_with_bids();
  execute_request(0, {CancelAll{}});
  place_orders(make_bids(1'000, 30, 1));
  place_orders(make_bids(2'000, 1));
  const auto events = execute_request(0, {CancelAllInMarket{{1}}});
  EXPECT_EQ(select_events<CancelAllInMarketAccepted>(events).at(0).remaining_order_count, 6);
  place_orders(make_bids(2'001, 1, 1));
  const Amount order_margin = get_account(0).order_margin;
  remove_cancelled_orders();
  EXPECT_EQ(get_account(0).open_order_count, 2);
  EXPECT_TRUE(is_in_book(2'000) && is_in_book(2'001));
  EXPECT_EQ(get_account(0).order_margin, order_margin);
}

// The block's budget reaches only the schedule of account 0.
TEST_F(BulkCancelTest, DueScheduleCannotBeMovedAndCancelsNoLaterOrder) {
  start_with_dollars({10'000, 10'000});
  place_orders(make_bids(0, 2), 1);
  for (const std::uint32_t account : {0, 1}) execute_request(account, {ScheduleCancelAll{block_.time_ms + 1}});
  ++block_.time_ms;
  place_orders({ScheduleCancelAll{block_.time_ms + 60'000}, make_order(5, Side::buy, 98'000, 200)}, 1);
  EXPECT_THAT(select_events<Fill>(execute_request(0, {make_taker(Side::sell, 98'000, 200)})),
              ElementsAre(testing::Field(&Fill::price, Price{98'000})));
}

TEST_P(BulkCancelTest, BlockDetachesALimitedNumberAndLaterBlocksContinue) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const auto kind : {TimeInForce::immediate_or_cancel, TimeInForce::fill_or_kill}) {
    start_with_dollars({10'000, 10'000, 10'000});
    place_orders(make_bids(0));
    place_orders(make_bids(0, 1), 1);
    execute_after_cancel({});
    // 76 to 100 are ahead of the live bid, and a block detaches 10 + 20.
    std::uint32_t block_count = 0;
    for (std::uint64_t lots = 0; lots == 0 && block_count < 10; ++block_count) {
      block_.detach_pool_count = 20;
      add_request(2, {make_order(0, Side::sell, 99'000, 200, kind), make_order(1, Side::sell, 99'000, 200, kind)});
      lots = count_filled_lots(execute_block());
    }
    EXPECT_EQ(block_count, GetParam() == BulkCancelKind::schedule ? 4 : 3);
  }
}

TEST_F(BulkCancelTest, CancelledOrdersOfOneMarketDoNotStopTheTakersOfAnother) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_dollars({10'000, 10'000, 10'000});
  place_orders(make_bids(0));
  place_orders(make_bids(kBidCount, 10, 1));
  place_orders(make_bids(0, 1, 1), 1);
  place_orders({CancelAll{}});
  block_.detach_pool_count = 20;
  const PlaceOrder sale = make_taker(Side::sell, 99'000, 200);
  const std::vector<Event> events = execute_request(2, {sale, set_market(1, sale)});
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(events), ElementsAre(CancelReason::match_limit));
  EXPECT_EQ(count_filled_lots(events), 200);
}

}  // namespace
}  // namespace furrow::exchange
