#pragma once

#include <map>

#include "liar/lying_outbox.h"
#include "simulated_disk/random.h"

namespace furrow::liar {

using Peers = std::vector<PeerIndex>;

// What all behaviors share: the undecorated outbox, the generator and the delayed messages.
class LiarContext : public ComponentContext {
 public:
  LiarContext(const ComponentContext& context, Options liar_options)
      : ComponentContext{context}, options{std::move(liar_options)}, random{options.seed} {}

  // Returns one of the enabled `candidates`, or nothing if this message is to be honest.
  [[nodiscard]] std::optional<Behavior> choose_behavior(std::initializer_list<Behavior> candidates);
  [[nodiscard]] bool should_lie(Behavior behavior) { return choose_behavior({behavior}).has_value(); }
  [[nodiscard]] Peers list_other_validators() const;
  // Removes a random number of random peers from `peers` and returns them.
  Peers split_peers(Peers& peers);

  void send_delayed(Peers peers, PeerMessage message, Duration max_delay);
  void send_due_messages();

  // Replaces the sender's signature, if the message has one.
  void sign_message(PeerMessage& message) const;
  void sign_timeout(Timeout& timeout) const;
  [[nodiscard]] Vote sign_vote(VoteData data) const;
  [[nodiscard]] Proposal sign_proposal(BlockContent block, Certificates certificates) const;

  const Options options;
  sim::Random random;

 private:
  std::multimap<MonotonicTime, std::pair<Peers, PeerMessage>> delayed_messages_;
};

}  // namespace furrow::liar
