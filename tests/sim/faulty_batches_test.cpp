// Faulty leaders that repeat committed batches, and a faulty author that delivers its batches late.
#include "sim/open_loop_load.h"
#include "sim/running_cluster.h"

namespace furrow::sim {
namespace {

ClusterOptions make_options() {
  return {.validator_count = 10,
          .validator = {.storage = {.max_prezeroed_bytes_per_s = 0}},
          .links = {.bandwidth_bytes_per_s = kDefaultUplinkBytesPerS},
          .max_block_bytes = 2 * Genesis{}.max_block_bytes};
}

// Uploads one small batch for each block, but also lists its earlier ones, which the voters still hold.
class RepeatingOutbox final : public Outbox {
 public:
  static constexpr std::size_t kBatchBytes = 24'000;
  static constexpr std::size_t kReferenceCount = 100;

  explicit RepeatingOutbox(const ComponentContext& context) : outbox_{context.outbox}, self_{context.self} {}

  void send_envelope(Envelope envelope) override {
    if (auto* payload = std::get_if<PayloadSelected>(std::get_if<ConsensusInput>(&envelope))) {
      Bytes request = encode(payload->height.value);
      request.resize(kBatchBytes, 1);
      const Batch batch{BatchContent{.author = self_, .requests = encode(request)}};
      payload->batches = committed_references_;
      payload->batches.push_back(make_batch_reference(batch));
      payload->inline_batches = {batch};
    }
    const auto* commit = find_message<MempoolInput, BlockCommitted>(envelope);
    if (commit != nullptr && commit->block && commit->block->proposer == self_ && !commit->block->batches.empty() &&
        commit->block->batches.back().size_bytes > kBatchBytes && committed_references_.size() < kReferenceCount) {
      committed_references_.push_back(commit->block->batches.back());
    }
    outbox_.send_envelope(std::move(envelope));
  }
  void send_to_peers(std::span<const PeerIndex> peers, PeerMessage message) override {
    outbox_.send_to_peers(peers, std::move(message));
  }
  void stop_validator(StopReason reason, Error error) override { outbox_.stop_validator(reason, std::move(error)); }

 private:
  Outbox& outbox_;
  PeerIndex self_;
  std::vector<BatchReference> committed_references_;
};

TEST(RepeatedBatchTest, RepetitionsDoNotMultiplyWhatARestartedValidatorDownloads) {
  RunningCluster run{make_options(), 1, 10ms};
  for (const HostIndex index : {0, 1}) {
    Host& leader = run.cluster.get_host(index);
    leader.crash_process();
    leader.make_byzantine([](const ComponentContext& context) { return std::make_unique<RepeatingOutbox>(context); });
    leader.start_process();
  }
  run.simulator.run_for(1s);
  Host& host = run.cluster.get_host(9);
  host.crash_process();
  run.simulator.run_for(5s);
  std::size_t sync_bytes = 0;
  run.cluster.get_network().set_filter([&](HostIndex, HostIndex receiver, const PeerMessage& message) {
    if (receiver == 9 && std::holds_alternative<SyncPeerMessage>(message)) sync_bytes += encode(message).size();
    return true;
  });
  const Height height = run.cluster.get_committed_height();
  host.start_process();
  EXPECT_TRUE(run.simulator.run_until([&] { return host.get_view().committed_height >= height; }, 5s));
  // The faulty leaders make fewer than 1,000 blocks during the test.
  EXPECT_LT(sync_bytes, 1'000 * RepeatingOutbox::kBatchBytes);
}

// Sends a batch to each leader, and to the voters only just before they would fetch it.
class LateBatchAuthor final : public HostObserver {
 public:
  explicit LateBatchAuthor(const Cluster& cluster) {
    for (const Host* host : cluster.list_honest_hosts()) voters_.push_back(host->get_validator());
  }

  void observe_envelope(Host& host, const Envelope& envelope) override {
    const auto* schedule = find_message<MempoolInput, ProposalScheduled>(envelope);
    if (schedule == nullptr || !host.is_byzantine()) return;
    for (const Block& block : schedule->uncommitted_blocks) {
      for (const BatchReference& reference : block->batches) {
        if (const auto entry = withheld_batches_.extract(reference.digest))
          send_batch(host, voters_, entry.mapped(), 20ms);
      }
    }
    if (schedule->height <= last_height_ || schedule->leader == host.get_validator()) return;
    last_height_ = schedule->height;
    const Batch batch{BatchContent{.author = host.get_validator(), .expiry_ms = host.read_clock().unix_ms + 10'000}};
    withheld_batches_[batch.get_digest()] = batch;
    send_batch(host, {schedule->leader}, batch, 0ms);
  }

 private:
  static void send_batch(Host& host, const std::vector<PeerIndex>& peers, const Batch& batch, Duration delay) {
    host.start_timer(delay, [&host, peers, batch] { host.get_outbox().send_to_peers(peers, BatchMessage{batch}); });
  }

  std::vector<PeerIndex> voters_;
  Height last_height_;
  std::map<Hash, Batch> withheld_batches_;
};

TEST(LateBatchTest, OneFaultyAuthorDoesNotLowerTheBlockRate) {
  RunningCluster run{make_options(), 1, 10ms, {0}};
  const auto count_commits = [&] {
    const std::uint64_t previous_count = run.cluster.get_statistics().committed_blocks;
    run.cluster.expect_stable_service(2s);
    return run.cluster.get_statistics().committed_blocks - previous_count;
  };
  const std::uint64_t fault_free_count = count_commits();
  LateBatchAuthor author{run.cluster};
  run.cluster.add_observer(author);
  count_commits();
  EXPECT_GT(count_commits(), fault_free_count * 9 / 10);
}

TEST(FaultyRelayTest, RelaysThatForwardNothingDoNotGetTheAuthorDeferred) {
  ClusterOptions options = make_options();
  options.validator.mempool.use_inline_route = false;
  options.validator.mempool.relay_threshold_bytes_per_s = kMebibyte;
  RunningCluster run{options, 1, 100ms, {0, 1, 2}};
  OpenLoopLoad load{run.cluster};
  std::size_t dropped_count = 0;
  run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex, const PeerMessage& message) {
    const bool is_dropped =
        sender < 3 && std::get_if<RelayedBatch>(std::get_if<MempoolPeerMessage>(&message)) != nullptr;
    dropped_count += is_dropped ? 1 : 0;
    return !is_dropped;
  });
  const auto interval = load.run_phase(2'000, 15s, {&run.cluster.get_host(3)});
  run.simulator.run_for(5s);
  const OpenLoopLoad::Report report = load.make_report(interval);
  EXPECT_GT(dropped_count, 0U);
  EXPECT_EQ(report.refused_count + report.uncommitted_count, 0U);
  EXPECT_LT(report.p99_ms, 1'000);
}

}  // namespace
}  // namespace furrow::sim
