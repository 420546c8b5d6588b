#include "common/thread_pool.h"

#include <gtest/gtest.h>

#include <latch>
#include <set>

namespace furrow {
namespace {

TEST(ThreadPoolTest, RunsEachTaskOnceBeforeItReturns) {
  for (std::size_t thread_count = 1; thread_count <= TaskRunner::kMaxThreadCount; ++thread_count) {
    ThreadPool pool{thread_count, "test"};
    for (std::size_t task_count = 0; task_count < 100; ++task_count) {
      std::vector<int> call_counts(task_count);
      pool.run_tasks(task_count, [&](std::size_t index) { ++call_counts[index]; });
      ASSERT_EQ(call_counts, std::vector<int>(task_count, 1));
    }
  }
}

TEST(ThreadPoolTest, ConcurrentTasksHaveDistinctThreadIndexes) {
  constexpr std::size_t kThreadCount = 4;
  ThreadPool pool{kThreadCount, "test"};
  std::latch all_started{kThreadCount};
  std::vector<std::size_t> thread_indexes(kThreadCount);
  pool.run_tasks(kThreadCount, [&](std::size_t index) {
    thread_indexes[index] = TaskRunner::get_thread_index();
    all_started.arrive_and_wait();
  });
  EXPECT_EQ(thread_indexes.front(), 0);
  EXPECT_EQ(std::set(thread_indexes.begin(), thread_indexes.end()), (std::set<std::size_t>{0, 1, 2, 3}));
}

}  // namespace
}  // namespace furrow
