#pragma once

#include "messages/execution.h"

namespace furrow {

// A block's charge against sync's window. The fixed part bounds the number of empty blocks.
[[nodiscard]] inline std::uint64_t estimate_window_bytes(const BlockContent& block) {
  return block.get_payload_bytes() + 16 * kKibibyte;
}

// From consensus, whenever it learns of a higher committed block: a verified certificate with a committed_header.
// Usually BlockCommitted follows within a block interval; if it does not, sync downloads the blocks.
struct CommitCertified {
  std::shared_ptr<const QuorumCertificate> certificate;
};

// From consensus: execution has the blocks up to `height` and the certificate that commits them, so a download would
// not help.
struct CommitSubmitted {
  Height height;
};

// From execution. `chunk_count` is absent if the manifest does not match the certified state hash.
struct SnapshotManifestChecked {
  Height height;
  std::optional<std::uint32_t> chunk_count;
  std::vector<std::uint32_t> reused_indexes;  // Ascending: the chunks that execution already has.
};

// From execution.
struct SnapshotChunkChecked {
  Height height;
  std::uint32_t index = 0;
  bool is_valid = false;
};

// From storage, once at start. Sync requests and serves nothing before it.
struct StorageOpened {
  // The highest stored certificate that commits a block, or null.
  std::shared_ptr<const QuorumCertificate> certificate;
  std::optional<BeginSnapshotRestore> snapshot;
  // The stored commits above the snapshot whose results were lost. A replay recomputes them.
  std::vector<HeightRange> missing_results;
  RetentionLimits retention;
  std::uint64_t history_bytes = 0;  // Of all segments.
};

// From storage, for each StoreCommit, StoreRestoredState and CommitWithheld that it sends to the gateway.
struct CommitStored {
  std::shared_ptr<const QuorumCertificate> certificate;
  ExecutionHeader header;
  Height restored_height;  // Of the last StoreRestoredState from execution. The history may have a gap below it.
  bool is_withheld = false;
};

// From the history reader. `read_bytes` is the cost to charge against the serving rate.
struct HistoryServed {
  SyncResponseBody response;
  std::uint64_t read_bytes = 0;
};

// From the history reader. `commits` is empty if the block after `after_height` is missing or damaged.
struct StoredBlocksRead {
  Height after_height;
  std::vector<ApplyCommittedBlocks> commits;
};

// From the history reader. `chunk` is absent if the snapshot is damaged.
struct StoredSnapshotChunkRead {
  std::uint32_t index = 0;
  std::optional<Bytes> chunk;
};

// From the history reader: the ranges that the retention settings cover and the history lacks.
struct MissingHistoryFound {
  std::vector<HeightRange> gaps;        // Ascending: the highest kMaxHistoryRanges.
  std::vector<HeightRange> block_gaps;  // The part of `gaps` that lacks the blocks too.
  bool is_disk_short = false;           // There is too little free space to download them.
  bool is_reserve_exhausted = false;    // As in DiskStatus.
  Height pruned_height;  // A gap up to it is no loss, because the node has pruned it and still has a retention limit.
  Height replayable_height;  // The history has every block up to it.
};

// From the snapshot writer.
struct BackfillStored {};

// From the history reader: the history lacks the results of a FindCertifiedResults.
struct DownloadCertifiedResults {
  ExecutionHeader header;
};

using SyncInput =
    std::variant<FromPeer<SyncPeerMessage>, LinkChanged, CommitCertified, CommitSubmitted, BlockCommitted,
                 SnapshotManifestChecked, SnapshotChunkChecked, StorageOpened, CommitStored, HistoryServed,
                 StoredBlocksRead, StoredSnapshotChunkRead, MissingHistoryFound, BackfillStored, SnapshotPinned,
                 SnapshotChunkRead, EpochStarted, DownloadCertifiedResults>;

// From sync, repeatedly while `heights` is not empty: no peer serves their results, and the history has every block up
// to the last of them. It replaces the previous one.
struct RecomputeResults {
  std::vector<HeightRange> heights;
};

// Input of the replayer, the worker of execution that recomputes lost results in a state of its own.
using ReplayerInput = std::variant<RecomputeResults, StoredBlocksRead, BackfillStored, CertifiedResultsFound>;

}  // namespace furrow
