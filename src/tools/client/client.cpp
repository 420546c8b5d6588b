#include "client/client.h"

#include "common/assert.h"

namespace furrow::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaintenanceInterval = 50ms;
// A commit takes at most this many block intervals while the leaders are correct.
constexpr int kCommitIntervalCount = 4;
// A route waits before each attempt once this many endpoints have declined it. The delay grows up to the maximum.
constexpr int kMaxImmediateRetryCount = 3;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kMaxRetryDelay = 1s;
// Validators without commits report no expiry. After their refusal, a proof is awaited for this long beyond it.
constexpr UnixTimeMs kStallGraceMs = 1'000;
// Bounds the counts that double a timeout or a fan-out.
constexpr int kMaxBackoffExponent = 10;

void increment_backoff(std::uint8_t& count) {
  if (count < kMaxBackoffExponent) ++count;
}

}  // namespace

Client::Client(ProofVerifier& verifier, ClientOptions options, ClientHandlers handlers)
    : verifier_{verifier},
      options_{std::move(options)},
      handlers_{std::move(handlers)},
      confirmation_count_{1 + options_.max_faulty_endpoints.value_or(verifier.get_chain().get_max_faulty_count())},
      agreement_count_{std::min(confirmation_count_, options_.endpoints.size())},
      pool_{io_context_,
            options_.endpoints,
            options_.response_timeout,
            std::min<std::size_t>(1 + verifier.get_chain().get_max_faulty_count(), options_.endpoints.size()),
            options_.history,
            PoolHandlers{std::bind_front(&Client::handle_message, this),
                         std::bind_front(&Client::handle_disconnect, this)}} {
  run_maintenance(true);
}

Result<void> Client::connect_endpoints(std::optional<Duration> max_extra_wait) {
  while (!pool_.has_tried_all_endpoints() && !is_connected()) io_context_.run_one();
  const MonotonicTime deadline = max_extra_wait ? read_monotonic_time() + *max_extra_wait : MonotonicTime::max();
  while (!pool_.has_tried_all_endpoints() && read_monotonic_time() < deadline)
    io_context_.run_one_for(std::min<Duration>(deadline - read_monotonic_time(), kMaintenanceInterval));
  return pool_.check_connected();
}

void Client::submit_request(Submission submission) {
  if (requests_.size() >= options_.max_open_requests &&
      (requests_.size() / 2 >= options_.max_open_requests || !is_cancel_only(submission.request))) {
    return handlers_.on_outcome(submission, {.status = FinalStatus::refused,
                                             .refusal_code = ErrorCode::overloaded,
                                             .retry_after_ms = kRetryDelay / 1ms,
                                             .first_refusal_code = ErrorCode::overloaded});
  }
  const auto [entry, is_new_request] = requests_.try_emplace(submission.request.id, std::make_unique<OpenRequest>());
  FURROW_ASSERT(is_new_request, "request {} is already open", entry->first);
  const MonotonicTime now = read_monotonic_time();
  OpenRequest& request = *entry->second;
  request.submission = std::move(submission);
  request.start_time = now;
  Route& route = routes_[request.submission.route_key];
  if (route.requests.empty()) {
    route.endpoint = pool_.choose_endpoint(request.submission.route_key, now);
    route.attempt_time = now;
  }
  route.requests.push_back(request);
  if (route.endpoint && !route.has_declined_request) {
    route.set_answer(request, Answer::awaited);
    send_request(request, *route.endpoint, now);
  } else if (!route.has_unsent_cancel && is_cancel_only(request.submission.request)) {
    route.has_unsent_cancel = true;
    if (!route.endpoint && route.is_cancel_due()) start_attempt(request.submission.route_key, now);
  }
}

void Client::send_request(OpenRequest& request, EndpointIndex endpoint, MonotonicTime now) {
  if (request.send_count > 0) ++counters_.resend_count;
  ++request.send_count;
  request.send_time = now;
  pool_.get_connection(endpoint).send_request(request.submission.request.bytes,
                                              request.submission.send_pending_results);
}

void Client::move_route(std::uint32_t route_key, MonotonicTime now) {
  const auto entry = routes_.find(route_key);
  if (entry == routes_.end()) return;
  Route& route = entry->second;
  const std::vector<OpenRequest*> overtaken_requests =
      route.list_overtaken_requests(options_.retry_policy != RetryPolicy::none);
  for (OpenRequest& request : route.requests) route.set_answer(request, Answer::unsent);
  if (route.endpoint) route.failed_endpoints.push_back(*route.endpoint);
  ++route.failure_count;
  Duration delay{};
  if (route.has_declined_request) {
    increment_backoff(route.decline_count);
    delay = std::clamp((route.decline_count - kMaxImmediateRetryCount) * kRetryDelay, Duration{}, kMaxRetryDelay);
    // The endpoints so far may all be faulty. Only bulk traffic waits in spite of that, to spare an overloaded chain.
    if (route.failure_count < agreement_count_ && (route.has_refused_cancel || requests_.size() == 1)) delay = {};
    if (!route.requests.front().confirming_endpoints.empty()) delay = kMaxRetryDelay;
    if (route.is_cancel_due()) delay = {};
  }
  route.has_declined_request = false;
  route.endpoint.reset();
  route.attempt_time = now + delay;
  for (OpenRequest* request : overtaken_requests) {
    if (request->may_execute()) {
      watch_request(*request, now);
    } else {
      stop_refused_request(*request, now);
    }
  }
  if (delay == Duration{}) return start_attempt(route_key, now);
  for (OpenRequest* request : select_requests(route_key, std::bind_front(&Client::fails_before_delay, this))) {
    stop_refused_request(*request, now);
  }
}

// A single endpoint's report of the expiry would be no more reliable than its refusal.
bool Client::needs_expiry(const OpenRequest& request) const {
  if (!options_.confirms_refusal_by_expiry || agreement_count_ == 1) return false;
  return request.has_live_refusal ||
         (request.has_stall_refusal && get_expiry_ms(request.get_id()) > read_unix_time_ms() - kStallGraceMs);
}

void Client::stop_refused_request(OpenRequest& request, MonotonicTime now) {
  if (!needs_expiry(request)) return finish_request(request, {.status = FinalStatus::refused});
  if (get_expiry_ms(request.get_id()) >
      read_unix_time_ms() + verifier_.get_chain().get_genesis().max_request_lifetime_ms)
    return finish_request(request, {.status = FinalStatus::unknown});
  if (std::exchange(request.awaits_expiry, true)) return;
  if (handlers_.on_expiry_wait) handlers_.on_expiry_wait(request.submission, *request.refusal);
  watch_request(request, now);
}

std::vector<OpenRequest*> Client::select_requests(std::uint32_t route_key,
                                                  const std::function<bool(const OpenRequest&)>& predicate) {
  std::vector<OpenRequest*> selected;
  if (const auto entry = routes_.find(route_key); entry != routes_.end()) {
    for (OpenRequest& request : entry->second.requests) {
      if (predicate(request)) selected.push_back(&request);
    }
  }
  return selected;
}

void Client::start_attempt(std::uint32_t route_key, MonotonicTime now) {
  const UnixTimeMs cutoff_ms = read_unix_time_ms() - options_.expiry_grace / 1ms;
  const auto is_unsendable = [&](const OpenRequest& request) {
    return request.send_count > 0 ? is_near_expiry(request) : get_expiry_ms(request.get_id()) <= cutoff_ms;
  };
  for (OpenRequest* request : select_requests(route_key, is_unsendable)) watch_request(*request, now);

  const auto entry = routes_.find(route_key);
  if (entry == routes_.end()) return;
  Route& route = entry->second;
  OpenRequest& oldest = route.requests.front();
  const auto list_excluded = [&] {
    std::vector<EndpointIndex> excluded = oldest.list_reporting_endpoints();
    excluded.insert(excluded.end(), route.failed_endpoints.begin(), route.failed_endpoints.end());
    return excluded;
  };
  if (!route.failed_endpoints.empty() && pool_.choose_endpoints(route_key, now, list_excluded(), 1).empty())
    route.failed_endpoints = {route.failed_endpoints.back()};
  route.endpoint = pool_.choose_endpoint(route_key, now, list_excluded());
  if (!route.endpoint) return;
  if (std::ranges::count(oldest.refusing_endpoints, *route.endpoint) > 0 && !route.is_cancel_due() &&
      awaits_first_connection(oldest, now)) {
    route.endpoint.reset();  // check_routes repeats the attempt.
    return;
  }
  route.attempt_time = now;
  route.has_unsent_cancel = route.has_refused_cancel = false;
  for (OpenRequest& request : route.requests) {
    route.set_answer(request, Answer::awaited);
    send_request(request, *route.endpoint, now);
  }
  if (!needs_concurrent_attempt(oldest, now)) return collect_confirmations(oldest, *route.endpoint, now);
  std::vector<EndpointIndex> excluded = list_excluded();
  excluded.push_back(*route.endpoint);
  std::ranges::copy(send_copies(oldest, std::move(excluded), agreement_count_ - 1, now),
                    std::back_inserter(route.failed_endpoints));
}

// One timeout for each faulty endpoint would exceed any lifetime, so an overdue request goes to enough endpoints at
// once to include a correct one. As the only open request it has no order to keep, and its copies add little load.
bool Client::needs_concurrent_attempt(const OpenRequest& request, MonotonicTime now) const {
  const bool awaits_confirmations = request.refusal && is_about_request(*request.refusal) && !request.may_execute();
  return requests_.size() == 1 && !awaits_confirmations &&
         now >= request.start_time + std::min(get_result_timeout(), options_.resend_timeout);
}

std::vector<EndpointIndex> Client::send_copies(OpenRequest& request, std::vector<EndpointIndex> excluded,
                                               std::size_t count, MonotonicTime now) {
  auto endpoints = pool_.choose_endpoints(request.submission.route_key, now, std::move(excluded), count);
  for (const EndpointIndex endpoint : endpoints) {
    request.confirming_endpoints.push_back(endpoint);
    send_request(request, endpoint, now);
  }
  return endpoints;
}

// The oldest request of a route has no predecessor, so it can be sent to several endpoints at once.
void Client::collect_confirmations(OpenRequest& request, EndpointIndex current_endpoint, MonotonicTime now) {
  std::vector<EndpointIndex> asked = request.list_reporting_endpoints();
  // After a temporary refusal, one validator could accept it while another accepts only its successors.
  if (asked.size() <= 1 || (request.refusal && !is_about_request(*request.refusal))) return;
  asked.push_back(current_endpoint);
  if (asked.size() < agreement_count_) send_copies(request, asked, agreement_count_ - asked.size(), now);
}

// Asks for the missing `expired` reports, and asks twice as many endpoints in each further round.
void Client::watch_request(OpenRequest& request, MonotonicTime now) {
  if (request.watch_round_count == 0) {
    remove_from_route(request);
    watched_requests_.push_back(request);
  }
  const std::size_t count = (confirmation_count_ - request.expired_endpoints.size()) << request.watch_round_count;
  for (const EndpointIndex endpoint :
       pool_.choose_endpoints(request.submission.route_key, now, request.expired_endpoints, count)) {
    ++counters_.watch_count;
    pool_.get_connection(endpoint).watch_request(request.get_id());
  }
  request.send_time = now;
  increment_backoff(request.watch_round_count);
}

void Client::remove_from_route(OpenRequest& request) {
  const auto entry = routes_.find(request.submission.route_key);
  FURROW_ASSERT(entry != routes_.end(), "request {} has no route", request.get_id());
  entry->second.remove_request(request);
  if (entry->second.requests.empty()) routes_.erase(entry);
}

void Client::finish_request(OpenRequest& request, Outcome outcome) {
  outcome.refusal_code = request.refusal.value_or(ErrorCode{});
  outcome.retry_after_ms = request.retry_after_ms;
  if (request.awaits_expiry && outcome.retry_after_ms > 0 && outcome.retry_after_ms != exchange::kInfiniteWaitMs) {
    const std::int64_t elapsed_ms = (read_monotonic_time() - request.start_time) / 1ms;
    outcome.retry_after_ms = static_cast<std::uint32_t>(std::max<std::int64_t>(1, outcome.retry_after_ms - elapsed_ms));
  }
  outcome.first_refusal_code = request.first_refusal;
  if (request.watch_round_count == 0) {
    remove_from_route(request);
  } else {
    watched_requests_.erase(watched_requests_.iterator_to(request));
  }
  const Submission submission = std::move(request.submission);
  requests_.erase(submission.request.id);
  handlers_.on_outcome(submission, outcome);
}

void Client::run_maintenance(bool was_delayed) {
  const MonotonicTime now = read_monotonic_time();
  pool_.connect_endpoints(now);
  // After this thread was held up, the answers that arrived meanwhile are read before any timeout is judged.
  const bool is_delayed = !was_delayed && now > maintenance_timer_.expiry() + kMaintenanceInterval;
  if (!is_delayed) check_routes(now);
  if (now >= next_watch_check_time_) check_watched_requests(now);
  maintenance_timer_.expires_after(kMaintenanceInterval);
  maintenance_timer_.async_wait([this, is_delayed](boost::system::error_code error) {
    if (!error) run_maintenance(is_delayed);
  });
}

void Client::check_routes(MonotonicTime now) {
  const Duration result_timeout = get_result_timeout();
  std::vector<MonotonicTime> earliest_deadlines(options_.endpoints.size(), MonotonicTime::max());
  std::vector<std::uint32_t> due_keys;
  for (const auto& [key, route] : routes_) {
    const int backoff_factor = 1 << route.timeout_count;
    if (now >= route.attempt_time + (route.endpoint ? options_.resend_timeout * backoff_factor : Duration{})) {
      due_keys.push_back(key);
    } else if (route.endpoint) {
      MonotonicTime& deadline = earliest_deadlines[*route.endpoint];
      deadline = std::min(deadline, route.attempt_time + result_timeout * backoff_factor);
    }
  }

  const auto idle_count = static_cast<std::size_t>(std::ranges::count(earliest_deadlines, MonotonicTime::max()));
  for (std::size_t endpoint = 0; endpoint < earliest_deadlines.size(); ++endpoint) {
    const MonotonicTime deadline = earliest_deadlines[endpoint];
    if (deadline == MonotonicTime::max()) continue;
    // While the whole chain stalls, a resend only adds load. A commit of a later request shows that it does not.
    const bool is_slow = now >= deadline && (idle_count + 1 == earliest_deadlines.size() ||
                                             latest_committed_start_time_ > deadline - result_timeout / 2);
    const bool is_silent = !pool_.probe_endpoint(endpoint, now, options_.min_resend_timeout);
    if (!(is_slow || is_silent) || !pool_.demote_endpoint(endpoint, now)) continue;
    for (const auto& [key, route] : routes_) {
      if (route.endpoint == endpoint) due_keys.push_back(key);
    }
  }

  for (const std::uint32_t key : due_keys) {
    const auto entry = routes_.find(key);
    if (entry == routes_.end() || entry->second.attempt_time >= now) continue;
    if (entry->second.endpoint) {
      increment_backoff(entry->second.timeout_count);
      move_route(key, now);
    } else {
      start_attempt(key, now);
    }
  }
}

void Client::check_watched_requests(MonotonicTime now) {
  next_watch_check_time_ = now + kRetryDelay;
  const UnixTimeMs cutoff_ms = read_unix_time_ms() - options_.expiry_grace / 1ms;
  for (auto entry = watched_requests_.begin(); entry != watched_requests_.end();) {
    OpenRequest& request = *entry;
    ++entry;
    const bool is_refused = request.refusal && !request.may_execute() && !needs_expiry(request);
    if (get_expiry_ms(request.get_id()) > cutoff_ms && !(is_refused && request.awaits_expiry)) {
      if (now >= request.send_time + kMaxRetryDelay * (1 << request.watch_round_count)) watch_request(request, now);
    } else if (is_refused) {
      finish_request(request, {.status = FinalStatus::refused});
    } else {
      finish_request(request, {.status = request.is_unknown ? FinalStatus::unknown : FinalStatus::unanswered});
    }
  }
}

void Client::handle_disconnect(EndpointIndex endpoint) {
  ++counters_.disconnect_count;
  std::vector<std::uint32_t> keys;
  for (const auto& [key, route] : routes_) {
    if (route.endpoint == endpoint) keys.push_back(key);
  }
  const MonotonicTime now = read_monotonic_time();
  for (const std::uint32_t key : keys) move_route(key, now);
}

Duration Client::get_max_commit_latency() const {
  return kCommitIntervalCount * verifier_.get_chain().get_block_interval();
}

Duration Client::get_result_timeout() const {
  return std::max(options_.min_resend_timeout, commit_latency_.get_upper_bound(2 * get_max_commit_latency()));
}

// Validators refuse a request that has less than one block interval left.
bool Client::is_near_expiry(const OpenRequest& request) const {
  return get_expiry_ms(request.get_id()) < read_unix_time_ms() + verifier_.get_chain().get_genesis().block_interval_ms;
}

OpenRequest* Client::find_request(const RequestId& id) {
  const auto entry = requests_.find(id);
  return entry == requests_.end() ? nullptr : entry->second.get();
}

Route* Client::find_route(const OpenRequest& request, EndpointIndex endpoint) {
  if (request.watch_round_count > 0) return nullptr;
  Route& route = routes_.at(request.submission.route_key);
  return route.endpoint == endpoint ? &route : nullptr;
}

}  // namespace furrow::client
