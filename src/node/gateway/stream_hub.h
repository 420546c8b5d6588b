#pragma once

#include <map>

#include "gateway/environment.h"
#include "gateway/pending_blocks.h"
#include "gateway/stream_frames.h"

namespace furrow::gateway {

// Serves subscriptions: from the history until their cursor passes the committed height, then from each new block.
// For the I/O thread only.
class StreamHub {
 public:
  // A stream without content gets a frame once per this much block time, so that its cursor stays recent.
  static constexpr UnixTimeMs kHeartbeatIntervalMs = 2'000;

  StreamHub(Environment& environment, PendingBlocks& pending_blocks);

  void add_subscription(const SharedClient& client, const SubscribeFrame& frame);
  void remove_subscription(const SharedClient& client, const Stream& stream);
  // Ends all of the client's subscriptions, and tells it their cursors.
  void remove_client(const SharedClient& client, std::optional<ErrorCode> code);

  void handle_shadow_block(const ShadowExecuted& block);
  // Environment::state must be at `block` or later.
  void handle_committed_block(const ProvenResults& block);
  // The committed state was replaced, so blocks were not reported.
  void handle_restored_state();

  [[nodiscard]] bool is_empty() const { return clients_.empty(); }

 private:
  struct Subscription {
    SharedClient client;
    StreamPosition position;  // Its cursor is 0 while the book snapshot is being read.
    bool send_pending_results = false;
    UnixTimeMs last_frame_time_ms = 0;
    // Every block from the cursor to the committed height had no content.
    bool is_live = false;
    bool has_ended = false;
  };
  using SharedSubscription = std::shared_ptr<Subscription>;

  [[nodiscard]] std::optional<RefusedFrame> check_subscription(const SharedClient& client,
                                                               const SubscribeFrame& frame) const;
  void send_book_snapshot(const SharedSubscription& subscription);
  // Makes the subscription live, or queues it for the next scan of the history.
  void catch_up(const SharedSubscription& subscription);
  void start_scan();
  void finish_catch_up(const SharedSubscription& subscription, const CatchUp& result);
  void resolve_key(Subscription& subscription) const;
  void end_subscription(const SharedSubscription& subscription, std::optional<RefusedFrame> refusal);
  [[nodiscard]] SharedSubscription find_subscription(const SharedClient& client, const Stream& stream) const;
  // Returns the live subscriptions whose cursor is at most `height`, and adds them to `factory`.
  [[nodiscard]] std::vector<Subscription*> select_live_subscriptions(Height height, bool is_pending,
                                                                     StreamFrameFactory& factory);

  Environment& environment_;
  PendingBlocks& pending_blocks_;
  std::map<SharedClient, std::vector<SharedSubscription>> clients_;
  std::size_t subscription_count_ = 0;
  Metric& subscription_count_metric_;
  // The subscriptions that wait for a scan, the longest-waiting first. One scan runs at a time and serves all that it
  // can.
  std::vector<SharedSubscription> lagging_subscriptions_;
  bool is_scanning_ = false;
  bool scans_lowest_cursor_ = false;
};

}  // namespace furrow::gateway
