#pragma once

#include "common/deadline.h"
#include "common/token_bucket.h"
#include "mempool/author_budgets.h"
#include "mempool/batch_pool.h"
#include "mempool/capacity_estimator.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// Decides whether this validator accepts a client's request, from its health and its load.
//
// Every validator receives every batch, so all see the network's uncommitted work almost at once. They admit requests
// while that work fits a window: what a quorum can process in about a second.
class Admission {
 public:
  // What cancels and oracle prices may add to a full window, per second and in one burst.
  static constexpr std::size_t kCancelReserveBytes = 64 * kKibibyte;
  static constexpr std::size_t kOracleReserveBytes = 128 * kKibibyte;
  // Requests are refused once nothing has committed for this long beyond the window's duration.
  static constexpr std::chrono::seconds kMaxCommitDelay{4};

  Admission(const ComponentContext& context, const Options& options, const LinkTable& links, const BatchPool& pool,
            const CapacityEstimator& capacity, const AuthorBudgets& budgets);

  void update_status(const ConsensusStatus& status, MonotonicTime now);
  void update_status(const SyncStatus& status) { is_syncing_ = status.is_syncing; }
  void update_status(DiskStatus status) { disk_ = status; }
  void update_follower_link(LinkChanged change);
  [[nodiscard]] bool is_syncing() const { return is_syncing_; }
  void observe_block(const BlockProcessed& processed, MonotonicTime now);
  void observe_commit(MonotonicTime now) { commit_time_ = now; }

  // The most that this validator puts in a block as leader.
  [[nodiscard]] std::size_t get_block_budget_bytes(MonotonicTime now) const;
  // Whether answers wait for the next status, which shows either a certificate or a reason to refuse.
  [[nodiscard]] bool is_quorum_uncertain(MonotonicTime now) const {
    return consensus_.is_certificate_overdue && consensus_.has_quorum_links && !consensus_.is_recovering &&
           !consensus_.is_stalled && now < get_stall_time();
  }
  // Returns the refusal, if any. `open_bytes` are the accepted requests that are in no batch yet.
  [[nodiscard]] std::optional<ErrorCode> admit_request(const SubmitRequests::Entry& entry, std::size_t open_bytes,
                                                       MonotonicTime now);
  // Tells the gateway and the followers if the answer for a new order has changed.
  void report_change(std::size_t open_bytes, NextDeadline& deadline);

 private:
  [[nodiscard]] bool was_executed_behind_quorum(const BlockProcessed& processed) const;
  [[nodiscard]] Duration get_window_duration() const;
  [[nodiscard]] std::size_t get_window_bytes() const;
  [[nodiscard]] MonotonicTime get_stall_time() const { return commit_time_ + get_window_duration() + kMaxCommitDelay; }
  // The refusals that no reserve overrides.
  [[nodiscard]] std::optional<ErrorCode> find_refusal(RequestPriority priority, std::size_t open_bytes,
                                                      MonotonicTime now) const;
  [[nodiscard]] bool has_room_at_peers(RequestPriority priority, std::size_t open_bytes, MonotonicTime now) const;
  [[nodiscard]] bool has_room_in_window(RequestPriority priority, std::size_t open_bytes) const;

  const ComponentContext& context_;
  Options options_;
  const LinkTable& links_;
  const BatchPool& pool_;
  const CapacityEstimator& capacity_;
  const AuthorBudgets& budgets_;
  ConsensusStatus consensus_;
  DiskStatus disk_;
  bool is_syncing_ = true;
  bool is_behind_quorum_ = false;
  // Since when every block has been executed behind the quorum.
  std::optional<MonotonicTime> lag_start_time_;
  // Of the latest commit, or of the end of the start-up query if that is later.
  MonotonicTime commit_time_;
  // Blocks in a row that executed too late for their results to be timely.
  std::size_t late_block_count_ = 0;
  TokenBucket cancel_reserve_{kCancelReserveBytes, kCancelReserveBytes};
  TokenBucket oracle_reserve_{kOracleReserveBytes, kOracleReserveBytes};
  std::optional<ErrorCode> reported_refusal_ = ErrorCode::recovering;
  std::vector<PeerIndex> followers_;  // Those with a live link.
  Metric& window_gauge_;
};

}  // namespace furrow::mempool
