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
  std::uint64_t result_offset = result_offset_;
  for (ProverEntry& entry : provers_) {
    if (entry.prover.get_height() != prover.get_height() || entry.prover.query != prover.query) continue;
    result_offset = entry.result_offset;
    if (entry.address_hash != share->get_address_hash()) continue;
    entry.use_time = now;
    return;
  }
  if (share->can_acquire(Resource::provers, 1, kMaxProverCount))
    provers_.push_back({prover, now, result_offset, share->get_address_hash(), {share, Resource::provers, 1}});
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
  while (const std::optional<std::size_t> address_hash = find_excess_address())
    provers_.erase(std::ranges::find(provers_, *address_hash, &ProverEntry::address_hash));
}

std::optional<std::size_t> ProofCache::find_excess_address() const {
  std::map<std::size_t, std::uint64_t> address_bytes;
  std::uint64_t total_bytes = 0;
  for (const ProverEntry& entry : provers_) {
    address_bytes[entry.address_hash] += result_offset_ - entry.result_offset;
    total_bytes += result_offset_ - entry.result_offset;
  }
  if (total_bytes <= kMaxProverResultBytes) return std::nullopt;
  return std::ranges::max_element(address_bytes, {}, [](const auto& entry) { return entry.second; })->first;
}

void ProofCache::clear_entries() {
  states_.clear();
  provers_.clear();
}

}  // namespace furrow::gateway
