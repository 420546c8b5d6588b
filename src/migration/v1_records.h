#pragma once

#include "exchange/arithmetic.h"
#include "exchange_api/events.h"
#include "migration/index.h"

// The records of the exchange's hashed tables in version 1. Their bytes define that version's state hash.
namespace furrow::migration::v1 {

using exchange::AccountId, exchange::Amount, exchange::ClientOrderId, exchange::Event, exchange::Int128,
    exchange::MarketId, exchange::OrderId, exchange::Price, exchange::Quantity, exchange::Side;
using exchange::apply_rate, exchange::divide_rounding_up, exchange::get_magnitude, exchange::kMaxPrice,
    exchange::kPartsPerMillion, exchange::saturate_amount;

struct Globals {
  Int128 net_deposits;
  Int128 insurance_fund_change;
  Int128 funding_balance;
  OrderId last_order_id;
  exchange::TradeId last_trade_id;
  std::uint64_t recorded_cancel_number;
  Height height;
  UnixTimeMs time_ms;
  std::uint64_t match_step_count;
  std::uint64_t bulk_cancel_budget;
  std::uint64_t margin_check_cursor;
};

struct Market {
  std::int64_t funding_index;
  std::int64_t premium_sum_ppm;
  std::uint64_t open_interest;
  Price oracle_price;
  std::int32_t funding_rate_ppm : 31;
  std::uint32_t is_fresh : 1;
};

struct OracleReport {
  UnixTimeMs publish_time_ms;
  std::uint64_t price;
};

struct FundingClock {
  std::uint64_t interval_number;
  std::int64_t sample_count;
};

struct Account {
  Int128 collateral;
  Amount order_margin;
  std::uint64_t last_sequence;
  UnixTimeMs cancel_all_deadline_ms;
  std::uint32_t order_count;
  std::uint32_t recorded_cancel_count;
  std::uint32_t rate_window;
  std::uint32_t rate_usage;
  Slot portfolio;
  std::uint32_t trade_key_count : 31;
  std::uint32_t has_unfinished_cancel_all : 1;
};

struct TradeKey {
  PublicKey key;
  AccountId account;
  std::uint32_t is_active;
};

struct Order {
  OrderId id;
  ClientOrderId client_order_id;
  std::uint64_t resting_lots : 48;
  std::uint64_t market_index : 13;
  std::uint64_t is_sell : 1;
  std::uint64_t is_post_only : 1;
  std::uint64_t is_reduce_only : 1;
  std::uint64_t filled_lots : 48;
  std::uint64_t good_till_high_bits : 16;
  std::uint32_t good_till_low_bits;
  Price price;  // 0 in a released slot.
  AccountId account;
  std::uint32_t margin_per_lot;

  [[nodiscard]] Int128 get_margin() const { return Int128{resting_lots} * margin_per_lot; }
  [[nodiscard]] UnixTimeMs get_good_till_ms() const {
    return (UnixTimeMs{good_till_high_bits} << 32U) | good_till_low_bits;
  }
  [[nodiscard]] Side get_side() const { return is_sell != 0 ? Side::sell : Side::buy; }
};

struct RecordedCancel {
  ClientOrderId client_order_id;
  UnixTimeMs expiry_ms;
  std::uint64_t number;
  AccountId account;
  std::uint32_t is_active;
};

struct Position {
  Int128 cost;
  std::int64_t size;  // 0 in a released slot.
  std::int64_t funding_index;
  AccountId account;
  std::uint32_t market_index;
  std::uint64_t entry_price;

  [[nodiscard]] Side get_side() const { return size > 0 ? Side::buy : Side::sell; }
};

// It exists from an account's first fill.
struct Portfolio {
  Height last_fill_height;
  Height previous_fill_height;
  AccountId account;
  std::uint32_t position_count;
};

// `record` is an Order or a Position.
[[nodiscard]] MarketId get_market_id(const auto& record) { return {static_cast<std::uint16_t>(record.market_index)}; }

}  // namespace furrow::migration::v1
