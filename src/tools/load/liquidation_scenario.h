#pragma once

#include "load/preload.h"

// Accounts with long positions that a 20% price drop leaves below their maintenance margin.
namespace furrow::load {

// Funds the shard's leveraged accounts and opens their positions.
[[nodiscard]] Result<void> open_leveraged_positions(Cluster& cluster, const workload::Population& population,
                                                    workload::AccountKeys& keys, const PreloadOptions& options);

struct LiquidationCheck {
  std::size_t account_count = 0;        // Those that were queried.
  std::size_t liquidated_count = 0;     // Closed or reduced.
  std::size_t undermargined_count = 0;  // Equity is below the maintenance margin.
  std::size_t crossed_book_count = 0;
  FURROW_RECORD(LiquidationCheck, account_count, liquidated_count, undermargined_count, crossed_book_count)
};

// Queries a random sample of the shard's leveraged accounts, and every market's book.
[[nodiscard]] Result<LiquidationCheck> check_liquidations(const std::vector<client::Endpoint>& endpoints,
                                                          const workload::Population& population,
                                                          workload::AccountKeys& keys);

}  // namespace furrow::load
