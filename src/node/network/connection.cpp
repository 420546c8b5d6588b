#include "network/connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <boost/describe/enum_to_string.hpp>

#include "network/frame_compression.h"

namespace furrow::network {
namespace {

// A relayed proposal fits in one turn, and so in one write.
constexpr PerLane<std::size_t> kTurnBytes{192 * kKibibyte, 256 * kKibibyte};
// No congestion window delays less data for long.
constexpr std::size_t kMinLossCheckBytes = 16 * kKibibyte;
constexpr std::chrono::milliseconds kLossCheckInterval{100};

Metric& get_lane_counter(MetricRegistry& metrics, Lane lane, std::string_view name, std::string_view help) {
  return metrics.get_counter(name, help, fmt::format("lane=\"{}\"", kLaneNames[lane]));
}

}  // namespace

LaneResources::LaneResources(Lane lane, MetricRegistry& metrics)
    : lane{lane},
      turn_bytes{kTurnBytes[lane]},
      read_buffer(turn_bytes),
      plaintext_buffer(turn_bytes + 2 * kMaxTlsRecordBytes),
      received_bytes{get_lane_counter(metrics, lane, "peer_received_bytes_total", "Bytes read from peers.")},
      sent_bytes{get_lane_counter(metrics, lane, "peer_sent_bytes_total", "Bytes written to peers.")},
      received_messages{get_lane_counter(metrics, lane, "peer_received_messages_total", "Messages from peers.")},
      receive_pauses{get_lane_counter(metrics, lane, "peer_receive_pauses_total",
                                      "Times that a peer's unhandled messages filled its receive window.")},
      rate_limit_pauses{get_lane_counter(metrics, lane, "peer_rate_limit_pauses_total",
                                         "Times that a peer exceeded its message or byte rate.")} {}

Connection::Connection(Socket socket, std::unique_ptr<TlsSession> tls, std::shared_ptr<Link> link,
                       LaneResources& resources, ReceiveWindow& window, RateLimiter& rate_limiter)
    : socket_{std::move(socket)},
      tls_{std::move(tls)},
      link_{std::move(link)},
      counters_{link_->get_counters(resources.lane)},
      resources_{resources},
      window_{window},
      rate_limiter_{rate_limiter},
      rate_limit_timer_{socket_.get_executor()} {
  tls_->detach_socket();
  SystemError ignored;  // A failed socket is detected by the first read.
  std::ignore = socket_.non_blocking(true, ignored);
  // A reset tells the peer at once, and leaves the kernel nothing to retransmit.
  std::ignore = socket_.set_option(Socket::linger{true, 0}, ignored);
  if (const auto state = read_tcp_state(socket_.native_handle())) loss_monitor_.record_round_trip(*state);
}

void Connection::close() {
  SystemError ignored;
  std::ignore = socket_.close(ignored);
  queue_.clear();
  queued_bytes_ = 0;
}

void Connection::fail_link(const Error& error) {
  close();
  link_->close(make_error("{} lane: {}", kLaneNames[resources_.lane], error.message));
}

void Connection::resume_reading() {
  if (is_waiting_for_data_ || is_waiting_for_tokens_ || !socket_.is_open()) return;
  counters_.is_reading_paused = false;
  if (const auto consumed = consume_plaintext({}); !consumed) return fail_link(consumed.error());
  continue_reading();
}

void Connection::continue_reading() {
  if (counters_.is_reading_paused) return;
  is_waiting_for_data_ = true;
  socket_.async_wait(Socket::wait_read, [self = shared_from_this()](const SystemError&) {
    self->is_waiting_for_data_ = false;
    if (!self->socket_.is_open()) return;
    if (const auto read = self->read_socket(); !read) return self->fail_link(read.error());
    self->continue_reading();
  });
}

// After a refusal, resume_reading() is called when the receive window reopens, the turn comes or the timer expires.
bool Connection::admit_frame(std::size_t size_bytes) {
  constexpr std::chrono::milliseconds kRateLimitPause{50};
  if (window_.is_full()) {
    resources_.receive_pauses.add();
    return false;
  }
  const MonotonicTime now = read_monotonic_time();
  if (!has_low_priority_turn_ && rate_limiter_.has_low_priority(now)) {
    enqueue_low_priority_turn();
    return false;
  }
  if (rate_limiter_.admit_frame(size_bytes, now)) return true;
  resources_.rate_limit_pauses.add();
  is_waiting_for_tokens_ = true;
  rate_limit_timer_.expires_after(kRateLimitPause);
  rate_limit_timer_.async_wait([self = shared_from_this()](const SystemError&) {
    self->is_waiting_for_tokens_ = false;
    self->resume_reading();
  });
  return false;
}

void Connection::enqueue_low_priority_turn() {
  is_waiting_for_tokens_ = true;
  resources_.low_priority_queue.push_back(weak_from_this());
  if (resources_.low_priority_queue.size() == 1) post_low_priority_turn(socket_.get_executor(), resources_);
}

void Connection::post_low_priority_turn(const asio::any_io_executor& executor, LaneResources& resources) {
  asio::post(executor, [executor, &resources] {
    const std::shared_ptr<Connection> connection = resources.low_priority_queue.front().lock();
    resources.low_priority_queue.pop_front();
    if (!resources.low_priority_queue.empty()) post_low_priority_turn(executor, resources);
    if (!connection) return;
    connection->is_waiting_for_tokens_ = false;
    connection->has_low_priority_turn_ = true;
    connection->resume_reading();
    connection->has_low_priority_turn_ = false;
  });
}

Result<void> Connection::read_socket() {
  SystemError error;
  const std::size_t size = socket_.read_some(asio::buffer(resources_.read_buffer), error);
  if (error == asio::error::would_block) return {};
  if (error) return Error{error.message()};
  counters_.received_bytes += size;
  resources_.received_bytes.add(static_cast<std::int64_t>(size));
  const auto plaintext = tls_->decrypt(ByteView{resources_.read_buffer}.first(size), resources_.plaintext_buffer);
  if (!plaintext) return plaintext.error();
  return consume_plaintext(*plaintext);
}

// Frames that arrive whole are decoded from the lane's shared buffer, without a copy.
Result<void> Connection::consume_plaintext(ByteView plaintext) {
  const bool has_undelivered = !undelivered_.empty();
  if (has_undelivered) undelivered_.insert(undelivered_.end(), plaintext.begin(), plaintext.end());
  const ByteView bytes = has_undelivered ? undelivered_ : plaintext;
  const auto delivered_size = deliver_frames(bytes);
  if (!delivered_size) return delivered_size.error();
  if (*delivered_size > 0 || !has_undelivered) undelivered_ = Bytes(bytes.begin() + *delivered_size, bytes.end());
  return {};
}

Result<std::size_t> Connection::deliver_frames(ByteView bytes) {
  const std::size_t max_body_size = kMaxMessageBytes[resources_.lane];
  ByteView remaining = bytes;
  while (remaining.size() >= kFrameHeaderBytes) {
    const std::size_t body_size = get_frame_body_size(remaining);
    if (body_size > max_body_size) return make_error("a frame of {} bytes exceeds {}", body_size, max_body_size);
    const std::size_t frame_size = kFrameHeaderBytes + body_size;
    if (remaining.size() < frame_size) break;
    if (!admit_frame(frame_size)) {
      counters_.is_reading_paused = true;
      break;
    }
    FURROW_RETURN_IF_ERROR(deliver_frame(remaining.first(frame_size)));
    remaining = remaining.subspan(frame_size);
  }
  return bytes.size() - remaining.size();
}

Result<void> Connection::deliver_frame(ByteView frame) {
  const ByteView body = frame.subspan(kFrameHeaderBytes);
  const FrameType type = get_frame_type(frame);
  if (type == FrameType::heartbeat && resources_.lane == Lane::control) {
    const auto heartbeat = decode<Heartbeat>(body);
    if (!heartbeat) return make_error("malformed heartbeat");
    link_->get_monitor().handle_heartbeat(*heartbeat, read_monotonic_time());
    return {};
  }
  if (type == FrameType::packed_message || (type == FrameType::compressed_message && resources_.lane == Lane::bulk)) {
    const auto encoded =
        type == FrameType::packed_message ? received_keys_.unpack_message(body) : decompress_message(body);
    if (!encoded) return encoded.error();
    if (const std::size_t max_size = kMaxMessageBytes[resources_.lane]; encoded->size() > max_size)
      return make_error("a message of {} bytes exceeds {}", encoded->size(), max_size);
    return deliver_message(*encoded);
  }
  if (type != FrameType::message) return make_error("unexpected frame type {}", static_cast<int>(type));
  return deliver_message(body);
}

Result<void> Connection::deliver_message(ByteView encoded) {
  auto message = decode<PeerMessage>(encoded);
  if (!message) return make_error("malformed message: {}", boost::describe::enum_to_string(message.error(), ""));
  if (select_lane(*message) != resources_.lane) return make_error("a message belongs on the other lane");
  resources_.received_messages.add();
  rate_limiter_.charge_decoded_bytes(encoded.size(), read_monotonic_time());
  link_->deliver_message(*std::move(message), window_.acquire_lease(encoded.size() + kMessageOverheadBytes));
  return {};
}

void Connection::enqueue_frame(SharedFrame frame) {
  if (!socket_.is_open()) return;
  queued_bytes_ += frame->size();
  max_frame_bytes_ = std::max(max_frame_bytes_, frame->size());
  queue_.push_back(std::move(frame));
}

void Connection::flush_queue() {
  const auto has_output = [this] { return !queue_.empty() || !unsent_ciphertext_.empty(); };
  if (is_waiting_for_space_ || !socket_.is_open() || !has_output()) return;
  if (const auto written = write_socket(); !written) return fail_link(written.error());
  if (!has_output()) return;
  is_waiting_for_space_ = true;
  socket_.async_wait(Socket::wait_write, [self = shared_from_this()](const SystemError&) {
    self->is_waiting_for_space_ = false;
    self->flush_queue();
  });
}

Result<void> Connection::write_socket() {
  ByteView ciphertext = unsent_ciphertext_;
  if (ciphertext.empty()) {
    resources_.write_buffer.clear();
    FURROW_RETURN_IF_ERROR(encrypt_queue(resources_.write_buffer));
    ciphertext = resources_.write_buffer;
  }
  const std::optional<std::size_t> unacknowledged_bytes =
      resources_.lane == Lane::bulk ? read_unacknowledged_bytes() : 0;
  const bool is_prompt = unacknowledged_bytes == 0;
  SystemError error;
  const std::size_t size = socket_.write_some(asio::buffer(ciphertext.data(), ciphertext.size()), error);
  if (error && error != asio::error::would_block) return Error{error.message()};
  unsent_ciphertext_ = Bytes(ciphertext.begin() + size, ciphertext.end());
  counters_.sent_bytes += size;
  counters_.prompt_write_count += is_prompt ? 1 : 0;
  resources_.sent_bytes.add(static_cast<std::int64_t>(size));
  if (resources_.lane == Lane::bulk && unacknowledged_bytes.value_or(0) + size >= kMinLossCheckBytes)
    schedule_loss_check();
  return {};
}

void Connection::schedule_loss_check() {
  if (uses_bbr_ || std::exchange(is_loss_check_scheduled_, true)) return;
  loss_timer_.expires_after(kLossCheckInterval);
  loss_timer_.async_wait([self = shared_from_this()](const SystemError&) {
    self->is_loss_check_scheduled_ = false;
    if (self->socket_.is_open()) self->check_packet_loss();
  });
}

void Connection::check_packet_loss() {
  const std::size_t unacknowledged_bytes = read_unacknowledged_bytes().value_or(0);
  const std::size_t queued_bytes = unacknowledged_bytes + unsent_ciphertext_.size() + queued_bytes_;
  const std::optional<tcp_info> state = read_tcp_state(socket_.native_handle());
  if (queued_bytes < kMinLossCheckBytes || !state) return;
  uses_bbr_ = is_limited_by_loss(*state, queued_bytes) && select_bbr(socket_.native_handle());
  if (uses_bbr_) return;
  // Repeated reconnections must not keep a large message from ever arriving.
  const bool has_made_progress = counters_.sent_bytes >= unacknowledged_bytes + max_frame_bytes_;
  if (loss_monitor_.should_reconnect(*state, queued_bytes, read_monotonic_time()) && has_made_progress) {
    return fail_link(make_error("packet loss has left a congestion window of {} segments for {} queued bytes",
                                state->tcpi_snd_cwnd, queued_bytes));
  }
  schedule_loss_check();
}

// Encrypts up to one turn of queued frames. Small frames are gathered into one record; large ones are not copied.
Result<void> Connection::encrypt_queue(Bytes& ciphertext) {
  Bytes& record = resources_.record_buffer;
  record.clear();
  for (std::size_t budget = resources_.turn_bytes; budget > 0 && !queue_.empty();) {
    if (front_offset_ == 0 && get_frame_type(*queue_.front()) == FrameType::packed_message) replace_front_keys();
    const Bytes& frame = *queue_.front();
    const ByteView part = ByteView{frame}.subspan(front_offset_, std::min(budget, frame.size() - front_offset_));
    if (record.size() + part.size() > kMaxTlsRecordBytes) {
      FURROW_RETURN_IF_ERROR(tls_->encrypt(record, ciphertext));
      record.clear();
    }
    if (part.size() < kMaxTlsRecordBytes) {
      record.insert(record.end(), part.begin(), part.end());
    } else {
      FURROW_RETURN_IF_ERROR(tls_->encrypt(part, ciphertext));
    }
    budget -= part.size();
    queued_bytes_ -= part.size();
    front_offset_ += part.size();
    if (front_offset_ < frame.size()) continue;
    front_offset_ = 0;
    queue_.pop_front();
  }
  return tls_->encrypt(record, ciphertext);
}

// A frame stays shared with other connections until its turn.
void Connection::replace_front_keys() {
  SharedFrame& frame = queue_.front();
  queued_bytes_ -= frame->size();
  frame = std::make_shared<const Bytes>(sent_keys_.replace_keys(*frame));
  queued_bytes_ += frame->size();
}

std::optional<std::size_t> Connection::read_unacknowledged_bytes() {
  int size = 0;
  if (ioctl(socket_.native_handle(), SIOCOUTQ, &size) != 0) return std::nullopt;
  return size;
}

}  // namespace furrow::network
