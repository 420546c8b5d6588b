#pragma once

#include <set>

#include "sim/view_splitter.h"

namespace furrow::sim {

// Draws faults from the seed. Crashes, pauses and partitions are unlimited, because safety must not depend on them.
// Byzantine validators and validators with a stale disk together never exceed f.
class FaultInjector final : public HostObserver {
 public:
  explicit FaultInjector(Cluster& cluster);

  void observe_envelope(Host& host, const Envelope& envelope) override;

  // Injects faults for `duration`. Some of them end by themselves.
  void run_fault_phase(Duration duration);
  // Ends every fault, except that with `is_partial` honest hosts beyond a quorum may stay down. Returns the others.
  std::vector<Host*> heal_cluster(bool is_partial);
  // Returns whether the faults' limit allows `host` to lose its disk now, and counts it if so.
  bool try_mark_stale(Host& host);

 private:
  using Fault = void (FaultInjector::*)();

  // The event is dropped if the fault phase ends first.
  void schedule_in_phase(Duration delay, Simulator::Event event);
  void schedule_recovery(Simulator::Event event);
  // Prefers the current leader.
  [[nodiscard]] Host& draw_host();
  [[nodiscard]] std::vector<Host*> draw_hosts();
  void stop_host(Host& host);
  void assign_twins();
  void set_blocked(HostIndex sender, HostIndex receiver, bool is_blocked);

  void stop_hosts();
  void cut_cluster_power();
  void cut_power_around_restore();
  void cut_power_at_disk_operation();
  void pause_hosts();
  void partition_network();
  void block_random_links();
  void reset_connections();
  void delay_messages();
  void stall_component();
  void slow_disk();
  void slow_machines();
  void fail_disk();
  void lose_disk();
  void step_clock();
  void submit_burst();
  void split_views();

  Cluster& cluster_;
  Simulator& simulator_;
  Random& random_;
  Network& network_;
  std::vector<Fault> enabled_faults_;
  std::vector<Duration> clock_offsets_;
  std::map<HostIndex, SimulatedDisk::Image> backups_;
  std::set<HostIndex> stale_hosts_;
  std::set<HostIndex> skewed_hosts_;
  // All hosts lose power when one of these next finishes a snapshot.
  std::set<HostIndex> restoring_hosts_;
  // By stale host: the PersistSafety sequence whose record ends its staleness.
  std::map<HostIndex, std::uint64_t> recovery_sequences_;
  std::set<std::pair<HostIndex, HostIndex>> twin_blocks_;
  std::optional<ViewSplitter> view_splitter_;
  MonotonicTime phase_end_time_;
};

}  // namespace furrow::sim
