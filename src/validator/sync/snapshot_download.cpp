#include "sync/snapshot_download.h"

#include "common/log.h"

namespace furrow::sync {
namespace {

// The query names a commit at least this far ahead, so that it reaches the peers before they pass that commit.
constexpr Duration kQueryLeadTime = std::chrono::milliseconds{250};
constexpr Duration kOfferTransitTime = std::chrono::seconds{1};

}  // namespace

SnapshotDownload::SnapshotDownload(const DownloadContext& context, HeightRange missing_heights, MonotonicTime now)
    : context_{context},
      after_height_{missing_heights.after},
      selection_time_{now + get_offer_timeout(context.component.chain) + kOfferTransitTime},
      progress_time_{now},
      is_queried_(context.component.chain.get_validator_count()),
      has_offered_(is_queried_.size()) {
  const auto lead_count = static_cast<std::uint64_t>(1 + kQueryLeadTime / context.component.chain.get_block_interval());
  queried_height_ = missing_heights.last + lead_count;
}

void SnapshotDownload::query_new_peers() {
  std::vector<PeerIndex> peers = context_.links.get_connected_peers();
  std::erase_if(peers, [&](PeerIndex peer) { return bool{is_queried_[peer]}; });
  if (peers.empty()) return;
  for (const PeerIndex peer : peers) is_queried_[peer] = true;
  context_.component.outbox.send_to_peers(peers, SyncPeerMessage{SnapshotQuery{height_.value_or(queried_height_)}});
}

void SnapshotDownload::remove_peer(PeerIndex peer) {
  is_queried_[peer] = false;
  has_offered_[peer] = false;
  for (auto& [height, offer] : offers_) std::erase(offer.peers, peer);
}

void SnapshotDownload::handle_offer(PeerIndex peer, SnapshotOffer offer, MonotonicTime now) {
  if (has_offered_[peer]) return;
  has_offered_[peer] = true;
  const Height height = offer.certificate.get_committed_height();
  if (height <= after_height_ || context_.pool.is_banned(peer, now) || (height_ && height != height_)) return;
  if (!offers_.contains(height)) {
    if (!verify_certificate(context_.component.chain, context_.component.verifier, offer.certificate)) {
      return context_.pool.rate_response(peer, ResponseQuality::invalid, now);
    }
    offers_[height].certificate = std::make_shared<const QuorumCertificate>(std::move(offer.certificate));
  }
  offers_[height].peers.push_back(peer);
}

// More than f offers include an honest one. After the timeout, fewer must do.
void SnapshotDownload::select_offer(bool has_timed_out) {
  const auto count_peers = [](const auto& entry) { return std::pair{entry.second.peers.size(), entry.first}; };
  const auto best = std::ranges::max_element(offers_, {}, count_peers);
  if (best == offers_.end()) return;
  if (!has_timed_out && best->second.peers.size() <= context_.component.chain.get_max_faulty_count()) return;
  height_ = best->first;
  pieces_[std::nullopt] = {};
  log_message(LogLevel::info, "sync: downloading the snapshot of height {}", *height_);
}

bool SnapshotDownload::advance(Height committed_height, NextDeadline& deadline) {
  query_new_peers();
  if (!height_) {
    const auto has_offered = [&](PeerIndex peer) { return bool{has_offered_[peer]}; };
    const bool has_timed_out =
        std::ranges::all_of(context_.links.get_connected_peers(), has_offered) || deadline.poll_timer(selection_time_);
    select_offer(has_timed_out);
    progress_time_ = deadline.get_now();
    if (!height_) return !has_timed_out;
  }
  if (committed_height >= *height_) return false;
  request_pieces(deadline);
  const auto is_being_checked = [](const auto& entry) { return entry.second.source.has_value(); };
  const bool awaits_execution = pieces_.empty() || std::ranges::any_of(pieces_, is_being_checked);
  const auto is_banned = [&](PeerIndex peer) { return context_.pool.is_banned(peer, deadline.get_now()); };
  const bool has_source = !std::ranges::all_of(offers_.at(*height_).peers, is_banned);
  return awaits_execution || (has_source && !deadline.poll_timer(progress_time_ + kStallTimeout));
}

void SnapshotDownload::request_pieces(NextDeadline& deadline) {
  while (next_chunk_index_ < chunk_count_ && pieces_.size() < get_chunk_window(context_.options)) {
    pieces_[next_chunk_index_++] = {};
  }
  const std::vector<PeerIndex>& peers = offers_.at(*height_).peers;
  for (auto& [index, piece] : pieces_) {
    if (piece.source) continue;
    if (!context_.pool.ensure_request(piece.request_id, SnapshotPieceRequest{*height_, index}, peers, deadline)) return;
  }
}

ResponseQuality SnapshotDownload::handle_response(AnsweredRequest answered) {
  const auto& request = std::get<SnapshotPieceRequest>(answered.request);
  auto* const response = std::get_if<SnapshotPieceResponse>(&answered.response);
  if (response == nullptr || response->bytes.size() > kMaxSnapshotPieceBytes) return ResponseQuality::invalid;
  const auto piece = pieces_.find(request.chunk_index);
  if (request.height != height_ || piece == pieces_.end() || piece->second.source) return ResponseQuality::useful;
  piece->second.source = answered.peer;
  Outbox& outbox = context_.component.outbox;
  if (request.chunk_index) {
    outbox.send<ExecutionInput>(RestoreSnapshotChunk{*height_, *request.chunk_index, std::move(response->bytes)});
  } else {
    outbox.send<ExecutionInput>(BeginSnapshotRestore{offers_.at(*height_).certificate, std::move(response->bytes)});
  }
  return ResponseQuality::useful;
}

void SnapshotDownload::handle_check(const SnapshotManifestChecked& check, MonotonicTime now) {
  if (finish_check(check.height, std::nullopt, check.chunk_count.has_value(), now)) chunk_count_ = check.chunk_count;
}

void SnapshotDownload::handle_check(const SnapshotChunkChecked& check, MonotonicTime now) {
  finish_check(check.height, check.index, check.is_valid, now);
}

bool SnapshotDownload::finish_check(Height height, PieceIndex index, bool is_valid, MonotonicTime now) {
  const auto piece = pieces_.find(index);
  if (height != height_ || piece == pieces_.end() || !piece->second.source) return false;
  if (!is_valid) {
    context_.pool.rate_response(*std::exchange(piece->second, {}).source, ResponseQuality::invalid, now);
    return false;
  }
  pieces_.erase(piece);
  progress_time_ = now;
  return true;
}

std::string SnapshotDownload::describe_progress() const {
  if (!chunk_count_) return "snapshot: waiting for peers";
  return fmt::format("snapshot: {} of {} chunks", next_chunk_index_ - pieces_.size(), *chunk_count_);
}

}  // namespace furrow::sync
