#pragma once

#include <cstdint>
#include <string>

namespace furrow {

// The value is added to the thread's nice value, so that on a saturated machine the threads on the path of a vote or
// of a client's answer run as soon as they wake.
enum class ThreadPriority : std::uint8_t { latency = 0, throughput = 5, background = 10 };

// Linux shows the first 15 characters of `name`. `priority` has no effect in a process that was started under
// SCHED_BATCH: on an oversubscribed machine, preemptions cost more than they save. See journal/batch-scheduling.md.
void configure_current_thread(const std::string& name, ThreadPriority priority);

// The cores that this process may run on, at least 1. std::thread::hardware_concurrency() ignores the affinity mask.
[[nodiscard]] std::uint32_t count_available_cores();

}  // namespace furrow
