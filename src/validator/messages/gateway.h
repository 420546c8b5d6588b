#pragma once

#include "messages/committed_history.h"
#include "messages/storage.h"
#include "protocol/error_code.h"

namespace furrow {

// From the mempool: the answer to SubmitRequests, one entry per request. An absent refusal means accepted.
struct RequestsAdmitted {
  std::uint64_t submission_id = 0;
  std::vector<std::optional<ErrorCode>> refusals;
  // A follower's upstream gave no verdict. The requests without a refusal may commit, but get no `accepted` status.
  bool is_unconfirmed = false;
};

// From the mempool, on each change: why new orders are being refused, if they are. It starts as `recovering`.
// While the reason is `overloaded`, some requests are still admitted, so submit them anyway.
struct AdmissionChanged {
  std::optional<ErrorCode> refusal;
};

// From execution: a block's speculative results, as soon as matching is done. The same block is announced again if it
// is discarded and executed again.
struct ShadowExecuted {
  Height height;
  Hash block_id;
  std::shared_ptr<const ResultPages> pages;
};

// From execution: an announced block's shadow state was dropped. Descendants come first.
struct ShadowDiscarded {
  Height height;
  Hash block_id;
};

// From execution, before each StoreCommit or StoreRestoredState that it sends to storage: the state after it. Clients
// see that state only once storage has forwarded that message.
struct StateCommitted {
  SharedState state;
};

// From storage, instead of a StoreCommit or StoreRestoredState that a restart could not reach, because it builds on a
// downloaded state that is not durable yet. Once it is, a StoreRestoredState repeats the last of these headers.
struct CommitWithheld {
  std::vector<ExecutionHeader> headers;
};

// From execution: a committed block lists these requests, and no copy of them has executed. Mempools have dropped them,
// but a later block can still execute another copy.
struct RequestsIgnored {
  std::vector<RequestId> request_ids;
  Height height;  // Of the block.
};

// From storage, once at start.
struct HistoryOpened {
  std::shared_ptr<const CommittedHistory> history;
};

// From consensus, for display: a valid proposal was received.
struct BlockProposed {
  Block block;
};

// From the network. The content is untrusted.
struct FromGatewayPeer {
  PeerIndex peer = 0;
  GatewayPeerMessage message;
  // The runtime's count of the peer's unhandled input, which destroying the message releases.
  std::shared_ptr<void> receive_lease;
};

// StoreCommit and StoreRestoredState come from storage; a commit is durable and readable in the history by then.
// StoreEquivocation comes from consensus, and at start from storage for the evidence that it holds.
using GatewayInput = std::variant<RequestsAdmitted, AdmissionChanged, ShadowExecuted, ShadowDiscarded, StateCommitted,
                                  StoreCommit, StoreRestoredState, HistoryOpened, BlockProposed, StoreEquivocation,
                                  ConsensusStatus, SyncStatus, LinkChanged, RoundTripsMeasured, FromGatewayPeer,
                                  CommitWithheld, RequestsIgnored, EpochStarted, StateReleased>;

}  // namespace furrow
