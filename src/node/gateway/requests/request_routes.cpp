#include <boost/asio/steady_timer.hpp>

#include "common/clock.h"
#include "gateway/requests/request_submitter.h"
#include "gateway/routes.h"
#include "gateway/transport/frame_json.h"

namespace furrow::gateway {
namespace {

// Below the timeouts that HTTP clients and proxies commonly use.
constexpr auto kMaxWaitTime = std::chrono::seconds{25};

struct SubmitParameters {
  bool wait = false;
  FURROW_RECORD(SubmitParameters, wait)
};

struct RequestParameters {
  RequestId request_id;
  bool wait = false;
  FURROW_RECORD(RequestParameters, request_id, wait)
};

using StatusHandler = std::function<void(const ServerFrame&)>;

// Passes on the first status of one request, or its final status if `should_wait` is true.
class HttpClient final : public Client {
 public:
  static SharedClient create_client(boost::asio::io_context& context, SharePointer share, const RequestId& request_id,
                                    bool should_wait, StatusHandler respond) {
    const auto client =
        std::make_shared<HttpClient>(context, std::move(share), request_id, should_wait, std::move(respond));
    client->timer_.async_wait([client](boost::system::error_code) { client->send_latest_status(); });
    return client;
  }

  HttpClient(boost::asio::io_context& context, SharePointer share, const RequestId& request_id, bool should_wait,
             StatusHandler respond)
      : Client{std::move(share)},
        timer_{context, kMaxWaitTime},
        latest_status_{UnknownFrame{{request_id}}},
        should_wait_{should_wait},
        respond_{std::move(respond)} {}

  [[nodiscard]] bool is_open() const override { return respond_ != nullptr; }

  [[nodiscard]] FrameFormat get_format() const override { return FrameFormat::json; }

  void send_shared_frame(OutgoingFrame& frame) override {
    // One response cannot carry both this hint and the final status.
    if (!is_open() || std::holds_alternative<SkippedFrame>(frame.get_frame())) return;
    latest_status_ = frame.get_frame();
    if (!should_wait_ || !std::holds_alternative<AcceptedFrame>(latest_status_)) send_latest_status();
  }

  void handle_omitted_acceptance() override {
    if (!should_wait_) send_latest_status();
  }

  [[nodiscard]] bool is_drained() const override { return true; }

  void wait_until_drained(std::function<void()> resume) override {
    boost::asio::post(timer_.get_executor(), std::move(resume));
  }

 private:
  void send_latest_status() {
    if (!is_open()) return;
    timer_.cancel();
    std::exchange(respond_, nullptr)(std::exchange(latest_status_, {}));
  }

  boost::asio::steady_timer timer_;
  ServerFrame latest_status_;
  bool should_wait_;
  StatusHandler respond_;
};

Result<Bytes> parse_body(std::string_view body) {
  const Result<json::Value> value = json::parse_text(body);
  if (!value) return value.error();
  return parse_signed_request(*value);
}

void submit_once(Environment& environment, RequestSubmitter& submitter, const SharePointer& share,
                 Submission submission, bool should_wait, StatusHandler handle_status) {
  submission.client = HttpClient::create_client(environment.scheduler.get_context(), share, submission.request.id,
                                                should_wait, std::move(handle_status));
  submitter.submit_parsed_requests({std::move(submission)}, read_clocks());
}

// The account or the key can be in a block that only other nodes have committed so far, so `unknown_account` is
// reported only from the latest state.
void submit_with_retry(const QueryRouter& router, RequestSubmitter& submitter, const SharePointer& share,
                       const Submission& submission, bool should_wait, const Responder& respond) {
  const auto send_status = [=](const ServerFrame& status) {
    respond(make_frame_response(status, router.environment.get_committed_height()));
  };
  submit_once(router.environment, submitter, share, submission, should_wait,
              [=, &submitter](const ServerFrame& status) {
                const auto* const refusal = std::get_if<RefusedFrame>(&status);
                if (refusal == nullptr || refusal->code != ErrorCode::unknown_account) return send_status(status);
                router.barrier.wait_for_state(
                    share, {.freshness = Freshness::latest}, [=, &submitter](std::optional<ErrorCode> code) {
                      if (!code)
                        return submit_once(router.environment, submitter, share, submission, should_wait, send_status);
                      RefusedFrame temporary = make_refusal(*code);
                      temporary.request_ids = {submission.request.id};
                      send_status(temporary);
                    });
              });
}

void submit_body(const QueryRouter& router, RequestSubmitter& submitter, SubmitParameters parameters,
                 const HttpRequest& request, const Responder& respond) {
  Environment& environment = router.environment;
  auto submit_request = [router, &submitter, parameters, share = request.share, size_bytes = request.body.size(),
                         respond](Result<Bytes> encoded) {
    RefusalOr<Submission> submission = encoded ? submitter.parse_request(std::move(*encoded))
                                               : make_refusal(ErrorCode::malformed, encoded.error().message);
    if (!submission) {
      share->charge_invalid_input(size_bytes, read_monotonic_time());
      return respond(make_frame_response(submission.error()));
    }
    submit_with_retry(router, submitter, share, *submission, parameters.wait, respond);
  };
  if (request.body.size() <= kMaxInlineJsonBytes) return submit_request(parse_body(request.body));
  // The job outlives a connection that is closed for its input.
  if (!request.share->can_acquire(Resource::unparsed_bytes, request.body.size(),
                                  environment.options.max_total_input_bytes)) {
    return respond(make_error_response(ErrorCode::overloaded));
  }
  const auto make_work = [request] {
    const bool is_open = request.share->get_usage(Resource::connections) != 0;
    return std::bind_front(parse_body, is_open ? request.body : std::string{});
  };
  environment.parser.queue_job(request.share, {request.share, Resource::unparsed_bytes, request.body.size()}, make_work,
                               std::move(submit_request));
}

void report_request(const QueryRouter& router, RequestTracker& tracker, const SharePointer& share,
                    const RequestParameters& parameters, const Responder& respond) {
  const Environment& environment = router.environment;
  const RequestId& request_id = parameters.request_id;
  // The rest of the log can hold the request, so `unknown` would be premature.
  if (!environment.is_open() || (environment.is_replaying() && !parameters.wait)) {
    return respond(router.make_response(make_refusal(ErrorCode::recovering)));
  }
  const SharedClient client = HttpClient::create_client(
      environment.scheduler.get_context(), share, request_id, parameters.wait,
      [=, &tracker](const ServerFrame& status) {
        if (!parameters.wait || !std::holds_alternative<UnknownFrame>(status))
          return respond(make_frame_response(status, router.environment.get_committed_height()));
        // Only the present status is confirmed by a poll. A client must not re-enter the tracker.
        boost::asio::post(router.environment.scheduler.get_context(),
                          [=, &tracker] { report_request(router, tracker, share, {parameters.request_id}, respond); });
      });
  if (parameters.wait) return tracker.watch_requests(client, {&request_id, 1}, read_unix_time_ms());
  tracker.report_status(client, request_id, read_unix_time_ms());
}

}  // namespace

void add_request_routes(const QueryRouter& router, RequestSubmitter& submitter, RequestTracker& tracker) {
  router.router.add_route<SubmitParameters>("POST", "/v1/requests",
                                            std::bind_front(submit_body, router, std::ref(submitter)));
  router.add_route<RequestParameters>(
      "/v1/requests/{request_id}", [router, &tracker](const RequestParameters& parameters, const QueryOptions& options,
                                                      const HttpRequest& request, const Responder& respond) {
        router.wait_for_options(request.share, options, std::nullopt,
                                [=, &tracker, share = request.share](std::optional<ErrorCode> refusal) {
                                  if (refusal) return respond(router.make_response(make_refusal(*refusal)));
                                  report_request(router, tracker, share, parameters, respond);
                                });
      });
}

}  // namespace furrow::gateway
