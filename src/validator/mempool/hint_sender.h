#pragma once

#include "common/deadline.h"
#include "mempool/batch_pool.h"
#include "mempool/round_tracker.h"

namespace furrow::mempool {

// Tells the next leader which batches this validator holds, shortly before its proposal and again as more arrive.
class HintSender {
 public:
  HintSender(const ComponentContext& context, const LinkTable& links, const RoundTracker& rounds, const BatchPool& pool)
      : context_{context}, links_{links}, rounds_{rounds}, pool_{pool} {}

  // The candidates or the schedule changed, or the leader may have lost the last hint.
  void mark_outdated() { is_outdated_ = true; }
  // `margin` is BatchSealer::get_margin(). `listed_digests` are the batches in uncommitted blocks.
  void advance(Duration margin, const DigestSet& listed_digests, UnixTimeMs unix_ms, NextDeadline& deadline);

 private:
  [[nodiscard]] MonotonicTime get_next_send_time(const ProposalScheduled& schedule, Duration margin) const;

  const ComponentContext& context_;
  const LinkTable& links_;
  const RoundTracker& rounds_;
  const BatchPool& pool_;
  // When the last hint was sent, and for which proposal.
  MonotonicTime send_time_ = MonotonicTime::min();
  std::optional<std::pair<PeerIndex, MonotonicTime>> hinted_proposal_;
  bool is_outdated_ = false;
};

}  // namespace furrow::mempool
