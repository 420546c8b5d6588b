#pragma once

#include "common/deadline.h"
#include "common/token_bucket.h"
#include "mempool/batch_pool.h"
#include "mempool/relay_group.h"

namespace furrow::mempool {

// Uploads other authors' batches on a peer's behalf, within limits for each peer. Past a limit the request is ignored.
class BatchServer {
 public:
  // For one peer's fetches and relays together, per second and in one burst.
  static constexpr std::size_t kUploadPerPeerBytes = 16 * kMebibyte;
  // One author gets this burst and one f-th of get_max_relayed_batches_per_s().
  static constexpr std::size_t kRelayedBatchBurst = 32;

  BatchServer(const ComponentContext& context, const LinkTable& links, const BatchPool& pool,
              const RelayGroup& relay_group);

  void answer_request(PeerIndex peer, const BatchRequest& request, MonotonicTime now);
  // `message` came from its author. Each connected recipient gets it once; if it joins a group, every peer does.
  void forward_batch(RelayedBatch message, MonotonicTime now);
  // Sends the collected group once it is due.
  void advance(NextDeadline& deadline);

 private:
  struct PeerLimits {
    TokenBucket upload_bytes;
    TokenBucket relayed_batches;
  };

  void send_group();

  const ComponentContext& context_;
  const LinkTable& links_;
  const BatchPool& pool_;
  const RelayGroup& relay_group_;
  std::vector<PeerLimits> limits_;
  RelayedGroup group_;
  MonotonicTime group_send_time_;
};

}  // namespace furrow::mempool
