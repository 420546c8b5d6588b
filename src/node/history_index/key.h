#pragma once

#include "history_index/market_record.h"

// What the index can find: the blocks whose results have a key.
namespace furrow::history_index {

struct Key {
  // The values are in the index files: append only.
  enum class Kind : std::uint8_t {
    request,
    order_range,
    order,
    client_order,
    trade,
    mark_price,
    funding,
    account,
    ledger,
    position,
    withdrawal,
    trigger,
    amendment,
    account_creation
  };
  Kind kind{};
  std::uint64_t first_value = 0;
  std::uint64_t second_value = 0;
  bool operator==(const Key&) const = default;
};

// The request has its receipt in the block.
[[nodiscard]] Key make_request_key(const RequestId& request_id);
// This id or a nearby one was assigned. Ids are consecutive, so one key serves many orders.
[[nodiscard]] Key make_order_range_key(exchange::OrderId order_id);
// The order was filled, cancelled, or replaced by one with another id. That happens once.
[[nodiscard]] Key make_order_key(exchange::OrderId order_id);
// The order was replaced, and kept its id.
[[nodiscard]] Key make_amendment_key(exchange::OrderId order_id);
// An order with this id was closed or had a fill, or a trigger order with it was placed, fired or cancelled.
[[nodiscard]] Key make_client_order_key(exchange::AccountId account, exchange::ClientOrderId client_order_id);
// An event names the account.
[[nodiscard]] Key make_account_key(exchange::AccountId account);
// The block has the account's first event.
[[nodiscard]] Key make_account_creation_key(exchange::AccountId account);
// The account's collateral changed.
[[nodiscard]] Key make_ledger_key(exchange::AccountId account);
// The account had a fill in the market.
[[nodiscard]] Key make_position_key(exchange::AccountId account, exchange::MarketId market);
// The block has a WithdrawalRecorded.
[[nodiscard]] Key make_withdrawal_key();
// A trigger order of the account fired or was cancelled.
[[nodiscard]] Key make_trigger_key(exchange::AccountId account);
// The key of a fill, a mark price or a funding event, whose first_value is the market. Other events have none.
[[nodiscard]] std::optional<Key> find_market_key(const exchange::Event& event);

// Whether `event` gives its block `key`, which is no request key.
[[nodiscard]] bool has_key(const exchange::Event& event, const Key& key);

struct OrderIds {
  exchange::AccountId account;
  exchange::OrderId order_id;
  exchange::ClientOrderId client_order_id;
  bool operator==(const OrderIds&) const = default;
};

// The order that `event` leaves filled or cancelled, if there is one.
[[nodiscard]] std::optional<OrderIds> find_closed_order(const exchange::Event& event);

struct IndexedBlock {
  std::vector<Key> keys;              // A key can occur more than once.
  std::vector<MarketRecord> records;  // In execution order.
};

[[nodiscard]] IndexedBlock index_block(const ExecutionHeader& header, const ResultPages& pages);

}  // namespace furrow::history_index
