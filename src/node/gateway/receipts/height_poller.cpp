#include "gateway/receipts/height_poller.h"

namespace furrow::gateway {

std::uint64_t HeightPoller::request_poll() {
  is_poll_requested_ = true;
  return next_poll_id_;
}

void HeightPoller::handle_response(PeerIndex peer, const HeightResponse& response) {
  if (const auto poll = polls_.find(response.poll_id); poll != polls_.end())
    record_height(poll->second, peer, response.committed_height);
}

void HeightPoller::handle_link_change(LinkChanged change) {
  for (auto& [poll_id, poll] : polls_) record_height(poll, change.peer, std::nullopt);
}

void HeightPoller::record_height(Poll& poll, PeerIndex peer, std::optional<Height> height) {
  const auto entry = poll.peer_heights.find(peer);
  if (entry == poll.peer_heights.end() || entry->second != kUnreportedHeight) return;
  if (height) {
    entry->second = *height;
  } else {
    poll.peer_heights.erase(entry);
  }
}

void HeightPoller::start_poll(MonotonicTime now) {
  Poll poll{now + kPollTimeout};
  for (const PeerIndex peer : environment_.linked_validators) {
    poll.peer_heights.emplace(peer, kUnreportedHeight);
    environment_.context.outbox.send_to_peer(peer, HeightRequest{next_poll_id_});
  }
  polls_.emplace(next_poll_id_++, std::move(poll));
  is_poll_requested_ = false;
}

bool HeightPoller::has_reached_heights(const Poll& poll) const {
  const Height committed_height = environment_.get_committed_height();
  const auto reached_count = static_cast<std::size_t>(
      std::ranges::count_if(poll.peer_heights, [&](const auto& entry) { return entry.second <= committed_height; }));
  const std::size_t max_faulty_count = environment_.context.chain.get_max_faulty_count();
  // A quorum can commit without a validator and fewer than f of its peers.
  const std::size_t min_required_count = environment_.is_follower() ? 1 : max_faulty_count;
  return reached_count >= std::clamp(poll.peer_heights.size(), min_required_count, max_faulty_count + 1);
}

std::vector<HeightPoller::PollResult> HeightPoller::advance(NextDeadline& deadline) {
  if (is_poll_requested_ && deadline.consume_period(next_poll_time_, kMinPollInterval)) start_poll(deadline.get_now());
  std::vector<PollResult> results;
  for (const auto& [poll_id, poll] : polls_) {
    const bool is_state_current = has_reached_heights(poll);
    if (is_state_current || poll.peer_heights.empty() || deadline.poll_timer(poll.end_time))
      results.push_back({poll_id, is_state_current});
  }
  for (const PollResult& result : results) polls_.erase(result.poll_id);
  return results;
}

}  // namespace furrow::gateway
