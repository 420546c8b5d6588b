#pragma once

#include <optional>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"
#include "exchange_api/actions.h"
#include "exchange_api/events.h"
#include "exchange_api/state_queries.h"

namespace furrow::exchange {

struct ExchangeConfig;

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

struct LeverageLimitInfo {
  MarketId market;
  Leverage max_leverage = 0;
  FURROW_RECORD(LeverageLimitInfo, market, max_leverage)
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
  Amount withdrawable_amount = 0;  // The limit of a withdrawal or a transfer.
  std::uint32_t trade_key_loss_limit_ppm = 0;
  Amount trade_key_loss_budget = 0;                // What the fills of the trade keys' orders may still lose.
  std::vector<TriggerOrderInfo> trigger_orders;    // By client_order_id.
  std::vector<std::uint16_t> subaccounts;          // Their indexes, ascending.
  std::vector<LeverageLimitInfo> leverage_limits;  // By market.
  FURROW_RECORD(AccountInfo, id, owner, collateral, equity, initial_margin, maintenance_margin, order_margin,
                open_order_count, cancel_all_deadline_ms, last_sequence, last_fill_height, positions, trade_keys,
                remaining_allowance, allowance_capacity, allowance_per_minute, withdrawable_amount,
                trade_key_loss_limit_ppm, trade_key_loss_budget, trigger_orders, subaccounts, leverage_limits)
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
  UnixTimeMs delisting_time_ms = 0;             // Unless it is 0, the market accepts only reduce-only orders.
  FURROW_RECORD(MarketInfo, market, mark_price, is_stale, funding_rate_ppm, funding_index, open_interest, status,
                oracle_price, predicted_funding_rate_ppm, delisting_time_ms)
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
  WithdrawalId last_withdrawal_id;
  FURROW_RECORD(ExchangeTotals, account_count, resting_order_count, last_order_id, last_trade_id, net_deposits,
                insurance_fund, funding_balance, uncovered_deficit, last_withdrawal_id)
};

// The retry_after_ms of a request that the account's allowance will never cover.
inline constexpr std::uint32_t kInfiniteWaitMs = UINT32_MAX;

// Whether a validator should accept a request from a client.
struct RequestAdmission {
  // too_many_actions, unknown_account, unauthorized or rate_limited. Absent if the request should be accepted.
  std::optional<RejectReason> refusal;
  // The account whose allowance pays. Absent if the signer may not act for it, and for the bridge and the oracles.
  std::optional<AccountId> account;
  std::uint32_t retry_after_ms = 0;  // For rate_limited.
  bool is_free = false;              // It releases resources, and so takes nothing from the allowance.
  // A lower bound of the account's available actions, up to what its equity earns in a minute. Dividing capital among
  // accounts, or moving it between them, does not multiply these.
  std::uint32_t funded_action_count = 0;
  // A request with either of these two is skipped, and has no `refusal`.
  bool is_superseded = false;          // Its session has reached its number.
  bool is_session_table_full = false;  // Its session has no record, and none is free.
};

// Reads the state at one height. Thread-safe. The work of a call is proportional to the size of its result.
class ExchangeReader {
 public:
  virtual ~ExchangeReader() = default;

  // Applies the rules of authorization and allowance as of `time_ms`. `pending_cost` is the sum of get_request_cost()
  // over the account's requests that the caller has accepted and that this state does not include yet: over the free
  // ones if `request` is free, and otherwise over the others.
  [[nodiscard]] virtual RequestAdmission check_request(const RequestBody& request, UnixTimeMs time_ms,
                                                       std::uint32_t pending_cost) const = 0;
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

  // The defaults below are for the rules versions without changes and without state proofs.

  // Returns this state's configuration, or null for that of the genesis.
  [[nodiscard]] virtual const ExchangeConfig* find_config() const { return nullptr; }
  // Returns the ascending indexes of the state pages that prove the answer to `query`.
  [[nodiscard]] virtual Result<std::vector<std::uint32_t>, ProofRefusal> list_proof_pages(
      const StateQuery& /*query*/) const {
    return ProofRefusal::unsupported_rules;
  }
  // Returns the height at which the levels of a BookQuery were copied, or 0 if there is no such copy.
  [[nodiscard]] virtual Height get_book_height(MarketId /*market*/) const { return {}; }
};

}  // namespace furrow::exchange
