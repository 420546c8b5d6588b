#pragma once

#include <deque>

#include "crypto/ed25519.h"
#include "execution/execution.h"

namespace furrow::execution {

// Runs a private set of the execution components on the calling thread, from the genesis state. It shares no state,
// message or metric with a validator's own.
class OfflineExecution final : private Outbox {
 public:
  // The arguments outlive this object. `random_seed` is as in ComponentContext.
  OfflineExecution(const Chain& chain, const crypto::Verifier& verifier, std::uint64_t random_seed);

  void queue_message(ExecutionInput message) { queue_.emplace_back(std::move(message)); }
  // Does a bounded amount of work. Returns false if there was none, or after a failure.
  bool run_step();

  // Why a validator would have stopped.
  [[nodiscard]] const Result<void>& get_status() const { return status_; }
  [[nodiscard]] const SharedState& get_state() const { return state_; }
  // The commits since the previous call, whose results match their certified headers.
  [[nodiscard]] std::vector<StoreCommit> take_commits() { return std::exchange(commits_, {}); }
  // The caller answers it with a CertifiedResultsFound.
  [[nodiscard]] std::optional<FindCertifiedResults> take_results_request() {
    return std::exchange(results_request_, {});
  }

 private:
  void send_envelope(Envelope envelope) override;
  void send_to_peers(std::span<const PeerIndex> /*peers*/, PeerMessage /*message*/) override {}
  void stop_validator(StopReason /*reason*/, Error error) override { status_ = std::move(error); }

  crypto::Ed25519Signer signer_{crypto::PrivateKey{}};
  MetricRegistry metrics_;
  ComponentContext context_;
  std::deque<Envelope> queue_;
  std::unique_ptr<Component<ExecutionInput>> executor_ = make_executor(context_);
  std::unique_ptr<Component<BatchCheckerInput>> batch_checker_ = make_batch_checker(context_);
  std::unique_ptr<Component<HasherInput>> hasher_ = make_hasher(context_);
  SharedState state_;
  std::vector<StoreCommit> commits_;
  std::optional<FindCertifiedResults> results_request_;
  Result<void> status_;
};

}  // namespace furrow::execution
