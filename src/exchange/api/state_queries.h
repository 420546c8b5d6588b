#pragma once

// The queries whose answers have a state proof. The variant is on the wire: append only.

#include <optional>
#include <string_view>
#include <variant>

#include "common/bytes.h"
#include "exchange_api/types.h"

namespace furrow::exchange {

// The account of an owner key with its positions and trade keys, or the absence of such an account.
struct AccountQuery {
  static constexpr std::string_view kName = "account";
  PublicKey key;
  bool include_orders = false;
  FURROW_RECORD(AccountQuery, key, include_orders)
};

// This query and the next have a proof only while the order is open.
struct OrderQuery {
  static constexpr std::string_view kName = "order";
  OrderId order_id;
  FURROW_RECORD(OrderQuery, order_id)
};

struct ClientOrderQuery {
  static constexpr std::string_view kName = "client_order";
  PublicKey key;
  ClientOrderId client_order_id;
  FURROW_RECORD(ClientOrderQuery, key, client_order_id)
};

// The prices, funding and status of one market, or of all markets.
struct MarketQuery {
  static constexpr std::string_view kName = "markets";
  std::optional<MarketId> market;
  FURROW_RECORD(MarketQuery, market)
};

inline constexpr std::size_t kProvenBookDepth = 24;

// The latest copy of the best kProvenBookDepth levels of each side.
struct BookQuery {
  static constexpr std::string_view kName = "book";
  MarketId market;
  FURROW_RECORD(BookQuery, market)
};

struct TotalsQuery {
  static constexpr std::string_view kName = "totals";
  FURROW_RECORD(TotalsQuery)
};

using StateQuery = std::variant<AccountQuery, OrderQuery, ClientOrderQuery, MarketQuery, BookQuery, TotalsQuery>;

// Why a query has no proof.
enum class ProofRefusal : std::uint8_t {
  not_found,          // The market does not exist, or the order is not open.
  unsupported_rules,  // The state is that of height 0, or of a rules version without proofs.
};

}  // namespace furrow::exchange
