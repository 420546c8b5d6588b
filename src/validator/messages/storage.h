#pragma once

#include "messages/notifications.h"
#include "messages/snapshot.h"
#include "protocol/results.h"

// Storage handles its input in order. A failed write or fsync stops the validator.
namespace furrow {

// From the mempool: a batch that a block will probably list. Writing it early shortens the fsync before the vote.
// A hint: storage may drop it.
struct StoreBatch {
  Batch batch;
};

// From consensus: write the block and those of its batches that are not yet written. Durable with the next
// PersistSafety. The same block may be sent again.
struct StoreBlock {
  FullBlock full_block;
};

// From consensus. Answered by SafetyPersisted after an fsync; one answer may cover several of these.
struct PersistSafety {
  std::uint64_t sequence = 0;
  SafetyRecord record;
};

// From consensus.
struct StoreEquivocation {
  Equivocation equivocation;
};

struct ExecutedBlock {
  CommittedBlock committed;
  SharedResults results;
};

// From execution, in order: newly committed blocks, the last of which `certificate` commits. Storage writes what it
// lacks (nothing but results during a replay of its own log), and forwards it to the gateway once it would survive a
// power loss.
struct StoreCommit {
  std::vector<ExecutedBlock> blocks;
  std::shared_ptr<const QuorumCertificate> certificate;

  [[nodiscard]] const ExecutionHeader& get_header() const { return blocks.back().committed.header; }
};

// From execution: the committed state was replaced by a snapshot. At start it is sent for height 0, without a
// certificate. Storage forwards it to the gateway.
struct StoreRestoredState {
  std::shared_ptr<const QuorumCertificate> certificate;
  ExecutionHeader header;
};

// From execution, to storage and the gateway: it has dropped its committed state to make room for the verified snapshot
// of `restored_height`, whose StoreRestoredState follows. They drop what they hold of that state.
struct StateReleased {
  Height restored_height;
};

// From sync: execution refused the stored snapshot, or it could not be read.
struct DiscardStoredSnapshot {};

// From sync: peers need the blocks above `after_height`, so pruning spares them, as far as the disk allows. It
// replaces the previous one.
struct RetainHistory {
  std::optional<Height> after_height;
};

// From the snapshot writer: the answer to WriteSnapshot. The snapshot of `height` is still pinned. `height` is absent,
// and the snapshot released, if free space ran out first or the state was released.
struct SnapshotFinished {
  std::optional<Height> height;
  bool accepts_delta = false;  // Whether the next WriteSnapshot may have a base_height.
};

// From the snapshot writer: the answer to PrepareSpareSegment. It is not ready if free space is short.
struct SpareSegmentPrepared {
  bool is_ready = false;
};

// From sync: verified epochs. Answered by EpochStarted if one is new. A StoreCommit of a closing block has that
// effect too.
struct StoreEpochs {
  SharedEpochs epochs;
};

using StorageInput = std::variant<StoreBatch, StoreBlock, PersistSafety, StoreEquivocation, StoreCommit,
                                  StoreRestoredState, DiscardStoredSnapshot, RetainHistory, SnapshotPinned,
                                  SnapshotFinished, SpareSegmentPrepared, StoreEpochs, StateReleased>;

// From sync: answer a peer's request for history. Answered by HistoryServed.
struct ServeHistory {
  SyncRequestBody request;
  std::uint64_t max_bytes = 0;
  Height executed_height;
};

// The component that gets the answer.
enum class HistoryClient : std::uint8_t { sync, replayer };

// From `client`: read at least one stored commit above `after_height`, and more up to `max_bytes`. Answered by
// StoredBlocksRead.
struct ReadStoredBlocks {
  Height after_height;
  std::uint64_t max_bytes = 0;
  HistoryClient client = HistoryClient::sync;
};

// From sync: read a chunk of the snapshot that StorageOpened announced, which is possible until its last chunk has been
// read. Answered by StoredSnapshotChunkRead.
struct ReadStoredSnapshotChunk {
  std::uint32_t index = 0;
};

// From sync. Answered by MissingHistoryFound.
struct FindMissingHistory {
  ExecutionHeader committed_header;
  Height last_height = committed_header.height;  // Higher gaps are ignored.
};

// From execution, or the replayer: it cannot reproduce the certified `header` without the block's results. Answered by
// CertifiedResultsFound, unless the history lacks them and sync is to download them.
struct FindCertifiedResults {
  ExecutionHeader header;
  HistoryClient client = HistoryClient::sync;
};

// Input of the history reader, which reads the log and snapshots for sync without delaying the log writer.
using HistoryReaderInput =
    std::variant<ServeHistory, ReadStoredBlocks, ReadStoredSnapshotChunk, FindMissingHistory, FindCertifiedResults>;

// From the log writer, one at a time. Answered by SnapshotFinished; until then, both snapshots stay pinned.
struct WriteSnapshot {
  SnapshotPinned pinned;
  // That of the last SnapshotFinished, if only the changes since then need to be written.
  std::optional<Height> base_height;
};

// From the log writer, one at a time: write a file of zeros for the log to overwrite. Answered by SpareSegmentPrepared.
struct PrepareSpareSegment {
  std::uint64_t size_bytes = 0;
  std::uint64_t bytes_per_s = 0;
};

// From the log writer: nothing more is appended to this segment, so its index can be written.
struct SealSegment {
  std::uint64_t segment_number = 0;
};

// From the log writer: remove the segments that exceed the retention limits, and compact the others.
struct PruneHistory {
  Height max_height;  // A restart needs the blocks above it.
  UnixTimeMs committed_time_ms = 0;
  // Later commits may refer to batches in this log segment and those after it.
  std::uint64_t first_live_segment = 0;
  std::optional<Height> retained_height;  // See RetainHistory.
};

// From `client`: verified blocks below the committed height, the last of which `certificate` commits. Answered by
// BackfillStored.
struct StoreBackfill {
  std::vector<ExecutedBlock> blocks;
  std::shared_ptr<const QuorumCertificate> certificate;
  HistoryClient client = HistoryClient::sync;
};

// From sync: the missing heights up to `height` count as pruned, because peers with no lower limits have pruned them.
struct MarkPrunedHistory {
  Height height;
};

// Input of the snapshot writer, which does all the writing that no vote or commit waits for.
using SnapshotWriterInput = std::variant<WriteSnapshot, SnapshotChunkRead, PrepareSpareSegment, SealSegment,
                                         PruneHistory, StoreBackfill, MarkPrunedHistory, StateReleased>;

}  // namespace furrow
