#pragma once

#include <deque>

#include "messages/link_table.h"

namespace furrow::consensus {

// The validator's one estimate of how long a round takes. Every timer that depends on the chain's speed derives from
// it.
class RoundEstimator {
 public:
  static constexpr std::size_t kMinSampleCount = 12;
  static constexpr std::size_t kMaxSampleCount = 63;
  static constexpr Duration kMaxProcessingTime = std::chrono::milliseconds{500};

  explicit RoundEstimator(const LinkTable& links) : links_{links} {}

  // `duration` runs from a proposal's arrival to that of its QC.
  void record_round(Duration duration, std::size_t action_count = 0);
  // The lower tercile of the recent rounds, which excludes those of faulty leaders unless they lead two thirds.
  [[nodiscard]] Duration get_round_time() const;
  // How long a round takes if it needs the farthest peer's vote.
  [[nodiscard]] Duration get_round_bound() const { return std::max(get_round_time(), links_.get_round_trip_bound()); }
  // How long a round takes if it needs an answer of `peer`. No other peer outside the nearest quorum affects it.
  [[nodiscard]] Duration get_round_bound(PeerIndex peer) const;
  // The part of a round that neither message delays, with relays, nor its block's actions explain. It can be negative.
  [[nodiscard]] Duration get_overhead_time() const;

 private:
  struct Sample {
    Duration duration{};
    std::size_t action_count = 0;
  };

  const LinkTable& links_;
  std::deque<Sample> samples_;
  Sample tercile_;
};

}  // namespace furrow::consensus
