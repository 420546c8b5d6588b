#pragma once

#include <map>
#include <set>

#include "common/deadline.h"
#include "gateway/monitoring/version.h"
#include "messages/component.h"

namespace furrow::gateway {

// Exchanges VotingStatus with the other validators, and counts those that vote. Certificates cannot show them, because
// they hold only the fastest quorum's votes. The reports are unverified, and serve only for monitoring.
class VotingPeers {
 public:
  static constexpr Duration kReportInterval = std::chrono::seconds{1};
  // A peer that is frozen keeps its link for longer than this.
  static constexpr Duration kReportLifetime = std::chrono::seconds{3};

  // Both arguments outlive this object.
  VotingPeers(const ComponentContext& context, const std::set<PeerIndex>& linked_validators)
      : context_{context}, linked_validators_{linked_validators} {}

  void handle_report(PeerIndex peer, const VotingStatus& status, MonotonicTime now) {
    remove_peer(peer);
    if (status.is_voting && linked_validators_.contains(peer)) expiry_times_[peer] = now + kReportLifetime;
  }
  void remove_peer(PeerIndex peer) { expiry_times_.erase(peer); }

  void send_reports(bool is_voting, NextDeadline& deadline) {
    const bool has_changed = std::exchange(is_voting_, is_voting) != is_voting;
    const bool is_due = is_voting && deadline.consume_period(next_report_time_, kReportInterval);
    if (!has_changed && !is_due) return;
    context_.outbox.send_to_peers(std::vector(linked_validators_.begin(), linked_validators_.end()),
                                  GatewayPeerMessage{VotingStatus{is_voting, std::string{get_program_version()}}});
  }

  [[nodiscard]] bool is_voting(PeerIndex peer, MonotonicTime now) const {
    return expiry_times_.contains(peer) && now < expiry_times_.at(peer);
  }
  [[nodiscard]] std::uint32_t count_peers(MonotonicTime now) const {
    return std::ranges::count_if(expiry_times_, [&](const auto& entry) { return now < entry.second; });
  }

 private:
  const ComponentContext& context_;
  const std::set<PeerIndex>& linked_validators_;
  std::map<PeerIndex, MonotonicTime> expiry_times_;
  bool is_voting_ = false;
  MonotonicTime next_report_time_ = MonotonicTime::min();
};

}  // namespace furrow::gateway
