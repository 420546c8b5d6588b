#include "consensus/early_proposal_buffer.h"

namespace furrow::consensus {

// The leader's previous proposal came first on the same link, and opened the parent's height.
void EarlyProposalBuffer::add_entry(PeerIndex peer, Entry entry) {
  const Block block = entry.proposal.block;
  const Height current_height = replica_.safety.get_current_height();
  entries_.erase(entries_.begin(), entries_.lower_bound({current_height, 0}));
  if (peer == block->proposer && peer == replica_.get_current_leader() && block->height >= current_height &&
      block->height <= current_height + 1) {
    entries_.try_emplace({block->height, peer}, std::move(entry));
  }
}

const EarlyProposalBuffer::Entry* EarlyProposalBuffer::find_entry(const Block& block) const {
  const auto entry = entries_.find({block->height, block->proposer});
  return entry != entries_.end() && entry->second.proposal.block == block ? &entry->second : nullptr;
}

std::optional<Proposal> EarlyProposalBuffer::release_proposal() {
  if (entries_.empty() || replica_.proposal) return std::nullopt;
  const auto entry = entries_.find({replica_.safety.get_current_height(), replica_.get_current_leader()});
  if (entry == entries_.end() || entry->second.proposal.block->parent_id != replica_.get_certified_block().block_id ||
      std::exchange(entry->second.is_released, true)) {
    return std::nullopt;
  }
  Proposal proposal = entry->second.proposal;
  proposal.certificates = replica_.safety.get_certificates();
  proposal.senders.clear();
  return proposal;
}

}  // namespace furrow::consensus
