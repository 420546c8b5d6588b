#pragma once

#include <map>
#include <set>

#include "common/bytes.h"
#include "common/types.h"

namespace furrow::mempool {

// A token bucket that signers share, and that never goes into debt.
//
// A signer's *usage* is what it has taken and the refill has not yet repaid. The refill is divided equally among the
// signers with usage, and a signer's usage may not exceed the balance. So k signers that take all they can leave
// 1 / (k + 1) of the capacity, and a signer with smaller requests than that gets an equal share of the rate.
// Amounts are fractions of the capacity, so a falling rate creates no debt either.
class FairReserve {
 public:
  // The capacity is the refill of this time, so one signer gets a burst of half of it.
  static constexpr std::chrono::duration<double> kCapacityTime{2};
  // Two requests of 256 cancels fit.
  static constexpr double kMinCapacityBytes = 8 * kKibibyte;

  // `bytes_per_s` is the rate of the refill since the previous call.
  [[nodiscard]] bool take_bytes(const PublicKey& signer, std::size_t size_bytes, double bytes_per_s, MonotonicTime now);

 private:
  void repay_usage(double refill);

  // What was repaid to a signer that has had usage throughout. A signer's usage is its end level minus this.
  double level_ = 0;
  // Both have each signer with usage, so the capacity bounds their size.
  std::map<PublicKey, double> end_levels_;
  std::set<std::pair<double, PublicKey>> signers_by_end_level_;
  double total_usage_ = 0;
  MonotonicTime refill_time_;
};

}  // namespace furrow::mempool
