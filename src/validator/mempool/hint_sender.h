#pragma once

#include "common/deadline.h"
#include "mempool/batch_pool.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// Tells the next leader which batches this validator holds, shortly before its proposal and again as more arrive.
class HintSender {
 public:
  HintSender(const ComponentContext& context, const LinkTable& links, const BatchPool& pool)
      : context_{context}, links_{links}, pool_{pool} {}

  void set_schedule(PeerIndex leader, MonotonicTime proposal_time);
  // The candidates changed, or the leader may have lost the last hint.
  void mark_outdated() { is_outdated_ = true; }
  // `margin` is BatchSealer::get_margin(). `listed_digests` are the batches in uncommitted blocks.
  void advance(Duration margin, const DigestSet& listed_digests, UnixTimeMs unix_ms, NextDeadline& deadline);

 private:
  const ComponentContext& context_;
  const LinkTable& links_;
  const BatchPool& pool_;
  std::optional<PeerIndex> leader_;
  MonotonicTime proposal_time_;
  MonotonicTime next_hint_time_;
  bool is_outdated_ = false;
};

}  // namespace furrow::mempool
