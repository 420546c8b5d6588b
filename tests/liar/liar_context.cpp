#include "liar/liar_context.h"

namespace furrow::liar {
namespace {

// Further tasks are dropped.
constexpr std::size_t kMaxTaskCount = 256;

}  // namespace

bool LiarContext::is_enabled(Behavior behavior) const {
  return options.is_enabled ? options.is_enabled(behavior) : std::ranges::count(options.behaviors, behavior) > 0;
}

bool LiarContext::is_accomplice(PeerIndex validator) const {
  return validator == self || std::ranges::count(options.accomplices, validator, &Accomplice::validator) > 0;
}

std::optional<Behavior> LiarContext::choose_behavior(std::initializer_list<Behavior> candidates) {
  std::vector<Behavior> enabled;
  std::ranges::copy_if(candidates, std::back_inserter(enabled),
                       [&](Behavior behavior) { return is_enabled(behavior); });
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
  schedule_task(random.draw_duration({}, max_delay), [this, peers = std::move(peers), message = std::move(message)] {
    outbox.send_to_peers(peers, message);
  });
}

void LiarContext::schedule_task(Duration delay, std::function<void()> task) {
  if (tasks_.size() >= kMaxTaskCount) return;
  tasks_.emplace(options.read_clock() + delay, std::move(task));
  if (options.start_timer) options.start_timer(delay, [this] { run_due_tasks(); });
}

void LiarContext::run_due_tasks() {
  while (!tasks_.empty() && tasks_.begin()->first <= options.read_clock()) tasks_.extract(tasks_.begin()).mapped()();
}

Batch LiarContext::make_junk_batch(PeerIndex author, std::size_t request_bytes, UnixTimeMs expiry_ms) {
  Bytes request = encode(random.draw_bits());
  request.resize(request_bytes);
  return Batch{BatchContent{author, Hash{}, expiry_ms, encode(request)}};
}

void LiarContext::supply_batch(const Batch& batch) const {
  const PeerIndex sender = self == 0 ? 1 : 0;
  outbox.send<MempoolInput>(FromPeer<MempoolPeerMessage>{sender, BatchMessage{batch}});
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

Proposal LiarContext::sign_sibling(BlockContent block, const Proposal& proposal) const {
  Proposal sibling = sign_proposal(std::move(block), proposal.certificates);
  sibling.inline_batches = proposal.inline_batches;
  sibling.hand_over_signatures = proposal.hand_over_signatures;
  return sibling;
}

}  // namespace furrow::liar
