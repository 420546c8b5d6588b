#pragma once

#include "protocol/client_frames.h"

namespace furrow::client {

struct Submission {
  EncodedRequest request;
  // Submissions with equal keys, such as those of one account, execute in order, also across a failover.
  std::uint32_t route_key = 0;
  bool send_pending_results = false;
  std::uint64_t tag = 0;  // For the caller.
};

// `committed` is proven, and `expired` is reported by enough endpoints to include a correct one. Both are final.
// `refused` means that every send was refused; only a faulty validator can still propose the request, and only if
// the client has not confirmed its expiry. After `unknown`
// and `unanswered` it may have executed.
BOOST_DEFINE_ENUM_CLASS(FinalStatus, committed, refused, expired, unknown, unanswered)

struct Outcome {
  FinalStatus status{};
  // If committed: the verified header and the receipt's events. Valid during the handler call.
  const ExecutionHeader* header = nullptr;
  ByteView encoded_events;
  // If refused: the latest refusal, whose `retry_after_ms` is 0 if a retry cannot help.
  ErrorCode refusal_code{};
  std::uint32_t retry_after_ms = 0;
  // With any status: set if a validator refused any attempt, even if a resend then committed.
  std::optional<ErrorCode> first_refusal_code;
  // If committed: the index of the receipt's page and its index in that page, which give the order of execution.
  std::pair<std::uint32_t, std::uint32_t> receipt_position;
};

}  // namespace furrow::client
