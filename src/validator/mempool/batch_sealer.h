#pragma once

#include "common/deadline.h"
#include "mempool/batch_pool.h"
#include "messages/component.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// Collects this validator's accepted requests and decides when they become a batch. Messages, not bytes, are the
// network's main cost, so a batch is sealed just in time for each proposal unless it grows large first.
class BatchSealer {
 public:
  // While this many batches of the last kBacklogPeriod are unlisted, only large ones are sealed. A backlog then
  // makes batches larger, instead of making hints and proposals longer.
  static constexpr std::size_t kMaxBacklogBatches = 6;
  static constexpr std::chrono::seconds kBacklogPeriod{3};

  BatchSealer(const ComponentContext& context, const Options& options, const LinkTable& links, const BatchPool& pool);

  void set_proposal_time(MonotonicTime time) { proposal_time_ = time; }
  // How long before a proposal a batch that has spread must be reported to the leader.
  [[nodiscard]] Duration get_margin() const;

  [[nodiscard]] bool has_room_for(const EncodedRequest& request) const;
  void add_request(const EncodedRequest& request, MonotonicTime now);
  [[nodiscard]] std::size_t get_open_bytes() const { return requests_.size(); }

  [[nodiscard]] bool is_due(const DigestSet& listed_digests, NextDeadline& deadline) const;
  [[nodiscard]] Batch seal_batch();

 private:
  [[nodiscard]] bool has_backlog(const DigestSet& listed_digests, NextDeadline& deadline) const;

  const ComponentContext& context_;
  Options options_;
  const LinkTable& links_;
  const BatchPool& pool_;
  MonotonicTime proposal_time_;
  Writer requests_;
  std::size_t action_count_ = 0;
  UnixTimeMs expiry_ms_ = 0;
  MonotonicTime first_request_time_;
};

}  // namespace furrow::mempool
