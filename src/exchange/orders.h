#pragma once

#include "exchange/accounts.h"
#include "exchange/books.h"

namespace furrow::exchange {

// A resting order. Queue links and index entries are derived, so placing or cancelling one dirties one hashed page
// here.
struct Order {
  OrderId id;
  ClientOrderId client_order_id;
  std::uint64_t resting_lots : 48;
  std::uint64_t market_index : 13;
  std::uint64_t is_sell : 1;
  std::uint64_t is_post_only : 1;
  std::uint64_t is_reduce_only : 1;
  std::uint64_t filled_lots : 48;
  std::uint64_t good_till_high_bits : 16;
  std::uint32_t good_till_low_bits;
  Price price;  // 0 in a released slot.
  AccountId account;
  std::uint32_t margin_per_lot;

  [[nodiscard]] bool is_used() const { return price.value != 0; }
  [[nodiscard]] MarketId get_market() const { return MarketId{static_cast<std::uint16_t>(market_index)}; }
  [[nodiscard]] Side get_side() const { return is_sell != 0 ? Side::sell : Side::buy; }
  [[nodiscard]] Quantity get_resting_quantity() const { return Quantity{resting_lots}; }
  [[nodiscard]] Int128 get_margin() const { return Int128{resting_lots} * margin_per_lot; }
  [[nodiscard]] UnixTimeMs get_good_till_ms() const {
    return (static_cast<UnixTimeMs>(good_till_high_bits) << 32U) | good_till_low_bits;
  }
  [[nodiscard]] bool is_expired(UnixTimeMs time_ms) const {
    return get_good_till_ms() != 0 && get_good_till_ms() <= time_ms;
  }
};
static_assert(sizeof(Order) == 48);

// Orders by a time up to kMaxTimeMs, then by the low 48 bits of a sequence number.
[[nodiscard]] constexpr TreeEntry make_expiry_entry(UnixTimeMs time_ms, std::uint64_t number, Slot slot) {
  return {static_cast<std::uint32_t>(time_ms >> 16U), (time_ms << 48U) | (number & ((1ULL << 48U) - 1)), slot};
}

// The resting orders and their indexes. It keeps each account's order_count and order_margin current.
class Orders {
 public:
  Orders(state::Store& store, const ExchangeConfig& config, const SeededHasher& hasher);

  // `order` has the highest id so far.
  void add_order(AccountHandle account, const Order& order);
  // Leaves at least one lot resting. The order keeps its priority.
  void reduce_order(AccountHandle account, Slot slot, Quantity reduction, bool is_fill);
  void remove_order(AccountHandle account, Slot slot);

  [[nodiscard]] const Books& get_books() const { return books_; }
  template <typename Source>
  [[nodiscard]] std::uint32_t get_count(const Source& source) const {
    return orders_.get_used_count(source);
  }
  template <typename Source>
  [[nodiscard]] decltype(auto) get_order(const Source& source, Slot slot) const {
    return source.get(orders_, slot);
  }

  // Each find method returns kNoSlot if there is no such order.
  template <typename Source>
  [[nodiscard]] Slot find_by_id(const Source& source, OrderId id) const {
    return id_index_.find_slot(source, hasher_.hash_sequence_number(id.value),
                               [&](Slot slot) { return source.get(orders_, slot).id == id; });
  }
  template <typename Source>
  [[nodiscard]] Slot find_by_client_id(const Source& source, AccountId account, ClientOrderId id) const {
    return client_id_index_.find_slot(source, get_account_tree(account), {account.value, id.value});
  }
  // Finds the expired order with the lowest good-till time, then the lowest id.
  [[nodiscard]] Slot find_expired_order(UnixTimeMs time_ms) const;

  // Calls visit(slot) by client order id, from `first_id` until it returns false.
  template <typename Source, typename Visitor>
  void visit_account_orders(const Source& source, AccountId account, ClientOrderId first_id, Visitor&& visit) const {
    client_id_index_.visit_entries(
        source, get_account_tree(account), {account.value, first_id.value},
        [&](TreeEntry entry) { return entry.get_group() == account.value && visit(entry.get_slot()); });
  }

  // Returns the slots of the orders that exist.
  PrefetchBatch<Slot> prefetch_lookups(const PrefetchBatch<ClientOrderKey>& keys) const;
  void prefetch_removals(const PrefetchBatch<Slot>& slots) const;

  void rebuild_indexes();

 private:
  [[nodiscard]] std::uint32_t hash_order(Slot slot) const {
    return hasher_.hash_sequence_number(orders_.get(slot).id.value);
  }
  void rebuild_books();

  SeededHasher hasher_;
  HashedPool<Order> orders_;

  HashIndex<OrderLinks> id_index_;
  Books books_;
  Forest client_id_index_;
  Forest expiry_queue_;
};

}  // namespace furrow::exchange
