// Clients and faulty validators that make requests commit without executing, beside a trader's orders.
#include <gtest/gtest-spi.h>

#include "sim/open_loop_load.h"
#include "sim/running_cluster.h"

namespace furrow::sim {
namespace {

ClusterOptions make_options(std::size_t validator_count, Duration round_trip) {
  return {.validator_count = validator_count,
          .validator = {.storage = {.max_prezeroed_bytes_per_s = 0}},
          .links = {.site_round_trips = {{round_trip}}, .bandwidth_bytes_per_s = kDefaultUplinkBytesPerS},
          .max_block_bytes = Genesis{}.max_block_bytes};
}

// Adds up the batches that validator 3 commits.
class PayloadCounter final : public HostObserver {
 public:
  void observe_envelope(Host& host, const Envelope& envelope) override {
    const auto* commit = find_message<MempoolInput, BlockCommitted>(envelope);
    if (commit != nullptr && commit->block && host.get_index() == 3) size_bytes += commit->block->get_payload_bytes();
  }

  std::size_t size_bytes = 0;
};

// Each faulty validator broadcasts a copy of each batch of `author`.
class BatchCopier final : public HostObserver {
 public:
  explicit BatchCopier(PeerIndex author) : author_{author} {}

  void observe_envelope(Host& host, const Envelope& envelope) override {
    const auto* prepared = find_message<ExecutionInput, PrepareBatch>(envelope);
    if (prepared == nullptr || !host.is_byzantine() || prepared->batch->author != author_) return;
    const Batch copy{BatchContent{host.get_validator(), {}, prepared->batch->expiry_ms, prepared->batch->requests}};
    host.start_timer(0ms, [&host, copy] {
      std::vector<PeerIndex> peers{0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
      std::erase(peers, host.get_validator());
      host.get_outbox().send_to_peers(peers, BatchMessage{copy});
    });
  }

 private:
  PeerIndex author_;
};

// A cluster with a trader, and a second client whose requests have 11 kB each.
struct ClientRun {
  explicit ClientRun(const ClusterOptions& options, std::vector<PeerIndex> faulty_validators = {},
                     liar::Options liar_options = {})
      : run{options, 1, 100ms, std::move(faulty_validators), std::move(liar_options)} {
    run.cluster.add_observer(payloads);
  }

  RequestId submit_request(const crypto::Signer& signer, std::vector<exchange::Action> actions,
                           const std::vector<Host*>& hosts) {
    const bool has_session = std::holds_alternative<exchange::Sequence>(actions.back());
    const exchange::RequestBody body{.signer = signer.get_public_key(),
                                     .nonce = has_session ? 0 : ++nonce,
                                     .expiry_ms = hosts.front()->read_clock().unix_ms + 5'000,
                                     .actions = std::move(actions)};
    const EncodedRequest request = sign_request(run.cluster.get_chain().get_id(), body, signer);
    for (Host* host : hosts) run.cluster.get_clients().submit_entries(*host, {{.request = request, .address_hash = 1}});
    return request.id;
  }

  void fund_client() {
    submit_request(FakeSigner{"bridge", 0}, {exchange::Deposit{client.get_public_key(), 1'000'000}},
                   run.cluster.list_honest_hosts());
    run.simulator.run_for(2s);
  }

  // Sends each request to all of `hosts`, 10 ms apart. Returns how many no validator accepted.
  std::size_t send_large_requests(std::size_t request_count, const std::vector<Host*>& hosts) {
    const MonotonicTime start_time = run.simulator.get_time();
    std::vector<RequestId> request_ids;
    while (request_ids.size() < request_count) {
      request_ids.push_back(
          submit_request(client, {exchange::kMaxActionsPerRequest, exchange::Transfer{{}, INT64_MAX}}, hosts));
      load.run_phase(100, 10ms, hosts);
    }
    run.simulator.run_for(3s);
    const OpenLoopLoad::Report report = load.make_report({start_time, run.simulator.get_time()});
    EXPECT_EQ(report.refused_count + report.uncommitted_count, 0U) << "the trader's orders";
    return std::ranges::count_if(request_ids, std::bind_front(&Clients::is_refused, &run.cluster.get_clients()));
  }

  PayloadCounter payloads;
  RunningCluster run;
  OpenLoopLoad load{run.cluster};
  FakeSigner client{"client", 0};
  std::uint64_t nonce = 0;
};

TEST(UnexecutedRequestsTest, SkippedRequestsGetOnlyTheirSignerRefused) {
  ClientRun clients{make_options(4, 2ms)};
  EXPECT_GT(clients.send_large_requests(1'000, {&clients.run.cluster.get_host(0)}), 0U);
  EXPECT_LT(clients.payloads.size_bytes, 9 * kMebibyte);
}

// Expected to fail: a known issue. An author's skipped requests cannot be told from a faulty validator's own.
TEST(UnexecutedRequestsTest, SkippedRequestsOnALateChainGetNoHonestValidatorThrottled) {
  ClusterOptions options = make_options(4, 2ms);
  options.validator.mempool.use_inline_route = false;
  ClientRun clients{options};
  Cluster& cluster = clients.run.cluster;
  for (const auto& host : cluster.get_hosts()) host->set_sync_latency(100ms);
  const Metric& throttled_authors = cluster.get_host(3).get_metrics().get_gauge("mempool_throttled_authors", "");
  std::int64_t max_throttled_count = 0;
  const MonotonicTime start_time = clients.run.simulator.get_time();
  for (int step = 0; step < 300; ++step) {
    clients.submit_request(clients.client, {exchange::kMaxActionsPerRequest, exchange::Transfer{{}, INT64_MAX}},
                           {&cluster.get_host(0)});
    clients.load.run_phase(400, 10ms);
    max_throttled_count = std::max(max_throttled_count, throttled_authors.get());
  }
  const OpenLoopLoad::Interval interval{start_time, clients.run.simulator.get_time()};
  clients.run.simulator.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(max_throttled_count, 0), "max_throttled_count");
  EXPECT_LE(max_throttled_count, 1);
  const OpenLoopLoad::Report report = clients.load.make_report(interval, &cluster.get_host(1));
  EXPECT_EQ(report.refused_count + report.uncommitted_count, 0U) << "the orders of another validator";
  const OpenLoopLoad::Report throttled_report = clients.load.make_report(interval, &cluster.get_host(0));
  EXPECT_EQ(throttled_report.uncommitted_count, 0U);
  EXPECT_LE(throttled_report.max_latency_ms, 7'000);
}

// With this round trip, each validator seals its copy before any other arrives.
TEST(UnexecutedRequestsTest, RequestsThatGoToEveryValidatorGetOnlyTheirSignerRefused) {
  ClusterOptions options = make_options(7, 60ms);
  options.validator.mempool.use_inline_route = false;
  ClientRun clients{options};
  clients.fund_client();
  clients.send_large_requests(900, clients.run.cluster.list_honest_hosts());
  EXPECT_LT(clients.payloads.size_bytes, 60'000'000U) << "of 70 MB";
}

TEST(UnexecutedRequestsTest, CopiersAreChargedAndTheCopiedValidatorIsNot) {
  ClusterOptions options = make_options(10, 2ms);
  options.validator.mempool.use_inline_route = false;
  options.min_block_interval_ms = options.block_interval_ms;
  BatchCopier copier{3};
  std::set<HostIndex> warned_validators;
  ClientRun clients{options, {0, 1, 2}};
  clients.fund_client();
  clients.run.cluster.add_observer(copier);
  clients.run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex receiver, const PeerMessage& message) {
    const auto* report = std::get_if<BudgetReport>(std::get_if<MempoolPeerMessage>(&message));
    if (sender >= 3 && report != nullptr && report->status.warned_balance_bytes) warned_validators.insert(receiver);
    return true;
  });
  EXPECT_EQ(clients.send_large_requests(600, {&clients.run.cluster.get_host(3)}), 0U);
  EXPECT_FALSE(warned_validators.empty());
  EXPECT_FALSE(warned_validators.contains(3));
}

// The faulty leader lists the newest batch first, which supersedes the requests of all earlier ones.
TEST(UnexecutedRequestsTest, LeaderThatReordersASessionGetsNeitherItsValidatorWarnedNorItsClientRefused) {
  constexpr std::size_t kBurstCount = 4;
  constexpr std::size_t kRequestsPerBurst = 200;
  ClusterOptions options = make_options(4, 2ms);
  options.validator.mempool.use_inline_route = false;
  options.min_block_interval_ms = options.block_interval_ms;
  liar::Options liar_options;
  liar_options.edit_payload = [](PayloadSelected& payload) {
    std::erase_if(payload.batches, [](const BatchReference& batch) { return batch.size_bytes < 10'000; });
    if (payload.batches.size() > 1) payload.batches = {payload.batches.back()};
  };
  bool is_warned = false;
  ClientRun clients{options, {0}, liar_options};
  Cluster& cluster = clients.run.cluster;
  clients.fund_client();
  cluster.get_network().set_filter([&](HostIndex sender, HostIndex /*receiver*/, const PeerMessage& message) {
    const auto* report = std::get_if<BudgetReport>(std::get_if<MempoolPeerMessage>(&message));
    is_warned |= sender != 0 && report != nullptr && report->status.warned_balance_bytes;
    return true;
  });
  std::vector<RequestId> request_ids;
  for (std::size_t burst_index = 0; burst_index < kBurstCount; ++burst_index) {
    for (const bool is_faulty : {false, true}) {
      while (clients.run.get_leader().is_byzantine() != is_faulty) clients.run.simulator.run_for(10ms);
    }
    for (std::size_t index = 0; index < kRequestsPerBurst; ++index) {
      std::vector<exchange::Action> actions{exchange::kMaxActionsPerRequest, exchange::Transfer{{}, INT64_MAX}};
      actions.emplace_back(exchange::Sequence{request_ids.size() + 1});
      request_ids.push_back(clients.submit_request(clients.client, std::move(actions), {&cluster.get_host(3)}));
    }
  }
  clients.run.simulator.run_for(5s);
  const Clients& records = cluster.get_clients();
  const auto has_executed = [&](const RequestId& id) { return records.find_height(id).has_value(); };
  EXPECT_LT(std::ranges::count_if(request_ids, has_executed), std::ssize(request_ids) / 4);
  EXPECT_TRUE(has_executed(request_ids.back()));
  EXPECT_FALSE(is_warned);
  EXPECT_EQ(std::ranges::count_if(request_ids, std::bind_front(&Clients::is_refused, &records)), 0);
}

TEST(UnexecutedRequestsTest, CopiersGetNoRequestOfTheCopiedValidatorRefused) {
  ClusterOptions options = make_options(10, 2ms);
  options.validator.mempool.use_inline_route = false;
  options.min_block_interval_ms = options.block_interval_ms;
  BatchCopier copier{3};
  ClientRun clients{options, {0, 1, 2}};
  clients.fund_client();
  clients.run.cluster.add_observer(copier);
  EXPECT_EQ(clients.send_large_requests(1'500, {&clients.run.cluster.get_host(3)}), 0U);
}

// The machines can check 4,000 requests/s, and the copies come on top of the load.
std::size_t count_refusals_beside_copiers(std::uint64_t seed) {
  ClusterOptions options = make_options(10, 2ms);
  options.validator.mempool.use_inline_route = false;
  options.costs = kFastMachineCosts;
  options.costs.signature_cost = 1ms;
  BatchCopier copier{3};
  RunningCluster run{options, seed, 100ms, {0, 1, 2}};
  OpenLoopLoad load{run.cluster};
  const auto count_refusals = [&] {
    return load.make_report(load.run_phase(2'000, 5s, {&run.cluster.get_host(3)})).refused_count;
  };
  EXPECT_EQ(count_refusals(), 0U);
  run.cluster.add_observer(copier);
  return count_refusals();
}

TEST(UnexecutedRequestsTest, CopiersGetNoOrderRefusedOnMachinesWithTwiceTheNeededCapacity) {
  EXPECT_EQ(count_refusals_beside_copiers(1), 0U);
}

// A known issue: with about one seed in twelve, the throttle acts only after the tolerated delay.
TEST(UnexecutedRequestsTest, CopiersGetAtMostHalfASecondsOrdersRefusedAndOnlyWithFewSeeds) {
  std::size_t refusing_seed_count = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const std::size_t refused_count = count_refusals_beside_copiers(seed);
    EXPECT_LE(refused_count, 1'000U) << "seed " << seed;
    if (refused_count > 0) ++refusing_seed_count;
  }
  EXPECT_LE(refusing_seed_count, 2U);
}

TEST(UnexecutedRequestsTest, FaultyLeaderStopsAddingUselessBatchesToTheChain) {
  PayloadCounter payloads;
  RunningCluster run{make_options(10, 2ms), 1, 100ms, {0}, {.flood_batch_bytes = 40'000, .invented_batch_count = 2}};
  run.adversary.set_strategy({liar::Behavior::expensive_blocks});
  run.cluster.add_observer(payloads);
  run.cluster.expect_stable_service(10s);
  EXPECT_GT(std::exchange(payloads.size_bytes, 0), 500'000U);
  run.cluster.expect_stable_service(20s);
  EXPECT_LT(payloads.size_bytes, 200'000U);
}

}  // namespace
}  // namespace furrow::sim
