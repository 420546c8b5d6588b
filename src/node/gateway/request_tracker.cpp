#include "gateway/request_tracker.h"

#include "common/assert.h"
#include "common/clock.h"
#include "gateway/committed_frames.h"

namespace furrow::gateway {
namespace {

// A frame of empty requests must not produce a reply per byte.
constexpr std::size_t kMaxMalformedRequestsPerFrame = 256;
// Bounds the search for a client among a request's waiters. Further clients are refused or told `unknown`.
constexpr std::size_t kMaxWaitersPerRequest = 64;

void append_pending_receipt(const Receipt& receipt, Writer& output) {
  Writer events;
  for_each_encoded<exchange::Event>(receipt.encoded_events, [&](exchange::Event event) {
    exchange::clear_sequence_numbers(event);
    write_value(events, event);
  });
  write_value(output, Receipt{receipt.request_id, events.get_view()});
}

}  // namespace

RequestTracker::RequestTracker(Environment& environment, PendingBlocks& pending_blocks, JobRunner verifier_runner)
    : environment_{environment},
      pending_blocks_{pending_blocks},
      metrics_{environment.context.metrics},
      lookups_{environment},
      verifier_{environment, verifier_runner, [this](std::span<Submission> span) { admit_submissions(span); }} {}

void RequestTracker::submit_requests(const SharedClient& client, SubmitFrame frame) {
  std::vector<Submission> submissions;
  for (std::size_t index = 0; index < frame.requests.size(); ++index) {
    RefusalOr<Submission> submission = parse_request(std::move(frame.requests[index]));
    if (submission) {
      submission->client = client;
      submission->send_pending_results = frame.send_pending_results;
      submissions.push_back(std::move(*submission));
      continue;
    }
    RefusedFrame refusal = submission.error();
    refusal.message = fmt::format("requests[{}]: {}", index, refusal.message);
    const bool is_last_refusal = index + 1 - submissions.size() == kMaxMalformedRequestsPerFrame;
    if (is_last_refusal) refusal.message += "; the rest of the frame is ignored";
    client->send_frame(std::move(refusal));
    if (is_last_refusal) break;
  }
  submit_parsed_requests(std::move(submissions));
}

RefusalOr<Submission> RequestTracker::parse_request(Bytes encoded_request) {
  metrics_.received_count.add();
  RefusalOr<Submission> submission = parse_submission(environment_.context.chain.get_id(), std::move(encoded_request));
  if (!submission) metrics_.count_refusal(submission.error().code);
  return submission;
}

void RequestTracker::submit_parsed_requests(std::vector<Submission> submissions) {
  if (submissions.empty()) return;
  const MonotonicTime now = read_monotonic_time();
  for (Submission& submission : submissions) submission.arrival_time = now;
  // Without a signature check nothing is admitted, but a resend still gets its result, which is public.
  if (verifier_.is_overloaded(*submissions.front().client, now)) return admit_submissions(submissions);
  verifier_.queue_submissions(std::move(submissions));
}

void RequestTracker::admit_submissions(std::span<Submission> submissions) {
  const UnixTimeMs now_ms = read_unix_time_ms();
  Replies replies;
  SubmitRequests message;
  UnansweredSubmission unanswered{read_monotonic_time()};
  for (Submission& submission : submissions) {
    if (!admit_submission(submission, now_ms, replies[submission.client])) continue;
    unanswered.request_ids.push_back(submission.request.id);
    message.entries.push_back({std::move(submission.request), submission.is_cancel_only});
  }
  if (!message.entries.empty()) {
    message.submission_id = ++last_submission_id_;
    unanswered_submissions_.emplace(message.submission_id, std::move(unanswered));
    environment_.context.outbox.send<MempoolInput>(std::move(message));
  }
  send_replies(std::move(replies));
}

bool RequestTracker::admit_submission(const Submission& submission, UnixTimeMs now_ms, ClientReplies& replies) {
  const RequestId& request_id = submission.request.id;
  const auto refuse_request = [&](ErrorCode code) {
    replies.refused[code].push_back(request_id);
    return false;
  };
  if (submission.is_signature_valid == false) return refuse_request(ErrorCode::invalid_signature);
  if (!environment_.is_open()) return refuse_request(ErrorCode::recovering);
  if (const auto decision = find_decision(request_id)) {
    replies.lookups.push_back(*decision);
    return false;
  }

  const auto tracked = requests_.find(request_id);
  const bool is_resend = tracked != requests_.end() && tracked->second.stage != Stage::watched;
  // A request that has just expired may be in an uncommitted block, so the next commits decide it.
  const bool is_past_expiry = get_expiry_ms(request_id) < now_ms;
  const bool is_new = !is_resend && !is_past_expiry;
  if (const auto refusal = is_new ? check_new_request(submission, now_ms) : std::nullopt) {
    return refuse_request(*refusal);
  }
  const bool is_undecidable = is_past_expiry && !is_resend && environment_.get_order_refusal();
  if (is_undecidable || !can_add_waiter(request_id, !is_new && !is_resend)) {
    if (is_new) return refuse_request(ErrorCode::overloaded);
    replies.unknown.request_ids.push_back(request_id);
    return false;
  }

  Waiter& waiter = add_waiter(request_id, submission.client);
  TrackedRequest& request = requests_.at(request_id);
  if (is_new) {
    request.stage = Stage::submitted;
    request.arrival_time = submission.arrival_time;
  }
  waiter.send_pending_results |= submission.send_pending_results;
  waiter.awaits_admission = request.stage == Stage::submitted;
  waiter.is_watcher |= request.stage == Stage::watched;
  if (request.stage == Stage::accepted) replies.accepted.request_ids.push_back(request_id);
  return is_new;
}

std::optional<ErrorCode> RequestTracker::check_new_request(const Submission& submission, UnixTimeMs now_ms) {
  const Genesis& genesis = environment_.get_genesis();
  const UnixTimeMs lifetime_ms = get_expiry_ms(submission.request.id) - now_ms;
  if (lifetime_ms < genesis.block_interval_ms) return ErrorCode::expiry_too_soon;
  if (lifetime_ms > genesis.max_request_lifetime_ms) return ErrorCode::expiry_too_late;
  if (const auto refusal = environment_.get_order_refusal()) return refusal;
  if (!submission.is_signature_valid) return ErrorCode::overloaded;
  if (is_system_key(genesis.exchange, submission.signer)) return std::nullopt;
  // The verifier read an earlier state.
  const auto account =
      submission.account ? submission.account : environment_.state->get_exchange().find_account_id(submission.signer);
  if (!account) return ErrorCode::unknown_account;

  if (std::exchange(rate_window_, now_ms / 1000) != now_ms / 1000) account_request_counts_.clear();
  const std::uint64_t limit = environment_.options.max_account_requests_per_second;
  std::uint32_t& request_count = account_request_counts_[*account];
  if (request_count >= (submission.is_cancel_only ? 2 * limit : limit)) return ErrorCode::rate_limited;
  ++request_count;
  return std::nullopt;
}

void RequestTracker::watch_requests(const SharedClient& client, std::span<const RequestId> request_ids) {
  const Genesis& genesis = environment_.get_genesis();
  const UnixTimeMs latest_expiry_ms = read_unix_time_ms() + genesis.max_request_lifetime_ms + genesis.max_clock_skew_ms;
  Replies replies;
  ClientReplies& client_replies = replies[client];
  for (const RequestId& request_id : request_ids) {
    if (const auto decision = find_decision(request_id)) {
      client_replies.lookups.push_back(*decision);
    } else if (!environment_.is_open() || get_expiry_ms(request_id) > latest_expiry_ms ||
               !can_add_waiter(request_id, true)) {
      client_replies.unknown.request_ids.push_back(request_id);
    } else {
      add_waiter(request_id, client).is_watcher = true;
      if (requests_.at(request_id).stage == Stage::accepted) client_replies.accepted.request_ids.push_back(request_id);
    }
  }
  send_replies(std::move(replies));
}

void RequestTracker::report_status(const SharedClient& client, const RequestId& request_id) {
  Replies replies;
  const auto tracked = requests_.find(request_id);
  if (const auto decision = find_decision(request_id)) {
    replies[client].lookups.push_back(*decision);
  } else if (tracked != requests_.end() && tracked->second.stage == Stage::accepted) {
    replies[client].accepted.request_ids.push_back(request_id);
  } else {
    replies[client].unknown.request_ids.push_back(request_id);
  }
  send_replies(std::move(replies));
}

std::optional<DecidedRequest> RequestTracker::find_decision(const RequestId& request_id) const {
  if (!environment_.is_open()) return std::nullopt;
  const CommittedState& state = *environment_.state;
  const std::optional<Height> height = state.find_request_height(request_id);
  if (!height && get_expiry_ms(request_id) >= state.get_header().time_ms) return std::nullopt;
  return DecidedRequest{request_id, height};
}

bool RequestTracker::can_add_waiter(const RequestId& request_id, bool is_watcher) const {
  // Watching needs no account, so it must leave capacity for submissions.
  if (waiter_count_ >= environment_.options.max_tracked_requests / (is_watcher ? 2 : 1)) return false;
  const auto tracked = requests_.find(request_id);
  return tracked == requests_.end() || tracked->second.waiters.size() < kMaxWaitersPerRequest ||
         std::ranges::any_of(tracked->second.waiters, &Waiter::is_closed);
}

RequestTracker::Waiter& RequestTracker::add_waiter(const RequestId& request_id, const SharedClient& client) {
  earliest_expiry_ms_ = std::min(earliest_expiry_ms_, get_expiry_ms(request_id));
  auto& waiters = requests_[request_id].waiters;
  if (const auto same = std::ranges::find(waiters, client, &Waiter::client); same != waiters.end()) return *same;
  if (const auto closed = std::ranges::find_if(waiters, &Waiter::is_closed); closed != waiters.end()) {
    return *closed = Waiter{client};
  }
  ++waiter_count_;
  return waiters.emplace_back(Waiter{client});
}

void RequestTracker::handle_admission(const RequestsAdmitted& admitted) {
  const auto submission = unanswered_submissions_.extract(admitted.submission_id);
  FURROW_ASSERT(submission && submission.mapped().request_ids.size() == admitted.refusals.size(),
                "submission_id {} with {} entries was not submitted", admitted.submission_id, admitted.refusals.size());
  const MonotonicTime now = read_monotonic_time();
  Replies replies;
  for (std::size_t index = 0; index < admitted.refusals.size(); ++index) {
    apply_admission(submission.mapped().request_ids[index], admitted.refusals[index], now, replies);
  }
  send_replies(std::move(replies));
}

void RequestTracker::apply_admission(const RequestId& request_id, std::optional<ErrorCode> refusal, MonotonicTime now,
                                     Replies& replies) {
  const auto tracked = requests_.find(request_id);
  if (tracked == requests_.end()) return;  // A copy sent to another validator has committed meanwhile.
  TrackedRequest& request = tracked->second;
  request.stage = refusal ? Stage::watched : Stage::accepted;
  for (Waiter& waiter : request.waiters) {
    if (!std::exchange(waiter.awaits_admission, false)) continue;
    ClientReplies& client_replies = replies[waiter.client];
    (refusal ? client_replies.refused[*refusal] : client_replies.accepted.request_ids).push_back(request_id);
  }
  if (!refusal) return metrics_.accept_latency.record_duration(now - request.arrival_time);
  const auto submitters = std::ranges::remove(request.waiters, false, &Waiter::is_watcher);
  waiter_count_ -= submitters.size();
  request.waiters.erase(submitters.begin(), submitters.end());
  if (request.waiters.empty()) requests_.erase(tracked);
}

void RequestTracker::handle_shadow_block(const ShadowExecuted& block) {
  if (requests_.empty()) return;
  const MonotonicTime now = read_monotonic_time();
  std::map<SharedClient, Writer> client_receipts;
  for_each_receipt(*block.pages, [&](const Receipt& receipt, std::uint32_t /*page_index*/) {
    const auto tracked = receipt.request_id ? requests_.find(*receipt.request_id) : requests_.end();
    if (tracked == requests_.end()) return;
    TrackedRequest& request = tracked->second;
    if (request.stage == Stage::accepted && !std::exchange(request.has_executed, true)) {
      metrics_.execute_latency.record_duration(now - request.arrival_time);
    }
    for (const Waiter& waiter : request.waiters) {
      if (waiter.send_pending_results) append_pending_receipt(receipt, client_receipts[waiter.client]);
    }
  });
  for (auto& [client, receipts] : client_receipts) {
    pending_blocks_.add_recipient(block.height, block.block_id, client);
    client->send_frame(PendingFrame{block.height, block.block_id, receipts.take_bytes()});
  }
}

void RequestTracker::handle_committed_block(const ProvenResults& block) {
  if (requests_.empty()) return;
  const MonotonicTime now = read_monotonic_time();
  std::map<SharedClient, CommittedFrameBuilder> builders;
  for_each_receipt(block.results->pages, [&](const Receipt& receipt, std::uint32_t page_index) {
    const auto tracked = receipt.request_id ? requests_.find(*receipt.request_id) : requests_.end();
    if (tracked == requests_.end()) return;
    const TrackedRequest& request = tracked->second;
    if (request.stage == Stage::accepted) metrics_.record_commit_latency(now - request.arrival_time);
    for (const Waiter& waiter : request.waiters) builders[waiter.client].add_receipt(block, tracked->first, page_index);
    waiter_count_ -= request.waiters.size();
    requests_.erase(tracked);
  });
  for (auto& [client, builder] : builders) {
    for (CommittedFrame& frame : builder.take_frames()) client->send_frame(std::move(frame));
  }
  expire_requests(block.header.time_ms);
  metrics_.tracked_count.set(static_cast<std::int64_t>(waiter_count_));
}

void RequestTracker::expire_requests(UnixTimeMs committed_time_ms) {
  if (committed_time_ms <= earliest_expiry_ms_) return;
  earliest_expiry_ms_ = std::numeric_limits<UnixTimeMs>::max();
  Replies replies;
  erase_if(requests_, [&](const auto& entry) {
    const auto& [request_id, request] = entry;
    if (get_expiry_ms(request_id) >= committed_time_ms) {
      earliest_expiry_ms_ = std::min(earliest_expiry_ms_, get_expiry_ms(request_id));
      return false;
    }
    if (request.stage == Stage::accepted) metrics_.expired_count.add();
    for (const Waiter& waiter : request.waiters) replies[waiter.client].expired.request_ids.push_back(request_id);
    waiter_count_ -= request.waiters.size();
    return true;
  });
  send_replies(std::move(replies));
}

void RequestTracker::handle_restored_state() {
  Replies replies;
  erase_if(requests_, [&](const auto& entry) {
    const auto decision = find_decision(entry.first);
    if (!decision) return false;
    for (const Waiter& waiter : entry.second.waiters) replies[waiter.client].lookups.push_back(*decision);
    waiter_count_ -= entry.second.waiters.size();
    return true;
  });
  send_replies(std::move(replies));
}

void RequestTracker::send_replies(Replies replies) {
  for (auto& [client, reply] : replies) {
    lookups_.start_lookups(client, std::move(reply.lookups));
    if (!reply.accepted.request_ids.empty()) client->send_frame(std::move(reply.accepted));
    if (!reply.expired.request_ids.empty()) client->send_frame(std::move(reply.expired));
    if (!reply.unknown.request_ids.empty()) client->send_frame(std::move(reply.unknown));
    for (auto& [code, request_ids] : reply.refused) {
      metrics_.count_refusal(code, request_ids.size());
      RefusedFrame refusal = make_refusal(code);
      refusal.request_ids = std::move(request_ids);
      client->send_frame(std::move(refusal));
    }
  }
  metrics_.tracked_count.set(static_cast<std::int64_t>(waiter_count_));
}

std::optional<MonotonicTime> RequestTracker::get_oldest_unanswered_time() const {
  if (unanswered_submissions_.empty()) return std::nullopt;
  return unanswered_submissions_.begin()->second.send_time;
}

}  // namespace furrow::gateway
