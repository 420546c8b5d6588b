#include "sync/request_pool.h"

#include <gtest/gtest.h>

#include "component_support/component_driver.h"
#include "sync/sync.h"

namespace furrow::sync {
namespace {

using namespace std::chrono_literals;

class RequestPoolTest : public ::testing::Test {
 protected:
  // The only request is answered at `start_time + delay`.
  void answer_request(Duration delay, ResponseQuality quality) {
    NextDeadline deadline{start_time};
    std::optional<SyncRequestId> request_id;
    ASSERT_TRUE(pool.ensure_request(request_id, HeadersRequest{}, std::array<PeerIndex, 1>{1}, deadline));
    ASSERT_TRUE(pool.finish_request(1, *request_id, start_time + delay, [&](const auto&) { return quality; }));
  }

  bool is_stalled(Duration elapsed) const {
    NextDeadline deadline{start_time + elapsed};
    return pool.poll_stall_timer(start_time, 3s, deadline);
  }

  TestNetwork network{4};
  // It serves only as the outbox.
  ComponentDriver<SyncInput> driver{network, 0, [](const ComponentContext& context) { return make_sync(context, {}); }};
  RequestPool pool{{network.chain, 0, network.signers[0], *network.verifier, driver, driver.metrics, 1}, 1};
  MonotonicTime start_time = driver.now.monotonic;
};

TEST_F(RequestPoolTest, SlowResponseIsNoStallBeforeTheNextRequestCanBeSent) {
  answer_request(4s, ResponseQuality::useful);
  EXPECT_FALSE(is_stalled(4s));
  EXPECT_TRUE(is_stalled(7s));
}

TEST_F(RequestPoolTest, ResponsesWithoutProgressPostponeAStallOnlyUpToTheLongestTimeout) {
  answer_request(ResponseTimer::kMaxTimeout - 1s, ResponseQuality::useful);
  EXPECT_TRUE(is_stalled(ResponseTimer::kMaxTimeout));
}

TEST_F(RequestPoolTest, UnavailableResponsePostponesNoStall) {
  answer_request(2s, ResponseQuality::unavailable);
  EXPECT_TRUE(is_stalled(3s));
}

}  // namespace
}  // namespace furrow::sync
