#include "mempool/voter/batch_server.h"

namespace furrow::mempool {

BatchServer::BatchServer(const NetworkView& view)
    : view_{view},
      refusal_count_{view.context.metrics.get_counter(
          "mempool_limited_peer_requests_total", "Fetches, offers and relays that exceeded their sender's limit.")} {
  const auto faulty_count = static_cast<double>(view.context.chain.get_max_faulty_count());
  const double fetch_bytes = std::max<double>(
      kFaultyFetchShare * static_cast<double>(view.context.uplink_bytes_per_s) / faulty_count, kMaxBatchBytes);
  limits_.assign(view.context.chain.get_validator_count(),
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

void BatchServer::answer_request(PeerIndex peer, const BatchRequest& request, MonotonicTime now) {
  if (!take_tokens(limits_[peer].lookups, request.digests.size(), now)) return;
  BatchResponse response;
  std::size_t response_bytes = 0;
  for (const Hash& digest : request.digests) {
    const Batch* const batch = view_.pool.find_batch(digest);
    if (batch == nullptr) continue;
    if (!take_tokens(limits_[peer].fetched_bytes, batch->get_encoded_size(), now)) break;
    response.batches.push_back(*batch);
    response_bytes += batch->get_encoded_size();
    if (response_bytes < kMaxBatchBytes) continue;
    view_.context.outbox.send_to_peer(peer, std::exchange(response, {}));
    response_bytes = 0;
  }
  if (!response.batches.empty()) view_.context.outbox.send_to_peer(peer, std::move(response));
}

void BatchServer::answer_offer(PeerIndex author, const BatchOffer& offer, MonotonicTime now) {
  if (!view_.pool.has_capacity_for_offers(author) || !take_tokens(limits_[author].lookups, offer.digests.size(), now))
    return;
  BatchRequest request;
  for (const Hash& digest : offer.digests) {
    if (view_.pool.is_new(digest)) request.digests.push_back(digest);
  }
  if (!request.digests.empty()) view_.context.outbox.send_to_peer(author, std::move(request));
}

bool BatchServer::verify_author(PeerIndex relay, const RelayedBatch& message, MonotonicTime now) {
  constexpr std::size_t kWrongSignatureLookups = 10 * kLookupsPerS;
  if (!take_tokens(limits_[relay].lookups, 1, now)) return false;
  const Chain& chain = view_.context.chain;
  const bool is_valid =
      view_.context.verifier.verify_signature(chain.get_public_key(message.batch->author), message.signature,
                                              hash_batch_relay(chain, message.batch.get_digest()).bytes);
  if (!is_valid) limits_[relay].lookups.charge_tokens(kWrongSignatureLookups, now);
  return is_valid;
}

void BatchServer::forward_batch(RelayedBatch message, MonotonicTime now) {
  const std::vector<PeerIndex> listed_peers = std::exchange(message.recipients, {});
  if (listed_peers.size() > limits_.size()) return;
  std::vector<PeerIndex> recipients = view_.links.get_connected_peers();
  std::erase_if(recipients, [&](PeerIndex peer) { return std::ranges::count(listed_peers, peer) == 0; });
  PeerLimits& limits = limits_[message.batch->author];
  if (take_tokens(limits.relayed_batches, 1, now) &&
      take_tokens(limits.relayed_bytes, recipients.size() * message.batch.get_encoded_size(), now)) {
    view_.context.outbox.send_to_peers(recipients, std::move(message));
  }
}

}  // namespace furrow::mempool
