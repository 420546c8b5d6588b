#include "exchange/recorded_cancels.h"

#include "exchange/order_expiries.h"

namespace furrow::exchange {

RecordedCancels::RecordedCancels(state::Store& store, const ExchangeLimits& limits)
    : records_{store, limits.max_orders},
      client_id_index_{store, count_account_trees(limits.max_accounts), limits.max_orders},
      expiry_queue_{store, 1, limits.max_orders},
      id_bounds_{store, limits.max_accounts} {}

UnixTimeMs RecordedCancels::add_record(AccountHandle account, ClientOrderId id, UnixTimeMs expiry_ms,
                                       std::uint64_t number) {
  if (const Slot old_slot = find_slot(account.id, id); old_slot != kNoSlot) {
    expiry_ms = std::max(expiry_ms, records_.get(old_slot).expiry_ms);
    remove_record(account, old_slot);
  }
  const Record record{id, expiry_ms, number, account.id, 1};
  const Slot slot = records_.add_record(record);
  records_.prefetch_next_allocation();
  client_id_index_.insert_entry(get_account_tree(account.id), record.make_client_id_entry(slot));
  expiry_queue_.insert_entry(0, make_expiry_entry(expiry_ms, number, slot));
  ClientOrderId& id_bound = id_bounds_.mutate(account.id.value);
  id_bound = account->recorded_cancel_count == 0 ? id : std::max(id_bound, id);
  ++account->recorded_cancel_count;
  return expiry_ms;
}

void RecordedCancels::remove_record(AccountHandle account, Slot slot) {
  const Record& record = records_.get(slot);
  client_id_index_.erase_entry(get_account_tree(account.id), record.make_client_id_entry(slot));
  expiry_queue_.erase_entry(0, make_expiry_entry(record.expiry_ms, record.number, slot));
  records_.release_slot(slot);
  --account->recorded_cancel_count;
}

void RecordedCancels::remove_expired_records(Accounts& accounts, UnixTimeMs time_ms, std::uint32_t& budget) {
  for (; budget > 0; --budget) {
    const auto entry = expiry_queue_.find_first_entry(0);
    if (!entry) return;
    const Record& record = records_.get(entry->get_slot());
    if (record.expiry_ms >= time_ms) return;
    remove_record(accounts.mutate_account(record.account), entry->get_slot());
  }
}

void RecordedCancels::rebuild_indexes() {
  records_.visit_records([&](Slot /*slot*/, const Record& record) {
    ClientOrderId& id_bound = id_bounds_.mutate(record.account.value);
    id_bound = std::max(id_bound, record.client_order_id);
  });
  client_id_index_.load_entries([&](const auto& add) {
    records_.visit_records([&](Slot slot, const Record& record) {
      add(get_account_tree(record.account), record.make_client_id_entry(slot));
    });
  });
  expiry_queue_.load_entries([&](const auto& add) {
    records_.visit_records(
        [&](Slot slot, const Record& record) { add(0, make_expiry_entry(record.expiry_ms, record.number, slot)); });
  });
}

void RecordedCancels::prefetch_lookups(const Accounts& accounts, const PrefetchBatch<ClientOrderKey>& keys) const {
  PrefetchBatch<Forest::Search> searches;
  for (const ClientOrderKey& key : keys) {
    if (may_have_record(accounts.get_account(kNewestLayer, key.account), key)) searches.push_back(key.make_search());
  }
  client_id_index_.prefetch_searches(searches);
}

}  // namespace furrow::exchange
