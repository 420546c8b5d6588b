#include "messages/component.h"

namespace furrow {
namespace {

template <typename Input, typename Message>
void send_from_peer(Outbox& outbox, PeerIndex peer, Message& message) {
  outbox.send<Input>(FromPeer<Message>{peer, std::move(message)});
}

}  // namespace

// Consensus verifies a proposal itself, so it skips the authenticator's thread.
void route_peer_message(Outbox& outbox, PeerIndex peer, PeerMessage message) {
  std::visit(
      Overloaded{[&](ConsensusPeerMessage& body) {
                   if (std::holds_alternative<Proposal>(body))
                     return send_from_peer<ConsensusInput>(outbox, peer, body);
                   send_from_peer<AuthenticatorInput>(outbox, peer, body);
                 },
                 [&](MempoolPeerMessage& body) { send_from_peer<MempoolInput>(outbox, peer, body); },
                 [&](SyncPeerMessage& body) { send_from_peer<SyncInput>(outbox, peer, body); },
                 [&](GatewayPeerMessage& body) { outbox.send<GatewayInput>(FromGatewayPeer{peer, std::move(body)}); }},
      message);
}

void route_link_change(Outbox& outbox, LinkChanged change) {
  outbox.send<AuthenticatorInput>(change);
  outbox.send<MempoolInput>(change);
  outbox.send<SyncInput>(change);
  outbox.send<GatewayInput>(change);
}

void route_round_trips(Outbox& outbox, const RoundTripsMeasured& measurement) {
  outbox.send<ConsensusInput>(measurement);
  outbox.send<MempoolInput>(measurement);
  outbox.send<GatewayInput>(measurement);
}

}  // namespace furrow
