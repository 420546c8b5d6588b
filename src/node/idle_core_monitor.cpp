#include "node/idle_core_monitor.h"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>

namespace furrow::node {
namespace {

// By proc_stat(5), the first line has the totals. Each of the next is "cpuN", and then the clock ticks spent as user,
// nice, system, idle and iowait.
std::optional<Duration> read_idle_duration(const std::filesystem::path& statistics_file) {
  constexpr std::string_view kPrefix = "cpu";
  cpu_set_t cores;
  std::ifstream file{statistics_file};
  std::string line;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0 || !std::getline(file, line)) return std::nullopt;
  std::int64_t tick_count = 0;
  while (std::getline(file, line) && line.starts_with(kPrefix)) {
    std::istringstream text{line.substr(kPrefix.size())};
    std::array<std::int64_t, 6> fields{};
    for (std::int64_t& field : fields) text >> field;
    const auto [core, user, nice, system, idle, iowait] = fields;
    if (CPU_ISSET(core, &cores)) tick_count += idle + iowait;
  }
  return Duration{std::chrono::seconds{1}} / sysconf(_SC_CLK_TCK) * tick_count;
}

}  // namespace

bool IdleCoreMonitor::poll_idle_core(MonotonicTime now) {
  if (now < sample_time_ + kMinSamplePeriod) return has_idle_core_;
  const std::optional<Duration> idle_duration = read_idle_duration(statistics_file_);
  has_idle_core_ = !idle_duration || !idle_duration_ || *idle_duration - *idle_duration_ >= now - sample_time_;
  idle_duration_ = idle_duration;
  sample_time_ = now;
  return has_idle_core_;
}

}  // namespace furrow::node
