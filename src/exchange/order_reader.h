#pragma once

#include "exchange/orders.h"

namespace furrow::exchange {

// The queries that need only the accounts and the orders, and so are the same in all rules versions.
class OrderReader : public ExchangeReader {
 public:
  [[nodiscard]] std::optional<AccountId> find_account_id(const PublicKey& key) const final;
  [[nodiscard]] OrderPage list_open_orders(AccountId account, ClientOrderId cursor, std::size_t limit) const final;
  [[nodiscard]] std::optional<OrderInfo> find_order(OrderId order_id) const final;
  [[nodiscard]] std::optional<OrderInfo> find_client_order(AccountId account, ClientOrderId id) const final;
  [[nodiscard]] std::optional<BookInfo> find_book(MarketId market, std::size_t depth) const final;

 protected:
  // The derived class keeps `accounts` and `orders` alive.
  OrderReader(const Accounts& accounts, const Orders& orders, std::size_t market_count, state::View view)
      : view_{std::move(view)}, accounts_{accounts}, orders_{orders}, market_count_{market_count} {}

  [[nodiscard]] bool has_account(AccountId id) const { return id.value < accounts_.get_count(view_); }
  // Sets the members that depend on neither positions nor allowances.
  [[nodiscard]] AccountInfo describe_account(AccountId id) const;

  state::View view_;

 private:
  [[nodiscard]] std::optional<OrderInfo> describe_slot(Slot slot) const;

  const Accounts& accounts_;
  const Orders& orders_;
  std::size_t market_count_;
};

}  // namespace furrow::exchange
