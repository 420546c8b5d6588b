#pragma once

#include <deque>

#include "crypto/ed25519.h"
#include "execution/execution.h"

namespace furrow::execution {

// Accepts the signatures whose first byte is 1, which keeps large workloads fast. The cofactored rule also accepts 2.
class StubVerifier final : public crypto::Verifier {
 public:
  void verify_signatures(std::span<crypto::SignatureCheck> checks) const override {
    for (crypto::SignatureCheck& check : checks)
      check.is_valid = check.signature->bytes[0] == 1 ||
                       (check.signature->bytes[0] == 2 && check.rule == crypto::SignatureRule::cofactored);
    checked_count += checks.size();
  }
  [[nodiscard]] bool try_verify_batch(std::span<const crypto::SignatureCheck> checks) const override {
    batched_count += checks.size();
    return false;
  }
  mutable std::size_t checked_count = 0;
  mutable std::size_t batched_count = 0;
};

// A certificate without signatures: execution trusts its sender to have verified it.
[[nodiscard]] std::shared_ptr<const QuorumCertificate> make_certificate(const ExecutionHeader& committed_header);

// Returns the messages of one type to one component, in order.
template <typename Input, typename Message>
[[nodiscard]] std::vector<Message> select_messages(const std::vector<Envelope>& sent) {
  std::vector<Message> messages;
  for (const Envelope& envelope : sent) {
    if (const auto* message = std::get_if<Message>(std::get_if<Input>(&envelope))) messages.push_back(*message);
  }
  return messages;
}

// Runs one validator's execution components on the calling thread, and records what they send to other components.
class Harness final : public Outbox {
 public:
  struct Duration {
    std::chrono::nanoseconds elapsed{};
    std::chrono::nanoseconds thread_cpu{};   // Of the calling thread.
    std::chrono::nanoseconds process_cpu{};  // Of all threads.
  };
  struct Durations {
    Duration executor;
    Duration batch_checker;
    Duration hasher;
  };

  Harness(const Chain& chain, const crypto::Verifier& verifier, const Options& options = {}, std::uint64_t seed = 1);

  // Delivers `message` to the executor, and nothing else.
  void deliver_message(ExecutionInput message);
  // Runs one executor step, then the queued checks and one hashing job, unless paused. Returns false if idle.
  bool run_step();
  void run_until_idle();
  void process_message(ExecutionInput message);

  // Executes the block to the end and returns the header that consensus received.
  ExecutionHeader execute_block(const FullBlock& full_block);
  void commit_block(const ExecutionHeader& header) { process_message(CommitBlock{make_certificate(header)}); }
  [[nodiscard]] const SharedState& get_state() const { return state_; }
  [[nodiscard]] std::int64_t get_gauge(std::string_view name) { return metrics_.get_gauge(name, "").get(); }
  [[nodiscard]] std::int64_t get_counter(std::string_view name) { return metrics_.get_counter(name, "").get(); }

  template <typename Input, typename Message>
  [[nodiscard]] std::vector<Message> list_messages() const {
    return select_messages<Input, Message>(sent);
  }

  std::vector<Envelope> sent;
  std::optional<Error> stop_error;
  bool is_hasher_paused = false;
  bool is_batch_checker_paused = false;
  Durations durations;

 private:
  void send_envelope(Envelope envelope) override;
  void send_to_peers(std::span<const PeerIndex> peers, PeerMessage message) override;
  void stop_validator(StopReason reason, Error error) override;

  crypto::Ed25519Signer signer_{crypto::PrivateKey{}};
  MetricRegistry metrics_;
  std::unique_ptr<Component<ExecutionInput>> executor_;
  std::unique_ptr<Component<BatchCheckerInput>> batch_checker_;
  std::unique_ptr<Component<HasherInput>> hasher_;
  std::deque<ExecutionInput> executor_queue_;
  std::deque<BatchCheckerInput> batch_checker_queue_;
  std::deque<HasherInput> hasher_queue_;
  SharedState state_;
};

// The ids in the receipts of the block that executed last.
[[nodiscard]] std::vector<RequestId> list_executed_requests(const Harness& harness);

}  // namespace furrow::execution
