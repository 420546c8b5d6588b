#pragma once

#include <deque>
#include <set>

#include "common/deadline.h"
#include "messages/component.h"

namespace furrow::sync {

// Compares the committed height with the highest certified one, and decides when to download and when to report
// `is_syncing`. Consensus closes short lags by itself, so both wait until a lag has lasted.
class LagTracker {
 public:
  LagTracker(const Chain& chain, PeerIndex self);

  // `header` is certified as committed.
  void add_target(const ExecutionHeader& header, MonotonicTime now);
  // Call it after add_target() for the stored certificate, and then for each peer's CommitAnnouncement. The validator
  // counts as syncing until it has reached what its disk and a quorum reported.
  void add_startup_report(PeerIndex source);
  void note_submitted_height(Height height) { submitted_height_ = std::max(submitted_height_, height); }
  void update_state(const ExecutionHeader& committed_header, Duration round_trip, NextDeadline& deadline);

  [[nodiscard]] Height get_target_height() const { return target_.height; }
  [[nodiscard]] bool is_syncing() const { return is_syncing_; }
  [[nodiscard]] bool needs_blocks() const { return needs_blocks_; }

 private:
  struct UnreachedTarget {
    Height height;
    MonotonicTime arrival_time;
  };
  // A target that arrives within the resolution, or beyond the count, is merged into the last entry.
  static constexpr Duration kTargetResolution = std::chrono::milliseconds{25};
  static constexpr std::size_t kMaxUnreachedTargets = 256;

  // Execution may have refused blocks that consensus submitted, so they too are downloaded after this many grace
  // periods.
  static constexpr int kSubmittedGraceFactor = 4;

  // A follower needs three round trips for a block, and each may wait for an earlier request.
  static constexpr int kFollowerRoundTripCount = 6;
  // Consensus cannot close a lag of this many blocks within the grace period.
  static constexpr std::uint64_t kMaxGraceHeightCount = 512;

  // A lag of this duration starts a download.
  Duration grace_period_;
  // A lag of this duration, or of this much block time and as many heights, counts as syncing.
  Duration syncing_lag_;
  std::uint64_t syncing_height_count_;
  PeerIndex self_;
  bool is_follower_;
  std::size_t required_report_count_;

  ExecutionHeader target_;
  std::deque<UnreachedTarget> unreached_targets_;
  std::set<PeerIndex> startup_reporters_;
  Height startup_height_;
  Height submitted_height_;
  bool is_syncing_ = true;
  bool needs_blocks_ = false;
};

}  // namespace furrow::sync
