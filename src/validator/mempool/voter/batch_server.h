#pragma once

#include "common/token_bucket.h"
#include "mempool/network_view.h"
#include "mempool/voter/response_window.h"

namespace furrow::mempool {

// Does what peers ask of the pool, within limits for each peer. Past a limit the message is ignored.
class BatchServer {
 public:
  // The share of the uplink that the fetches of f peers together may take. A fetcher spreads its requests over all
  // peers. Each byte limit is per second and for one burst.
  static constexpr double kFaultyFetchShare = 0.25;
  static constexpr std::size_t kRelayBytesPerPeer = 16 * kMebibyte;
  // Digests in one peer's requests and offers.
  static constexpr std::size_t kLookupsPerS = 4 * kMaxBatchesPerBlock;
  // Divided between f authors, so that what they relay stays below the recipients' limit on bulk frames.
  static constexpr std::size_t kRelayedBatchesPerS = 300;
  static constexpr std::size_t kRelayedBatchBurst = 32;

  explicit BatchServer(const NetworkView& view);

  // Sends the held batches that are not in flight to `peer`. Each limit is checked before a batch's cost is added, so a
  // repeated request gets every held batch, whatever its size and the settings. While `is_uplink_saturated`, it omits
  // those that no block lists.
  void answer_request(PeerIndex peer, const BatchRequest& request, bool is_uplink_saturated, MonotonicTime now);
  // The link has failed or is new, so the responses in flight may be lost.
  void forget_responses(PeerIndex peer) { windows_[peer] = ResponseWindow{view_.context}; }
  // Requests the offered batches that have not come from `author`.
  void answer_offer(PeerIndex author, const BatchOffer& offer, MonotonicTime now);
  // An honest relay forwards only what it has verified, so a wrong signature uses up its lookups for some time, during
  // which it causes no check.
  [[nodiscard]] bool verify_author(const Chain& chain, PeerIndex relay, const RelayedBatch& message, MonotonicTime now);
  // `message` came from its author. Each connected recipient gets it once.
  void forward_batch(RelayedBatch message, MonotonicTime now);

 private:
  struct PeerLimits {
    TokenBucket lookups;
    TokenBucket fetched_bytes;
    TokenBucket relayed_bytes;
    TokenBucket relayed_batches;
  };

  // Counts a refusal.
  [[nodiscard]] bool take_tokens(TokenBucket& bucket, std::size_t count, MonotonicTime now);
  // The same, but it refuses only while `bucket` is in debt, so `count` may exceed its capacity.
  [[nodiscard]] bool borrow_tokens(TokenBucket& bucket, std::size_t count, MonotonicTime now);

  const NetworkView& view_;
  std::vector<PeerLimits> limits_;
  std::vector<ResponseWindow> windows_;
  Metric& refusal_count_;
};

}  // namespace furrow::mempool
