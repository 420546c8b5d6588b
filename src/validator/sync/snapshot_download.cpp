#include "sync/snapshot_download.h"

#include <cmath>

#include "common/log.h"
#include "sync/pin_schedule.h"

namespace furrow::sync {

Result<bool> SnapshotDownload::advance(Height committed_height, Height target_height, NextDeadline& deadline) {
  if (!sources_.advance(target_height, deadline)) return make_error("no peer offered a newer state");
  if (!sources_.get_certificate()) return false;
  if (!height_) {
    height_ = sources_.get_certificate()->get_committed_height();
    pieces_[std::nullopt] = {};
    start_time_ = deadline.get_now();
    progress_time_ = start_time_;
    log_message(LogLevel::info, "sync: downloading the snapshot of height {} from {} peers", *height_,
                sources_.list_sources(progress_time_).size());
  }
  if (committed_height >= *height_) return true;
  request_pieces(deadline);
  const auto is_being_checked = [](const auto& entry) { return entry.second.source.has_value(); };
  const bool awaits_execution = pieces_.empty() || std::ranges::any_of(pieces_, is_being_checked);
  if (!awaits_execution) FURROW_RETURN_IF_ERROR(check_progress(deadline));
  return false;
}

Result<void> SnapshotDownload::check_progress(NextDeadline& deadline) {
  const MonotonicTime now = deadline.get_now();
  const std::vector<PeerIndex> sources = sources_.list_sources(now);
  if (sources.empty()) return make_error("every source has released it or sent invalid data");
  const bool is_connected = std::ranges::any_of(sources, [&](PeerIndex peer) { return context_.links.is_up(peer); });
  // A quorum may need this validator, so it waits for a source no longer than repeating the download would take.
  const Duration download_duration = progress_time_ - start_time_;
  if (!is_connected && context_.links.has_quorum() && deadline.poll_timer(progress_time_ + download_duration))
    return make_error("no source is connected");
  const Duration timeout = is_connected ? kStallTimeout : kPinLease;
  if (deadline.poll_timer(progress_time_ + timeout)) {
    return make_error("no valid piece arrived for {} s", timeout / std::chrono::seconds{1});
  }
  if (!sources_.has_alternative(now)) {
    rate_start_time_.reset();
    return {};
  }
  if (!rate_start_time_) {
    rate_start_time_ = now;
    rate_start_bytes_ = verified_bytes_;
  }
  const unsigned failure_count = sources_.count_failures(now);
  const double min_bytes_per_s = std::max(1.0, kMinBytesPerSecond / std::pow(kRateDivisor, failure_count));
  const std::chrono::duration<double> earned_time{static_cast<double>(verified_bytes_ - rate_start_bytes_) /
                                                  min_bytes_per_s};
  const Duration allowed_time = (failure_count + 1) * kRateGracePeriod + std::chrono::ceil<Duration>(earned_time);
  if (!deadline.poll_timer(*rate_start_time_ + allowed_time)) return {};
  return make_error("validators {} sent less than {:.0f} bytes per second", fmt::join(sources, ", "), min_bytes_per_s);
}

void SnapshotDownload::request_pieces(NextDeadline& deadline) {
  for (; !unrequested_indexes_.empty() && pieces_.size() < get_chunk_window(context_.options);
       unrequested_indexes_.pop_front()) {
    pieces_[unrequested_indexes_.front()] = {};
  }
  std::vector<PeerIndex> peers = sources_.list_sources(deadline.get_now());
  std::erase_if(peers, [&](PeerIndex peer) { return !context_.links.is_up(peer); });
  // An overdue piece may be on its way over a slow link, so it is requested again only if no new one can be.
  for (const bool is_repetition : {false, true}) {
    for (auto& [index, piece] : pieces_) {
      if (piece.source || piece.request_id.has_value() != is_repetition) continue;
      if (!context_.pool.ensure_request(piece.request_id, SnapshotPieceRequest{*height_, index}, peers, deadline))
        return;
    }
  }
}

ResponseQuality SnapshotDownload::handle_response(AnsweredRequest answered) {
  const auto& request = std::get<SnapshotPieceRequest>(answered.request);
  if (std::holds_alternative<UnavailableResponse>(answered.response)) {
    sources_.withdraw_offer(answered.peer, request.height);
    return ResponseQuality::unavailable;
  }
  auto* const response = std::get_if<SnapshotPieceResponse>(&answered.response);
  if (response == nullptr || response->bytes.size() > kMaxSnapshotPieceBytes) return ResponseQuality::invalid;
  const auto piece = pieces_.find(request.chunk_index);
  if (request.height != height_ || piece == pieces_.end() || piece->second.source) return ResponseQuality::useful;
  sources_.note_piece(answered.peer);
  piece->second.source = answered.peer;
  piece->second.size_bytes = response->bytes.size();
  Outbox& outbox = context_.component.outbox;
  if (request.chunk_index) {
    outbox.send<ExecutionInput>(RestoreSnapshotChunk{*height_, *request.chunk_index, std::move(response->bytes)});
  } else {
    outbox.send<ExecutionInput>(BeginSnapshotRestore{sources_.get_certificate(), std::move(response->bytes)});
  }
  return ResponseQuality::useful;
}

void SnapshotDownload::handle_check(const SnapshotManifestChecked& check, MonotonicTime now) {
  if (!finish_check(check.height, std::nullopt, check.chunk_count.has_value(), now)) return;
  chunk_count_ = check.chunk_count;
  for (std::uint32_t index = 0; index < chunk_count_; ++index) {
    if (!std::ranges::binary_search(check.reused_indexes, index)) unrequested_indexes_.push_back(index);
  }
}

void SnapshotDownload::handle_check(const SnapshotChunkChecked& check, MonotonicTime now) {
  finish_check(check.height, check.index, check.is_valid, now);
}

bool SnapshotDownload::finish_check(Height height, PieceIndex index, bool is_valid, MonotonicTime now) {
  const auto piece = pieces_.find(index);
  if (height != height_ || piece == pieces_.end() || !piece->second.source) return false;
  if (!is_valid) {
    context_.pool.ban_peer(*piece->second.source, now);
    piece->second = {};
    return false;
  }
  verified_bytes_ += piece->second.size_bytes;
  pieces_.erase(piece);
  progress_time_ = now;
  return true;
}

bool SnapshotDownload::is_delivered() const {
  return height_ && unrequested_indexes_.empty() &&
         std::ranges::all_of(pieces_, [](const auto& entry) { return entry.second.source.has_value(); });
}

double SnapshotDownload::get_verified_fraction() const {
  return chunk_count_ > 0U ? static_cast<double>(count_verified_chunks()) / *chunk_count_ : 0;
}

std::string SnapshotDownload::describe_progress() const {
  if (!chunk_count_) return "snapshot: waiting for peers";
  return fmt::format("snapshot: {} of {} chunks", count_verified_chunks(), *chunk_count_);
}

}  // namespace furrow::sync
