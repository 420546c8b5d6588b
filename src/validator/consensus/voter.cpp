#include "consensus/voter.h"

namespace furrow::consensus {

Voter::Voter(Replica& replica, VoteHandler on_durable_vote)
    : replica_{replica},
      on_durable_vote_{std::move(on_durable_vote)},
      vote_delay_{replica.context.metrics.get_histogram(
          "consensus_vote_delay_seconds", "Time from a proposal's arrival until this validator's vote was durable.")} {}

void Voter::handle_proposal(const Proposal& proposal, Instant now) {
  const Block& block = proposal.block;
  const VoteData& parent = proposal.certificates.highest_qc.data;
  if (block->proposer != replica_.schedule.get_leader(block->height, parent)) return;
  replica_.equivocations.observe_proposal(proposal);

  // A second block at a height is fetched if it turns out to be certified.
  BlockTree& tree = replica_.pipeline.get_tree();
  const bool is_first_for_current_height =
      block->height == replica_.safety.get_current_height() && !has_current_proposal();
  if (is_first_for_current_height || !tree.has_block_at(block->height)) tree.add_block(block);
  if (!is_first_for_current_height) return;

  proposal_height_ = block->height;
  replica_.context.outbox.send<GatewayInput>(BlockProposed{block});
  if (block->proposer != replica_.context.self && !is_unpaced_block(block->height, parent)) {
    replica_.pacer.record_peer_proposal(now.monotonic - replica_.links.get_round_trip(block->proposer) / 2,
                                        Duration{proposal.lateness_us});
  }
  const bool is_backdated =
      block->time_ms < now.unix_ms - std::min<UnixTimeMs>(now.unix_ms, replica_.chain.get_genesis().max_clock_skew_ms);
  if (!is_backdated) candidate_ = {block, replica_.schedule.compute_demotions(block->height, parent), now.monotonic};
}

BlockTree::Branch Voter::advance(Instant now, NextDeadline& deadline) {
  BlockTree& tree = replica_.pipeline.get_tree();
  if (candidate_ && candidate_->block->height != replica_.safety.get_current_height()) candidate_.reset();

  BlockTree::Branch branch;
  if (candidate_) {
    branch = tree.find_branch({candidate_->block->height, candidate_->block.get_digest()});
    if (branch.is_complete ? !is_valid_extension(branch) : !branch.missing_block) candidate_.reset();
  }
  const VoteData& certified = replica_.get_certified_block();
  if (!candidate_) branch = tree.find_branch({certified.height, certified.block_id});

  const Height certified_height = candidate_ ? candidate_->block->parent_height : certified.height;
  const bool is_stored = replica_.pipeline.follow_branch(branch, certified_height, deadline);
  if (!candidate_ || !is_stored || !replica_.safety.may_vote(*candidate_->block) || replica_.safety_log.is_full()) {
    return branch;
  }
  const UnixTimeMs max_skew_ms = replica_.chain.get_genesis().max_clock_skew_ms;
  if (candidate_->block->time_ms > now.unix_ms + max_skew_ms) {
    const UnixTimeMs wait_ms = std::min(candidate_->block->time_ms - now.unix_ms - max_skew_ms, max_skew_ms);
    deadline.has_reached(now.monotonic + std::chrono::milliseconds{wait_ms});
  } else {
    vote_when_executed(branch, now.monotonic);
  }
  return branch;
}

bool Voter::is_valid_extension(const BlockTree::Branch& branch) const {
  if (branch.nodes.empty()) return false;
  const BlockContent& block = *branch.nodes.back()->block;
  const UnixTimeMs parent_time_ms = branch.nodes.size() > 1 ? branch.nodes.end()[-2]->block->time_ms
                                                            : replica_.pipeline.get_tree().get_root().time_ms;
  // An empty block is valid whatever its ancestors hold, because only more blocks can commit them.
  return block.time_ms > parent_time_ms &&
         (block.batches.empty() ||
          replica_.count_uncommitted_bytes(branch) <= replica_.chain.get_genesis().max_uncommitted_bytes);
}

void Voter::vote_when_executed(const BlockTree::Branch& branch, MonotonicTime now) {
  const Block block = candidate_->block;
  VoteData data{block->height, block.get_digest(), block->proposer, candidate_->demotions};
  Height grandparent_height;
  replica_.timer.begin_local_wait(now);
  if (block->parent_height != Height{}) {
    // If the parent is committed already, this height was certified without this validator.
    if (branch.nodes.size() < 2) return;
    const BlockContent& parent = *branch.nodes.end()[-2]->block;
    grandparent_height = parent.parent_height;
    if (const auto committed_id = find_block_to_commit(replica_.chain.get_genesis().commit_rule, *block, parent)) {
      const auto node = std::ranges::find_if(
          branch.nodes, [&](const BlockTree::Node* entry) { return entry->block.get_digest() == committed_id; });
      if (node == branch.nodes.end() || !(*node)->header) return;
      data.committed_header = (*node)->header;
    }
  }
  auto vote = replica_.safety.sign_vote(*block, grandparent_height, std::move(data));
  if (!vote) return;
  // The branch went to storage before this record, so the same fsync covers it.
  replica_.safety_log.persist_record(
      replica_.safety.get_record(), now,
      [this, vote = std::move(*vote), arrival_time = candidate_->arrival_time](MonotonicTime durable_time) {
        replica_.timer.end_local_wait(durable_time);
        vote_delay_.record_duration(durable_time - arrival_time);
        on_durable_vote_(vote.data.proposer, vote, durable_time);
      });
}

}  // namespace furrow::consensus
