#include "gateway/request_verifier.h"

#include <boost/describe/enum_to_string.hpp>

namespace furrow::gateway {
namespace {

constexpr std::size_t kMaxSpanLength = 256;
constexpr std::size_t kMaxJobCount = 8;
// A few signatures after a pause are checked on the I/O thread, which costs less than waking a worker and being woken.
constexpr std::size_t kMaxIsolatedCount = 4;
constexpr Duration kMinIsolationTime = std::chrono::milliseconds{1};
// A longer wait would miss the next blocks, so the excess is refused instead.
constexpr Duration kMaxQueueDelay = std::chrono::milliseconds{500};
// Fewer submissions than this are delayed by the scheduler, not by their number.
constexpr std::size_t kMinOverloadSpanCount = 4;

std::size_t get_memory_size(const Submission& submission) {
  return sizeof submission + submission.request.bytes.size();
}

void verify_submissions(const crypto::Verifier& verifier, const CommittedState* state,
                        std::span<Submission> submissions) {
  std::vector<crypto::SignatureCheck> checks;
  checks.reserve(submissions.size());
  for (const Submission& submission : submissions) {
    checks.push_back({&submission.signer, &submission.signature, submission.digest.get_view()});
  }
  verifier.verify_signatures(checks);
  for (std::size_t index = 0; index < checks.size(); ++index) {
    Submission& submission = submissions[index];
    submission.is_signature_valid = checks[index].is_valid;
    if (state != nullptr) submission.account = state->get_exchange().find_account_id(submission.signer);
  }
}

}  // namespace

RefusalOr<Submission> parse_submission(const Hash& chain_id, Bytes encoded_request) {
  if (encoded_request.size() > kMaxRequestBytes) {
    return make_refusal(ErrorCode::too_large, fmt::format("the request has {} bytes; expected at most {}",
                                                          encoded_request.size(), kMaxRequestBytes));
  }
  const auto request = decode<SignedRequest>(encoded_request);
  if (!request) {
    return make_refusal(ErrorCode::malformed, fmt::format("invalid request encoding: {}",
                                                          boost::describe::enum_to_string(request.error(), "")));
  }
  const Hash digest = compute_request_digest(chain_id, encoded_request);
  const RequestId request_id = make_request_id(digest, request->body.expiry_ms);
  const std::size_t action_count = request->body.actions.size();
  if (action_count == 0 || action_count > exchange::kMaxActionsPerRequest) {
    RefusedFrame refusal = make_refusal(
        action_count == 0 ? ErrorCode::malformed : ErrorCode::too_large,
        fmt::format("the request has {} actions; expected 1 to {}", action_count, exchange::kMaxActionsPerRequest));
    refusal.request_ids = {request_id};
    return refusal;
  }
  return Submission{.request = {request_id, std::move(encoded_request)},
                    .digest = digest,
                    .signer = request->body.signer,
                    .signature = request->signature,
                    .is_cancel_only = exchange::is_cancel_only(request->body)};
}

RequestVerifier::RequestVerifier(const Environment& environment, JobRunner runner, Receiver receiver)
    : environment_{environment},
      runner_{runner},
      receiver_{std::move(receiver)},
      queued_bytes_metric_{environment.context.metrics.get_gauge("gateway_unverified_bytes",
                                                                 "Submissions that await their signature check.")} {}

bool RequestVerifier::is_overloaded(const Client& client, MonotonicTime now) const {
  // A client that has a span's worth queued is refused at half the limits, so that it cannot crowd out the others.
  const auto queued_count = client_queued_counts_.find(&client);
  const int divisor = queued_count != client_queued_counts_.end() && queued_count->second >= kMaxSpanLength ? 2 : 1;
  if (queued_bytes_ >= environment_.options.max_unverified_bytes / divisor) return true;
  return spans_.size() >= started_span_count_ + kMinOverloadSpanCount &&
         now - spans_[started_span_count_].submissions.front().arrival_time > kMaxQueueDelay / divisor;
}

void RequestVerifier::queue_submissions(std::vector<Submission> submissions) {
  const MonotonicTime now = submissions.front().arrival_time;
  const bool is_isolated = now - std::exchange(last_arrival_time_, now) >= kMinIsolationTime && spans_.empty();
  if (is_isolated && submissions.size() <= kMaxIsolatedCount) {
    verify_submissions(environment_.context.verifier, environment_.state.get(), submissions);
    return receiver_(submissions);
  }
  client_queued_counts_[submissions.front().client.get()] += submissions.size();
  for (Submission& submission : submissions) {
    if (spans_.size() == started_span_count_ || spans_.back().submissions.size() == kMaxSpanLength) {
      spans_.emplace_back();
    }
    queued_bytes_ += get_memory_size(submission);
    spans_.back().submissions.push_back(std::move(submission));
  }
  start_jobs();
}

void RequestVerifier::start_jobs() {
  // A full span is queued at once, so that the workers keep running while the I/O thread is busy.
  while (started_span_count_ < spans_.size() &&
         (runner_.has_idle_worker() || (spans_[started_span_count_].submissions.size() == kMaxSpanLength &&
                                        runner_.get_job_count() < kMaxJobCount))) {
    Span* const span = &spans_[started_span_count_++];
    runner_.run_job(
        [span, &verifier = environment_.context.verifier, state = environment_.state] {
          verify_submissions(verifier, state.get(), span->submissions);
          return span;
        },
        [this](Span* verified_span) {
          verified_span->is_verified = true;
          start_jobs();
          deliver_verified_spans();
        });
  }
  queued_bytes_metric_.set(static_cast<std::int64_t>(queued_bytes_));
}

void RequestVerifier::deliver_verified_spans() {
  for (; !spans_.empty() && spans_.front().is_verified; spans_.pop_front(), --started_span_count_) {
    for (const Submission& submission : spans_.front().submissions) {
      queued_bytes_ -= get_memory_size(submission);
      const auto queued_count = client_queued_counts_.find(submission.client.get());
      if (--queued_count->second == 0) client_queued_counts_.erase(queued_count);
    }
    receiver_(spans_.front().submissions);
  }
  queued_bytes_metric_.set(static_cast<std::int64_t>(queued_bytes_));
}

}  // namespace furrow::gateway
