#include "gateway/streams/stream_scanner.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kMaxSubscriptionsPerScan = 1'024;
// Under congestion a scan's frames wait for their connections' turns, which takes far longer than the scan.
constexpr std::size_t kMaxUnsentScanCount = 16;
// While this many other connections wait for a scan, a book stream gets one frame for all blocks of a scan.
constexpr std::size_t kBusyConnectionCount = 16;
// A scan that is not summed covers no more heights.
constexpr std::uint64_t kMaxScanHeightCount = 256;

// One scan's frames must leave a connection far below its output limit.
std::size_t get_max_frame_bytes(const Environment& environment, const Share& share) {
  if (environment.is_output_scarce(share)) return 16 * kKibibyte;
  const Options& options = environment.options;
  const std::size_t free_bytes =
      get_free_output_bytes(*environment.listener_share, share, options.max_total_output_bytes);
  return std::clamp<std::size_t>(std::min<std::size_t>(free_bytes, options.max_connection_output_bytes / 16), 1,
                                 ReadBudget::kSliceBytes);
}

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
  for (std::size_t count = 1; count < kMaxSubscriptionsPerScan; ++count) {
    if (entry == waiting_.end() || entry->first.first >= first_height + kMaxScanHeightCount) break;
    const auto other = entry++;
    if (other->first.second->subscriber->get_client()->is_drained()) {
      subscriptions.push_back(waiting_.extract(other).key().second);
    }
  }
  if (own_count > 1) queue_scan(subscriber.shared_from_this());
  return subscriptions;
}

void StreamScanner::queue_scan(const std::shared_ptr<Subscriber>& subscriber) {
  if (!queued_subscribers_.insert(subscriber.get()).second) return;
  const auto subscriptions = std::make_shared<std::vector<SharedSubscription>>();
  auto make_work = [this, subscriber, subscriptions]() -> std::function<std::vector<CatchUp>()> {
    queued_subscribers_.erase(subscriber.get());
    if (const SharedClient& client = subscriber->get_client(); client->is_drained()) {
      *subscriptions = take_subscriptions(*subscriber);
    } else if (!subscriber->exchange_scan_waiting(true)) {
      client->wait_until_drained([this, subscriber] {
        subscriber->exchange_scan_waiting(false);
        queue_scan(subscriber);
      });
    }
    // After a mass resume, the scans of other connections have served most of those that wait.
    if (subscriptions->empty()) return {};
    std::vector<CatchUp> catch_ups;
    const bool is_busy = queued_subscribers_.size() >= kBusyConnectionCount || environment_.scheduler.is_congested();
    for (const SharedSubscription& subscription : *subscriptions) {
      const Client& client = *subscription->subscriber->get_client();
      const bool is_summed = subscription->allows_sums() && is_busy;
      catch_ups.push_back({subscription->position, client.get_format(), subscription->subscriber.get(),
                           get_max_frame_bytes(environment_, *client.get_share()), is_summed});
    }
    return [reader = environment_.results, last_height = environment_.get_committed_height(),
            catch_ups = std::move(catch_ups)]() mutable {
      read_history_slice(*reader, last_height, catch_ups);
      return std::move(catch_ups);
    };
  };
  // Each connection sends its frames in its own share of the I/O thread.
  auto finish = [this, subscriptions](std::vector<CatchUp> results) {
    if (++unsent_scan_count_ == kMaxUnsentScanCount) environment_.scans.pause_jobs();
    const auto unfinished_count = std::make_shared<std::size_t>(results.size());
    for (std::size_t index = 0; index < results.size(); ++index) {
      const SharedSubscription& subscription = (*subscriptions)[index];
      auto send_frames = [this, subscription, unfinished_count, result = std::move(results[index])] {
        finish_catch_up(subscription, result);
        if (--*unfinished_count == 0 && unsent_scan_count_-- == kMaxUnsentScanCount) environment_.scans.resume_jobs();
      };
      if (!subscription->subscriber) {
        send_frames();
        continue;
      }
      environment_.scheduler.run_function(subscription->subscriber->get_client()->get_share(), std::move(send_frames));
    }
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
  subscription->subscriber->send_catch_up(*subscription, result);
  if (result.error) return receiver_(subscription, result.error);
  if (result.frames.empty()) return add_subscription(subscription);
  subscription->subscriber->get_client()->wait_until_drained([this, subscription] {
    if (subscription->subscriber) receiver_(subscription, std::nullopt);
  });
}

}  // namespace furrow::gateway
