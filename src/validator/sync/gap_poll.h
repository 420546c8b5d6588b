#pragma once

#include <set>

#include "sync/catch_up_estimator.h"
#include "sync/download_context.h"

namespace furrow::sync {

// How far a catch-up has come.
struct CatchUpPosition {
  Height applied_height;             // The last block that needs no download.
  std::uint64_t unstored_bytes = 0;  // The window bytes of the blocks up to it that wait for execution or storage.
  // An estimate of the blocks above it that the node's own log holds, if that has the next one.
  std::optional<std::uint64_t> stored_bytes;
  // The node has a state to continue from, so only a snapshot has the cost of a restore.
  bool has_state = false;
  // Nothing commits, so the quorum may need this node.
  bool is_chain_waiting = false;
  // Only blocks that peers lack then call for a snapshot.
  bool prefers_blocks = false;
};

// Asks all peers how much log is missing and how large their snapshot is. The answers cannot be verified, so only their
// median counts, and it decides only whether a snapshot is tried.
class GapPoll {
 public:
  static constexpr SyncRequestId kRequestId = 0;
  static constexpr Duration kPollInterval = std::chrono::seconds{1};
  // If the answers take this long and nothing commits meanwhile, the peers are distant and the chain may need this
  // validator. New TCP connections then carry little data, so a gap whose snapshot is smaller counts as large.
  static constexpr Duration kDistantAnswerTime = std::chrono::milliseconds{100};
  // Below this many heights, a smaller snapshot alone does not make a gap large.
  static constexpr std::uint64_t kMinSnapshotGapHeights = 512;

  // `estimator` outlives this object.
  GapPoll(const DownloadContext& context, const CatchUpEstimator& estimator)
      : context_{context}, estimator_{estimator} {}

  void add_answer(PeerIndex peer, const GapResponse& response);
  void set_retention(RetentionLimits retention) { retention_ = retention; }
  void remove_peer(PeerIndex peer) { block_holders_.erase(peer); }
  // A gap below the size of the snapshot that was just restored is not large. The gap grows during a restore, so one
  // would otherwise lead to the next, which takes the memory of two states.
  void set_snapshot_bytes(std::uint64_t size_bytes) { snapshot_bytes_ = size_bytes; }
  void note_target_height(Height height) { target_height_ = height; }
  void clear_answers() { answers_.clear(); }

  // Polls periodically, and returns whether the answers call for a snapshot, or nothing while there are too few.
  [[nodiscard]] std::optional<bool> is_gap_large(CatchUpPosition position, NextDeadline& deadline);
  [[nodiscard]] std::size_t count_large_answers() const;
  // Whether more peers than can be faulty last answered that they hold the missing blocks.
  [[nodiscard]] bool are_blocks_available() const;
  // Forgets everything about the catch-up that has ended.
  void reset();

 private:
  [[nodiscard]] bool is_answer_large(const GapResponse& answer) const;
  [[nodiscard]] bool is_median_large() const;
  [[nodiscard]] bool is_validator() const { return context_.component.chain.is_validator(context_.component.self); }

  DownloadContext context_;
  const CatchUpEstimator& estimator_;
  RetentionLimits retention_;
  std::map<PeerIndex, GapResponse> answers_;
  CatchUpPosition position_;
  Height target_height_;
  Height poll_target_height_;
  bool is_poll_within_log_ = false;  // The node's own log had the first block that the last poll asked about.
  std::optional<MonotonicTime> undecided_poll_time_;
  bool is_urgent_ = false;
  // Kept from poll to poll, because on a slow link the answers queue behind the blocks.
  std::set<PeerIndex> block_holders_;
  std::uint64_t snapshot_bytes_ = 0;
  MonotonicTime next_poll_time_ = MonotonicTime::min();
};

}  // namespace furrow::sync
