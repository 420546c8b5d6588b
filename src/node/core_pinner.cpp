#include "node/core_pinner.h"

#include <algorithm>

#include "common/clock.h"
#include "common/cpu_quota.h"
#include "common/log.h"

namespace furrow::node {
namespace {

// Shares of a core that other processes leave unused.
constexpr double kMinSpareShare = 0.5;
constexpr double kMinGainOfMove = 0.25;
// Processes that share a machine choose randomly among the cores within this share of the best one.
constexpr double kEqualSpareTolerance = 0.1;

cpu_set_t make_core_set(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  return cores;
}

void set_process_affinity(const cpu_set_t& cores) {
  std::error_code error;
  for (std::filesystem::directory_iterator task{"/proc/self/task", error}; !error && task != end(task);
       task.increment(error)) {
    sched_setaffinity(std::stoi(task->path().filename()), sizeof cores, &cores);  // The thread may have ended.
  }
}

}  // namespace

CorePinner::Sample CorePinner::take_sample(bool is_contended) {
  Sample sample{read_monotonic_time(), read_cpu_quota("/proc/self/cgroup", "/sys/fs/cgroup"), is_contended,
                Duration{std::chrono::seconds{1}} * std::clock() / CLOCKS_PER_SEC};
  if (sample.quota_core_count == 1) sample.idle_durations = read_idle_durations("/proc/stat");
  return sample;
}

void CorePinner::update_affinity(Sample sample) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return;
  if (pinned_core_ && (CPU_COUNT(&cores) != 1 || !CPU_ISSET(*pinned_core_, &cores))) pinned_core_.reset();
  if (!pinned_core_) allowed_cores_ = cores;
  const std::optional<int> core = choose_core(sample);
  previous_ = std::move(sample);
  if (core == pinned_core_) return;
  if (!pinned_core_) log_message(LogLevel::info, "running on one core, because a CPU quota throttles the process");
  pinned_core_ = core;
  set_process_affinity(core ? make_core_set(*core) : allowed_cores_);
}

std::optional<int> CorePinner::choose_core(const Sample& sample) {
  if (sample.quota_core_count != 1 || CPU_COUNT(&allowed_cores_) == 1 || !(pinned_core_ || sample.is_contended))
    return std::nullopt;
  const std::chrono::duration<double> period = sample.time - previous_.time;
  std::map<int, double> spare_shares;
  double best_share = 0;
  for (const auto& [core, idle_duration] : sample.idle_durations) {
    const auto previous = previous_.idle_durations.find(core);
    if (previous == previous_.idle_durations.end() || !CPU_ISSET(core, &allowed_cores_)) continue;
    const Duration own_time = core == pinned_core_ ? sample.process_cpu_time - previous_.process_cpu_time : Duration{};
    spare_shares[core] = (idle_duration - previous->second + own_time) / period;
    best_share = std::max(best_share, spare_shares[core]);
  }
  if (best_share < kMinSpareShare) return std::nullopt;
  if (pinned_core_ && spare_shares[*pinned_core_] >= best_share - kMinGainOfMove) return pinned_core_;
  std::erase_if(spare_shares, [&](const auto& entry) { return entry.second < best_share - kEqualSpareTolerance; });
  return std::next(spare_shares.begin(), static_cast<std::ptrdiff_t>(random_() % spare_shares.size()))->first;
}

}  // namespace furrow::node
