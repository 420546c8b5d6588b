#pragma once

#include <boost/mp11/algorithm.hpp>

#include "follower/follower.h"
#include "network/network.h"
#include "node/component_runner.h"
#include "node/tracer.h"
#include "validator/components.h"

namespace furrow::node {

// Carries messages between the components' threads and the network. Thread-safe once started.
class Dispatcher final : public Outbox, public network::Listener {
 public:
  // `on_failure` runs once, on the thread of the first component that calls stop_validator. `tracer` may be null.
  Dispatcher(MetricRegistry& metrics, Tracer* tracer, std::function<void(StopReason, const Error&)> on_failure);

  // Adds another thread to the batch checker pool. Called before start().
  void add_batch_checker(validator::ComponentPointer<BatchCheckerInput> checker);
  // Starts the components, then the network. With `shares_network_thread`, the control lane's thread also runs the
  // authenticator and consensus.
  void start(validator::Components components, validator::ComponentPointer<follower::IngressInput> ingress,
             std::unique_ptr<network::Network> network, bool shares_network_thread);
  // Ends all delivery and joins every thread. The network must be able to call this object until then.
  void stop();
  [[nodiscard]] network::Network& get_network() { return *network_; }

  void send_envelope(Envelope envelope) override;
  void send_to_peers(std::span<const PeerIndex> peers, PeerMessage message) override;
  void stop_validator(StopReason reason, Error error) override;

  void handle_peer_message(PeerIndex peer, PeerMessage message, network::ReceiveLease lease) override;
  void handle_link_change(LinkChanged change) override { route_link_change(*this, change); }
  void handle_round_trips(const RoundTripsMeasured& measurement) override { route_round_trips(*this, measurement); }

 private:
  template <typename Input>
  using RunnerPointer = std::unique_ptr<ComponentRunner<Input>>;
  // The gateway has its own queue and threads. The ingress receives only from the network, so no Envelope names it.
  using ThreadedInputs =
      boost::mp11::mp_replace<boost::mp11::mp_rename<Envelope, std::tuple>, GatewayInput, follower::IngressInput>;

  template <typename Input>
  ComponentRunner<Input>& get_runner() {
    return *std::get<RunnerPointer<Input>>(runners_);
  }
  template <typename Input>
  void create_runner(std::string name, ThreadPriority priority, MetricRegistry& metrics);

  Tracer* const tracer_;
  std::function<void(StopReason, const Error&)> on_failure_;
  std::atomic<bool> is_stopped_{false};
  // Declared before the runners, whose inboxes hold its leases.
  std::unique_ptr<network::Network> network_;
  boost::mp11::mp_transform<RunnerPointer, ThreadedInputs> runners_;
  validator::ComponentPointer<GatewayInput> gateway_;
};

}  // namespace furrow::node
