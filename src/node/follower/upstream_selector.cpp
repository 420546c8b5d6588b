#include "follower/upstream_selector.h"

#include "common/log.h"

namespace furrow::follower {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPenaltyTime = 10s;
// A review needs this much time and this many requests, and fails an upstream with over a tenth of them undelivered.
constexpr Duration kReviewInterval = 1s;
constexpr std::size_t kMinReviewedCount = 4;
constexpr std::size_t kMaxFailedDivisor = 10;

}  // namespace

UpstreamSelector::UpstreamSelector(const ComponentContext& context, const std::vector<PeerIndex>& peers,
                                   const UpstreamNames& names)
    : usable_count_gauge_{context.metrics.get_gauge("follower_usable_upstreams",
                                                    "Upstream validators that are connected and admit orders.")},
      failover_count_{
          context.metrics.get_counter("follower_failovers_total", "Times that the active upstream validator failed.")} {
  for (const PeerIndex peer : peers)
    upstreams_.push_back(
        {peer, names.contains(peer) ? names.at(peer) : context.chain.get_genesis().validators[peer].name});
}

std::optional<ErrorCode> UpstreamSelector::find_refusal() const {
  if (active_ != nullptr) return active_->refusal;
  for (const Upstream& upstream : upstreams_) {
    const ErrorCode code = upstream.refusal.value_or(upstream.suspension_code);
    if (code != ErrorCode::no_quorum) return code;
  }
  return ErrorCode::no_quorum;
}

bool UpstreamSelector::has_healthy_upstream(MonotonicTime now) const {
  return std::ranges::any_of(upstreams_, [now](const Upstream& upstream) { return upstream.is_healthy(now); });
}

bool UpstreamSelector::select_upstream(NextDeadline& deadline) {
  const MonotonicTime now = deadline.get_now();
  const auto get_rank = [now](const Upstream& upstream) {
    return std::pair{upstream.refusal.has_value(), std::max(upstream.penalty_end_time, now)};
  };
  Upstream* best = nullptr;
  std::int64_t usable_count = 0;
  for (Upstream& upstream : upstreams_) {
    if (!upstream.admits_requests() || !deadline.poll_timer(upstream.suspension_end_time)) continue;
    if (!upstream.refusal) ++usable_count;
    if (best == nullptr || get_rank(upstream) < get_rank(*best)) best = &upstream;
  }
  usable_count_gauge_.set(usable_count);
  if (active_ != nullptr && active_->refusal && usable_count > 0) release_active("its disk is nearly full");
  if (active_ != nullptr || best == nullptr) return false;
  active_ = best;
  request_count_ = failed_count_ = 0;
  next_review_time_ = now + kReviewInterval;
  log_message(LogLevel::info, "forwarding requests to {}", get_active_name());
  return true;
}

void UpstreamSelector::set_refusal(PeerIndex peer, const AdmissionReport& report) {
  const auto upstream = std::ranges::find(upstreams_, peer, &Upstream::peer);
  if (upstream == upstreams_.end()) return;
  upstream->refusal = report.refusal;
  upstream->is_disk_reserve_exhausted = report.is_disk_reserve_exhausted;
  if (&*upstream == active_ && !upstream->admits_requests()) release_active("it is unreachable or refuses orders");
}

void UpstreamSelector::suspend_active(Duration duration, ErrorCode code, std::string_view reason, MonotonicTime now) {
  active_->suspension_end_time = now + duration;
  active_->suspension_code = code;
  active_->penalty_end_time = active_->suspension_end_time + kPenaltyTime;
  release_active(reason);
}

void UpstreamSelector::end_suspensions(ErrorCode code) {
  for (Upstream& upstream : upstreams_) {
    if (upstream.suspension_code == code)
      upstream = {upstream.peer, upstream.name, upstream.refusal, upstream.is_disk_reserve_exhausted};
  }
}

void UpstreamSelector::record_deliveries(std::size_t request_count, std::size_t failed_count) {
  request_count_ += request_count;
  failed_count_ += failed_count;
}

void UpstreamSelector::review_deliveries(MonotonicTime now) {
  if (now < next_review_time_ || request_count_ < kMinReviewedCount) return;
  if (failed_count_ > std::max<std::size_t>(1, request_count_ / kMaxFailedDivisor)) {
    active_->penalty_end_time = now + kPenaltyTime;
    // An upstream can drop or refuse the cancels that it reports to admit, so a total failure overrides a penalty.
    const auto is_alternative = [&](const Upstream& upstream) {
      return &upstream != active_ && upstream.refusal && upstream.admits_requests() &&
             (upstream.penalty_end_time <= now || failed_count_ == request_count_);
    };
    if (has_healthy_upstream(now) || (active_->refusal && std::ranges::any_of(upstreams_, is_alternative))) {
      release_active(fmt::format("it refused or delayed {} of {} requests", failed_count_, request_count_));
    }
  }
  request_count_ = failed_count_ = 0;
  next_review_time_ = now + kReviewInterval;
}

void UpstreamSelector::release_active(std::string_view reason) {
  log_message(LogLevel::warning, "stopped forwarding to {}: {}", get_active_name(), reason);
  failover_count_.add();
  active_ = nullptr;
}

}  // namespace furrow::follower
