#include "exchange/positions.h"
#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using FullTableTest = DefaultRulesTest;

// A post-only entry cancels makers between the check of the limits and the insertion of its exits.
TEST_F(FullTableTest, StopLimitThatABracketCancelsLeavesTheSlotsOfBothExits) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const std::uint32_t max_orders : {2U, 3U}) {
    SCOPED_TRACE(fmt::format("max_orders={}", max_orders));
    config_.limits.max_orders = max_orders;
    start_with_dollars({100'000, 100'000});
    execute_trade(0, 1);
    execute_request(0, {AddTradeKey{make_key(100)}, SetTradeKeyLossLimit{0}});
    add_request(100, {PlaceTriggerOrder{{0}, Side::sell, TriggerKind::stop_loss, {99'900}, {2}, {}, Price{96'000}}});
    block_.requests.back().owner = make_key(0);
    execute_block();
    set_oracle_price(99'900);

    const std::vector<ExitOrder> exits{{TriggerKind::stop_loss, {90'000}, {2}},
                                       {TriggerKind::take_profit, {110'000}, {3}}};
    const std::vector<Event> events = execute_request(
        1, {PlaceBracketOrder{{0}, Side::buy, TimeInForce::post_only, {96'000}, {kLots}, {1}, 0, exits}});
    EXPECT_THAT(list_cancel_reasons<OrderCancelled>(events), ElementsAre(CancelReason::trade_key_loss_limit));
    EXPECT_EQ(get_account(1).trigger_orders.size(), 2);
    EXPECT_EQ(get_account(0).trigger_orders.size(), max_orders - 2);
  }
}

// The last bid takes a reserved slot of a cancelled reduce-only order.
TEST_F(FullTableTest, OrderInAReservedSlotCanOpenAPosition) {
  constexpr std::uint32_t kLastBidder = 130;
  constexpr std::uint64_t kBidLots = 1'000;
  config_.limits.max_orders = 128;
  config_.limits.max_positions = 3;
  config_.limits.max_bulk_cancels_per_second = 8;  // One block applies the two schedules, and removes no order.
  start_with_dollars(std::vector<Amount>(kLastBidder + 2, 100'000));
  execute_trade(0, 1);
  const PlaceOrder bid = make_order(1, Side::buy, kMarkPrice, kBidLots);
  for (std::uint32_t account = 2; account < kLastBidder; ++account) add_request(account, {bid});
  const ScheduleCancelAll schedule{block_.time_ms + 1};
  add_request(0, {make_reduce_only(make_order(1, Side::sell, 101'000, kLots)), schedule});
  add_request(1, {make_reduce_only(make_order(1, Side::buy, 99'000, kLots)), schedule});
  ASSERT_THAT(list_rejections(execute_block()), IsEmpty());

  add_request(kLastBidder, {bid});
  add_request(kLastBidder + 1, {make_taker(Side::sell, kMarkPrice)});
  EXPECT_EQ(count_filled_lots(execute_block()), 129 * kBidLots);
}

TEST_F(FullTableTest, PositionLimitLeavesASlotForEachOrder) {
  EXPECT_EQ(get_position_limit({.max_orders = 1'000}), kMaxLimit);
  EXPECT_EQ(get_position_limit({}), 24'609'375);
}

}  // namespace
}  // namespace furrow::exchange
