#pragma once

// Answers a StateQuery from pages whose Merkle proof has been verified. docs/state-proofs.md specifies each statement.

#include <span>

#include "exchange_api/config.h"
#include "exchange_api/queries.h"
#include "state/multiproof.h"

namespace furrow::exchange {

struct AccountAnswer {
  static constexpr std::string_view kName = "account";
  std::optional<AccountInfo> account;  // Absent if the key owns no account.
  std::vector<OrderInfo> orders;       // By client_order_id; empty without AccountQuery::include_orders.
  FURROW_RECORD(AccountAnswer, account, orders)
};

struct OrderAnswer {
  static constexpr std::string_view kName = "order";
  OrderInfo order;
  FURROW_RECORD(OrderAnswer, order)
};

struct MarketAnswer {
  static constexpr std::string_view kName = "markets";
  std::vector<MarketInfo> markets;
  Height last_trade_height;  // The latest block with an event of each MarketStreamKind in these markets.
  Height last_price_height;
  FURROW_RECORD(MarketAnswer, markets, last_trade_height, last_price_height)
};

struct BookAnswer {
  static constexpr std::string_view kName = "book";
  Height height;  // Of the block that copied the levels.
  UnixTimeMs time_ms = 0;
  bool may_include_cancelled_orders = false;
  BookInfo book;
  FURROW_RECORD(BookAnswer, height, time_ms, may_include_cancelled_orders, book)
};

struct TotalsAnswer {
  static constexpr std::string_view kName = "totals";
  ExchangeTotals totals;
  FURROW_RECORD(TotalsAnswer, totals)
};

using StateAnswer = std::variant<AccountAnswer, OrderAnswer, MarketAnswer, BookAnswer, TotalsAnswer>;

// `pages` are any true pages of one state, by index. Fails unless they determine the answer.
[[nodiscard]] Result<StateAnswer> evaluate_query(const ExchangeConfig& config, std::span<const state::StatePage> pages,
                                                 const StateQuery& query);

}  // namespace furrow::exchange
