#include "sim/fault_injector.h"

namespace furrow::sim {
namespace {

constexpr std::uint64_t kUnlimited = std::uint64_t{1} << 40U;

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster)
    : cluster_{cluster},
      simulator_{cluster.get_simulator()},
      random_{simulator_.get_random()},
      network_{cluster.get_network()} {
  // Each run enables a random subset, so that some runs concentrate on a few kinds.
  enabled_faults_ = {&FaultInjector::stop_hosts,
                     &FaultInjector::cut_cluster_power,
                     &FaultInjector::cut_power_at_disk_operation,
                     &FaultInjector::cut_power_around_restore,
                     &FaultInjector::pause_hosts,
                     &FaultInjector::partition_network,
                     &FaultInjector::partition_network,
                     &FaultInjector::block_random_links,
                     &FaultInjector::reset_connections,
                     &FaultInjector::delay_messages,
                     &FaultInjector::stall_component,
                     &FaultInjector::slow_disk,
                     &FaultInjector::slow_machines,
                     &FaultInjector::fail_disk,
                     &FaultInjector::lose_disk,
                     &FaultInjector::lose_disk,
                     &FaultInjector::step_clock,
                     &FaultInjector::split_views};
  random_.shuffle_elements(enabled_faults_);
  enabled_faults_.resize(random_.draw_between(2, enabled_faults_.size()));
  if (cluster.get_hosts().size() <= 7 && random_.draw_chance(3))
    enabled_faults_.push_back(&FaultInjector::submit_burst);

  const Duration skew_bound = std::chrono::milliseconds{cluster.get_chain().get_genesis().max_clock_skew_ms};
  const Duration max_skew = random_.draw_one_of<Duration>({1ms, 50ms, 50ms, skew_bound / 2});
  for (const auto& host : cluster.get_hosts()) {
    host->set_clock_offset(clock_offsets_.emplace_back(random_.draw_duration(0us, max_skew)));
  }
  cluster.add_observer(*this);
  assign_twins();
}

void FaultInjector::observe_envelope(Host& host, const Envelope& envelope) {
  const HostIndex index = host.get_index();
  if (restoring_hosts_.contains(index) && find_message<StorageInput, SnapshotFinished>(envelope) != nullptr) {
    restoring_hosts_.clear();
    schedule_in_phase(random_.draw_duration(0us, 20ms), [this] { cut_cluster_power(); });
  }
  // A stale disk counts as faulty until its validator durably holds a QC from a term in which it may vote.
  if (!stale_hosts_.contains(index)) return;
  if (find_message<ConsensusInput, SafetyLoaded>(envelope) != nullptr) recovery_sequences_.erase(index);
  if (const auto* persist = find_message<StorageInput, PersistSafety>(envelope)) {
    const Term qc_term = cluster_.get_chain().get_term(persist->record.certificates.highest_qc.data.height);
    if (host.get_view().consensus.is_voting && qc_term >= persist->record.first_signing_term) {
      recovery_sequences_.emplace(index, persist->sequence);
    }
  } else if (const auto* persisted = find_message<ConsensusInput, SafetyPersisted>(envelope)) {
    const auto entry = recovery_sequences_.find(index);
    if (entry != recovery_sequences_.end() && persisted->sequence >= entry->second) stale_hosts_.erase(index);
  }
}

void FaultInjector::run_fault_phase(Duration duration) {
  simulator_.write_trace("fault phase of {} ms", duration / 1ms);
  phase_end_time_ = simulator_.get_time() + duration;
  for (std::uint64_t count = random_.draw_between(1, 8); count > 0; --count) {
    const Duration delay = random_.draw_duration(0us, duration);
    schedule_in_phase(delay, [this, fault = random_.draw_element(enabled_faults_)] { (this->*fault)(); });
  }
  schedule_in_phase(random_.draw_duration(0us, duration), [this] {
    assign_twins();
    for (const auto& host : cluster_.get_hosts()) {
      if (random_.draw_chance(50)) backups_[host->get_index()] = host->get_disk().copy_image();
    }
  });
  simulator_.run_for(duration);
}

std::vector<Host*> FaultInjector::heal_cluster(bool is_partial) {
  simulator_.write_trace("heal");
  view_splitter_.reset();
  std::vector<Host*> healed_hosts = cluster_.list_honest_hosts();
  random_.shuffle_elements(healed_hosts);
  std::set<HostIndex> excluded_hosts;
  while (is_partial && healed_hosts.size() > cluster_.get_chain().get_quorum_size()) {
    excluded_hosts.insert(healed_hosts.back()->get_index());
    healed_hosts.pop_back();
  }
  skewed_hosts_.clear();
  restoring_hosts_.clear();
  for (const auto& host : cluster_.get_hosts()) {
    const HostIndex index = host->get_index();
    for (HostIndex other = 0; other < cluster_.get_hosts().size(); ++other) {
      set_blocked(index, other, excluded_hosts.contains(index) || excluded_hosts.contains(other));
    }
    network_.set_extra_delay(index, 0us);
    host->set_clock_offset(clock_offsets_[index]);
    host->schedule_power_loss(std::nullopt);
    host->set_slowdown(1);
    host->get_disk().set_sync_latency(cluster_.get_options().sync_latency);
    host->get_disk().set_capacity(kUnlimited);
    host->get_disk().fail_operations_from(kUnlimited);
    // An operator restarts a validator whose disk has failed.
    if (host->set_disk_failure_expected(false)) host->crash_process();
    host->set_paused(false);
  }
  for (const auto& host : cluster_.get_hosts()) {
    if (!excluded_hosts.contains(host->get_index())) host->start_process();
  }
  return healed_hosts;
}

void FaultInjector::schedule_in_phase(Duration delay, Simulator::Event event) {
  if (simulator_.get_time() + delay < phase_end_time_) simulator_.schedule_after(delay, std::move(event));
}

void FaultInjector::schedule_recovery(Simulator::Event event) {
  schedule_in_phase(random_.draw_duration(0us, random_.draw_one_of<Duration>({50ms, 1s, 5s})), std::move(event));
}

Host& FaultInjector::draw_host() {
  Host& host = *random_.draw_element(cluster_.get_hosts());
  return host.is_running() && random_.draw_chance(35) ? cluster_.get_host(host.get_view().consensus.leader) : host;
}

std::vector<Host*> FaultInjector::draw_hosts() {
  const std::size_t faulty_count = cluster_.get_chain().get_max_faulty_count();
  const auto count = random_.draw_one_of<std::size_t>({1, faulty_count, faulty_count + 1, 2 * faulty_count});
  std::vector<Host*> hosts;
  for (const auto& host : cluster_.get_hosts()) hosts.push_back(host.get());
  random_.shuffle_elements(hosts);
  std::iter_swap(hosts.begin(), std::ranges::find(hosts, &draw_host()));
  hosts.resize(count);
  return hosts;
}

void FaultInjector::stop_host(Host& host) {
  if (random_.draw_chance(50)) {
    host.lose_power();
  } else {
    host.crash_process();
  }
  schedule_recovery([&host] { host.start_process(); });
}

// Each host can reach only one of a validator's two hosts, or whichever connects first.
void FaultInjector::assign_twins() {
  const std::vector<PeerIndex>& twins = cluster_.get_options().twins;
  const auto old_blocks = std::exchange(twin_blocks_, {});
  for (std::size_t index = 0; index < twins.size(); ++index) {
    for (HostIndex other = 0; other < cluster_.get_hosts().size(); ++other) {
      const auto blocked_host =
          random_.draw_one_of<HostIndex>({twins[index], cluster_.get_options().validator_count + index});
      if (random_.draw_chance(80)) twin_blocks_.emplace(blocked_host, other);
    }
  }
  for (const auto& [sender, receiver] : old_blocks) set_blocked(sender, receiver, false);
  for (const auto& [sender, receiver] : twin_blocks_) set_blocked(sender, receiver, true);
}

void FaultInjector::set_blocked(HostIndex sender, HostIndex receiver, bool is_blocked) {
  network_.set_blocked(sender, receiver, is_blocked || twin_blocks_.contains({sender, receiver}));
}

void FaultInjector::stop_hosts() {
  for (Host* host : draw_hosts()) stop_host(*host);
}

void FaultInjector::cut_cluster_power() {
  for (const auto& host : cluster_.get_hosts()) {
    host->lose_power();
    schedule_recovery([&host] { host->start_process(); });
  }
}

void FaultInjector::cut_power_at_disk_operation() {
  for (Host* host : draw_hosts()) {
    host->schedule_power_loss(random_.draw_between(1, 12));
    for (int attempt = 0; attempt < 3; ++attempt) schedule_recovery([host] { host->start_process(); });
  }
}

// The second power loss meets hosts that have replaced their stored state, while the others hold unsynced results.
void FaultInjector::cut_power_around_restore() {
  for (Host* host : draw_hosts()) {
    host->lose_power();
    restoring_hosts_.insert(host->get_index());
    schedule_in_phase(random_.draw_duration(0us, 50ms), [host] { host->start_process(); });
  }
}

void FaultInjector::pause_hosts() {
  for (Host* host : draw_hosts()) {
    host->set_paused(true);
    schedule_recovery([host] { host->set_paused(false); });
  }
}

void FaultInjector::partition_network() {
  const std::vector<Host*> side = draw_hosts();
  const bool is_outbound_blocked = random_.draw_chance(75);
  const bool is_inbound_blocked = !is_outbound_blocked || random_.draw_chance(65);
  simulator_.write_trace("partition of {} hosts around host {}", side.size(), side.front()->get_index());
  const auto set_partitioned = [=, this](bool is_partitioned) {
    for (const auto& other : cluster_.get_hosts()) {
      if (std::ranges::count(side, other.get()) > 0) continue;
      for (const Host* host : side) {
        if (is_outbound_blocked) set_blocked(host->get_index(), other->get_index(), is_partitioned);
        if (is_inbound_blocked) set_blocked(other->get_index(), host->get_index(), is_partitioned);
      }
    }
  };
  set_partitioned(true);
  schedule_recovery([=] { set_partitioned(false); });
}

void FaultInjector::block_random_links() {
  const std::size_t host_count = cluster_.get_hosts().size();
  for (std::uint64_t count = random_.draw_between(1, host_count * host_count / 4); count > 0; --count) {
    const HostIndex sender = random_.draw_below(host_count);
    const HostIndex receiver = random_.draw_below(host_count);
    simulator_.write_trace("block {} -> {}", sender, receiver);
    set_blocked(sender, receiver, true);
    schedule_recovery([=, this] { set_blocked(sender, receiver, false); });
  }
}

void FaultInjector::reset_connections() {
  for (std::uint64_t count = random_.draw_between(1, 4 * cluster_.get_hosts().size()); count > 0; --count) {
    schedule_recovery([this] {
      const HostIndex first = draw_host().get_index();
      network_.reset_connection(first, draw_host().get_index());
    });
  }
}

void FaultInjector::delay_messages() {
  for (const Host* host : draw_hosts()) {
    simulator_.write_trace("delay the messages of host {}", host->get_index());
    network_.set_extra_delay(host->get_index(), random_.draw_duration(10ms, 600ms));
  }
}

void FaultInjector::stall_component() {
  // Nothing waits for the last one, the replayer.
  const std::size_t component_index = random_.draw_below(kComponentCount - 1);
  for (Host* host : draw_hosts()) {
    simulator_.write_trace("stall component {} of host {}", component_index, host->get_index());
    const Duration duration = random_.draw_duration(0us, phase_end_time_ - simulator_.get_time());
    host->stall_component(component_index, simulator_.get_time() + duration);
  }
}

void FaultInjector::slow_disk() {
  for (Host* host : draw_hosts()) {
    simulator_.write_trace("slow the disk of host {}", host->get_index());
    host->get_disk().set_sync_latency(random_.draw_duration(20ms, 300ms));
  }
}

void FaultInjector::slow_machines() {
  for (Host* host : draw_hosts()) host->set_slowdown(static_cast<int>(random_.draw_between(2, 10)));
}

void FaultInjector::fail_disk() {
  Host& host = draw_host();
  simulator_.write_trace("fail the disk of host {}", host.get_index());
  host.set_disk_failure_expected(true);
  SimulatedDisk& disk = host.get_disk();
  if (random_.draw_chance(50)) {
    disk.set_capacity(disk.get_used_bytes() + random_.draw_below(32 * kKibibyte));
  } else {
    disk.fail_operations_from(disk.get_operation_count() + random_.draw_below(12));
  }
  schedule_recovery([&host] { host.start_process(); });
}

bool FaultInjector::try_mark_stale(Host& host) {
  const std::size_t budget = cluster_.list_honest_hosts().size() - cluster_.get_chain().get_quorum_size();
  if (host.is_byzantine() || (stale_hosts_.size() >= budget && !stale_hosts_.contains(host.get_index()))) return false;
  stale_hosts_.insert(host.get_index());
  ++cluster_.get_statistics().disk_losses;
  return true;
}

void FaultInjector::lose_disk() {
  for (Host* host : draw_hosts()) {
    const HostIndex index = host->get_index();
    if (!try_mark_stale(*host)) continue;
    stop_host(*host);
    SimulatedDisk::Image image = random_.draw_one_of({{}, backups_[index], host->get_disk().copy_image()});
    const bool is_damaged = !image.empty() && random_.draw_chance(70);
    if (is_damaged) {
      auto& [name, content] = random_.draw_element(image);
      if (!content.empty()) random_.draw_element(content) ^= 1U << random_.draw_below(8);
      simulator_.write_trace("flip a bit in {} of host {}", name, index);
    }
    simulator_.write_trace("replace the disk of host {} with {} files", index, image.size());
    host->replace_disk(image);
  }
}

void FaultInjector::step_clock() {
  if (skewed_hosts_.size() >= cluster_.get_chain().get_max_faulty_count()) return;
  Host& host = draw_host();
  skewed_hosts_.insert(host.get_index());
  const Duration offset = random_.draw_one_of<Duration>({3s, 30s, 1h}) * random_.draw_one_of({-1, 1});
  simulator_.write_trace("step the clock of host {} by {} s", host.get_index(), offset / 1s);
  host.set_clock_offset(offset);
}

void FaultInjector::split_views() {
  simulator_.write_trace("split views");
  if (!view_splitter_) view_splitter_.emplace(cluster_);
}

void FaultInjector::submit_burst() {
  for (Host* host : draw_hosts()) {
    if (host->is_running()) cluster_.get_clients().submit_requests(*host, 60, exchange::kMaxActionsPerRequest);
  }
}

}  // namespace furrow::sim
