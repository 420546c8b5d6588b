#include "mempool/entry/admission.h"

namespace furrow::mempool {
namespace {

// Cancels and oracle prices may fill this multiple of the window.
constexpr double kPriorityWindowScale = 1.1;
// For each RequestPriority, the share of this validator's quotas and budget at its peers that it may fill.
constexpr std::array kQuotaShares{0.85, 0.92, 0.98};
// The same two for the orders of small clients.
constexpr double kSmallClientWindowScale = 1.05;
constexpr double kSmallClientQuotaShare = 0.89;
// A follower's resends arrive within this time of its restart.
constexpr Duration kResendPeriod = std::chrono::milliseconds{250};

double get_quota_share(const SubmitRequests::Entry& entry) {
  return std::max(kQuotaShares.at(static_cast<std::size_t>(entry.priority)),
                  entry.is_from_small_client ? kSmallClientQuotaShare : 0);
}

}  // namespace

bool Admission::is_within_peer_quotas(double share, MonotonicTime now) const {
  const auto fits = [&](std::size_t used, std::size_t quota) {
    return static_cast<double>(used) < share * static_cast<double>(quota);
  };
  const PeerIndex self = view_.context.self;
  return fits(view_.pool.get_candidates(self).size(), BatchPool::kMaxCandidatesPerAuthor) &&
         fits(requests_.get_size_bytes() + view_.pool.get_unlisted_bytes(self), view_.options.author_quota_bytes) &&
         fits(requests_.get_size_bytes() + view_.get_uncommitted_cost_bytes(self),
              reporter_.find_warned_balance(now).value_or(view_.budgets.get_unexecuted_balance(self, now)));
}

std::optional<ErrorCode> Admission::find_refusal(const SubmitRequests::Entry& entry, MonotonicTime now) const {
  const ChainHealth health = is_health_uncertain(now) ? ChainHealth::uncertain : health_;
  if (health == ChainHealth::no_quorum) return ErrorCode::no_quorum;
  if (health == ChainHealth::recovering) return ErrorCode::recovering;
  if (disk_.is_reserve_exhausted || (disk_.is_nearly_full && entry.priority == RequestPriority::normal))
    return ErrorCode::disk_full;
  if (health == ChainHealth::stalled) return ErrorCode::consensus_stalled;
  if (!is_within_peer_quotas(get_quota_share(entry), now)) return ErrorCode::overloaded;
  return std::nullopt;
}

std::optional<ErrorCode> Admission::admit_request(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                                  MonotonicTime now) {
  std::optional<ErrorCode> refusal = find_refusal(entry, now);
  if (follower) refusal = persist_refusal(*follower, refusal);
  if (refusal == ErrorCode::overloaded) window_.record_submission(entry.request.bytes.size(), false, now);
  if (refusal) return refusal;
  if (!signer_limiter_.is_within_limit(entry, follower, now)) return ErrorCode::rate_limited;
  // A short quorum loss looks like a saturated uplink. A resent cancel would then overtake the refused order before it.
  const auto found = follower ? followers_.find(*follower) : followers_.end();
  const bool is_resend = found != followers_.end() && now < found->second.resend_end_time;
  const bool is_admitted = (is_resend && window_.fits_backlog(1)) || take_window_space(entry, now);
  window_.record_submission(entry.request.bytes.size(), is_admitted, now);
  if (!is_admitted) return ErrorCode::overloaded;
  signer_limiter_.record_admission(entry, follower);
  return std::nullopt;
}

bool Admission::take_window_space(const SubmitRequests::Entry& entry, MonotonicTime now) {
  if (entry.priority == RequestPriority::normal) {
    if (!entry.is_from_small_client) return window_.has_capacity(1);
    return window_.has_capacity(kSmallClientWindowScale) || take_reserve(small_client_reserve_us_, entry, now);
  }
  if (window_.has_capacity(kPriorityWindowScale)) return true;
  if (entry.priority == RequestPriority::oracle) return oracle_reserve_.take_tokens(entry.request.bytes.size(), now);
  return take_reserve(cancel_reserve_us_, entry, now);
}

bool Admission::take_reserve(TokenBucket& reserve_us, const SubmitRequests::Entry& entry, MonotonicTime now) const {
  if (reserve_us.is_in_debt(now)) return false;
  // All validators' reserves together must stay well below the capacity, however low that is.
  const std::size_t network_bytes = entry.request.bytes.size() * view_.context.chain.get_validator_count();
  reserve_us.charge_tokens((kCancelReservePeriod * network_bytes / window_.get_size_bytes()).count(), now);
  return true;
}

void Admission::report_change(NextDeadline& deadline) {
  deadline.schedule_wakeup(resume_end_time_);
  std::optional<ErrorCode> refusal = find_refusal({}, deadline.get_now());
  if (!refusal && !window_.has_capacity(1)) refusal = ErrorCode::overloaded;
  if (std::exchange(reported_refusal_, refusal) != refusal)
    view_.context.outbox.send<GatewayInput>(AdmissionChanged{refusal});
  for (auto& [peer, follower] : followers_) report_to_follower(peer, follower, make_report(refusal));
}

// Overload starts and ends many times a second, so a follower learns of it only from each request's refusal.
AdmissionReport Admission::make_report(std::optional<ErrorCode> refusal) const {
  return {refusal == ErrorCode::overloaded ? std::nullopt : refusal,
          refusal == ErrorCode::disk_full && disk_.is_reserve_exhausted};
}

void Admission::report_to_follower(PeerIndex peer, Follower& follower, AdmissionReport report) const {
  if (std::exchange(follower.last_report, report) != report) view_.context.outbox.send_to_peer(peer, report);
}

std::optional<ErrorCode> Admission::persist_refusal(PeerIndex peer, std::optional<ErrorCode> refusal) {
  const auto found = followers_.find(peer);
  if (found == followers_.end()) return refusal;
  Follower& follower = found->second;
  if (refusal == ErrorCode::no_quorum || refusal == ErrorCode::recovering || refusal == ErrorCode::consensus_stalled) {
    follower.persistent_refusal = refusal;
    report_to_follower(peer, follower, {refusal});
  }
  return refusal ? refusal : follower.persistent_refusal;
}

void Admission::restart_forwarding(PeerIndex follower, MonotonicTime now) {
  const auto found = followers_.find(follower);
  if (found == followers_.end()) return;
  found->second.persistent_refusal.reset();
  found->second.resend_end_time = now + kResendPeriod;
}

void Admission::update_follower_link(LinkChanged change) {
  // Requests from the closed link may still wait for their answer.
  followers_[change.peer].persistent_refusal = ErrorCode::no_quorum;
  if (!change.is_up) return;
  const AdmissionReport report = make_report(reported_refusal_);
  followers_[change.peer].last_report = report;
  view_.context.outbox.send_to_peer(change.peer, report);
}

}  // namespace furrow::mempool
