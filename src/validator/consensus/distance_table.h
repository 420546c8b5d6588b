#pragma once

#include "messages/link_table.h"

namespace furrow::consensus {

// The least round trip of each link since it came up. Unlike the latest one, it does not grow with the machines' load.
class DistanceTable {
 public:
  DistanceTable(const Chain& chain, const LinkTable& links)
      : chain_{chain}, links_{links}, round_trips_(chain.get_validator_count()) {}

  void sample_round_trips();

  // 0 if it is unknown.
  [[nodiscard]] Duration get_min_round_trip(PeerIndex peer) const { return round_trips_[peer]; }
  // The connected peers that are nearer than `peer`, or as near.
  [[nodiscard]] std::size_t count_nearer_peers(PeerIndex peer) const;
  // Whether a message delay costs more than receiving every validator's vote. While the honest validators are
  // connected and near, faulty ones cannot make it true. Validators need not agree on it.
  [[nodiscard]] bool is_wide_area() const { return is_wide_area_; }

 private:
  const Chain& chain_;
  const LinkTable& links_;
  std::vector<Duration> round_trips_;
  bool is_wide_area_ = false;
};

}  // namespace furrow::consensus
