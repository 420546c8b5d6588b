// What validators conclude from missing certificates and votes.

#include "sim/open_loop_load.h"
#include "sim/operators.h"
#include "sim/running_cluster.h"

namespace furrow::sim {
namespace {

using enum liar::Behavior;

// The links stay up, as they do until a process that was paused has counted their silence.
TEST(QuorumLossTest, CertificatesThatWaitedDuringAPauseGetNoOrderAccepted) {
  RunningCluster run{{}, 1, 10ms};
  run.simulator.run_for(2s);
  Host& entry_host = run.cluster.get_host(0);
  entry_host.preempt_process(1700ms);
  run.simulator.run_for(500ms);
  for (const HostIndex host : {1, 2, 3}) run.cluster.get_host(host).preempt_process(10s);
  run.simulator.run_for(1200ms);
  Clients& clients = run.cluster.get_clients();
  std::vector<RequestId> request_ids;
  for (int count = 0; count < 20; ++count) {
    request_ids.push_back(clients.submit_probe_order(entry_host));
    run.simulator.run_for(50ms);
  }
  run.simulator.run_for(2s);
  for (const RequestId& request_id : request_ids) EXPECT_TRUE(clients.is_refused(request_id));
}

// The hidden validator has no vote of the new epoch that it could repeat. The demotion checker fails the test.
TEST(SilenceTest, AValidatorThatGetsNoProposalInANewEpochKeepsItsTerm) {
  for (HostIndex hidden_host = 0; hidden_host < 4; ++hidden_host) {
    SCOPED_TRACE(hidden_host);
    RunningCluster run{{.min_block_interval_ms = 250, .term_length = 12}};
    Operators operators{run.cluster};
    run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex receiver, const PeerMessage& message) {
      return receiver != hidden_host || find_message<ConsensusPeerMessage, Proposal>(message) == nullptr ||
             run.cluster.get_host(sender).get_consensus_chain().get_epoch().number == 0;
    });
    run.cluster.get_demotion_checker().start_checking();
    run.simulator.run_for(4s);
    operators.start_next_epoch();
    const Height height = run.cluster.get_host(0).get_view().committed_height;
    run.simulator.run_for(20s);
    EXPECT_GT(run.cluster.get_host(0).get_view().committed_height, height + 48);
  }
}

}  // namespace
}  // namespace furrow::sim
