#pragma once

#include "mempool/budget_reporter.h"
#include "mempool/entry/route_chooser.h"
#include "mempool/network_view.h"
#include "mempool/voter/check_sharer.h"

namespace furrow::mempool {

// Gets this validator's batches to its peers, directly or through relays, until a block lists them.
class BatchSender {
 public:
  BatchSender(const NetworkView& view, const RouteChooser& route, const BudgetReporter& reporter);

  // A claim of `sharer` travels with the batch, if that goes directly.
  void send_batch(const Batch& batch, CheckSharer& sharer, MonotonicTime now);
  // Both send digests only, and a peer requests what it lacks: a backlog must not multiply the upload.
  void offer_to_peer(PeerIndex peer, Instant now);
  void offer_overdue_batches(UnixTimeMs unix_ms, NextDeadline& deadline);

 private:
  // Of the unlisted, unexpired batches that were sealed by `seal_time`.
  [[nodiscard]] BatchOffer make_offer(MonotonicTime seal_time, UnixTimeMs unix_ms) const;

  const NetworkView& view_;
  const RouteChooser& route_;
  const BudgetReporter& reporter_;
  std::mt19937_64 generator_;
  MonotonicTime next_offer_time_;
  MonotonicTime relay_allowed_time_;
  Metric& direct_batch_count_;
  Metric& relayed_batch_count_;
  Metric& resent_batch_count_;
};

}  // namespace furrow::mempool
