#include "liar/timing_liar.h"

namespace furrow::liar {

const Certificates* find_certificates(const PeerMessage& message) {
  const auto* body = std::get_if<ConsensusPeerMessage>(&message);
  if (const auto* proposal = std::get_if<Proposal>(body)) return &proposal->certificates;
  if (const auto* timeout = std::get_if<Timeout>(body)) return &timeout->certificates;
  return std::get_if<Certificates>(body);
}

void TimingLiar::observe_envelope(const Envelope& envelope) {
  if (const auto* status = std::get_if<ConsensusStatus>(std::get_if<GatewayInput>(&envelope))) leader_ = status->leader;
  const auto* proposed = std::get_if<BlockProposed>(std::get_if<GatewayInput>(&envelope));
  if (proposed != nullptr && late_certificate_ && proposed->block->proposer != context_.self &&
      proposed->block->height > late_certificate_->height)
    reveal_certificate();
  if (const auto* persist = std::get_if<PersistSafety>(std::get_if<StorageInput>(&envelope));
      persist != nullptr && persist->record.statement) {
    if (const auto* vote = std::get_if<Vote>(&*persist->record.statement))
      observe_own_vote(vote->data, persist->record.certificates);
  }
  const auto* received = std::get_if<FromPeer<ConsensusPeerMessage>>(std::get_if<ConsensusInput>(&envelope));
  if (received == nullptr) return;
  if (const auto* timeout = std::get_if<Timeout>(&received->message)) observe_timeout(received->peer, *timeout);
  const auto* suspicion = std::get_if<Suspicion>(&received->message);
  if (suspicion != nullptr && suspicion->height == held_height_ && !context_.is_accomplice(received->peer))
    release_proposal();
}

void TimingLiar::send_message(Peers peers, PeerMessage message) {
  const auto* proposal = std::get_if<Proposal>(std::get_if<ConsensusPeerMessage>(&message));
  const bool is_own_proposal = proposal != nullptr && proposal->block->proposer == context_.self;
  if (is_own_proposal && own_term_ != context_.chain.get_term(proposal->block->height)) {
    start_own_term(proposal->block->height);
  }
  const Certificates* certificates = find_certificates(message);
  if (certificates != nullptr && late_certificate_ &&
      certificates->highest_qc.data.height == late_certificate_->height) {
    late_certificate_->certificate = certificates->highest_qc;
    return;
  }
  if (proposal != nullptr && context_.should_lie(Behavior::withheld_proposals)) return;
  if (!is_own_proposal || !context_.should_lie(Behavior::stretched_terms)) {
    return send_message_(std::move(peers), std::move(message));
  }
  held_height_ = proposal->block->height;
  held_proposals_.emplace_back(std::move(peers), std::move(message));
  context_.schedule_task(std::chrono::milliseconds{context_.options.proposal_delay_ms}, [this, height = held_height_] {
    if (height == held_height_) release_proposal();
  });
}

void TimingLiar::start_own_term(Height first_height) {
  own_term_ = context_.chain.get_term(first_height);
  if (!context_.should_lie(Behavior::late_certificates)) return;
  const Height last_height = context_.chain.get_first_height(*own_term_ + 1) - 1;
  late_certificate_ = {.height = {context_.random.draw_between(first_height.value, last_height.value)},
                       .is_revealed_after_proposal = context_.random.draw_chance(25)};
}

void TimingLiar::observe_own_vote(const VoteData& data, const Certificates& certificates) {
  if (context_.is_accomplice(data.proposer) || !context_.should_lie(Behavior::false_timeouts)) return;
  // Accomplices are left out, because their honest consensus components would count these messages.
  Peers peers = context_.list_other_validators();
  std::erase_if(peers, [&](PeerIndex peer) { return context_.is_accomplice(peer); });
  const Height next_height = data.height + 1;
  const Term term = context_.chain.get_term(data.height);
  if (context_.chain.get_term(next_height) > term) context_.outbox.send_to_peers(peers, Suspicion{next_height});
  if (false_timeout_term_ >= term) return;
  false_timeout_term_ = term;
  Timeout timeout{term, certificates};
  context_.sign_timeout(timeout);
  context_.outbox.send_to_peers(peers, std::move(timeout));
}

void TimingLiar::observe_timeout(PeerIndex signer, const Timeout& timeout) {
  if (!context_.is_accomplice(signer) && timeout.term == context_.chain.get_term(held_height_)) release_proposal();
  if (!late_certificate_ || late_certificate_->is_revealed_after_proposal ||
      timeout.term != context_.chain.get_term(late_certificate_->height)) {
    return;
  }
  late_certificate_->timeout_signers.insert(signer);
  if (late_certificate_->timeout_signers.size() >= context_.chain.get_quorum_size()) reveal_certificate();
}

void TimingLiar::reveal_certificate() {
  if (late_certificate_->certificate) {
    Peers peers = context_.list_other_validators();
    if (!late_certificate_->is_revealed_after_proposal) std::erase(peers, leader_);
    context_.outbox.send_to_peers(peers, Certificates{*late_certificate_->certificate});
  }
  late_certificate_.reset();
}

void TimingLiar::release_proposal() {
  for (auto& [peers, message] : std::exchange(held_proposals_, {})) send_message_(std::move(peers), std::move(message));
}

}  // namespace furrow::liar
