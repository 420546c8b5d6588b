#pragma once

#include "sim/clients.h"

namespace furrow::sim {

// The promise: a new order commits within this time after a heal, and after the previous order.
inline constexpr Duration kResumeTimeout = 5s;

// Runs the simulation while it sends orders to honest validators, and checks when they commit. Its clocks run under
// Byzantine leaders too. The caller injects no fault meanwhile.
class LivenessChecker {
 public:
  // A wait beyond kResumeTimeout is a violation, unless Byzantine leaders in a row explain it: it stays below half of
  // that limit plus `max_term_duration` for each of their terms. It then counts in Statistics::late_orders.
  LivenessChecker(HostEnvironment& environment, Clients& clients, Statistics& statistics, const Hosts& hosts,
                  Duration max_term_duration)
      : simulator_{environment.simulator},
        chain_{environment.chain},
        clients_{clients},
        statistics_{statistics},
        hosts_{hosts},
        max_term_duration_{max_term_duration} {}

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

  void record_current_term(const std::vector<Host*>& hosts);
  // Reports a violation or counts a miss if kResumeTimeout has passed since `start_time`.
  void check_wait(std::string_view description, MonotonicTime start_time);
  // Returns the time until `has_order_committed` held.
  Duration wait_for_order(std::string_view description, const std::vector<Host*>& hosts,
                          const std::function<bool()>& has_order_committed);
  // Returns whether the probe was refused or has expired, and reports a violation unless it was refused during a
  // counted miss.
  bool check_failed_probe(const Probe& probe);
  // Sends an order to a random host, at most once in each probe interval.
  void submit_probe(const std::vector<Host*>& hosts);
  // Removes the probes that their host has reported committed, and returns their longest latency.
  std::optional<Duration> remove_committed_probes();

  Simulator& simulator_;
  const Chain& chain_;
  Clients& clients_;
  Statistics& statistics_;
  const Hosts& hosts_;
  Duration max_term_duration_;
  std::vector<Probe> probes_;
  std::map<Term, MonotonicTime> byzantine_term_times_;  // When each was last seen as the current term.
  MonotonicTime next_probe_time_;
  MonotonicTime miss_end_time_;
};

}  // namespace furrow::sim
