#include "gateway/queries/query_barrier.h"

namespace furrow::gateway {

void QueryBarrier::wait_for_state(const SharePointer& share, StateRequirement requirement, Continuation resume) {
  std::optional<ErrorCode> refusal = environment_.get_state_refusal();
  const bool suspects_clock = requirement.freshness != Freshness::any && may_have_fast_clock();
  if (suspects_clock) refusal.reset();
  if (refusal && (requirement.freshness != Freshness::any || !environment_.is_open())) return resume(refusal);
  Height min_height = refusal ? requirement.min_height : std::max(requirement.min_height, reported_height_);
  const HeightPoller::Rule rule = suspects_clock ? HeightPoller::Rule::honest_upstream : select_rule(requirement);
  if (!needs_poll(requirement.freshness, rule)) return wait_for_height(share, min_height, std::move(resume));
  if (!environment_.can_queue_job(*share)) return resume(ErrorCode::overloaded);

  min_height = std::max(min_height, environment_.lag.get_chain_height());
  const auto reservation = std::make_shared<Reservation>(share, Resource::queued_jobs, 1);
  environment_.confirm_state(rule, [=, this, resume = std::move(resume)](bool is_confirmed) {
    reservation->set_amount(0);
    if (is_confirmed) return wait_for_height(share, min_height, resume);
    if (select_rule(requirement) != rule && rule == HeightPoller::Rule::quorum)
      return wait_for_state(share, requirement, resume);
    resume(environment_.get_poll_refusal());
  });
}

bool QueryBarrier::may_have_fast_clock() const {
  return environment_.is_follower() && environment_.is_open() && !environment_.consensus.is_recovering &&
         !environment_.sync.is_syncing &&
         environment_.linked_validators.size() > environment_.context.chain.get_max_faulty_count() &&
         environment_.estimate_follower_lag(read_clocks()) == FollowerLag::exceeded_unless_clock_is_fast;
}

HeightPoller::Rule QueryBarrier::select_rule(const StateRequirement& requirement) const {
  const bool is_stalled =
      environment_.get_poll_refusal() == ErrorCode::no_quorum || environment_.consensus.health == ChainHealth::stalled;
  return requirement.allow_stalled && is_stalled ? HeightPoller::Rule::stalled : HeightPoller::Rule::quorum;
}

bool QueryBarrier::needs_poll(Freshness freshness, HeightPoller::Rule rule) {
  if (freshness != Freshness::recent) return freshness == Freshness::latest;
  const Instant now = read_clocks();
  const Duration max_lag = environment_.get_max_lag();
  // One silent upstream can fail a follower's polls, so it needs none if its block is recent on any tolerated clock.
  // That does not cover the receipts that it has reported just before a restart.
  const bool has_restarted =
      environment_.initial_stored_height != Height{} && now.monotonic < environment_.start_time + max_lag;
  if (environment_.is_follower() && !has_restarted && environment_.estimate_follower_lag(now) == FollowerLag::tolerated)
    return false;
  environment_.refresh_confirmation(now.monotonic);
  return environment_.height_poller.get_confirmation_age(rule, now) > max_lag;
}

void QueryBarrier::wait_for_height(const SharePointer& share, Height min_height, Continuation resume) {
  if (min_height <= environment_.get_committed_height()) return resume(std::nullopt);
  if (!environment_.can_queue_job(*share)) return resume(ErrorCode::overloaded);
  if (queries_.empty()) environment_.request_advance();
  queries_.push_back(
      {min_height, read_monotonic_time() + kTimeout, {share, Resource::queued_jobs, 1}, std::move(resume)});
}

void QueryBarrier::advance(NextDeadline& deadline) {
  const Height height = environment_.get_committed_height();
  const bool has_advanced = std::exchange(examined_height_, height) != height;
  for (auto query = queries_.begin(); query != queries_.end();) {
    const bool is_reached = query->min_height <= height;
    if (is_reached || deadline.poll_timer(query->deadline)) {
      const Continuation resume = std::move(query->resume);
      query = queries_.erase(query);
      resume(is_reached ? std::nullopt : std::optional{ErrorCode::syncing});
    } else if (has_advanced) {
      ++query;
    } else {
      break;
    }
  }
}

}  // namespace furrow::gateway
