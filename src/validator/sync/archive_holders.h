#pragma once

#include <map>

#include "sync/gap_poll.h"
#include "sync/history_holders.h"

namespace furrow::sync {

// Tracks the archives: the connected validators without a retention limit. A validator with a limit reports that on
// each link, by a HistoryRequest without gaps, which release 0.5.0 accepts and never sends.
class ArchiveHolders {
 public:
  explicit ArchiveHolders(const ComponentContext& context) : context_{context} {}

  void set_retention(const RetentionLimits& retention, const LinkTable& links) {
    has_limit_ = retention != RetentionLimits{} && context_.chain.is_validator(context_.self);
    for (const PeerIndex peer : links.get_connected_peers()) report_limit(peer);
  }

  void handle_link_change(LinkChanged change) {
    peers_.erase(change.peer);
    if (change.is_up && context_.chain.is_validator(change.peer)) report_limit(change.peer);
  }

  void observe_message(PeerIndex peer, const SyncPeerMessage& message, MonotonicTime now) {
    if (!context_.chain.is_validator(peer)) return;
    if (std::holds_alternative<CommitAnnouncement>(message)) peers_[peer].is_storage_open = true;
    const auto* const request = std::get_if<SyncRequest>(&message);
    const auto* const history = request != nullptr ? std::get_if<HistoryRequest>(&request->body) : nullptr;
    if (history == nullptr) return;
    if (history->gaps.empty()) {
      peers_[peer].has_limit = true;
    } else {
      // Unlike in HistoryHolders, heights that this node has pruned count too.
      peers_[peer].gap_end_time = now + HistoryHolders::kGapLifetime;
    }
  }

  struct Archives {
    std::vector<PeerIndex> validators;  // The complete archives, or else all others.
    std::vector<PeerIndex> unchecked;   // If none is complete: those that have requested no history.
  };

  // Empty if no validator is known to have a limit.
  [[nodiscard]] Archives list_archives(const HistoryHolders& holders, const LinkTable& links, bool is_backfilling,
                                       NextDeadline& deadline) const {
    if (!has_limit_ && std::ranges::none_of(peers_, [](const auto& entry) { return entry.second.has_limit; }))
      return {};
    std::vector<PeerIndex> complete;
    std::vector<PeerIndex> incomplete;
    std::vector<PeerIndex> unchecked;
    if (!has_limit_) (is_backfilling ? incomplete : complete).push_back(context_.self);
    for (const auto& [index, peer] : peers_) {
      if (peer.has_limit || !peer.is_storage_open) continue;
      const bool has_gap = !deadline.poll_timer(peer.gap_end_time);
      const bool is_complete = !has_gap && holders.is_holder(links, index);
      (is_complete ? complete : incomplete).push_back(index);
      if (!has_gap && !is_complete) unchecked.push_back(index);
    }
    return complete.empty() ? Archives{incomplete, unchecked} : Archives{complete, {}};
  }

 private:
  struct Peer {
    bool has_limit = false;
    bool is_storage_open = false;  // A validator knows its limits only from then on.
    MonotonicTime gap_end_time = MonotonicTime::min();
  };

  // Sync ignores the answer, which has this request id and is no GapResponse.
  void report_limit(PeerIndex peer) const {
    if (has_limit_)
      context_.outbox.send_to_peer(peer, SyncPeerMessage{SyncRequest{GapPoll::kRequestId, HistoryRequest{}}});
  }

  const ComponentContext& context_;
  std::map<PeerIndex, Peer> peers_;
  bool has_limit_ = false;
};

}  // namespace furrow::sync
