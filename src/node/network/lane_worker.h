#pragma once

#include <deque>
#include <set>

#include "network/connection.h"
#include "network/handshake.h"

namespace furrow::network {

// The thread that encrypts, sends, receives and decodes one lane of every link. All methods are thread-safe unless
// noted, and take effect in the order of the calls.
class LaneWorker {
 public:
  // The unhandled messages of one peer. The control window is small because every flooding peer can put that much
  // signature verification ahead of an honest vote.
  static constexpr PerLane<std::size_t> kReceiveWindowBytes{16 * kKibibyte, kMebibyte};

  LaneWorker(Lane lane, std::size_t peer_count, const Options& options, const NetworkContext& context);

  void attach_connection(std::shared_ptr<Link> link, AuthenticatedStream stream);
  // Drops the peer's connection if its link has closed.
  void drop_closed_connection(PeerIndex peer);
  // A held frame is written with the next frame to its peer, or after Options::request_hold_us.
  void send_frame(std::span<const PeerIndex> peers, Bytes frame, bool is_held);
  // Makes the earlier calls take effect now. Only for this worker's thread, outside a connection's handlers.
  void run_commands();

  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  // By PeerIndex, and null where the link is down. Only for this worker's thread.
  [[nodiscard]] const std::vector<std::shared_ptr<Connection>>& get_connections() const { return connections_; }

 private:
  struct SendFrame {
    std::vector<PeerIndex> peers;
    SharedFrame frame;
    bool is_held = false;
  };
  struct DropClosedConnection {
    PeerIndex peer;
  };
  using Command = std::variant<SendFrame, DropClosedConnection, std::shared_ptr<Connection>>;

  void submit_command(Command command);
  void run_command(const SendFrame& command);
  void run_command(DropClosedConnection command);
  void run_command(const std::shared_ptr<Connection>& connection);
  void flush_connections(std::vector<PeerIndex>& peers);
  void close_overflowed_link(Connection& connection, std::string_view limit_name, std::size_t limit_bytes);
  void enforce_total_queue_limit();

  std::size_t max_queue_bytes_;
  std::size_t max_total_queue_bytes_;
  Duration hold_time_;
  // The frames in existence. A frame that several queues share counts once.
  std::atomic<std::size_t> total_frame_bytes_{0};
  Metric& queue_bytes_gauge_;
  Metric& queue_overflows_;
  LaneResources resources_;
  // By PeerIndex. A reconnection resets neither.
  std::deque<ReceiveWindow> windows_;
  std::vector<RateLimiter> rate_limiters_;
  EventLoop loop_;
  std::vector<std::shared_ptr<Connection>> connections_;
  // The peers with newly queued frames, in the order of the commands.
  std::vector<PeerIndex> due_peers_;
  std::vector<PeerIndex> held_peers_;
  asio::steady_timer hold_timer_{loop_.get_context()};
  std::mutex mutex_;
  std::vector<Command> commands_;
  std::size_t command_frame_bytes_ = 0;
  std::set<PeerIndex> overflowed_peers_;  // A frame to each was dropped after those in `commands_`.
};

}  // namespace furrow::network
