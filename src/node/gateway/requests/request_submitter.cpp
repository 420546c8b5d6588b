#include "gateway/requests/request_submitter.h"

#include "common/assert.h"

namespace furrow::gateway {
namespace {

// A frame of empty requests must not produce a reply per byte.
constexpr std::size_t kMaxMalformedRequestsPerFrame = 256;

// A refused request's signature may be unchecked, so each connection is a source of SessionRefusals.
std::size_t hash_connection(const Submission& submission) {
  return submission.client->get_share()->get_connection_hash();
}

}  // namespace

bool RequestSubmitter::submit_requests(const SharedClient& client, SubmitFrame& frame, FrameProgress& progress,
                                       Instant now) {
  std::vector<Submission> submissions;
  const std::span<Bytes> part = progress.take_part(std::span{frame.requests});
  submissions.reserve(part.size());
  for (Bytes& request : part) {
    const auto index = &request - frame.requests.data();
    const std::size_t size_bytes = request.size();
    RefusalOr<Submission> submission = parse_request(std::move(request));
    if (submission) {
      submission->client = client;
      submission->send_pending_results = frame.send_pending_results;
      submissions.push_back(std::move(*submission));
      continue;
    }
    client->get_share()->charge_invalid_input(size_bytes, now.monotonic);
    RefusedFrame refusal = submission.error();
    refusal.message = fmt::format("requests[{}]: {}", index, refusal.message);
    const bool is_last_refusal = ++progress.malformed_count == kMaxMalformedRequestsPerFrame;
    if (is_last_refusal) refusal.message += "; the rest of the frame is ignored";
    client->send_frame(std::move(refusal));
    if (is_last_refusal) break;
  }
  submit_parsed_requests(std::move(submissions), now);
  return progress.next_index == frame.requests.size() || progress.malformed_count == kMaxMalformedRequestsPerFrame;
}

RefusalOr<Submission> RequestSubmitter::parse_request(Bytes encoded_request) {
  metrics_.received_count.add();
  RefusalOr<Submission> submission = parse_submission(environment_.context.chain.get_id(), std::move(encoded_request));
  if (!submission) metrics_.count_refusal(submission.error().code);
  return submission;
}

void RequestSubmitter::submit_parsed_requests(std::vector<Submission> submissions, Instant now) {
  if (submissions.empty()) return;
  for (Submission& submission : submissions) {
    submission.arrival_time = now.monotonic;
    submission.chain_height = environment_.lag.get_chain_height();
  }
  // Without a signature check nothing is admitted, but a resend still gets its result, which is public.
  if (verifier_.is_overloaded(submissions)) return admit_submissions(submissions, now);
  verifier_.queue_submissions(std::move(submissions));
}

void RequestSubmitter::admit_submissions(std::span<Submission> submissions, Instant now) {
  Replies replies;
  SubmitRequests message;
  UnansweredSubmission unanswered{now.monotonic};
  message.entries.reserve(submissions.size());
  unanswered.request_ids.reserve(submissions.size());
  for (Submission& submission : submissions) {
    std::optional<SubmitRequests::Entry> entry = admit_submission(submission, now, replies[submission.client]);
    if (!entry) continue;
    unanswered.request_ids.push_back(entry->request.id);
    message.entries.push_back(*std::move(entry));
  }
  if (!message.entries.empty()) {
    message.submission_id = ++last_submission_id_;
    unanswered_submissions_.emplace(message.submission_id, std::move(unanswered));
    environment_.context.outbox.send<MempoolInput>(std::move(message));
  }
  send_replies(std::move(replies), lookups_, metrics_);
}

std::optional<SubmitRequests::Entry> RequestSubmitter::admit_submission(Submission& submission, Instant now,
                                                                        ClientReplies& replies) {
  const RequestId& request_id = submission.request.id;
  const auto charge_invalid_input = [&] {
    submission.client->get_share()->charge_invalid_input(submission.request.bytes.size(), now.monotonic);
  };
  const auto refuse_request = [&](RefusedFrame refusal) {
    if (refusal.code == ErrorCode::unknown_account || refusal.code == ErrorCode::malformed) charge_invalid_input();
    if (describe_error(refusal.code).retry_after_ms > 0)
      session_refusals_.record_refusal(hash_connection(submission), submission.body, refusal.code, now.monotonic);
    tracker_.answer_unless_committed(submission.client, request_id, std::move(refusal), replies);
    return std::nullopt;
  };
  // The id does not cover the signature, so a copy with a valid one may have executed.
  if (submission.is_signature_valid == false) {
    charge_invalid_input();
    if (!tracker_.try_answer_decided(submission, now.unix_ms, replies))
      replies.add_refusal(request_id, make_refusal(ErrorCode::invalid_signature));
    return std::nullopt;
  }
  if (environment_.is_starting(now) && try_defer_submission(submission)) return std::nullopt;
  if (!environment_.is_open()) return refuse_request(make_refusal(ErrorCode::recovering));
  if (tracker_.try_answer_resend(submission, now.unix_ms, replies)) {
    session_refusals_.record_acceptance(hash_connection(submission), submission.body);
    return std::nullopt;
  }
  // A wrong clock cannot judge the expiry.
  // A follower has no votes that show a smaller error, so it refuses only the requests that it would not forward.
  const CommitClock& clock = environment_.commit_clock;
  if (clock.is_skewed(now) ||
      (environment_.is_follower() && clock.has_passed_only_locally(get_expiry_ms(request_id), now))) {
    return refuse_request(make_refusal(ErrorCode::clock_skew));
  }
  if (get_expiry_ms(request_id) >= now.unix_ms) {
    const auto code = session_refusals_.inherit_refusal(hash_connection(submission), submission.body, now.monotonic);
    // The predecessor may have committed through another node. An overload has no time to look that up.
    if (code && (code == ErrorCode::overloaded || !policy_.has_committed_predecessor(submission.body, now.unix_ms))) {
      RefusedFrame refusal = make_refusal(*code, "the request that `after` names was refused with this code");
      tracker_.answer_unless_committed(submission.client, request_id, std::move(refusal), replies);
      return std::nullopt;
    }
    RefusalOr<std::optional<SubmitRequests::Entry>> entry = admit_new_request(submission, now);
    return entry ? *std::move(entry) : refuse_request(entry.error());
  }

  // A request that has just expired may be in an uncommitted block, so the next commits decide it.
  if (environment_.get_order_refusal(now) && !environment_.is_replaying()) {
    tracker_.answer_unless_committed(submission.client, request_id, std::nullopt, replies);
  } else {
    tracker_.watch_request(submission.client, request_id, now.unix_ms, replies);
  }
  return std::nullopt;
}

RefusalOr<std::optional<SubmitRequests::Entry>> RequestSubmitter::admit_new_request(Submission& submission,
                                                                                    Instant now) {
  RefusalOr<std::optional<AdmissionPolicy::Admission>> verdict = std::optional<AdmissionPolicy::Admission>{};
  if (!deferred_queues_.contains(submission.client->get_share().get()))
    verdict = policy_.admit_request(submission, now);
  if (!verdict) return verdict.error();
  if (std::optional<AdmissionPolicy::Admission>& admission = *verdict) {
    session_refusals_.record_acceptance(hash_connection(submission), submission.body);
    tracker_.add_submission(submission, std::move(admission->charge));
    return std::optional{SubmitRequests::Entry{.request = std::move(submission.request),
                                               .priority = admission->priority,
                                               .is_optimistic = admission->is_optimistic,
                                               .is_from_small_client = admission->is_from_small_client,
                                               .address_hash = submission.client->get_share()->get_address_hash(),
                                               .funded_action_count = admission->funded_action_count}};
  }
  if (!try_defer_submission(submission)) return make_refusal(ErrorCode::overloaded);
  return std::optional<SubmitRequests::Entry>{};
}

bool RequestSubmitter::try_defer_submission(Submission& submission) {
  const SharePointer& share = submission.client->get_share();
  const std::size_t size_bytes = get_memory_size({&submission, 1});
  if (!share->can_acquire(Resource::unverified_bytes, size_bytes, environment_.options.max_unverified_bytes))
    return false;
  const auto [queue, is_new] = deferred_queues_.try_emplace(share.get());
  if (is_new) deferred_heights_.emplace(submission.chain_height, queue);
  queue->second.reservations.emplace_back(share, Resource::unverified_bytes, size_bytes);
  queue->second.submissions.push_back(std::move(submission));
  environment_.request_advance();
  return true;
}

void RequestSubmitter::advance(Instant now, NextDeadline& deadline) {
  if (deferred_heights_.empty()) return;
  if (environment_.is_starting(now)) return deadline.schedule_wakeup(environment_.startup_end_time);
  const bool is_stale = !environment_.is_open() || environment_.is_state_stale(now);
  std::vector<Submission> submissions;
  while (!deferred_heights_.empty() &&
         (is_stale || deferred_heights_.begin()->first <= environment_.get_committed_height())) {
    const auto queue = deferred_queues_.extract(deferred_heights_.extract(deferred_heights_.begin()).mapped());
    std::ranges::move(queue.mapped().submissions, std::back_inserter(submissions));
  }
  if (!submissions.empty()) admit_submissions(submissions, now);
  deadline.schedule_wakeup(environment_.lag.get_deadline(Environment::kStaleLag));
}

void RequestSubmitter::handle_admission(const RequestsAdmitted& admitted, MonotonicTime now) {
  const auto submission = unanswered_submissions_.extract(admitted.submission_id);
  FURROW_ASSERT(submission && submission.mapped().request_ids.size() == admitted.refusals.size(),
                "submission_id {} with {} entries was not submitted", admitted.submission_id, admitted.refusals.size());
  tracker_.handle_admission(submission.mapped().request_ids, admitted, now);
}

std::optional<MonotonicTime> RequestSubmitter::get_oldest_unanswered_time() const {
  if (unanswered_submissions_.empty()) return std::nullopt;
  return unanswered_submissions_.begin()->second.send_time;
}

}  // namespace furrow::gateway
