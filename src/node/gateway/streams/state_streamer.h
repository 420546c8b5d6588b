#pragma once

#include "gateway/queries/state_frames.h"
#include "gateway/streams/subscriber.h"

namespace furrow::gateway {

// Sends the frames of StateStream and CandleStream subscriptions. After its first frame, a subscription gets those of
// *checkpoints*, the first committed states of each kCheckpointIntervalMs of block time, so that a client verifies few
// certificates and subscribers share frames. A connection has at most one job at a time, and skips the checkpoints that
// it is too slow for. For the I/O thread only.
class StateStreamer {
 public:
  static constexpr UnixTimeMs kCheckpointIntervalMs = 250;
  using EndSubscription = std::function<void(const SharedSubscription&, const RefusedFrame&)>;

  StateStreamer(Environment& environment, EndSubscription end_subscription)
      : environment_{environment}, end_subscription_{std::move(end_subscription)} {}

  // Whether this class serves `stream`.
  [[nodiscard]] static bool is_periodic(const Stream& stream) {
    return std::holds_alternative<StateStream>(stream) || std::holds_alternative<CandleStream>(stream);
  }
  // Refuses an unknown candle interval, and a state query that does not always have a proof of a bounded size.
  [[nodiscard]] static std::optional<RefusedFrame> check_stream(const Stream& stream);

  // Call it after each new periodic subscription, whose cursor is the lowest height to prove.
  void add_subscriber(const std::shared_ptr<Subscriber>& subscriber);
  void remove_subscriber(const std::shared_ptr<Subscriber>& subscriber) { connections_.erase(subscriber); }
  // Environment::state has changed.
  void handle_commit();
  // No subscription is left.
  void drop_checkpoint() {
    checkpoint_ = {};
    shared_frames_.clear();
  }

 private:
  using Subscriptions = std::vector<SharedSubscription>;
  using Frames = std::vector<SharedFrame>;  // The parts of one proof.

  [[nodiscard]] bool is_due(const Subscription& subscription) const;
  // Lists those that have waited longest. Either all or none of them await their first frame.
  [[nodiscard]] Subscriptions list_due_subscriptions(Subscriber& subscriber) const;
  void schedule_frames(const std::shared_ptr<Subscriber>& subscriber);
  void send_due_frames(const std::shared_ptr<Subscriber>& subscriber);
  void queue_proofs(const std::shared_ptr<Subscriber>& subscriber, const Subscriptions& subscriptions);
  static void send_frames(Subscription& subscription, const ExecutionHeader& header, const Frames& frames);

  Environment& environment_;
  EndSubscription end_subscription_;
  // The value is whether a step, a job or a wait for the socket is outstanding.
  std::map<std::shared_ptr<Subscriber>, bool> connections_;
  CertifiedState checkpoint_;              // Present while there are subscriptions.
  std::map<Bytes, Frames> shared_frames_;  // Of checkpoint_, by content. Those of accounts are not shared.
};

}  // namespace furrow::gateway
