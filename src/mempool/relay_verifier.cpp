#include "mempool/relay_verifier.h"

namespace furrow::mempool {

double get_max_relayed_batches_per_s(const Chain& chain) {
  constexpr double kBatchesPerS = 280;
  constexpr double kBatchesPerBlock = 3;
  return kBatchesPerS + kBatchesPerBlock / std::chrono::duration<double>{chain.get_block_interval()}.count();
}

RelayVerifier::RelayVerifier(const ComponentContext& context)
    : context_{context},
      limits_(context.chain.get_validator_count(), {get_max_relayed_batches_per_s(context.chain), kBurstBatchCount}) {}

std::vector<Batch> RelayVerifier::select_authentic_batches(PeerIndex peer, std::span<const RelayedBatch> messages,
                                                           MonotonicTime now) {
  if (!limits_[peer].take_tokens(messages.size(), now)) return {};
  const Chain& chain = context_.chain;
  std::vector<Batch> batches;
  std::vector<Hash> digests;
  digests.reserve(messages.size());  // Keeps the views valid.
  std::vector<crypto::SignatureCheck> checks;
  for (const RelayedBatch& message : messages) {
    if (!chain.is_validator(message.batch->author)) continue;
    batches.push_back(message.batch);
    digests.push_back(hash_batch_relay(chain, message.batch.get_digest()));
    checks.push_back({&chain.get_public_key(message.batch->author), &message.signature, digests.back().get_view()});
  }
  context_.verifier.verify_signatures(checks);
  std::vector<Batch> authentic_batches;
  for (std::size_t index = 0; index < checks.size(); ++index) {
    if (checks[index].is_valid) authentic_batches.push_back(std::move(batches[index]));
  }
  return authentic_batches;
}

}  // namespace furrow::mempool
