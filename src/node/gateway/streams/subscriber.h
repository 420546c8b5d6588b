#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/list.hpp>

#include "gateway/environment.h"
#include "gateway/pending_blocks.h"
#include "gateway/streams/book_sums.h"

namespace furrow::gateway {

class Subscriber;
struct Route;

// The state of a subscription that reads the history.
struct HistoryScan {
  // Proves the block of the last frame that a scan has sent, if there is one.
  SharedFrame finality;
};

struct Subscription {
  std::shared_ptr<Subscriber> subscriber;  // Null once the subscription has ended.
  Reservation reservation;
  StreamPosition position;  // Its cursor is 0 while the book snapshot is being read.
  bool send_pending_results = false;
  UnixTimeMs last_frame_time_ms = 0;
  std::weak_ptr<Subscription> self;
  Route* route = nullptr;  // Present once the subscription has a cursor.
  std::optional<HistoryScan> scan;
  std::uint64_t next_sequence = 0;  // While it is live, it needs no earlier block of the BlockLog.
  boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> waiting_hook;
  std::unique_ptr<StreamFrame> conflated_frame;
  Height resolved_height;  // Of the state in which position.key was resolved.

  // Whether its next frames come from the BlockLog.
  [[nodiscard]] bool is_live() const { return route != nullptr && !scan; }
  // Whether a frame may hold a book's net changes over several blocks.
  [[nodiscard]] bool allows_sums() const {
    return position.key.kind == StreamKey::Kind::book && !position.send_proofs && !send_pending_results;
  }
};
using SharedSubscription = std::shared_ptr<Subscription>;

// The subscriptions of one StreamKey.
struct Route {
  // The blocks from this height on entered the BlockLog with the key's content.
  Height first_routed_height;
  std::size_t subscription_count = 0;
  // The next block with content wakes their subscribers. It has every live subscription of an idle subscriber.
  boost::intrusive::list<
      Subscription, boost::intrusive::constant_time_size<false>,
      boost::intrusive::member_hook<Subscription, decltype(Subscription::waiting_hook), &Subscription::waiting_hook>>
      waiting;
};

// By the block time of each subscriber's next finality frame and heartbeats. It has every idle subscriber.
using HeartbeatSchedule = std::multimap<UnixTimeMs, std::weak_ptr<Subscriber>>;

// Sends one connection the frames of its live subscriptions, within its share of the I/O thread. For that thread only.
class Subscriber : public std::enable_shared_from_this<Subscriber> {
 public:
  // A stream without content gets a frame once per this much block time, so that its cursor stays recent.
  static constexpr UnixTimeMs kHeartbeatIntervalMs = 2'000;

  // What all subscribers share.
  struct Context {
    Environment& environment;
    PendingBlocks& pending_blocks;
    BlockLog log;
    HeartbeatSchedule heartbeat_schedule;
    // Continues a live subscription from its cursor, by reading the history.
    std::function<void(const SharedSubscription&)> restart_subscription;
    BookSums book_sums;
  };

  Subscriber(SharedClient client, Context& context);

  [[nodiscard]] const SharedClient& get_client() const { return client_; }
  [[nodiscard]] std::vector<SharedSubscription>& get_subscriptions() { return subscriptions_; }
  // Records whether the connection's next scan waits for its output to drain, and returns the previous value.
  bool exchange_scan_waiting(bool is_waiting) { return std::exchange(is_scan_waiting_, is_waiting); }

  // Has an idle subscriber continue at `sequence` of the log. If it returns true, call send_blocks().
  [[nodiscard]] bool wake_at(std::uint64_t sequence);
  // The same after its entry has left the heartbeat schedule.
  [[nodiscard]] bool wake_for_heartbeat(std::uint64_t sequence);
  // Sends blocks until the log ends. Subscriptions whose blocks the log drops meanwhile continue from the history.
  void send_blocks();
  // Enters the heartbeat schedule and the routes of the live subscriptions.
  void wait_for_blocks();

  // The subscription has a route, and the log has its content from `sequence` on.
  void make_live(Subscription& subscription, std::uint64_t sequence);

  // Sends the frames of a scan, and finality frames that show their age.
  void send_catch_up(Subscription& subscription, const CatchUp& catch_up);
  // Sends the latest finality frame, if the client wants them and has none at or above `height`.
  void prove_height(Height height);
  // Repeats the finality frame of the stream that is furthest behind, if the last one hides its age. Call it after the
  // frames that needed a later proof.
  void restore_oldest_finality();

 private:
  // Returns false if nothing further can be sent now.
  [[nodiscard]] bool send_next_frames();
  void restart_overtaken_subscriptions();
  // Moves past the current block, and past the following ones that every live subscription has received in a sum.
  void finish_block();
  void list_deliveries(const StreamBlock& block);
  // Whether the next delivery must wait for the earlier frames of its block to be sent.
  [[nodiscard]] bool must_wait_for_output() const;
  void send_content(StreamBlock& block, const SharedSubscription& subscription);
  void send_heartbeats(StreamBlock& block);
  void send_finality(Height height, UnixTimeMs time_ms, OutgoingFrame& frame);
  // `frame` is a StreamFrame that starts at the subscription's cursor.
  void send_stream_frame(Subscription& subscription, OutgoingFrame& frame);
  [[nodiscard]] bool should_conflate(const Subscription& subscription) const;
  void conflate_changes(const StreamFrame& addition, const SharedSubscription& subscription);
  void sum_conflated_changes();
  void send_conflated_frames();

  SharedClient client_;
  Environment& environment_;
  Context& context_;
  std::vector<SharedSubscription> subscriptions_;
  // The block of the log that is being sent. Absent while the subscriber is idle.
  std::optional<std::uint64_t> sequence_;
  // The subscriptions that have yet to get their content in that block, in reverse order, once they are listed.
  std::optional<std::vector<SharedSubscription>> deliveries_;
  std::size_t burst_start_bytes_ = 0;  // The connection's unsent output before that block's frames.
  UnixTimeMs heartbeat_time_ms_ = 0;
  bool is_heartbeat_scheduled_ = false;
  bool is_scan_waiting_ = false;
  // Of the last finality frame.
  Height proven_height_;
  UnixTimeMs proven_time_ms_ = 0;

  Reservation conflated_bytes_;
  boost::asio::steady_timer conflation_timer_;
  bool is_conflation_timer_set_ = false;
  MonotonicTime conflated_send_time_;
};

}  // namespace furrow::gateway
