#include "consensus/consensus.h"

#include <gtest/gtest.h>

#include <set>

#include "component_support/component_driver.h"
#include "consensus/block_tree.h"
#include "consensus/leader_schedule.h"

namespace furrow::consensus {
namespace {

using namespace std::chrono_literals;

// Drives the consensus component of one validator that leads none of terms 0 to 3. The test plays everything else.
class ConsensusTest : public testing::Test {
 protected:
  ConsensusTest() {
    driver.deliver_message(BlockCommitted{{.block_id = network.chain.get_id()}});
    for (const PeerIndex peer : list_peers()) driver.deliver_message(LinkChanged{peer, true});
    driver.deliver_message(SafetyLoaded{});
  }

  [[nodiscard]] PeerIndex get_term_leader(std::uint64_t term) const {
    return schedule.get_leader(network.chain.get_first_height({term}), {});
  }
  [[nodiscard]] PeerIndex find_validator_without_early_term() const {
    const std::set<PeerIndex> leaders{get_term_leader(0), get_term_leader(1), get_term_leader(2), get_term_leader(3)};
    PeerIndex validator = 0;
    while (leaders.contains(validator)) ++validator;
    return validator;
  }
  [[nodiscard]] std::vector<PeerIndex> list_peers() const {
    std::vector<PeerIndex> peers{0, 1, 2, 3, 4, 5, 6};
    std::erase(peers, self);
    return peers;
  }
  void receive_message(PeerIndex peer, ConsensusPeerMessage message) {
    driver.deliver_message(FromPeer<ConsensusPeerMessage>{peer, std::move(message)});
  }
  template <typename Message>
  auto take_sent() {
    return driver.take_peer_messages<ConsensusPeerMessage, Message>();
  }
  void finish_fsync() {
    for (const auto& persist : driver.take_messages<StorageInput, PersistSafety>()) {
      driver.deliver_message(SafetyPersisted{persist.sequence});
    }
  }
  bool is_recovering() { return driver.take_messages<GatewayInput, ConsensusStatus>().back().is_recovering; }

  // Finishes recovery at genesis and enters term 2, the first in which the validator may vote.
  void enter_first_voting_term() {
    const std::uint64_t nonce = take_sent<CertificateQuery>().back().message.nonce;
    for (const PeerIndex peer : list_peers()) receive_message(peer, CertificateAnswer{nonce, certificates});
    certificates.highest_tc = network.certify_timeout({1}, {0});
    receive_message(leader, certificates);
    finish_fsync();
    take_sent<Timeout>();
  }

  Block propose_block(std::uint64_t height, std::vector<BatchReference> batches = {}, std::int64_t time_offset_ms = 0) {
    const VoteData& parent = certificates.highest_qc.data;
    const Block block{BlockContent{{height},
                                   driver.now.unix_ms + height + time_offset_ms,
                                   leader,
                                   parent.height,
                                   parent.block_id,
                                   std::move(batches)}};
    const Hash digest = hash_proposal(network.chain, block->height, block.get_digest());
    receive_message(leader, Proposal{block, certificates, network.sign_digest(leader, digest)});
    return block;
  }
  void certify_block(const Block& block, std::optional<ExecutionHeader> header = {}) {
    certificates = {network.certify_vote({block->height, block.get_digest(), leader, {}, header})};
  }
  std::size_t count_votes_after_fsync() {
    finish_fsync();
    return take_sent<Vote>().size();
  }
  std::size_t count_timeouts_after(Duration duration) {
    driver.advance_time(duration);
    finish_fsync();
    return take_sent<Timeout>().size();
  }
  std::size_t count_suspicions_after(Duration duration) {
    driver.advance_time(duration);
    return take_sent<Suspicion>().size();
  }
  [[nodiscard]] std::vector<PeerIndex> list_voters() const {
    std::vector<PeerIndex> voters = list_peers();
    std::erase(voters, leader);
    return voters;
  }
  std::int64_t get_count(std::string_view name, std::string_view reason) {
    return driver.metrics.get_counter(name, "", fmt::format("reason=\"{}\"", reason)).get();
  }

  TestNetwork network{7};
  LeaderSchedule schedule{network.chain};
  PeerIndex self = find_validator_without_early_term();
  PeerIndex leader = get_term_leader(2);
  ComponentDriver<ConsensusInput> driver{network, self, make_consensus};
  Certificates certificates{make_genesis_certificate(network.chain)};
};

TEST_F(ConsensusTest, RecoveryCountsOnlyFreshAnswersOnConnectionsThatWereOpen) {
  const std::uint64_t nonce = take_sent<CertificateQuery>().back().message.nonce;
  const std::vector<PeerIndex> peers = list_peers();
  driver.deliver_message(LinkChanged{peers[3], false});
  driver.deliver_message(LinkChanged{peers[3], true});
  for (const std::size_t index : {0, 1, 2, 2, 3}) receive_message(peers[index], CertificateAnswer{nonce, certificates});
  receive_message(peers[4], CertificateAnswer{nonce - 1, certificates});
  EXPECT_TRUE(is_recovering());
  receive_message(peers[4], CertificateAnswer{nonce, certificates});
  EXPECT_FALSE(is_recovering());
}

TEST_F(ConsensusTest, VoteWaitsForPayloadAndFsync) {
  enter_first_voting_term();
  const Batch batch{BatchContent{}};
  const Block block = propose_block(9, {{batch.get_digest(), 36}});
  EXPECT_EQ((driver.take_messages<MempoolInput, FetchPayload>().size()), 1U);
  EXPECT_EQ(count_votes_after_fsync(), 0U);
  driver.deliver_message(PayloadReady{{block, {batch}}});
  EXPECT_EQ((driver.take_messages<StorageInput, StoreBlock>().size()), 1U);
  EXPECT_TRUE(take_sent<Vote>().empty());
  EXPECT_EQ(count_votes_after_fsync(), 1U);
}

TEST_F(ConsensusTest, ThirdVoteSignsTheFirstHeaderAndItsCertificateCommits) {
  enter_first_voting_term();
  const Block first = propose_block(9);
  certify_block(first);
  certify_block(propose_block(10));
  EXPECT_EQ(count_votes_after_fsync(), 2U);
  const Block third = propose_block(11);
  EXPECT_EQ(count_votes_after_fsync(), 0U);

  const ExecutionHeader header{.height = {9}, .block_id = first.get_digest()};
  driver.deliver_message(BlockExecuted{header});
  finish_fsync();
  EXPECT_EQ(take_sent<Vote>().at(0).message.data.committed_header, header);
  EXPECT_TRUE((driver.take_messages<ExecutionInput, CommitBlock>().empty()));
  certify_block(third, header);
  receive_message(leader, certificates);
  EXPECT_EQ((driver.take_messages<ExecutionInput, CommitBlock>().size()), 1U);
}

TEST_F(ConsensusTest, ViewChangeDiscardsShadowStatesOffTheCertifiedBranch) {
  enter_first_voting_term();
  const Block certified = propose_block(9);
  certify_block(certified);
  propose_block(10);
  certificates.highest_tc = network.certify_timeout({2}, {9});
  receive_message(leader, certificates);
  EXPECT_EQ((driver.take_messages<ExecutionInput, DiscardShadowStates>().at(0).above_block_id), certified.get_digest());
}

TEST_F(ConsensusTest, VotesOnceAndReportsAnEquivocatingLeader) {
  enter_first_voting_term();
  propose_block(9);
  propose_block(9, {}, 1);
  propose_block(9, {}, 2);
  EXPECT_EQ(count_votes_after_fsync(), 1U);
  const auto reports = driver.take_messages<StorageInput, StoreEquivocation>();
  ASSERT_EQ(reports.size(), 1U);
  EXPECT_EQ(reports[0].equivocation.validator, leader);
}

TEST_F(ConsensusTest, IgnoresProposalByAnotherValidator) {
  enter_first_voting_term();
  leader = get_term_leader(3);
  propose_block(9);
  EXPECT_EQ(count_votes_after_fsync(), 0U);
}

TEST_F(ConsensusTest, RefusesBackdatedBlock) {
  enter_first_voting_term();
  propose_block(9, {}, -2'100);
  EXPECT_EQ(count_votes_after_fsync(), 0U);
  EXPECT_EQ(get_count("consensus_vote_refusals_total", "invalid_time"), 1);
}

TEST_F(ConsensusTest, DelaysEarlyBlock) {
  enter_first_voting_term();
  propose_block(9, {}, 2'100);
  EXPECT_EQ(count_votes_after_fsync(), 0U);
  driver.advance_time(120ms);
  EXPECT_EQ(count_votes_after_fsync(), 1U);
}

TEST_F(ConsensusTest, RefusesDataPastTheUncommittedLimit) {
  enter_first_voting_term();
  const BatchReference full{{}, network.chain.get_genesis().max_block_bytes};
  for (std::uint64_t height = 9; height <= 12; ++height) certify_block(propose_block(height, {full}));
  EXPECT_EQ((driver.take_messages<MempoolInput, FetchPayload>().back().block->height), Height{12});
  leader = get_term_leader(3);
  propose_block(13, {{{}, 1}});
  for (const auto& fetch : driver.take_messages<MempoolInput, FetchPayload>())
    EXPECT_LT(fetch.block->height, Height{13});
}

TEST_F(ConsensusTest, HeightsOfATermShareOneReserve) {
  enter_first_voting_term();
  const Block block = propose_block(9);
  finish_fsync();
  EXPECT_EQ(count_suspicions_after(480ms), 0U);
  certify_block(block);
  receive_message(leader, certificates);
  EXPECT_EQ(count_suspicions_after(290ms), 0U);
  EXPECT_EQ(count_suspicions_after(20ms), 1U);
  EXPECT_EQ(get_count("consensus_suspicions_total", "timer_expired"), 1);
}

TEST_F(ConsensusTest, SuspectsAtOnceOnADeadLink) {
  driver.advance_time(410ms);
  enter_first_voting_term();
  take_sent<Suspicion>();
  driver.deliver_message(LinkChanged{leader, false});
  EXPECT_EQ(count_suspicions_after(0ms), 1U);
  EXPECT_EQ(get_count("consensus_suspicions_total", "leader_link_down"), 1);
}

TEST_F(ConsensusTest, KeepsVotingAfterItsOwnTimerAndFTimeouts) {
  enter_first_voting_term();
  for (const std::size_t index : {0, 1, 2}) receive_message(list_voters()[index], Timeout{{2}, certificates});
  EXPECT_EQ(count_timeouts_after(900ms), 0U);
  EXPECT_EQ(take_sent<Suspicion>().size(), 1U);
  propose_block(9);
  EXPECT_EQ(count_votes_after_fsync(), 1U);
}

TEST_F(ConsensusTest, TimesOutOnceAQuorumSuspectsAtTheCurrentHeight) {
  enter_first_voting_term();
  certify_block(propose_block(9));
  receive_message(leader, certificates);
  const std::vector<PeerIndex> voters = list_voters();
  for (const PeerIndex voter : voters) receive_message(voter, Suspicion{{9}});
  receive_message(voters[0], Timeout{{2}, certificates});
  for (const std::size_t index : {1, 2, 3}) receive_message(voters[index], Suspicion{{10}});
  EXPECT_EQ(count_timeouts_after(0ms), 0U);
  receive_message(voters[4], Suspicion{{10}});
  EXPECT_TRUE(take_sent<Timeout>().empty());
  EXPECT_EQ(count_timeouts_after(0ms), 1U);
  EXPECT_EQ(get_count("consensus_timeouts_total", "quorum_suspects_leader"), 1);
}

TEST_F(ConsensusTest, FollowsTheTimeoutOfTheLeader) {
  enter_first_voting_term();
  receive_message(leader, Timeout{{2}, certificates});
  EXPECT_EQ(count_timeouts_after(0ms), 1U);
}

TEST_F(ConsensusTest, AsksForTheCertificatesOfAPeerThatSuspectsAtAGreaterHeight) {
  enter_first_voting_term();
  receive_message(list_voters()[0], Suspicion{{11}});
  EXPECT_EQ(take_sent<CertificateQuery>().at(0).peers, std::vector{list_voters()[0]});
}

TEST_F(ConsensusTest, SendsTheLastVoteOfATermToTheNextLeaderToo) {
  enter_first_voting_term();
  for (std::uint64_t height = 9; height <= 12; ++height) {
    const Block block = propose_block(height);
    driver.deliver_message(BlockExecuted{{.height = {height}, .block_id = block.get_digest()}});
    finish_fsync();
    const std::vector<PeerIndex> peers = take_sent<Vote>().at(0).peers;
    EXPECT_EQ(std::set(peers.begin(), peers.end()), (std::set{leader, height == 12 ? get_term_leader(3) : leader}));
    certify_block(block);
  }
}

TEST_F(ConsensusTest, ForwardsTheOpeningCertificateToALeaderThatHasNotProposed) {
  enter_first_voting_term();
  take_sent<Certificates>();
  driver.advance_time(30ms);
  EXPECT_EQ(take_sent<Certificates>().at(0).peers, std::vector{leader});
}

TEST_F(ConsensusTest, FetchesAMissingParentAndAcceptsOnlyThatBlock) {
  enter_first_voting_term();
  const Block parent{BlockContent{{9}, driver.now.unix_ms, leader, {0}, network.chain.get_id()}};
  certify_block(parent);
  propose_block(10);
  EXPECT_EQ(take_sent<BlockRequest>().at(0).message.block_id, parent.get_digest());
  receive_message(leader, BlockResponse{{Block{BlockContent{{9}}}}});
  EXPECT_EQ(count_votes_after_fsync(), 0U);
  receive_message(leader, BlockResponse{{parent}});
  EXPECT_EQ(count_votes_after_fsync(), 1U);
}

TEST_F(ConsensusTest, LimitsTheAnswersToAFloodingPeerOnly) {
  for (std::uint64_t nonce = 0; nonce < 1000; ++nonce) receive_message(leader, CertificateQuery{nonce});
  EXPECT_EQ(take_sent<CertificateAnswer>().size(), 10U);
  receive_message(get_term_leader(3), CertificateQuery{});
  EXPECT_EQ(take_sent<CertificateAnswer>().size(), 1U);
}

TEST_F(ConsensusTest, AnswersTheQueryOfAPeerThatExceedsItsBlockRequestLimit) {
  for (int count = 0; count < 20; ++count) receive_message(leader, BlockRequest{});
  receive_message(leader, CertificateQuery{});
  EXPECT_EQ(take_sent<CertificateAnswer>().size(), 1U);
}

TEST(BlockTreeTest, KeepsALongCertifiedBranchUntilItsCommitIsCertified) {
  BlockTree tree;
  BlockTree::BlockKey tip;
  const auto extend_branch = [&] {
    const Block block{BlockContent{.height = tip.height + 4, .parent_height = tip.height, .parent_id = tip.id}};
    tree.add_block(block);
    tip = {block->height, block.get_digest()};
  };
  for (std::size_t count = 0; count < BlockTree::kCapacity + 10; ++count) extend_branch();
  EXPECT_TRUE(tree.find_branch(tip).is_complete);
  tree.set_certified_commit_height(tip.height);
  extend_branch();
  EXPECT_FALSE(tree.has_block_at({4}));
}

TEST(BlockTreeTest, DropsTheLowestBlockPastItsCapacity) {
  BlockTree tree;
  for (std::uint64_t height = 1; height <= BlockTree::kCapacity + 1; ++height)
    tree.add_block(Block{BlockContent{{height}}});
  EXPECT_FALSE(tree.has_block_at({1}));
  EXPECT_TRUE(tree.has_block_at({2}));
}

TEST_F(ConsensusTest, ReportsAnOverdueCertificateHoweverLongTheRoundTripsAre) {
  const auto get_last_status = [&] { return driver.take_messages<GatewayInput, ConsensusStatus>().back(); };
  enter_first_voting_term();
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 3s)});
  driver.advance_time(840ms);
  EXPECT_FALSE(get_last_status().is_certificate_overdue);
  driver.advance_time(20ms);
  const ConsensusStatus status = get_last_status();
  EXPECT_TRUE(status.is_certificate_overdue);
  EXPECT_FALSE(status.is_stalled);
}

TEST_F(ConsensusTest, StaysStalledUntilACertificateFormsEvenIfTheTimeoutGrows) {
  const auto list_statuses = [&] { return driver.take_messages<GatewayInput, ConsensusStatus>(); };
  enter_first_voting_term();
  driver.advance_time(1100ms);
  ASSERT_TRUE(list_statuses().back().is_stalled);
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 3s)});
  EXPECT_TRUE(list_statuses().empty());
  certificates.highest_tc = network.certify_timeout({2}, {0});
  receive_message(leader, certificates);
  EXPECT_FALSE(list_statuses().at(0).is_stalled);
}

}  // namespace
}  // namespace furrow::consensus
