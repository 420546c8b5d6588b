#pragma once

#include <deque>

#include "mempool/digest_table.h"

namespace furrow::mempool {

// Counts the peers that have recently reported each value.
class ReportCounter {
 public:
  // A peer's oldest values are dropped beyond either limit.
  static constexpr std::size_t kCapacityPerPeer = 8'192;
  static constexpr Duration kRetention = std::chrono::seconds{10};

  explicit ReportCounter(const ComponentContext& context)
      : hasher_{context}, peers_(context.chain.get_validator_count()) {}

  void add_report(PeerIndex peer, const Hash& value, MonotonicTime now) {
    Peer& reports = peers_[peer];
    const std::size_t key = hasher_(value);
    if (!reports.keys.insert(key).second) return;
    reports.order.emplace_back(now, key);
    ++counts_[key];
    if (reports.order.size() > kCapacityPerPeer) drop_oldest_report(reports);
  }

  [[nodiscard]] std::size_t count_reports(const Hash& value) const {
    const auto count = counts_.find(hasher_(value));
    return count == counts_.end() ? 0 : count->second;
  }

  void drop_reports(PeerIndex peer) {
    while (!peers_[peer].order.empty()) drop_oldest_report(peers_[peer]);
  }

  void drop_expired_reports(MonotonicTime now) {
    for (Peer& reports : peers_) {
      while (!reports.order.empty() && reports.order.front().first + kRetention < now) drop_oldest_report(reports);
    }
  }

 private:
  struct Peer {
    boost::unordered_flat_set<std::size_t> keys;
    std::deque<std::pair<MonotonicTime, std::size_t>> order;
  };

  void drop_oldest_report(Peer& reports) {
    const std::size_t key = reports.order.front().second;
    reports.order.pop_front();
    reports.keys.erase(key);
    if (--counts_.at(key) == 0) counts_.erase(key);
  }

  DigestHasher hasher_;  // Values are known by this secret hash.
  std::vector<Peer> peers_;
  boost::unordered_flat_map<std::size_t, std::size_t> counts_;
};

}  // namespace furrow::mempool
