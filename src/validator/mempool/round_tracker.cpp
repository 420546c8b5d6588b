#include "mempool/round_tracker.h"

#include "common/assert.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxResponsiveInterval = 50ms;
constexpr int kRoundTimeSmoothingDivisor = 16;
// For the thread hops between two mempools.
constexpr Duration kSendMargin = 2ms;
// Times n, the least time between one validator's messages: the leader gets at most 10,000 a second.
constexpr Duration kSendSpacingPerValidator = 100us;
constexpr int kMaxSendsPerSlowRound = 2;
// The longer a proposal is overdue, the less likely it is to come.
constexpr int kStallBackoffDivisor = 4;

}  // namespace

void RoundTracker::apply_schedule(ProposalScheduled schedule, MonotonicTime now) {
  if (schedule_ && schedule.height != schedule_->height) {
    const std::vector<Block>& blocks = schedule_->uncommitted_blocks;
    if (schedule.height == schedule_->height + 1 && !blocks.empty() && !blocks.back()->batches.empty()) {
      // One stall must not move the estimate far.
      const Duration sample = std::min(now - height_start_time_, 2 * round_time_ + links_.get_quorum_round_trip());
      round_time_ += (sample - round_time_) / kRoundTimeSmoothingDivisor;
      round_time_ = std::max(round_time_, chain_.get_min_block_interval());
    }
    height_start_time_ = now;
  }
  schedule_ = std::move(schedule);
}

bool has_responsive_rounds(const Chain& chain) { return chain.get_min_block_interval() <= kMaxResponsiveInterval; }

MonotonicTime RoundTracker::get_next_send_time(MonotonicTime previous_send_time) const {
  FURROW_ASSERT(schedule_, "no proposal is scheduled");
  const MonotonicTime last_useful_time = schedule_->time - links_.get_round_trip(schedule_->leader) / 2 - kSendMargin;
  if (previous_send_time < height_start_time_) return last_useful_time;
  const Duration stall_time = previous_send_time - height_start_time_ - chain_.get_block_interval();
  const Duration spacing = std::max({kSendSpacingPerValidator * static_cast<int>(chain_.get_validator_count()),
                                     get_processing_time() / kMaxSendsPerSlowRound, stall_time / kStallBackoffDivisor});
  return std::max(last_useful_time, previous_send_time + spacing);
}

}  // namespace furrow::mempool
