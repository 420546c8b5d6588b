#include "client/client.h"

#include "common/assert.h"

namespace furrow::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaintenanceInterval = 50ms;
// A longer route is scanned once in each kMaintenanceInterval. A scan for each answer would take quadratic time.
constexpr std::size_t kMaxShortRouteLength = 64;
// A commit takes at most this many block intervals while the leaders are correct.
constexpr int kCommitIntervalCount = 4;
// A route waits before each attempt once this many endpoints have declined it. The delay grows up to the maximum.
constexpr int kMaxImmediateRetryCount = 3;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kMaxRetryDelay = 1s;
// The verified block time, from which a request's deadline counts, lags by up to this interval.
constexpr std::uint32_t kFinalityIntervalMs = 1'000;
// For this long after a submission, a presigned request can name an executed number in `after` and still be sent as is.
constexpr Duration kAccountRetention = 5s;

bool is_long(const Route& route) { return route.requests.size() > kMaxShortRouteLength; }

std::vector<EndpointIndex> list_excluded_endpoints(const Route& route) {
  std::vector<EndpointIndex> excluded = route.requests.front().list_reporting_endpoints();
  excluded.insert(excluded.end(), route.failed_endpoints.begin(), route.failed_endpoints.end());
  return excluded;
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
            PoolHandlers{std::bind_front(&Client::handle_connect, this), std::bind_front(&Client::handle_message, this),
                         std::bind_front(&Client::handle_disconnect, this)}},
      verified_time_ms_{verifier.find_highest_proven_header().value_or(ExecutionHeader{}).time_ms} {
  run_maintenance(true);
}

Result<void> Client::connect_endpoints(std::optional<Duration> max_extra_wait) {
  while (!pool_.has_tried_all_endpoints() && !is_connected()) io_context_.run_one();
  const MonotonicTime deadline = max_extra_wait ? read_monotonic_time() + *max_extra_wait : MonotonicTime::max();
  while ((!pool_.has_tried_all_endpoints() || (max_extra_wait && is_connected() && verified_time_ms_ == 0)) &&
         read_monotonic_time() < deadline)
    io_context_.run_one_for(std::min<Duration>(deadline - read_monotonic_time(), kMaintenanceInterval));
  return pool_.check_connected();
}

void Client::submit_request(Submission submission) {
  if (requests_.size() >= options_.max_open_requests &&
      (requests_.size() / 2 >= options_.max_open_requests || !is_cancel_only(submission.request))) {
    return handlers_.on_outcome(submission, {.status = FinalStatus::refused,
                                             .first_refusal_code = ErrorCode::overloaded,
                                             .refusal_code = ErrorCode::overloaded,
                                             .retry_after_ms = kRetryDelay / 1ms});
  }
  const auto [entry, is_new_request] = requests_.try_emplace(submission.request.id, std::make_unique<OpenRequest>());
  FURROW_ASSERT(is_new_request, "request {} is already open", entry->first);
  const MonotonicTime now = read_monotonic_time();
  OpenRequest& request = *entry->second;
  request.submission = std::move(submission);
  request.start_time = now;
  request.versions.push_back({request.submission.request});
  request.route_id = request.submission.route_key;
  if (request.submission.session_signer != nullptr) join_session(request, now);
  Route& route = routes_[request.route_id];
  if (route.requests.empty()) {
    route.key = request.submission.route_key;
    route.endpoint = pool_.choose_endpoint(route.key, now);
    route.attempt_time = now;
  }
  route.requests.push_back(request);
  if (route.can_send() && (route.has_backlog || route.is_window_full())) {
    route.has_backlog = true;
    deferred_routes_.insert(request.route_id);
  } else if (route.can_send()) {
    if (!send_if_due(request, route, now)) stop_sending(request, now);
  } else if (!route.has_unsent_cancel && is_cancel_only(request.submission.request)) {
    route.has_unsent_cancel = true;
    if (!route.endpoint && route.is_cancel_due()) start_attempt(request.route_id, now);
  }
  if (!changed_routes_.empty()) update_routes(now);
}

void Client::join_session(OpenRequest& request, MonotonicTime now) {
  auto decoded = decode<SignedRequest>(request.submission.request.bytes);
  FURROW_ASSERT(decoded && exchange::find_sequence(decoded->body) != nullptr,
                "request {} has a session_signer but no sequence", request.submission.request.id);
  exchange::RequestBody& body = decoded->body;
  // Two sessions with one route id would only share their endpoint.
  request.route_id = body.signer.get_prefix() + body.nonce;
  Account& account = accounts_[exchange::get_account_key(body)];
  if (!account.sessions) {
    account.sessions =
        std::make_unique<AccountSessions>(verifier_.get_chain(), options_.retry_policy != RetryPolicy::none);
  }
  account.submission_time = now;
  request.account = account.sessions.get();
  request.account->add_request(request, std::move(body), *request.submission.session_signer, read_time());
}

SendStep Client::prepare_send(OpenRequest& request) {
  const bool is_lost = request.answer == Answer::unsent;
  if (request.account != nullptr) return request.account->prepare_send(request, read_time(), is_lost);
  request.send_index = 1;
  return is_lost ? SendStep::send : SendStep::keep;
}

bool Client::send_if_due(OpenRequest& request, Route& route, MonotonicTime now) {
  const SendStep step = prepare_send(request);
  if (step == SendStep::stop || step == SendStep::keep) return step == SendStep::keep;
  if (&request == &route.requests.front()) route.attempt_time = now;
  if (step == SendStep::wait) {
    waiting_routes_.insert(request.route_id);
  } else {
    const RequestVersion& version = request.versions.back();
    const bool is_new_version = version.request.id != request.submission.request.id &&
                                requests_by_version_.emplace(version.request.id, &request).second;
    if (is_new_version && version.kind != VersionKind::no_op) request.watch_round_count = 0;
    request.endpoint = *route.endpoint;
    route.set_answer(request, Answer::awaited);
    // This endpoint reports the execution of an earlier version only if it is asked.
    for (RequestVersion& earlier : std::span{request.versions}.first(request.versions.size() - 1))
      watch_version(earlier, request.endpoint);
    send_request(request, request.endpoint, now);
  }
  if (request.is_abandoned && request.watch_round_count == 0) watch_request(request, now);
  return true;
}

void Client::send_request(OpenRequest& request, EndpointIndex endpoint, MonotonicTime now) {
  if (request.send_count > 0) ++counters_.resend_count;
  ++request.send_count;
  request.send_time = now;
  RequestVersion& version = request.versions.back();
  version.unrefused_sends.push_back(endpoint);
  pool_.get_connection(endpoint).send_request(version.request.bytes, request.submission.send_pending_results);
}

void Client::update_routes(MonotonicTime now) {
  changed_routes_.merge(waiting_routes_);
  while (!changed_routes_.empty()) {
    const RouteId route_id = changed_routes_.extract(changed_routes_.begin()).value();
    if (Route* route = find_route(route_id); route != nullptr && route->is_declined()) {
      move_route(route_id, now, false);
    } else if (route != nullptr && route->can_resume()) {
      route->is_paused = false;
      send_due_requests(route_id, now);
    } else if (route != nullptr && is_long(*route)) {
      deferred_routes_.insert(route_id);
    } else {
      send_due_requests(route_id, now);
    }
  }
}

void Client::send_due_requests(RouteId route_id, MonotonicTime now) {
  Route* route = find_route(route_id);
  if (route == nullptr || !route->can_send()) return;
  std::vector<OpenRequest*> stopped_requests;
  // Of a long open-loop session, a request in flight is signed again only once its skip is reported.
  const bool keeps_sent_requests = is_long(*route) && !has_substitutes(route->requests.front());
  auto first = route->requests.begin();
  if (keeps_sent_requests) {
    route->has_backlog = false;
    first = route->find_first_unsent();
  }
  for (OpenRequest& request : std::ranges::subrange{first, route->requests.end()}) {
    if (keeps_sent_requests && request.answer != Answer::unsent) continue;
    route->has_backlog = route->is_window_full();
    if (route->has_backlog) break;
    if (!send_if_due(request, *route, now)) stopped_requests.push_back(&request);
  }
  if (route->has_backlog) deferred_routes_.insert(route_id);
  for (OpenRequest* request : stopped_requests) stop_sending(*request, now);
}

void Client::move_route(RouteId route_id, MonotonicTime now, bool is_endpoint_lost) {
  const auto entry = routes_.find(route_id);
  if (entry == routes_.end()) return;
  Route& route = entry->second;
  for (OpenRequest& request : route.requests) {
    // A later request of the session could overtake one that stayed, which would then never execute.
    if (is_endpoint_lost || request.account != nullptr || request.answer != Answer::accepted)
      route.set_answer(request, Answer::unsent);
  }
  if (route.endpoint) route.failed_endpoints.push_back(*route.endpoint);
  ++route.failure_count;
  Duration delay{};
  if (route.has_declined_request) {
    increment_backoff(route.decline_count);
    delay = std::clamp((route.decline_count - kMaxImmediateRetryCount) * kRetryDelay, Duration{}, kMaxRetryDelay);
    // The endpoints so far may all be faulty. Only bulk traffic waits in spite of that, to spare an overloaded chain.
    if (route.failure_count < agreement_count_ && (route.has_refused_cancel || requests_.size() == 1)) delay = {};
    if (route.unanswered_copy_count > 0) delay = kMaxRetryDelay;
    if (route.is_cancel_due()) delay = {};
  }
  route.has_declined_request = route.is_draining = route.is_paused = false;
  route.endpoint.reset();
  route.attempt_time = now + delay;
  if (delay == Duration{}) return start_attempt(route_id, now);
  for (OpenRequest* request : select_requests(route_id, std::bind_front(&Client::fails_before_delay, this)))
    abandon_refused_request(*request, now);
}

std::vector<OpenRequest*> Client::select_requests(RouteId route_id,
                                                  const std::function<bool(const OpenRequest&)>& predicate) {
  std::vector<OpenRequest*> selected;
  if (Route* route = find_route(route_id)) {
    for (OpenRequest& request : route->requests) {
      if (predicate(request)) selected.push_back(&request);
    }
  }
  return selected;
}

void Client::start_attempt(RouteId route_id, MonotonicTime now) {
  const auto is_expiring = [&](const OpenRequest& request) { return !request.is_watched() && is_near_expiry(request); };
  for (OpenRequest* request : select_requests(route_id, is_expiring)) abandon_request(*request, now);

  Route* route = find_route(route_id);
  if (route == nullptr) return;
  const OpenRequest& oldest = route->requests.front();
  if (!route->failed_endpoints.empty() &&
      pool_.choose_endpoints(route->key, now, list_excluded_endpoints(*route), 1).empty())
    route->failed_endpoints = {route->failed_endpoints.back()};
  route->endpoint = pool_.choose_endpoint(route->key, now, list_excluded_endpoints(*route));
  if (!route->endpoint) return;
  if (std::ranges::count(oldest.refusing_endpoints, *route->endpoint) > 0 && !route->is_cancel_due() &&
      awaits_first_connection(oldest, now)) {
    route->endpoint.reset();  // check_routes repeats the attempt.
    return;
  }
  route->attempt_time = oldest.answer == Answer::accepted ? oldest.send_time : now;
  route->has_unsent_cancel = route->has_refused_cancel = false;
  route->unanswered_copy_count = 0;
  send_due_requests(route_id, now);
  if (Route* remaining = find_route(route_id)) send_oldest_request_concurrently(*remaining, now);
}

// The oldest request of a route has no predecessor, so it can be sent to several endpoints at once.
void Client::send_oldest_request_concurrently(Route& route, MonotonicTime now) {
  OpenRequest& request = route.requests.front();
  if (request.answer != Answer::awaited) return;
  std::vector<EndpointIndex> endpoints;
  if (needs_concurrent_attempt(request, now)) {
    std::vector<EndpointIndex> excluded = list_excluded_endpoints(route);
    excluded.push_back(request.endpoint);
    endpoints = send_copies(request, std::move(excluded), agreement_count_ - 1, now);
    std::ranges::copy(endpoints, std::back_inserter(route.failed_endpoints));
  } else {
    // After a temporary refusal, several validators could accept their copies.
    std::vector<EndpointIndex> asked = request.list_reporting_endpoints();
    if (asked.size() <= 1 || (request.refusal && !is_about_request(*request.refusal))) return;
    asked.push_back(request.endpoint);
    if (asked.size() < agreement_count_) endpoints = send_copies(request, asked, agreement_count_ - asked.size(), now);
  }
  route.unanswered_copy_count = endpoints.size();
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
  for (const EndpointIndex endpoint : endpoints) send_request(request, endpoint, now);
  return endpoints;
}

void Client::run_maintenance(bool was_delayed) {
  const MonotonicTime now = read_monotonic_time();
  pool_.connect_endpoints(now);
  // After this thread was held up, the answers that arrived meanwhile are read before any timeout is judged.
  const bool is_delayed = !was_delayed && now > maintenance_timer_.expiry() + kMaintenanceInterval;
  if (!is_delayed) check_routes(now);
  if (now >= next_watch_check_time_) {
    next_watch_check_time_ = now + kRetryDelay;
    check_watched_requests(now);
    erase_if(accounts_, [&](const auto& entry) {
      return now >= entry.second.submission_time + kAccountRetention && !entry.second.sessions->has_requests();
    });
  }
  for (const RouteId route_id : std::exchange(deferred_routes_, {})) send_due_requests(route_id, now);
  update_routes(now);
  maintenance_timer_.expires_after(kMaintenanceInterval);
  maintenance_timer_.async_wait([this, is_delayed](boost::system::error_code error) {
    if (!error) run_maintenance(is_delayed);
  });
}

// An endpoint can drop the request of a single session, so a session that retries has the measured timeout.
// Any other route moves that early only with all routes of a slow endpoint, which limits the resends under overload.
Duration Client::get_route_timeout(const Route& route) const {
  if (!has_substitutes(route.requests.front())) return options_.resend_timeout;
  return std::min(get_result_timeout(), options_.resend_timeout);
}

// Under overload, an endpoint that is slower than the others but still commits has a longer queue. The others would
// refuse part of the copies, and the rest would overtake the accepted requests of their sessions.
bool Client::is_queueing(EndpointIndex endpoint, MonotonicTime now) const {
  return requests_.size() > kMaxShortRouteLength && now < overload_time_ + options_.resend_timeout &&
         now < endpoint_progress_[endpoint].commit_time + options_.resend_timeout;
}

// While the whole chain is slow, resending bulk traffic only adds load. The commit of a later request shows that the
// endpoint is the cause. So may a long time without any commit.
bool Client::is_overdue(const Route& route, MonotonicTime now) const {
  if (!route.endpoint) return now >= route.attempt_time;
  const Duration timeout = get_route_timeout(route) * (1 << route.timeout_count);
  if (now < route.attempt_time + timeout) return false;
  // A queue keeps its order, so only its own later requests show that it has lost one.
  if (is_queueing(*route.endpoint, now)) {
    return endpoint_progress_[*route.endpoint].send_time > route.attempt_time + timeout / 2 ||
           now >= route.attempt_time + 2 * timeout;
  }
  return requests_.size() <= kMaxShortRouteLength || progress_.is_overtaken(route.attempt_time + timeout / 2) ||
         now >= std::max(route.attempt_time, progress_.get_latest_commit_time()) + 2 * timeout;
}

void Client::check_routes(MonotonicTime now) {
  const Duration result_timeout = get_result_timeout();
  progress_.advance(now, std::min(result_timeout, options_.resend_timeout) / 2);
  // A long route is costly to move, so each of its commits extends this deadline.
  const auto get_result_deadline = [&](const Route& route) {
    const MonotonicTime start_time =
        is_long(route) ? std::max(route.attempt_time, route.commit_time) : route.attempt_time;
    return start_time + result_timeout * (1 << route.timeout_count);
  };
  std::vector<MonotonicTime> earliest_deadlines(options_.endpoints.size(), MonotonicTime::max());
  std::vector<RouteId> due_route_ids;
  for (const auto& [route_id, route] : routes_) {
    if (is_overdue(route, now)) {
      due_route_ids.push_back(route_id);
    } else if (route.endpoint) {
      MonotonicTime& deadline = earliest_deadlines[*route.endpoint];
      deadline = std::min(deadline, get_result_deadline(route));
    }
  }

  const auto idle_count = static_cast<std::size_t>(std::ranges::count(earliest_deadlines, MonotonicTime::max()));
  for (std::size_t endpoint = 0; endpoint < earliest_deadlines.size(); ++endpoint) {
    const MonotonicTime deadline = earliest_deadlines[endpoint];
    if (deadline == MonotonicTime::max()) continue;
    // While the whole chain stalls, a resend only adds load. A commit of a later request shows that it does not.
    const bool is_slow = now >= deadline && (idle_count + 1 == earliest_deadlines.size() ||
                                             progress_.is_overtaken(deadline - result_timeout / 2));
    const bool is_silent = !pool_.probe_endpoint(endpoint, now, options_.min_resend_timeout);
    if (!(is_slow || is_silent) || !pool_.demote_endpoint(endpoint, now)) continue;
    if (is_queueing(endpoint, now)) continue;  // Only new routes avoid it.
    for (const auto& [route_id, route] : routes_) {
      if (route.endpoint == endpoint && (is_silent || !is_long(route) || now >= get_result_deadline(route)))
        due_route_ids.push_back(route_id);
    }
  }

  for (const RouteId route_id : due_route_ids) {
    const auto entry = routes_.find(route_id);
    if (entry == routes_.end() || entry->second.attempt_time >= now) continue;
    if (entry->second.endpoint) {
      increment_backoff(entry->second.timeout_count);
      move_route(route_id, now, true);
    } else {
      start_attempt(route_id, now);
    }
  }
}

void Client::handle_connect(EndpointIndex endpoint) {
  pool_.get_connection(endpoint).send_configuration({.finality_interval_ms = kFinalityIntervalMs});
}

void Client::handle_disconnect(EndpointIndex endpoint) {
  ++counters_.disconnect_count;
  if (const auto download = epoch_downloads_.find(endpoint); download != epoch_downloads_.end())
    download->second.request_stop();
  std::vector<RouteId> route_ids;
  for (const auto& [route_id, route] : routes_) {
    if (route.endpoint == endpoint) route_ids.push_back(route_id);
  }
  const MonotonicTime now = read_monotonic_time();
  for (const RouteId route_id : route_ids) move_route(route_id, now, true);
  update_routes(now);
}

Duration Client::get_max_commit_latency() const {
  return kCommitIntervalCount * verifier_.get_chain().get_block_interval();
}

Duration Client::get_result_timeout() const {
  return std::max(options_.min_resend_timeout, commit_latency_.get_upper_bound(2 * get_max_commit_latency()));
}

ClientTime Client::read_time() const {
  const Duration result_timeout = std::min(get_result_timeout(), options_.resend_timeout);
  return {read_unix_time_ms(), verified_time_ms_, static_cast<std::uint32_t>(result_timeout / 1ms)};
}

// Validators refuse a request that has less than one block interval left.
bool Client::is_near_expiry(const OpenRequest& request) const {
  const UnixTimeMs margin_ms = request.is_sent() ? verifier_.get_chain().get_genesis().block_interval_ms : 0;
  return get_expiry_ms(request.submission.request.id) < read_unix_time_ms() + margin_ms;
}

Client::OpenVersion Client::find_version(const RequestId& id) {
  OpenRequest* request = nullptr;
  if (const auto entry = requests_.find(id); entry != requests_.end()) {
    request = entry->second.get();
  } else if (const auto other_entry = requests_by_version_.find(id); other_entry != requests_by_version_.end()) {
    request = other_entry->second;
  }
  if (request == nullptr || !request->is_sent()) return {};
  const auto version = std::ranges::find(request->versions, id, [](const auto& entry) { return entry.request.id; });
  return version == request->versions.end() ? OpenVersion{} : OpenVersion{request, &*version};
}

Route* Client::find_route(RouteId route_id) {
  const auto entry = routes_.find(route_id);
  return entry == routes_.end() ? nullptr : &entry->second;
}

}  // namespace furrow::client
