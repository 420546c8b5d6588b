#pragma once

#include "liar/liar_context.h"

namespace furrow::liar {

// The steps that all strategies share. A strategy sees each message before the behaviors do.
class FixedStrategy {
 public:
  FixedStrategy(LiarContext& liar_context, const StrategyOptions& strategy_options)
      : context{liar_context}, options{strategy_options} {}
  virtual ~FixedStrategy() = default;

  // Both may change their arguments, and return false if they have forwarded or dropped the message.
  [[nodiscard]] bool intercept_envelope(Envelope& envelope);
  [[nodiscard]] bool intercept_peer_message(Peers& peers, PeerMessage& message);

 protected:
  virtual void observe_envelope(const Envelope& /*envelope*/) {}
  virtual void replace_payload(PayloadSelected& /*payload*/) {}
  // Returns false to drop the message.
  [[nodiscard]] virtual bool filter_message(Peers& /*peers*/, PeerMessage& /*message*/) { return true; }
  // Called once for each of this validator's proposals.
  virtual void send_proposal(const Proposal& proposal);

  // The honest selection stays, so that the block omits no overdue batch.
  void prepend_batches(PayloadSelected& payload, std::vector<Batch> batches);
  // The batches of the last prepend_batches() if `block` lists them, and otherwise none.
  [[nodiscard]] std::vector<Batch> list_invented_batches(const BlockContent& block) const;
  // Batches of exactly `batch_bytes`, with one malformed request each.
  [[nodiscard]] std::vector<Batch> make_malformed_batches(std::size_t total_bytes, std::size_t batch_bytes);
  // Sends the batches shortly after the proposal.
  void send_block(const Peers& peers, const Proposal& proposal, std::vector<Batch> batches);
  // Sends the proposal and its invented batches after Options::proposal_delay_ms, or `max_delay` if less.
  void send_late_block(const Peers& peers, const Proposal& proposal, Duration max_delay = Duration::max());
  // Broadcasts the certificates of `proposal` instead of it, and drops every later message.
  void end_with_certificates(const Proposal& proposal);

  [[nodiscard]] bool is_target(PeerIndex peer) const { return std::ranges::count(options.targets, peer) > 0; }
  [[nodiscard]] Peers remove_targets(Peers peers) const;
  [[nodiscard]] Peers list_non_targets() const { return remove_targets(context.list_other_validators()); }
  [[nodiscard]] std::uint64_t get_term_offset(Height height) const;
  [[nodiscard]] UnixTimeMs get_batch_expiry_ms() const;
  // Tests wait for the line "strategy: `step` at height `height`".
  static void log_step(std::string_view step, Height height);

  LiarContext& context;
  const StrategyOptions& options;

 private:
  std::vector<Batch> invented_batches_;
  Block proposed_block_;
  bool is_silent_ = false;
};

// Each returns null for a strategy of another group. The arguments outlive the result.
[[nodiscard]] std::unique_ptr<FixedStrategy> make_payload_strategy(LiarContext& context,
                                                                   const StrategyOptions& options);
[[nodiscard]] std::unique_ptr<FixedStrategy> make_sibling_strategy(LiarContext& context,
                                                                   const StrategyOptions& options);
[[nodiscard]] std::unique_ptr<FixedStrategy> make_peer_strategy(LiarContext& context, const StrategyOptions& options);

// Null without Options::strategy.
[[nodiscard]] std::unique_ptr<FixedStrategy> make_fixed_strategy(LiarContext& context);

}  // namespace furrow::liar
