#pragma once

#include "sim/clients.h"

namespace furrow::sim {

// The promise: a new order commits within this time after a heal, and after the previous order.
inline constexpr Duration kResumeTimeout = 5s;

// Runs the simulation while it sends orders to honest validators, and checks when they commit. Its clocks run under
// Byzantine leaders too. The caller injects no fault meanwhile.
class LivenessChecker {
 public:
  LivenessChecker(Simulator& simulator, Clients& clients, Statistics& statistics)
      : simulator_{simulator}, clients_{clients}, statistics_{statistics} {}

  // Requires that `condition` holds within `timeout`.
  void expect_progress(std::string_view description, Duration timeout, const std::function<bool()>& condition);
  // Requires that one of `hosts` accepts a new order and reports it committed within `timeout`. Returns the time taken.
  Duration expect_new_order(const std::vector<Host*>& hosts, Duration timeout);
  // Sends orders for `duration`. Requires that all commit, and that no two commits are more than `max_gap` apart.
  void expect_continuous_commits(const std::vector<Host*>& hosts, Duration duration, Duration max_gap);

 private:
  struct Probe {
    Host* host = nullptr;
    RequestId request_id;
    MonotonicTime submit_time;
  };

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
