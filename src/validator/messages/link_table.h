#pragma once

#include <random>

#include "messages/notifications.h"

namespace furrow {

// A component's view of its links to the other validators, built from LinkChanged and RoundTripsMeasured.
class LinkTable {
 public:
  explicit LinkTable(const Chain& chain)
      : chain_{chain}, is_up_(chain.get_validator_count()), round_trips_(chain.get_validator_count()) {}

  // Ignores followers.
  void apply_change(LinkChanged change);
  void apply_measurement(RoundTripsMeasured measurement);

  [[nodiscard]] bool is_up(PeerIndex peer) const { return chain_.is_validator(peer) && is_up_[peer]; }
  // In ascending order.
  [[nodiscard]] const std::vector<PeerIndex>& get_connected_peers() const { return connected_peers_; }
  // Whether this validator and its connected peers make a quorum.
  [[nodiscard]] bool has_quorum() const { return connected_peers_.size() + 1 >= chain_.get_quorum_size(); }
  [[nodiscard]] Duration get_round_trip(PeerIndex peer) const { return round_trips_[peer]; }
  // The time within which a quorum answers. Faulty validators cannot raise it above an honest one's round trip, as long
  // as the honest ones are connected.
  [[nodiscard]] Duration get_quorum_round_trip() const { return quorum_round_trip_; }
  [[nodiscard]] Duration get_median_round_trip() const { return median_round_trip_; }
  // The time within which every honest peer is assumed to answer. Nearby faulty validators can withhold their answers,
  // and the farthest peer's is then needed. One faulty peer can raise it to Genesis::max_round_trip_ms.
  [[nodiscard]] Duration get_round_trip_bound() const;

  // Up to `count` connected peers, drawn at random.
  [[nodiscard]] std::vector<PeerIndex> sample_peers(std::size_t count, std::mt19937_64& generator) const;

 private:
  const Chain& chain_;
  std::vector<bool> is_up_;
  std::vector<PeerIndex> connected_peers_;
  std::vector<Duration> round_trips_;
  Duration quorum_round_trip_{};
  Duration median_round_trip_{};
  Duration max_round_trip_{};
};

}  // namespace furrow
