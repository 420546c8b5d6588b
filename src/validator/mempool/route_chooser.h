#pragma once

#include "mempool/batch_pool.h"
#include "mempool/rate_meter.h"
#include "mempool/round_tracker.h"
#include "messages/component.h"

namespace furrow::mempool {

// Decides from the load how this validator's requests reach the others. Inline requests cost O(n) messages a round,
// but their bytes pass through the leader and lengthen every round. Broadcast batches cost O(n²) messages, and their
// bytes travel beside consensus. Validators need not agree, because a block can hold both.
class RouteChooser {
 public:
  RouteChooser(const ComponentContext& context, const Options& options, const LinkTable& links,
               const RoundTracker& rounds, const BatchPool& pool);

  void count_own_bytes(std::size_t size_bytes, MonotonicTime now) { own_rate_.add_count(size_bytes, now); }
  // For every batch, whoever made it and however it arrived.
  void count_network_bytes(std::size_t size_bytes, MonotonicTime now) { total_rate_.add_count(size_bytes, now); }
  // Only broadcast batches leave time to share signature checks.
  void update_route(bool needs_shared_checks, MonotonicTime now);

  [[nodiscard]] bool is_inline() const { return is_inline_; }
  // How long an inline request may stay unlisted before it is broadcast.
  [[nodiscard]] Duration get_inline_timeout(MonotonicTime now) const;
  // 0 if broadcast batches should go directly to every peer.
  [[nodiscard]] std::size_t choose_relay_count(MonotonicTime now) const;

 private:
  // Both are the share that the present load takes of what the inline route can carry: on a 1 Gbit/s link, and in a
  // block.
  [[nodiscard]] double get_upload_utilization(MonotonicTime now) const;
  [[nodiscard]] double get_block_utilization(MonotonicTime now) const;

  const Chain& chain_;
  Options options_;
  const LinkTable& links_;
  const RoundTracker& rounds_;
  const BatchPool& pool_;
  PeerIndex self_;
  RateMeter own_rate_;
  RateMeter total_rate_;
  bool is_inline_ = false;
  // The round time when the upload was last within its limit.
  Duration base_round_time_{};
  Metric& inline_gauge_;
};

}  // namespace furrow::mempool
