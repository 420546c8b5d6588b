#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "common/deadline.h"
#include "gateway/committed_frames.h"
#include "gateway/pending_blocks.h"
#include "gateway/requests/admission_policy.h"
#include "gateway/requests/proven_requests.h"
#include "gateway/requests/replies.h"

namespace furrow::gateway {

// Knows which clients wait for each undecided request, and tells them its statuses. For the I/O thread only.
//
// Invariant: a tracked request has not executed at or below this node's committed height. The state's duplicate filter
// establishes it when tracking starts, and each committed block is searched afterwards. That makes `expired` safe to
// report as soon as the time of that height passes the request's expiry, however far the chain is ahead. A request
// that is tracked only for a delayed answer is exempt, so the history is searched at its expiry.
class RequestTracker {
 public:
  RequestTracker(Environment& environment, PendingBlocks& pending_blocks, AdmissionPolicy& policy,
                 LookupScheduler& lookups, RequestMetrics& metrics);

  // Reports the final status when it is known.
  void watch_request(const SharedClient& client, const RequestId& request_id, UnixTimeMs now_ms,
                     ClientReplies& replies);
  void watch_requests(const SharedClient& client, std::span<const RequestId> request_ids, UnixTimeMs now_ms);
  // Reports the present status, or refuses if this node cannot establish that the request is still undecided.
  void report_status(const SharedClient& client, const RequestId& request_id, UnixTimeMs now_ms);

  // If the request is decided, arranges its answer and returns true.
  [[nodiscard]] bool try_answer_decided(const Submission& submission, UnixTimeMs now_ms, ClientReplies& replies);
  // The same, also if this node's mempool may hold the request.
  [[nodiscard]] bool try_answer_resend(const Submission& submission, UnixTimeMs now_ms, ClientReplies& replies);
  // The request goes to the mempool, whose answer handle_admission() brings.
  void add_submission(const Submission& submission, AdmissionPolicy::Charge charge);
  void handle_admission(std::span<const RequestId> request_ids, const RequestsAdmitted& admitted, MonotonicTime now);

  // Answers with `refusal`. Without one, it answers from the history, or else with `unknown`. If only a peer may have
  // the request's result, that answer is delayed while the peer is asked, and a result replaces it. An answer without
  // `refusal` then also waits for a poll of the peers' heights.
  void answer_unless_committed(const SharedClient& client, const RequestId& request_id,
                               std::optional<RefusedFrame> refusal, ClientReplies& replies);
  void send_delayed_answers(NextDeadline& deadline);

  void handle_shadow_block(const ShadowExecuted& block, MonotonicTime now);
  void handle_committed_block(const ProvenResults& block, MonotonicTime now);
  void handle_ignored_requests(const RequestsIgnored& ignored, MonotonicTime now);
  // Applies each RequestsIgnored whose block's receipts have been sent. Its requests stop counting against their
  // senders, and a resend of one is submitted again. They stay undecided, and those of a session are reported as
  // skipped.
  void release_ignored_requests(MonotonicTime now);
  // `response` has been verified, and is of the block at `height`.
  void handle_fetched_receipts(const ReceiptResponse& response, Height height, MonotonicTime now);
  // The committed state has advanced by blocks that were not searched.
  void handle_skipped_blocks(MonotonicTime now);

  [[nodiscard]] bool is_empty() const { return requests_.empty(); }
  [[nodiscard]] bool is_tracked(const RequestId& request_id) const { return requests_.contains(request_id); }
  // While `is_fetching`, successive calls return each request once whose receipt a peer should be asked for.
  [[nodiscard]] std::vector<RequestId> take_ids_to_fetch(bool is_fetching);

 private:
  enum class Stage : std::uint8_t { watched, submitted, accepted };
  enum class Fetch : std::uint8_t { disabled, enabled, started };

  struct Waiter {
    SharedClient client;
    Reservation reservation{client->get_share(), Resource::tracked_requests, 1};
    Reservation fetch_reservation{client->get_share(), Resource::fetched_watches};
    bool is_watcher = false;
    bool is_session_sender = false;  // It has submitted the request, which has a session.
    bool awaits_admission = false;
    bool send_pending_results = false;
    std::uint16_t delayed_answer_count = 0;

    [[nodiscard]] bool is_closed() const { return !client->is_open(); }
  };

  struct DelayedAnswer {
    MonotonicTime send_time;
    SharedClient client;
    RequestId request_id;
    std::optional<RefusedFrame> refusal;
    bool is_status_query = false;
    Reservation query_reservation{client->get_share(), Resource::status_queries, is_status_query ? 1U : 0U};
    Reservation fetch_reservation{client->get_share(), Resource::fetched_watches};
  };

  using Expiries = std::multimap<UnixTimeMs, RequestId>;

  struct TrackedRequest {
    boost::container::small_vector<Waiter, 1> waiters;
    Expiries::iterator expiry;
    std::optional<AdmissionPolicy::Charge> charge;  // Present while this node's mempool may hold the request.
    MonotonicTime arrival_time;
    Stage stage = Stage::watched;
    Fetch fetch = Fetch::disabled;
    bool has_executed = false;    // In a shadow state.
    bool is_unconfirmed = false;  // As in RequestsAdmitted.

    [[nodiscard]] bool is_held() const { return stage == Stage::accepted && charge; }
    [[nodiscard]] bool has_accepted_status() const { return stage == Stage::accepted && !is_unconfirmed; }
  };

  using Requests = boost::unordered_flat_map<RequestId, TrackedRequest, RequestIdHash>;

  // What the receipts of one block resolve.
  struct Commits {
    const FinalityProof& finality;
    Height height;
    MonotonicTime time;
    std::map<SharedClient, CommittedFrameBuilder> builders;
    RequestsCommitted submitted;
  };

  [[nodiscard]] std::optional<DecidedRequest> find_decision(const RequestId& request_id) const;
  [[nodiscard]] bool may_lack_result(const RequestId& request_id, MonotonicTime now) const;
  [[nodiscard]] bool can_delay_answer(const SharedClient& client, const RequestId& request_id) const;
  [[nodiscard]] Duration get_answer_delay() const;
  void delay_answer(DelayedAnswer answer, bool should_fetch);
  void release_after_poll(DelayedAnswer answer);
  // Returns null if a final status has replaced `answer`.
  [[nodiscard]] Waiter* find_waiter(const DelayedAnswer& answer);
  void release_answer(DelayedAnswer answer, MonotonicTime now, Replies& replies);
  void add_answer(const RequestId& request_id, std::optional<RefusedFrame> refusal, ClientReplies& replies) const;
  // The request is not in this node's mempool, so only watchers and delayed answers need it.
  void remove_answered_waiters(Requests::iterator tracked, MonotonicTime now);
  [[nodiscard]] bool can_add_waiter(const RequestId& request_id, const SharedClient& client, bool is_watcher) const;
  Requests::iterator track_request(const RequestId& request_id);
  static Waiter& add_waiter(TrackedRequest& request, const SharedClient& client);
  static Waiter& add_sender(TrackedRequest& request, const Submission& submission);
  void enable_fetch(Requests::value_type& tracked);
  void apply_admission(Requests::iterator tracked, std::optional<ErrorCode> refusal, MonotonicTime now,
                       Replies& replies);
  void commit_request(Requests::iterator tracked, const PageProof& page, Commits& commits);
  void send_commits(Commits commits);
  void expire_requests(UnixTimeMs committed_time_ms, MonotonicTime now);
  // `height` is absent if the request is not known to have executed.
  void finish_request(Requests::iterator tracked, std::optional<Height> height, MonotonicTime now);

  Environment& environment_;
  PendingBlocks& pending_blocks_;
  AdmissionPolicy& policy_;
  LookupScheduler& lookups_;
  RequestMetrics& metrics_;

  Requests requests_;
  Expiries expiries_;  // One entry for each of requests_.
  ProvenRequests proven_requests_;
  std::deque<DelayedAnswer> delayed_refusals_;
  std::deque<DelayedAnswer> delayed_answers_;     // Each joins a poll at its `send_time`.
  std::deque<RequestsIgnored> ignored_requests_;  // Of the commits that are not durable yet.
  bool is_fetching_ = false;
  std::vector<RequestId> ids_to_fetch_;
};

}  // namespace furrow::gateway
