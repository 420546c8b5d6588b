#pragma once

#include "common/deadline.h"
#include "gateway/requests/request_tracker.h"
#include "messages/session_refusals.h"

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

// Takes a client's request through its checks to the mempool and the tracker. For the I/O thread only.
class RequestSubmitter {
 public:
  RequestSubmitter(const Environment& environment, RequestTracker& tracker, AdmissionPolicy& policy,
                   RequestVerifier& verifier, LookupScheduler& lookups, RequestMetrics& metrics)
      : environment_{environment},
        tracker_{tracker},
        policy_{policy},
        verifier_{verifier},
        lookups_{lookups},
        metrics_{metrics} {}

  // Submits the next part of `frame`, and returns whether that was the last.
  [[nodiscard]] bool submit_requests(const SharedClient& client, SubmitFrame& frame, FrameProgress& progress,
                                     Instant now);
  // The two halves of submit_requests. The caller sets Submission::client in between.
  [[nodiscard]] RefusalOr<Submission> parse_request(Bytes encoded_request);
  void submit_parsed_requests(std::vector<Submission> submissions, Instant now);

  // Continues with the submissions that leave the verifier.
  void admit_submissions(std::span<Submission> submissions, Instant now);
  void handle_admission(const RequestsAdmitted& admitted, MonotonicTime now);
  // Decides the deferred submissions whose wait has ended.
  void advance(Instant now, NextDeadline& deadline);

  // When the oldest submission that the mempool has not answered was sent.
  [[nodiscard]] std::optional<MonotonicTime> get_oldest_unanswered_time() const;

 private:
  struct UnansweredSubmission {
    MonotonicTime send_time;
    std::vector<RequestId> request_ids;
  };

  // A request that waits for the start-up or for the state to reach its chain_height, and all later ones of its
  // connection. Anyone can name an account, so other connections do not wait for it.
  struct DeferredQueue {
    std::vector<Submission> submissions;
    std::vector<Reservation> reservations;
  };
  using DeferredQueues = std::map<const Share*, DeferredQueue>;

  // Returns an entry, which takes the submission's request, if that must be sent to the mempool.
  std::optional<SubmitRequests::Entry> admit_submission(Submission& submission, Instant now, ClientReplies& replies);
  [[nodiscard]] RefusalOr<std::optional<SubmitRequests::Entry>> admit_new_request(Submission& submission, Instant now);
  // Returns false if the client has used up its share of the memory.
  [[nodiscard]] bool try_defer_submission(Submission& submission);

  const Environment& environment_;
  RequestTracker& tracker_;
  AdmissionPolicy& policy_;
  RequestVerifier& verifier_;
  LookupScheduler& lookups_;
  RequestMetrics& metrics_;

  SessionRefusals session_refusals_{environment_.context.random_seed};
  DeferredQueues deferred_queues_;
  std::multimap<Height, DeferredQueues::iterator> deferred_heights_;  // Of each queue's first submission.
  std::map<std::uint64_t, UnansweredSubmission> unanswered_submissions_;
  std::uint64_t last_submission_id_ = 0;
};

}  // namespace furrow::gateway
