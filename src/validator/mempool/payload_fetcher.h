#pragma once

#include "common/deadline.h"
#include "mempool/batch_pool.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// Collects the batches of the blocks that consensus follows, asking peers for those that do not arrive by themselves.
class PayloadFetcher {
 public:
  static constexpr std::size_t kMaxDigestsPerRequest = 16;

  PayloadFetcher(const ComponentContext& context, const LinkTable& links, BatchPool& pool);

  void fetch_payload(const FetchPayload& request, MonotonicTime now);
  // Call when BatchPool::add_pinned has accepted a batch.
  void notify_batch_added() { has_new_batch_ = true; }
  void forget_blocks_up_to(Height height);
  void advance(NextDeadline& deadline);

 private:
  struct PendingBlock {
    Block block;
    std::size_t attempt_count = 0;
    MonotonicTime next_attempt_time;
  };

  // Returns whether the block needs no more fetching.
  [[nodiscard]] bool deliver_if_complete(const Block& block);
  void request_missing_batches(const PendingBlock& pending);
  [[nodiscard]] Duration get_attempt_delay(std::size_t attempt_count) const;

  const ComponentContext& context_;
  const LinkTable& links_;
  BatchPool& pool_;
  std::mt19937_64 generator_;
  std::map<Hash, PendingBlock> pending_blocks_;
  bool has_new_batch_ = false;
  Metric& requested_batch_count_;
};

}  // namespace furrow::mempool
