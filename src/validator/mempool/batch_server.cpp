#include "mempool/batch_server.h"

#include "mempool/payload_fetcher.h"

namespace furrow::mempool {

BatchServer::BatchServer(const ComponentContext& context, const LinkTable& links, const BatchPool& pool)
    : context_{context}, links_{links}, pool_{pool} {
  const auto faulty_count = static_cast<double>(std::max<std::size_t>(context.chain.get_max_faulty_count(), 1));
  limits_.assign(context.chain.get_validator_count(), {{kUploadPerPeerBytes, kUploadPerPeerBytes},
                                                       {kRelayedBatchesPerS / faulty_count, kRelayedBatchBurst}});
}

void BatchServer::answer_request(PeerIndex peer, const BatchRequest& request, MonotonicTime now) {
  if (request.digests.size() > PayloadFetcher::kMaxDigestsPerRequest) return;
  for (const Hash& digest : request.digests) {
    const Batch* const batch = pool_.find_batch(digest);
    if (batch != nullptr && limits_[peer].upload_bytes.take_tokens(batch->get_encoded_size(), now)) {
      context_.outbox.send_to_peer(peer, BatchMessage{*batch});
    }
  }
}

void BatchServer::forward_batch(RelayedBatch message, MonotonicTime now) {
  const std::vector<PeerIndex> listed_peers = std::exchange(message.recipients, {});
  if (listed_peers.size() > limits_.size()) return;
  std::vector<PeerIndex> recipients = links_.get_connected_peers();
  std::erase_if(recipients, [&](PeerIndex peer) { return std::ranges::count(listed_peers, peer) == 0; });
  PeerLimits& limits = limits_[message.batch->author];
  if (limits.relayed_batches.take_tokens(1, now) &&
      limits.upload_bytes.take_tokens(recipients.size() * message.batch.get_encoded_size(), now)) {
    context_.outbox.send_to_peers(recipients, std::move(message));
  }
}

}  // namespace furrow::mempool
