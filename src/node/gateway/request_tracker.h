#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "gateway/lookup_scheduler.h"
#include "gateway/pending_blocks.h"
#include "gateway/request_metrics.h"
#include "gateway/request_verifier.h"

namespace furrow::gateway {

// Takes each request from its submission to its final status. For the I/O thread only.
//
// Invariant: a tracked request has not executed at or below the committed height. The state's duplicate filter
// establishes it when tracking starts, and each committed block is searched afterwards. That makes `expired` safe to
// report as soon as the committed time passes the request's expiry.
class RequestTracker {
 public:
  RequestTracker(Environment& environment, PendingBlocks& pending_blocks, JobRunner verifier_runner);

  void submit_requests(const SharedClient& client, SubmitFrame frame);
  // The two halves of submit_requests. The caller sets Submission::client in between.
  [[nodiscard]] RefusalOr<Submission> parse_request(Bytes encoded_request);
  void submit_parsed_requests(std::vector<Submission> submissions);
  // Reports the final statuses when they are known.
  void watch_requests(const SharedClient& client, std::span<const RequestId> request_ids);
  // Reports the present status.
  void report_status(const SharedClient& client, const RequestId& request_id);

  void handle_admission(const RequestsAdmitted& admitted);
  void handle_shadow_block(const ShadowExecuted& block);
  void handle_committed_block(const ProvenResults& block);
  // The committed state was replaced, so blocks were not searched.
  void handle_restored_state();

  [[nodiscard]] bool is_empty() const { return requests_.empty(); }
  [[nodiscard]] LatencySummary summarize_latency() const { return metrics_.summarize_latency(); }
  // When the oldest submission that the mempool has not answered was sent.
  [[nodiscard]] std::optional<MonotonicTime> get_oldest_unanswered_time() const;

 private:
  enum class Stage : std::uint8_t { watched, submitted, accepted };

  struct Waiter {
    SharedClient client;
    bool is_watcher = false;
    bool awaits_admission = false;
    bool send_pending_results = false;

    [[nodiscard]] bool is_closed() const { return !client->is_open(); }
  };

  struct TrackedRequest {
    boost::container::small_vector<Waiter, 1> waiters;
    MonotonicTime arrival_time;
    Stage stage = Stage::watched;
    bool has_executed = false;  // In a shadow state.
  };

  struct UnansweredSubmission {
    MonotonicTime send_time;
    std::vector<RequestId> request_ids;
  };

  // Statuses that are decided together are sent as one frame per client and status.
  struct ClientReplies {
    AcceptedFrame accepted;
    ExpiredFrame expired;
    UnknownFrame unknown;
    std::map<ErrorCode, std::vector<RequestId>> refused;
    std::vector<DecidedRequest> lookups;
  };
  using Replies = std::map<SharedClient, ClientReplies>;

  void admit_submissions(std::span<Submission> submissions);
  // Returns whether the request must be sent to the mempool.
  bool admit_submission(const Submission& submission, UnixTimeMs now_ms, ClientReplies& replies);
  [[nodiscard]] std::optional<ErrorCode> check_new_request(const Submission& submission, UnixTimeMs now_ms);
  [[nodiscard]] std::optional<DecidedRequest> find_decision(const RequestId& request_id) const;
  [[nodiscard]] bool can_add_waiter(const RequestId& request_id, bool is_watcher) const;
  Waiter& add_waiter(const RequestId& request_id, const SharedClient& client);
  void apply_admission(const RequestId& request_id, std::optional<ErrorCode> refusal, MonotonicTime now,
                       Replies& replies);
  void expire_requests(UnixTimeMs committed_time_ms);
  void send_replies(Replies replies);

  Environment& environment_;
  PendingBlocks& pending_blocks_;
  RequestMetrics metrics_;
  LookupScheduler lookups_;
  RequestVerifier verifier_;

  boost::unordered_flat_map<RequestId, TrackedRequest> requests_;
  std::size_t waiter_count_ = 0;
  // At or below the earliest expiry in requests_.
  UnixTimeMs earliest_expiry_ms_ = std::numeric_limits<UnixTimeMs>::max();
  std::map<std::uint64_t, UnansweredSubmission> unanswered_submissions_;
  std::uint64_t last_submission_id_ = 0;

  // The requests of each account in the second rate_window_.
  boost::unordered_flat_map<exchange::AccountId, std::uint32_t> account_request_counts_;
  std::uint64_t rate_window_ = 0;
};

}  // namespace furrow::gateway
