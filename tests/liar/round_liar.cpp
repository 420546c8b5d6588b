#include "liar/round_liar.h"

namespace furrow::liar {
namespace {

constexpr std::uint64_t kMaxEarlyChainLength = 4;
constexpr std::uint64_t kExcludedTermCount = 3;

}  // namespace

void RoundLiar::observe_envelope(const Envelope& envelope) {
  const auto* proposed = std::get_if<BlockProposed>(std::get_if<GatewayInput>(&envelope));
  if (proposed != nullptr && context_.should_lie(Behavior::early_proposals))
    send_early_proposals(*proposed->block, proposed->block.get_digest());
  const auto* received = std::get_if<FromPeer<ConsensusPeerMessage>>(std::get_if<ConsensusInput>(&envelope));
  const auto* proposal = received != nullptr ? std::get_if<Proposal>(&received->message) : nullptr;
  if (proposal != nullptr && proposal->block->proposer == received->peer && proposal->block->height > flooded_height_ &&
      context_.should_lie(Behavior::repair_floods)) {
    send_repair_flood(*proposal);
  }
  const auto* selection = std::get_if<SelectPayload>(std::get_if<MempoolInput>(&envelope));
  if (selection != nullptr && schedule_.is_next_successor_height(selection->height) &&
      context_.should_lie(Behavior::excluded_leaders)) {
    claim_next_term(context_.chain.get_term(selection->height) + 1);
  }
}

void RoundLiar::intercept_peer_message(Peers& peers, PeerMessage& message) {
  auto* const consensus_message = std::get_if<ConsensusPeerMessage>(&message);
  const Vote* const vote = std::get_if<Vote>(consensus_message);
  if (vote != nullptr) latest_vote_ = vote->data;
  if (consensus_message != nullptr && context_.should_lie(Behavior::excluded_leaders))
    exclude_next_leaders(peers, *consensus_message);
  if (vote == nullptr || !context_.should_lie(Behavior::partial_votes)) return;
  // Those that get the vote can form a QC that the leader lacks.
  Peers recipients = context_.list_other_validators();
  if (peers.size() <= 2) std::erase_if(recipients, [&](PeerIndex peer) { return std::ranges::count(peers, peer) > 0; });
  context_.split_peers(recipients);
  peers = std::move(recipients);
}

// At most f of them, so that the others make a quorum.
Peers RoundLiar::list_next_honest_leaders() const {
  Peers leaders;
  const Term current_term = context_.chain.get_term(latest_vote_.height + 1);
  for (Term term = current_term + 1; term <= current_term + kExcludedTermCount; term = term + 1) {
    const PeerIndex leader = schedule_.get_leader(context_.chain.get_first_height(term), latest_vote_);
    if (!context_.is_accomplice(leader) && leaders.size() < context_.chain.get_max_faulty_count())
      leaders.push_back(leader);
  }
  return leaders;
}

// Those leaders then sign no QC, and do not learn from the liars that their terms are near.
void RoundLiar::exclude_next_leaders(Peers& peers, ConsensusPeerMessage& message) const {
  if (std::holds_alternative<HandOver>(message) || std::holds_alternative<LeaderProbe>(message)) return;
  auto* const proposal = std::get_if<Proposal>(&message);
  for (const PeerIndex leader : list_next_honest_leaders()) {
    std::erase(peers, leader);
    if (proposal != nullptr && leader < proposal->senders.size()) proposal->senders[leader] = context_.self;
  }
}

// The honest code names this validator for `term` as soon as more than f honest validators sign that too.
void RoundLiar::claim_next_term(Term term) const {
  const Hash digest = hash_hand_over(context_.chain, term, context_.self);
  const auto add_signature = [&](PeerIndex validator, const crypto::Signer& signer) {
    const HandOver hand_over{term, context_.self, signer.sign_message(digest.get_view())};
    context_.outbox.send<ConsensusInput>(FromPeer<ConsensusPeerMessage>{validator, hand_over});
  };
  add_signature(context_.self, context_.signer);
  for (const auto& [validator, signer] : context_.options.accomplices) {
    if (signer != nullptr) add_signature(validator, *signer);
  }
}

// Each group of peers gets another chain of blocks. It starts on `parent`, or on a block that does not exist.
void RoundLiar::send_early_proposals(const BlockContent& parent, const Hash& parent_id) {
  Peers peers = context_.list_other_validators();
  const Peers other_peers = context_.split_peers(peers);
  for (const Peers& group : {peers, other_peers}) {
    BlockContent block{.height = parent.height, .time_ms = parent.time_ms, .proposer = context_.self};
    block.parent_id = parent_id;
    if (context_.random.draw_chance(25)) block.parent_id.bytes[0] ^= 1U;
    const bool is_parent_own = parent.proposer == context_.self;
    for (auto count = is_parent_own ? context_.random.draw_between(1, kMaxEarlyChainLength) : 1; count > 0; --count) {
      block.parent_height = std::exchange(block.height, block.height + 1);
      block.time_ms += context_.random.draw_between(1, 2);
      Proposal proposal = context_.sign_proposal(block, {});
      block.parent_id = proposal.block.get_digest();
      context_.outbox.send_to_peers(group, std::move(proposal));
    }
  }
}

void RoundLiar::send_repair_flood(const Proposal& proposal) {
  flooded_height_ = proposal.block->height;
  BatchRequest batch_request;
  for (const BatchReference& reference : proposal.block->batches) batch_request.digests.push_back(reference.digest);
  const Peers peers = context_.list_other_validators();
  for (std::size_t index = 0; index < context_.options.flood_message_count; ++index) {
    context_.outbox.send_to_peers(peers, proposal);
    context_.outbox.send_to_peers(peers, CertificateQuery{});
    context_.outbox.send_to_peers(peers, BlockRequest{proposal.block->parent_id});
    context_.outbox.send_to_peers(peers, batch_request);
  }
}

}  // namespace furrow::liar
