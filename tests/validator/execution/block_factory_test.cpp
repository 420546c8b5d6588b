#include "execution_fixture.h"

namespace furrow::execution {
namespace {

class BlockFactoryTest : public ExecutionFixture {
 protected:
  BlockFactoryTest()
      : ExecutionFixture{{}, {.workload = {.account_count = 50, .resting_order_count = 200, .is_client_flow = true}}} {}
};

// A skipped request would make the benchmark of execution look faster.
TEST_F(BlockFactoryTest, ClientFlowUsesSessionsAndTradeKeysAndEveryRequestExecutes) {
  std::size_t trade_key_count = 0;
  for (int count = 0; count < 5; ++count) {
    const std::vector<EncodedRequest> requests = factory_.generate_flow(get_next_time(), kActionsPerBlock);
    EXPECT_EQ(commit_requests(requests).size(), requests.size());
    for (const EncodedRequest& request : requests) {
      const exchange::RequestBody body = decode<SignedRequest>(request.bytes)->body;
      EXPECT_TRUE(exchange::is_system_action(body.actions[0]) || exchange::find_sequence(body) != nullptr);
      if (body.owner) ++trade_key_count;
    }
  }
  EXPECT_GT(trade_key_count, 0);
}

}  // namespace
}  // namespace furrow::execution
