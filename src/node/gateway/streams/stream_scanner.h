#pragma once

#include <set>

#include "gateway/streams/subscriber.h"

namespace furrow::gateway {

// Reads the history for the subscriptions that are behind the committed height. Connections take fair turns, and each
// turn also serves other subscriptions that need the same blocks. For the I/O thread only.
class StreamScanner {
 public:
  // Receives a subscription that has advanced and whose connection can take more, or one that cannot advance.
  using Receiver = std::function<void(const SharedSubscription&, const std::optional<Error>&)>;

  StreamScanner(Environment& environment, Receiver receiver)
      : environment_{environment}, receiver_{std::move(receiver)} {}

  void add_subscription(const SharedSubscription& subscription);
  void remove_subscription(const SharedSubscription& subscription) { waiting_.erase(make_entry(subscription)); }

 private:
  using Entry = std::pair<Height, SharedSubscription>;
  [[nodiscard]] static Entry make_entry(const SharedSubscription& subscription) {
    return {subscription->position.cursor, subscription};
  }

  void queue_scan(const std::shared_ptr<Subscriber>& subscriber);
  // Removes from waiting_ the next subscription of `subscriber`, and others that its scan can serve.
  [[nodiscard]] std::vector<SharedSubscription> take_subscriptions(Subscriber& subscriber);
  void finish_catch_up(const SharedSubscription& subscription, const CatchUp& result);

  Environment& environment_;
  Receiver receiver_;
  std::map<Entry, std::uint64_t> waiting_;  // The values give the order of arrival.
  std::uint64_t arrival_count_ = 0;
  std::size_t unsent_scan_count_ = 0;  // Of the finished scans that have frames left to send.
  std::set<const Subscriber*> queued_subscribers_;
};

}  // namespace furrow::gateway
