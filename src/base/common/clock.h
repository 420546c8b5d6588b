#pragma once

#include <ctime>

#include "common/types.h"

// For the runtime and for tools. A component never reads a clock: it receives the time as an input.
namespace furrow {

[[nodiscard]] inline MonotonicTime read_monotonic_time() {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now());
}

[[nodiscard]] inline UnixTimeMs read_unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds{1};
}

// Unlike the monotonic clock, which has the same epoch, it advances while the machine is suspended.
[[nodiscard]] inline Duration read_time_since_boot() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::floor<Duration>(std::chrono::nanoseconds{time.tv_nsec});
}

// The processor time that the calling thread has used.
[[nodiscard]] inline Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::floor<Duration>(std::chrono::nanoseconds{time.tv_nsec});
}

[[nodiscard]] inline Instant read_clocks() {
  const MonotonicTime monotonic = read_monotonic_time();
  return {monotonic, read_unix_time_ms(), read_time_since_boot() - monotonic.time_since_epoch()};
}

}  // namespace furrow
