#pragma once

#include "protocol/bounded_vector.h"
#include "protocol/consensus_records.h"
#include "protocol/proof.h"

// The records with which a node that is behind the chain gets its clients' results from a current validator.
// docs/gateway.md states the rules.
namespace furrow {

// Asks for a ReceiptResponse for each of these requests, at once or when it commits.
struct ReceiptRequest {
  static constexpr std::size_t kMaxCount = 4096;
  BoundedVector<RequestId, kMaxCount> request_ids;
  FURROW_RECORD(ReceiptRequest, request_ids)
};

// The pages of one committed block that hold requested receipts, in ascending order.
struct ReceiptResponse {
  static constexpr std::size_t kMaxPageCount = 256;
  static constexpr std::size_t kMaxHeaderCount = 64;
  // The two make a FinalityProof.
  BoundedVector<ExecutionHeader, kMaxHeaderCount> headers;
  QuorumCertificate certificate;
  BoundedVector<PageProof, kMaxPageCount> pages;
  FURROW_RECORD(ReceiptResponse, headers, certificate, pages)

  [[nodiscard]] std::size_t estimate_size_bytes() const {
    std::size_t size_bytes =
        sizeof *this + std::span{headers}.size_bytes() + std::span{certificate.signatures}.size_bytes();
    for (const PageProof& proof : pages) size_bytes += proof.page.size() + std::span{proof.path}.size_bytes();
    return size_bytes;
  }
};

// The sender is behind too, or the receiver has exceeded its limits there.
struct ReceiptRefusal {
  FURROW_RECORD(ReceiptRefusal)
};

// Asks for a HeightResponse with this `poll_id`.
struct HeightRequest {
  std::uint64_t poll_id = 0;
  FURROW_RECORD(HeightRequest, poll_id)
};

struct HeightResponse {
  std::uint64_t poll_id = 0;
  // The highest commit of which the sender knows.
  std::optional<Height> committed_height;
  // At least that, and the sender has voted to commit no later block with events. Absent during its start-up query.
  // A follower gets the height of a state that a poll has confirmed in both fields, or neither.
  std::optional<Height> executed_height;
  FURROW_RECORD(HeightResponse, poll_id, committed_height, executed_height)
};

// Between validators, when a link opens and on each change: the sender's `voting` field of /v1/status.
struct VotingStatus {
  bool is_voting = false;
  std::string version;  // Of the sender's program.
  FURROW_RECORD(VotingStatus, is_voting, version)
};

// To every peer when the sender first holds it, and on each new link, until the accused key is replaced.
struct EvidenceReport {
  EpochNumber epoch = 0;  // In which the statements were signed.
  Equivocation equivocation;
  FURROW_RECORD(EvidenceReport, epoch, equivocation)
};

using GatewayPeerMessage = std::variant<ReceiptRequest, ReceiptResponse, ReceiptRefusal, HeightRequest, HeightResponse,
                                        VotingStatus, EvidenceReport>;

}  // namespace furrow
