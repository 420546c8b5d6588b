#include "environment_fixture.h"

namespace furrow::gateway {
namespace {

using VotingPeersTest = EnvironmentTest;

TEST_F(VotingPeersTest, ReportOfALinkedPeerExpires) {
  environment.linked_validators = {1};
  const MonotonicTime report_time;
  environment.voting_peers.handle_report(1, VotingStatus{true}, report_time);
  EXPECT_EQ(environment.voting_peers.count_peers(report_time + 2 * VotingPeers::kReportInterval), 1U);
  EXPECT_EQ(environment.voting_peers.count_peers(report_time + VotingPeers::kReportLifetime), 0U);
}

}  // namespace
}  // namespace furrow::gateway
