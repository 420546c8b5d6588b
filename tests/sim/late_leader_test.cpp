// Leaders whose machines lack processor time, and liars that make honest leaders look like those.

#include "consensus/leader_schedule.h"
#include "sim/latency_scenario.h"
#include "sim/running_cluster.h"

namespace furrow::sim {
namespace {

class StarvedLeaderTest : public testing::TestWithParam<Starvation> {};

TEST_P(StarvedLeaderTest, LongRoundsTakeUnderOnePercentOfTheTime) {
  set_log_level(LogLevel::off);
  const LatencyReport report = measure_latency({.network = TestNetwork::one_site,
                                                .validator_count = 16,
                                                .burst_factor = 1,
                                                .request_weight = 100,
                                                .slow_host_count = 2,
                                                .spares_slow_hosts = true,
                                                .starvation = GetParam(),
                                                .warmup_s = 2,
                                                .duration_s = 8});
  fmt::print("{}\n", format_report(report));
  EXPECT_EQ(report.violation, std::nullopt);
  EXPECT_LT(report.long_round_percent, 1);
  EXPECT_LE(report.at_validator.p99, 2 * report.at_validator.p50);
}

INSTANTIATE_TEST_SUITE_P(Patterns, StarvedLeaderTest,
                         testing::Values(Starvation::quota, Starvation::backlog, Starvation::lag, Starvation::steal));

ClusterOptions make_local_options() {
  return {.validator_count = 10,
          .sync_latency = 1ms,
          .validator = {.storage = {.max_prezeroed_bytes_per_s = 0}},
          .links = {.site_round_trips = {{3ms}}, .jitter = 500us, .bandwidth_bytes_per_s = 125'000'000},
          .costs = kFastMachineCosts};
}

// The demotion checker fails the test if a quorum takes an honest leader's term.
TEST(LateLeaderTest, LiarsThatHideTheChainFromTheNextLeadersTakeNoTerm) {
  RunningCluster run{make_local_options(), 1, 5ms, {2, 5, 8}};
  run.simulator.run_for(1s);
  run.cluster.get_demotion_checker().start_checking();
  run.adversary.set_strategy({liar::Behavior::excluded_leaders});
  std::size_t probe_count = 0;
  run.cluster.get_network().set_filter([&](HostIndex, HostIndex, const PeerMessage& message) {
    probe_count += find_message<ConsensusPeerMessage, LeaderProbe>(message) != nullptr ? 1 : 0;
    return true;
  });
  run.simulator.run_for(6s);
  EXPECT_GT(probe_count, 100U);
}

// After a change of the schedule, a quorum of such signatures would give it the term of an honest leader.
TEST(LateLeaderTest, ALeaderThatAnnouncesNothingCollectsNoHandOverToItself) {
  RunningCluster run{make_local_options(), 1, 5ms};
  constexpr HostIndex kLateHost = 9;
  const consensus::LeaderSchedule schedule{run.cluster.get_chain()};
  VoteData parent;
  std::map<bool, std::size_t> signature_counts;  // For its terms, by whether they name it.
  run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex, const PeerMessage& message) {
    if (const auto* vote = find_message<ConsensusPeerMessage, Vote>(message)) parent = vote->data;
    const auto* hand_over = find_message<ConsensusPeerMessage, HandOver>(message);
    if (hand_over == nullptr || sender == kLateHost) return hand_over == nullptr;
    if (schedule.get_leader(run.cluster.get_chain().get_first_height(hand_over->term), parent) == kLateHost)
      ++signature_counts[hand_over->successor == kLateHost];
    return true;
  });
  run.simulator.run_for(2s);
  EXPECT_GT(signature_counts[false], 0U);
  EXPECT_EQ(signature_counts[true], 0U);
}

// One faulty validator could otherwise stall two terms in a row.
TEST(LateLeaderTest, NoLeaderHandsItsTermOverToTheNextOne) {
  RunningCluster run{make_local_options(), 1, 5ms};
  for (const HostIndex host : {7, 8, 9}) run.cluster.get_network().set_extra_delay(host, 2ms);
  const consensus::LeaderSchedule schedule{run.cluster.get_chain()};
  VoteData parent;
  std::set<Term> terms;
  run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex, const PeerMessage& message) {
    if (const auto* vote = find_message<ConsensusPeerMessage, Vote>(message)) parent = vote->data;
    const auto get_leader = [&](Term term) {
      return schedule.get_leader(run.cluster.get_chain().get_first_height(term), parent);
    };
    const auto* hand_over = find_message<ConsensusPeerMessage, HandOver>(message);
    if (hand_over != nullptr && get_leader(hand_over->term) == sender && hand_over->successor != sender &&
        terms.insert(hand_over->term).second) {
      EXPECT_NE(hand_over->successor, get_leader(hand_over->term + 1));
    }
    return true;
  });
  run.simulator.run_for(5s);
  EXPECT_GT(terms.size(), 30U);
}

// Each pause lasts about four terms.
TEST(LateLeaderTest, AValidatorThatPausesOnAWideAreaNetworkHandsOverBeforeItsNextPause) {
  ClusterOptions options = make_local_options();
  options.links.site_round_trips = {{30ms}};
  RunningCluster run{options, 1, 10ms};
  run.simulator.run_for(3s);
  constexpr HostIndex kPausedHost = 9;
  const auto run_cycles = [&](int cycle_count) {
    for (int cycle = 0; cycle < cycle_count; ++cycle) {
      run.cluster.get_host(kPausedHost).preempt_process(240ms);
      run.simulator.run_for(340ms);
    }
  };
  run_cycles(6);
  std::map<Term, std::uint64_t> lead_term_counts;
  run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex, const PeerMessage& message) {
    const auto* hand_over = find_message<ConsensusPeerMessage, HandOver>(message);
    const Term term = run.cluster.get_chain().get_term(run.cluster.get_host(0).get_view().consensus.current_height);
    if (hand_over != nullptr && sender == kPausedHost)
      lead_term_counts.try_emplace(hand_over->term, hand_over->term.value - std::min(term, hand_over->term).value);
    return true;
  });
  run_cycles(30);
  EXPECT_GE(lead_term_counts.size(), 8U);
  for (const auto& [term, lead_term_count] : lead_term_counts) EXPECT_GE(lead_term_count, 3U) << "term " << term.value;
}

// The predecessors never get the signatures, so only a view change can end such a term.
TEST(LateLeaderTest, ALeaderThatAnswersNoProbeIsTimedOutWithin150Ms) {
  RunningCluster run{make_local_options(), 1, 2ms};
  constexpr HostIndex kLateHost = 9;
  const ConsensusStatus& status = run.cluster.get_host(0).get_view().consensus;
  Term announced_term;
  run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex /*receiver*/, const PeerMessage& message) {
    const auto* hand_over = find_message<ConsensusPeerMessage, HandOver>(message);
    if (hand_over != nullptr && sender == kLateHost) announced_term = std::max(announced_term, hand_over->term);
    return true;
  });
  run.simulator.run_for(1s);
  // A term that the host has already announced needs no probe.
  ASSERT_TRUE(run.simulator.run_until(
      [&] { return run.cluster.get_chain().get_term(status.current_height) > announced_term; }, 1s));
  run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex receiver, const PeerMessage& message) {
    if (find_message<ConsensusPeerMessage, HandOver>(message) != nullptr)
      return sender != kLateHost && receiver == kLateHost;
    return sender != kLateHost || find_message<ConsensusPeerMessage, Proposal>(message) == nullptr;
  });
  ASSERT_TRUE(run.simulator.run_until([&] { return status.leader == kLateHost; }, 5s));
  EXPECT_TRUE(run.simulator.run_until([&] { return status.leader != kLateHost; }, 150ms));
}

}  // namespace
}  // namespace furrow::sim
