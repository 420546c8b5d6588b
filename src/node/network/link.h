#pragma once

#include <atomic>
#include <mutex>

#include "network/link_monitor.h"
#include "network/network.h"

namespace furrow::network {

// The state that the two connections of one link share across the network's threads. It opens once and closes once;
// a reconnection creates another Link. Its mutex orders the peer's messages with both LinkChanged events.
class Link {
 public:
  // LaneActivity, written by the lane's thread and read by the control thread.
  struct Counters {
    std::atomic<std::uint64_t> received_bytes{0};
    std::atomic<std::uint64_t> sent_bytes{0};
    std::atomic<std::uint64_t> prompt_write_count{0};
    std::atomic<bool> is_reading_paused{false};
  };

  // `on_closed` runs once, on the closing thread, after the listener has been told.
  Link(PeerIndex peer, bool is_peer_key_duplicated, Listener& listener,
       std::function<void(const Error& reason)> on_closed)
      : peer_{peer},
        is_peer_key_duplicated_{is_peer_key_duplicated},
        listener_{listener},
        on_closed_{std::move(on_closed)} {}

  // Calls `attach_connections`, then reports the link as up. Nothing is delivered in between.
  void open(const std::function<void()>& attach_connections) {
    const std::lock_guard lock{mutex_};
    is_open_ = true;
    attach_connections();
    listener_.handle_link_change({.peer = peer_, .is_up = true});
  }

  // On return, the listener has been told, whichever thread closed the link first.
  void close(const Error& reason) {
    const std::lock_guard lock{mutex_};
    if (!is_open_.exchange(false)) return;
    listener_.handle_link_change({.peer = peer_, .is_up = false});
    on_closed_(reason);
  }

  void deliver_message(PeerMessage message, ReceiveLease lease) {
    const std::lock_guard lock{mutex_};
    if (is_open_) listener_.handle_peer_message(peer_, std::move(message), std::move(lease));
  }

  [[nodiscard]] PeerIndex get_peer() const { return peer_; }
  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] Counters& get_counters(Lane lane) { return counters_[lane]; }
  [[nodiscard]] LaneActivity get_activity(Lane lane) const {
    const Counters& counters = counters_[lane];
    return {counters.received_bytes, counters.sent_bytes, counters.prompt_write_count, counters.is_reading_paused};
  }
  // Only the control thread may use these two. The first returns true at most once, so that the warnings end when
  // one of the processes does.
  [[nodiscard]] bool take_is_peer_key_duplicated() { return std::exchange(is_peer_key_duplicated_, false); }
  [[nodiscard]] LinkMonitor& get_monitor() { return monitor_; }

 private:
  PeerIndex peer_;
  bool is_peer_key_duplicated_;
  Listener& listener_;
  std::function<void(const Error&)> on_closed_;
  std::mutex mutex_;
  std::atomic<bool> is_open_{false};
  PerLane<Counters> counters_;
  LinkMonitor monitor_;
};

}  // namespace furrow::network
