#pragma once

#include <boost/container/deque.hpp>

#include "network/event_loop.h"
#include "network/link.h"
#include "network/rate_limiter.h"
#include "network/request_packing.h"
#include "network/socket_tuner.h"
#include "network/tls.h"

namespace furrow::network {

using SharedFrame = std::shared_ptr<const Bytes>;

class Connection;

// What the connections of one lane share. Only that lane's thread uses it, so an idle connection holds no buffer.
struct LaneResources {
  LaneResources(Lane lane, MetricRegistry& metrics);

  Lane lane;
  // The most that one connection reads or writes before the others get a turn.
  std::size_t turn_bytes;
  Bytes read_buffer;
  Bytes plaintext_buffer;
  Bytes record_buffer;
  Bytes write_buffer;
  // The connections of low priority that have a frame to deliver, each once. One has its turn per poll of the sockets.
  boost::container::deque<std::weak_ptr<Connection>> low_priority_queue;
  Metric& received_bytes;
  Metric& sent_bytes;
  Metric& received_messages;
  Metric& receive_pauses;
  Metric& rate_limit_pauses;
};

// One lane of one link, after the handshake. Only the lane's thread uses it. Any failure closes the link.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Each message is charged this much beyond its size, so that a receive window also bounds the message count.
  static constexpr std::size_t kMessageOverheadBytes = kKibibyte;

  Connection(Socket socket, std::unique_ptr<TlsSession> tls, std::shared_ptr<Link> link, LaneResources& resources,
             ReceiveWindow& window, RateLimiter& rate_limiter);

  // Starts reading, or continues after a pause as far as the receive window and the rate limiter allow.
  void resume_reading();
  void enqueue_frame(SharedFrame frame);
  // Writes one turn of the queue now, and the remainder as the socket accepts it.
  void flush_queue();
  // Resets the TCP connection and drops the queue.
  void close();

  [[nodiscard]] Link& get_link() const { return *link_; }
  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  void continue_reading();
  bool admit_frame(std::size_t size_bytes);
  void enqueue_low_priority_turn();
  static void post_low_priority_turn(const asio::any_io_executor& executor, LaneResources& resources);
  Result<void> read_socket();
  Result<void> consume_plaintext(ByteView plaintext);
  Result<std::size_t> deliver_frames(ByteView bytes);
  Result<void> deliver_frame(ByteView frame);
  Result<void> deliver_message(ByteView encoded);

  Result<void> write_socket();
  Result<void> encrypt_queue(Bytes& ciphertext);
  void replace_front_keys();
  // Repeats while much data is unacknowledged, because no further write may follow a large message.
  void schedule_loss_check();
  void check_packet_loss();
  // Absent if the kernel does not tell.
  std::optional<std::size_t> read_unacknowledged_bytes();
  void fail_link(const Error& error);

  Socket socket_;
  std::unique_ptr<TlsSession> tls_;
  std::shared_ptr<Link> link_;
  Link::Counters& counters_;
  LaneResources& resources_;
  ReceiveWindow& window_;
  RateLimiter& rate_limiter_;
  asio::steady_timer rate_limit_timer_;

  bool is_waiting_for_data_ = false;
  bool is_waiting_for_tokens_ = false;  // Or for a turn in LaneResources::low_priority_queue.
  bool has_low_priority_turn_ = false;
  // An incomplete frame, after any complete ones that the receive window or the rate limiter held back.
  Bytes undelivered_;
  KeyDictionary received_keys_;

  bool is_waiting_for_space_ = false;
  bool uses_bbr_ = false;
  bool is_loss_check_scheduled_ = false;
  asio::steady_timer loss_timer_{socket_.get_executor()};
  LossMonitor loss_monitor_;
  std::size_t max_frame_bytes_ = 0;  // Of all that were queued.
  boost::container::deque<SharedFrame> queue_;
  std::size_t front_offset_ = 0;  // The encrypted part of queue_.front().
  std::size_t queued_bytes_ = 0;
  Bytes unsent_ciphertext_;
  KeyDictionary sent_keys_;
};

}  // namespace furrow::network
