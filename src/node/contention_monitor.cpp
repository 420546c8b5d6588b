#include "node/contention_monitor.h"

#include <fstream>
#include <utility>

namespace furrow::node {
namespace {

// By the kernel's sched-stats.rst, the fields are the time on a core and the time in a run queue, in nanoseconds.
std::optional<std::chrono::nanoseconds> read_wait_time(const std::filesystem::path& schedstat_file) {
  std::int64_t run_time_ns = 0;
  std::int64_t wait_time_ns = 0;
  if (std::ifstream file{schedstat_file}; !(file >> run_time_ns >> wait_time_ns)) return std::nullopt;
  return std::chrono::nanoseconds{wait_time_ns};
}

}  // namespace

ContentionMonitor::ContentionMonitor(std::set<std::string> thread_names, MetricRegistry& metrics,
                                     std::filesystem::path task_directory)
    : missing_names_{std::move(thread_names)},
      task_directory_{std::move(task_directory)},
      gauge_{metrics.get_gauge("cpu_contended", "1 while compaction and snapshots yield to threads that lack cores.")} {
}

void ContentionMonitor::take_sample(MonotonicTime now) {
  if (!missing_names_.empty()) find_threads();
  const Duration max_wait_time = (now - std::exchange(sample_time_, now)) * kMaxWaitPercent / 100;
  for (auto& [file, wait_time] : wait_times_) {
    const auto previous_wait_time = std::exchange(wait_time, read_wait_time(file));
    if (wait_time && previous_wait_time && *wait_time - *previous_wait_time > max_wait_time)
      hold_end_time_ = now + kHoldTime;
  }
  is_contended_.store(now < hold_end_time_, std::memory_order_relaxed);
  gauge_.set(is_contended() ? 1 : 0);
}

void ContentionMonitor::find_threads() {
  std::error_code error;
  for (std::filesystem::directory_iterator task{task_directory_, error}; !error && task != end(task);
       task.increment(error)) {
    std::string name;
    std::getline(std::ifstream{task->path() / "comm"}, name);
    if (missing_names_.erase(name) > 0) wait_times_[task->path() / "schedstat"];
  }
}

}  // namespace furrow::node
