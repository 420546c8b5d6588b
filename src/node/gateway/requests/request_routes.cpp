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

// Answers an HTTP request with the first status of one request, or with its final status if `should_wait` is true.
class HttpClient final : public Client {
 public:
  static SharedClient create_client(boost::asio::io_context& context, SharePointer share, const RequestId& request_id,
                                    bool should_wait, Responder respond) {
    const auto client =
        std::make_shared<HttpClient>(context, std::move(share), request_id, should_wait, std::move(respond));
    client->timer_.async_wait([client](boost::system::error_code) { client->send_latest_status(); });
    return client;
  }

  HttpClient(boost::asio::io_context& context, SharePointer share, const RequestId& request_id, bool should_wait,
             Responder respond)
      : Client{std::move(share)},
        timer_{context, kMaxWaitTime},
        latest_status_{UnknownFrame{{request_id}}},
        should_wait_{should_wait},
        respond_{std::move(respond)} {}

  [[nodiscard]] bool is_open() const override { return respond_ != nullptr; }

  [[nodiscard]] FrameFormat get_format() const override { return FrameFormat::json; }

  void send_shared_frame(OutgoingFrame& frame) override {
    if (!is_open()) return;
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
    std::exchange(respond_, nullptr)(make_frame_response(std::exchange(latest_status_, {})));
  }

  boost::asio::steady_timer timer_;
  ServerFrame latest_status_;
  bool should_wait_;
  Responder respond_;
};

Result<Bytes> parse_body(std::string_view body) {
  const Result<json::Value> value = json::parse_text(body);
  if (!value) return value.error();
  return parse_signed_request(*value);
}

void submit_body(Environment& environment, RequestSubmitter& submitter, SubmitParameters parameters,
                 const HttpRequest& request, const Responder& respond) {
  auto submit_request = [&environment, &submitter, parameters, share = request.share, size_bytes = request.body.size(),
                         respond](Result<Bytes> encoded) {
    RefusalOr<Submission> submission = encoded ? submitter.parse_request(std::move(*encoded))
                                               : make_refusal(ErrorCode::malformed, encoded.error().message);
    if (!submission) {
      share->charge_invalid_input(size_bytes, read_monotonic_time());
      return respond(make_frame_response(submission.error()));
    }
    submission->client = HttpClient::create_client(environment.scheduler.get_context(), share, submission->request.id,
                                                   parameters.wait, respond);
    submitter.submit_parsed_requests({std::move(*submission)}, read_clocks());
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

void report_request(Environment& environment, RequestTracker& tracker, RequestParameters parameters,
                    const HttpRequest& request, Responder respond) {
  const RequestId& request_id = parameters.request_id;
  // The rest of the log can hold the request, so `unknown` would be premature.
  if (!environment.is_open() || (environment.is_replaying() && !parameters.wait)) {
    return respond(make_error_response(ErrorCode::recovering));
  }
  const SharedClient client = HttpClient::create_client(environment.scheduler.get_context(), request.share, request_id,
                                                        parameters.wait, std::move(respond));
  if (parameters.wait) return tracker.watch_requests(client, {&request_id, 1}, request.time.unix_ms);
  tracker.report_status(client, request_id, request.time.unix_ms);
}

}  // namespace

void add_request_routes(Router& router, Environment& environment, RequestSubmitter& submitter,
                        RequestTracker& tracker) {
  router.add_route<SubmitParameters>("POST", "/v1/requests",
                                     std::bind_front(submit_body, std::ref(environment), std::ref(submitter)));
  router.add_route<RequestParameters>("GET", "/v1/requests/{request_id}",
                                      std::bind_front(report_request, std::ref(environment), std::ref(tracker)));
}

}  // namespace furrow::gateway
