#include <gtest/gtest.h>

#include "consensus/certificates.h"
#include "sim/operators.h"
#include "sim/random_run.h"
#include "sim/running_cluster.h"
#include "sim/scripted_peers.h"
#include "sync/archive_holders.h"

namespace furrow::sim {
namespace {

// The subject has voted for the heights 17 to 19, which are the first of term 4.
class BoundaryRuleTest : public testing::Test, public ScriptedCluster {
 protected:
  BoundaryRuleTest() : ScriptedCluster{4} {
    set_log_level(LogLevel::off);
    recover_subject({genesis_qc});
    parent_qc = extend_chain({extend_chain({extend_chain(open_term({4}, genesis_qc))})});
  }
  void TearDown() override { EXPECT_EQ(get_cluster().get_simulator().get_violation(), std::nullopt); }

  QuorumCertificate extend_chain(const Certificates& certificates, std::optional<EpochEnd> epoch_end = {}) {
    const Block block = propose_closing_block(certificates, std::move(epoch_end));
    const std::optional<VoteData> vote = find_vote(block);
    EXPECT_TRUE(vote) << "height " << block->height.value;
    return certify_vote(vote.value_or(VoteData{}));
  }

  Block propose_closing_block(const Certificates& certificates, std::optional<EpochEnd> epoch_end) {
    BlockContent block = make_block(certificates);
    block.epoch_end = std::move(epoch_end);
    return propose_block(certificates, std::move(block));
  }

  // Returns the certificates that open the new epoch.
  Certificates end_epoch(const QuorumCertificate& closing_qc) {
    send_message(0, Certificates{closing_qc});
    EXPECT_TRUE(get_peer(0).wait_for_message<EpochAnnouncement>());
    for (std::size_t index = 0; index < 3; ++index) send_message(index, EpochAnnouncement{1});
    return {make_genesis_certificate(get_cluster().get_epochs().get_latest_chain())};
  }

  // The closing block is at height 20. A view change follows its child, and the result is for height 27.
  QuorumCertificate close_after_view_change() {
    const QuorumCertificate child_qc = extend_chain({extend_chain({parent_qc}, valid_end)});
    return extend_chain({extend_chain({extend_chain(open_term({6}, child_qc))})});
  }

  Operators operators{get_cluster()};
  const QuorumCertificate genesis_qc = make_genesis_certificate(get_cluster().get_chain());
  const UpdateValidator update{.index = 0, .address = "host:1"};
  const EpochEnd valid_end{operators.sign_change(update, false)};
  QuorumCertificate parent_qc;
};

TEST_F(BoundaryRuleTest, CommitsTheClosingBlockInsteadOfADescendant) {
  const QuorumCertificate closing_qc = close_after_view_change();
  EXPECT_EQ(closing_qc.data.height, Height{27});
  EXPECT_EQ(closing_qc.get_committed_height(), Height{20});
  EXPECT_TRUE(closing_qc.is_closing());
}

TEST_F(BoundaryRuleTest, SignsNoHeightInTwoEpochs) {
  const Block block = propose_block(end_epoch(close_after_view_change()));
  EXPECT_EQ(block->height, Height{25});
  EXPECT_FALSE(find_vote(block));
}

TEST_F(BoundaryRuleTest, VotesInTheNextEpochAndIgnoresTheEndedOne) {
  const QuorumCertificate closing_qc = extend_chain({extend_chain({extend_chain({parent_qc}, valid_end)})});
  const Certificates old_opening = open_term({9}, closing_qc);
  const Certificates opening = end_epoch(closing_qc);
  send_message(0, old_opening);
  EXPECT_EQ(extend_chain(opening).data.height, Height{25});
}

TEST_F(BoundaryRuleTest, ForwardsTheEpochsFirstCertificateToTheLeaderIfItPrecedesTheProposal) {
  const Block block{make_block(end_epoch(extend_chain({extend_chain({extend_chain({parent_qc}, valid_end)})})))};
  const std::size_t leader_index = block->proposer - (block->proposer > get_subject().get_validator() ? 1 : 0);
  std::ignore = get_peer(leader_index).take_messages();
  send_message((leader_index + 1) % 3, Certificates{certify_block(block)});
  const auto is_forwarded = [&](const PeerMessage& message) {
    const auto* const certificates = find_message<ConsensusPeerMessage, Certificates>(message);
    return certificates != nullptr && certificates->highest_qc.data.height == block->height;
  };
  EXPECT_EQ(std::ranges::count_if(get_peer(leader_index).take_messages(), is_forwarded), 1);
}

TEST_F(BoundaryRuleTest, RepeatsTheStartupQueryInTheNextEpoch) {
  const QuorumCertificate closing_qc = extend_chain({extend_chain({extend_chain({parent_qc}, valid_end)})});
  const std::vector<Proposal> old_proposals = get_sent_proposals();
  const Certificates opening = end_epoch(closing_qc);
  const QuorumCertificate forgotten_qc = extend_chain(opening);
  erase_subject_disk();
  recover_subject(old_proposals.front().certificates);
  for (const Proposal& proposal : old_proposals) send_message(0, proposal);
  end_epoch(closing_qc);
  EXPECT_FALSE(find_vote(propose_block(opening)));
  for (std::size_t index = 0; index < 2; ++index) EXPECT_TRUE(answer_query(index, {forgotten_qc}));
  EXPECT_EQ(get_subject().get_view().consensus.locked_height, forgotten_qc.data.height);
}

// The subject has restarted with an empty disk in epoch 1, at its first height, 25. One answer names term 1,000.
class ExtendedAbstentionTest : public BoundaryRuleTest {
 protected:
  ExtendedAbstentionTest() {
    erase_subject_disk();
    recover_subject(old_proposals.front().certificates);
    for (const Proposal& proposal : old_proposals) send_message(0, proposal);
    end_epoch(closing_qc);
    answer_queries({{0, Term{1'000}}, {1, Term{6}}});
  }

  void answer_queries(const std::map<std::size_t, Term>& max_opened_terms) {
    for (const auto& [index, term] : max_opened_terms) {
      const auto query = get_peer(index).wait_for_message<CertificateQuery>();
      ASSERT_TRUE(query) << "peer " << index;
      send_message(index, CertificateAnswer{query->nonce, opening, term});
    }
  }

  const QuorumCertificate closing_qc = extend_chain({extend_chain({extend_chain({parent_qc}, valid_end)})});
  const std::vector<Proposal> old_proposals = get_sent_proposals();
  const Certificates opening = end_epoch(closing_qc);
};

TEST_F(ExtendedAbstentionTest, EndsWithTheAnswersOfHonestPeersToARepeatedQuery) {
  EXPECT_FALSE(find_vote(propose_block(open_term({9}, opening.highest_qc))));
  for (const std::size_t index : {1, 2}) std::ignore = get_peer(index).take_messages();
  get_cluster().get_simulator().run_for(2s);
  answer_queries({{1, Term{10}}, {2, Term{9}}});
  EXPECT_FALSE(find_vote(propose_block(open_term({10}, opening.highest_qc))));
  EXPECT_TRUE(find_vote(propose_block(open_term({11}, opening.highest_qc))));
}

TEST_F(ExtendedAbstentionTest, EndsAfterTheTermOfTheEpochsFirstQc) {
  const QuorumCertificate first_qc = certify_block(propose_block(open_term({9}, opening.highest_qc)));
  EXPECT_FALSE(find_vote(propose_block({first_qc})));
  EXPECT_TRUE(find_vote(propose_block(open_term({10}, first_qc))));
}

TEST_F(BoundaryRuleTest, RefusesAnInvalidClosingBlock) {
  EpochEnd under_signed = valid_end;
  under_signed.signed_change.signatures.pop_back();
  EpochEnd with_demotion = valid_end;
  with_demotion.demotions.push_back({1, {1'000}});
  for (const EpochEnd& epoch_end : {under_signed, with_demotion, EpochEnd{operators.sign_change(update, false, -1s)}})
    EXPECT_FALSE(find_vote(propose_closing_block({parent_qc}, epoch_end)));
  const QuorumCertificate closing_block_qc = extend_chain({parent_qc}, valid_end);
  EXPECT_FALSE(find_vote(propose_closing_block({closing_block_qc}, valid_end)));
  extend_chain({closing_block_qc});
}

TEST_F(BoundaryRuleTest, RefusesAClosingBlockAfterAViewChange) {
  EXPECT_FALSE(find_vote(propose_closing_block(open_term({5}, parent_qc), valid_end)));
  extend_chain(open_term({5}, parent_qc));
}

class HistoryRuleTest : public BoundaryRuleTest {
 protected:
  // A peer that asks for a snapshot does not hold the history.
  bool is_replacement_accepted(std::size_t peer_index, const std::vector<std::size_t>& indexes_without_history) {
    for (const std::size_t index : indexes_without_history) send_message(index, SyncPeerMessage{SnapshotQuery{}});
    const auto validator = static_cast<PeerIndex>(peer_index + (peer_index >= get_subject().get_validator() ? 1 : 0));
    const EpochEnd epoch_end{operators.sign_key_change(validator, false)};
    return find_vote(propose_closing_block({parent_qc}, epoch_end)).has_value();
  }
};

TEST_F(HistoryRuleTest, RefusesToReplaceOneOfTheLastTwoHolders) { EXPECT_FALSE(is_replacement_accepted(2, {0, 1})); }

TEST_F(HistoryRuleTest, ReplacesAValidatorThatIsNoHolder) { EXPECT_TRUE(is_replacement_accepted(1, {0, 1})); }

TEST_F(HistoryRuleTest, FaultyValidatorsAloneCauseNoRefusal) { EXPECT_TRUE(is_replacement_accepted(2, {0})); }

class ArchiveRuleTest : public BoundaryRuleTest {
 protected:
  // The first `permit_count` peers report a view that permits any replacement.
  void report_limits(std::size_t permit_count, EpochNumber epoch = 0) {
    for (std::size_t index = 0; index < 3; ++index) {
      sync::HistoryReport report{.has_limit = true, .is_backfilling = false};
      if (index < permit_count) report.view = {.epoch = epoch};
      send_message(index, sync::encode_history_report(report));
    }
    get_cluster().get_simulator().run_for(sync::ArchiveHolders::kUpdateInterval);
  }

  bool is_subject_replaced() {
    const EpochEnd epoch_end{operators.sign_key_change(get_subject().get_validator(), false)};
    return find_vote(propose_closing_block({parent_qc}, epoch_end)).has_value();
  }
};

TEST_F(ArchiveRuleTest, RefusesToReplaceTheLastArchive) {
  report_limits(1);
  EXPECT_FALSE(is_subject_replaced());
}

TEST_F(ArchiveRuleTest, AcceptsWhatMoreThanTheFaultyValidatorsPermit) {
  report_limits(2);
  EXPECT_TRUE(is_subject_replaced());
}

TEST_F(ArchiveRuleTest, AcceptsWhatWasPermittedJustBeforeTheProposal) {
  report_limits(2);
  report_limits(0);
  EXPECT_TRUE(is_subject_replaced());
}

TEST_F(ArchiveRuleTest, IgnoresTheViewsOfAnotherEpoch) {
  report_limits(3, 1);
  EXPECT_FALSE(is_subject_replaced());
}

TEST_F(BoundaryRuleTest, RefusesToActivateARulesVersionThatItLacks) {
  const EpochEnd activation{operators.sign_operation(ActivateRules{kRulesVersion + 1, 3})};
  EXPECT_FALSE(find_vote(propose_closing_block({parent_qc}, activation)));
  extend_chain(open_term({5}, parent_qc));
}

// The subject is in epoch 1, at its first height, 25.
class SkipRuleTest : public BoundaryRuleTest {
 protected:
  [[nodiscard]] const Chain& get_chain() { return get_cluster().get_epochs().get_latest_chain(); }
  [[nodiscard]] Term get_current_term() {
    return get_chain().get_term(get_subject().get_view().consensus.current_height);
  }
  [[nodiscard]] PeerIndex get_validator(std::size_t peer_index) {
    return static_cast<PeerIndex>(peer_index + (peer_index >= get_subject().get_validator() ? 1 : 0));
  }

  SkipRequest sign_request(std::size_t peer_index, Term term) {
    return {term,
            get_peer(peer_index).get_signer().sign_message(consensus::hash_skip_request(get_chain(), term).bytes)};
  }

  // Returns certificates that open the first term after `term` which `is_subject_leader` describes.
  Certificates skip_to_term(Term term, bool is_subject_leader) {
    for (const Term end_term = term + 100; term < end_term; term = term + 1) {
      Certificates certificates = opening;
      certificates.highest_tc.emplace();
      for (std::size_t index = 0; index < 3; ++index) {
        certificates.highest_tc->signatures.push_back(
            {get_validator(index), Height{term.value}, sign_request(index, term).signature});
      }
      if ((make_block(certificates).proposer == get_subject().get_validator()) == is_subject_leader)
        return certificates;
    }
    throw std::logic_error{"no skip certificate opens a term with the expected leader"};
  }

  template <typename Message>
  std::size_t take_message_count() {
    return std::ranges::count_if(get_peer(0).take_messages(), [](const PeerMessage& message) {
      return find_message<ConsensusPeerMessage, Message>(message) != nullptr;
    });
  }

  const Certificates opening = end_epoch(extend_chain({extend_chain({extend_chain({parent_qc}, valid_end)})}));
};

TEST_F(SkipRuleTest, SkipsOnlyAsFarAsAnHonestValidatorRequests) {
  send_message(0, sign_request(0, {UINT64_MAX}));
  send_message(1, SkipRequest{{1'000}, sign_request(0, {1'000}).signature});
  EXPECT_EQ(take_message_count<SkipRequest>(), 0U);
  send_message(1, sign_request(1, {100}));
  EXPECT_EQ(take_message_count<SkipRequest>(), 1U);
  EXPECT_EQ(get_current_term(), Term{101});
}

TEST_F(SkipRuleTest, VotesForNoProposalWithASkipCertificate) {
  const Certificates skipping = skip_to_term({100}, false);
  const Certificates ordinary = open_term(consensus::get_ended_term(get_chain(), skipping) + 1, opening.highest_qc);
  send_message(0, ordinary);
  EXPECT_FALSE(find_vote(propose_block(skipping)));
  EXPECT_TRUE(find_vote(propose_block(ordinary)));
}

TEST_F(SkipRuleTest, SignsInTheOpenedTermOnlyATimeoutAfterAQuorumHasStoredTheCertificate) {
  const Certificates skipping = skip_to_term({100}, true);
  for (std::size_t index = 0; index < 2; ++index) std::ignore = get_peer(index).take_messages();
  get_subject().stall_component(boost::mp11::mp_find<Envelope, StorageInput>::value,
                                get_cluster().get_simulator().get_time() + 100ms);
  send_message(0, skipping);
  EXPECT_EQ(take_message_count<Suspicion>(), 0U);
  get_cluster().get_simulator().run_for(200ms);
  EXPECT_EQ(take_message_count<Suspicion>(), 1U);
  get_cluster().get_simulator().run_for(3s);
  const auto is_signed = [](const PeerMessage& message) {
    return find_message<ConsensusPeerMessage, Timeout>(message) != nullptr ||
           find_message<ConsensusPeerMessage, Proposal>(message) != nullptr;
  };
  EXPECT_TRUE(std::ranges::none_of(get_peer(1).take_messages(), is_signed));
  for (std::size_t index = 0; index < 2; ++index)
    send_message(index, Suspicion{get_subject().get_view().consensus.current_height, true});
  EXPECT_EQ(take_message_count<Timeout>(), 1U);
}

TEST(EpochTest, ABoundaryDelaysCommitsByLessThan100Ms) {
  for (const CommitRule rule : {CommitRule::three_chain, CommitRule::two_chain}) {
    RunningCluster run{{.commit_rule = rule}, 1, 2ms};
    Operators operators{run.cluster};
    run.simulator.run_for(500ms);
    Duration max_gap{};
    Height height;
    MonotonicTime commit_time = run.simulator.get_time();
    for (EpochNumber number = 1; number <= 4; ++number) {
      Operators::submit_change(run.cluster.get_host(0),
                               number < 4 ? operators.sign_change({1, "name" + std::to_string(number)}, false)
                                          : operators.sign_key_change(1, true));
      for (int step = 0; step < (number < 4 ? 200 : 1'400); ++step) {
        run.simulator.run_for(1ms);
        if (std::exchange(height, run.cluster.get_committed_height()) != run.cluster.get_committed_height())
          commit_time = run.simulator.get_time();
        max_gap = std::max(max_gap, run.simulator.get_time() - commit_time);
      }
      EXPECT_EQ(run.cluster.get_epochs().get_latest_number(), number);
    }
    EXPECT_LT(max_gap, 100ms);
    run.expect_recovery();
  }
}

TEST(EpochTest, EveryOrderThatAReplacedValidatorAcceptedCommits) {
  RunningCluster run;
  Operators operators{run.cluster};
  Clients& clients = run.cluster.get_clients();
  std::vector<RequestId> request_ids;
  for (int step = 0; step < 500; ++step) {
    if (step == 50) Operators::submit_change(run.cluster.get_host(0), operators.sign_key_change(1, false));
    request_ids.push_back(clients.submit_probe_order(run.cluster.get_host(1)));
    run.simulator.run_for(3ms);
    if (run.cluster.get_epochs().get_latest_number() > 0) break;
  }
  EXPECT_EQ(run.cluster.get_epochs().get_latest_number(), 1U);
  run.expect_recovery();
  std::erase_if(request_ids, [&](const RequestId& request_id) { return clients.is_refused(request_id); });
  EXPECT_GE(request_ids.size(), 50U);
  for (const RequestId& request_id : request_ids) EXPECT_TRUE(clients.find_height(request_id));
}

// A client resends a refused request to another validator, where it must not overtake its session's accepted requests.
TEST(EpochTest, AReplacedValidatorRefusesOrdersOnlyAfterItsAcceptedOnesHaveCommitted) {
  RunningCluster run;
  Operators operators{run.cluster};
  Clients& clients = run.cluster.get_clients();
  std::vector<RequestId> request_ids;
  const auto is_refused = [&](const RequestId& request_id) { return clients.is_refused(request_id); };
  for (int step = 0; step < 500 && std::ranges::none_of(request_ids, is_refused); ++step) {
    if (step == 50) Operators::submit_change(run.cluster.get_host(0), operators.sign_key_change(1, false));
    request_ids.push_back(clients.submit_probe_order(run.cluster.get_host(1)));
    run.simulator.run_for(1ms);
  }
  const Height refusal_height = run.cluster.get_host(1).get_view().consensus.committed_height;
  EXPECT_GT(std::erase_if(request_ids, is_refused), 0U);
  EXPECT_GE(request_ids.size(), 50U);
  run.simulator.run_for(200ms);
  for (const RequestId& request_id : request_ids)
    EXPECT_LE(clients.find_height(request_id).value_or(Height{UINT64_MAX}), refusal_height);
}

TEST(EpochTest, AnEmptyDiskCatchesUpThroughManyEpochs) {
  RunningCluster run{
      {.validator = {.storage = {.snapshot_interval_blocks = 20}, .sync = {.snapshot_sync_gap_bytes = 1}}}};
  Operators operators{run.cluster};
  run.cluster.get_host(3).replace_disk({});
  operators.start_changes(100ms);
  run.cluster.expect_progress("30 epochs", 60s, [&] { return run.cluster.get_epochs().get_latest_number() >= 30; });
  run.expect_recovery();
  EXPECT_GE(run.cluster.get_host(3).get_consensus_chain().get_epoch().number, 30U);
}

TEST(EpochTest, RandomRunsPass) {
  set_log_level(LogLevel::off);
  for (std::uint64_t seed = 1; seed <= 4; ++seed)
    EXPECT_EQ(run_seed({.seed = seed, .scenario = Scenario::epochs}).violation, std::nullopt) << "seed " << seed;
}

}  // namespace
}  // namespace furrow::sim
