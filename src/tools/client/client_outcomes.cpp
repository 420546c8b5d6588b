#include "client/client.h"

// How a request ends. That it did not execute needs a receipt of its session, or the reports of enough endpoints to
// include a correct one.
namespace furrow::client {
namespace {

using namespace std::chrono_literals;

// Doubles with each round of watches.
constexpr Duration kWatchInterval = 1s;

std::optional<std::uint64_t> find_previous_number(ByteView encoded_events) {
  std::optional<std::uint64_t> number;
  for_each_encoded<exchange::Event>(encoded_events, [&](const exchange::Event& event) {
    if (const auto* advanced = std::get_if<exchange::SessionAdvanced>(&event)) number = advanced->previous_number;
  });
  return number;
}

}  // namespace

bool Client::has_substitutes(const OpenRequest& request) const {
  return request.account != nullptr && options_.retry_policy != RetryPolicy::none;
}

bool Client::is_renewable(const OpenRequest& request) const {
  return request.account != nullptr && request.account->is_renewable(request, read_time());
}

bool Client::is_unexecutable(const RequestVersion& version) const {
  return version.expired_endpoints.size() >= confirmation_count_ ||
         (confirmation_count_ == 1 && !version.may_execute());
}

FinalStatus Client::get_failure_status(const OpenRequest& request) const {
  const bool may_be_accepted = std::ranges::any_of(request.versions, [](const RequestVersion& version) {
    return version.kind == VersionKind::full && version.may_execute();
  });
  if (request.refusal && (request.is_refused || !may_be_accepted)) return FinalStatus::refused;
  return is_near_expiry(request) || request.versions.front().expired_endpoints.size() >= confirmation_count_
             ? FinalStatus::expired
             : FinalStatus::skipped;
}

void Client::abandon_refused_request(OpenRequest& request, MonotonicTime now) {
  const bool is_no_op_refused = request.versions.back().kind == VersionKind::no_op;
  request.is_refused |= !is_no_op_refused;
  if (finish_if_unexecutable(request)) return;
  // Without a substitute only the reports of its expiry decide it. That needs enough endpoints, and a near expiry.
  const bool can_be_proven = has_substitutes(request) && !is_no_op_refused;
  const bool can_be_decided =
      request.refusal != ErrorCode::expiry_too_late && (can_be_proven || agreement_count_ == confirmation_count_);
  if (request.refusal && !can_be_decided && !is_renewable(request))
    return finish_request(request, {.status = FinalStatus::unknown});
  if (is_no_op_refused) return stop_sending(request, now);
  if (handlers_.on_abandoned && request.refusal) handlers_.on_abandoned(request.submission, *request.refusal);
  abandon_request(request, now);
}

void Client::abandon_request(OpenRequest& request, MonotonicTime now) {
  if (!has_substitutes(request)) return stop_sending(request, now);
  request.is_abandoned = true;
  if (finish_if_unexecutable(request)) return;
  request.refusing_endpoints.clear();
  Route& route = routes_.at(request.route_id);
  route.set_answer(request, Answer::unsent);
  route.failure_count = 0;
  changed_routes_.insert(request.route_id);
  watch_request(request, now);
}

void Client::stop_sending(OpenRequest& request, MonotonicTime now) {
  request.is_abandoned = true;
  changed_routes_.insert(request.route_id);
  remove_from_route(request);
  if (!finish_if_unexecutable(request) && !request.is_watched()) watch_request(request, now);
}

// Asks for the missing `expired` reports, and asks twice as many endpoints in each further round.
void Client::watch_request(OpenRequest& request, MonotonicTime now) {
  if (!request.is_watched()) watched_requests_.push_back(request);
  for (RequestVersion& version : request.versions) {
    if (!request.is_sent() || version.kind == VersionKind::no_op || is_unexecutable(version)) continue;
    const std::size_t count = (confirmation_count_ - version.expired_endpoints.size()) << request.watch_round_count;
    for (const EndpointIndex endpoint :
         pool_.choose_endpoints(request.submission.route_key, now, version.expired_endpoints, count))
      watch_version(version, endpoint);
  }
  request.watch_time = now;
  increment_backoff(request.watch_round_count);
}

void Client::watch_version(RequestVersion& version, EndpointIndex endpoint) {
  if (is_unexecutable(version)) return;
  version.may_be_accepted = version.may_execute();  // The refusal of a watch must not offset a send.
  ++counters_.watch_count;
  pool_.get_connection(endpoint).watch_request(version.request.id);
}

void Client::check_watched_requests(MonotonicTime now) {
  const UnixTimeMs cutoff_ms = read_unix_time_ms() - (options_.expiry_grace / 1ms);
  for (auto entry = watched_requests_.begin(); entry != watched_requests_.end();) {
    OpenRequest& request = *entry++;
    if (get_last_effect_time_ms(request.versions) > cutoff_ms || is_renewable(request)) {
      if (now >= request.watch_time + kWatchInterval * (1 << request.watch_round_count)) watch_request(request, now);
    } else if (!finish_if_unexecutable(request)) {
      const bool is_answered = request.is_unknown || request.is_refused;
      finish_request(request, {.status = is_answered ? FinalStatus::unknown : FinalStatus::unanswered});
    }
  }
}

bool Client::finish_if_unexecutable(OpenRequest& request) {
  const auto may_take_effect = [&](const RequestVersion& version) {
    return version.kind != VersionKind::no_op && !is_unexecutable(version);
  };
  if ((request.is_sent() && std::ranges::any_of(request.versions, may_take_effect)) || is_renewable(request))
    return false;
  finish_request(request, {.status = get_failure_status(request)});
  return true;
}

void Client::finish_executed_request(OpenRequest& request, VersionKind kind, Outcome outcome) {
  if (request.account != nullptr) {
    // Most receipts have no earlier open request to disprove, and need not be decoded.
    const bool is_oldest = &request.session->requests.front() == &request;
    const auto previous_number = is_oldest ? std::nullopt : find_previous_number(outcome.encoded_events);
    for (VersionedRequest* entry : request.account->apply_receipt(
             request, kind, previous_number.value_or(request.number), outcome.header->time_ms)) {
      auto& disproved = static_cast<OpenRequest&>(*entry);
      finish_request(disproved, {.status = get_failure_status(disproved)});
    }
  }
  if (kind != VersionKind::full) outcome.status = get_failure_status(request);
  finish_request(request, outcome);
}

void Client::remove_from_route(OpenRequest& request) {
  if (!request.is_routed()) return;
  const auto entry = routes_.find(request.route_id);
  Route& route = entry->second;
  route.remove_request(request);
  // The route may have waited only for the answer to this request.
  if (route.is_declined() || route.can_resume()) changed_routes_.insert(request.route_id);
  if (route.requests.empty()) routes_.erase(entry);
}

void Client::finish_request(OpenRequest& request, Outcome outcome) {
  outcome.refusal_code = request.refusal.value_or(ErrorCode{});
  outcome.first_refusal_code = request.first_refusal;
  outcome.retry_after_ms = request.retry_after_ms;
  if (request.is_watched() && outcome.retry_after_ms > 0 && outcome.retry_after_ms != exchange::kInfiniteWaitMs) {
    const std::int64_t elapsed_ms = (read_monotonic_time() - request.refusal_time) / 1ms;
    outcome.retry_after_ms = static_cast<std::uint32_t>(std::max<std::int64_t>(1, outcome.retry_after_ms - elapsed_ms));
  }
  if (request.is_sent()) outcome.sent_versions = request.versions;
  remove_from_route(request);
  if (request.account != nullptr) {
    const bool is_decided = outcome.status != FinalStatus::unknown && outcome.status != FinalStatus::unanswered;
    AccountSessions::remove_request(request, is_decided);
    // The requests that name it in `after` must be signed again.
    if (outcome.header == nullptr) changed_routes_.insert(request.route_id);
    for (const RequestVersion& version : request.versions) requests_by_version_.erase(version.request.id);
  }
  const auto entry = requests_.find(request.submission.request.id);
  const std::unique_ptr<OpenRequest> finished = std::move(entry->second);
  requests_.erase(entry);
  handlers_.on_outcome(finished->submission, outcome);
}

}  // namespace furrow::client
