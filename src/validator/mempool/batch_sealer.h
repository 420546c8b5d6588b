#pragma once

#include "common/deadline.h"
#include "mempool/options.h"
#include "messages/component.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// Collects this validator's accepted requests and decides when they become a batch. Messages, not bytes, are the
// network's main cost, so a batch is sealed just in time for each proposal unless it grows large first.
class BatchSealer {
 public:
  BatchSealer(const ComponentContext& context, const Options& options, const LinkTable& links);

  void set_proposal_time(MonotonicTime time) { proposal_time_ = time; }
  // How long before a proposal a batch that has spread must be reported to the leader.
  [[nodiscard]] Duration get_margin() const;

  [[nodiscard]] bool has_room_for(const EncodedRequest& request) const;
  void add_request(const EncodedRequest& request, MonotonicTime now);
  [[nodiscard]] std::size_t get_open_bytes() const { return requests_.size(); }

  [[nodiscard]] bool is_due(NextDeadline& deadline) const;
  [[nodiscard]] Batch seal_batch(const Hash& previous_digest);

 private:
  const ComponentContext& context_;
  Options options_;
  const LinkTable& links_;
  MonotonicTime proposal_time_;
  Writer requests_;
  UnixTimeMs expiry_ms_ = 0;
  MonotonicTime first_request_time_;
};

}  // namespace furrow::mempool
