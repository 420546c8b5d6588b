#include "common/thread.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "common/cpu_quota.h"

namespace furrow {
namespace {

// The argument of sched_setattr(2), which glibc 2.36 does not declare.
struct SchedulerAttributes {
  std::uint32_t size = sizeof(SchedulerAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

// Since Linux 6.12, a thread that wakes preempts one with a longer time slice. Older kernels ignore the value.
// See journal/thread-scheduling.md.
constexpr std::uint64_t kLatencySliceNs = 300'000;

}  // namespace

void configure_current_thread(const std::string& name, ThreadPriority priority) {
  constexpr std::size_t kMaxNameLength = 15;
  pthread_setname_np(pthread_self(), name.substr(0, kMaxNameLength).c_str());
  if (sched_getscheduler(0) == SCHED_BATCH) return;
  const auto thread_id = static_cast<id_t>(gettid());
  SchedulerAttributes attributes{.nice = getpriority(PRIO_PROCESS, thread_id) + static_cast<int>(priority),
                                 .runtime_ns = priority == ThreadPriority::latency ? kLatencySliceNs : 0};
  syscall(SYS_sched_setattr, thread_id, &attributes, 0);  // A failure only leaves the default priority.
}

std::uint32_t count_available_cores() {
  cpu_set_t cores;
  // The call fails only on a machine with more cores than cpu_set_t holds.
  const std::uint32_t count = sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  return std::min(count, read_cpu_quota("/proc/self/cgroup", "/sys/fs/cgroup").value_or(count));
}

}  // namespace furrow
