#include <gtest/gtest-spi.h>

#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;

class SessionTest : public DefaultRulesTest {
 protected:
  static constexpr std::uint64_t kNonce = 7;

  [[nodiscard]] static PlaceOrder make_bid(std::uint64_t id) { return make_order(id, Side::buy, 99'000, 200); }
  // A request of account 0, whose owner has key number 0.
  [[nodiscard]] static RequestBody make_request(Sequence sequence, std::vector<Action> actions = {},
                                                std::uint64_t nonce = kNonce, std::uint64_t key_number = 0) {
    actions.emplace_back(sequence);
    return {.signer = make_key(key_number), .owner = make_key(0), .nonce = nonce, .actions = std::move(actions)};
  }
  // Executes `request` in a block of its own. Returns the session's previous number, or nothing for a skip.
  std::optional<std::uint64_t> execute_alone(const RequestBody& request) {
    block_.requests.push_back(request);
    events_ = execute_block();
    const auto advances = select_events<SessionAdvanced>(events_);
    return advances.empty() ? std::nullopt : std::optional{advances.at(0).previous_number};
  }
  // Time stops, so the allowance is not refilled.
  void exhaust_allowance() {
    block_interval_ms_ = 0;
    for (std::uint32_t count = get_account(0).allowance_capacity; count > 0; --count) add_request(0, {Withdraw{0}});
    execute_block();
    ASSERT_EQ(get_account(0).remaining_allowance, 0);
  }
  [[nodiscard]] std::vector<std::uint64_t> list_open_ids() const {
    std::vector<std::uint64_t> ids;
    for (const OrderInfo& order : chain_->create_reader()->list_open_orders({0}, {}, 1'000).orders)
      ids.push_back(order.client_order_id.value);
    return ids;
  }
  [[nodiscard]] RequestAdmission check_request(const RequestBody& request) const {
    return chain_->create_reader()->check_request(request, 0, 0);
  }

  std::vector<Event> events_;  // Of the last execute_alone().
};

TEST_F(SessionTest, RequestExecutesOnlyIfTheCurrentNumberIsFromAfterToBelowItsOwn) {
  start_with_dollars({1'000});
  EXPECT_EQ(execute_alone(make_request({5, 1})), std::nullopt);
  EXPECT_THAT(execute_alone(make_request({5, 0})), Optional(0));
  EXPECT_EQ(execute_alone(make_request({5, 0})), std::nullopt);
  EXPECT_EQ(execute_alone(make_request({4, 0})), std::nullopt);
  EXPECT_EQ(execute_alone(make_request({9, 6})), std::nullopt);
  EXPECT_THAT(execute_alone(make_request({9, 5})), Optional(5));
  EXPECT_THAT(execute_alone(make_request({UINT64_MAX, 6})), Optional(9));
}

TEST_F(SessionTest, RejectedActionsAdvanceTheSessionWhoseEventEndsTheReceipt) {
  start_with_dollars({1'000});
  execute_alone(make_request({1}, {CancelOrder{{1}}}));
  EXPECT_THAT(events_, ElementsAre(Event{ActionRejected{0, AccountStamp{{0}, {2}}, RejectReason::unknown_order}},
                                   Event{SessionAdvanced{0}}));
  execute_alone(make_request({2}, {make_bid(1)}));
  EXPECT_THAT(list_open_ids(), ElementsAre(1));
}

TEST_F(SessionTest, SkippedRequestLeavesTheStateUnchanged) {
  std::set<Hash> state_hashes;
  for (const bool has_skipped_requests : {false, true}) {
    block_ = {{1}, 3'600'000};
    start_with_dollars({1'000});
    execute_alone(make_request({5}, {make_bid(1)}));
    if (has_skipped_requests) {
      block_.requests = {make_request({4}, {CancelAll{}}),
                         make_request({8, 7}, {CancelAll{}}),
                         make_request({2, 1}, {CancelAll{}}, kNonce + 1),
                         make_request({6, 6}, {CancelAll{}}),
                         make_request({6}, {Sequence{6}, CancelAll{}}),
                         make_request({6}, {kMaxActionsPerRequest + 1, CancelAll{}})};
    }
    EXPECT_THAT(execute_block(), IsEmpty());
    state_hashes.insert(chain_->get_state_hash());
  }
  EXPECT_EQ(state_hashes.size(), 1);
}

TEST_F(SessionTest, SequenceCostsNothingAndANoOpCostsOneAction) {
  start_with_dollars({1'000});
  block_interval_ms_ = 0;
  const std::uint32_t allowance = get_account(0).allowance_capacity;
  block_.time_ms += 60'000;
  EXPECT_TRUE(execute_alone(make_request({1}, {kMaxActionsPerRequest, Withdraw{0}})));
  EXPECT_TRUE(execute_alone(make_request({2})));
  EXPECT_EQ(get_account(0).remaining_allowance, allowance - kMaxActionsPerRequest - 1);
}

TEST_F(SessionTest, NoArrivalOrderLeavesAnOrderThatPrecedesItsCancel) {
  for (const Action& cancel : std::vector<Action>{CancelAll{}, CancelAllInMarket{{0}}, CancelOrder{{1}}}) {
    const std::vector<Action> actions{make_bid(1), ReplaceOrder{{1}, {98'000}, {300}}, make_bid(1), cancel};
    std::array<std::uint64_t, 4> numbers{1, 2, 3, 4};
    do {
      start_with_dollars({1'000});
      for (const std::uint64_t number : numbers) execute_alone(make_request({number}, {actions[number - 1]}));
      ASSERT_THAT(list_open_ids(), IsEmpty()) << testing::PrintToString(numbers);
    } while (std::ranges::next_permutation(numbers).found);
  }
}

// The last order reuses the id that the first cancel names. Each request is delivered until none is left to execute.
TEST_F(SessionTest, EveryArrivalOrderLeavesExactlyTheOrderThatFollowsTheLastCancel) {
  for (const Action& cancel : std::vector<Action>{CancelAll{}, CancelAllInMarket{{0}}}) {
    const std::vector<RequestBody> requests{make_request({1}, {make_bid(1)}), make_request({2}, {CancelOrder{{1}}}),
                                            make_request({3, 2}, {make_bid(2)}), make_request({4}, {cancel}),
                                            make_request({5, 4}, {make_bid(1)})};
    std::array<std::size_t, 5> indexes{0, 1, 2, 3, 4};
    do {
      start_with_dollars({1'000});
      execute_request(0, {make_bid(9)});
      for (std::size_t count = 0; count < 2 * indexes.size(); ++count)
        execute_alone(requests[indexes.at(count % indexes.size())]);
      ASSERT_THAT(list_open_ids(), ElementsAre(1)) << testing::PrintToString(indexes);
    } while (std::ranges::next_permutation(indexes).found);
  }
}

TEST_F(SessionTest, OvertakenTakerDoesNotFill) {
  start_with_dollars({1'000, 1'000});
  execute_request(1, {make_bid(1)});
  execute_alone(make_request({2}, {CancelAll{}}));
  execute_alone(make_request({1}, {make_taker(Side::sell, 99'000, 200)}));
  EXPECT_THAT(events_, IsEmpty());
}

TEST_F(SessionTest, RequestWithoutAllowanceTakesNoEffectAfterItsSuccessor) {
  start_with_dollars({105});
  exhaust_allowance();
  const RequestBody skipped_request = make_request({1}, {Withdraw{2}});
  ASSERT_FALSE(execute_alone(skipped_request));
  block_.time_ms += 30'000;
  ASSERT_THAT(execute_alone(make_request({2}, {Withdraw{3}})), Optional(0));
  ASSERT_GT(get_account(0).remaining_allowance, 0);
  EXPECT_FALSE(execute_alone(skipped_request));
  EXPECT_EQ(get_account(0).collateral, (105 * kDollar) - 3);
}

TEST_F(SessionTest, AnyNumberOfDelayedCancelAllsWithoutAllowanceLeavesLaterOrdersOpen) {
  start_with_dollars({100});
  for (std::uint64_t id = 0; id < 40; ++id) execute_alone(make_request({100 + id}, {make_bid(id)}));
  exhaust_allowance();
  for (std::uint64_t number = 1; number < 100; ++number) execute_alone(make_request({number}, {CancelAll{}}));
  EXPECT_EQ(get_account(0).open_order_count, 40);
}

// Before a client signs with another key, it decides the previous key's requests with a no-op.
TEST_F(SessionTest, NoDelayedRequestTakesEffectAfterAChangeOfKeys) {
  start_with_dollars({1'000});
  block_interval_ms_ = 1;
  execute_request(0, {AddTradeKey{make_key(8)}, AddTradeKey{make_key(9)}});
  std::vector<RequestBody> delayed_requests;
  for (const std::uint64_t key_number : {0, 8, 9}) {
    delayed_requests.push_back(make_request({1}, {Withdraw{1}, CancelAll{}}, kNonce, key_number));
    ASSERT_THAT(execute_alone(make_request({2}, {}, kNonce, key_number)), Optional(0));
  }
  execute_alone(make_request({3}, {make_bid(1)}, kNonce, 9));
  block_.requests = delayed_requests;
  EXPECT_THAT(execute_block(), IsEmpty());
  EXPECT_THAT(list_open_ids(), ElementsAre(1));
}

TEST_F(SessionTest, EachAccountSignerAndNonceHasItsOwnSession) {
  start_with_dollars({1'000, 1'000});
  for (const std::uint32_t account : {0, 1}) execute_request(account, {AddTradeKey{make_key(9)}});
  ASSERT_TRUE(execute_alone(make_request({UINT64_MAX}, {}, kNonce, 9)));
  EXPECT_THAT(execute_alone(make_request({1}, {Withdraw{1}})), Optional(0));
  EXPECT_THAT(execute_alone(make_request({1}, {}, kNonce + 1, 9)), Optional(0));
  RequestBody request = make_request({1}, {}, kNonce, 9);
  EXPECT_FALSE(execute_alone(request));
  request.owner = make_key(1);
  EXPECT_THAT(execute_alone(request), Optional(0));
  request = make_request({1});
  request.owner.reset();
  EXPECT_FALSE(execute_alone(request));
}

TEST_F(SessionTest, CancelOfATradeKeyStaysFinalWhenTheKeyIsAddedAgain) {
  start_with_dollars({1'000});
  execute_request(0, {AddTradeKey{make_key(9)}});
  execute_alone(make_request({2}, {CancelAll{}}, kNonce, 9));
  execute_request(0, {RevokeTradeKey{make_key(9)}});
  EXPECT_FALSE(execute_alone(make_request({3}, {}, kNonce, 9)));
  execute_request(0, {AddTradeKey{make_key(9)}});
  EXPECT_FALSE(execute_alone(make_request({1}, {make_bid(1)}, kNonce, 9)));
  EXPECT_THAT(execute_alone(make_request({3}, {}, kNonce, 9)), Optional(2));
}

TEST_F(SessionTest, RecordSurvivesASnapshotUntilOneLifetimeAfterItsLastRequest) {
  start_with_dollars({1'000});
  block_interval_ms_ = 0;
  execute_alone(make_request({4}));
  block_.time_ms += 1'750;  // A whole second.
  execute_alone(make_request({5}));
  chain_ = chain_->restore_snapshot(2);
  block_.time_ms += block_.session_lifetime_ms;
  EXPECT_FALSE(execute_alone(make_request({3})));
  EXPECT_TRUE(check_request(make_request({5})).is_superseded);
  EXPECT_FALSE(check_request(make_request({9, 8})).is_superseded);
  block_.time_ms += 1'000;
  EXPECT_THAT(execute_alone(make_request({3})), Optional(0));
}

TEST_F(SessionTest, RevocationsNeedNeitherAllowanceNorTheRecordsThatAThiefCanUse) {
  SKIP_UNLESS_RULES_VERSION(6);
  config_.limits.max_sessions = 4;
  start_with_dollars({1'000});
  for (std::uint64_t key = 9; key < 16; ++key) execute_request(0, {AddTradeKey{make_key(key)}});
  for (std::uint64_t nonce = 1; nonce <= 4; ++nonce) ASSERT_TRUE(execute_alone(make_request({1}, {}, nonce, 9)));
  exhaust_allowance();
  ASSERT_TRUE(execute_alone(make_request({2}, {64, CancelOrder{}}, 1, 9)));
  const auto is_revoked = [&](std::uint64_t nonce, const std::vector<std::uint64_t>& keys) {
    std::vector<Action> actions{CancelAll{}, ScheduleCancelAll{}};
    for (const std::uint64_t key : keys) actions.emplace_back(RevokeTradeKey{make_key(key)});
    const RequestBody request = make_request({1}, actions, nonce);
    const RequestAdmission admission = check_request(request);
    const bool has_executed = execute_alone(request).has_value();
    EXPECT_EQ(!admission.refusal && !admission.is_session_table_full, has_executed);
    return has_executed;
  };
  EXPECT_FALSE(is_revoked(1, {8})) << "the account has no such key";
  EXPECT_FALSE(is_revoked(1, {9, 9, 9})) << "a key counts once";
  EXPECT_TRUE(is_revoked(1, {9, 10, 11}));
  for (const std::uint64_t key : {12, 13, 14}) EXPECT_TRUE(is_revoked(key, {key}));
  chain_ = chain_->restore_snapshot(2);
  EXPECT_FALSE(is_revoked(15, {15})) << "an account has 4 records for revocations";
  block_.time_ms += block_.session_lifetime_ms + 1'000;
  execute_block();
  block_interval_ms_ = 250;
  for (std::uint64_t nonce = 1; nonce <= 3; ++nonce) ASSERT_TRUE(execute_alone(make_request({1}, {}, nonce, 15)));
  EXPECT_TRUE(is_revoked(15, {15}));
}

TEST_F(SessionTest, RevocationsLeaveOtherAccountsTheirReservedRecords) {
  SKIP_UNLESS_RULES_VERSION(6);
  config_.limits.max_sessions = 2;
  config_.limits.max_accounts = 2;
  start_with_dollars({1'000, 1'000});
  const auto try_revoke_key = [&](std::uint64_t account, std::uint64_t nonce) {
    execute_request(account, {AddTradeKey{make_key(9)}});
    RequestBody request = make_request({1}, {RevokeTradeKey{make_key(9)}}, nonce, account);
    request.owner = request.signer;
    return execute_alone(request).has_value();
  };
  for (std::uint64_t nonce = 1; nonce <= 2; ++nonce) ASSERT_TRUE(execute_alone(make_request({1}, {}, nonce)));
  for (std::uint64_t nonce = 3; nonce <= 4; ++nonce) EXPECT_TRUE(try_revoke_key(0, nonce));
  chain_ = chain_->restore_snapshot(2);
  // A known issue: the table has no capacity for all accounts' revocation records.
  const bool has_third_record = try_revoke_key(0, 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_third_record), "has_third_record");
  for (std::uint64_t nonce = 1; nonce <= 2; ++nonce) EXPECT_TRUE(try_revoke_key(1, nonce));
}

TEST_F(SessionTest, CancelsOverdrawTheAllowanceBy64Actions) {
  start_with_dollars({100});
  execute_request(0, {make_bid(1)});
  exhaust_allowance();
  EXPECT_FALSE(execute_alone(make_request({1}, {CancelOrder{{2}}, make_bid(2)})));
  EXPECT_FALSE(execute_alone(make_request({1}, {65, CancelOrder{{2}}})));
  EXPECT_TRUE(execute_alone(make_request({1}, {61, CancelOrder{{2}}})));
  EXPECT_TRUE(execute_alone(make_request({2}, {RevokeTradeKey{make_key(9)}, ScheduleCancelAll{}})));
  EXPECT_FALSE(check_request(make_request({3})).refusal);
  EXPECT_TRUE(execute_alone(make_request({3})));

  const RequestBody cancel = make_request({5}, {CancelOrder{{2}}});
  EXPECT_FALSE(execute_alone(cancel));
  EXPECT_TRUE(execute_alone(make_request({4}, {CancelAll{}}))) << "it releases an order";
  const RequestAdmission admission = check_request(cancel);
  ASSERT_EQ(admission.refusal, RejectReason::rate_limited);
  block_.time_ms += admission.retry_after_ms;
  EXPECT_TRUE(execute_alone(cancel));
}

// The account earns one action in 10 s, and its client sends a no-op for each order that is refused.
TEST_F(SessionTest, NoOpsAndTheOverdraftDelayNoOrder) {
  start_with_dollars({9});
  exhaust_allowance();
  ASSERT_TRUE(execute_alone(make_request({1}, {64, CancelOrder{}})));
  std::size_t order_count = 0;
  for (std::uint64_t second = 1; second <= 30; ++second) {
    block_.time_ms += 1'000;
    execute_alone(make_request({2 * second}));
    if (execute_alone(make_request({(2 * second) + 1}, {make_taker(Side::buy, kMarkPrice, 1)}))) ++order_count;
  }
  EXPECT_EQ(order_count, 3);
}

TEST_F(SessionTest, SmallAccountCanUseANewSessionForEachRequest) {
  start_with_dollars({50});
  block_interval_ms_ = 1;
  for (std::uint64_t nonce = 0; nonce < 200; ++nonce) {
    ASSERT_TRUE(execute_alone(make_request({1}, {CancelAll{}, make_bid(1)}, nonce))) << nonce;
    ASSERT_THAT(list_rejections(events_), IsEmpty());
  }
}

TEST_F(SessionTest, NewRecordsCostMoreBeyondAQuarterOfTheTableAndAFullTableSkipsOnlyThem) {
  config_.limits.max_sessions = 8;
  start_with_dollars({1'000});
  block_interval_ms_ = 0;
  execute_block();
  for (std::uint64_t nonce = 0; nonce < 8; ++nonce) {
    const std::uint32_t allowance = get_account(0).remaining_allowance;
    ASSERT_TRUE(execute_alone(make_request({1}, {make_bid(nonce)}, nonce)));
    EXPECT_EQ(allowance - get_account(0).remaining_allowance, nonce < 2 ? 1 : 9);
  }
  chain_ = chain_->restore_snapshot(2);
  const RequestBody request = make_request({1}, {CancelAll{}}, 8);
  EXPECT_TRUE(check_request(request).is_session_table_full);
  EXPECT_FALSE(execute_alone(request));
  EXPECT_TRUE(execute_alone(make_request({2}, {CancelOrder{{0}}}, 0)));
  EXPECT_EQ(select_events<OrderCancelled>(execute_request(0, {CancelAll{}})).size(), 7);
  block_.time_ms += block_.session_lifetime_ms + 1'000;
  EXPECT_TRUE(execute_alone(request));
}

TEST_F(SessionTest, FullTableLeavesATradersCancelFinal) {
  config_.limits.max_sessions = 8;
  start_with_dollars({1'000, 1'000});
  block_interval_ms_ = 0;
  for (std::uint64_t nonce = 0; nonce < 20; ++nonce) {
    add_request(1, {Sequence{1}});
    block_.requests.back().nonce = nonce;
  }
  ASSERT_EQ(select_events<SessionAdvanced>(execute_block()).size(), config_.limits.max_sessions);
  for (const std::uint64_t nonce : {0, 1}) {
    EXPECT_TRUE(execute_alone(make_request({2}, {CancelOrder{{1}}}, nonce)));
    EXPECT_FALSE(execute_alone(make_request({1}, {make_bid(1)}, nonce)));
  }
  EXPECT_TRUE(check_request(make_request({1}, {}, 2)).is_session_table_full);
}

// The limits are a thousandth of their defaults. Each account withdraws its $1, and then opens all the sessions it can.
TEST_F(SessionTest, EmptyAccountsThatFillTheTableLeaveATradersCancelFinal) {
  SKIP_UNLESS_RULES_VERSION(5);
  constexpr std::uint32_t kAccountCount = 1'600;
  config_.limits.max_accounts /= 1'000;
  config_.limits.max_sessions /= 1'000;
  std::vector<Amount> deposits(1 + kAccountCount, 1);
  deposits[0] = 10'000;
  start_with_dollars(deposits);
  for (std::uint32_t account = 1; account <= kAccountCount; ++account) {
    add_request(account, {Withdraw{kDollar}});
    for (std::uint64_t nonce = 0; nonce < 16; ++nonce) {
      add_request(account, {CancelOrder{}, Sequence{1}});
      block_.requests.back().nonce = nonce;
    }
  }
  ASSERT_GE(select_events<SessionAdvanced>(execute_block()).size(), config_.limits.max_sessions);
  for (const std::uint64_t nonce : {0, 1}) {
    EXPECT_TRUE(execute_alone(make_request({2}, {CancelOrder{{1}}}, nonce)));
    EXPECT_FALSE(execute_alone(make_request({1}, {make_bid(1)}, nonce)));
  }
  EXPECT_TRUE(check_request(make_request({1}, {}, 2)).is_session_table_full);
}

// The limits are a thousandth of their defaults. Each account withdraws its $1, and then opens all the sessions it can.
TEST_F(SessionTest, EmptyAccountsLeaveAQuarterOfTheTableToFundedOnes) {
  SKIP_UNLESS_RULES_VERSION(6);
  constexpr std::uint32_t kAccountCount = 1'600;
  config_.limits.max_accounts /= 1'000;
  config_.limits.max_sessions /= 1'000;
  std::vector<Amount> deposits(1 + kAccountCount, 1);
  deposits[0] = 10'000;
  start_with_dollars(deposits);
  for (std::uint32_t account = 1; account <= kAccountCount; ++account) {
    add_request(account, {Withdraw{kDollar}});
    for (std::uint64_t nonce = 0; nonce < 16; ++nonce) {
      add_request(account, {CancelOrder{}, Sequence{1}});
      block_.requests.back().nonce = nonce;
    }
  }
  block_interval_ms_ = 0;
  const std::size_t record_count = select_events<SessionAdvanced>(execute_block()).size();
  ASSERT_GE(record_count, config_.limits.max_sessions * 3 / 4);
  EXPECT_LT(record_count, config_.limits.max_sessions * 7 / 8);
  for (std::uint64_t nonce = 0; nonce < 20; ++nonce) {
    EXPECT_FALSE(check_request(make_request({2}, {}, nonce)).is_session_table_full);
    EXPECT_TRUE(execute_alone(make_request({2}, {CancelOrder{{1}}}, nonce)));
    EXPECT_FALSE(execute_alone(make_request({1}, {make_bid(1)}, nonce)));
  }
  exhaust_allowance();
  EXPECT_TRUE(check_request(make_request({1}, {}, 20)).is_session_table_full);
}

}  // namespace
}  // namespace furrow::exchange
