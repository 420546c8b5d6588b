#include "mempool/entry/admission.h"

namespace furrow::mempool {
namespace {

// Cancels and oracle prices may fill this multiple of the window.
constexpr double kPriorityWindowScale = 1.1;
// For each RequestPriority, the share of this validator's quotas and budget at its peers that it may fill.
constexpr std::array kQuotaShares{0.85, 0.92, 0.98};

// Overload starts and ends many times a second, so a follower learns of it only from each request's refusal.
AdmissionReport make_report(std::optional<ErrorCode> refusal) {
  return {refusal == ErrorCode::overloaded ? std::nullopt : refusal};
}

}  // namespace

bool Admission::is_within_peer_quotas(RequestPriority priority, MonotonicTime now) const {
  const double share = kQuotaShares.at(static_cast<std::size_t>(priority));
  const auto fits = [&](std::size_t used, std::size_t quota) {
    return static_cast<double>(used) < share * static_cast<double>(quota);
  };
  const PeerIndex self = view_.context.self;
  return fits(view_.pool.get_candidates(self).size(), BatchPool::kMaxCandidatesPerAuthor) &&
         fits(requests_.get_size_bytes() + view_.pool.get_unlisted_bytes(self), view_.options.author_quota_bytes) &&
         view_.budgets.get_unexecuted_balance(self, now) > (1 - share) * AuthorBudgets::kUnexecutedBurstBytes;
}

std::optional<ErrorCode> Admission::find_refusal(RequestPriority priority, MonotonicTime now) const {
  const ChainHealth health = is_health_uncertain(now) ? ChainHealth::uncertain : health_;
  if (health == ChainHealth::no_quorum) return ErrorCode::no_quorum;
  if (health == ChainHealth::recovering) return ErrorCode::recovering;
  if (disk_.is_reserve_exhausted || (disk_.is_nearly_full && priority == RequestPriority::normal))
    return ErrorCode::disk_full;
  if (health == ChainHealth::stalled) return ErrorCode::consensus_stalled;
  if (!is_within_peer_quotas(priority, now)) return ErrorCode::overloaded;
  return std::nullopt;
}

std::optional<ErrorCode> Admission::admit_request(const SubmitRequests::Entry& entry, MonotonicTime now) {
  if (const auto refusal = find_refusal(entry.priority, now)) return refusal;
  const bool is_admitted = take_window_space(entry, now);
  window_.record_submission(entry.request.bytes.size(), is_admitted, now);
  return is_admitted ? std::nullopt : std::optional{ErrorCode::overloaded};
}

bool Admission::take_window_space(const SubmitRequests::Entry& entry, MonotonicTime now) {
  if (entry.priority == RequestPriority::normal) return window_.has_capacity(1);
  if (window_.has_capacity(kPriorityWindowScale)) return true;
  if (entry.priority == RequestPriority::oracle) return oracle_reserve_.take_tokens(entry.request.bytes.size(), now);
  if (cancel_reserve_us_.is_in_debt(now)) return false;
  // All validators' reserves together must stay well below the capacity, however low that is.
  const std::size_t network_bytes = entry.request.bytes.size() * view_.context.chain.get_validator_count();
  cancel_reserve_us_.charge_tokens((kCancelReservePeriod * network_bytes / window_.get_size_bytes()).count(), now);
  return true;
}

void Admission::report_change(NextDeadline& deadline) {
  deadline.schedule_wakeup(resume_end_time_);
  std::optional<ErrorCode> refusal = find_refusal(RequestPriority::normal, deadline.get_now());
  if (!refusal && !window_.has_capacity(1)) refusal = ErrorCode::overloaded;
  const std::optional<ErrorCode> previous_refusal = std::exchange(reported_refusal_, refusal);
  if (previous_refusal == refusal) return;
  view_.context.outbox.send<GatewayInput>(AdmissionChanged{refusal});
  const AdmissionReport report = make_report(refusal);
  if (!followers_.empty() && report.refusal != make_report(previous_refusal).refusal) {
    view_.context.outbox.send_to_peers(followers_, report);
  }
}

void Admission::update_follower_link(LinkChanged change) {
  std::erase(followers_, change.peer);
  if (!change.is_up) return;
  followers_.push_back(change.peer);
  view_.context.outbox.send_to_peer(change.peer, make_report(reported_refusal_));
}

}  // namespace furrow::mempool
