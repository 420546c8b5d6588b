#pragma once

#include "sim/clients.h"

namespace furrow::sim {

// The promise: a new order commits within this time after a heal, and after the previous order.
inline constexpr Duration kResumeTimeout = 5s;

// Runs the simulation while it sends orders to honest validators, and checks when they commit. Its clocks run under
// Byzantine leaders too. The caller injects no fault meanwhile.
class LivenessChecker {
 public:
  LivenessChecker(HostEnvironment& environment, Clients& clients, Statistics& statistics)
      : simulator_{environment.simulator}, clients_{clients}, statistics_{statistics} {}

  // Requires that one of `hosts` accepts a new order and reports it committed in time.
  void expect_new_order(const std::vector<Host*>& hosts);
  // Sends orders for `duration`. Requires that all commit, each in time after the previous one.
  void expect_continuous_commits(const std::vector<Host*>& hosts, Duration duration);

 private:
  struct Probe {
    Host* host = nullptr;
    RequestId request_id;
    MonotonicTime submit_time;
  };

  // Returns the time until `has_order_committed` held, and reports a violation after kResumeTimeout.
  Duration wait_for_order(std::string_view description, const std::function<bool()>& has_order_committed);
  // Reports a violation, and returns true, if the probe was refused or has expired.
  bool check_failed_probe(const Probe& probe);
  // Sends an order to a random host, at most once in each probe interval.
  void submit_probe(const std::vector<Host*>& hosts);
  // Removes the probes that their host has reported committed, and returns their longest latency.
  std::optional<Duration> remove_committed_probes();

  Simulator& simulator_;
  Clients& clients_;
  Statistics& statistics_;
  std::vector<Probe> probes_;
  MonotonicTime next_probe_time_;
};

}  // namespace furrow::sim
