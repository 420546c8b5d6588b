#pragma once

#include <cstdint>
#include <optional>

namespace furrow::load {

struct ProcessUsage {
  double cpu_s = 0;  // User plus system time.
  std::uint64_t max_rss_mib = 0;
};

// Returns nothing if the process has exited.
[[nodiscard]] std::optional<ProcessUsage> read_process_usage(std::int32_t pid);

}  // namespace furrow::load
