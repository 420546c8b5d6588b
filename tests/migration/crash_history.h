#pragma once

#include "random_history.h"

// A scripted crash with more liquidations than one block's budget, of accounts with several positions and more orders
// than one liquidation cancels. Like RandomHistory, it compiles against the releases from 0.3.0 on.
namespace furrow::migration {

template <typename ReleasedGenesis>
[[nodiscard]] ReleasedGenesis make_crash_genesis() {
  ReleasedGenesis genesis;
  auto& config = genesis.exchange;
  config.markets = {{.symbol = "0"}, {.symbol = "1"}};
  config.bridge_key = RandomHistory::make_key(254);
  config.oracle_keys = {RandomHistory::make_key(255)};
  config.limits.max_liquidation_steps_per_second = 500;
  config.allows_deposit_without_id = true;
  return genesis;
}

// Returns the last header's hash. `chain` is that of make_crash_genesis().
[[nodiscard]] Hash digest_crash_history(const Chain& chain, std::uint32_t rules_version);

}  // namespace furrow::migration
