#pragma once

#include "consensus/replica.h"

namespace furrow::consensus {

// The validator's one judgement of whether the chain commits.
class HealthMonitor {
 public:
  // Beyond the block interval. Faulty peers can lengthen the view timeout, but cannot lengthen this time.
  static constexpr Duration kMaxCertificateDelay = std::chrono::milliseconds{600};
  // A certificate can still arrive 1.5 round trips after a quorum loss, so the delay is that much shorter, down to
  // this.
  static constexpr Duration kMinCertificateDelay = std::chrono::milliseconds{250};
  static constexpr Duration kMinStallTimeout = std::chrono::seconds{1};
  // Beyond four block intervals. It detects a run of view changes, in which certificates form and commit nothing.
  static constexpr Duration kMaxCommitDelay = std::chrono::seconds{4};

  explicit HealthMonitor(const Replica& replica) : replica_{replica} {}

  // Schedules a wakeup for the next change that needs no input.
  [[nodiscard]] ChainHealth poll_health(NextDeadline& deadline);

 private:
  // The earliest time at which the latest certificate can have arrived.
  [[nodiscard]] MonotonicTime poll_certificate_time(NextDeadline& deadline);

  const Replica& replica_;
  MonotonicTime certificate_time_;
  MonotonicTime counted_start_time_;  // Of the height that certificate_time_ describes.
  // Until that time, a certificate may have waited in a socket for this long.
  MonotonicTime backlog_end_time_;
  Duration backlog_age_{};
  // Only a certificate ends a stall; a timeout that has grown does not.
  std::optional<MonotonicTime> stalled_height_start_time_;
};

}  // namespace furrow::consensus
