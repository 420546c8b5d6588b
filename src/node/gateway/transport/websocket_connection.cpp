#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>

#include "common/clock.h"
#include "common/token_bucket.h"
#include "gateway/transport/buffered_socket.h"
#include "gateway/transport/parallel_writer.h"

namespace furrow::gateway {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
namespace websocket = beast::websocket;

// A ping is sent after half of this.
constexpr auto kIdleTimeout = std::chrono::seconds{60};
// How long a connection that is closing has to read the rest of its output.
constexpr auto kDrainTimeout = std::chrono::seconds{15};
constexpr std::size_t kReadChunkBytes = 64 * kKibibyte;
constexpr std::size_t kMaxIdleInputBytes = 4 * kKibibyte;
// The library answers control frames itself, outside the scheduler.
constexpr double kMaxControlFramesPerSecond = 100;
constexpr double kMaxControlFrameBurst = 1'000;
// It also skips empty fragments itself. Each frame that it reports offsets this much framing.
constexpr std::size_t kFramingBytesPerFrame = 32;
constexpr std::size_t kMaxSkippedInputBytes = 16 * kKibibyte;
// A connection is drained with at most this fraction of max_connection_output_bytes unsent.
constexpr std::size_t kDrainedOutputDivisor = 128;
// A larger message is shared with its other receivers, and sent in fragments.
constexpr std::size_t kMaxCopiedMessageBytes = 16 * kKibibyte;
// A close frame with status 1008. Beast's async_close() would also read, and then asserts in the next read.
constexpr std::string_view kSlowReaderCloseFrame = "\x88\x0d\x03\xf0slow_reader";

class WebSocketConnection;

// Much smaller than the connection, which is freed as soon as it closes.
class WebSocketClient final : public Client {
 public:
  using Client::Client;

  [[nodiscard]] bool is_open() const override { return connection != nullptr; }
  [[nodiscard]] FrameFormat get_format() const override { return format; }
  void send_shared_frame(OutgoingFrame& frame) override;
  [[nodiscard]] bool is_drained() const override;
  void wait_until_drained(std::function<void()> resume) override;

  WebSocketConnection* connection = nullptr;
  FrameFormat format{};
};

class WebSocketConnection final : public Connection,
                                  public ParallelWriter::Source,
                                  public std::enable_shared_from_this<WebSocketConnection> {
 public:
  WebSocketConnection(std::shared_ptr<ServerState> server, SharePointer share, Socket socket)
      : Connection{std::move(server), std::move(share)},
        stream_{std::move(socket), [this](std::size_t size_bytes) { record_socket_input(size_bytes); },
                [this] { write_output(); }},
        drain_timer_{stream_.get_executor()} {}
  WebSocketConnection(const WebSocketConnection&) = delete;
  WebSocketConnection& operator=(const WebSocketConnection&) = delete;
  ~WebSocketConnection() override { client_->connection = nullptr; }

  void accept_upgrade(const http::request<http::string_body>& upgrade) {
    const bool is_binary = http::token_list{upgrade[http::field::sec_websocket_protocol]}.exists(kBinarySubprotocol);
    client_->format = is_binary ? FrameFormat::binary : FrameFormat::json;
    stream_.set_option(websocket::stream_base::decorator([is_binary](websocket::response_type& response) {
      if (is_binary) response.set(http::field::sec_websocket_protocol, kBinarySubprotocol);
    }));
    stream_.set_option(websocket::stream_base::timeout{kDrainTimeout, kIdleTimeout, true});
    stream_.binary(is_binary);
    stream_.auto_fragment(false);
    stream_.read_message_max(0);  // handle_input enforces the limit, and names it to the client.
    stream_.control_callback([this](websocket::frame_type, beast::string_view payload) {
      record_payload(payload.size());
      if (!control_frame_limit_.take_tokens(1, read_monotonic_time())) get_share()->close_connection();
    });
    stream_.async_accept(upgrade, [self = shared_from_this()](beast::error_code error) {
      if (error) return;
      self->client_->connection = self.get();
      self->read_input();
    });
  }

  void send_frame(OutgoingFrame& frame) {
    // The library would write it after its close frame, which RFC 6455 forbids.
    if (!stream_.is_open()) return;
    if (get_unsent_bytes() > get_server()->options.max_connection_output_bytes) close_slow_reader();
    const QuorumCertificate* const certificate =
        client_->get_settings().omit_repeated_signatures ? frame.find_certificate() : nullptr;
    const bool is_repeated = certificate != nullptr && certificate->data == last_vote_data_;
    if (certificate != nullptr && !is_repeated) last_vote_data_ = certificate->data;
    if (!client_->get_settings().omit_repeated_signatures) last_vote_data_.reset();
    const SharedMessage& message = frame.get_encoding(client_->format, is_repeated);
    if (get_output().is_empty() && message->insertions.empty() && message->text.size() <= kMaxCopiedMessageBytes) {
      return write_fragment(message->text, true);
    }
    get_output().push_message(message);
    render_output();
  }

  [[nodiscard]] bool is_drained() const {
    return get_unsent_bytes() <= get_server()->options.max_connection_output_bytes / kDrainedOutputDivisor;
  }

  void wait_until_drained(std::function<void()> resume) {
    drain_callbacks_.push_back(std::move(resume));
    if (!can_resume_senders() || drain_callbacks_.size() > 1) return;
    boost::asio::post(stream_.get_executor(), [self = shared_from_this()] { self->resume_senders(); });
  }

 private:
  // The library reads only after it has reported the payload of its earlier reads.
  void record_socket_input(std::size_t size_bytes) {
    if (unreported_input_bytes_ > kMaxSkippedInputBytes) get_share()->close_connection();
    unreported_input_bytes_ += size_bytes;
  }

  void record_payload(std::size_t size_bytes) {
    unreported_input_bytes_ -= std::min(unreported_input_bytes_, size_bytes + kFramingBytesPerFrame);
  }

  void read_input() {
    stream_.async_read_some(
        input_, kReadChunkBytes, [self = shared_from_this()](beast::error_code error, std::size_t size_bytes) {
          if (error) return self->finish_reading();
          self->record_payload(size_bytes);
          self->set_input_bytes(self->input_.size());
          self->get_server()->scheduler.run_function(self->get_share(), [self] { self->handle_input(); });
        });
  }

  void handle_input() {
    if (input_.size() > kMaxClientFrameBytes && !is_discarding_message_) {
      is_discarding_message_ = true;
      client_->send_frame(make_refusal(ErrorCode::too_large,
                                       fmt::format("expected a message of at most {} bytes", kMaxClientFrameBytes)));
    }
    if (is_discarding_message_) {
      is_discarding_message_ = !stream_.is_message_done();
      get_share()->charge_invalid_input(input_.size(), read_monotonic_time());
      return discard_input();
    }
    if (!stream_.is_message_done()) return read_input();
    if (is_closing_ || !client_->is_open()) return discard_input();
    const std::string_view message{static_cast<const char*>(input_.cdata().data()), input_.size()};
    is_handling_message_ = true;
    get_server()->handlers.handle_message({client_, message, stream_.got_binary()},
                                          [self = shared_from_this()] { self->discard_input(); });
  }

  void discard_input() {
    is_handling_message_ = false;
    input_.clear();
    if (input_.capacity() > kMaxIdleInputBytes) input_.shrink_to_fit();
    set_input_bytes(0);
    resume_reading([self = shared_from_this()] { self->read_input(); });
  }

  // The output can still hold a close frame.
  void finish_reading() {
    has_finished_reading_ = true;
    client_->connection = nullptr;
    drain_callbacks_.clear();
    render_output();
    get_server()->handlers.handle_close(client_, std::nullopt);
    if (get_unsent_bytes() == 0 || !stream_.next_layer().is_open()) return close_socket();
    start_closing();
  }

  [[nodiscard]] std::size_t get_rendered_bytes() const {
    return written_chunk_.size() + stream_.next_layer().get_queued_bytes();
  }

  [[nodiscard]] bool can_resume_senders() const { return is_output_scarce() ? get_unsent_bytes() == 0 : is_drained(); }

  void write_fragment(std::string_view content, bool is_last) {
    beast::error_code ignored;  // A write to a BufferedSocket cannot fail.
    stream_.write_some(is_last, boost::asio::buffer(content), ignored);
  }

  // Moves the start of the output queue to the socket's queue, unless that already holds enough for a write.
  void render_output() {
    OutputQueue& output = get_output();
    if (!stream_.is_open()) output.clear_messages();
    while (!output.is_empty() && get_rendered_bytes() < get_piece_bytes()) {
      const OutputQueue::Piece piece = output.take_piece(get_piece_bytes());
      write_fragment(piece.content, piece.is_last);
    }
    if (output.is_empty() && std::exchange(is_close_frame_due_, false) && stream_.is_open()) {
      stream_.next_layer().write_some(boost::asio::buffer(kSlowReaderCloseFrame));
      stream_.next_layer().end_output();
    }
    write_output();
  }

  // While few connections wait for the thread, the first message of a burst is written at once, and those that follow
  // it share the next write.
  void write_output() {
    set_output_bytes(get_rendered_bytes());
    if (is_writing_ || get_rendered_bytes() == 0) return;
    is_writing_ = true;
    const IoScheduler& scheduler = get_server()->scheduler;
    if (scheduler.is_congested())
      return boost::asio::use_service<ParallelWriter>(scheduler.get_context()).queue_write(shared_from_this());
    written_chunk_ = stream_.next_layer().take_chunk();
    write_chunk(0);
  }

  std::pair<int, std::string_view> start_write() override {
    written_chunk_ = stream_.next_layer().take_chunk();
    if (!stream_.next_layer().is_open()) return {};
    return {stream_.next_layer().share_descriptor(), written_chunk_};
  }

  void finish_write(std::size_t sent_bytes) override {
    stream_.next_layer().unshare_descriptor();
    sent_bytes == written_chunk_.size() ? finish_chunk() : write_chunk(sent_bytes);
  }

  void write_chunk(std::size_t offset) {
    boost::asio::async_write(stream_.next_layer().get_socket(), boost::asio::buffer(written_chunk_) + offset,
                             [self = shared_from_this()](beast::error_code error, std::size_t) {
                               error ? self->close_socket() : self->finish_chunk();
                             });
  }

  void finish_chunk() {
    if (get_unsent_bytes() == written_chunk_.size()) return handle_written();
    get_server()->scheduler.run_function(get_share(), [self = shared_from_this()] { self->handle_written(); });
  }

  void handle_written() {
    is_writing_ = false;
    std::string{}.swap(written_chunk_);
    render_output();
    if (has_finished_reading_ && get_unsent_bytes() == 0) close_socket();
    if (can_resume_senders()) resume_senders();
  }

  void resume_senders() {
    for (const auto& resume : std::exchange(drain_callbacks_, {})) resume();
  }

  void start_closing() {
    if (is_closing_) return;
    is_closing_ = true;
    drain_timer_.expires_after(kDrainTimeout);
    drain_timer_.async_wait([self = shared_from_this()](beast::error_code) { self->close_socket(); });
  }

  // Frames are still queued until the caller returns, so each cursor reported afterwards follows the last frame sent.
  void close_slow_reader() {
    if (is_closing_) return;
    start_closing();
    get_server()->dropped_connection_count.add();
    boost::asio::post(stream_.get_executor(), [self = shared_from_this()] {
      self->get_server()->handlers.handle_close(self->client_, ErrorCode::slow_reader);
      self->client_->connection = nullptr;
      self->is_close_frame_due_ = true;
      self->render_output();
    });
  }

  // The pending or next read then fails, which reports the close.
  void close_socket() override {
    client_->connection = nullptr;
    stream_.next_layer().close_socket();
    drain_timer_.cancel();
    if (is_handling_message_) input_ = {};
    release_resources();
  }

  websocket::stream<BufferedSocket, false> stream_;
  boost::asio::steady_timer drain_timer_;
  std::shared_ptr<WebSocketClient> client_ = std::make_shared<WebSocketClient>(get_share());
  beast::flat_buffer input_;
  std::size_t unreported_input_bytes_ = 0;
  std::string written_chunk_;
  std::optional<VoteData> last_vote_data_;
  TokenBucket control_frame_limit_{kMaxControlFramesPerSecond, kMaxControlFrameBurst};
  std::vector<std::function<void()>> drain_callbacks_;
  bool is_discarding_message_ = false;
  bool is_handling_message_ = false;
  bool is_writing_ = false;
  bool is_closing_ = false;
  bool is_close_frame_due_ = false;
  bool has_finished_reading_ = false;
};

void WebSocketClient::send_shared_frame(OutgoingFrame& frame) {
  if (is_open()) connection->send_frame(frame);
}

bool WebSocketClient::is_drained() const { return !is_open() || connection->is_drained(); }

void WebSocketClient::wait_until_drained(std::function<void()> resume) {
  if (is_open()) connection->wait_until_drained(std::move(resume));
}

}  // namespace

void serve_websocket(std::shared_ptr<ServerState> server, SharePointer share, Socket socket,
                     const http::request<http::string_body>& upgrade) {
  std::make_shared<WebSocketConnection>(std::move(server), std::move(share), std::move(socket))
      ->accept_upgrade(upgrade);
}

}  // namespace furrow::gateway
