#include <fuzzer/FuzzedDataProvider.h>
#include <sys/socket.h>

#include "common/assert.h"
#include "gateway/transport/connection.h"
#include "gateway/transport/request_parser.h"

// Sends HTTP or WebSocket input, split at arbitrary bytes, to a real connection. No input may abort the process or leak
// a resource, and the splitting must not change which HTTP requests succeed or are refused.
namespace furrow::gateway {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kUpgradeRequest =
    "GET /v1/ws HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n";
constexpr std::array kHttpTokens{"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"sv,
                                 "GET / HTTP/1.1\r\n"sv,
                                 "HEAD / HTTP/1.0\r\n"sv,
                                 "Content-Length: "sv,
                                 "Connection: "sv,
                                 "Transfer-Encoding: "sv,
                                 "Expect: 100-continue\r\n"sv,
                                 "a: b\r\n"sv,
                                 "1\r\nx\r\n"sv,
                                 "0\r\n"sv,
                                 ";a=\""sv,
                                 "\r\n"sv};
// Whole and fragmented messages, the start of a large one, a ping, a pong and a close frame.
constexpr std::array kWebSocketTokens{"\x81\x81\0\0\0\0x"sv, "\x01\x81\0\0\0\0x"sv,       "\x00\x80\0\0\0\0"sv,
                                      "\x80\x81\0\0\0\0x"sv, "\x82\xfe\x50\0\0\0\0\0"sv,  "\x89\x80\0\0\0\0"sv,
                                      "\x8a\x80\0\0\0\0"sv,  "\x88\x82\0\0\0\0\x03\xe8"sv};
constexpr std::size_t kMaxInputBytes = 40 * kKibibyte;

ServerHandlers make_echo_handlers() {
  return {
      [](const HttpRequest& request, const Responder& respond) { respond({.body = request.target + request.body}); },
      [](const ClientMessage& message, const std::function<void()>& finish) {
        const RefusedFrame frame{.message = std::string(2 * message.content.size(), 'x')};
        for (int index = 0; index < 3; ++index) message.client->send_frame(frame);
        finish();
      },
      [](const SharedClient&, std::optional<ErrorCode>) {}};
}

// Sends `input` in pieces of `piece_sizes`, and then the rest. Returns the server's output.
std::string serve_input(bool is_websocket, std::string_view input, const Bytes& piece_sizes,
                        std::size_t max_connection_output_bytes) {
  boost::asio::io_context context;
  MetricRegistry metrics;
  Metric& counter = metrics.get_counter("events_total", "");
  const auto share = std::make_shared<Share>();
  IoScheduler scheduler{context, share};
  const ServerOptions options{.max_connection_output_bytes = max_connection_output_bytes,
                              .max_total_output_bytes = 100 * kKibibyte,
                              .max_total_input_bytes = kMebibyte};
  std::array<int, 2> sockets{};
  FURROW_ASSERT(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0, "errno is {}", errno);
  serve_http(
      std::make_shared<ServerState>(ServerState{options, make_echo_handlers(), share, scheduler, counter, counter}),
      share->add_connection("client"), Socket{context, boost::asio::ip::tcp::v4(), sockets[0]});
  std::string output;
  const auto read_output = [&] {
    std::array<char, 4 * kKibibyte> buffer{};
    for (ssize_t size = 1; size > 0; output.append(buffer.data(), std::max<ssize_t>(size, 0))) {
      context.poll();
      size = read(sockets[1], buffer.data(), buffer.size());
    }
  };
  if (is_websocket) {
    std::ignore = send(sockets[1], kUpgradeRequest.data(), kUpgradeRequest.size(), MSG_NOSIGNAL);
    read_output();
  }
  for (std::size_t index = 0; !input.empty(); ++index) {
    const std::uint8_t choice = index < piece_sizes.size() ? piece_sizes[index] : 0;
    const std::string_view piece = index < piece_sizes.size() ? input.substr(0, 1 + choice % 16) : input;
    std::ignore = send(sockets[1], piece.data(), piece.size(), MSG_NOSIGNAL);
    input.remove_prefix(piece.size());
    // The next piece can arrive between any two handlers.
    for (int handler_count = 0; handler_count < choice / 16; ++handler_count) context.poll_one();
  }
  read_output();
  close(sockets[1]);
  context.run();
  for (std::size_t index = 0; index < kResourceCount; ++index) {
    FURROW_ASSERT(share->get_usage(static_cast<Resource>(index)) == 0, "resource {} has leaked", index);
  }
  return output;
}

// Returns the output before the final error response, and that response's status. An error ends the connection.
std::pair<std::string_view, std::string_view> split_error_response(std::string_view output) {
  const std::size_t offset = output.rfind("HTTP/1.");
  FURROW_ASSERT(offset != std::string_view::npos, "the output has no response: {}", output);
  const std::string_view status = output.substr(offset + "HTTP/1.1 "sv.size(), 3);
  FURROW_ASSERT(status == "400" || status == "413", "the last status is {}; expected 400 or 413", status);
  return {output.substr(0, offset), status};
}

void check_http_outputs(std::string_view input, std::string_view split_output, std::string_view whole_output) {
  if (input.substr(0, kMaxHttpHeaderBytes).find("\r\n\r\n") == std::string_view::npos) {
    FURROW_ASSERT(split_error_response(split_output).first.empty(), "a header of over {} bytes was accepted",
                  kMaxHttpHeaderBytes);
  }
  if (split_output == whole_output) return;
  const auto [split_prefix, split_status] = split_error_response(split_output);
  const auto [whole_prefix, whole_status] = split_error_response(whole_output);
  // Both runs refuse the same request. If it is malformed and too large, the splitting decides between 400 and 413.
  FURROW_ASSERT(split_prefix == whole_prefix,
                "the split input gets {} after \"{}\", and the whole input {} after \"{}\"", split_status, split_prefix,
                whole_status, whole_prefix);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider provider{data, size};
  const bool is_websocket = provider.ConsumeBool();
  const std::size_t max_output_bytes = std::size_t{1} << provider.ConsumeIntegralInRange(6U, 18U);
  const Bytes piece_sizes = provider.ConsumeBytes<std::uint8_t>(provider.ConsumeIntegralInRange<std::size_t>(0, 64));
  const std::span<const std::string_view> tokens =
      is_websocket ? std::span<const std::string_view>{kWebSocketTokens} : kHttpTokens;
  std::string input;
  while (provider.remaining_bytes() > 0 && input.size() < kMaxInputBytes) {
    const auto choice = provider.ConsumeIntegralInRange<std::size_t>(0, tokens.size() + 2);
    if (choice < tokens.size()) input += tokens[choice];
    if (choice == tokens.size()) input += provider.ConsumeRandomLengthString(16);
    // Only a header of many short fields is consumed piece by piece, and so tests the limit on its total size.
    if (choice == tokens.size() + 2) {
      for (int field_count = provider.ConsumeIntegralInRange(0, 2'000); field_count > 0; --field_count)
        input += "a: b\r\n";
    }
    if (choice == tokens.size() + 1) input.append(provider.ConsumeIntegralInRange<std::size_t>(0, 24 * kKibibyte), 'a');
  }
  // Ends every header, so that no run can omit a refusal because it awaits more input.
  if (!is_websocket) input += "\r\n\r\n\r\n\r\n\r\n\r\n";
  const std::string output = serve_input(is_websocket, input, piece_sizes, max_output_bytes);
  if (!is_websocket) check_http_outputs(input, output, serve_input(false, input, {}, max_output_bytes));
  return 0;
}

}  // namespace furrow::gateway
