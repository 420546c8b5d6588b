#pragma once

#include <map>

#include "common/deadline.h"
#include "messages/component.h"
#include "sync/pin_schedule.h"

namespace furrow::sync {

// Decides which committed states are pinned for peers to download, and offers them. A pin retains the old versions of
// the pages that change afterwards, so its cost grows with its age up to one copy of the state.
class SnapshotServer {
 public:
  // Of the pins that are older than kMinPinLifetime: one for each of the longer classes. The shortest period limits the
  // number of the younger ones.
  static constexpr std::size_t kMaxOldPins = 2;
  static constexpr Duration kMaxPinLifetime = std::chrono::minutes{30};

  explicit SnapshotServer(const ComponentContext& context);

  void handle_query(PeerIndex peer, SnapshotQuery query, MonotonicTime now);
  void renew_pin(PeerIndex peer, Height height, MonotonicTime now);
  void note_commit(const ExecutionHeader& header, MonotonicTime now);
  void add_pin(SnapshotPinned pinned, MonotonicTime now);
  void remove_peer(PeerIndex peer) { queries_.erase(peer); }
  // Returns null unless `height` is pinned. The pointer is valid until the next advance().
  [[nodiscard]] const SnapshotPinned* find_pin(Height height) const;
  void advance(NextDeadline& deadline);
  // Returns the height above which the requesters of snapshots need the blocks.
  [[nodiscard]] std::optional<Height> poll_retained_height(NextDeadline& deadline);

 private:
  struct Query {
    PinClass pin_class{};
    UnixTimeMs min_time_ms = 0;  // 0 once the current state must do.
    MonotonicTime timeout_time;
  };
  struct Pin {
    SnapshotPinned content;
    MonotonicTime creation_time;
    MonotonicTime expiry_time;
  };

  void request_pin(NextDeadline& deadline);
  void release_pins(NextDeadline& deadline);
  [[nodiscard]] bool is_reserved(Height height) const;

  const Chain& chain_;
  Outbox& outbox_;
  Metric& pin_count_;
  ExecutionHeader committed_header_;
  MonotonicTime commit_time_;
  std::map<PeerIndex, Query> queries_;
  std::optional<UnixTimeMs> requested_time_ms_;  // Of the unanswered PinSnapshot.
  std::map<Height, Pin> pins_;
  std::map<PinClass, Height> reserved_heights_;
  // A requester needs the blocks above a snapshot next. They are kept for as long again as the snapshot was pinned.
  std::map<Height, MonotonicTime> retention_end_times_;
};

}  // namespace furrow::sync
