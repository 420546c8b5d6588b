#pragma once

#include <map>

#include "common/token_bucket.h"
#include "mempool/entry/admission_window.h"
#include "mempool/entry/fair_reserve.h"
#include "mempool/entry/signer_limiter.h"
#include "messages/session_refusals.h"

namespace furrow::mempool {

// Decides whether this validator accepts a client's request, from its session, the chain's health, the disk, its
// signer's debt and the window. How far this validator's own execution lags does not matter.
class Admission {
 public:
  // To a full window, each kind of FairReserve may add its size in this time, summed over all validators.
  static constexpr Duration kReservePeriod = std::chrono::seconds{4};
  // What oracle prices may add at each validator, per second and in one burst.
  static constexpr std::size_t kOracleReserveBytes = 128 * kKibibyte;
  // What cancels without a target may add to nearly full disks in a second, summed over all validators. Unlike other
  // cancels, they are not bounded by the open orders.
  static constexpr double kUnmatchedDiskBytesPerSecond = 16 * kKibibyte;
  // After a pause of this process, its links and the chain's health have this long to become current.
  static constexpr Duration kResumeTimeout = std::chrono::seconds{1};

  Admission(const NetworkView& view, const OpenRequests& requests, AdmissionWindow& window,
            const BudgetReporter& reporter)
      : view_{view},
        requests_{requests},
        window_{window},
        reporter_{reporter},
        signer_limiter_{view, reporter, requests} {}

  [[nodiscard]] SignerLimiter& get_signer_limiter() { return signer_limiter_; }

  void set_health(ChainHealth health);
  [[nodiscard]] ChainHealth get_health() const { return health_; }
  void set_disk_status(DiskStatus status) { disk_ = status; }
  void handle_resumption(MonotonicTime now) { resume_end_time_ = now + kResumeTimeout; }
  void update_follower_link(LinkChanged change);

  // Whether answers should wait for the next health, which shows either a certificate or a reason to refuse.
  // On a draining validator, they wait for the commit of the accepted requests.
  [[nodiscard]] bool is_health_uncertain(MonotonicTime now) const;
  // Returns the refusal, if any. It keeps one that `entry` already has.
  [[nodiscard]] std::optional<ErrorCode> admit_request(const SubmitRequests::Entry& entry,
                                                       std::optional<PeerIndex> follower, MonotonicTime now);
  // Tells the gateway and the followers if the answer for a new order has changed.
  void report_change(NextDeadline& deadline);

 private:
  void report_to_followers(std::optional<ErrorCode> refusal);
  [[nodiscard]] AdmissionReport make_report(std::optional<ErrorCode> refusal) const;
  // Decides without regard to the request's session.
  [[nodiscard]] std::optional<ErrorCode> apply_limits(const SubmitRequests::Entry& entry,
                                                      std::optional<PeerIndex> follower, MonotonicTime now);
  // The refusals that no reserve overrides.
  [[nodiscard]] std::optional<ErrorCode> find_refusal(const SubmitRequests::Entry& entry, MonotonicTime now) const;
  [[nodiscard]] bool is_within_peer_quotas(double share) const;
  // Requests that do not execute use up the balance. That is no overload, so the window does not learn of it.
  [[nodiscard]] bool is_within_balance(double share, MonotonicTime now) const;
  [[nodiscard]] bool take_window_space(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                       MonotonicTime now);
  [[nodiscard]] bool take_disk_space(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                     MonotonicTime now);
  [[nodiscard]] double compute_reserve_bytes_per_s() const;

  const NetworkView& view_;
  const OpenRequests& requests_;
  AdmissionWindow& window_;
  const BudgetReporter& reporter_;
  SignerLimiter signer_limiter_;
  SessionRefusals session_refusals_{view_.context.random_seed};
  ChainHealth health_ = ChainHealth::no_quorum;
  DiskStatus disk_;
  MonotonicTime resume_end_time_ = MonotonicTime::min();
  // One sender's two requests of 256 cancels fit these two.
  FairReserve cancel_reserve_{16 * kKibibyte};
  FairReserve unmatched_cancel_reserve_{16 * kKibibyte};
  FairReserve small_client_reserve_{2 * kMaxRequestBytes};
  FairReserve unmatched_disk_reserve_{2 * kMaxRequestBytes};
  TokenBucket oracle_reserve_{kOracleReserveBytes, kOracleReserveBytes};
  std::optional<ErrorCode> reported_refusal_ = ErrorCode::recovering;
  std::map<PeerIndex, AdmissionReport> follower_reports_;  // The last to each follower that has ever had a link.
};

}  // namespace furrow::mempool
