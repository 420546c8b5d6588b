#pragma once

#include <map>

#include "liar/lying_outbox.h"
#include "simulated_disk/random.h"

namespace furrow::liar {

using Peers = std::vector<PeerIndex>;

// A base class of LiarContext, so that it is constructed before the reference to it.
struct EpochChain {
  Chain epoch_chain;
};

// What all behaviors share: the undecorated outbox, the generator and the delayed tasks.
class LiarContext : public EpochChain, public ComponentContext {
 public:
  LiarContext(const ComponentContext& context, Options liar_options)
      : EpochChain{context.chain},
        ComponentContext{epoch_chain,    context.self,    context.signer,      context.verifier,
                         context.outbox, context.metrics, context.random_seed, context.uplink_bytes_per_s},
        options{std::move(liar_options)},
        random{options.seed} {}

  [[nodiscard]] bool is_enabled(Behavior behavior) const;
  // Returns one of the enabled `candidates`, or nothing if this message is to be honest.
  [[nodiscard]] std::optional<Behavior> choose_behavior(std::initializer_list<Behavior> candidates);
  [[nodiscard]] bool should_lie(Behavior behavior) { return choose_behavior({behavior}).has_value(); }
  // True for this validator too.
  [[nodiscard]] bool is_accomplice(PeerIndex validator) const;
  [[nodiscard]] Peers list_other_validators() const;
  // Removes a random number of random peers from `peers` and returns them.
  Peers split_peers(Peers& peers);

  void send_delayed(Peers peers, PeerMessage message, Duration max_delay);
  void schedule_task(Duration delay, std::function<void()> task);
  void run_due_tasks();

  // A batch of one malformed request of `request_bytes` bytes, at least 8.
  [[nodiscard]] Batch make_junk_batch(PeerIndex author, std::size_t request_bytes, UnixTimeMs expiry_ms = 0);
  // The honest mempool gets an invented batch as if by a fetch, and then serves it.
  void supply_batch(const Batch& batch) const;

  // Replaces the sender's signature, if the message has one.
  void sign_message(PeerMessage& message) const;
  void sign_timeout(Timeout& timeout) const;
  [[nodiscard]] Vote sign_vote(VoteData data) const;
  [[nodiscard]] Proposal sign_proposal(BlockContent block, Certificates certificates) const;
  // A proposal of `block` with the certificates, inline batches and hand-over of `proposal`.
  [[nodiscard]] Proposal sign_sibling(BlockContent block, const Proposal& proposal) const;

  const Options options;
  sim::Random random;
  UnixTimeMs committed_time_ms = 0;

 private:
  std::multimap<MonotonicTime, std::function<void()>> tasks_;
};

}  // namespace furrow::liar
