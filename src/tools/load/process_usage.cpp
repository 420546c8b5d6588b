#include "load/process_usage.h"

#include <ctime>
#include <fstream>

#include "common/bytes.h"

namespace furrow::load {

std::optional<ProcessUsage> read_process_usage(std::int32_t pid) {
  clockid_t clock_id{};
  timespec cpu_time{};
  if (clock_getcpuclockid(pid, &clock_id) != 0 || clock_gettime(clock_id, &cpu_time) != 0) return std::nullopt;
  std::ifstream status{fmt::format("/proc/{}/status", pid)};
  for (std::string word; status >> word;) {
    if (std::uint64_t max_rss_kib = 0; word == "VmHWM:" && status >> max_rss_kib) {
      return ProcessUsage{static_cast<double>(cpu_time.tv_sec) + static_cast<double>(cpu_time.tv_nsec) / 1e9,
                          (max_rss_kib + kKibibyte - 1) / kKibibyte};
    }
  }
  return std::nullopt;
}

}  // namespace furrow::load
