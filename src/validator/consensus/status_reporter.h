#pragma once

#include "consensus/health_monitor.h"

namespace furrow::consensus {

// Tells the mempool and the gateway what has changed in consensus.
class StatusReporter {
 public:
  explicit StatusReporter(const Replica& replica);

  // `branch` is the one that is being followed.
  void report_schedule(const BlockTree::Branch& branch);
  void report_status(NextDeadline& deadline);

 private:
  // What a ProposalScheduled is built from.
  struct ScheduleKey {
    PeerIndex leader = 0;
    MonotonicTime time;
    Height height;
    Height committed_height;
    Hash tip_id;
    std::optional<BlockTree::BlockKey> missing_block;
    bool operator==(const ScheduleKey&) const = default;
  };

  [[nodiscard]] std::vector<Block> list_known_blocks(const BlockTree::Branch& branch) const;

  const Replica& replica_;
  HealthMonitor health_monitor_{replica_};
  Metric& current_height_gauge_;
  Metric& certified_height_gauge_;
  std::optional<ScheduleKey> reported_schedule_;
  std::optional<ConsensusStatus> reported_status_;
};

}  // namespace furrow::consensus
