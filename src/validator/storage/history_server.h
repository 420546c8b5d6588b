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

  explicit HistoryServer(const History& history) : history_{history} {}

  [[nodiscard]] HistoryServed serve_request(const ServeHistory& input);

 private:
  enum class ReadScope : std::uint8_t { headers, blocks };

  [[nodiscard]] SyncResponseBody make_response(const GapRequest& request, const ServeHistory& input);
  [[nodiscard]] SyncResponseBody make_response(const HeadersRequest& request, const ServeHistory& input);
  [[nodiscard]] SyncResponseBody make_response(const SummariesRequest& request, const ServeHistory& input);
  [[nodiscard]] SyncResponseBody make_response(const BatchesRequest& request, const ServeHistory& input);
  [[nodiscard]] SyncResponseBody make_response(const ResultsRequest& request, const ServeHistory& input);
  // Snapshots are served from execution's pinned states.
  [[nodiscard]] static SyncResponseBody make_response(const SnapshotPieceRequest&, const ServeHistory&) {
    return UnavailableResponse{};
  }
  [[nodiscard]] std::vector<FollowingResults> read_following_results(HeightRange heights, std::size_t max_bytes);
  // Returns null if the commit is unavailable. The pointer is valid until the next call.
  [[nodiscard]] const StoredCommit* read_commit(Height height, ReadScope scope);

  const History& history_;
  std::uint64_t read_bytes_ = 0;
  std::optional<StoredCommit> cached_commit_;
  // Results that span several responses are read once.
  Height cached_results_height_;
  Bytes cached_results_;
};

}  // namespace furrow::storage
