#include "consensus/self_demotion.h"

namespace furrow::consensus {
namespace {

// A leader could otherwise change an upcoming leader and hide the QC that says so.
constexpr std::uint64_t kFixedLeaderTermCount = 3;
// More than the relays of 100 validators, so that the leader's whole upload counts.
constexpr std::size_t kEarlyVoteCount = 11;
// With more, the votes wait for execution and not for the leader.
constexpr std::size_t kMaxJudgedActionCount = 8'000;
constexpr std::size_t kMinSlowRoundCount = 2;
constexpr Duration kSlowRoundSlack = std::chrono::milliseconds{4};
constexpr std::uint32_t kFirstTermCountPerValidator = 16;
constexpr std::uint32_t kMaxTermCountPerValidator = 128;

}  // namespace

void apply_self_demotion(const Chain& chain, const LeaderSchedule& schedule, const BlockContent& block,
                         VoteData& data) {
  if (block.self_demotion_term_count == 0 || data.demotions.size() == chain.get_max_faulty_count() ||
      std::ranges::count(data.demotions, block.proposer, &Demotion::validator) > 0) {
    return;
  }
  const Term term = chain.get_term(block.height);
  for (std::uint64_t distance = 1; distance <= kFixedLeaderTermCount; ++distance) {
    if (schedule.get_leader(chain.get_first_height(term + distance), data) == block.proposer) return;
  }
  const auto term_count = std::min<std::uint64_t>(block.self_demotion_term_count, schedule.get_demotion_term_count());
  data.demotions.push_back({block.proposer, term + term_count});
}

void SlowLeaderDetector::start_round(std::size_t action_count, MonotonicTime upload_end_time) {
  upload_end_time_ = action_count <= kMaxJudgedActionCount ? std::optional{upload_end_time} : std::nullopt;
  vote_count_ = 0;
}

void SlowLeaderDetector::record_vote(std::optional<Duration> typical_round, MonotonicTime now) {
  ++vote_count_;
  if (vote_count_ != std::min(kEarlyVoteCount, chain_.get_max_faulty_count()) || !typical_round || !upload_end_time_)
    return;
  slow_rounds_ <<= 1;
  slow_rounds_[0] =
      now - *upload_end_time_ > std::max(*typical_round, chain_.get_min_block_interval()) + kSlowRoundSlack;
}

std::uint32_t SlowLeaderDetector::choose_term_count(Term term) {
  if (slow_rounds_.count() < kMinSlowRoundCount) return 0;
  slow_rounds_.reset();
  // A validator that is slow again soon after its last demotion stays out twice as long.
  const auto validator_count = static_cast<std::uint32_t>(chain_.get_validator_count());
  const bool is_recurring = term < requested_term_ + 2 * std::uint64_t{term_count_};
  term_count_ = is_recurring ? std::min(2 * term_count_, kMaxTermCountPerValidator * validator_count)
                             : kFirstTermCountPerValidator * validator_count;
  requested_term_ = term;
  return term_count_;
}

}  // namespace furrow::consensus
