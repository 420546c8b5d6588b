#include "client/route.h"

namespace furrow::client {

bool contains_order(const EncodedRequest& request) {
  const auto decoded = decode<SignedRequest>(request.bytes);
  return decoded && contains_order(decoded->body.actions);
}

bool is_cancel_only(const EncodedRequest& request) {
  const auto decoded = decode<SignedRequest>(request.bytes);
  return decoded && std::ranges::all_of(exchange::get_payload_actions(decoded->body), is_cancel_or_revocation);
}

bool is_invalid_request(ErrorCode code) {
  return code == ErrorCode::malformed || code == ErrorCode::too_large || code == ErrorCode::invalid_signature;
}

bool is_about_request(ErrorCode code) {
  return is_invalid_request(code) || code == ErrorCode::expiry_too_soon || code == ErrorCode::expiry_too_late ||
         code == ErrorCode::unknown_account || code == ErrorCode::superseded;
}

bool is_stall_refusal(ErrorCode code) {
  return code == ErrorCode::no_quorum || code == ErrorCode::consensus_stalled || code == ErrorCode::recovering ||
         code == ErrorCode::syncing;
}

void increment_backoff(std::uint8_t& count) {
  constexpr int kMaxBackoffExponent = 10;
  if (count < kMaxBackoffExponent) ++count;
}

void OpenRequest::record_refusal(ErrorCode code, std::uint32_t delay_ms) {
  // Every refused request gets expiry_too_soon in the end, which would hide the cause.
  if (refusal && code == ErrorCode::expiry_too_soon) return;
  // Another version may have executed. Otherwise the status `skipped` says it.
  if (code == ErrorCode::superseded) return;
  first_refusal = first_refusal.value_or(code);
  refusal = code;
  retry_after_ms = delay_ms;
  refusal_time = read_monotonic_time();
}

std::vector<EndpointIndex> OpenRequest::list_reporting_endpoints() const {
  std::vector<EndpointIndex> endpoints = refusing_endpoints;
  std::ranges::copy(versions.back().expired_endpoints, std::back_inserter(endpoints));
  return endpoints;
}

void Route::set_answer(OpenRequest& request, Answer answer) {
  if (request.answer == Answer::awaited) --awaited_count;
  if (answer == Answer::awaited) ++awaited_count;
  if (request.answer == Answer::accepted) --accepted_count;
  if (answer == Answer::accepted) ++accepted_count;
  if (answer == Answer::declined) has_declined_request = true;
  request.answer = answer;
}

Route::Requests::iterator Route::find_first_unsent() {
  const auto is_unsent = [](const OpenRequest& request) {
    return request.answer != Answer::awaited && request.answer != Answer::accepted;
  };
  std::size_t unsent_count = requests.size() - awaited_count - accepted_count;
  if (2 * unsent_count > requests.size()) return std::ranges::find_if(requests, is_unsent);
  auto position = requests.end();
  while (unsent_count > 0) {
    if (is_unsent(*--position)) --unsent_count;
  }
  return position;
}

void Route::remove_request(OpenRequest& request) {
  set_answer(request, Answer::unsent);
  if (&request == &requests.front()) unanswered_copy_count = 0;
  requests.erase(requests.iterator_to(request));
  if (requests.empty()) return;
  const OpenRequest& oldest = requests.front();
  if (endpoint) {
    attempt_time = std::max(attempt_time, oldest.send_time);
  } else if (oldest.send_count == 0) {
    attempt_time = oldest.start_time;  // The delay ends with the requests that caused it.
  }
}

}  // namespace furrow::client
