#pragma once

#include "mempool/budget_reporter.h"
#include "mempool/entry/route_chooser.h"
#include "mempool/entry/uplink_monitor.h"
#include "mempool/network_view.h"
#include "mempool/voter/check_sharer.h"

namespace furrow::mempool {

// Gets this validator's batches to its peers, directly or through relays, until a block lists them.
class BatchSender {
 public:
  // What a saturated uplink gets for each probe that returns.
  static constexpr std::size_t kBytesPerProbe = 64 * kKibibyte;

  BatchSender(const NetworkView& view, const RouteChooser& route, const BudgetReporter& reporter,
              const UplinkMonitor& uplink);

  // A claim of `sharer` travels with the batch, if that goes directly. While the uplink has a queue, the batch waits
  // here instead, where it can expire without using the links.
  void send_batch(const Batch& batch, CheckSharer& sharer, MonotonicTime now);
  // Call it before UplinkMonitor::advance(), so that the next probe follows these batches.
  void send_waiting_batches(CheckSharer& sharer, Instant now);
  // Call it after each measurement of the links.
  void update_round_trips();
  // Both send digests only, and a peer requests what it lacks: a backlog must not multiply the upload.
  void offer_to_peer(PeerIndex peer, Instant now);
  void offer_overdue_batches(UnixTimeMs unix_ms, NextDeadline& deadline);

 private:
  // Moves `count` random ones of the two thirds of `peers` that answer soonest to the front, and shuffles the others.
  void choose_relays(std::vector<PeerIndex>& peers, std::size_t count);
  void upload_batch(const Batch& batch, CheckSharer& sharer, MonotonicTime now);
  // Of the unlisted, unexpired batches that were sealed by `seal_time`.
  [[nodiscard]] BatchOffer make_offer(MonotonicTime seal_time, UnixTimeMs unix_ms) const;

  const NetworkView& view_;
  const RouteChooser& route_;
  const BudgetReporter& reporter_;
  const UplinkMonitor& uplink_;
  std::deque<Batch> waiting_batches_;  // They are candidates, so admission bounds them.
  // By peer. Each halves with a measurement, because a starved peer answers some heartbeats in time.
  std::vector<Duration> peak_round_trips_;
  std::mt19937_64 generator_;
  MonotonicTime next_offer_time_;
  MonotonicTime relay_allowed_time_;
  Metric& direct_batch_count_;
  Metric& relayed_batch_count_;
  Metric& resent_batch_count_;
};

}  // namespace furrow::mempool
