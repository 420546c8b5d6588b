#include <boost/mp11/algorithm.hpp>

#include "client/client.h"

// What the validators' frames establish. A proof establishes a commit. Any other answer is a claim, which counts once
// enough endpoints make it.
namespace furrow::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOverloadAvoidance = 100ms;
constexpr Duration kOutageAvoidance = 500ms;
constexpr Duration kWrongAnswerAvoidance = 60s;
// A deposit or a trade key that is still being committed gets at least this long to reach the validators.
constexpr Duration kMinAccountGrace = 1s;
// A request is sent at least this often before a validator's outage ends it, unless every endpoint has one.
constexpr std::uint16_t kMinOutageSendCount = 3;
// The frames from this tag on concern subscriptions. They are not decoded, because an event can take 100 times its
// encoded size.
constexpr std::size_t kFirstStreamFrameTag = boost::mp11::mp_find<ServerFrame, SubscribedFrame>::value;

bool is_overload(ErrorCode code) { return code == ErrorCode::overloaded || code == ErrorCode::rate_limited; }

bool is_outage(ErrorCode code) { return !is_overload(code) && !is_about_request(code); }

// Returns whether `endpoint` is new in `endpoints`.
bool insert_endpoint(std::vector<EndpointIndex>& endpoints, EndpointIndex endpoint) {
  if (std::ranges::count(endpoints, endpoint) > 0) return false;
  endpoints.push_back(endpoint);
  return true;
}

}  // namespace

void Client::handle_message(EndpointIndex endpoint, ByteView message) {
  const auto dispatch_frame = [&](const auto& alternative) -> Result<void> {
    // Pending results are reported once, as information, so a retraction needs no action.
    if constexpr (requires { handle_frame(endpoint, alternative); }) return handle_frame(endpoint, alternative);
    return {};
  };
  const auto dispatch_message = [&]() -> Result<void> {
    if (!message.empty() && message.front() < kFirstStreamFrameTag) {
      if (const auto frame = decode<ServerFrame>(message)) return std::visit(dispatch_frame, *frame);
    }
    return make_error("unexpected or malformed frame of {} bytes", message.size());
  };
  const Result<void> result = dispatch_message();
  if (result) return;
  verifier_.record_wrong_answer();
  pool_.avoid_endpoint(endpoint, read_monotonic_time() + kWrongAnswerAvoidance);
  pool_.get_connection(endpoint).close_connection(result.error());
  if (handlers_.on_wrong_answer) {
    handlers_.on_wrong_answer(make_error("{}: {}", pool_.get_endpoint(endpoint).get_url(), result.error().message));
  }
}

void Client::record_answer(OpenRequest& request, EndpointIndex endpoint, Answer answer) {
  Route* route = find_route(request, endpoint);
  if (route == nullptr || request.answer == Answer::unsent || request.answer == Answer::declined) return;
  if (answer == Answer::declined && is_near_expiry(request)) return watch_request(request, read_monotonic_time());
  route->set_answer(request, answer);
  if (route->is_declined()) move_route(request.submission.route_key, read_monotonic_time());
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const AcceptedFrame& frame) {
  for (const RequestId& id : frame.request_ids) {
    OpenRequest* request = find_request(id);
    if (request == nullptr) continue;
    if (handlers_.on_accepted && !request->is_accepted) handlers_.on_accepted(request->submission);
    request->is_accepted = true;
    record_answer(*request, endpoint, Answer::accepted);
  }
  return {};
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const RefusedFrame& frame) {
  const MonotonicTime now = read_monotonic_time();
  if (handlers_.on_refusal) handlers_.on_refusal(pool_.get_endpoint(endpoint), frame);
  if (is_outage(frame.code)) pool_.avoid_endpoint(endpoint, now + kOutageAvoidance);
  if (frame.code == ErrorCode::overloaded) pool_.avoid_endpoint(endpoint, now + kOverloadAvoidance);
  for (const RequestId& id : frame.request_ids) {
    if (OpenRequest* request = find_request(id)) {
      handle_refusal(*request, endpoint, frame, now);
    } else if (frame.code == ErrorCode::invalid_signature) {
      handle_other_chain(endpoint);
      break;
    }
  }
  return {};
}

// A request id depends on the chain id, so a validator of another chain refuses under an id that is not open.
void Client::handle_other_chain(EndpointIndex endpoint) {
  pool_.avoid_endpoint(endpoint, read_monotonic_time() + kWrongAnswerAvoidance);
  pool_.get_connection(endpoint).close_connection({"the endpoint serves another chain"});
  insert_endpoint(other_chain_endpoints_, endpoint);
  if (verifier_.find_highest_proven_header()) return;
  std::vector<OpenRequest*> requests;
  for (const auto& [id, request] : requests_) {
    offset_send(*request, endpoint);
    requests.push_back(request.get());
  }
  if (other_chain_endpoints_.size() < agreement_count_) return;
  for (OpenRequest* request : requests) {
    request->record_refusal(ErrorCode::invalid_signature, 0);
    finish_request(*request, {.status = request->may_execute() ? FinalStatus::unknown : FinalStatus::refused});
  }
}

bool Client::offset_send(OpenRequest& request, EndpointIndex endpoint) {
  const bool is_awaited = request.answer == Answer::awaited && find_route(request, endpoint) != nullptr;
  if (is_awaited || std::erase(request.confirming_endpoints, endpoint) > 0) ++request.refusal_count;
  return is_awaited;
}

bool Client::is_retried(const OpenRequest& request) const {
  return options_.retry_policy == RetryPolicy::all ||
         (options_.retry_policy == RetryPolicy::all_but_orders && !contains_order(request.submission.request));
}

bool Client::fails_before_delay(const OpenRequest& request) const {
  return request.refusal && !is_about_request(*request.refusal) && !request.may_execute() && !is_retried(request);
}

// The endpoint may be paused, so the wait takes at most half of the request's lifetime.
bool Client::awaits_first_connection(const OpenRequest& request, MonotonicTime now) const {
  const Duration elapsed_time = now - request.start_time;
  return !pool_.has_tried_all_endpoints() && elapsed_time < options_.response_timeout &&
         get_expiry_ms(request.get_id()) > read_unix_time_ms() + elapsed_time / 1ms && fails_before_delay(request);
}

bool Client::is_decisive_refusal(const OpenRequest& request, ErrorCode code, MonotonicTime now) const {
  if (!is_about_request(code)) return !is_retried(request);
  if (code != ErrorCode::unknown_account || confirmation_count_ == 1) return true;
  return now >= request.start_time + std::max(kMinAccountGrace, get_max_commit_latency());
}

void Client::handle_refusal(OpenRequest& request, EndpointIndex endpoint, const RefusedFrame& frame,
                            MonotonicTime now) {
  const ErrorCode code = frame.code;
  const std::uint32_t route_key = request.submission.route_key;
  Route* route = find_route(request, endpoint);
  const bool is_awaited = offset_send(request, endpoint);
  const bool is_decisive = frame.retry_after_ms == exchange::kInfiniteWaitMs || is_decisive_refusal(request, code, now);
  const bool is_new_report = is_decisive && insert_endpoint(request.refusing_endpoints, endpoint);
  request.record_refusal(code, frame.retry_after_ms);
  const bool is_confirmed = request.refusing_endpoints.size() >= agreement_count_;
  const bool can_fail_over = is_outage(code) && request.send_count < kMinOutageSendCount &&
                             (pool_.has_usable_endpoint(now) || awaits_first_connection(request, now));
  if (is_confirmed && !can_fail_over && !request.may_execute()) {
    stop_refused_request(request, now);
  } else if (is_confirmed && is_new_report && is_about_request(code) && code != ErrorCode::expiry_too_soon) {
    finish_request(request, {.status = FinalStatus::unknown});
  } else {
    // The missing confirmations are collected without a delay.
    if (is_awaited && is_new_report && !is_confirmed) route->decline_count = 0;
    if (is_awaited && is_cancel_only(request.submission.request)) route->has_refused_cancel = true;
    record_answer(request, endpoint, Answer::declined);
  }
  // The route may have waited only for the answer to a request that has now left it.
  if (const auto entry = routes_.find(route_key); entry != routes_.end() && entry->second.is_declined())
    move_route(route_key, now);
}

Result<void> Client::handle_frame(EndpointIndex /*endpoint*/, const PendingFrame& frame) {
  const bool is_well_formed = for_each_encoded<Receipt>(frame.receipts, [&](const Receipt& receipt) {
    OpenRequest* request = receipt.request_id ? find_request(*receipt.request_id) : nullptr;
    if (request == nullptr || !handlers_.on_pending_result || request->has_pending_result) return;
    request->has_pending_result = true;
    handlers_.on_pending_result(request->submission, frame.height, receipt.encoded_events);
  });
  if (!is_well_formed) return make_error("malformed pending receipts for height {}", frame.height);
  return {};
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const CommittedFrame& frame) {
  const auto header = verifier_.verify_finality(frame.finality);
  if (!header) return header.error();
  const MonotonicTime now = read_monotonic_time();
  MonotonicTime earliest_start_time = now;
  Outcome outcome{FinalStatus::committed, &*header};
  const auto handle_receipt = [&](const Receipt& receipt) {
    OpenRequest* request = receipt.request_id ? find_request(*receipt.request_id) : nullptr;
    if (request == nullptr) return;
    // A request that had executed before it was sent is answered at once, without `accepted`.
    if (request->is_accepted) earliest_start_time = std::min(earliest_start_time, request->start_time);
    latest_committed_start_time_ = std::max(latest_committed_start_time_, request->start_time);
    if (Route* route = request->send_count > 1 ? find_route(*request, endpoint) : nullptr) {
      route->failure_count = route->timeout_count = route->decline_count = 0;
      route->failed_endpoints.clear();
    }
    outcome.encoded_events = receipt.encoded_events;
    finish_request(*request, outcome);
  };
  for (const PageProof& page : frame.pages) {
    FURROW_RETURN_IF_ERROR(verify_page(*header, page));
    outcome.receipt_position = {page.page_index, 0};
    const bool is_well_formed = for_each_encoded<Receipt>(page.page, [&](const Receipt& receipt) {
      handle_receipt(receipt);
      ++outcome.receipt_position.second;
    });
    if (!is_well_formed) {
      return make_error("malformed result page {} of height {}", page.page_index, header->height);
    }
  }
  // The limit keeps one outage from lengthening the timeouts of the requests after it.
  if (earliest_start_time < now) commit_latency_.add_sample(std::min(now - earliest_start_time, get_result_timeout()));
  return {};
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const ExpiredFrame& frame) {
  for (const RequestId& id : frame.request_ids) {
    OpenRequest* request = find_request(id);
    if (request == nullptr) continue;
    insert_endpoint(request->expired_endpoints, endpoint);
    if (request->awaits_expiry && request->expired_endpoints.size() >= agreement_count_) {
      finish_request(*request, {.status = FinalStatus::refused});
      continue;
    }
    if (request->expired_endpoints.size() < confirmation_count_) {
      record_answer(*request, endpoint, Answer::declined);
      continue;
    }
    // Without a second report, only this machine's clock can contradict the first.
    const UnixTimeMs max_block_time_ms = read_unix_time_ms() + verifier_.get_chain().get_genesis().max_clock_skew_ms;
    if (confirmation_count_ == 1 && get_expiry_ms(id) > max_block_time_ms) {
      request->expired_endpoints.clear();
      return make_error("request {} was reported expired too early", id);
    }
    finish_request(*request, {.status = FinalStatus::expired});
  }
  return {};
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const UnknownFrame& frame) {
  for (const RequestId& id : frame.request_ids) {
    if (OpenRequest* request = find_request(id)) {
      request->is_unknown = true;
      record_answer(*request, endpoint, Answer::declined);
    }
  }
  return {};
}

}  // namespace furrow::client
