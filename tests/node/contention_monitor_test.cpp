#include "node/contention_monitor.h"

#include <gtest/gtest.h>

#include <fstream>

#include "temporary_directory/temporary_directory.h"

namespace furrow::node {
namespace {

using namespace std::chrono_literals;

class ContentionMonitorTest : public testing::Test {
 protected:
  void write_thread(const std::string& name, std::chrono::nanoseconds wait_time) const {
    const std::filesystem::path path = directory_.get_path() / name;
    std::filesystem::create_directory(path);
    std::ofstream{path / "comm"} << name << '\n';
    std::ofstream{path / "schedstat"} << "5 " << wait_time.count() << " 7\n";
  }

  bool sample_contention(Duration now) {
    monitor_.take_sample(MonotonicTime{now});
    return monitor_.is_contended();
  }

  TemporaryDirectory directory_;
  MetricRegistry metrics_;
  ContentionMonitor monitor_{{"early", "late"}, metrics_, directory_.get_path()};
};

TEST_F(ContentionMonitorTest, ReportsALongWaitOfANamedThreadForTheHoldTime) {
  write_thread("early", 50s);
  write_thread("other", 0s);
  EXPECT_FALSE(sample_contention(100s));
  write_thread("early", 50s + 150ms);
  write_thread("other", 2s);
  write_thread("late", 9s);
  EXPECT_FALSE(sample_contention(102s));
  write_thread("late", 9s + 150ms);
  EXPECT_TRUE(sample_contention(103s));
  EXPECT_TRUE(sample_contention(102s + ContentionMonitor::kHoldTime));
  EXPECT_FALSE(sample_contention(103s + ContentionMonitor::kHoldTime));
}

TEST_F(ContentionMonitorTest, ReportsNothingWithoutStatistics) {
  write_thread("early", 0s);
  EXPECT_FALSE(sample_contention(100s));
  std::filesystem::remove(directory_.get_path() / "early" / "schedstat");
  EXPECT_FALSE(sample_contention(101s));
  write_thread("early", 9s);
  EXPECT_FALSE(sample_contention(102s));
}

}  // namespace
}  // namespace furrow::node
