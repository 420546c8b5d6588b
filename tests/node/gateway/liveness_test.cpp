#include "common/clock.h"
#include "common/thread_watch.h"
#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

using LivenessTest = GatewayTest;

TEST_F(LivenessTest, NamesABlockedThread) {
  const std::uint16_t admin_port = *validator.get_gateway().get_admin_port();
  validator.commit_block({});
  ThreadWatch watch{"log-writer"};
  watch.record_progress(read_monotonic_time() - std::chrono::seconds{31});
  EXPECT_THAT(send_get(admin_port, "/livez").body, HasSubstr("the log-writer thread has been blocked"));
  EXPECT_EQ(send_get(admin_port, "/readyz").status, 503);
  watch.record_idle();
  EXPECT_EQ(send_get(admin_port, "/livez").status, 200);
}

}  // namespace
}  // namespace furrow::gateway
