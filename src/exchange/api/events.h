#pragma once

// What execution reports. Each action except Sequence ends with exactly one outcome event, which carries its
// action_index; the events between two outcomes are effects of the later action. The exchange's own steps emit events
// without an action.

#include <optional>
#include <string_view>
#include <variant>

#include "common/bytes.h"
#include "common/extensible_variant_codec.h"
#include "common/inline_bytes.h"
#include "exchange_api/types.h"

namespace furrow::exchange {

// already_cancelled, cancel_all_in_progress, open_interest_limit and withdrawals_suspended occur only in the history of
// earlier rules versions.
BOOST_DEFINE_FIXED_ENUM_CLASS(RejectReason, std::uint8_t, too_many_actions, unknown_account, unauthorized, rate_limited,
                              unknown_market, invalid_price, invalid_quantity, invalid_time, invalid_amount,
                              duplicate_client_order_id, already_cancelled, cancel_all_in_progress, unknown_order,
                              post_only_would_cross, fill_or_kill_unfilled, reduce_only_would_increase,
                              insufficient_margin, account_order_limit, exchange_order_limit, open_interest_limit,
                              account_limit, trade_key_limit, duplicate_trade_key, unknown_trade_key, self_transfer,
                              too_many_prices, position_limit, market_stale, price_outside_band, duplicate_deposit,
                              withdrawals_suspended, deposit_below_entry_fee, below_min_notional, invalid_recipient,
                              unknown_recipient, invalid_destination, invalid_slippage, invalid_exits,
                              trigger_price_reached, trigger_order_limit, is_trigger_order, market_halted,
                              market_delisted, has_open_orders)

BOOST_DEFINE_FIXED_ENUM_CLASS(CancelReason, std::uint8_t, requested, replaced, cancel_all, expired, self_trade,
                              reduce_only, liquidation, insufficient_margin, price_outside_band, market_stale,
                              match_limit, below_min_notional, open_interest_limit, trade_key_loss_limit, order_limit,
                              entry_ended, exit_fired, market_delisted)

BOOST_DEFINE_FIXED_ENUM_CLASS(FillKind, std::uint8_t, trade, liquidation, deleverage)

// A market that is not active is paused: orders rest, but do not match. It is `stale` without a current oracle price,
// `mark_lagging` while its mark price is too far from that, and `disputed` while an unanswered oracle report is.
// The operators make it `halted` or `delisted`, and it then accepts no order.
BOOST_DEFINE_FIXED_ENUM_CLASS(MarketStatus, std::uint8_t, active, stale, mark_lagging, disputed, halted, delisted)

// An account and the number of this event among all events that name the account.
struct AccountStamp {
  AccountId id;
  AccountSequence sequence;
  FURROW_RECORD(AccountStamp, id, sequence)
};

// The action_index of the OrderPlaced that follows a TriggerOrderFired.
inline constexpr ActionIndex kNoActionIndex = UINT16_MAX;

// The outcome of PlaceOrder and PlaceBracketOrder, after the fills.
struct OrderPlaced {
  static constexpr std::string_view kName = "order_placed";
  ActionIndex action_index = 0;
  AccountStamp account;
  OrderId order_id;
  ClientOrderId client_order_id;
  MarketId market;
  Side side{};
  Price price;
  Quantity filled_quantity;
  Quantity resting_quantity;
  FURROW_RECORD(OrderPlaced, action_index, account, order_id, client_order_id, market, side, price, filled_quantity,
                resting_quantity)
};

// A resting order left the book. It is an outcome if and only if it has an action_index.
struct OrderCancelled {
  static constexpr std::string_view kName = "order_cancelled";
  std::optional<ActionIndex> action_index;
  AccountStamp account;
  OrderId order_id;
  ClientOrderId client_order_id;
  MarketId market;
  Side side{};
  Price price;
  Quantity cancelled_quantity;
  CancelReason reason{};
  FURROW_RECORD(OrderCancelled, action_index, account, order_id, client_order_id, market, side, price,
                cancelled_quantity, reason)
};

// The outcome of ReplaceOrder, after its fills. order_id equals old_order_id if the order kept its time priority.
struct OrderReplaced {
  static constexpr std::string_view kName = "order_replaced";
  ActionIndex action_index = 0;
  AccountStamp account;
  OrderId order_id;
  ClientOrderId client_order_id;
  MarketId market;
  Side side{};
  Price price;
  Quantity filled_quantity;  // Since the order was first placed.
  Quantity resting_quantity;
  OrderId old_order_id;
  Price old_price;
  Quantity old_resting_quantity;
  FURROW_RECORD(OrderReplaced, action_index, account, order_id, client_order_id, market, side, price, filled_quantity,
                resting_quantity, old_order_id, old_price, old_resting_quantity)
};

// One side of a fill. The account's collateral changed by realized_profit - fee - funding_payment.
struct FillParty {
  AccountStamp account;
  OrderId order_id;  // Both ids are 0 for a liquidated or deleveraged account.
  ClientOrderId client_order_id;
  Quantity remaining_quantity;  // Of the order, after this fill.
  SignedQuantity position = 0;  // After this fill.
  Amount fee = 0;
  Amount realized_profit = 0;
  Amount funding_payment = 0;
  Height previous_fill_height;  // The latest earlier block with a fill of this account; 0 for none.
  FURROW_RECORD(FillParty, account, order_id, client_order_id, remaining_quantity, position, fee, realized_profit,
                funding_payment, previous_fill_height)
};

// In a liquidation or deleverage fill the taker is the liquidated account. A deleverage fill bypasses the book.
struct Fill {
  static constexpr std::string_view kName = "fill";
  TradeId trade_id;
  FillKind kind{};
  MarketId market;
  Side taker_side{};
  Price price;
  Quantity quantity;
  FillParty maker;
  FillParty taker;
  FURROW_RECORD(Fill, trade_id, kind, market, taker_side, price, quantity, maker, taker)
};

// The outcome of an action that had no effect. `account` is absent unless the signer may act for an account.
struct ActionRejected {
  static constexpr std::string_view kName = "action_rejected";
  ActionIndex action_index = 0;
  std::optional<AccountStamp> account;
  RejectReason reason{};
  FURROW_RECORD(ActionRejected, action_index, account, reason)
};

// Only in the history of rules versions up to 4: a CancelOrder found no open order, and rejected its id until
// expiry_ms.
struct CancelRecorded {
  static constexpr std::string_view kName = "cancel_recorded";
  ActionIndex action_index = 0;
  AccountStamp account;
  ClientOrderId client_order_id;
  UnixTimeMs expiry_ms = 0;
  FURROW_RECORD(CancelRecorded, action_index, account, client_order_id, expiry_ms)
};

// The outcome of CancelAll. The remaining orders can no longer fill, and later blocks report their cancellation.
struct CancelAllAccepted {
  static constexpr std::string_view kName = "cancel_all_accepted";
  ActionIndex action_index = 0;
  AccountStamp account;
  std::uint32_t remaining_order_count = 0;
  FURROW_RECORD(CancelAllAccepted, action_index, account, remaining_order_count)
};

struct CancelAllScheduled {
  static constexpr std::string_view kName = "cancel_all_scheduled";
  ActionIndex action_index = 0;
  AccountStamp account;
  UnixTimeMs deadline_ms = 0;
  FURROW_RECORD(CancelAllScheduled, action_index, account, deadline_ms)
};

struct Deposited {
  static constexpr std::string_view kName = "deposited";
  ActionIndex action_index = 0;
  AccountStamp account;
  Amount amount = 0;
  FURROW_RECORD(Deposited, action_index, account, amount)
};

struct Withdrawn {
  static constexpr std::string_view kName = "withdrawn";
  ActionIndex action_index = 0;
  AccountStamp account;
  Amount amount = 0;
  FURROW_RECORD(Withdrawn, action_index, account, amount)
};

struct Transferred {
  static constexpr std::string_view kName = "transferred";
  ActionIndex action_index = 0;
  AccountStamp account;
  AccountStamp recipient;
  Amount amount = 0;
  FURROW_RECORD(Transferred, action_index, account, recipient, amount)
};

// The outcome of AddTradeKey and RevokeTradeKey.
struct TradeKeyChanged {
  static constexpr std::string_view kName = "trade_key_changed";
  ActionIndex action_index = 0;
  AccountStamp account;
  PublicKey trade_key;
  bool is_active = false;
  FURROW_RECORD(TradeKeyChanged, action_index, account, trade_key, is_active)
};

struct OraclePricesAccepted {
  static constexpr std::string_view kName = "oracle_prices_accepted";
  ActionIndex action_index = 0;
  FURROW_RECORD(OraclePricesAccepted, action_index)
};

struct MarkPriceUpdated {
  static constexpr std::string_view kName = "mark_price_updated";
  MarketId market;
  Price mark_price;
  bool is_stale = false;
  FURROW_RECORD(MarkPriceUpdated, market, mark_price, is_stale)
};

// Longs pay shorts when the rate is positive. A position settles its funding at its next fill.
struct FundingApplied {
  static constexpr std::string_view kName = "funding_applied";
  MarketId market;
  std::int32_t rate_ppm = 0;
  std::int64_t funding_index = 0;  // Cumulative funding per lot, in millionths of a unit of collateral.
  FURROW_RECORD(FundingApplied, market, rate_ppm, funding_index)
};

// Follows the cancellations and fills that reduced one position. `equity` and `maintenance_margin` are those before.
// The liquidation fee is the taker fee of those fills. Before rules version 5 it was a negative insurance_payment.
struct AccountLiquidated {
  static constexpr std::string_view kName = "account_liquidated";
  AccountStamp account;
  Amount equity = 0;
  Amount maintenance_margin = 0;
  Amount insurance_payment = 0;  // Added to the account's collateral.
  FURROW_RECORD(AccountLiquidated, account, equity, maintenance_margin, insurance_payment)
};

// The outcome of CancelAllInMarket. As after CancelAll, the remaining orders can no longer fill.
struct CancelAllInMarketAccepted {
  static constexpr std::string_view kName = "cancel_all_in_market_accepted";
  ActionIndex action_index = 0;
  AccountStamp account;
  MarketId market;
  std::uint32_t remaining_order_count = 0;
  FURROW_RECORD(CancelAllInMarketAccepted, action_index, account, market, remaining_order_count)
};

// A resting reduce-only order shrank with its position. It keeps its priority.
struct OrderReduced {
  static constexpr std::string_view kName = "order_reduced";
  AccountStamp account;
  OrderId order_id;
  ClientOrderId client_order_id;
  MarketId market;
  Side side{};
  Price price;
  Quantity cancelled_quantity;
  Quantity resting_quantity;  // Afterwards; never 0.
  FURROW_RECORD(OrderReduced, account, order_id, client_order_id, market, side, price, cancelled_quantity,
                resting_quantity)
};

// The quantity of an incoming order that neither filled nor rests. Precedes its OrderPlaced or OrderReplaced.
struct RemainderCancelled {
  static constexpr std::string_view kName = "remainder_cancelled";
  AccountStamp account;
  OrderId order_id;
  ClientOrderId client_order_id;
  MarketId market;
  Quantity cancelled_quantity;
  CancelReason reason{};
  FURROW_RECORD(RemainderCancelled, account, order_id, client_order_id, market, cancelled_quantity, reason)
};

// The account paid the insurance fund for a new account, trade key or leverage limit. Precedes the action's outcome.
struct EntryFeePaid {
  static constexpr std::string_view kName = "entry_fee_paid";
  AccountStamp account;
  Amount amount = 0;
  FURROW_RECORD(EntryFeePaid, account, amount)
};

struct InsuranceFunded {
  static constexpr std::string_view kName = "insurance_funded";
  ActionIndex action_index = 0;
  AccountStamp account;
  Amount amount = 0;
  FURROW_RECORD(InsuranceFunded, action_index, account, amount)
};

// Follows a block's liquidations. The status holds for the block's takers, and until the next such event.
struct MarketStatusChanged {
  static constexpr std::string_view kName = "market_status_changed";
  MarketId market;
  MarketStatus status{};
  Price oracle_price;
  FURROW_RECORD(MarketStatusChanged, market, status, oracle_price)
};

// Ends the receipt of a request that has a Sequence. No other request of the session with a number above
// previous_number, and up to that of this request, has executed or will execute.
struct SessionAdvanced {
  static constexpr std::string_view kName = "session_advanced";
  std::uint64_t previous_number = 0;
  FURROW_RECORD(SessionAdvanced, previous_number)
};

BOOST_DEFINE_FIXED_ENUM_CLASS(MarketStreamKind, std::uint8_t, trades, prices)

// A block ends with one of these for each market stream that has events in it, so that a client can prove that it has
// received them all. The stream of all markets has no `market`.
struct MarketStreamAdvanced {
  static constexpr std::string_view kName = "market_stream_advanced";
  MarketStreamKind kind{};
  std::optional<MarketId> market;
  std::uint32_t event_count = 0;  // In this block.
  Height previous_height;         // The latest earlier block with an event of the stream; 0 for none.
  FURROW_RECORD(MarketStreamAdvanced, kind, market, event_count, previous_height)
};

struct TradeKeyLossLimitSet {
  static constexpr std::string_view kName = "trade_key_loss_limit_set";
  AccountStamp account;
  ActionIndex action_index = 0;
  std::uint32_t loss_limit_ppm = 0;
  FURROW_RECORD(TradeKeyLossLimitSet, account, action_index, loss_limit_ppm)
};

// A block ends with one of these two for each Withdrawn, and for each Deposited of a DepositOnce. account_id and
// account_sequence are the stamp of that event.
struct WithdrawalRecorded {
  static constexpr std::string_view kName = "withdrawal_recorded";
  WithdrawalId withdrawal_id;
  PublicKey owner;
  InlineBytes<kMaxDestinationBytes> destination;  // `owner` for a Withdraw.
  Amount amount = 0;
  AccountId account_id;
  AccountSequence account_sequence;
  FURROW_RECORD(WithdrawalRecorded, withdrawal_id, owner, destination, amount, account_id, account_sequence)
};

struct DepositRecorded {
  static constexpr std::string_view kName = "deposit_recorded";
  std::uint64_t deposit_id = 0;
  PublicKey owner;
  Amount amount = 0;
  AccountId account_id;
  AccountSequence account_sequence;
  FURROW_RECORD(DepositRecorded, deposit_id, owner, amount, account_id, account_sequence)
};

struct TriggerOrderInfo {
  TriggerId trigger_id;
  ClientOrderId client_order_id;
  MarketId market;
  Side side{};
  TriggerKind kind{};
  Price trigger_price;
  std::optional<Quantity> quantity;  // Absent for the whole position. 0 while an exit awaits a fill of its entry.
  std::optional<Price> limit_price;
  std::uint32_t max_slippage_ppm = 0;
  bool is_reduce_only = false;
  std::optional<ClientOrderId> entry_client_order_id;  // Of an exit.
  FURROW_RECORD(TriggerOrderInfo, trigger_id, client_order_id, market, side, kind, trigger_price, quantity, limit_price,
                max_slippage_ppm, is_reduce_only, entry_client_order_id)
};

// The outcome of PlaceTriggerOrder. An exit's has no action_index, and precedes the fills of its entry.
struct TriggerOrderPlaced {
  static constexpr std::string_view kName = "trigger_order_placed";
  AccountStamp account;
  std::optional<ActionIndex> action_index;
  TriggerOrderInfo order;
  FURROW_RECORD(TriggerOrderPlaced, account, action_index, order)
};

// An exit's quantity grew with a fill of its entry, or returned to 0 because no position is left.
struct TriggerOrderResized {
  static constexpr std::string_view kName = "trigger_order_resized";
  AccountStamp account;
  TriggerOrderInfo order;
  FURROW_RECORD(TriggerOrderResized, account, order)
};

// It is an outcome if and only if it has an action_index.
struct TriggerOrderCancelled {
  static constexpr std::string_view kName = "trigger_order_cancelled";
  AccountStamp account;
  std::optional<ActionIndex> action_index;
  TriggerOrderInfo order;
  CancelReason reason{};
  FURROW_RECORD(TriggerOrderCancelled, account, action_index, order, reason)
};

// The trigger order became an order with its client_order_id. Unless that has a `rejection`, its events follow.
struct TriggerOrderFired {
  static constexpr std::string_view kName = "trigger_order_fired";
  AccountStamp account;
  TriggerOrderInfo order;
  Price mark_price;
  std::optional<RejectReason> rejection;
  FURROW_RECORD(TriggerOrderFired, account, order, mark_price, rejection)
};

// The outcome of a DepositOnce that more bridge keys must sign.
struct DepositApproved {
  static constexpr std::string_view kName = "deposit_approved";
  ActionIndex action_index = 0;
  std::uint64_t deposit_id = 0;
  std::uint8_t approval_count = 0;  // Including this one.
  FURROW_RECORD(DepositApproved, action_index, deposit_id, approval_count)
};

struct LeverageLimitSet {
  static constexpr std::string_view kName = "leverage_limit_set";
  AccountStamp account;
  ActionIndex action_index = 0;
  MarketId market;
  Leverage max_leverage = kNoLeverageLimit;
  FURROW_RECORD(LeverageLimitSet, account, action_index, market, max_leverage)
};

using Event =
    std::variant<OrderPlaced, OrderCancelled, OrderReplaced, Fill, ActionRejected, CancelRecorded, CancelAllAccepted,
                 CancelAllScheduled, Deposited, Withdrawn, Transferred, TradeKeyChanged, OraclePricesAccepted,
                 MarkPriceUpdated, FundingApplied, AccountLiquidated, CancelAllInMarketAccepted, OrderReduced,
                 RemainderCancelled, EntryFeePaid, InsuranceFunded, MarketStatusChanged, SessionAdvanced,
                 MarketStreamAdvanced, TradeKeyLossLimitSet, WithdrawalRecorded, DepositRecorded, TriggerOrderPlaced,
                 TriggerOrderResized, TriggerOrderCancelled, TriggerOrderFired, DepositApproved, LeverageLimitSet>;

// Calls visit(stamp) for each AccountStamp of `event`, which is an Event or a const Event.
template <typename AnyEvent, typename Visitor>
void for_each_account_stamp(AnyEvent& event, Visitor&& visit) {
  std::visit(
      [&](auto& alternative) {
        if constexpr (requires { alternative.account.id; }) visit(alternative.account);
        if constexpr (requires { alternative.account->id; }) {
          if (alternative.account) visit(*alternative.account);
        }
        if constexpr (requires { alternative.recipient; }) visit(alternative.recipient);
        if constexpr (requires { alternative.maker; }) {
          visit(alternative.maker.account);
          visit(alternative.taker.account);
        }
      },
      event);
}

// Calls visit(AccountId, AccountSequence) for each account that `event` names: at most two, and they differ.
template <typename Visitor>
void for_each_account(const Event& event, Visitor&& visit) {
  for_each_account_stamp(event, [&](const AccountStamp& stamp) { visit(stamp.id, stamp.sequence); });
}

// Calls visit(MarketId, Side, Price, SignedQuantity) for each change that `event` makes to a book level's quantity.
template <typename Visitor>
void for_each_book_change(const Event& event, Visitor&& visit) {
  const auto report_change = [&](MarketId market, Side side, Price price, Quantity quantity, SignedQuantity sign) {
    if (quantity.value != 0) visit(market, side, price, sign * static_cast<SignedQuantity>(quantity.value));
  };
  if (const auto* placed = std::get_if<OrderPlaced>(&event)) {
    report_change(placed->market, placed->side, placed->price, placed->resting_quantity, 1);
  } else if (const auto* cancelled = std::get_if<OrderCancelled>(&event)) {
    report_change(cancelled->market, cancelled->side, cancelled->price, cancelled->cancelled_quantity, -1);
  } else if (const auto* reduced = std::get_if<OrderReduced>(&event)) {
    report_change(reduced->market, reduced->side, reduced->price, reduced->cancelled_quantity, -1);
  } else if (const auto* replaced = std::get_if<OrderReplaced>(&event)) {
    report_change(replaced->market, replaced->side, replaced->old_price, replaced->old_resting_quantity, -1);
    report_change(replaced->market, replaced->side, replaced->price, replaced->resting_quantity, 1);
  } else if (const auto* fill = std::get_if<Fill>(&event); fill != nullptr && fill->kind != FillKind::deleverage) {
    report_change(fill->market, get_opposite_side(fill->taker_side), fill->price, fill->quantity, -1);
  }
}

struct MarketStream {
  MarketStreamKind kind{};
  MarketId market;
};

// Returns the stream of one market that `event` belongs to.
[[nodiscard]] inline std::optional<MarketStream> find_market_stream(const Event& event) {
  using enum MarketStreamKind;
  if (const auto* fill = std::get_if<Fill>(&event)) return MarketStream{trades, fill->market};
  if (const auto* mark = std::get_if<MarkPriceUpdated>(&event)) return MarketStream{prices, mark->market};
  if (const auto* funding = std::get_if<FundingApplied>(&event)) return MarketStream{prices, funding->market};
  if (const auto* change = std::get_if<MarketStatusChanged>(&event)) return MarketStream{prices, change->market};
  return std::nullopt;
}

// Returns the index of the action whose outcome `event` is, or nothing if it is not an outcome.
[[nodiscard]] inline std::optional<ActionIndex> get_action_index(const Event& event) {
  return std::visit(
      [](const auto& alternative) -> std::optional<ActionIndex> {
        if constexpr (requires { alternative.action_index; }) {
          if (alternative.action_index != kNoActionIndex) return alternative.action_index;
        }
        return std::nullopt;
      },
      event);
}

// Sets every sequence number to 0, for display as a pending result.
inline void clear_sequence_numbers(Event& event) {
  for_each_account_stamp(event, [](AccountStamp& stamp) { stamp.sequence = {}; });
  std::visit(
      [](auto& alternative) {
        if constexpr (requires { alternative.order_id; }) alternative.order_id = {};
        if constexpr (requires { alternative.old_order_id; }) alternative.old_order_id = {};
        if constexpr (requires { alternative.order.trigger_id; }) alternative.order.trigger_id = {};
        if constexpr (requires { alternative.withdrawal_id; }) alternative.withdrawal_id = {};
        if constexpr (requires { alternative.account_sequence; }) alternative.account_sequence = {};
        if constexpr (requires { alternative.trade_id; }) {
          alternative.trade_id = {};
          alternative.maker.order_id = {};
          alternative.taker.order_id = {};
        }
      },
      event);
}

}  // namespace furrow::exchange

// Events from index 22 on carry their length and start with their AccountStamp members. A decoder can therefore skip an
// event that it does not know, and still check an account's sequence numbers.
template <>
struct furrow::Codec<furrow::exchange::Event> : ExtensibleVariantCodec<exchange::Event, 22, exchange::AccountStamp> {};
