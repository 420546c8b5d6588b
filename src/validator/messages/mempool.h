#pragma once

#include "messages/notifications.h"

namespace furrow {

// From the gateway: well-formed requests with valid signatures, in arrival order. Answered by RequestsAdmitted.
struct SubmitRequests {
  struct Entry {
    EncodedRequest request;
    bool is_cancel_only = false;
    std::optional<ErrorCode> refusal;  // Set if a follower's request has already failed a check.
  };
  std::uint64_t submission_id = 0;  // Chosen by the gateway.
  std::vector<Entry> entries;
  // Set if a follower forwarded the requests. It is answered instead of the gateway, by ForwardingResult.
  std::optional<PeerIndex> follower;
};

// From consensus: collect the block's batches, fetching what is missing, and keep them until its height is committed.
// Answered by PayloadReady, or never if the data does not exist.
struct FetchPayload {
  Block block;
  bool is_certified = false;
};

// From consensus: choose batches for a proposal. Answered at once by PayloadSelected.
struct SelectPayload {
  Height height;
  Hash parent_id;
  std::vector<Block> uncommitted_ancestors;
  std::size_t max_bytes = 0;
};

// From consensus: who proposes the next block that carries data, and when.
struct ProposalScheduled {
  PeerIndex leader = 0;
  MonotonicTime time;
  // The blocks whose batches need no further hint.
  std::vector<Block> uncommitted_blocks;
};

// From consensus: how long this validator took over a block. Admission control works from it.
struct BlockProcessed {
  Block block;
  Duration execution_delay{};  // From ExecuteBlock to BlockExecuted.
  Duration disk_delay{};       // Of the latest PersistSafety.
};

// From execution: checks that PrepareBatch or ExecuteBlock started have finished.
struct BatchesChecked {
  // The batches in which this validator itself found every signature valid.
  std::vector<Hash> valid_digests;
  std::size_t request_count = 0;  // In all the batches, trusted ones included.
};

// From storage at start: a stored uncommitted block. Peers may need its batches.
struct BlockLoaded {
  FullBlock full_block;
};

// From storage, on each change. It starts as false.
struct DiskStatus {
  bool is_nearly_full = false;
};

using MempoolInput = std::variant<FromPeer<MempoolPeerMessage>, LinkChanged, RoundTripsMeasured, SubmitRequests,
                                  FetchPayload, SelectPayload, ProposalScheduled, BlockProcessed, BatchesChecked,
                                  BlockLoaded, BlockCommitted, ConsensusStatus, SyncStatus, DiskStatus>;

}  // namespace furrow
