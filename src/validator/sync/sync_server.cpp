#include "sync/sync_server.h"

#include "sync/download_context.h"

namespace furrow::sync {
namespace {

constexpr Duration kServingBurst = std::chrono::milliseconds{100};

}  // namespace

SyncServer::SyncServer(const ComponentContext& context, const Options& options)
    : outbox_{context.outbox},
      response_bytes_{get_response_bytes(options)},
      served_bytes_{
          context.metrics.get_counter("sync_served_bytes_total", "Bytes read to answer peers' sync requests.")},
      refused_requests_{context.metrics.get_counter("sync_refused_requests_total",
                                                    "Sync requests that were too large or found their queue full.")},
      pacer_{options.serve_bytes_per_s, kServingBurst},
      snapshots_{context} {}

void SyncServer::open_storage(std::shared_ptr<const QuorumCertificate> certificate) {
  is_storage_open_ = true;
  certificate_ = std::move(certificate);
}

void SyncServer::handle_commit(const CommitStored& commit, MonotonicTime now) {
  executed_height_ = commit.state->get_header().height;
  snapshots_.handle_commit(commit, now);
  if (executed_height_ <= (certificate_ ? certificate_->get_committed_height() : Height{})) return;
  certificate_ = commit.certificate;
  for (auto& [peer, listener] : commit_listeners_) listener.needs_announcement = true;
}

void SyncServer::handle_message(PeerIndex peer, CommitQuery query, MonotonicTime /*now*/) {
  commit_listeners_[peer] = {query.is_subscription};
}

void SyncServer::handle_message(PeerIndex peer, SnapshotQuery query, MonotonicTime now) {
  snapshots_.handle_query(peer, query, now);
}

void SyncServer::handle_message(PeerIndex peer, SyncRequest request, MonotonicTime /*now*/) {
  const auto* const batches = std::get_if<BatchesRequest>(&request.body);
  const bool is_too_large = batches != nullptr && batches->spans.size() > kMaxSpansPerRequest;
  if (is_too_large || queues_[peer].size() == kMaxQueuedRequestsPerPeer) {
    refused_requests_.add();
    return outbox_.send_to_peer(peer, SyncPeerMessage{SyncResponse{request.request_id, UnavailableResponse{}}});
  }
  queues_[peer].push_back(std::move(request));
}

void SyncServer::handle_served(HistoryServed served, MonotonicTime now) {
  is_read_pending_ = false;
  send_response(served.peer, std::move(served.response), served.read_bytes, now);
}

void SyncServer::remove_peer(PeerIndex peer) {
  queues_.erase(peer);
  commit_listeners_.erase(peer);
  snapshots_.remove_peer(peer);
}

void SyncServer::advance(NextDeadline& deadline) {
  if (!is_storage_open_) return;
  announce_commit();
  while (!queues_.empty() && !is_read_pending_ && deadline.poll_timer(pacer_.get_ready_time())) {
    serve_next_request(deadline.get_now());
  }
  snapshots_.advance(deadline);
}

void SyncServer::announce_commit() {
  std::vector<PeerIndex> peers;
  for (auto& [peer, listener] : commit_listeners_) {
    if (std::exchange(listener.needs_announcement, false)) peers.push_back(peer);
  }
  std::erase_if(commit_listeners_, [](const auto& entry) { return !entry.second.is_subscribed; });
  if (peers.empty()) return;
  CommitAnnouncement announcement;
  if (certificate_) announcement.certificate = *certificate_;
  outbox_.send_to_peers(peers, SyncPeerMessage{std::move(announcement)});
}

void SyncServer::serve_next_request(MonotonicTime now) {
  auto queue = queues_.upper_bound(last_served_peer_);
  if (queue == queues_.end()) queue = queues_.begin();
  const PeerIndex peer = last_served_peer_ = queue->first;
  SyncRequest request = std::move(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) queues_.erase(queue);

  if (const auto* const piece_request = std::get_if<SnapshotPieceRequest>(&request.body)) {
    SyncResponseBody body = snapshots_.read_piece(*piece_request, now);
    const auto* const piece = std::get_if<SnapshotPieceResponse>(&body);
    const std::size_t cost_bytes = piece == nullptr ? 0 : piece->bytes.size();
    return send_response(peer, {request.request_id, std::move(body)}, cost_bytes, now);
  }
  is_read_pending_ = true;
  outbox_.send<HistoryReaderInput>(ServeHistory{peer, std::move(request), response_bytes_, executed_height_});
}

void SyncServer::send_response(PeerIndex peer, SyncResponse response, std::uint64_t cost_bytes, MonotonicTime now) {
  pacer_.charge_bytes(std::max(cost_bytes, kMinRequestCostBytes), now);
  served_bytes_.add(static_cast<std::int64_t>(cost_bytes));
  outbox_.send_to_peer(peer, SyncPeerMessage{std::move(response)});
}

}  // namespace furrow::sync
