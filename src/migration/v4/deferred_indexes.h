#pragma once

#include "v4/recorded_cancels.h"
#include "v4/resolved_request.h"

namespace furrow::frozen::exchange {

// What a client order id names: the slot of an order, kRecordedCancelSlot, or kNoSlot for neither. It never names both.
inline constexpr Slot kRecordedCancelSlot = UINT32_MAX;

// The result of an action's search for its client order id.
struct Lookup {
  ClientOrderId id;
  AccountId account;
  Slot own_slot = kNoSlot;
  // The own_slot of the first lookup of this key among those prepared together. Null if the action names no id.
  Slot* slot = nullptr;
};

struct alignas(state::kCacheLineSize) PreparedLookups {
  struct Entry {
    std::uint32_t hash;
    std::uint32_t lookup_number;  // The index plus 1, or 0 in an unused entry.
  };

  // Returns the index of the entry for the key of `lookup`, or of the unused one that it would get.
  [[nodiscard]] std::size_t find_entry(const Lookup& lookup) const;
  [[nodiscard]] std::uint32_t hash_key(const Lookup& lookup) const {
    return hasher.hash_pair(lookup.account.value, lookup.id.value);
  }

  SeededHasher hasher;
  std::vector<Entry> entries{Entry{}};  // A hash table of each key's first lookup.
  std::span<const ResolvedRequest> requests;
  std::vector<Lookup> lookups;
  std::vector<std::uint32_t> offsets;  // Of each request's lookups, and of the end.
};

// Applies a ChangeLog on other threads. Each method returns once the indexes that it names have all of its changes.
class IndexUpdater {
 public:
  virtual ~IndexUpdater() = default;
  virtual void update_client_ids() = 0;  // Includes the recorded cancels.
  virtual void update_order_ids() = 0;   // Includes the index by market.
};

// Owns the recorded cancels and the indexes of order_indexes.h. Between defer_changes() and finish_changes(), a change
// is only logged, and the ids that requests name are looked up in batches. An addition is written into its lookup, and
// a removal is detected by reading the slot. Any other read first brings its index up to date.
class DeferredIndexes {
 public:
  DeferredIndexes(state::Store& store, const HashedPool<Order>& orders, const ExchangeLimits& limits,
                  const SeededHasher& hasher);

  // Drops what a discarded layer has left. Call finish_changes() before the layer is sealed.
  void defer_changes();
  void finish_changes();

  // Swaps the log with the empty `changes`, and the prepared lookups with `lookups`. For the rest of the block,
  // `updater` applies the logs that it takes and prepares all lookups, with the next four methods and on any thread.
  void swap_buffers(IndexUpdater& updater, ChangeLog& changes, PreparedLookups& lookups);
  void apply_to_client_ids(ChangeLog& changes);
  void apply_to_order_ids(ChangeLog& changes);
  void look_up_requests(PreparedLookups& prepared) const;
  [[nodiscard]] const PreparedLookups& get_prepared_lookups() const { return current_; }

  // With an updater, this only prefetches the lookups.
  void prepare_lookups(std::span<const ResolvedRequest> requests);
  // By action. `request` is one of the prepared ones. It has none without an account.
  [[nodiscard]] std::span<const Lookup> get_lookups(const ResolvedRequest& request) const {
    const std::uint32_t* const offsets = &current_.offsets[&request - current_.requests.data()];
    return {current_.lookups.data() + offsets[0], current_.lookups.data() + offsets[1]};
  }
  // `lookups` are those of the request that executes next.
  void select_lookups(std::span<const Lookup> lookups) {
    selected_lookups_ = lookups;
    lookup_cursor_ = 0;
  }

  void add_change(const OrderChange& change);
  // The result can be kRecordedCancelSlot.
  [[nodiscard]] Slot find_by_client_id(ClientOrderKey key);
  // For several threads at once, before a block's first request.
  [[nodiscard]] Slot find_initial_order(ClientOrderKey key) const {
    return verify_slot(client_ids_.find_slot(kNewestLayer, key), key);
  }

  [[nodiscard]] ClientIdIndex& get_client_ids(NewestLayer source);
  [[nodiscard]] ExpiryIndex& get_order_ids(NewestLayer source);
  [[nodiscard]] MarketIndex& get_market_index(NewestLayer source);
  [[nodiscard]] RecordedCancels& get_recorded_cancels();
  [[nodiscard]] const ClientIdIndex& get_client_ids(const state::View& /*view*/) const { return client_ids_; }
  [[nodiscard]] const ExpiryIndex& get_order_ids(const state::View& /*view*/) const { return order_ids_; }
  [[nodiscard]] const MarketIndex& get_market_index(const state::View& /*view*/) const { return market_index_; }

 private:
  void search_indexes(const PrefetchBatch<Lookup*>& lookups) const;
  [[nodiscard]] Slot* find_selected_slot(ClientOrderKey key);
  [[nodiscard]] Slot verify_slot(Slot slot, ClientOrderKey key) const;

  HashedPool<Order> orders_;  // Only the rules' thread reads it.
  RecordedCancels recorded_cancels_;
  ClientIdIndex client_ids_;
  ExpiryIndex order_ids_;
  MarketIndex market_index_;
  bool is_deferring_ = false;
  IndexUpdater* updater_ = nullptr;
  PreparedLookups current_;
  ChangeLog changes_;
  std::span<const Lookup> selected_lookups_;
  std::size_t lookup_cursor_ = 0;  // The index of the last match in selected_lookups_.
};

}  // namespace furrow::frozen::exchange
