// The strategies whose blocks are abandoned, as siblings of certified blocks or in terms that stall.
#include <sodium.h>

#include "consensus/leader_schedule.h"
#include "liar/fixed_strategy.h"

namespace furrow::liar {
namespace {

// The contents of full batches. Each request is well-formed, and has a valid key and a random signature.
std::vector<Bytes> generate_forged_requests(LiarContext& context, std::size_t total_bytes) {
  const PublicKey& own_key = context.signer.get_public_key();
  SignedRequest request{{.signer = own_key, .actions = {exchange::CancelAll{}}}};
  const auto draw_byte = [&] { return static_cast<std::uint8_t>(context.random.draw_bits()); };
  std::vector<Bytes> contents;
  while ((contents.size() + 1) * kMaxBatchBytes <= total_bytes) {
    Writer requests;
    while (requests.size() + kKibibyte < kMaxBatchBytes) {
      // Every key is new, so the verifier's cache holds none.
      crypto_core_ed25519_add(request.body.signer.data(), request.body.signer.data(), own_key.data());
      std::ranges::generate(request.signature.bytes, draw_byte);
      std::ranges::copy(own_key.bytes, request.signature.bytes.begin());
      request.signature.bytes.back() = 0;
      write_value(requests, encode(request));
    }
    contents.push_back(requests.take_bytes());
  }
  return contents;
}

class JunkSiblings final : public FixedStrategy {
 public:
  JunkSiblings(LiarContext& liar_context, const StrategyOptions& strategy_options)
      : FixedStrategy{liar_context, strategy_options} {
    if (options.strategy == Strategy::forged_siblings)
      forged_requests_ = generate_forged_requests(context, options.payload_bytes);
  }

 private:
  [[nodiscard]] std::vector<Batch> make_batches() {
    if (forged_requests_.empty()) return make_malformed_batches(options.payload_bytes, kMaxBatchBytes);
    const Hash previous_digest = crypto::compute_sha256(encode(context.random.draw_bits()));
    std::vector<Batch> batches;
    batches.reserve(forged_requests_.size());
    for (const Bytes& requests : forged_requests_)
      batches.emplace_back(BatchContent{context.self, previous_digest, 0, requests});
    return batches;
  }

  void send_proposal(const Proposal& proposal) override {
    const std::vector<Batch> batches = make_batches();
    BlockContent block = *proposal.block;
    ++block.time_ms;
    block.successor.reset();
    block.batches.clear();
    std::ranges::transform(batches, std::back_inserter(block.batches), make_batch_reference);
    log_step("sibling", block.height);
    send_block(options.targets, context.sign_proposal(std::move(block), proposal.certificates), batches);
    send_late_block(list_non_targets(), proposal);
  }

  std::vector<Bytes> forged_requests_;
};

class FutureSiblings final : public FixedStrategy {
 public:
  using FixedStrategy::FixedStrategy;

 private:
  void send_proposal(const Proposal& proposal) override {
    BlockContent block = *proposal.block;
    const std::uint64_t power = std::uint64_t{1} << context.random.draw_between(0, 63);
    const std::uint64_t offset_ms = context.random.draw_below(100'000);
    block.time_ms = context.random.draw_one_of<UnixTimeMs>(
        {block.time_ms + 1 + offset_ms, block.time_ms + power, block.time_ms + 1 + context.random.draw_below(power),
         block.time_ms + 1 + 2'000 * offset_ms, UINT64_MAX - offset_ms, std::uint64_t{INT64_MAX} - 50'000 + offset_ms});
    context.outbox.send_to_peers(options.targets, context.sign_sibling(std::move(block), proposal));
    send_late_block(list_non_targets(), proposal);
  }
};

// Waits until accomplices lead `run_length` consecutive terms. Each finds the same run from the leader schedule.
class RunStrategy : public FixedStrategy {
 public:
  using FixedStrategy::FixedStrategy;

 protected:
  // Whether the honest leaders now get no vote, and the view changes no support.
  [[nodiscard]] virtual bool is_abstaining() const = 0;

  [[nodiscard]] bool has_run_started() const { return first_term_.has_value(); }
  // The index in the run of the term of `height`.
  [[nodiscard]] std::optional<std::size_t> find_term_index(Height height) const {
    const Term term = context.chain.get_term(height);
    if (!first_term_ || term < *first_term_ || term >= *first_term_ + options.run_length) return std::nullopt;
    return term.value - first_term_->value;
  }
  [[nodiscard]] Height get_latest_height() const { return latest_height_; }

 private:
  void observe_envelope(const Envelope& envelope) final {
    if (const auto* persist = std::get_if<PersistSafety>(std::get_if<StorageInput>(&envelope)))
      certified_ = persist->record.certificates.highest_qc.data;
    if (const auto* proposed = std::get_if<BlockProposed>(std::get_if<GatewayInput>(&envelope)))
      observe_height(proposed->block->height, proposed->block->proposer);
    if (const auto* payload = std::get_if<PayloadSelected>(std::get_if<ConsensusInput>(&envelope)))
      observe_height(payload->height, context.self);
  }

  void observe_height(Height height, PeerIndex proposer) {
    latest_height_ = height;
    if (first_term_ || !certified_ || get_term_offset(height) != 0 || !context.is_accomplice(proposer)) return;
    const Term term = context.chain.get_term(height);
    for (std::size_t index = 1; index < options.run_length; ++index) {
      if (!context.is_accomplice(schedule_.get_leader(context.chain.get_first_height(term + index), *certified_)))
        return;
    }
    first_term_ = term;
    log_step("started", height);
  }

  bool filter_message(Peers& /*peers*/, PeerMessage& message) final {
    if (!is_abstaining()) return true;
    const auto* const body = std::get_if<ConsensusPeerMessage>(&message);
    if (const auto* vote = std::get_if<Vote>(body)) return context.is_accomplice(vote->data.proposer);
    return std::get_if<Suspicion>(body) == nullptr && std::get_if<Timeout>(body) == nullptr;
  }

  consensus::LeaderSchedule schedule_{context.chain};
  std::optional<VoteData> certified_;
  std::optional<Term> first_term_;
  Height latest_height_;
};

class StalledRun final : public RunStrategy {
 public:
  using RunStrategy::RunStrategy;

 private:
  [[nodiscard]] bool is_abstaining() const override { return find_term_index(get_latest_height()).has_value(); }

  void send_proposal(const Proposal& proposal) override {
    const Height height = proposal.block->height;
    if (!find_term_index(height)) return FixedStrategy::send_proposal(proposal);
    log_step("delay", height);
    if (get_term_offset(height) < 2) send_late_block(context.list_other_validators(), proposal);
    context.outbox.send_to_peers(context.list_other_validators(), proposal.certificates);
  }
};

class PinnedBlocks final : public RunStrategy {
 public:
  using RunStrategy::RunStrategy;

 private:
  [[nodiscard]] bool is_abstaining() const override { return has_run_started(); }

  void replace_payload(PayloadSelected& payload) override {
    if (!find_term_index(payload.height)) return;
    const std::size_t used_bytes = BlockContent{.batches = payload.batches}.get_payload_bytes();
    const std::size_t free_bytes = options.payload_bytes - std::min(used_bytes, options.payload_bytes);
    std::vector<Batch> batches = make_malformed_batches(free_bytes, kMaxBatchBytes);
    if (const std::size_t remainder_bytes = free_bytes % kMaxBatchBytes; remainder_bytes > kKibibyte)
      batches.push_back(make_malformed_batches(remainder_bytes, remainder_bytes).front());
    prepend_batches(payload, std::move(batches));
  }

  // Two blocks of the first term and one of each later term are certified, so none of them commits.
  void send_proposal(const Proposal& proposal) override {
    if (!has_run_started()) return FixedStrategy::send_proposal(proposal);
    const Height height = proposal.block->height;
    const std::optional<std::size_t> term_index = find_term_index(height);
    if (!term_index) return;
    log_step("sibling", height);
    BlockContent block = *proposal.block;
    ++block.time_ms;
    send_block(options.targets, context.sign_sibling(std::move(block), proposal),
               list_invented_batches(*proposal.block));
    context.outbox.send_to_peers(list_non_targets(), proposal.certificates);
    // Long enough for the targets to complete the sibling, and within every view timer.
    constexpr Duration kMaxDelay = std::chrono::milliseconds{50};
    if (get_term_offset(height) < (term_index == 0 ? 2 : 1))
      return send_late_block(list_non_targets(), proposal, kMaxDelay);
    if (*term_index + 1 == options.run_length) broadcast_small_batches();
  }

  // They become overdue, so that no honest leader proposes an empty block.
  void broadcast_small_batches() {
    const Batch batch = context.make_junk_batch(context.self, 8, get_batch_expiry_ms());
    context.outbox.send_to_peers(context.list_other_validators(), BatchMessage{batch});
    context.schedule_task(std::chrono::seconds{1}, [this] { broadcast_small_batches(); });
  }
};

}  // namespace

std::unique_ptr<FixedStrategy> make_sibling_strategy(LiarContext& context, const StrategyOptions& options) {
  switch (options.strategy) {
    case Strategy::forged_siblings:
    case Strategy::malformed_siblings:
      return std::make_unique<JunkSiblings>(context, options);
    case Strategy::future_siblings:
      return std::make_unique<FutureSiblings>(context, options);
    case Strategy::stalled_run:
      return std::make_unique<StalledRun>(context, options);
    case Strategy::pinned_blocks:
      return std::make_unique<PinnedBlocks>(context, options);
    default:
      return nullptr;
  }
}

}  // namespace furrow::liar
