#include "consensus/leader_schedule.h"

#include <numeric>
#include <random>

namespace furrow::consensus {

PeerIndex LeaderSchedule::get_permuted_leader(Term term) const {
  const std::size_t validator_count = chain_.get_validator_count();
  const std::uint64_t rotation = term.value / validator_count;
  if (cached_rotation_ != rotation) {
    cached_rotation_ = rotation;
    cached_permutation_.resize(validator_count);
    std::iota(cached_permutation_.begin(), cached_permutation_.end(), PeerIndex{0});
    // The standard fixes the output of mt19937_64 but not that of std::shuffle, so the shuffle is spelled out.
    std::mt19937_64 generator{hash_values(Domain::leader_schedule, chain_.get_id(), rotation).get_prefix()};
    for (std::size_t count = validator_count; count > 1; --count) {
      std::swap(cached_permutation_[count - 1], cached_permutation_[generator() % count]);
    }
  }
  return cached_permutation_[term.value % validator_count];
}

PeerIndex LeaderSchedule::get_leader(Height height, const VoteData& parent) const {
  const Term term = chain_.get_term(height);
  const Term parent_term = chain_.get_term(parent.height);
  if (term == parent_term && parent.height != Height{}) return parent.proposer;

  // In a run of timeouts, validators may hold different highest QCs and so different demotions. Every second term
  // then ignores demotions, which gives leaders that everyone agrees on.
  const bool ignores_demotions = term > parent_term + 2 && term.value % 2 == 1;
  const auto is_demoted = [&](PeerIndex validator) {
    return std::ranges::any_of(parent.demotions, [&](const Demotion& demotion) {
      return demotion.validator == validator && term < demotion.until_term;
    });
  };
  PeerIndex leader = get_permuted_leader(term);
  for (std::uint64_t attempt = 0; !ignores_demotions && is_demoted(leader); ++attempt) {
    const Hash draw = hash_values(Domain::leader_schedule, chain_.get_id(), term, attempt);
    leader = static_cast<PeerIndex>(draw.get_prefix() % chain_.get_validator_count());
  }
  return leader;
}

std::vector<Demotion> LeaderSchedule::compute_demotions(Height height, const VoteData& parent) const {
  const Term term = chain_.get_term(height);
  std::vector<Demotion> demotions = parent.demotions;
  std::erase_if(demotions, [&](const Demotion& demotion) { return demotion.until_term <= term; });
  // The first terms of a network always time out, because every validator sits them out.
  if (parent.height == Height{}) return demotions;

  const std::size_t max_count = chain_.get_max_faulty_count();
  const Term oldest_considered = term - std::min<std::uint64_t>(term.value, max_count);
  const Term until_term = term + kDemotionRotationCount * chain_.get_validator_count();
  for (Term failed = std::max(chain_.get_term(parent.height + 1), oldest_considered); failed < term;
       failed = failed + 1) {
    const PeerIndex leader = get_leader(chain_.get_first_height(failed), parent);
    std::erase_if(demotions, [&](const Demotion& demotion) { return demotion.validator == leader; });
    if (demotions.size() == max_count) demotions.erase(demotions.begin());
    demotions.push_back({leader, until_term});
  }
  return demotions;
}

}  // namespace furrow::consensus
