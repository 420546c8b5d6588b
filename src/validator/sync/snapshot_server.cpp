#include "sync/snapshot_server.h"

namespace furrow::sync {

SnapshotServer::SnapshotServer(const ComponentContext& context)
    : chain_{context.chain},
      outbox_{context.outbox},
      pin_count_{context.metrics.get_gauge("sync_pinned_states", "Committed states kept for peers to download.")} {}

void SnapshotServer::handle_query(PeerIndex peer, SnapshotQuery query, MonotonicTime now) {
  const std::chrono::milliseconds period = get_pin_period(query.pin_class);
  const auto period_ms = static_cast<UnixTimeMs>(period.count());
  queries_[peer] = {query.pin_class, (committed_header_.time_ms / period_ms + 1) * period_ms,
                    now + period + get_commit_timeout(chain_, query.pin_class)};
}

void SnapshotServer::renew_pin(PeerIndex peer, Height height, MonotonicTime now) {
  const auto pin = pins_.find(height);
  if (pin == pins_.end()) return outbox_.send_to_peer(peer, SyncPeerMessage{SnapshotWithdrawal{height}});
  pin->second.expiry_time = std::min(now + kPinLease, pin->second.creation_time + kMaxPinLifetime);
}

void SnapshotServer::note_commit(const ExecutionHeader& header, MonotonicTime now) {
  committed_header_ = header;
  commit_time_ = now;
}

void SnapshotServer::add_pin(SnapshotPinned pinned, MonotonicTime now) {
  requested_time_ms_.reset();
  const ExecutionHeader header = pinned.get_header();
  const auto [entry, is_new] = pins_.try_emplace(header.height, Pin{std::move(pinned), now});
  if (!is_new) outbox_.send<SnapshotReaderInput>(ReleaseSnapshot{header.height});
  Pin& pin = entry->second;
  pin.creation_time = now;
  pin.expiry_time = std::max(pin.expiry_time, now + kMinPinLifetime);
  std::vector<PeerIndex> peers;
  for (const auto& [peer, query] : queries_) {
    if (query.min_time_ms > header.time_ms) continue;
    peers.push_back(peer);
    if (query.pin_class != PinClass::seconds && query.min_time_ms != 0)
      reserved_heights_[query.pin_class] = header.height;
  }
  for (const PeerIndex peer : peers) queries_.erase(peer);
  if (!peers.empty()) outbox_.send_to_peers(peers, SyncPeerMessage{SnapshotOffer{*pin.content.certificate}});
}

const SnapshotPinned* SnapshotServer::find_pin(Height height) const {
  const auto pin = pins_.find(height);
  return pin == pins_.end() ? nullptr : &pin->second.content;
}

void SnapshotServer::advance(NextDeadline& deadline) {
  request_pin(deadline);
  release_pins(deadline);
  pin_count_.set(std::ssize(pins_));
}

void SnapshotServer::request_pin(NextDeadline& deadline) {
  std::optional<UnixTimeMs> min_time_ms;
  for (auto& [peer, query] : queries_) {
    const MonotonicTime stall_time = commit_time_ + get_commit_timeout(chain_, query.pin_class);
    if (deadline.poll_timer(std::min(query.timeout_time, stall_time))) query.min_time_ms = 0;
    min_time_ms = std::min(query.min_time_ms, min_time_ms.value_or(query.min_time_ms));
  }
  if (!min_time_ms || (requested_time_ms_ && requested_time_ms_ <= min_time_ms)) return;
  requested_time_ms_ = min_time_ms;
  outbox_.send<ExecutionInput>(PinSnapshot{SnapshotOwner::sync, *min_time_ms});
}

void SnapshotServer::release_pins(NextDeadline& deadline) {
  std::vector<Height> released_heights;
  std::vector<Height> old_heights;
  for (const auto& [height, pin] : pins_) {
    // The age is in block time, because a pin costs nothing while the state does not change.
    const UnixTimeMs age_ms =
        committed_header_.time_ms - std::min(committed_header_.time_ms, pin.content.get_header().time_ms);
    if (deadline.poll_timer(pin.expiry_time)) {
      released_heights.push_back(height);
    } else if (std::chrono::milliseconds{age_ms} >= kMinPinLifetime) {
      old_heights.push_back(height);
    }
  }
  // Of the unreserved pins the newest go first, because their downloads have the least to lose.
  std::ranges::sort(old_heights, {}, [this](Height height) { return std::pair{!is_reserved(height), height}; });
  for (; old_heights.size() > kMaxOldPins; old_heights.pop_back()) released_heights.push_back(old_heights.back());
  for (const Height height : released_heights) {
    retention_end_times_[height] = deadline.get_now() + (deadline.get_now() - pins_.at(height).creation_time);
    pins_.erase(height);
    outbox_.send<SnapshotReaderInput>(ReleaseSnapshot{height});
  }
}

bool SnapshotServer::is_reserved(Height height) const {
  return std::ranges::any_of(reserved_heights_, [&](const auto& entry) { return entry.second == height; });
}

std::optional<Height> SnapshotServer::poll_retained_height(NextDeadline& deadline) {
  std::erase_if(retention_end_times_, [&](const auto& entry) { return deadline.poll_timer(entry.second); });
  std::optional<Height> height;
  if (!retention_end_times_.empty()) height = retention_end_times_.begin()->first;
  if (!pins_.empty() && (!height || pins_.begin()->first < *height)) height = pins_.begin()->first;
  return height;
}

}  // namespace furrow::sync
