#include "gateway/queries/height_poller.h"

#include <ranges>

namespace furrow::gateway {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds{500};
// A block that has just executed commits within this many further blocks.
constexpr std::uint32_t kCommitDelayBlockCount = 4;

std::size_t get_index(HeightPoller::Rule rule) { return static_cast<std::size_t>(rule); }

}  // namespace

HeightPoller::HeightPoller(const ComponentContext& context, const std::set<PeerIndex>& linked_validators)
    : context_{context},
      linked_validators_{linked_validators},
      timeout_{kMinPollTimeout +
               kCommitDelayBlockCount * std::chrono::milliseconds{context.chain.get_genesis().min_block_interval_ms}},
      poll_count_{context.metrics.get_counter("gateway_height_polls_total", "Polls of the peers' heights.")} {}

void HeightPoller::confirm_state(Rule rule, Callback finish) {
  next_callbacks_.at(get_index(rule)).push_back(std::move(finish));
  is_poll_requested_ = true;
}

bool HeightPoller::request_refresh(MonotonicTime now) {
  return now >= last_start_time_ + kRefreshInterval && !std::exchange(is_poll_requested_, true);
}

Duration HeightPoller::get_confirmation_age(Rule rule, Instant now) const {
  const std::optional<Instant>& start_time = confirmed_start_times_.at(get_index(rule));
  if (!start_time) return Duration::max();
  // Only the system clock shows a suspension of the machine. A step of that clock merely causes a poll.
  const std::chrono::milliseconds system_age{static_cast<std::int64_t>(now.unix_ms - start_time->unix_ms)};
  return std::max<Duration>(now.monotonic - start_time->monotonic, system_age);
}

bool HeightPoller::is_confirmation_overdue(MonotonicTime now) const {
  return unconfirmed_start_time_ && now >= *unconfirmed_start_time_ + timeout_;
}

void HeightPoller::handle_response(PeerIndex peer, const HeightResponse& response) {
  const auto poll = std::ranges::find(polls_, response.poll_id, &Poll::id);
  if (poll != polls_.end()) record_response(*poll, peer, response);
}

void HeightPoller::handle_link_change(LinkChanged change) {
  for (Poll& poll : polls_) record_response(poll, change.peer, {});
}

void HeightPoller::record_response(Poll& poll, PeerIndex peer, const HeightResponse& response) {
  const auto entry = poll.responses.find(peer);
  if (entry == poll.responses.end() || entry->second) return;
  entry->second = response;
  needs_evaluation_ = true;
}

void HeightPoller::start_poll(const HeightResponse& own_heights, Instant now) {
  Poll& poll = polls_.emplace_back(Poll{next_poll_id_++, now, {}, std::exchange(next_callbacks_, {})});
  const std::vector<PeerIndex> peers{linked_validators_.begin(), linked_validators_.end()};
  for (const PeerIndex peer : peers) poll.responses.try_emplace(peer);
  if (context_.chain.is_validator(context_.self)) poll.responses.emplace(context_.self, own_heights);
  if (!peers.empty()) context_.outbox.send_to_peers(peers, HeightRequest{poll.id});
  poll_count_.add();
  is_poll_requested_ = false;
  needs_evaluation_ = true;
  last_start_time_ = now.monotonic;
  if (!unconfirmed_start_time_ && context_.chain.is_validator(context_.self)) unconfirmed_start_time_ = now.monotonic;
}

std::optional<bool> HeightPoller::evaluate_poll(const Poll& poll, Rule rule) const {
  const auto member = rule != Rule::stalled ? &HeightResponse::executed_height : &HeightResponse::committed_height;
  std::size_t participant_count = 0;
  std::size_t reached_count = 0;
  for (const auto& [peer, response] : poll.responses) {
    const std::optional<Height> height = response ? (*response).*member : Height{UINT64_MAX};
    if (height) ++participant_count;
    if (height && *height <= state_height_) ++reached_count;
  }
  const Chain& chain = context_.chain;
  std::size_t required_count = std::clamp<std::size_t>(participant_count, 1, chain.get_max_faulty_count() + 1);
  if (rule == Rule::honest_upstream) required_count = chain.get_max_faulty_count() + 1;
  if (chain.is_validator(context_.self)) {
    const std::size_t quorum_size = chain.get_quorum_size();
    required_count = rule != Rule::stalled ? quorum_size : chain.get_validator_count() - quorum_size + 1;
  }
  if (reached_count >= required_count) return true;
  return participant_count < required_count ? std::optional{false} : std::nullopt;
}

void HeightPoller::finish_polls(Rule rule, MonotonicTime now) {
  std::optional<Instant>& confirmed_time = confirmed_start_times_.at(get_index(rule));
  // The success of a poll also confirms the state for the earlier ones.
  for (Poll& poll : std::views::reverse(polls_)) {
    const bool was_confirmed = confirmed_time && confirmed_time->monotonic >= poll.start_time.monotonic;
    const std::optional<bool> result = was_confirmed ? true : evaluate_poll(poll, rule);
    if (!result && now < poll.start_time.monotonic + timeout_) continue;
    if (result == true && !was_confirmed) {
      confirmed_time = poll.start_time;
      if (rule == Rule::quorum) unconfirmed_start_time_.reset();
    }
    for (const Callback& finish : std::exchange(poll.callbacks.at(get_index(rule)), {})) finish(result == true);
  }
}

void HeightPoller::advance(Height state_height, const HeightResponse& own_heights, Instant now,
                           NextDeadline& deadline) {
  if ((is_poll_requested_ || unconfirmed_start_time_) &&
      deadline.poll_timer(last_start_time_ + (is_poll_requested_ ? kMinPollInterval : kRetryInterval))) {
    start_poll(own_heights, now);
    deadline.schedule_wakeup(now.monotonic + kRetryInterval);
  }
  const auto is_oldest_expired = [&] {
    return !polls_.empty() && deadline.poll_timer(polls_.front().start_time.monotonic + timeout_);
  };
  const bool has_advanced = std::exchange(state_height_, state_height) != state_height;
  if (!is_oldest_expired() && !std::exchange(needs_evaluation_, false) && !has_advanced) return;
  for (const Rule rule : {Rule::stalled, Rule::honest_upstream, Rule::quorum}) finish_polls(rule, now.monotonic);
  while (is_oldest_expired()) polls_.pop_front();
}

}  // namespace furrow::gateway
