#include "client/commit_progress.h"

#include <gtest/gtest.h>

namespace furrow::client {
namespace {

using namespace std::chrono_literals;

TEST(CommitProgressTest, CommitOvertakesEarlierRequestsOnlyAfterTheDelay) {
  const MonotonicTime start_time = MonotonicTime{} + 1h;
  CommitProgress progress;
  progress.record_commit(start_time + 300ms, start_time + 400ms);
  progress.advance(start_time + 450ms, 100ms);
  EXPECT_FALSE(progress.is_overtaken(start_time));

  progress.record_commit(start_time + 420ms, start_time + 470ms);
  progress.advance(start_time + 500ms, 100ms);
  EXPECT_TRUE(progress.is_overtaken(start_time));
  EXPECT_FALSE(progress.is_overtaken(start_time + 300ms));

  progress.record_commit(start_time, start_time + 520ms);
  progress.advance(start_time + 620ms, 100ms);
  EXPECT_TRUE(progress.is_overtaken(start_time + 300ms));
}

}  // namespace
}  // namespace furrow::client
