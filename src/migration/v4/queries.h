#pragma once

#include <optional>
#include <vector>

#include "common/bytes.h"
#include "v4/actions.h"
#include "v4/events.h"

namespace furrow::frozen::exchange {

struct PositionInfo {
  MarketId market;
  SignedQuantity size = 0;
  Amount entry_notional = 0;  // What the open lots cost; negative for a short position.
  Amount unrealized_profit = 0;
  Amount unsettled_funding = 0;  // Owed by the account when positive.
  // The estimated mark price at which the account has only its maintenance margin, if no other mark price changes.
  // Absent if there is no such valid price.
  std::optional<Price> liquidation_price;
  FURROW_RECORD(PositionInfo, market, size, entry_notional, unrealized_profit, unsettled_funding, liquidation_price)
};

struct AccountInfo {
  AccountId id;
  PublicKey owner;
  Amount collateral = 0;
  Amount equity = 0;
  Amount initial_margin = 0;  // Of the positions.
  Amount maintenance_margin = 0;
  Amount order_margin = 0;
  std::uint32_t open_order_count = 0;
  UnixTimeMs cancel_all_deadline_ms = 0;
  AccountSequence last_sequence;
  Height last_fill_height;
  std::vector<PositionInfo> positions;  // By market.
  std::vector<PublicKey> trade_keys;
  std::uint32_t remaining_allowance = 0;  // This and the next two are numbers of actions.
  std::uint32_t allowance_capacity = 0;
  std::uint32_t allowance_per_minute = 0;
  FURROW_RECORD(AccountInfo, id, owner, collateral, equity, initial_margin, maintenance_margin, order_margin,
                open_order_count, cancel_all_deadline_ms, last_sequence, last_fill_height, positions, trade_keys,
                remaining_allowance, allowance_capacity, allowance_per_minute)
};

struct OrderInfo {
  AccountId account;
  OrderId order_id;
  ClientOrderId client_order_id;
  MarketId market;
  Side side{};
  Price price;
  Quantity filled_quantity;
  Quantity resting_quantity;
  bool is_post_only = false;
  bool is_reduce_only = false;
  UnixTimeMs good_till_ms = 0;
  FURROW_RECORD(OrderInfo, account, order_id, client_order_id, market, side, price, filled_quantity, resting_quantity,
                is_post_only, is_reduce_only, good_till_ms)
};

struct OrderPage {
  std::vector<OrderInfo> orders;             // By client_order_id.
  std::optional<ClientOrderId> next_cursor;  // Absent on the last page.
  FURROW_RECORD(OrderPage, orders, next_cursor)
};

struct BookLevel {
  Price price;
  Quantity quantity;
  std::uint32_t order_count = 0;
  FURROW_RECORD(BookLevel, price, quantity, order_count)
};

// Each side starts at its best price.
struct BookInfo {
  std::vector<BookLevel> bids;
  std::vector<BookLevel> asks;
  FURROW_RECORD(BookInfo, bids, asks)
};

struct MarketInfo {
  MarketId market;
  Price mark_price;
  bool is_stale = false;
  std::int32_t funding_rate_ppm = 0;  // Of the last funding interval.
  std::int64_t funding_index = 0;
  Quantity open_interest;
  MarketStatus status{};
  Price oracle_price;
  std::int32_t predicted_funding_rate_ppm = 0;  // The rate if the current funding interval ended now.
  FURROW_RECORD(MarketInfo, market, mark_price, is_stale, funding_rate_ppm, funding_index, open_interest, status,
                oracle_price, predicted_funding_rate_ppm)
};

struct ExchangeTotals {
  std::uint32_t account_count = 0;
  std::uint32_t resting_order_count = 0;
  OrderId last_order_id;
  TradeId last_trade_id;
  Amount net_deposits = 0;
  Amount insurance_fund = 0;
  Amount funding_balance = 0;    // Funding that payers have settled minus funding that receivers have settled.
  Amount uncovered_deficit = 0;  // Debt from earlier rules versions that no equity could cover. Fees repay it.
  FURROW_RECORD(ExchangeTotals, account_count, resting_order_count, last_order_id, last_trade_id, net_deposits,
                insurance_fund, funding_balance, uncovered_deficit)
};

// The retry_after_ms of a request that the account's allowance will never cover.
inline constexpr std::uint32_t kInfiniteWaitMs = UINT32_MAX;

// Reads the state at one height. Thread-safe. The work of a call is proportional to the size of its result.
class ExchangeReader {
 public:
  virtual ~ExchangeReader() = default;

  // Looks `key` up as an owner key. A trade key identifies no account, because any account can register it.
  [[nodiscard]] virtual std::optional<AccountId> find_account_id(const PublicKey& key) const = 0;
  [[nodiscard]] virtual std::optional<AccountInfo> find_account(AccountId account) const = 0;
  // Returns at most `limit` open orders whose client_order_id is `cursor` or above.
  [[nodiscard]] virtual OrderPage list_open_orders(AccountId account, ClientOrderId cursor,
                                                   std::size_t limit) const = 0;
  // Both find open orders only.
  [[nodiscard]] virtual std::optional<OrderInfo> find_order(OrderId order_id) const = 0;
  [[nodiscard]] virtual std::optional<OrderInfo> find_client_order(AccountId account, ClientOrderId id) const = 0;
  // Returns at most `depth` levels of each side, or nothing for an unknown market.
  [[nodiscard]] virtual std::optional<BookInfo> find_book(MarketId market, std::size_t depth) const = 0;
  [[nodiscard]] virtual std::vector<MarketInfo> list_markets() const = 0;
  [[nodiscard]] virtual ExchangeTotals get_totals() const = 0;
};

}  // namespace furrow::frozen::exchange
