#pragma once

#include "sync/download_context.h"

namespace furrow::sync {

// Asks all peers which of the missing heights they hold, chooses what to download next, and decides when the node stops
// waiting for the rest.
//
// A claim of more than f peers includes an honest one, so the node waits for those heights however long they take.
// Fewer peers may all lie, so their claims count only until each has used up its own time budget.
class HistorySources {
 public:
  static constexpr Duration kPollInterval = std::chrono::seconds{1};
  // The poll interval for heights that nobody serves, and a peer's pause after a failed download.
  static constexpr Duration kRetryInterval = std::chrono::seconds{20};
  // Once a quorum has answered, the other peers may be faulty, so their answers are awaited no longer than this.
  static constexpr Duration kAnswerTimeout = std::chrono::seconds{5};
  // A peer's debt is the time by which the downloads of its unconfirmed claims fell short of kMinBytesPerSecond.
  static constexpr Duration kMaxDebt = std::chrono::seconds{5};
  static constexpr std::uint64_t kMinBytesPerSecond = 256 * kKibibyte;

  struct Step {
    HeightRange heights;
    // The peer that is charged for the step. Absent if more than f peers claim the heights.
    std::optional<PeerIndex> claimant;
  };
  struct StepOutcome {
    bool is_finished = false;
    Duration duration{};
    std::uint64_t stored_bytes = 0;
  };

  // Request ids count up from `first_request_id`. Without `needs_results`, a peer claims the heights whose blocks it
  // has.
  HistorySources(const DownloadContext& context, SyncRequestId first_request_id, bool needs_results);

  void set_retention(RetentionLimits retention) { retention_ = retention; }
  void set_gaps(std::vector<HeightRange> gaps, MonotonicTime now);
  void add_answer(PeerIndex peer, SyncRequestId request_id, const HistoryResponse& response);
  void remove_peer(PeerIndex peer);
  void advance(NextDeadline& deadline);

  [[nodiscard]] std::optional<Step> choose_step(std::uint64_t max_height_count, NextDeadline& deadline);
  // The peers that claim any of `heights`.
  [[nodiscard]] std::vector<PeerIndex> list_peers(HeightRange heights) const;
  // How long a step with a claimant may last, given the bytes that it has received and verified.
  [[nodiscard]] Duration get_step_timeout(PeerIndex claimant, std::uint64_t verified_bytes) const;
  void finish_step(const Step& step, const StepOutcome& outcome, MonotonicTime now);

  [[nodiscard]] const std::vector<HeightRange>& get_gaps() const { return gaps_; }
  // The gaps that no peer serves, and that no retention limit explains.
  [[nodiscard]] std::vector<HeightRange> list_lost_ranges() const {
    return subtract_height_ranges(find_common_heights(lost_ranges_, gaps_), {HeightRange{.last = get_pruned_height()}});
  }
  // With `are_gaps_omitted`, set_gaps() lacks the gaps up to `height`.
  void set_pruned_height(Height height, bool are_gaps_omitted) {
    pruned_height_ = height;
    are_pruned_gaps_omitted_ = are_gaps_omitted;
  }
  // For HistoryResponse::pruned_height.
  [[nodiscard]] Height get_reported_pruned_height() const;
  [[nodiscard]] std::uint64_t count_missing_heights() const;
  // Whether a peer has, or may have, some of the gaps.
  [[nodiscard]] bool is_waiting() const { return !gaps_.empty() && is_waiting_; }

 private:
  struct Peer {
    std::vector<HeightRange> claimed_ranges;  // Within gaps_.
    bool prunes_earlier = false;
    Height pruned_height;  // Zero if this node's limits can keep more than the peer's.
    bool is_answer_awaited = false;
    bool has_final_answer = false;
    MonotonicTime request_time = MonotonicTime::min();
    MonotonicTime retry_time = MonotonicTime::min();
    Duration debt{};
    std::uint64_t short_step_heights = 16;  // The limit of a step that delays confirmed heights.
  };

  // Heights up to this one that no peer serves count as neither missing nor lost.
  [[nodiscard]] Height get_pruned_height() const { return std::max(pruned_height_, peer_pruned_height_); }
  void send_requests(NextDeadline& deadline);
  // The most connected peers that may be faulty.
  [[nodiscard]] std::size_t count_tolerated_peers() const;
  [[nodiscard]] std::vector<HeightRange> find_confirmed_ranges() const;
  [[nodiscard]] Height find_confirmed_pruned_height() const;
  [[nodiscard]] std::vector<HeightRange> list_due_claims(const Peer& peer) const;
  [[nodiscard]] bool has_enough_answers(NextDeadline& deadline) const;
  void report_lost_ranges(std::vector<HeightRange> lost_ranges);

  DownloadContext context_;
  bool is_validator_;
  bool needs_results_;
  Metric& lost_heights_;
  RetentionLimits retention_;
  std::vector<Peer> peers_;
  // It changes whenever new heights are missing, which earlier answers do not cover.
  SyncRequestId request_id_;
  MonotonicTime answer_deadline_;
  std::vector<HeightRange> gaps_;
  // The gaps that are not new if they reappear, as those at a retention limit do.
  std::vector<HeightRange> known_gaps_;
  std::vector<HeightRange> confirmed_ranges_;
  std::vector<HeightRange> lost_ranges_;
  Height pruned_height_;
  Height peer_pruned_height_;  // The highest that more peers than can be faulty have pruned.
  // The heights of failed steps, which are tried again after all others.
  std::vector<HeightRange> failed_ranges_;
  // How much more download time the steps that delay confirmed heights have had than those heights.
  Duration confirmed_credit_{};
  bool delays_confirmed_heights_ = false;  // Of the last chosen step.
  bool are_pruned_gaps_omitted_ = false;
  bool is_waiting_ = false;
  bool is_step_running_ = false;
  bool needs_update_ = false;  // Of confirmed_ranges_, lost_ranges_ and is_waiting_.
  bool had_enough_answers_ = false;
};

}  // namespace furrow::sync
