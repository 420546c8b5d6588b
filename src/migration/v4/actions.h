#pragma once

// What a signed request can ask for. docs/exchange.md gives the rules of each action.

#include <algorithm>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "common/bytes.h"
#include "v4/types.h"

namespace furrow::frozen::exchange {

struct PlaceOrder {
  static constexpr std::string_view kName = "place_order";
  MarketId market;
  Side side{};
  Price price;
  Quantity quantity;
  ClientOrderId client_order_id;
  TimeInForce time_in_force{};
  bool is_reduce_only = false;
  UnixTimeMs good_till_ms = 0;  // The block time at which a resting order expires; 0 for never.
  FURROW_RECORD(PlaceOrder, market, side, price, quantity, client_order_id, time_in_force, is_reduce_only, good_till_ms)
};

// If no such order is open, one that arrives before this request's expiry_ms is rejected.
struct CancelOrder {
  static constexpr std::string_view kName = "cancel_order";
  ClientOrderId client_order_id;
  FURROW_RECORD(CancelOrder, client_order_id)
};

// Changes the price and quantity of an open order, which keeps its client_order_id.
struct ReplaceOrder {
  static constexpr std::string_view kName = "replace_order";
  ClientOrderId client_order_id;
  Price price;
  Quantity quantity;  // The new total, including what has already been filled.
  FURROW_RECORD(ReplaceOrder, client_order_id, price, quantity)
};

struct CancelOrderById {
  static constexpr std::string_view kName = "cancel_order_by_id";
  OrderId order_id;
  FURROW_RECORD(CancelOrderById, order_id)
};

struct CancelAll {
  static constexpr std::string_view kName = "cancel_all";
  FURROW_RECORD(CancelAll)
};

// Cancels all of the account's orders when block time reaches deadline_ms. Replaces any earlier schedule; 0 clears it.
struct ScheduleCancelAll {
  static constexpr std::string_view kName = "schedule_cancel_all";
  UnixTimeMs deadline_ms = 0;
  FURROW_RECORD(ScheduleCancelAll, deadline_ms)
};

// A DepositOnce without an id: each request that holds it is credited. It needs allows_deposit_without_id.
struct Deposit {
  static constexpr std::string_view kName = "deposit";
  PublicKey recipient;
  Amount amount = 0;
  FURROW_RECORD(Deposit, recipient, amount)
};

// This and the next three actions are signed by the owner key, never by a trade key.
struct Withdraw {
  static constexpr std::string_view kName = "withdraw";
  Amount amount = 0;
  FURROW_RECORD(Withdraw, amount)
};

struct Transfer {
  static constexpr std::string_view kName = "transfer";
  PublicKey recipient;
  Amount amount = 0;
  FURROW_RECORD(Transfer, recipient, amount)
};

struct AddTradeKey {
  static constexpr std::string_view kName = "add_trade_key";
  PublicKey trade_key;
  FURROW_RECORD(AddTradeKey, trade_key)
};

struct RevokeTradeKey {
  static constexpr std::string_view kName = "revoke_trade_key";
  PublicKey trade_key;
  FURROW_RECORD(RevokeTradeKey, trade_key)
};

struct OraclePrice {
  MarketId market;
  Price price;
  FURROW_RECORD(OraclePrice, market, price)
};

// Signed by an oracle key. Mark prices change before the block's orders execute.
struct UpdateOraclePrices {
  static constexpr std::string_view kName = "update_oracle_prices";
  UnixTimeMs publish_time_ms = 0;
  std::vector<OraclePrice> prices;  // At most as many as there are markets.
  FURROW_RECORD(UpdateOraclePrices, publish_time_ms, prices)
};

// Cancels the account's orders in one market.
struct CancelAllInMarket {
  static constexpr std::string_view kName = "cancel_all_in_market";
  MarketId market;
  FURROW_RECORD(CancelAllInMarket, market)
};

// Signed by the bridge key. Creates the recipient's account if it has none. Each deposit_id is credited at most once.
struct DepositOnce {
  static constexpr std::string_view kName = "deposit_once";
  PublicKey recipient;
  Amount amount = 0;
  std::uint64_t deposit_id = 0;
  FURROW_RECORD(DepositOnce, recipient, amount, deposit_id)
};

// Signed by the owner key. Gives collateral to the insurance fund.
struct FundInsurance {
  static constexpr std::string_view kName = "fund_insurance";
  Amount amount = 0;
  FURROW_RECORD(FundInsurance, amount)
};

using Action = std::variant<PlaceOrder, CancelOrder, ReplaceOrder, CancelOrderById, CancelAll, ScheduleCancelAll,
                            Deposit, Withdraw, Transfer, AddTradeKey, RevokeTradeKey, UpdateOraclePrices,
                            CancelAllInMarket, DepositOnce, FundInsurance>;

inline constexpr std::size_t kMaxActionsPerRequest = 256;

// The signed content of a request. Its actions run in order, and each succeeds or is rejected by itself.
struct RequestBody {
  PublicKey signer;
  std::optional<PublicKey> owner;  // The account's key, when `signer` is one of its trade keys.
  std::uint64_t nonce = 0;
  UnixTimeMs expiry_ms = 0;
  std::vector<Action> actions;
  FURROW_RECORD(RequestBody, signer, owner, nonce, expiry_ms, actions)
};

// Returns the owner key of the account that `request` acts for.
[[nodiscard]] inline const PublicKey& get_account_key(const RequestBody& request) {
  return request.owner ? *request.owner : request.signer;
}

[[nodiscard]] inline bool is_cancel(const Action& action) {
  return std::holds_alternative<CancelOrder>(action) || std::holds_alternative<CancelOrderById>(action) ||
         std::holds_alternative<CancelAll>(action) || std::holds_alternative<ScheduleCancelAll>(action) ||
         std::holds_alternative<CancelAllInMarket>(action);
}

[[nodiscard]] inline bool is_cancel_only(const RequestBody& request) {
  return std::ranges::all_of(request.actions, is_cancel);
}

// Returns whether `action` is one of the bridge or of an oracle.
[[nodiscard]] inline bool is_system_action(const Action& action) {
  return std::holds_alternative<UpdateOraclePrices>(action) || std::holds_alternative<Deposit>(action) ||
         std::holds_alternative<DepositOnce>(action);
}

// Returns how many actions of its account's allowance `action` uses before it executes.
[[nodiscard]] inline std::size_t get_action_cost(const Action& action) {
  const auto* update = std::get_if<UpdateOraclePrices>(&action);
  return 1 + (update != nullptr ? update->prices.size() : 0);
}

[[nodiscard]] inline std::size_t get_request_cost(const RequestBody& request) {
  std::size_t cost = 0;
  for (const Action& action : request.actions) cost += get_action_cost(action);
  return cost;
}

}  // namespace furrow::frozen::exchange
