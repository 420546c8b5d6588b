#include "consensus/early_proposal_pacer.h"

namespace furrow::consensus {

void EarlyProposalPacer::record_height(Duration duration, bool is_pipelined) {
  const auto previous_duration =
      std::exchange(previous_duration_, is_pipelined ? std::optional{duration} : std::nullopt);
  if (!is_pipelined || !previous_duration) return;
  samples_.push_back(*previous_duration + duration);
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
  if (samples_.size() < kMinSampleCount) return;
  std::vector<Duration> samples{samples_.begin(), samples_.end()};
  const auto tercile = samples.begin() + std::ssize(samples) / 3;
  std::ranges::nth_element(samples, tercile);
  cycle_time_ = *tercile;
}

// A proposal that is too late lengthens the cycle. The margin then shortens each delay until the votes set the pace
// again, and the upper limit keeps the proposals early, so that outdated samples are replaced.
Duration EarlyProposalPacer::get_delay(Duration voter_round_trip) const {
  const Duration round_time = std::max(voter_round_trip, own_round_time_);
  return std::clamp(cycle_time_ - round_time - kMargin, Duration{}, voter_round_trip * 3 / 5);
}

}  // namespace furrow::consensus
