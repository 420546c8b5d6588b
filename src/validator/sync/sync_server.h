#pragma once

#include <map>

#include "common/token_bucket.h"
#include "sync/history_holders.h"
#include "sync/history_leases.h"
#include "sync/options.h"
#include "sync/serving_queue.h"
#include "sync/snapshot_server.h"

namespace furrow::sync {

// Answers peers, one message at a time, within Options::serve_bytes_per_s.
class SyncServer {
 public:
  // The least that a message is charged, which limits the rate of small ones.
  static constexpr std::uint64_t kMinRequestCostBytes = 4 * kKibibyte;
  // For a subscriber that downloads a snapshot. A certificate for every commit could take much of a slow link.
  static constexpr Duration kThrottledAnnouncementInterval = std::chrono::milliseconds{250};

  SyncServer(const ComponentContext& context, const Options& options);

  void open_storage(std::shared_ptr<const QuorumCertificate> certificate);
  void handle_commit(const CommitStored& commit);
  void handle_message(PeerIndex peer, ServingQueue::Message message);
  void handle_renewal(PeerIndex peer, SnapshotRenewal renewal, MonotonicTime now);
  void set_backfilling(bool is_backfilling) { is_backfilling_ = is_backfilling; }
  void set_pruned_height(Height height) { pruned_height_ = height; }
  void handle_served(HistoryServed served, MonotonicTime now);
  void handle_chunk(SnapshotChunkRead read, MonotonicTime now);
  void remove_peer(PeerIndex peer);
  void advance(NextDeadline& deadline);

  [[nodiscard]] SnapshotServer& get_snapshot_server() { return snapshots_; }
  [[nodiscard]] HistoryHolders& get_history_holders() { return holders_; }

 private:
  struct PendingRead {
    PeerIndex peer = 0;
    std::uint64_t request_id = 0;
  };

  struct Subscriber {
    bool is_announcement_due = false;
    MonotonicTime throttle_end_time = MonotonicTime::min();
    MonotonicTime next_throttled_time = MonotonicTime::min();
  };

  void notify_subscribers(NextDeadline& deadline);
  void serve_message(PeerIndex peer, CommitQuery query, MonotonicTime now);
  void serve_message(PeerIndex peer, SnapshotQuery query, MonotonicTime now);
  void serve_message(PeerIndex peer, SyncRequest request, MonotonicTime now);
  void update_retained_height(NextDeadline& deadline);
  void record_gap(PeerIndex peer, MonotonicTime now);
  void announce_commit(std::span<const PeerIndex> peers);
  // Answers the request of pending_read_.
  void finish_read(SyncResponseBody body, std::uint64_t cost_bytes, MonotonicTime now);
  void charge_peer(PeerIndex peer, std::uint64_t cost_bytes, MonotonicTime now);

  const Chain& chain_;
  Outbox& outbox_;
  std::uint64_t response_bytes_;
  Metric& served_bytes_;
  Metric& refused_requests_;
  TokenBucket pacer_;
  SnapshotServer snapshots_;
  HistoryHolders holders_;
  HistoryLeases leases_;
  std::optional<Height> retained_height_;
  ServingQueue queue_;
  std::optional<PendingRead> pending_read_;

  bool is_storage_open_ = false;
  Height pruned_height_;
  bool is_backfilling_ = true;
  std::shared_ptr<const QuorumCertificate> certificate_;
  Height executed_height_;
  std::map<PeerIndex, Subscriber> subscribers_;
};

}  // namespace furrow::sync
