#include "mempool/entry/fair_reserve.h"

#include <algorithm>
#include <utility>

namespace furrow::mempool {

bool FairReserve::take_bytes(const PublicKey& signer, std::size_t size_bytes, double bytes_per_s, MonotonicTime now) {
  const double capacity_bytes = std::max(kMinCapacityBytes, bytes_per_s * kCapacityTime.count());
  const std::chrono::duration<double> elapsed_time = now - std::exchange(refill_time_, now);
  repay_usage(bytes_per_s * elapsed_time.count() / capacity_bytes);
  const double cost = static_cast<double>(size_bytes) / capacity_bytes;
  const auto known = end_levels_.find(signer);
  const double end_level = known == end_levels_.end() ? level_ : known->second;
  const double new_end_level = end_level + cost;
  if (new_end_level - level_ > 1 - total_usage_) return false;
  signers_by_end_level_.erase({end_level, signer});
  signers_by_end_level_.emplace(new_end_level, signer);
  end_levels_[signer] = new_end_level;
  total_usage_ += cost;
  return true;
}

void FairReserve::repay_usage(double refill) {
  total_usage_ -= refill;
  while (!signers_by_end_level_.empty()) {
    const auto& [end_level, signer] = *signers_by_end_level_.begin();
    const auto signer_count = static_cast<double>(signers_by_end_level_.size());
    const double needed_refill = (end_level - level_) * signer_count;
    if (refill < needed_refill) {
      level_ += refill / signer_count;
      return;
    }
    refill -= needed_refill;
    level_ = end_level;
    end_levels_.erase(signer);
    signers_by_end_level_.erase(signers_by_end_level_.begin());
  }
  level_ = 0;
  total_usage_ = 0;
}

}  // namespace furrow::mempool
