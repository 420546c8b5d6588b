#include "common/cpu_quota.h"

#include <fstream>

namespace furrow {
namespace {

// An unlimited quota is "max" in cgroup version 2 and -1 in version 1.
std::optional<std::uint32_t> read_cgroup_quota(const std::filesystem::path& directory) {
  std::int64_t quota_us = 0;
  std::int64_t period_us = 0;
  if (std::ifstream file{directory / "cpu.max"}; file) {
    file >> quota_us >> period_us;
  } else {
    std::ifstream{directory / "cpu.cfs_quota_us"} >> quota_us;
    std::ifstream{directory / "cpu.cfs_period_us"} >> period_us;
  }
  if (quota_us <= 0 || period_us <= 0) return std::nullopt;
  return static_cast<std::uint32_t>((quota_us + period_us - 1) / period_us);
}

}  // namespace

std::optional<std::uint32_t> read_cpu_quota(const std::filesystem::path& membership_file,
                                            const std::filesystem::path& mount_directory) {
  std::optional<std::uint32_t> lowest_quota;
  std::ifstream file{membership_file};
  for (std::string id, controllers, cgroup;
       std::getline(file, id, ':') && std::getline(file, controllers, ':') && std::getline(file, cgroup);) {
    const bool is_version_2 = controllers.empty();
    if (!is_version_2 && (',' + controllers + ',').find(",cpu,") == std::string::npos) continue;
    // A container mounts its own cgroup as the root, so the directories below the root may not exist.
    for (std::filesystem::path path = std::filesystem::path{cgroup}.relative_path();; path = path.parent_path()) {
      const auto quota = read_cgroup_quota(mount_directory / controllers / path);
      if (quota && (!lowest_quota || quota < lowest_quota)) lowest_quota = quota;
      if (path.empty()) break;
    }
  }
  return lowest_quota;
}

}  // namespace furrow
