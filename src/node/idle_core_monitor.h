#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "common/types.h"

namespace furrow::node {

// Since the boot, by core.
using IdleDurations = std::map<int, Duration>;

// `statistics_file` has the format of /proc/stat. The result is empty if it cannot be read.
[[nodiscard]] IdleDurations read_idle_durations(const std::filesystem::path& statistics_file);

// Measures the idle time of the cores that this process may run on. Not thread-safe.
class IdleCoreMonitor {
 public:
  static constexpr Duration kMinSamplePeriod = std::chrono::milliseconds{250};

  explicit IdleCoreMonitor(std::filesystem::path statistics_file = "/proc/stat")
      : statistics_file_{std::move(statistics_file)} {}

  // Returns whether at least one core was idle on average between the last two samples, and true if that is unknown.
  // Takes a sample if the last one is kMinSamplePeriod old.
  [[nodiscard]] bool poll_idle_core(MonotonicTime now);

 private:
  std::filesystem::path statistics_file_;
  MonotonicTime sample_time_ = MonotonicTime::min();
  std::optional<Duration> idle_duration_;
  bool has_idle_core_ = true;
};

}  // namespace furrow::node
