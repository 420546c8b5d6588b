// Scenarios that random search rarely finds. Each also shows that the subject votes when the rule allows it.

#include <gtest/gtest.h>

#include "common/log.h"
#include "sim/scripted_peers.h"

namespace furrow::sim {
namespace {

template <std::size_t ValidatorCount>
class ScriptedTest : public testing::Test, public ScriptedCluster {
 protected:
  ScriptedTest() : ScriptedCluster{ValidatorCount} {
    set_log_level(LogLevel::off);
    recover_subject({genesis_qc});
  }
  void TearDown() override { EXPECT_EQ(get_cluster().get_simulator().get_violation(), std::nullopt); }

  // Returns the certificate of a new block for which the subject voted.
  QuorumCertificate extend_chain(const Certificates& certificates) {
    const Block block = propose_block(certificates);
    EXPECT_TRUE(find_vote(block)) << "height " << block->height.value;
    return certify_block(block);
  }

  const Chain& chain = get_cluster().get_chain();
  const QuorumCertificate genesis_qc = make_genesis_certificate(chain);
};

using VotingRuleTest = ScriptedTest<4>;
using StartupRuleTest = ScriptedTest<4>;
using StartupRuleWithSevenTest = ScriptedTest<7>;
using CertificateRuleTest = ScriptedTest<100>;

TEST_F(VotingRuleTest, IgnoresAHeightThatNoCertificateOpened) {
  const QuorumCertificate parent_qc = extend_chain(open_term({4}, genesis_qc));
  for (Height height : {parent_qc.data.height + 2, Height{1'000'000'000}}) {
    while (make_block({parent_qc}, height).proposer == get_subject().get_validator()) height = height + 1;
    EXPECT_FALSE(find_vote(propose_block({parent_qc}, make_block({parent_qc}, height))));
  }
  extend_chain({parent_qc});
}

TEST_F(VotingRuleTest, RefusesASecondHeightOnOneParent) {
  const Certificates opening = open_term({4}, genesis_qc);
  const QuorumCertificate first_qc = extend_chain(opening);
  send_message(0, Certificates{first_qc});
  EXPECT_FALSE(find_vote(propose_block(opening, make_block(opening, first_qc.data.height + 1))));
  extend_chain({first_qc});
}

TEST_F(VotingRuleTest, RefusesAParentBelowTheLock) {
  const QuorumCertificate locked_qc = extend_chain(open_term({4}, genesis_qc));
  extend_chain({extend_chain({locked_qc})});
  EXPECT_FALSE(find_vote(propose_block(open_term({5}, genesis_qc))));
  extend_chain(open_term({6}, locked_qc));
}

TEST_F(VotingRuleTest, RefusesAParentBelowAQcThatTheTimeoutCertificateReports) {
  const QuorumCertificate first_qc = extend_chain(open_term({4}, genesis_qc));
  Certificates certificates = open_term({5}, first_qc);
  certificates.highest_qc = genesis_qc;
  EXPECT_FALSE(find_vote(propose_block(certificates)));
  extend_chain(open_term({5}, first_qc));
}

TEST_F(VotingRuleTest, CommitsOnlyThreeConsecutiveHeights) {
  const QuorumCertificate before_gap_qc = extend_chain(open_term({4}, genesis_qc));
  const QuorumCertificate first_qc = extend_chain(open_term({5}, before_gap_qc));
  const Block second = propose_block({first_qc});
  ASSERT_TRUE(find_vote(second));
  EXPECT_FALSE(find_vote(second)->committed_header);
  const auto third_vote = find_vote(propose_block({certify_block(second)}));
  ASSERT_TRUE(third_vote && third_vote->committed_header);
  EXPECT_EQ(third_vote->committed_header->block_id, first_qc.data.block_id);
}

// The signers of a TC hold only the certificate that opened the term before the one in which the subject voted.
TEST_F(StartupRuleTest, AbstainsForTwoTerms) {
  const Certificates opening = open_term({5}, genesis_qc);
  extend_chain(opening);
  erase_subject_disk();
  recover_subject(open_term({4}, genesis_qc));
  EXPECT_FALSE(find_vote(propose_block(opening)));
  extend_chain(open_term({6}, genesis_qc));
}

class ShortAbstentionTest : public StartupRuleTest, public testing::WithParamInterface<std::size_t> {};

// The first peer has timed out term 4, so the subject may have voted in term 5 unless both others deny that.
TEST_P(ShortAbstentionTest, NeedsAQuorumLessOneThatRuleOutTheNextTerm) {
  erase_subject_disk();
  start_subject();
  for (std::size_t index = 0; index < GetParam(); ++index) {
    const auto query = get_peer(index).wait_for_message<CertificateQuery>();
    ASSERT_TRUE(query);
    send_message(index, CertificateAnswer{query->nonce, open_term({4}, genesis_qc), Term{index == 0 ? 5U : 4U}});
  }
  EXPECT_FALSE(find_vote(propose_block(open_term({4}, genesis_qc))));
  EXPECT_EQ(find_vote(propose_block(open_term({5}, genesis_qc))).has_value(), GetParam() == 3);
}

INSTANTIATE_TEST_SUITE_P(AnswerCounts, ShortAbstentionTest, testing::Values(2, 3));

// The one peer that answers first took no part in the certificate.
TEST_F(StartupRuleTest, WaitsForAQuorumLessOneOfAnswers) {
  const Certificates opening = open_term({4}, genesis_qc);
  extend_chain(opening);
  erase_subject_disk();
  start_subject();
  ASSERT_TRUE(answer_query(0, {genesis_qc}));
  const Block second_block = propose_block(opening);
  ASSERT_TRUE(answer_query(1, open_term({3}, genesis_qc)));
  EXPECT_FALSE(find_vote(second_block));
  extend_chain(open_term({6}, genesis_qc));
}

TEST_F(StartupRuleTest, IgnoresAnswersToAnEarlierQuery) {
  erase_subject_disk();
  start_subject();
  const auto old_query = get_peer(0).wait_for_message<CertificateQuery>();
  ASSERT_TRUE(old_query);
  erase_subject_disk();
  start_subject();
  for (std::size_t index = 0; index < 3; ++index)
    send_message(index, CertificateAnswer{old_query->nonce, {genesis_qc}});
  EXPECT_TRUE(get_subject().get_view().consensus.is_recovering);
}

// Another validator may vote in the next term on the strength of this timeout, lose its disk, and ask the subject.
TEST_F(StartupRuleTest, PersistsTheOpeningCertificateBeforeATimeout) {
  const Certificates opening = open_term({4}, genesis_qc);
  get_subject().get_disk().set_sync_latency(200ms);
  static_cast<void>(get_peer(2).take_messages());
  for (std::size_t index = 0; index < 2; ++index) send_message(index, sign_timeout(index, opening));
  const auto timeout = get_peer(2).wait_for_message<Timeout>();
  ASSERT_TRUE(timeout && timeout->term == Term{4});
  get_subject().lose_power();
  get_subject().get_disk().set_sync_latency(1ms);
  get_cluster().get_simulator().run_for(1s);
  start_subject();
  send_message(2, CertificateQuery{7});
  const auto answer = get_peer(2).wait_for_message<CertificateAnswer>();
  ASSERT_TRUE(answer && answer->certificates.highest_tc);
  EXPECT_GE(answer->certificates.highest_tc->term, opening.highest_tc->term);
}

// Each peer in turn loses its disk, reconnects, answers too low and recovers, so at most two are stale at once.
TEST_F(StartupRuleWithSevenTest, CountsOnlyConnectionsThatWereOpenAtTheQuery) {
  const Certificates opening = open_term({4}, genesis_qc);
  extend_chain(opening);
  erase_subject_disk();
  start_subject();
  for (std::size_t index = 0; index < 6; ++index) {
    reconnect_peer(index);
    ASSERT_TRUE(answer_query(index, {genesis_qc}));
  }
  EXPECT_FALSE(find_vote(propose_block(opening)));
  EXPECT_TRUE(get_subject().get_view().consensus.is_recovering);
}

// The subject's vote for B2 locked it on B0. Its peers voted only for B1, so they report the QC of B0, whose parent is
// genesis. Late votes can still certify B2 and commit B0.
TEST_F(StartupRuleWithSevenTest, LocksOnTheHighestReportedQc) {
  const QuorumCertificate first_qc = extend_chain(open_term({4}, genesis_qc));
  extend_chain({extend_chain({first_qc})});
  erase_subject_disk();
  recover_subject({first_qc});
  EXPECT_FALSE(find_vote(propose_block(open_term({6}, genesis_qc))));
  EXPECT_EQ(get_subject().get_view().consensus.locked_height, first_qc.data.height);
}

TEST_F(CertificateRuleTest, RejectsEveryInvalidCertificate) {
  const QuorumCertificate valid_qc = extend_chain(open_term({4}, genesis_qc));
  ASSERT_EQ(valid_qc.signatures.size(), 67);
  const auto sign_digest = [&](const Hash& digest) {
    QuorumCertificate certificate = valid_qc;
    for (auto& [signer, signature] : certificate.signatures) {
      signature = get_cluster().get_signer(signer).sign_message(digest.get_view());
    }
    return certificate;
  };
  std::map<std::string, QuorumCertificate> cases{
      {"repeated signer", valid_qc},
      {"66 signers", valid_qc},
      {"edited height", valid_qc},
      {"another chain id", sign_digest(hash_values(Domain::vote, Hash{}, valid_qc.data))},
      {"another message type", sign_digest(hash_values(Domain::proposal, chain.get_id(), valid_qc.data))}};
  cases["repeated signer"].signatures[1] = valid_qc.signatures[0];
  cases["66 signers"].signatures.pop_back();
  ++cases["edited height"].data.height.value;
  for (const auto& [name, certificate] : cases) {
    send_message(0, Certificates{certificate});
    EXPECT_EQ(get_subject().get_view().consensus.certified_height, Height{}) << name;
  }
  Certificates repeated_timeout = open_term({5}, genesis_qc);
  repeated_timeout.highest_tc->signatures[1] = repeated_timeout.highest_tc->signatures[0];
  send_message(0, repeated_timeout);
  extend_chain({valid_qc});
}

TEST_F(CertificateRuleTest, RejectsABlockWhoseParentIsNotTheCertifiedOne) {
  const Certificates opening = open_term({4}, genesis_qc);
  const QuorumCertificate uncertified = extend_chain(opening);
  const QuorumCertificate sibling_qc = certify_block(Block{make_block(opening)});
  EXPECT_FALSE(find_vote(propose_block({sibling_qc}, make_block({uncertified}))));
}

class AbandonedForkTest : public ScriptedTest<100>, public testing::WithParamInterface<std::size_t> {
 protected:
  Block propose_batch(const Certificates& certificates, const Batch& batch) {
    BlockContent content = make_block(certificates);
    content.batches = {make_batch_reference(batch)};
    Block block = propose_block(certificates, std::move(content));
    send_message(0, BatchMessage{batch});
    return block;
  }

  Batch make_batch() {
    Writer writer;
    for (int count = 0; count < 60; ++count) {
      write_value(writer, get_cluster().get_clients().sign_unsubmitted_request(4).bytes);
    }
    return Batch{BatchContent{.requests = writer.take_bytes()}};
  }
};

// The fork fills, cancels and replaces the same orders as the committed branch, in another order. The chain checker
// compares every committed header with a replay, and the clients check the sequence numbers.
TEST_P(AbandonedForkTest, IsRolledBack) {
  const std::vector<Batch> batches{make_batch(), make_batch(), make_batch(), make_batch()};
  const QuorumCertificate base_qc = certify_block(propose_batch(open_term({2}, genesis_qc), make_batch()));
  Certificates certificates{base_qc};
  for (std::size_t index = 0; index < GetParam(); ++index) {
    const Block block = propose_batch(certificates, batches[index]);
    ASSERT_TRUE(find_vote(block));
    certificates = {certify_block(block)};
  }
  certificates = open_term({4}, base_qc);
  std::optional<VoteData> vote;
  for (const Batch& batch : {batches[1], batches[0], batches[3], batches[2]}) {
    const Block block = propose_batch(certificates, batch);
    vote = find_vote(block);
    certificates = {certify_block(block)};
  }
  ASSERT_TRUE(vote && vote->committed_header);
  send_message(0, Certificates{certify_vote(*vote)});
  const Statistics& statistics = get_cluster().get_statistics();
  EXPECT_EQ(statistics.discarded_shadow_states, GetParam());
  EXPECT_EQ(statistics.committed_blocks, 3);
  EXPECT_GT(statistics.fills, 0);
}

INSTANTIATE_TEST_SUITE_P(BlockCount, AbandonedForkTest, testing::Range<std::size_t>(1, 5));

}  // namespace
}  // namespace furrow::sim
