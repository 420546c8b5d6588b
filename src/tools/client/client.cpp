#include "client/client.h"

#include "common/assert.h"
#include "common/clock.h"

namespace furrow::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaintenanceInterval = 100ms;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kOverloadAvoidance = 100ms;
constexpr Duration kOutageAvoidance = 500ms;
constexpr Duration kWrongAnswerAvoidance = 60s;
// The delay doubles with each failed attempt, this many times.
constexpr std::uint8_t kMaxBackoffExponent = 3;
// How long after its avoidance ends an endpoint still gets no duplicates.
constexpr Duration kDuplicateAvoidance = 1s;

bool is_outage(ErrorCode code) {
  return code == ErrorCode::no_quorum || code == ErrorCode::consensus_stalled || code == ErrorCode::recovering ||
         code == ErrorCode::syncing || code == ErrorCode::disk_full;
}

bool is_overload(ErrorCode code) { return code == ErrorCode::overloaded || code == ErrorCode::rate_limited; }

}  // namespace

Client::Client(ProofVerifier& verifier, ClientOptions options, ClientHandlers handlers)
    : verifier_{verifier},
      options_{std::move(options)},
      handlers_{std::move(handlers)},
      pool_{io_context_, options_.endpoints, options_.response_timeout, options_.history,
            PoolHandlers{std::bind_front(&Client::handle_message, this),
                         std::bind_front(&Client::handle_disconnect, this)}} {
  run_maintenance();
}

Result<void> Client::connect_endpoints() {
  while (!pool_.has_tried_all_endpoints()) io_context_.run_one();
  return pool_.check_connected();
}

void Client::submit_request(Submission submission) {
  if (requests_.size() >= options_.max_open_requests) {
    return handlers_.on_outcome(submission, {.status = FinalStatus::refused, .refusal_code = ErrorCode::overloaded});
  }
  const RequestId id = submission.request.id;
  const auto [entry, is_new] = requests_.try_emplace(id, OpenRequest{std::move(submission), submission_count_++});
  FURROW_ASSERT(is_new, "request {} is already open", id);
  retry_request(entry->second, read_monotonic_time());
}

void Client::retry_request(OpenRequest& request, MonotonicTime now) {
  const auto endpoint = pool_.choose_endpoint(request.submission.route_key, now, request.endpoint);
  if (!endpoint) return;
  request.may_execute = request.may_execute || (request.send_count > 0 && !request.refusal);
  if (!request.may_execute ||
      (request.send_count < kMaxSendCount && pool_.get_avoidance_end_time(*endpoint) + kDuplicateAvoidance <= now)) {
    return send_request(request, *endpoint, now);
  }
  request.retry_time = now + options_.resend_timeout;
  if (std::exchange(request.is_answer_expected, true)) return;
  ++counters_.watch_count;
  request.endpoint = endpoint;
  pool_.get_connection(*endpoint).watch_request(request.submission.request.id);
}

void Client::send_request(OpenRequest& request, EndpointIndex endpoint, MonotonicTime now) {
  if (request.send_count++ > 0) ++counters_.resend_count;
  request.endpoint = endpoint;
  request.refusal.reset();
  request.is_answer_expected = true;
  request.retry_time = now + options_.resend_timeout * std::min(request.send_count, kMaxSendCount);
  pool_.get_connection(endpoint).send_request(request.submission.request.bytes,
                                              request.submission.send_pending_results);
}

void Client::schedule_retry(OpenRequest& request, MonotonicTime now) {
  request.is_answer_expected = false;
  request.retry_time = now + kRetryDelay * (1 << request.backoff_exponent);
  if (request.backoff_exponent < kMaxBackoffExponent) ++request.backoff_exponent;
}

void Client::finish_request(const RequestId& id, const Outcome& outcome) {
  const auto entry = requests_.find(id);
  if (entry == requests_.end()) return;
  const Submission submission = std::move(entry->second.submission);
  requests_.erase(entry);
  handlers_.on_outcome(submission, outcome);
}

Client::OpenRequest* Client::find_request(const RequestId& id) {
  const auto entry = requests_.find(id);
  return entry == requests_.end() ? nullptr : &entry->second;
}

void Client::run_maintenance() {
  const MonotonicTime now = read_monotonic_time();
  pool_.connect_endpoints(now);
  abandon_overdue_requests();
  retry_due_requests(now);
  maintenance_timer_.expires_after(kMaintenanceInterval);
  maintenance_timer_.async_wait([this](boost::system::error_code error) {
    if (!error) run_maintenance();
  });
}

void Client::retry_due_requests(MonotonicTime now) {
  std::vector<OpenRequest*> due_requests;
  for (auto& [id, request] : requests_) {
    if (request.retry_time <= now) due_requests.push_back(&request);
  }
  std::ranges::sort(due_requests, {}, &OpenRequest::submission_index);
  for (OpenRequest* request : due_requests) retry_request(*request, now);
}

void Client::abandon_overdue_requests() {
  const UnixTimeMs cutoff_ms = read_unix_time_ms() - options_.expiry_grace / 1ms;
  std::vector<std::pair<RequestId, Outcome>> outcomes;
  for (const auto& [id, request] : requests_) {
    if (get_expiry_ms(id) > cutoff_ms) continue;
    Outcome outcome{.status = request.is_unknown ? FinalStatus::unknown : FinalStatus::unanswered};
    if (request.refusal && !request.may_execute) {
      outcome = {.status = FinalStatus::refused, .refusal_code = *request.refusal};
    }
    outcomes.emplace_back(id, outcome);
  }
  for (const auto& [id, outcome] : outcomes) finish_request(id, outcome);
}

void Client::handle_disconnect(EndpointIndex endpoint) {
  ++counters_.disconnect_count;
  const MonotonicTime now = read_monotonic_time();
  for (auto& [id, request] : requests_) {
    if (request.endpoint == endpoint && std::exchange(request.is_answer_expected, false)) request.retry_time = now;
  }
  retry_due_requests(now);
}

void Client::handle_message(EndpointIndex endpoint, ByteView message) {
  const auto frame = decode<ServerFrame>(message);
  const auto dispatch_frame = [&](const auto& alternative) -> Result<void> {
    // Pending results are reported once, as information, so a retraction needs no action.
    if constexpr (requires { handle_frame(endpoint, alternative); }) return handle_frame(endpoint, alternative);
    return {};
  };
  const Result<void> result =
      frame ? std::visit(dispatch_frame, *frame) : make_error("malformed frame of {} bytes", message.size());
  if (result) return;
  pool_.avoid_endpoint(endpoint, read_monotonic_time() + kWrongAnswerAvoidance);
  pool_.get_connection(endpoint).close_connection(result.error());
  if (handlers_.on_wrong_answer) {
    handlers_.on_wrong_answer(make_error("{}: {}", pool_.get_endpoint(endpoint).get_url(), result.error().message));
  }
}

Result<void> Client::handle_frame(EndpointIndex /*endpoint*/, const AcceptedFrame& frame) {
  if (!handlers_.on_accepted) return {};
  for (const RequestId& id : frame.request_ids) {
    OpenRequest* request = find_request(id);
    if (request != nullptr && !std::exchange(request->is_accepted, true)) handlers_.on_accepted(request->submission);
  }
  return {};
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const RefusedFrame& frame) {
  const MonotonicTime now = read_monotonic_time();
  if (is_outage(frame.code)) pool_.avoid_endpoint(endpoint, now + kOutageAvoidance);
  if (frame.code == ErrorCode::overloaded) pool_.avoid_endpoint(endpoint, now + kOverloadAvoidance);
  const bool can_fail_over = is_outage(frame.code) && pool_.has_usable_endpoint(now);
  const bool can_retry = options_.retry_refusals && (is_outage(frame.code) || is_overload(frame.code));
  for (const RequestId& id : frame.request_ids) {
    OpenRequest* request = find_request(id);
    if (request == nullptr || request->endpoint != endpoint) continue;
    request->refusal = frame.code;
    if (can_fail_over && request->send_count < kMaxSendCount) {
      request->is_answer_expected = false;
      retry_request(*request, now);
    } else if (can_retry || request->may_execute) {
      schedule_retry(*request, now);
    } else {
      finish_request(id, {.status = FinalStatus::refused, .refusal_code = frame.code});
    }
  }
  return {};
}

Result<void> Client::handle_frame(EndpointIndex /*endpoint*/, const PendingFrame& frame) {
  const bool is_well_formed = for_each_encoded<Receipt>(frame.receipts, [&](const Receipt& receipt) {
    OpenRequest* request = receipt.request_id ? find_request(*receipt.request_id) : nullptr;
    if (request == nullptr || !handlers_.on_pending_result || std::exchange(request->has_pending_result, true)) return;
    handlers_.on_pending_result(request->submission, frame.height, receipt.encoded_events);
  });
  if (!is_well_formed) return make_error("malformed pending receipts for height {}", frame.height);
  return {};
}

Result<void> Client::handle_frame(EndpointIndex /*endpoint*/, const CommittedFrame& frame) {
  const auto header = verifier_.verify_finality(frame.finality);
  if (!header) return header.error();
  for (const PageProof& page : frame.pages) {
    FURROW_RETURN_IF_ERROR(verify_page(*header, page));
    const bool is_well_formed = for_each_encoded<Receipt>(page.page, [&](const Receipt& receipt) {
      if (!receipt.request_id) return;
      finish_request(*receipt.request_id, {FinalStatus::committed, &*header, receipt.encoded_events});
    });
    if (!is_well_formed) return make_error("malformed result page {} of height {}", page.page_index, header->height);
  }
  return {};
}

Result<void> Client::handle_frame(EndpointIndex /*endpoint*/, const ExpiredFrame& frame) {
  const UnixTimeMs max_block_time_ms = read_unix_time_ms() + verifier_.get_chain().get_genesis().max_clock_skew_ms;
  for (const RequestId& id : frame.request_ids) {
    if (get_expiry_ms(id) > max_block_time_ms) return make_error("request {} was reported expired too early", id);
    finish_request(id, {.status = FinalStatus::expired});
  }
  return {};
}

Result<void> Client::handle_frame(EndpointIndex endpoint, const UnknownFrame& frame) {
  for (const RequestId& id : frame.request_ids) {
    OpenRequest* request = find_request(id);
    if (request == nullptr || request->endpoint != endpoint) continue;
    request->is_unknown = true;
    schedule_retry(*request, read_monotonic_time());
  }
  return {};
}

}  // namespace furrow::client
