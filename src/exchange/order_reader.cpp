#include "exchange/order_reader.h"

namespace furrow::exchange {

std::optional<AccountId> OrderReader::find_account_id(const PublicKey& key) const {
  return accounts_.find_by_owner_key(view_, key);
}

OrderPage OrderReader::list_open_orders(AccountId account, ClientOrderId cursor, std::size_t limit) const {
  OrderPage page;
  if (!has_account(account)) return page;
  orders_.visit_account_orders(view_, account, cursor, [&](Slot slot) {
    const OrderInfo order = *describe_slot(slot);
    if (page.orders.size() == limit) {
      page.next_cursor = order.client_order_id;
      return false;
    }
    page.orders.push_back(order);
    return true;
  });
  return page;
}

std::optional<OrderInfo> OrderReader::find_order(OrderId order_id) const {
  return describe_slot(orders_.find_by_id(view_, order_id));
}

std::optional<OrderInfo> OrderReader::find_client_order(AccountId account, ClientOrderId id) const {
  if (!has_account(account)) return std::nullopt;
  return describe_slot(orders_.find_by_client_id(view_, account, id));
}

std::optional<BookInfo> OrderReader::find_book(MarketId market, std::size_t depth) const {
  if (market.value >= market_count_) return std::nullopt;
  const Books& books = orders_.get_books();
  return BookInfo{books.list_levels(view_, market, Side::buy, depth),
                  books.list_levels(view_, market, Side::sell, depth)};
}

AccountInfo OrderReader::describe_account(AccountId id) const {
  const Account account = accounts_.get_account(view_, id);
  return {.id = id,
          .owner = accounts_.get_owner_key(view_, id),
          .collateral = saturate_amount(account.collateral),
          .order_margin = account.order_margin,
          .open_order_count = account.order_count,
          .cancel_all_deadline_ms = account.cancel_all_deadline_ms,
          .last_sequence = AccountSequence{account.last_sequence},
          .trade_keys = accounts_.list_trade_keys(view_, id)};
}

std::optional<OrderInfo> OrderReader::describe_slot(Slot slot) const {
  if (slot == kNoSlot) return std::nullopt;
  return describe_order(orders_.get_order(view_, slot));
}

}  // namespace furrow::exchange
