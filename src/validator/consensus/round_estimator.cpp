#include "consensus/round_estimator.h"

namespace furrow::consensus {

void RoundEstimator::record_round(Duration duration) {
  samples_.push_back(duration);
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
  if (samples_.size() < kMinSampleCount) return;
  std::vector<Duration> samples{samples_.begin(), samples_.end()};
  const auto tercile = samples.begin() + std::ssize(samples) / 3;
  std::ranges::nth_element(samples, tercile);
  tercile_ = *tercile;
}

Duration RoundEstimator::get_round_time() const {
  return std::clamp(tercile_, links_.get_quorum_round_trip(), links_.get_round_trip_bound() + kMaxProcessingTime);
}

}  // namespace furrow::consensus
