#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <mutex>
#include <thread>

#include "client/endpoint.h"
#include "protocol/client_frames.h"

namespace furrow::client {

struct Reply {
  std::vector<Bytes> messages;
  bool closes_connection = false;
  bool stops_reading = false;  // Like a paused process: the socket stays open.
};

// A WebSocket server on a free loopback port that answers each submitted request as its script says. A watch
// frame counts as one request with no bytes.
class ScriptedServer {
 public:
  using Script = std::function<Reply(const Bytes& request)>;

  explicit ScriptedServer(Script script);
  ~ScriptedServer();

  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }
  [[nodiscard]] std::vector<Bytes> get_received_requests() const;

 private:
  boost::asio::awaitable<void> accept_connections();
  boost::asio::awaitable<void> serve_connection(boost::asio::ip::tcp::socket socket);
  Reply answer_request(const Bytes& request);

  Script script_;
  boost::asio::io_context io_context_;
  boost::asio::ip::tcp::acceptor acceptor_;
  Endpoint endpoint_;
  mutable std::mutex mutex_;
  std::vector<Bytes> received_requests_;
  std::jthread thread_;
};

}  // namespace furrow::client
