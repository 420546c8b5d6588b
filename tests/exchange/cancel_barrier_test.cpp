#include "exchange_api/session_nonce.h"
#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CancelBarrierTest : public DefaultRulesTest {
 protected:
  [[nodiscard]] static PlaceOrder make_bid(std::uint64_t id, std::uint16_t market = 0) {
    return set_market(market, make_order(id, Side::buy, 99'000, 200));
  }
  // Executes a request of account 0 in a block of its own, and returns its rejections.
  std::vector<RejectReason> execute_in_session(std::uint64_t session_id, std::uint32_t request_number,
                                               std::vector<Action> actions) {
    add_request(0, std::move(actions));
    block_.requests.back().nonce = make_session_nonce((session_id << 32U) + request_number);
    return list_rejections(execute_block());
  }
  bool is_rejected_as_cancelled(std::uint64_t session_id, std::uint32_t request_number, const Action& action) {
    const std::vector<RejectReason> reasons = execute_in_session(session_id, request_number, {action});
    EXPECT_THAT(reasons, testing::Each(RejectReason::already_cancelled));
    return !reasons.empty();
  }
};

TEST_F(CancelBarrierTest, NoArrivalOrderLeavesAnOrderThatPrecedesItsCancel) {
  for (const Action& cancel : std::vector<Action>{CancelAll{}, CancelAllInMarket{{0}}, CancelOrder{{1}}}) {
    const std::vector<Action> actions{make_bid(1), ReplaceOrder{{1}, {98'000}, {300}}, make_bid(1), cancel};
    std::array<std::uint32_t, 4> numbers{0, 1, 2, 3};
    do {
      start_with_dollars({1'000});
      for (const std::uint32_t number : numbers) execute_in_session(1, number, {actions[number]});
      ASSERT_EQ(get_account(0).open_order_count, 0) << testing::PrintToString(numbers);
    } while (std::ranges::next_permutation(numbers).found);
  }
}

TEST_F(CancelBarrierTest, OvertakenTakerDoesNotFill) {
  start_with_dollars({1'000, 1'000});
  execute_request(1, {make_bid(1)});
  execute_in_session(1, 2, {CancelAll{}});
  EXPECT_TRUE(is_rejected_as_cancelled(1, 1, make_taker(Side::sell, 99'000, 200)));
}

TEST_F(CancelBarrierTest, CoversNeitherLaterOrdersNorOtherSessionsNorOtherScopes) {
  start_with_dollars({1'000});
  EXPECT_THAT(execute_in_session(1, 5, {CancelAll{}, make_bid(1)}), IsEmpty());
  EXPECT_FALSE(is_rejected_as_cancelled(1, 6, make_bid(2)));
  EXPECT_FALSE(is_rejected_as_cancelled(2, 1, make_bid(3)));
  EXPECT_THAT(list_rejections(execute_request(0, {make_bid(4)})), IsEmpty());
  execute_in_session(1, 20, {CancelAllInMarket{{1}}, CancelOrderById{{1}}});
  EXPECT_FALSE(is_rejected_as_cancelled(1, 10, make_bid(5)));
  EXPECT_TRUE(is_rejected_as_cancelled(1, 11, make_bid(6, 1)));
  EXPECT_TRUE(is_rejected_as_cancelled(1, 12, make_bid(1)));
}

TEST_F(CancelBarrierTest, OvertakenReplaceLeavesLaterOrderWithTheSameIdUnchanged) {
  start_with_dollars({1'000});
  execute_in_session(1, 2, {CancelAll{}, make_bid(1)});
  EXPECT_TRUE(is_rejected_as_cancelled(1, 1, ReplaceOrder{{1}, {98'000}, {300}}));
}

TEST_F(CancelBarrierTest, BarrierSurvivesManyLaterCancelsAndASnapshotUntilItsLifetimeEnds) {
  start_with_dollars({1'000});
  block_interval_ms_ = 1;
  execute_in_session(1, 5, {CancelAllInMarket{{0}}});
  for (std::uint32_t number = 10; number < 50; ++number) execute_in_session(1, number, {CancelOrder{{number}}});
  chain_ = chain_->restore_snapshot(2);
  block_.time_ms += block_.barrier_lifetime_ms - 1;
  EXPECT_TRUE(is_rejected_as_cancelled(1, 4, make_bid(1)));
  block_.time_ms += 1'000;
  EXPECT_FALSE(is_rejected_as_cancelled(1, 4, make_bid(1)));
}

TEST_F(CancelBarrierTest, CancelIsFinalWhenTheSessionTableIsFull) {
  config_.limits.max_orders = 1;
  start_with_dollars({1'000});
  block_interval_ms_ = 1;
  for (std::uint64_t session_id = 0; session_id < 5; ++session_id) {
    EXPECT_THAT(execute_in_session(session_id, 2, {CancelAll{}}), IsEmpty());
    EXPECT_TRUE(is_rejected_as_cancelled(session_id, 1, make_bid(1)));
  }
  EXPECT_FALSE(is_rejected_as_cancelled(0, 3, make_taker(Side::buy, kMarkPrice, 200)));
  block_.time_ms += block_.barrier_lifetime_ms + 1'000;
  EXPECT_FALSE(is_rejected_as_cancelled(4, 3, make_bid(1)));
}

TEST_F(CancelBarrierTest, ManyCancelsAndSessionsRejectNoOrderOutsideTheirScopes) {
  config_.limits.max_orders = 200;
  start_with_dollars({1'000});
  block_interval_ms_ = 1;
  for (std::uint32_t number = 10; number < 110; ++number) {
    execute_in_session(1, number, {CancelOrder{{number}}});
    execute_in_session(number, 1, {CancelAll{}});
  }
  EXPECT_FALSE(is_rejected_as_cancelled(1, 1, make_bid(1)));
  EXPECT_FALSE(is_rejected_as_cancelled(109, 2, make_bid(2)));
  EXPECT_THAT(list_rejections(execute_request(0, {Withdraw{917 * kDollar}})),
              ElementsAre(RejectReason::insufficient_margin));
}

TEST_F(CancelBarrierTest, AccountsWithoutCapitalFillOnlyAQuarterOfTheRecordedCancels) {
  constexpr std::uint32_t kAccountCount = 20;
  config_.limits.max_orders = 16 * kAccountCount;
  for (const bool withdraws_first : {true, false}) {
    start_with_dollars(std::vector<Amount>(kAccountCount + 1, 16));
    std::vector<Action> actions{Withdraw{16 * kDollar}};
    for (std::uint64_t id = 0; id < 16; ++id) actions.emplace_back(CancelOrder{{id}});
    if (!withdraws_first) std::ranges::reverse(actions);
    for (std::uint32_t account = 1; account <= kAccountCount; ++account) add_request(account, actions);
    const auto record_count = std::ssize(select_events<CancelRecorded>(execute_block()));
    EXPECT_LE(record_count - ((get_totals().net_deposits / kDollar) - 16), config_.limits.max_orders / 4);
    if (!withdraws_first) continue;
    EXPECT_THAT(list_rejections(execute_request(0, {CancelOrder{{1}}, make_bid(1)})),
                ElementsAre(RejectReason::already_cancelled));
  }
}

}  // namespace
}  // namespace furrow::exchange
