#include "mempool/entry/admission.h"

#include <boost/container_hash/hash.hpp>

namespace furrow::mempool {
namespace {

// Cancels and oracle prices may fill this multiple of the window.
constexpr double kPriorityWindowScale = 1.1;
// For each RequestPriority, the share of this validator's quotas and budget at its peers that it may fill.
constexpr std::array kQuotaShares{0.85, 0.89, 0.92, 0.98};
// The same two for the orders of small clients.
constexpr double kSmallClientWindowScale = 1.05;
constexpr double kSmallClientQuotaShare = 0.89;
// Through their reserve, cancels can displace this share of what the validator's clients commit.
constexpr double kCancelCommitShare = 0.5;
// Beyond this multiple of the window, the reserves have overfilled it, and the cancels lose that share.
constexpr double kMaxCancelWindowScale = 1.5;
// Each other reserve adds at most this share of the capacity.
constexpr double kMaxReserveCapacityShare = 0.125;

bool fits_share(std::size_t used, double share, std::size_t quota) {
  return static_cast<double>(used) < share * static_cast<double>(quota);
}

double get_quota_share(const SubmitRequests::Entry& entry) {
  return std::max(kQuotaShares.at(static_cast<std::size_t>(entry.priority)),
                  entry.is_from_small_client ? kSmallClientQuotaShare : 0);
}

// As in the gateway's limits, an account's owner key is one sender, and all its trade keys are another.
std::size_t hash_sender(ByteView encoded_request) {
  const PublicKey signer = read_signer(encoded_request);
  // RequestBody::owner follows the signer, after a byte that says whether it is present.
  const bool has_owner = encoded_request.size() > PublicKey::size() && encoded_request[PublicKey::size()] != 0;
  const PublicKey owner = has_owner ? read_signer(encoded_request.subspan(PublicKey::size() + 1)) : signer;
  return boost::hash_value(std::pair{owner, owner == signer});
}

// A follower's clients count as one address.
bool take_reserve_bytes(FairReserve& reserve, const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                        double bytes_per_s, MonotonicTime now) {
  return reserve.take_bytes(follower ? *follower : entry.address_hash, hash_sender(entry.request.bytes),
                            entry.request.bytes.size(), bytes_per_s, now);
}

}  // namespace

bool Admission::is_within_peer_quotas(double share) const {
  const PeerIndex self = view_.context.self;
  return fits_share(view_.pool.get_candidates(self).size(), share, BatchPool::kMaxCandidatesPerAuthor) &&
         fits_share(requests_.get_size_bytes() + view_.pool.get_unlisted_bytes(self), share,
                    view_.options.author_quota_bytes);
}

bool Admission::is_within_balance(double share, MonotonicTime now) const {
  const PeerIndex self = view_.context.self;
  return fits_share(requests_.get_size_bytes() + view_.get_uncommitted_cost_bytes(self), share,
                    reporter_.find_warned_balance(now).value_or(view_.budgets.get_unexecuted_balance(self, now)));
}

void Admission::set_health(ChainHealth health) {
  health_ = health;
  // Before any refusal, so that a follower moves all its undecided requests to another upstream, in order.
  if (health == ChainHealth::draining) report_to_followers(ErrorCode::no_quorum);
}

bool Admission::is_health_uncertain(MonotonicTime now) const {
  // A client sends a refused request to another validator, where it could overtake an accepted request of its session.
  // That one would then never execute.
  if (health_ == ChainHealth::draining)
    return !requests_.get_entries().empty() || !view_.pool.get_candidates(view_.context.self).empty();
  return health_ == ChainHealth::uncertain || (health_ != ChainHealth::healthy && now < resume_end_time_);
}

std::optional<ErrorCode> Admission::find_refusal(const SubmitRequests::Entry& entry, MonotonicTime now) const {
  const ChainHealth health = is_health_uncertain(now) ? ChainHealth::uncertain : health_;
  if (health == ChainHealth::no_quorum || health == ChainHealth::draining) return ErrorCode::no_quorum;
  if (health == ChainHealth::recovering) return ErrorCode::recovering;
  if (disk_.is_reserve_exhausted || (disk_.is_nearly_full && entry.priority == RequestPriority::normal))
    return ErrorCode::disk_full;
  if (health == ChainHealth::stalled) return ErrorCode::consensus_stalled;
  if (!is_within_balance(get_quota_share(entry), now)) return ErrorCode::overloaded;
  return std::nullopt;
}

std::optional<ErrorCode> Admission::admit_request(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                                  MonotonicTime now) {
  bool is_inherited = true;
  const auto refusal =
      session_refusals_.decide_request(follower ? *follower : entry.address_hash, entry.request.bytes, now, [&] {
        is_inherited = false;
        return entry.refusal ? entry.refusal : apply_limits(entry, follower, now);
      });
  // Most of a busy session's excess is refused this way.
  if (is_inherited && refusal == ErrorCode::overloaded && window_.has_recent_refusal())
    window_.record_submission(entry.request.bytes.size(), false, now);
  return entry.refusal ? entry.refusal : refusal;
}

std::optional<ErrorCode> Admission::apply_limits(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                                 MonotonicTime now) {
  if (const std::optional<ErrorCode> refusal = find_refusal(entry, now)) return refusal;
  if (!signer_limiter_.is_within_limit(entry, follower, now)) return ErrorCode::rate_limited;
  if (!take_disk_space(entry, follower, now)) return ErrorCode::disk_full;
  const bool is_admitted = is_within_peer_quotas(get_quota_share(entry)) && take_window_space(entry, follower, now);
  window_.record_submission(entry.request.bytes.size(), is_admitted, now);
  if (!is_admitted) return ErrorCode::overloaded;
  signer_limiter_.record_admission(entry, follower);
  return std::nullopt;
}

bool Admission::take_disk_space(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                MonotonicTime now) {
  if (!disk_.is_nearly_full || entry.priority != RequestPriority::unmatched_cancel) return true;
  const auto validator_count = static_cast<double>(view_.context.chain.get_validator_count());
  return take_reserve_bytes(unmatched_disk_reserve_, entry, follower, kUnmatchedDiskBytesPerSecond / validator_count,
                            now);
}

bool Admission::take_window_space(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                  MonotonicTime now) {
  const std::size_t size_bytes = entry.request.bytes.size();
  const auto take_reserve = [&](FairReserve& reserve, double min_bytes_per_s = 0) {
    return take_reserve_bytes(reserve, entry, follower, std::max(compute_reserve_bytes_per_s(), min_bytes_per_s), now);
  };
  switch (entry.priority) {
    case RequestPriority::normal:
      if (!entry.is_from_small_client) return window_.has_capacity(1);
      return window_.has_capacity(kSmallClientWindowScale) || take_reserve(small_client_reserve_);
    case RequestPriority::unmatched_cancel:
      return window_.has_capacity(1) || take_reserve(unmatched_cancel_reserve_);
    case RequestPriority::cancel:
      return window_.has_capacity(kPriorityWindowScale) ||
             take_reserve(cancel_reserve_, window_.fits_backlog(kMaxCancelWindowScale)
                                               ? kCancelCommitShare * window_.get_own_commit_bytes_per_s()
                                               : 0);
    case RequestPriority::oracle:
      return window_.has_capacity(kPriorityWindowScale) || oracle_reserve_.take_tokens(size_bytes, now);
  }
  return false;
}

// All validators' reserves together must stay well below the capacity, however low that is.
double Admission::compute_reserve_bytes_per_s() const {
  const std::chrono::duration<double> period = kReservePeriod;
  return std::min(static_cast<double>(window_.get_size_bytes()) / period.count(),
                  kMaxReserveCapacityShare * window_.get_capacity_bytes_per_s()) /
         static_cast<double>(view_.context.chain.get_validator_count());
}

void Admission::report_change(NextDeadline& deadline) {
  deadline.schedule_wakeup(resume_end_time_);
  std::optional<ErrorCode> refusal = find_refusal({}, deadline.get_now());
  if (!refusal && !(is_within_peer_quotas(get_quota_share({})) && window_.has_capacity(1)))
    refusal = ErrorCode::overloaded;
  if (std::exchange(reported_refusal_, refusal) != refusal)
    view_.context.outbox.send<GatewayInput>(AdmissionChanged{refusal});
  report_to_followers(refusal);
}

void Admission::report_to_followers(std::optional<ErrorCode> refusal) {
  const AdmissionReport report = make_report(refusal);
  for (auto& [peer, last_report] : follower_reports_) {
    if (std::exchange(last_report, report) != report) view_.context.outbox.send_to_peer(peer, report);
  }
}

// Overload starts and ends many times a second, so a follower learns of it only from each request's refusal.
AdmissionReport Admission::make_report(std::optional<ErrorCode> refusal) const {
  if (health_ == ChainHealth::draining) return {ErrorCode::no_quorum};
  return {refusal == ErrorCode::overloaded ? std::nullopt : refusal,
          refusal == ErrorCode::disk_full && disk_.is_reserve_exhausted};
}

void Admission::update_follower_link(LinkChanged change) {
  if (!change.is_up) return;
  const AdmissionReport report = make_report(reported_refusal_);
  follower_reports_[change.peer] = report;
  view_.context.outbox.send_to_peer(change.peer, report);
}

}  // namespace furrow::mempool
