#pragma once

// The exchange's state as logical records, independent of any table layout. A change of the rules converts the state
// through them.

#include <vector>

#include "exchange/market.h"
#include "exchange_api/queries.h"

namespace furrow::migration {

// The legacy rules use the current actions, events and containers. A name that this namespace defines hides the
// current one.
using namespace exchange;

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
};

struct PositionRecord {
  AccountId account;
  MarketId market;
  SignedQuantity size = 0;
  Int128 cost = 0;  // Of the open lots; never negative.
  std::int64_t funding_index = 0;
};

// A cancel that found no open order.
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
  std::vector<OrderInfo> orders;           // By order_id, which is the order of each queue.
  std::vector<CancelRecord> cancels;       // In the order in which they expire.
  std::vector<std::uint64_t> deposit_ids;  // The result of DepositIds::list_ids().
};

}  // namespace furrow::migration
