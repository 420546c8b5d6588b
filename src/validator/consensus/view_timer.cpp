#include "consensus/view_timer.h"

#include "consensus/safety_rules.h"

namespace furrow::consensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeightSlack = 40ms;
constexpr Duration kReserveSlack = 200ms;
constexpr Duration kMaxLocalWait = 2s;
// A fetch asks several peers for each batch, and shares the link with new batches.
constexpr int kFetchSlowdownFactor = 4;
// Round trips and processing are measured, so growth is only a fallback. A grown reserve delays the recovery after a
// heal.
constexpr int kMaxGrowthStepCount = 8;

}  // namespace

void ViewTimer::start_term(MonotonicTime now) {
  set_executing(execution_start_time_.has_value(), now);
  catch_up_reserve_ =
      std::min(work_.transfer_time + std::min(work_.execution_time, work_.max_execution_time), kMaxLocalWait);
  work_ = {};
  height_ = {now};
  overrun_ = {};
  max_overrun_ = {};
}

void ViewTimer::start_term_after_view_change(MonotonicTime now) {
  if (now >= get_delivery_deadline()) {
    // Up to f expired terms in a row can be faulty leaders, and two a needed voter's restart. More show that the
    // reserve is too small.
    ++expired_term_count_;
    if (expired_term_count_ > chain_.get_max_faulty_count() + SafetyRules::kAbstainedTermCount ||
        growth_step_count_ > 0) {
      growth_step_count_ = std::min(growth_step_count_ + 1, kMaxGrowthStepCount);
    }
  }
  start_term(now);
}

void ViewTimer::start_term_after_certificate(MonotonicTime now) {
  start_next_height(now);
  // The network is fast again, and a large reserve would only help faulty leaders.
  if (max_overrun_ < kReserveSlack + get_certificate_transit_time()) growth_step_count_ = 0;
  start_term(now);
}

void ViewTimer::start_next_height(MonotonicTime now) {
  end_local_wait(now);
  const MonotonicTime due_time = get_delivery_due_time();
  if (height_.is_delivery_partial) height_.delivery_time = now;
  // Only a late delivery spends the reserve, and only an early certificate repays it.
  const MonotonicTime charged_time = std::min(std::max(due_time, height_.delivery_time.value_or(now)), now);
  overrun_ = std::clamp(overrun_ + (charged_time - due_time), Duration{},
                        get_reserve(get_delivery_transit_time()) + catch_up_reserve_);
  max_overrun_ = std::max(max_overrun_, overrun_);
  height_ = {now};
}

void ViewTimer::record_delivery(MonotonicTime now) {
  if (!height_.delivery_time) height_.delivery_time = now;
}

void ViewTimer::set_work_pending(MonotonicTime now) {
  if (!height_.work_start_time) height_.work_start_time = now;
}

void ViewTimer::set_parent_transfer_time(Duration transfer_time) {
  height_.transfer_allowance = kFetchSlowdownFactor * transfer_time;
}

void ViewTimer::record_certified_block(Duration transfer_time, std::size_t action_count) {
  // A longer execution mostly waited, as for validity claims, and the waits of a backlog overlap.
  constexpr Duration kMaxTimePerAction = 20us;
  work_.transfer_time += transfer_time;
  work_.max_execution_time += kMaxTimePerAction * static_cast<Duration::rep>(action_count);
}

void ViewTimer::set_executing(bool is_executing, MonotonicTime now) {
  work_.execution_time += now - execution_start_time_.value_or(now);
  execution_start_time_ = is_executing ? std::optional{now} : std::nullopt;
}

void ViewTimer::begin_local_wait(MonotonicTime now) {
  if (!height_.local_wait_start_time) height_.local_wait_start_time = now;
}

void ViewTimer::end_local_wait(MonotonicTime now) {
  if (!height_.local_wait_start_time) return;
  height_.local_wait = std::min(kMaxLocalWait, height_.local_wait + (now - *height_.local_wait_start_time));
  height_.local_wait_start_time.reset();
}

void ViewTimer::record_pause(MonotonicTime start_time, MonotonicTime now) {
  if (height_.local_wait_start_time) return;
  const Duration duration = now - std::max(start_time, height_.start_time);
  height_.local_wait = std::min(kMaxLocalWait, height_.local_wait + 2 * duration);
}

// One round trip to the leader for the proposal, and one round for a fetch from other voters.
Duration ViewTimer::get_delivery_transit_time() const {
  return rounds_.get_round_bound(height_.leader) + rounds_.get_round_time();
}

// One round trip for the vote, and one for the voter's fetch.
Duration ViewTimer::get_certificate_transit_time() const { return 2 * rounds_.get_round_bound(); }

// It lets a validator fetch a block and its batches that the previous leader withheld.
Duration ViewTimer::get_reserve(Duration transit_time) const {
  return (kReserveSlack + transit_time) * (2 + growth_step_count_) / 2;
}

MonotonicTime ViewTimer::get_due_time(Duration transit_time) const {
  const Duration pacing_delay = height_.work_start_time
                                    ? std::clamp(*height_.work_start_time - height_.start_time,
                                                 chain_.get_min_block_interval(), chain_.get_block_interval())
                                    : chain_.get_block_interval();
  return height_.start_time + std::max(pacing_delay, transit_time) + kHeightSlack + height_.transfer_allowance +
         (height_.local_wait_start_time ? kMaxLocalWait : height_.local_wait);
}

MonotonicTime ViewTimer::get_deadline(Duration transit_time) const {
  return get_due_time(transit_time) + std::max(get_reserve(transit_time) + catch_up_reserve_ - overrun_, Duration{});
}

Duration ViewTimer::get_idle_timeout() const {
  const Duration transit_time = get_certificate_transit_time();
  return std::max(chain_.get_block_interval(), transit_time) + kHeightSlack + get_reserve(transit_time);
}

Duration ViewTimer::get_longest_idle_timeout() const {
  const Duration own_bound = rounds_.get_round_bound();
  const Duration limit = std::chrono::milliseconds{chain_.get_genesis().max_round_trip_ms};
  // Two peers are at most twice as far from each other as from this validator. Allowance and reserve each count that
  // twice.
  return get_idle_timeout() + catch_up_reserve_ + 4 * std::clamp(limit - own_bound, Duration{}, own_bound);
}

}  // namespace furrow::consensus
