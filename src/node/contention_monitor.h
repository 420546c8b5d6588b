#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "common/metrics.h"

namespace furrow::node {

// Detects that threads of this process wait for cores, because of other threads or a CPU quota. See
// journal/background-work.md.
class ContentionMonitor {
 public:
  // The process is contended for kHoldTime after a thread has waited for this share of the time between two samples.
  static constexpr int kMaxWaitPercent = 10;
  static constexpr Duration kHoldTime = std::chrono::seconds{3};

  // `task_directory` has the layout of /proc/self/task. A kernel without scheduler statistics shows no contention.
  ContentionMonitor(std::set<std::string> thread_names, MetricRegistry& metrics,
                    std::filesystem::path task_directory = "/proc/self/task");

  // One thread calls it, about once a second.
  void take_sample(MonotonicTime now);
  // Thread-safe.
  [[nodiscard]] bool is_contended() const { return is_contended_.load(std::memory_order_relaxed); }
  [[nodiscard]] const std::atomic<bool>& get_contention_flag() const { return is_contended_; }

 private:
  void find_threads();

  std::set<std::string> missing_names_;
  std::filesystem::path task_directory_;
  Metric& gauge_;
  std::map<std::filesystem::path, std::optional<std::chrono::nanoseconds>> wait_times_;  // By schedstat file.
  MonotonicTime sample_time_;
  MonotonicTime hold_end_time_ = MonotonicTime::min();
  std::atomic<bool> is_contended_{false};
};

}  // namespace furrow::node
