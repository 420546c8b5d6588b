#include <boost/asio/steady_timer.hpp>

#include "gateway/frame_json.h"
#include "gateway/request_tracker.h"
#include "gateway/routes.h"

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
  static SharedClient create_client(boost::asio::io_context& context, const RequestId& request_id, bool should_wait,
                                    Responder respond) {
    const auto client = std::make_shared<HttpClient>(context, request_id, should_wait, std::move(respond));
    client->timer_.async_wait([client](boost::system::error_code) { client->send_latest_status(); });
    return client;
  }

  HttpClient(boost::asio::io_context& context, const RequestId& request_id, bool should_wait, Responder respond)
      : timer_{context, kMaxWaitTime},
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

}  // namespace

void add_request_routes(Router& router, RequestTracker& tracker, boost::asio::io_context& io_context) {
  router.add_route<SubmitParameters>(
      "POST", "/v1/requests", [&](SubmitParameters parameters, const HttpRequest& request, Responder respond) {
        Result<Bytes> encoded = parse_body(request.body);
        if (!encoded) return respond(make_error_response(ErrorCode::malformed, encoded.error().message));
        RefusalOr<Submission> submission = tracker.parse_request(std::move(*encoded));
        if (!submission) return respond(make_frame_response(submission.error()));
        submission->client =
            HttpClient::create_client(io_context, submission->request.id, parameters.wait, std::move(respond));
        tracker.submit_parsed_requests({std::move(*submission)});
      });
  router.add_route<RequestParameters>(
      "GET", "/v1/requests/{request_id}", [&](RequestParameters parameters, const HttpRequest&, Responder respond) {
        const RequestId& request_id = parameters.request_id;
        const SharedClient client =
            HttpClient::create_client(io_context, request_id, parameters.wait, std::move(respond));
        if (parameters.wait) return tracker.watch_requests(client, {&request_id, 1});
        tracker.report_status(client, request_id);
      });
}

}  // namespace furrow::gateway
