#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Amount kLargeDeposit = 1'000'000'000;

class OrderTest : public ExchangeTest {
 protected:
  void SetUp() override { start_chain({kLargeDeposit, kLargeDeposit, kLargeDeposit}); }

  // Account 2 buys; returns the client order id and quantity of each maker.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> buy_lots(std::uint64_t quantity) {
    std::vector<std::pair<std::uint64_t, std::uint64_t>> makers;
    const PlaceOrder order = make_order(1, Side::buy, 1'100, quantity, TimeInForce::immediate_or_cancel);
    for (const Fill& fill : select_events<Fill>(execute_request(2, {order}))) {
      makers.emplace_back(fill.maker.client_order_id.value, fill.quantity.value);
    }
    return makers;
  }
};

TEST_F(OrderTest, MatchesByPriceThenTime) {
  add_request(0, {make_order(1, Side::sell, 1'002, 5), make_order(2, Side::sell, 1'001, 5)});
  add_request(1, {make_order(3, Side::sell, 1'001, 5), make_order(4, Side::sell, 1'101, 5)});
  EXPECT_THAT(buy_lots(100), ElementsAre(std::pair{2, 5}, std::pair{3, 5}, std::pair{1, 5}));
  EXPECT_EQ(get_totals().resting_order_count, 1);
}

TEST_F(OrderTest, ReplaceThatRacesFillCannotOverfill) {
  add_request(0, {make_order(1, Side::sell, 1'000, 1'000)});
  EXPECT_THAT(buy_lots(165), ElementsAre(std::pair{1, 165}));
  add_request(0, {ReplaceOrder{{1}, {1'001}, {1'000}}});
  EXPECT_THAT(buy_lots(5'000), ElementsAre(std::pair{1, 835}));
  EXPECT_THAT(list_rejections(execute_request(0, {ReplaceOrder{{1}, {1'002}, {1'000}}})),
              ElementsAre(RejectReason::unknown_order));
  EXPECT_EQ(get_account(0).positions.at(0).size, -1'000);
}

TEST_F(OrderTest, ReplaceKeepsPriorityOnlyWhenItReducesQuantity) {
  add_request(
      0, {make_order(1, Side::sell, 1'000, 5), make_order(2, Side::sell, 1'000, 5), make_order(3, Side::sell, 1'000, 5),
          ReplaceOrder{{1}, {1'000}, {6}}, ReplaceOrder{{2}, {1'000}, {4}}});
  EXPECT_THAT(buy_lots(100), ElementsAre(std::pair{2, 4}, std::pair{3, 5}, std::pair{1, 6}));
}

TEST_F(OrderTest, CancelWithoutAnOpenOrderIsRejectedAndStopsNoLaterOne) {
  EXPECT_THAT(list_rejections(execute_request(0, {CancelOrder{{7}}})), ElementsAre(RejectReason::unknown_order));
  EXPECT_THAT(list_rejections(execute_request(0, {make_order(7, Side::sell, 1'000, 5)})), IsEmpty());
}

TEST_F(OrderTest, FillOrKillChangesNothingUnlessItFillsCompletely) {
  add_request(0, {make_order(1, Side::sell, 1'000, 5)});
  add_request(1, {make_order(2, Side::sell, 1'000, 5), make_order(3, Side::buy, 1'000, 6, TimeInForce::fill_or_kill)});
  EXPECT_THAT(list_rejections(execute_block()), ElementsAre(RejectReason::fill_or_kill_unfilled));
  EXPECT_THAT(select_events<Fill>(execute_request(2, {make_order(4, Side::buy, 1'000, 10, TimeInForce::fill_or_kill)})),
              SizeIs(2));
}

TEST_F(OrderTest, TimedCancelAllStopsEveryFillAfterOutageEvenBeyondBlockBudget) {
  config_.limits.max_bulk_cancels_per_second = 8;
  config_.limits.max_matches_per_order = 1;
  SetUp();
  for (std::uint64_t id = 1; id <= 20; ++id) add_request(0, {make_order(id, Side::sell, 1'000, 5)});
  execute_request(0, {ScheduleCancelAll{block_.time_ms + 5'000}});
  block_.time_ms += 30'000;
  EXPECT_THAT(buy_lots(100), IsEmpty());
  EXPECT_EQ(get_account(0).open_order_count, 20 - 1);
  EXPECT_THAT(list_rejections(execute_request(0, {make_order(9, Side::sell, 1'000, 5)})), IsEmpty());
  for (int count = 0; count < 8; ++count) execute_block();
  EXPECT_EQ(get_account(0).open_order_count, 1);
}

TEST_F(OrderTest, RejectedScheduleRejectsOnlyTheLaterOrdersThatCouldRest) {
  const auto events = execute_request(
      0, {make_order(1, Side::sell, 1'000, 5), ScheduleCancelAll{block_.time_ms}, make_order(2, Side::sell, 1'000, 5),
          ReplaceOrder{{1}, {1'001}, {5}}, make_order(3, Side::sell, 1'000, 5, TimeInForce::immediate_or_cancel),
          ScheduleCancelAll{block_.time_ms + 1'000}, make_order(4, Side::sell, 1'000, 5)});
  EXPECT_EQ(list_rejections(events), std::vector(3, RejectReason::invalid_time));
  EXPECT_THAT(buy_lots(100), ElementsAre(std::pair{1, 5}, std::pair{4, 5}));
}

TEST_F(OrderTest, AccountWithUnfinishedCancelAllStillTakes) {
  config_.limits.max_bulk_cancels_per_second = 1;
  config_.limits.max_matches_per_order = 1;
  SetUp();
  for (std::uint64_t id = 2; id <= 30; ++id) add_request(2, {make_order(id, Side::buy, 999, 5)});
  add_request(2, {CancelAll{}});
  add_request(0, {make_order(1, Side::sell, 1'000, 5)});
  EXPECT_THAT(buy_lots(5), SizeIs(1));
  EXPECT_GT(get_account(2).open_order_count, 0);
}

TEST_F(OrderTest, TradeKeyTradesButCannotWithdrawAndStopsWhenRevoked) {
  const PublicKey trade_key = make_key(100);
  const RequestBody request{.signer = trade_key, .owner = make_key(0), .actions = {CancelAll{}, Withdraw{1}}};
  add_request(0, {AddTradeKey{trade_key}});
  block_.requests.push_back(request);
  EXPECT_THAT(list_rejections(execute_block()), ElementsAre(RejectReason::unauthorized));
  execute_request(0, {RevokeTradeKey{trade_key}});
  const AccountSequence sequence = get_account(0).last_sequence;
  block_.requests.push_back(request);
  EXPECT_THAT(execute_block(), IsEmpty());
  EXPECT_EQ(get_account(0).last_sequence, sequence);
}

TEST_F(OrderTest, PendingEventsShowNoSequenceNumbers) {
  add_request(0, {make_order(1, Side::sell, 1'000, 5), ReplaceOrder{{1}, {1'001}, {5}}});
  std::vector<Event> events = execute_request(1, {make_order(2, Side::buy, 1'001, 5)});
  for (Event& event : events) {
    clear_sequence_numbers(event);
    for_each_account(event, [](AccountId, AccountSequence sequence) { EXPECT_EQ(sequence.value, 0); });
  }
  const Fill fill = select_events<Fill>(events).at(0);
  const OrderReplaced replaced = select_events<OrderReplaced>(events).at(0);
  EXPECT_THAT((std::array{fill.trade_id.value, fill.maker.order_id.value, fill.taker.order_id.value,
                          replaced.order_id.value, replaced.old_order_id.value}),
              testing::Each(0));
  EXPECT_EQ(fill.maker.client_order_id.value, 1);
}

TEST_F(OrderTest, QueriesOfUnknownIdsFindNothing) {
  const auto reader = chain_->create_reader();
  EXPECT_FALSE(reader->find_account({UINT32_MAX}));
  EXPECT_FALSE(reader->find_account_id(make_key(100)));
  EXPECT_FALSE(reader->find_order({0}));
  EXPECT_FALSE(reader->find_client_order({UINT32_MAX}, {UINT64_MAX}));
  EXPECT_FALSE(reader->find_book({1}, 10));
  EXPECT_EQ(reader->list_open_orders({UINT32_MAX}, {}, 10), OrderPage{});
}

TEST(ExchangeConfigTest, ErrorNamesInvalidParameter) {
  ExchangeConfig config = make_default_config(2, kBridgeKey, kOracleKeys);
  EXPECT_FALSE(validate_config(config));
  config.limits.max_orders = 0;
  EXPECT_THAT(validate_config(config).value().message, testing::HasSubstr("limits.max_orders=0"));
  config.markets[1].maintenance_margin_ppm = 200'000;
  EXPECT_EQ(validate_config(config).value().message, "markets[1].maintenance_margin_ppm=200000 is outside [1, 100000]");
}

TEST(ExchangeConfigTest, LargestLimitsFitInStore) {
  ExchangeConfig config = make_default_config(kMaxMarketCount, kBridgeKey, kOracleKeys);
  for_each_member(config.limits, [](const char*, std::uint32_t& limit) { limit = kMaxLimit; });
  ASSERT_FALSE(validate_config(config));
  EXPECT_THAT(Chain(config, 1).execute_block({{1}, 1}), IsEmpty());
}

}  // namespace
}  // namespace furrow::exchange
