#pragma once

#include "common/token_bucket.h"
#include "messages/component.h"

namespace furrow::mempool {

// Bounds the downloads, disk writes and signature checks that each leader causes with blocks that never commit.
//
// An honest leader loses a block only if its term times out, and each block that it commits refills its budget by that
// block's size. Its recovery blocks pass without a budget, so an honest quorum commits whatever the balances.
class AbandonedBlockBudgets {
 public:
  static constexpr double kBytesPerS = kKibibyte;
  static constexpr std::size_t kBurstBlockCount = 4;  // Of Genesis::max_block_bytes.
  static constexpr std::size_t kMinBurstBytes = 8 * kMebibyte;
  // The cost of a batch's reference, log record and check, beyond its size.
  static constexpr std::size_t kBatchOverheadBytes = 256;
  static_assert(2 * kMaxBatchesPerBlock * kBatchOverheadBytes <= kMinBurstBytes,
                "a full budget covers any valid block");

  explicit AbandonedBlockBudgets(const ComponentContext& context);

  [[nodiscard]] bool covers_block(const BlockContent& block, bool is_recovery_block, MonotonicTime now) const;
  void charge_block(const BlockContent& block, MonotonicTime now);
  void credit_block(const BlockContent& committed_block, MonotonicTime now);
  // `leader` signed two blocks at one height, and so loses blocks without a timeout. From now on only time refills its
  // budget, which applies to its recovery blocks too.
  void record_equivocation(PeerIndex leader) { leaders_.at(leader).has_equivocated = true; }

 private:
  struct Leader {
    TokenBucket budget_bytes;  // Never in debt.
    bool has_equivocated = false;
  };

  double burst_bytes_;
  std::vector<Leader> leaders_;
  Metric& abandoned_bytes_;
};

}  // namespace furrow::mempool
