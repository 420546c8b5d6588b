#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>
#include <thread>

#include "client/commit_progress.h"
#include "client/connection_pool.h"
#include "client/proof_verifier.h"
#include "client/route.h"

namespace furrow::client {

// Handlers run on the client's thread and must not call the client. Only on_outcome is required.
struct ClientHandlers {
  // Called exactly once per submission.
  std::function<void(const Submission&, const Outcome&)> on_outcome;
  // Called at most once per submission each, with pending information that may vanish.
  std::function<void(const Submission&)> on_accepted;
  std::function<void(const Submission&, Height, ByteView encoded_events)> on_pending_result;
  // A validator sent a malformed frame or an invalid proof. Its requests go elsewhere.
  std::function<void(const Error&)> on_wrong_answer;
  // Called for each refusal, which is one validator's claim.
  std::function<void(const Endpoint&, const RefusedFrame&)> on_refusal;
  // Called when refusals have ended the sending of a request whose outcome still needs a proof or its expiry.
  std::function<void(const Submission&, ErrorCode)> on_abandoned;
};

// The requests that are resent until they expire while validators refuse them for a temporary cause, such as
// `rate_limited` or `no_quorum`. Any other request tries the next endpoints at once, but never waits: it is
// abandoned. Unless the policy is `none`, a session then sends its cancels or a no-op in its place.
enum class RetryPolicy : std::uint8_t { none, all_but_orders, all };

struct ClientOptions {
  std::vector<Endpoint> endpoints;  // At least one, each of another validator.
  // A connection that is silent for this long, pings included, is closed.
  Duration response_timeout = std::chrono::seconds{2};
  // The range of the timeouts after which requests move to another endpoint. Within it, they follow the measured round
  // trips and commit latency.
  Duration min_resend_timeout = std::chrono::milliseconds{200};
  Duration resend_timeout = std::chrono::seconds{3};
  // How long after its expiry a request ends as unanswered.
  Duration expiry_grace = std::chrono::seconds{5};
  RetryPolicy retry_policy = RetryPolicy::all_but_orders;
  // An expiry needs the reports of one endpoint more than this. The default is the chain's f. A faulty validator can
  // refuse a request and still propose it, so a refusal is an outcome only with 0.
  std::optional<std::size_t> max_faulty_endpoints;
  // Submissions beyond this many without an outcome are refused locally as `overloaded`. Cancels get twice as many.
  std::size_t max_open_requests = 4'000'000;
  HistoryWriter* history = nullptr;
};

struct ClientCounters {
  std::uint64_t resend_count = 0;
  std::uint64_t watch_count = 0;
  std::uint64_t disconnect_count = 0;
};

// Submits signed requests to a cluster and reports each one's outcome. A commit is reported only after its proof is
// verified. When a validator fails, its requests go to another, which is safe because each executes at most once.
// AccountSessions orders the requests that have a session. Not thread-safe: everything runs on the thread that runs
// get_io_context().
//
// client.cpp sends and moves the requests, client_answers.cpp interprets the validators' frames, and
// client_outcomes.cpp ends the requests.
class Client {
 public:
  Client(ProofVerifier& verifier, ClientOptions options, ClientHandlers handlers);

  [[nodiscard]] boost::asio::io_context& get_io_context() { return io_context_; }
  // Runs the io_context until every endpoint has been tried once. With `max_extra_wait` it also waits for a verified
  // block time, but for both only that long after the first connection. Fails if no endpoint is connected then.
  [[nodiscard]] Result<void> connect_endpoints(std::optional<Duration> max_extra_wait = {});
  [[nodiscard]] bool is_connected() const { return pool_.check_connected().has_value(); }
  // The request's id must differ from that of every open request.
  void submit_request(Submission submission);
  [[nodiscard]] std::size_t get_open_request_count() const { return requests_.size(); }
  [[nodiscard]] const ClientCounters& get_counters() const { return counters_; }

 private:
  struct Account {
    std::unique_ptr<AccountSessions> sessions;
    MonotonicTime submission_time;  // The latest.
  };

  // Both are null if the id is not that of an open request.
  struct OpenVersion {
    OpenRequest* request = nullptr;
    RequestVersion* version = nullptr;
  };

  void join_session(OpenRequest& request, MonotonicTime now);
  // Sends the last version of `request` if that is due. Returns false if no version will be sent any more.
  [[nodiscard]] bool send_if_due(OpenRequest& request, Route& route, MonotonicTime now);
  [[nodiscard]] SendStep prepare_send(OpenRequest& request);
  void send_request(OpenRequest& request, EndpointIndex endpoint, MonotonicTime now);
  // Each of the next four can erase routes, and does nothing for one that is already erased.
  void update_routes(MonotonicTime now);
  void send_due_requests(RouteId route_id, MonotonicTime now);
  void start_attempt(RouteId route_id, MonotonicTime now);
  // Unless `is_endpoint_lost`, the unordered requests that it has accepted stay there.
  void move_route(RouteId route_id, MonotonicTime now, bool is_endpoint_lost);
  [[nodiscard]] std::vector<OpenRequest*> select_requests(RouteId route_id,
                                                          const std::function<bool(const OpenRequest&)>& predicate);
  void send_oldest_request_concurrently(Route& route, MonotonicTime now);
  // Sends `request` to up to `count` endpoints beside the route's, none of them in `excluded`.
  std::vector<EndpointIndex> send_copies(OpenRequest& request, std::vector<EndpointIndex> excluded, std::size_t count,
                                         MonotonicTime now);
  [[nodiscard]] bool needs_concurrent_attempt(const OpenRequest& request, MonotonicTime now) const;
  void run_maintenance(bool was_delayed);
  void check_routes(MonotonicTime now);
  [[nodiscard]] Duration get_route_timeout(const Route& route) const;
  [[nodiscard]] bool is_queueing(EndpointIndex endpoint, MonotonicTime now) const;
  [[nodiscard]] bool is_overdue(const Route& route, MonotonicTime now) const;
  void handle_connect(EndpointIndex endpoint);
  void handle_disconnect(EndpointIndex endpoint);
  [[nodiscard]] Duration get_result_timeout() const;
  [[nodiscard]] Duration get_max_commit_latency() const;
  [[nodiscard]] bool is_near_expiry(const OpenRequest& request) const;
  [[nodiscard]] ClientTime read_time() const;
  [[nodiscard]] OpenVersion find_version(const RequestId& id);
  [[nodiscard]] Route* find_route(RouteId route_id);

  void handle_message(EndpointIndex endpoint, ByteView message);
  void dispatch_frame(EndpointIndex endpoint, const Result<ServerFrame>& frame);
  // Pauses the connection, and dispatches `frame` once the endpoint has had the chance to prove a later epoch.
  void await_epochs(EndpointIndex endpoint, ServerFrame frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const AcceptedFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const RefusedFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const PendingFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const CommittedFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const ExpiredFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const UnknownFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const SkippedFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const FinalityFrame& frame);
  void handle_refusal(OpenRequest& request, EndpointIndex endpoint, const RefusedFrame& frame, MonotonicTime now);
  void handle_other_chain(EndpointIndex endpoint);
  // `can_drain` means that the endpoint has declined the request, but is expected to commit those that it holds.
  void record_answer(OpenVersion target, EndpointIndex endpoint, Answer answer, bool can_drain = false);
  [[nodiscard]] bool is_retried(const OpenRequest& request) const;
  // Whether `request` is abandoned instead of waiting for a later attempt.
  [[nodiscard]] bool fails_before_delay(const OpenRequest& request) const;
  // Whether `request`, which further refusals would end, waits for an endpoint's first connection attempt.
  [[nodiscard]] bool awaits_first_connection(const OpenRequest& request, MonotonicTime now) const;
  [[nodiscard]] bool is_decisive_refusal(const OpenRequest& request, const RefusedFrame& frame,
                                         MonotonicTime now) const;

  // Each of the next six can destroy `request` and erase its route.
  void abandon_refused_request(OpenRequest& request, MonotonicTime now);
  void abandon_request(OpenRequest& request, MonotonicTime now);
  void stop_sending(OpenRequest& request, MonotonicTime now);
  bool finish_if_unexecutable(OpenRequest& request);
  void finish_executed_request(OpenRequest& request, VersionKind kind, Outcome outcome);
  void finish_request(OpenRequest& request, Outcome outcome);
  void remove_from_route(OpenRequest& request);
  void watch_request(OpenRequest& request, MonotonicTime now);
  void watch_version(RequestVersion& version, EndpointIndex endpoint);
  void check_watched_requests(MonotonicTime now);
  [[nodiscard]] bool has_substitutes(const OpenRequest& request) const;
  [[nodiscard]] bool is_renewable(const OpenRequest& request) const;
  [[nodiscard]] bool is_unexecutable(const RequestVersion& version) const;
  // Returns why a request that is known not to execute has failed.
  [[nodiscard]] FinalStatus get_failure_status(const OpenRequest& request) const;

  ProofVerifier& verifier_;
  ClientOptions options_;
  ClientHandlers handlers_;
  // This many endpoints include a correct one. A refusal is not final, so all endpoints suffice if there are fewer.
  std::size_t confirmation_count_;
  std::size_t agreement_count_;
  boost::asio::io_context io_context_{1};
  ConnectionPool pool_;
  boost::asio::steady_timer maintenance_timer_{io_context_};
  // By the submitted id, and by the id of each version that the client has signed.
  boost::unordered_flat_map<RequestId, std::unique_ptr<OpenRequest>> requests_;
  boost::unordered_flat_map<RequestId, OpenRequest*> requests_by_version_;
  boost::unordered_flat_map<PublicKey, Account> accounts_;
  boost::unordered_flat_map<RouteId, Route> routes_;
  // update_routes visits both: the first after a change of their own, the second until their requests stop waiting.
  std::set<RouteId> changed_routes_;
  std::set<RouteId> waiting_routes_;
  std::set<RouteId> deferred_routes_;  // Long ones, which the next maintenance visits.
  boost::intrusive::list<OpenRequest, boost::intrusive::constant_time_size<false>> watched_requests_;
  UnixTimeMs verified_time_ms_;
  std::vector<EndpointIndex> other_chain_endpoints_;
  LatencyEstimator commit_latency_;
  CommitProgress progress_;
  // Of the requests that were last sent to one endpoint and have committed: the latest commit, and the latest send.
  struct EndpointProgress {
    MonotonicTime commit_time = MonotonicTime::min();
    MonotonicTime send_time = MonotonicTime::min();
  };
  std::vector<EndpointProgress> endpoint_progress_{options_.endpoints.size()};
  MonotonicTime overload_time_ = MonotonicTime::min();  // When any endpoint last refused a request as `overloaded`.
  MonotonicTime next_watch_check_time_;
  ClientCounters counters_;
  // Last, because the threads use the other members.
  std::map<EndpointIndex, std::jthread> epoch_downloads_;
};

}  // namespace furrow::client
