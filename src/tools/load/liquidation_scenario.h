#pragma once

#include "load/preload.h"

// Accounts with long positions that a 20% price drop leaves below their maintenance margin.
namespace furrow::load {

// Funds `account_count` new accounts and has each buy from the population's busiest account at the initial price.
// Their collateral ranges from 13% to 23% of the position, so the drop bankrupts most of them. Returns their keys.
[[nodiscard]] Result<std::vector<PublicKey>> open_leveraged_positions(Cluster& cluster,
                                                                      const workload::Population& population,
                                                                      workload::AccountKeys& keys,
                                                                      std::uint32_t account_count,
                                                                      const PreloadOptions& options);

struct LiquidationCheck {
  std::size_t account_count = 0;
  std::size_t liquidated_count = 0;     // Closed or reduced.
  std::size_t undermargined_count = 0;  // Equity is below the maintenance margin.
  std::size_t crossed_book_count = 0;
  FURROW_RECORD(LiquidationCheck, account_count, liquidated_count, undermargined_count, crossed_book_count)
};

// Queries every account and every market's book.
[[nodiscard]] Result<LiquidationCheck> check_liquidations(const std::vector<client::Endpoint>& endpoints,
                                                          const std::vector<PublicKey>& accounts,
                                                          std::size_t market_count);

}  // namespace furrow::load
