#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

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
  // Called when refusals have ended the sending of a request whose outcome waits for its expiry.
  std::function<void(const Submission&, ErrorCode)> on_expiry_wait;
};

// The requests that are resent until they expire while validators refuse them for a temporary cause, such as
// `rate_limited` or `no_quorum`. Any other request tries the next endpoints at once, but never waits: it ends as
// refused.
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
  // A refusal or an expiry needs one endpoint more than this. The default is the chain's f.
  std::optional<std::size_t> max_faulty_endpoints;
  // A faulty validator can refuse a request and still propose it. With this, a valid request that is refused ends
  // only with a proof or its expiry.
  bool confirms_refusal_by_expiry = false;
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
// verified. When a validator fails, the same bytes go to another, which is safe because a request executes at most
// once. Not thread-safe: everything runs on the thread that runs get_io_context().
//
// client.cpp sends and moves the requests, and client_answers.cpp interprets the validators' frames.
class Client {
 public:
  Client(ProofVerifier& verifier, ClientOptions options, ClientHandlers handlers);

  [[nodiscard]] boost::asio::io_context& get_io_context() { return io_context_; }
  // Runs the io_context until every endpoint has been tried once, or one has been connected for `max_extra_wait`. Fails
  // if none is connected then.
  [[nodiscard]] Result<void> connect_endpoints(std::optional<Duration> max_extra_wait = {});
  [[nodiscard]] bool is_connected() const { return pool_.check_connected().has_value(); }
  // The request's id must differ from that of every open request.
  void submit_request(Submission submission);
  [[nodiscard]] std::size_t get_open_request_count() const { return requests_.size(); }
  [[nodiscard]] const ClientCounters& get_counters() const { return counters_; }

 private:
  void send_request(OpenRequest& request, EndpointIndex endpoint, MonotonicTime now);
  // Each of the next six can erase the route, and does nothing if it is already erased.
  void start_attempt(std::uint32_t route_key, MonotonicTime now);
  void move_route(std::uint32_t route_key, MonotonicTime now);
  void remove_from_route(OpenRequest& request);
  void watch_request(OpenRequest& request, MonotonicTime now);
  void finish_request(OpenRequest& request, Outcome outcome);
  void stop_refused_request(OpenRequest& request, MonotonicTime now);
  [[nodiscard]] bool needs_expiry(const OpenRequest& request) const;
  [[nodiscard]] std::vector<OpenRequest*> select_requests(std::uint32_t route_key,
                                                          const std::function<bool(const OpenRequest&)>& predicate);
  void collect_confirmations(OpenRequest& request, EndpointIndex current_endpoint, MonotonicTime now);
  // Sends `request` to up to `count` endpoints beside the route's, none of them in `excluded`.
  std::vector<EndpointIndex> send_copies(OpenRequest& request, std::vector<EndpointIndex> excluded, std::size_t count,
                                         MonotonicTime now);
  [[nodiscard]] bool needs_concurrent_attempt(const OpenRequest& request, MonotonicTime now) const;
  void run_maintenance(bool was_delayed);
  void check_routes(MonotonicTime now);
  void check_watched_requests(MonotonicTime now);
  void handle_disconnect(EndpointIndex endpoint);
  [[nodiscard]] Duration get_result_timeout() const;
  [[nodiscard]] Duration get_max_commit_latency() const;
  [[nodiscard]] bool is_near_expiry(const OpenRequest& request) const;
  [[nodiscard]] OpenRequest* find_request(const RequestId& id);
  // Returns the route of `request` if its current attempt is at `endpoint`.
  [[nodiscard]] Route* find_route(const OpenRequest& request, EndpointIndex endpoint);

  void handle_message(EndpointIndex endpoint, ByteView message);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const AcceptedFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const RefusedFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const PendingFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const CommittedFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const ExpiredFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const UnknownFrame& frame);
  void handle_refusal(OpenRequest& request, EndpointIndex endpoint, const RefusedFrame& frame, MonotonicTime now);
  // Offsets a send of `request` that awaits the answer of `endpoint`. Returns whether it was the route's attempt.
  bool offset_send(OpenRequest& request, EndpointIndex endpoint);
  void handle_other_chain(EndpointIndex endpoint);
  void record_answer(OpenRequest& request, EndpointIndex endpoint, Answer answer);
  [[nodiscard]] bool is_retried(const OpenRequest& request) const;
  // Whether `request` ends as refused instead of waiting for a later attempt.
  [[nodiscard]] bool fails_before_delay(const OpenRequest& request) const;
  // Whether `request`, which further refusals would end, waits for an endpoint's first connection attempt.
  [[nodiscard]] bool awaits_first_connection(const OpenRequest& request, MonotonicTime now) const;
  [[nodiscard]] bool is_decisive_refusal(const OpenRequest& request, ErrorCode code, MonotonicTime now) const;

  ProofVerifier& verifier_;
  ClientOptions options_;
  ClientHandlers handlers_;
  // This many endpoints include a correct one. A refusal is not final, so all endpoints suffice if there are fewer.
  std::size_t confirmation_count_;
  std::size_t agreement_count_;
  boost::asio::io_context io_context_{1};
  ConnectionPool pool_;
  boost::asio::steady_timer maintenance_timer_{io_context_};
  // Each request is in its route until it can no longer be sent, and in `watched_requests_` afterwards.
  boost::unordered_flat_map<RequestId, std::unique_ptr<OpenRequest>> requests_;
  boost::unordered_flat_map<std::uint32_t, Route> routes_;
  boost::intrusive::list<OpenRequest> watched_requests_;
  std::vector<EndpointIndex> other_chain_endpoints_;
  LatencyEstimator commit_latency_;
  MonotonicTime latest_committed_start_time_;
  MonotonicTime next_watch_check_time_;
  ClientCounters counters_;
};

}  // namespace furrow::client
