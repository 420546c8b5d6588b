#include "mempool/batch_server.h"

namespace furrow::mempool {

BatchServer::BatchServer(const ComponentContext& context, const LinkTable& links, const BatchPool& pool)
    : context_{context},
      links_{links},
      pool_{pool},
      refusal_count_{context.metrics.get_counter("mempool_limited_peer_requests_total",
                                                 "Fetches, offers and relays that exceeded their sender's limit.")} {
  const auto faulty_count = static_cast<double>(context.chain.get_max_faulty_count());
  const double fetch_bytes = std::max<double>(kFetchBytesOfFaultyPeers / faulty_count, kMaxBatchBytes);
  limits_.assign(context.chain.get_validator_count(),
                 {.lookups = {kLookupsPerS, kLookupsPerS},
                  .fetched_bytes = {fetch_bytes, fetch_bytes},
                  .relayed_bytes = {kRelayBytesPerPeer, kRelayBytesPerPeer},
                  .relayed_batches = {kRelayedBatchesPerS / faulty_count, kRelayedBatchBurst}});
}

bool BatchServer::take_tokens(TokenBucket& bucket, std::size_t count, MonotonicTime now) {
  if (bucket.take_tokens(count, now)) return true;
  refusal_count_.add();
  return false;
}

bool BatchServer::answer_request(PeerIndex peer, const BatchRequest& request, MonotonicTime now) {
  if (!take_tokens(limits_[peer].lookups, request.digests.size(), now)) return false;
  BatchResponse response;
  std::size_t response_bytes = 0;
  for (const Hash& digest : request.digests) {
    const Batch* const batch = pool_.find_batch(digest);
    if (batch == nullptr) continue;
    if (!take_tokens(limits_[peer].fetched_bytes, batch->get_encoded_size(), now)) break;
    response.batches.push_back(*batch);
    response_bytes += batch->get_encoded_size();
    if (response_bytes < kMaxBatchBytes) continue;
    context_.outbox.send_to_peer(peer, std::exchange(response, {}));
    response_bytes = 0;
  }
  if (!response.batches.empty()) context_.outbox.send_to_peer(peer, std::move(response));
  return true;
}

void BatchServer::answer_offer(PeerIndex author, const BatchOffer& offer, MonotonicTime now) {
  if (!pool_.has_room_for_offers(author) || !take_tokens(limits_[author].lookups, offer.digests.size(), now)) return;
  BatchRequest request;
  for (const Hash& digest : offer.digests) {
    if (pool_.is_new(digest)) request.digests.push_back(digest);
  }
  if (!request.digests.empty()) context_.outbox.send_to_peer(author, std::move(request));
}

void BatchServer::forward_batch(RelayedBatch message, MonotonicTime now) {
  const std::vector<PeerIndex> listed_peers = std::exchange(message.recipients, {});
  if (listed_peers.size() > limits_.size()) return;
  std::vector<PeerIndex> recipients = links_.get_connected_peers();
  std::erase_if(recipients, [&](PeerIndex peer) { return std::ranges::count(listed_peers, peer) == 0; });
  PeerLimits& limits = limits_[message.batch->author];
  if (take_tokens(limits.relayed_batches, 1, now) &&
      take_tokens(limits.relayed_bytes, recipients.size() * message.batch.get_encoded_size(), now)) {
    context_.outbox.send_to_peers(recipients, std::move(message));
  }
}

}  // namespace furrow::mempool
