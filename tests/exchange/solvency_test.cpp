#include <gmock/gmock.h>

#include "collusion_flow.h"
#include "invariants.h"
#include "solvency_auditor.h"

namespace furrow::exchange {
namespace {

constexpr int kBlockCount = 80;
constexpr int kPlanCount = 4;

bool is_member(AccountId id) { return id.value < CollusionFlow::kMemberCount; }

Amount get_group_profit(const EventLedger& ledger) {
  Amount profit = 0;
  for (AccountId id; is_member(id); ++id.value) profit += ledger.get_profit(id);
  return profit;
}

// A loss can be passed to others only by an account with little equity for its positions, so the search prefers those.
Amount get_search_score(const EventLedger& ledger) {
  Amount score = 4 * get_group_profit(ledger);
  for (AccountId id; is_member(id); ++id.value) {
    score += std::max<Amount>(0, (3 * ledger.get_maintenance_margin(id)) - ledger.get_equity(id));
  }
  return score;
}

// A greedy search. At each height it executes several plans of the group as forks, audits all, and commits the best.
class ProfitSearch {
 public:
  ProfitSearch(std::uint64_t seed, const MarketConditions& conditions, std::map<FillKind, int>& fill_counts)
      : flow_{seed, conditions},
        chain_{flow_.get_config(), seed},
        auditor_{flow_.get_config()},
        fill_counts_{fill_counts},
        is_group_riskless_{conditions.has_constant_prices()} {}

  void run_blocks() {
    ASSERT_FALSE(validate_config(flow_.get_config()));
    for (const TestBlock& block : flow_.generate_initial_blocks()) commit_block(block);
    for (int count = 0; count < kBlockCount && !testing::Test::HasFailure(); ++count) {
      commit_block(select_plan(flow_.generate_block(auditor_.get_ledger())));
      audit_fork(flow_.generate_withdrawal_block());
    }
  }

 private:
  TestBlock select_plan(const TestBlock& base_block) {
    std::map<Amount, TestBlock> plans;
    // One plan is a random step, which leaves a local maximum.
    for (int count = flow_.draw_flag(0.3) ? 1 : kPlanCount; count > 0; --count) {
      TestBlock block = base_block;
      flow_.add_group_requests(auditor_.get_ledger(), block);
      const Amount score = get_search_score(audit_fork(block).get_ledger());
      plans.emplace(score, std::move(block));
    }
    return plans.rbegin()->second;
  }

  SolvencyAuditor audit_fork(const TestBlock& block) {
    SolvencyAuditor auditor = auditor_;
    auditor.audit_block(chain_.execute_block(block));
    chain_.discard_block();
    expect_no_violation(auditor, block);
    return auditor;
  }

  void commit_block(const TestBlock& block) {
    const std::vector<Event> events = chain_.execute_block(block);
    chain_.commit_block();
    auditor_.audit_block(events);
    auditor_.audit_state(*chain_.create_reader());
    expect_no_violation(auditor_, block);
    expect_invariants(*chain_.create_reader(), flow_.get_config());
    for (const Event& event : events) {
      if (const auto* fill = std::get_if<Fill>(&event)) {
        ++fill_counts_[fill->kind];
        if (is_member(fill->maker.account.id) != is_member(fill->taker.account.id)) is_group_riskless_ = false;
      }
    }
    if (is_group_riskless_) {
      EXPECT_LE(get_group_profit(auditor_.get_ledger()), 0) << "riskless profit: at height " << block.height.value;
    }
  }

  static void expect_no_violation(const SolvencyAuditor& auditor, const TestBlock& block) {
    if (testing::Test::HasFailure()) return;
    EXPECT_THAT(auditor.list_violations(), testing::IsEmpty()) << "at height " << block.height.value;
  }

  CollusionFlow flow_;
  Chain chain_;
  SolvencyAuditor auditor_;
  std::map<FillKind, int>& fill_counts_;
  bool is_group_riskless_;  // The prices are constant, and the group has traded only within itself.
};

void search_for_profit(const MarketConditions& conditions) {
  std::map<FillKind, int> fill_counts;
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ProfitSearch{seed, conditions, fill_counts}.run_blocks();
  }
  if (testing::Test::HasFailure()) return;
  // The search reaches the rules that matter. At constant prices, only funding can lead to a liquidation.
  EXPECT_GT(fill_counts[FillKind::liquidation], 0);
  EXPECT_TRUE(conditions.has_constant_prices() || fill_counts[FillKind::deleverage] > 0);
}

TEST(SolvencyTest, HoldsAtConstantPrices) { search_for_profit({}); }

TEST(SolvencyTest, HoldsWithOutsideQuotesAndAStolenTradeKey) { search_for_profit({.has_outside_trades = true}); }

TEST(SolvencyTest, HoldsWhilePricesDrift) { search_for_profit({.has_price_drift = true}); }

TEST(SolvencyTest, HoldsAcrossPriceGaps) { search_for_profit({.has_price_gaps = true}); }

TEST(SolvencyTest, HoldsAcrossOracleOutages) { search_for_profit({.has_oracle_outages = true}); }

TEST(SolvencyTest, HoldsUnderAllConditionsTogether) { search_for_profit({true, true, true, true}); }

}  // namespace
}  // namespace furrow::exchange
