#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "gateway/pending_blocks.h"
#include "gateway/requests/admission_policy.h"
#include "gateway/requests/lookup_scheduler.h"
#include "gateway/requests/request_metrics.h"
#include "gateway/requests/request_verifier.h"

namespace furrow::gateway {

// How much of a frame's list has been handled.
struct FrameProgress {
  static constexpr std::size_t kPartLength = 256;
  std::size_t next_index = 0;
  std::size_t malformed_count = 0;

  template <typename T>
  [[nodiscard]] std::span<T> take_part(std::span<T> elements) {
    const std::span<T> part = elements.subspan(next_index, std::min(kPartLength, elements.size() - next_index));
    next_index += part.size();
    return part;
  }
};

// Takes each request from its submission to its final status. For the I/O thread only.
//
// Invariant: a tracked request has not executed at or below the committed height. The state's duplicate filter
// establishes it when tracking starts, and each committed block is searched afterwards. That makes `expired` safe to
// report as soon as the committed time passes the request's expiry.
class RequestTracker {
 public:
  RequestTracker(Environment& environment, PendingBlocks& pending_blocks, JobRunner verifier_runner);

  // Submits the next part of `frame`, and returns whether that was the last.
  [[nodiscard]] bool submit_requests(const SharedClient& client, SubmitFrame& frame, FrameProgress& progress);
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

  [[nodiscard]] LatencySummary summarize_latency(MonotonicTime now) const { return metrics_.summarize_latency(now); }
  // When the oldest submission that the mempool has not answered was sent.
  [[nodiscard]] std::optional<MonotonicTime> get_oldest_unanswered_time() const;

 private:
  enum class Stage : std::uint8_t { watched, submitted, accepted };

  struct Waiter {
    SharedClient client;
    Reservation reservation{client->get_share(), Resource::tracked_requests, 1};
    bool is_watcher = false;
    bool awaits_admission = false;
    bool send_pending_results = false;

    [[nodiscard]] bool is_closed() const { return !client->is_open(); }
  };

  // Clients choose the ids that they watch, so the hash is seeded and covers the whole id.
  struct RequestIdHash {
    std::uint64_t seed = 0;
    std::size_t operator()(const RequestId& request_id) const;
  };

  using Expiries = std::multimap<UnixTimeMs, RequestId>;

  struct TrackedRequest {
    boost::container::small_vector<Waiter, 1> waiters;
    Expiries::iterator expiry;
    AdmissionPolicy::Charge charge;
    MonotonicTime arrival_time;
    Stage stage = Stage::watched;
    bool has_executed = false;  // In a shadow state.
  };

  using Requests = boost::unordered_flat_map<RequestId, TrackedRequest, RequestIdHash>;

  struct UnansweredSubmission {
    MonotonicTime send_time;
    std::vector<RequestId> request_ids;
  };

  // Statuses that are decided together are sent as one frame per client and status.
  struct ClientReplies {
    AcceptedFrame accepted;
    ExpiredFrame expired;
    UnknownFrame unknown;
    std::vector<RefusedFrame> refused;
    std::vector<DecidedRequest> lookups;

    void add_refusal(const RequestId& request_id, RefusedFrame refusal);
  };
  using Replies = std::map<SharedClient, ClientReplies>;

  void admit_submissions(std::span<Submission> submissions);
  // Returns a priority if the request must be sent to the mempool.
  std::optional<RequestPriority> admit_submission(const Submission& submission, Instant now, ClientReplies& replies);
  [[nodiscard]] RefusalOr<RequestPriority> admit_new_request(const Submission& submission, Instant now);
  [[nodiscard]] std::optional<DecidedRequest> find_decision(const RequestId& request_id) const;
  [[nodiscard]] bool can_add_waiter(const RequestId& request_id, const SharedClient& client, bool is_watcher) const;
  Waiter& add_waiter(const RequestId& request_id, const SharedClient& client);
  void apply_admission(const RequestId& request_id, std::optional<ErrorCode> refusal, MonotonicTime now,
                       Replies& replies);
  void erase_request(Requests::iterator tracked);
  void expire_requests(UnixTimeMs committed_time_ms);
  void send_replies(Replies replies);

  Environment& environment_;
  PendingBlocks& pending_blocks_;
  RequestMetrics metrics_;
  LookupScheduler lookups_;
  RequestVerifier verifier_;

  AdmissionPolicy policy_;
  Requests requests_;
  Expiries expiries_;  // One entry for each of requests_.
  std::map<std::uint64_t, UnansweredSubmission> unanswered_submissions_;
  std::uint64_t last_submission_id_ = 0;
};

}  // namespace furrow::gateway
