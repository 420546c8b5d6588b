#include "sim/slow_quorum.h"

namespace furrow::sim {
namespace {

void vary_speed(Simulator& simulator, Host& host, bool is_slow) {
  Random& random = simulator.get_random();
  host.set_slowdown(is_slow ? static_cast<int>(random.draw_between(2, 10)) : 1);
  simulator.schedule_after(random.draw_duration(1s, random.draw_one_of<Duration>({5s, is_slow ? 120s : 20s})),
                           [&simulator, &host, is_slow] { vary_speed(simulator, host, !is_slow); });
}

}  // namespace

ClusterOptions make_four_site_options(std::size_t validator_count, std::size_t request_weight) {
  ClusterOptions options{.validator_count = validator_count,
                         // The durability check would search the zeroed end of each log for every batch.
                         .validator = {.storage = {.max_prezeroed_bytes_per_s = 0}},
                         .links = {.site_round_trips = {{2ms, 70ms, 105ms, 215ms},
                                                        {70ms, 2ms, 165ms, 160ms},
                                                        {105ms, 165ms, 2ms, 140ms},
                                                        {215ms, 160ms, 140ms, 2ms}},
                                   .jitter = 8ms,
                                   .lost_packets_per_million = 500,
                                   .bandwidth_bytes_per_s = kDefaultUplinkBytesPerS / 3,
                                   .max_queue_delay = 250ms,
                                   .request_weight = request_weight},
                         .costs = kSharedMachineCosts,
                         .max_block_bytes = Genesis{}.max_block_bytes};
  constexpr std::array<std::size_t, 4> kSiteEndPercents{33, 66, 84, 100};
  for (HostIndex host = 0; host < validator_count; ++host) {
    options.links.host_sites.push_back(std::ranges::upper_bound(kSiteEndPercents, host * 100 / validator_count) -
                                       kSiteEndPercents.begin());
  }
  // The mempool sees the unweighted bytes. The full rate would make it broadcast batches.
  options.validator.mempool.use_inline_route = request_weight == 1;
  options.validator.mempool.usual_load_bytes_per_s /= request_weight;
  options.validator.execution.check_job_bytes /= request_weight;
  options.validator.mempool.request_weight = request_weight;
  return options;
}

std::vector<PeerIndex> list_every_third_validator(const Chain& chain) {
  std::vector<PeerIndex> validators;
  while (validators.size() < chain.get_max_faulty_count()) validators.push_back(3 * validators.size() + 2);
  return validators;
}

OpenLoopLoad::Report run_slow_quorum(Cluster& cluster, const SlowQuorum& options) {
  Simulator& simulator = cluster.get_simulator();
  Adversary adversary{cluster, list_every_third_validator(cluster.get_chain()), {.flood_batch_bytes = 256}};
  cluster.start_processes();
  cluster.delay_consensus_until_connected();
  cluster.expect_convergence();
  OpenLoopLoad load{cluster};
  load.run_phase(options.requests_per_s, 5s);

  adversary.set_strategy(options.behaviors);
  std::vector<Host*> hosts = cluster.list_honest_hosts();
  simulator.get_random().shuffle_elements(hosts);
  std::set<PeerIndex> slow_validators;
  for (Host* host : std::span{hosts}.first(options.slow_host_count)) {
    slow_validators.insert(host->get_validator());
    if (options.slowdown_factor) {
      host->set_slowdown(*options.slowdown_factor);
    } else {
      vary_speed(simulator, *host, true);
    }
  }
  cluster.get_demotion_checker().start_checking(std::move(slow_validators));
  const OpenLoopLoad::Interval interval = load.run_phase(options.requests_per_s, options.duration);
  // By then every order has committed or expired.
  simulator.run_for(std::chrono::milliseconds{cluster.get_chain().get_genesis().max_request_lifetime_ms});
  return load.compute_report(interval);
}

void check_service(Simulator& simulator, const OpenLoopLoad::Report& report) {
  if (report.refused_count > report.stall_refused_count || report.refused_count * 1'000 > report.submitted_count ||
      report.uncommitted_count > 0 ||
      std::max(report.max_latency_ms, report.max_commit_gap_ms) > kResumeTimeout / 1ms) {
    simulator.report_violation("liveness: with slow voters, {}", format_report(report));
  }
}

}  // namespace furrow::sim
