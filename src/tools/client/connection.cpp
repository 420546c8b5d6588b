#include "client/connection.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <deque>
#include <future>

#include "client/host_lookup.h"
#include "client/upgrade_stream.h"

namespace furrow::client {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace websocket = beast::websocket;
using asio::ip::tcp;

constexpr std::size_t kTargetFrameBytes = kMaxClientFrameBytes / 4;
static_assert(kTargetFrameBytes + kMaxRequestBytes < kMaxClientFrameBytes / 2);
constexpr std::size_t kMaskingBufferBytes = 32 * kKibibyte;
constexpr std::size_t kMaxReadBytes = 256 * kKibibyte;
constexpr std::chrono::milliseconds kResolverPollInterval{2};

class WebSocketConnection final : public Connection, public std::enable_shared_from_this<WebSocketConnection> {
 public:
  WebSocketConnection(asio::io_context& io_context, Endpoint endpoint, Duration timeout, ConnectionHandlers handlers)
      : endpoint_{std::move(endpoint)},
        timeout_{timeout},
        handlers_{std::move(handlers)},
        resolver_timer_{io_context},
        stream_{io_context.get_executor(), endpoint_} {}

  void resolve_host() {
    addresses_ = start_host_lookup(endpoint_);
    poll_resolver();
  }

  void send_request(const Bytes& request, bool send_pending_results) override {
    if (SubmitFrame* frame = reserve_frame(SubmitFrame{.send_pending_results = send_pending_results}, request.size())) {
      frame->requests.push_back(request);
    }
  }

  void watch_request(const RequestId& request_id) override {
    if (WatchFrame* frame = reserve_frame(WatchFrame{}, RequestId::size())) frame->request_ids.push_back(request_id);
  }

  void subscribe_to_stream(const Stream& stream) override { reserve_frame(SubscribeFrame{stream}, sizeof stream); }

  void send_configuration(const ConfigureFrame& frame) override { reserve_frame(frame, sizeof frame); }

  void send_ping() override {
    if (is_pinging_ || is_closed_) return;
    is_pinging_ = true;
    stream_.async_ping({}, [self = shared_from_this()](beast::error_code) { self->is_pinging_ = false; });
  }

  void set_message_limit(std::size_t limit_bytes) override { message_limit_bytes_ = limit_bytes; }

  void set_reading_paused(bool is_paused) override {
    is_reading_paused_ = is_paused;
    if (!is_paused && std::exchange(is_read_deferred_, false) && !is_closed_) read_next_message();
  }

  void close_connection(Error cause) override {
    if (is_closed_) return;
    is_closed_ = true;
    get_tcp_stream().close();
    asio::post(stream_.get_executor(),
               [self = shared_from_this(), cause = std::move(cause)] { self->handlers_.on_close(cause); });
  }

 private:
  struct QueuedFrame {
    ClientFrame frame;
    ClientFrame empty_frame;  // `frame` without its entries.
    std::size_t size_bytes = 0;
  };

  // Returns a queued frame that started as `empty_frame` and has room for an entry, or null if the queue overflows.
  template <typename Frame>
  Frame* reserve_frame(const Frame& empty_frame, std::size_t entry_bytes) {
    if (queued_bytes_ + entry_bytes > kMaxQueuedBytes) {
      close_connection(make_error("more than {} bytes of requests are unsent", kMaxQueuedBytes));
      return nullptr;
    }
    if (queue_.empty() || queue_.back().size_bytes >= kTargetFrameBytes ||
        queue_.back().empty_frame != ClientFrame{empty_frame}) {
      queue_.push_back({empty_frame, empty_frame});
    }
    queue_.back().size_bytes += entry_bytes;
    queued_bytes_ += entry_bytes;
    if (!is_writing_) {
      is_writing_ = true;
      asio::post(stream_.get_executor(), [self = shared_from_this()] { self->write_next_frame(0); });
    }
    return &std::get<Frame>(queue_.back().frame);
  }

  // Returns a completion handler that closes the connection on an error and otherwise continues with `step`.
  template <typename... Arguments>
  std::function<void(beast::error_code, Arguments...)> bind_step(void (WebSocketConnection::*step)(Arguments...)) {
    return [self = shared_from_this(), step](beast::error_code error, Arguments... arguments) {
      if (error) self->close_connection({self->stream_.next_layer().describe_error(error)});
      if (!self->is_closed_) (self.get()->*step)(arguments...);
    };
  }

  beast::tcp_stream& get_tcp_stream() { return beast::get_lowest_layer(stream_); }

  void poll_resolver() {
    if (addresses_.wait_for(Duration{}) != std::future_status::ready) {
      resolver_timer_.expires_after(kResolverPollInterval);
      return resolver_timer_.async_wait(bind_step(&WebSocketConnection::poll_resolver));
    }
    try {
      connect_socket(addresses_.get());
    } catch (const boost::system::system_error& error) {
      close_connection({error.code().message()});
    }
  }

  void connect_socket(const tcp::resolver::results_type& addresses) {
    get_tcp_stream().expires_after(timeout_);
    get_tcp_stream().async_connect(addresses, bind_step(&WebSocketConnection::handle_connect));
  }

  void handle_connect(const tcp::endpoint& /*address*/) {
    beast::error_code ignored_error;  // The handshake reports a broken socket.
    std::ignore = get_tcp_stream().socket().set_option(tcp::no_delay{true}, ignored_error);
    if (!endpoint_.uses_tls) return send_handshake();
    stream_.next_layer().async_handshake(bind_step(&WebSocketConnection::send_handshake));
  }

  void send_handshake() {
    get_tcp_stream().expires_never();
    stream_.set_option(websocket::stream_base::timeout{timeout_, timeout_, true});
    stream_.set_option(websocket::stream_base::decorator{[](websocket::request_type& request) {
      request.set(beast::http::field::sec_websocket_protocol, kBinarySubprotocol);
    }});
    stream_.binary(true);
    stream_.auto_fragment(false);
    stream_.secure_prng(false);
    stream_.write_buffer_bytes(kMaskingBufferBytes);
    stream_.read_message_max(0);  // Beast would report its limit only after a successful closing handshake.
    stream_.async_handshake(endpoint_.get_authority(), endpoint_.path_prefix + "/v1/ws",
                            bind_step(&WebSocketConnection::handle_open));
  }

  void handle_open() {
    stream_.next_layer().finish_handshake();
    stream_.control_callback([this](websocket::frame_type type, beast::string_view /*payload*/) {
      if (type == websocket::frame_type::pong && !is_closed_) handlers_.on_pong();
    });
    handlers_.on_open();
    read_next_message();
  }

  void read_next_message() {
    stream_.async_read_some(input_, kMaxReadBytes, bind_step(&WebSocketConnection::handle_message_part));
  }

  void handle_message_part(std::size_t /*size*/) {
    if (input_.size() > message_limit_bytes_) {
      if (handlers_.on_oversized_message) handlers_.on_oversized_message();
      return close_connection(make_error("a message exceeds {} bytes", message_limit_bytes_));
    }
    if (stream_.is_message_done()) handle_message(input_.size());
    is_read_deferred_ = is_reading_paused_;
    if (!is_read_deferred_) read_next_message();
  }

  void handle_message(std::size_t size) {
    handlers_.on_message_received({static_cast<const std::uint8_t*>(input_.data().data()), size});
    input_.clear();
    if (size > kMaxReceivedMessageBytes) input_.shrink_to_fit();
  }

  void write_next_frame(std::size_t /*written_size*/) {
    is_writing_ = !queue_.empty() && !is_closed_;
    if (!is_writing_) return;
    output_.clear();
    write_value(output_, queue_.front().frame);
    queued_bytes_ -= queue_.front().size_bytes;
    queue_.pop_front();
    handlers_.on_message_sent(output_.get_view());
    stream_.async_write(asio::buffer(output_.get_view().data(), output_.size()),
                        bind_step(&WebSocketConnection::write_next_frame));
  }

  Endpoint endpoint_;
  Duration timeout_;
  ConnectionHandlers handlers_;
  asio::steady_timer resolver_timer_;
  std::future<tcp::resolver::results_type> addresses_;
  websocket::stream<UpgradeStream, false> stream_;
  beast::flat_buffer input_;
  std::size_t message_limit_bytes_ = kMaxReceivedMessageBytes;
  Writer output_;
  std::deque<QueuedFrame> queue_;
  std::size_t queued_bytes_ = 0;
  bool is_writing_ = false;
  bool is_reading_paused_ = false;
  bool is_read_deferred_ = false;
  bool is_pinging_ = false;
  bool is_closed_ = false;
};

}  // namespace

std::shared_ptr<Connection> open_connection(asio::io_context& io_context, const Endpoint& endpoint,
                                            Duration response_timeout, ConnectionHandlers handlers) {
  auto connection = std::make_shared<WebSocketConnection>(io_context, endpoint, response_timeout, std::move(handlers));
  connection->resolve_host();
  return connection;
}

}  // namespace furrow::client
