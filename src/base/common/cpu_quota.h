#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace furrow {

// Returns the lowest CPU quota of a process's cgroup and its ancestors in cores, rounded up, or nothing if there is
// none. `membership_file` has the format of /proc/self/cgroup, and `mount_directory` the layout of /sys/fs/cgroup, in
// cgroup version 1 or 2.
[[nodiscard]] std::optional<std::uint32_t> read_cpu_quota(const std::filesystem::path& membership_file,
                                                          const std::filesystem::path& mount_directory);

}  // namespace furrow
