#pragma once

#include <set>

#include "sync/download_context.h"

namespace furrow::sync {

// Asks all peers how much log is missing. The answers cannot be verified, so only their median counts, and it decides
// only whether a snapshot is tried.
class GapPoll {
 public:
  static constexpr SyncRequestId kRequestId = 0;
  static constexpr Duration kPollInterval = std::chrono::seconds{1};
  // If the answers take this long and nothing commits meanwhile, the peers are distant and the chain may need this
  // validator. New TCP connections then carry little data, so a gap whose snapshot is cheaper counts as large.
  static constexpr Duration kDistantAnswerTime = std::chrono::milliseconds{100};

  explicit GapPoll(const DownloadContext& context) : context_{context} {}

  void add_answer(PeerIndex peer, const GapResponse& response) {
    // A follower that archives what its upstreams prune takes their blocks in order, however many. After a snapshot it
    // would need their results too, and share its link with the new blocks. A validator must vote again soon instead.
    const bool needs_blocks = !context_.component.chain.is_validator(context_.component.self) &&
                              retention_.is_longer_than(response.retention) &&
                              response.gap_bytes != std::numeric_limits<std::uint64_t>::max();
    const std::uint64_t gap_bytes =
        needs_blocks ? std::min(response.gap_bytes, get_max_gap_bytes()) : response.gap_bytes;
    answers_[peer] = {.gap_bytes = gap_bytes, .is_snapshot_cheaper = response.is_snapshot_cheaper};
    block_holders_.erase(peer);
    if (gap_bytes > 0 && gap_bytes <= get_max_gap_bytes()) block_holders_.insert(peer);
  }
  void set_retention(RetentionLimits retention) { retention_ = retention; }
  void remove_peer(PeerIndex peer) { block_holders_.erase(peer); }
  // A gap below the size of the snapshot that was just restored is not large. The gap grows during a restore, so one
  // would otherwise lead to the next, which takes the memory of two states.
  void set_snapshot_bytes(std::uint64_t size_bytes) { snapshot_bytes_ = size_bytes; }
  void note_target_height(Height height) { target_height_ = height; }
  void clear_answers() { answers_.clear(); }

  // Polls periodically, and returns whether the answers call for a snapshot, or nothing while
  // there are too few.
  [[nodiscard]] std::optional<bool> is_gap_large(Height after_height, NextDeadline& deadline) {
    const std::vector<PeerIndex>& peers = context_.links.get_connected_peers();
    // The first peer to connect after a start must not decide alone, nor become the snapshot's only source.
    const bool is_validator = context_.component.chain.is_validator(context_.component.self);
    if (is_validator ? !context_.links.has_quorum() : peers.empty()) return std::nullopt;
    const bool is_poll_due = deadline.consume_period(next_poll_time_, kPollInterval);
    const std::size_t sufficient_count = std::min(peers.size(), 2 * context_.component.chain.get_max_faulty_count());
    std::optional<bool> is_large;
    if (is_poll_due ? !answers_.empty() : answers_.size() >= sufficient_count) {
      if (const auto send_time = std::exchange(undecided_poll_time_, {})) {
        is_urgent_ = is_validator && target_height_ > after_height && target_height_ == poll_target_height_ &&
                     deadline.get_now() >= *send_time + kDistantAnswerTime;
      }
      is_large = is_median_large();
    }
    if (is_poll_due) {
      undecided_poll_time_ = deadline.get_now();
      poll_target_height_ = target_height_;
      answers_.clear();
      context_.component.outbox.send_to_peers(peers,
                                              SyncPeerMessage{SyncRequest{kRequestId, GapRequest{after_height}}});
    }
    return is_large;
  }

  [[nodiscard]] std::size_t count_large_answers() const {
    return std::ranges::count_if(answers_, [&](const auto& answer) {
      return answer.second.gap_bytes > get_max_gap_bytes() || (is_urgent_ && answer.second.is_snapshot_cheaper);
    });
  }

  // Whether more peers than can be faulty last answered that they hold the missing blocks.
  [[nodiscard]] bool are_blocks_available() const {
    const Chain& chain = context_.component.chain;
    return block_holders_.size() > (chain.is_validator(context_.component.self)
                                        ? chain.get_max_faulty_count()
                                        : context_.links.get_connected_peers().size() / 3);
  }

  // Forgets everything about the catch-up that has ended.
  void reset() {
    answers_.clear();
    block_holders_.clear();
    snapshot_bytes_ = 0;
  }

 private:
  [[nodiscard]] std::uint64_t get_max_gap_bytes() const {
    return std::max(context_.options.snapshot_sync_gap_bytes, snapshot_bytes_);
  }
  // A tie could be f false answers of 2f. A holder's previous answer stands until its next one arrives.
  [[nodiscard]] bool is_median_large() const {
    const auto late_count =
        std::ranges::count_if(block_holders_, [&](PeerIndex peer) { return !answers_.contains(peer); });
    return 2 * count_large_answers() > answers_.size() + late_count;
  }

  DownloadContext context_;
  RetentionLimits retention_;
  std::map<PeerIndex, GapResponse> answers_;
  Height target_height_;
  Height poll_target_height_;
  std::optional<MonotonicTime> undecided_poll_time_;
  bool is_urgent_ = false;
  // Kept from poll to poll, because on a slow link the answers queue behind the blocks.
  std::set<PeerIndex> block_holders_;
  std::uint64_t snapshot_bytes_ = 0;
  MonotonicTime next_poll_time_ = MonotonicTime::min();
};

}  // namespace furrow::sync
