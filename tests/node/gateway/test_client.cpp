#include "gateway_fixture/test_client.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/websocket/stream.hpp>

namespace furrow::gateway {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

constexpr auto kTimeout = std::chrono::seconds{60};

// Runs the operation that start_operation(handler) starts, and returns its error.
template <typename Starter>
beast::error_code run_operation(asio::io_context& context, Starter start_operation) {
  std::optional<beast::error_code> result;
  start_operation([&](beast::error_code error, std::size_t /*byte_count*/) { result = error; });
  context.restart();
  // The gateway's pings run handlers too, and must not extend the timeout.
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (!result && context.run_one_until(deadline) != 0) {
  }
  if (!result) throw std::runtime_error{"timeout while reading from the gateway"};
  return *result;
}

}  // namespace

std::string TestResponse::get_field(std::string_view pointer) const {
  boost::json::error_code error;
  const Result<json::Value> document = json::parse_text(body);
  const json::Value* field = document ? document->find_pointer(pointer, error) : nullptr;
  if (field == nullptr) throw std::runtime_error{fmt::format("no field {} in {}", pointer, body)};
  return field->is_string() ? std::string{field->get_string()} : json::format_compact(*field);
}

TestResponse exchange_bytes(std::uint16_t port, std::string_view bytes) {
  return exchange_pieces(port, {std::string{bytes}}, [] {});
}

TestResponse exchange_pieces(std::uint16_t port, const std::vector<std::string>& pieces,
                             const std::function<void()>& synchronize) {
  asio::io_context context;
  asio::ip::tcp::socket socket{context};
  socket.connect({asio::ip::address_v4::loopback(), port});
  socket.set_option(asio::ip::tcp::no_delay{true});
  for (const std::string& piece : pieces) {
    asio::write(socket, asio::buffer(piece));
    synchronize();
  }
  beast::flat_buffer buffer;
  beast::http::response_parser<beast::http::string_body> parser;
  parser.body_limit(64 * kMebibyte);
  const auto& response = parser.get();
  const auto error =
      run_operation(context, [&](auto handler) { beast::http::async_read(socket, buffer, parser, handler); });
  if (error) throw boost::system::system_error{error};
  return {response.result_int(), response.body(), response[beast::http::field::access_control_allow_origin] == "*",
          response.has_content_length()};
}

TestResponse send_get(std::uint16_t port, std::string_view target) {
  return exchange_bytes(port, fmt::format("GET {} HTTP/1.1\r\nHost: test\r\n\r\n", target));
}

TestResponse send_post(std::uint16_t port, std::string_view target, std::string_view body) {
  return exchange_bytes(
      port, fmt::format("POST {} HTTP/1.1\r\nHost: test\r\nContent-Length: {}\r\n\r\n{}", target, body.size(), body));
}

struct TestWebSocket::Connection {
  asio::io_context context;
  beast::websocket::stream<asio::ip::tcp::socket, false> stream{context};
};

TestWebSocket::TestWebSocket(std::uint16_t port, bool is_binary, const std::string& forwarded_for,
                             std::string_view target)
    : connection_{std::make_unique<Connection>()} {
  auto& stream = connection_->stream;
  stream.next_layer().connect({asio::ip::address_v4::loopback(), port});
  stream.next_layer().set_option(asio::ip::tcp::no_delay{true});
  stream.set_option(beast::websocket::stream_base::decorator([=](beast::websocket::request_type& request) {
    if (!forwarded_for.empty()) request.set("X-Forwarded-For", forwarded_for);
    if (is_binary) request.set(beast::http::field::sec_websocket_protocol, kBinarySubprotocol);
  }));
  stream.binary(is_binary);
  stream.handshake("test", target);
}

TestWebSocket::~TestWebSocket() = default;

void TestWebSocket::send_message(std::string_view message, bool is_complete) {
  connection_->stream.write_some(is_complete, asio::buffer(message));
}

void TestWebSocket::send_bytes(std::string_view bytes) {
  beast::error_code ignored;
  asio::write(connection_->stream.next_layer(), asio::buffer(bytes), ignored);
}

void TestWebSocket::send_ping() {
  beast::error_code ignored;
  connection_->stream.ping({}, ignored);
}

void TestWebSocket::send_frame(const ClientFrame& frame) {
  const Bytes bytes = encode(frame);
  send_message(std::string{bytes.begin(), bytes.end()});
}

std::string TestWebSocket::send_frame_and_close(const ClientFrame& frame) {
  using namespace std::string_view_literals;
  asio::ip::tcp::socket& socket = connection_->stream.next_layer();
  const auto set_cork = [&](int value) {
    setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CORK, &value, sizeof value);
  };
  set_cork(1);
  send_frame(frame);
  asio::write(socket, asio::buffer("\x88\x82\0\0\0\0\x03\xe8"sv));
  set_cork(0);
  std::string output;
  std::ignore = run_operation(connection_->context,
                              [&](auto handler) { asio::async_read(socket, asio::dynamic_buffer(output), handler); });
  return output;
}

std::optional<std::string> TestWebSocket::receive_message() {
  beast::flat_buffer buffer;
  if (run_operation(connection_->context, [&](auto handler) { connection_->stream.async_read(buffer, handler); })) {
    return std::nullopt;
  }
  return std::string{static_cast<const char*>(buffer.cdata().data()), buffer.size()};
}

ServerFrame TestWebSocket::receive_any_frame() {
  auto frame = decode<ServerFrame>(as_byte_view(receive_message().value()));
  if (!frame) throw std::runtime_error{"the gateway sent a malformed frame"};
  return std::move(*frame);
}

void TestWebSocket::expect_no_frame() {
  const Stream unused_stream = BookStream{{UINT16_MAX}};
  send_frame(UnsubscribeFrame{unused_stream});
  if (receive_frame<UnsubscribedFrame>().stream != unused_stream) throw std::runtime_error{"a subscription has ended"};
}

}  // namespace furrow::gateway
