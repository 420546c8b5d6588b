#include "consensus_fixture.h"

namespace furrow::consensus {
namespace {

TEST_F(ConsensusTest, HeightsOfATermShareOneReserve) {
  enter_first_voting_term();
  EXPECT_EQ(count_suspicions_after(240ms), 0U);
  const Block block = propose_block(9);
  finish_fsync();
  certify_block(block);
  receive_message(leader, certificates);
  EXPECT_EQ(count_suspicions_after(40ms), 0U);
  EXPECT_EQ(count_suspicions_after(20ms), 1U);
  EXPECT_EQ(get_count("consensus_suspicions_total", "timer_expired"), 1);
}

TEST_F(ConsensusTest, APauseOfTheOwnProcessCausesNoSuspicion) {
  enter_first_voting_term();
  driver.pause_component(600ms);
  EXPECT_EQ(count_suspicions_after(50ms), 0U);
  EXPECT_GT(count_suspicions_after(1100ms), 0U);
}

TEST_F(ConsensusTest, SuspectsALeaderWhoseProposalCanNoLongerBeCertifiedInTime) {
  enter_first_voting_term();
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 200ms)});
  // The timer expires after 1,040 ms.
  EXPECT_EQ(count_suspicions_after(830ms), 0U);
  EXPECT_EQ(count_suspicions_after(20ms), 1U);
}

TEST_F(ConsensusTest, AnAbstainingValidatorSignsATimeoutOnlyWithAQuorum) {
  const std::uint64_t nonce = take_sent<CertificateQuery>().back().message.nonce;
  for (const PeerIndex peer : list_peers()) receive_message(peer, CertificateAnswer{nonce, certificates});
  EXPECT_EQ(take_sent<Suspicion>().at(0).message, (Suspicion{{1}, true}));
  EXPECT_EQ(count_timeouts_after(10ms), 0U);
  receive_message(leader, CertificateQuery{});
  EXPECT_EQ(take_sent<CertificateAnswer>().at(0).message.max_opened_term, Term{0});
  for (const PeerIndex peer : list_voters()) receive_message(peer, Suspicion{{1}});
  EXPECT_EQ(count_timeouts_after(0ms), 1U);
  receive_message(leader, CertificateQuery{});
  EXPECT_EQ(take_sent<CertificateAnswer>().at(0).message.max_opened_term, Term{1});
}

TEST_F(ConsensusTest, SuspectsAtOnceOnADeadLink) {
  driver.advance_time(410ms);
  enter_first_voting_term();
  take_sent<Suspicion>();
  driver.deliver_message(LinkChanged{leader, false});
  EXPECT_EQ(count_suspicions_after(0ms), 1U);
  EXPECT_EQ(get_count("consensus_suspicions_total", "leader_link_down"), 1);
}

// The last validator signs none of the fixture's QCs.
class SilentLeaderTest : public ConsensusTest, public testing::WithParamInterface<bool> {};

TEST_P(SilentLeaderTest, IsSuspectedAtOnceUnlessOneOfItsVotesHasArrived) {
  enter_first_voting_term();
  const PeerIndex absent = list_peers().back();
  demotions = {{leader, {1'000}}};
  Height height{8};
  for (int count = 0; count < 120 || schedule.get_leader(height + 1, certificates.highest_qc.data) != absent; ++count) {
    driver.advance_time(100ms);
    for (const PeerIndex peer : list_peers()) {
      if (GetParam() && count % 10 == 0) receive_message(peer, Vote{});
    }
    certify_block(Block{BlockContent{height = height + 4}});
    receive_message(leader, certificates);
  }
  EXPECT_EQ(get_count("consensus_suspicions_total", "leader_silent") == 0, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Votes, SilentLeaderTest, testing::Bool());

// The validator has voted at height 9, and no QC follows.
class LateCertificateTest : public ConsensusTest {
 protected:
  LateCertificateTest() {
    enter_first_voting_term();
    block = propose_block(9);
    finish_fsync();
    vote = take_sent<Vote>().at(0).message;
  }

  Block block;
  Vote vote;
};

TEST_F(LateCertificateTest, BroadcastsItsLatestVoteEverySecond) {
  certify_block(block);
  receive_message(leader, certificates);
  driver.advance_time(3s);
  const auto votes = take_sent<Vote>();
  EXPECT_EQ(votes.size(), 3U);
  EXPECT_EQ(votes.at(0).peers, list_peers());
}

TEST_F(LateCertificateTest, VotersFormItWithoutTheLeader) {
  driver.advance_time(50ms);
  EXPECT_EQ(take_sent<Vote>().at(0).peers, list_peers());
  take_sent<Certificates>();
  for (const std::size_t index : {0, 1, 2, 3}) receive_message(list_voters()[index], vote);
  driver.advance_time(50ms);
  const auto sent = take_sent<Certificates>();
  ASSERT_EQ(sent.size(), 1U);
  EXPECT_EQ(sent[0].peers, std::vector{leader});
  EXPECT_EQ(sent[0].message.highest_qc.data, vote.data);
}

TEST_F(LateCertificateTest, ResendsItsVoteOnANewLink) {
  driver.deliver_message(LinkChanged{leader, true});
  EXPECT_EQ(take_sent<Vote>().at(0).peers, std::vector{leader});
}

TEST_F(LateCertificateTest, WaitsSecondsForSlowVotersAndSpendsNoReserve) {
  EXPECT_EQ(count_suspicions_after(4s), 0U);
  certify_block(block);
  receive_message(leader, certificates);
  EXPECT_EQ(count_suspicions_after(240ms), 0U);
  EXPECT_EQ(count_suspicions_after(20ms), 1U);
}

TEST_F(LateCertificateTest, LeaderMayOmitNeededVotersOnlyOncePerTermAndSpendsItsReserve) {
  for (const std::size_t index : {0, 1}) receive_message(list_voters()[index], Suspicion{{9}});
  EXPECT_EQ(count_suspicions_after(1s), 0U);
  certify_block(block);
  propose_block(10);
  finish_fsync();
  receive_message(list_voters()[0], Suspicion{{10}});
  EXPECT_EQ(count_suspicions_after(60ms), 1U);
}

TEST_F(LateCertificateTest, WaitForSlowVotersIsFinite) { EXPECT_GT(count_suspicions_after(5s), 0U); }

TEST_F(LateCertificateTest, ForwardsTheProposalToPeersThatHaveNotVoted) {
  for (const std::size_t index : {0, 1, 2}) receive_message(list_voters()[index], vote);
  driver.advance_time(260ms);
  std::set<PeerIndex> recipients;
  for (const auto& sent : take_sent<Proposal>()) recipients.insert(sent.peers.begin(), sent.peers.end());
  EXPECT_EQ(recipients, (std::set{leader, list_voters()[3], list_voters()[4]}));
}

TEST_F(LateCertificateTest, SuspectsOnTimeIfMoreThanFPeersDo) {
  for (const std::size_t index : {0, 1, 2}) receive_message(list_voters()[index], Suspicion{{9}});
  EXPECT_EQ(count_suspicions_after(260ms), 1U);
}

TEST_F(LateCertificateTest, SuspectsOnTimeIfOnePeerRefusesTheBlock) {
  receive_message(list_voters()[0], Suspicion{{9}, true});
  EXPECT_EQ(count_suspicions_after(240ms), 0U);
  EXPECT_EQ(count_suspicions_after(20ms), 1U);
}

TEST_F(LateCertificateTest, SuspectsOnTimeIfOnePeerVotesForAnotherBlock) {
  vote.data.block_id = {};
  receive_message(list_voters()[0], vote);
  EXPECT_EQ(count_suspicions_after(260ms), 1U);
}

TEST_F(ConsensusTest, AnnouncesARefusedPayloadAlsoAfterItsFirstSuspicion) {
  enter_first_voting_term();
  ASSERT_EQ(count_suspicions_after(260ms), 1U);
  driver.deliver_message(PayloadRefused{propose_block(9, {{Hash{{1}}, 36}}).get_digest()});
  EXPECT_EQ(take_sent<Suspicion>().at(0).message, (Suspicion{{9}, true}));
}

TEST_F(ConsensusTest, DistantMinorityDoesNotLengthenTheWaitForAnotherLeadersProposal) {
  enter_first_voting_term();
  std::vector<Duration> round_trips(7, 1ms);
  for (const std::size_t index : {0, 1}) round_trips[list_voters()[index]] = 250ms;
  driver.deliver_message(RoundTripsMeasured{round_trips});
  EXPECT_EQ(count_suspicions_after(260ms), 1U);
}

TEST_F(ConsensusTest, GrantsNoReserveWhenFewerThanAQuorumCanVote) {
  enter_first_voting_term();
  for (const std::size_t index : {0, 1}) driver.deliver_message(LinkChanged{list_voters()[index], false});
  receive_message(list_voters()[2], Timeout{{2}, certificates});
  EXPECT_EQ(count_suspicions_after(20ms), 0U);
  EXPECT_EQ(count_suspicions_after(60ms), 1U);
  EXPECT_EQ(get_count("consensus_suspicions_total", "too_few_voters"), 1);
}

TEST_F(ConsensusTest, KeepsVotingAfterItsOwnTimerAndFTimeouts) {
  enter_first_voting_term();
  for (const std::size_t index : {0, 1, 2}) receive_message(list_voters()[index], Timeout{{2}, certificates});
  EXPECT_EQ(count_timeouts_after(900ms), 0U);
  EXPECT_EQ(take_sent<Suspicion>().size(), 2U);  // The second is a repeat.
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

TEST_F(ConsensusTest, SuspectsOnceMoreThanFValidatorsHaveRefusedTheProposal) {
  enter_first_voting_term();
  propose_block(9);
  for (const std::size_t index : {0, 1, 2}) receive_message(list_voters()[index], Suspicion{{9}, index < 2});
  EXPECT_EQ(count_suspicions_after(0ms), 0U);
  receive_message(list_voters()[3], Suspicion{{9}, true});
  EXPECT_EQ(count_suspicions_after(0ms), 1U);
}

TEST_F(ConsensusTest, ALeaderThatLacksTheChainTimesOutAtOnce) {
  enter_first_voting_term();
  Height height{1'000};
  while (schedule.get_leader(height + 1, {.height = height}) != self) height = height + 4;
  certify_block(Block{BlockContent{height}}, ExecutionHeader{.height = height - 2});
  receive_message(leader, certificates);
  EXPECT_EQ(get_count("consensus_timeouts_total", "far_behind"), 1);
}

using MisbehavingLeaderTest = ConsensusTest;

TEST_F(MisbehavingLeaderTest, IsSuspectedAtOnceInItsRepeatedTerm) {
  enter_first_voting_term();
  const PeerIndex equivocator = leader;
  propose_block(9);
  propose_block(9, {}, 1);
  for (const PeerIndex voter : list_voters()) receive_message(voter, Suspicion{{9}});
  ASSERT_EQ(count_timeouts_after(0ms), 1U);
  take_sent<Suspicion>();
  open_term(3);
  receive_message(leader, certificates);
  EXPECT_EQ(count_suspicions_after(0ms), 0U);
  open_term(9);
  ASSERT_EQ(leader, equivocator);
  receive_message(leader, certificates);
  EXPECT_EQ(get_count("consensus_suspicions_total", "leader_misbehaved"), 1);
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

TEST_F(ConsensusTest, AnswersASuspicionAtALowerHeight) {
  enter_first_voting_term();
  take_sent<Certificates>();
  receive_message(list_voters()[0], Suspicion{{5}});
  EXPECT_EQ(take_sent<Certificates>().at(0).peers, std::vector{list_voters()[0]});
}

TEST_F(ConsensusTest, AllowsTheBlockIntervalOnlyWhileNoRequestIsOverdue) {
  enter_first_voting_term();
  certify_block(propose_block(9), ExecutionHeader{});
  finish_fsync();
  receive_message(leader, certificates);
  EXPECT_EQ(count_suspicions_after(100ms), 0U);
  driver.deliver_message(RequestsOverdue{true});
  EXPECT_EQ(count_suspicions_after(230ms), 0U);
  EXPECT_EQ(count_suspicions_after(20ms), 1U);
}

}  // namespace
}  // namespace furrow::consensus
