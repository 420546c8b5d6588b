#include "state/background_worker.h"

#include <gtest/gtest.h>

#include <latch>

namespace furrow::state {
namespace {

TEST(BackgroundWorkerTest, DropsTasksBeyondItsCapacityInsteadOfBlocking) {
  constexpr std::size_t kCapacity = BackgroundWorker::kMaxQueuedTaskCount;
  std::latch first_task_started{1};
  std::latch first_task_released{1};
  std::latch queue_drained{kCapacity};
  std::latch last_task_finished{1};
  std::size_t run_count = 0;
  BackgroundWorker worker;
  worker.submit_task([&] {
    first_task_started.count_down();
    first_task_released.wait();
  });
  first_task_started.wait();
  for (std::size_t count = 0; count < 2 * kCapacity; ++count) {
    worker.submit_task([&] {
      if (++run_count <= kCapacity) queue_drained.count_down();
    });
  }
  first_task_released.count_down();
  queue_drained.wait();
  worker.submit_task([&] { last_task_finished.count_down(); });
  last_task_finished.wait();
  EXPECT_EQ(run_count, kCapacity);
}

}  // namespace
}  // namespace furrow::state
