#include "consensus/round_estimator.h"

namespace furrow::consensus {

void RoundEstimator::record_round(Duration duration, std::size_t action_count) {
  samples_.push_back({duration, action_count});
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
  if (samples_.size() < kMinSampleCount) return;
  std::vector<Sample> samples{samples_.begin(), samples_.end()};
  const auto tercile = samples.begin() + std::ssize(samples) / 3;
  std::ranges::nth_element(samples, tercile, {}, &Sample::duration);
  tercile_ = *tercile;
}

Duration RoundEstimator::get_round_time() const {
  return std::clamp(tercile_.duration, links_.get_quorum_round_trip(),
                    links_.get_round_trip_bound() + kMaxProcessingTime);
}

Duration RoundEstimator::get_round_bound(PeerIndex peer) const {
  const Duration round_trip = links_.get_round_trip(peer);
  const bool is_measured = round_trip > Duration{};
  return is_measured ? std::clamp(round_trip, get_round_time(), get_round_bound()) : get_round_bound();
}

Duration RoundEstimator::get_overhead_time() const {
  constexpr Duration kTimePerAction = std::chrono::microseconds{5};
  // The tercile alone would take many slow rounds to notice that the shortage is over.
  const Duration round_time = std::min(get_round_time(), samples_.empty() ? Duration{} : samples_.back().duration);
  return round_time - 2 * links_.get_round_trip_bound() -
         kTimePerAction * static_cast<Duration::rep>(tercile_.action_count);
}

}  // namespace furrow::consensus
