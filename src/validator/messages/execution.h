#pragma once

#include "messages/execution_jobs.h"
#include "messages/snapshot.h"

// Execution holds the committed state and one chain of shadow states above it. Consensus and sync both drive it, so
// either one's message can be overtaken by a commit from the other.
namespace furrow {

// From the mempool: a batch has arrived, so its signature checks can start. A hint: execution may drop it.
struct PrepareBatch {
  enum class Mode : std::uint8_t {
    check,
    // Peers are checking the signatures. Wait, even if a block lists the batch: one of the other modes follows soon.
    defer,
    // f + 1 validators have found every signature valid.
    trust,
  };
  Batch batch;
  Mode mode = Mode::check;
};

// From consensus, parents first: execute the block in a shadow state over its parent's. Shadow states above the parent
// that belong to another branch are discarded. Answered by BlockExecuted, also if the block already has a shadow state.
// A block that gets no header is answered by BlockRefused. Requests for a block that is still queued share one answer.
struct ExecuteBlock {
  FullBlock full_block;
};

// From consensus: discard the shadow states above this block, or all of them if it is not in the shadow chain.
struct DiscardShadowStates {
  Hash above_block_id;
};

// From consensus: commit the shadow chain up to certificate->data.committed_header, once it has executed. A header
// that differs from the certified one stops the validator. It has no effect if that block has committed or has been
// refused.
struct CommitBlock {
  std::shared_ptr<const QuorumCertificate> certificate;
};

// From sync, in order: consecutive committed blocks, the last of which `certificate` commits. Sync has verified the
// certificate, the header chain, the block ids, the batch digests and the invalid-signature lists. Blocks at or below
// the committed height are skipped; a block that already has a shadow state is promoted. Ignored if the first remaining
// block's parent is not the committed block. BlockCommitted acknowledges each block. Sync's window bounds these
// blocks, so the backlog limit does not apply to them.
struct ApplyCommittedBlocks {
  std::vector<CommittedBlock> blocks;
  std::shared_ptr<const QuorumCertificate> certificate;
};

// From sync: start building a separate state from a snapshot of certificate->data.committed_header, reusing the
// equal chunks of an unfinished one, which is dropped. Answered by SnapshotManifestChecked. When the last chunk has
// been added and the height is still above the committed one, the new state replaces the committed state, and
// BlockCommitted and StoreRestoredState are sent.
struct BeginSnapshotRestore {
  std::shared_ptr<const QuorumCertificate> certificate;
  Bytes manifest;
};

// From sync, in any order. Answered by SnapshotChunkChecked.
struct RestoreSnapshotChunk {
  Height height;
  std::uint32_t index = 0;
  Bytes chunk;
};

// From the history reader or sync: the answer to FindCertifiedResults. `results` matches the header. It is null only in
// an execution that has no peers, if the history lacks it.
struct CertifiedResultsFound {
  Height height;
  SharedResults results;
};

using ExecutionInput = std::variant<PrepareBatch, ExecuteBlock, DiscardShadowStates, CommitBlock, ApplyCommittedBlocks,
                                    BeginSnapshotRestore, RestoreSnapshotChunk, PinSnapshot, BatchCheckFinished,
                                    HashingFinished, CertifiedResultsFound>;

}  // namespace furrow
