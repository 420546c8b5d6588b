#include "mempool/entry/entry_validator.h"

namespace furrow::mempool {

std::size_t EntryValidator::get_block_budget_bytes() const {
  // An empty block needs no fetch, check or memory at any voter, and its commit releases what abandoned blocks hold.
  return admission_.get_health() == ChainHealth::stalled ? 0 : window_.get_block_bytes();
}

void EntryValidator::handle_submission(SubmitRequests submission, Instant now) {
  update_admission(now);
  if (admission_.is_health_uncertain(now.monotonic)) {
    if (waiting_submissions_.try_push(submission)) return;
    for (SubmitRequests::Entry& entry : submission.entries)
      entry.refusal = entry.refusal.value_or(ErrorCode::consensus_stalled);
  }
  answer_submission(submission, now.monotonic);
}

void EntryValidator::update_admission(Instant now) {
  if (admission_.get_health() == ChainHealth::stalled) window_.record_stall(now.monotonic);
  window_.update_size(now.monotonic);
  if (admission_.is_health_uncertain(now.monotonic)) return;
  for (SubmitRequests& submission : waiting_submissions_.take_submissions())
    answer_submission(submission, now.monotonic);
}

void EntryValidator::answer_submission(SubmitRequests& submission, MonotonicTime now) {
  std::vector<std::optional<ErrorCode>> refusals;
  refusals.reserve(submission.entries.size());
  for (SubmitRequests::Entry& entry : submission.entries) {
    refusals.push_back(admission_.admit_request(entry, submission.follower, now));
    if (!refusals.back()) add_request(std::move(entry.request), now);
  }
  Outbox& outbox = view_.context.outbox;
  if (submission.follower) {
    outbox.send_to_peer(*submission.follower, ForwardingResult{submission.submission_id, std::move(refusals)});
  } else {
    outbox.send<GatewayInput>(RequestsAdmitted{submission.submission_id, std::move(refusals)});
  }
}

void EntryValidator::add_request(EncodedRequest request, MonotonicTime now) {
  if (!requests_.has_capacity_for(request)) seal_batch(now);
  route_.count_own_bytes(request.bytes.size(), now);
  requests_.add_request(std::move(request), now);
}

void EntryValidator::handle_commit(const Block& block, MonotonicTime now) {
  const std::size_t open_bytes = requests_.get_size_bytes();
  inline_sender_.remove_committed_requests(block);
  std::size_t own_bytes = open_bytes - requests_.get_size_bytes();
  for (const auto& [digest, size_bytes, action_count] : block->batches) {
    if (view_.pool.is_candidate(digest) && (*view_.pool.find_batch(digest))->author == view_.context.self)
      own_bytes += size_bytes;
  }
  if (own_bytes > 0) admission_.get_signer_limiter().mark_outdated();
  window_.record_commit(block->get_payload_bytes(), own_bytes, now);
}

void EntryValidator::seal_due_batch(NextDeadline& deadline) {
  if (!sealer_.is_due(route_.is_inline(), deadline)) return;
  const MonotonicTime now = deadline.get_now();
  const OpenRequests::Entry& oldest = *requests_.find_oldest_unlisted();
  if (route_.is_inline() && oldest.accept_time + view_.get_inline_timeout() <= now && !oldest.is_duplicate) {
    window_.record_overdue_request(now);
    route_.record_overdue_request(now);
  }
  seal_batch(now, route_.is_inline() ? BatchSealer::kMaxOverdueBatchBytes : kMaxBatchBytes);
}

void EntryValidator::seal_batch(MonotonicTime now, std::size_t max_bytes) {
  inline_sender_.restart_stream();
  while (!requests_.get_entries().empty()) on_sealed_batch_(sealer_.seal_batch(max_bytes, now), now);
}

void EntryValidator::report_changes(UnixTimeMs unix_ms, NextDeadline& deadline) {
  admission_.report_change(deadline);
  std::optional<MonotonicTime> send_time = view_.find_own_unlisted_time(unix_ms);
  const OpenRequests::Entry* const request = requests_.find_oldest_unlisted();
  if (!send_time && request != nullptr && route_.is_inline()) send_time = request->accept_time;
  const bool is_late = send_time && deadline.poll_timer(*send_time + view_.rounds.get_listing_timeout());
  if (is_late != is_leader_late_) view_.context.outbox.send<ConsensusInput>(RequestsOverdue{is_late});
  is_leader_late_ = is_late;
}

}  // namespace furrow::mempool
