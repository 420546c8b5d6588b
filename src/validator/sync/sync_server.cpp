#include "sync/sync_server.h"

#include "common/assert.h"
#include "sync/download_context.h"

namespace furrow::sync {
namespace {

constexpr Duration kServingBurst = std::chrono::milliseconds{100};

static_assert(kMaxSyncResponseBytes <= kMaxBulkMessageBytes / 2 && kMaxSnapshotPieceBytes <= kMaxBulkMessageBytes / 2);
static_assert(kMaxHeadersPerResponse * sizeof(ExecutionHeader) <= kMaxBulkMessageBytes * 3 / 4);
static_assert(ServingQueue::kMaxMessagesPerPeer > 3 * RequestPool::kMaxRequestsPerPeer);

}  // namespace

SyncServer::SyncServer(const ComponentContext& context, const Options& options)
    : chain_{context.chain},
      outbox_{context.outbox},
      response_bytes_{get_response_bytes(options)},
      served_bytes_{
          context.metrics.get_counter("sync_served_bytes_total", "Bytes read to answer peers' sync requests.")},
      refused_requests_{
          context.metrics.get_counter("sync_refused_requests_total", "Sync requests that found their queue full.")},
      pacer_{make_pacer(options.serve_bytes_per_s, kServingBurst)},
      snapshots_{context} {}

void SyncServer::open_storage(std::shared_ptr<const QuorumCertificate> certificate) {
  is_storage_open_ = true;
  certificate_ = std::move(certificate);
}

void SyncServer::handle_commit(const CommitStored& commit) {
  executed_height_ = commit.header.height;
  if (executed_height_ <= (certificate_ ? certificate_->get_committed_height() : Height{})) return;
  certificate_ = commit.certificate;
  for (auto& [peer, subscriber] : subscribers_) subscriber.is_announcement_due = true;
}

void SyncServer::handle_message(PeerIndex peer, ServingQueue::Message message) {
  const auto* const request = std::get_if<SyncRequest>(&message);
  const auto request_id = request == nullptr ? std::nullopt : std::optional{request->request_id};
  if (queue_.push_message(peer, std::move(message))) return;
  refused_requests_.add();
  if (request_id) outbox_.send_to_peer(peer, SyncPeerMessage{SyncResponse{*request_id, UnavailableResponse{}}});
}

void SyncServer::handle_renewal(PeerIndex peer, SnapshotRenewal renewal, MonotonicTime now) {
  snapshots_.renew_pin(peer, renewal.height, now);
  leases_.renew_lease(peer, now);
  if (const auto subscriber = subscribers_.find(peer); subscriber != subscribers_.end())
    subscriber->second.throttle_end_time = now + kPinRenewalInterval * 3 / 2;
  record_gap(peer, now);
}

void SyncServer::record_gap(PeerIndex peer, MonotonicTime now) {
  if (chain_.is_validator(peer)) holders_.record_gap(peer, now);
}

void SyncServer::handle_served(HistoryServed served, MonotonicTime now) {
  if (auto* const history = std::get_if<HistoryResponse>(&served.response); history != nullptr && pending_read_) {
    const PeerIndex peer = pending_read_->peer;
    if (!history->ranges.empty()) {
      leases_.set_lease(peer, history->ranges.front().after, now);
      record_gap(peer, now);
    }
    // A validator asks this node's sources itself, and two validators must not wait for each other.
    if (is_backfilling_ && !chain_.is_validator(peer)) history->is_final = false;
    history->pruned_height = pruned_height_;
  }
  finish_read(std::move(served.response), served.read_bytes, now);
}

void SyncServer::handle_chunk(SnapshotChunkRead read, MonotonicTime now) {
  const std::size_t cost_bytes = read.chunk.size();
  finish_read(SnapshotPieceResponse{std::move(read.chunk)}, cost_bytes, now);
}

void SyncServer::remove_peer(PeerIndex peer) {
  queue_.drop_messages(peer);
  subscribers_.erase(peer);
  snapshots_.remove_peer(peer);
}

void SyncServer::advance(NextDeadline& deadline) {
  if (!is_storage_open_) return;
  notify_subscribers(deadline);
  while (!queue_.is_empty() && !pending_read_ && deadline.poll_timer(pacer_.get_ready_time())) {
    auto next = queue_.pop_message();
    std::visit([&](auto& message) { serve_message(next.first, std::move(message), deadline.get_now()); }, next.second);
  }
  snapshots_.advance(deadline);
  update_retained_height(deadline);
}

void SyncServer::notify_subscribers(NextDeadline& deadline) {
  std::vector<PeerIndex> peers;
  for (auto& [peer, subscriber] : subscribers_) {
    if (!subscriber.is_announcement_due ||
        !deadline.poll_timer(std::min(subscriber.throttle_end_time, subscriber.next_throttled_time)))
      continue;
    subscriber.is_announcement_due = false;
    subscriber.next_throttled_time = deadline.get_now() + kThrottledAnnouncementInterval;
    peers.push_back(peer);
  }
  announce_commit(peers);
}

void SyncServer::update_retained_height(NextDeadline& deadline) {
  std::optional<Height> height = snapshots_.poll_retained_height(deadline);
  if (const auto leased_height = leases_.poll_retained_height(deadline)) {
    height = std::min(*leased_height, height.value_or(*leased_height));
  }
  if (height != retained_height_) outbox_.send<StorageInput>(RetainHistory{height});
  retained_height_ = height;
}

// Validators learn of commits from consensus, so only followers may subscribe.
void SyncServer::serve_message(PeerIndex peer, CommitQuery query, MonotonicTime now) {
  if (query.is_subscription && !chain_.is_validator(peer)) subscribers_.try_emplace(peer);
  announce_commit({&peer, 1});
  charge_peer(peer, 0, now);
}

void SyncServer::serve_message(PeerIndex peer, SnapshotQuery query, MonotonicTime now) {
  snapshots_.handle_query(peer, query, now);
  record_gap(peer, now);
  charge_peer(peer, 0, now);
}

void SyncServer::serve_message(PeerIndex peer, SyncRequest request, MonotonicTime now) {
  pending_read_ = {peer, request.request_id};
  if (const auto* const gap = std::get_if<GapRequest>(&request.body))
    leases_.extend_lease(peer, gap->after_height, now);
  const auto* const piece = std::get_if<SnapshotPieceRequest>(&request.body);
  if (piece == nullptr) {
    return outbox_.send<HistoryReaderInput>(ServeHistory{std::move(request.body), response_bytes_, executed_height_});
  }
  const SnapshotPinned* const pin = snapshots_.find_pin(piece->height);
  if (pin == nullptr || piece->chunk_index >= pin->chunk_count) return finish_read(UnavailableResponse{}, 0, now);
  if (!piece->chunk_index) return finish_read(SnapshotPieceResponse{pin->manifest}, pin->manifest.size(), now);
  outbox_.send<SnapshotReaderInput>(ReadSnapshotChunk{SnapshotOwner::sync, piece->height, *piece->chunk_index});
}

void SyncServer::announce_commit(std::span<const PeerIndex> peers) {
  if (peers.empty()) return;
  CommitAnnouncement announcement;
  if (certificate_) announcement.certificate = *certificate_;
  outbox_.send_to_peers(peers, SyncPeerMessage{std::move(announcement)});
}

void SyncServer::finish_read(SyncResponseBody body, std::uint64_t cost_bytes, MonotonicTime now) {
  FURROW_ASSERT(pending_read_, "a response of kind {} answers no read", body.index());
  charge_peer(pending_read_->peer, cost_bytes, now);
  outbox_.send_to_peer(pending_read_->peer, SyncPeerMessage{SyncResponse{pending_read_->request_id, std::move(body)}});
  pending_read_.reset();
}

void SyncServer::charge_peer(PeerIndex peer, std::uint64_t cost_bytes, MonotonicTime now) {
  served_bytes_.add(static_cast<std::int64_t>(cost_bytes));
  pacer_.charge_tokens(std::max(cost_bytes, kMinRequestCostBytes), now);
  queue_.charge_peer(peer, std::max(cost_bytes, kMinRequestCostBytes));
}

}  // namespace furrow::sync
