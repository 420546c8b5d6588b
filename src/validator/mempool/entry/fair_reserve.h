#pragma once

#include <map>
#include <memory>
#include <set>

#include "common/bytes.h"
#include "common/types.h"

namespace furrow::mempool {

// A token bucket that network addresses share, and that never goes into debt. An address's senders share its part.
//
// *Usage* is what was taken and the refill has not yet repaid. The refill is divided equally among the addresses with
// usage, and an address's usage may not exceed the balance. So k addresses that take all they can leave 1 / (k + 1) of
// the capacity, however many senders they have, and an address with smaller requests than that gets an equal share of
// the rate. The same rule divides what an address may take among its senders.
// Amounts are fractions of the capacity, so a falling rate creates no debt either.
class FairReserve {
 public:
  // The capacity is the refill of this time, so one address gets a burst of half of it, and one sender a quarter.
  static constexpr std::chrono::duration<double> kCapacityTime{4};

  // A request of half of `min_capacity_bytes` fits at any rate, whatever one other address takes.
  explicit FairReserve(std::size_t min_capacity_bytes) : min_capacity_bytes_{static_cast<double>(min_capacity_bytes)} {}

  // `bytes_per_s` is the rate of the refill since the previous call.
  [[nodiscard]] bool take_bytes(std::size_t address_hash, std::size_t sender_hash, std::size_t size_bytes,
                                double bytes_per_s, MonotonicTime now);

 private:
  // The usage of the whole reserve, of an address or of a sender.
  struct Usage {
    // Divides `refill` equally among the children with usage, and removes those that it repays.
    void repay_usage(double refill);
    [[nodiscard]] double get_child_usage(std::size_t key) const;
    Usage& charge_child(std::size_t key, double cost);

    double total = 0;  // Of the children, at the last repay_usage().
    // What was repaid to a child that has had usage throughout. A child's usage is its end_level minus this.
    double level = 0;
    double end_level = 0;
    // Both have each child with usage, so the capacity bounds their size.
    std::map<std::size_t, std::unique_ptr<Usage>> children;
    std::set<std::pair<double, std::size_t>> keys_by_end_level;
  };

  double min_capacity_bytes_;
  Usage usage_;
  MonotonicTime refill_time_;
};

}  // namespace furrow::mempool
