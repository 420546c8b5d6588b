#pragma once

#include "mempool/batch_pool.h"

namespace furrow::mempool {

// Finds requests in the inline batches of recent blocks, by a fingerprint of all their bytes. A request id would not
// do, because a faulty leader could list the request with a wrong signature.
class InlineIndex {
 public:
  using Fingerprints = boost::unordered_flat_set<std::uint64_t>;
  // Committed requests are remembered for a sender that has not seen their block yet.
  static constexpr std::size_t kCommittedCapacity = 16'384;
  static constexpr std::chrono::milliseconds kCommittedRetention{500};

  struct IndexedBatch {
    Hash digest;
    Fingerprints fingerprints;
  };

  InlineIndex(const ComponentContext& context, const BatchPool& pool);

  [[nodiscard]] std::uint64_t compute_fingerprint(ByteView request) const;
  // Null if the block has no inline batch, or neither the pool nor any call's `batches` had it. Valid until
  // commit_block().
  const IndexedBatch* index_block(const Block& block, std::span<const Batch> batches = {});
  [[nodiscard]] std::vector<const IndexedBatch*> index_blocks(const std::vector<Block>& blocks);
  // Call it while the pool still holds the block's batches.
  void commit_block(const Block& block, MonotonicTime now);
  [[nodiscard]] Height get_committed_height() const { return committed_height_; }
  // Whether a recently committed block above `height` lists the request.
  [[nodiscard]] bool is_committed_above(std::uint64_t fingerprint, Height height) const {
    const auto commit = commit_heights_.find(fingerprint);
    return commit != commit_heights_.end() && commit->second > height;
  }

 private:
  struct CommittedRequest {
    std::uint64_t fingerprint = 0;
    Height height;
    MonotonicTime time;
  };

  const BatchPool& pool_;
  Bytes salt_;
  std::map<std::pair<Height, Hash>, IndexedBatch> uncommitted_;
  Height committed_height_;
  boost::unordered_flat_map<std::uint64_t, Height> commit_heights_;  // The latest for each fingerprint.
  std::deque<CommittedRequest> committed_order_;
};

// Returns the first of `batches` that holds the request, or null.
[[nodiscard]] const InlineIndex::IndexedBatch* find_request(std::span<const InlineIndex::IndexedBatch* const> batches,
                                                            std::uint64_t fingerprint);

}  // namespace furrow::mempool
