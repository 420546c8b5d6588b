#pragma once

#include <map>

#include "common/deadline.h"
#include "protocol/genesis.h"

namespace furrow::sync {

// The heights that peers are about to download, which pruning spares for a limited time.
class HistoryLeases {
 public:
  static constexpr Duration kLeaseDuration = std::chrono::seconds{10};
  // Whatever peers request, all leases are ignored for kPruningPause at least once in kMaxPruningDelay.
  static constexpr Duration kMaxPruningDelay = std::chrono::minutes{10};
  static constexpr Duration kPruningPause = std::chrono::seconds{3};

  void set_lease(PeerIndex peer, Height after_height, MonotonicTime now) {
    leases_[peer] = {after_height, now + kLeaseDuration};
  }
  // Keeps the lower height of an existing lease, because a peer that skips blocks by a snapshot backfills them later.
  void extend_lease(PeerIndex peer, Height after_height, MonotonicTime now) {
    const auto lease = leases_.find(peer);
    set_lease(peer, lease == leases_.end() ? after_height : std::min(after_height, lease->second.after_height), now);
  }
  void renew_lease(PeerIndex peer, MonotonicTime now) {
    if (const auto lease = leases_.find(peer); lease != leases_.end()) lease->second.expiry_time = now + kLeaseDuration;
  }

  // Returns the height above which nothing should be pruned.
  [[nodiscard]] std::optional<Height> poll_retained_height(NextDeadline& deadline) {
    const MonotonicTime now = deadline.get_now();
    std::erase_if(leases_, [&](const auto& entry) { return deadline.poll_timer(entry.second.expiry_time); });
    if (is_retaining_) {
      pause_end_time_ = now + kPruningPause;
    } else if (deadline.poll_timer(pause_end_time_)) {
      pause_start_time_ = now + kMaxPruningDelay;
    }
    is_retaining_ = !leases_.empty() && !deadline.poll_timer(pause_start_time_);
    if (!is_retaining_) return std::nullopt;
    const auto get_height = [](const auto& entry) { return entry.second.after_height; };
    return get_height(*std::ranges::min_element(leases_, {}, get_height));
  }

 private:
  struct Lease {
    Height after_height;
    MonotonicTime expiry_time;
  };

  std::map<PeerIndex, Lease> leases_;
  bool is_retaining_ = false;
  MonotonicTime pause_start_time_;
  MonotonicTime pause_end_time_ = MonotonicTime::min();
};

}  // namespace furrow::sync
