#pragma once

#include <set>

#include "liar/liar_context.h"

namespace furrow::liar {

// The certificates that a proposal, a timeout or a Certificates message carries.
[[nodiscard]] const Certificates* find_certificates(const PeerMessage& message);

// The behaviors that send valid messages at the most harmful time: around a view change, or just before one.
class TimingLiar {
 public:
  // `send_message` passes a message that was held on to the other behaviors.
  using Sender = std::function<void(Peers peers, PeerMessage message)>;

  TimingLiar(LiarContext& context, Sender send_message) : context_{context}, send_message_{std::move(send_message)} {}

  void observe_envelope(const Envelope& envelope);
  void send_message(Peers peers, PeerMessage message);

 private:
  struct LateCertificate {
    Height height;
    // Otherwise the certificate is revealed once a quorum has timed out.
    bool is_revealed_after_proposal = false;
    std::optional<QuorumCertificate> certificate;
    std::set<PeerIndex> timeout_signers;
  };

  void start_own_term(Height first_height);
  void observe_own_vote(const VoteData& data, const Certificates& certificates);
  void observe_timeout(PeerIndex signer, const Timeout& timeout);
  void reveal_certificate();
  void release_proposal();

  LiarContext& context_;
  Sender send_message_;
  PeerIndex leader_ = 0;
  std::optional<Term> own_term_;
  std::optional<Term> false_timeout_term_;
  std::optional<LateCertificate> late_certificate_;
  std::vector<std::pair<Peers, PeerMessage>> held_proposals_;  // All of held_height_.
  Height held_height_;
};

}  // namespace furrow::liar
