#pragma once

#include "messages/component.h"
#include "sync/history_holders.h"

namespace furrow::sync {

// What a validator tells the others about the history, on each link and at each change.
struct HistoryReport {
  bool has_limit = false;
  bool is_backfilling = true;  // As in SyncStatus.
  bool is_complete_archive = false;
  std::optional<ArchiveView> view;  // Absent until the sender knows of a validator with a retention limit.
  FURROW_RECORD(HistoryReport, has_limit, is_backfilling, is_complete_archive, view)
};

// Release 0.5.0 closes a link on an unknown message, so a report is sent as an unsolicited response, which it ignores.
[[nodiscard]] SyncPeerMessage encode_history_report(const HistoryReport& report);
[[nodiscard]] std::optional<HistoryReport> decode_history_report(const SyncPeerMessage& message);

// Exchanges HistoryReports, and derives this validator's ArchiveView from them. Where no validator has a retention
// limit, only one that backfills for long sends reports. A follower does nothing.
class ArchiveHolders {
 public:
  // Heights that cannot be downloaded for this long count as lost: those of a disconnected validator, and the gaps of
  // an archive. So neither a lost machine nor a false claim blocks a replacement for ever.
  static constexpr Duration kLossTimeout = std::chrono::minutes{10};
  // The least time between two updates, which bounds the messages that a faulty peer's reports can cause.
  static constexpr Duration kUpdateInterval = std::chrono::milliseconds{250};
  // A validator that restores its snapshot requests nothing, so it reports that before peers count it as a holder.
  static constexpr Duration kBackfillReportDelay = HistoryHolders::kGapLifetime / 2;
  // A peer that has sent no report after this long, as one of release 0.5.0, is asked for its limits.
  static constexpr Duration kReportTimeout = std::chrono::seconds{2};

  ArchiveHolders(const ComponentContext& context, const LinkTable& links, HistoryHolders& holders);

  void set_retention(const RetentionLimits& retention);
  void set_epoch(EpochNumber epoch) { epoch_ = epoch; }
  void set_disk_short(bool is_disk_short) { is_disk_short_ = is_disk_short; }
  void record_download(MonotonicTime now) { gap_loss_time_ = now + kLossTimeout; }
  // Call it after `links` has the change.
  void handle_link_change(LinkChanged change, MonotonicTime now);
  void handle_report(PeerIndex peer, HistoryReport report);
  void handle_limits(PeerIndex peer, const RetentionLimits& retention);
  void advance(const SyncStatus& status, NextDeadline& deadline);

  // For SyncStatus::archive_views.
  [[nodiscard]] const SharedArchiveViews& get_views() const { return views_; }

 private:
  struct Peer {
    bool has_limit = false;  // Unlike the next two, it outlasts the link.
    bool is_complete_archive = false;
    std::optional<ArchiveView> view;
    MonotonicTime disconnect_time = MonotonicTime::min();
    bool are_limits_received = false;
    std::optional<MonotonicTime> limits_request_time;
  };

  void request_missing_limits(NextDeadline& deadline);
  [[nodiscard]] bool has_unreachable_archive() const;
  [[nodiscard]] HistoryReport make_report(const SyncStatus& status, NextDeadline& deadline);
  [[nodiscard]] ArchiveView make_view(bool is_complete_archive, NextDeadline& deadline) const;
  void publish_views();

  const ComponentContext& context_;
  const LinkTable& links_;
  HistoryHolders& holders_;
  std::vector<Peer> peers_;
  EpochNumber epoch_ = 0;
  bool has_limit_ = false;
  bool is_limit_known_ = false;  // Of any validator.
  bool is_disk_short_ = false;
  bool has_new_peer_view_ = false;
  MonotonicTime gap_loss_time_;
  std::optional<MonotonicTime> backfill_start_time_;
  // A disconnected peer's timeout runs only while this validator has a quorum's links.
  std::optional<MonotonicTime> quorum_start_time_;
  MonotonicTime next_update_time_ = MonotonicTime::min();
  std::optional<HistoryReport> sent_report_;
  SharedArchiveViews views_;
};

}  // namespace furrow::sync
