#pragma once

#include "common/token_bucket.h"
#include "messages/component.h"

namespace furrow::mempool {

// What one validator may relay to a peer. It is below the peer's limit on bulk frames, so that relayed batches never
// delay the relay's own.
[[nodiscard]] double get_max_relayed_batches_per_s(const Chain& chain);

// Checks the authors' signatures on relayed batches, and limits the checks that one peer can cause.
class RelayVerifier {
 public:
  static constexpr std::size_t kBurstBatchCount = 256;

  explicit RelayVerifier(const ComponentContext& context);

  // Returns the batches that their authors signed, or none if `peer` is past its limit.
  [[nodiscard]] std::vector<Batch> select_authentic_batches(PeerIndex peer, std::span<const RelayedBatch> messages,
                                                            MonotonicTime now);

 private:
  const ComponentContext& context_;
  std::vector<TokenBucket> limits_;
};

}  // namespace furrow::mempool
