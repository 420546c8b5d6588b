#pragma once

#include <atomic>

#include "load/cluster.h"
#include "workload/account_keys.h"
#include "workload/generator.h"

namespace furrow::load {

struct PreloadOptions {
  // About how many actions await their commit at once.
  std::size_t window_action_count = 100'000;
  client::HistoryWriter* history = nullptr;
  const std::atomic<bool>* is_cancelled = nullptr;
};

struct SignerActions {
  const crypto::Signer* signer = nullptr;
  std::vector<exchange::Action> actions;
};

[[nodiscard]] std::vector<SignerActions> attach_signers(std::vector<workload::PlannedRequest> requests,
                                                        workload::AccountKeys& keys);

// Commits the requests in any order, as fast as the window allows, and logs progress under `label`. Refusals are
// retried. A rejected action is an error, unless the state that an earlier run has left explains it.
[[nodiscard]] Result<void> commit_in_bulk(Cluster& cluster, const std::vector<SignerActions>& requests,
                                          std::string_view label, const PreloadOptions& options);

// Commits the deposits under the bridge key.
[[nodiscard]] Result<void> commit_deposits(Cluster& cluster, const std::vector<exchange::Deposit>& deposits,
                                           const PreloadOptions& options);

// Adds the trade keys of the shard's funded accounts.
[[nodiscard]] Result<void> add_trade_keys(Cluster& cluster, const workload::Population& population,
                                          workload::AccountKeys& keys, const PreloadOptions& options);

// Funds the shard's accounts, adds their trade keys and places its resting orders.
[[nodiscard]] Result<void> preload_population(Cluster& cluster, workload::Population& population,
                                              workload::AccountKeys& keys, std::uint64_t seed,
                                              const PreloadOptions& options);

}  // namespace furrow::load
