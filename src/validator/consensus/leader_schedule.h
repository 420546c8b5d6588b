#pragma once

#include <map>

#include "protocol/certificate.h"

namespace furrow::consensus {

// Decides who leads. Every answer is a function of the genesis and of a certified VoteData, never of local observation.
//
// Even terms follow a sequence of permutations of the validators. Each odd term repeats a leader from slightly earlier
// in that sequence who has not been demoted since. Leaders that always fail therefore never come twice in a row.
class LeaderSchedule {
 public:
  // How many entries of the sequence lie between a leader's first term and its repeat. By then a failure is certified.
  static constexpr std::uint64_t kRepeatDistance = 3;

  explicit LeaderSchedule(const Chain& chain) : chain_{chain} {}

  // The validator that may propose at `height` on the certified block `parent`.
  [[nodiscard]] PeerIndex get_leader(Height height, const VoteData& parent) const;

  // VoteData::demotions of a block at `height` on `parent`: the parent's unexpired ones, then the leaders of the terms
  // that timed out in between. Only the f that end last are kept.
  [[nodiscard]] std::vector<Demotion> compute_demotions(Height height, const VoteData& parent) const;
  [[nodiscard]] std::uint64_t get_demotion_term_count() const;

 private:
  [[nodiscard]] PeerIndex get_sequence_entry(std::uint64_t index) const;

  const Chain& chain_;
  // By rotation.
  mutable std::map<std::uint64_t, std::vector<PeerIndex>> cached_permutations_;
};

}  // namespace furrow::consensus
