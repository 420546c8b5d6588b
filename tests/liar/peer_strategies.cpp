// The strategies against the mempool's authors and against sync.
#include "common/log.h"
#include "liar/fixed_strategy.h"
#include "liar/timing_liar.h"

namespace furrow::liar {
namespace {

class CopiedBatches final : public FixedStrategy {
 public:
  using FixedStrategy::FixedStrategy;

 private:
  void observe_envelope(const Envelope& envelope) override {
    const auto* prepared = std::get_if<PrepareBatch>(std::get_if<ExecutionInput>(&envelope));
    if (prepared == nullptr || !is_target(prepared->batch->author)) return;
    const Batch copy{BatchContent{context.self, Hash{}, prepared->batch->expiry_ms, prepared->batch->requests}};
    context.outbox.send_to_peers(context.list_other_validators(), BatchMessage{copy});
  }
};

class HiddenCommitHeaders final : public FixedStrategy {
 public:
  using FixedStrategy::FixedStrategy;

 private:
  // Only the leader gets the votes for a block that is not the last of its term.
  void try_hide_certificate(const QuorumCertificate& certificate) {
    if (certificate_ || certificate.data.proposer != context.self || get_term_offset(certificate.data.height) != 2)
      return;
    log_step("started", certificate.data.height);
    certificate_ = certificate;
  }

  bool filter_message(Peers& /*peers*/, PeerMessage& message) override {
    if (const Certificates* certificates = find_certificates(message)) try_hide_certificate(certificates->highest_qc);
    if (!certificate_) return true;
    auto* const response = std::get_if<SyncResponse>(std::get_if<SyncPeerMessage>(&message));
    if (response == nullptr) return false;
    if (std::holds_alternative<HeadersResponse>(response->body)) {
      log_message(LogLevel::info, "strategy: answered a HeadersRequest");
      response->body = HeadersResponse{{FinalityProof{{}, *certificate_}}};
    } else if (!std::holds_alternative<GapResponse>(response->body)) {
      response->body = UnavailableResponse{};
    }
    return true;
  }

  std::optional<QuorumCertificate> certificate_;
};

class ResultsRequests final : public FixedStrategy {
 public:
  using FixedStrategy::FixedStrategy;

 private:
  void observe_envelope(const Envelope& envelope) override {
    const auto* committed = std::get_if<BlockCommitted>(std::get_if<ConsensusInput>(&envelope));
    if (committed == nullptr || !committed->block) return;
    for (std::size_t count = 0; count < context.options.flood_message_count; ++count) {
      const ResultsRequest request{{context.random.draw_between(1, committed->header.height.value)}, 0, 1};
      context.outbox.send_to_peers(options.targets, SyncPeerMessage{SyncRequest{1, request}});
    }
  }
};

}  // namespace

std::unique_ptr<FixedStrategy> make_peer_strategy(LiarContext& context, const StrategyOptions& options) {
  switch (options.strategy) {
    case Strategy::copied_batches:
      return std::make_unique<CopiedBatches>(context, options);
    case Strategy::hidden_commit_headers:
      return std::make_unique<HiddenCommitHeaders>(context, options);
    case Strategy::results_requests:
      return std::make_unique<ResultsRequests>(context, options);
    default:
      return nullptr;
  }
}

}  // namespace furrow::liar
