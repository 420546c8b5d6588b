#pragma once

#include "messages/component.h"

namespace furrow::mempool {

// Sends every BatchRequest, with the count that tells the peer which of its responses are still in flight.
class BatchRequester {
 public:
  explicit BatchRequester(const ComponentContext& context)
      : outbox_{context.outbox}, response_counts_(context.chain.get_validator_count()) {}

  void count_response(PeerIndex peer) { ++response_counts_[peer]; }
  void correct_count(PeerIndex peer, BatchResponseCount correction) { response_counts_[peer] = correction.count; }
  void send_request(PeerIndex peer, BatchRequest request) const {
    request.received_response_count = response_counts_[peer];
    outbox_.send_to_peer(peer, std::move(request));
  }

 private:
  Outbox& outbox_;
  std::vector<std::uint64_t> response_counts_;
};

}  // namespace furrow::mempool
