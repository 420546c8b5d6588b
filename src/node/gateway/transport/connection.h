#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "gateway/transport/output_queue.h"
#include "gateway/transport/server.h"

// What the listener and the two kinds of connection share.
namespace furrow::gateway {

using Socket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

struct ServerState {
  ServerOptions options;
  ServerHandlers handlers;
  SharePointer share;
  IoScheduler& scheduler;
  Metric& dropped_connection_count;
  Metric& read_pause_count;
  MessageMemory message_memory{share, options.max_total_output_bytes};
};

// The unspecified address if the peer has already reset the connection.
[[nodiscard]] IpAddress get_peer_address(const Socket& socket);

// A connection's use of its server's resources.
class Connection {
 public:
  Connection(std::shared_ptr<ServerState> server, SharePointer share);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  virtual ~Connection() { release_resources(); }

 protected:
  // Closes the socket, which ends the pending operations, and calls release_resources().
  virtual void close_socket() = 0;
  void release_resources();

  [[nodiscard]] const std::shared_ptr<ServerState>& get_server() const { return server_; }
  [[nodiscard]] const SharePointer& get_share() const { return share_; }
  [[nodiscard]] OutputQueue& get_output() { return output_; }
  [[nodiscard]] std::size_t get_unsent_bytes() const { return unsent_bytes_.get_amount(); }
  [[nodiscard]] bool is_output_scarce() const {
    return gateway::is_output_scarce(*server_->share, *share_, server_->options.max_total_output_bytes);
  }
  // How much of the output queue to render for one write.
  [[nodiscard]] std::size_t get_piece_bytes() const { return (is_output_scarce() ? 8 : 60) * kKibibyte; }
  // While the server's total exceeds its limit, both close the connection that holds the most, which can be this one.
  void set_input_bytes(std::size_t size_bytes);
  // `rendered_bytes` have left the output queue and are not yet sent. Call it after each change of the queue.
  void set_output_bytes(std::size_t rendered_bytes);
  // Calls `read`, which owns the connection, at once or after the pause that its invalid input has earned.
  void resume_reading(std::function<void()> read);

 private:
  // Closes the largest users of `ranked_resource`.
  void enforce_limit(Resource resource, std::size_t limit, Resource ranked_resource);

  std::shared_ptr<ServerState> server_;
  SharePointer share_;
  Reservation connection_count_{share_, Resource::connections, 1};
  Reservation input_bytes_{share_, Resource::input_bytes};
  Reservation output_bytes_{share_, Resource::output_bytes};
  Reservation unsent_bytes_{share_, Resource::unsent_bytes};
  OutputQueue output_{server_->message_memory, server_->options.max_connection_output_bytes};
  std::optional<boost::asio::steady_timer> pause_timer_;
  bool is_released_ = false;
};

// Both serve the connection until it ends.
void serve_http(std::shared_ptr<ServerState> server, SharePointer share, Socket socket);
void serve_websocket(std::shared_ptr<ServerState> server, SharePointer share, Socket socket,
                     const boost::beast::http::request<boost::beast::http::string_body>& upgrade);

}  // namespace furrow::gateway
