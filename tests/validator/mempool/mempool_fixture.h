#pragma once

#include <gtest/gtest.h>

#include "component_support/component_driver.h"
#include "mempool/mempool.h"

namespace furrow::mempool {

// The mempool of validator 0 of 7, healthy and connected to all peers. The test plays everything else.
class MempoolFixture : public testing::Test {
 protected:
  static constexpr Options kOptions{
      .author_quota_bytes = kMebibyte, .capacity_bytes = 2 * kMebibyte, .relay_threshold_bytes_per_s = 4 * kMebibyte};

  MempoolFixture() {
    for (PeerIndex peer = 1; peer < 7; ++peer) driver.deliver_message(LinkChanged{peer, true});
    driver.deliver_message(ConsensusStatus{.is_recovering = false, .has_quorum_links = true});
    driver.deliver_message(SyncStatus{.is_syncing = false});
  }

  Batch make_batch(PeerIndex author, std::size_t size_bytes = 100, const Hash& previous_digest = {}) {
    return Batch{BatchContent{author, previous_digest, driver.now.unix_ms + 10'000 + ++counter, Bytes(size_bytes)}};
  }
  static Block make_block(std::uint64_t height, const std::vector<Batch>& batches) {
    BlockContent content{.height = {height}, .proposer = 1};
    for (const Batch& batch : batches) {
      content.batches.push_back({batch.get_digest(), static_cast<std::uint32_t>(batch.get_encoded_size())});
    }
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

  std::optional<ErrorCode> submit_request(std::size_t size_bytes = 100, bool is_cancel_only = false) {
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000 + ++counter);
    driver.deliver_message(SubmitRequests{1, {{{id, Bytes(size_bytes)}, is_cancel_only}}});
    return driver.take_messages<GatewayInput, RequestsAdmitted>().at(0).refusals.at(0);
  }
  template <typename Message>
  auto take_sent() {
    return driver.take_peer_messages<MempoolPeerMessage, Message>();
  }

  TestNetwork network{7};
  ComponentDriver<MempoolInput> driver{network, 0,
                                       [](const ComponentContext& context) { return make_mempool(context, kOptions); }};
  std::uint64_t counter = 0;
};

}  // namespace furrow::mempool
