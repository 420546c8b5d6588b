#pragma once

#include "client/session.h"
#include "common/clock.h"

namespace furrow::client {

using RouteId = std::uint64_t;

// What an endpoint has said about the last version of a request. `declined` is `refused`, `skipped`, `expired` or
// `unknown`.
enum class Answer : std::uint8_t { unsent, awaited, accepted, declined };

// Both decode `request`, so they are called only after a refusal or at a limit.
[[nodiscard]] bool contains_order(const EncodedRequest& request);
[[nodiscard]] bool is_cancel_only(const EncodedRequest& request);
// No block can execute such a request.
[[nodiscard]] bool is_invalid_request(ErrorCode code);
// Any other refusal is temporary.
[[nodiscard]] bool is_about_request(ErrorCode code);
// The node sees no commit, so it reports no expiry.
[[nodiscard]] bool is_stall_refusal(ErrorCode code);

// Increments, up to a limit, a count that doubles a timeout or a fan-out.
void increment_backoff(std::uint8_t& count);

using RouteHook = boost::intrusive::list_base_hook<boost::intrusive::tag<struct Route>>;
using WatchHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// A submission without an outcome. It is in its route while versions of it are sent, and is watched once abandoned.
struct OpenRequest : VersionedRequest, RouteHook, WatchHook {
  Submission submission;
  AccountSessions* account = nullptr;  // Null if the request is unordered.
  RouteId route_id = 0;
  MonotonicTime start_time;
  MonotonicTime send_time;
  MonotonicTime watch_time;
  MonotonicTime refusal_time;
  // Since the submission, or since the request was abandoned.
  std::vector<EndpointIndex> refusing_endpoints;
  std::vector<EndpointIndex> invalidating_endpoints;  // Those whose refusal satisfies is_invalid_request.
  std::optional<ErrorCode> refusal;                   // The latest of a full version.
  std::optional<ErrorCode> first_refusal;
  std::uint32_t retry_after_ms = 0;
  std::uint16_t send_count = 0;
  std::uint8_t watch_round_count = 0;
  EndpointIndex endpoint = 0;  // Whose `answer` counts.
  Answer answer = Answer::unsent;
  bool is_accepted = false;
  bool has_pending_result = false;
  bool is_unknown = false;
  bool is_refused = false;  // Refusals are why it was abandoned.

  [[nodiscard]] bool is_routed() const { return RouteHook::is_linked(); }
  [[nodiscard]] bool is_watched() const { return WatchHook::is_linked(); }
  // Whether a correct validator may have taken the last version.
  [[nodiscard]] bool may_execute() const { return versions.back().may_execute(); }
  void record_refusal(ErrorCode code, std::uint32_t delay_ms);
  // Returns the endpoints whose refusal or `expired` is already counted.
  [[nodiscard]] std::vector<EndpointIndex> list_reporting_endpoints() const;
};

// The requests of one session, or the unordered ones of one route key. They go to one validator in order, and move
// between validators together. That is for goodput only: a request that overtakes another of its session causes a skip.
//
// After a refusal the route sends nothing until the validator has answered every request, so that one frame can hold
// all resends. A *draining* route also waits until each accepted request has executed or been skipped. A route whose
// refused cancel is not resent *pauses* for the answers too, and then continues at the same validator: the requests in
// flight wait for that cancel and are refused, and so would be each new one that waits for them.
struct Route {
  // A session's further requests wait for answers. A whole backlog at once would expire in the queues, or be refused.
  static constexpr std::uint32_t kMaxAwaitedCount = 4'096;

  using Requests = boost::intrusive::list<OpenRequest, boost::intrusive::base_hook<RouteHook>>;

  Requests requests;
  std::uint32_t key = 0;       // The route key of its first request.
  MonotonicTime attempt_time;  // When the oldest request was sent or, without an endpoint, when to send it.
  MonotonicTime commit_time;   // When `endpoint` last proved the commit of one of its requests.
  std::uint32_t awaited_count = 0;
  std::uint32_t accepted_count = 0;
  std::optional<EndpointIndex> endpoint;
  // The endpoints of the failed attempts, the latest last. They are avoided until all others have failed too.
  std::vector<EndpointIndex> failed_endpoints;
  std::size_t unanswered_copy_count = 0;  // Of the oldest request, in the latest attempt, beside `endpoint`.
  std::uint32_t failure_count = 0;
  std::uint8_t timeout_count = 0;  // Consecutive, as are the counts before and after it.
  std::uint8_t decline_count = 0;
  bool has_declined_request = false;
  bool has_backlog = false;  // The latest scan stopped at kMaxAwaitedCount.
  bool is_draining = false;  // Implies `has_declined_request`.
  bool is_paused = false;
  bool has_unsent_cancel = false;  // Since the start of the latest attempt, as is the next.
  bool has_refused_cancel = false;

  void set_answer(OpenRequest& request, Answer answer);
  void remove_request(OpenRequest& request);
  // The first request that is neither awaited nor accepted. It searches from the nearer end.
  [[nodiscard]] Requests::iterator find_first_unsent();
  [[nodiscard]] bool can_send() const { return endpoint && !has_declined_request && !is_paused; }
  [[nodiscard]] bool can_resume() const { return is_paused && awaited_count == 0; }
  [[nodiscard]] bool is_window_full() const {
    return awaited_count >= kMaxAwaitedCount && requests.front().account != nullptr;
  }
  // Whether `endpoint` has declined a request and answered all others.
  [[nodiscard]] bool is_declined() const {
    return has_declined_request && awaited_count == 0 && (!is_draining || accepted_count == 0);
  }
  // Whether the delay before the next attempt would hold back a cancel only because of other requests.
  [[nodiscard]] bool is_cancel_due() const { return has_unsent_cancel && !has_refused_cancel; }
};

}  // namespace furrow::client
