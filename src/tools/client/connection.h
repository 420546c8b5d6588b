#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>

#include "client/endpoint.h"
#include "protocol/client_frames.h"

namespace furrow::client {

struct ConnectionHandlers {
  std::function<void()> on_open;
  std::function<void(ByteView message)> on_message_sent;
  std::function<void(ByteView message)> on_message_received;
  std::function<void()> on_pong;
  // Optional. A message has exceeded the size limit, and on_close follows.
  std::function<void()> on_oversized_message;
  // Called once, whether or not the connection opened. No handler is called after it.
  std::function<void(const Error& cause)> on_close;
};

// One attempt at a WebSocket connection that speaks kBinarySubprotocol. Runs on the thread of its io_context.
class Connection {
 public:
  // A connection whose unsent requests exceed this is closed.
  static constexpr std::size_t kMaxQueuedBytes = 32 * kMebibyte;
  // The limit until set_message_limit is called.
  static constexpr std::size_t kMaxReceivedMessageBytes = 16 * kMebibyte;

  virtual ~Connection() = default;
  // Requires an open connection. Requests that are queued by one handler, or during a write, share a frame.
  virtual void send_request(const Bytes& request, bool send_pending_results) = 0;
  // Requires an open connection. Asks for the final status without submitting.
  virtual void watch_request(const RequestId& request_id) = 0;
  // Requires an open connection.
  virtual void subscribe_to_stream(const Stream& stream) = 0;
  // Requires an open connection.
  virtual void send_configuration(const ConfigureFrame& frame) = 0;
  // Requires an open connection. Does nothing while an earlier ping is unwritten.
  virtual void send_ping() = 0;
  virtual void set_message_limit(std::size_t limit_bytes) = 0;
  // No further message is delivered while it is paused.
  virtual void set_reading_paused(bool is_paused) = 0;
  // Calls on_close later, never from within this call.
  virtual void close_connection(Error cause) = 0;
};

// The connection is closed when the validator answers neither the handshake nor a ping within `response_timeout`.
[[nodiscard]] std::shared_ptr<Connection> open_connection(boost::asio::io_context& io_context, const Endpoint& endpoint,
                                                          Duration response_timeout, ConnectionHandlers handlers);

}  // namespace furrow::client
