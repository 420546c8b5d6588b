#include "gateway/pipeline_monitor.h"

namespace furrow::gateway {

PipelineMonitor::PipelineMonitor(const Chain& chain) {
  for (const GenesisValidator& validator : chain.get_genesis().validators) peers_.push_back({validator.name});
}

PipelineMonitor::Entry& PipelineMonitor::add_block(const Block& block) {
  const std::pair key{block->height, block.get_digest()};
  if (entries_.size() >= kMaxBlockCount && !entries_.contains(key)) entries_.erase(entries_.begin());
  const PipelineBlock description{block->height,  block.get_digest(),    block->parent_id,          block->proposer,
                                  block->time_ms, block->batches.size(), block->get_payload_bytes()};
  return entries_.try_emplace(key, Entry{description}).first->second;
}

void PipelineMonitor::record_proposal(const Block& block, MonotonicTime now) {
  Entry& entry = add_block(block);
  if (!entry.proposal_time) entry.proposal_time = now;
}

void PipelineMonitor::record_shadow_state(Height height, const Hash& block_id, bool exists) {
  const auto entry = entries_.find({height, block_id});
  if (entry == entries_.end()) return;
  entry->second.block.has_shadow_state = exists;
  entry->second.block.stage = exists ? BlockStage::proposed : BlockStage::discarded;
}

void PipelineMonitor::record_commit(const Block& block, MonotonicTime now) {
  Entry& entry = add_block(block);
  entry.block.stage = BlockStage::committed;
  entry.block.has_shadow_state = false;
  if (entry.proposal_time) entry.block.commit_latency_us = (now - *entry.proposal_time).count();
  committed_height_ = block->height;
  if (block->proposer < peers_.size()) peers_[block->proposer].last_committed_proposal = block->height;
}

void PipelineMonitor::record_link(const LinkChanged& change) {
  if (change.peer < peers_.size()) peers_[change.peer].is_link_up = change.is_up;
}

void PipelineMonitor::record_round_trips(const RoundTripsMeasured& measurement) {
  for (std::size_t peer = 0; peer < std::min(peers_.size(), measurement.round_trips.size()); ++peer) {
    peers_[peer].round_trip_us = measurement.round_trips[peer].count();
  }
}

void PipelineMonitor::record_equivocation(const Equivocation& equivocation) {
  const std::size_t known_count = std::ranges::count(equivocations_, equivocation.validator, &Equivocation::validator);
  if (known_count < kMaxEquivocationsPerValidator && std::ranges::count(equivocations_, equivocation) == 0) {
    equivocations_.push_back(equivocation);
  }
}

std::vector<PipelineBlock> PipelineMonitor::list_blocks(const ConsensusStatus& status) const {
  std::vector<PipelineBlock> blocks;
  // Downwards from the highest certified block, whose ancestors are certified too.
  std::optional<Hash> next_certified_id;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    PipelineBlock& block = blocks.emplace_back(entry->second.block);
    const bool is_certified =
        next_certified_id ? block.block_id == *next_certified_id : block.height == status.certified_height;
    if (is_certified) next_certified_id = block.parent_id;
    if (block.stage == BlockStage::committed) continue;
    if (block.height <= committed_height_) {
      block.stage = BlockStage::discarded;
    } else if (is_certified) {
      block.stage = block.height < status.certified_height ? BlockStage::locked : BlockStage::certified;
    }
  }
  std::ranges::reverse(blocks);
  return blocks;
}

}  // namespace furrow::gateway
