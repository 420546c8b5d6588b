#include "common/log.h"
#include "consensus/caching_verifier.h"
#include "consensus/certificates.h"
#include "consensus/consensus.h"

namespace furrow::consensus {
namespace {

using PeerInput = FromPeer<ConsensusPeerMessage>;

// Forwards the messages that are valid whatever the receiver's state, in order.
class Authenticator final : public Component<AuthenticatorInput> {
 public:
  explicit Authenticator(const ComponentContext& context)
      : chain_{context.chain},
        outbox_{context.outbox},
        verifier_{context.verifier},
        invalid_message_count_{context.metrics.get_counter(
            "consensus_invalid_messages_total", "Consensus messages dropped for a bad signature or structure.")} {}

  void handle_message(AuthenticatorInput message, Instant /*now*/) override {
    if (!chain_.is_validator(std::visit([](const auto& input) { return input.peer; }, message))) return;
    queue_.push_back(std::move(message));
    if (queue_.size() == kQueueCapacity) forward_valid_messages();
  }

  std::optional<MonotonicTime> advance(Instant /*now*/) override {
    forward_valid_messages();
    return std::nullopt;
  }

 private:
  static constexpr std::size_t kQueueCapacity = 128;

  // Verifies the senders' signatures of all queued messages in one call, which is several times cheaper.
  void forward_valid_messages() {
    std::vector<Hash> digests(queue_.size());
    std::vector<crypto::SignatureCheck> checks;
    std::vector<bool> is_signed(queue_.size());
    for (std::size_t index = 0; index < queue_.size(); ++index) {
      const auto* input = std::get_if<PeerInput>(&queue_[index]);
      const Signature* signature = input != nullptr ? find_signature(input->message, digests[index]) : nullptr;
      is_signed[index] = signature != nullptr;
      if (is_signed[index]) checks.push_back({&chain_.get_public_key(input->peer), signature, digests[index].bytes});
    }
    verifier_.verify_signatures(checks);

    auto check = checks.begin();
    for (std::size_t index = 0; index < queue_.size(); ++index) {
      if (auto* input = std::get_if<PeerInput>(&queue_[index])) {
        forward_if_valid(std::move(*input), !is_signed[index] || (check++)->is_valid);
      } else {
        outbox_.send<ConsensusInput>(std::get<LinkChanged>(queue_[index]));
      }
    }
    queue_.clear();
  }

  // Returns the sender's signature, if the message has one, and sets `digest` to what it signs.
  const Signature* find_signature(const ConsensusPeerMessage& message, Hash& digest) const {
    if (const auto* proposal = std::get_if<Proposal>(&message)) {
      digest = hash_proposal(chain_, proposal->block->height, proposal->block.get_digest());
      return &proposal->signature;
    }
    if (const auto* vote = std::get_if<Vote>(&message)) {
      digest = hash_vote(chain_, vote->data);
      return &vote->signature;
    }
    if (const auto* timeout = std::get_if<Timeout>(&message)) {
      digest = hash_timeout(chain_, timeout->term, timeout->certificates.highest_qc.data.height);
      return &timeout->signature;
    }
    return nullptr;
  }

  void forward_if_valid(PeerInput input, bool is_signature_valid) {
    const Result<void> verdict = is_signature_valid ? verify_content(input) : make_error("the signature is invalid");
    if (verdict) return outbox_.send<ConsensusInput>(std::move(input));
    invalid_message_count_.add();
    log_message(LogLevel::debug, "dropped a message from validator {}: {}", input.peer, verdict.error().message);
  }

  Result<void> verify_content(const PeerInput& input) const {
    return std::visit(Overloaded{[&](const Proposal& proposal) { return verify_proposal(input.peer, proposal); },
                                 [&](const Vote& vote) { return verify_vote(vote); },
                                 [&](const Timeout& timeout) { return verify_timeout(timeout); },
                                 [&](const Certificates& certificates) {
                                   return verify_certificates(chain_, verifier_, certificates);
                                 },
                                 [&](const CertificateAnswer& answer) {
                                   return verify_certificates(chain_, verifier_, answer.certificates);
                                 },
                                 [](const auto&) { return Result<void>{}; }},
                      input.message);
  }

  Result<void> verify_proposal(PeerIndex sender, const Proposal& proposal) const {
    const BlockContent& block = *proposal.block;
    const VoteData& parent = proposal.certificates.highest_qc.data;
    if (block.proposer != sender) return make_error("the block's proposer is {}", block.proposer);
    if (block.parent_id != parent.block_id || block.parent_height != parent.height) {
      return make_error("the parent of the block at height {} is not the certified block", block.height);
    }
    if (block.height != get_opened_height(chain_, proposal.certificates)) {
      return make_error("the proposal's certificates do not open height {}", block.height);
    }
    FURROW_RETURN_IF_ERROR(validate_proposed_block(chain_, block));
    return verify_certificates(chain_, verifier_, proposal.certificates);
  }

  // The leader keeps each vote in memory, and a conflicting pair in every log segment, so its size must be bounded.
  Result<void> verify_vote(const Vote& vote) const {
    if (vote.data.demotions.size() <= chain_.get_max_faulty_count()) return {};
    return make_error("the vote has {} demotions; expected at most {}", vote.data.demotions.size(),
                      chain_.get_max_faulty_count());
  }

  Result<void> verify_timeout(const Timeout& timeout) const {
    if (timeout.term != chain_.get_term(get_opened_height(chain_, timeout.certificates))) {
      return make_error("the timeout's certificates do not open term {}", timeout.term);
    }
    return verify_certificates(chain_, verifier_, timeout.certificates);
  }

  const Chain& chain_;
  Outbox& outbox_;
  CachingVerifier verifier_;
  Metric& invalid_message_count_;
  std::vector<AuthenticatorInput> queue_;
};

}  // namespace

std::unique_ptr<Component<AuthenticatorInput>> make_authenticator(const ComponentContext& context) {
  return std::make_unique<Authenticator>(context);
}

}  // namespace furrow::consensus
