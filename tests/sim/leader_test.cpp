// Slow, distant, silent and censoring leaders, judged by the latency of orders.

#include <gtest/gtest-spi.h>

#include "sim/running_cluster.h"
#include "sim/test_networks.h"

namespace furrow::sim {
namespace {

using enum liar::Behavior;

struct Latencies {
  Duration median{};
  Duration p99{};
  Duration max{};
  std::size_t refused_count = 0;
};

// Sends an order to a random one of `hosts` every 20 ms for `duration`, and waits until all have committed.
Latencies measure_latencies(RunningCluster& run, const std::vector<Host*>& hosts, Duration duration) {
  Clients& clients = run.cluster.get_clients();
  const MonotonicTime end_time = run.simulator.get_time() + duration;
  std::vector<std::tuple<Host*, RequestId, MonotonicTime>> probes;
  std::vector<Duration> latencies;
  std::size_t refused_count = 0;
  for (int step = 0;
       run.simulator.get_time() < end_time + (probes.empty() ? 0s : 15s) && !run.simulator.get_violation(); ++step) {
    if (step % 10 == 0 && run.simulator.get_time() < end_time) {
      Host* const host = run.simulator.get_random().draw_element(hosts);
      probes.emplace_back(host, clients.submit_probe_order(*host), run.simulator.get_time());
    }
    run.simulator.run_for(2ms);
    refused_count +=
        std::erase_if(probes, [&](const auto& probe) { return clients.is_refused(std::get<RequestId>(probe)); });
    std::erase_if(probes, [&](const auto& probe) {
      const auto& [host, request_id, submit_time] = probe;
      const std::optional<Height> height = clients.find_height(request_id);
      if (!height || host->get_view().reported_height < *height) return false;
      latencies.push_back(run.simulator.get_time() - submit_time);
      return true;
    });
  }
  latencies.resize(std::max<std::size_t>(1, latencies.size() + probes.size()), 1h);
  std::ranges::sort(latencies);
  const Latencies result{latencies[latencies.size() / 2], latencies[latencies.size() * 99 / 100], latencies.back(),
                         refused_count};
  fmt::print("median {} ms, p99 {} ms, max {} ms, {} refused\n", result.median / 1ms, result.p99 / 1ms,
             result.max / 1ms, refused_count);
  return result;
}

Latencies measure_latencies(RunningCluster& run, Duration duration) {
  return measure_latencies(run, run.cluster.list_honest_hosts(), duration);
}

// The environment variable FURROW_SIM_VALIDATORS gives another size.
ClusterOptions make_local_options() {
  const char* const validator_count = std::getenv("FURROW_SIM_VALIDATORS");
  return {.validator_count = validator_count == nullptr ? 16 : std::stoul(validator_count),
          .sync_latency = 1ms,
          .validator = {.storage = {.max_prezeroed_bytes_per_s = 0}},
          .links = {.site_round_trips = {{3ms}}, .jitter = 500us, .bandwidth_bytes_per_s = 125'000'000},
          .costs = kFastMachineCosts,
          .max_block_bytes = Genesis{}.max_block_bytes};
}

ClusterOptions make_wide_area_options() {
  ClusterOptions options = make_local_options();
  options.links.site_round_trips = {
      {2ms, 70ms, 105ms, 215ms}, {70ms, 2ms, 165ms, 160ms}, {105ms, 165ms, 2ms, 140ms}, {215ms, 160ms, 140ms, 2ms}};
  options.links.jitter = 8ms;
  options.links.lost_packets_per_million = 500;
  return options;
}

// Every third validator is faulty.
RunningCluster start_with_adversary(const ClusterOptions& options, liar::Options liar_options = {}) {
  std::vector<PeerIndex> validators;
  while (validators.size() < (options.validator_count - 1) / 3) validators.push_back(3 * validators.size() + 2);
  return RunningCluster{options, 1, 100ms, std::move(validators), std::move(liar_options)};
}

TEST(HandOverTest, SlowLeadersDelayOrdersLess) {
  const auto measure_p99 = [](bool use_hand_over) {
    ClusterOptions options = make_local_options();
    options.validator.consensus.use_hand_over = use_hand_over;
    RunningCluster run{options};
    std::vector<Host*> hosts = run.cluster.list_honest_hosts();
    while (hosts.size() > options.validator_count * 7 / 8) {
      run.cluster.get_network().set_extra_delay(hosts.back()->get_index(), 50ms);
      hosts.pop_back();
    }
    measure_latencies(run, hosts, 1s);
    return measure_latencies(run, hosts, 6s).p99;
  };
  EXPECT_LT(measure_p99(true), measure_p99(false) * 3 / 4);
}

TEST(HandOverTest, DistantLeadersDelayOrdersLess) {
  const auto measure_median = [](bool use_hand_over) {
    ClusterOptions options = make_wide_area_options();
    // Among equal sites, votes to all make the leader's site irrelevant. Here the first two sites hold a quorum.
    options.links.host_sites = make_link_options(TestNetwork::four_sites, options.validator_count).host_sites;
    options.validator.consensus.use_hand_over = use_hand_over;
    RunningCluster run{options};
    measure_latencies(run, 10s);
    return measure_latencies(run, 15s).median;
  };
  EXPECT_LT(measure_median(true), measure_median(false) * 19 / 20);
}

TEST(HandOverTest, AValidatorWhoseExecutorIsStalledCausesNoViewChangeOrBroadcast) {
  RunningCluster run{make_local_options(), 1, 2ms};
  measure_latencies(run, 1s);
  std::vector<Host*> hosts = run.cluster.list_honest_hosts();
  hosts.back()->stall_component(boost::mp11::mp_find<Envelope, ExecutionInput>::value, run.simulator.get_time() + 1h);
  Host* const stalled_host = hosts.back();
  hosts.pop_back();
  const Metric& view_changes = hosts.front()->get_metrics().get_counter("consensus_view_changes_total", "");
  const std::int64_t initial_count = view_changes.get();
  measure_latencies(run, hosts, 6s);
  EXPECT_EQ(view_changes.get(), initial_count);
  EXPECT_EQ(stalled_host->get_metrics().get_gauge("mempool_inline_route", "").get(), 1);
}

TEST(FaultyLeaderTest, APausedLeaderDelaysNoOrderBeyond400MsUnderContinuousLoad) {
  RunningCluster run{make_local_options(), 1, 2ms};
  measure_latencies(run, 1s);
  std::vector<Host*> hosts = run.cluster.list_honest_hosts();
  Host* const leader = hosts.back();
  hosts.pop_back();
  run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex, const PeerMessage& message) {
    const auto* proposal = find_message<ConsensusPeerMessage, Proposal>(message);
    if (proposal != nullptr && sender == leader->get_index() && proposal->block->proposer == sender) {
      run.simulator.schedule_after(1ms, [leader] { leader->set_paused(true); });
    }
    return true;
  });
  Duration max_latency{};
  for (int count = 0; count < 10 && !leader->is_paused(); ++count) max_latency = measure_latencies(run, hosts, 2s).max;
  EXPECT_GT(max_latency, 200ms);
  EXPECT_LE(max_latency, 400ms);
}

TEST(FaultyLeaderTest, CrashesOfAThirdKeepTheP99Within160Ms) {
  RunningCluster run = start_with_adversary(make_local_options());
  measure_latencies(run, 1s);
  for (const PeerIndex validator : run.adversary.get_validators()) run.cluster.get_host(validator).crash_process();
  EXPECT_LE(measure_latencies(run, 5s).p99, 160ms);
}

TEST(FaultyLeaderTest, MostCrashedLeadersCostNoViewChange) {
  RunningCluster run = start_with_adversary(make_local_options());
  const Metric& view_changes = run.cluster.get_host(0).get_metrics().get_counter("consensus_view_changes_total", "");
  const std::int64_t initial_count = view_changes.get();
  for (const PeerIndex validator : run.adversary.get_validators()) run.cluster.get_host(validator).crash_process();
  measure_latencies(run, 5s);
  EXPECT_LE(view_changes.get() - initial_count, std::ssize(run.adversary.get_validators()) / 2);
}

void expect_similar_p99_with_silent_and_crashed_validators(ClusterOptions options) {
  const auto measure_p99 = [&](bool are_crashed) {
    // With fewer, all are demoted before the measurement.
    options.validator_count = std::max<std::size_t>(options.validator_count, 31);
    RunningCluster run = start_with_adversary(options);
    run.adversary.set_strategy({silence});
    run.cluster.get_demotion_checker().start_checking();
    for (const PeerIndex validator : run.adversary.get_validators()) {
      if (are_crashed) run.cluster.get_host(validator).crash_process();
    }
    EXPECT_EQ(measure_latencies(run, 20s).refused_count, 0);
    return measure_latencies(run, 20s).p99;
  };
  EXPECT_LE(measure_p99(false), measure_p99(true) * 5 / 4);
}

TEST(FaultyLeaderTest, SilentValidatorsCostLittleMoreThanCrashedOnes) {
  expect_similar_p99_with_silent_and_crashed_validators(make_wide_area_options());
}

// Every vote is needed, so one retransmission decides the p99, and can hide the cost of distant leaders.
TEST(FaultyLeaderTest, SilentValidatorsCostLittleMoreThanCrashedOnesWithoutPacketLoss) {
  ClusterOptions options = make_wide_area_options();
  options.links.lost_packets_per_million = 0;
  expect_similar_p99_with_silent_and_crashed_validators(options);
}

// The uplink setting makes the copies of one QC take about 30 ms, as they do with hundreds of validators.
TEST(EarlyProposalTest, ASecondCopyForFewPeersSufficesWhenEveryHonestVoteIsNeeded) {
  ClusterOptions options = make_wide_area_options();
  options.links.lost_packets_per_million = 5'000;
  options.costs.uplink_setting_bytes_per_s = 500'000;
  RunningCluster run = start_with_adversary(options);
  run.adversary.set_strategy({silence});
  run.simulator.run_for(5s);
  run.cluster.get_demotion_checker().start_checking();
  std::set<Hash> early_block_ids;
  std::size_t second_copy_count = 0;
  run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex, const PeerMessage& message) {
    const auto* proposal = find_message<ConsensusPeerMessage, Proposal>(message);
    if (proposal == nullptr || proposal->block->proposer != sender) return true;
    if (proposal->certificates.highest_qc.signatures.empty()) {
      early_block_ids.insert(proposal->block.get_digest());
    } else if (early_block_ids.contains(proposal->block.get_digest())) {
      ++second_copy_count;
    }
    return true;
  });
  const Latencies latencies = measure_latencies(run, 10s);
  EXPECT_GT(early_block_ids.size(), 20U);
  EXPECT_LT(second_copy_count, early_block_ids.size() * options.validator_count / 2);
  EXPECT_LE(latencies.p99, 1'500ms);
  EXPECT_EQ(latencies.refused_count, 0U);
}

struct CensorshipCase {
  const char* name;
  bool is_wide_area;
  std::uint32_t proposal_delay_ms;
  Duration max_p99;
  // A known issue: by this much, two censors that lead adjacent terms exceed max_p99. That depends on the chain id.
  Duration adjacent_censor_delay{};
};

class CensorshipTest : public testing::TestWithParam<CensorshipCase> {};

TEST_P(CensorshipTest, CensorsAreDemoted) {
  ClusterOptions options = GetParam().is_wide_area ? make_wide_area_options() : make_local_options();
  if (GetParam().proposal_delay_ms > 100) options.liar_heartbeat_delay = 600ms;
  RunningCluster run = start_with_adversary(options, {.proposal_delay_ms = GetParam().proposal_delay_ms});
  run.simulator.run_for(3s);
  run.cluster.get_demotion_checker().start_checking();
  run.adversary.set_strategy({stretched_terms, empty_proposals, selective_votes});
  std::set<Term> censored_terms;
  run.cluster.get_network().set_filter([&](HostIndex, HostIndex, const PeerMessage& message) {
    const auto* proposal = find_message<ConsensusPeerMessage, Proposal>(message);
    if (proposal != nullptr && run.cluster.get_host(proposal->block->proposer).is_byzantine())
      censored_terms.insert(run.cluster.get_chain().get_term(proposal->block->height));
    return true;
  });
  const Latencies latencies = measure_latencies(run, GetParam().is_wide_area ? 60s : 12s);
  const bool has_adjacent_censors =
      std::ranges::any_of(censored_terms, [&](Term term) { return censored_terms.contains(term + 1); });
  const auto expect_max_p99 = [&] { EXPECT_LE(latencies.p99, GetParam().max_p99); };
  if (has_adjacent_censors && GetParam().adjacent_censor_delay > 0us) {
    EXPECT_NONFATAL_FAILURE(expect_max_p99(), "max_p99");
    EXPECT_LE(latencies.p99, GetParam().max_p99 + GetParam().adjacent_censor_delay);
  } else {
    expect_max_p99();
  }
  EXPECT_EQ(latencies.refused_count, 0);
  EXPECT_GT(run.cluster.get_statistics().byzantine_demotions, 0);
}

INSTANTIATE_TEST_SUITE_P(Networks, CensorshipTest,
                         testing::Values(CensorshipCase{"Local", false, 85, 1'500ms},
                                         CensorshipCase{"LocalWithInflatedRoundTrips", false, 540, 1'500ms, 140ms},
                                         CensorshipCase{"WideArea", true, 300, 3'500ms}),
                         [](const auto& info) { return info.param.name; });

// Such a leader cannot be told from an honest one with slow links, so only the view timer limits it.
TEST(MinimalCensorshipTest, LeadersThatListOnlyRequiredBatchesKeepTheP99WithinTheSameBounds) {
  for (const bool is_wide_area : {false, true}) {
    ClusterOptions options = is_wide_area ? make_wide_area_options() : make_local_options();
    options.liar_heartbeat_delay = 600ms;
    if (!is_wide_area) options.genesis_round_trip_ms = 25;
    RunningCluster run = start_with_adversary(options, {.proposal_delay_ms = is_wide_area ? 300U : 85U});
    run.simulator.run_for(3s);
    run.cluster.get_demotion_checker().start_checking();
    run.adversary.set_strategy({minimal_proposals, selective_votes});
    const Latencies latencies = measure_latencies(run, is_wide_area ? 60s : 8s);
    EXPECT_LE(latencies.p99, is_wide_area ? 3'500ms : 1'500ms);
    EXPECT_EQ(latencies.refused_count, 0);
  }
}

}  // namespace
}  // namespace furrow::sim
