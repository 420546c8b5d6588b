#pragma once

#include "common/deadline.h"
#include "follower/follower.h"

namespace furrow::follower {

// Tracks the condition of a follower's upstream validators, and which of them gets its requests.
class UpstreamSelector {
 public:
  // `peers` is in order of preference.
  UpstreamSelector(const ComponentContext& context, const std::vector<PeerIndex>& peers, const UpstreamNames& names);

  [[nodiscard]] std::optional<PeerIndex> get_active_peer() const {
    return active_ == nullptr ? std::nullopt : std::optional{active_->peer};
  }
  // Why requests of normal priority cannot be forwarded, if they cannot.
  [[nodiscard]] std::optional<ErrorCode> find_refusal() const;

  // Chooses an upstream if none is active. Returns whether one has become active.
  [[nodiscard]] bool select_upstream(NextDeadline& deadline);

  void end_suspensions(ErrorCode code);

  // Each of the following can leave no upstream active. The last three require one.

  void set_refusal(PeerIndex peer, const AdmissionReport& report);
  // The upstream is not used for `duration`, during which clients hear `code` if there is no other.
  void suspend_active(Duration duration, ErrorCode code, std::string_view reason, MonotonicTime now);
  // Of `request_count` requests sent to the active upstream, `failed_count` were refused or did not commit in time.
  void record_deliveries(std::size_t request_count, std::size_t failed_count);
  // Leaves the active upstream if too many of its deliveries failed and another has no such record.
  void review_deliveries(MonotonicTime now);

 private:
  struct Upstream {
    PeerIndex peer = 0;
    std::string name;
    std::optional<ErrorCode> refusal = ErrorCode::no_quorum;
    bool is_disk_reserve_exhausted = false;
    MonotonicTime suspension_end_time = MonotonicTime::min();
    ErrorCode suspension_code = ErrorCode::no_quorum;
    // Until then it is used only if no other upstream is better.
    MonotonicTime penalty_end_time = MonotonicTime::min();

    // A nearly full disk still admits the higher priorities.
    [[nodiscard]] bool admits_requests() const {
      return !refusal || (refusal == ErrorCode::disk_full && !is_disk_reserve_exhausted);
    }
    [[nodiscard]] bool is_healthy(MonotonicTime now) const { return !refusal && penalty_end_time <= now; }
  };

  [[nodiscard]] bool has_healthy_upstream(MonotonicTime now) const;
  void release_active(std::string_view reason);
  [[nodiscard]] const std::string& get_active_name() const { return active_->name; }

  std::vector<Upstream> upstreams_;
  Upstream* active_ = nullptr;  // Points into upstreams_.
  // The deliveries since the last review.
  std::size_t request_count_ = 0;
  std::size_t failed_count_ = 0;
  MonotonicTime next_review_time_;
  Metric& usable_count_gauge_;
  Metric& failover_count_;
};

}  // namespace furrow::follower
