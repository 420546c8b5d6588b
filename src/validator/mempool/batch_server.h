#pragma once

#include "common/token_bucket.h"
#include "mempool/batch_pool.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// Uploads other authors' batches on a peer's behalf, within limits for each peer. Past a limit the request is ignored.
class BatchServer {
 public:
  // For one peer's fetches and relays together, per second and in one burst.
  static constexpr std::size_t kUploadPerPeerBytes = 16 * kMebibyte;
  // Divided between f authors, so that what they relay stays below the recipients' limit on bulk frames.
  static constexpr std::size_t kRelayedBatchesPerS = 300;
  static constexpr std::size_t kRelayedBatchBurst = 32;

  BatchServer(const ComponentContext& context, const LinkTable& links, const BatchPool& pool);

  void answer_request(PeerIndex peer, const BatchRequest& request, MonotonicTime now);
  // `message` came from its author. Each connected recipient gets it once.
  void forward_batch(RelayedBatch message, MonotonicTime now);

 private:
  struct PeerLimits {
    TokenBucket upload_bytes;
    TokenBucket relayed_batches;
  };

  const ComponentContext& context_;
  const LinkTable& links_;
  const BatchPool& pool_;
  std::vector<PeerLimits> limits_;
};

}  // namespace furrow::mempool
