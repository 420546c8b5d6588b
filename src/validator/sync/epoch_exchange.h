#pragma once

#include <map>

#include "common/deadline.h"
#include "messages/component.h"
#include "protocol/epoch_history.h"

namespace furrow::sync {

// Keeps this node's epoch proofs level with its peers'. It sends nothing while all are in epoch 0.
class EpochExchange {
 public:
  // The least time between two answers to one peer's EpochQuery.
  static constexpr Duration kAnswerInterval = std::chrono::milliseconds{100};
  // A peer's reports are ignored for this long after an invalid proof.
  static constexpr Duration kInvalidProofPenalty = std::chrono::seconds{10};

  explicit EpochExchange(const ComponentContext& context)
      : context_{context}, epochs_{std::make_shared<const EpochHistory>(context.chain)} {}

  // Verified, but possibly not durable yet.
  [[nodiscard]] const SharedEpochs& get_epochs() const { return epochs_; }
  // Whether `peer` claims an unknown epoch, so that its valid certificates may fail verification.
  [[nodiscard]] bool is_peer_ahead(PeerIndex peer) const;

  // Has no effect unless `epochs` has a new one.
  void adopt_epochs(SharedEpochs epochs);
  void handle_link_change(LinkChanged change);
  void handle_message(PeerIndex peer, EpochQuery query, MonotonicTime now);
  void handle_message(PeerIndex peer, EpochReport report, MonotonicTime now);
  void advance(NextDeadline& deadline);

 private:
  struct Peer {
    bool is_up = false;
    EpochNumber latest_epoch = 0;
    std::optional<EpochQuery> unanswered_query;
    MonotonicTime next_answer_time = MonotonicTime::min();
    MonotonicTime penalty_end_time = MonotonicTime::min();
  };

  void send_report(std::span<const PeerIndex> peers, EpochNumber first_epoch) const;

  const ComponentContext& context_;
  SharedEpochs epochs_;
  std::map<PeerIndex, Peer> peers_;
  bool has_unanswered_query_ = false;
};

}  // namespace furrow::sync
