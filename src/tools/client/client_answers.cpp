#include <boost/mp11/algorithm.hpp>

#include <boost/asio/post.hpp>

#include "client/client.h"
#include "client/epoch_download.h"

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
// The frames from this tag on, except FinalityFrame and SkippedFrame, concern subscriptions. They are not decoded,
// because an event can take 100 times its encoded size.
constexpr std::size_t kFirstStreamFrameTag = boost::mp11::mp_find<ServerFrame, SubscribedFrame>::value;
constexpr std::size_t kFinalityFrameTag = boost::mp11::mp_find<ServerFrame, FinalityFrame>::value;
constexpr std::size_t kSkippedFrameTag = boost::mp11::mp_find<ServerFrame, SkippedFrame>::value;
// Every endpoint sends FinalityFrame. One that gains less block time is not worth its signature checks.
constexpr UnixTimeMs kMinVerifiedTimeStepMs = 250;

bool is_overload(ErrorCode code) { return code == ErrorCode::overloaded || code == ErrorCode::rate_limited; }

bool is_outage(ErrorCode code) { return !is_overload(code) && !is_about_request(code); }

// Returns whether `endpoint` is new in `endpoints`.
bool insert_endpoint(std::vector<EndpointIndex>& endpoints, EndpointIndex endpoint) {
  if (std::ranges::count(endpoints, endpoint) > 0) return false;
  endpoints.push_back(endpoint);
  return true;
}

void offset_send(RequestVersion& version, EndpointIndex endpoint) {
  const auto send = std::ranges::find(version.unrefused_sends, endpoint);
  if (send != version.unrefused_sends.end()) version.unrefused_sends.erase(send);
}

const FinalityProof* find_finality(const ServerFrame& frame) {
  if (const auto* const committed = std::get_if<CommittedFrame>(&frame)) return &committed->finality;
  const auto* const heartbeat = std::get_if<FinalityFrame>(&frame);
  return heartbeat != nullptr ? &heartbeat->finality : nullptr;
}

}  // namespace

void Client::handle_message(EndpointIndex endpoint, ByteView message) {
  const bool is_expected =
      !message.empty() && (message.front() < kFirstStreamFrameTag || message.front() == kFinalityFrameTag ||
                           message.front() == kSkippedFrameTag);
  auto frame = decode<ServerFrame>(is_expected ? message : ByteView{});
  if (!frame) return dispatch_frame(endpoint, make_error("unexpected or malformed frame of {} bytes", message.size()));
  const FinalityProof* const finality = find_finality(*frame);
  const bool is_skipped = std::holds_alternative<FinalityFrame>(*frame) &&
                          finality->certificate.data.committed_header.value_or(ExecutionHeader{}).time_ms <
                              verified_time_ms_ + kMinVerifiedTimeStepMs;
  if (finality == nullptr || is_skipped || verifier_.verify_certificate(finality->certificate))
    return dispatch_frame(endpoint, *std::move(frame));
  await_epochs(endpoint, *std::move(frame));
}

void Client::await_epochs(EndpointIndex endpoint, ServerFrame frame) {
  pool_.get_connection(endpoint).set_reading_paused(true);
  auto download = [this, endpoint, address = pool_.get_endpoint(endpoint),
                   frame = std::move(frame)](const std::stop_token& stop_token) mutable {
    download_epochs_of_certificate(verifier_, address, find_finality(frame)->certificate, stop_token);
    boost::asio::post(io_context_, [this, endpoint, stop_token, frame = std::move(frame)] {
      if (stop_token.stop_requested()) return;  // The connection has closed.
      dispatch_frame(endpoint, frame);
      pool_.get_connection(endpoint).set_reading_paused(false);
    });
  };
  epoch_downloads_[endpoint] = std::jthread{std::move(download)};
}

void Client::dispatch_frame(EndpointIndex endpoint, const Result<ServerFrame>& frame) {
  const auto handle_alternative = [&](const auto& alternative) -> Result<void> {
    // Pending results are reported once, as information, so a retraction needs no action.
    if constexpr (requires { handle_frame(endpoint, alternative); }) return handle_frame(endpoint, alternative);
    return {};
  };
  const Result<void> result = frame ? std::visit(handle_alternative, *frame) : frame.error();
  update_routes(read_monotonic_time());
  if (result) return;
  verifier_.record_wrong_answer();
  pool_.avoid_endpoint(endpoint, read_monotonic_time() + kWrongAnswerAvoidance);
  pool_.get_connection(endpoint).close_connection(result.error());
  if (handlers_.on_wrong_answer) {
    handlers_.on_wrong_answer(make_error("{}: {}", pool_.get_endpoint(endpoint).get_url(), result.error().message));
  }
}

void Client::record_answer(OpenVersion target, EndpointIndex endpoint, Answer answer, bool can_drain) {
  OpenRequest& request = *target.request;
  if (target.version != &request.versions.back() || request.endpoint != endpoint || request.answer == Answer::unsent ||
      request.answer == Answer::declined)
    return;
  if (answer == Answer::declined && !has_substitutes(request) && is_near_expiry(request))
    return stop_sending(request, read_monotonic_time());
  Route& route = routes_.at(request.route_id);
  // An open-loop session resends equal bytes. Leaders drop those while an uncommitted block holds them, even if it
  // skips them, and every later request is then skipped again. Copies of its whole backlog would also add to an
  // overload.
  if (answer == Answer::declined && route.endpoint == endpoint) {
    if (can_drain && !route.has_declined_request && request.account != nullptr && !has_substitutes(request)) {
      route.is_draining = true;
      route.attempt_time = read_monotonic_time();
    }
    route.is_draining &= can_drain;
  }
  // A route that has left `endpoint` only resends the request.
  route.set_answer(request, answer == Answer::declined && route.endpoint != endpoint ? Answer::unsent : answer);
  if (answer == Answer::declined || route.is_declined() || route.can_resume()) changed_routes_.insert(request.route_id);
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const AcceptedFrame& frame) {
  for (const RequestId& id : frame.request_ids) {
    const auto [request, version] = find_version(id);
    if (request == nullptr) continue;
    version->may_be_accepted = true;
    if (version->kind == VersionKind::full && !std::exchange(request->is_accepted, true)) {
      if (handlers_.on_accepted) handlers_.on_accepted(request->submission);
      // An endpoint that refuses only some requests does not delay the route.
      if (request->is_routed()) routes_.at(request->route_id).decline_count = 0;
    }
    record_answer({request, version}, endpoint, Answer::accepted);
  }
  return {};
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const RefusedFrame& frame) {
  const MonotonicTime now = read_monotonic_time();
  if (handlers_.on_refusal) handlers_.on_refusal(pool_.get_endpoint(endpoint), frame);
  if (is_outage(frame.code)) pool_.avoid_endpoint(endpoint, now + kOutageAvoidance);
  if (frame.code == ErrorCode::overloaded) {
    pool_.record_overload(endpoint, now + kOverloadAvoidance);
    overload_time_ = now;
  }
  for (const RequestId& id : frame.request_ids) {
    if (const auto [request, version] = find_version(id); request != nullptr) {
      offset_send(*version, endpoint);
      if (version == &request->versions.back() && request->is_routed()) handle_refusal(*request, endpoint, frame, now);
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
    offset_send(request->versions.back(), endpoint);
    requests.push_back(request.get());
  }
  if (other_chain_endpoints_.size() < agreement_count_) return;
  for (OpenRequest* request : requests) {
    request->record_refusal(ErrorCode::invalid_signature, 0);
    const bool is_decided = other_chain_endpoints_.size() >= confirmation_count_ &&
                            std::ranges::none_of(request->versions, &RequestVersion::may_execute);
    finish_request(*request, {.status = is_decided ? FinalStatus::refused : FinalStatus::unknown});
  }
}

bool Client::is_retried(const OpenRequest& request) const {
  return request.is_abandoned || options_.retry_policy == RetryPolicy::all ||
         (options_.retry_policy == RetryPolicy::all_but_orders && !contains_order(request.submission.request));
}

bool Client::fails_before_delay(const OpenRequest& request) const {
  return request.refusal && !is_about_request(*request.refusal) && !request.may_execute() && !is_retried(request);
}

// The endpoint may be paused, so the wait takes at most half of the request's lifetime.
bool Client::awaits_first_connection(const OpenRequest& request, MonotonicTime now) const {
  const Duration elapsed_time = now - request.start_time;
  return !pool_.has_tried_all_endpoints() && elapsed_time < options_.response_timeout &&
         get_expiry_ms(request.submission.request.id) > read_unix_time_ms() + elapsed_time / 1ms &&
         fails_before_delay(request);
}

// Whether the refusal counts towards ending the sending of the last version.
bool Client::is_decisive_refusal(const OpenRequest& request, const RefusedFrame& frame, MonotonicTime now) const {
  if (is_renewable(request) && (request.is_abandoned || is_cancel_only(request.submission.request))) return false;
  if (frame.retry_after_ms == exchange::kInfiniteWaitMs) return true;
  // A gateway compares the expiry with its latest block time, which can lag.
  const bool is_early = frame.code == ErrorCode::expiry_too_late && frame.retry_after_ms > 0 &&
                        frame.retry_after_ms <= verifier_.get_chain().get_genesis().max_request_lifetime_ms;
  if (is_early || !is_about_request(frame.code)) return !is_retried(request);
  if (frame.code != ErrorCode::unknown_account || confirmation_count_ == 1) return true;
  return now >= request.start_time + std::max(kMinAccountGrace, get_max_commit_latency());
}

void Client::handle_refusal(OpenRequest& request, EndpointIndex endpoint, const RefusedFrame& frame,
                            MonotonicTime now) {
  const ErrorCode code = frame.code;
  Route& route = routes_.at(request.route_id);
  if (request.endpoint != endpoint && route.unanswered_copy_count > 0) --route.unanswered_copy_count;
  if (request.versions.back().kind == VersionKind::full) {
    request.record_refusal(code, frame.retry_after_ms);
    if (is_invalid_request(code)) insert_endpoint(request.invalidating_endpoints, endpoint);
    if (request.invalidating_endpoints.size() >= confirmation_count_ && !is_renewable(request))
      return finish_request(request, {.status = FinalStatus::refused});
  }
  const bool is_new_report =
      is_decisive_refusal(request, frame, now) && insert_endpoint(request.refusing_endpoints, endpoint);
  const bool is_confirmed = request.refusing_endpoints.size() >= agreement_count_;
  const bool can_fail_over = is_outage(code) && request.send_count < kMinOutageSendCount &&
                             (pool_.has_usable_endpoint(now) || awaits_first_connection(request, now));
  const bool is_permanent = is_new_report && is_about_request(code) && code != ErrorCode::expiry_too_soon;
  if (is_confirmed && ((!can_fail_over && !request.may_execute()) || is_permanent) &&
      !(request.is_abandoned && is_renewable(request))) {
    if (request.account != nullptr && !has_substitutes(request) && route.endpoint == endpoint)
      route.is_paused |= std::ranges::any_of(request.body.actions, is_cancel_or_revocation);
    return abandon_refused_request(request, now);
  }
  if (request.answer == Answer::awaited && request.endpoint == endpoint) {
    // The missing confirmations are collected without a delay.
    if (is_new_report && !is_confirmed) route.decline_count = 0;
    if (is_cancel_only(request.submission.request)) route.has_refused_cancel = true;
  }
  record_answer({&request, &request.versions.back()}, endpoint, Answer::declined, is_overload(code));
}

Result<void> Client::handle_frame(EndpointIndex /*endpoint*/, const PendingFrame& frame) {
  const bool is_well_formed = for_each_encoded<Receipt>(frame.receipts, [&](const Receipt& receipt) {
    const auto [request, version] = receipt.request_id ? find_version(*receipt.request_id) : OpenVersion{};
    if (request == nullptr) return;
    version->may_be_accepted = true;
    if (version->kind != VersionKind::full || !handlers_.on_pending_result || request->has_pending_result) return;
    request->has_pending_result = true;
    handlers_.on_pending_result(request->submission, frame.height, receipt.encoded_events);
  });
  if (!is_well_formed) return make_error("malformed pending receipts for height {}", frame.height);
  return {};
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const CommittedFrame& frame) {
  const auto header = verifier_.verify_finality(frame.finality);
  if (!header) return header.error();
  verified_time_ms_ = std::max(verified_time_ms_, header->time_ms);
  const MonotonicTime now = read_monotonic_time();
  MonotonicTime earliest_start_time = now;
  Outcome outcome{FinalStatus::committed, &*header};
  const auto handle_receipt = [&](const Receipt& receipt) {
    const auto [request, version] = receipt.request_id ? find_version(*receipt.request_id) : OpenVersion{};
    if (request == nullptr) return;
    // Skips must not lengthen the timeout that detects them. After a needless resend, an earlier endpoint answers too.
    const bool is_from_last_send =
        request->account != nullptr && request->endpoint == endpoint && options_.endpoints.size() > 1;
    // A request that had executed before it was sent is answered at once, without `accepted`.
    if (request->is_accepted)
      earliest_start_time = std::min(earliest_start_time, is_from_last_send ? request->send_time : request->start_time);
    progress_.record_commit(request->start_time, now);
    EndpointProgress& entry_progress = endpoint_progress_[request->endpoint];
    entry_progress.commit_time = now;
    // Of a resent request, an earlier copy may have committed.
    if (request->send_count == 1) entry_progress.send_time = std::max(entry_progress.send_time, request->send_time);
    if (Route* route = find_route(request->route_id); route != nullptr && route->endpoint == endpoint) {
      route->commit_time = now;
      route->failure_count = route->timeout_count = route->decline_count = 0;
      route->failed_endpoints.clear();
    }
    outcome.encoded_events = receipt.encoded_events;
    outcome.executed_id = receipt.request_id;
    finish_executed_request(*request, version->kind, outcome);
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
    const auto [request, version] = find_version(id);
    if (request == nullptr) continue;
    // Without a second report, only this machine's clock can contradict the first.
    const UnixTimeMs max_block_time_ms = read_unix_time_ms() + verifier_.get_chain().get_genesis().max_clock_skew_ms;
    if (confirmation_count_ == 1 && get_expiry_ms(id) > max_block_time_ms)
      return make_error("request {} was reported expired too early", id);
    insert_endpoint(version->expired_endpoints, endpoint);
    if (!finish_if_unexecutable(*request)) record_answer({request, version}, endpoint, Answer::declined);
  }
  return {};
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const UnknownFrame& frame) {
  for (const RequestId& id : frame.request_ids) {
    if (const OpenVersion target = find_version(id); target.request != nullptr) {
      target.request->is_unknown = true;
      record_answer(target, endpoint, Answer::declined);
    }
  }
  return {};
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const SkippedFrame& frame) {
  for (const RequestId& id : frame.request_ids) {
    if (const OpenVersion target = find_version(id); target.request != nullptr)
      record_answer(target, endpoint, Answer::declined, true);
  }
  return {};
}

Result<void> Client::handle_frame(EndpointIndex /*endpoint*/, const FinalityFrame& frame) {
  const auto header = verify_header_chain(frame.finality);
  if (!header) return header.error();
  // Invalid signatures are no wrong answer here: a correct node of another chain sends them too.
  if (header->time_ms >= verified_time_ms_ + kMinVerifiedTimeStepMs && verifier_.verify_finality(frame.finality))
    verified_time_ms_ = header->time_ms;
  return {};
}

}  // namespace furrow::client
