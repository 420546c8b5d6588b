#pragma once

#include <map>

#include "common/deadline.h"
#include "gateway/environment.h"

namespace furrow::gateway {

// Finds out whether this node's state includes the commits of which its peers know. For the I/O thread only.
//
// A poll asks every linked validator for its height. It succeeds once the state has reached the heights of f + 1 of
// them, or of all if fewer take part; a validator needs at least f. A peer that reports no height or loses its link
// first does not take part.
class HeightPoller {
 public:
  static constexpr Duration kMinPollInterval = std::chrono::milliseconds{100};
  static constexpr Duration kPollTimeout = std::chrono::seconds{3};

  struct PollResult {
    std::uint64_t poll_id = 0;
    bool is_state_current = false;
  };

  explicit HeightPoller(const Environment& environment) : environment_{environment} {}

  // Returns the id of a poll that a later advance() starts.
  [[nodiscard]] std::uint64_t request_poll();
  void handle_response(PeerIndex peer, const HeightResponse& response);
  void handle_link_change(LinkChanged change);
  // Returns the result of each poll once.
  [[nodiscard]] std::vector<PollResult> advance(NextDeadline& deadline);

 private:
  static constexpr Height kUnreportedHeight{UINT64_MAX};

  struct Poll {
    MonotonicTime end_time;
    std::map<PeerIndex, Height> peer_heights;
  };

  void start_poll(MonotonicTime now);
  static void record_height(Poll& poll, PeerIndex peer, std::optional<Height> height);
  [[nodiscard]] bool has_reached_heights(const Poll& poll) const;

  const Environment& environment_;
  std::map<std::uint64_t, Poll> polls_;  // At most kPollTimeout / kMinPollInterval + 1.
  std::uint64_t next_poll_id_ = 0;
  bool is_poll_requested_ = false;
  MonotonicTime next_poll_time_ = MonotonicTime::min();
};

}  // namespace furrow::gateway
