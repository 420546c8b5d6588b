#include "gateway/monitoring/pipeline_monitor.h"

namespace furrow::gateway {

PipelineMonitor::PipelineMonitor(const Chain& chain, std::span<const PeerIndex> upstreams,
                                 const std::map<PeerIndex, std::string>& upstream_names)
    : chain_{chain} {
  for (const GenesisValidator& validator : chain.get_genesis().validators) {
    const bool is_dialled = upstreams.empty() || std::ranges::count(upstreams, peers_.size()) != 0;
    peers_.push_back({validator.name, is_dialled ? std::optional{false} : std::nullopt});
  }
  for (const auto& [peer, name] : upstream_names) peers_[peer].name = name;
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

void PipelineMonitor::record_incidents(const Block& block) {
  for (auto entry = entries_.lower_bound({block->parent_height + 1, {}});
       entry != entries_.end() && entry->first.first <= block->height; ++entry) {
    PipelineBlock& other = entry->second.block;
    if (other.block_id == block.get_digest()) continue;
    other.stage = BlockStage::discarded;
    other.has_shadow_state = false;
    discarded_blocks_.push_back(other);
  }
  if (block->height == block->parent_height + 1 || block->parent_height != committed_height_ || committed_time_ms_ == 0)
    return;
  const auto leader = leaders_.find(chain_.get_term(block->height - 1));
  view_changes_.push_back({block->parent_height + 1, block->height - 1, block->time_ms,
                           block->time_ms - committed_time_ms_,
                           leader == leaders_.end() ? std::nullopt : std::optional{leader->second}, block->proposer});
}

void PipelineMonitor::record_commit(const Block& block, MonotonicTime now) {
  record_incidents(block);
  Entry& entry = add_block(block);
  entry.block.stage = BlockStage::committed;
  entry.block.has_shadow_state = false;
  if (entry.proposal_time) entry.block.commit_latency_us = (now - *entry.proposal_time).count();
  committed_height_ = block->height;
  committed_time_ms_ = block->time_ms;
  if (block->proposer < peers_.size()) peers_[block->proposer].last_committed_proposal = block->height;
}

void PipelineMonitor::record_totals(const StoreCommit& commit, const exchange::ExchangeTotals& totals, bool is_live,
                                    MonotonicTime now) {
  if (is_live && totals_) {
    count_participation(commit);
    recent_commits_.push_back({now, commit.get_header().time_ms,
                               ChainRates{.block_count = commit.blocks.size(),
                                          .order_count = totals.last_order_id.value - totals_->last_order_id.value,
                                          .trade_count = totals.last_trade_id.value - totals_->last_trade_id.value}});
    while (now - recent_commits_.front().commit_time >= kRateWindow) recent_commits_.pop_front();
  } else {
    recent_commits_.clear();
    rate_start_time_ = now;
  }
  totals_ = is_live ? std::optional{totals} : std::nullopt;
  certificate_ = commit.certificate;
}

ChainRates PipelineMonitor::sum_rates(MonotonicTime now) const {
  ChainRates sum{std::min(kRateWindow.count(), (now - rate_start_time_) / std::chrono::milliseconds{1})};
  for (const auto& [commit_time, block_time_ms, counts] : recent_commits_) {
    // A node that works off a backlog commits the blocks of a longer time than the window.
    const bool is_backlog = block_time_ms + sum.window_ms < recent_commits_.back().block_time_ms;
    if (is_backlog || now - commit_time >= kRateWindow) continue;
    sum.block_count += counts.block_count;
    sum.order_count += counts.order_count;
    sum.trade_count += counts.trade_count;
  }
  return sum;
}

void PipelineMonitor::record_leader(const ConsensusStatus& status) {
  if (!status.has_quorum_links) return;
  leaders_[chain_.get_term(status.current_height)] = status.leader;
  if (leaders_.size() > kMaxBlockCount) leaders_.erase(leaders_.begin());
}

void PipelineMonitor::record_epoch(const Chain& earlier, const Chain& later) {
  for (PeerIndex index = 0; later.is_validator(index); ++index) {
    PeerHealth& peer = peers_[index];
    if (earlier.get_public_key(index) != later.get_public_key(index)) peer = {.is_link_up = peer.is_link_up};
    peer.name = later.get_genesis().validators[index].name;
  }
}

void PipelineMonitor::record_version(PeerIndex validator, std::string_view version) {
  const auto is_printable = [](char character) { return character > ' ' && character <= '~'; };
  if (validator < peers_.size() && !version.empty() && version.size() <= kMaxVersionBytes &&
      std::ranges::all_of(version, is_printable))
    peers_[validator].version = version;
}

void PipelineMonitor::count_participation(const StoreCommit& commit) {
  for (const ExecutedBlock& block : commit.blocks) {
    const PeerIndex proposer = block.committed.full_block.block->proposer;
    if (proposer < peers_.size()) ++peers_[proposer].committed_block_count;
  }
  for (const ValidatorSignature& signature : commit.certificate->signatures) {
    if (signature.signer < peers_.size()) ++peers_[signature.signer].signed_certificate_count;
  }
  for (const Demotion& demotion : commit.certificate->data.demotions) {
    if (demotion.validator < peers_.size() && std::ranges::count(certificate_->data.demotions, demotion) == 0)
      ++peers_[demotion.validator].demotion_count;
  }
}

void PipelineMonitor::record_link(const LinkChanged& change, MonotonicTime now) {
  if (change.peer >= peers_.size()) return;
  peers_[change.peer].is_link_up = change.is_up;
  link_change_times_[change.peer] = now;
}

std::vector<PeerHealth> PipelineMonitor::list_peers(const Environment& environment, MonotonicTime now) const {
  std::vector<PeerHealth> peers = peers_;
  for (PeerIndex index = 0; chain_.is_validator(index); ++index) {
    const bool is_self = index == environment.context.self;
    if (is_self) peers[index].version = get_program_version();
    peers[index].is_voting = is_self ? environment.is_voting() : environment.voting_peers.is_voting(index, now);
    peers[index].has_equivocated = environment.evidence.has_equivocated(index);
  }
  for (const auto& [peer, time] : link_change_times_)
    peers[peer].link_state_age_ms = (now - time) / std::chrono::milliseconds{1};
  if (!certificate_) return peers;
  for (const Demotion& demotion : certificate_->data.demotions) {
    if (demotion.validator < peers.size()) peers[demotion.validator].is_demoted = true;
  }
  return peers;
}

void PipelineMonitor::record_round_trips(const RoundTripsMeasured& measurement) {
  for (std::size_t peer = 0; peer < std::min(peers_.size(), measurement.round_trips.size()); ++peer) {
    peers_[peer].round_trip_us = measurement.round_trips[peer].count();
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
