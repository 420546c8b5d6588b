#include "mempool/entry/fair_reserve.h"

#include <algorithm>
#include <utility>

namespace furrow::mempool {

bool FairReserve::take_bytes(std::size_t address_hash, std::size_t sender_hash, std::size_t size_bytes,
                             double bytes_per_s, MonotonicTime now) {
  const double capacity_bytes = std::max(min_capacity_bytes_, bytes_per_s * kCapacityTime.count());
  const std::chrono::duration<double> elapsed_time = now - std::exchange(refill_time_, now);
  usage_.repay_usage(bytes_per_s * elapsed_time.count() / capacity_bytes);
  const double cost = static_cast<double>(size_bytes) / capacity_bytes;
  const double address_usage = usage_.get_child_usage(address_hash);
  double available = 1 - usage_.total - address_usage;
  if (const auto known = usage_.children.find(address_hash); known != usage_.children.end()) {
    Usage& address = *known->second;
    address.repay_usage(address.total - address_usage);
    // Each byte raises both the total and the address's usage, so the address's balance is half of the difference.
    available = available / 2 - address.get_child_usage(sender_hash);
  }
  if (cost > available) return false;
  usage_.charge_child(address_hash, cost).charge_child(sender_hash, cost);
  return true;
}

double FairReserve::Usage::get_child_usage(std::size_t key) const {
  const auto child = children.find(key);
  return child == children.end() ? 0 : child->second->end_level - level;
}

FairReserve::Usage& FairReserve::Usage::charge_child(std::size_t key, double cost) {
  std::unique_ptr<Usage>& child = children[key];
  if (!child) child = std::make_unique<Usage>(Usage{.end_level = level});
  keys_by_end_level.erase({child->end_level, key});
  child->end_level += cost;
  keys_by_end_level.emplace(child->end_level, key);
  total += cost;
  return *child;
}

void FairReserve::Usage::repay_usage(double refill) {
  total -= refill;
  while (!keys_by_end_level.empty()) {
    const auto [child_end_level, key] = *keys_by_end_level.begin();
    const auto child_count = static_cast<double>(keys_by_end_level.size());
    const double needed_refill = (child_end_level - level) * child_count;
    if (refill < needed_refill) {
      level += refill / child_count;
      return;
    }
    refill -= needed_refill;
    level = child_end_level;
    children.erase(key);
    keys_by_end_level.erase(keys_by_end_level.begin());
  }
  level = 0;
  total = 0;
}

}  // namespace furrow::mempool
