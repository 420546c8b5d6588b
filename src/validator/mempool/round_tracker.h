#pragma once

#include "common/deadline.h"
#include "messages/link_table.h"
#include "messages/mempool.h"

namespace furrow::mempool {

// Whether blocks follow the rounds, as opposed to a timer that is longer than a round.
[[nodiscard]] bool has_responsive_rounds(const Chain& chain);

// Follows who proposes next and when, and paces this validator's messages to that leader.
class RoundTracker {
 public:
  RoundTracker(const Chain& chain, const LinkTable& links) : chain_{chain}, links_{links} {}

  void apply_schedule(ProposalScheduled schedule, MonotonicTime now);

  // Absent until consensus has started.
  [[nodiscard]] const std::optional<ProposalScheduled>& get_schedule() const { return schedule_; }
  [[nodiscard]] bool is_responsive() const { return has_responsive_rounds(chain_); }
  // The smoothed time between proposals while there is work.
  [[nodiscard]] Duration get_round_time() const { return round_time_; }
  // The part of a round that is not propagation. It grows when processors are short.
  [[nodiscard]] Duration get_processing_time() const { return round_time_ - links_.get_quorum_round_trip(); }
  // The leader hears from all n validators, so each sends one message just in time for a proposal, and more only while
  // the proposal is late. Requires a schedule.
  [[nodiscard]] MonotonicTime get_next_send_time(MonotonicTime previous_send_time) const;

 private:
  const Chain& chain_;
  const LinkTable& links_;
  std::optional<ProposalScheduled> schedule_;
  MonotonicTime height_start_time_;
  Duration round_time_ = chain_.get_min_block_interval();
};

}  // namespace furrow::mempool
