#pragma once

#include "exchange/orders.h"

namespace furrow::exchange {

// The orders that a bulk cancel has cancelled and that await their removal from the book.
//
// A bulk cancel is a watermark: the highest order id at its execution, for one market of an account or for all. The
// orders up to it cannot fill and count in no check. This class keeps each account's cancelled_order_count current, and
// releases their order_margin. Each record has at least one such order, so the table is never full.
class BulkCancels {
 public:
  BulkCancels(state::Store& store, const ExchangeLimits& limits, Orders& orders);

  // Both take the highest order id so far. The first takes constant time for each record that it replaces.
  void mark_account_orders(AccountHandle account, OrderId last_order_id);
  // Reads each order that was live. Returns the number of the market's cancelled orders that no watermark for all
  // markets covers.
  std::uint32_t mark_market_orders(AccountHandle account, MarketId market, OrderId last_order_id);
  // Call it before an order of `account` is removed without a fill. Returns whether a watermark covers the order.
  bool record_removal(AccountHandle account, const Order& order);

  // Returns the highest id up to which the account's orders in `market` are cancelled, or 0.
  [[nodiscard]] OrderId get_watermark(AccountId account, MarketId market) const;
  [[nodiscard]] bool is_empty() const { return records_.get_used_count() == 0; }

  // Returns the next account that has cancelled orders, in cyclic order. Requires !is_empty().
  [[nodiscard]] AccountId select_next_account();
  // Returns up to `max_count` orders under the account's first watermark, by order id. The watermark for all
  // markets comes first. The caller removes them.
  [[nodiscard]] std::vector<Slot> select_orders(AccountId account, std::uint32_t max_count);

  void rebuild_index();

 private:
  // kAllMarkets, or a market's index plus 1.
  using Scope = std::uint32_t;
  static constexpr Scope kAllMarkets = 0;

  struct Record {
    AccountId account;
    Scope scope;
    OrderId watermark;
    std::uint64_t order_count;  // 0 in a released slot. An order under two watermarks counts for kAllMarkets.

    [[nodiscard]] bool is_used() const { return order_count != 0; }
    [[nodiscard]] TreeEntry make_entry(Slot slot = kNoSlot) const { return {account.value, scope, slot}; }
  };

  [[nodiscard]] static Scope get_scope(MarketId market) { return market.value + 1U; }
  // Returns kNoSlot, whose record is zero, if there is none.
  [[nodiscard]] Slot find_slot(AccountId account, Scope scope) const {
    return index_.find_slot(kNewestLayer, 0, {account.value, scope});
  }
  [[nodiscard]] Slot find_first_slot(AccountId account) const;
  void add_record(const Record& record);
  void remove_record(Slot slot);

  Orders& orders_;
  HashedPool<Record> records_;
  state::HashedTable<AccountId> cursor_;  // Where select_next_account() starts.
  Forest index_;                          // By account and scope.
};

}  // namespace furrow::exchange
