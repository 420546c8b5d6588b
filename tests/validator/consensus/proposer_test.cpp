#include "consensus_fixture.h"

namespace furrow::consensus {
namespace {

std::vector<PeerIndex> make_senders(PeerIndex relay, PeerIndex leader, const std::vector<PeerIndex>& recipients) {
  std::vector<PeerIndex> senders(7, leader);
  for (const PeerIndex recipient : recipients) senders[recipient] = relay;
  return senders;
}

// The validator leads a term that a TC has just opened.
class ProposerTest : public ConsensusTest {
 protected:
  ProposerTest() {
    enter_first_voting_term();
    std::uint64_t term = 4;
    while (get_term_leader(term) != self) ++term;
    certificates.highest_tc = network.certify_timeout({term - 1}, {0});
    receive_message(leader, certificates);
    EXPECT_TRUE(take_selections().empty());
    finish_fsync();
    leader = self;
  }

  std::vector<SelectPayload> take_selections() { return driver.take_messages<MempoolInput, SelectPayload>(); }

  auto answer_selection(const SelectPayload& selection, const std::vector<Batch>& batches) {
    PayloadSelected answer{selection.height, selection.parent_id, {}, batches};
    for (const Batch& entry : batches) answer.batches.push_back(make_batch_reference(entry));
    driver.deliver_message(answer);
    return take_sent<Proposal>();
  }

  // Proposes `batches`, and has the block certified by a QC that commits, so that pacing applies.
  void complete_round(const std::vector<Batch>& batches) {
    const Block block = answer_selection(take_selections().at(0), batches).at(0).message.block;
    const VoteData data{block->height, block.get_digest(), self, {}, ExecutionHeader{}};
    take_sent<Certificates>();
    for (const PeerIndex peer : list_peers()) receive_message(peer, Vote{data});
  }

  const Batch batch{BatchContent{.requests = Bytes(1000)}};
};

TEST_F(ProposerTest, WaitsForWorkUntilTheBlockIntervalAndBroadcastsTheQcMeanwhile) {
  complete_round({});
  complete_round({});
  const MonotonicTime due_time = driver.now.monotonic + network.chain.get_block_interval();
  EXPECT_EQ(take_sent<Certificates>().size(), 1U);
  driver.advance_time(network.chain.get_min_block_interval());
  EXPECT_TRUE(take_selections().at(0).deadline == due_time);
}

TEST_F(ProposerTest, KeepsTheLeastSpacingAndNeedsNoFsyncWithinItsTerm) {
  complete_round({batch});
  complete_round({});
  EXPECT_TRUE(take_sent<Certificates>().empty());
  driver.advance_time(network.chain.get_min_block_interval() - 1ms);
  EXPECT_TRUE(take_selections().empty());
  driver.advance_time(1ms);
  EXPECT_TRUE(take_selections().at(0).deadline == driver.now.monotonic);
}

TEST_F(ProposerTest, SendsOnlyAnUncertifiedProposalOnANewLink) {
  const auto count_resent_proposals = [&] {
    for (const bool is_up : {false, true}) driver.deliver_message(LinkChanged{list_peers()[0], is_up});
    return take_sent<Proposal>().size();
  };
  complete_round({batch});
  EXPECT_EQ(count_resent_proposals(), 0U);
  answer_selection(take_selections().at(0), {});
  EXPECT_EQ(count_resent_proposals(), 1U);
}

TEST_F(ProposerTest, RelaysReachEveryPeerOnceAndSilentPeersGetADirectCopy) {
  complete_round({batch});
  const auto relayed = answer_selection(take_selections().at(0), {batch});
  std::multiset<PeerIndex> reached;
  for (const auto& [peers, proposal] : relayed) {
    EXPECT_EQ(proposal.inline_batches, std::vector{batch});
    reached.insert(peers.begin(), peers.end());
    for (const PeerIndex peer : list_peers()) {
      if (std::ranges::count(peers, proposal.senders.at(peer)) > 0) reached.insert(peer);
    }
  }
  std::vector<PeerIndex> peers = list_peers();
  const auto& [relays, proposal] = relayed.at(0);
  EXPECT_GT(std::ranges::count(proposal.senders, relays[0]), std::ranges::count(proposal.senders, relays[2]));
  EXPECT_EQ(std::vector(reached.begin(), reached.end()), peers);

  receive_message(peers.back(), Vote{{relayed[0].message.block->height}});
  peers.pop_back();
  driver.advance_time(20ms);
  const auto direct = take_sent<Proposal>();
  EXPECT_EQ(direct.at(0).peers, peers);
  EXPECT_TRUE(direct[0].message.senders.empty());
}

TEST_F(ProposerTest, MajorSendersNeedNoRelay) {
  complete_round({batch});
  const SelectPayload selection = take_selections().at(0);
  driver.deliver_message(
      PayloadSelected{selection.height, selection.parent_id, {make_batch_reference(batch)}, {batch}, list_peers()});
  const auto sent = take_sent<Proposal>().at(0);
  EXPECT_TRUE(std::ranges::is_permutation(sent.peers, list_peers()));
  EXPECT_EQ(sent.message.senders, std::vector(7, self));
}

TEST_F(ConsensusTest, RelaysOnlyTheLeadersFirstValidProposalAndNotToItself) {
  enter_first_voting_term();
  const PeerIndex recipient = list_voters()[0];
  const auto count_relayed = [&](Proposal proposal) {
    proposal.senders = make_senders(self, leader, {recipient, self});
    receive_message(leader, proposal);
    const auto relayed = take_sent<Proposal>();
    for (const auto& copy : relayed) EXPECT_TRUE(copy.peers == std::vector{recipient} && copy.message.senders.empty());
    return relayed.size();
  };
  Proposal forged = make_proposal(9);
  forged.signature = {};
  EXPECT_EQ(count_relayed(forged), 0U);
  EXPECT_EQ(count_relayed(make_proposal(9)), 1U);
  EXPECT_EQ(count_relayed(make_proposal(9, {}, 1)), 0U);
}

TEST_F(ConsensusTest, DoesNotRelayAProposalThatIsPaddedWithHandOverSignatures) {
  enter_first_voting_term();
  Proposal proposal = make_proposal(9);
  proposal.senders = make_senders(self, leader, {list_voters()[0]});
  proposal.hand_over_signatures.resize(7000);
  receive_message(leader, proposal);
  EXPECT_TRUE(take_sent<Proposal>().empty());
}

TEST_F(ConsensusTest, RelaysBeforeVerifyingUntilTheLeaderSendsAnInvalidProposal) {
  enter_first_voting_term();
  for (const std::uint64_t height : {9, 10}) {
    certify_block(propose_block(height));
    Proposal forged = make_proposal(height + 1);
    forged.signature = {};
    forged.senders = make_senders(self, leader, {list_voters()[0]});
    receive_message(leader, forged);
    EXPECT_EQ(take_sent<Proposal>().size(), height == 9 ? 1U : 0U);
  }
}

TEST_F(ConsensusTest, InvalidProposalsThatAPeerRelayedDoNotHideItsOwn) {
  enter_first_voting_term();
  const Proposal own_proposal = make_proposal(9);
  const PeerIndex relay = std::exchange(leader, list_voters()[0]);
  for (int count = 0; count < 200; ++count) receive_message(relay, make_proposal(9));
  receive_message(relay, own_proposal);
  EXPECT_EQ(count_votes_after_fsync(), 1U);
}

TEST_F(ConsensusTest, CopyWithoutInlineBatchesHidesNeitherThemNorTheRecipients) {
  enter_first_voting_term();
  const Batch batch{BatchContent{.requests = Bytes(100)}};
  Proposal proposal = make_proposal(9, {make_batch_reference(batch)});
  proposal.inline_batches = {Batch{BatchContent{}}};
  receive_message(list_voters()[0], proposal);
  EXPECT_TRUE((driver.take_messages<MempoolInput, FetchPayload>().at(0).inline_batches.empty()));

  proposal.inline_batches = {batch};
  proposal.senders = make_senders(self, leader, {list_voters()[1]});
  for (int count = 0; count < 2; ++count) receive_message(leader, proposal);
  EXPECT_EQ((driver.take_messages<MempoolInput, FetchPayload>().at(0).inline_batches), std::vector{batch});
  const auto relayed = take_sent<Proposal>();
  ASSERT_EQ(relayed.size(), 1U);
  EXPECT_EQ(relayed[0].message.inline_batches, std::vector{batch});
}

TEST_F(ConsensusTest, FloodOfForgedProposalsDoesNotHideTheRelayedOne) {
  enter_first_voting_term();
  Proposal forged = make_proposal(9);
  forged.signature = {};
  for (int count = 0; count < 200; ++count) receive_message(list_voters()[0], forged);
  EXPECT_LT(get_count("consensus_vote_refusals_total", "invalid_signature"), 100);
  receive_message(list_voters()[1], make_proposal(9));
  EXPECT_EQ(count_votes_after_fsync(), 1U);
}

}  // namespace
}  // namespace furrow::consensus
