#include "liar/liar_context.h"

namespace furrow::liar {
namespace {

// Further delayed messages are dropped.
constexpr std::size_t kMaxDelayedMessageCount = 64;

}  // namespace

std::optional<Behavior> LiarContext::choose_behavior(std::initializer_list<Behavior> candidates) {
  std::vector<Behavior> enabled;
  std::ranges::copy_if(candidates, std::back_inserter(enabled),
                       [&](Behavior behavior) { return std::ranges::count(options.behaviors, behavior) > 0; });
  if (enabled.empty() || !random.draw_chance(options.lie_percent)) return std::nullopt;
  return random.draw_element(enabled);
}

Peers LiarContext::list_other_validators() const {
  Peers peers;
  for (PeerIndex peer = 0; chain.is_validator(peer); ++peer) {
    if (peer != self) peers.push_back(peer);
  }
  return peers;
}

Peers LiarContext::split_peers(Peers& peers) {
  random.shuffle_elements(peers);
  const std::size_t kept_count = random.draw_between(0, peers.size());
  Peers removed{peers.begin() + kept_count, peers.end()};
  peers.resize(kept_count);
  return removed;
}

void LiarContext::send_delayed(Peers peers, PeerMessage message, Duration max_delay) {
  if (delayed_messages_.size() >= kMaxDelayedMessageCount) return;
  delayed_messages_.emplace(options.read_clock() + random.draw_duration({}, max_delay),
                            std::pair{std::move(peers), std::move(message)});
}

void LiarContext::send_due_messages() {
  while (!delayed_messages_.empty() && delayed_messages_.begin()->first <= options.read_clock()) {
    auto [peers, message] = std::move(delayed_messages_.extract(delayed_messages_.begin()).mapped());
    outbox.send_to_peers(peers, std::move(message));
  }
}

void LiarContext::sign_message(PeerMessage& message) const {
  auto* body = std::get_if<ConsensusPeerMessage>(&message);
  if (auto* proposal = std::get_if<Proposal>(body)) proposal->signature = sign_proposal(*proposal->block, {}).signature;
  if (auto* vote = std::get_if<Vote>(body)) *vote = sign_vote(vote->data);
  if (auto* timeout = std::get_if<Timeout>(body)) sign_timeout(*timeout);
  if (auto* relayed = std::get_if<RelayedBatch>(std::get_if<MempoolPeerMessage>(&message))) {
    relayed->signature = signer.sign_message(hash_batch_relay(chain, relayed->batch.get_digest()).get_view());
  }
}

void LiarContext::sign_timeout(Timeout& timeout) const {
  const Hash digest = hash_timeout(chain, timeout.term, timeout.certificates.highest_qc.data.height);
  timeout.signature = signer.sign_message(digest.get_view());
}

Vote LiarContext::sign_vote(VoteData data) const {
  const Signature signature = signer.sign_message(hash_vote(chain, data).get_view());
  return {std::move(data), signature};
}

Proposal LiarContext::sign_proposal(BlockContent block, Certificates certificates) const {
  Proposal proposal{Block{std::move(block)}, std::move(certificates)};
  proposal.signature =
      signer.sign_message(hash_proposal(chain, proposal.block->height, proposal.block.get_digest()).get_view());
  return proposal;
}

}  // namespace furrow::liar
