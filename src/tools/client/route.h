#pragma once

#include <boost/intrusive/list.hpp>

#include "client/endpoint.h"
#include "client/submission.h"
#include "common/clock.h"

namespace furrow::client {

// What the route's current endpoint has said about a request. `declined` is `refused`, `expired` or `unknown`.
enum class Answer : std::uint8_t { unsent, awaited, accepted, declined };

// Whether any of `actions` places or replaces an order.
[[nodiscard]] bool contains_order(std::span<const exchange::Action> actions);
// Both decode `request`, so they are called only after a refusal or at a limit.
[[nodiscard]] bool contains_order(const EncodedRequest& request);
[[nodiscard]] bool is_cancel_only(const EncodedRequest& request);
// Any other refusal is temporary.
[[nodiscard]] bool is_about_request(ErrorCode code);
// The node sees no commit, so it reports no expiry.
[[nodiscard]] bool is_stall_refusal(ErrorCode code);

struct OpenRequest : boost::intrusive::list_base_hook<> {
  Submission submission;
  MonotonicTime start_time;
  MonotonicTime send_time;  // Of the latest send or watch.
  std::vector<EndpointIndex> refusing_endpoints;
  std::vector<EndpointIndex> expired_endpoints;
  std::vector<EndpointIndex> confirming_endpoints;  // Asked beside the route's endpoint, and yet to refuse.
  std::optional<ErrorCode> refusal;                 // The latest.
  std::optional<ErrorCode> first_refusal;
  std::uint32_t retry_after_ms = 0;
  std::uint16_t send_count = 0;
  std::uint16_t refusal_count = 0;
  std::uint8_t watch_round_count = 0;
  Answer answer = Answer::unsent;
  bool is_accepted = false;
  bool has_pending_result = false;
  bool is_unknown = false;
  bool has_live_refusal = false;   // It is valid, and a validator that sees commits has refused it.
  bool has_stall_refusal = false;  // A validator that sees no commits has refused it.
  bool awaits_expiry = false;      // Its expiry ends it as refused.

  [[nodiscard]] const RequestId& get_id() const { return submission.request.id; }
  // Whether a correct validator may have taken a copy.
  [[nodiscard]] bool may_execute() const { return refusal_count < send_count || is_accepted || has_pending_result; }
  void record_refusal(ErrorCode code, std::uint32_t delay_ms);
  // Returns the endpoints whose refusal or `expired` is already counted.
  [[nodiscard]] std::vector<EndpointIndex> list_reporting_endpoints() const;
};

// The open requests of one route key, which move between validators together.
//
// A validator gets a request only behind all earlier open requests of its route, and executes them in that order. A
// request executes at most once. So however the copies of several validators interleave, including those that a paused
// validator releases later, each request first executes after its predecessors.
//
// A refusal breaks such a sequence. The route then sends nothing until the validator has answered every request, which
// shows whether a later request has overtaken the refused one.
struct Route {
  boost::intrusive::list<OpenRequest, boost::intrusive::constant_time_size<false>> requests;
  MonotonicTime attempt_time;  // When the oldest request was sent or, without an endpoint, when to send it.
  std::uint32_t awaited_count = 0;
  std::optional<EndpointIndex> endpoint;
  // The endpoints of the failed attempts, the latest last. They are avoided until all others have failed too.
  std::vector<EndpointIndex> failed_endpoints;
  std::uint32_t failure_count = 0;
  std::uint8_t timeout_count = 0;  // Consecutive, as are the counts before and after it.
  std::uint8_t decline_count = 0;
  bool has_declined_request = false;
  bool has_unsent_cancel = false;  // Since the start of the latest attempt, as is the next.
  bool has_refused_cancel = false;

  void set_answer(OpenRequest& request, Answer answer);
  void remove_request(OpenRequest& request);
  // Whether `endpoint` has declined a request and answered all others.
  [[nodiscard]] bool is_declined() const { return has_declined_request && awaited_count == 0; }
  // Whether the delay before the next attempt would hold back a cancel only because of other requests.
  [[nodiscard]] bool is_cancel_due() const { return has_unsent_cancel && !has_refused_cancel; }
  // Returns the refused requests that precede an accepted one. With `only_dependent`, it leaves out those that have the
  // same effect later: they share no order with the accepted ones, or both are cancels.
  [[nodiscard]] std::vector<OpenRequest*> list_overtaken_requests(bool only_dependent);
};

}  // namespace furrow::client
