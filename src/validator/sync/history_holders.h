#pragma once

#include <map>

#include "common/deadline.h"
#include "messages/link_table.h"

namespace furrow::sync {

// Counts the connected validators that hold this node's history. A validator that lacks part of it shows that: it
// downloads a snapshot, and then asks every peer each second for its missing heights, until it has them.
class HistoryHolders {
 public:
  // A peer is no holder for this long after it has shown a gap.
  static constexpr Duration kGapLifetime = std::chrono::seconds{5};

  void record_gap(PeerIndex validator, MonotonicTime now) { gap_end_times_[validator] = now + kGapLifetime; }

  [[nodiscard]] std::size_t count_peers(const LinkTable& links, NextDeadline& deadline) {
    std::erase_if(gap_end_times_, [&](const auto& entry) { return deadline.poll_timer(entry.second); });
    const auto gap_count =
        std::ranges::count_if(gap_end_times_, [&](const auto& entry) { return links.is_up(entry.first); });
    return links.get_connected_peers().size() - static_cast<std::size_t>(gap_count);
  }

  // As of the last call of count_peers.
  [[nodiscard]] bool is_holder(const LinkTable& links, PeerIndex peer) const {
    return links.is_up(peer) && !gap_end_times_.contains(peer);
  }

 private:
  std::map<PeerIndex, MonotonicTime> gap_end_times_;
};

}  // namespace furrow::sync
