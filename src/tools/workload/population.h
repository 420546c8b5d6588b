#pragma once

#include <atomic>
#include <boost/random/discrete_distribution.hpp>
#include <random>
#include <vector>

#include "exchange_api/actions.h"
#include "exchange_api/config.h"
#include "exchange_api/events.h"

// A synthetic order flow that needs no feedback to keep the book at its size. docs/benchmarking.md describes the model.
namespace furrow::workload {

using Random = std::mt19937_64;
// An account's rank by activity; 0 is the busiest. It is unrelated to exchange::AccountId.
using AccountIndex = std::uint32_t;

struct WorkloadOptions {
  std::uint32_t account_count = 1'000;
  std::uint32_t resting_order_count = 10'000;
  // The share of the flow that market 0 takes. With 0, all markets follow the Zipf distribution.
  double hot_market_share = 0;
  // A shard trades for the accounts with index % shard_count == shard_index.
  std::uint32_t shard_index = 0;
  std::uint32_t shard_count = 1;
  // This share of the resting orders belongs to the least active accounts, which never cancel them.
  double idle_order_share = 0;
  std::uint32_t leveraged_account_count = 0;  // See LeveragedPosition.
  std::uint32_t quantity_step = 1;            // Every order's quantity is a multiple of it.
  // Scales the standing orders' distance from the mid price, so that a moving price seldom reaches them.
  std::uint32_t standing_distance_factor = 1;
  // The flow of real clients has sessions, trade keys, post-only orders and replaces. The plain flow has none of them.
  bool is_client_flow = false;
  FURROW_RECORD(WorkloadOptions, account_count, resting_order_count, hot_market_share, shard_index, shard_count,
                idle_order_share, leveraged_account_count, quantity_step, standing_distance_factor, is_client_flow)
};

// Returns `options` with mostly idle resting orders, leveraged positions, and orders of at least $15 at the default
// price.
[[nodiscard]] WorkloadOptions make_realistic(WorkloadOptions options);
[[nodiscard]] Result<void> validate_options(const WorkloadOptions& options);

// The accounts and markets of one shard. The busiest accounts are makers: they own the slots, which are the
// client_order_id values from 1, and keep one standing order in each. Up to rules version 4, a cancel that finds no
// order blocks its id. The slot then changes the id's high bits, its generation. Thread-safe.
class Population {
 public:
  // `options` must be valid.
  Population(const WorkloadOptions& options, const exchange::ExchangeConfig& config);

  [[nodiscard]] const WorkloadOptions& get_options() const { return options_; }
  [[nodiscard]] std::vector<AccountIndex> list_accounts() const;
  // In the client flow, the makers and the busiest hundredth of the accounts do.
  [[nodiscard]] bool has_trade_key(AccountIndex account) const;
  // This shard's share of the flow of all shards.
  [[nodiscard]] double get_shard_share() const { return shard_share_; }
  // The makers' share of the flow of all shards.
  [[nodiscard]] double get_maker_share() const { return maker_share_; }
  // Enough that the account is never short of margin.
  [[nodiscard]] exchange::Amount get_deposit_amount(AccountIndex account) const;
  // Enough to create an account and to open a position with the least margin, fees included.
  [[nodiscard]] exchange::Amount get_min_collateral() const { return min_collateral_; }

  [[nodiscard]] AccountIndex draw_account(Random& random) const;
  [[nodiscard]] exchange::MarketId draw_market(Random& random) const;
  [[nodiscard]] const std::vector<exchange::Price>& get_initial_prices() const { return initial_prices_; }

  [[nodiscard]] std::uint32_t get_slot_count(AccountIndex account) const;
  // Requires slot_index < get_slot_count(account).
  [[nodiscard]] exchange::ClientOrderId get_slot(AccountIndex account, std::uint32_t slot_index) const;
  // Cycles through the slots of a maker, and returns their present ids.
  [[nodiscard]] exchange::ClientOrderId take_next_slot(AccountIndex account);

  // Requires the client flow, in which a slot keeps its market and side, so that any run can replace its order.
  [[nodiscard]] std::pair<exchange::MarketId, exchange::Side> get_slot_book(exchange::ClientOrderId slot) const;

  [[nodiscard]] std::uint32_t get_idle_order_count(AccountIndex account) const;
  // The ids follow the slots.
  [[nodiscard]] exchange::ClientOrderId get_idle_order_id(std::uint32_t index) const {
    return {vacancies_.size() + 1 + index};
  }

  // Records that `action` was refused, expired or was rejected for `reason`. If it was to fill a slot, the next use of
  // that slot omits the cancel, which would find no order.
  void record_failed_action(const exchange::Action& action, std::optional<exchange::RejectReason> reason = {});
  // Returns whether the slot was recorded as vacant, and clears the record.
  [[nodiscard]] bool take_vacancy(exchange::ClientOrderId slot);

 private:
  WorkloadOptions options_;
  exchange::Amount min_collateral_;
  std::vector<exchange::Price> initial_prices_;
  boost::random::discrete_distribution<std::uint32_t> market_distribution_;
  boost::random::discrete_distribution<std::uint32_t> account_distribution_;
  double shard_share_ = 0;
  double maker_share_ = 0;
  // Maker i owns the slots from slot_offsets_[i] + 1 to slot_offsets_[i + 1].
  std::vector<std::uint32_t> slot_offsets_;
  std::vector<std::atomic<std::uint32_t>> slot_cursors_;
  std::vector<std::atomic<bool>> vacancies_;
  std::vector<std::atomic<std::uint8_t>> generations_;
  std::vector<exchange::MarketId> slot_markets_;
};

}  // namespace furrow::workload
