#pragma once

#include <map>

#include "exchange/settlement.h"

namespace furrow::exchange {

// Closes positions against opposite positions instead of the book. One object serves one liquidation pass.
class Deleverager {
 public:
  explicit Deleverager(BlockContext& block) : block_{block} {}

  // Fills all that remains of `taker`. The counterparties pay up to `charge` in total through the fill prices, but none
  // pays more than its lots gained since the reference price, or more than its equity. Returns what they paid.
  Int128 close_position(Taker taker, Int128 charge);

 private:
  // Returns the accounts with a position on `side`, the first to be deleveraged last.
  [[nodiscard]] std::vector<AccountId> rank_accounts(MarketId market, Side side) const;

  BlockContext& block_;
  std::map<TreeIndex, std::vector<AccountId>> rankings_;  // By side index.
};

}  // namespace furrow::exchange
