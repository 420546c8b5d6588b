#include "sync/history_sources.h"

#include "common/log.h"

namespace furrow::sync {
namespace {

// A step may last as long as its claimant's debt, so that a slow link gets ever more time. This bounds both.
constexpr Duration kMaxRecordedDebt = std::chrono::minutes{5};
// Steps of a pruning claimant go on until they have had this much more download time than confirmed heights.
constexpr Duration kMaxConfirmedCredit = std::chrono::seconds{1};

Duration compute_transfer_time(std::uint64_t size_bytes) {
  return std::chrono::milliseconds{size_bytes * 1000 / HistorySources::kMinBytesPerSecond};
}

// Whether the sender of `response` prunes its heights before a node with `limits` would.
bool is_pruned_earlier(const HistoryResponse& response, const RetentionLimits& limits) {
  if (!limits.is_longer_than(response.retention)) return false;
  if (!response.retention.is_longer_than(limits)) return true;
  // Each node has one higher limit, so the actual age and size decide.
  return (limits.age_s == 0 || limits.age_s > response.required_retention.age_s) &&
         (limits.size_bytes == 0 || limits.size_bytes > response.required_retention.size_bytes);
}

}  // namespace

HistorySources::HistorySources(const DownloadContext& context, SyncRequestId first_request_id, bool needs_results)
    : context_{context},
      is_validator_{context.component.chain.is_validator(context.component.self)},
      needs_results_{needs_results},
      lost_heights_{context.component.metrics.get_gauge(
          "sync_lost_heights", "Heights that this node should keep, lacks, and cannot download.")},
      peers_(context.component.chain.get_validator_count()),
      request_id_{first_request_id} {}

void HistorySources::set_gaps(std::vector<HeightRange> gaps, MonotonicTime now) {
  if (gaps == gaps_) return;
  gaps_ = std::move(gaps);
  needs_update_ = true;
  for (Peer& peer : peers_) peer.claimed_ranges = find_common_heights(peer.claimed_ranges, gaps_);
  if (subtract_height_ranges(gaps_, known_gaps_).empty()) return;
  known_gaps_ = gaps_;
  is_waiting_ = true;
  ++request_id_;
  answer_deadline_ = now + kAnswerTimeout;
  for (Peer& peer : peers_) peer = {std::move(peer.claimed_ranges), peer.prunes_earlier};
}

void HistorySources::add_answer(PeerIndex peer, SyncRequestId request_id, const HistoryResponse& response) {
  Peer& state = peers_[peer];
  if (request_id != request_id_ || !std::exchange(state.is_answer_awaited, false)) return;
  if (!are_ranges_normalized(response.ranges)) return;
  state.claimed_ranges = find_common_heights(response.ranges, gaps_);
  state.prunes_earlier = is_pruned_earlier(response, retention_);
  state.pruned_height = retention_.is_longer_than(response.retention) || retention_ == RetentionLimits{}
                            ? Height{}
                            : response.pruned_height;
  state.has_final_answer = response.is_final && response.ranges.size() < kMaxHistoryRanges;
  needs_update_ = true;
}

// The debt stays, so that reconnecting gains nothing.
void HistorySources::remove_peer(PeerIndex peer) {
  if (!context_.component.chain.is_validator(peer)) return;
  peers_[peer] = {.debt = peers_[peer].debt, .short_step_heights = peers_[peer].short_step_heights};
  needs_update_ = true;
}

void HistorySources::advance(NextDeadline& deadline) {
  if (!gaps_.empty()) send_requests(deadline);
  const bool has_answers = gaps_.empty() || has_enough_answers(deadline);
  if (std::exchange(had_enough_answers_, has_answers) == has_answers && !needs_update_) return;
  needs_update_ = false;
  confirmed_ranges_ = find_confirmed_ranges();
  if (has_answers) peer_pruned_height_ = std::max(peer_pruned_height_, find_confirmed_pruned_height());
  std::vector<HeightRange> unclaimed_ranges = subtract_height_ranges(gaps_, confirmed_ranges_);
  for (const Peer& peer : peers_) {
    if (peer.debt < kMaxDebt) unclaimed_ranges = subtract_height_ranges(unclaimed_ranges, peer.claimed_ranges);
  }
  // An unconfirmed claim alone does not end a node's readiness.
  if (!confirmed_ranges_.empty()) is_waiting_ = true;
  if (has_answers && unclaimed_ranges == gaps_ && !gaps_.empty()) is_waiting_ = false;
  if (needs_results_)
    report_lost_ranges(has_answers ? unclaimed_ranges : find_common_heights(unclaimed_ranges, lost_ranges_));
}

void HistorySources::send_requests(NextDeadline& deadline) {
  std::vector<PeerIndex> due_peers;
  for (const PeerIndex index : context_.links.get_connected_peers()) {
    Peer& peer = peers_[index];
    // A request also renews the peer's HistoryLeases.
    const Duration interval =
        is_waiting_ || is_step_running_ || !peer.has_final_answer ? kPollInterval : kRetryInterval;
    if (!deadline.poll_timer(peer.request_time + interval)) continue;
    peer.request_time = deadline.get_now();
    peer.is_answer_awaited = true;
    deadline.schedule_wakeup(peer.request_time + interval);
    due_peers.push_back(index);
  }
  if (due_peers.empty()) return;
  context_.component.outbox.send_to_peers(
      due_peers, SyncPeerMessage{SyncRequest{request_id_, HistoryRequest{gaps_, needs_results_}}});
}

std::size_t HistorySources::count_tolerated_peers() const {
  const std::size_t max_faulty_count = context_.component.chain.get_max_faulty_count();
  return is_validator_ ? max_faulty_count : std::min(max_faulty_count, context_.links.get_connected_peers().size() / 2);
}

std::vector<HeightRange> HistorySources::find_confirmed_ranges() const {
  std::vector<std::pair<Height, int>> count_changes;
  for (const Peer& peer : peers_) {
    for (const auto& [after, last] : peer.claimed_ranges)
      count_changes.insert(count_changes.end(), {{after, 1}, {last, -1}});
  }
  std::ranges::sort(count_changes);
  std::vector<HeightRange> ranges;
  int claim_count = 0;
  for (Height previous_height; const auto& [height, change] : count_changes) {
    if (std::cmp_greater(claim_count, count_tolerated_peers())) add_height_range(ranges, {previous_height, height});
    claim_count += change;
    previous_height = height;
  }
  return ranges;
}

Height HistorySources::get_reported_pruned_height() const {
  // A gap below the marker is within the present limits, so lower ones have pruned it.
  const bool is_marker_current = !are_pruned_gaps_omitted_ && (gaps_.empty() || gaps_.front().after >= pruned_height_);
  return is_marker_current ? get_pruned_height() : peer_pruned_height_;
}

Height HistorySources::find_confirmed_pruned_height() const {
  if (gaps_.empty()) return {};
  std::vector<Height> heights(peers_.size());
  std::ranges::transform(peers_, heights.begin(), &Peer::pruned_height);
  std::ranges::sort(heights, std::greater{});
  return std::min(heights[count_tolerated_peers()], gaps_.back().last);
}

bool HistorySources::has_enough_answers(NextDeadline& deadline) const {
  const auto answer_count = static_cast<std::size_t>(std::ranges::count_if(peers_, &Peer::has_final_answer));
  if (answer_count == peers_.size() - (is_validator_ ? 1 : 0)) return true;
  const std::size_t required_count = is_validator_ ? context_.component.chain.get_quorum_size() - 1 : 1;
  return answer_count >= required_count && deadline.poll_timer(answer_deadline_);
}

void HistorySources::report_lost_ranges(std::vector<HeightRange> lost_ranges) {
  const auto unpruned_ranges = subtract_height_ranges(lost_ranges, {HeightRange{.last = get_pruned_height()}});
  for (const HeightRange& range : subtract_height_ranges(unpruned_ranges, lost_ranges_)) {
    log_message(
        LogLevel::warning,
        "sync: the history lacks heights {} to {}, and none of {} connected validators serves them; unless this "
        "node has every block up to them, only a backup or a node that has not pruned them can restore them",
        range.after + 1, range.last, context_.links.get_connected_peers().size());
  }
  if (const Height height = find_highest_height(lost_ranges, peer_pruned_height_); height > pruned_height_) {
    pruned_height_ = height;
    context_.component.outbox.send<SnapshotWriterInput>(MarkPrunedHistory{height});
  }
  lost_ranges_ = std::move(lost_ranges);
  lost_heights_.set(static_cast<std::int64_t>(count_heights(unpruned_ranges)));
}

std::uint64_t HistorySources::count_missing_heights() const {
  return count_heights(
      subtract_height_ranges(gaps_, intersect_height_ranges(lost_ranges_, {.last = get_pruned_height()})));
}

// Confirmed heights come first. Older ones that `peer` will prune get half of the time, since it may be faulty.
std::vector<HeightRange> HistorySources::list_due_claims(const Peer& peer) const {
  if (confirmed_ranges_.empty()) return peer.claimed_ranges;
  if (!peer.prunes_earlier || peer.debt >= kMaxDebt || peer.short_step_heights == 0 ||
      confirmed_credit_ >= kMaxConfirmedCredit)
    return {};
  return intersect_height_ranges(subtract_height_ranges(peer.claimed_ranges, confirmed_ranges_),
                                 {.last = confirmed_ranges_.back().last});
}

std::optional<HistorySources::Step> HistorySources::choose_step(std::uint64_t max_height_count,
                                                                NextDeadline& deadline) {
  Step step;
  const auto get_rank = [](const Peer& peer) { return std::pair{-peer.debt, peer.short_step_heights}; };
  for (const PeerIndex index : context_.links.get_connected_peers()) {
    const Peer& peer = peers_[index];
    if (list_due_claims(peer).empty() || !deadline.poll_timer(peer.retry_time)) continue;
    if (!step.claimant || get_rank(peer) > get_rank(peers_[*step.claimant])) step.claimant = index;
  }
  delays_confirmed_heights_ = step.claimant && !confirmed_ranges_.empty();
  if (delays_confirmed_heights_)
    max_height_count = std::min(max_height_count, peers_[*step.claimant].short_step_heights);
  const std::vector<HeightRange> claimed_ranges =
      step.claimant ? list_due_claims(peers_[*step.claimant]) : confirmed_ranges_;
  if (claimed_ranges.empty()) return std::nullopt;
  std::vector<HeightRange> ranges = subtract_height_ranges(claimed_ranges, failed_ranges_);
  if (ranges.empty()) {
    ranges = claimed_ranges;
    failed_ranges_ = subtract_height_ranges(failed_ranges_, ranges);
  }
  if (failed_ranges_.size() > kMaxHistoryRanges) failed_ranges_.clear();

  // Clients ask for the newest heights first, but peers prune the oldest first.
  int pruning_majority = 0;
  for (const Peer& peer : peers_) {
    if (find_height_range(peer.claimed_ranges, ranges.front().after + 1))
      pruning_majority += peer.prunes_earlier ? 1 : -1;
  }
  const bool is_oldest_first = pruning_majority >= 0;
  const HeightRange range = is_oldest_first ? ranges.front() : ranges.back();
  const std::uint64_t height_count = std::min(max_height_count, count_heights({range}));
  step.heights = is_oldest_first ? HeightRange{range.after, range.after + height_count}
                                 : HeightRange{range.last - height_count, range.last};
  is_step_running_ = true;
  return step;
}

std::vector<PeerIndex> HistorySources::list_peers(HeightRange heights) const {
  std::vector<PeerIndex> peers = context_.links.get_connected_peers();
  std::erase_if(peers, [&](PeerIndex peer) {
    return find_highest_height(peers_[peer].claimed_ranges, heights.last) <= heights.after;
  });
  return peers;
}

Duration HistorySources::get_step_timeout(PeerIndex claimant, std::uint64_t verified_bytes) const {
  if (delays_confirmed_heights_) return kMaxDebt;
  return std::max(kMaxDebt, peers_[claimant].debt) + compute_transfer_time(verified_bytes);
}

void HistorySources::finish_step(const Step& step, const StepOutcome& outcome, MonotonicTime now) {
  is_step_running_ = false;
  needs_update_ = true;
  if (outcome.is_finished) known_gaps_ = subtract_height_ranges(known_gaps_, {step.heights});
  if (delays_confirmed_heights_) {
    // The responses to an abandoned step still occupy the link.
    confirmed_credit_ += (outcome.is_finished ? 1 : 2) * outcome.duration;
    // Its fixed timeout can end a download at any rate, so it adds no debt.
    std::uint64_t& height_count = peers_[*step.claimant].short_step_heights;
    height_count = outcome.is_finished ? std::max(height_count, 2 * count_heights({step.heights})) : height_count / 4;
    return;
  }
  confirmed_credit_ = confirmed_credit_ >= kMaxConfirmedCredit ? confirmed_credit_ - outcome.duration : Duration{};
  if (!outcome.is_finished) add_height_range(failed_ranges_, step.heights);
  if (!step.claimant) return;
  Peer& peer = peers_[*step.claimant];
  peer.debt = std::clamp(peer.debt + outcome.duration - compute_transfer_time(outcome.stored_bytes), Duration{},
                         kMaxRecordedDebt);
  if (outcome.is_finished && peer.debt < kMaxDebt) is_waiting_ = true;
  if (!outcome.is_finished && peer.debt >= kMaxDebt) peer.retry_time = now + kRetryInterval;
}

}  // namespace furrow::sync
