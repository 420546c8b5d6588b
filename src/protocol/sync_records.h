#pragma once

#include "protocol/block.h"
#include "protocol/bounded_vector.h"
#include "protocol/height_ranges.h"
#include "protocol/proof.h"

// The records that catching-up validators exchange with their peers. docs/sync.md states the rules.
namespace furrow {

// A committed block with what is needed to execute it again without checking signatures.
struct CommittedBlock {
  FullBlock full_block;
  ExecutionHeader header;
  std::vector<std::uint32_t> invalid_signature_indexes;
  FURROW_RECORD(CommittedBlock, full_block, header, invalid_signature_indexes)
};

inline constexpr std::size_t kMaxSyncResponseBytes = 2 * kMebibyte;
inline constexpr std::size_t kMaxHeadersPerResponse = 16384;
inline constexpr std::size_t kMaxSpansPerRequest = 1024;
inline constexpr std::size_t kMaxFollowingResults = 512;
inline constexpr std::size_t kMaxHistoryRanges = 1024;

// Asks for a CommitAnnouncement: one, or for a follower one for every commit until the link closes.
struct CommitQuery {
  bool is_subscription = false;
  FURROW_RECORD(CommitQuery, is_subscription)
};

// The sender's highest stored certificate that commits a block.
struct CommitAnnouncement {
  std::optional<QuorumCertificate> certificate;
  FURROW_RECORD(CommitAnnouncement, certificate)
};

// How often servers pin a state of this class, and so how long a requester may have to wait and can rely on the pin.
BOOST_DEFINE_ENUM_CLASS(PinClass, seconds, minute, ten_minutes)

// Asks the peer to keep the state of its next commit of `pin_class` for download. Answered by SnapshotOffer.
struct SnapshotQuery {
  PinClass pin_class{};
  FURROW_RECORD(SnapshotQuery, pin_class)
};

// The sender is still downloading the snapshot of `height`, from this peer or others.
struct SnapshotRenewal {
  Height height;
  FURROW_RECORD(SnapshotRenewal, height)
};

// The answer to a SnapshotRenewal for a snapshot that the sender no longer has.
struct SnapshotWithdrawal {
  Height height;
  FURROW_RECORD(SnapshotWithdrawal, height)
};

// The sender serves the snapshot of the block that `certificate` commits.
struct SnapshotOffer {
  QuorumCertificate certificate;
  FURROW_RECORD(SnapshotOffer, certificate)
};

// A node's retention settings. Zero means no limit.
struct RetentionLimits {
  std::uint64_t age_s = 0;
  std::uint64_t size_bytes = 0;
  FURROW_RECORD(RetentionLimits, age_s, size_bytes)

  // Whether a node with these limits can keep heights that a node with `other` prunes.
  [[nodiscard]] bool is_longer_than(const RetentionLimits& other) const {
    const auto is_at_least = [](std::uint64_t limit, std::uint64_t other_limit) {
      return limit == 0 || (other_limit != 0 && limit >= other_limit);
    };
    return !is_at_least(other.age_s, age_s) || !is_at_least(other.size_bytes, size_bytes);
  }
};

// Asks how much log lies between `after_height` and the peer's executed height.
struct GapRequest {
  Height after_height;
  FURROW_RECORD(GapRequest, after_height)
};

struct GapResponse {
  // The value of `gap_bytes` if the peer lacks some of those blocks.
  static constexpr std::uint64_t kUnavailableBytes = std::numeric_limits<std::uint64_t>::max();

  std::uint64_t gap_bytes = 0;
  RetentionLimits retention;
  Height executed_height;
  std::uint64_t snapshot_bytes = 0;  // The size of the peer's snapshot file, or 0 if it has none.
  FURROW_RECORD(GapResponse, gap_bytes, retention, executed_height, snapshot_bytes)
};

// Asks which of the heights in `gaps` the peer can serve.
struct HistoryRequest {
  BoundedVector<HeightRange, kMaxHistoryRanges> gaps;
  bool needs_results = true;
  FURROW_RECORD(HistoryRequest, gaps, needs_results)
};

struct HistoryResponse {
  BoundedVector<HeightRange, kMaxHistoryRanges> ranges;
  RetentionLimits retention;
  bool is_final = false;  // False while the peer may still execute or download more of the requested heights.
  // The lowest limits that would keep all heights from the first of `ranges` on. Zero if the peer has no limit.
  RetentionLimits required_retention;
  Height pruned_height;  // The last height that the peer lacks because of `retention`.
  FURROW_RECORD(HistoryResponse, ranges, retention, is_final, required_retention, pruned_height)
};

// Asks for the headers of the first blocks in `heights`. The response may extend past them to reach a certificate.
struct HeadersRequest {
  HeightRange heights;
  // Unless it is 0, the requester has the headers from this height to a certificate, and needs those before them.
  Height proven_height;
  FURROW_RECORD(HeadersRequest, heights, proven_height)
};

// Each proof covers the blocks that follow those of the proof before it. A commit of kMaxHeadersPerResponse or more
// blocks is sent from its end: a proof of that many, and then `preceding_headers` until a response has fewer.
struct HeadersResponse {
  BoundedVector<FinalityProof, kMaxHeadersPerResponse> proofs;
  BoundedVector<ExecutionHeader, kMaxHeadersPerResponse> preceding_headers;  // They end with that of `proven_height`.
  FURROW_RECORD(HeadersResponse, proofs, preceding_headers)
};

// A committed block without its batches.
struct BlockSummary {
  Block block;
  std::vector<std::uint32_t> invalid_signature_indexes;
  FURROW_RECORD(BlockSummary, block, invalid_signature_indexes)
};

// Asks for the summaries of the first blocks in `heights`.
struct SummariesRequest {
  HeightRange heights;
  FURROW_RECORD(SummariesRequest, heights)
};

struct SummariesResponse {
  std::vector<BlockSummary> summaries;  // Each index is sent as its difference from the previous one, so any list fits.
  FURROW_RECORD(SummariesResponse, summaries)
};

// Consecutive batches of the block at `height`.
struct BatchSpan {
  Height height;
  std::uint32_t first_index = 0;
  std::uint32_t count = 0;
  FURROW_RECORD(BatchSpan, height, first_index, count)
};

// The batches must not exceed kMaxSyncResponseBytes. The response holds those of the first spans, in order.
struct BatchesRequest {
  BoundedVector<BatchSpan, kMaxSpansPerRequest> spans;
  FURROW_RECORD(BatchesRequest, spans)
};

struct BatchesResponse {
  std::vector<Batch> batches;
  FURROW_RECORD(BatchesResponse, batches)
};

// Asks for the encoding of a batch that exceeds kMaxSyncResponseBytes: that many bytes from `offset`, or all that
// remain.
struct BatchSliceRequest {
  Height height;
  std::uint32_t index = 0;
  std::uint32_t offset = 0;
  FURROW_RECORD(BatchSliceRequest, height, index, offset)
};

struct BatchSliceResponse {
  Bytes bytes;
  FURROW_RECORD(BatchSliceResponse, bytes)
};

// Asks for a block's ResultPages::bytes from `offset`: up to the last page end within `size` bytes, or `size` bytes if
// no page ends there. After the last page, what is left of `size` is filled with the whole, non-empty results of the
// next blocks up to `last_height`.
struct ResultsRequest {
  Height height;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  Height last_height;
  FURROW_RECORD(ResultsRequest, height, offset, size, last_height)
};

struct FollowingResults {
  Height height;
  ResultPages pages;
  FURROW_RECORD(FollowingResults, height, pages)
};

struct ResultsResponse {
  Bytes bytes;
  BoundedVector<FollowingResults, kMaxFollowingResults> following;
  // Of the pages that end in `bytes`, with their Merkle path.
  std::vector<std::uint32_t> page_end_offsets;
  std::vector<Hash> path;
  FURROW_RECORD(ResultsResponse, bytes, following, page_end_offsets, path)
};

// Asks for a chunk of an offered snapshot, or without `chunk_index` for its manifest.
struct SnapshotPieceRequest {
  Height height;
  std::optional<std::uint32_t> chunk_index;
  FURROW_RECORD(SnapshotPieceRequest, height, chunk_index)
};

struct SnapshotPieceResponse {
  Bytes bytes;
  FURROW_RECORD(SnapshotPieceResponse, bytes)
};

// The peer lacks the data or has too many of the sender's requests queued.
struct UnavailableResponse {
  FURROW_RECORD(UnavailableResponse)
};

using SyncRequestBody = std::variant<GapRequest, HeadersRequest, SummariesRequest, BatchesRequest, ResultsRequest,
                                     SnapshotPieceRequest, HistoryRequest, BatchSliceRequest>;
using SyncResponseBody =
    std::variant<UnavailableResponse, GapResponse, HeadersResponse, SummariesResponse, BatchesResponse, ResultsResponse,
                 SnapshotPieceResponse, HistoryResponse, BatchSliceResponse>;

struct SyncRequest {
  std::uint64_t request_id = 0;
  SyncRequestBody body;
  FURROW_RECORD(SyncRequest, request_id, body)
};

struct SyncResponse {
  std::uint64_t request_id = 0;
  SyncResponseBody body;
  FURROW_RECORD(SyncResponse, request_id, body)
};

// Asks for an EpochReport with the proofs that end `first_epoch` and the later epochs.
struct EpochQuery {
  EpochNumber first_epoch = 0;
  FURROW_RECORD(EpochQuery, first_epoch)
};

// After epoch 0, it is also sent on each new link and at each epoch's start, before any certificate of that epoch.
struct EpochReport {
  static constexpr std::size_t kTargetBytes = 256 * kKibibyte;
  EpochNumber latest_epoch = 0;
  EpochNumber first_epoch = 0;  // The one that the first of `proofs` ends.
  BoundedVector<EpochProof, 1024> proofs;
  FURROW_RECORD(EpochReport, latest_epoch, first_epoch, proofs)
};

using SyncPeerMessage = std::variant<CommitQuery, CommitAnnouncement, SnapshotQuery, SnapshotOffer, SyncRequest,
                                     SyncResponse, SnapshotRenewal, SnapshotWithdrawal, EpochQuery, EpochReport>;

}  // namespace furrow
