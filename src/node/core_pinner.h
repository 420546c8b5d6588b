#pragma once

#include <sched.h>

#include <random>

#include "node/idle_core_monitor.h"

namespace furrow::node {

// Keeps all threads of this process on one core while a CPU quota of at most one core throttles it. The kernel hands a
// quota out in slices for each core, which threads on several cores leave unused, and applies nice values only among
// the threads of one core. See journal/background-work.md. Not thread-safe.
class CorePinner {
 public:
  struct Sample {
    MonotonicTime time;
    std::optional<std::uint32_t> quota_core_count;  // See read_cpu_quota().
    bool is_contended = false;
    Duration process_cpu_time{};
    IdleDurations idle_durations;
  };

  [[nodiscard]] static Sample take_sample(bool is_contended);

  // Call it about once a second, always on one thread. It keeps to the affinity that the operator has set last.
  void update_affinity(Sample sample);

 private:
  [[nodiscard]] std::optional<int> choose_core(const Sample& sample);

  cpu_set_t allowed_cores_{};
  std::optional<int> pinned_core_;
  Sample previous_;
  std::minstd_rand random_{std::random_device{}()};
};

}  // namespace furrow::node
