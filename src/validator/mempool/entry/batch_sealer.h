#pragma once

#include "mempool/entry/open_requests.h"
#include "mempool/network_view.h"

namespace furrow::mempool {

// Decides when the open requests become a broadcast batch. Messages, not bytes, are the network's main cost, so batches
// are as rare as the latency allows. On the inline route, only requests that the leaders do not take in time are
// sealed.
class BatchSealer {
 public:
  // Requests may be overdue because the uplink has slowed, and the first can then commit while the others travel.
  static constexpr std::size_t kMaxOverdueBatchBytes = 2 * kMaxRequestBytes;

  BatchSealer(const NetworkView& view, OpenRequests& requests) : view_{view}, requests_{requests} {}

  [[nodiscard]] bool is_due(bool is_inline, NextDeadline& deadline) const;
  // Takes the oldest open requests up to `max_bytes`, and at least one. Those that are listed inline are repeated, so
  // that their order survives the loss of that block.
  [[nodiscard]] Batch seal_batch(std::size_t max_bytes, MonotonicTime now);

 private:
  [[nodiscard]] bool exceeds_inline_limit() const;
  [[nodiscard]] MonotonicTime get_seal_time(MonotonicTime accept_time) const;

  const NetworkView& view_;
  OpenRequests& requests_;
  std::optional<Hash> latest_digest_;
  MonotonicTime previous_seal_time_;
};

}  // namespace furrow::mempool
