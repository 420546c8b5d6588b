#include "gateway/transport/server.h"

#include <netinet/tcp.h>

#include <boost/asio/steady_timer.hpp>

#include "common/log.h"
#include "gateway/transport/connection.h"

namespace furrow::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// An accept fails when the process has no file descriptor left, which an immediate retry would not change.
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds{250};
// By default the kernel would hold megabytes for a slow reader, which no limit counts and no stream can conflate.
constexpr int kMaxKernelUnsentBytes = 128 * kKibibyte;

class Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(asio::io_context& context, std::shared_ptr<ServerState> server)
      : acceptor_{context.get_executor()}, retry_timer_{context}, server_{std::move(server)} {}

  Result<std::uint16_t> bind_address() {
    const ServerOptions& options = server_->options;
    error_code error;
    const tcp::endpoint endpoint{asio::ip::make_address(options.host, error), options.port};
    if (!error) std::ignore = acceptor_.open(endpoint.protocol(), error);
    if (!error) std::ignore = acceptor_.set_option(tcp::acceptor::reuse_address{true}, error);
    if (!error) std::ignore = acceptor_.bind(endpoint, error);
    if (!error) std::ignore = acceptor_.listen(tcp::acceptor::max_listen_connections, error);
    if (error) {
      return make_error("cannot listen on {}:{} ({}): {}", options.host, options.port, options.name, error.message());
    }
    return acceptor_.local_endpoint().port();
  }

  void accept_connection() {
    acceptor_.async_accept([self = shared_from_this()](error_code error, Socket socket) {
      if (error) return self->retry_accept(error);
      self->serve_connection(std::move(socket));
      self->accept_connection();
    });
  }

 private:
  void retry_accept(error_code error) {
    log_message(LogLevel::warning, "listener {} cannot accept: {}", server_->options.name, error.message());
    retry_timer_.expires_after(kAcceptRetryDelay);
    retry_timer_.async_wait([self = shared_from_this()](error_code) { self->accept_connection(); });
  }

  [[nodiscard]] bool is_full() const {
    return server_->share->get_usage(Resource::connections) >= server_->options.max_connections;
  }

  void serve_connection(Socket socket) {
    error_code ignored;
    std::ignore = socket.set_option(tcp::no_delay{true}, ignored);
    setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxKernelUnsentBytes,
               sizeof kMaxKernelUnsentBytes);
    SharePointer share = server_->share->add_connection(get_address_key(get_peer_address(socket)));
    if (is_full()) {
      Share& largest_user = server_->share->find_largest_user(Resource::connections);
      if (largest_user.should_evict_for(*share)) largest_user.close_connection();
    }
    if (!is_full()) return serve_http(server_, std::move(share), std::move(socket));
    // The response fits the empty send buffer, so the write does not block.
    const std::string body =
        make_error_response(ErrorCode::overloaded, "this validator has reached max_connections").body.text;
    const std::string response = fmt::format(
        "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nContent-Length: {}\r\n"
        "Connection: close\r\n\r\n{}",
        body.size(), body);
    socket.write_some(asio::buffer(response), ignored);
    server_->dropped_connection_count.add();
  }

  asio::basic_socket_acceptor<tcp, asio::io_context::executor_type> acceptor_;
  asio::steady_timer retry_timer_;
  std::shared_ptr<ServerState> server_;
};

}  // namespace

Result<std::uint16_t> start_server(IoScheduler& scheduler, const SharePointer& listener_share,
                                   const ServerOptions& options, ServerHandlers handlers, MetricRegistry& metrics) {
  const std::string labels = fmt::format(R"(listener="{}")", options.name);
  const auto publish_usage = [&](Resource resource, std::string_view name, std::string_view help) {
    listener_share->publish_usage(resource, metrics.get_gauge(name, help, labels));
  };
  publish_usage(Resource::connections, "gateway_connections", "Open connections.");
  publish_usage(Resource::input_bytes, "gateway_input_bytes", "Messages that are partly received or not yet handled.");
  publish_usage(Resource::output_bytes, "gateway_output_bytes",
                "The memory of unsent output. What connections share counts once.");
  listener_share->set_max_competing_bytes(get_max_competing_bytes(options.max_total_output_bytes));
  const auto server = std::make_shared<ServerState>(ServerState{
      options, std::move(handlers), listener_share, scheduler,
      metrics.get_counter("gateway_dropped_connections_total", "Connections closed for exceeding a limit.", labels),
      metrics.get_counter("gateway_read_pauses_total", "Times that a connection was paused for invalid input.",
                          labels)});
  const auto listener = std::make_shared<Listener>(scheduler.get_context(), server);
  Result<std::uint16_t> port = listener->bind_address();
  if (port) listener->accept_connection();
  return port;
}

}  // namespace furrow::gateway
