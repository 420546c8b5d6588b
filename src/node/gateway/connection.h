#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "gateway/server.h"

// What the listener and the two kinds of connection share.
namespace furrow::gateway {

using Socket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

// A quantity that all connections of a server share. Thread-safe, because a connection's last owner can be a worker.
class SharedTotal {
 public:
  explicit SharedTotal(Metric& metric) : metric_{metric} {}

  void add(std::int64_t amount) {
    total_.fetch_add(amount, std::memory_order_relaxed);
    metric_.add(amount);
  }
  [[nodiscard]] std::size_t get() const { return static_cast<std::size_t>(total_.load(std::memory_order_relaxed)); }

 private:
  std::atomic<std::int64_t> total_{0};
  Metric& metric_;
};

// One connection's part of a SharedTotal.
class Reservation {
 public:
  explicit Reservation(SharedTotal& total, std::size_t amount = 0) : total_{total} { set(amount); }
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { set(0); }

  void set(std::size_t amount) { total_.add(static_cast<std::int64_t>(amount - std::exchange(amount_, amount))); }
  [[nodiscard]] std::size_t get() const { return amount_; }

 private:
  SharedTotal& total_;
  std::size_t amount_ = 0;
};

struct ServerState {
  ServerOptions options;
  ServerHandlers handlers;
  SharedTotal connection_count;
  SharedTotal input_bytes;
  SharedTotal output_bytes;
  Metric& dropped_connection_count;

  // Whether the total is over its limit while the connection holds more than an equal share of that limit.
  [[nodiscard]] bool exceeds_input_share(std::size_t bytes) const {
    return exceeds_share(input_bytes, options.max_total_input_bytes, bytes);
  }
  [[nodiscard]] bool exceeds_output_share(std::size_t bytes) const {
    return exceeds_share(output_bytes, options.max_total_output_bytes, bytes);
  }
  [[nodiscard]] bool exceeds_share(const SharedTotal& total, std::size_t limit, std::size_t bytes) const {
    return total.get() > limit && bytes * connection_count.get() > limit;
  }
};

// Both serve the connection until it ends.
void serve_http(std::shared_ptr<ServerState> server, Socket socket);
void serve_websocket(std::shared_ptr<ServerState> server, Socket socket,
                     const boost::beast::http::request<boost::beast::http::string_body>& upgrade);

}  // namespace furrow::gateway
