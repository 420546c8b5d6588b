#include <boost/beast/core/basic_stream.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/websocket/rfc6455.hpp>

#include "common/clock.h"
#include "gateway/transport/connection.h"

namespace furrow::gateway {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

constexpr auto kIdleTimeout = std::chrono::seconds{60};
constexpr auto kTransferTimeout = std::chrono::seconds{30};
constexpr auto kLingerTimeout = std::chrono::seconds{2};
constexpr std::size_t kMaxHeaderBytes = 8 * kKibibyte;
constexpr std::size_t kReadBufferBytes = 16 * kKibibyte;

class HttpConnection final : public Connection, public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(std::shared_ptr<ServerState> server, SharePointer share, Socket socket)
      : Connection{std::move(server), std::move(share)}, stream_{std::move(socket)} {}

  void read_header() {
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(kMaxHttpBodyBytes);
    stream_.expires_after(kIdleTimeout);
    http::async_read_header(stream_, buffer_, *parser_, bind_step(&HttpConnection::handle_header));
  }

 private:
  using Step = void (HttpConnection::*)(beast::error_code, std::size_t);
  using BoundStep = decltype(beast::bind_front_handler(Step{}, std::shared_ptr<HttpConnection>{}));
  BoundStep bind_step(Step step) { return beast::bind_front_handler(step, shared_from_this()); }

  void handle_header(beast::error_code error, std::size_t /*byte_count*/) {
    is_head_request_ = parser_->get().method() == http::verb::head;
    if (!error) update_forwarded_address();
    if (error || parser_->is_done()) return handle_request(error, 0);
    const std::size_t body_bytes = parser_->content_length().value_or(kMaxHttpBodyBytes);
    if (body_bytes > get_server()->options.max_total_input_bytes) {
      return write_response(make_error_response(ErrorCode::overloaded), false);
    }
    set_input_bytes(body_bytes);
    if (beast::iequals(parser_->get()[http::field::expect], "100-continue")) {
      constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
      return boost::asio::async_write(stream_, boost::asio::buffer(kContinue), bind_step(&HttpConnection::read_body));
    }
    read_body({}, 0);
  }

  void update_forwarded_address() {
    const std::vector<AddressRange>& trusted_proxies = get_server()->options.trusted_proxies;
    if (trusted_proxies.empty()) return;
    std::string entries;
    for (auto [field, end] = parser_->get().equal_range("X-Forwarded-For"); field != end; ++field) {
      entries.append(",").append(field->value());
    }
    const auto address = find_forwarded_address(get_peer_address(stream_.socket()), entries, trusted_proxies);
    get_share()->set_forwarded_address(address ? get_address_key(*address) : std::string{});
  }

  void read_body(beast::error_code error, std::size_t /*byte_count*/) {
    if (error) return;
    stream_.expires_after(kTransferTimeout);
    http::async_read(stream_, buffer_, *parser_, bind_step(&HttpConnection::handle_request));
  }

  void handle_request(beast::error_code error, std::size_t /*byte_count*/) {
    if (error) return handle_read_error(error);
    get_server()->scheduler.run_function(get_share(), [self = shared_from_this()] { self->dispatch_request(); });
  }

  void dispatch_request() {
    if (!stream_.socket().is_open()) return;
    auto request = parser_->release();
    if (get_server()->handlers.handle_message && beast::websocket::is_upgrade(request) &&
        match_target(kWebSocketPath, request.target())) {
      release_resources();
      return serve_websocket(get_server(), get_share(), stream_.release_socket(), request);
    }
    version_ = request.version();
    auto respond = [self = shared_from_this(), keep_alive = request.keep_alive()](HttpResponse response) {
      self->write_response(std::move(response), keep_alive);
    };
    if (request.method() == http::verb::options) return respond({.content_type = "text/plain"});  // A CORS preflight.
    if (is_head_request_) request.method(http::verb::get);
    get_server()->handlers.handle_request({std::string{request.method_string()}, std::string{request.target()},
                                           std::move(request.body()), get_share(), read_clocks()},
                                          respond);
  }

  void handle_read_error(beast::error_code error) {
    if (error == http::error::body_limit || error == http::error::header_limit ||
        error == http::error::buffer_overflow) {
      const std::string message =
          fmt::format("expected at most {} bytes of header and {} of body", kMaxHeaderBytes, kMaxHttpBodyBytes);
      return write_response(make_error_response(ErrorCode::too_large, message), false);
    }
    const bool is_syntax_error = error.category() == make_error_code(http::error::bad_method).category() &&
                                 error != http::error::end_of_stream && error != http::error::partial_message;
    if (!is_syntax_error) return;
    write_response(make_error_response(ErrorCode::malformed, "invalid HTTP request: " + error.message()), false);
  }

  void write_response(HttpResponse response, bool keep_alive) {
    set_input_bytes(0);
    set_output_bytes(response.body.size());
    response_ = {static_cast<http::status>(response.status), version_, std::move(response.body)};
    response_.set(http::field::content_type, response.content_type);
    if (get_server()->options.allows_any_origin) {
      response_.set(http::field::access_control_allow_origin, "*");
      response_.set(http::field::access_control_allow_headers, "Content-Type");
    }
    response_.set("X-Content-Type-Options", "nosniff");
    if (response.content_type.starts_with("text/html")) response_.set("Content-Security-Policy", "default-src 'self'");
    if (response.retry_after_ms != 0) {
      response_.set(http::field::retry_after, std::to_string((response.retry_after_ms + 999) / 1000));
    }
    response_.keep_alive(keep_alive);
    response_.prepare_payload();
    if (is_head_request_) response_.body().clear();  // Content-Length stays that of the GET response.
    stream_.expires_after(kTransferTimeout);
    http::async_write(stream_, response_, bind_step(&HttpConnection::handle_written));
  }

  void handle_written(beast::error_code error, std::size_t /*byte_count*/) {
    std::string{}.swap(response_.body());
    set_output_bytes(0);
    if (error) return;
    if (response_.keep_alive()) return resume_reading([self = shared_from_this()] { self->read_header(); });
    // Closing with unread input would reset the connection, and the client could lose the response.
    std::ignore = stream_.socket().shutdown(Socket::shutdown_send, error);
    stream_.expires_after(kLingerTimeout);
    discard_input(error, 0);
  }

  void discard_input(beast::error_code error, std::size_t /*byte_count*/) {
    if (error) return;
    buffer_.clear();
    stream_.async_read_some(buffer_.prepare(kReadBufferBytes), bind_step(&HttpConnection::discard_input));
  }

  void close_socket() override {
    stream_.close();
    release_resources();
  }

  beast::basic_stream<boost::asio::ip::tcp, Socket::executor_type> stream_;
  beast::flat_buffer buffer_{kReadBufferBytes};
  std::optional<http::request_parser<http::string_body>> parser_;
  unsigned version_ = 11;
  bool is_head_request_ = false;
  http::response<http::string_body> response_;
};

}  // namespace

void serve_http(std::shared_ptr<ServerState> server, SharePointer share, Socket socket) {
  std::make_shared<HttpConnection>(std::move(server), std::move(share), std::move(socket))->read_header();
}

}  // namespace furrow::gateway
