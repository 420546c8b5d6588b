#include "consensus/view_timer.h"

#include <gtest/gtest.h>

#include "component_support/test_network.h"

namespace furrow::consensus {
namespace {

class ViewTimerTest : public testing::Test {
 protected:
  void expire_terms(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      now += timer.get_timeout();
      NextDeadline deadline{now};
      ASSERT_TRUE(timer.has_expired(deadline));
      timer.restart_after_view_change(now);
    }
  }

  void commit_blocks(std::size_t count) {
    now += base;
    for (std::size_t index = 0; index < count; ++index) timer.restart_after_commit(now, false);
  }

  TestNetwork network{100};
  LinkTable links{network.chain};
  ViewTimer timer{network.chain, links};
  MonotonicTime now;
  const Duration base = timer.get_timeout();
};

TEST_F(ViewTimerTest, FaultyLeadersAloneDoNotGrowTheTimeout) {
  for (int round = 0; round < 3; ++round) {
    expire_terms(33);
    EXPECT_EQ(timer.get_timeout(), base);
    commit_blocks(1);
  }
}

TEST_F(ViewTimerTest, GrowthOutlastsACommitAndThenDecays) {
  expire_terms(33 + 4);
  commit_blocks(1);
  EXPECT_EQ(timer.get_timeout(), 2 * base);
  commit_blocks(31);
  EXPECT_EQ(timer.get_timeout(), base + base / 2);
  commit_blocks(32);
  expire_terms(33);
  EXPECT_EQ(timer.get_timeout(), base);
}

TEST_F(ViewTimerTest, FastCommitAfterAViewChangeEndsTheGrowth) {
  expire_terms(33 + 4);
  timer.restart_after_commit(now + base / 2, false);
  EXPECT_EQ(timer.get_timeout(), base);
}

TEST_F(ViewTimerTest, EveryExpiredTermGrowsAGrownTimeoutUpToTheLimit) {
  expire_terms(33 + 1);
  commit_blocks(1);
  expire_terms(1);
  EXPECT_EQ(timer.get_timeout(), base + base / 2);
  expire_terms(20);
  EXPECT_EQ(timer.get_timeout(), 3 * base);
}

}  // namespace
}  // namespace furrow::consensus
