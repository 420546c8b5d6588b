#pragma once

#include "gateway/gateway.h"
#include "gateway/results_reader.h"
#include "gateway/worker_pool.h"

namespace furrow::gateway {

// What the gateway's parts share: the configuration and the validator's latest reports. For the I/O thread only; a job
// copies the pointers that it needs.
struct Environment {
  ComponentContext context;
  Options options;
  // A query reads the state or a few blocks. A scan reads any number of blocks, so it has its own thread and queue.
  JobRunner queries;
  JobRunner scans;

  // Both are null until storage has opened the disk.
  SharedState state;
  std::shared_ptr<ResultsReader> results;
  ConsensusStatus consensus;
  SyncStatus sync;
  std::optional<ErrorCode> admission_refusal = ErrorCode::recovering;
  MonotonicTime last_commit_time;
  MonotonicTime last_message_time;  // From any part of the validator.

  [[nodiscard]] const Genesis& get_genesis() const { return context.chain.get_genesis(); }
  [[nodiscard]] bool is_open() const { return state && results; }
  [[nodiscard]] Height get_committed_height() const { return state ? state->get_header().height : Height{}; }
  [[nodiscard]] bool is_queue_full(const JobRunner& runner) const {
    return runner.get_job_count() >= options.max_queued_queries;
  }

  // Why `state` cannot be presented as the current state, if it cannot.
  [[nodiscard]] std::optional<ErrorCode> get_state_refusal() const {
    if (!is_open() || consensus.is_recovering) return ErrorCode::recovering;
    return sync.is_syncing ? std::optional{ErrorCode::syncing} : std::nullopt;
  }

  // Why every new request is refused, if it is. An overloaded mempool still admits some.
  [[nodiscard]] std::optional<ErrorCode> get_order_refusal() const {
    if (!is_open()) return ErrorCode::recovering;
    return admission_refusal == ErrorCode::overloaded ? std::nullopt : admission_refusal;
  }
};

}  // namespace furrow::gateway
