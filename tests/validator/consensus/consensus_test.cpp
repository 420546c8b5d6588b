#include <gtest/gtest-spi.h>

#include "consensus_fixture.h"

namespace furrow::consensus {
namespace {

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

TEST_F(ConsensusTest, RecoveryAsksANewPeerDespiteInflatedRoundTripsAndStillCountsTheEarlierQuery) {
  const std::uint64_t first_nonce = take_sent<CertificateQuery>().back().message.nonce;
  const std::vector<PeerIndex> peers = list_peers();
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 2s)});
  driver.deliver_message(LinkChanged{peers[5], false});
  driver.deliver_message(LinkChanged{peers[5], true});
  driver.advance_time(200ms);
  const auto queries = take_sent<CertificateQuery>();
  ASSERT_FALSE(queries.empty());
  for (const std::size_t index : {0, 1, 2}) receive_message(peers[index], CertificateAnswer{first_nonce, certificates});
  receive_message(peers[5], CertificateAnswer{queries.back().message.nonce, certificates});
  EXPECT_TRUE(is_recovering());
  receive_message(peers[3], CertificateAnswer{first_nonce, certificates});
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

TEST_F(ConsensusTest, VoteForInlineBatchesWaitsUntilTheMempoolServesThem) {
  enter_first_voting_term();
  const Batch batch{BatchContent{.requests = Bytes(9)}};
  Proposal proposal = make_proposal(9, {make_batch_reference(batch)});
  proposal.inline_batches = {batch};
  receive_message(leader, proposal);
  EXPECT_EQ(count_votes_after_fsync(), 0U);
  driver.deliver_message(PayloadReady{{proposal.block, {batch}}});
  EXPECT_EQ(count_votes_after_fsync(), 1U);
}

TEST_F(ConsensusTest, AValidatorWhoseExecutionLagsFetchesNoBatchThatCameInline) {
  enter_first_voting_term();
  for (std::uint64_t height = 9; height < 200; ++height) {
    leader = schedule.get_leader({height}, certificates.highest_qc.data);
    const Batch batch{BatchContent{.requests = Bytes(height)}};
    Proposal proposal = make_proposal(height, {make_batch_reference(batch)});
    proposal.inline_batches = {batch};
    receive_message(list_peers()[0], proposal);
    ASSERT_EQ((driver.take_messages<MempoolInput, FetchPayload>().back().inline_batches.size()), 1U) << height;
    certify_block(proposal.block);
  }
}

TEST_F(ConsensusTest, IgnoresAFollowersProposal) {
  enter_first_voting_term();
  receive_message(7, make_proposal(9));
  EXPECT_EQ(count_votes_after_fsync(), 0U);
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

// The margin cache of release 0.5.0 can give its validators another header than the upgraded ones.
class SplitHeaderTest : public ConsensusTest {
 protected:
  // All validators vote. This one and `upgraded_peer_count` peers sign the correct header.
  bool is_committed_with(std::size_t upgraded_peer_count) {
    enter_first_voting_term();
    const Block first = propose_block(9);
    certify_block(first);
    certify_block(propose_block(10));
    count_votes_after_fsync();
    propose_block(11);
    driver.deliver_message(BlockExecuted{{.height = {9}, .block_id = first.get_digest()}});
    finish_fsync();
    Vote vote = take_sent<Vote>().at(0).message;
    for (std::size_t index = 0; const PeerIndex peer : list_peers()) {
      if (index++ == upgraded_peer_count) vote.data.committed_header.value().state_hash = Hash{{1}};
      vote.signature = network.sign_digest(peer, hash_vote(network.chain, vote.data));
      receive_message(peer, vote);
    }
    return !driver.take_messages<ExecutionInput, CommitBlock>().empty();
  }
};

// Expected to fail: a known issue. No consensus rule may certify a header without a quorum, so only equal results can
// end it.
TEST_F(SplitHeaderTest, HalfUpgradedChainCommits) {
  const bool is_committed = is_committed_with(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_committed), "is_committed");
}

TEST_F(SplitHeaderTest, UpgradedQuorumCommits) { EXPECT_TRUE(is_committed_with(5)); }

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
  for (std::uint8_t height = 9; height <= 12; ++height) {
    certify_block(propose_block(height, make_largest_payload(height)));
  }
  EXPECT_EQ((driver.take_messages<MempoolInput, FetchPayload>().back().block->height), Height{12});
  leader = get_term_leader(3);
  propose_block(13, {{{}, 1}});
  for (const auto& fetch : driver.take_messages<MempoolInput, FetchPayload>())
    EXPECT_LT(fetch.block->height, Height{13});
}

TEST_F(ConsensusTest, RefusesBatchesAfterTwoTermsWithoutACertificate) {
  enter_first_voting_term();
  open_term(3);
  propose_block(13, {{Hash{{1}}, 36}});
  EXPECT_TRUE((driver.take_messages<MempoolInput, FetchPayload>().empty()));
  EXPECT_EQ(get_count("consensus_vote_refusals_total", "too_many_uncommitted_bytes"), 1);
}

TEST_F(ConsensusTest, RequiresNoOverdueBatchInABlockThatMustBeEmpty) {
  enter_first_voting_term();
  driver.deliver_message(RequiredBatches{{Hash{{1}}}});
  open_term(3);
  propose_block(13);
  EXPECT_EQ(count_votes_after_fsync(), 1U);
}

TEST_F(ConsensusTest, ReleasesTheOldestAbandonedPayloadsWithoutACommit) {
  enter_first_voting_term();
  std::vector<Block> siblings;
  for (std::uint8_t height = 9; height <= 14; ++height) {
    leader = schedule.get_leader({height}, certificates.highest_qc.data);
    siblings.push_back(propose_block(height, make_largest_payload(height)));
    const Block certified = make_proposal(height).block;
    certify_block(certified);
    receive_message(leader, certificates);
    receive_message(leader, BlockResponse{{certified}});
  }
  std::vector<Block> released;
  for (const auto& release : driver.take_messages<MempoolInput, ReleasePayload>()) released.push_back(release.block);
  EXPECT_EQ(released, (std::vector{siblings[0], siblings[1]}));
}

TEST_F(ConsensusTest, RefusesABatchThatIsListedTwice) {
  enter_first_voting_term();
  propose_block(9, {{Hash{{1}}, 36}, {Hash{{2}}, 36}, {Hash{{1}}, 36}});
  EXPECT_TRUE((driver.take_messages<MempoolInput, FetchPayload>().empty()));
  EXPECT_EQ(get_count("consensus_vote_refusals_total", "repeated_batch"), 1);
}

TEST_F(ConsensusTest, RefusesABatchThatAnAncestorLists) {
  enter_first_voting_term();
  certify_block(propose_block(9, {{Hash{{1}}, 36}}));
  certify_block(propose_block(10, {{Hash{{2}}, 36}}));
  propose_block(11, {{Hash{{1}}, 36}});
  EXPECT_EQ((driver.take_messages<MempoolInput, FetchPayload>().back().block->height), Height{10});
  EXPECT_EQ(get_count("consensus_vote_refusals_total", "repeated_batch"), 1);
}

TEST_F(ConsensusTest, RefusesAndSuspectsALeaderThatOmitsARequiredBatch) {
  enter_first_voting_term();
  const Batch batch{BatchContent{}};
  driver.deliver_message(RequiredBatches{{batch.get_digest()}});
  const Block block = propose_block(9, {make_batch_reference(batch)});
  driver.deliver_message(PayloadReady{{block, {batch}}});
  certify_block(block);
  certify_block(propose_block(10));
  EXPECT_EQ(count_votes_after_fsync(), 2U);

  driver.deliver_message(BlockExecuted{{.height = {9}, .block_id = block.get_digest()}});
  driver.deliver_message(RequiredBatches{{batch.get_digest(), Hash{{1}}}});
  propose_block(11);
  EXPECT_EQ(count_votes_after_fsync(), 0U);
  EXPECT_EQ(get_count("consensus_suspicions_total", "omitted_batch"), 1);
}

TEST_F(ConsensusTest, AValidatorThatIsFarBehindRequestsNoBlockAndStillReportsTheChain) {
  enter_first_voting_term();
  certify_block(Block{BlockContent{{1'001}}}, ExecutionHeader{.height = {999}});
  const Block block = propose_block(1'002);
  driver.advance_time(200ms);
  EXPECT_TRUE(take_sent<BlockRequest>().empty());
  const ProposalScheduled report = driver.take_messages<MempoolInput, ProposalScheduled>().back();
  EXPECT_EQ(report.uncommitted_blocks, std::vector{block});
  EXPECT_EQ(report.committed_height, Height{999});
  EXPECT_EQ((driver.take_messages<GatewayInput, ConsensusStatus>().back().health), ChainHealth::healthy);
}

TEST_F(ConsensusTest, AValidatorThatIsFarBehindPrefetchesTheSmallUncommittedBlocksOfAHaltedChain) {
  enter_first_voting_term();
  const Block parent{BlockContent{.height = {1'001}, .parent_height = {999}, .batches = {{Hash{{1}}, 100}}}};
  certify_block(parent, ExecutionHeader{.height = {999}});
  propose_block(1'002, make_largest_payload(2));
  driver.advance_time(510ms);
  const BlockRequest request = take_sent<BlockRequest>().at(0).message;
  EXPECT_EQ(request.block_id, parent.get_digest());
  EXPECT_EQ(request.committed_height, Height{999});
  receive_message(leader, BlockResponse{{parent}});
  driver.advance_time(1s);
  EXPECT_TRUE(take_sent<BlockRequest>().empty());
  const auto fetches = driver.take_messages<MempoolInput, FetchPayload>();
  ASSERT_EQ(fetches.size(), 1U);
  EXPECT_EQ(fetches.front().block, parent);
}

TEST_F(ConsensusTest, AValidatorThatIsFarBehindDelaysItsSuspicionOnlyForARecentProposal) {
  enter_first_voting_term();
  certify_block(Block{BlockContent{{1'001}}}, ExecutionHeader{.height = {999}});
  certify_block(propose_block(1'002));
  EXPECT_EQ(count_suspicions_after(1'900ms), 0U);
  EXPECT_GT(count_suspicions_after(1s), 0U);
  propose_block(1'003, {}, -3'000);
  EXPECT_GT(count_suspicions_after(1s), 0U);
}

TEST_F(ConsensusTest, RequestsARecentBlockAfterManySkippedHeights) {
  enter_first_voting_term();
  certify_block(Block{BlockContent{{303}}}, ExecutionHeader{.height = {301}});
  receive_message(leader, certificates);
  EXPECT_EQ(take_sent<BlockRequest>().size(), 1U);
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

TEST_F(ConsensusTest, VotesForAHandOverToBothLeadersAndKeepsTheTermsTimer) {
  enter_first_voting_term();
  driver.advance_time(240ms);
  const Block first = propose_block(9);
  ASSERT_EQ(count_votes_after_fsync(), 1U);
  driver.deliver_message(RequestsOverdue{true});
  certify_block(first, ExecutionHeader{});
  successor = list_voters()[0];
  certify_block(propose_block(10));
  finish_fsync();
  const auto vote = take_sent<Vote>().at(0);
  EXPECT_EQ(vote.peers, (std::vector{list_voters()[0], leader}));
  EXPECT_EQ(vote.message.data.proposer, list_voters()[0]);
  receive_message(leader, certificates);
  EXPECT_EQ(count_suspicions_after(100ms), 1U);
}

TEST_F(ConsensusTest, ASuccessorProposesWithoutAnotherFsync) {
  enter_first_voting_term();
  certify_block(propose_block(9), ExecutionHeader{});
  successor = self;
  certify_block(propose_block(10));
  EXPECT_EQ((driver.take_messages<MempoolInput, ProposalScheduled>().back().leader), self);
  finish_fsync();
  receive_message(leader, certificates);
  EXPECT_EQ((driver.take_messages<MempoolInput, SelectPayload>().at(0).height), Height{11});
}

TEST_F(ConsensusTest, ASuccessorForTheNextTermNeedsThatLeadersSignature) {
  enter_first_voting_term();
  certify_block(propose_block(9));
  certify_block(propose_block(10), ExecutionHeader{});
  successor = self;
  Proposal proposal = make_proposal(11);
  const auto count_refusals = [&](PeerIndex signer, Term term, PeerIndex named_validator) {
    proposal.hand_over_signatures = {
        {signer, network.sign_digest(signer, hash_hand_over(network.chain, term, named_validator))}};
    receive_message(leader, proposal);
    return get_count("consensus_vote_refusals_total", "invalid_successor");
  };
  receive_message(leader, proposal);
  EXPECT_EQ(count_refusals(leader, {3}, self), 2);
  EXPECT_EQ(count_refusals(get_term_leader(3), {4}, self), 3);
  EXPECT_EQ(count_refusals(get_term_leader(3), {3}, leader), 4);
  EXPECT_EQ(count_refusals(get_term_leader(3), {3}, self), 4);
  const ProposalScheduled next = driver.take_messages<MempoolInput, ProposalScheduled>().back();
  EXPECT_TRUE(next.height == Height{12} && next.leader == leader);
}

TEST_F(ConsensusTest, AQuorumOfDistinctValidatorsCanHandOverAnAbsentLeadersTerm) {
  enter_first_voting_term();
  certify_block(propose_block(9));
  certify_block(propose_block(10), ExecutionHeader{});
  successor = leader;
  Proposal proposal = make_proposal(11);
  const auto count_refusals = [&](const std::vector<PeerIndex>& signers) {
    const Hash digest = hash_hand_over(network.chain, {3}, leader);
    proposal.hand_over_signatures.clear();
    for (const PeerIndex signer : signers)
      proposal.hand_over_signatures.push_back({signer, network.sign_digest(signer, digest)});
    receive_message(leader, proposal);
    return get_count("consensus_vote_refusals_total", "invalid_successor");
  };
  EXPECT_EQ(count_refusals({0, 1, 2, 3}), 1);
  EXPECT_EQ(count_refusals({0, 1, 2, 3, 3}), 2);
  EXPECT_EQ(count_refusals({0, 1, 2, 3, 4}), 2);
  EXPECT_EQ((driver.take_messages<MempoolInput, ProposalScheduled>().back().height), Height{12});
}

TEST_F(ConsensusTest, RefusesAHandOverAfterAViewChange) {
  enter_first_voting_term();
  successor = self;
  propose_block(9);
  EXPECT_EQ(count_votes_after_fsync(), 0U);
  EXPECT_EQ(get_count("consensus_vote_refusals_total", "invalid_successor"), 1);
}

TEST_F(ConsensusTest, SendsRefusedBlocksAgainOnlyWhenExecutionResumes) {
  const auto count_executions = [&] { return driver.take_messages<ExecutionInput, ExecuteBlock>().size(); };
  enter_first_voting_term();
  const Block block = propose_block(9);
  driver.deliver_message(BlockRefused{block.get_digest()});
  certify_block(block);
  propose_block(10);
  driver.advance_time(5s);
  EXPECT_EQ(count_executions(), 1U);
  driver.deliver_message(ExecutionResumed{});
  EXPECT_EQ(count_executions(), 2U);
}

TEST_F(ConsensusTest, CommitThroughSyncDoesNotSendTheRestOfTheBranchAgain) {
  enter_first_voting_term();
  const Block block = propose_block(9);
  certify_block(block);
  propose_block(10);
  EXPECT_EQ((driver.take_messages<ExecutionInput, ExecuteBlock>().size()), 2U);
  driver.deliver_message(BlockCommitted{{.height = block->height, .block_id = block.get_digest()}, block});
  EXPECT_EQ((driver.take_messages<ExecutionInput, ExecuteBlock>().size()), 0U);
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

TEST_F(ConsensusTest, ExecutesAFetchedCommittedBlockWhileLaterOnesAreStillMissing) {
  enter_first_voting_term();
  const Block first = make_proposal(9).block;
  certify_block(first);
  receive_message(leader, certificates);
  certify_block(make_proposal(10).block);
  certify_block(make_proposal(11).block, ExecutionHeader{.height = {9}, .block_id = first.get_digest()});
  receive_message(leader, certificates);
  ASSERT_EQ(take_sent<BlockRequest>().size(), 2U);
  receive_message(leader, BlockResponse{{first}});
  EXPECT_EQ((driver.take_messages<ExecutionInput, ExecuteBlock>().at(0).full_block.block), first);
  EXPECT_EQ((driver.take_messages<ExecutionInput, CommitBlock>().size()), 1U);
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

TEST_F(ConsensusTest, ReportsAnOverdueCertificateHoweverLongTheRoundTripsAre) {
  const auto get_last_status = [&] { return driver.take_messages<GatewayInput, ConsensusStatus>().back(); };
  enter_first_voting_term();
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 3s)});
  driver.advance_time(490ms);
  EXPECT_EQ(get_last_status().health, ChainHealth::healthy);
  driver.advance_time(20ms);
  EXPECT_EQ(get_last_status().health, ChainHealth::uncertain);
}

TEST_F(ConsensusTest, StaysStalledUntilACertificateFormsEvenIfTheTimeoutGrows) {
  const auto list_statuses = [&] { return driver.take_messages<GatewayInput, ConsensusStatus>(); };
  enter_first_voting_term();
  driver.advance_time(1100ms);
  ASSERT_EQ(list_statuses().back().health, ChainHealth::stalled);
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 3s)});
  for (const ConsensusStatus& status : list_statuses()) EXPECT_EQ(status.health, ChainHealth::stalled);
  certificates.highest_tc = network.certify_timeout({2}, {0});
  receive_message(leader, certificates);
  EXPECT_EQ(list_statuses().at(0).health, ChainHealth::healthy);
}

TEST_F(ConsensusTest, ACentralValidatorReportsNoStallWhileRemoteTimersMayStillRun) {
  enter_first_voting_term();
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 100ms)});
  driver.advance_time(2s);
  EXPECT_EQ((driver.take_messages<GatewayInput, ConsensusStatus>().back().health), ChainHealth::uncertain);
  driver.advance_time(300ms);
  EXPECT_EQ((driver.take_messages<GatewayInput, ConsensusStatus>().back().health), ChainHealth::stalled);
}

// A program that was rolled back to the active rules version sends no signal on its new link.
TEST_F(ConsensusTest, ForgetsTheSignalOfAPeerThatReconnectsWithoutOne) {
  const auto get_signal_count = [&] {
    driver.advance_time(100ms);
    const auto statuses = driver.take_messages<GatewayInput, ConsensusStatus>();
    return statuses.empty() ? -1 : statuses.back().signal_count;
  };
  enter_first_voting_term();
  receive_message(leader, RulesSignal{kRulesVersion + 1});
  ASSERT_EQ(get_signal_count(), 1);
  for (const bool is_up : {false, true}) driver.deliver_message(LinkChanged{leader, is_up});
  EXPECT_EQ(get_signal_count(), 0);
}

TEST_F(ConsensusTest, ReportsAStallIfCertificatesFormAndCommitNothing) {
  enter_first_voting_term();
  for (std::uint64_t term = 2; term < 12; ++term) {
    EXPECT_EQ((driver.take_messages<GatewayInput, ConsensusStatus>().back().health), ChainHealth::healthy);
    driver.advance_time(500ms);
    certificates.highest_tc = network.certify_timeout({term}, {0});
    receive_message(leader, certificates);
  }
  EXPECT_EQ((driver.take_messages<GatewayInput, ConsensusStatus>().back().health), ChainHealth::stalled);
}

}  // namespace
}  // namespace furrow::consensus
