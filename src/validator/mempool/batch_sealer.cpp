#include "mempool/batch_sealer.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// Room for a batch's other fields and for one request's length prefix.
constexpr std::size_t kBatchOverheadBytes = 64;
// A batch of this size is worth a message of its own, and sending it now spreads the load on network, disk and
// checkers.
constexpr std::size_t kLargeBatchBytes = 32 * kKibibyte;
constexpr Duration kMinLargeBatchAge = 20ms;
// Most of an interval's requests leave in an earlier batch. If the last batch then misses its proposal, only requests
// that have barely waited lose an interval, and the latency tail grows by this gap instead of a whole interval.
constexpr Duration kEarlySealGap = 40ms;

}  // namespace

BatchSealer::BatchSealer(const ComponentContext& context, const Options& options, const LinkTable& links,
                         const BatchPool& pool)
    : context_{context}, options_{options}, links_{links}, pool_{pool} {}

Duration BatchSealer::get_margin() const {
  return std::min<Duration>(std::chrono::milliseconds{options_.seal_margin_ms},
                            context_.chain.get_block_interval() / 2);
}

bool BatchSealer::has_room_for(const EncodedRequest& request) const {
  return requests_.size() + request.bytes.size() + kBatchOverheadBytes <= kMaxBatchBytes &&
         action_count_ + count_request_actions(request.bytes) <= kMaxBatchActions;
}

void BatchSealer::add_request(const EncodedRequest& request, MonotonicTime now) {
  if (requests_.size() == 0) first_request_time_ = now;
  write_value(requests_, request.bytes);
  action_count_ += count_request_actions(request.bytes);
  expiry_ms_ = std::max(expiry_ms_, get_expiry_ms(request.id));
}

bool BatchSealer::has_backlog(const DigestSet& listed_digests, NextDeadline& deadline) const {
  std::size_t unlisted_count = 0;
  for (const auto& [batch, seal_time] : pool_.get_candidates(context_.self)) {
    if (!listed_digests.contains(batch.get_digest()) && !deadline.poll_timer(seal_time + kBacklogPeriod))
      ++unlisted_count;
  }
  return unlisted_count >= kMaxBacklogBatches;
}

bool BatchSealer::is_due(const DigestSet& listed_digests, NextDeadline& deadline) const {
  if (requests_.size() == 0) return false;
  if (requests_.size() >= kLargeBatchBytes && deadline.poll_timer(first_request_time_ + kMinLargeBatchAge)) return true;
  if (has_backlog(listed_digests, deadline)) return false;
  if (options_.fixed_seal_interval_ms != 0) {
    return deadline.poll_timer(first_request_time_ + std::chrono::milliseconds{options_.fixed_seal_interval_ms});
  }
  // The first time after the oldest request that lies one lead before a proposal, assuming the schedule continues.
  const Duration interval = context_.chain.get_block_interval();
  const MonotonicTime phase = proposal_time_ - links_.get_quorum_round_trip() - get_margin();
  const Duration wait = ((phase - first_request_time_) % interval + interval) % interval;
  return deadline.poll_timer(first_request_time_ + (wait > 2 * kEarlySealGap ? wait - kEarlySealGap : wait));
}

Batch BatchSealer::seal_batch() {
  const std::deque<BatchPool::Candidate>& own_batches = pool_.get_candidates(context_.self);
  const Hash previous_digest = own_batches.empty() ? Hash{} : own_batches.back().batch.get_digest();
  const ByteView requests = requests_.get_view();
  Batch batch{
      BatchContent{context_.self, previous_digest, std::exchange(expiry_ms_, 0), {requests.begin(), requests.end()}}};
  requests_.clear();
  action_count_ = 0;
  return batch;
}

}  // namespace furrow::mempool
