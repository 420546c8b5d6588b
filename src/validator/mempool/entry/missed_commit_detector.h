#pragma once

#include <map>

#include "mempool/batch_pool.h"

namespace furrow::mempool {

// A validator that lags can miss the block that commits one of its batches. Until sync delivers that block, the batch
// would count as a backlog and get new requests refused. So it counts as committed once more than f peers say so.
class MissedCommitDetector {
 public:
  MissedCommitDetector(const ComponentContext& context, BatchPool& pool) : context_{context}, pool_{pool} {}

  void record_report(PeerIndex peer, const CommittedBatches& report, MonotonicTime now) {
    std::erase_if(reported_heights_, [&](const auto& entry) { return !pool_.is_candidate(entry.first); });
    for (const auto& [digest, height] : report.entries) {
      if (!pool_.is_candidate(digest) || (*pool_.find_batch(digest))->author != context_.self) continue;
      HeightsByPeer& heights = reported_heights_[digest];
      heights[peer] = height;
      const std::size_t report_count = std::ranges::count(heights, height, &HeightsByPeer::value_type::second);
      if (report_count > context_.chain.get_max_faulty_count())
        pool_.record_commit({.height = height, .batches = {*pool_.find_reference(digest)}}, now);
    }
  }

 private:
  using HeightsByPeer = std::map<PeerIndex, Height>;

  const ComponentContext& context_;
  BatchPool& pool_;
  std::map<Hash, HeightsByPeer> reported_heights_;  // Only for this validator's candidates.
};

}  // namespace furrow::mempool
