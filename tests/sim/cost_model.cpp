#include "sim/cost_model.h"

#include "sim/host.h"

namespace furrow::sim {
namespace {

constexpr std::size_t kBatchCheckerThreadCount = 4;
constexpr std::size_t kOrderBytes = 16;

// The certificates inside a timeout are usually in the authenticator's cache.
std::size_t count_signatures(const ConsensusPeerMessage& message) {
  if (const auto* proposal = std::get_if<Proposal>(&message)) {
    return 1 + proposal->certificates.highest_qc.signatures.size();
  }
  return std::holds_alternative<Vote>(message) || std::holds_alternative<Timeout>(message) ? 1 : 0;
}

std::size_t count_signatures(const BatchCheckJob& job) {
  std::size_t signature_count = 0;
  for (const BatchCheckJob::Item& item : job.items) {
    if (item.needs_signature_check) for_each_request(*item.batch, [&](ByteView) { ++signature_count; });
  }
  return signature_count;
}

// An action with a shorter encoding than an order's has no book to update, and costs in proportion.
std::size_t count_order_equivalents(const BlockContent& block) {
  return std::min(block.get_action_count(), block.get_payload_bytes() / kOrderBytes);
}

}  // namespace

CostModel::Nanoseconds CostModel::compute_cost(const Envelope& envelope, std::size_t request_weight) const {
  if (message_cost == Nanoseconds{}) return {};
  if (const auto* received = find_message<AuthenticatorInput, FromPeer<ConsensusPeerMessage>>(envelope)) {
    return message_cost + signature_cost * count_signatures(received->message);
  }
  if (const auto* received = find_message<ConsensusInput, FromPeer<ConsensusPeerMessage>>(envelope);
      received != nullptr && std::holds_alternative<Proposal>(received->message)) {
    return message_cost + signature_cost * count_signatures(received->message);
  }
  Nanoseconds request_cost{};
  if (const auto* job = find_message<BatchCheckerInput, BatchCheckJob>(envelope)) {
    request_cost = signature_cost * count_signatures(*job) / (core_count == 0 ? kBatchCheckerThreadCount : 1);
  } else if (const auto* execution = find_message<ExecutionInput, ExecuteBlock>(envelope)) {
    request_cost = action_cost * count_order_equivalents(*execution->full_block.block);
  } else if (const auto* committed = find_message<ExecutionInput, ApplyCommittedBlocks>(envelope)) {
    for (const CommittedBlock& block : committed->blocks) {
      request_cost += action_cost * count_order_equivalents(*block.full_block.block);
    }
  } else if (const auto* stored = find_message<StorageInput, StoreBlock>(envelope)) {
    request_cost = written_byte_cost * stored->full_block.block->get_payload_bytes();
  } else if (const auto* received = find_message<MempoolInput, FromPeer<MempoolPeerMessage>>(envelope)) {
    if (const auto* message = std::get_if<BatchMessage>(&received->message))
      request_cost = received_byte_cost * message->batch->requests.size();
  }
  return message_cost + request_cost * request_weight;
}

}  // namespace furrow::sim
