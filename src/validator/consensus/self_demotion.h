#pragma once

#include <bitset>

#include "consensus/leader_schedule.h"
#include "protocol/block.h"

// A leader whose machine or uplink is slow delays everyone's orders. It notices that, and demotes itself for a while.
namespace furrow::consensus {

// Appends the demotion that `block` requests for its proposer to `data.demotions`, unless the list is full or the
// proposer leads again soon. `data` describes `block`.
void apply_self_demotion(const Chain& chain, const LeaderSchedule& schedule, const BlockContent& block, VoteData& data);

// Judges this validator's rounds by their earliest votes, which faulty validators cannot delay.
class SlowLeaderDetector {
 public:
  explicit SlowLeaderDetector(const Chain& chain) : chain_{chain} {}

  // `action_count` is that of the block's uncommitted ancestors. A healthy validator has sent the proposal by
  // `upload_end_time`.
  void start_round(std::size_t action_count, MonotonicTime upload_end_time);
  // Call it for each peer's vote on the latest proposal. `typical_round` is absent until it has been measured.
  void record_vote(std::optional<Duration> typical_round, MonotonicTime now);
  // BlockContent::self_demotion_term_count for a block in `term`.
  [[nodiscard]] std::uint32_t choose_term_count(Term term);

 private:
  static constexpr std::size_t kRememberedRoundCount = 4;

  const Chain& chain_;
  std::optional<MonotonicTime> upload_end_time_;  // Absent if the round is not judged.
  std::size_t vote_count_ = 0;
  std::bitset<kRememberedRoundCount> slow_rounds_;
  // The latest request.
  Term requested_term_;
  std::uint32_t term_count_ = 0;
};

}  // namespace furrow::consensus
