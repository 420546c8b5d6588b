#pragma once

#include "v4/order_indexes.h"

namespace furrow::frozen::exchange {

// An account can have this many recorded cancels without capital.
inline constexpr std::int64_t kFreeRecordedCancelCount = 16;

// A cancel that found no open order. It rejects orders with its client order id until it expires.
struct RecordedCancel {
  ClientOrderId client_order_id;
  UnixTimeMs expiry_ms;
  std::uint64_t number;  // Orders records with equal expiry times.
  AccountId account;
  std::uint32_t is_active;

  [[nodiscard]] bool is_used() const { return is_active != 0; }
};

[[nodiscard]] inline OrderChange make_change(const RecordedCancel& record, Slot slot, bool is_removal = false) {
  return {record.number, record.client_order_id, record.expiry_ms, 0, true, is_removal, record.account, slot};
}

// The recorded cancels and their index. Both follow the changes that DeferredIndexes logs.
struct RecordedCancels {
  // Almost every lookup is for an absent key, and should end at an empty bucket.
  static constexpr std::uint32_t kBucketsPerRecord = 4;

  RecordedCancels(state::Store& store, const ExchangeLimits& limits, const SeededHasher& hasher)
      : records{store, limits.max_orders}, index{store, limits, hasher, kBucketsPerRecord} {}

  // An addition has no slot yet.
  void apply_change(OrderChange change) {
    if (change.is_removal) {
      records.release_slot(change.slot);
    } else {
      change.slot = records.add_record({change.client_order_id, change.expiry_ms, change.number, change.account, 1});
      records.prefetch_next_allocation();
    }
    index.apply_change(change);
  }
  void prefetch_changes(std::span<const OrderChange> changes) const {
    prefetch_writes(records, changes, &OrderChange::slot);
    index.prefetch_changes(changes);
  }
  [[nodiscard]] Slot find_slot(ClientOrderKey key) const {
    return index.find_slot(kNewestLayer, key,
                           [&](Slot slot) { return make_change(records.get(slot), slot).get_key() == key; });
  }

  HashedPool<RecordedCancel> records;
  ExpiryIndex index;
};

}  // namespace furrow::frozen::exchange
