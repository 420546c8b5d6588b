#include "client/route.h"

#include <set>

namespace furrow::client {
namespace {

// The state that some requests can affect. A deposit affects none that matters to the order of execution.
struct Footprint {
  std::set<exchange::ClientOrderId> order_ids;
  bool is_whole_account = false;

  void add_request(const EncodedRequest& request) {
    const auto decoded = decode<SignedRequest>(request.bytes);
    if (!decoded) return;
    const auto add_action = [&]<typename Action>(const Action& action) {
      if constexpr (requires { action.client_order_id; }) {
        order_ids.insert(action.client_order_id);
      } else if constexpr (!std::is_same_v<Action, exchange::Deposit> &&
                           !std::is_same_v<Action, exchange::DepositOnce>) {
        is_whole_account = true;
      }
    };
    for (const exchange::Action& action : decoded->body.actions) std::visit(add_action, action);
  }

  [[nodiscard]] bool overlaps_request(const EncodedRequest& request) const {
    Footprint other;
    other.add_request(request);
    return is_whole_account || other.is_whole_account ||
           std::ranges::any_of(other.order_ids, [&](exchange::ClientOrderId id) { return order_ids.contains(id); });
  }
};

// It is reported without a wait for the expiry: the request is invalid, or its expiry is too distant to await.
bool is_immediate_refusal(ErrorCode code) {
  return is_about_request(code) && code != ErrorCode::expiry_too_soon && code != ErrorCode::unknown_account;
}

}  // namespace

bool contains_order(std::span<const exchange::Action> actions) {
  return std::ranges::any_of(actions, [](const exchange::Action& action) {
    return std::holds_alternative<exchange::PlaceOrder>(action) ||
           std::holds_alternative<exchange::ReplaceOrder>(action);
  });
}

bool contains_order(const EncodedRequest& request) {
  const auto decoded = decode<SignedRequest>(request.bytes);
  return decoded && contains_order(decoded->body.actions);
}

bool is_cancel_only(const EncodedRequest& request) {
  const auto decoded = decode<SignedRequest>(request.bytes);
  return decoded && exchange::is_cancel_only(decoded->body);
}

bool is_about_request(ErrorCode code) {
  return code == ErrorCode::malformed || code == ErrorCode::too_large || code == ErrorCode::invalid_signature ||
         code == ErrorCode::expiry_too_soon || code == ErrorCode::expiry_too_late || code == ErrorCode::unknown_account;
}

bool is_stall_refusal(ErrorCode code) {
  return code == ErrorCode::no_quorum || code == ErrorCode::consensus_stalled || code == ErrorCode::recovering ||
         code == ErrorCode::syncing;
}

void OpenRequest::record_refusal(ErrorCode code, std::uint32_t delay_ms) {
  // Every refused request gets expiry_too_soon in the end, which would hide the cause.
  if (refusal && code == ErrorCode::expiry_too_soon) return;
  first_refusal = first_refusal.value_or(code);
  refusal = code;
  if (is_stall_refusal(code)) {
    has_stall_refusal = true;
  } else if (!is_immediate_refusal(code)) {
    has_live_refusal = true;
  }
  retry_after_ms = delay_ms;
}

std::vector<EndpointIndex> OpenRequest::list_reporting_endpoints() const {
  std::vector<EndpointIndex> endpoints = refusing_endpoints;
  endpoints.insert(endpoints.end(), expired_endpoints.begin(), expired_endpoints.end());
  return endpoints;
}

void Route::set_answer(OpenRequest& request, Answer answer) {
  if (request.answer == Answer::awaited) --awaited_count;
  if (answer == Answer::awaited) ++awaited_count;
  if (answer == Answer::declined) has_declined_request = true;
  request.answer = answer;
}

void Route::remove_request(OpenRequest& request) {
  set_answer(request, Answer::unsent);
  requests.erase(requests.iterator_to(request));
  if (requests.empty()) return;
  const OpenRequest& oldest = requests.front();
  if (endpoint) {
    attempt_time = std::max(attempt_time, oldest.send_time);
  } else if (oldest.send_count == 0) {
    attempt_time = oldest.start_time;  // The delay ends with the requests that caused it.
  }
}

std::vector<OpenRequest*> Route::list_overtaken_requests(bool only_dependent) {
  std::vector<OpenRequest*> overtaken;
  if (!has_declined_request) return overtaken;
  std::optional<Footprint> accepted;
  std::optional<Footprint> accepted_without_cancels;
  for (auto request = requests.rbegin(); request != requests.rend(); ++request) {
    const EncodedRequest& encoded = request->submission.request;
    if (request->answer == Answer::accepted) {
      (accepted ? *accepted : accepted.emplace()).add_request(encoded);
      if (!only_dependent || is_cancel_only(encoded)) continue;
      (accepted_without_cancels ? *accepted_without_cancels : accepted_without_cancels.emplace()).add_request(encoded);
    } else if (request->answer == Answer::declined && request->refusal && accepted) {
      const auto& successors = only_dependent && is_cancel_only(encoded) ? accepted_without_cancels : accepted;
      if (!only_dependent || (successors && successors->overlaps_request(encoded))) overtaken.push_back(&*request);
    }
  }
  return overtaken;
}

}  // namespace furrow::client
