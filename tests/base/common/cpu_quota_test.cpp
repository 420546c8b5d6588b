#include "common/cpu_quota.h"

#include <gtest/gtest.h>

#include <fstream>

#include "temporary_directory/temporary_directory.h"

namespace furrow {
namespace {

class CpuQuotaTest : public ::testing::Test {
 protected:
  void write_file(const std::string& name, const std::string& text) const {
    const std::filesystem::path path = root_.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream{path} << text << '\n';
  }
  [[nodiscard]] std::optional<std::uint32_t> read_quota() const {
    return read_cpu_quota(root_.get_path() / "membership", root_.get_path());
  }

 private:
  TemporaryDirectory root_;
};

TEST_F(CpuQuotaTest, Version2UsesTheLowestQuotaOfTheAncestorsRoundedUp) {
  EXPECT_EQ(read_quota(), std::nullopt);
  write_file("membership", "0::/system.slice/furrow.service");
  write_file("system.slice/furrow.service/cpu.max", "max 100000");
  EXPECT_EQ(read_quota(), std::nullopt);
  write_file("system.slice/cpu.max", "250000 100000");
  write_file("cpu.max", "800000 100000");
  EXPECT_EQ(read_quota(), 3U);
  write_file("system.slice/furrow.service/cpu.max", "1000 100000");
  EXPECT_EQ(read_quota(), 1U);
}

TEST_F(CpuQuotaTest, Version1InAContainerUsesTheRootOfTheCpuController) {
  write_file("membership", "3:cpuset:/other\n2:cpu,cpuacct:/docker/abc\n0::/");
  write_file("cpu,cpuacct/cpu.cfs_period_us", "100000");
  write_file("cpu,cpuacct/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(read_quota(), std::nullopt);
  write_file("cpu,cpuacct/cpu.cfs_quota_us", "200000");
  EXPECT_EQ(read_quota(), 2U);
}

}  // namespace
}  // namespace furrow
