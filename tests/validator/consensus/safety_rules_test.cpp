#include "consensus/safety_rules.h"

#include <gtest/gtest.h>

#include "component_support/test_network.h"

namespace furrow::consensus {
namespace {

BlockContent make_content(std::uint64_t height, std::uint64_t parent_height) {
  return {.height = {height}, .parent_height = {parent_height}, .parent_id = hash_values(Domain::block, parent_height)};
}

class SafetyRulesTest : public testing::TestWithParam<CommitRule> {
 protected:
  using enum RefusalReason;
  static constexpr UnixTimeMs kNowMs = 1'000'000;

  // Recovers at genesis, so it abstains in terms 0 and 1, and height 9 is the first that may be signed.
  SafetyRulesTest() { rules.finish_recovery(); }

  Certificates certify_block(const Block& block, std::vector<Demotion> demotions = {}) {
    return {network.certify_vote({block->height, block.get_digest(), block->proposer, std::move(demotions)})};
  }
  Certificates open_term(std::uint64_t term, Certificates certificates) {
    certificates.highest_tc = network.certify_timeout({term - 1}, certificates.highest_qc.data.height);
    return certificates;
  }
  // A proposal by the leader of the height that `certificates` open, unless `edit` changes that.
  Proposal make_proposal(const Certificates& certificates, const std::function<void(BlockContent&)>& edit = {}) {
    const VoteData& parent = certificates.highest_qc.data;
    const Height height = get_opened_height(network.chain, certificates);
    BlockContent content{height, kNowMs + 2 * height.value, rules.get_schedule().get_leader(height, parent),
                         parent.height, parent.block_id};
    if (edit) edit(content);
    const Block block{content};
    blocks.emplace(block.get_digest(), block);
    const Hash digest = hash_proposal(network.chain, block->height, block.get_digest());
    return {block, certificates, network.sign_digest(block->proposer, digest)};
  }
  Ancestry find_ancestry(const Block& block) {
    Ancestry ancestry{committed};
    for (Hash id = block->parent_id; id != committed.block_id && blocks.contains(id); id = blocks.at(id)->parent_id) {
      ancestry.uncommitted.insert(ancestry.uncommitted.begin(), blocks.at(id));
    }
    return ancestry;
  }
  // Signs a vote, or returns why not.
  std::optional<RefusalReason> request_vote(const Proposal& proposal) {
    const auto verified = rules.verify_proposal(proposal, kNowMs);
    if (!verified) return verified.error().reason;
    const Ancestry ancestry = find_ancestry(proposal.block);
    std::optional<ExecutionHeader> header;
    if (!ancestry.uncommitted.empty()) {
      const auto id = find_block_to_commit(GetParam(), *proposal.block, *ancestry.uncommitted.back());
      if (id) header = {.block_id = *id};
    }
    const auto vote = rules.sign_vote(*verified, ancestry, header, kNowMs);
    if (vote) voted_data = vote->data;
    return vote ? std::nullopt : std::optional{vote.error().reason};
  }
  // Votes for a new block and returns its certificate.
  Certificates extend_chain(const Certificates& certificates) {
    const Proposal proposal = make_proposal(certificates);
    EXPECT_EQ(request_vote(proposal), std::nullopt);
    return certify_block(proposal.block);
  }
  // The first odd term after term 2 that this validator leads, following another leader.
  std::uint64_t find_own_term() {
    const auto is_own_term = [&](std::uint64_t term) {
      return rules.get_schedule().get_leader(network.chain.get_first_height({term}), {}) == 0;
    };
    std::uint64_t term = 3;
    while (!is_own_term(term) || is_own_term(term - 1)) term += 2;
    return term;
  }

  TestNetwork network{4, [](Genesis& genesis) { genesis.commit_rule = GetParam(); }};
  SafetyRules rules{network.chain, 0, network.signers[0], *network.verifier};
  const Certificates genesis{make_genesis_certificate(network.chain)};
  const Certificates opening = open_term(2, genesis);
  ExecutionHeader committed{.block_id = network.chain.get_id()};
  std::map<Hash, Block> blocks;
  VoteData voted_data;  // Of the latest vote.
};

INSTANTIATE_TEST_SUITE_P(Rule, SafetyRulesTest, testing::Values(CommitRule::three_chain, CommitRule::two_chain));

TEST_P(SafetyRulesTest, SignsNothingBeforeRecovery) {
  SafetyRules fresh{network.chain, 0, network.signers[0], *network.verifier};
  const Certificates certificates = open_term(find_own_term(), genesis);
  fresh.adopt_certificates(certificates);
  EXPECT_FALSE(fresh.may_propose());
  EXPECT_DEATH(std::ignore = fresh.sign_timeout(), "during recovery");
  const auto proposal = fresh.verify_proposal(make_proposal(certificates), kNowMs);
  EXPECT_EQ(fresh.sign_vote(*proposal, {committed}, {}, kNowMs).error().reason, recovering);
}

TEST_P(SafetyRulesTest, AbstainsForTwoTermsAfterRecovery) {
  EXPECT_EQ(request_vote(make_proposal(genesis)), abstaining);
  EXPECT_EQ(request_vote(make_proposal(open_term(1, genesis))), abstaining);
  extend_chain(opening);
}

TEST_P(SafetyRulesTest, RecoveryLocksOnTheHighestCertifiedBlockItself) {
  const Certificates first = certify_block(make_proposal(opening).block);
  rules.adopt_certificates(first);
  rules.finish_recovery();
  EXPECT_EQ(request_vote(make_proposal(open_term(4, genesis))), below_lock);
  extend_chain(open_term(4, first));
}

TEST_P(SafetyRulesTest, RefusesEachMalformedProposal) {
  const Certificates first = extend_chain(opening);
  const auto request_edited = [&](const auto& edit) { return request_vote(make_proposal(first, edit)); };
  EXPECT_EQ(request_edited([](BlockContent& block) { block.height = {1'000'000'000}; }), unopened_height);
  EXPECT_EQ(request_edited([](BlockContent& block) { block.parent_id = {}; }), uncertified_parent);
  EXPECT_EQ(request_edited([](BlockContent& block) { block.proposer ^= 1; }), wrong_leader);
  EXPECT_EQ(request_edited([](BlockContent& block) { block.batches.resize(kMaxBatchesPerBlock + 1); }), invalid_block);
  const BatchReference oversized{{}, network.chain.get_genesis().max_block_bytes + 1};
  EXPECT_EQ(request_edited([&](BlockContent& block) { block.batches = {oversized}; }), invalid_block);
  EXPECT_EQ(request_edited([](BlockContent& block) { block.time_ms -= 2; }), invalid_time);
  EXPECT_EQ(request_edited([](BlockContent& block) { block.time_ms += 2'000; }), invalid_time);

  Proposal forged = make_proposal(first);
  forged.signature = {};
  EXPECT_EQ(request_vote(forged), invalid_signature);
  forged = make_proposal(certify_block(forged.block));
  forged.certificates.highest_qc.signatures[0].signature = {};
  EXPECT_EQ(request_vote(forged), invalid_certificate);
  extend_chain(first);
}

TEST_P(SafetyRulesTest, RefusesAParentBelowAQcThatItsTcReports) {
  Certificates certificates = open_term(3, extend_chain(opening));
  certificates.highest_qc = genesis.highest_qc;
  EXPECT_EQ(request_vote(make_proposal(certificates)), invalid_certificate);
}

TEST_P(SafetyRulesTest, VotesOncePerHeightAndOnlyAtTheCurrentHeight) {
  const Certificates first = extend_chain(opening);
  EXPECT_EQ(request_vote(make_proposal(opening, [](BlockContent& block) { ++block.time_ms; })), already_signed);
  rules.adopt_certificates(open_term(3, first));
  EXPECT_EQ(request_vote(make_proposal(first)), not_current_height);
}

TEST_P(SafetyRulesTest, DerivesTheLockFromTheParent) {
  const Certificates first = extend_chain(opening);
  extend_chain(extend_chain(first));
  EXPECT_EQ(request_vote(make_proposal(open_term(3, genesis))), below_lock);
  extend_chain(open_term(3, first));
}

TEST_P(SafetyRulesTest, DoesNotTrustTheCallersAncestryOrHeader) {
  const auto proposal = rules.verify_proposal(make_proposal(extend_chain(extend_chain(opening))), kNowMs);
  Ancestry ancestry = find_ancestry((*proposal)->block);
  EXPECT_EQ(rules.sign_vote(*proposal, ancestry, {}, kNowMs).error().reason, wrong_header);
  EXPECT_EQ(rules.sign_vote(*proposal, ancestry, ExecutionHeader{}, kNowMs).error().reason, wrong_header);
  ancestry.uncommitted.pop_back();
  EXPECT_EQ(rules.sign_vote(*proposal, ancestry, {}, kNowMs).error().reason, unknown_ancestry);
}

// A QC that is revealed after the TC can commit the parent that the next leader has already chosen.
TEST_P(SafetyRulesTest, VotesOnAParentThatHasCommitted) {
  const Certificates first = extend_chain(opening);
  committed = {.height = {9}, .block_id = first.highest_qc.data.block_id};
  extend_chain(open_term(3, first));
}

TEST_P(SafetyRulesTest, DoesNotWaitForATimeThatThePreviousLeaderChose) {
  const Proposal early = make_proposal(opening, [](BlockContent& block) { block.time_ms = kNowMs + 3'900; });
  const auto follow_parent = [](BlockContent& block) { block.time_ms = kNowMs + 3'901; };
  EXPECT_EQ(request_vote(make_proposal(open_term(3, certify_block(early.block)), follow_parent)), std::nullopt);
}

TEST_P(SafetyRulesTest, TimeoutEndsVotingInItsTermAndReportsTheQcOfTheLastVote) {
  const Certificates second = extend_chain(extend_chain(opening));
  const Timeout timeout = rules.sign_timeout();
  EXPECT_EQ(timeout.term, Term{2});
  EXPECT_EQ(timeout.certificates.highest_qc.data.height, Height{9});
  EXPECT_EQ(request_vote(make_proposal(second)), abstaining);
  extend_chain(open_term(3, second));
}

TEST_P(SafetyRulesTest, VoteReservesTheNextTermAndARestartForfeitsIt) {
  const std::uint64_t term = find_own_term();
  extend_chain(open_term(term - 1, genesis));
  const SafetyRecord durable = rules.get_record();
  rules.adopt_certificates(open_term(term, genesis));
  EXPECT_FALSE(rules.is_term_reserved());
  EXPECT_DEATH(std::ignore = rules.sign_proposal({}, {}), "not open for a proposal");
  rules.confirm_reservation(durable.last_proposed_height);
  ASSERT_TRUE(rules.is_term_reserved() && rules.may_propose());
  EXPECT_EQ(request_vote(*rules.sign_proposal({.time_ms = kNowMs}, {})), std::nullopt);
  EXPECT_FALSE(rules.may_propose());
  EXPECT_DEATH(std::ignore = rules.sign_proposal({}, {}), "not open for a proposal");

  SafetyRules restarted{network.chain, 0, network.signers[0], *network.verifier};
  restarted.load_record(durable);
  restarted.finish_recovery();
  restarted.shorten_abstention({0});
  restarted.adopt_certificates(open_term(term, genesis));
  EXPECT_FALSE(restarted.may_propose());
}

TEST_P(SafetyRulesTest, ProposesEarlyOnceOnEachOwnVotedBlockAndNeverInTheNextTerm) {
  const std::uint64_t term = find_own_term();
  Certificates certificates = open_term(term, genesis);
  rules.adopt_certificates(certificates);
  // Even a reservation of later terms allows no early proposal there.
  rules.reserve_term({term + 1});
  rules.confirm_reservation(rules.get_record().last_proposed_height);
  Proposal proposal = *rules.sign_proposal({.time_ms = kNowMs}, {});
  for (std::uint32_t index = 1; index < network.chain.get_genesis().term_length; ++index) {
    EXPECT_EQ(rules.find_early_parent(), nullptr);
    blocks.emplace(proposal.block.get_digest(), proposal.block);
    ASSERT_EQ(request_vote(proposal), std::nullopt);
    // The second-to-last block names this validator as the next term's successor.
    const bool names_successor = rules.get_schedule().is_next_successor_height(proposal.block->height + 1);
    Proposal early = rules.sign_early_proposal(
        {.time_ms = kNowMs + index, .successor = names_successor ? std::optional<PeerIndex>{0} : std::nullopt});
    EXPECT_EQ(rules.find_early_parent(), nullptr);
    EXPECT_EQ(request_vote(early), uncertified_parent);
    early.certificates = {network.certify_vote(voted_data)};
    const PeerIndex next_leader = rules.get_schedule().get_next_term_leader(early.block->height, voted_data);
    early.hand_over_signatures = {
        {next_leader, network.sign_digest(next_leader, hash_hand_over(network.chain, {term + 1}, 0))}};
    proposal = early;
  }
  blocks.emplace(proposal.block.get_digest(), proposal.block);
  ASSERT_EQ(request_vote(proposal), std::nullopt);
  ASSERT_EQ(rules.get_schedule().get_leader(proposal.block->height + 1, voted_data), 0);
  EXPECT_EQ(rules.find_early_parent(), nullptr);
}

TEST_P(SafetyRulesTest, ShorterAbstentionUndoesNoTimeout) {
  rules.adopt_certificates(opening);
  std::ignore = rules.sign_timeout();
  rules.shorten_abstention({0});
  EXPECT_EQ(request_vote(make_proposal(opening)), abstaining);
  EXPECT_EQ(rules.get_max_opened_term(), Term{3});
}

TEST_P(SafetyRulesTest, OnlyTheLastVoteOfATermCanOpenTheNext) {
  Certificates certificates = opening;
  for (std::uint64_t height = 9; height <= 12; ++height) {
    const Proposal proposal = make_proposal(certificates);
    ASSERT_EQ(request_vote(proposal), std::nullopt);
    EXPECT_EQ(rules.get_max_opened_term(), Term{height == 12 ? 3U : 2U});
    certificates = certify_block(proposal.block);
  }
}

// Two parents with different demotions give one height two leaders.
TEST_P(SafetyRulesTest, NeverVotesForOneBlockAndProposesAnother) {
  const std::uint64_t term = find_own_term();
  const Certificates demoting = certify_block(make_proposal(opening).block, {{0, {term + 1}}});
  const Certificates higher = open_term(term, certify_block(make_proposal(demoting).block));
  const Proposal rival = make_proposal(open_term(term, demoting));

  SafetyRules proposer = rules;
  proposer.adopt_certificates(higher);
  proposer.confirm_reservation(proposer.get_current_height());
  ASSERT_NE(proposer.sign_proposal({.time_ms = kNowMs}, {})->block, rival.block);
  EXPECT_EQ(proposer.check_voting_state(*proposer.verify_proposal(rival, kNowMs)).error().reason, already_signed);

  ASSERT_EQ(request_vote(rival), std::nullopt);
  rules.adopt_certificates(higher);
  EXPECT_FALSE(rules.may_propose());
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
