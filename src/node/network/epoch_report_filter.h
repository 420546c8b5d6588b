#pragma once

#include "network/network.h"

namespace furrow::network {

// The listener of a provisional link, whose peer has an unknown key. Only epoch proofs pass, which need no trust in
// their sender. The components never see such a link as up.
class EpochReportFilter final : public Listener {
 public:
  explicit EpochReportFilter(Listener& listener) : listener_{listener} {}

  void handle_peer_message(PeerIndex peer, PeerMessage message, ReceiveLease lease) override {
    if (std::get_if<EpochReport>(std::get_if<SyncPeerMessage>(&message)) != nullptr)
      listener_.handle_peer_message(peer, std::move(message), std::move(lease));
  }
  void handle_link_change(LinkChanged /*change*/) override {}
  void handle_round_trips(const RoundTripsMeasured& /*measurement*/) override {}

 private:
  Listener& listener_;
};

}  // namespace furrow::network
