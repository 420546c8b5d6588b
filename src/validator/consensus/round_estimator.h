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
  void record_round(Duration duration);
  // The lower tercile of the recent rounds, which excludes those of faulty leaders unless they lead two thirds.
  [[nodiscard]] Duration get_round_time() const;
  // How long a round takes if it needs the farthest peer's vote.
  [[nodiscard]] Duration get_round_bound() const { return std::max(get_round_time(), links_.get_round_trip_bound()); }
  // The part of a round that message delays cannot explain, even with relays. It can be negative.
  [[nodiscard]] Duration get_processing_time() const { return get_round_time() - 2 * links_.get_round_trip_bound(); }

 private:
  const LinkTable& links_;
  std::deque<Duration> samples_;
  Duration tercile_{};
};

}  // namespace furrow::consensus
