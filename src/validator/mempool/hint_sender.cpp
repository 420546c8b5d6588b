#include "mempool/hint_sender.h"

#include "mempool/payload_selector.h"

namespace furrow::mempool {

MonotonicTime HintSender::get_next_send_time(const ProposalScheduled& schedule, Duration margin) const {
  if (rounds_.is_responsive()) return rounds_.get_next_send_time(send_time_);
  const MonotonicTime last_useful_time = schedule.time - links_.get_round_trip(schedule.leader) / 2;
  const bool is_first = hinted_proposal_ != std::pair{schedule.leader, schedule.time};
  // Under load a new leader's schedule can be more than `margin` ahead, and without any hint its block would be empty.
  if (is_first) return last_useful_time - std::min(3 * margin, context_.chain.get_block_interval() / 2);
  // Hints are most frequent around the proposal. The later it is, the less likely it is to come.
  const Duration period = std::max((last_useful_time - send_time_) / 2, (send_time_ - last_useful_time) / 4);
  return send_time_ + std::clamp<Duration>(period, margin / 3, std::chrono::seconds{1});
}

void HintSender::advance(Duration margin, const DigestSet& listed_digests, UnixTimeMs unix_ms, NextDeadline& deadline) {
  const std::optional<ProposalScheduled>& schedule = rounds_.get_schedule();
  if (!is_outdated_ || !schedule || !links_.is_up(schedule->leader) || pool_.get_total_candidate_bytes() == 0 ||
      !deadline.poll_timer(get_next_send_time(*schedule, margin))) {
    return;
  }
  is_outdated_ = false;

  AvailabilityHint hint;
  for (PeerIndex author = 0; context_.chain.is_validator(author); ++author) {
    const std::size_t max_length = hint.digest_prefixes.size() + PayloadSelector::kMaxHintedBatchesPerAuthor;
    for (const BatchPool::Candidate& candidate : pool_.get_candidates(author)) {
      const Hash& digest = candidate.batch.get_digest();
      if (!listed_digests.contains(digest) && candidate.batch->expiry_ms >= unix_ms)
        hint.digest_prefixes.push_back(digest.get_prefix());
      if (hint.digest_prefixes.size() == max_length) break;
    }
  }
  if (hint.digest_prefixes.empty()) return;
  send_time_ = deadline.get_now();
  hinted_proposal_ = {schedule->leader, schedule->time};
  context_.outbox.send_to_peer(schedule->leader, std::move(hint));
}

}  // namespace furrow::mempool
