#include <boost/asio/write.hpp>
#include <boost/beast/core/basic_stream.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/read_size.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/websocket/rfc6455.hpp>

#include "common/clock.h"
#include "gateway/transport/compression.h"
#include "gateway/transport/connection.h"
#include "gateway/transport/request_parser.h"

namespace furrow::gateway {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

constexpr auto kIdleTimeout = std::chrono::seconds{60};
constexpr auto kTransferTimeout = std::chrono::seconds{30};
constexpr auto kLingerTimeout = std::chrono::seconds{2};
constexpr std::size_t kReadBufferBytes = 16 * kKibibyte;

bool is_websocket_upgrade(const RequestParser::Request& request) {
  if (!beast::websocket::is_upgrade(request)) return false;
  const Result<Target> target = parse_target(request.target());
  return target && match_target(kWebSocketPath, *target);
}

class HttpConnection final : public Connection, public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(std::shared_ptr<ServerState> server, SharePointer share, Socket socket)
      : Connection{std::move(server), std::move(share)}, stream_{std::move(socket)} {}

  void read_header() {
    parser_.emplace();
    stream_.expires_after(kIdleTimeout);
    parse_input({}, 0);
  }

 private:
  using Step = void (HttpConnection::*)(beast::error_code, std::size_t);
  using BoundStep = decltype(beast::bind_front_handler(Step{}, std::shared_ptr<HttpConnection>{}));
  BoundStep bind_step(Step step) { return beast::bind_front_handler(step, shared_from_this()); }

  void parse_input(beast::error_code error, std::size_t byte_count) {
    if (error) return;
    buffer_.commit(byte_count);
    const bool was_header_done = parser_->is_header_done();
    error = parser_->parse_input(buffer_);
    is_head_request_ = parser_->get_request().method() == http::verb::head;
    if (error && error != http::error::need_more) return handle_parse_error(error);
    if (!error && !was_header_done) update_forwarded_address();
    const std::size_t input_bytes = parser_->get_memory_bytes() + buffer_.size();
    if (input_bytes > get_server()->options.max_total_input_bytes) {
      return write_response(make_error_response(ErrorCode::overloaded), false);
    }
    set_input_bytes(input_bytes);
    if (error) {
      return stream_.async_read_some(buffer_.prepare(beast::read_size(buffer_, kReadBufferBytes)),
                                     bind_step(&HttpConnection::parse_input));
    }
    if (!parser_->is_done()) return request_body();
    get_server()->scheduler.run_function(get_share(), [self = shared_from_this()] { self->dispatch_request(); });
  }

  void request_body() {
    // An HTTP/1.0 client would take an interim response for the final one.
    if (parser_->get_request().version() >= 11 &&
        beast::iequals(parser_->get_request()[http::field::expect], "100-continue")) {
      constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
      return boost::asio::async_write(stream_, boost::asio::buffer(kContinue), bind_step(&HttpConnection::read_body));
    }
    read_body({}, 0);
  }

  void update_forwarded_address() {
    const std::vector<AddressRange>& trusted_proxies = get_server()->options.trusted_proxies;
    if (trusted_proxies.empty()) return;
    std::string entries;
    for (auto [field, end] = parser_->get_request().equal_range("X-Forwarded-For"); field != end; ++field) {
      entries.append(",").append(field->value());
    }
    const auto address = find_forwarded_address(get_peer_address(stream_.socket()), entries, trusted_proxies);
    get_share()->set_forwarded_address(address ? get_address_key(*address) : std::string{});
  }

  void read_body(beast::error_code error, std::size_t /*byte_count*/) {
    if (error) return;
    stream_.expires_after(kTransferTimeout);
    buffer_.reserve(kReadBufferBytes);
    parse_input({}, 0);
  }

  void dispatch_request() {
    if (!stream_.socket().is_open()) return;
    auto request = std::move(parser_->get_request());
    if (get_server()->handlers.handle_message && is_websocket_upgrade(request)) {
      release_resources();
      return serve_websocket(get_server(), get_share(), stream_.release_socket(), request);
    }
    version_ = request.version();
    accepts_gzip_ = accepts_gzip(request[http::field::accept_encoding]);
    is_awaiting_response_ = true;
    auto respond = [self = shared_from_this(), keep_alive = request.keep_alive()](HttpResponse response) {
      self->write_response(std::move(response), keep_alive);
    };
    if (request.method() == http::verb::options) return respond({.content_type = "text/plain"});  // A CORS preflight.
    if (is_head_request_) request.method(http::verb::get);
    get_server()->handlers.handle_request({std::string{request.method_string()}, std::string{request.target()},
                                           std::move(request.body()), get_share(), read_clocks()},
                                          respond);
  }

  void handle_parse_error(beast::error_code error) {
    if (error == http::error::body_limit || error == http::error::header_limit) {
      const std::string message =
          fmt::format("expected at most {} bytes of header and {} of body", kMaxHttpHeaderBytes, kMaxHttpBodyBytes);
      return write_response(make_error_response(ErrorCode::too_large, message), false);
    }
    write_response(make_error_response(ErrorCode::malformed, "invalid HTTP request: " + error.message()), false);
  }

  void write_response(HttpResponse response, bool keep_alive) {
    is_awaiting_response_ = false;
    parser_.emplace();
    buffer_.shrink_to_fit();
    set_input_bytes(buffer_.size());
    if (is_compressed(response)) response.body = response.gzip_body;
    const auto body = std::make_shared<const Message>(std::exchange(response.body, {}));
    // HTTP/1.0 has no chunks, so the close ends a body of unknown length.
    is_chunked_ = !body->is_size_exact && version_ >= 11;
    keep_alive_ = keep_alive && (body->is_size_exact || is_chunked_);
    get_output().push_message(body);
    write_piece(format_header(response, *body));
  }

  [[nodiscard]] bool is_compressed(const HttpResponse& response) const {
    return accepts_gzip_ && !response.gzip_body.empty();
  }

  [[nodiscard]] std::string format_header(const HttpResponse& response, const Message& body) const {
    http::response<http::empty_body> header{static_cast<http::status>(response.status), version_};
    header.set(http::field::content_type, response.content_type);
    if (get_server()->options.allows_any_origin) {
      header.set(http::field::access_control_allow_origin, "*");
      header.set(http::field::access_control_allow_headers, "Content-Type");
    }
    header.set("X-Content-Type-Options", "nosniff");
    if (!response.content_security_policy.empty())
      header.set("Content-Security-Policy", response.content_security_policy);
    if (!response.gzip_body.empty()) header.set(http::field::vary, "Accept-Encoding");
    if (is_compressed(response)) header.set(http::field::content_encoding, "gzip");
    if (response.retry_after_ms != 0) {
      header.set(http::field::retry_after, std::to_string((response.retry_after_ms + 999) / 1000));
    }
    header.keep_alive(keep_alive_);
    body.is_size_exact ? header.content_length(body.get_size()) : header.chunked(is_chunked_);
    return beast::buffers_to_string(http::fields::writer{header, version_, response.status}.get());
  }

  void write_piece(std::string header) {
    written_piece_ = std::move(header);
    if (is_head_request_) get_output().clear_messages();  // Content-Length stays that of the GET response.
    if (!get_output().is_empty()) {
      const OutputQueue::Piece piece = get_output().take_piece(get_piece_bytes());
      if (is_chunked_) written_piece_ += fmt::format("{:x}\r\n", piece.content.size());
      written_piece_ += piece.content;
      if (is_chunked_) written_piece_ += piece.is_last ? "\r\n0\r\n\r\n" : "\r\n";
    }
    set_output_bytes(written_piece_.size());
    stream_.expires_after(kTransferTimeout);
    boost::asio::async_write(stream_, boost::asio::buffer(written_piece_), bind_step(&HttpConnection::handle_written));
  }

  void handle_written(beast::error_code error, std::size_t /*byte_count*/) {
    std::string{}.swap(written_piece_);
    set_output_bytes(0);
    if (error) return;
    if (!get_output().is_empty()) {
      return get_server()->scheduler.run_function(get_share(), [self = shared_from_this()] { self->write_piece({}); });
    }
    if (keep_alive_) return resume_reading([self = shared_from_this()] { self->read_header(); });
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
    // The responder keeps this object alive, and its input no longer counts.
    if (is_awaiting_response_) buffer_ = beast::flat_buffer{kReadBufferBytes};
    release_resources();
  }

  beast::basic_stream<boost::asio::ip::tcp, Socket::executor_type> stream_;
  beast::flat_buffer buffer_{kReadBufferBytes};
  std::optional<RequestParser> parser_;
  unsigned version_ = 11;
  bool accepts_gzip_ = false;
  bool is_head_request_ = false;
  bool is_awaiting_response_ = false;
  bool keep_alive_ = false;
  bool is_chunked_ = false;
  std::string written_piece_;
};

}  // namespace

void serve_http(std::shared_ptr<ServerState> server, SharePointer share, Socket socket) {
  std::make_shared<HttpConnection>(std::move(server), std::move(share), std::move(socket))->read_header();
}

}  // namespace furrow::gateway
