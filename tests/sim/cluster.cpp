#include "sim/cluster.h"

#include <numeric>

#include "common/assert.h"

namespace furrow::sim {
namespace {

constexpr Duration kCatchUpTimeout = 30s;

std::vector<FakeSigner> make_signers(std::size_t count) {
  std::vector<FakeSigner> signers;
  while (signers.size() < count) signers.emplace_back("validator", signers.size());
  return signers;
}

Genesis make_genesis(const ClusterOptions& options, const std::vector<FakeSigner>& signers, const Traders& traders,
                     Random& random) {
  // The name varies the chain id, and with it the leader schedule.
  Genesis genesis{.format_version = options.genesis_format_version,
                  .chain_name = fmt::format("sim-{}", random.draw_bits()),
                  .commit_rule = options.commit_rule,
                  .block_interval_ms = options.block_interval_ms,
                  .min_block_interval_ms = std::min(options.min_block_interval_ms, options.block_interval_ms),
                  .term_length = options.term_length,
                  .max_round_trip_ms = options.genesis_round_trip_ms,
                  .max_request_lifetime_ms = 15'000,
                  .max_block_bytes = options.max_block_bytes,
                  .max_uncommitted_bytes = 2 * options.max_block_bytes,
                  .exchange = traders.make_exchange_config()};
  for (const FakeSigner& signer : signers) {
    genesis.validators.push_back({fmt::format("v{}", genesis.validators.size()), signer.get_public_key()});
  }
  const auto validated = validate_genesis(genesis);
  FURROW_ASSERT(validated, "{}", validated.error().message);
  return genesis;
}

std::vector<PeerIndex> list_host_validators(const ClusterOptions& options) {
  std::vector<PeerIndex> validators(options.validator_count);
  std::iota(validators.begin(), validators.end(), 0);
  validators.insert(validators.end(), options.twins.begin(), options.twins.end());
  return validators;
}

}  // namespace

void use_small_memory_limits(validator::Options& options) {
  options.mempool.author_quota_bytes = 16 * kKibibyte;
  options.mempool.capacity_bytes = 64 * kKibibyte;
  options.execution.max_prepared_bytes = 8 * kKibibyte;
  options.execution.max_checking_bytes = kKibibyte;
  options.execution.max_backlog_bytes = kKibibyte;
  options.sync.window_bytes = 64 * kKibibyte;
}

Cluster::Cluster(Simulator& simulator, ClusterOptions options)
    : simulator_{simulator},
      options_{std::move(options)},
      signers_{make_signers(options_.validator_count)},
      chain_{make_genesis(options_, signers_, traders_, simulator.get_random())},
      network_{simulator, chain_, list_host_validators(options_), options_.max_round_trip, options_.links},
      environment_{simulator,
                   network_,
                   chain_,
                   verifier_,
                   options_.validator,
                   options_.max_scheduling_delay,
                   options_.costs,
                   options_.links.request_weight},
      signature_checker_{environment_, options_.validator_count + options_.twins.size()},
      clients_{environment_, hosts_, traders_, statistics_},
      chain_checker_{environment_, hosts_, signature_checker_, statistics_, [this](const ExecutedBlock& block) {
                       clients_.check_committed_block(block);
                       resource_checker_.observe_committed_block(block);
                     }} {
  environment_.observers = {&signature_checker_, &chain_checker_, &clients_, &resource_checker_, &demotion_checker_};
  for (const PeerIndex validator : list_host_validators(options_)) {
    Host& host =
        *hosts_.emplace_back(std::make_unique<Host>(environment_, hosts_.size(), validator, signers_[validator]));
    host.set_sync_latency(options_.sync_latency);
    if (std::ranges::count(options_.twins, validator) > 0) host.make_byzantine();
  }
  install_liars(options_.liars);
}

void Cluster::install_liars(const std::map<PeerIndex, liar::Options>& liars) {
  for (const auto& [validator, shared_options] : liars) {
    Host& host = *hosts_[validator];
    network_.set_heartbeat_delay(validator, options_.liar_heartbeat_delay);
    liar::Options options = shared_options;
    for (const auto& [accomplice, unused] : liars) {
      if (accomplice != validator) options.accomplices.push_back({accomplice, &signers_[accomplice]});
    }
    options.read_clock = [this] { return simulator_.get_time(); };
    options.record_request = std::bind_front(&Clients::record_request, &clients_);
    options.start_timer = std::bind_front(&Host::start_timer, &host);
    host.make_byzantine([options](const ComponentContext& context) mutable {
      options.seed = context.random_seed;
      return liar::make_lying_outbox(context, options);
    });
  }
}

std::vector<Host*> Cluster::list_honest_hosts() const {
  std::vector<Host*> honest_hosts;
  for (const auto& host : hosts_) {
    if (!host->is_byzantine()) honest_hosts.push_back(host.get());
  }
  return honest_hosts;
}

void Cluster::start_processes() {
  for (const auto& host : hosts_) host->start_process();
}

void Cluster::delay_consensus_until_connected() {
  for (const auto& host : hosts_)
    host->stall_component(boost::mp11::mp_find<Envelope, ConsensusInput>::value, simulator_.get_time() + 1'500ms);
}

void Cluster::stop_costly_checks() {
  std::erase(environment_.observers, &signature_checker_);
  std::erase(environment_.observers, &resource_checker_);
  chain_checker_.stop_checking_reports();
}

void Cluster::set_isolated(HostIndex host, bool is_isolated) {
  for (HostIndex other = 0; other < hosts_.size(); ++other) {
    network_.set_blocked(host, other, is_isolated);
    network_.set_blocked(other, host, is_isolated);
  }
}

void Cluster::expect_progress(std::string_view description, Duration timeout, const std::function<bool()>& condition) {
  simulator_.write_trace("waiting for {}", description);
  if (simulator_.run_until(condition, timeout)) return;
  simulator_.report_violation("liveness: {} took over {} ms", description, timeout / 1ms);
}

void Cluster::expect_new_commit(const std::vector<Host*>& hosts) {
  const MonotonicTime start_time = simulator_.get_time();
  const bool has_byzantine_hosts = list_honest_hosts().size() < hosts_.size();
  liveness_checker_.expect_new_order(hosts);
  const Duration elapsed = simulator_.get_time() - start_time;
  raise_maximum(has_byzantine_hosts ? statistics_.max_byzantine_resume_ms : statistics_.max_resume_ms, elapsed / 1ms);
  ++(has_byzantine_hosts ? statistics_.byzantine_heals : statistics_.heals);
}

void Cluster::expect_convergence() {
  std::vector<Host*> hosts = list_honest_hosts();
  const Height height = get_committed_height();
  for (Host* host : hosts) {
    expect_progress(fmt::format("host {} catching up", host->get_index()), kCatchUpTimeout, [&] {
      return host->is_running() && host->get_view().reported_height >= height && !host->get_view().refusal &&
             !host->get_view().sync.is_syncing && host->get_view().consensus.is_voting &&
             chain_checker_.check_history(*host, height);
    });
  }
  liveness_checker_.expect_new_order(hosts);
}

void Cluster::expect_stable_service(Duration duration) {
  simulator_.write_trace("stable phase of {} ms", duration / 1ms);
  ++statistics_.stable_phases;
  demotion_checker_.start_checking();
  liveness_checker_.expect_continuous_commits(list_honest_hosts(), duration);
  demotion_checker_.stop_checking();
}

}  // namespace furrow::sim
