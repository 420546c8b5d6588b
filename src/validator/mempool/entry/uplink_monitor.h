#pragma once

#include <set>

#include "mempool/network_view.h"

namespace furrow::mempool {

// Detects that this validator's batches queue in its uplink. A late commit cannot show that, because faulty leaders
// cause one too. So while a batch is overdue, a probe follows it through the bulk lane. More than f peers are honest
// and answer, whatever the leaders do.
class UplinkMonitor {
 public:
  // A probe may take this long, plus the unloaded rounds that TCP's slow start needs after a step in the load.
  static constexpr Duration kMaxQueueDelay = std::chrono::milliseconds{500};
  static constexpr int kSlowStartRoundCount = 6;

  explicit UplinkMonitor(const NetworkView& view) : view_{view} {}

  // From a late probe until one that is answered in time.
  [[nodiscard]] bool is_saturated() const { return is_saturated_; }
  [[nodiscard]] bool has_open_probe() const { return reply_deadline_.has_value(); }
  // Whether the open probe has taken longer than the distance explains.
  [[nodiscard]] bool is_probe_delayed(MonotonicTime now) const {
    return reply_deadline_ && now > probe_time_ + view_.rounds.get_listing_timeout();
  }
  [[nodiscard]] bool has_queue(MonotonicTime now) const { return is_saturated_ || is_probe_delayed(now); }

  void record_reply(PeerIndex peer, UplinkProbeReply reply, MonotonicTime now) {
    if (!reply_deadline_ || reply.probe_number != probe_number_) return;
    replying_peers_.insert(peer);
    if (replying_peers_.size() <= view_.context.chain.get_max_faulty_count()) return;
    is_saturated_ = now > *reply_deadline_;
    reply_deadline_.reset();
  }

  void handle_new_link(PeerIndex peer) const {
    if (reply_deadline_) view_.context.outbox.send_to_peer(peer, UplinkProbe{probe_number_});
  }

  void advance(UnixTimeMs unix_ms, NextDeadline& deadline) {
    // A link's queue ends with the link.
    if (!view_.links.has_quorum()) return discard_probe();
    if (reply_deadline_) {
      if (deadline.poll_timer(*reply_deadline_)) is_saturated_ = true;
      // A full queue may have dropped the probe or its replies.
      if (deadline.consume_period(next_probe_time_, kMaxQueueDelay)) send_probe();
      return;
    }
    const std::optional<MonotonicTime> seal_time = view_.find_own_unlisted_time(unix_ms);
    if (!is_saturated_ && !(seal_time && deadline.poll_timer(*seal_time + view_.rounds.get_overdue_age()) &&
                            deadline.consume_period(next_probe_time_, 4 * view_.get_broadcast_spacing()))) {
      return;
    }
    replying_peers_.clear();
    reply_deadline_ =
        deadline.get_now() + kMaxQueueDelay + kSlowStartRoundCount * view_.rounds.get_unloaded_round_time();
    deadline.schedule_wakeup(*reply_deadline_);
    probe_time_ = deadline.get_now();
    ++probe_number_;
    send_probe();
  }

  // A timer fired `lateness` after its time, so the replies have waited as long for this process.
  void record_late_wakeup(Duration lateness) {
    if (!reply_deadline_) return;
    probe_time_ += lateness;
    *reply_deadline_ += lateness;
  }

  // Call it after a pause of this process, which says nothing about the uplink.
  void discard_probe() {
    reply_deadline_.reset();
    is_saturated_ = false;
  }

 private:
  void send_probe() const {
    view_.context.outbox.send_to_peers(view_.links.get_connected_peers(), UplinkProbe{probe_number_});
  }

  const NetworkView& view_;
  std::uint64_t probe_number_ = 0;
  std::optional<MonotonicTime> reply_deadline_;  // Set while the probe has at most f replies.
  MonotonicTime probe_time_;
  std::set<PeerIndex> replying_peers_;
  MonotonicTime next_probe_time_;
  bool is_saturated_ = false;
};

}  // namespace furrow::mempool
