#include <gmock/gmock.h>

#include <map>
#include <random>

#include "exchange_api/subaccounts.h"
#include "execution_fixture.h"

namespace furrow::execution {
namespace {

using exchange::Action;
using exchange::TimeInForce;
using testing::ElementsAre;

constexpr workload::AccountIndex kMaker = 41;
constexpr workload::AccountIndex kTaker = 42;
constexpr exchange::ClientOrderId kQuoteId{1'000'000};
constexpr exchange::Quantity kQuantity{1'000};

class BlockOrderTest : public ExecutionFixture {
 protected:
  BlockOrderTest() : ExecutionFixture{{}, {.workload = {.account_count = 50, .resting_order_count = 0}}} {
    commit_requests({make_price_update(get_mark_price())});
  }

  [[nodiscard]] exchange::Price get_mark_price() const {
    return validator_.get_state()->get_exchange().list_markets()[0].mark_price;
  }

  EncodedRequest make_request(workload::AccountIndex account, std::vector<Action> actions) {
    return factory_.make_request(BlockFactory::get_account_key(account), std::move(actions), get_next_time() + 5'000);
  }
  [[nodiscard]] Action make_order(exchange::Side side, TimeInForce time_in_force) const {
    return exchange::PlaceOrder{{0}, side, get_mark_price(), kQuantity, kQuoteId, time_in_force};
  }
  EncodedRequest make_quote(workload::AccountIndex account, TimeInForce time_in_force = TimeInForce::post_only) {
    return make_request(account, {make_order(exchange::Side::sell, time_in_force)});
  }
  EncodedRequest make_taker(workload::AccountIndex account) {
    return make_request(account, {make_order(exchange::Side::buy, TimeInForce::immediate_or_cancel)});
  }
  EncodedRequest make_cancel(workload::AccountIndex account) {
    return make_request(account, {exchange::CancelOrder{kQuoteId}});
  }
  EncodedRequest make_price_update(exchange::Price price) {
    return factory_.make_request(factory_.get_chain().get_genesis().exchange.oracle_keys[0],
                                 {exchange::UpdateOraclePrices{get_next_time(), {{{0}, price}}}}, get_next_time());
  }
  EncodedRequest make_session_request(workload::AccountIndex account, exchange::Sequence sequence,
                                      std::vector<Action> actions = {}, std::uint64_t nonce = 0) {
    actions.emplace_back(sequence);
    const UnixTimeMs expiry_ms = get_next_time() + 5'000;
    Bytes bytes = encode(
        SignedRequest{{BlockFactory::get_account_key(account), {}, nonce, expiry_ms, std::move(actions)}, {{1}}});
    return {make_request_id(compute_request_digest(factory_.get_chain().get_id(), bytes), expiry_ms), std::move(bytes)};
  }
  // A taker order that `signer` signs for the maker's account.
  EncodedRequest make_delegated_taker(const PublicKey& signer) {
    return factory_.make_request(signer, {make_order(exchange::Side::buy, TimeInForce::immediate_or_cancel)},
                                 get_next_time(), BlockFactory::get_account_key(kMaker));
  }
};

TEST_F(BlockOrderTest, CancelPrecedesATakerThatTheLeaderListedFirst) {
  commit_requests({make_quote(kMaker)});
  ASSERT_EQ(validator_.get_state()->get_exchange().get_totals().resting_order_count, 1);
  commit_requests({make_taker(kTaker), make_cancel(kMaker)});
  EXPECT_EQ(validator_.get_state()->get_exchange().get_totals().last_trade_id, exchange::TradeId{0});
  commit_requests({make_taker(kTaker), make_quote(kMaker)});
  EXPECT_EQ(validator_.get_state()->get_exchange().get_totals().last_trade_id, exchange::TradeId{1});
}

TEST_F(BlockOrderTest, MarkPriceChangesBeforeAnyTradersRequest) {
  const std::vector requests{make_cancel(kMaker), make_price_update(get_mark_price() + 1)};
  commit_requests(requests);
  std::vector<DecodedReceipt> receipts;
  append_receipts(validator_.list_messages<GatewayInput, ShadowExecuted>().back().pages->bytes, receipts);
  ASSERT_GE(receipts.size(), 3);
  EXPECT_EQ(receipts[0].request_id, requests[1].id);
  EXPECT_TRUE(std::holds_alternative<exchange::MarkPriceUpdated>(receipts[1].events[0]));
  EXPECT_EQ(receipts[2].request_id, requests[0].id);
}

TEST_F(BlockOrderTest, SortsByPhaseAndKeepsEachAccountsOrder) {
  std::mt19937_64 random{1};
  for (int round = 0; round < 30; ++round) {
    std::vector<EncodedRequest> requests;
    std::multimap<std::uint64_t, RequestId> ids_by_phase;
    std::map<workload::AccountIndex, std::uint64_t> account_phases;
    while (requests.size() < 40) {
      const auto account = static_cast<workload::AccountIndex>(random() % 20);
      const std::uint64_t phase = random() % 3;
      requests.push_back(std::array{make_cancel(account), make_quote(account), make_taker(account)}[phase]);
      account_phases[account] = std::max(account_phases[account], phase);
      ids_by_phase.emplace(account_phases[account], requests.back().id);
    }
    std::vector<RequestId> expected_ids;
    for (const auto& [phase, id] : ids_by_phase) expected_ids.push_back(id);
    ASSERT_EQ(commit_requests(requests), expected_ids);
  }
}

TEST_F(BlockOrderTest, TakerGainsNoPriorityByAddingACancel) {
  const std::vector requests{
      make_request(kTaker, {exchange::CancelAll{}, make_order(exchange::Side::buy, TimeInForce::good_till_cancel)}),
      make_quote(kMaker)};
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests[1].id, requests[0].id));
}

TEST_F(BlockOrderTest, CollateralMovesOnlyInTheLastPhase) {
  const std::vector requests{make_taker(kTaker), make_request(1, {exchange::Withdraw{1}}),
                             make_request(2, {exchange::Transfer{BlockFactory::get_account_key(1), 1}})};
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests[0].id, requests[1].id, requests[2].id));
}

TEST_F(BlockOrderTest, ReplacementHasThePhaseOfTheOrderThatItReplaces) {
  commit_requests({make_quote(kMaker), make_quote(kTaker, TimeInForce::good_till_cancel)});
  const Action replacement = exchange::ReplaceOrder{kQuoteId, get_mark_price() + 1, kQuantity};
  const std::vector requests{make_taker(1), make_request(kTaker, {replacement}), make_request(kMaker, {replacement})};
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests[2].id, requests[0].id, requests[1].id));
}

TEST_F(BlockOrderTest, NobodyElseCanDelayAnAccountsCancel) {
  const EncodedRequest executed = make_taker(kMaker);
  commit_requests({executed});
  EncodedRequest forged = make_taker(kMaker);
  forged.bytes[forged.bytes.size() - Signature::size()] = 0;
  const EncodedRequest expired =
      factory_.make_request(BlockFactory::get_account_key(kMaker), {exchange::PlaceOrder{}}, 0);
  const std::vector requests{
      make_taker(kTaker), executed, forged, expired, make_delegated_taker(BlockFactory::get_account_key(kTaker)),
      make_cancel(kMaker)};
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests.back().id, requests.front().id));
}

TEST_F(BlockOrderTest, ParentsRequestsForASubaccountKeepTheirOrder) {
  const PublicKey parent_key = BlockFactory::get_account_key(kMaker);
  const PublicKey key = exchange::derive_subaccount_key(parent_key, 0);
  const auto make_subaccount_request = [&](const Action& action) {
    return factory_.make_request(parent_key, {action}, get_next_time(), key);
  };
  commit_requests({make_request(kMaker, {exchange::Transfer{key, 1'000'000'000}})});
  commit_requests({make_subaccount_request(make_order(exchange::Side::sell, TimeInForce::good_till_cancel)),
                   make_subaccount_request(exchange::CancelOrder{kQuoteId})});
  const exchange::ExchangeTotals totals = validator_.get_state()->get_exchange().get_totals();
  EXPECT_EQ(totals.last_order_id, exchange::OrderId{1});
  EXPECT_EQ(totals.resting_order_count, 0);
}

TEST_F(BlockOrderTest, TradeKeyAndOwnerKeepTheirOrderAlsoInTheBlockThatAddsTheKey) {
  const PublicKey trade_key{{9}};
  std::vector requests{make_request(kMaker, {exchange::AddTradeKey{trade_key}}), make_delegated_taker(trade_key),
                       make_cancel(kMaker)};
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests[0].id, requests[1].id, requests[2].id));
  requests = {make_delegated_taker(trade_key), make_cancel(kMaker)};
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests[0].id, requests[1].id));
}

TEST_F(BlockOrderTest, SortsEachSessionWithinTheIndexesThatItOccupies) {
  const std::vector requests{make_session_request(kMaker, {3, 2}),
                             make_session_request(kTaker, {2}),
                             make_session_request(kMaker, {1}),
                             make_session_request(kMaker, {9}, {}, 1),
                             make_cancel(kMaker),
                             make_session_request(kTaker, {1}),
                             make_session_request(kMaker, {2, 1})};
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests[2].id, requests[5].id, requests[6].id, requests[3].id,
                                                     requests[4].id, requests[1].id, requests[0].id));
}

TEST_F(BlockOrderTest, OnlyTheFirstListedVersionOfANumberExecutes) {
  const std::vector requests{make_session_request(kMaker, {2}), make_session_request(kMaker, {1}),
                             make_session_request(kMaker, {1}, {exchange::CancelAll{}})};
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests[1].id, requests[0].id));
}

TEST_F(BlockOrderTest, CancelThatIsListedBeforeItsOrderLeavesItOpenInNoBlock) {
  std::uint64_t number = 0;
  for (const bool is_same_block : {true, false}) {
    const EncodedRequest order =
        make_session_request(kMaker, {++number}, {make_order(exchange::Side::sell, TimeInForce::good_till_cancel)});
    std::vector requests{make_session_request(kMaker, {++number}, {exchange::CancelOrder{kQuoteId}})};
    if (is_same_block) requests.push_back(order);
    EXPECT_EQ(commit_requests(requests).size(), requests.size());
    commit_requests({order});
    EXPECT_EQ(validator_.get_state()->get_exchange().get_totals().resting_order_count, 0);
  }
}

TEST_F(BlockOrderTest, SequenceChangesNoPhase) {
  const std::vector requests{
      make_taker(kTaker), make_session_request(kMaker, {1}, {make_order(exchange::Side::sell, TimeInForce::post_only)}),
      make_session_request(1, {1}),
      make_session_request(2, {1}, {exchange::kMaxActionsPerRequest, exchange::CancelAll{}})};
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests[2].id, requests[3].id, requests[1].id, requests[0].id));
  EXPECT_EQ(count_request_actions(requests[3].bytes), exchange::kMaxActionsPerRequest + 1);
}

TEST_F(BlockOrderTest, SupersededRequestDelaysNoCancel) {
  commit_requests({make_session_request(kMaker, {2})});
  const EncodedRequest superseded = make_session_request(kMaker, {1}, {exchange::PlaceOrder{}});
  const std::vector requests{make_taker(kTaker), superseded, make_session_request(kMaker, {3}, {exchange::CancelAll{}}),
                             make_cancel(1), superseded};
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests[2].id, requests[3].id, requests[0].id));
}

}  // namespace
}  // namespace furrow::execution
