#pragma once

#include "protocol/certificate.h"

namespace furrow::consensus {

// Decides who leads. Every answer is a function of the genesis and of a certified VoteData, never of local observation.
class LeaderSchedule {
 public:
  // A demotion lasts this many terms per validator in the network.
  static constexpr std::uint64_t kDemotionRotationCount = 8;

  explicit LeaderSchedule(const Chain& chain) : chain_{chain} {}

  // The validator that may propose at `height` on the certified block `parent`.
  [[nodiscard]] PeerIndex get_leader(Height height, const VoteData& parent) const;

  // VoteData::demotions of a block at `height` on `parent`: the parent's unexpired ones, then the leaders of the terms
  // that timed out in between. Only the newest f are kept.
  [[nodiscard]] std::vector<Demotion> compute_demotions(Height height, const VoteData& parent) const;

 private:
  [[nodiscard]] PeerIndex get_permuted_leader(Term term) const;

  const Chain& chain_;
  mutable std::optional<std::uint64_t> cached_rotation_;
  mutable std::vector<PeerIndex> cached_permutation_;
};

}  // namespace furrow::consensus
