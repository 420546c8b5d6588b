#pragma once

#include "component_support/test_network.h"
#include "messages/component.h"

namespace furrow {

// Runs one component on a fake clock and records what it sends.
template <typename Input>
class ComponentDriver final : public Outbox {
 public:
  template <typename Factory>
  ComponentDriver(const TestNetwork& network, PeerIndex self, Factory make_component)
      : component_{make_component(
            ComponentContext{network.chain, self, network.signers[self], *network.verifier, *this, metrics, 1})} {
    component_->start(now);
  }

  void deliver_message(Input message) {
    component_->handle_message(std::move(message), now);
    deadline_ = component_->advance(now);
  }

  // Calls the component only at the deadlines that it asked for.
  void advance_time(Duration duration) {
    const MonotonicTime end_time = now.monotonic + duration;
    while (deadline_ && *deadline_ <= end_time) {
      set_time(*deadline_);
      deadline_ = component_->advance(now);
    }
    set_time(end_time);
  }

  // Calls the component only after `duration`, as if its process had been paused.
  void pause_component(Duration duration) {
    set_time(now.monotonic + duration);
    deadline_ = component_->advance(now);
  }

  // Removes and returns the messages of one type that were sent to the component with input `Receiver`.
  template <typename Receiver, typename Message>
  std::vector<Message> take_messages() {
    std::vector<Message> messages;
    std::erase_if(envelopes_, [&](const Envelope& envelope) {
      const auto* message = std::get_if<Message>(std::get_if<Receiver>(&envelope));
      if (message != nullptr) messages.push_back(*message);
      return message != nullptr;
    });
    return messages;
  }

  template <typename Message>
  struct Sent {
    std::vector<PeerIndex> peers;
    Message message;
  };

  // Removes and returns the messages of one type that were sent to peers. `Family` is an alternative of PeerMessage.
  template <typename Family, typename Message>
  std::vector<Sent<Message>> take_peer_messages() {
    std::vector<Sent<Message>> messages;
    std::erase_if(peer_messages_, [&](const Sent<PeerMessage>& sent) {
      const auto* message = std::get_if<Message>(std::get_if<Family>(&sent.message));
      if (message != nullptr) messages.push_back({sent.peers, *message});
      return message != nullptr;
    });
    return messages;
  }

  MetricRegistry metrics;
  Instant now{MonotonicTime{std::chrono::hours{1}}, kEpochOffsetMs + 3'600'000};

 private:
  static constexpr UnixTimeMs kEpochOffsetMs = 1'800'000'000'000;

  void set_time(MonotonicTime time) {
    now = {time,
           kEpochOffsetMs + std::chrono::duration_cast<std::chrono::milliseconds>(time.time_since_epoch()).count()};
  }
  void send_envelope(Envelope envelope) override { envelopes_.push_back(std::move(envelope)); }
  void send_to_peers(std::span<const PeerIndex> peers, PeerMessage message) override {
    if (!peers.empty()) peer_messages_.push_back({{peers.begin(), peers.end()}, std::move(message)});
  }
  void stop_validator(StopReason /*reason*/, Error error) override { throw std::runtime_error{error.message}; }

  std::vector<Envelope> envelopes_;
  std::vector<Sent<PeerMessage>> peer_messages_;
  std::optional<MonotonicTime> deadline_;
  std::unique_ptr<Component<Input>> component_;
};

}  // namespace furrow
