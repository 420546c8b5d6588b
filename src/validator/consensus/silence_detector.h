#pragma once

#include "protocol/consensus_records.h"

namespace furrow::consensus {

// Finds the validators that are connected but send no votes. A slow or distant one signs no QC either, so
// every validator periodically sends its latest vote to all peers.
class SilenceDetector {
 public:
  static constexpr Duration kBroadcastPeriod = std::chrono::seconds{1};
  // Beyond a round trip, for a retransmission or a preempted process.
  static constexpr Duration kMaxBroadcastDelay = std::chrono::milliseconds{500};

  SilenceDetector(const Chain& chain, PeerIndex self)
      : chain_{chain}, self_{self}, activity_times_(chain.get_validator_count()) {}

  void record_certificate(const QuorumCertificate& certificate, MonotonicTime now);
  // For a vote, a new link, the announcement of an abstention, or the RulesSignal that stands in for a vote.
  void record_activity(PeerIndex validator, MonotonicTime now) { activity_times_[validator] = now; }

  // When the validator's next broadcast was due, if the votes of a quorum have arrived since. At most f have such a
  // time.
  [[nodiscard]] std::optional<MonotonicTime> find_missed_broadcast_time(PeerIndex validator) const;

 private:
  const Chain& chain_;
  PeerIndex self_;
  std::vector<MonotonicTime> activity_times_;
};

}  // namespace furrow::consensus
