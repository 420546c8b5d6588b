#pragma once

#include "sim/cluster.h"

namespace furrow::sim {

// Submits orders at a set rate whatever the answers are, and never resends one.
class OpenLoopLoad final : public HostObserver {
 public:
  struct Interval {
    MonotonicTime start_time;
    MonotonicTime end_time;
  };

  // `committed_per_s` counts the commits within an interval, and the other members the orders submitted in it.
  struct Report {
    std::size_t submitted_count = 0;
    std::size_t refused_count = 0;
    // Of those, the orders that were sent during a second without a commit, which looks like a loss of quorum.
    std::size_t stall_refused_count = 0;
    std::size_t uncommitted_count = 0;  // Among those that were not refused.
    double committed_per_s = 0;
    // From the submission until the first honest validator has the commit on its disk.
    std::int64_t p50_ms = 0;
    std::int64_t p99_ms = 0;
    std::int64_t max_latency_ms = 0;
    std::int64_t max_commit_gap_ms = 0;  // Between the commits of orders within the interval.
  };

  // Runs the simulation until the orders' account is funded. It must not run after this object's destruction.
  explicit OpenLoopLoad(Cluster& cluster);

  void observe_envelope(Host& host, const Envelope& envelope) override;

  // Runs the simulation. Each order goes to one of `hosts` that is not paused; by default, to any honest one.
  Interval run_phase(std::size_t orders_per_s, Duration duration, std::vector<Host*> hosts = {});
  // If `host` is set, only the orders that were sent to it count.
  [[nodiscard]] Report compute_report(Interval interval, const Host* host = nullptr) const;
  // The same, and prints the report.
  [[nodiscard]] Report make_report(Interval interval, const Host* host = nullptr) const;

 private:
  struct Order {
    RequestId request_id;
    const Host* host = nullptr;
    MonotonicTime submit_time;
  };

  [[nodiscard]] bool is_during_stall(MonotonicTime time) const;

  Cluster& cluster_;
  std::vector<Order> orders_;
  // A block without an entry committed together with the next one that has one.
  std::map<Height, MonotonicTime> commit_times_;
};

[[nodiscard]] std::string format_report(const OpenLoopLoad::Report& report);

}  // namespace furrow::sim
