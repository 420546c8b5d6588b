#pragma once

#include "gateway/environment.h"

namespace furrow::gateway {

// Answers the polls of other nodes' HeightPoller. For the I/O thread only.
class HeightServer {
 public:
  // Further polls of a follower get no answer. An honest follower's oldest one has timed out by then.
  static constexpr std::size_t kMaxWaitingPollsPerFollower = 64;

  explicit HeightServer(Environment& environment) : environment_{environment} {}

  // Execution announces a block before consensus can vote to commit it.
  void record_executed_height(Height height) { executed_height_ = std::max(executed_height_, height); }
  // Call it before Environment::consensus becomes `status`.
  void handle_consensus_status(const ConsensusStatus& status);

  [[nodiscard]] HeightResponse get_own_heights(std::uint64_t poll_id = 0) const;
  void handle_request(PeerIndex peer, HeightRequest request);

 private:
  void answer_follower(PeerIndex follower, HeightRequest request);

  Environment& environment_;
  Height executed_height_;
  std::map<PeerIndex, std::size_t> waiting_poll_counts_;
};

}  // namespace furrow::gateway
