#pragma once

// The exchange's state as logical records, independent of any table layout. A change of the rules converts the state
// through them.

#include <vector>

#include "exchange_api/types.h"
#include "protocol/request.h"

namespace furrow::migration {

using exchange::AccountId;
using exchange::AccountSequence;
using exchange::ClientOrderId;
using exchange::MarketId;
using exchange::OrderId;
using exchange::Price;
using exchange::Quantity;
using exchange::Side;
using exchange::SignedQuantity;
using exchange::TradeId;
using Int128 = __int128_t;

struct AccountRecord {
  PublicKey owner;
  Int128 collateral = 0;  // Negative for bad debt.
  AccountSequence last_sequence;
  UnixTimeMs cancel_all_deadline_ms = 0;
  bool has_unfinished_cancel_all = false;
  Height last_fill_height;      // 0 if the account has had no fill.
  Height previous_fill_height;  // The latest block with a fill before last_fill_height.
  std::vector<PublicKey> trade_keys;
  bool is_idle = false;  // It has had no position since the fund last covered all debt, and so pays for none.
  std::uint32_t allowance_period = 0;  // Of the last refill.
  std::int32_t allowance_points = 0;   // Used as of that period.
};

struct OracleReportRecord {
  UnixTimeMs publish_time_ms = 0;
  Price price;  // 0 until the first report.
};

struct MarketRecord {
  Price oracle_price;  // 0 until the oracles publish one.
  bool is_fresh = false;
  std::int64_t funding_index = 0;
  std::int32_t funding_rate_ppm = 0;        // Of the last funding interval.
  std::int32_t mean_premium_ppm = 0;        // Of the current funding interval so far.
  std::vector<OracleReportRecord> reports;  // By index in ExchangeConfig::oracle_keys.
  Price mark_price;                         // 0 stands for the oracle price.
  std::uint32_t stale_seconds = 0;
};

struct PositionRecord {
  AccountId account;
  MarketId market;
  SignedQuantity size = 0;
  Int128 cost = 0;  // Of the open lots; never negative.
  std::int64_t funding_index = 0;
  Quantity added_quantity;  // |size| minus its least value since the renewal.
  TradeId renewal_trade_id;
  UnixTimeMs increase_time_ms = 0;
};

struct OrderRecord {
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
};

// A cancel that found no open order. Only rules versions 1 to 4 record these.
struct CancelRecord {
  AccountId account;
  ClientOrderId client_order_id;
  UnixTimeMs expiry_ms = 0;
};

struct StateRecords {
  Height height;  // Of the last block.
  UnixTimeMs time_ms = 0;
  Int128 net_deposits = 0;
  Int128 insurance_fund = 0;  // Including ExchangeConfig::initial_insurance_fund.
  Int128 funding_balance = 0;
  OrderId last_order_id;
  TradeId last_trade_id;
  std::vector<MarketRecord> markets;       // By MarketId.
  std::vector<AccountRecord> accounts;     // By AccountId.
  std::vector<PositionRecord> positions;   // By account, then by market.
  std::vector<OrderRecord> orders;         // By order_id, which is the order of each queue.
  std::vector<CancelRecord> cancels;       // In the order in which they expire.
  std::vector<std::uint64_t> deposit_ids;  // The result of DepositIds::list_ids().
};

// The first page of the hashed state. `rules_version` is 0 before the first block and under kFirstRulesVersion.
struct StateVersion {
  std::uint64_t reserved;  // kFirstRulesVersion stores another record in these bytes.
  std::uint64_t rules_version;
};

// A request that must not execute again. The expiry in `id` may be any time in the same bucket of the request log.
struct ExecutedRequest {
  RequestId id;
  Height height;
};

struct ExportedState {
  StateRecords exchange;
  std::vector<ExecutedRequest> executed_requests;
};

}  // namespace furrow::migration
