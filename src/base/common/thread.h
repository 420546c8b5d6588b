#pragma once

#include <cstdint>
#include <string>

namespace furrow {

// The value is added to the thread's nice value, so that on a saturated machine the threads on the path of a vote or
// of a client's answer run as soon as they wake. `idle` is SCHED_IDLE: the thread yields to every other at once.
enum class ThreadPriority : std::uint8_t { latency = 0, throughput = 5, background = 10, idle = 19 };

// Linux shows the first 15 characters of `name`.
void configure_current_thread(const std::string& name, ThreadPriority priority);

// The cores that this process may run on, at least 1. std::thread::hardware_concurrency() ignores the affinity mask.
[[nodiscard]] std::uint32_t count_available_cores();

}  // namespace furrow
