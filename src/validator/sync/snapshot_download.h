#pragma once

#include <deque>

#include "sync/snapshot_sources.h"

namespace furrow::sync {

// The number of snapshot chunks that may be requested or waiting for execution.
[[nodiscard]] inline std::size_t get_chunk_window(const Options& options) {
  // With fewer, even a tiny snapshot takes seconds at a 200 ms round trip.
  constexpr std::size_t kMinChunkCount = 6;
  return std::max<std::size_t>(kMinChunkCount, options.window_bytes / kMaxSnapshotPieceBytes);
}

// One attempt to download a snapshot. Execution verifies the manifest against the certified state hash and each chunk
// against the manifest, and keeps the chunks of an earlier attempt that have not changed.
class SnapshotDownload {
 public:
  // The attempt fails after this long without a valid piece.
  static constexpr Duration kStallTimeout = std::chrono::seconds{60};
  // Sources that may all be faulty must average this rate from the grace period on, if there is an alternative. The
  // node's own link may be the limit, so each failure of the same sources divides the rate by kRateDivisor and adds one
  // grace period.
  static constexpr double kMinBytesPerSecond = 4.0 * kMebibyte;
  static constexpr double kRateDivisor = 4;
  static constexpr Duration kRateGracePeriod = std::chrono::seconds{3};

  // Offers at or below `after_height` are ignored. `history` outlives this object.
  SnapshotDownload(const DownloadContext& context, SnapshotAttemptHistory& history, Height after_height,
                   MonotonicTime now)
      : context_{context}, sources_{context, history, after_height, now} {}

  [[nodiscard]] SnapshotSources& get_sources() { return sources_; }
  [[nodiscard]] ResponseQuality handle_response(AnsweredRequest answered);
  void handle_check(const SnapshotManifestChecked& check, MonotonicTime now);
  void handle_check(const SnapshotChunkChecked& check, MonotonicTime now);
  // Returns whether `committed_height` has reached the snapshot, or why the attempt has failed.
  [[nodiscard]] Result<bool> advance(Height committed_height, Height target_height, NextDeadline& deadline);

  [[nodiscard]] bool is_waiting_for_offers() const { return !height_; }
  [[nodiscard]] std::uint64_t get_verified_bytes() const { return verified_bytes_; }
  // Whether execution has been sent every chunk, so that the restore may complete whatever sync does.
  [[nodiscard]] bool is_delivered() const;
  // From 0 to 1.
  [[nodiscard]] double get_verified_fraction() const;
  [[nodiscard]] MonotonicTime get_start_time() const { return start_time_; }
  [[nodiscard]] std::string describe_progress() const;

 private:
  struct Piece {
    std::optional<SyncRequestId> request_id;
    // Set while execution checks the piece.
    std::optional<PeerIndex> source;
    std::size_t size_bytes = 0;
  };
  // The manifest has no index.
  using PieceIndex = std::optional<std::uint32_t>;

  [[nodiscard]] std::size_t count_verified_chunks() const {
    return *chunk_count_ - unrequested_indexes_.size() - pieces_.size();
  }
  void request_pieces(NextDeadline& deadline);
  [[nodiscard]] Result<void> check_progress(NextDeadline& deadline);
  // Returns whether the check was of a piece of this download and passed.
  bool finish_check(Height height, PieceIndex index, bool is_valid, MonotonicTime now);

  DownloadContext context_;
  SnapshotSources sources_;
  std::optional<Height> height_;
  std::optional<std::uint32_t> chunk_count_;
  std::deque<std::uint32_t> unrequested_indexes_;
  std::map<PieceIndex, Piece> pieces_;
  MonotonicTime start_time_;
  MonotonicTime progress_time_;
  std::uint64_t verified_bytes_ = 0;
  // Since when the minimum rate applies, and verified_bytes_ at that time.
  std::optional<MonotonicTime> rate_start_time_;
  std::uint64_t rate_start_bytes_ = 0;
};

}  // namespace furrow::sync
