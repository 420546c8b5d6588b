#include "v4/deferred_indexes.h"

namespace furrow::frozen::exchange {
namespace {

template <typename Index>
void apply_changes(Index& index, std::span<const OrderChange> changes, std::size_t& applied_count) {
  if (applied_count == changes.size()) return;  // Concurrent rebuild tasks must not write it.
  for_each_batch(changes.subspan(std::exchange(applied_count, changes.size())),
                 [&](std::span<const OrderChange> batch) {
                   index.prefetch_changes(batch);
                   for (const OrderChange& change : batch) index.apply_change(change);
                 });
}

std::optional<ClientOrderId> find_client_order_id(const Action& action) {
  if (const auto* order = std::get_if<PlaceOrder>(&action)) return order->client_order_id;
  if (const auto* cancel = std::get_if<CancelOrder>(&action)) return cancel->client_order_id;
  if (const auto* replacement = std::get_if<ReplaceOrder>(&action)) return replacement->client_order_id;
  return std::nullopt;
}

}  // namespace

std::size_t PreparedLookups::find_entry(const Lookup& lookup) const {
  const std::uint32_t hash = hash_key(lookup);
  for (std::size_t index = hash & (entries.size() - 1);; index = (index + 1) & (entries.size() - 1)) {
    const auto [entry_hash, number] = entries[index];
    if (number == 0) return index;
    if (entry_hash == hash && lookups[number - 1].id == lookup.id && lookups[number - 1].account == lookup.account)
      return index;
  }
}

DeferredIndexes::DeferredIndexes(state::Store& store, const HashedPool<Order>& orders, const ExchangeLimits& limits,
                                 const SeededHasher& hasher)
    : orders_{orders},
      recorded_cancels_{store, limits, hasher},
      client_ids_{store, limits},
      order_ids_{store, limits, hasher, 1},
      market_index_{store, limits},
      current_{hasher} {}

void DeferredIndexes::defer_changes() {
  is_deferring_ = true;
  updater_ = nullptr;
  changes_.clear_changes();
}

void DeferredIndexes::finish_changes() {
  apply_to_client_ids(changes_);
  apply_to_order_ids(changes_);
  is_deferring_ = false;
  updater_ = nullptr;
}

void DeferredIndexes::swap_buffers(IndexUpdater& updater, ChangeLog& changes, PreparedLookups& lookups) {
  updater_ = &updater;
  std::swap(changes_, changes);
  std::swap(current_, lookups);
}

void DeferredIndexes::apply_to_client_ids(ChangeLog& changes) {
  apply_changes(client_ids_, changes.orders, changes.client_id_count);
  apply_changes(recorded_cancels_, changes.cancels, changes.cancel_count);
}

void DeferredIndexes::apply_to_order_ids(ChangeLog& changes) {
  apply_changes(order_ids_, changes.orders, changes.order_id_count);
  apply_changes(market_index_, changes.orders, changes.market_count);
}

void DeferredIndexes::prepare_lookups(std::span<const ResolvedRequest> requests) {
  if (updater_ != nullptr) {
    for (const Lookup& lookup :
         std::span{get_lookups(requests.front()).data(), std::to_address(get_lookups(requests.back()).end())})
      state::prefetch_bytes_exclusively<1>(&lookup);
    return;
  }
  apply_to_client_ids(changes_);
  current_.requests = requests;
  look_up_requests(current_);
}

void DeferredIndexes::look_up_requests(PreparedLookups& prepared) const {
  prepared.offsets.assign(1, 0);
  for (const auto& [body, account] : prepared.requests)
    prepared.offsets.push_back(prepared.offsets.back() + (account ? body->actions.size() : 0));
  for (const Lookup& lookup : prepared.lookups) state::prefetch_bytes_exclusively<1>(&lookup);
  prepared.lookups.assign(prepared.offsets.back(), {});
  auto next_lookup = prepared.lookups.begin();
  PrefetchBatch<Lookup*> batch;
  for (const auto& [body, account] : prepared.requests) {
    if (!account) continue;
    for (const Action& action : body->actions) {
      Lookup& lookup = *next_lookup++;
      const std::optional<ClientOrderId> id = find_client_order_id(action);
      if (!id) continue;
      lookup = {*id, *account, kNoSlot, &lookup.own_slot};
      batch.push_back(&lookup);
      if (batch.size() < 2 * kPrefetchActionCount) continue;
      search_indexes(batch);
      batch.clear();
    }
  }
  search_indexes(batch);
  prepared.entries.assign(std::bit_ceil(3 * prepared.lookups.size()), {});
  for (std::uint32_t number = 1; number <= prepared.lookups.size(); ++number) {
    Lookup& lookup = prepared.lookups[number - 1];
    if (lookup.slot == nullptr) continue;
    PreparedLookups::Entry& entry = prepared.entries[prepared.find_entry(lookup)];
    if (entry.lookup_number == 0) entry = {prepared.hash_key(lookup), number};
    lookup.slot = &prepared.lookups[entry.lookup_number - 1].own_slot;
  }
}

void DeferredIndexes::search_indexes(const PrefetchBatch<Lookup*>& lookups) const {
  PrefetchBatch<ClientOrderKey> keys;
  for (const Lookup* lookup : lookups) keys.push_back({lookup->account, lookup->id});
  const PrefetchBatch<Forest::Search> orders = client_ids_.prefetch_lookups(keys);
  keys.clear();
  PrefetchBatch<Lookup*> misses;
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    lookups[index]->own_slot = orders[index].slot;
    if (orders[index].slot == kNoSlot) misses.push_back(lookups[index]);
  }
  for (const Lookup* lookup : misses) keys.push_back({lookup->account, lookup->id});
  const PrefetchBatch<Slot> cancels = recorded_cancels_.index.prefetch_lookups(keys);
  for (std::size_t index = 0; index < cancels.size(); ++index) {
    if (cancels[index] != kNoSlot && recorded_cancels_.find_slot(keys[index]) != kNoSlot)
      misses[index]->own_slot = kRecordedCancelSlot;
  }
}

ClientIdIndex& DeferredIndexes::get_client_ids(NewestLayer /*source*/) {
  if (updater_ != nullptr) updater_->update_client_ids();
  apply_changes(client_ids_, changes_.orders, changes_.client_id_count);
  return client_ids_;
}

RecordedCancels& DeferredIndexes::get_recorded_cancels() {
  if (updater_ != nullptr) updater_->update_client_ids();
  apply_changes(recorded_cancels_, changes_.cancels, changes_.cancel_count);
  return recorded_cancels_;
}

ExpiryIndex& DeferredIndexes::get_order_ids(NewestLayer /*source*/) {
  if (updater_ != nullptr) updater_->update_order_ids();
  apply_changes(order_ids_, changes_.orders, changes_.order_id_count);
  return order_ids_;
}

MarketIndex& DeferredIndexes::get_market_index(NewestLayer /*source*/) {
  if (updater_ != nullptr) updater_->update_order_ids();
  apply_changes(market_index_, changes_.orders, changes_.market_count);
  return market_index_;
}

// The rules visit a request's actions in order, so a cyclic search takes amortized constant time.
Slot* DeferredIndexes::find_selected_slot(ClientOrderKey key) {
  for (std::size_t count = selected_lookups_.size(); count != 0; --count) {
    const Lookup& lookup = selected_lookups_[lookup_cursor_];
    if (lookup.id == key.id && lookup.account == key.account && lookup.slot != nullptr) return lookup.slot;
    lookup_cursor_ = lookup_cursor_ + 1 == selected_lookups_.size() ? 0 : lookup_cursor_ + 1;
  }
  return nullptr;
}

void DeferredIndexes::add_change(const OrderChange& change) {
  if (!is_deferring_) {
    if (change.is_recorded_cancel) return recorded_cancels_.apply_change(change);
    client_ids_.apply_change(change);
    market_index_.apply_change(change);
    return order_ids_.apply_change(change);
  }
  constexpr std::size_t kPrefetchDistance = 16;
  std::vector<OrderChange>& log = change.is_recorded_cancel ? changes_.cancels : changes_.orders;
  state::prefetch_bytes_exclusively<1>(log.data() + std::min(log.size() + kPrefetchDistance, log.capacity()));
  log.push_back(change);
  if (change.is_removal) return;
  if (Slot* const slot = find_selected_slot(change.get_key()))
    *slot = change.is_recorded_cancel ? kRecordedCancelSlot : change.slot;
}

Slot DeferredIndexes::verify_slot(Slot slot, ClientOrderKey key) const {
  if (slot == kNoSlot || slot == kRecordedCancelSlot) return slot;
  const Order& order = orders_.get(slot);
  return order.is_used() && ClientOrderKey{order.account, order.client_order_id} == key ? slot : kNoSlot;
}

Slot DeferredIndexes::find_by_client_id(ClientOrderKey key) {
  if (const Slot* const slot = find_selected_slot(key)) return verify_slot(*slot, key);
  if (get_recorded_cancels().find_slot(key) != kNoSlot) return kRecordedCancelSlot;
  return get_client_ids(kNewestLayer).find_slot(kNewestLayer, key);
}

}  // namespace furrow::frozen::exchange
