#include "sync/snapshot_server.h"

#include "sync/snapshot_download.h"

namespace furrow::sync {

SnapshotServer::SnapshotServer(const ComponentContext& context)
    : outbox_{context.outbox},
      offer_timeout_{get_offer_timeout(context.chain)},
      pin_count_{context.metrics.get_gauge("sync_pinned_states", "Committed states kept for peers to download.")} {}

void SnapshotServer::handle_query(PeerIndex peer, SnapshotQuery query, MonotonicTime now) {
  queries_[peer] = {query.min_height, now + offer_timeout_};
}

// Queries are answered before the next commit replaces this one, so that all peers offer the same height.
void SnapshotServer::handle_commit(CommitStored commit, MonotonicTime now) {
  latest_commit_ = std::move(commit);
  latest_commit_time_ = now;
  NextDeadline deadline{now};
  answer_queries(deadline);
}

SyncResponseBody SnapshotServer::read_piece(const SnapshotPieceRequest& request, MonotonicTime now) {
  const auto pin = pins_.find(request.height);
  if (pin == pins_.end()) return UnavailableResponse{};
  pin->second.last_use_time = now;
  const Snapshot& snapshot = *pin->second.snapshot;
  if (!request.chunk_index) return SnapshotPieceResponse{snapshot.read_manifest()};
  if (*request.chunk_index >= snapshot.get_chunk_count()) return UnavailableResponse{};
  return SnapshotPieceResponse{snapshot.read_chunk(*request.chunk_index)};
}

void SnapshotServer::advance(NextDeadline& deadline) {
  answer_queries(deadline);
  std::erase_if(pins_, [&](const auto& entry) {
    const Pin& pin = entry.second;
    return deadline.poll_timer(std::min(pin.last_use_time + kPinIdleTimeout, pin.creation_time + kMaxPinLifetime));
  });
  pin_count_.set(std::ssize(pins_));
}

void SnapshotServer::answer_queries(NextDeadline& deadline) {
  std::erase_if(queries_, [&](const auto& entry) {
    const auto& [peer, query] = entry;
    const bool is_reached = latest_commit_.state && latest_commit_.state->get_header().height >= query.min_height;
    // A stalled chain may be waiting for this very peer.
    const MonotonicTime stall_time = latest_commit_time_ + offer_timeout_;
    if (!is_reached && !deadline.poll_timer(std::min(query.timeout_time, stall_time))) return false;
    if (latest_commit_.certificate) send_offer(peer, query.min_height, deadline.get_now());
    return true;
  });
}

void SnapshotServer::send_offer(PeerIndex peer, Height min_height, MonotonicTime now) {
  auto pin = pins_.lower_bound(min_height);
  if (pin == pins_.end()) {
    if (pins_.size() < kMaxPins) {
      const CommittedState& state = *latest_commit_.state;
      pins_.try_emplace(state.get_header().height, Pin{latest_commit_.certificate, state.create_snapshot(), now});
    }
    pin = std::prev(pins_.end());
  }
  pin->second.last_use_time = now;
  outbox_.send_to_peer(peer, SyncPeerMessage{SnapshotOffer{*pin->second.certificate}});
}

}  // namespace furrow::sync
