#include <boost/describe/enum_to_string.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "follower/follower.h"
#include "follower/forwarding_window.h"
#include "follower/upstream_selector.h"
#include "gateway/refusal.h"
#include "gateway/requests/admission_policy.h"
#include "messages/session_refusals.h"

namespace furrow::follower {
namespace {

using namespace std::chrono_literals;
using Entry = SubmitRequests::Entry;

// An upstream that leaves any one forwarding unanswered for kAnswerTimeout is not used for kSilenceSuspension.
constexpr Duration kAnswerTimeout = 3s;
constexpr Duration kSilenceSuspension = 2s;
// Answers in order to this many bytes restart that timeout, because the rest then waits in this node's uplink.
constexpr std::size_t kProgressBytes = 256 * kKibibyte;
// The same for one that calls a request invalid which this node's gateway has checked.
constexpr Duration kDisagreementSuspension = 30s;
// Submissions within one round share a message, which keeps messages and answers below the peers' rate limits.
constexpr Duration kMaxSendInterval = 10ms;
// Twice the time within which commits resume after a fault.
constexpr Duration kStallTimeout = 10s;
// The blocks of a catch-up do not show how fast the chain commits, so a request is then late after this time and four
// block intervals. Its receipt comes from an upstream.
constexpr Duration kSyncingDeliveryTimeout = 2s;
// Ids start at the start time shifted by this much, so that an answer to an earlier process matches nothing.
constexpr int kForwardingIdShift = 20;

// Whether `code` blames the request, so that a client would not try again.
bool is_permanent(std::optional<ErrorCode> code) { return code && gateway::describe_error(*code).retry_after_ms == 0; }

// From 0 for a large client's order up to that of oracle prices.
std::size_t get_rank(const Entry& entry) {
  return std::max<std::size_t>(static_cast<std::size_t>(entry.priority), entry.is_from_small_client ? 1 : 0);
}

static_assert(static_cast<std::size_t>(RequestPriority::oracle) < ForwardingWindow::kRankCount);

// The answer to one submission. Its entries without a refusal are forwarded.
struct DeferredAnswer : RequestsAdmitted {
  std::optional<PeerIndex> follower;  // Absent if the submission is from this node's gateway.
};

struct Forwarding {
  std::vector<Entry> entries;
  UnixTimeMs expiry_ms = 0;
  // In the order of `entries`. Empty once the gateway has them.
  std::vector<DeferredAnswer> answers;
  // When it was last sent.
  MonotonicTime send_time;

  [[nodiscard]] std::size_t count_request_bytes() const {
    std::size_t size_bytes = 0;
    for (const Entry& entry : entries) size_bytes += entry.request.bytes.size();
    return size_bytes;
  }
  [[nodiscard]] std::size_t get_size_bytes() const {
    return sizeof *this + std::span{entries}.size_bytes() + count_request_bytes();
  }
};

class Forwarder final : public Component<MempoolInput> {
 public:
  Forwarder(const ComponentContext& context, const std::vector<PeerIndex>& upstreams, const UpstreamNames& names)
      : context_{context}, upstreams_{context, upstreams, names} {}

  void start(Instant now) override { next_forwarding_id_ = now.unix_ms << kForwardingIdShift; }

  void handle_message(MempoolInput message, Instant now) override {
    handle_backward_clock_step(now.unix_ms);
    std::visit(Overloaded{[&](SubmitRequests& submission) { forward_requests(std::move(submission), now.monotonic); },
                          [&](FromPeer<MempoolPeerMessage>& input) { handle_peer_message(input, now.monotonic); },
                          [&](LinkChanged& change) { handle_link_change(change); },
                          [&](BlockCommitted& commit) { handle_commit(commit.header, now); },
                          [&](RequestsCommitted& committed) {
                            for (const RequestId& request_id : committed.request_ids) undecided_ids_.erase(request_id);
                          },
                          [&](RequestsSkipped& skipped) { forget_skipped_requests(skipped); },
                          [&](SyncStatus& status) { is_syncing_ = status.is_syncing; },
                          [&](DiskStatus& status) { disk_ = status; }, [](auto& /*input*/) {}},
               message);
    // At once, because the next message may be a submission. advance() then schedules the wakeups.
    NextDeadline deadline{now.monotonic};
    select_upstream(deadline);
  }

  std::optional<MonotonicTime> advance(Instant now) override {
    NextDeadline deadline{now.monotonic};
    if (!unanswered_ids_.empty() && deadline.poll_timer(get_answer_deadline())) {
      suspend_upstream(kSilenceSuspension, ErrorCode::no_quorum, "it does not answer", now.monotonic);
    }
    if (is_syncing_ && upstreams_.get_active_peer()) review_deliveries_while_syncing(now.monotonic);
    select_upstream(deadline);
    if (!open_.entries.empty() && deadline.poll_timer(next_send_time_)) send_open_forwarding(now.monotonic);
    if (!unanswered_ids_.empty()) deadline.schedule_wakeup(get_answer_deadline());
    const std::optional<ErrorCode> refusal = find_refusal(RequestPriority::normal);
    if (reported_refusal_ != refusal) context_.outbox.send<GatewayInput>(AdmissionChanged{refusal});
    reported_refusal_ = refusal;
    report_admission({refusal, find_refusal(RequestPriority::oracle) == ErrorCode::disk_full});
    if (status_.health == ChainHealth::healthy && deadline.poll_timer(commit_time_ + kStallTimeout)) {
      status_.health = ChainHealth::stalled;
      context_.outbox.send<GatewayInput>(status_);
    }
    retained_bytes_gauge_.set(static_cast<std::int64_t>(retained_bytes_));
    return deadline.get_earliest();
  }

 private:
  using Forwardings = std::map<std::uint64_t, Forwarding>;

  void handle_link_change(LinkChanged change) {
    follower_reports_.erase(change.peer);
    if (change.is_up && !context_.chain.is_validator(change.peer)) follower_reports_[change.peer];
    if (change.peer == refusing_peer_) refusing_peer_.reset();
    upstreams_.set_refusal(change.peer, {ErrorCode::no_quorum});
  }

  void report_admission(const AdmissionReport& report) {
    for (auto& [follower, last_report] : follower_reports_) {
      if (std::exchange(last_report, report) != report) context_.outbox.send_to_peer(follower, report);
    }
  }

  // The oldest unanswered forwarding sets it, so answers to later ones cannot postpone it.
  [[nodiscard]] MonotonicTime get_answer_deadline() const {
    return std::max(forwardings_.at(*unanswered_ids_.begin()).send_time, progress_time_) + kAnswerTimeout;
  }

  [[nodiscard]] bool awaits_answer(Forwardings::const_iterator position) const {
    return unanswered_ids_.contains(position->first);
  }

  [[nodiscard]] std::optional<ErrorCode> find_refusal(RequestPriority priority) const {
    if (!upstreams_.get_active_peer()) return upstreams_.find_refusal();
    if (disk_.is_reserve_exhausted) return ErrorCode::disk_full;
    if (priority != RequestPriority::normal) return std::nullopt;
    return disk_.is_nearly_full ? ErrorCode::disk_full : upstreams_.find_refusal();
  }

  void forward_requests(SubmitRequests submission, MonotonicTime now) {
    std::size_t size_bytes = 0;
    for (const Entry& entry : submission.entries) size_bytes += entry.request.bytes.size();
    if (!open_.entries.empty() && !fits_open_forwarding(submission.entries.size(), size_bytes))
      send_open_forwarding(now);
    reclaim_capacity();
    const std::size_t earlier_count = open_.entries.size();
    DeferredAnswer answer{{submission.submission_id}, submission.follower};
    for (Entry& entry : submission.entries) {
      const std::size_t source = submission.follower ? *submission.follower : entry.address_hash;
      const auto refusal =
          session_refusals_.decide_request(source, entry.request.bytes, now, [&] { return admit_request(entry, now); });
      if (answer.refusals.emplace_back(entry.refusal ? entry.refusal : refusal)) continue;
      open_bytes_ += entry.request.bytes.size();
      window_.add_unanswered_bytes(get_rank(entry), entry.request.bytes.size());
      open_.expiry_ms = std::max(open_.expiry_ms, get_expiry_ms(entry.request.id));
      max_expiry_ms_ = std::max(max_expiry_ms_, open_.expiry_ms);
      undecided_ids_.insert(entry.request.id);
      open_.entries.push_back(std::move(entry));
    }
    if (open_.entries.size() == earlier_count) return send_answer(std::move(answer));
    open_.answers.push_back(std::move(answer));
  }

  [[nodiscard]] std::optional<ErrorCode> admit_request(const Entry& entry, MonotonicTime now) {
    if (const auto refusal = entry.refusal ? entry.refusal : find_refusal(entry.priority)) return refusal;
    const bool is_admitted = has_capacity_for(entry) && fits_open_forwarding(1, entry.request.bytes.size()) &&
                             window_.admit_request(get_rank(entry), now);
    return is_admitted ? std::nullopt : std::optional{ErrorCode::overloaded};
  }

  [[nodiscard]] bool fits_open_forwarding(std::size_t request_count, std::size_t size_bytes) const {
    return open_.entries.size() + request_count <= ForwardedRequests::kMaxCount &&
           open_bytes_ + size_bytes <= ForwardedRequests::kMaxBytes;
  }

  // Whether a full open forwarding could be retained. Each rank leaves some capacity for the higher ones.
  [[nodiscard]] bool has_capacity_for(const Entry& entry) const {
    constexpr std::size_t kFullForwardingBytes =
        ForwardedRequests::kMaxBytes + sizeof(Forwarding) + ForwardedRequests::kMaxCount * sizeof(Entry);
    constexpr std::size_t kReserveBytes = 512 * kKibibyte;
    const std::size_t higher_rank_count = static_cast<std::size_t>(RequestPriority::oracle) - get_rank(entry);
    return retained_bytes_ + kFullForwardingBytes + higher_rank_count * kReserveBytes <= kMaxRetainedBytes;
  }

  void reclaim_capacity() {
    while (!has_capacity_for({}) && !awaits_answer(forwardings_.begin())) forget_forwarding(forwardings_.begin());
  }

  Forwardings::value_type& retain_open_forwarding() {
    open_bytes_ = 0;
    retained_bytes_ += open_.get_size_bytes();
    return *forwardings_.emplace(next_forwarding_id_++, std::exchange(open_, {})).first;
  }

  void send_open_forwarding(MonotonicTime now) {
    next_send_time_ = now + std::min(kMaxSendInterval, context_.chain.get_min_block_interval());
    send_forwarding(retain_open_forwarding(), now);
  }

  Forwardings::iterator forget_forwarding(Forwardings::iterator position) {
    retained_bytes_ -= position->second.get_size_bytes();
    for (const Entry& entry : position->second.entries) undecided_ids_.erase(entry.request.id);
    return forwardings_.erase(position);
  }

  // Drops the requests that have committed or were refused, and the forwarding if none is left. Returns the next one.
  Forwardings::iterator forget_decided_requests(Forwardings::iterator position) {
    Forwarding& forwarding = position->second;
    retained_bytes_ -= forwarding.get_size_bytes();
    std::erase_if(forwarding.entries, [this](const Entry& entry) { return !is_undecided(entry); });
    retained_bytes_ += forwarding.get_size_bytes();
    return forwarding.entries.empty() ? forget_forwarding(position) : std::next(position);
  }

  [[nodiscard]] bool is_undecided(const Entry& entry) const { return undecided_ids_.contains(entry.request.id); }

  // Every upstream rightly refuses the requests that the gateway admitted while this node's clock was ahead.
  void handle_backward_clock_step(UnixTimeMs now_ms) {
    const auto is_too_late = [&](UnixTimeMs expiry_ms) {
      return gateway::is_expiry_too_late_everywhere(context_.chain.get_genesis(), expiry_ms, now_ms);
    };
    if (!is_too_late(max_expiry_ms_)) return;
    max_expiry_ms_ = 0;
    const auto forget_invalid_requests = [&](Forwarding& forwarding) {
      for (Entry& entry : forwarding.entries) {
        if (const UnixTimeMs expiry_ms = get_expiry_ms(entry.request.id); is_too_late(expiry_ms)) {
          entry.refusal = ErrorCode::expiry_too_late;
          undecided_ids_.erase(entry.request.id);
        } else {
          max_expiry_ms_ = std::max(max_expiry_ms_, expiry_ms);
        }
      }
    };
    forget_invalid_requests(open_);
    for (auto& [forwarding_id, forwarding] : forwardings_) forget_invalid_requests(forwarding);
    upstreams_.end_suspensions(ErrorCode::clock_skew);
  }

  // The upstream has delivered them. Only the client knows whether they should still execute.
  void forget_skipped_requests(const RequestsSkipped& skipped) {
    for (const RequestsSkipped::BatchOutcomes& batch : skipped.batches) {
      for (const RequestId& request_id : batch.request_ids) undecided_ids_.erase(request_id);
    }
  }

  void send_forwarding(Forwardings::value_type& retained, MonotonicTime now) {
    auto& [forwarding_id, forwarding] = retained;
    unanswered_ids_.insert(forwarding_id);
    forwarding.send_time = now;
    ForwardedRequests message{forwarding_id};
    for (Entry& entry : forwarding.entries) {
      entry.refusal.reset();
      if (entry.priority >= RequestPriority::cancel) message.priority_indexes.push_back(message.requests.size());
      if (entry.is_from_small_client) message.small_client_indexes.push_back(message.requests.size());
      message.funded_action_counts.push_back(entry.is_optimistic ? std::nullopt
                                                                 : std::optional{entry.funded_action_count});
      message.requests.push_back(entry.request.bytes);
    }
    context_.outbox.send_to_peer(*get_answering_peer(), std::move(message));
  }

  [[nodiscard]] std::optional<PeerIndex> get_answering_peer() const {
    return refusing_peer_ ? refusing_peer_ : upstreams_.get_active_peer();
  }

  void suspend_upstream(Duration duration, ErrorCode code, std::string_view reason, MonotonicTime now) {
    refusing_peer_.reset();
    if (upstreams_.get_active_peer()) upstreams_.suspend_active(duration, code, reason, now);
  }

  void handle_admission_report(PeerIndex peer, const AdmissionReport& report) {
    const bool was_active = peer == upstreams_.get_active_peer();
    upstreams_.set_refusal(peer, is_permanent(report.refusal) ? AdmissionReport{ErrorCode::no_quorum} : report);
    if (was_active && !upstreams_.get_active_peer()) refusing_peer_ = peer;
  }

  void handle_peer_message(const FromPeer<MempoolPeerMessage>& input, MonotonicTime now) {
    if (const auto* const report = std::get_if<AdmissionReport>(&input.message)) {
      return handle_admission_report(input.peer, *report);
    }
    const auto* const result = std::get_if<ForwardingResult>(&input.message);
    if (result == nullptr || input.peer != get_answering_peer()) return;
    if (!unanswered_ids_.contains(result->forwarding_id)) return;
    Forwarding& forwarding = forwardings_.at(result->forwarding_id);
    if (result->refusals.size() != forwarding.entries.size()) return;
    if (const auto code = std::ranges::find_if(result->refusals, is_permanent); code != result->refusals.end()) {
      const bool is_clock_wrong = *code == ErrorCode::expiry_too_late || *code == ErrorCode::expiry_too_soon;
      const std::string reason =
          fmt::format("it refused a valid request as {}{}", boost::describe::enum_to_string(**code, ""),
                      is_clock_wrong ? "; check its clock" : "");
      // The request is decided if this node's clock has stepped back since it was sent.
      const bool is_disputed = !is_clock_wrong || is_undecided(forwarding.entries[code - result->refusals.begin()]);
      return suspend_upstream(is_disputed ? kDisagreementSuspension : Duration{},
                              is_clock_wrong ? ErrorCode::clock_skew : ErrorCode::no_quorum, reason, now);
    }
    record_answer(result->forwarding_id, forwarding, now);
    report_result(forwarding, *result);
  }

  void record_answer(std::uint64_t forwarding_id, const Forwarding& forwarding, MonotonicTime now) {
    const std::size_t size_bytes = forwarding.count_request_bytes();
    if (forwarding_id == *unanswered_ids_.begin()) progress_bytes_ += size_bytes;
    if (progress_bytes_ >= kProgressBytes) {
      progress_bytes_ = 0;
      progress_time_ = now;
    }
    unanswered_ids_.erase(forwarding_id);
    for (const Entry& entry : forwarding.entries)
      window_.remove_unanswered_bytes(get_rank(entry), entry.request.bytes.size());
    window_.record_answer(size_bytes, forwarding.send_time, now);
  }

  // A refused request is decided, so that no failover resends it. A resend has no answers left, so its refusals are
  // not reported: the first upstream may have admitted the requests.
  void report_result(Forwarding& forwarding, const ForwardingResult& result) {
    std::size_t index = 0;
    for (Entry& entry : forwarding.entries) entry.refusal = result.refusals[index++];
    index = 0;
    for (DeferredAnswer& answer : forwarding.answers) {
      for (std::optional<ErrorCode>& refusal : answer.refusals) {
        if (refusal) continue;
        refusal = result.refusals[index];
        if (refusal) undecided_ids_.erase(forwarding.entries[index].request.id);
        ++index;
      }
    }
    send_answers(forwarding);
  }

  // A ForwardingResult cannot be unconfirmed. It accepts the requests if another upstream has taken them over, and is
  // otherwise omitted, so that the follower's own timeout reports them as unconfirmed.
  void send_answer(DeferredAnswer answer) {
    if (!answer.follower) return context_.outbox.send<GatewayInput>(static_cast<RequestsAdmitted&&>(answer));
    if (answer.is_unconfirmed && !upstreams_.get_active_peer()) return;
    context_.outbox.send_to_peer(*answer.follower, ForwardingResult{answer.submission_id, std::move(answer.refusals)});
  }

  void send_answers(Forwarding& forwarding) {
    for (DeferredAnswer& answer : std::exchange(forwarding.answers, {})) send_answer(std::move(answer));
  }

  void select_upstream(NextDeadline& deadline) {
    const bool has_new_upstream = upstreams_.select_upstream(deadline);
    if (!has_new_upstream && get_answering_peer()) return;
    refusing_peer_.reset();
    // Unanswered requests may be in the former upstream's mempool, so they cannot be refused. Nor are they reported as
    // accepted, because the cause of the failover may be a quorum loss.
    unanswered_ids_.clear();
    window_.clear_unanswered_bytes();
    if (!open_.entries.empty()) retain_open_forwarding();
    for (auto& [forwarding_id, forwarding] : forwardings_) {
      for (DeferredAnswer& answer : forwarding.answers) answer.is_unconfirmed = true;
      send_answers(forwarding);
    }
    if (!has_new_upstream) return;
    // The retained requests precede all new ones, which would otherwise supersede them.
    for (auto position = forwardings_.begin(); position != forwardings_.end();)
      position = forget_decided_requests(position);
    // Each resend has a new id, because the upstream's result for an earlier copy may still arrive.
    for (auto& [former_id, forwarding] : std::exchange(forwardings_, {})) {
      for (const Entry& entry : forwarding.entries)
        window_.add_unanswered_bytes(get_rank(entry), entry.request.bytes.size());
      send_forwarding(*forwardings_.emplace(next_forwarding_id_++, std::move(forwarding)).first, deadline.get_now());
    }
    first_unreviewed_id_ = 0;
  }

  // A request is late if it takes more than one block interval plus twice the time in which `header` committed.
  // Returns the time before which the late ones were sent.
  [[nodiscard]] MonotonicTime compute_late_send_time(const ExecutionHeader& header, Instant now) const {
    const UnixTimeMs commit_delay_ms = now.unix_ms - std::min(now.unix_ms, header.time_ms);
    return now.monotonic -
           std::chrono::milliseconds{context_.chain.get_genesis().block_interval_ms + 2 * commit_delay_ms};
  }

  [[nodiscard]] bool is_reviewable(Forwardings::const_iterator position, MonotonicTime late_send_time) const {
    return position != forwardings_.end() && !awaits_answer(position) && position->second.send_time < late_send_time;
  }

  void review_deliveries(MonotonicTime late_send_time, MonotonicTime now) {
    auto position = forwardings_.lower_bound(first_unreviewed_id_);
    while (is_reviewable(position, late_send_time)) {
      const std::vector<Entry>& entries = position->second.entries;
      const auto has_failed = [this](const Entry& entry) { return entry.refusal || is_undecided(entry); };
      upstreams_.record_deliveries(entries.size(), std::ranges::count_if(entries, has_failed));
      first_unreviewed_id_ = position->first + 1;
      position = forget_decided_requests(position);
    }
    upstreams_.review_deliveries(now);
  }

  void review_deliveries_while_syncing(MonotonicTime now) {
    const std::chrono::milliseconds block_interval{context_.chain.get_genesis().block_interval_ms};
    review_deliveries(now - kSyncingDeliveryTimeout - 4 * block_interval, now);
  }

  void handle_commit(const ExecutionHeader& header, Instant now) {
    const MonotonicTime late_send_time = compute_late_send_time(header, now);
    if (upstreams_.get_active_peer() && !is_syncing_) review_deliveries(late_send_time, now.monotonic);
    // An expired forwarding stays until its review, or an upstream could drop short-lived requests unnoticed.
    auto position = forwardings_.begin();
    while (is_reviewable(position, late_send_time) && position->second.expiry_ms < header.time_ms)
      position = forget_forwarding(position);
    commit_time_ = now.monotonic;
    status_ = {.current_height = header.height,
               .certified_height = header.height,
               .locked_height = header.height,
               .is_recovering = false,
               .health = ChainHealth::healthy};
    context_.outbox.send<GatewayInput>(status_);
  }

  const ComponentContext context_;
  UpstreamSelector upstreams_;
  Forwardings forwardings_;
  boost::unordered_flat_set<RequestId> undecided_ids_;  // Among the requests of forwardings_ and open_.
  // The requests that await next_send_time_. There are none without an active upstream.
  Forwarding open_;
  std::size_t open_bytes_ = 0;
  MonotonicTime next_send_time_ = MonotonicTime::min();
  std::uint64_t next_forwarding_id_ = 0;
  std::uint64_t first_unreviewed_id_ = 0;
  std::size_t retained_bytes_ = 0;
  UnixTimeMs max_expiry_ms_ = 0;  // No undecided request expires later.
  // The last active upstream, while it refuses orders, is reachable and has no successor. Its answers are awaited,
  // because its unanswered requests would otherwise stay undecided throughout a quorum loss.
  std::optional<PeerIndex> refusing_peer_;
  // The forwardings that get_answering_peer() has not answered. All are in forwardings_.
  std::set<std::uint64_t> unanswered_ids_;
  ForwardingWindow window_;  // It counts their requests, and those of open_.
  // What was answered in order since progress_time_.
  std::size_t progress_bytes_ = 0;
  MonotonicTime progress_time_ = MonotonicTime::min();
  SessionRefusals session_refusals_{context_.random_seed};
  bool is_syncing_ = true;
  ConsensusStatus status_;
  MonotonicTime commit_time_;
  DiskStatus disk_;
  std::optional<ErrorCode> reported_refusal_ = ErrorCode::recovering;
  std::map<PeerIndex, std::optional<AdmissionReport>> follower_reports_;  // The last to each linked follower.
  Metric& retained_bytes_gauge_ =
      context_.metrics.get_gauge("follower_retained_bytes", "Forwarded requests that a failover would resend.");
};

}  // namespace

std::unique_ptr<Component<MempoolInput>> make_forwarder(const ComponentContext& context,
                                                        const std::vector<PeerIndex>& upstreams,
                                                        const UpstreamNames& names) {
  return std::make_unique<Forwarder>(context, upstreams, names);
}

}  // namespace furrow::follower
