#pragma once

#include "sync/download_context.h"

namespace furrow::sync {

// How long a peer waits for the commit that a SnapshotQuery names before it offers its current state.
[[nodiscard]] inline Duration get_offer_timeout(const Chain& chain) {
  return std::chrono::milliseconds{500} + 4 * chain.get_block_interval();
}

// The number of snapshot chunks that may be requested or waiting for execution.
[[nodiscard]] inline std::size_t get_chunk_window(const Options& options) {
  // With fewer, even a tiny snapshot takes seconds at a 200 ms round trip.
  constexpr std::size_t kMinChunkCount = 6;
  return std::max<std::size_t>(kMinChunkCount, options.window_bytes / kMaxSnapshotPieceBytes);
}

// One attempt to download a snapshot. The peers are asked to keep the state of the same future commit; execution
// verifies the manifest against the certified state hash and each chunk against the manifest.
class SnapshotDownload {
 public:
  // The attempt fails after this long without a valid piece, or when no peer that offered the snapshot is connected.
  static constexpr Duration kStallTimeout = std::chrono::seconds{5};

  // `missing_heights.last` is the highest known commit. Offers at or below `missing_heights.after` are ignored.
  SnapshotDownload(const DownloadContext& context, HeightRange missing_heights, MonotonicTime now);

  // The peer's link went down. It may have restarted and lost the state that it offered.
  void remove_peer(PeerIndex peer);
  void handle_offer(PeerIndex peer, SnapshotOffer offer, MonotonicTime now);
  [[nodiscard]] ResponseQuality handle_response(AnsweredRequest answered);
  void handle_check(const SnapshotManifestChecked& check, MonotonicTime now);
  void handle_check(const SnapshotChunkChecked& check, MonotonicTime now);
  // Returns false once the attempt has failed or `committed_height` has reached the snapshot.
  [[nodiscard]] bool advance(Height committed_height, NextDeadline& deadline);

  [[nodiscard]] std::string describe_progress() const;

 private:
  struct Offer {
    std::shared_ptr<const QuorumCertificate> certificate;
    std::vector<PeerIndex> peers;
  };
  struct Piece {
    std::optional<SyncRequestId> request_id;
    // Set while execution checks the piece.
    std::optional<PeerIndex> source;
  };
  // The manifest has no index.
  using PieceIndex = std::optional<std::uint32_t>;

  void query_new_peers();
  void select_offer(bool has_timed_out);
  void request_pieces(NextDeadline& deadline);
  // Returns whether the check was of a piece of this download and passed.
  bool finish_check(Height height, PieceIndex index, bool is_valid, MonotonicTime now);

  DownloadContext context_;
  Height after_height_;
  MonotonicTime selection_time_;
  MonotonicTime progress_time_;
  Height queried_height_;
  std::vector<bool> is_queried_;
  std::vector<bool> has_offered_;
  std::map<Height, Offer> offers_;
  std::optional<Height> height_;
  std::map<PieceIndex, Piece> pieces_;
  std::optional<std::uint32_t> chunk_count_;
  std::uint32_t next_chunk_index_ = 0;
};

}  // namespace furrow::sync
