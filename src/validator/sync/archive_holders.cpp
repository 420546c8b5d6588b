#include "sync/archive_holders.h"

#include "sync/gap_poll.h"

namespace furrow::sync {

SyncPeerMessage encode_history_report(const HistoryReport& report) {
  return SyncResponse{GapPoll::kRequestId, SnapshotPieceResponse{encode(report)}};
}

std::optional<HistoryReport> decode_history_report(const SyncPeerMessage& message) {
  const auto* const response = std::get_if<SyncResponse>(&message);
  if (response == nullptr || response->request_id != GapPoll::kRequestId) return std::nullopt;
  const auto* const body = std::get_if<SnapshotPieceResponse>(&response->body);
  if (body == nullptr) return std::nullopt;
  auto report = decode<HistoryReport>(body->bytes);
  return report ? std::optional{*std::move(report)} : std::nullopt;
}

ArchiveHolders::ArchiveHolders(const ComponentContext& context, const LinkTable& links, HistoryHolders& holders)
    : context_{context}, links_{links}, holders_{holders}, peers_(context.chain.get_validator_count()) {}

void ArchiveHolders::set_retention(const RetentionLimits& retention) {
  has_limit_ = retention != RetentionLimits{};
  is_limit_known_ |= has_limit_;
}

void ArchiveHolders::handle_link_change(LinkChanged change, MonotonicTime now) {
  if (!context_.chain.is_validator(change.peer)) return;
  // A new link can lead to another key, release or configuration.
  Peer& peer = peers_[change.peer];
  has_new_peer_view_ |= peer.view.has_value();
  peer = {.has_limit = peer.has_limit && !change.is_up, .disconnect_time = now};
  quorum_start_time_ = links_.has_quorum() ? std::optional{quorum_start_time_.value_or(now)} : std::nullopt;
  if (change.is_up && sent_report_) context_.outbox.send_to_peer(change.peer, encode_history_report(*sent_report_));
}

void ArchiveHolders::handle_report(PeerIndex peer, HistoryReport report) {
  if (!links_.is_up(peer)) return;
  holders_.set_backfilling(peer, report.is_backfilling);
  // Also from another's view, so that a peer which reports its limit to only some validators cannot divide them.
  is_limit_known_ |= report.has_limit || report.view.has_value();
  Peer& state = peers_[peer];
  has_new_peer_view_ |= state.view != report.view;
  state = {.has_limit = report.has_limit,
           .is_complete_archive = report.is_complete_archive,
           .view = std::move(report.view),
           .are_limits_received = true};
}

void ArchiveHolders::handle_limits(PeerIndex peer, const RetentionLimits& retention) {
  if (!links_.is_up(peer) || std::exchange(peers_[peer].are_limits_received, true)) return;
  peers_[peer].has_limit = retention != RetentionLimits{};
}

void ArchiveHolders::request_missing_limits(NextDeadline& deadline) {
  // No peer has this height, so the request shows no gap and retains no history.
  constexpr Height kFutureHeight{std::uint64_t{1} << 62};
  for (const PeerIndex index : links_.get_connected_peers()) {
    Peer& peer = peers_[index];
    if (peer.are_limits_received) continue;
    if (!peer.limits_request_time) peer.limits_request_time = deadline.get_now() + kReportTimeout;
    if (!deadline.consume_period(*peer.limits_request_time, kReportTimeout)) continue;
    const HistoryRequest request{std::vector{HeightRange{kFutureHeight, kFutureHeight + 1}}};
    context_.outbox.send_to_peer(index, SyncPeerMessage{SyncRequest{GapPoll::kRequestId, request}});
  }
}

// Whether an honest peer is connected to a complete archive to which this validator has no link.
bool ArchiveHolders::has_unreachable_archive() const {
  const auto is_unreachable = [this](PeerIndex archive) {
    return archive != context_.self && context_.chain.is_validator(archive) && !links_.is_up(archive);
  };
  const auto witness_count = std::ranges::count_if(peers_, [&](const Peer& peer) {
    return peer.view && std::ranges::any_of(peer.view->complete_archives, is_unreachable);
  });
  return std::cmp_greater(witness_count, context_.chain.get_max_faulty_count());
}

void ArchiveHolders::advance(const SyncStatus& status, NextDeadline& deadline) {
  if (!context_.chain.is_validator(context_.self)) return;
  const MonotonicTime now = deadline.get_now();
  if (status.is_syncing || status.is_backfilling || is_disk_short_ || status.missing_height_count == 0) {
    gap_loss_time_ = now + kLossTimeout;
  } else {
    // No connected peer serves these heights, so an earlier limit may have pruned them.
    is_limit_known_ = true;
    if (has_unreachable_archive()) gap_loss_time_ = now + kLossTimeout;
  }
  if (is_limit_known_) request_missing_limits(deadline);
  backfill_start_time_ = status.is_backfilling ? std::optional{backfill_start_time_.value_or(now)} : std::nullopt;
  const bool is_reporting = sent_report_ || is_limit_known_ ||
                            (backfill_start_time_ && deadline.poll_timer(*backfill_start_time_ + kBackfillReportDelay));
  if (!is_reporting || !deadline.poll_timer(next_update_time_)) return;
  HistoryReport report = make_report(status, deadline);
  if (report == sent_report_ && !has_new_peer_view_) return;
  next_update_time_ = now + kUpdateInterval;
  if (report != sent_report_ && !links_.get_connected_peers().empty())
    context_.outbox.send_to_peers(links_.get_connected_peers(), encode_history_report(report));
  sent_report_ = std::move(report);
  publish_views();
}

HistoryReport ArchiveHolders::make_report(const SyncStatus& status, NextDeadline& deadline) {
  HistoryReport report{.has_limit = has_limit_, .is_backfilling = status.is_backfilling};
  if (!is_limit_known_) return report;
  report.is_complete_archive = !has_limit_ && !status.is_syncing && !status.is_backfilling &&
                               (status.missing_height_count == 0 || deadline.poll_timer(gap_loss_time_));
  report.view = make_view(report.is_complete_archive, deadline);
  return report;
}

ArchiveView ArchiveHolders::make_view(bool is_complete_archive, NextDeadline& deadline) const {
  ArchiveView view{.epoch = epoch_};
  for (PeerIndex index = 0; context_.chain.is_validator(index); ++index) {
    const Peer& peer = peers_[index];
    const bool is_self = index == context_.self;
    if (is_self ? has_limit_ : peer.has_limit) continue;
    if (!is_self && !links_.is_up(index) && quorum_start_time_ &&
        deadline.poll_timer(std::max(*quorum_start_time_, peer.disconnect_time) + kLossTimeout))
      continue;
    view.possible_archives.push_back(index);
    // A peer that returns from a partition does not know at once that it is behind.
    if (is_self ? is_complete_archive : peer.is_complete_archive && holders_.is_holder(links_, index))
      view.complete_archives.push_back(index);
  }
  return view;
}

void ArchiveHolders::publish_views() {
  has_new_peer_view_ = false;
  if (!sent_report_ || !sent_report_->view) return;
  std::vector<ArchiveView> views{*sent_report_->view};
  for (const Peer& peer : peers_) {
    if (peer.view) views.push_back(*peer.view);
  }
  views_ = std::make_shared<const std::vector<ArchiveView>>(std::move(views));
}

}  // namespace furrow::sync
