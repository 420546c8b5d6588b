#pragma once

// The hashed records that state proofs expose. Their bytes are a public format: FURROW_RECORD lists the public fields,
// from which the clients' decoders and docs/encoding.md are generated. A record is initially all zero, and `reserved`
// stays so. provable_tables.h has their positions.

#include <bit>

#include "common/bytes.h"
#include "exchange/lot_values.h"
#include "exchange/uint48.h"

namespace furrow::exchange {

static_assert(std::endian::native == std::endian::little);

// The index of a record in a Pool.
using Slot = std::uint32_t;
inline constexpr Slot kNoSlot = 0;

// The first page of the hashed state. `rules_version` is 0 before the first block and under kFirstRulesVersion.
struct StateVersion {
  std::uint64_t reserved;  // kFirstRulesVersion stores another record in these bytes.
  std::uint64_t rules_version;
  FURROW_RECORD(StateVersion, rules_version)
};

struct PoolHeader {
  Slot last_slot;  // The highest slot that was ever allocated.
  Slot first_free_slot;
  std::uint32_t used_count;
  FURROW_RECORD(PoolHeader, used_count)
};

// The last of the exchange's own steps that the current block has run.
enum class BlockStep : std::uint32_t { timed_cancels, oracle_prices, liquidations };

struct Globals {
  Int128 net_deposits;
  Int128 insurance_fund_change;  // Since genesis.
  Int128 funding_balance;
  OrderId last_order_id;
  TradeId last_trade_id;
  Height height;
  UnixTimeMs time_ms;
  Height last_trade_height;  // This and the next are the highest of those in any Market.
  Height last_price_height;
  Height upgrade_height;            // The last block of the rules versions without MarketStreamAdvanced; 0 for none.
  OrderId previous_block_order_id;  // last_order_id before this block.
  UnixTimeMs previous_time_ms;      // Of the previous block, or time_ms in the first one.
  std::uint32_t bulk_cancel_budget;
  BlockStep block_step;
  std::uint32_t is_request_log_congested;
  Slot pass_cursor;  // The next portfolio of the liquidation pass; kNoSlot between passes.
  WithdrawalId last_withdrawal_id;
  TriggerId last_trigger_id;
  AccountId trigger_account_cursor;  // The next account whose trigger orders have their capital checked.
  MarketId trigger_market_cursor;    // The next market whose turn it is to fire a trigger order.
  std::uint16_t rules_version;       // Of the last block. Version 5 leaves it 0, so test it with has_rules().
  std::array<std::uint8_t, 96> reserved;
  FURROW_RECORD(Globals, net_deposits, insurance_fund_change, funding_balance, last_order_id, last_trade_id, height,
                time_ms, last_trade_height, last_price_height, upgrade_height, last_withdrawal_id)

  // Returns whether the rules that `first_version` introduced apply. That is above kMinRulesVersion.
  [[nodiscard]] bool has_rules(std::uint32_t first_version) const { return rules_version >= first_version; }
};
static_assert(sizeof(Globals) == 256);

// The part of a market's state that orders and fills read.
struct Market {
  std::int64_t funding_index;
  std::uint64_t open_interest;
  Price mark_price;  // Both prices are 0 until their first change; see apply_initial_price().
  Price oracle_price;
  std::uint16_t is_stale;
  std::uint16_t is_disputed;
  std::uint32_t stale_seconds;
  Height last_trade_height;  // The latest block with an event of each MarketStreamKind.
  Height last_price_height;
  UnixTimeMs delisting_time_ms;  // 0 for none.
  std::uint8_t is_halted;
  std::uint8_t is_delisted;
  std::array<std::uint8_t, 6> reserved;
  FURROW_RECORD(Market, funding_index, open_interest, mark_price, oracle_price, is_stale, is_disputed, stale_seconds,
                last_trade_height, last_price_height, delisting_time_ms, is_halted, is_delisted)
};
static_assert(sizeof(Market) == 64);

struct MarketDetails {
  UnixTimeMs valid_until_ms;  // Of the oracle price; 0 until there is one.
  UnixTimeMs last_active_ms;  // While the reported status is not active.
  std::int64_t premium_sum_ppm;
  std::int64_t sample_count;
  std::int32_t funding_rate_ppm;
  std::uint32_t status_number;  // The status of the last MarketStatusChanged plus 1, or 0 for none.
  std::int64_t mark_remainder;  // The part of a tick that the mark price's steps owe, in 2^-20 ticks.
  std::array<std::uint8_t, 16> reserved;
  FURROW_RECORD(MarketDetails, premium_sum_ppm, sample_count, funding_rate_ppm)

  [[nodiscard]] std::int32_t compute_funding_rate(const Market& market) const {
    return market.is_stale != 0 || sample_count == 0 ? 0 : static_cast<std::int32_t>(premium_sum_ppm / sample_count);
  }
};
static_assert(sizeof(MarketDetails) == 64);

// Describes the latest copy of a market's best levels.
struct BookHeader {
  Height height;
  UnixTimeMs time_ms;
  std::uint8_t may_include_cancelled_orders;
  std::array<std::uint8_t, 47> reserved;
  FURROW_RECORD(BookHeader, height, time_ms, may_include_cancelled_orders)
};
static_assert(sizeof(BookHeader) == 64);

struct BookLevelRecord {
  Quantity quantity;
  Price price;  // 0 after a side's last level.
  std::uint32_t order_count;
  FURROW_RECORD(BookLevelRecord, quantity, price, order_count)
};
static_assert(sizeof(BookLevelRecord) == 16);

// The slot is the account id plus 1. The keys form a list in ascending order of their SHA-256 digests, so that two
// neighbors prove the absence of another key. Slot 0 has no key, and starts the list.
struct OwnerKey {
  PublicKey key;
  Slot next_slot;
  std::uint32_t is_active;
  Slot next_subaccount_slot;  // A circular list of a parent and its subaccounts; kNoSlot in any other record.
  std::array<std::uint8_t, 20> reserved;
  FURROW_RECORD(OwnerKey, key, next_slot, is_active, next_subaccount_slot)

  [[nodiscard]] bool is_used() const { return is_active != 0; }
};
static_assert(sizeof(OwnerKey) == 64);

// An order or a cancel uses only the first cache line.
struct Account {
  Int128 collateral;
  Amount order_margin;  // The sum of Order::get_margin() over the account's live orders.
  std::uint64_t last_sequence;
  UnixTimeMs cancel_all_deadline_ms;
  std::uint32_t order_count;  // Includes the cancelled orders that await their removal.
  std::uint32_t cancelled_order_count;
  std::uint32_t allowance_period;  // Of the last refill, modulo 2^32.
  std::int32_t allowance_points;   // Allowance defines their meaning.
  Slot portfolio;                  // kNoSlot until the first fill.
  std::uint8_t has_position;
  std::uint8_t has_leverage_limit;
  std::uint16_t overdraft_points;
  std::uint32_t trade_key_count;
  std::uint32_t trade_key_loss_limit_ppm;
  Amount trade_key_loss;  // What LossBudget had not refilled at the following time.
  UnixTimeMs trade_key_loss_time_ms;
  std::uint32_t trigger_order_count;
  std::uint32_t leverage_limit_count;
  Amount earlier_key_loss;  // A previous trade_key_loss and its time.
  UnixTimeMs earlier_key_loss_time_ms;
  std::array<std::uint8_t, 16> reserved;
  FURROW_RECORD(Account, collateral, order_margin, last_sequence, cancel_all_deadline_ms, order_count,
                cancelled_order_count, allowance_period, allowance_points, portfolio, has_position, trade_key_count,
                trade_key_loss_limit_ppm, trade_key_loss, trade_key_loss_time_ms, trigger_order_count,
                leverage_limit_count, earlier_key_loss, earlier_key_loss_time_ms)

  [[nodiscard]] std::uint32_t get_live_order_count() const { return order_count - cancelled_order_count; }
  // Each of these orders needs equity_per_order.
  [[nodiscard]] std::uint32_t count_funded_orders() const { return get_live_order_count() + trigger_order_count; }
  // While this is true the account's orders cannot fill.
  [[nodiscard]] bool is_cancel_all_due(UnixTimeMs time_ms) const {
    return cancel_all_deadline_ms != 0 && cancel_all_deadline_ms <= time_ms;
  }
};
static_assert(sizeof(Account) == 128);

// The part of an account that exists from its first fill.
struct Portfolio {
  Height last_fill_height;
  Height previous_fill_height;  // The latest block with a fill before last_fill_height.
  AccountId account;
  std::uint32_t position_count;
  std::array<std::uint8_t, 40> reserved;
  FURROW_RECORD(Portfolio, last_fill_height, previous_fill_height, account, position_count)
};
static_assert(sizeof(Portfolio) == 64);

struct TradeKey {
  PublicKey key;
  AccountId account;
  std::uint32_t is_active;
  std::array<std::uint8_t, 24> reserved;
  FURROW_RECORD(TradeKey, key, account, is_active)

  [[nodiscard]] bool is_used() const { return is_active != 0; }
};
static_assert(sizeof(TradeKey) == 64);

struct LeverageLimit {
  AccountId account;
  std::uint16_t market_index;
  Leverage max_leverage;  // 0 in a released slot.
  std::array<std::uint8_t, 8> reserved;
  FURROW_RECORD(LeverageLimit, account, market_index, max_leverage)

  [[nodiscard]] bool is_used() const { return max_leverage != kNoLeverageLimit; }
};
static_assert(sizeof(LeverageLimit) == 16);

struct Position {
  Int128 cost;          // Of the open lots; never negative.
  SignedQuantity size;  // 0 in a released slot.
  std::int64_t funding_index;
  AccountId account;
  std::uint32_t market_index;
  std::uint64_t base_lots;  // The least |size| since the last renewal, which is a fill that opens or doubles it.
  TradeId renewal_trade_id;
  UnixTimeMs increase_time_ms;  // Of the last fill that opened any lots.
  FURROW_RECORD(Position, cost, size, funding_index, account, market_index)

  [[nodiscard]] bool is_used() const { return size != 0; }
  [[nodiscard]] MarketId get_market() const { return MarketId{static_cast<std::uint16_t>(market_index)}; }
  // The side of the trades that increase the position.
  [[nodiscard]] Side get_side() const { return size > 0 ? Side::buy : Side::sell; }
  [[nodiscard]] Int128 get_signed_cost() const { return size > 0 ? cost : -cost; }
  [[nodiscard]] Int128 compute_unrealized_profit(const LotValues& values) const {
    return (Int128{size} * values.mark_price) - get_signed_cost();
  }
  [[nodiscard]] Int128 compute_unsettled_funding(const LotValues& values) const {
    return apply_rate(size, values.funding_index - funding_index);
  }
};
static_assert(sizeof(Position) == 64);

// A resting order. Queue links and index entries are derived, so placing or cancelling one dirties one hashed page
// here.
struct Order {
  OrderId id;
  ClientOrderId client_order_id;
  Price price;  // 0 in a released slot.
  AccountId account;
  std::uint32_t margin_per_lot;
  std::uint16_t market_index;
  Uint48 resting_lots;
  Uint48 filled_lots;
  Uint48 closing_lots;  // The resting lots that reserve no margin because they close the position.
  Uint48 good_till_ms;
  std::uint8_t is_sell;
  std::uint8_t is_post_only;
  std::uint8_t is_reduce_only;
  std::uint8_t is_from_trade_key;        // A trade key placed it, or replaced it last.
  std::uint8_t is_detached;              // See DetachedOrders.
  std::uint8_t has_exits;                // It is the entry of a bracket order.
  std::uint8_t is_fired;                 // A trigger order placed it. Version 5 leaves it 0.
  std::uint8_t is_replaced_owner_order;  // A trade key only replaced it. Version 5 leaves it 0.
  std::array<std::uint8_t, 2> reserved;
  FURROW_RECORD(Order, id, client_order_id, price, account, margin_per_lot, market_index, resting_lots, filled_lots,
                good_till_ms, is_sell, is_post_only, is_reduce_only)

  [[nodiscard]] bool is_used() const { return price.value != 0; }
  [[nodiscard]] MarketId get_market() const { return MarketId{market_index}; }
  [[nodiscard]] Side get_side() const { return is_sell != 0 ? Side::sell : Side::buy; }
  [[nodiscard]] Quantity get_resting_quantity() const { return Quantity{resting_lots}; }
  [[nodiscard]] Int128 get_margin() const { return Int128{resting_lots - closing_lots} * margin_per_lot; }
  [[nodiscard]] bool is_closing() const { return is_reduce_only != 0 || closing_lots != 0; }
  [[nodiscard]] UnixTimeMs get_good_till_ms() const { return good_till_ms; }
  [[nodiscard]] bool is_expired(UnixTimeMs time_ms) const { return good_till_ms != 0 && good_till_ms <= time_ms; }
};
static_assert(sizeof(Order) == 64);

struct TriggerOrder {
  TriggerId id;
  ClientOrderId client_order_id;
  ClientOrderId entry_client_order_id;
  TriggerId first_exit_id;  // Common to the exits of one entry; 0 in any other order.
  Price trigger_price;      // 0 in a released slot.
  Price limit_price;        // 0 for an immediate-or-cancel order within max_slippage_ppm.
  std::uint32_t max_slippage_ppm;
  AccountId account;
  std::uint16_t market_index;
  Uint48 lots;  // 0 makes an exit inactive, and gives any other order the whole position.
  std::uint8_t is_sell;
  std::uint8_t is_take_profit;
  std::uint8_t is_reduce_only;
  std::uint8_t is_exit;
  std::uint8_t has_open_entry;
  std::uint8_t is_from_trade_key;
  std::uint16_t trade_key_tag;  // Of the key that placed it; 0 for the owner key and under version 5.
  FURROW_RECORD(TriggerOrder, id, client_order_id, entry_client_order_id, trigger_price, limit_price, max_slippage_ppm,
                account, market_index, lots, is_sell, is_take_profit, is_reduce_only, is_exit)

  [[nodiscard]] bool is_used() const { return trigger_price.value != 0; }
  [[nodiscard]] bool is_active() const { return is_exit == 0 || lots != 0; }
  [[nodiscard]] MarketId get_market() const { return MarketId{market_index}; }
  [[nodiscard]] Side get_side() const { return is_sell != 0 ? Side::sell : Side::buy; }
  [[nodiscard]] bool fires_on_rise() const { return is_sell == is_take_profit; }
  // Returns the ticks by which `price` has passed the trigger price, which are negative until it has reached that.
  [[nodiscard]] std::int64_t compute_overshoot(Price price) const {
    return (fires_on_rise() ? 1 : -1) * (std::int64_t{price.value} - trigger_price.value);
  }
};
static_assert(sizeof(TriggerOrder) == 64);

}  // namespace furrow::exchange
