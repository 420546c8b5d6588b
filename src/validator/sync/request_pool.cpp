#include "sync/request_pool.h"

#include <set>

#include "common/assert.h"
#include "common/log.h"

namespace furrow::sync {
namespace {

// Whether the response is large enough for its delay to show the capacity of the link.
bool is_bulk_request(const SyncRequestBody& body) {
  return !std::holds_alternative<HeadersRequest>(body) && !std::holds_alternative<SummariesRequest>(body);
}

}  // namespace

RequestPool::RequestPool(const ComponentContext& context, SyncRequestId first_request_id)
    : outbox_{context.outbox},
      invalid_responses_{
          context.metrics.get_counter("sync_invalid_responses_total", "Sync responses that failed verification.")},
      oversized_responses_{context.metrics.get_counter("sync_oversized_responses_total",
                                                       "Sync responses that were far larger than expected.")},
      overdue_requests_{context.metrics.get_counter("sync_overdue_requests_total",
                                                    "Sync requests that a peer did not answer in time.")},
      generator_{context.random_seed + first_request_id},
      next_request_id_{first_request_id},
      peers_(context.chain.get_validator_count()),
      congestion_peer_count_{std::min(kCongestionPeerCount, context.chain.get_max_faulty_count() + 1)} {}

bool RequestPool::is_link_congested() const {
  std::set<PeerIndex> late_peers;
  for (const auto& [request_id, request] : requests_) {
    if (is_bulk_request(request.body) && request.send_time > answered_send_time_) late_peers.insert(request.peer);
  }
  return late_peers.size() >= congestion_peer_count_;
}

bool RequestPool::is_delayed_by_congestion(SyncRequestId request_id, NextDeadline& deadline) const {
  const auto found = requests_.find(request_id);
  if (found == requests_.end()) return false;
  const SentRequest& request = found->second;
  return is_bulk_request(request.body) && request.send_time > answered_send_time_ && is_link_congested() &&
         !deadline.poll_timer(request.send_time + ResponseTimer::kMaxTimeout);
}

void RequestPool::expire_requests(NextDeadline& deadline) {
  const bool is_congested = is_link_congested();
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    SentRequest& request = entry->second;
    const Duration timeout = is_congested && is_bulk_request(request.body) ? ResponseTimer::kMaxTimeout
                                                                           : get_timer(request.body).get_timeout();
    if (!request.is_overdue && deadline.poll_timer(request.send_time + timeout)) {
      if (!request.is_superseded) get_timer(request.body).record_overdue_request();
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
  if (is_awaited(request_id) || (request_id && is_delayed_by_congestion(*request_id, deadline))) return true;
  if (awaited_count_ >= max_awaited_count_ && is_bulk_request(body)) return false;
  const auto peer = select_peer(candidates, deadline);
  if (!peer) return false;
  request_id = next_request_id_++;
  requests_.emplace(*request_id, SentRequest{*peer, body, deadline.get_now()});
  ++awaited_count_;
  ++peers_[*peer].request_count;
  deadline.schedule_wakeup(deadline.get_now() + get_timer(body).get_timeout());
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

std::uint32_t RequestPool::scale_response_bytes(std::uint32_t max_bytes) const {
  // Below this size, a response's delay is its round trip on any link.
  constexpr std::uint32_t kMinScaledBytes = 64 * kKibibyte;
  return std::max(static_cast<std::uint32_t>(max_bytes * max_awaited_count_ / kMaxAwaitedRequests),
                  std::min(max_bytes, kMinScaledBytes));
}

bool RequestPool::poll_stall_timer(MonotonicTime progress_time, Duration timeout, NextDeadline& deadline) const {
  const bool may_be_in_transit = std::ranges::any_of(requests_, [&](const auto& entry) {
    const SentRequest& request = entry.second;
    if (request.is_superseded) return false;
    if (last_unavailable_time_ < progress_time) return true;
    return is_bulk_request(request.body) && !request.is_overdue && request.send_time < progress_time + timeout;
  });
  const MonotonicTime max_time = progress_time + ResponseTimer::kMaxTimeout;
  if (may_be_in_transit) return deadline.poll_timer(max_time);
  // An overdue response keeps its peer from being asked for more, so its arrival can leave no request in transit.
  const bool is_answering = last_unavailable_time_ < progress_time && last_useful_time_ > progress_time;
  return deadline.poll_timer(is_answering ? std::min(max_time, last_useful_time_ + timeout) : progress_time + timeout);
}

bool RequestPool::finish_request(PeerIndex peer, SyncRequestId request_id, MonotonicTime now,
                                 const std::function<ResponseQuality(const SyncRequestBody&)>& rate_response) {
  const auto found = requests_.find(request_id);
  if (found == requests_.end() || found->second.peer != peer) return false;
  const SentRequest request = found->second;
  erase_request(found);
  Peer& state = peers_[peer];
  switch (rate_response(request.body)) {
    case ResponseQuality::useful:
      last_useful_time_ = now;
      state.unavailable_backoff = kMinUnavailableBackoff;
      if (!request.is_superseded) record_response_time(request, now);
      break;
    case ResponseQuality::continuation:
      break;
    case ResponseQuality::oversized:
      state.slow_until = now + kSlowPeerPenalty;
      oversized_responses_.add();
      break;
    case ResponseQuality::unavailable:
      last_unavailable_time_ = now;
      state.retry_time = now + state.unavailable_backoff;
      state.unavailable_backoff = std::min(2 * state.unavailable_backoff, kMaxUnavailableBackoff);
      if (!is_bulk_request(request.body)) get_timer(request.body).record_response(now - request.send_time);
      break;
    case ResponseQuality::invalid:
      ban_peer(peer, now);
  }
  return true;
}

void RequestPool::ban_peer(PeerIndex peer, MonotonicTime now) {
  if (!is_banned(peer, now)) log_message(LogLevel::warning, "sync: validator {} sent invalid data", peer);
  peers_[peer].banned_until = now + kInvalidResponsePenalty;
  invalid_responses_.add();
}

void RequestPool::cancel_requests(PeerIndex peer) {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    entry = entry->second.peer == peer ? erase_request(entry) : std::next(entry);
  }
}

RequestPool::Requests::iterator RequestPool::erase_request(Requests::iterator request) {
  Peer& peer = peers_[request->second.peer];
  std::size_t& state_count = request->second.is_overdue ? peer.overdue_count : awaited_count_;
  FURROW_ASSERT(peer.request_count > 0 && state_count > 0, "request {} to peer {} is not counted", request->first,
                request->second.peer);
  --peer.request_count;
  --state_count;
  return requests_.erase(request);
}

void RequestPool::record_response_time(const SentRequest& request, MonotonicTime now) {
  for (auto& [request_id, other] : requests_) other.is_superseded = other.is_superseded || other.body == request.body;
  ResponseTimer& timer = get_timer(request.body);
  timer.record_response(now - request.send_time);
  if (!is_bulk_request(request.body)) return;
  answered_send_time_ = std::max(answered_send_time_, request.send_time);
  if (timer.get_median() < kTargetResponseTime && max_awaited_count_ < kMaxAwaitedRequests) ++max_awaited_count_;
  if (timer.get_median() > 2 * kTargetResponseTime && max_awaited_count_ > kMinAwaitedRequests) --max_awaited_count_;
}

}  // namespace furrow::sync
