#pragma once

#include <deque>

#include "protocol/consensus_records.h"

namespace furrow::consensus {

// Delays an early proposal until it would just reach the voters together with its parent's QC. No voter can use it
// sooner, and a later block holds more requests.
//
// With votes to all, two heights take one round trip between the most distant voters that need each other's votes. If
// this *cycle time* is C, and the leader's ordinary round takes R, block h + 1 is due C - R after height h has opened.
class EarlyProposalPacer {
 public:
  static constexpr std::size_t kMinSampleCount = 3;
  static constexpr std::size_t kMaxSampleCount = 12;
  static constexpr Duration kMargin = std::chrono::milliseconds{5};

  // Call it at the end of every height. `is_pipelined` means that an early proposal was certified.
  void record_height(Duration duration, bool is_pipelined);
  // `duration` runs from this validator's ordinary proposal to its QC.
  void record_own_round(Duration duration) { own_round_time_ = duration; }
  // The time from the opening of a height until the next height's early proposal.
  [[nodiscard]] Duration get_delay(Duration voter_round_trip) const;

 private:
  std::optional<Duration> previous_duration_;  // Of the previous height, if it was pipelined.
  std::deque<Duration> samples_;
  Duration own_round_time_{};
  Duration cycle_time_{};  // The lower tercile of samples_, which faulty leaders cannot raise.
};

}  // namespace furrow::consensus
