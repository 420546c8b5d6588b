#pragma once

#include "consensus/replica.h"

namespace furrow::consensus {

// Sends the certificates that opened the current height, unless its proposal carries them to everyone first.
class CertificateBroadcaster {
 public:
  explicit CertificateBroadcaster(const Replica& replica) : replica_{replica} {}

  // Peers may lack the QC that opened the current height. Only the first call at each height counts.
  void schedule_broadcast(bool is_proposal_imminent, MonotonicTime now);
  void advance(NextDeadline& deadline);

 private:
  struct Broadcast {
    Height height;
    MonotonicTime time;
  };

  const Replica& replica_;
  std::optional<Broadcast> broadcast_;
  Height scheduled_height_;
  Height broadcast_qc_height_;
  Height forwarded_height_;
};

}  // namespace furrow::consensus
