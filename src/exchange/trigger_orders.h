#pragma once

#include <boost/container/static_vector.hpp>

#include "exchange/accounts.h"
#include "exchange/forest.h"
#include "exchange/provable_tables.h"
#include "exchange/trigger_order.h"

namespace furrow::exchange {

// The trigger orders and their indexes. It keeps each account's trigger_order_count current.
class TriggerOrders {
 public:
  using MarketSlots = boost::container::static_vector<Slot, kMaxTriggerOrdersPerMarket>;

  TriggerOrders(state::Store& store, const ExchangeLimits& limits);

  // `order` has the highest id so far.
  Slot add_order(AccountHandle account, const TriggerOrder& order);
  void remove_order(AccountHandle account, Slot slot);
  // These two are for exits.
  void set_lots(Slot slot, std::uint64_t lots);
  void clear_open_entry(Slot slot);

  template <typename Source = NewestLayer>
  [[nodiscard]] std::uint32_t get_count(const Source& source = {}) const {
    return orders_.get_used_count(source);
  }
  // While the table is empty this reads no further cache line of `account`.
  [[nodiscard]] bool has_orders(const Account& account) const {
    return get_count() != 0 && account.trigger_order_count != 0;
  }
  template <typename Source>
  [[nodiscard]] decltype(auto) get_order(const Source& source, Slot slot) const {
    return source.get(orders_, slot);
  }
  // Returns kNoSlot if there is no such order.
  template <typename Source>
  [[nodiscard]] Slot find_by_client_id(const Source& source, AccountId account, ClientOrderId id) const {
    if (get_count(source) == 0) return kNoSlot;
    return client_ids_.find_slot(source, get_account_tree(account), {account.value, id.value});
  }
  // Calls visit(slot) by ascending client order id.
  template <typename Source, typename Visitor>
  void visit_account_orders(const Source& source, AccountId account, const Visitor& visit) const {
    client_ids_.visit_group(source, get_account_tree(account), account.value, visit);
  }
  template <typename Source>
  [[nodiscard]] bool has_opening_orders(const Source& source, AccountId account) const {
    bool has_orders = false;
    opening_orders_.visit_entries(source, 0, {account.value, 0}, [&](TreeEntry entry) {
      has_orders = entry.get_group() == account.value;
      return false;
    });
    return has_orders;
  }
  // These two list by trigger id.
  [[nodiscard]] std::vector<Slot> list_opening_orders(AccountId account) const;
  [[nodiscard]] MarketSlots list_market_orders(AccountId account, MarketId market) const;
  // Returns the lowest account with trigger orders whose id is at least `first_id`.
  [[nodiscard]] std::optional<AccountId> find_next_account(AccountId first_id) const;

  // Returns the lowest market with an active order whose id is at least `first_id`.
  [[nodiscard]] std::optional<MarketId> find_next_market(MarketId first_id) const;
  // Returns the active order whose trigger price `mark_price` has passed furthest, the oldest on a tie, or kNoSlot.
  [[nodiscard]] Slot find_due_order(MarketId market, Price mark_price) const;

  // Returns the active order that a fall, or else a rise, of the price would fire first, or kNoSlot.
  [[nodiscard]] Slot find_first_order(MarketId market) const;

  void rebuild_indexes();

 private:
  HashedPool<TriggerOrder> orders_;
  Forest client_ids_;
  Forest market_orders_;   // By account, market and trigger id.
  Forest opening_orders_;  // By account and trigger id.
  Forest price_queue_;     // The active orders by market, direction, price and trigger id.
  Forest owners_;          // The accounts with trigger orders.
};

}  // namespace furrow::exchange
