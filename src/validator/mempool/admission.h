#pragma once

#include "mempool/batch_pool.h"
#include "mempool/capacity_estimator.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// Decides whether this validator accepts a client's request, from its health and its load.
//
// Every validator receives every batch, so all see the network's uncommitted work almost at once. They admit requests
// while that work fits a window: what a quorum can process in a little more than the normal commit latency.
class Admission {
 public:
  Admission(const ComponentContext& context, const Options& options, const LinkTable& links, const BatchPool& pool,
            const CapacityEstimator& capacity);

  void update_status(const ConsensusStatus& status) { consensus_ = status; }
  void update_status(const SyncStatus& status) { is_syncing_ = status.is_syncing; }
  void update_status(DiskStatus status) { is_disk_nearly_full_ = status.is_nearly_full; }
  void update_follower_link(LinkChanged change);
  [[nodiscard]] bool is_syncing() const { return is_syncing_; }
  void observe_block(const BlockProcessed& processed);

  // The most that this validator puts in a block as leader. It binds only if authors ignore the window.
  [[nodiscard]] std::size_t get_block_budget_bytes() const;
  // Whether answers wait for the next status, which shows either a certificate or a reason to refuse.
  [[nodiscard]] bool is_quorum_uncertain() const {
    return consensus_.is_certificate_overdue && consensus_.has_quorum_links && !consensus_.is_recovering &&
           !consensus_.is_stalled;
  }
  // `open_bytes` are the accepted requests that are in no batch yet.
  [[nodiscard]] std::optional<ErrorCode> find_refusal(std::size_t open_bytes, bool is_cancel_only) const;
  // Tells the gateway and the followers if the answer for a new order has changed.
  void report_change(std::size_t open_bytes);

 private:
  [[nodiscard]] bool was_executed_behind_quorum(const BlockProcessed& processed) const;
  [[nodiscard]] Duration get_window_duration() const;
  [[nodiscard]] std::size_t get_window_bytes() const;
  [[nodiscard]] bool has_room(std::size_t open_bytes, bool is_cancel_only) const;

  const ComponentContext& context_;
  Options options_;
  const LinkTable& links_;
  const BatchPool& pool_;
  const CapacityEstimator& capacity_;
  ConsensusStatus consensus_;
  bool is_syncing_ = true;
  bool is_behind_quorum_ = false;
  bool is_disk_nearly_full_ = false;
  // Blocks in a row that executed too late for their results to be timely.
  std::size_t late_block_count_ = 0;
  std::optional<ErrorCode> reported_refusal_ = ErrorCode::recovering;
  std::vector<PeerIndex> followers_;  // Those with a live link.
  Metric& window_gauge_;
};

}  // namespace furrow::mempool
