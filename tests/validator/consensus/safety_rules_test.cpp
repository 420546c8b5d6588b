#include "consensus/safety_rules.h"

#include <gtest/gtest.h>

#include "component_support/test_network.h"

namespace furrow::consensus {
namespace {

BlockContent make_content(std::uint64_t height, std::uint64_t parent_height) {
  return {.height = {height}, .parent_height = {parent_height}, .parent_id = hash_values(Domain::block, parent_height)};
}

class SafetyRulesTest : public testing::Test {
 protected:
  // Recovers at genesis, so terms 0 and 1 are sat out and height 9 is the first that may be signed.
  SafetyRulesTest() { rules.finish_recovery(); }

  void adopt_qc(std::uint64_t height) { rules.adopt_certificates({.highest_qc = {.data = {.height = {height}}}}); }
  void adopt_tc(std::uint64_t term) { rules.adopt_certificates({.highest_tc = TimeoutCertificate{{term}}}); }
  bool sign_vote(std::uint64_t height, std::uint64_t parent_height, std::uint64_t grandparent_height = 0) {
    return rules.sign_vote(make_content(height, parent_height), {grandparent_height}, {.height = {height}}).has_value();
  }

  TestNetwork network{4};
  SafetyRules rules{network.chain, network.signers[0]};
};

TEST_F(SafetyRulesTest, SignsNothingBeforeRecovery) {
  SafetyRules fresh{network.chain, network.signers[0]};
  EXPECT_FALSE(fresh.may_vote(make_content(1, 0)));
  EXPECT_FALSE(fresh.reserve_proposal());
  EXPECT_FALSE(fresh.sign_timeout());
}

TEST_F(SafetyRulesTest, SitsOutTwoTermsAfterRecovery) {
  EXPECT_FALSE(sign_vote(1, 0));
  adopt_qc(7);
  EXPECT_FALSE(sign_vote(8, 7));
  EXPECT_FALSE(rules.reserve_proposal());
  adopt_qc(8);
  EXPECT_TRUE(sign_vote(9, 8));
}

TEST_F(SafetyRulesTest, RecoveryLocksOnTheHighestCertifiedBlockItself) {
  adopt_qc(10);
  rules.finish_recovery();
  adopt_tc(3);
  EXPECT_FALSE(sign_vote(17, 9));
  EXPECT_TRUE(sign_vote(17, 10));
}

TEST_F(SafetyRulesTest, VotesOncePerHeightAndOnlyAtTheCurrentHeight) {
  adopt_qc(9);
  EXPECT_FALSE(sign_vote(9, 8));
  EXPECT_FALSE(sign_vote(1'000'000'000, 9));
  EXPECT_TRUE(sign_vote(10, 9));
  EXPECT_FALSE(sign_vote(10, 9));
}

TEST_F(SafetyRulesTest, RefusesAParentBelowTheLock) {
  adopt_qc(10);
  ASSERT_TRUE(sign_vote(11, 10, 9));
  adopt_tc(2);
  EXPECT_FALSE(sign_vote(13, 8));
  EXPECT_TRUE(sign_vote(13, 9));
}

TEST_F(SafetyRulesTest, TimeoutGivesUpTheRestOfTheTerm) {
  adopt_qc(9);
  ASSERT_EQ(rules.sign_timeout()->term, Term{2});
  adopt_qc(11);
  EXPECT_FALSE(sign_vote(12, 11));
  adopt_qc(12);
  EXPECT_TRUE(sign_vote(13, 12));
}

TEST_F(SafetyRulesTest, SignsOneProposalPerReservation) {
  adopt_qc(8);
  const Block block{make_content(9, 8)};
  EXPECT_FALSE(rules.sign_proposal(block));
  ASSERT_TRUE(rules.reserve_proposal());
  EXPECT_EQ(rules.get_record().last_proposed_height, Height{9});
  EXPECT_TRUE(rules.sign_proposal(block));
  EXPECT_FALSE(rules.reserve_proposal());
  EXPECT_FALSE(rules.sign_proposal(block));
}

TEST(CommitRuleTest, NeedsConsecutiveHeights) {
  const BlockContent parent = make_content(6, 5);
  EXPECT_EQ(find_block_to_commit(CommitRule::three_chain, make_content(7, 6), parent), parent.parent_id);
  EXPECT_FALSE(find_block_to_commit(CommitRule::three_chain, make_content(9, 6), parent));
  EXPECT_FALSE(find_block_to_commit(CommitRule::three_chain, make_content(10, 9), make_content(9, 6)));
  EXPECT_EQ(find_block_to_commit(CommitRule::two_chain, make_content(10, 9), make_content(9, 6)),
            make_content(10, 9).parent_id);
  EXPECT_FALSE(find_block_to_commit(CommitRule::two_chain, make_content(9, 6), parent));
}

}  // namespace
}  // namespace furrow::consensus
