#include "liar/consensus_liar.h"

namespace furrow::liar {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxRecentCertificateCount = 6;
constexpr Duration kMaxProposalDelay = 1s;
constexpr Duration kMaxSecondProposalDelay = 3s;
constexpr std::uint64_t kDistantHeight = 1'000'000'000;

}  // namespace

ConsensusLiar::ConsensusLiar(LiarContext& context)
    : context_{context}, recent_certificates_{make_genesis_certificate(context.chain)} {}

void ConsensusLiar::intercept_envelope(Envelope& envelope) {
  if (const auto* persisted = std::get_if<PersistSafety>(std::get_if<StorageInput>(&envelope))) {
    // Once a quorum suspects this validator, the QC comes too late for the successor, but in time for the next leader.
    if (hidden_hand_over_ &&
        persisted->record.first_signing_term > context_.chain.get_term(hidden_hand_over_->data.height)) {
      context_.outbox.send_to_peers(context_.list_other_validators(),
                                    Certificates{*std::exchange(hidden_hand_over_, std::nullopt)});
    }
    const QuorumCertificate& highest = persisted->record.certificates.highest_qc;
    if (highest.data.height > recent_certificates_.back().data.height) recent_certificates_.push_back(highest);
    if (recent_certificates_.size() > kMaxRecentCertificateCount) {
      recent_certificates_.erase(recent_certificates_.begin() + 1);
    }
  }
  const auto* selection = std::get_if<SelectPayload>(std::get_if<MempoolInput>(&envelope));
  if (selection != nullptr && schedule_.is_next_successor_height(selection->height) &&
      context_.should_lie(Behavior::false_hand_overs)) {
    hand_over_accomplice_term(context_.chain.get_term(selection->height) + 1);
  }
  auto* input = std::get_if<ConsensusInput>(&envelope);
  if (auto* payload = std::get_if<PayloadSelected>(input)) {
    if (context_.should_lie(Behavior::empty_proposals)) *payload = {payload->height, payload->parent_id};
  } else if (const auto* received = std::get_if<FromPeer<ConsensusPeerMessage>>(input)) {
    if (const auto* vote = std::get_if<Vote>(&received->message)) handle_vote(received->peer, *vote);
  }
}

void ConsensusLiar::send_message(Peers peers, ConsensusPeerMessage message) {
  std::visit([&](auto& body) { this->send_falsified(peers, std::move(body)); }, message);
}

void ConsensusLiar::send_falsified(const Peers& peers, Proposal proposal) {
  if (proposal.block->proposer == context_.self && context_.is_enabled(Behavior::false_hand_overs) &&
      abuse_hand_over(proposal))
    return;
  const auto behavior =
      context_.choose_behavior({Behavior::equivocating_proposals, Behavior::late_proposals, Behavior::partial_proposals,
                                Behavior::stale_parents, Behavior::unopened_heights});
  Peers recipients = peers;
  if (behavior == Behavior::equivocating_proposals) return send_equivocation(peers, proposal);
  if (behavior == Behavior::late_proposals) return context_.send_delayed(peers, std::move(proposal), kMaxProposalDelay);
  if (behavior == Behavior::stale_parents) return send_on_stale_parent(peers, proposal);
  if (behavior == Behavior::partial_proposals) context_.split_peers(recipients);
  if (behavior == Behavior::unopened_heights) {
    BlockContent block = *proposal.block;
    block.height = block.height + context_.random.draw_one_of<std::uint64_t>({1, 2, kDistantHeight});
    return send_fork_tip(peers, context_.sign_proposal(std::move(block), proposal.certificates), false);
  }
  context_.outbox.send_to_peers(recipients, std::move(proposal));
}

void ConsensusLiar::hand_over_accomplice_term(Term term) {
  Peers peers = context_.list_other_validators();
  const PeerIndex successor = context_.random.draw_element(peers);
  const Hash digest = hash_hand_over(context_.chain, term, successor);
  for (const auto& [validator, signer] : context_.options.accomplices) {
    if (signer == nullptr) continue;
    const HandOver hand_over{term, successor, signer->sign_message(digest.get_view())};
    context_.outbox.send<ConsensusInput>(FromPeer<ConsensusPeerMessage>{validator, hand_over});
  }
}

bool ConsensusLiar::affects_next_leader(const Proposal& proposal) const {
  return proposal.block->successor || schedule_.find_handed_over_term(proposal.certificates.highest_qc.data) >
                                          context_.chain.get_term(proposal.block->height);
}

// As a successor it proposes nothing. As a leader it names any validator, or the one that the next leader chose, which
// may never see the block or its QC in time.
bool ConsensusLiar::abuse_hand_over(const Proposal& proposal) {
  const VoteData& parent = proposal.certificates.highest_qc.data;
  BlockContent block = *proposal.block;
  const bool is_successor = schedule_.find_handed_over_term(parent) == context_.chain.get_term(block.height);
  if (is_successor || (fork_ && affects_next_leader(fork_->tip) && fork_->tip.block->height == block.height))
    return true;
  if (std::exchange(hand_over_height_, block.height) == block.height ||
      !context_.should_lie(Behavior::false_hand_overs))
    return false;
  Peers peers = context_.list_other_validators();
  if (affects_next_leader(proposal)) {
    // Otherwise the term's last block would never be reached.
    if (context_.random.draw_chance(50)) return false;
    ++block.time_ms;
  } else {
    block.successor = context_.random.draw_element(peers);
    if (schedule_.is_next_successor_height(block.height) ||
        !schedule_.may_hand_over(block.height, parent, *block.successor))
      return false;
  }
  Proposal sibling = context_.sign_sibling(std::move(block), proposal);
  if (context_.random.draw_chance(50)) {
    // Only with the liars' own votes do the others make a quorum.
    std::erase_if(peers,
                  [&](PeerIndex peer) { return context_.is_accomplice(peer) || peer == sibling.block->successor; });
    peers.resize(std::min(peers.size(), context_.chain.get_quorum_size() - 1 - context_.options.accomplices.size()));
  }
  send_fork_tip(peers, std::move(sibling), false);
  return true;
}

void ConsensusLiar::send_equivocation(Peers peers, const Proposal& proposal) {
  BlockContent block = *proposal.block;
  ++block.time_ms;
  if (context_.random.draw_chance(50)) std::ranges::reverse(block.batches);
  const Proposal sibling = context_.sign_sibling(std::move(block), proposal);
  const Peers sibling_peers = context_.split_peers(peers);
  context_.outbox.send_to_peers(peers, proposal);
  send_fork_tip(sibling_peers, sibling, false);
  // Each side gets the other block later, possibly after a restart.
  context_.send_delayed(peers, sibling, kMaxSecondProposalDelay);
  context_.send_delayed(sibling_peers, proposal, kMaxSecondProposalDelay);
}

void ConsensusLiar::send_on_stale_parent(const Peers& peers, const Proposal& proposal) {
  const bool is_parent_fixed = context_.random.draw_chance(25);
  Certificates certificates = is_parent_fixed ? proposal.certificates : draw_stale_certificates();
  certificates.highest_tc = proposal.certificates.highest_tc;
  BlockContent block = *proposal.block;
  ++block.time_ms;
  block.parent_height = certificates.highest_qc.data.height;
  block.parent_id = certificates.highest_qc.data.block_id;
  send_fork_tip(peers, context_.sign_proposal(std::move(block), std::move(certificates)), is_parent_fixed);
}

void ConsensusLiar::send_fork_tip(const Peers& peers, Proposal proposal, bool is_parent_fixed) {
  fork_ = Fork{proposal, is_parent_fixed};
  context_.outbox.send_to_peers(peers, std::move(proposal));
}

void ConsensusLiar::handle_vote(PeerIndex peer, const Vote& vote) {
  const Hash digest = hash_vote(context_.chain, vote.data);
  if (!fork_ || fork_->tip.block.get_digest() != vote.data.block_id) {
    if (std::exchange(last_supported_block_id_, vote.data.block_id) == vote.data.block_id) return;
    for (const auto& [validator, signer] : context_.options.accomplices) {
      if (signer == nullptr) continue;
      const Vote accomplice_vote{vote.data, signer->sign_message(digest.get_view())};
      context_.outbox.send<ConsensusInput>(FromPeer<ConsensusPeerMessage>{validator, accomplice_vote});
    }
    return;
  }
  std::map<PeerIndex, Signature>& signatures = fork_->votes[digest];
  if (signatures.empty()) {
    signatures[context_.self] = context_.sign_vote(vote.data).signature;
    for (const auto& [validator, signer] : context_.options.accomplices) {
      if (signer == nullptr) continue;
      signatures[validator] = signer->sign_message(digest.get_view());
    }
  }
  signatures[peer] = vote.signature;
  if (signatures.size() != context_.chain.get_quorum_size()) return;
  QuorumCertificate certificate{vote.data};
  for (const auto& [signer, signature] : signatures) certificate.signatures.push_back({signer, signature});
  if (affects_next_leader(fork_->tip)) {
    hidden_hand_over_ = std::move(certificate);
    return;
  }
  context_.outbox.send<ConsensusInput>(FromPeer<ConsensusPeerMessage>{peer, Certificates{certificate}});
  extend_fork(std::move(certificate));
}

void ConsensusLiar::extend_fork(QuorumCertificate certificate) {
  const Fork fork = *std::exchange(fork_, std::nullopt);
  const Peers peers = context_.list_other_validators();
  BlockContent block = *fork.tip.block;
  block.height = block.height + 1;
  ++block.time_ms;
  block.batches.clear();
  send_falsified(peers, Certificates{certificate});
  if (context_.chain.get_term(block.height) != context_.chain.get_term(certificate.data.height)) return;
  Certificates certificates = fork.tip.certificates;
  if (!fork.is_parent_fixed) {
    block.parent_height = certificate.data.height;
    block.parent_id = certificate.data.block_id;
    certificates = {std::move(certificate)};
  }
  send_fork_tip(peers, context_.sign_proposal(std::move(block), std::move(certificates)), fork.is_parent_fixed);
}

void ConsensusLiar::send_falsified(const Peers& peers, Vote vote) {
  // A useless vote in place of each broadcast keeps this validator from counting as silent and losing its terms.
  const auto simulate_activity = [&] {
    if (peers.size() > 2) context_.outbox.send_to_peers(peers, context_.sign_vote({}));
  };
  if (!context_.is_accomplice(vote.data.proposer) && context_.should_lie(Behavior::selective_votes))
    return simulate_activity();
  const auto behavior =
      context_.choose_behavior({Behavior::withheld_votes, Behavior::equivocating_votes, Behavior::false_state_hashes});
  if (behavior == Behavior::withheld_votes) {
    if (context_.is_enabled(Behavior::stretched_terms)) simulate_activity();
    return;
  }
  if (behavior == Behavior::equivocating_votes) {
    VoteData data = vote.data;
    data.block_id.bytes[0] ^= 1U;
    context_.outbox.send_to_peers(peers, context_.sign_vote(std::move(data)));
  }
  if (behavior == Behavior::false_state_hashes && vote.data.committed_header) {
    vote.data.committed_header->state_hash.bytes[0] ^= 1U;
    vote = context_.sign_vote(vote.data);
  }
  context_.outbox.send_to_peers(peers, std::move(vote));
}

void ConsensusLiar::send_falsified(const Peers& peers, Timeout timeout) {
  if (context_.should_lie(Behavior::stale_certificates)) {
    timeout.certificates = {draw_stale_certificates().highest_qc, std::nullopt, timeout.certificates.highest_tc};
    context_.sign_timeout(timeout);
  }
  context_.outbox.send_to_peers(peers, std::move(timeout));
}

void ConsensusLiar::send_falsified(const Peers& peers, Certificates certificates) {
  Peers recipients = peers;
  if (context_.should_lie(Behavior::withheld_certificates)) context_.split_peers(recipients);
  context_.outbox.send_to_peers(recipients, std::move(certificates));
}

void ConsensusLiar::send_falsified(const Peers& peers, CertificateAnswer answer) {
  if (context_.should_lie(Behavior::false_timeouts)) answer = {answer.nonce, answer.certificates};
  if (context_.should_lie(Behavior::stale_certificates)) answer = {answer.nonce, draw_stale_certificates(), Term{}};
  context_.outbox.send_to_peers(peers, std::move(answer));
}

Certificates ConsensusLiar::draw_stale_certificates() { return {context_.random.draw_element(recent_certificates_)}; }

}  // namespace furrow::liar
