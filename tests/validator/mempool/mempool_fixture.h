#pragma once

#include <gtest/gtest.h>

#include "component_support/component_driver.h"
#include "probe_responder.h"

namespace furrow::mempool {

// The mempool of validator 0, healthy and connected to all peers. The test plays everything else.
class MempoolFixture : public testing::Test {
 protected:
  static constexpr Options kOptions{
      .author_quota_bytes = kMebibyte, .capacity_bytes = 2 * kMebibyte, .relay_threshold_bytes_per_s = 4 * kMebibyte};

  explicit MempoolFixture(std::size_t validator_count = 7,
                          std::uint32_t min_block_interval_ms = kDefaultMinBlockIntervalMs,
                          const Options& options = kOptions)
      : network{validator_count,
                [&](Genesis& genesis) {
                  genesis.min_block_interval_ms = min_block_interval_ms;
                  genesis.max_block_actions = 100'000;
                }},
        driver{network, 0, [&](const ComponentContext& context) {
                 return std::make_unique<ProbeResponder>(context, options, drops_probes);
               }} {
    for (std::size_t peer = 1; peer < validator_count; ++peer) {
      driver.deliver_message(LinkChanged{static_cast<PeerIndex>(peer), true});
    }
    report_health(ChainHealth::healthy);
    driver.deliver_message(SyncStatus{.is_syncing = false});
  }

  void report_health(ChainHealth health) { driver.deliver_message(ConsensusStatus{.health = health}); }
  Batch make_batch(PeerIndex author, std::size_t size_bytes = 100, const Hash& previous_digest = {}) {
    return Batch{
        BatchContent{author, previous_digest, driver.now.unix_ms + 10'000 + ++counter, encode(Bytes(size_bytes))}};
  }
  static Block make_block(std::uint64_t height, const std::vector<Batch>& batches) {
    BlockContent content{.height = {height}, .proposer = 1};
    for (const Batch& batch : batches) content.batches.push_back(make_batch_reference(batch));
    return Block{content};
  }
  void receive_message(PeerIndex peer, MempoolPeerMessage message) {
    driver.deliver_message(FromPeer<MempoolPeerMessage>{peer, std::move(message)});
  }
  Batch receive_batch(const Batch& batch) {
    receive_message(batch->author, BatchMessage{batch});
    return batch;
  }
  void commit_block(const Block& block) { driver.deliver_message(BlockCommitted{{.height = block->height}, block}); }

  std::optional<ErrorCode> submit_request(std::size_t size_bytes = 100,
                                          RequestPriority priority = RequestPriority::normal) {
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000 + ++counter);
    return submit_entry({.request = {id, Bytes(size_bytes)}, .priority = priority});
  }
  std::optional<ErrorCode> submit_entry(SubmitRequests::Entry entry) {
    driver.deliver_message(SubmitRequests{1, {std::move(entry)}});
    const auto answers = driver.take_messages<GatewayInput, RequestsAdmitted>();
    return answers.at(answers.size() - 1).refusals.at(0);
  }
  void report_indebted_leaders(const std::vector<PeerIndex>& peers, const std::vector<PeerIndex>& leaders) {
    for (const PeerIndex peer : peers) receive_message(peer, BudgetReport{{.indebted_leaders = leaders}});
  }
  bool is_held(const Batch& batch) {
    receive_message(6, BatchRequest{{batch.get_digest()}, received_response_count});
    const std::size_t response_count = take_sent<BatchResponse>().size();
    received_response_count += response_count;
    return response_count > 0;
  }
  std::vector<BatchReference> select_batches(std::vector<Block> ancestors = {}, std::size_t max_bytes = kMebibyte) {
    driver.deliver_message(SelectPayload{{}, {}, std::move(ancestors), max_bytes});
    return driver.take_messages<ConsensusInput, PayloadSelected>().at(0).batches;
  }
  static std::vector<BatchReference> list_references(const std::vector<Batch>& batches) {
    return make_block(0, batches)->batches;
  }
  // Afterwards the author's batches are not listed optimistically.
  void delay_vote(PeerIndex author, Duration delay = std::chrono::milliseconds{250}) {
    const Batch batch = make_batch(author);
    const Block block = make_block(counter, {batch});
    driver.deliver_message(FetchPayload{block});
    driver.advance_time(delay);
    receive_batch(batch);
    commit_block(block);
  }
  std::size_t count_batches_after(Duration duration) {
    driver.advance_time(duration);
    return take_sent<BatchMessage>().size();
  }
  std::size_t count_ready_payloads() { return driver.take_messages<ConsensusInput, PayloadReady>().size(); }
  // Commits an empty block every second meanwhile.
  void advance_chain(std::chrono::seconds duration) {
    for (auto second = duration.count(); second > 0; --second) {
      driver.advance_time(std::chrono::seconds{1});
      commit_block(make_block(++counter, {}));
    }
  }
  template <typename Message>
  std::vector<ComponentDriver<MempoolInput>::Sent<Message>> take_sent() {
    return driver.take_peer_messages<MempoolPeerMessage, Message>();
  }

  bool drops_probes = false;
  TestNetwork network;
  ComponentDriver<MempoolInput> driver;
  std::uint64_t counter = 0;
  std::uint64_t received_response_count = 0;  // By is_held().
};

}  // namespace furrow::mempool
