#include "consensus/distance_table.h"

namespace furrow::consensus {
namespace {

constexpr Duration kMinWideAreaRoundTrip = std::chrono::milliseconds{10};
constexpr Duration kRoundTripPerValidator = std::chrono::microseconds{150};

}  // namespace

void DistanceTable::sample_round_trips() {
  const Duration threshold =
      std::max(kMinWideAreaRoundTrip, kRoundTripPerValidator * static_cast<int>(chain_.get_validator_count()));
  std::size_t near_count = 1;
  for (PeerIndex peer = 0; chain_.is_validator(peer); ++peer) {
    Duration& round_trip = round_trips_[peer];
    const Duration sample = links_.is_up(peer) ? links_.get_round_trip(peer) : Duration{};
    round_trip = round_trip == Duration{} ? sample : std::min(round_trip, sample);
    if (links_.is_up(peer) && round_trip < threshold) ++near_count;
  }
  is_wide_area_ = links_.has_quorum() && near_count < chain_.get_quorum_size();
}

std::size_t DistanceTable::count_nearer_peers(PeerIndex peer) const {
  return std::ranges::count_if(links_.get_connected_peers(), [&](PeerIndex other) {
    return other != peer && round_trips_[other] <= round_trips_[peer];
  });
}

}  // namespace furrow::consensus
