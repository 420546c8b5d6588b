#include "node/idle_core_monitor.h"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>

namespace furrow::node {
namespace {

std::optional<Duration> read_idle_duration(const std::filesystem::path& statistics_file) {
  const IdleDurations durations = read_idle_durations(statistics_file);
  cpu_set_t cores;
  if (durations.empty() || sched_getaffinity(0, sizeof cores, &cores) != 0) return std::nullopt;
  Duration total{};
  for (const auto& [core, duration] : durations) {
    if (CPU_ISSET(core, &cores)) total += duration;
  }
  return total;
}

}  // namespace

// By proc_stat(5), the first line has the totals. Each of the next is "cpuN", and then the clock ticks spent as user,
// nice, system, idle and iowait.
IdleDurations read_idle_durations(const std::filesystem::path& statistics_file) {
  constexpr std::string_view kPrefix = "cpu";
  std::ifstream file{statistics_file};
  std::string line;
  std::getline(file, line);
  IdleDurations durations;
  while (std::getline(file, line) && line.starts_with(kPrefix)) {
    std::istringstream text{line.substr(kPrefix.size())};
    std::array<std::int64_t, 6> fields{};
    for (std::int64_t& field : fields) text >> field;
    const auto [core, user, nice, system, idle, iowait] = fields;
    durations[static_cast<int>(core)] = Duration{std::chrono::seconds{1}} / sysconf(_SC_CLK_TCK) * (idle + iowait);
  }
  return durations;
}

bool IdleCoreMonitor::poll_idle_core(MonotonicTime now) {
  if (now < sample_time_ + kMinSamplePeriod) return has_idle_core_;
  const std::optional<Duration> idle_duration = read_idle_duration(statistics_file_);
  has_idle_core_ = !idle_duration || !idle_duration_ || *idle_duration - *idle_duration_ >= now - sample_time_;
  idle_duration_ = idle_duration;
  sample_time_ = now;
  return has_idle_core_;
}

}  // namespace furrow::node
