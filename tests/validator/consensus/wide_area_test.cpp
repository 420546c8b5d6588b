// Votes to all, early proposals and their repairs.

#include "consensus_fixture.h"

namespace furrow::consensus {
namespace {

// The first voter is 2 ms away, and every other peer 90 ms.
class WideAreaTest : public ConsensusTest {
 protected:
  WideAreaTest() {
    measure_round_trips(90ms);
    enter_first_voting_term();
  }

  void measure_round_trips(Duration round_trip) {
    std::vector<Duration> round_trips(7, round_trip);
    round_trips[self] = {};
    round_trips[near_peer] = 2ms;
    driver.deliver_message(RoundTripsMeasured{round_trips});
  }
  Proposal make_early_proposal(const Block& parent, std::int64_t time_offset_ms = 0) {
    const Certificates held = certificates;
    certify_block(parent);
    Proposal proposal = make_proposal(parent->height.value + 1, {}, time_offset_ms);
    proposal.certificates = {};
    certificates = held;
    return proposal;
  }
  // Delivers every peer's vote for `block`.
  void receive_votes(const Block& block, std::optional<ExecutionHeader> header = {}) {
    const VoteData data{block->height, block.get_digest(), leader, {}, header};
    for (const PeerIndex peer : list_peers())
      receive_message(peer, Vote{data, network.sign_digest(peer, hash_vote(network.chain, data))});
  }
  std::vector<Hash> take_voted_block_ids() {
    finish_fsync();
    std::vector<Hash> block_ids;
    for (const auto& sent : take_sent<Vote>()) {
      if (sent_vote_digests.insert(hash_vote(network.chain, sent.message.data)).second)
        block_ids.push_back(sent.message.data.block_id);
    }
    return block_ids;
  }
  Block vote_for_first_block() {
    const Block block = propose_block(9);
    EXPECT_EQ(take_voted_block_ids(), std::vector{block.get_digest()});
    return block;
  }

  const PeerIndex near_peer = list_voters().front();
};

TEST_F(WideAreaTest, VoteGoesToAllPeers) {
  propose_block(9);
  finish_fsync();
  EXPECT_EQ(take_sent<Vote>().at(0).peers, list_peers());
}

TEST_F(ConsensusTest, RoundTripsThatLoadOrFaultyPeersInflateSendNoVoteToAll) {
  std::vector<Duration> round_trips(7, 2ms);
  round_trips[self] = {};
  round_trips[list_voters()[0]] = round_trips[list_voters()[1]] = 600ms;
  driver.deliver_message(RoundTripsMeasured{round_trips});
  enter_first_voting_term();
  certify_block(propose_block(9));
  EXPECT_EQ(count_votes_after_fsync(), 1U);
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 90ms)});
  propose_block(10);
  finish_fsync();
  EXPECT_EQ(take_sent<Vote>().at(0).peers, std::vector{leader});
}

TEST_F(WideAreaTest, EarlyProposalGetsAVoteOnlyAfterItsParentsQc) {
  const Block parent = vote_for_first_block();
  driver.take_messages<StorageInput, StoreBlock>();
  const Proposal early = make_early_proposal(parent);
  receive_message(leader, early);
  EXPECT_TRUE(take_voted_block_ids().empty());
  EXPECT_TRUE((driver.take_messages<StorageInput, StoreBlock>().empty()));
  receive_votes(parent);
  EXPECT_EQ(take_voted_block_ids(), std::vector{early.block.get_digest()});
}

TEST_F(WideAreaTest, EarlyProposalGetsNoVoteOnAQcForItsParentsSibling) {
  const Block parent = vote_for_first_block();
  receive_message(leader, make_early_proposal(parent));
  receive_votes(make_proposal(9, {}, 1).block);
  EXPECT_TRUE(take_voted_block_ids().empty());
}

TEST_F(WideAreaTest, EarlyProposalGetsNoVoteAfterATimeout) {
  const Block parent = vote_for_first_block();
  receive_message(leader, make_early_proposal(parent));
  for (const PeerIndex peer : list_peers()) receive_message(peer, Suspicion{parent->height});
  ASSERT_EQ(count_timeouts_after(1ms), 1U);
  receive_votes(parent);
  EXPECT_TRUE(take_voted_block_ids().empty());
}

TEST_F(WideAreaTest, OnlyTheLeadersFirstEarlyProposalCounts) {
  const Block parent = vote_for_first_block();
  const Proposal first = make_early_proposal(parent);
  receive_message(near_peer, make_early_proposal(parent, 1));
  receive_message(leader, first);
  receive_message(leader, make_early_proposal(parent, 2));
  receive_votes(parent);
  certify_block(parent);
  propose_block(10, {}, 3);
  EXPECT_EQ(take_voted_block_ids(), std::vector{first.block.get_digest()});
}

TEST_F(WideAreaTest, TimeoutReportsALocallyFormedQc) {
  const Block block = vote_for_first_block();
  receive_votes(block);
  for (const PeerIndex peer : list_peers()) receive_message(peer, Suspicion{block->height + 1});
  finish_fsync();
  EXPECT_EQ(take_sent<Timeout>().at(0).message.certificates.highest_qc.data.block_id, block.get_digest());
}

TEST_F(WideAreaTest, SecondBlockOfTheLeaderCausesASuspicionAtOnce) {
  vote_for_first_block();
  EXPECT_EQ(count_suspicions_after(1ms), 0U);
  propose_block(9, {}, 1);
  EXPECT_EQ(count_suspicions_after(0ms), 1U);
  EXPECT_EQ(get_count("consensus_suspicions_total", "leader_equivocated"), 1);
}

TEST_F(WideAreaTest, MoreThanFVotesForASiblingCauseASuspicionAtOnce) {
  vote_for_first_block();
  const VoteData data{{9}, make_proposal(9, {}, 1).block.get_digest(), leader};
  for (const std::size_t index : {0, 1, 2}) {
    EXPECT_EQ(count_suspicions_after(1ms), 0U);
    const PeerIndex voter = list_voters()[index];
    receive_message(voter, Vote{data, network.sign_digest(voter, hash_vote(network.chain, data))});
  }
  EXPECT_EQ(count_suspicions_after(0ms), 1U);
}

TEST_F(WideAreaTest, NearbyPeerWithoutAVoteGetsTheProposalOnce) {
  const Block block = vote_for_first_block();
  driver.advance_time(20ms);
  const auto repairs = take_sent<Proposal>();
  ASSERT_EQ(repairs.size(), 1U);
  EXPECT_EQ(repairs[0].peers, std::vector{near_peer});
  driver.advance_time(50ms);
  EXPECT_TRUE(take_sent<Proposal>().empty());

  certify_block(block);
  receive_message(near_peer, Vote{{propose_block(10)->height}});
  finish_fsync();
  driver.advance_time(20ms);
  EXPECT_TRUE(take_sent<Proposal>().empty());
}

}  // namespace
}  // namespace furrow::consensus
