// The strategies that get blocks with invented batches certified.
#include "liar/fixed_strategy.h"

namespace furrow::liar {
namespace {

class OversizedBatch final : public FixedStrategy {
 public:
  using FixedStrategy::FixedStrategy;

 private:
  void replace_payload(PayloadSelected& payload) override {
    if (height_ || get_term_offset(payload.height) != 0) return;
    height_ = payload.height;
    log_step("started", payload.height);
    prepend_batches(payload, make_malformed_batches(options.payload_bytes, options.payload_bytes));
  }

  bool filter_message(Peers& peers, PeerMessage& message) override {
    if (height_ && std::get_if<BatchResponse>(std::get_if<MempoolPeerMessage>(&message)) != nullptr)
      peers = remove_targets(peers);
    return true;
  }

  void send_proposal(const Proposal& proposal) override {
    if (proposal.block->height == height_) {
      context.outbox.send_to_peers(options.targets, proposal);
      send_block(list_non_targets(), proposal, list_invented_batches(*proposal.block));
    } else if (height_ && options.strategy == Strategy::oversized_batch_then_silence) {
      end_with_certificates(proposal);
    } else {
      FixedStrategy::send_proposal(proposal);
    }
  }

  std::optional<Height> height_;
};

class RepeatedInlineBatches final : public FixedStrategy {
 public:
  using FixedStrategy::FixedStrategy;

 private:
  // The first block of each own term has the same two inline batches and a new small one.
  void replace_payload(PayloadSelected& payload) override {
    if (get_term_offset(payload.height) != 0) return;
    if (batches_.empty()) batches_ = make_malformed_batches(options.payload_bytes, options.payload_bytes / 2);
    payload = {payload.height, payload.parent_id, {}, batches_};
    payload.inline_batches.push_back(context.make_junk_batch(context.self, 8));
    std::ranges::transform(payload.inline_batches, std::back_inserter(payload.batches), make_batch_reference);
    if (++block_count_ == options.repetition_count) withheld_height_ = payload.height;
  }

  void send_proposal(const Proposal& proposal) override {
    if (!withheld_height_) return FixedStrategy::send_proposal(proposal);
    if (proposal.block->height != withheld_height_) return end_with_certificates(proposal);
    log_step("started", proposal.block->height);
    context.outbox.send_to_peers(list_non_targets(), proposal);
  }

  std::vector<Batch> batches_;
  std::size_t block_count_ = 0;
  std::optional<Height> withheld_height_;
};

class MisattributedBatches final : public FixedStrategy {
 public:
  using FixedStrategy::FixedStrategy;

 private:
  void replace_payload(PayloadSelected& payload) override {
    if (height_ || get_term_offset(payload.height) != 0 || options.targets.empty()) return;
    height_ = payload.height;
    log_step("started", payload.height);
    std::vector<Batch> batches;
    while (batches.size() < options.payload_bytes / kMaxBatchBytes) {
      const PeerIndex author = options.targets[batches.size() % options.targets.size()];
      batches.push_back(context.make_junk_batch(author, kMaxBatchBytes - kKibibyte, get_batch_expiry_ms()));
    }
    prepend_batches(payload, std::move(batches));
  }

  void send_proposal(const Proposal& proposal) override {
    if (!height_) return FixedStrategy::send_proposal(proposal);
    if (proposal.block->height != height_) return send_late_block(context.list_other_validators(), proposal);
    for (const PeerIndex peer : context.list_other_validators()) {
      std::vector<Batch> batches = list_invented_batches(*proposal.block);
      std::erase_if(batches, [&](const Batch& batch) { return batch->author != peer; });
      send_block({peer}, proposal, std::move(batches));
    }
  }

  std::optional<Height> height_;
};

}  // namespace

std::unique_ptr<FixedStrategy> make_payload_strategy(LiarContext& context, const StrategyOptions& options) {
  switch (options.strategy) {
    case Strategy::oversized_batch:
    case Strategy::oversized_batch_then_silence:
      return std::make_unique<OversizedBatch>(context, options);
    case Strategy::repeated_inline_batches:
      return std::make_unique<RepeatedInlineBatches>(context, options);
    case Strategy::misattributed_batches:
      return std::make_unique<MisattributedBatches>(context, options);
    default:
      return nullptr;
  }
}

}  // namespace furrow::liar
