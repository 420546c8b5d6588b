#pragma once

#include <map>

#include "exchange/arithmetic.h"
#include "exchange/block_options.h"
#include "exchange_api/types.h"

namespace furrow::exchange {

// Bounds the orders that one block detaches. Millions can become unfillable at once, and each takes a microsecond.
//
// Each market has an equal share, and all of them a pool beyond that. So the orders of one market cannot stop the
// takers of another.
class DetachBudget {
 public:
  void begin_block(const BlockOptions& options, std::size_t market_count) {
    pool_count_ = options.rules_version >= 6 ? options.detach_pool_count : UINT32_MAX;
    share_count_ = divide_rounding_up<std::size_t>(pool_count_, market_count);
    used_shares_.clear();
  }

  // Returns false if no further order of `market` may be detached.
  [[nodiscard]] bool try_charge_order(MarketId market) {
    if (std::size_t& used_count = used_shares_[market]; used_count < share_count_) {
      ++used_count;
      return true;
    }
    if (pool_count_ == 0) return false;
    --pool_count_;
    return true;
  }

 private:
  std::size_t pool_count_ = 0;
  std::size_t share_count_ = 0;
  std::map<MarketId, std::size_t> used_shares_;
};

}  // namespace furrow::exchange
