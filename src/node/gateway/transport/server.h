#pragma once

#include "common/metrics.h"
#include "gateway/transport/client_address.h"
#include "gateway/transport/http.h"
#include "gateway/transport/io_scheduler.h"

// The HTTP and WebSocket transport. It knows limits and timeouts, but nothing of the API.
namespace furrow::gateway {

inline constexpr std::string_view kWebSocketPath = "/v1/ws";

struct ServerOptions {
  std::string name;  // The `listener` label of the metrics.
  std::string host;
  std::uint16_t port = 0;
  std::size_t max_connections = 0;
  std::size_t max_connection_output_bytes = 0;
  std::size_t max_total_output_bytes = 0;
  std::size_t max_total_input_bytes = 0;
  std::vector<AddressRange> trusted_proxies;
  bool allows_any_origin = false;  // Whether scripts of other web sites may read the responses.
};

struct ClientMessage {
  SharedClient client;
  std::string_view content;
  bool is_binary = false;
};

// Called on the I/O thread. Without handle_message, the server offers no WebSocket.
struct ServerHandlers {
  std::function<void(const HttpRequest&, Responder)> handle_request;
  // No further message of the connection is read until `finish` is called. The content is valid until then, or until
  // the client is closed.
  std::function<void(const ClientMessage&, std::function<void()> finish)> handle_message;
  // The connection has ended, or will end for `code` once the frames sent during this call are written.
  std::function<void(const SharedClient&, std::optional<ErrorCode> code)> handle_close;
};

// Listens until the context of `scheduler`, which one thread runs, is destroyed. Returns the port.
[[nodiscard]] Result<std::uint16_t> start_server(IoScheduler& scheduler, const SharePointer& listener_share,
                                                 const ServerOptions& options, ServerHandlers handlers,
                                                 MetricRegistry& metrics);

}  // namespace furrow::gateway
