#include "consensus/self_demotion.h"

#include <gtest/gtest.h>

#include "component_support/test_network.h"

namespace furrow::consensus {
namespace {

using namespace std::chrono_literals;

class SelfDemotionTest : public testing::Test {
 protected:
  // Other leaders' rounds take 10 ms. The first `prompt_count` votes take 5 ms, and the others 50 ms.
  void lead_round(std::size_t prompt_count) {
    detector.start_round(0, {});
    for (std::size_t index = 0; index < 66; ++index) {
      detector.record_vote(10ms, MonotonicTime{index < prompt_count ? 5ms : 50ms});
    }
  }

  std::vector<Demotion> apply_request(PeerIndex proposer, std::uint32_t term_count,
                                      std::vector<Demotion> demotions = {}) {
    VoteData data{.height = {41}, .proposer = proposer, .demotions = std::move(demotions)};
    const BlockContent block{.height = {41}, .proposer = proposer, .self_demotion_term_count = term_count};
    apply_self_demotion(network.chain, schedule, block, data);
    return data.demotions;
  }

  TestNetwork network{100};
  LeaderSchedule schedule{network.chain};
  SlowLeaderDetector detector{network.chain};
  const PeerIndex leader = schedule.get_leader({41}, {});
};

TEST_F(SelfDemotionTest, LateVotesOfOthersDoNotMakeALeaderDemoteItself) {
  for (int round = 0; round < 8; ++round) lead_round(11);
  EXPECT_EQ(detector.choose_term_count({10}), 0U);
}

TEST_F(SelfDemotionTest, TwoSlowRoundsDoAndARecurrenceDoublesTheDuration) {
  lead_round(0);
  EXPECT_EQ(detector.choose_term_count({10}), 0U);
  lead_round(0);
  const std::uint32_t term_count = detector.choose_term_count({10});
  ASSERT_GT(term_count, 0U);
  for (int round = 0; round < 2; ++round) lead_round(0);
  EXPECT_EQ(detector.choose_term_count({20 + term_count}), 2 * term_count);
}

TEST_F(SelfDemotionTest, ListsTheProposerOnceAndForABoundedTime) {
  const std::vector<Demotion> demotions = apply_request(leader, 500);
  EXPECT_EQ(demotions, (std::vector<Demotion>{{leader, {510}}}));
  EXPECT_EQ(apply_request(leader, 900, demotions), demotions);
  EXPECT_EQ(apply_request(leader, UINT32_MAX).at(0).until_term.value, 10 + schedule.get_demotion_term_count());
}

TEST_F(SelfDemotionTest, NeitherEvictsAnotherEntryNorChangesTheNextLeader) {
  const std::vector<Demotion> full(33, {static_cast<PeerIndex>(leader ^ 1), {900}});
  EXPECT_EQ(apply_request(leader, 500, full), full);
  EXPECT_TRUE(apply_request(schedule.get_leader({45}, {}), 500).empty());
}

}  // namespace
}  // namespace furrow::consensus
