#include "liar/fixed_strategy.h"

#include "common/log.h"

namespace furrow::liar {

bool FixedStrategy::intercept_envelope(Envelope& envelope) {
  if (!options.is_triggered()) return true;
  // The accomplices would add their votes to one for a sibling.
  const auto* received = std::get_if<FromPeer<ConsensusPeerMessage>>(std::get_if<ConsensusInput>(&envelope));
  if (const Vote* vote = received == nullptr ? nullptr : std::get_if<Vote>(&received->message);
      vote != nullptr && proposed_block_)
    return vote->data.height != proposed_block_->height || vote->data.block_id == proposed_block_.get_digest();
  observe_envelope(envelope);
  if (auto* payload = std::get_if<PayloadSelected>(std::get_if<ConsensusInput>(&envelope))) replace_payload(*payload);
  const auto* fetch = std::get_if<FetchPayload>(std::get_if<MempoolInput>(&envelope));
  const std::vector<Batch> batches = fetch == nullptr ? std::vector<Batch>{} : list_invented_batches(*fetch->block);
  if (batches.empty()) return true;
  context.outbox.send_envelope(envelope);
  for (const Batch& batch : batches) context.supply_batch(batch);
  return false;
}

bool FixedStrategy::intercept_peer_message(Peers& peers, PeerMessage& message) {
  if (!options.is_triggered()) return true;
  if (is_silent_ || !filter_message(peers, message)) return false;
  auto* const proposal = std::get_if<Proposal>(std::get_if<ConsensusPeerMessage>(&message));
  if (proposal == nullptr || proposal->block->proposer != context.self) return true;
  proposal->senders.clear();
  if (proposed_block_ && proposed_block_->height == proposal->block->height) return false;
  proposed_block_ = proposal->block;
  send_proposal(*proposal);
  return false;
}

void FixedStrategy::send_proposal(const Proposal& proposal) {
  context.outbox.send_to_peers(context.list_other_validators(), proposal);
}

void FixedStrategy::prepend_batches(PayloadSelected& payload, std::vector<Batch> batches) {
  invented_batches_ = std::move(batches);
  std::ranges::transform(invented_batches_, std::inserter(payload.batches, payload.batches.begin()),
                         make_batch_reference);
}

std::vector<Batch> FixedStrategy::list_invented_batches(const BlockContent& block) const {
  const bool is_listed = !invented_batches_.empty() && !block.batches.empty() &&
                         block.batches.front().digest == invented_batches_.front().get_digest();
  return is_listed ? invented_batches_ : std::vector<Batch>{};
}

std::vector<Batch> FixedStrategy::make_malformed_batches(std::size_t total_bytes, std::size_t batch_bytes) {
  const std::size_t overhead_bytes =
      context.make_junk_batch(context.self, batch_bytes).get_encoded_size() - batch_bytes;
  std::vector<Batch> batches;
  while ((batches.size() + 1) * batch_bytes <= total_bytes)
    batches.push_back(context.make_junk_batch(context.self, batch_bytes - overhead_bytes));
  return batches;
}

void FixedStrategy::send_block(const Peers& peers, const Proposal& proposal, std::vector<Batch> batches) {
  // A receiver keeps an expired batch only if the block that lists it has arrived first.
  constexpr Duration kBatchSendDelay = std::chrono::milliseconds{20};
  context.outbox.send_to_peers(peers, proposal);
  context.schedule_task(kBatchSendDelay, [this, peers, batches = std::move(batches)] {
    for (const Batch& batch : batches) context.outbox.send_to_peers(peers, BatchResponse{{batch}});
  });
}

void FixedStrategy::send_late_block(const Peers& peers, const Proposal& proposal, Duration max_delay) {
  context.schedule_task(std::min<Duration>(std::chrono::milliseconds{context.options.proposal_delay_ms}, max_delay),
                        [this, peers, proposal, batches = list_invented_batches(*proposal.block)] {
                          send_block(peers, proposal, batches);
                        });
}

void FixedStrategy::end_with_certificates(const Proposal& proposal) {
  log_step("certified", proposal.block->parent_height);
  context.outbox.send_to_peers(context.list_other_validators(), proposal.certificates);
  is_silent_ = true;
}

Peers FixedStrategy::remove_targets(Peers peers) const {
  std::erase_if(peers, [&](PeerIndex peer) { return is_target(peer); });
  return peers;
}

std::uint64_t FixedStrategy::get_term_offset(Height height) const {
  return height.value - context.chain.get_first_height(context.chain.get_term(height)).value;
}

UnixTimeMs FixedStrategy::get_batch_expiry_ms() const {
  // It outlasts a halt of the chain.
  constexpr UnixTimeMs kBatchLifetimeMs = 600'000;
  return context.committed_time_ms + kBatchLifetimeMs;
}

void FixedStrategy::log_step(std::string_view step, Height height) {
  log_message(LogLevel::info, "strategy: {} at height {}", step, height);
}

std::unique_ptr<FixedStrategy> make_fixed_strategy(LiarContext& context) {
  if (!context.options.strategy) return nullptr;
  for (const auto make_strategy : {make_payload_strategy, make_sibling_strategy, make_peer_strategy}) {
    if (auto strategy = make_strategy(context, *context.options.strategy)) return strategy;
  }
  return nullptr;
}

}  // namespace furrow::liar
