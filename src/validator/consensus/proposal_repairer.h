#pragma once

#include "consensus/replica.h"

namespace furrow::consensus {

// On a wide-area network, finds the nearby peers whose votes are missing. They may lack the proposal or its parent's
// QC, and a copy from this validator arrives sooner than a retransmission over a long path.
class ProposalRepairer {
 public:
  explicit ProposalRepairer(const Replica& replica);

  // This validator has sent its vote for `block`.
  void schedule_repairs(const BlockContent& block, MonotonicTime now);
  // The peers that should get the current proposal now.
  [[nodiscard]] std::vector<PeerIndex> take_due_peers(NextDeadline& deadline);

 private:
  const Replica& replica_;
  std::mt19937_64 generator_;
  Height height_;
  std::multimap<MonotonicTime, PeerIndex> repairs_;
};

}  // namespace furrow::consensus
