#pragma once

#include "messages/component.h"

namespace furrow::execution {

// Hands views of the committed state to its readers outside the executor's thread: the gateway and the snapshot reader.
class StatePublisher {
 public:
  explicit StatePublisher(Outbox& outbox) : outbox_{outbox} {}

  // `certificate` commits `state`. It is null at height 0, which has no snapshot.
  void publish_state(SharedState state, std::shared_ptr<const QuorumCertificate> certificate) {
    state_ = std::move(state);
    certificate_ = std::move(certificate);
    outbox_.send<GatewayInput>(StateCommitted{state_});
    answer_requests();
  }

  void release_state() {
    state_.reset();
    certificate_.reset();
  }

  void pin_snapshot(PinSnapshot request) {
    std::erase_if(requests_, [&](const PinSnapshot& waiting) { return waiting.owner == request.owner; });
    requests_.push_back(request);
    answer_requests();
  }

 private:
  void answer_requests() {
    std::erase_if(requests_, [this](const PinSnapshot& request) {
      if (!certificate_ || state_->get_header().time_ms < request.min_time_ms) return false;
      outbox_.send<SnapshotReaderInput>(HoldSnapshot{request.owner, certificate_, state_->create_snapshot()});
      return true;
    });
  }

  Outbox& outbox_;
  SharedState state_;
  std::shared_ptr<const QuorumCertificate> certificate_;
  std::vector<PinSnapshot> requests_;
};

}  // namespace furrow::execution
