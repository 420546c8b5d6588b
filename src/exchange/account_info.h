#pragma once

// Computes answers from hashed records. A node's reader and the verifier of state proofs share these functions.

#include "exchange/records.h"
#include "exchange_api/config.h"
#include "exchange_api/queries.h"

namespace furrow::exchange {

struct ValuedPosition {
  Position position;
  LotValues values;
};

struct AccountRecords {
  AccountId id;
  PublicKey owner;
  Account account;
  Portfolio portfolio;
  std::vector<PublicKey> trade_keys;         // Ascending.
  std::vector<ValuedPosition> positions;     // By market.
  std::vector<TriggerOrder> trigger_orders;  // By client order id.
  std::vector<PublicKey> subaccount_keys;
  std::vector<LeverageLimit> leverage_limits;  // By market.
};

[[nodiscard]] AccountInfo make_account_info(const ExchangeConfig& config, AccountRecords records,
                                            const Globals& globals);

[[nodiscard]] ExchangeTotals make_totals(const ExchangeConfig& config, const Globals& globals,
                                         std::uint32_t account_count, std::uint32_t order_count);

}  // namespace furrow::exchange
