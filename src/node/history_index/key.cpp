#include "history_index/key.h"

#include "history_index/ledger.h"

namespace furrow::history_index {
namespace {

constexpr std::uint64_t kOrdersPerRange = 256;

void append_event_keys(const exchange::Event& event, Key& last_range_key, std::vector<Key>& keys) {
  const auto add_range_key = [&](exchange::OrderId order_id) {
    const Key key = make_order_range_key(order_id);
    if (key != last_range_key) keys.push_back(key);
    last_range_key = key;
  };
  if (const auto* placed = std::get_if<exchange::OrderPlaced>(&event)) {
    add_range_key(placed->order_id);
  } else if (const auto* reduced = std::get_if<exchange::OrderReduced>(&event)) {
    keys.push_back(make_order_key(reduced->order_id));
  } else if (const auto* replaced = std::get_if<exchange::OrderReplaced>(&event)) {
    keys.push_back(make_order_key(replaced->old_order_id));
    if (replaced->order_id != replaced->old_order_id) add_range_key(replaced->order_id);
  } else if (std::holds_alternative<exchange::WithdrawalRecorded>(event)) {
    keys.push_back(make_withdrawal_key());
  } else if (const auto* fired = std::get_if<exchange::TriggerOrderFired>(&event)) {
    keys.push_back(make_trigger_key(fired->account.id));
  } else if (const auto* cancelled = std::get_if<exchange::TriggerOrderCancelled>(&event)) {
    keys.push_back(make_trigger_key(cancelled->account.id));
  }
  if (const std::optional<OrderIds> closed = find_closed_order(event)) {
    keys.push_back(make_order_key(closed->order_id));
    keys.push_back(make_client_order_key(closed->account, closed->client_order_id));
  }
  if (const std::optional<Key> key = find_market_key(event)) keys.push_back(*key);
  if (const auto* fill = std::get_if<exchange::Fill>(&event)) {
    for (const exchange::FillParty* party : {&fill->maker, &fill->taker}) {
      keys.push_back(make_position_key(party->account.id, fill->market));
      if (party->order_id.value != 0) keys.push_back(make_client_order_key(party->account.id, party->client_order_id));
    }
  }
  for_each_collateral_change(event, [&](const exchange::AccountStamp& account, LedgerKind, exchange::Amount) {
    keys.push_back(make_ledger_key(account.id));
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

Key make_client_order_key(exchange::AccountId account, exchange::ClientOrderId client_order_id) {
  return {Key::Kind::client_order, account.value, client_order_id.value};
}

Key make_account_key(exchange::AccountId account) { return {Key::Kind::account, account.value}; }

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

IndexedBlock index_block(const ExecutionHeader& header, const ResultPages& pages) {
  IndexedBlock block;
  Key last_range_key;
  // A direct-mapped cache, which spares the sort most repetitions of the busiest accounts.
  std::array<exchange::AccountId, 256> listed_accounts;
  listed_accounts.fill({UINT32_MAX});
  const auto add_account = [&](exchange::AccountId account, exchange::AccountSequence /*sequence*/) {
    if (std::exchange(listed_accounts[account.value % listed_accounts.size()], account) != account)
      block.keys.push_back(make_account_key(account));
  };
  for_each_encoded<Receipt>(pages.bytes, [&](const Receipt& receipt) {
    if (receipt.request_id) block.keys.push_back(make_request_key(*receipt.request_id));
    for_each_encoded<exchange::Event>(receipt.encoded_events, [&](const exchange::Event& event) {
      append_event_keys(event, last_range_key, block.keys);
      exchange::for_each_account(event, add_account);
      append_market_records(header, event, block.records);
    });
  });
  return block;
}

}  // namespace furrow::history_index
