#pragma once

#include "v4/orders.h"

namespace furrow::frozen::exchange {

// The queries that need only the accounts and the orders, and so are the same in rules versions 1 to 4.
class OrderReader : public ExchangeReader {
 public:
  [[nodiscard]] std::optional<AccountId> find_account_id(const PublicKey& key) const final {
    return accounts_.find_by_owner_key(view_, key);
  }
  [[nodiscard]] OrderPage list_open_orders(AccountId account, ClientOrderId cursor, std::size_t limit) const final {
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
  [[nodiscard]] std::optional<OrderInfo> find_order(OrderId order_id) const final {
    return describe_slot(orders_.find_by_id(view_, order_id));
  }
  [[nodiscard]] std::optional<OrderInfo> find_client_order(AccountId account, ClientOrderId id) const final {
    if (!has_account(account)) return std::nullopt;
    return describe_slot(orders_.find_by_client_id(view_, account, id));
  }
  [[nodiscard]] std::optional<BookInfo> find_book(MarketId market, std::size_t depth) const final {
    if (market.value >= market_count_) return std::nullopt;
    const Books& books = orders_.get_books();
    return BookInfo{books.list_levels(view_, market, Side::buy, depth),
                    books.list_levels(view_, market, Side::sell, depth)};
  }

 protected:
  // The derived class keeps `accounts` and `orders` alive.
  OrderReader(const Accounts& accounts, const Orders& orders, std::size_t market_count, state::View view)
      : view_{std::move(view)}, accounts_{accounts}, orders_{orders}, market_count_{market_count} {}

  [[nodiscard]] bool has_account(AccountId id) const { return id.value < accounts_.get_count(view_); }
  // Sets the members that depend on neither positions nor allowances.
  [[nodiscard]] AccountInfo describe_account(AccountId id) const {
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

  state::View view_;

 private:
  [[nodiscard]] std::optional<OrderInfo> describe_slot(Slot slot) const {
    if (slot == kNoSlot) return std::nullopt;
    return describe_order(orders_.get_order(view_, slot));
  }

  const Accounts& accounts_;
  const Orders& orders_;
  std::size_t market_count_;
};

}  // namespace furrow::frozen::exchange
