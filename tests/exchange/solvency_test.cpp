#include <gmock/gmock.h>

#include <set>

#include "collusion_flow.h"
#include "invariants.h"
#include "solvency_auditor.h"

namespace furrow::exchange {
namespace {

constexpr int kBlockCount = 80;
constexpr int kPlanCount = 4;

bool is_member(AccountId id) { return id.value < CollusionFlow::kMemberCount; }

Amount get_group_profit(const SolvencyAuditor& auditor) {
  Amount profit = 0;
  for (AccountId id; is_member(id); ++id.value) profit += auditor.get_oracle_profit(id);
  return profit;
}

// A loss can be passed to others only by an account with little equity for its positions, so the search prefers those.
Amount get_search_score(const SolvencyAuditor& auditor) {
  const EventLedger& ledger = auditor.get_ledger();
  Amount score = 4 * get_group_profit(auditor);
  for (AccountId id; is_member(id); ++id.value) {
    score += std::max<Amount>(0, (3 * ledger.get_maintenance_margin(id)) - ledger.get_equity(id));
  }
  return score;
}

struct Coverage {
  std::map<FillKind, int> fill_counts;
  int fired_fill_count = 0;  // Of the trigger orders that filled.
  int backlog_count = 0;
  int insurance_payment_count = 0;
};

// A greedy search. At each height it executes several plans of the group as forks, audits all, and commits the best.
class ProfitSearch {
 public:
  ProfitSearch(std::uint64_t seed, const MarketConditions& conditions, Coverage& coverage)
      : flow_{seed, conditions},
        chain_{flow_.get_config(), seed},
        auditor_{flow_.get_config()},
        coverage_{coverage},
        conditions_{conditions},
        is_group_riskless_{conditions.has_constant_prices() || conditions.has_single_gap()} {}

  void run_blocks() {
    ASSERT_FALSE(validate_config(flow_.get_config()));
    for (const TestBlock& block : flow_.generate_initial_blocks()) commit_block(block);
    for (int count = 0; count < kBlockCount && !testing::Test::HasFailure(); ++count) {
      commit_and_audit_premiums(select_plan(flow_.generate_block(auditor_.get_ledger())));
      audit_fork(flow_.generate_withdrawal_block());
    }
    if (!testing::Test::HasFailure()) finish_passes();
    if (!testing::Test::HasFailure()) expect_that_all_accounts_can_exit();
  }

 private:
  [[nodiscard]] std::vector<Action> list_cancels(AccountId id) const {
    std::vector<Action> actions{CancelAll{}};
    const AccountInfo account = chain_.create_reader()->find_account(id).value();
    for (const TriggerOrderInfo& order : account.trigger_orders)
      actions.emplace_back(CancelTriggerOrder{order.client_order_id});
    return actions;
  }

  void finish_passes() {
    constexpr int kMaxBlockCount = 500;
    TestBlock block = flow_.generate_quiet_block();
    for (std::uint32_t account = 0; account < CollusionFlow::kAccountCount; ++account)
      block.requests.push_back(flow_.make_request(account, list_cancels({account})));
    commit_block(block);
    // The first block may still apply funding for the cancelled orders.
    for (int count = 0; count < 2 || auditor_.has_backlog(); ++count) {
      ASSERT_LT(count, kMaxBlockCount) << "the liquidations do not end";
      commit_block(flow_.generate_quiet_block());
    }
  }

  void expect_that_all_accounts_can_exit() {
    const EventLedger& ledger = auditor_.get_ledger();
    for (MarketId market; market < flow_.get_config().get_end_market(); ++market.value) {
      commit_block(flow_.generate_closing_block(ledger, market));
      // The faulty oracle can pause the market until the next reports, but not again.
      if (chain_.create_reader()->list_markets()[market.value].status == MarketStatus::disputed)
        commit_block(flow_.generate_closing_block(ledger, market));
    }
    TestBlock block = flow_.generate_quiet_block();
    for (AccountId id; id.value < CollusionFlow::kAccountCount; ++id.value)
      block.requests.push_back(flow_.make_request(id.value, {Withdraw{ledger.get_equity(id)}}));
    commit_block(block);
    for (AccountId id; id.value < CollusionFlow::kAccountCount; ++id.value) {
      EXPECT_EQ(ledger.get_maintenance_margin(id), 0) << "access: account " << id.value << " cannot close";
      EXPECT_LT(ledger.get_equity(id), flow_.get_config().resource_prices.entry_fee_micros)
          << "access: account " << id.value << " cannot withdraw";
    }
  }

  TestBlock select_plan(const TestBlock& base_block) {
    std::map<Amount, TestBlock> plans;
    // One plan is a random step, which leaves a local maximum.
    for (int count = flow_.draw_flag(0.3) ? 1 : kPlanCount; count > 0; --count) {
      TestBlock block = base_block;
      flow_.add_group_requests(auditor_.get_ledger(), block);
      const Amount score = get_search_score(audit_fork(block));
      plans.emplace(score, std::move(block));
    }
    return plans.rbegin()->second;
  }

  SolvencyAuditor audit_fork(const TestBlock& block) {
    SolvencyAuditor auditor = auditor_;
    auditor.audit_block(block, chain_.execute_block(block));
    chain_.discard_block();
    expect_no_violation(auditor, block);
    return auditor;
  }

  // Returns the markets in which a taker at the end of `block` would fill a lot beyond the oracle price.
  std::set<MarketId> list_markets_with_premium(TestBlock block) {
    const PublicKey key = make_key(1'000);
    RequestBody probe{.signer = key};
    const SolvencyAuditor auditor = audit_fork(block);
    for (MarketId market; market < flow_.get_config().get_end_market(); ++market.value) {
      const Price price = auditor.get_oracle_price(market);
      for (const Side side : {Side::buy, Side::sell}) {
        probe.actions.emplace_back(PlaceOrder{
            market, side, side == Side::buy ? price - 1 : price + 1, {1}, {}, TimeInForce::immediate_or_cancel});
      }
    }
    block.requests.push_back({.signer = kBridgeKey, .actions = {DepositOnce{key, 1'000 * kDollar, UINT64_MAX}}});
    block.requests.push_back(probe);
    std::set<MarketId> markets;
    for (const Event& event : chain_.execute_block(block)) {
      if (std::holds_alternative<Deposited>(event)) markets.clear();
      if (const auto* fill = std::get_if<Fill>(&event)) markets.insert(fill->market);
    }
    chain_.discard_block();
    return markets;
  }

  // A predicted rate that was 0 before the block can only come from its own sample.
  void commit_and_audit_premiums(const TestBlock& block) {
    const std::set<MarketId> expected_markets = list_markets_with_premium(block);
    const std::vector<MarketInfo> old_markets = chain_.create_reader()->list_markets();
    commit_block(block);
    for (const MarketInfo& market : chain_.create_reader()->list_markets()) {
      const bool has_new_premium = old_markets[market.market.value].predicted_funding_rate_ppm == 0 &&
                                   !old_markets[market.market.value].is_stale && market.predicted_funding_rate_ppm != 0;
      EXPECT_TRUE(!has_new_premium || expected_markets.contains(market.market))
          << "riskless profit: orders that cannot fill set a premium at height " << block.height.value;
    }
  }

  void commit_block(const TestBlock& block) {
    const std::vector<Event> events = chain_.execute_block(block);
    chain_.commit_block();
    auditor_.audit_block(block, events);
    auditor_.audit_state(*chain_.create_reader());
    expect_no_violation(auditor_, block);
    expect_invariants(*chain_.create_reader(), flow_.get_config());
    coverage_.backlog_count += auditor_.has_backlog() ? 1 : 0;
    for (const Event& event : events) {
      if (const auto* liquidation = std::get_if<AccountLiquidated>(&event))
        coverage_.insurance_payment_count += liquidation->insurance_payment > 0 ? 1 : 0;
      if (const auto* transfer = std::get_if<Transferred>(&event); transfer != nullptr && block.height > Height{1}) {
        EXPECT_TRUE(is_member(transfer->account.id)) << "theft: from account " << transfer->account.id.value;
      }
      if (const auto* order = std::get_if<OrderPlaced>(&event))
        coverage_.fired_fill_count += order->action_index == kNoActionIndex && order->filled_quantity.value > 0 ? 1 : 0;
      if (const auto* fill = std::get_if<Fill>(&event)) {
        ++coverage_.fill_counts[fill->kind];
        const bool is_riskless =
            conditions_.has_foreseen_gap || (conditions_.has_staggered_gap && fill->kind == FillKind::deleverage);
        if (is_member(fill->maker.account.id) != is_member(fill->taker.account.id) && !is_riskless)
          is_group_riskless_ = false;
      }
    }
    if (is_group_riskless_) expect_no_group_profit(block);
  }

  void expect_no_group_profit(const TestBlock& block) const {
    EXPECT_LE(get_group_profit(auditor_), 0) << "riskless profit: at height " << block.height.value;
    // Liquidations of other accounts leave the group a net position, which a lagging mark price can overvalue.
    if (conditions_.has_staggered_gap) return;
    Amount mark_profit = 0;
    for (AccountId id; is_member(id); ++id.value) mark_profit += auditor_.get_ledger().get_profit(id);
    EXPECT_LE(mark_profit, 0) << "riskless profit: at the mark prices of height " << block.height.value;
  }

  static void expect_no_violation(const SolvencyAuditor& auditor, const TestBlock& block) {
    if (testing::Test::HasFailure()) return;
    EXPECT_THAT(auditor.list_violations(), testing::IsEmpty()) << "at height " << block.height.value;
  }

  CollusionFlow flow_;
  Chain chain_;
  SolvencyAuditor auditor_;
  Coverage& coverage_;
  MarketConditions conditions_;
  bool is_group_riskless_;  // The only gap is foreseen, or prices are constant and the group has traded within itself.
};

void search_for_profit(const MarketConditions& conditions) {
  Coverage coverage;
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ProfitSearch{seed, conditions, coverage}.run_blocks();
  }
  if (testing::Test::HasFailure()) return;
  // The search reaches the rules that matter. At constant prices, only funding can lead to a liquidation.
  // A retracted confirmation has liquidated the old positions before the group can quote.
  EXPECT_TRUE(coverage.fill_counts[FillKind::liquidation] > 0 || conditions.oracle_fault == OracleFault::retraction);
  EXPECT_TRUE(conditions.has_constant_prices() ||
              (coverage.fill_counts[FillKind::deleverage] > 0 && coverage.backlog_count > 0));
  EXPECT_EQ(coverage.fired_fill_count > 0, conditions.has_trigger_orders);
  EXPECT_TRUE(!conditions.has_price_gaps || coverage.insurance_payment_count > 0);
  if (conditions.has_constant_prices() || conditions.has_foreseen_gap) {
    EXPECT_EQ(coverage.insurance_payment_count, 0) << "riskless profit: the fund paid";
  }
}

TEST(SolvencyTest, HoldsAtConstantPrices) { search_for_profit({}); }

TEST(SolvencyTest, HoldsWithOutsideQuotesAndAStolenTradeKey) { search_for_profit({.has_outside_trades = true}); }

TEST(SolvencyTest, HoldsWhilePricesDrift) { search_for_profit({.has_price_drift = true}); }

TEST(SolvencyTest, HoldsAcrossPriceGaps) { search_for_profit({.has_price_gaps = true}); }

TEST(SolvencyTest, HoldsForHedgesAcrossCommonGaps) {
  search_for_profit({.has_price_gaps = true, .has_outside_trades = true, .has_hedges = true});
}

TEST(SolvencyTest, GroupGainsNothingFromForeseenGap) { search_for_profit({.has_foreseen_gap = true}); }

TEST(SolvencyTest, GroupGainsNothingFromFirstReportOfGap) { search_for_profit({.has_staggered_gap = true}); }

TEST(SolvencyTest, GroupGainsNothingFromRetractedConfirmation) {
  search_for_profit({.has_staggered_gap = true, .oracle_fault = OracleFault::retraction});
}

TEST(SolvencyTest, GroupGainsNothingFromGapAfterSpike) {
  search_for_profit({.has_staggered_gap = true, .oracle_fault = OracleFault::earlier_spike});
}

TEST(SolvencyTest, GroupGainsNothingFromFastOracleClocks) {
  search_for_profit({.has_staggered_gap = true, .oracle_fault = OracleFault::fast_clocks});
}

TEST(SolvencyTest, GroupGainsNothingFromTriggerOrdersBeforeForeseenGap) {
  search_for_profit({.has_foreseen_gap = true, .has_trigger_orders = true});
}

TEST(SolvencyTest, HoldsWithTriggerOrdersUnderAllConditions) {
  search_for_profit({.has_price_drift = true,
                     .has_price_gaps = true,
                     .has_oracle_outages = true,
                     .has_outside_trades = true,
                     .has_trigger_orders = true});
}

TEST(SolvencyTest, GroupGainsNothingFromSubaccountsBeforeForeseenGap) {
  search_for_profit({.has_foreseen_gap = true, .has_subaccounts = true});
}

TEST(SolvencyTest, HoldsWithSubaccountsUnderAllConditions) {
  search_for_profit({.has_price_drift = true,
                     .has_price_gaps = true,
                     .has_oracle_outages = true,
                     .has_outside_trades = true,
                     .has_trigger_orders = true,
                     .has_subaccounts = true});
}

TEST(SolvencyTest, GroupGainsNothingFromLeverageLimitsAtConstantPrices) {
  search_for_profit({.has_leverage_limits = true});
}

TEST(SolvencyTest, HoldsWithLeverageLimitsUnderAllConditions) {
  search_for_profit({.has_price_drift = true,
                     .has_price_gaps = true,
                     .has_oracle_outages = true,
                     .has_outside_trades = true,
                     .has_leverage_limits = true});
}

TEST(SolvencyTest, HoldsWithEveryActionInStaleAndCheapMarkets) {
  search_for_profit({.has_price_drift = true,
                     .has_price_gaps = true,
                     .has_oracle_outages = true,
                     .has_outside_trades = true,
                     .has_trigger_orders = true,
                     .has_subaccounts = true,
                     .has_leverage_limits = true,
                     .has_replaces = true,
                     .has_cheap_market = true});
}

TEST(SolvencyTest, HoldsAcrossOracleOutages) { search_for_profit({.has_oracle_outages = true}); }

TEST(SolvencyTest, HoldsUnderAllConditionsTogether) { search_for_profit({true, true, true, true}); }

}  // namespace
}  // namespace furrow::exchange
