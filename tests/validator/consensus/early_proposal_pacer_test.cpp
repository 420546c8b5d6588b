#include "consensus/early_proposal_pacer.h"

#include <gtest/gtest.h>

namespace furrow::consensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundTrip = 105ms;

void record_terms(EarlyProposalPacer& pacer, int term_count, Duration odd_duration, Duration even_duration) {
  for (int term = 0; term < term_count; ++term) {
    pacer.record_height(250ms, false);
    for (const Duration duration : {odd_duration, even_duration, odd_duration}) pacer.record_height(duration, true);
  }
}

TEST(EarlyProposalPacerTest, DelayIsTheCycleTimeLessTheLeadersRound) {
  EarlyProposalPacer pacer;
  EXPECT_EQ(pacer.get_delay(kRoundTrip), 0ms);
  record_terms(pacer, 2, 70ms, 95ms);
  EXPECT_EQ(pacer.get_delay(kRoundTrip), 165ms - kRoundTrip - EarlyProposalPacer::kMargin);
  pacer.record_own_round(120ms);
  EXPECT_EQ(pacer.get_delay(kRoundTrip), 165ms - 120ms - EarlyProposalPacer::kMargin);
  EXPECT_EQ(pacer.get_delay(215ms), 0ms);
}

TEST(EarlyProposalPacerTest, AThirdOfStretchedTermsLeavesTheDelayUnchanged) {
  EarlyProposalPacer pacer;
  record_terms(pacer, 4, 70ms, 95ms);
  const Duration delay = pacer.get_delay(kRoundTrip);
  record_terms(pacer, 2, 300ms, 300ms);
  EXPECT_EQ(pacer.get_delay(kRoundTrip), delay);
}

TEST(EarlyProposalPacerTest, ProposalsStayEarlyAfterASlowPeriod) {
  EarlyProposalPacer pacer;
  record_terms(pacer, 6, 300ms, 300ms);
  EXPECT_EQ(pacer.get_delay(kRoundTrip), 63ms);
}

}  // namespace
}  // namespace furrow::consensus
