#include "gateway/queries/proof_cache.h"

namespace furrow::gateway {

void ProofCache::add_state(const CertifiedState& source, MonotonicTime now) {
  if (states_.empty() || states_.back().source.state != source.state) states_.push_back({source, now, result_offset_});
}

const CertifiedState* ProofCache::find_state(Height height) const {
  const auto entry =
      std::ranges::lower_bound(states_, height, {}, [](const StateEntry& state) { return state.source.get_height(); });
  return entry != states_.end() && entry->source.get_height() == height ? &entry->source : nullptr;
}

void ProofCache::add_prover(const CertifiedProver& prover, const SharePointer& share, MonotonicTime now) {
  if (use_prover(prover.query, prover.get_height(), now) == nullptr &&
      share->can_acquire(Resource::provers, 1, kMaxProverCount))
    provers_.push_back({prover, now, result_offset_, {share, Resource::provers, 1}});
}

const CertifiedProver* ProofCache::use_prover(const exchange::StateQuery& query, Height height, MonotonicTime now) {
  for (ProverEntry& entry : provers_) {
    if (entry.prover.get_height() != height || entry.prover.query != query) continue;
    entry.use_time = now;
    return &entry.prover;
  }
  return nullptr;
}

void ProofCache::handle_commit(std::size_t result_bytes, MonotonicTime now) {
  result_offset_ += result_bytes;
  while (!states_.empty() && (now > states_.front().add_time + kMaxStateAge ||
                              result_offset_ - states_.front().result_offset > kMaxStateResultBytes)) {
    states_.pop_front();
  }
  std::erase_if(provers_, [&](const ProverEntry& entry) { return now > entry.use_time + kMaxProverIdleTime; });
  std::uint64_t later_bytes = 0;
  for (const ProverEntry& entry : provers_) later_bytes += result_offset_ - entry.result_offset;
  for (; later_bytes > kMaxProverResultBytes; provers_.pop_front())
    later_bytes -= result_offset_ - provers_.front().result_offset;
}

void ProofCache::clear_entries() {
  states_.clear();
  provers_.clear();
}

}  // namespace furrow::gateway
