#pragma once

#include "gateway/queries/account_history.h"

namespace furrow::gateway {

// An account's positions at the funding of a block. The heights of successive calls never grow. Blocks on the disk.
//
// A position is that before its next fill, or else the current one, so it needs no pruned block. If a later block is
// missing or not yet indexed, it is that after its previous fill.
class PositionHistory {
 public:
  // `source` and `history` must outlive it.
  PositionHistory(const QuerySource& source, exchange::AccountId account, AccountHistory& history);

  // The highest market up to `max_market` in which the account may have a position.
  [[nodiscard]] Result<std::optional<exchange::MarketId>> find_market(exchange::MarketId max_market, Height height);
  [[nodiscard]] Result<exchange::SignedQuantity> find_size(exchange::MarketId market, Height height);

 private:
  struct TradedMarket {
    Height after;  // The search has covered the heights above this one.
    std::optional<exchange::MarketId> market;
  };

  struct Position {
    Height height;  // The size is that at this block's funding.
    exchange::SignedQuantity size = 0;
  };

  [[nodiscard]] Result<std::optional<exchange::MarketId>> find_later_market(exchange::MarketId max_market,
                                                                            Height height);
  [[nodiscard]] Result<exchange::SignedQuantity> read_size_before_next_fill(exchange::MarketId market, Height height);
  [[nodiscard]] Result<exchange::SignedQuantity> read_size_after_previous_fill(exchange::MarketId market,
                                                                               Height height);

  const QuerySource& source_;
  exchange::AccountId account_;
  AccountHistory& history_;
  std::map<exchange::MarketId, exchange::SignedQuantity> current_sizes_;
  std::map<exchange::MarketId, TradedMarket> traded_markets_;  // By the bound of the search.
  std::map<exchange::MarketId, Position> positions_;           // The last result for each market.
  bool has_later_blocks_ = true;
};

}  // namespace furrow::gateway
