#pragma once

#include "common/types.h"

namespace furrow::consensus {

// Tracks the block schedule on the local monotonic clock, from the proposals that arrive. It needs no synchronized
// clocks, and lets the next leader keep the phase and the mempool seal batches just in time.
class BlockPacer {
 public:
  explicit BlockPacer(Duration interval) : interval_{interval} {}

  [[nodiscard]] MonotonicTime get_next_proposal_time() const { return next_proposal_time_; }

  // Returns the proposal's lateness. A late block shortens the next interval, so the schedule does not slip; lateness
  // beyond one interval is not made up.
  Duration record_own_proposal(MonotonicTime now) {
    const Duration lateness = std::min(now - next_proposal_time_, interval_);
    next_proposal_time_ = now - lateness + interval_;
    return lateness;
  }

  // `send_time` is the arrival time less half the round trip to the leader.
  void record_peer_proposal(MonotonicTime send_time, Duration lateness) {
    const Duration error = send_time - std::min(lateness, interval_) - next_proposal_time_;
    // Delivery jitter only ever makes a proposal seem late, so a small positive error is mostly noise.
    const bool is_probably_jitter = error > Duration::zero() && error < interval_ / 4;
    next_proposal_time_ += interval_ + (is_probably_jitter ? error / 4 : error);
  }

 private:
  Duration interval_;
  MonotonicTime next_proposal_time_;
};

}  // namespace furrow::consensus
