#pragma once

#include "common/types.h"

// For the runtime and for tools. A component never reads a clock: it receives the time as an input.
namespace furrow {

[[nodiscard]] inline MonotonicTime read_monotonic_time() {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now());
}

[[nodiscard]] inline UnixTimeMs read_unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds{1};
}

[[nodiscard]] inline Instant read_clocks() { return {read_monotonic_time(), read_unix_time_ms()}; }

}  // namespace furrow
