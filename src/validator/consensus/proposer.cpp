#include "consensus/proposer.h"

namespace furrow::consensus {
namespace {

constexpr Duration kMaxCertificateDelay = std::chrono::milliseconds{6};

}  // namespace

Proposer::Proposer(Replica& replica)
    : replica_{replica},
      votes_{replica.chain},
      round_duration_{replica.context.metrics.get_histogram(
          "consensus_round_seconds", "Time from this validator's proposal until its quorum certificate.")} {}

void Proposer::handle_vote(PeerIndex signer, const Vote& vote, MonotonicTime now) {
  if (const Vote* first = votes_.find_vote(signer, vote.data.height); first != nullptr && first->data != vote.data) {
    replica_.equivocations.report_equivocation({signer, *first, vote});
  }
  auto certificate = votes_.add_vote(signer, vote);
  if (!certificate) return;
  round_duration_.record_duration(now - proposal_time_);
  const Certificates certificates{.highest_qc = std::move(*certificate)};
  replica_.adopt_certificates(certificates, now);
  // The next proposal carries the certificate. If that is about to leave, a second broadcast would only delay it.
  const bool is_proposal_imminent = replica_.get_current_leader() == replica_.context.self &&
                                    replica_.pacer.get_next_proposal_time() < now + kMaxCertificateDelay / 2;
  certificate_broadcast_time_ = now + (is_proposal_imminent ? kMaxCertificateDelay : Duration{});
}

std::optional<Proposal> Proposer::advance(Instant now, NextDeadline& deadline) {
  auto proposal = try_propose(now, deadline);
  if (proposal) certificate_broadcast_time_.reset();
  if (certificate_broadcast_time_ && deadline.has_reached(*certificate_broadcast_time_)) {
    certificate_broadcast_time_.reset();
    replica_.broadcast_message(replica_.safety.get_certificates());
  }
  return proposal;
}

std::optional<Proposal> Proposer::try_propose(Instant now, NextDeadline& deadline) {
  if (replica_.get_current_leader() != replica_.context.self || replica_.safety_log.is_full()) return std::nullopt;
  const Height height = replica_.safety.get_current_height();
  if (replica_.safety.reserve_proposal()) {
    replica_.safety_log.persist_record(replica_.safety.get_record(), now.monotonic,
                                       [this, height](MonotonicTime) { reserved_height_ = height; });
  }
  if (reserved_height_ != height) return std::nullopt;

  const VoteData& parent = replica_.get_certified_block();
  BlockTree& tree = replica_.pipeline.get_tree();
  const BlockTree::Branch branch = tree.find_branch({parent.height, parent.block_id});
  if (!branch.is_complete) return std::nullopt;
  const bool is_unpaced = is_unpaced_block(height, parent);
  auto batches = is_unpaced ? std::vector<BatchReference>{} : take_payload(branch, deadline);
  if (!batches) return std::nullopt;

  reserved_height_.reset();
  const UnixTimeMs parent_time_ms =
      branch.nodes.empty() ? tree.get_root().time_ms : branch.nodes.back()->block->time_ms;
  const Block block{BlockContent{height, std::max(now.unix_ms, parent_time_ms + 1), replica_.context.self,
                                 parent.height, parent.block_id, std::move(*batches)}};
  const auto signature = replica_.safety.sign_proposal(block);
  if (!signature) return std::nullopt;
  const Duration lateness = is_unpaced ? Duration{} : replica_.pacer.record_own_proposal(now.monotonic);
  Proposal proposal{block, replica_.safety.get_certificates(), *signature,
                    static_cast<std::uint32_t>(lateness.count())};
  replica_.broadcast_message(proposal);
  replica_.safety_log.persist_record(replica_.safety.get_record(), now.monotonic);
  votes_.start_height(height);
  proposal_time_ = now.monotonic;
  return proposal;
}

std::optional<std::vector<BatchReference>> Proposer::take_payload(const BlockTree::Branch& branch,
                                                                  NextDeadline& deadline) {
  const Height height = replica_.safety.get_current_height();
  const Hash& parent_id = replica_.get_certified_block().block_id;
  if (selection_ && selection_->height == height && selection_->parent_id == parent_id) {
    return std::exchange(selection_, std::nullopt)->batches;
  }
  if (requested_selection_ == std::pair{height, parent_id} ||
      !deadline.has_reached(replica_.pacer.get_next_proposal_time())) {
    return std::nullopt;
  }
  requested_selection_ = {height, parent_id};
  const Genesis& genesis = replica_.chain.get_genesis();
  const std::size_t used_bytes =
      std::min<std::size_t>(replica_.count_uncommitted_bytes(branch), genesis.max_uncommitted_bytes);
  replica_.context.outbox.send<MempoolInput>(
      SelectPayload{height, parent_id, branch.list_blocks(),
                    std::min<std::size_t>(genesis.max_block_bytes, genesis.max_uncommitted_bytes - used_bytes)});
  return std::nullopt;
}

}  // namespace furrow::consensus
