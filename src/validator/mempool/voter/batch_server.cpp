#include "mempool/voter/batch_server.h"

namespace furrow::mempool {

// A response holds at most kMaxBatchBytes, or one batch. A larger batch, which only a block of rules version 3 or lower
// can list, arrived in a bulk message, and no message has less overhead than a BatchResponse.
static_assert(2 * kMaxBatchBytes <= kMaxBulkMessageBytes);
static_assert(2 * kMaxBatchesPerBlock * Hash::size() <= kMaxBulkMessageBytes, "one BatchRequest covers a block");
static_assert(BatchServer::kLookupsPerS >= kMaxBatchesPerBlock);

BatchServer::BatchServer(const NetworkView& view)
    : view_{view},
      windows_(view.context.chain.get_validator_count(), ResponseWindow{view.context}),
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

bool BatchServer::borrow_tokens(TokenBucket& bucket, std::size_t count, MonotonicTime now) {
  if (!take_tokens(bucket, 0, now)) return false;
  bucket.charge_tokens(count, now);
  return true;
}

void BatchServer::answer_request(PeerIndex peer, const BatchRequest& request, bool is_uplink_saturated,
                                 MonotonicTime now) {
  if (!borrow_tokens(limits_[peer].lookups, request.digests.size(), now)) return;
  ResponseWindow& window = windows_[peer];
  window.remove_first_responses(request.received_response_count);
  BatchResponse response;
  std::size_t response_bytes = 0;
  const auto send_response = [&] {
    if (response.batches.empty()) return;
    view_.context.outbox.send_to_peer(peer, std::exchange(response, {}));
    window.count_response();
    response_bytes = 0;
  };
  bool has_skipped_batch = false;
  for (const Hash& digest : request.digests) {
    const Batch* const batch = view_.pool.find_batch(digest);
    if (batch == nullptr) continue;
    // The author's copy is probably queued as well, and no vote waits for this one.
    if (is_uplink_saturated && !view_.pool.is_in_pinned_block(digest) && !view_.pool.is_committed(digest)) continue;
    if (window.contains_batch(digest) || window.get_size_bytes() > view_.options.max_response_bytes_in_flight) {
      has_skipped_batch = true;
      continue;
    }
    if (!borrow_tokens(limits_[peer].fetched_bytes, batch->get_encoded_size(), now)) break;
    if (response_bytes + batch->get_encoded_size() > kMaxBatchBytes) send_response();
    response.batches.push_back(*batch);
    response_bytes += batch->get_encoded_size();
    window.add_batch(*batch);
  }
  send_response();
  if (has_skipped_batch) view_.context.outbox.send_to_peer(peer, BatchResponseCount{window.get_sent_count()});
}

void BatchServer::answer_offer(PeerIndex author, const BatchOffer& offer, MonotonicTime now) {
  if (!take_tokens(limits_[author].lookups, offer.digests.size(), now)) return;
  BatchRequest request;
  CommittedBatches committed;
  for (const Hash& digest : offer.digests) {
    if (view_.pool.is_new(digest)) request.digests.push_back(digest);
    if (const BatchPool::CommitRecord* record = view_.pool.find_commit_record(digest))
      committed.entries.push_back({digest, record->height});
  }
  if (!request.digests.empty() && view_.pool.has_capacity_for_offers(author))
    view_.requester.send_request(author, std::move(request));
  if (!committed.entries.empty()) view_.context.outbox.send_to_peer(author, std::move(committed));
}

bool BatchServer::verify_author(const Chain& chain, PeerIndex relay, const RelayedBatch& message, MonotonicTime now) {
  constexpr std::size_t kWrongSignatureLookups = 10 * kLookupsPerS;
  if (!take_tokens(limits_[relay].lookups, 1, now)) return false;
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
