#pragma once

#include <random>

#include "common/token_bucket.h"
#include "mempool/fair_share.h"
#include "mempool/inline_index.h"
#include "mempool/leader/sender_allowances.h"

namespace furrow::mempool {

// The leader's side of the inline route: queues each validator's requests, and merges them into one batch per block.
class InlineCollector {
 public:
  // What f senders together may send per second. Each has a burst of one term of full blocks.
  static constexpr std::size_t kBytesOfFaultySendersPerS = 16 * kMebibyte;

  InlineCollector(const ComponentContext& context, const BatchPool& pool, InlineIndex& index,
                  SenderAllowances& allowances);

  // A message that is malformed or exceeds a limit drops the sender's queue until its next first message, so that no
  // request overtakes an earlier one.
  void add_requests(PeerIndex sender, const InlineRequests& message, MonotonicTime now);
  // `batch` holds every request that `sender` sent inline before it. Later ones can overtake it on the other lane.
  void drop_sealed_requests(PeerIndex sender, const Batch& batch);
  // `listed_digests` are the batches of the request's ancestors and of its own block. The result is empty if no
  // request is eligible. It reserves the senders' allowances.
  [[nodiscard]] Batch merge_requests(const SelectPayload& request, const DigestSet& listed_digests, BlockSpace limit,
                                     std::mt19937_64& generator, MonotonicTime now);
  // Whether any validator has sent requests for `term`.
  [[nodiscard]] bool has_senders(Term term) const;
  // PayloadSelected::major_senders for a result of merge_requests().
  [[nodiscard]] std::vector<PeerIndex> list_major_senders(Height height, const Batch& batch) const;
  // Charges the senders, if this validator merged `batch` for the block at `height`.
  void charge_senders(Height height, const Batch& batch, const RequestsSkipped::BatchOutcomes& skipped,
                      MonotonicTime now);
  void forget_blocks_up_to(Height height);

 private:
  struct QueuedRequest {
    Bytes bytes;
    std::uint64_t fingerprint = 0;
    Height sender_committed_height;
  };

  // At most kMaxInlineBytes. A request stays until a selection finds it in an ancestor.
  struct Queue {
    Term term;
    Hash previous_digest;
    std::vector<QueuedRequest> requests;
    std::size_t size_bytes = 0;
  };

  struct Sender {
    TokenBucket received_bytes;
    std::optional<Queue> queue;
  };

  [[nodiscard]] bool append_requests(Queue& queue, const InlineRequests& message) const;

  const ComponentContext& context_;
  const BatchPool& pool_;
  InlineIndex& index_;
  SenderAllowances& allowances_;
  std::vector<Sender> senders_;
  // The sender of each request of the uncommitted batches that this validator merged.
  std::map<std::pair<Height, Hash>, std::vector<PeerIndex>> merged_senders_;
  Metric& dropped_queue_count_;
};

}  // namespace furrow::mempool
