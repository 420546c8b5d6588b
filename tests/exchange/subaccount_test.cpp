#include "exchange_api/subaccounts.h"
#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

// Account 0 has $10,000 and account 1 has $1,000,000. The first subaccount gets the id 2.
class SubaccountTest : public DefaultRulesTest {
 protected:
  SubaccountTest() { start_with_dollars({10'000, 1'000'000}); }

  std::vector<Event> execute_as(const PublicKey& signer, const PublicKey& owner, std::vector<Action> actions) {
    block_.requests.push_back({signer, owner, 0, block_.time_ms + 10'000, std::move(actions)});
    return execute_block();
  }

  const PublicKey parent_key_ = make_key(0);
  const PublicKey subaccount_key_ = derive_subaccount_key(parent_key_, 7);
  const PublicKey trade_key_ = make_key(9);
};

TEST_F(SubaccountTest, KeyIsTheIndexAPartOfTheParentsKeyAndATag) {
  const PublicKey key = derive_subaccount_key(parent_key_, 0x0102);
  const std::string parent_text = fmt::format("{}", parent_key_);
  EXPECT_EQ(fmt::format("{}", key), "0201" + parent_text.substr(4, 48) + "737562616363");
  EXPECT_TRUE(is_parent_key(parent_key_, key));
  EXPECT_FALSE(is_parent_key(subaccount_key_, key));
  for (std::size_t index = 2; index < PublicKey::size(); ++index) {
    PublicKey other_key = key;
    other_key.bytes[index] ^= 1U;
    EXPECT_FALSE(is_signed_by_owner({parent_key_, other_key})) << index;
  }
}

TEST_F(SubaccountTest, OnlyTheParentCreatesOneAndPaysTheEntryFee) {
  for (SubaccountIndex index = 0; index < 8; ++index) {  // Some of these keys are points of the curve.
    const PublicKey key = derive_subaccount_key(parent_key_, index);
    block_.requests.push_back({.signer = kBridgeKey, .actions = {DepositOnce{key, kDollar, 1}}});
    EXPECT_THAT(list_rejections(execute_request(1, {Transfer{key, kDollar}})),
                ElementsAre(RejectReason::invalid_recipient, RejectReason::invalid_recipient));
  }
  const auto events = execute_request(0, {Transfer{derive_subaccount_key(parent_key_, kMaxSubaccountCount), kDollar},
                                          Transfer{subaccount_key_, 100 * kDollar}, Transfer{subaccount_key_, kDollar},
                                          Transfer{derive_subaccount_key(parent_key_, 3), kDollar}});
  EXPECT_THAT(list_rejections(events), ElementsAre(RejectReason::invalid_recipient));
  EXPECT_EQ(get_account(0).collateral, (10'000 - 102 - 2) * kDollar);
  EXPECT_THAT(get_account(0).subaccounts, ElementsAre(3, 7));
  EXPECT_THAT(get_account(2).subaccounts, IsEmpty());
  EXPECT_THAT(list_rejections(execute_as(parent_key_, subaccount_key_,
                                         {Transfer{derive_subaccount_key(parent_key_, 4), kDollar},
                                          Transfer{derive_subaccount_key(parent_key_, 3), kDollar}})),
              ElementsAre(RejectReason::invalid_recipient));
}

TEST_F(SubaccountTest, GetsTheAllowanceOfAnyAccountThatATransferCreates) {
  execute_request(0, {Transfer{subaccount_key_, 1'000 * kDollar}, Transfer{make_key(5), 1'000 * kDollar}});
  EXPECT_EQ(get_account(2).remaining_allowance, 50);
  EXPECT_EQ(get_account(2).allowance_per_minute, get_account(3).allowance_per_minute);
  EXPECT_EQ(get_totals().insurance_fund, 2 * kDollar);
}

TEST_F(SubaccountTest, RefundedSubaccountTakesItsActionsFromTheParent) {
  execute_request(0, {Transfer{subaccount_key_, 100 * kDollar}});
  execute_as(parent_key_, subaccount_key_, std::vector<Action>(50, Transfer{parent_key_, 100 * kDollar}));
  ASSERT_EQ(get_account(2).remaining_allowance, 0);
  execute_request(1, {Transfer{subaccount_key_, 1}});
  ASSERT_EQ(get_account(2).remaining_allowance, 0);
  block_.time_ms += 60'000;
  execute_request(0, {Transfer{subaccount_key_, 1}, Transfer{subaccount_key_, 1}});
  EXPECT_EQ(get_account(2).remaining_allowance, 50);
  EXPECT_EQ(get_account(0).remaining_allowance, get_account(0).allowance_capacity - 2 - 50);
}

TEST_F(SubaccountTest, WithdrawalWithoutADestinationPaysTheParent) {
  execute_request(0, {Transfer{subaccount_key_, 100 * kDollar}});
  const auto record =
      select_events<WithdrawalRecorded>(execute_as(parent_key_, subaccount_key_, {Withdraw{kDollar}})).at(0);
  EXPECT_EQ(record.owner, subaccount_key_);
  EXPECT_TRUE(std::ranges::equal(record.destination.get_view(), parent_key_.get_view()));
}

TEST_F(SubaccountTest, TradeKeyActsOnlyForItsOwnAccountAndMovesNoCollateral) {
  const PublicKey other_trade_key = make_key(10);
  execute_request(0, {Transfer{subaccount_key_, 100 * kDollar}, AddTradeKey{other_trade_key}});
  execute_as(parent_key_, subaccount_key_, {AddTradeKey{trade_key_}});
  EXPECT_THAT(execute_as(other_trade_key, subaccount_key_, {CancelAll{}}), IsEmpty());
  EXPECT_THAT(execute_as(make_key(1), subaccount_key_, {CancelAll{}}), IsEmpty());
  EXPECT_THAT(execute_as(trade_key_, parent_key_, {CancelAll{}}), IsEmpty());
  for (const auto& [signer, owner] : {std::pair{trade_key_, subaccount_key_}, {other_trade_key, parent_key_}}) {
    const auto reasons = list_rejections(execute_as(
        signer, owner,
        {Transfer{parent_key_, 1}, Transfer{subaccount_key_, 1}, Transfer{derive_subaccount_key(signer, 0), 1},
         Withdraw{1}, SetTradeKeyLossLimit{kNoLossLimitPpm}, AddTradeKey{make_key(11)}}));
    EXPECT_THAT(reasons, testing::AllOf(testing::SizeIs(6), Each(RejectReason::unauthorized)));
  }
}

TEST_F(SubaccountTest, LossBudgetLimitsItsTradeKeyButNotTheParent) {
  execute_request(0, {Transfer{subaccount_key_, 1'000 * kDollar}});
  execute_as(parent_key_, subaccount_key_, {AddTradeKey{trade_key_}});
  execute_request(1, {make_order(1, Side::sell, 109'000, kLots)});
  const PlaceOrder order = make_taker(Side::buy, 109'000, 20'000);  // It loses $180.
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(execute_as(trade_key_, subaccount_key_, {order})),
              ElementsAre(CancelReason::trade_key_loss_limit));
  EXPECT_EQ(count_filled_lots(execute_as(parent_key_, subaccount_key_, {order})), 20'000);
}

TEST_F(SubaccountTest, LiquidationLeavesTheParentUntouched) {
  execute_request(0, {Transfer{subaccount_key_, 1'050 * kDollar}});
  execute_request(1, {make_order(1, Side::sell, kMarkPrice, kLots)});
  ASSERT_EQ(count_filled_lots(execute_as(parent_key_, subaccount_key_, {make_taker(Side::buy, kMarkPrice, 100'000)})),
            100'000);
  const AccountInfo parent = get_account(0);
  EXPECT_THAT(select_events<AccountLiquidated>(set_oracle_price(70'000)), testing::Not(IsEmpty()));
  EXPECT_THAT(get_account(2).positions, IsEmpty());
  EXPECT_EQ(get_account(0).equity, parent.equity);
  EXPECT_EQ(get_account(0).last_sequence, parent.last_sequence);
}

TEST_F(SubaccountTest, TransfersBackAndForthTakeOnlyTheirOwnActions) {
  SKIP_UNLESS_RULES_VERSION(6);
  block_interval_ms_ = 0;
  for (int count = 0; count < 15; ++count) {
    execute_request(0, {Transfer{subaccount_key_, 5'000 * kDollar}});
    ASSERT_THAT(
        select_events<Transferred>(execute_as(parent_key_, subaccount_key_, {Transfer{parent_key_, 5'000 * kDollar}})),
        testing::SizeIs(1));
  }
  EXPECT_GE(get_account(0).remaining_allowance, 3'950);  // $4,999 save up 4,000.
  EXPECT_EQ(get_account(2).remaining_allowance, 49);
}

TEST_F(SubaccountTest, LossLeavesTheAllowanceForAClose) {
  SKIP_UNLESS_RULES_VERSION(6);
  execute_request(0, {Transfer{subaccount_key_, 50 * kDollar}});
  execute_request(1, {make_order(1, Side::sell, kMarkPrice, 4'000)});
  execute_as(parent_key_, subaccount_key_, {make_taker(Side::buy, kMarkPrice, 4'000)});
  set_oracle_price(95'000);
  ASSERT_THAT(get_account(2).positions, testing::SizeIs(1));
  EXPECT_GE(get_account(2).remaining_allowance, 49);
}

TEST_F(SubaccountTest, RemainderOfALiquidationCanBeReturned) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const bool has_used_allowance : {false, true}) {
    start_with_dollars({10'000, 1'000'000});
    execute_request(0, {Transfer{subaccount_key_, 200 * kDollar}});
    execute_request(1, {make_order(1, Side::sell, kMarkPrice, 15'000)});
    execute_as(parent_key_, subaccount_key_, {make_taker(Side::buy, kMarkPrice, 15'000)});
    if (has_used_allowance) {
      execute_as(parent_key_, subaccount_key_, std::vector<Action>(get_account(2).remaining_allowance, Withdraw{0}));
      block_.time_ms += 20'000;
    }
    set_oracle_price(86'750);
    const Amount remainder = get_account(2).withdrawable_amount;
    ASSERT_THAT(remainder, testing::AllOf(testing::Gt(0), testing::Lt(kDollar)));
    execute_as(parent_key_, subaccount_key_, {Transfer{parent_key_, remainder}});
    EXPECT_EQ(get_account(2).equity, 0) << has_used_allowance;
  }
}

}  // namespace
}  // namespace furrow::exchange
