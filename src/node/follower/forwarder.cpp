#include <numeric>

#include "common/deadline.h"
#include "common/log.h"
#include "follower/follower.h"

namespace furrow::follower {
namespace {

using namespace std::chrono_literals;

// An upstream that does not answer within kAnswerTimeout is not used for kSuspensionTime.
constexpr Duration kAnswerTimeout = 3s;
constexpr Duration kSuspensionTime = 2s;
// Acknowledged requests are kept until a block commits whose time is this long, plus two intervals, after the
// acknowledgement. That exceeds the time to detect a failed link, so a failover can resend what the upstream lost.
constexpr UnixTimeMs kRetentionMs = 1000;
// Submissions within this interval share a message, which keeps messages and answers below the peers' rate limits.
constexpr Duration kSendInterval = 10ms;
// Ids start at the start time shifted by this much, so that an answer to an earlier process matches nothing.
constexpr int kForwardingIdShift = 20;

struct Upstream {
  PeerIndex peer = 0;
  std::optional<ErrorCode> refusal = ErrorCode::no_quorum;
  MonotonicTime suspension_end_time = MonotonicTime::min();

  [[nodiscard]] bool admits_requests() const { return !refusal; }
};

// The answer to one of the gateway's submissions. Its entries from `forwarded_count` on are already refused.
struct DeferredAnswer {
  RequestsAdmitted message;
  std::size_t forwarded_count = 0;
};

struct Forwarding {
  std::vector<Bytes> requests;
  UnixTimeMs expiry_ms = 0;
  // In the order of `requests`. Empty once the gateway has them.
  std::vector<DeferredAnswer> answers;
  // Present once the active upstream has answered.
  std::optional<UnixTimeMs> acknowledgement_time_ms;

  [[nodiscard]] std::size_t get_size_bytes() const {
    return std::transform_reduce(requests.begin(), requests.end(), sizeof *this, std::plus{},
                                 std::mem_fn(&Bytes::size));
  }
};

class Forwarder final : public Component<MempoolInput> {
 public:
  Forwarder(const ComponentContext& context, const std::vector<PeerIndex>& upstreams) : context_{context} {
    for (const PeerIndex peer : upstreams) upstreams_.push_back({peer});
  }

  void start(Instant now) override { next_forwarding_id_ = now.unix_ms << kForwardingIdShift; }

  void handle_message(MempoolInput message, Instant now) override {
    std::visit(
        Overloaded{[&](SubmitRequests& submission) { forward_requests(std::move(submission), now.monotonic); },
                   [&](FromPeer<MempoolPeerMessage>& input) { handle_peer_message(input, now); },
                   [&](LinkChanged& change) { set_upstream_refusal(change.peer, ErrorCode::no_quorum); },
                   [&](BlockCommitted& commit) { handle_commit(commit.header); },
                   [&](SyncStatus& status) { is_syncing_ = status.is_syncing; },
                   [&](DiskStatus& status) { is_disk_nearly_full_ = status.is_nearly_full; }, [](auto& /*input*/) {}},
        message);
  }

  std::optional<MonotonicTime> advance(Instant now) override {
    NextDeadline deadline{now.monotonic};
    if (active_ != nullptr && awaited_count_ > 0 && deadline.has_reached(answer_deadline_)) {
      active_->suspension_end_time = now.monotonic + kSuspensionTime;
      release_upstream("it does not answer");
    }
    if (active_ == nullptr) select_upstream(deadline);
    if (!open_.requests.empty() && deadline.has_reached(next_send_time_)) send_open_forwarding(now.monotonic);
    if (awaited_count_ > 0) deadline.has_reached(answer_deadline_);
    const std::optional<ErrorCode> refusal = find_refusal();
    if (std::exchange(reported_refusal_, refusal) != refusal) {
      context_.outbox.send<GatewayInput>(AdmissionChanged{refusal});
    }
    retained_bytes_gauge_.set(static_cast<std::int64_t>(retained_bytes_));
    usable_upstream_gauge_.set(std::ranges::count_if(upstreams_, &Upstream::admits_requests));
    return deadline.get_earliest();
  }

 private:
  using Forwardings = std::map<std::uint64_t, Forwarding>;

  [[nodiscard]] std::optional<ErrorCode> find_refusal() const {
    if (active_ == nullptr) {
      const auto connected = std::ranges::find_if(upstreams_, [](const Upstream& upstream) {
        return !upstream.admits_requests() && upstream.refusal != ErrorCode::no_quorum;
      });
      return connected == upstreams_.end() ? ErrorCode::no_quorum : connected->refusal;
    }
    if (is_syncing_) return ErrorCode::syncing;
    if (is_disk_nearly_full_) return ErrorCode::disk_full;
    return std::nullopt;
  }

  void forward_requests(SubmitRequests submission, MonotonicTime now) {
    const std::optional<ErrorCode> refusal = find_refusal();
    DeferredAnswer answer{
        {submission.submission_id, {submission.entries.size(), refusal.value_or(ErrorCode::overloaded)}}};
    std::size_t size_bytes = 0;
    for (const SubmitRequests::Entry& entry : submission.entries) size_bytes += entry.request.bytes.size();
    if (!open_.requests.empty() && !has_room_for(submission.entries.size(), size_bytes)) send_open_forwarding(now);
    const bool is_admitting = !refusal && reclaim_capacity();
    for (SubmitRequests::Entry& entry : submission.entries) {
      if (!is_admitting || !has_room_for(1, entry.request.bytes.size())) break;
      answer.message.refusals[answer.forwarded_count++].reset();
      open_bytes_ += entry.request.bytes.size();
      open_.expiry_ms = std::max(open_.expiry_ms, get_expiry_ms(entry.request.id));
      open_.requests.push_back(std::move(entry.request.bytes));
    }
    if (answer.forwarded_count == 0) return context_.outbox.send<GatewayInput>(std::move(answer.message));
    open_.answers.push_back(std::move(answer));
  }

  [[nodiscard]] bool has_room_for(std::size_t request_count, std::size_t size_bytes) const {
    return open_.requests.size() + request_count <= ForwardedRequests::kMaxCount &&
           open_bytes_ + size_bytes <= ForwardedRequests::kMaxBytes;
  }

  // Returns whether a full open forwarding could be retained.
  bool reclaim_capacity() {
    constexpr std::size_t kThresholdBytes = kMaxRetainedBytes - ForwardedRequests::kMaxBytes - sizeof(Forwarding);
    while (retained_bytes_ > kThresholdBytes && forwardings_.begin()->second.acknowledgement_time_ms) forget_oldest();
    return retained_bytes_ <= kThresholdBytes;
  }

  Forwardings::value_type& retain_open_forwarding() {
    open_bytes_ = 0;
    retained_bytes_ += open_.get_size_bytes();
    return *forwardings_.emplace(next_forwarding_id_++, std::exchange(open_, {})).first;
  }

  void send_open_forwarding(MonotonicTime now) {
    next_send_time_ = now + kSendInterval;
    send_forwarding(retain_open_forwarding(), now);
  }

  void forget_oldest() {
    retained_bytes_ -= forwardings_.begin()->second.get_size_bytes();
    forwardings_.erase(forwardings_.begin());
  }

  void send_forwarding(Forwardings::value_type& entry, MonotonicTime now) {
    if (awaited_count_++ == 0) answer_deadline_ = now + kAnswerTimeout;
    context_.outbox.send_to_peer(active_->peer, ForwardedRequests{entry.first, entry.second.requests});
  }

  void handle_peer_message(const FromPeer<MempoolPeerMessage>& input, Instant now) {
    if (const auto* const report = std::get_if<AdmissionReport>(&input.message)) {
      return set_upstream_refusal(input.peer, report->refusal);
    }
    const auto* const result = std::get_if<ForwardingResult>(&input.message);
    if (result == nullptr || active_ == nullptr || input.peer != active_->peer) return;
    const auto entry = forwardings_.find(result->forwarding_id);
    if (entry == forwardings_.end()) return;
    Forwarding& forwarding = entry->second;
    if (forwarding.acknowledgement_time_ms || result->refusals.size() != forwarding.requests.size()) return;
    forwarding.acknowledgement_time_ms = now.unix_ms;
    --awaited_count_;
    answer_deadline_ = now.monotonic + kAnswerTimeout;
    report_result(forwarding, *result);
  }

  // A refused request is dropped, so that no failover resends it. A resend has no answers left, so its refusals are
  // ignored: the first upstream may have admitted the requests.
  void report_result(Forwarding& forwarding, const ForwardingResult& result) {
    std::size_t index = 0;
    for (DeferredAnswer& answer : forwarding.answers) {
      for (std::optional<ErrorCode>& refusal : std::span{answer.message.refusals}.first(answer.forwarded_count)) {
        refusal = result.refusals[index];
        if (refusal) retained_bytes_ -= std::exchange(forwarding.requests[index], {}).size();
        ++index;
      }
    }
    std::erase(forwarding.requests, Bytes{});
    send_answers(forwarding);
  }

  void send_answers(Forwarding& forwarding) {
    for (DeferredAnswer& answer : std::exchange(forwarding.answers, {})) {
      context_.outbox.send<GatewayInput>(std::move(answer.message));
    }
  }

  void set_upstream_refusal(PeerIndex peer, std::optional<ErrorCode> refusal) {
    const auto upstream = std::ranges::find(upstreams_, peer, &Upstream::peer);
    if (upstream == upstreams_.end()) return;
    upstream->refusal = refusal;
    if (&*upstream == active_ && !upstream->admits_requests()) release_upstream("it is unreachable or refuses orders");
  }

  // Unanswered requests may be in that upstream's mempool, so they count as accepted.
  void release_upstream(std::string_view reason) {
    log_message(LogLevel::warning, "stopped forwarding to {}: {}", get_upstream_name(), reason);
    failover_count_.add();
    active_ = nullptr;
    awaited_count_ = 0;
    if (!open_.requests.empty()) retain_open_forwarding();
    for (auto& [forwarding_id, forwarding] : forwardings_) {
      send_answers(forwarding);
      forwarding.acknowledgement_time_ms.reset();
    }
  }

  // The retained requests precede all new ones, so an account's order holds whichever copy of a request executes.
  void select_upstream(NextDeadline& deadline) {
    const auto upstream = std::ranges::find_if(upstreams_, [&](const Upstream& candidate) {
      return candidate.admits_requests() && deadline.has_reached(candidate.suspension_end_time);
    });
    if (upstream == upstreams_.end()) return;
    active_ = &*upstream;
    log_message(LogLevel::info, "forwarding requests to {}", get_upstream_name());
    for (auto& entry : forwardings_) send_forwarding(entry, deadline.get_now());
  }

  void handle_commit(const ExecutionHeader& header) {
    const UnixTimeMs retention_ms = kRetentionMs + 2 * UnixTimeMs{context_.chain.get_genesis().block_interval_ms};
    const auto is_obsolete = [&](const Forwarding& forwarding) {
      if (forwarding.acknowledgement_time_ms)
        return *forwarding.acknowledgement_time_ms + retention_ms < header.time_ms;
      return active_ == nullptr && forwarding.expiry_ms < header.time_ms;
    };
    while (!forwardings_.empty() && is_obsolete(forwardings_.begin()->second)) forget_oldest();
    context_.outbox.send<GatewayInput>(ConsensusStatus{.current_height = header.height,
                                                       .certified_height = header.height,
                                                       .locked_height = header.height,
                                                       .is_recovering = false});
  }

  [[nodiscard]] const std::string& get_upstream_name() const {
    return context_.chain.get_genesis().validators[active_->peer].name;
  }

  const ComponentContext context_;
  std::vector<Upstream> upstreams_;
  Upstream* active_ = nullptr;  // Points into upstreams_. It changes only when that upstream fails.
  Forwardings forwardings_;
  // The requests that await next_send_time_. There are none without an active upstream.
  Forwarding open_;
  std::size_t open_bytes_ = 0;
  MonotonicTime next_send_time_ = MonotonicTime::min();
  std::uint64_t next_forwarding_id_ = 0;
  std::size_t retained_bytes_ = 0;
  // The forwardings that the active upstream has not acknowledged.
  std::size_t awaited_count_ = 0;
  MonotonicTime answer_deadline_;
  bool is_syncing_ = true;
  bool is_disk_nearly_full_ = false;
  std::optional<ErrorCode> reported_refusal_ = ErrorCode::recovering;
  Metric& retained_bytes_gauge_ =
      context_.metrics.get_gauge("follower_retained_bytes", "Forwarded requests that a failover would resend.");
  Metric& usable_upstream_gauge_ = context_.metrics.get_gauge(
      "follower_usable_upstreams", "Upstream validators that are connected and admit orders.");
  Metric& failover_count_ =
      context_.metrics.get_counter("follower_failovers_total", "Times that the active upstream validator failed.");
};

}  // namespace

std::unique_ptr<Component<MempoolInput>> make_forwarder(const ComponentContext& context,
                                                        const std::vector<PeerIndex>& upstreams) {
  return std::make_unique<Forwarder>(context, upstreams);
}

}  // namespace furrow::follower
