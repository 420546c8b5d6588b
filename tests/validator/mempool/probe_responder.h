#pragma once

#include "mempool/mempool.h"

namespace furrow::mempool {

// A mempool whose peers answer each UplinkProbe at once, unless `drops_probes` is set.
class ProbeResponder final : public Component<MempoolInput>, Outbox {
 public:
  ProbeResponder(const ComponentContext& context, const Options& options, const bool& drops_probes)
      : outbox_{context.outbox},
        drops_probes_{drops_probes},
        mempool_{make_mempool({context.chain, context.self, context.signer, context.verifier, *this, context.metrics,
                               context.random_seed},
                              options)} {}

  void start(Instant now) override { mempool_->start(now); }
  void handle_message(MempoolInput message, Instant now) override { mempool_->handle_message(std::move(message), now); }
  std::optional<MonotonicTime> advance(Instant now) override {
    const std::optional<MonotonicTime> deadline = mempool_->advance(now);
    for (auto& reply : std::exchange(replies_, {})) handle_message(std::move(reply), now);
    return deadline;
  }

 private:
  void send_envelope(Envelope envelope) override { outbox_.send_envelope(std::move(envelope)); }
  void send_to_peers(std::span<const PeerIndex> peers, PeerMessage message) override {
    const auto* const probe = std::get_if<UplinkProbe>(std::get_if<MempoolPeerMessage>(&message));
    if (probe == nullptr) return outbox_.send_to_peers(peers, std::move(message));
    if (drops_probes_) return;
    for (const PeerIndex peer : peers) replies_.push_back({peer, UplinkProbeReply{probe->probe_number}});
  }
  void stop_validator(StopReason reason, Error error) override { outbox_.stop_validator(reason, std::move(error)); }

  Outbox& outbox_;
  const bool& drops_probes_;
  std::unique_ptr<Component<MempoolInput>> mempool_;
  std::vector<FromPeer<MempoolPeerMessage>> replies_;
};

}  // namespace furrow::mempool
