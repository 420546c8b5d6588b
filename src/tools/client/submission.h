#pragma once

#include "client/endpoint.h"
#include "protocol/client_frames.h"

namespace furrow::client {

struct Submission {
  EncodedRequest request;
  // Selects the first endpoint. Unordered submissions with equal keys are sent in order, also after a failover. A
  // session keeps its endpoint while it has open requests.
  std::uint32_t route_key = 0;
  bool send_pending_results = false;
  std::uint64_t tag = 0;  // For the caller.
  // Set it if and only if `request` ends with a `sequence`. It signs the further versions, until the outcome.
  const crypto::Signer* session_signer = nullptr;
};

// Which of a submission's actions a version has: all, its cancels, or none. The last two are substitutes.
enum class VersionKind : std::uint8_t { full, cancels, no_op };

// One signed form of a submission, and what the endpoints have claimed about it.
struct RequestVersion {
  EncodedRequest request;
  VersionKind kind = VersionKind::full;
  std::uint64_t after = 0;
  std::vector<EndpointIndex> unrefused_sends;  // The endpoint of each.
  std::vector<EndpointIndex> expired_endpoints;
  bool may_be_accepted = false;  // Whatever is refused later.

  // Whether a correct validator may have taken a copy.
  [[nodiscard]] bool may_execute() const { return may_be_accepted || !unrefused_sends.empty(); }
};

// Returns the latest expiry of the `versions` that have an action.
[[nodiscard]] inline UnixTimeMs get_last_effect_time_ms(std::span<const RequestVersion> versions) {
  UnixTimeMs time_ms = 0;
  for (const RequestVersion& version : versions) {
    if (version.kind != VersionKind::no_op) time_ms = std::max(time_ms, get_expiry_ms(version.request.id));
  }
  return time_ms;
}

// `committed` is proven. After `refused`, `expired` and `skipped`, no full version has executed or will: it was never
// sent, a receipt of its session proves that, or enough endpoints to include a correct one report it. The three differ
// only in the cause; `skipped` means that the session passed its number. After `unknown` and `unanswered` it may have
// executed, or execute until its expiry.
BOOST_DEFINE_ENUM_CLASS(FinalStatus, committed, refused, expired, skipped, unknown, unanswered)

// Its pointers and views are valid during the handler call.
struct Outcome {
  FinalStatus status{};
  // If a version has executed, which is a substitute unless `committed`: the verified header and the receipt's events.
  const ExecutionHeader* header = nullptr;
  ByteView encoded_events;
  std::optional<RequestId> executed_id;
  // The index of the receipt's page and its index in that page, which give the order of execution.
  std::pair<std::uint32_t, std::uint32_t> receipt_position;
  std::span<const RequestVersion> sent_versions;
  // With any status: set if a validator refused any attempt, even if a resend then committed.
  std::optional<ErrorCode> first_refusal_code;
  // If so: the latest refusal, whose `retry_after_ms` is 0 if a retry cannot help.
  ErrorCode refusal_code{};
  std::uint32_t retry_after_ms = 0;
};

}  // namespace furrow::client
