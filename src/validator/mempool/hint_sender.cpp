#include "mempool/hint_sender.h"

#include "mempool/payload_selector.h"

namespace furrow::mempool {

void HintSender::set_schedule(PeerIndex leader, MonotonicTime proposal_time) {
  if (leader == leader_ && proposal_time == proposal_time_) return;
  leader_ = leader;
  proposal_time_ = proposal_time;
  next_hint_time_ = {};
  is_outdated_ = true;
}

void HintSender::advance(Duration margin, const DigestSet& listed_digests, UnixTimeMs unix_ms, NextDeadline& deadline) {
  if (!is_outdated_ || !leader_ || !links_.is_up(*leader_)) return;
  const MonotonicTime last_useful_time = proposal_time_ - links_.get_round_trip(*leader_) / 2;
  // Under load a new leader's schedule can be more than `margin` ahead, and without any hint its block would be empty.
  const Duration first_hint_lead = std::min(3 * margin, context_.chain.get_block_interval() / 2);
  if (!deadline.poll_timer(std::max(next_hint_time_, last_useful_time - first_hint_lead))) return;
  is_outdated_ = false;
  // Hints are most frequent around the proposal. The later it is, the less likely it is to come.
  const MonotonicTime now = deadline.get_now();
  const Duration period = std::max((last_useful_time - now) / 2, (now - last_useful_time) / 4);
  next_hint_time_ = now + std::clamp<Duration>(period, margin / 3, std::chrono::seconds{1});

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
  if (!hint.digest_prefixes.empty()) context_.outbox.send_to_peer(*leader_, std::move(hint));
}

}  // namespace furrow::mempool
