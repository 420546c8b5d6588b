#include "sync/gap_poll.h"

namespace furrow::sync {
namespace {

// A node with a state skips a gap without a measurement only if it is this many times as large as the snapshot.
constexpr double kMinUnmeasuredGapFactor = 8;
// The measured rates count from this fraction of Options::snapshot_sync_gap_bytes on, so a high value forces a replay.
constexpr double kMinMeasuredGapFraction = 1.0 / 8;

}  // namespace

void GapPoll::add_answer(PeerIndex peer, const GapResponse& response) {
  answers_[peer] = response;
  block_holders_.erase(peer);
  if (response.gap_bytes > 0 && response.gap_bytes != GapResponse::kUnavailableBytes && !is_answer_large(response))
    block_holders_.insert(peer);
}

std::optional<bool> GapPoll::is_gap_large(CatchUpPosition position, NextDeadline& deadline) {
  position_ = position;
  const std::vector<PeerIndex>& peers = context_.links.get_connected_peers();
  // The first peer to connect after a start must not decide alone, nor become the snapshot's only source.
  if (is_validator() ? !context_.links.has_quorum() : peers.empty()) return std::nullopt;
  const bool is_poll_due = deadline.consume_period(next_poll_time_, kPollInterval);
  const std::size_t sufficient_count = std::min(peers.size(), 2 * context_.component.chain.get_max_faulty_count());
  std::optional<bool> is_large;
  if (is_poll_due ? !answers_.empty() : answers_.size() >= sufficient_count) {
    if (const auto send_time = std::exchange(undecided_poll_time_, {})) {
      is_urgent_ = is_validator() && target_height_ > position.applied_height &&
                   target_height_ == poll_target_height_ && deadline.get_now() >= *send_time + kDistantAnswerTime;
    }
    is_large = is_median_large();
  }
  if (is_poll_due) {
    undecided_poll_time_ = deadline.get_now();
    poll_target_height_ = target_height_;
    is_poll_within_log_ = position.stored_bytes.has_value();
    answers_.clear();
    const SyncRequest request{kRequestId, GapRequest{position.applied_height}};
    context_.component.outbox.send_to_peers(peers, SyncPeerMessage{request});
  }
  return is_large;
}

bool GapPoll::is_answer_large(const GapResponse& answer) const {
  // The node needs no peer for the blocks in its own log. If the poll asked about those too, the blocks that a peer
  // lacks may all be among them, so at the end of the log only the next poll decides.
  const bool is_unavailable = answer.gap_bytes == GapResponse::kUnavailableBytes;
  if (is_unavailable && !position_.stored_bytes) return !is_poll_within_log_;
  // A follower that archives what its upstreams prune takes their blocks in order, however many. After a snapshot it
  // would need their results too, and share its link with the new blocks. A validator must vote again soon instead.
  if (position_.prefers_blocks || (!is_validator() && retention_.is_longer_than(answer.retention))) return false;
  const auto min_gap_bytes = static_cast<double>(std::max(context_.options.snapshot_sync_gap_bytes, snapshot_bytes_));
  const double max_gap_bytes = std::max(
      min_gap_bytes, position_.has_state ? kMinUnmeasuredGapFactor * static_cast<double>(answer.snapshot_bytes) : 0);
  if (is_unavailable) return static_cast<double>(*position_.stored_bytes) > max_gap_bytes;
  const auto gap_bytes = static_cast<double>(answer.gap_bytes);
  if (gap_bytes > max_gap_bytes) return true;

  const Height after_height = std::min(position_.applied_height, answer.executed_height);
  const std::uint64_t height_count = count_heights({{after_height, answer.executed_height}});
  const double cost_bytes = gap_bytes + CatchUpEstimator::kHeightCostBytes * static_cast<double>(height_count);
  // A smaller snapshot is faster on every link. A larger one is faster only if the link is not the limit.
  const bool is_snapshot_smaller = height_count >= kMinSnapshotGapHeights && answer.snapshot_bytes <= answer.gap_bytes;
  if (is_snapshot_smaller && ((is_urgent_ && gap_bytes <= min_gap_bytes) || cost_bytes > max_gap_bytes)) return true;
  const auto unstored_bytes = static_cast<double>(position_.unstored_bytes);
  const RemainingBlocks blocks{answer.executed_height, gap_bytes + unstored_bytes,
                               gap_bytes > min_gap_bytes ? gap_bytes : 0};
  return cost_bytes + unstored_bytes >
             kMinMeasuredGapFraction * static_cast<double>(context_.options.snapshot_sync_gap_bytes) &&
         estimator_.is_snapshot_faster(blocks, answer.snapshot_bytes, position_.is_chain_waiting);
}

std::size_t GapPoll::count_large_answers() const {
  return std::ranges::count_if(answers_, [&](const auto& entry) { return is_answer_large(entry.second); });
}

// A tie could be f false answers of 2f. A holder's previous answer stands until its next one arrives.
bool GapPoll::is_median_large() const {
  const auto late_count =
      std::ranges::count_if(block_holders_, [&](PeerIndex peer) { return !answers_.contains(peer); });
  return 2 * count_large_answers() > answers_.size() + late_count;
}

bool GapPoll::are_blocks_available() const {
  return block_holders_.size() > (is_validator() ? context_.component.chain.get_max_faulty_count()
                                                 : context_.links.get_connected_peers().size() / 3);
}

void GapPoll::reset() {
  answers_.clear();
  block_holders_.clear();
  snapshot_bytes_ = 0;
}

}  // namespace furrow::sync
