#include "history_index/key.h"

#include "history_index/ledger.h"

namespace furrow::history_index {
namespace {

constexpr std::uint64_t kOrdersPerRange = 256;

// Calls add_key(const Key&) for each key of `event`.
void for_each_key(const exchange::Event& event, const auto& add_key) {
  exchange::for_each_account(event, [&](exchange::AccountId account, exchange::AccountSequence sequence) {
    add_key(make_account_key(account));
    if (sequence.value == 1) add_key(make_account_creation_key(account));
  });
  if (const auto* placed = std::get_if<exchange::OrderPlaced>(&event)) {
    add_key(make_order_range_key(placed->order_id));
  } else if (const auto* replaced = std::get_if<exchange::OrderReplaced>(&event)) {
    const bool keeps_id = replaced->order_id == replaced->old_order_id;
    add_key(keeps_id ? make_amendment_key(replaced->order_id) : make_order_key(replaced->old_order_id));
    if (!keeps_id) add_key(make_order_range_key(replaced->order_id));
  } else if (std::holds_alternative<exchange::WithdrawalRecorded>(event)) {
    add_key(make_withdrawal_key());
  } else if (const auto* fired = std::get_if<exchange::TriggerOrderFired>(&event)) {
    add_key(make_trigger_key(fired->account.id));
    add_key(make_client_order_key(fired->account.id, fired->order.client_order_id));
  } else if (const auto* cancelled = std::get_if<exchange::TriggerOrderCancelled>(&event)) {
    add_key(make_trigger_key(cancelled->account.id));
    add_key(make_client_order_key(cancelled->account.id, cancelled->order.client_order_id));
  } else if (const auto* armed = std::get_if<exchange::TriggerOrderPlaced>(&event)) {
    add_key(make_client_order_key(armed->account.id, armed->order.client_order_id));
  }
  if (const std::optional<OrderIds> closed = find_closed_order(event)) {
    add_key(make_order_key(closed->order_id));
    add_key(make_client_order_key(closed->account, closed->client_order_id));
  }
  if (const std::optional<Key> key = find_market_key(event)) add_key(*key);
  if (const auto* fill = std::get_if<exchange::Fill>(&event)) {
    for (const exchange::FillParty* party : {&fill->maker, &fill->taker}) {
      add_key(make_position_key(party->account.id, fill->market));
      if (party->order_id.value != 0) add_key(make_client_order_key(party->account.id, party->client_order_id));
    }
  }
  for_each_collateral_change(event, [&](const exchange::AccountStamp& account, LedgerKind, exchange::Amount) {
    add_key(make_ledger_key(account.id));
  });
}

}  // namespace

std::optional<OrderIds> find_closed_order(const exchange::Event& event) {
  const auto get_ids_if = [](bool is_closed, const auto& order) {
    return is_closed ? std::optional{OrderIds{order.account.id, order.order_id, order.client_order_id}} : std::nullopt;
  };
  return std::visit(
      Overloaded{
          [&](const exchange::OrderPlaced& placed) { return get_ids_if(placed.resting_quantity.value == 0, placed); },
          [&](const exchange::OrderReplaced& replaced) {
            return get_ids_if(replaced.resting_quantity.value == 0, replaced);
          },
          [&](const exchange::OrderCancelled& cancelled) { return get_ids_if(true, cancelled); },
          [&](const exchange::Fill& fill) {
            return get_ids_if(fill.maker.order_id.value != 0 && fill.maker.remaining_quantity.value == 0, fill.maker);
          },
          [](const auto& /*other*/) { return std::optional<OrderIds>{}; }},
      event);
}

Key make_request_key(const RequestId& request_id) {
  return {Key::Kind::request, request_id.get_prefix(), get_expiry_ms(request_id)};
}

Key make_order_range_key(exchange::OrderId order_id) {
  return {Key::Kind::order_range, order_id.value / kOrdersPerRange};
}

Key make_order_key(exchange::OrderId order_id) { return {Key::Kind::order, order_id.value}; }

Key make_amendment_key(exchange::OrderId order_id) { return {Key::Kind::amendment, order_id.value}; }

Key make_client_order_key(exchange::AccountId account, exchange::ClientOrderId client_order_id) {
  return {Key::Kind::client_order, account.value, client_order_id.value};
}

Key make_account_key(exchange::AccountId account) { return {Key::Kind::account, account.value}; }

Key make_account_creation_key(exchange::AccountId account) { return {Key::Kind::account_creation, account.value}; }

Key make_ledger_key(exchange::AccountId account) { return {Key::Kind::ledger, account.value}; }

Key make_position_key(exchange::AccountId account, exchange::MarketId market) {
  return {Key::Kind::position, account.value, market.value};
}

Key make_withdrawal_key() { return {Key::Kind::withdrawal}; }

Key make_trigger_key(exchange::AccountId account) { return {Key::Kind::trigger, account.value}; }

std::optional<Key> find_market_key(const exchange::Event& event) {
  if (const auto* fill = std::get_if<exchange::Fill>(&event)) return Key{Key::Kind::trade, fill->market.value};
  if (const auto* mark = std::get_if<exchange::MarkPriceUpdated>(&event)) {
    return Key{Key::Kind::mark_price, mark->market.value};
  }
  const auto* funding = std::get_if<exchange::FundingApplied>(&event);
  return funding == nullptr ? std::nullopt : std::optional{Key{Key::Kind::funding, funding->market.value}};
}

bool has_key(const exchange::Event& event, const Key& key) {
  bool is_found = false;
  for_each_key(event, [&](const Key& event_key) { is_found = is_found || event_key == key; });
  return is_found;
}

IndexedBlock index_block(const ExecutionHeader& header, const ResultPages& pages) {
  IndexedBlock block;
  Key last_range_key;
  // A direct-mapped cache, which spares the sort most repetitions of the busiest accounts.
  std::array<std::uint64_t, 256> listed_accounts{};
  listed_accounts.fill(UINT64_MAX);
  const auto add_key = [&](const Key& key) {
    const std::uint64_t value = key.first_value;
    if (key.kind == Key::Kind::order_range && std::exchange(last_range_key, key) == key) return;
    if (key.kind == Key::Kind::account &&
        std::exchange(listed_accounts[value % listed_accounts.size()], value) == value)
      return;
    if (block.keys.empty() || block.keys.back() != key) block.keys.push_back(key);
  };
  for_each_encoded<Receipt>(pages.bytes, [&](const Receipt& receipt) {
    if (receipt.request_id) block.keys.push_back(make_request_key(*receipt.request_id));
    for_each_encoded<exchange::Event>(receipt.encoded_events, [&](const exchange::Event& event) {
      for_each_key(event, add_key);
      append_market_records(header, event, block.records);
    });
  });
  return block;
}

}  // namespace furrow::history_index
