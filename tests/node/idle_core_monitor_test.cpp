#include "node/idle_core_monitor.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>

#include "temporary_directory/temporary_directory.h"

namespace furrow::node {
namespace {

using namespace std::chrono_literals;

TEST(IdleCoreMonitorTest, CountsOnlyTheIdleTimeOfUsableCores) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "stat";
  IdleCoreMonitor monitor{path};
  const auto poll_with_idle_time = [&](Duration now, std::int64_t idle_s) {
    std::ofstream{path} << fmt::format("cpu  1 1 1 1 1\ncpu{} 7 7 7 {} 0 7\ncpu{} 0 0 0 {} 0\nintr 5\n", sched_getcpu(),
                                       idle_s * sysconf(_SC_CLK_TCK), CPU_SETSIZE - 1, now.count());
    return monitor.poll_idle_core(MonotonicTime{now});
  };
  EXPECT_TRUE(poll_with_idle_time(10s, 5));
  EXPECT_FALSE(poll_with_idle_time(12s, 6));
  EXPECT_FALSE(poll_with_idle_time(12s + IdleCoreMonitor::kMinSamplePeriod / 2, 8));
  EXPECT_TRUE(poll_with_idle_time(14s, 8));
}

}  // namespace
}  // namespace furrow::node
