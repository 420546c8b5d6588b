#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "client/connection_pool.h"
#include "client/proof_verifier.h"

namespace furrow::client {

struct Submission {
  EncodedRequest request;
  // Submissions with equal keys go to the same endpoint, in order, while it is healthy.
  std::uint32_t route_key = 0;
  bool send_pending_results = false;
  std::uint64_t tag = 0;  // For the caller.
};

// Only `committed` is proven. `refused` and `expired` are validators' claims that the request never executes. After
// `unknown` and `unanswered` it may have executed.
BOOST_DEFINE_ENUM_CLASS(FinalStatus, committed, refused, expired, unknown, unanswered)

struct Outcome {
  FinalStatus status{};
  // If committed: the verified header and the receipt's events. Valid during the handler call.
  const ExecutionHeader* header = nullptr;
  ByteView encoded_events;
  // If refused.
  ErrorCode refusal_code{};
};

// Handlers run on the client's thread and may submit requests. Only on_outcome is required.
struct ClientHandlers {
  // Called exactly once per submission.
  std::function<void(const Submission&, const Outcome&)> on_outcome;
  // Called at most once per submission each, with pending information that may vanish.
  std::function<void(const Submission&)> on_accepted;
  std::function<void(const Submission&, Height, ByteView encoded_events)> on_pending_result;
  // A validator sent a malformed frame, an invalid proof or a premature `expired`. Its requests go elsewhere.
  std::function<void(const Error&)> on_wrong_answer;
};

struct ClientOptions {
  std::vector<Endpoint> endpoints;  // At least one.
  // A connection that is silent for this long, pings included, is closed.
  Duration response_timeout = std::chrono::seconds{2};
  // A request that has no final status this long after it was sent is sent to another endpoint too.
  Duration resend_timeout = std::chrono::seconds{3};
  // How long after its expiry a request is given up as unanswered.
  Duration expiry_grace = std::chrono::seconds{5};
  // Whether to resend a request that is refused for a validator's condition until it expires. Otherwise a refusal is
  // final, unless the validator is out of service and another is not known to be.
  bool retry_refusals = false;
  // Submissions beyond this many without an outcome are refused locally as `overloaded`.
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
class Client {
 public:
  // A request that may have left a validator is sent at most this often, and never to an endpoint that has just
  // refused, so that resends cannot multiply an overload. Beyond that it is only watched.
  static constexpr std::uint16_t kMaxSendCount = 3;

  Client(ProofVerifier& verifier, ClientOptions options, ClientHandlers handlers);

  [[nodiscard]] boost::asio::io_context& get_io_context() { return io_context_; }
  // Runs the io_context until every endpoint has been tried once. Fails if none is connected then.
  [[nodiscard]] Result<void> connect_endpoints();
  [[nodiscard]] bool is_connected() const { return pool_.check_connected().has_value(); }
  // The request's id must differ from that of every open request.
  void submit_request(Submission submission);
  [[nodiscard]] std::size_t get_open_request_count() const { return requests_.size(); }
  [[nodiscard]] const ClientCounters& get_counters() const { return counters_; }

 private:
  struct OpenRequest {
    Submission submission;
    std::uint64_t submission_index = 0;
    MonotonicTime retry_time;
    std::optional<EndpointIndex> endpoint;  // Of the latest send or watch.
    std::optional<ErrorCode> refusal;       // Of the latest send.
    std::uint16_t send_count = 0;
    std::uint8_t backoff_exponent = 0;
    bool is_answer_expected = false;  // From `endpoint`.
    bool may_execute = false;         // A send before the latest was not refused.
    bool is_accepted = false;
    bool has_pending_result = false;
    bool is_unknown = false;
  };

  void send_request(OpenRequest& request, EndpointIndex endpoint, MonotonicTime now);
  void retry_request(OpenRequest& request, MonotonicTime now);
  static void schedule_retry(OpenRequest& request, MonotonicTime now);
  void finish_request(const RequestId& id, const Outcome& outcome);
  void run_maintenance();
  void retry_due_requests(MonotonicTime now);
  void abandon_overdue_requests();
  void handle_disconnect(EndpointIndex endpoint);
  void handle_message(EndpointIndex endpoint, ByteView message);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const AcceptedFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const RefusedFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const PendingFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const CommittedFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const ExpiredFrame& frame);
  [[nodiscard]] Result<void> handle_frame(EndpointIndex endpoint, const UnknownFrame& frame);
  [[nodiscard]] OpenRequest* find_request(const RequestId& id);

  ProofVerifier& verifier_;
  ClientOptions options_;
  ClientHandlers handlers_;
  boost::asio::io_context io_context_{1};
  ConnectionPool pool_;
  boost::asio::steady_timer maintenance_timer_{io_context_};
  boost::unordered_flat_map<RequestId, OpenRequest> requests_;
  std::uint64_t submission_count_ = 0;
  ClientCounters counters_;
};

}  // namespace furrow::client
