#include <gtest/gtest-spi.h>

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
                                               std::vector<Action> actions, std::uint64_t tag = kSessionTag) {
    add_request(0, std::move(actions));
    if (trade_key_) block_.requests.back().owner = std::exchange(block_.requests.back().signer, *trade_key_);
    block_.requests.back().nonce = make_session_nonce((session_id << 32U) + request_number, tag);
    return list_rejections(execute_block());
  }
  bool is_rejected_as_cancelled(std::uint64_t session_id, std::uint32_t request_number, const Action& action) {
    const std::vector<RejectReason> reasons = execute_in_session(session_id, request_number, {action});
    EXPECT_THAT(reasons, testing::Each(RejectReason::already_cancelled));
    return !reasons.empty();
  }

  std::optional<PublicKey> trade_key_;  // Signs the requests of sessions.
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

TEST_F(CancelBarrierTest, SmallAccountCanUseANewSessionForEachRequest) {
  start_with_dollars({50});
  block_interval_ms_ = 1;
  for (std::uint64_t session_id = 0; session_id < 200; ++session_id)
    ASSERT_THAT(execute_in_session(session_id, 1, {CancelAll{}, make_bid(1)}), IsEmpty()) << session_id;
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

TEST_F(CancelBarrierTest, TradesCannotTakeTheCapitalBehindAFullTableOfRecordedCancels) {
  constexpr std::uint32_t kAccountCount = 40;
  config_.limits.max_orders = 2'500;
  for (const bool opens_first : {false, true}) {
    std::vector<Amount> deposits(kAccountCount + 1, 100);
    deposits[0] = 1'000'000;
    start_with_dollars(deposits);
    execute_request(0, {make_order(1, Side::sell, 109'000, kLots), make_order(2, Side::buy, 91'000, kLots)});
    std::vector<Action> actions(99);
    for (std::uint64_t id = 0; id < actions.size(); ++id) actions[id] = CancelOrder{{id}};
    actions.insert(opens_first ? actions.begin() : actions.end(), make_taker(Side::buy, 109'000, 5'200));
    for (int count = 0; count < 52; ++count)
      actions.emplace_back(make_reduce_only(make_taker(Side::sell, 91'000, 100)));
    block_interval_ms_ = 1;
    std::int64_t record_count = 0;
    Amount capital = 0;
    for (std::uint32_t account = 1; account <= kAccountCount && record_count < config_.limits.max_orders; ++account) {
      record_count += std::ssize(select_events<CancelRecorded>(execute_request(account, actions)));
      capital += get_account(account).equity;
    }
    EXPECT_GT(record_count, config_.limits.max_orders / 2);
    EXPECT_GE(3 * capital, 2 * (record_count - (config_.limits.max_orders / 4)) * kDollar);
  }
}

// Expected failure: without ordered requests, a validator's second copy looks like the retry of another program.
TEST_F(CancelBarrierTest, SkippedRequestTakesNoEffectAfterItsSuccessor) {
  start_with_dollars({100});
  for (std::uint32_t count = get_account(0).allowance_capacity; count > 0; --count) add_request(0, {Withdraw{1}});
  add_request(0, {Withdraw{2}});
  const RequestBody skipped_request = block_.requests.back();
  ASSERT_EQ(select_events<Withdrawn>(execute_block()).back().amount, 1);
  block_.time_ms += 5'000;
  ASSERT_EQ(select_events<Withdrawn>(execute_request(0, {Withdraw{3}})).size(), 1);
  block_.requests.push_back(skipped_request);
  const std::size_t withdrawal_count = select_events<Withdrawn>(execute_block()).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(withdrawal_count, 0), "withdrawal_count");
}

class OrderedRequestTest : public CancelBarrierTest {
 protected:
  void execute_ordered(std::uint32_t request_number, std::vector<Action> actions) {
    EXPECT_THAT(execute_in_session(1, request_number, std::move(actions), kOrderedSessionTag), IsEmpty());
  }
};

TEST_F(OrderedRequestTest, NoRequestTakesEffectAfterALaterOne) {
  for (const Action& action :
       std::vector<Action>{make_bid(2, 1), ReplaceOrder{{1}, {98'000}, {300}}, Withdraw{1}, Transfer{make_key(1), 1},
                           FundInsurance{1}, AddTradeKey{make_key(9)}}) {
    start_with_dollars({1'000, 1'000});
    execute_ordered(5, {make_bid(1)});
    EXPECT_TRUE(is_rejected_as_cancelled(1, 4, action)) << action.index();
    EXPECT_FALSE(is_rejected_as_cancelled(2, 4, action)) << action.index();
  }
}

TEST_F(OrderedRequestTest, EveryArrivalOrderLeavesExactlyTheOrderThatFollowsTheCancel) {
  for (const Action& cancel : std::vector<Action>{CancelAll{}, CancelAllInMarket{{0}}}) {
    const std::vector<Action> actions{make_bid(1), cancel, make_bid(2), cancel, make_bid(3)};
    std::array<std::uint32_t, 5> numbers{0, 1, 2, 3, 4};
    do {
      start_with_dollars({1'000});
      execute_in_session(2, 9, {make_bid(4)}, kOrderedSessionTag);
      for (const std::uint32_t number : numbers) execute_in_session(1, number, {actions[number]}, kOrderedSessionTag);
      ASSERT_THAT(select_events<OrderCancelled>(execute_request(0, {CancelAll{}})),
                  ElementsAre(testing::Field(&OrderCancelled::client_order_id, ClientOrderId{3})))
          << testing::PrintToString(numbers);
    } while (std::ranges::next_permutation(numbers).found);
  }
}

TEST_F(OrderedRequestTest, ReplaceAndSnapshotKeepWhetherALateCancelCoversAnOrder) {
  start_with_dollars({1'000});
  execute_ordered(1, {make_bid(1)});
  execute_ordered(3, {make_bid(2), make_bid(3)});
  execute_ordered(4, {ReplaceOrder{{1}, {98'000}, {300}}, ReplaceOrder{{2}, {98'000}, {300}}, CancelOrder{{3}}});
  execute_request(0, {make_bid(4)});  // Reuses the slot of order 3.
  chain_ = chain_->restore_snapshot(2);
  execute_ordered(2, {CancelAll{}});
  EXPECT_THAT(select_events<OrderCancelled>(execute_request(0, {CancelAll{}})),
              ElementsAre(testing::Field(&OrderCancelled::client_order_id, ClientOrderId{2})));
}

TEST_F(OrderedRequestTest, CancelThatWasSignedInAdvanceCoversUnorderedRequestsWithHigherNumbers) {
  start_with_dollars({1'000});
  execute_ordered(1, {make_bid(1)});
  execute_in_session(1, 3, {make_bid(2)});
  execute_ordered(2, {CancelAll{}});
  EXPECT_EQ(get_account(0).open_order_count, 0);
}

TEST_F(OrderedRequestTest, UnorderedCancelCoversEveryOrder) {
  start_with_dollars({1'000});
  execute_ordered(3, {make_bid(1)});
  execute_in_session(1, 2, {CancelAll{}});
  EXPECT_EQ(get_account(0).open_order_count, 0);
}

TEST_F(OrderedRequestTest, CancelsOvertakeOtherOrdersButNoScheduleUndoesALaterOne) {
  start_with_dollars({1'000});
  execute_ordered(5, {CancelAllInMarket{{1}}, ScheduleCancelAll{block_.time_ms + 60'000}});
  EXPECT_FALSE(is_rejected_as_cancelled(1, 3, make_bid(1)));
  EXPECT_TRUE(is_rejected_as_cancelled(1, 4, ScheduleCancelAll{0}));
  execute_ordered(7, {make_bid(2)});
  execute_ordered(6, {ScheduleCancelAll{block_.time_ms + 60'000}});
}

TEST_F(OrderedRequestTest, TradeKeyCannotMakeTheRequestsOfTheOwnerLate) {
  start_with_dollars({1'000});
  execute_ordered(1, {AddTradeKey{make_key(9)}});
  trade_key_ = make_key(9);
  EXPECT_TRUE(is_rejected_as_cancelled(1, 0, make_bid(1)));
  execute_ordered(UINT32_MAX, {make_bid(1)});
  execute_ordered(2, {CancelAll{}});
  EXPECT_EQ(get_account(0).open_order_count, 1);
  trade_key_.reset();
  execute_ordered(4, {Withdraw{1}});
  execute_ordered(3, {CancelAll{}});
  EXPECT_EQ(get_account(0).open_order_count, 0);
}

TEST_F(OrderedRequestTest, TradeKeyCannotMakeTheRequestsOfAnotherLate) {
  start_with_dollars({1'000});
  execute_ordered(1, {AddTradeKey{make_key(8)}, AddTradeKey{make_key(9)}});
  trade_key_ = make_key(9);
  execute_ordered(UINT32_MAX, {ScheduleCancelAll{0}, make_bid(1)});
  trade_key_ = make_key(8);
  // The false number rejects orders for one lifetime, as a cancel-all would. The other key's requests do not renew it.
  const UnixTimeMs end_ms = block_.time_ms + block_.barrier_lifetime_ms + 1'000;
  EXPECT_TRUE(is_rejected_as_cancelled(1, 2, make_bid(2)));
  while (block_.time_ms <= end_ms) execute_ordered(2, {ScheduleCancelAll{0}});
  execute_ordered(3, {ScheduleCancelAll{0}, make_bid(2)});
  execute_ordered(2, {CancelAll{}});
  EXPECT_EQ(get_account(0).open_order_count, 1);
  execute_ordered(4, {CancelAll{}});
  EXPECT_EQ(get_account(0).open_order_count, 0);
}

TEST_F(OrderedRequestTest, BarriersOfATradeKeyEndWithItsRevocation) {
  for (const Action& cancel : std::vector<Action>{CancelAll{}, CancelAllInMarket{{0}}}) {
    start_with_dollars({1'000});
    execute_ordered(1, {AddTradeKey{make_key(9)}});
    trade_key_ = make_key(9);
    execute_ordered(UINT32_MAX, {cancel});
    trade_key_.reset();
    EXPECT_TRUE(is_rejected_as_cancelled(1, 2, make_bid(1)));
    EXPECT_THAT(execute_in_session(1, 5, {cancel, RevokeTradeKey{make_key(9)}}), IsEmpty());
    EXPECT_TRUE(is_rejected_as_cancelled(1, 4, make_bid(1)));
    EXPECT_FALSE(is_rejected_as_cancelled(1, 6, make_bid(1)));
  }
}

TEST_F(OrderedRequestTest, CancelOfATradeKeyStaysFinalAfterTheRevocationOfAnother) {
  for (const Action& cancel : std::vector<Action>{CancelAll{}, CancelAllInMarket{{0}}}) {
    std::array<std::uint32_t, 2> numbers{5, 9};  // Of the keys and of their cancels.
    do {
      start_with_dollars({1'000});
      execute_request(0, {AddTradeKey{make_key(5)}, AddTradeKey{make_key(9)}});
      for (const std::uint32_t number : numbers) {
        trade_key_ = make_key(number);
        execute_ordered(number, {cancel});
      }
      execute_request(0, {RevokeTradeKey{make_key(9)}});
      trade_key_ = make_key(5);
      EXPECT_TRUE(is_rejected_as_cancelled(1, 4, make_bid(1)));
      EXPECT_TRUE(is_rejected_as_cancelled(1, 6, make_bid(2)));
      EXPECT_FALSE(is_rejected_as_cancelled(1, 10, make_bid(2)));
      // A revocation within the session states that the key's higher numbers are false.
      execute_request(0, {AddTradeKey{make_key(9)}});
      trade_key_.reset();
      EXPECT_THAT(execute_in_session(1, 3, {RevokeTradeKey{make_key(9)}}), IsEmpty());
      EXPECT_TRUE(is_rejected_as_cancelled(1, 4, make_bid(1)));
      EXPECT_FALSE(is_rejected_as_cancelled(1, 6, make_bid(3)));
    } while (std::ranges::next_permutation(numbers).found);
  }
}

TEST_F(OrderedRequestTest, CancelOfATradeKeyStaysFinalForTheOwnerAfterItsRevocation) {
  start_with_dollars({1'000});
  execute_request(0, {AddTradeKey{make_key(9)}});
  trade_key_ = make_key(9);
  execute_ordered(2, {CancelAll{}});
  trade_key_.reset();
  ASSERT_TRUE(is_rejected_as_cancelled(1, 0, make_bid(1)));
  execute_request(0, {RevokeTradeKey{make_key(9)}});
  EXPECT_TRUE(is_rejected_as_cancelled(1, 1, make_bid(1)));
}

TEST_F(OrderedRequestTest, CancelOfATradeKeyThatWasAddedAgainStaysFinal) {
  for (const Action& cancel : std::vector<Action>{CancelAll{}, CancelAllInMarket{{0}}}) {
    start_with_dollars({1'000});
    execute_ordered(1, {AddTradeKey{make_key(9)}, RevokeTradeKey{make_key(9)}, AddTradeKey{make_key(9)}});
    trade_key_ = make_key(9);
    execute_ordered(3, {cancel});
    trade_key_.reset();
    EXPECT_TRUE(is_rejected_as_cancelled(1, 2, make_bid(1)));
    EXPECT_THAT(execute_in_session(1, 4, {RevokeTradeKey{make_key(9)}}), IsEmpty());
    EXPECT_TRUE(is_rejected_as_cancelled(1, 2, make_bid(1)));
  }
}

// In the order sent, the cancel is recorded and rejects the order.
TEST_F(OrderedRequestTest, CancelOfOneOrderCoversALaterOrderWithTheSameIdInBothArrivalOrders) {
  const std::vector<Action> actions{CancelOrder{{1}}, make_bid(1)};
  std::array<std::uint32_t, 2> numbers{0, 1};
  do {
    start_with_dollars({1'000});
    for (const std::uint32_t number : numbers) execute_in_session(1, number, {actions[number]}, kOrderedSessionTag);
    EXPECT_EQ(get_account(0).open_order_count, 0) << testing::PrintToString(numbers);
  } while (std::ranges::next_permutation(numbers).found);
}

// Expected failure: only bulk cancels exempt later orders.
TEST_F(OrderedRequestTest, LateCancelOfOneOrderLeavesALaterOrderWithTheSameIdOpen) {
  const auto count_open_orders = [&](const std::array<std::uint32_t, 4>& numbers) {
    const std::vector<Action> actions{make_bid(1), CancelOrder{{1}}, CancelAll{}, make_bid(1)};
    start_with_dollars({1'000});
    for (const std::uint32_t number : numbers) execute_in_session(1, number, {actions[number]}, kOrderedSessionTag);
    return get_account(0).open_order_count;
  };
  ASSERT_EQ(count_open_orders({0, 1, 2, 3}), 1);
  const std::uint32_t later_order_count = count_open_orders({0, 2, 3, 1});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(later_order_count, 1), "later_order_count");
}

TEST_F(OrderedRequestTest, FalseNumberOfATradeKeyExemptsNoOrderFromTheCancelOfAnotherKey) {
  for (const std::optional<PublicKey>& key : {std::optional<PublicKey>{}, std::optional{make_key(8)}}) {
    start_with_dollars({1'000});
    execute_request(0, {AddTradeKey{make_key(8)}, AddTradeKey{make_key(9)}});
    trade_key_ = make_key(9);
    execute_ordered(UINT32_MAX, {make_bid(1)});
    trade_key_ = key;
    execute_ordered(1, {CancelOrder{{1}}});
    EXPECT_EQ(get_account(0).open_order_count, 0);
  }
}

TEST_F(OrderedRequestTest, ExemptOrderAdmitsNoUnboundedNumberOfFreeRequests) {
  start_with_dollars({100});
  block_interval_ms_ = 0;
  execute_ordered(UINT32_MAX, {make_bid(1)});
  const AccountInfo account = get_account(0);
  for (std::uint32_t number = 0; number <= 2 * account.allowance_capacity; ++number)
    execute_ordered(number, {number % 2 == 0 ? Action{CancelAll{}} : CancelAllInMarket{{0}}});
  EXPECT_EQ(get_account(0).last_sequence.value - account.last_sequence.value, account.remaining_allowance + 1);
}

TEST_F(OrderedRequestTest, ExemptOrdersTakeNoWorkFromOtherAccounts) {
  config_.limits.max_matches_per_order = 10;
  start_with_dollars({10'000, 100});
  for (std::uint32_t id = 0; id < 160; ++id) {
    if (id < 90) add_request(1, {make_order(id, Side::buy, 99'000, 102)});
    execute_ordered(100 + id, {make_bid(id)});
  }
  for (std::uint64_t number = 0; number < 8; ++number) {
    add_request(0, {CancelAll{}});
    block_.requests.back().nonce = make_session_nonce((1ULL << 32U) + number, kOrderedSessionTag);
  }
  EXPECT_EQ(select_events<OrderCancelled>(execute_request(1, {CancelAll{}})).size(), 90);
}

TEST_F(OrderedRequestTest, LateCancelBeyondItsWorkLimitLeavesLaterOrdersOpen) {
  config_.limits.max_matches_per_order = 1;
  for (const Action& cancel : std::vector<Action>{CancelAll{}, CancelAllInMarket{{0}}}) {
    start_with_dollars({1'000});
    for (std::uint32_t number = 0; number < 30; ++number) execute_ordered(2 * number, {make_bid(number)});
    ASSERT_EQ(get_account(0).open_order_count, 30);
    execute_ordered(55, {cancel});
    execute_block();
    for (std::uint64_t id = 0; id < 28; ++id) EXPECT_FALSE(chain_->create_reader()->find_client_order({0}, {id})) << id;
    EXPECT_EQ(get_account(0).open_order_count, 2);
  }
}

TEST_F(OrderedRequestTest, NoEarlierOrderFillsAfterALateCancelBeyondItsWorkLimit) {
  config_.limits.max_matches_per_order = 1;
  config_.limits.max_bulk_cancels_per_second = 1;
  start_with_dollars({1'000, 1'000});
  for (std::uint32_t number = 0; number < 30; ++number) execute_ordered(number, {make_bid(number)});
  execute_ordered(31, {make_order(31, Side::buy, 98'000, 200)});
  execute_ordered(32, {ReplaceOrder{{0}, {99'500}, {200}}});
  execute_ordered(30, {CancelAll{}});
  ASSERT_GT(get_account(0).open_order_count, 2);
  EXPECT_THAT(select_events<Fill>(execute_request(1, {make_taker(Side::sell, 98'000, 200)})),
              ElementsAre(testing::Field(&Fill::price, Price{98'000})));
}

TEST_F(OrderedRequestTest, LateCancelOfManyNewerOrdersOfAnotherProgramLeavesLaterOrdersOpen) {
  config_.limits.max_matches_per_order = 1;
  start_with_dollars({1'000});
  block_interval_ms_ = 1;  // The cancel arrives within barrier_lifetime_ms.
  execute_ordered(2, {make_bid(0)});
  for (std::uint32_t id = 1; id < 30; ++id) execute_request(0, {make_bid(id)});
  ASSERT_EQ(get_account(0).open_order_count, 30);
  execute_ordered(1, {CancelAll{}});
  execute_block();
  EXPECT_EQ(get_account(0).open_order_count, 1);
}

TEST_F(OrderedRequestTest, SecondLateCancelWithoutAllowanceLeavesLaterOrdersOpen) {
  start_with_dollars({100});
  block_interval_ms_ = 0;
  execute_ordered(3, {make_bid(1)});
  for (std::uint32_t count = get_account(0).remaining_allowance; count > 0; --count) add_request(0, {Withdraw{1}});
  execute_ordered(1, {CancelAll{}});
  ASSERT_EQ(get_account(0).remaining_allowance, 0);
  ASSERT_EQ(get_account(0).open_order_count, 1);
  execute_ordered(2, {CancelAll{}});
  EXPECT_EQ(get_account(0).open_order_count, 1);
  execute_ordered(4, {CancelAll{}});
  EXPECT_EQ(get_account(0).open_order_count, 0);
}

TEST_F(OrderedRequestTest, SecondLateCancelWithoutAllowanceLeavesManyLaterOrdersOpen) {
  start_with_dollars({100});
  block_interval_ms_ = 0;
  for (std::uint32_t id = 0; id < 32; ++id) execute_ordered(3 + id, {make_bid(id)});
  for (std::uint32_t count = get_account(0).remaining_allowance; count > 0; --count) add_request(0, {Withdraw{1}});
  execute_ordered(1, {CancelAll{}});
  ASSERT_EQ(get_account(0).open_order_count, 32);
  execute_ordered(2, {CancelAll{}});
  EXPECT_EQ(get_account(0).open_order_count, 32);
}

// Expected failure: the cancel must not wait, and nothing else limits its free repetitions.
TEST_F(OrderedRequestTest, ThirtyThirdLateCancelWithoutAllowanceLeavesLaterOrdersOpen) {
  start_with_dollars({100});
  block_interval_ms_ = 0;
  for (std::uint32_t id = 0; id < 40; ++id) execute_ordered(100 + id, {make_bid(id)});
  for (std::uint32_t count = get_account(0).remaining_allowance; count > 0; --count) add_request(0, {Withdraw{1}});
  for (std::uint32_t number = 1; number <= 32; ++number) execute_ordered(number, {CancelAll{}});
  ASSERT_EQ(get_account(0).open_order_count, 40);
  execute_ordered(33, {CancelAll{}});
  const std::uint32_t later_order_count = get_account(0).open_order_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(later_order_count, 40), "later_order_count");
}

TEST_F(OrderedRequestTest, VisitsOfLateCancelsAreBoundedByTheirActionsAndTheCancelBudget) {
  config_.limits.max_bulk_cancels_per_second = 400;
  for (const Action& cancel : std::vector<Action>{CancelAll{}, CancelAllInMarket{{0}}}) {
    start_with_dollars({10'000});
    for (std::uint32_t id = 0; id < 500; ++id) execute_ordered(2 + id, {make_bid(id)});
    const std::uint64_t initial_count = chain_->get_work_counts().order_count;
    execute_ordered(1, std::vector<Action>(16, cancel));
    EXPECT_EQ(chain_->get_work_counts().order_count - initial_count, 16 * 32);
    execute_block();
    EXPECT_EQ(chain_->get_work_counts().order_count - initial_count, (16 * 32) + 100);
    for (int count = 0; count < 10; ++count) execute_block();
    EXPECT_EQ(chain_->get_work_counts().order_count - initial_count, (16 * 32) + 500);
    EXPECT_EQ(get_account(0).open_order_count, 500);
  }
}

// The second cancel covers an order that the scan has passed, and that lies behind over 32 exempt ones.
TEST_F(OrderedRequestTest, LateCancelsStayFinalAndExactDuringAScanAndAcrossASnapshot) {
  config_.limits.max_bulk_cancels_per_second = 200;
  for (const int idle_block_count : {0, 1, 10}) {
    start_with_dollars({10'000, 10'000});
    execute_ordered(1, {make_order(999, Side::buy, 99'500, 200)});
    execute_ordered(3, {make_order(81, Side::buy, 99'500, 200)});
    for (std::uint32_t id = 0; id < 200; ++id) execute_ordered(5 + id, {make_bid(2ULL * id)});
    execute_ordered(2, {CancelAll{}});
    execute_ordered(4, {CancelAll{}});
    chain_ = chain_->restore_snapshot(2);
    EXPECT_THAT(list_rejections(execute_request(0, {make_bid(1'000), ReplaceOrder{{81}, {99'600}, {200}}})),
                ElementsAre(RejectReason::unknown_order));
    ASSERT_EQ(get_account(0).open_order_count, 203);
    for (int count = 0; count < idle_block_count; ++count) execute_block();
    EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::sell, 99'500, 200)})), 0);
    EXPECT_EQ(get_account(0).open_order_count, 201);
    EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::sell, 99'000, 200)})), 200);
  }
}

// No scan advances while block_interval_ms_ is 0.
class CancelScanTest : public OrderedRequestTest {
 protected:
  void start_with_trade_keys() {
    block_interval_ms_ = 0;
    trade_key_.reset();
    start_with_dollars({10'000, 10'000});
    execute_request(0, {AddTradeKey{make_key(8)}, AddTradeKey{make_key(9)}});
  }
  [[nodiscard]] static std::vector<Action> make_bids(std::uint64_t first_id, std::uint32_t count,
                                                     std::uint16_t market = 0) {
    std::vector<Action> actions;
    actions.reserve(count);
    for (std::uint32_t index = 0; index < count; ++index) actions.emplace_back(make_bid(first_id + index, market));
    return actions;
  }
  void execute_with_key(std::optional<PublicKey> trade_key, std::uint32_t request_number, std::vector<Action> actions) {
    trade_key_ = trade_key;
    execute_ordered(request_number, std::move(actions));
  }
  void place_covered_order(const Action& order, std::uint32_t account = 0) {
    for (const auto& [number, actions] : std::vector<std::pair<std::uint32_t, std::vector<Action>>>{
             {1, {order}}, {3, make_bids(0, 32)}, {2, {CancelAll{}}}}) {
      add_request(account, actions);
      block_.requests.back().nonce = make_session_nonce(number, kOrderedSessionTag);
      execute_block();
    }
  }
  void advance_scans() {
    block_.time_ms += 250;
    execute_block();
  }
};

// Each large order takes most of the account's margin, and the account is at its order limit.
TEST_F(CancelScanTest, AcceptedOrderReplacesACoveredOrderWithItsId) {
  config_.limits.max_orders_per_account = 33;
  for (const Side side : {Side::buy, Side::sell}) {
    start_with_trade_keys();
    execute_ordered(1, {make_order(100, Side::buy, 99'900, 800'000)});
    execute_ordered(3, make_bids(0, 32));
    execute_ordered(2, {CancelAll{}});
    EXPECT_THAT(list_rejections(execute_request(0, {make_order(100, side, 99'800, 1), make_bid(0)})),
                ElementsAre(RejectReason::below_min_notional, RejectReason::duplicate_client_order_id));
    ASSERT_EQ(get_account(0).open_order_count, 33);
    const auto events = execute_request(0, {make_order(100, side, 99'800, 800'000, TimeInForce::post_only)});
    EXPECT_THAT(list_rejections(events), IsEmpty());
    EXPECT_THAT(list_cancel_reasons<OrderCancelled>(events), ElementsAre(CancelReason::cancel_all));
    advance_scans();
    EXPECT_EQ(get_account(0).open_order_count, 33);
  }
}

TEST_F(CancelScanTest, CancelOfACoveredOrderIsRecorded) {
  start_with_trade_keys();
  place_covered_order(make_bid(100));
  execute_request(0, {CancelOrder{{100}}});
  EXPECT_EQ(get_account(0).open_order_count, 32);
  EXPECT_THAT(list_rejections(execute_request(0, {make_bid(100)})), ElementsAre(RejectReason::already_cancelled));
}

// Expected failure: the covered order still counts against the position.
TEST_F(CancelScanTest, CoveredOrderDoesNotLimitALaterReduceOnlyOrder) {
  start_with_trade_keys();
  execute_request(0, {make_order(500, Side::buy, 100'000, 1'000)});
  ASSERT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::sell, 100'000, 1'000)})), 1'000);
  place_covered_order(make_reduce_only(make_order(100, Side::sell, 100'100, 1'000)));
  const auto events = execute_request(0, {make_reduce_only(make_order(101, Side::sell, 100'100, 1'000))});
  const auto rejection_count = std::ranges::count(list_rejections(events), RejectReason::reduce_only_would_increase);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rejection_count, 0), "rejection_count");
}

// Expected failure: the prediction of the match still counts the covered order's margin.
TEST_F(CancelScanTest, FillOrKillOrderUsesTheMarginOfTheCoveredOrderWithItsId) {
  start_with_trade_keys();
  place_covered_order(make_order(100, Side::buy, 99'900, 800'000));
  execute_request(1, {make_order(1, Side::sell, 100'000, 600'000)});
  const auto count_bought_lots = [&](TimeInForce time_in_force) {
    return count_filled_lots(execute_request(0, {make_order(100, Side::buy, 100'000, 600'000, time_in_force)}));
  };
  const auto filled_lots = count_bought_lots(TimeInForce::fill_or_kill);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(filled_lots, 600'000), "filled_lots");
  EXPECT_EQ(count_bought_lots(TimeInForce::immediate_or_cancel), 600'000);
}

// Expected failure: a block has one turn here, and each account with a scan takes one.
TEST_F(CancelScanTest, ScansOfOtherAccountsDoNotDelayTheReleaseOfMargin) {
  config_.limits.max_bulk_cancels_per_second = 4 * 128;
  start_with_trade_keys();
  execute_ordered(3, make_bids(0, 200));
  execute_ordered(2, {CancelAll{}});
  place_covered_order(make_bid(999), 1);
  advance_scans();
  const auto order_count = get_account(1).open_order_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(order_count, 32), "33");
}

TEST_F(CancelScanTest, AcceptedOrderReplacesAMarkedOrderWithItsId) {
  config_.limits.max_matches_per_order = 1;
  start_with_trade_keys();
  execute_request(0, make_bids(0, 20));
  EXPECT_THAT(list_rejections(execute_request(0, {CancelAllInMarket{{0}}, make_bid(19)})), IsEmpty());
  ASSERT_EQ(get_account(0).open_order_count, 4);
  advance_scans();
  EXPECT_EQ(get_account(0).open_order_count, 1);
}

// A block has two turns. Account 0 has three scans: it renews the second, and the third covers an order.
TEST_F(CancelScanTest, AccountsTakeEqualTurnsAndNoScopeStarves) {
  config_.limits.max_bulk_cancels_per_second = 4 * 256;
  start_with_trade_keys();
  execute_ordered(3, make_bids(0, 200));
  execute_ordered(4, make_bids(200, 200, 1));
  execute_ordered(1, {CancelAll{}});
  execute_request(0, {make_bid(999, 1)});
  execute_ordered(2, {CancelAllInMarket{{0}}, CancelAllInMarket{{1}}});
  place_covered_order(make_bid(999), 1);
  ASSERT_EQ(get_account(1).open_order_count, 33);
  advance_scans();
  EXPECT_EQ(get_account(1).open_order_count, 32);
  ASSERT_EQ(get_account(0).open_order_count, 401);
  block_interval_ms_ = 250;
  for (int count = 0; count < 5; ++count) execute_ordered(2, {CancelAllInMarket{{0}}});
  EXPECT_EQ(get_account(0).open_order_count, 400);
}

TEST_F(CancelScanTest, CoveredOrderStaysUnfillableAfterTheCancelOfAnotherKey) {
  for (const bool is_placed_during_scan : {false, true}) {
    start_with_trade_keys();
    execute_ordered(4, make_bids(0, 33));
    if (is_placed_during_scan) execute_ordered(1, {CancelAll{}});
    execute_with_key(make_key(9), 5, {make_order(100, Side::buy, 99'900, 200)});
    execute_with_key(make_key(8), 2, {CancelAll{}});
    trade_key_ = make_key(9);
    ASSERT_THAT(execute_in_session(1, 6, {ReplaceOrder{{100}, {99'900}, {200}}}, kOrderedSessionTag),
                ElementsAre(RejectReason::unknown_order));
    execute_ordered(3, {CancelAll{}});
    ASSERT_EQ(get_account(0).open_order_count, 34);
    EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::sell, 99'900, 200)})), 0);
    advance_scans();
    EXPECT_EQ(get_account(0).open_order_count, 33);
  }
}

TEST_F(CancelScanTest, OrdersBetweenTheCancelsOfTheOwnerAndOneTradeKeyStayOpen) {
  start_with_trade_keys();
  execute_ordered(10, make_bids(0, 33));
  execute_ordered(1, {CancelAll{}});
  execute_with_key(make_key(9), 11, {make_bid(100)});
  execute_with_key(std::nullopt, 2, {CancelAll{}});
  for (std::uint32_t index = 0; index < 5; ++index) {
    execute_with_key(make_key(9), 12 + index, {make_bid(101 + index)});
    execute_ordered(3 + index, {CancelAll{}});
  }
  advance_scans();
  EXPECT_EQ(get_account(0).open_order_count, 38);
}

TEST_F(CancelScanTest, FalseNumberOfTheFirstCancelCoversNoNewerOrder) {
  start_with_trade_keys();
  execute_with_key(make_key(9), UINT32_MAX, make_bids(100, 33));
  execute_ordered(UINT32_MAX - 1, {CancelAll{}});
  execute_with_key(std::nullopt, 2, {RevokeTradeKey{make_key(9)}});
  execute_ordered(4, make_bids(0, 32));
  execute_ordered(3, {CancelAll{}});
  advance_scans();
  EXPECT_EQ(get_account(0).open_order_count, 32);
}

// Expected failure: a scan has one range for all orders after its first cancel, and the second cancel narrows it.
TEST_F(CancelScanTest, ThirdCancelInAScanOfTwoTradeKeysLeavesLaterOrdersOpen) {
  start_with_trade_keys();
  execute_ordered(4, make_bids(0, 33));
  execute_ordered(1, {CancelAll{}});
  execute_with_key(make_key(9), 5, {make_bid(100)});
  execute_with_key(make_key(8), 2, {CancelAll{}});
  execute_with_key(make_key(9), 6, {make_bid(101)});
  execute_ordered(3, {CancelAll{}});
  ASSERT_EQ(get_account(0).open_order_count, 35);
  advance_scans();
  const std::uint32_t later_order_count = get_account(0).open_order_count;
  ASSERT_LE(later_order_count, 34);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(later_order_count, 34), "later_order_count");
}

TEST_F(OrderedRequestTest, NoOrderOfAnotherKeyTakesEffectAfterALaterOneOfATradeKey) {
  for (const std::optional<PublicKey>& earlier_key : {std::optional<PublicKey>{}, std::optional{make_key(8)}}) {
    start_with_dollars({1'000});
    execute_request(0, {AddTradeKey{make_key(8)}, AddTradeKey{make_key(9)}});
    trade_key_ = make_key(9);
    execute_ordered(2, {make_bid(2)});
    ASSERT_EQ(get_account(0).open_order_count, 1);
    trade_key_ = earlier_key;
    execute_in_session(1, 1, {make_bid(1)}, kOrderedSessionTag);
    EXPECT_EQ(get_account(0).open_order_count, 1);
  }
}

// Expected failure: a stolen trade key could otherwise block the owner's withdrawals.
TEST_F(OrderedRequestTest, NoPaymentTakesEffectAfterALaterRequestOfATradeKey) {
  start_with_dollars({1'000});
  execute_request(0, {AddTradeKey{make_key(9)}});
  trade_key_ = make_key(9);
  execute_ordered(2, {make_bid(2)});
  trade_key_.reset();
  const bool is_rejected = is_rejected_as_cancelled(1, 1, Withdraw{1});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_rejected), "is_rejected");
}

}  // namespace
}  // namespace furrow::exchange
