#pragma once

// The tables that state proofs expose. Their positions depend on no genesis value: each has room for the largest valid
// limit. They are in the upper half of the pages, and the store assigns the lower half to the other hashed tables.

#include <string_view>
#include <tuple>

#include "exchange/records.h"
#include "exchange_api/config.h"
#include "exchange_api/state_queries.h"
#include "state/page.h"

namespace furrow::exchange {

// The order table has slots beyond max_orders, for the first close of each position.
inline constexpr std::uint32_t kOrdersPerReservedSlot = 64;

template <typename T>
struct ProvableTable {
  using Record = T;
  static constexpr std::uint32_t kRecordsPerPage = state::kPageSize / sizeof(T);

  std::string_view name;
  state::PageIndex first_page;
  std::uint32_t capacity;

  [[nodiscard]] constexpr state::PageIndex get_page(std::uint64_t index) const {
    return static_cast<state::PageIndex>(first_page + (index / kRecordsPerPage));
  }
  [[nodiscard]] constexpr state::PageIndex get_end_page() const { return get_page(capacity - 1) + 1; }
};

inline constexpr ProvableTable<StateVersion> kVersionTable{"version", 0, 1};
inline constexpr ProvableTable<Globals> kGlobalsTable{"globals", 0x400'0000, 1};
inline constexpr ProvableTable<PoolHeader> kOwnerKeyPoolTable{"owner_key_pool", 0x400'0001, 1};
inline constexpr ProvableTable<PoolHeader> kOrderPoolTable{"order_pool", 0x400'0002, 1};
inline constexpr ProvableTable<Market> kMarketTable{"markets", 0x400'0400, kMaxMarketCount};
inline constexpr ProvableTable<MarketDetails> kMarketDetailsTable{"market_details", 0x400'0800, kMaxMarketCount};
inline constexpr ProvableTable<BookHeader> kBookHeaderTable{"book_headers", 0x400'0C00, kMaxMarketCount};
inline constexpr ProvableTable<BookLevelRecord> kBookLevelTable{"book_levels", 0x400'1000,
                                                                kMaxMarketCount * 2 * kProvenBookDepth};
inline constexpr ProvableTable<OwnerKey> kOwnerKeyTable{"owner_keys", 0x420'0000, kMaxLimit + 1};
inline constexpr ProvableTable<Account> kAccountTable{"accounts", 0x480'0000, kMaxLimit};
inline constexpr ProvableTable<Portfolio> kPortfolioTable{"portfolios", 0x540'0000, kMaxLimit + 1};
inline constexpr ProvableTable<TradeKey> kTradeKeyTable{"trade_keys", 0x5A0'0000, kMaxLimit + 1};
inline constexpr ProvableTable<Position> kPositionTable{"positions", 0x600'0000, (2 * kMaxLimit) + 1};
inline constexpr ProvableTable<Order> kOrderTable{"orders", 0x6C0'0000,
                                                  kMaxLimit + (kMaxLimit / kOrdersPerReservedSlot) + 1};
inline constexpr ProvableTable<TriggerOrder> kTriggerOrderTable{"trigger_orders", 0x740'0000, kMaxLimit + 1};
inline constexpr ProvableTable<LeverageLimit> kLeverageLimitTable{"leverage_limits", 0x7A0'0000, kMaxLimit + 1};

inline constexpr std::tuple kProvableTables{
    kVersionTable,    kGlobalsTable,   kOwnerKeyPoolTable, kOrderPoolTable,    kMarketTable,    kMarketDetailsTable,
    kBookHeaderTable, kBookLevelTable, kOwnerKeyTable,     kAccountTable,      kPortfolioTable, kTradeKeyTable,
    kPositionTable,   kOrderTable,     kTriggerOrderTable, kLeverageLimitTable};

// Returns the index in kBookLevelTable of a side's best level. The worse levels follow it.
[[nodiscard]] constexpr std::uint64_t get_first_level_index(MarketId market, Side side) {
  return ((2U * market.value) + static_cast<std::uint32_t>(side)) * kProvenBookDepth;
}

}  // namespace furrow::exchange
