#include "sync/request_pool.h"

#include "common/log.h"

namespace furrow::sync {

RequestPool::RequestPool(const ComponentContext& context, SyncRequestId first_request_id)
    : outbox_{context.outbox},
      invalid_responses_{
          context.metrics.get_counter("sync_invalid_responses_total", "Sync responses that failed verification.")},
      overdue_requests_{context.metrics.get_counter("sync_overdue_requests_total",
                                                    "Sync requests that a peer did not answer in time.")},
      generator_{context.random_seed + first_request_id},
      next_request_id_{first_request_id},
      peers_(context.chain.get_validator_count()) {}

void RequestPool::expire_requests(NextDeadline& deadline) {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    SentRequest& request = entry->second;
    if (!request.is_overdue && deadline.poll_timer(request.send_time + overdue_timeout_)) {
      request.is_overdue = true;
      --awaited_count_;
      ++peers_[request.peer].overdue_count;
      overdue_requests_.add();
    }
    const bool has_expired = request.is_overdue && deadline.poll_timer(request.send_time + kResponseTimeout);
    if (request.is_overdue) peers_[request.peer].slow_until = deadline.get_now() + kSlowPeerPenalty;
    entry = has_expired ? erase_request(entry) : std::next(entry);
  }
}

bool RequestPool::is_awaited(std::optional<SyncRequestId> request_id) const {
  const auto found = request_id ? requests_.find(*request_id) : requests_.end();
  return found != requests_.end() && !found->second.is_overdue;
}

bool RequestPool::ensure_request(std::optional<SyncRequestId>& request_id, const SyncRequestBody& body,
                                 std::span<const PeerIndex> candidates, NextDeadline& deadline) {
  if (is_awaited(request_id)) return true;
  if (awaited_count_ >= kMaxAwaitedRequests) return false;
  const auto peer = select_peer(candidates, deadline);
  if (!peer) return false;
  request_id = next_request_id_++;
  requests_.emplace(*request_id, SentRequest{*peer, body, deadline.get_now()});
  ++awaited_count_;
  ++peers_[*peer].request_count;
  deadline.schedule_wakeup(deadline.get_now() + overdue_timeout_);
  outbox_.send_to_peer(*peer, SyncPeerMessage{SyncRequest{*request_id, body}});
  return true;
}

std::optional<PeerIndex> RequestPool::select_peer(std::span<const PeerIndex> candidates, NextDeadline& deadline) {
  std::vector<PeerIndex> fast_peers;
  std::vector<PeerIndex> slow_peers;
  bool is_fast_peer_busy = false;
  for (const PeerIndex candidate : candidates) {
    const Peer& peer = peers_[candidate];
    if (peer.overdue_count > 0 || !deadline.poll_timer(std::max(peer.retry_time, peer.banned_until))) continue;
    const bool is_slow = deadline.get_now() < peer.slow_until;
    if (peer.request_count < kMaxRequestsPerPeer) {
      (is_slow ? slow_peers : fast_peers).push_back(candidate);
    } else if (!is_slow) {
      is_fast_peer_busy = true;
    }
  }
  const std::vector<PeerIndex>& peers = fast_peers.empty() && !is_fast_peer_busy ? slow_peers : fast_peers;
  if (peers.empty()) return std::nullopt;
  return peers[generator_() % peers.size()];
}

std::optional<SyncRequestBody> RequestPool::take_request(PeerIndex peer, SyncRequestId request_id, MonotonicTime now) {
  const auto found = requests_.find(request_id);
  if (found == requests_.end() || found->second.peer != peer) return std::nullopt;
  last_response_time_ = now - found->second.send_time;
  SyncRequestBody body = std::move(found->second.body);
  erase_request(found);
  return body;
}

void RequestPool::rate_response(PeerIndex peer, ResponseQuality quality, MonotonicTime now) {
  Peer& state = peers_[peer];
  if (quality == ResponseQuality::useful) {
    state.unavailable_backoff = kMinUnavailableBackoff;
    record_response_time(last_response_time_);
  } else if (quality == ResponseQuality::unavailable) {
    state.retry_time = now + state.unavailable_backoff;
    state.unavailable_backoff = std::min(2 * state.unavailable_backoff, kMaxUnavailableBackoff);
  } else {
    if (!is_banned(peer, now)) log_message(LogLevel::warning, "sync: validator {} sent invalid data", peer);
    state.banned_until = now + kInvalidResponsePenalty;
    invalid_responses_.add();
  }
}

void RequestPool::cancel_requests(PeerIndex peer) {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    entry = entry->second.peer == peer ? erase_request(entry) : std::next(entry);
  }
}

RequestPool::Requests::iterator RequestPool::erase_request(Requests::iterator request) {
  Peer& peer = peers_[request->second.peer];
  --peer.request_count;
  --(request->second.is_overdue ? peer.overdue_count : awaited_count_);
  return requests_.erase(request);
}

// The median, so that a minority of peers that trickle cannot raise the timeout.
void RequestPool::record_response_time(Duration response_time) {
  constexpr int kOverdueFactor = 3;
  response_times_.push_back(response_time);
  std::vector<Duration> sorted{response_times_.begin(), response_times_.end()};
  std::ranges::sort(sorted);
  overdue_timeout_ =
      std::clamp(kOverdueFactor * sorted[(sorted.size() - 1) / 2], kMinOverdueTimeout, kMaxOverdueTimeout);
}

}  // namespace furrow::sync
