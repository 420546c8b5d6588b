#include "gateway/streams/stream_scanner.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kMaxSubscriptionsPerScan = 1'024;
// No ReadBudget covers more heights.
constexpr std::uint64_t kMaxScanHeightCount = 256;
// Limits the frames of one scan while output is scarce.
constexpr std::size_t kScarceFrameBytes = 16 * kKibibyte;

}  // namespace

void StreamScanner::add_subscription(const SharedSubscription& subscription) {
  waiting_.emplace(make_entry(subscription), ++arrival_count_);
  queue_scan(subscription->subscriber);
}

std::vector<SharedSubscription> StreamScanner::take_subscriptions(Subscriber& subscriber) {
  auto first = waiting_.end();
  std::size_t own_count = 0;
  for (const SharedSubscription& subscription : subscriber.get_subscriptions()) {
    const auto entry = waiting_.find(make_entry(subscription));
    if (entry == waiting_.end()) continue;
    ++own_count;
    if (first == waiting_.end() || entry->second < first->second) first = entry;
  }
  if (first == waiting_.end()) return {};
  const Height first_height = first->first.first;
  std::vector<SharedSubscription> subscriptions{waiting_.extract(first).key().second};
  auto entry = waiting_.lower_bound({first_height, nullptr});
  while (entry != waiting_.end() && entry->first.first < first_height + kMaxScanHeightCount &&
         subscriptions.size() < kMaxSubscriptionsPerScan) {
    subscriptions.push_back(entry->first.second);
    entry = waiting_.erase(entry);
  }
  if (own_count > 1) queue_scan(subscriber.shared_from_this());
  return subscriptions;
}

void StreamScanner::queue_scan(const std::shared_ptr<Subscriber>& subscriber) {
  if (!queued_subscribers_.insert(subscriber.get()).second) return;
  const auto subscriptions = std::make_shared<std::vector<SharedSubscription>>();
  auto make_work = [this, subscriber, subscriptions] {
    queued_subscribers_.erase(subscriber.get());
    *subscriptions = take_subscriptions(*subscriber);
    std::vector<CatchUp> catch_ups;
    for (const SharedSubscription& subscription : *subscriptions) {
      catch_ups.push_back({subscription->position, subscription->subscriber->get_client()->get_format()});
    }
    return [reader = environment_.results, last_height = environment_.get_committed_height(),
            max_frame_bytes = environment_.is_output_scarce() ? kScarceFrameBytes : ReadBudget::kSliceBytes,
            catch_ups = std::move(catch_ups)]() mutable {
      read_history_slice(*reader, last_height, max_frame_bytes, catch_ups);
      return std::move(catch_ups);
    };
  };
  auto finish = [this, subscriptions](const std::vector<CatchUp>& results) {
    for (std::size_t index = 0; index < results.size(); ++index)
      finish_catch_up((*subscriptions)[index], results[index]);
  };
  // Deferred, so that the subscriptions that resume together join one scan.
  boost::asio::post(environment_.scheduler.get_context(), [=, this] {
    // A connection queues at most one scan, so scans need no part of the limit on queries.
    const SharePointer& share = subscriber->get_client()->get_share();
    environment_.scans.queue_job(share, {share, Resource::queued_scans, 1}, make_work, finish);
  });
}

void StreamScanner::finish_catch_up(const SharedSubscription& subscription, const CatchUp& result) {
  if (!subscription->subscriber) return;
  for (const SharedFrame& frame : result.frames) subscription->subscriber->send_stream_frame(*subscription, *frame);
  if (result.error) return receiver_(subscription, result.error);
  if (result.frames.empty()) return add_subscription(subscription);
  subscription->subscriber->get_client()->wait_until_drained([this, subscription] {
    if (subscription->subscriber) receiver_(subscription, std::nullopt);
  });
}

}  // namespace furrow::gateway
