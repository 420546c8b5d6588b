#pragma once

#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "gateway/environment.h"
#include "gateway/pending_blocks.h"
#include "gateway/streams/stream_frames.h"

namespace furrow::gateway {

class Subscriber;

// The blocks that commit while a subscription reads the history. With them it becomes live however long a scan takes.
struct DeferredBlocks {
  // `blocks` lists every committed block from this height on that has content for the subscription.
  Height first_height;
  std::vector<std::pair<Height, std::weak_ptr<StreamBlock>>> blocks;
  // Proves the block of the last frame that a scan has sent, if there is one.
  SharedFrame scan_finality;
};

struct Subscription {
  std::shared_ptr<Subscriber> subscriber;  // Null once the subscription has ended.
  Reservation reservation;
  StreamPosition position;  // Its cursor is 0 while the book snapshot is being read.
  bool send_pending_results = false;
  UnixTimeMs last_frame_time_ms = 0;
  // Present once the subscription has a cursor: it is given each new block that has content for it.
  std::optional<std::list<std::shared_ptr<Subscription>>::iterator> route;
  std::optional<DeferredBlocks> deferred;  // Present while the subscription reads the history.
  std::unique_ptr<StreamFrame> conflated_frame;
  Height resolved_height;  // Of the state in which position.key was resolved.

  // Whether the content of each committed block from the cursor on has been sent, or is in the subscriber's backlog or
  // in `conflated_frame`.
  [[nodiscard]] bool is_live() const { return route && !deferred; }
};
using SharedSubscription = std::shared_ptr<Subscription>;

// Sends one connection the frames of its live subscriptions, within its share of the I/O thread. For that thread only.
class Subscriber : public std::enable_shared_from_this<Subscriber> {
 public:
  // A stream without content gets a frame once per this much block time, so that its cursor stays recent.
  static constexpr UnixTimeMs kHeartbeatIntervalMs = 2'000;

  // `restart_subscription` must continue a live subscription from its cursor, by reading the history.
  Subscriber(SharedClient client, Environment& environment, PendingBlocks& pending_blocks,
             std::function<void(const SharedSubscription&)> restart_subscription);

  [[nodiscard]] const SharedClient& get_client() const { return client_; }
  [[nodiscard]] std::vector<SharedSubscription>& get_subscriptions() { return subscriptions_; }
  // Records whether the connection's next scan waits for its output to drain, and returns the previous value.
  bool exchange_scan_waiting(bool is_waiting) { return std::exchange(is_scan_waiting_, is_waiting); }

  // Adds the subscription's content in `block` to the backlog. A null `subscription` stands for the connection's
  // finality frame and heartbeats.
  void queue_block(std::shared_ptr<StreamBlock> block, SharedSubscription subscription);
  // Starts sending the backlog. If it has grown too large, the subscriptions continue from the history instead.
  void send_backlog();

  // Makes the subscription live if its deferred blocks cover everything from its cursor on.
  [[nodiscard]] bool try_make_live(const SharedSubscription& subscription);

  // Sends the frames of a scan, and finality frames that show their age.
  void send_catch_up(Subscription& subscription, const CatchUp& catch_up);
  // Sends the latest finality frame, if the client wants them and has none at or above `height`.
  void prove_height(Height height);
  // Repeats the finality frame of the stream that is furthest behind, if the last one hides its age. Call it after the
  // frames that needed a later proof.
  void restore_oldest_finality();

 private:
  struct Delivery {
    std::shared_ptr<StreamBlock> block;
    SharedSubscription subscription;
    MonotonicTime queue_time;
  };

  void schedule_deliveries();
  // Whether the next delivery must wait for the earlier frames of its block to be sent.
  [[nodiscard]] bool must_wait_for_output() const;
  void send_next_delivery();
  void send_heartbeats(StreamBlock& block);
  void send_finality(Height height, UnixTimeMs time_ms, OutgoingFrame& frame);
  // `frame` is a StreamFrame that starts at the subscription's cursor.
  void send_stream_frame(Subscription& subscription, OutgoingFrame& frame);
  [[nodiscard]] bool should_conflate(const Subscription& subscription) const;
  void conflate_changes(const StreamBlock& block, const SharedSubscription& subscription);
  void sum_conflated_changes();
  void send_conflated_frames();

  SharedClient client_;
  Environment& environment_;
  PendingBlocks& pending_blocks_;
  std::function<void(const SharedSubscription&)> restart_subscription_;
  std::vector<SharedSubscription> subscriptions_;
  std::deque<Delivery> backlog_;
  bool is_sending_ = false;
  bool is_scan_waiting_ = false;
  // The block of the last delivery, and the connection's unsent output before that block's frames.
  Hash burst_block_id_;
  std::size_t burst_start_bytes_ = 0;
  // Of the last finality frame.
  Height proven_height_;
  UnixTimeMs proven_time_ms_ = 0;

  Reservation conflated_bytes_;
  boost::asio::steady_timer conflation_timer_;
  bool is_conflation_timer_set_ = false;
  MonotonicTime conflated_send_time_;
};

}  // namespace furrow::gateway
