#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <list>

#include "gateway/connection.h"

namespace furrow::gateway {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
namespace websocket = beast::websocket;

constexpr auto kHandshakeTimeout = std::chrono::seconds{10};
// A ping is sent after half of this.
constexpr auto kIdleTimeout = std::chrono::seconds{60};
// How long a slow reader has to read the rest of its output and its cursors.
constexpr auto kDrainTimeout = std::chrono::seconds{15};
constexpr std::size_t kReadChunkBytes = 64 * kKibibyte;
constexpr std::size_t kMaxIdleInputBytes = 4 * kKibibyte;
// What a queued message occupies besides its content.
constexpr std::size_t kMessageOverheadBytes = 96;

class WebSocketConnection;

// Much smaller than the connection, which is freed as soon as it closes.
class WebSocketClient final : public Client {
 public:
  [[nodiscard]] bool is_open() const override { return connection != nullptr; }
  [[nodiscard]] FrameFormat get_format() const override { return format; }
  void send_shared_frame(OutgoingFrame& frame) override;
  void wait_until_drained(std::function<void()> resume) override;

  WebSocketConnection* connection = nullptr;
  FrameFormat format{};
};

class WebSocketConnection : public std::enable_shared_from_this<WebSocketConnection> {
 public:
  WebSocketConnection(std::shared_ptr<ServerState> server, Socket socket)
      : server_{std::move(server)}, stream_{std::move(socket)}, drain_timer_{stream_.get_executor()} {}
  WebSocketConnection(const WebSocketConnection&) = delete;
  WebSocketConnection& operator=(const WebSocketConnection&) = delete;
  ~WebSocketConnection() { client_->connection = nullptr; }

  void accept_upgrade(const http::request<http::string_body>& upgrade) {
    const bool is_binary = http::token_list{upgrade[http::field::sec_websocket_protocol]}.exists(kBinarySubprotocol);
    client_->format = is_binary ? FrameFormat::binary : FrameFormat::json;
    stream_.set_option(websocket::stream_base::decorator([is_binary](websocket::response_type& response) {
      if (is_binary) response.set(http::field::sec_websocket_protocol, kBinarySubprotocol);
    }));
    stream_.set_option(websocket::stream_base::timeout{kHandshakeTimeout, kIdleTimeout, true});
    stream_.binary(is_binary);
    stream_.auto_fragment(false);
    stream_.read_message_max(0);  // handle_input enforces the limit, and names it to the client.
    stream_.async_accept(upgrade, [self = shared_from_this()](beast::error_code error) {
      if (error) return;
      self->client_->connection = self.get();
      self->read_input();
    });
  }

  void send_frame(OutgoingFrame& frame) {
    if (server_->exceeds_output_share(output_bytes_.get())) return drop_connection();
    if (output_bytes_.get() > server_->options.max_connection_output_bytes) close_slow_reader();
    const SharedText& message = output_.emplace_back(frame.get_encoding(client_->format));
    output_bytes_.set(output_bytes_.get() + message->size() + kMessageOverheadBytes);
    if (output_.size() == 1) write_output();
  }

  void wait_until_drained(std::function<void()> resume) {
    drain_callbacks_.push_back(std::move(resume));
    if (!is_drained()) return;
    boost::asio::post(stream_.get_executor(), [self = shared_from_this()] { self->resume_senders(); });
  }

 private:
  void read_input() {
    stream_.async_read_some(input_, kReadChunkBytes, [self = shared_from_this()](beast::error_code error, std::size_t) {
      if (error) return self->finish_reading();
      self->handle_input();
      self->read_input();
    });
  }

  void handle_input() {
    if (input_.size() > kMaxClientFrameBytes && !std::exchange(is_discarding_message_, true)) {
      client_->send_frame(make_refusal(ErrorCode::too_large,
                                       fmt::format("expected a message of at most {} bytes", kMaxClientFrameBytes)));
    }
    if (stream_.is_message_done() && !is_discarding_message_ && !is_closing_ && client_->is_open()) {
      const std::string_view message{static_cast<const char*>(input_.cdata().data()), input_.size()};
      server_->handlers.handle_message(client_, message, stream_.got_binary());
    }
    if (stream_.is_message_done() || is_discarding_message_) {
      is_discarding_message_ = !stream_.is_message_done();
      input_.clear();
      if (input_.capacity() > kMaxIdleInputBytes) input_.shrink_to_fit();
    }
    input_bytes_.set(input_.size());
    if (server_->exceeds_input_share(input_.size())) drop_connection();
  }

  void finish_reading() {
    close_socket();
    drain_timer_.cancel();
    drain_callbacks_.clear();
    server_->handlers.handle_close(client_, std::nullopt);
  }

  void write_output() {
    stream_.async_write(
        boost::asio::buffer(*output_.front()),
        [self = shared_from_this()](beast::error_code error, std::size_t) { self->handle_written(error); });
  }

  void handle_written(beast::error_code error) {
    if (error) return close_socket();
    output_bytes_.set(output_bytes_.get() - output_.front()->size() - kMessageOverheadBytes);
    output_.pop_front();
    if (!output_.empty()) {
      write_output();
    } else if (is_closing_ && !client_->is_open()) {
      send_close_frame();
    }
    if (is_drained()) resume_senders();
  }

  [[nodiscard]] bool is_drained() const {
    return output_bytes_.get() <= server_->options.max_connection_output_bytes / 32;
  }

  void resume_senders() {
    for (const auto& resume : std::exchange(drain_callbacks_, {})) resume();
  }

  // Frames are still queued until the caller returns, so each cursor reported afterwards follows the last frame sent.
  void close_slow_reader() {
    if (std::exchange(is_closing_, true)) return;
    server_->dropped_connection_count.add();
    drain_timer_.expires_after(kDrainTimeout);
    drain_timer_.async_wait([self = shared_from_this()](beast::error_code) { self->close_socket(); });
    boost::asio::post(stream_.get_executor(), [self = shared_from_this()] {
      self->server_->handlers.handle_close(self->client_, ErrorCode::slow_reader);
      self->client_->connection = nullptr;
      if (self->output_.empty()) self->send_close_frame();
    });
  }

  void send_close_frame() {
    stream_.async_close({websocket::close_code::policy_error, "slow_reader"},
                        [self = shared_from_this()](beast::error_code) { self->close_socket(); });
  }

  void drop_connection() {
    server_->dropped_connection_count.add();
    close_socket();
  }

  // The pending read then fails, which reports the close.
  void close_socket() {
    client_->connection = nullptr;
    beast::error_code ignored;
    std::ignore = stream_.next_layer().close(ignored);
  }

  std::shared_ptr<ServerState> server_;
  Reservation connection_count_{server_->connection_count, 1};
  Reservation input_bytes_{server_->input_bytes};
  Reservation output_bytes_{server_->output_bytes};
  websocket::stream<Socket, false> stream_;
  boost::asio::steady_timer drain_timer_;
  std::shared_ptr<WebSocketClient> client_ = std::make_shared<WebSocketClient>();
  beast::flat_buffer input_;
  std::list<SharedText> output_;
  std::vector<std::function<void()>> drain_callbacks_;
  bool is_discarding_message_ = false;
  bool is_closing_ = false;
};

void WebSocketClient::send_shared_frame(OutgoingFrame& frame) {
  if (is_open()) connection->send_frame(frame);
}

void WebSocketClient::wait_until_drained(std::function<void()> resume) {
  if (is_open()) connection->wait_until_drained(std::move(resume));
}

}  // namespace

void serve_websocket(std::shared_ptr<ServerState> server, Socket socket,
                     const http::request<http::string_body>& upgrade) {
  std::make_shared<WebSocketConnection>(std::move(server), std::move(socket))->accept_upgrade(upgrade);
}

}  // namespace furrow::gateway
