#pragma once

#include <map>

#include "common/deadline.h"
#include "messages/component.h"

namespace furrow::sync {

// Serves snapshots from committed states that it pins in memory. A pin retains the old versions of the pages that
// change afterwards, so pins are few and short-lived.
class SnapshotServer {
 public:
  static constexpr std::size_t kMaxPins = 2;
  static constexpr Duration kPinIdleTimeout = std::chrono::seconds{5};
  static constexpr Duration kMaxPinLifetime = std::chrono::seconds{120};

  explicit SnapshotServer(const ComponentContext& context);

  void handle_query(PeerIndex peer, SnapshotQuery query, MonotonicTime now);
  void handle_commit(CommitStored commit, MonotonicTime now);
  void remove_peer(PeerIndex peer) { queries_.erase(peer); }
  [[nodiscard]] SyncResponseBody read_piece(const SnapshotPieceRequest& request, MonotonicTime now);
  void advance(NextDeadline& deadline);

 private:
  struct Query {
    Height min_height;
    MonotonicTime timeout_time;
  };
  struct Pin {
    std::shared_ptr<const QuorumCertificate> certificate;
    std::shared_ptr<const Snapshot> snapshot;
    MonotonicTime creation_time;
    MonotonicTime last_use_time;
  };

  void answer_queries(NextDeadline& deadline);
  void send_offer(PeerIndex peer, Height min_height, MonotonicTime now);

  Outbox& outbox_;
  Duration offer_timeout_;
  Metric& pin_count_;
  CommitStored latest_commit_;
  MonotonicTime latest_commit_time_;
  std::map<PeerIndex, Query> queries_;
  std::map<Height, Pin> pins_;
};

}  // namespace furrow::sync
