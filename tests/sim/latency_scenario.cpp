#include "sim/latency_scenario.h"

#include <numeric>

#include "sim/operators.h"
#include "sim/slow_quorum.h"

namespace furrow::sim {
namespace {

constexpr std::size_t kDefaultRequestsPerS = 1'000;
constexpr double kWarmupLoadShare = 0.01;
constexpr Duration kRampDuration = 1s;
constexpr Duration kBurstDuration = 50ms;
constexpr int kBurstPercent = 5;
constexpr Duration kDrainTimeout = 10s;
constexpr Duration kLongRoundDuration = 50ms;

double to_milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>{duration}.count(); }

ClusterOptions make_cluster_options(const LatencyScenario& scenario) {
  const std::size_t request_weight =
      scenario.request_weight.value_or(std::max<std::size_t>(1, scenario.orders_per_s / kDefaultRequestsPerS));
  ClusterOptions options{.validator_count = scenario.validator_count,
                         .commit_rule = scenario.commit_rule,
                         .min_block_interval_ms = scenario.min_block_interval_ms,
                         .term_length = scenario.term_length,
                         .sync_latency = 1ms,
                         .links = make_link_options(scenario.network, scenario.validator_count),
                         .costs = kFastMachineCosts,
                         .max_block_bytes = Genesis{}.max_block_bytes};
  options.costs.message_cost = 15us;
  if (scenario.has_shared_machines) {
    options.costs = kSharedMachineCosts;
    options.validator.execution.check_job_bytes /= request_weight;
  }
  options.liar_heartbeat_delay = std::chrono::milliseconds{scenario.round_trip_inflation_ms};
  options.links.bandwidth_bytes_per_s = scenario.uplink_mbit_per_s * 1'000'000 / 8;
  options.links.request_weight = request_weight;
  if (scenario.lost_packets_per_million) options.links.lost_packets_per_million = *scenario.lost_packets_per_million;
  options.validator.storage.max_prezeroed_bytes_per_s = 0;
  options.validator.mempool.request_weight = request_weight;
  options.validator.mempool.usual_load_bytes_per_s /= request_weight;
  options.validator.mempool.relay_threshold_bytes_per_s /= request_weight;
  options.validator.mempool.shared_check_threshold_per_s /= request_weight;
  return options;
}

std::vector<PeerIndex> list_faulty_validators(const LatencyScenario& scenario, const Chain& chain) {
  if (!scenario.has_crashes && scenario.behaviors.empty()) return {};
  std::vector<PeerIndex> validators = list_every_third_validator(chain);
  if (scenario.network == TestNetwork::three_sites) std::iota(validators.begin(), validators.end(), 0);
  return validators;
}

LatencyReport::Percentiles compute_percentiles(std::vector<double> latencies_ms, std::size_t order_count) {
  if (order_count == 0) return {};
  latencies_ms.resize(order_count, std::numeric_limits<double>::infinity());
  std::ranges::sort(latencies_ms);
  return {latencies_ms[order_count / 2], latencies_ms[order_count * 99 / 100], latencies_ms.back()};
}

class LatencyRun final : private HostObserver {
 public:
  explicit LatencyRun(const LatencyScenario& scenario) : scenario_{scenario} {}

  LatencyReport measure_latency() {
    start_cluster();
    if (simulator_.get_violation()) return {.violation = simulator_.get_violation()};
    submit_orders(scenario_.warmup_s * 1s, kWarmupLoadShare);
    for (Host* host : slow_hosts_) {
      if (scenario_.starvation) {
        starve_host(simulator_, *host, *scenario_.starvation);
      } else {
        host->set_slowdown(scenario_.slowdown_factor);
      }
    }
    submit_orders(kRampDuration);

    const std::vector<Host*> honest_hosts = cluster_.list_honest_hosts();
    const Metric& view_changes = honest_hosts.front()->get_metrics().get_counter("consensus_view_changes_total", "");
    const std::int64_t initial_view_change_count = view_changes.get();
    const std::size_t initial_proposal_count = recorder_.get_proposal_count();
    received_message_count_ = 0;
    broadcast_request_count_ = 0;
    liar_block_count_ = 0;
    long_round_time_ = {};
    const std::vector<Order> orders = submit_orders(scenario_.duration_s * 1s);
    const auto block_count = static_cast<double>(recorder_.get_proposal_count() - initial_proposal_count);
    LatencyReport report{
        .order_count = orders.size(),
        .block_interval_ms = 1000.0 * scenario_.duration_s / block_count,
        .long_round_percent = 100 * to_milliseconds(long_round_time_) / to_milliseconds(scenario_.duration_s * 1s),
        .liar_block_percent = 100 * static_cast<double>(liar_block_count_) / block_count,
        .view_change_count = view_changes.get() - initial_view_change_count,
        .received_messages_per_s = static_cast<double>(received_message_count_) / scenario_.duration_s /
                                   static_cast<double>(honest_hosts.size()),
        .broadcast_share = static_cast<double>(broadcast_request_count_) / static_cast<double>(orders.size())};
    wait_for_answers(orders);
    add_latencies(orders, report);
    report.violation = simulator_.get_violation();
    return report;
  }

 private:
  struct Order {
    RequestId request_id;
    HostIndex host = 0;
    MonotonicTime submit_time;
  };

  void observe_envelope(Host& host, const Envelope& envelope) override {
    if (!host.is_byzantine() && (find_message<MempoolInput, FromPeer<MempoolPeerMessage>>(envelope) != nullptr ||
                                 find_message<AuthenticatorInput, FromPeer<ConsensusPeerMessage>>(envelope) != nullptr))
      ++received_message_count_;
    const auto* const prepared = find_message<ExecutionInput, PrepareBatch>(envelope);
    if (prepared != nullptr && !host.is_byzantine() && prepared->batch->author == host.get_validator() &&
        !is_inline_batch(prepared->batch) && own_batch_digests_.insert(prepared->batch.get_digest()).second)
      for_each_request(*prepared->batch, [&](ByteView) { ++broadcast_request_count_; });
    if (const auto* proposed = find_message<GatewayInput, BlockProposed>(envelope)) record_block(*proposed->block);
  }

  void record_block(const BlockContent& block) {
    if (block.height <= proposed_height_) return;
    proposed_height_ = block.height;
    liar_block_count_ += cluster_.get_host(block.proposer).is_byzantine() ? 1 : 0;
    const Duration duration = simulator_.get_time() - std::exchange(proposal_time_, simulator_.get_time());
    if (duration <= kLongRoundDuration) return;
    long_round_time_ += duration;
    simulator_.write_trace("a long round of {} ms precedes height {} of validator {}", duration / 1ms, block.height,
                           block.proposer);
  }

  void start_cluster() {
    cluster_.add_observer(recorder_);
    cluster_.add_observer(*this);
    cluster_.start_processes();
    cluster_.delay_consensus_until_connected();
    cluster_.expect_convergence();
    if (scenario_.starts_after_change) operators_.start_next_epoch();
    cluster_.stop_costly_checks();
    if (scenario_.has_crashes) {
      for (const PeerIndex validator : adversary_.get_validators()) cluster_.get_host(validator).crash_process();
    } else if (!scenario_.behaviors.empty()) {
      adversary_.set_strategy(scenario_.behaviors);
    }
    for (const auto& host : cluster_.get_hosts()) {
      if (host->is_running() && (scenario_.loads_liars || !host->is_byzantine())) entry_hosts_.push_back(host.get());
    }
    choose_slow_hosts();
    double total_weight = 0;
    for (std::size_t rank = 1; rank <= entry_hosts_.size(); ++rank)
      cumulative_entry_weights_.push_back(total_weight += std::pow(rank, -scenario_.entry_skew));
  }

  void choose_slow_hosts() {
    std::ranges::copy_if(cluster_.list_honest_hosts(), std::back_inserter(slow_hosts_), &Host::is_running);
    Random{scenario_.seed}.shuffle_elements(slow_hosts_);
    slow_hosts_.resize(std::min(slow_hosts_.size(), scenario_.slow_host_count));
    if (scenario_.spares_slow_hosts)
      std::erase_if(entry_hosts_, [&](const Host* host) { return std::ranges::count(slow_hosts_, host) > 0; });
  }

  Host& draw_entry_host() {
    Random& random = simulator_.get_random();
    if (scenario_.entry_skew == 0) return *random.draw_element(entry_hosts_);
    constexpr std::uint64_t kResolution = 1'000'000;
    const double weight =
        cumulative_entry_weights_.back() * static_cast<double>(random.draw_below(kResolution)) / kResolution;
    return *entry_hosts_[std::ranges::upper_bound(cumulative_entry_weights_, weight) -
                         cumulative_entry_weights_.begin()];
  }

  // Runs the simulation, and returns the orders that honest hosts got.
  std::vector<Order> submit_orders(Duration duration, double load_share = 1) {
    const double requests_per_ms = load_share * static_cast<double>(scenario_.orders_per_s) / 1000 /
                                   static_cast<double>(cluster_.get_options().links.request_weight);
    const double quiet_factor = (100 - kBurstPercent * scenario_.burst_factor) / (100 - kBurstPercent);
    std::vector<Order> orders;
    double factor = 1;
    for (Duration elapsed{}; elapsed < duration && !simulator_.get_violation(); elapsed += 1ms) {
      if (elapsed % kBurstDuration == 0us)
        factor = burst_random_.draw_chance(kBurstPercent) ? scenario_.burst_factor : quiet_factor;
      due_request_count_ += requests_per_ms * factor;
      while (due_request_count_ >= 1) {
        --due_request_count_;
        Host& host = draw_entry_host();
        const RequestId request_id = cluster_.get_clients().submit_probe_order(host);
        if (!host.is_byzantine()) orders.push_back({request_id, host.get_index(), simulator_.get_time()});
      }
      simulator_.run_for(1ms);
    }
    return orders;
  }

  std::optional<StageRecorder::StageDurations> find_durations(const Order& order) {
    const auto height = cluster_.get_clients().find_height(order.request_id);
    return height ? recorder_.find_durations(order.host, order.submit_time, *height) : std::nullopt;
  }

  // The load continues, so that the last orders commit under the same conditions.
  void wait_for_answers(std::vector<Order> orders) {
    const MonotonicTime deadline = simulator_.get_time() + kDrainTimeout;
    while (!orders.empty() && simulator_.get_time() < deadline && !simulator_.get_violation()) {
      submit_orders(kBurstDuration);
      std::erase_if(orders, [&](const Order& order) {
        return cluster_.get_clients().is_refused(order.request_id) || find_durations(order);
      });
    }
  }

  void add_latencies(const std::vector<Order>& orders, LatencyReport& report) {
    std::vector<double> validator_latencies_ms;
    std::vector<double> client_latencies_ms;
    for (const Order& order : orders) {
      const auto durations = find_durations(order);
      if (!durations) {
        ++(cluster_.get_clients().is_refused(order.request_id) ? report.refused_count : report.uncommitted_count);
        continue;
      }
      for (std::size_t stage = 0; stage < durations->size(); ++stage)
        report.mean_stages_ms[stage] += to_milliseconds((*durations)[stage]);
      const Duration latency = std::reduce(durations->begin(), durations->end());
      validator_latencies_ms.push_back(to_milliseconds(latency));
      client_latencies_ms.push_back(to_milliseconds(latency + cluster_.get_network().get_round_trip(0, order.host)));
    }
    for (double& stage_ms : report.mean_stages_ms) stage_ms /= static_cast<double>(validator_latencies_ms.size());
    report.at_validator = compute_percentiles(std::move(validator_latencies_ms), orders.size());
    report.at_client = compute_percentiles(std::move(client_latencies_ms), orders.size());
  }

  const LatencyScenario& scenario_;
  Simulator simulator_{scenario_.seed, scenario_.is_verbose};
  // Separate from the simulator's, so that every version of the code meets the same bursts.
  Random burst_random_{scenario_.seed};
  Cluster cluster_{simulator_, make_cluster_options(scenario_)};
  Adversary adversary_{cluster_, list_faulty_validators(scenario_, cluster_.get_chain()), {.flood_batch_bytes = 256}};
  Operators operators_{cluster_};
  StageRecorder recorder_{simulator_, scenario_.validator_count};
  std::vector<Host*> entry_hosts_;
  std::vector<double> cumulative_entry_weights_;
  std::vector<Host*> slow_hosts_;
  std::set<Hash> own_batch_digests_;
  std::size_t broadcast_request_count_ = 0;
  double due_request_count_ = 0;
  std::size_t received_message_count_ = 0;
  std::size_t liar_block_count_ = 0;
  Duration long_round_time_{};
  Height proposed_height_;
  MonotonicTime proposal_time_;
};

}  // namespace

LatencyReport measure_latency(const LatencyScenario& scenario) { return LatencyRun{scenario}.measure_latency(); }

std::string format_report(const LatencyReport& report) {
  std::string stages;
  for (std::size_t stage = 0; stage < report.mean_stages_ms.size(); ++stage)
    stages += fmt::format(" {}={:.1f}", StageRecorder::kStageNames[stage], report.mean_stages_ms[stage]);
  return fmt::format(
      "p50={:.0f} p99={:.0f} max={:.0f} client_p50={:.0f} client_p99={:.0f} orders={} refused={} uncommitted={}{} "
      "block_interval={:.1f} long_round_percent={:.1f} liar_block_percent={:.1f} "
      "view_changes={} messages_per_s={:.0f} broadcast_percent={:.0f}{}",
      report.at_validator.p50, report.at_validator.p99, report.at_validator.max, report.at_client.p50,
      report.at_client.p99, report.order_count, report.refused_count, report.uncommitted_count, stages,
      report.block_interval_ms, report.long_round_percent, report.liar_block_percent, report.view_change_count,
      report.received_messages_per_s, 100 * report.broadcast_share,
      report.violation ? "\nFAILED: " + *report.violation : "");
}

}  // namespace furrow::sim
