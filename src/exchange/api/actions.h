#pragma once

// What a signed request can ask for. docs/exchange.md gives the rules of each action.

#include <algorithm>
#include <optional>
#include <span>
#include <string_view>
#include <variant>
#include <vector>

#include "common/bytes.h"
#include "exchange_api/types.h"

namespace furrow::exchange {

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

// Creates the recipient's account if it has none.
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

// As a request's last action, makes it part of the session of its account, signer and nonce. The request executes only
// if after <= the number of the session's last executed request < number.
struct Sequence {
  static constexpr std::string_view kName = "sequence";
  std::uint64_t number = 0;
  std::uint64_t after = 0;
  FURROW_RECORD(Sequence, number, after)
};

inline constexpr std::uint32_t kDefaultLossLimitPpm = 100'000;
inline constexpr std::uint32_t kNoLossLimitPpm = 1'000'000;

// Signed by the owner key. Sets the share of the equity that the trade keys' fills may lose in a day, and refills their
// budget.
struct SetTradeKeyLossLimit {
  static constexpr std::string_view kName = "set_trade_key_loss_limit";
  std::uint32_t loss_limit_ppm = 0;
  FURROW_RECORD(SetTradeKeyLossLimit, loss_limit_ppm)
};

// A Transfer that is rejected if the recipient has no account, so a mistyped key loses nothing.
struct TransferToExistingAccount {
  static constexpr std::string_view kName = "transfer_to_existing_account";
  PublicKey recipient;
  Amount amount = 0;
  FURROW_RECORD(TransferToExistingAccount, recipient, amount)
};

// A Withdraw that names where the bridge pays. Signed by the owner key.
struct WithdrawTo {
  static constexpr std::string_view kName = "withdraw_to";
  Amount amount = 0;
  Bytes destination;  // From 1 to kMaxDestinationBytes, which only the bridge interprets.
  FURROW_RECORD(WithdrawTo, amount, destination)
};

inline constexpr std::uint32_t kDefaultMaxSlippagePpm = 10'000;

// Waits outside the book until the mark price reaches trigger_price. It then becomes a good_till_cancel order at
// limit_price or, without that, an immediate_or_cancel order within max_slippage_ppm of the mark price.
struct PlaceTriggerOrder {
  static constexpr std::string_view kName = "place_trigger_order";
  MarketId market;
  Side side{};
  TriggerKind kind{};
  Price trigger_price;
  ClientOrderId client_order_id;
  std::optional<Quantity> quantity;  // If absent, the position when it fires. That needs is_reduce_only.
  std::optional<Price> limit_price;
  std::uint32_t max_slippage_ppm = kDefaultMaxSlippagePpm;
  bool is_reduce_only = true;
  FURROW_RECORD(PlaceTriggerOrder, market, side, kind, trigger_price, client_order_id, quantity, limit_price,
                max_slippage_ppm, is_reduce_only)
};

// Cancels a trigger order, or the resting order that it has become. No other cancel removes a trigger order.
struct CancelTriggerOrder {
  static constexpr std::string_view kName = "cancel_trigger_order";
  ClientOrderId client_order_id;
  FURROW_RECORD(CancelTriggerOrder, client_order_id)
};

// A reduce-only trigger order for the lots that its entry order has filled.
struct ExitOrder {
  TriggerKind kind{};
  Price trigger_price;
  ClientOrderId client_order_id;
  std::optional<Price> limit_price;
  std::uint32_t max_slippage_ppm = kDefaultMaxSlippagePpm;
  FURROW_RECORD(ExitOrder, kind, trigger_price, client_order_id, limit_price, max_slippage_ppm)
};

// An entry order with a stop-loss, a take-profit or one of each. Either all are placed, or none.
struct PlaceBracketOrder {
  static constexpr std::string_view kName = "place_bracket_order";
  MarketId market;
  Side side{};
  TimeInForce time_in_force{};
  Price price;
  Quantity quantity;
  ClientOrderId client_order_id;
  UnixTimeMs good_till_ms = 0;
  std::vector<ExitOrder> exits;
  FURROW_RECORD(PlaceBracketOrder, market, side, price, quantity, client_order_id, exits, time_in_force, good_till_ms)

  [[nodiscard]] PlaceOrder get_entry() const {
    return {market, side, price, quantity, client_order_id, time_in_force, false, good_till_ms};
  }
};

// Raises the account's initial margin in one market to at least 1 / max_leverage. A trade key can only lower the limit.
struct SetLeverageLimit {
  static constexpr std::string_view kName = "set_leverage_limit";
  MarketId market;
  Leverage max_leverage = kNoLeverageLimit;
  FURROW_RECORD(SetLeverageLimit, market, max_leverage)
};

using Action =
    std::variant<PlaceOrder, CancelOrder, ReplaceOrder, CancelOrderById, CancelAll, ScheduleCancelAll, Deposit,
                 Withdraw, Transfer, AddTradeKey, RevokeTradeKey, UpdateOraclePrices, CancelAllInMarket, DepositOnce,
                 FundInsurance, Sequence, SetTradeKeyLossLimit, TransferToExistingAccount, WithdrawTo,
                 PlaceTriggerOrder, PlaceBracketOrder, CancelTriggerOrder, SetLeverageLimit>;

// A Sequence does not count.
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

// Returns null if `request` belongs to no session.
[[nodiscard]] inline const Sequence* find_sequence(const RequestBody& request) {
  return request.actions.empty() ? nullptr : std::get_if<Sequence>(&request.actions.back());
}

// Returns the actions without the request's Sequence. A request of a session that has none is a no-op.
[[nodiscard]] inline std::span<const Action> get_payload_actions(const RequestBody& request) {
  return std::span{request.actions}.first(request.actions.size() - (find_sequence(request) != nullptr ? 1 : 0));
}

// Returns whether a Sequence is not the last action, or does not have after < number.
[[nodiscard]] inline bool has_invalid_sequence(const RequestBody& request) {
  const Sequence* const sequence = find_sequence(request);
  return (sequence != nullptr && sequence->after >= sequence->number) ||
         std::ranges::any_of(get_payload_actions(request),
                             [](const Action& action) { return std::holds_alternative<Sequence>(action); });
}

// An action costs the same whatever its size. A destination of up to this size is only rejected.
inline constexpr std::size_t kMaxEncodedDestinationBytes = 2 * kMaxDestinationBytes;

[[nodiscard]] inline bool has_oversized_destination(const RequestBody& request) {
  return std::ranges::any_of(request.actions, [](const Action& action) {
    const auto* withdrawal = std::get_if<WithdrawTo>(&action);
    return withdrawal != nullptr && withdrawal->destination.size() > kMaxEncodedDestinationBytes;
  });
}

[[nodiscard]] inline bool is_cancel(const Action& action) {
  return std::holds_alternative<CancelOrder>(action) || std::holds_alternative<CancelOrderById>(action) ||
         std::holds_alternative<CancelAll>(action) || std::holds_alternative<ScheduleCancelAll>(action) ||
         std::holds_alternative<CancelAllInMarket>(action) || std::holds_alternative<CancelTriggerOrder>(action);
}

// True for a no-op too.
[[nodiscard]] inline bool is_cancel_only(const RequestBody& request) {
  return std::ranges::all_of(get_payload_actions(request), is_cancel);
}

// Returns whether `action` is one of the bridge or of an oracle.
[[nodiscard]] inline bool is_system_action(const Action& action) {
  return std::holds_alternative<UpdateOraclePrices>(action) || std::holds_alternative<Deposit>(action) ||
         std::holds_alternative<DepositOnce>(action);
}

// Returns how many actions of its account's allowance `action` uses before it executes.
[[nodiscard]] inline std::size_t get_action_cost(const Action& action) {
  // A trigger order also pays for the order that it becomes.
  if (std::holds_alternative<PlaceTriggerOrder>(action)) return 2;
  if (const auto* bracket = std::get_if<PlaceBracketOrder>(&action)) return 1 + (2 * bracket->exits.size());
  const auto* update = std::get_if<UpdateOraclePrices>(&action);
  return 1 + (update != nullptr ? update->prices.size() : 0);
}

[[nodiscard]] inline std::size_t get_request_cost(const RequestBody& request) {
  std::size_t cost = 0;
  for (const Action& action : get_payload_actions(request)) cost += get_action_cost(action);
  return std::max<std::size_t>(cost, 1);
}

}  // namespace furrow::exchange
