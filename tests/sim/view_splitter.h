#pragma once

#include <set>

#include "consensus/leader_schedule.h"
#include "sim/cluster.h"

namespace furrow::sim {

// The adversary's control of an asynchronous network, for its lifetime. It drops the proposals of some terms, so that
// their leaders are demoted. It then hides any QC whose demotions give the next term another leader, and reveals it
// once that term's first block has votes.
class ViewSplitter {
 public:
  explicit ViewSplitter(Cluster& cluster);
  ViewSplitter(const ViewSplitter&) = delete;
  ViewSplitter& operator=(const ViewSplitter&) = delete;
  ~ViewSplitter() { cluster_.get_network().set_filter(nullptr); }

 private:
  [[nodiscard]] bool should_deliver(HostIndex sender, const PeerMessage& message);
  void observe_certificate(const QuorumCertificate& certificate);

  Cluster& cluster_;
  const Chain& chain_ = cluster_.get_chain();
  consensus::LeaderSchedule schedule_{chain_};
  std::map<Term, bool> is_term_dropped_;
  std::optional<VoteData> highest_known_;
  std::optional<QuorumCertificate> hidden_certificate_;
  MonotonicTime reveal_time_;
  std::set<HostIndex> informed_hosts_;
};

}  // namespace furrow::sim
