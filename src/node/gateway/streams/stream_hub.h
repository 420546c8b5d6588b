#pragma once

#include <unordered_map>

#include "gateway/streams/stream_scanner.h"

namespace furrow::gateway {

// Serves subscriptions: from the history until their cursor passes the committed height, then from each new block. A
// block costs time only for the subscriptions that it has content for. For the I/O thread only.
class StreamHub {
 public:
  StreamHub(Environment& environment, PendingBlocks& pending_blocks);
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

 private:
  using Subscribers = std::vector<Subscriber*>;

  [[nodiscard]] const std::shared_ptr<Subscriber>& get_subscriber(const SharedClient& client);
  [[nodiscard]] std::optional<RefusedFrame> check_subscription(Subscriber& subscriber,
                                                               const SubscribeFrame& frame) const;
  void send_book_snapshot(const SharedSubscription& subscription);
  // Makes the subscription live, or passes it to the scanner if its cursor is behind.
  void continue_subscription(const SharedSubscription& subscription);
  // The same for a subscription that a scan has advanced.
  void finish_scan(const SharedSubscription& subscription);
  void add_route(const SharedSubscription& subscription);
  void remove_route(Subscription& subscription);
  void resolve_key(Subscription& subscription) const;
  void resolve_missing_accounts(Height previous_height);
  void end_subscription(const SharedSubscription& subscription, const std::optional<RefusedFrame>& refusal);
  // Queues the block's content, and appends the subscribers that get any to `recipients`.
  std::shared_ptr<StreamBlock> route_block(const ProvenResults& results, const ResultPages& pages,
                                           Subscribers& recipients);
  void retain_block(const std::shared_ptr<StreamBlock>& block, const ResultPages& pages);
  void queue_heartbeats(const std::shared_ptr<StreamBlock>& block, Subscribers& recipients);

  Environment& environment_;
  PendingBlocks& pending_blocks_;
  StreamScanner scanner_;
  std::map<SharedClient, std::shared_ptr<Subscriber>> subscribers_;
  // The latest blocks, and the sizes of their results, for the DeferredBlocks of subscriptions.
  std::deque<std::pair<std::shared_ptr<StreamBlock>, std::size_t>> recent_blocks_;
  std::size_t recent_bytes_ = 0;
  // The subscriptions that have a cursor. No list is empty.
  std::unordered_map<StreamKey, std::list<SharedSubscription>, boost::hash<StreamKey>> routes_;
  StreamKeySet routed_keys_;             // The keys of routes_, which this finds faster.
  std::size_t pending_route_count_ = 0;  // Of the routed subscriptions with send_pending_results.
  // By the block time of each subscriber's next finality frame and heartbeats.
  std::multimap<UnixTimeMs, std::weak_ptr<Subscriber>> heartbeat_schedule_;
};

}  // namespace furrow::gateway
