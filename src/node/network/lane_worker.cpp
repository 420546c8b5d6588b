#include "network/lane_worker.h"

namespace furrow::network {

LaneWorker::LaneWorker(Lane lane, std::size_t peer_count, const Options& options, const NetworkContext& context)
    : max_queue_bytes_{lane == Lane::control ? options.max_control_queue_bytes : options.max_bulk_queue_bytes},
      max_total_queue_bytes_{options.max_total_queue_bytes},
      hold_time_{options.request_hold_us},
      queue_bytes_gauge_{context.metrics.get_gauge("peer_send_queue_bytes", "Unsent messages to peers.",
                                                   fmt::format("lane=\"{}\"", kLaneNames[lane]))},
      queue_overflows_{
          context.metrics.get_counter("peer_send_queue_overflows_total", "Links closed for a full send queue.")},
      resources_{lane, context.metrics},
      rate_limiters_(peer_count, RateLimiter{lane, options, context.chain}),
      connections_(peer_count) {
  for (std::size_t peer = 0; peer < peer_count; ++peer) {
    windows_.emplace_back(kReceiveWindowBytes[lane], [this, peer] {
      loop_.post_task([this, peer] {
        if (connections_[peer]) connections_[peer]->resume_reading();
      });
    });
  }
}

void LaneWorker::attach_connection(std::shared_ptr<Link> link, AuthenticatedStream stream) {
  // If either call fails, the socket stays closed and the link times out.
  SystemError ignored;
  Socket socket{loop_.get_context()};
  std::ignore = socket.assign(stream.protocol, stream.socket.release(ignored), ignored);
  const PeerIndex peer = link->get_peer();
  submit_command(std::make_shared<Connection>(std::move(socket), std::move(stream.tls), std::move(link), resources_,
                                              windows_[peer], rate_limiters_[peer]));
}

void LaneWorker::drop_closed_connection(PeerIndex peer) { submit_command(DropClosedConnection{peer}); }

void LaneWorker::send_frame(std::span<const PeerIndex> peers, Bytes frame, bool is_held) {
  total_frame_bytes_ += frame.size();
  queue_bytes_gauge_.add(std::ssize(frame));
  SharedFrame shared_frame{new Bytes{std::move(frame)}, [this](const Bytes* sent_frame) {
                             total_frame_bytes_ -= sent_frame->size();
                             queue_bytes_gauge_.add(-std::ssize(*sent_frame));
                             delete sent_frame;
                           }};
  submit_command(
      SendFrame{{peers.begin(), peers.end()}, std::move(shared_frame), is_held && hold_time_ > Duration::zero()});
}

void LaneWorker::submit_command(Command command) {
  std::unique_lock lock{mutex_};
  // The other limits are enforced by the worker's thread, which may be stalled.
  if (const auto* const send = std::get_if<SendFrame>(&command)) {
    if (command_frame_bytes_ > max_total_queue_bytes_)
      return overflowed_peers_.insert(send->peers.begin(), send->peers.end());
    command_frame_bytes_ += send->frame->size();
  }
  commands_.push_back(std::move(command));
  const bool is_first = commands_.size() == 1;
  lock.unlock();
  if (is_first) loop_.post_task([this] { run_commands(); });
}

// Everything that was submitted meanwhile is queued before anything is written, so that frames share system calls.
void LaneWorker::run_commands() {
  std::unique_lock lock{mutex_};
  std::vector<Command> commands = std::exchange(commands_, {});
  const std::set<PeerIndex> overflowed_peers = std::exchange(overflowed_peers_, {});
  command_frame_bytes_ = 0;
  lock.unlock();
  for (const Command& command : commands) std::visit([this](const auto& body) { run_command(body); }, command);
  commands.clear();
  for (const PeerIndex peer : overflowed_peers) {
    if (peer >= connections_.size() || !connections_[peer] || !connections_[peer]->get_link().is_open()) continue;
    queue_overflows_.add();
    connections_[peer]->close();
    connections_[peer]->get_link().close(make_error("over {} bytes of frames waited for the {} lane's thread",
                                                    max_total_queue_bytes_, kLaneNames[resources_.lane]));
  }
  flush_connections(due_peers_);
  enforce_total_queue_limit();
}

void LaneWorker::flush_connections(std::vector<PeerIndex>& peers) {
  for (const PeerIndex peer : peers) {
    if (peer < connections_.size() && connections_[peer]) connections_[peer]->flush_queue();
  }
  peers.clear();
}

void LaneWorker::run_command(const SendFrame& command) {
  if (command.is_held && held_peers_.empty()) {
    hold_timer_.expires_after(hold_time_);
    hold_timer_.async_wait([this](const SystemError&) { flush_connections(held_peers_); });
  }
  std::ranges::copy(command.peers, std::back_inserter(command.is_held ? held_peers_ : due_peers_));
  for (const PeerIndex peer : command.peers) {
    if (peer >= connections_.size() || !connections_[peer]) continue;
    Connection& connection = *connections_[peer];
    connection.enqueue_frame(command.frame);
    if (connection.get_queued_bytes() <= max_queue_bytes_) continue;
    close_overflowed_link(connection, "its own limit", max_queue_bytes_);
  }
}

void LaneWorker::run_command(DropClosedConnection command) {
  std::shared_ptr<Connection>& connection = connections_[command.peer];
  if (connection && !connection->get_link().is_open()) std::exchange(connection, nullptr)->close();
}

void LaneWorker::run_command(const std::shared_ptr<Connection>& connection) {
  connections_[connection->get_link().get_peer()] = connection;
  connection->resume_reading();
}

// Dropping a frame would break the order that a live link promises, so an overflow closes the link.
void LaneWorker::close_overflowed_link(Connection& connection, std::string_view limit_name, std::size_t limit_bytes) {
  queue_overflows_.add();
  const Error reason = make_error("the {} send queue holds {} bytes and exceeds {} of {}", kLaneNames[resources_.lane],
                                  connection.get_queued_bytes(), limit_name, limit_bytes);
  connection.close();
  connection.get_link().close(reason);
}

void LaneWorker::enforce_total_queue_limit() {
  const auto get_queued_bytes = [](const auto& connection) { return connection ? connection->get_queued_bytes() : 0; };
  while (total_frame_bytes_ > max_total_queue_bytes_) {
    const auto& longest = *std::ranges::max_element(connections_, {}, get_queued_bytes);
    if (get_queued_bytes(longest) == 0) return;
    close_overflowed_link(*longest, "the lane's total limit", max_total_queue_bytes_);
  }
}

}  // namespace furrow::network
