// Terms that end by early suspicions, and demote no leader.
#include "consensus/certificates.h"
#include "consensus_fixture.h"

namespace furrow::consensus {
namespace {

class ExemptionTest : public ConsensusTest {
 protected:
  ExemptionTest() { enter_first_voting_term(); }

  // Opens `term` by a TC of which `signer_count` signers have set `mask`.
  void open_term_with_mask(std::uint64_t term, ExemptionMask mask, std::size_t signer_count) {
    open_term(term);
    const Height height = certificates.highest_qc.data.height;
    for (TimeoutSignature& entry : std::span{certificates.highest_tc->signatures}.first(signer_count)) {
      entry.data = make_timeout_data(height, mask);
      entry.signature = network.sign_digest(entry.signer, hash_timeout(network.chain, {term - 1}, height, mask));
    }
  }
  std::optional<ExemptionMask> take_signed_mask() {
    finish_fsync();
    const auto timeouts = take_sent<Timeout>();
    return timeouts.empty() ? std::nullopt : std::optional{timeouts.back().message.exemption_mask};
  }
};

TEST_F(ExemptionTest, AnEmptyMaskKeepsTheEncodingAndTheDigestOfStoredTimeouts) {
  EXPECT_EQ(encode(make_timeout_data({77})), encode(Height{77}));
  EXPECT_EQ(hash_timeout(network.chain, {20}, {77}),
            hash_values(Domain::timeout, network.chain.get_id(), Term{20}, Height{77}));
}

TEST_F(ExemptionTest, ABitNeedsMoreThanFSignatures) {
  open_term_with_mask(3, 0b101, 2);
  EXPECT_EQ(compute_exemption_mask(network.chain, certificates), 0);
  certificates.highest_tc->signatures[2].data = make_timeout_data({}, 0b101);
  successor = encode_exemption_mask(0b101);
  propose_block(13);
  EXPECT_EQ(get_count("consensus_vote_refusals_total", "invalid_certificate"), 1);
  open_term_with_mask(3, 0b101, 3);
  EXPECT_EQ(compute_exemption_mask(network.chain, certificates), 0b101);
}

TEST_F(ExemptionTest, AnExemptionOutlastsAnyNumberOfLaterTimeouts) {
  ExemptionMask mask = append_exemption(0, true);
  for (std::uint64_t term_distance = 1; term_distance < 40; ++term_distance) {
    mask = append_exemption(mask, false);
    EXPECT_TRUE(is_term_exempt(mask, term_distance));
    EXPECT_FALSE(is_term_exempt(mask));
  }
}

TEST_F(ExemptionTest, OnlyAQuorumOfEarlySuspicionsEndsATermEarly) {
  const std::vector<PeerIndex> voters = list_voters();
  for (const PeerIndex peer : voters) receive_message(peer, Suspicion{.height = {9}, .is_early = peer != voters[0]});
  EXPECT_EQ(take_signed_mask(), std::nullopt);
  receive_message(voters[0], Suspicion{.height = {9}, .is_early = true});
  EXPECT_EQ(take_signed_mask(), 1);
}

TEST_F(ExemptionTest, ALeaderCannotExemptItselfAndATimeoutRepeatsEarlierExemptions) {
  open_term_with_mask(3, 1, 3);
  receive_message(leader, Timeout{{3}, certificates, {}, 1});
  receive_message(list_voters()[0], Suspicion{.height = {13}, .is_early = true});
  EXPECT_EQ(take_signed_mask(), std::nullopt);
  for (const PeerIndex peer : list_voters()) receive_message(peer, Suspicion{{13}});
  EXPECT_EQ(take_signed_mask(), 0b10);
}

TEST_F(ExemptionTest, ABlockMustHoldTheMaskOfItsTcAndDemotesOnlyTheOtherLeaders) {
  certify_block(propose_block(9));
  certify_block(propose_block(10));
  open_term_with_mask(4, 1, 3);
  ASSERT_NE(leader, self);
  propose_block(17);
  EXPECT_EQ(get_count("consensus_vote_refusals_total", "invalid_successor"), 1);
  count_votes_after_fsync();
  successor = encode_exemption_mask(1);
  propose_block(17);
  finish_fsync();
  const VoteData data = take_sent<Vote>().at(0).message.data;
  EXPECT_EQ(data.proposer, leader);
  ASSERT_EQ(data.demotions.size(), 1U);
  EXPECT_EQ(data.demotions[0].validator, get_term_leader(2));
}

}  // namespace
}  // namespace furrow::consensus
