#include "mempool/batch_sealer.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// A batch of this size is worth a message of its own, and sending it now spreads the load on network, disk and
// checkers.
constexpr std::size_t kLargeBatchBytes = 32 * kKibibyte;
constexpr Duration kMinLargeBatchAge = 20ms;
// Most of an interval's requests leave in an earlier batch. If the last batch then misses its proposal, only requests
// that have barely waited lose an interval, and the latency tail grows by this gap instead of a whole interval.
constexpr Duration kEarlySealGap = 40ms;
// Times n, the time between one author's batches with responsive rounds: each validator receives under 3,000 a second.
constexpr Duration kSealSpacingPerValidator = 350us;
constexpr Duration kMinSealSpacing = 4ms;
// Keeps an author's uncommitted batches far below BatchPool::kMaxCandidatesPerAuthor on a wide-area network.
constexpr int kMaxSealsPerRoundTrip = 5;
// Lets requests that were sent together share a batch.
constexpr Duration kMinSealAge = 1ms;

}  // namespace

Duration BatchSealer::get_margin() const {
  return std::min<Duration>(std::chrono::milliseconds{options_.seal_margin_ms},
                            context_.chain.get_block_interval() / 2);
}

bool BatchSealer::has_backlog(const DigestSet& listed_digests, NextDeadline& deadline) const {
  // Between responsive rounds on a wide-area network, more batches than that are merely on their way.
  const Duration listing_delay =
      rounds_.is_responsive() ? rounds_.get_round_time() + 2 * links_.get_quorum_round_trip() : Duration{};
  std::size_t overdue_count = 0;
  for (const auto& [batch, seal_time] : pool_.get_candidates(context_.self)) {
    if (seal_time + listing_delay > deadline.get_now()) break;
    if (!listed_digests.contains(batch.get_digest()) && !deadline.poll_timer(seal_time + kBacklogPeriod))
      ++overdue_count;
  }
  return overdue_count >= kMaxBacklogBatches;
}

// A leader drops a queue that exceeds kMaxInlineBytes, and that queue still holds the requests of its latest block.
bool BatchSealer::exceeds_inline_limit() const {
  std::size_t unlisted_bytes = 0;
  for (const OpenRequests::Entry& entry : requests_.get_entries())
    unlisted_bytes += entry.is_listed ? 0 : entry.request.bytes.size();
  return unlisted_bytes > kMaxInlineBytes * 3 / 4;
}

Duration BatchSealer::get_seal_age(MonotonicTime accept_time, MonotonicTime now) const {
  if (route_.is_inline()) return route_.get_inline_timeout(now);
  if (options_.fixed_seal_interval_ms != 0) return std::chrono::milliseconds{options_.fixed_seal_interval_ms};
  if (rounds_.is_responsive()) {
    const Duration spacing =
        std::max({kMinSealSpacing, kSealSpacingPerValidator * static_cast<int>(context_.chain.get_validator_count()),
                  rounds_.get_processing_time() / 2, links_.get_quorum_round_trip() / kMaxSealsPerRoundTrip});
    return std::max(kMinSealAge, seal_time_ + spacing - accept_time);
  }
  // The first time after the oldest request that lies one lead before a proposal, assuming the schedule continues.
  const Duration interval = context_.chain.get_min_block_interval();
  const std::optional<ProposalScheduled>& schedule = rounds_.get_schedule();
  const MonotonicTime phase =
      (schedule ? schedule->time : MonotonicTime{}) - links_.get_quorum_round_trip() - get_margin();
  const Duration wait = ((phase - accept_time) % interval + interval) % interval;
  return wait > 2 * kEarlySealGap ? wait - kEarlySealGap : wait;
}

bool BatchSealer::is_due(const DigestSet& listed_digests, NextDeadline& deadline) const {
  const OpenRequests::Entry* const oldest = requests_.find_oldest_unlisted();
  if (oldest == nullptr) return false;
  if (requests_.get_size_bytes() >= kLargeBatchBytes &&
      (route_.is_inline() ? exceeds_inline_limit() : deadline.poll_timer(oldest->accept_time + kMinLargeBatchAge))) {
    return true;
  }
  return deadline.poll_timer(oldest->accept_time + get_seal_age(oldest->accept_time, deadline.get_now())) &&
         !has_backlog(listed_digests, deadline);
}

Batch BatchSealer::seal_batch(MonotonicTime now) {
  seal_time_ = now;
  Writer writer;
  writer.reserve_bytes(requests_.get_size_bytes());
  UnixTimeMs expiry_ms = 0;
  for (const OpenRequests::Entry& entry : requests_.take_entries()) {
    write_value(writer, entry.request.bytes);
    expiry_ms = std::max(expiry_ms, get_expiry_ms(entry.request.id));
  }
  return Batch{BatchContent{context_.self, pool_.get_newest_digest(context_.self), expiry_ms, writer.take_bytes()}};
}

}  // namespace furrow::mempool
