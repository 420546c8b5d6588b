#pragma once

#include "messages/component.h"
#include "storage/history.h"

namespace furrow::storage {

// Answers peers' untrusted requests from the stored history, with bounded work per request.
class HistoryServer {
 public:
  // A headers response ends a proof at the first certificate after this many blocks or payload bytes. Fewer
  // certificates cost the requester fewer signature checks, but longer proofs and more memory.
  static constexpr std::size_t kProofTargetBlocks = 16;
  static constexpr std::size_t kProofTargetBytes = 4 * kMebibyte;
  // No further commit is read for a request once it has read this much.
  static constexpr std::uint64_t kMaxReadBytes = 4 * kMebibyte;

  HistoryServer(const History& history, RetentionLimits retention) : history_{history}, retention_{retention} {}

  [[nodiscard]] HistoryServed serve_request(const ServeHistory& input);

 private:
  // As many as one peer downloads in slices at a time.
  static constexpr std::size_t kMaxCachedResults = 2;

  enum class ReadScope : std::uint8_t { headers, blocks };

  [[nodiscard]] SyncResponseBody make_response(const GapRequest& request, const ServeHistory& input);
  [[nodiscard]] SyncResponseBody make_response(const HeadersRequest& request, const ServeHistory& input);
  [[nodiscard]] SyncResponseBody make_response(const SummariesRequest& request, const ServeHistory& input);
  [[nodiscard]] SyncResponseBody make_response(const BatchesRequest& request, const ServeHistory& input);
  [[nodiscard]] SyncResponseBody make_response(const HistoryRequest& request, const ServeHistory& input);
  [[nodiscard]] SyncResponseBody make_response(const BatchSliceRequest& request, const ServeHistory& input);
  [[nodiscard]] SyncResponseBody make_response(const ResultsRequest& request, const ServeHistory& input);
  // Snapshots are served from execution's pinned states.
  [[nodiscard]] static SyncResponseBody make_response(const SnapshotPieceRequest&, const ServeHistory&) {
    return UnavailableResponse{};
  }
  [[nodiscard]] std::vector<FollowingResults> read_following_results(HeightRange heights, std::size_t max_bytes);
  [[nodiscard]] std::uint64_t measure_snapshot_bytes() const;
  // Fails if the batches exceed `max_bytes`.
  [[nodiscard]] std::optional<std::vector<Batch>> read_batches(BatchSpan span, std::uint64_t max_bytes);
  // Removes them from the cache. Returns null if they are unavailable.
  [[nodiscard]] SharedResults read_results(Height height);
  // Returns null if the commit is unavailable. The pointer is valid until the next call.
  [[nodiscard]] const StoredCommit* read_commit(Height height, ReadScope scope);

  const History& history_;
  RetentionLimits retention_;
  std::uint64_t read_bytes_ = 0;
  std::optional<StoredCommit> cached_commit_;
  // Results that span several responses are read once.
  boost::circular_buffer<std::pair<Height, SharedResults>> cached_results_{kMaxCachedResults};
};

}  // namespace furrow::storage
