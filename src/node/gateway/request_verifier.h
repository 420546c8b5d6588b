#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "gateway/client.h"
#include "gateway/environment.h"
#include "gateway/refusal.h"

namespace furrow::gateway {

// One well-formed request on its way from a client to the mempool.
struct Submission {
  SharedClient client;
  bool send_pending_results = false;
  MonotonicTime arrival_time;
  EncodedRequest request;
  Hash digest;
  PublicKey signer;
  Signature signature;
  bool is_cancel_only = false;

  // Set by RequestVerifier.
  std::optional<bool> is_signature_valid;
  std::optional<exchange::AccountId> account;
};

// Checks the size and the form of an encoded SignedRequest. The client's fields are left empty.
[[nodiscard]] RefusalOr<Submission> parse_submission(const Hash& chain_id, Bytes encoded_request);

// Checks signatures and looks up accounts on worker threads. Submissions that arrive while the workers are busy form
// the next span, so spans grow with the load and nothing waits for a timer. For the I/O thread only.
class RequestVerifier {
 public:
  using Receiver = std::function<void(std::span<Submission>)>;

  // `receiver` gets the verified submissions on the I/O thread, in the order in which they were queued.
  RequestVerifier(const Environment& environment, JobRunner runner, Receiver receiver);

  [[nodiscard]] bool is_overloaded(const Client& client, MonotonicTime now) const;
  // `submissions` is not empty and comes from one client. The receiver may be called before this returns.
  void queue_submissions(std::vector<Submission> submissions);

 private:
  struct Span {
    std::vector<Submission> submissions;
    bool is_verified = false;
  };

  void start_jobs();
  void deliver_verified_spans();

  const Environment& environment_;
  JobRunner runner_;
  Receiver receiver_;
  // The first started_span_count_ spans belong to the workers until they are verified.
  std::deque<Span> spans_;
  std::size_t started_span_count_ = 0;
  Metric& queued_bytes_metric_;
  std::size_t queued_bytes_ = 0;
  boost::unordered_flat_map<const Client*, std::size_t> client_queued_counts_;
  MonotonicTime last_arrival_time_;
};

}  // namespace furrow::gateway
