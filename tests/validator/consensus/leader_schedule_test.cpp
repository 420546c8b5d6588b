#include "consensus/leader_schedule.h"

#include <gtest/gtest.h>

#include <set>

#include "component_support/test_network.h"

namespace furrow::consensus {
namespace {

class LeaderScheduleTest : public testing::Test {
 protected:
  // The leader of `term` when the previous term ended normally.
  [[nodiscard]] PeerIndex get_term_leader(std::uint64_t term, const std::vector<Demotion>& demotions = {}) const {
    const Height height = network.chain.get_first_height({term});
    return schedule.get_leader(height, {.height = height - 1, .demotions = demotions});
  }

  TestNetwork network{100, [](Genesis& genesis) { genesis.min_block_interval_ms = genesis.block_interval_ms; }};
  LeaderSchedule schedule{network.chain};
};

TEST_F(LeaderScheduleTest, EachRotationIsANewPermutation) {
  std::array<std::vector<PeerIndex>, 2> rotations;
  for (std::uint64_t term = 0; term < 400; term += 2) rotations.at(term / 200).push_back(get_term_leader(term));
  for (const auto& leaders : rotations) EXPECT_EQ(std::set(leaders.begin(), leaders.end()).size(), 100U);
  EXPECT_NE(rotations[0], rotations[1]);
}

TEST_F(LeaderScheduleTest, ProposerKeepsTheRestOfItsTerm) {
  EXPECT_EQ(schedule.get_leader({7}, {.height = {6}, .proposer = 42, .demotions = {{42, {900}}}}), 42);
}

TEST_F(LeaderScheduleTest, DemotesTheLeadersOfTimedOutTermsUntilExpiry) {
  const std::vector<Demotion> demotions = schedule.compute_demotions({13}, {.height = {6}, .proposer = 42});
  ASSERT_EQ(demotions, (std::vector<Demotion>{{42, {803}}, {get_term_leader(2), {803}}}));
  std::set<PeerIndex> leaders;
  for (std::uint64_t term = 4; term < 803; ++term) leaders.insert(get_term_leader(term, demotions));
  EXPECT_EQ(leaders.size(), 98U);
  EXPECT_FALSE(leaders.contains(42));
  const Height expiry_height = network.chain.get_first_height({803});
  EXPECT_TRUE(schedule.compute_demotions(expiry_height, {.height = expiry_height - 1, .demotions = demotions}).empty());
}

TEST_F(LeaderScheduleTest, ATermsFirstCertificateDemotesOnlyItsOwnLeader) {
  EXPECT_EQ(schedule.compute_demotions({13}, {.height = {5}, .proposer = 42}), (std::vector<Demotion>{{42, {803}}}));
}

TEST_F(LeaderScheduleTest, DemotesAtMostThirtyThree) {
  VoteData parent{.height = {4}};
  for (int round = 0; round < 5; ++round) {
    parent = {.height = parent.height + 80, .demotions = schedule.compute_demotions(parent.height + 80, parent)};
  }
  EXPECT_EQ(parent.demotions.size(), 33U);
}

TEST_F(LeaderScheduleTest, RunOfTimeoutsReachesALeaderThatIgnoresDemotions) {
  const PeerIndex leader = get_term_leader(4);
  EXPECT_NE(get_term_leader(4, {{leader, {900}}}), leader);
  EXPECT_EQ(schedule.get_leader(network.chain.get_first_height({4}), {.height = {4}, .demotions = {{leader, {900}}}}),
            leader);
}

TEST_F(LeaderScheduleTest, AllowsOneHandOverToAnUndemotedValidatorWhileBlocksCommit) {
  VoteData parent{.height = {5}, .proposer = 42, .demotions = {{7, {900}}}, .committed_header = ExecutionHeader{}};
  EXPECT_TRUE(schedule.may_hand_over({6}, parent, 8));
  for (const PeerIndex successor : {7, 42, 100}) EXPECT_FALSE(schedule.may_hand_over({6}, parent, successor));
  EXPECT_FALSE(schedule.may_hand_over({9}, parent, 8));
  EXPECT_FALSE(schedule.may_hand_over({6}, {.height = {5}}, 8));
  EXPECT_FALSE(schedule.may_hand_over({8}, {.height = {7}, .committed_header = ExecutionHeader{}}, 8));

  parent = {{6}, {}, 8, schedule.compute_demotions({6}, parent, 8), ExecutionHeader{}};
  EXPECT_FALSE(schedule.may_hand_over({7}, parent, 9));
  parent.height = {8};
  EXPECT_TRUE(schedule.may_hand_over({9}, parent, get_term_leader(4)));
  EXPECT_EQ(schedule.compute_demotions({9}, parent), (std::vector<Demotion>{{7, {900}}}));
}

TEST_F(LeaderScheduleTest, ATimeoutAfterAHandOverDemotesNobodyAndSuspendsHandOvers) {
  const VoteData handed_over{{6}, {}, 8, schedule.compute_demotions({6}, {.height = {5}}, 8)};
  const std::vector<Demotion> demotions = schedule.compute_demotions({9}, handed_over);
  EXPECT_EQ(demotions, (std::vector<Demotion>{{kAnySuccessor, {802}}}));
  const VoteData parent{{14}, {}, 42, demotions, ExecutionHeader{}};
  EXPECT_FALSE(schedule.may_hand_over({15}, parent, 8));
  EXPECT_EQ(schedule.compute_demotions({17}, parent).back().validator, 42);
}

TEST(SmallLeaderScheduleTest, NoValidatorLeadsTwoTermsInARow) {
  for (const std::size_t validator_count : {4, 5, 7}) {
    const TestNetwork network{validator_count};
    const LeaderSchedule schedule{network.chain};
    for (const std::vector<Demotion>& demotions : {std::vector<Demotion>{}, std::vector<Demotion>{{1, {900}}}}) {
      for (Term parent_term{0}; parent_term < Term{200}; parent_term = parent_term + 1) {
        const VoteData parent{.height = network.chain.get_first_height(parent_term + 1) - 1, .demotions = demotions};
        for (Term term = parent_term + 1; term < parent_term + 6; term = term + 1) {
          ASSERT_NE(schedule.get_leader(network.chain.get_first_height(term), parent),
                    schedule.get_leader(network.chain.get_first_height(term + 1), parent));
        }
      }
    }
  }
}

TEST_F(LeaderScheduleTest, TheNextTermsSuccessorLeadsOnlyOnTheLastBlockButItsTermDemotesNobody) {
  const PeerIndex leader = get_term_leader(2);
  const PeerIndex successor = get_term_leader(4);
  const std::vector<Demotion> entries = schedule.compute_demotions({7}, {.height = {6}}, successor);
  const VoteData naming{{7}, {}, 42, entries};
  const VoteData last{{8}, {}, 42, schedule.compute_demotions({8}, naming)};
  EXPECT_EQ(schedule.get_leader({8}, naming), 42);
  EXPECT_EQ(schedule.get_next_term_leader({8}, naming), successor);
  EXPECT_EQ(schedule.get_leader({9}, naming), leader);
  EXPECT_EQ(schedule.get_leader({9}, last), successor);
  EXPECT_EQ(schedule.get_leader({13}, last), get_term_leader(3));
  EXPECT_TRUE(schedule.compute_demotions({9}, last).empty());

  const Demotion suspension{kAnySuccessor, {803}};
  EXPECT_EQ(schedule.compute_demotions({9}, naming), (std::vector<Demotion>{{42, {802}}}));
  EXPECT_EQ(schedule.compute_demotions({13}, naming), (std::vector<Demotion>{suspension, {42, {803}}}));
  EXPECT_EQ(schedule.compute_demotions({13}, last), std::vector{suspension});
  EXPECT_EQ(schedule.compute_demotions({17}, last).back().validator, get_term_leader(3));
}

TEST_F(LeaderScheduleTest, ALeaderMayTakeTheNextTermDuringARecoveryOrSuspensionAndIsDemotedIfItFails) {
  const Demotion suspension{kAnySuccessor, {800}};
  const VoteData parent{{6}, {}, 42, {suspension}};
  EXPECT_FALSE(schedule.may_hand_over({7}, parent, 8));
  EXPECT_TRUE(schedule.may_hand_over({7}, parent, 42));
  EXPECT_FALSE(schedule.may_hand_over({7}, {{6}, {}, 42, {{kAnySuccessor, {2}}}}, 42)) << "one hand-over per term";
  const VoteData last{{8}, {}, 42, schedule.compute_demotions({7}, parent, 42)};
  EXPECT_EQ(schedule.get_leader({9}, last), 42);
  EXPECT_EQ(schedule.compute_demotions({9}, last), std::vector{suspension});
  EXPECT_EQ(schedule.compute_demotions({13}, last), (std::vector<Demotion>{suspension, {42, {803}}}));
}

// Even 33 that are adjacent in the permutation.
TEST_F(LeaderScheduleTest, LeadersThatAlwaysFailNeverComeTwiceInARow) {
  std::set<PeerIndex> faulty;
  for (std::uint64_t term = 20; faulty.size() < 33; term += 2) faulty.insert(get_term_leader(term));
  VoteData parent{.height = network.chain.get_first_height({20}) - 1};
  std::size_t failure_count = 0;
  for (Term term{20}; term < Term{600}; term = term + 1) {
    const Height height = network.chain.get_first_height(term);
    if (faulty.contains(schedule.get_leader(height, parent))) {
      ASSERT_EQ(height, parent.height + 1) << "term " << term.value;
      ++failure_count;
    } else {
      parent = {.height = height + 3, .demotions = schedule.compute_demotions(height, parent)};
    }
  }
  EXPECT_EQ(failure_count, 33U);
}

}  // namespace
}  // namespace furrow::consensus
