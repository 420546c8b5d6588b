#pragma once

#include <gmock/gmock.h>
#include "component_support/test_network.h"
#include "gateway/environment.h"
#include "gateway/transport/client.h"
#include "gateway/transport/frame_json.h"

namespace furrow::gateway {

class RecordingClient final : public Client {
 public:
  using Client::Client;

  [[nodiscard]] bool is_open() const override { return true; }
  [[nodiscard]] FrameFormat get_format() const override { return FrameFormat::json; }
  void send_shared_frame(OutgoingFrame& frame) override { frames.push_back(frame.get_frame()); }
  [[nodiscard]] bool is_drained() const override { return true; }
  void wait_until_drained(std::function<void()> resume) override { resume(); }

  std::vector<ServerFrame> frames;
};

// No thread is started: the test runs the jobs.
class EnvironmentTest : public testing::Test, private Outbox {
 protected:
  void send_envelope(Envelope /*envelope*/) override {}
  void send_to_peers(std::span<const PeerIndex> /*peers*/, PeerMessage /*message*/) override {}
  void stop_validator(StopReason /*reason*/, Error error) override { FAIL() << error.message; }

  TestNetwork network{4};
  MetricRegistry registry;
  WorkerPool pool{"test", 1, ThreadPriority::throughput};
  SharePointer root = std::make_shared<Share>();
  Environment environment{.context = {network.chain, 0, network.signers[0], *network.verifier, *this, registry, 1},
                          .listener_share = root,
                          .scheduler = {pool.get_context(), root},
                          .parser = {{pool, pool}, root, QueueId::parser},
                          .queries = {{pool, pool}, root, QueueId::queries},
                          .scans = {{pool, pool}, root, QueueId::scans},
                          .commit_clock = CommitClock{network.chain.get_genesis()}};
  std::shared_ptr<RecordingClient> client = std::make_shared<RecordingClient>(root->add_connection("a"));
};

}  // namespace furrow::gateway
