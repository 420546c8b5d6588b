#include "node/core_pinner.h"

#include <gmock/gmock.h>

#include <future>

namespace furrow::node {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

std::vector<int> list_allowed_cores() {
  cpu_set_t set;
  sched_getaffinity(0, sizeof set, &set);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void set_allowed_cores(const std::vector<int>& cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
}

class CorePinnerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (cores_.size() < 2) GTEST_SKIP() << "the test needs two cores";
    EXPECT_EQ(run_second(0ms, 0ms), cores_);
  }
  void TearDown() override { set_allowed_cores(cores_); }

  // The arguments are the idle times of the first two cores. A core outside the affinity is always idle.
  std::vector<int> run_second(Duration first_idle_time, Duration second_idle_time, Duration own_time = 400ms) {
    sample_.time += 1s;
    sample_.process_cpu_time += own_time;
    sample_.idle_durations[cores_[0]] += first_idle_time;
    sample_.idle_durations[cores_[1]] += second_idle_time;
    sample_.idle_durations[cores_.back() + 1] += 1s;
    pinner_.update_affinity(sample_);
    return list_allowed_cores();
  }

  std::vector<int> cores_ = list_allowed_cores();
  CorePinner::Sample sample_{.quota_core_count = 1, .is_contended = true};
  CorePinner pinner_;
};

TEST_F(CorePinnerTest, PinsEveryThreadUntilTheQuotaEnds) {
  std::promise<void> pinned;
  auto other_thread_cores = std::async(std::launch::async, [&] {
    pinned.get_future().wait();
    return list_allowed_cores();
  });
  EXPECT_THAT(run_second(300ms, 800ms), ElementsAre(cores_[1]));
  pinned.set_value();
  EXPECT_THAT(other_thread_cores.get(), ElementsAre(cores_[1]));
  sample_.is_contended = false;
  EXPECT_THAT(run_second(900ms, 500ms), ElementsAre(cores_[1]));
  sample_.quota_core_count.reset();
  EXPECT_EQ(run_second(900ms, 500ms), cores_);
}

TEST_F(CorePinnerTest, NeedsContentionAndAQuotaOfOneCore) {
  sample_.is_contended = false;
  EXPECT_EQ(run_second(1s, 1s), cores_);
  sample_.is_contended = true;
  sample_.quota_core_count = 2;
  EXPECT_EQ(run_second(1s, 1s), cores_);
}

TEST_F(CorePinnerTest, LeavesACoreThatAnotherProcessUses) {
  EXPECT_THAT(run_second(800ms, 0ms), ElementsAre(cores_[0]));
  EXPECT_THAT(run_second(100ms, 900ms), ElementsAre(cores_[1]));
  EXPECT_EQ(run_second(100ms, 0ms), cores_);
}

TEST_F(CorePinnerTest, KeepsALaterAffinityOfTheOperator) {
  EXPECT_THAT(run_second(800ms, 0ms), ElementsAre(cores_[0]));
  set_allowed_cores({cores_[1]});
  EXPECT_THAT(run_second(1s, 0ms), ElementsAre(cores_[1]));
  sample_.quota_core_count.reset();
  EXPECT_THAT(run_second(1s, 0ms), ElementsAre(cores_[1]));
}

}  // namespace
}  // namespace furrow::node
