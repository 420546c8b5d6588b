#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/deadline.h"
#include "messages/link_table.h"

namespace furrow::sync {

// Counts the connected validators that hold this node's history. A validator that lacks part of it shows that: it
// downloads a snapshot, and then asks every peer each second for its missing heights, until it has them. So a peer on a
// new link is no holder until it has opened its storage, has caught up, and has had kGapLifetime to show a gap.
class HistoryHolders {
 public:
  // A peer is no holder for this long after it has shown a gap.
  static constexpr Duration kGapLifetime = std::chrono::seconds{5};

  void record_gap(PeerIndex validator, MonotonicTime now) { gap_end_times_[validator] = now + kGapLifetime; }

  // From the peer's HistoryReport.
  void set_backfilling(PeerIndex validator, bool is_backfilling) {
    backfilling_peers_.erase(validator);
    if (is_backfilling) backfilling_peers_.insert(validator);
  }

  void handle_link_change(LinkChanged change, bool has_history) {
    backfilling_peers_.erase(change.peer);
    unchecked_end_times_.erase(change.peer);
    if (change.is_up && has_history) unchecked_end_times_[change.peer] = std::nullopt;
  }

  // A node that starts without history has nothing that a peer could lack.
  void clear_unchecked_peers() { unchecked_end_times_.clear(); }

  void record_open_storage(PeerIndex validator, MonotonicTime now) {
    const auto entry = unchecked_end_times_.find(validator);
    if (entry != unchecked_end_times_.end() && !entry->second) entry->second = now + kGapLifetime;
  }

  void record_catch_up(PeerIndex validator, MonotonicTime now) {
    const auto entry = unchecked_end_times_.find(validator);
    if (entry != unchecked_end_times_.end()) entry->second = now + kGapLifetime;
  }

  [[nodiscard]] std::size_t count_peers(const LinkTable& links, NextDeadline& deadline) {
    std::erase_if(gap_end_times_, [&](const auto& entry) { return deadline.poll_timer(entry.second); });
    std::erase_if(unchecked_end_times_,
                  [&](const auto& entry) { return entry.second && deadline.poll_timer(*entry.second); });
    if (gap_end_times_.empty() && unchecked_end_times_.empty() && backfilling_peers_.empty())
      return links.get_connected_peers().size();
    return static_cast<std::size_t>(
        std::ranges::count_if(links.get_connected_peers(), [&](PeerIndex peer) { return is_holder(links, peer); }));
  }

  // As of the last call of count_peers.
  [[nodiscard]] bool is_holder(const LinkTable& links, PeerIndex peer) const {
    return links.is_up(peer) && !gap_end_times_.contains(peer) && !unchecked_end_times_.contains(peer) &&
           !backfilling_peers_.contains(peer);
  }

 private:
  std::map<PeerIndex, MonotonicTime> gap_end_times_;
  // The peers on new links. The time is absent until the peer has opened its storage.
  std::map<PeerIndex, std::optional<MonotonicTime>> unchecked_end_times_;
  std::set<PeerIndex> backfilling_peers_;
};

}  // namespace furrow::sync
