#pragma once

#include <gtest/gtest.h>

#include <map>

#include "chain.h"

namespace furrow::exchange {

// Checks the invariants of docs/exchange-rules.md. Requires that no amount saturates.
inline void expect_invariants(const ExchangeReader& reader, const ExchangeConfig& config) {
  const ExchangeTotals totals = reader.get_totals();
  __int128_t total_value = __int128_t{totals.insurance_fund} + totals.funding_balance;
  Amount net_funding = totals.funding_balance;
  std::vector<SignedQuantity> net_sizes(reader.list_markets().size());
  for (AccountId id; id.value < totals.account_count; ++id.value) {
    const AccountInfo account = reader.find_account(id).value();
    total_value += account.collateral;
    EXPECT_GE(account.equity, 0) << "solvency: account " << id.value;
    for (const PositionInfo& position : account.positions) {
      total_value -= position.entry_notional;
      net_funding += position.unsettled_funding;
      net_sizes[position.market.value] += position.size;
    }
  }
  EXPECT_EQ(static_cast<Amount>(total_value), totals.net_deposits + config.initial_insurance_fund) << "conservation";
  EXPECT_EQ(totals.uncovered_deficit, 0) << "solvency: the fund is negative";
  EXPECT_GE(net_funding, 0) << "funding pays out more than it collects";
  for (const MarketInfo& info : reader.list_markets()) {
    const MarketId market = info.market;
    EXPECT_EQ(net_sizes[market.value], 0) << "market " << market.value;
    const BookInfo book = reader.find_book(market, 1).value();
    EXPECT_TRUE(book.bids.empty() || book.asks.empty() || book.bids[0].price < book.asks[0].price)
        << "market " << market.value;
  }
}

}  // namespace furrow::exchange
