#pragma once

#include <unordered_map>

#include "gateway/queries/query_barrier.h"
#include "gateway/streams/state_streamer.h"
#include "gateway/streams/stream_scanner.h"

namespace furrow::gateway {

// Serves subscriptions: from the history until their cursor passes the committed height, then from each new block. A
// block only wakes the idle subscribers that it has content for, so all work that grows with the number of
// subscriptions is paid for in their shares of the I/O thread. For that thread only.
class StreamHub {
 public:
  StreamHub(Environment& environment, QueryBarrier& barrier, PendingBlocks& pending_blocks);
  StreamHub(const StreamHub&) = delete;
  StreamHub& operator=(const StreamHub&) = delete;
  ~StreamHub();

  void configure_client(const SharedClient& client, const ConfigureFrame& settings);
  void add_subscription(const SharedClient& client, const SubscribeFrame& frame);
  void remove_subscription(const SharedClient& client, const Stream& stream);
  // Ends all of the client's subscriptions, and tells it their cursors.
  void remove_client(const SharedClient& client, std::optional<ErrorCode> code);

  void handle_shadow_block(const ShadowExecuted& block);
  // Environment::state is that after the last of `blocks`, and the state before them had `previous_height`.
  void handle_committed_blocks(std::span<const ProvenResults> blocks, Height previous_height);
  // The committed state has advanced by blocks that were not reported.
  void handle_skipped_blocks();
  // Ends every subscription.
  void handle_released_state();

 private:
  using Subscribers = std::vector<Subscriber*>;
  using SnapshotKey = std::pair<exchange::MarketId, FrameFormat>;
  using SnapshotGroup = std::vector<SharedSubscription>;

  [[nodiscard]] const std::shared_ptr<Subscriber>& get_subscriber(const SharedClient& client);
  [[nodiscard]] std::optional<RefusedFrame> check_subscription(Subscriber& subscriber,
                                                               const SubscribeFrame& frame) const;
  void start_subscription(const SharedClient& client, const SubscribeFrame& frame);
  // Returns null if the client has none for `stream`.
  std::shared_ptr<const SubscribeFrame> take_waiting_frame(const SharedClient& client, const Stream& stream);
  void start_state_stream(Subscription& subscription, Height min_height);
  void queue_book_snapshot(const SharedSubscription& subscription);
  void send_book_snapshot(const SharedSubscription& subscription, OutgoingFrame& frame);
  // Makes the subscription live, or passes it to the scanner if the BlockLog lacks its content.
  void continue_subscription(const SharedSubscription& subscription);
  // The same for a subscription that a scan has advanced.
  void finish_scan(const SharedSubscription& subscription);
  void add_route(Subscription& subscription);
  void remove_route(Subscription& subscription);
  void resolve_key(Subscription& subscription) const;
  void resolve_missing_accounts(Height previous_height);
  void end_subscription(const SharedSubscription& subscription, const std::optional<RefusedFrame>& refusal);
  // Adds the block to the log, and appends the subscribers that it wakes to `woken`.
  void route_block(const ProvenResults& results, const ResultPages& pages, Subscribers& woken);
  void wake_for_heartbeats(UnixTimeMs time_ms, Subscribers& woken);

  Environment& environment_;
  QueryBarrier& barrier_;
  Metric& restart_count_;
  Subscriber::Context context_;
  StreamScanner scanner_;
  StateStreamer state_streamer_{environment_, std::bind_front(&StreamHub::end_subscription, this)};
  std::map<SharedClient, std::shared_ptr<Subscriber>> subscribers_;
  // Each names a market that this node does not know, and waits for the latest state.
  std::multimap<SharedClient, std::shared_ptr<const SubscribeFrame>> waiting_frames_;
  // The subscriptions whose book snapshot no job has started to read.
  std::map<SnapshotKey, std::shared_ptr<SnapshotGroup>> snapshot_groups_;
  std::unordered_map<StreamKey, Route, boost::hash<StreamKey>> routes_;
  StreamKeySet routed_keys_;             // The keys of routes_, which this finds faster.
  std::size_t pending_route_count_ = 0;  // Of the routed subscriptions with send_pending_results.
};

}  // namespace furrow::gateway
