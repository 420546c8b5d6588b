#include "messages/link_table.h"

namespace furrow {

void LinkTable::apply_change(LinkChanged change) {
  if (!chain_.is_validator(change.peer) || is_up_[change.peer] == change.is_up) return;
  is_up_[change.peer] = change.is_up;
  const auto position = std::ranges::lower_bound(connected_peers_, change.peer);
  if (change.is_up) {
    connected_peers_.insert(position, change.peer);
  } else {
    connected_peers_.erase(position);
  }
}

void LinkTable::apply_measurement(RoundTripsMeasured measurement) {
  round_trips_ = std::move(measurement.round_trips);
  round_trips_.resize(chain_.get_validator_count());
  std::vector<Duration> measured = round_trips_;
  std::erase(measured, Duration::zero());
  if (measured.empty()) return;
  std::ranges::sort(measured);
  max_round_trip_ = measured.back();
  median_round_trip_ = measured[measured.size() / 2];
  quorum_round_trip_ = measured[std::min(chain_.get_quorum_size() - 1, measured.size()) - 1];
}

Duration LinkTable::get_round_trip_bound() const {
  const Duration limit = std::chrono::milliseconds{chain_.get_genesis().max_round_trip_ms};
  return std::max(quorum_round_trip_, std::min(max_round_trip_, limit));
}

std::vector<PeerIndex> LinkTable::sample_peers(std::size_t count, std::mt19937_64& generator) const {
  std::vector<PeerIndex> peers;
  std::sample(connected_peers_.begin(), connected_peers_.end(), std::back_inserter(peers), count, generator);
  return peers;
}

}  // namespace furrow
