#pragma once

#include <functional>
#include <memory>

#include "json/json.h"
#include "protocol/client_frames.h"

// Blocking clients of a gateway on loopback. A failure or a timeout throws, which fails the test.
namespace furrow::gateway {

struct TestResponse {
  unsigned status = 0;
  std::string body;
  bool allows_any_origin = false;
  bool has_content_length = false;

  // Returns the JSON text of the value at `pointer`, such as "/blocks/0/height".
  [[nodiscard]] std::string get_field(std::string_view pointer) const;
};

// Writes `bytes` to a new connection and reads one response.
[[nodiscard]] TestResponse exchange_bytes(std::uint16_t port, std::string_view bytes);
// The same, and calls `synchronize` after each piece.
[[nodiscard]] TestResponse exchange_pieces(std::uint16_t port, const std::vector<std::string>& pieces,
                                           const std::function<void()>& synchronize);
[[nodiscard]] TestResponse send_get(std::uint16_t port, std::string_view target);
[[nodiscard]] TestResponse send_post(std::uint16_t port, std::string_view target, std::string_view body);

class TestWebSocket {
 public:
  explicit TestWebSocket(std::uint16_t port, bool is_binary = true, const std::string& forwarded_for = {},
                         std::string_view target = "/v1/ws");
  ~TestWebSocket();

  // `is_complete` false sends only the start of a message.
  void send_message(std::string_view message, bool is_complete = true);
  // Bypasses the framing.
  void send_bytes(std::string_view bytes);
  void send_ping();
  void send_frame(const ClientFrame& frame);
  // Sends `frame` and a close frame in one write. Returns the bytes that the gateway sends from then on.
  [[nodiscard]] std::string send_frame_and_close(const ClientFrame& frame);
  // Returns nothing if the connection has been closed.
  [[nodiscard]] std::optional<std::string> receive_message();
  [[nodiscard]] ServerFrame receive_any_frame();
  [[nodiscard]] TestResponse receive_json() { return {0, receive_message().value()}; }

  template <typename Frame>
  [[nodiscard]] Frame receive_frame() {
    ServerFrame frame = receive_any_frame();
    if (auto* expected = std::get_if<Frame>(&frame)) return std::move(*expected);
    throw std::runtime_error{fmt::format("expected {}; received {}", Frame::kName, json::format_record(frame))};
  }

  // Throws if a frame has been sent and not yet received. The gateway has handled all earlier input when it returns.
  void expect_no_frame();

 private:
  struct Connection;
  std::unique_ptr<Connection> connection_;
};

}  // namespace furrow::gateway
