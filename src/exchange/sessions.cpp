#include "exchange/sessions.h"

namespace furrow::exchange {

Sessions::Sessions(state::Store& store, const ExchangeLimits& limits, const SeededHasher& hasher)
    : hasher_{hasher},
      max_count_{limits.max_sessions},
      capacity_{get_capacity(limits)},
      records_{store, get_capacity(limits)},
      creation_count_{store, 1},
      index_{store, get_capacity(limits), hasher},
      expiry_queue_{store, 1, get_capacity(limits)},
      requeue_cursor_{store, 1},
      record_counts_{store, limits.max_accounts},
      revocation_counts_{store, limits.max_accounts},
      unreserved_count_{store, 1} {}

void Sessions::count_added_record(AccountId account) {
  if (++record_counts_.mutate(account.value) > kReservedRecordCount) ++unreserved_count_.mutate(0);
}

void Sessions::advance_session(const SessionKey& key, Session session, std::uint64_t number, UnixTimeMs min_expiry_ms,
                               bool is_revocation) {
  Slot slot = session.slot;
  if (!session.has_record()) {
    slot = records_.add_record({key.account, creation_count_.mutate(0)++, key.signer, key.nonce});
    records_.prefetch_next_allocation();
    count_added_record(key.account);
    if (is_revocation) {
      records_.mutate(slot).is_from_revocation = 1;
      ++revocation_counts_.mutate(key.account.value);
    }
    index_.insert_slot(hash_key(key), slot);
  }
  Record& record = records_.mutate(slot);
  record.current_number = number;
  const UnixTimeMs expiry_ms = std::min(((min_expiry_ms / kSecondMs) + 1) * kSecondMs, kMaxTimeMs + 1);
  if (expiry_ms <= record.expiry_ms) return;
  record.expiry_ms = expiry_ms;
  if (!session.has_record()) expiry_queue_.insert_entry(0, record.make_queue_entry(slot));
}

bool Sessions::try_requeue_entry(TreeEntry entry) {
  const TreeEntry current_entry = records_.get(entry.get_slot()).make_queue_entry(entry.get_slot());
  if (current_entry == entry) return false;
  expiry_queue_.erase_entry(0, entry);
  expiry_queue_.insert_entry(0, current_entry);
  return true;
}

void Sessions::requeue_upcoming_entries(UnixTimeMs time_ms, std::uint32_t max_count) {
  constexpr UnixTimeMs kLookAheadMs = 10'000;
  const TreeEntry end_entry = make_expiry_entry(std::min(time_ms + kLookAheadMs, kMaxTimeMs), 0, kNoSlot);
  const TreeEntry cursor = requeue_cursor_.get(0);
  std::vector<TreeEntry> entries;
  expiry_queue_.visit_entries(kNewestLayer, 0, cursor, [&](TreeEntry entry) {
    const bool is_listed = entry < end_entry && entries.size() < max_count;
    if (is_listed && entry != cursor) entries.push_back(entry);
    return is_listed;
  });
  if (entries.empty()) return;
  requeue_cursor_.mutate(0) = entries.back();
  for_each_batch(std::span{entries}, [&](std::span<const TreeEntry> batch) {
    prefetch_reads(records_, batch, &TreeEntry::get_slot);
    for (const TreeEntry entry : batch) try_requeue_entry(entry);
  });
}

void Sessions::remove_expired_sessions(UnixTimeMs time_ms, std::uint32_t max_count) {
  requeue_upcoming_entries(time_ms, max_count);
  const TreeEntry last_due_entry = make_expiry_entry(std::min(time_ms, kMaxTimeMs + 1), UINT64_MAX, UINT32_MAX);
  for (std::uint32_t count = 0; count < max_count;) {
    const std::optional<TreeEntry> entry = expiry_queue_.find_first_entry(0);
    if (!entry || last_due_entry < *entry) return;
    if (try_requeue_entry(*entry)) continue;
    ++count;
    const Slot slot = entry->get_slot();
    expiry_queue_.erase_entry(0, *entry);
    index_.erase_slot(hash_key(records_.get(slot).get_key()), slot);
    if (record_counts_.mutate(records_.get(slot).account.value)-- > kReservedRecordCount) --unreserved_count_.mutate(0);
    if (records_.get(slot).is_from_revocation != 0) --revocation_counts_.mutate(records_.get(slot).account.value);
    records_.release_slot(slot);
  }
}

void Sessions::prefetch_records(const PrefetchBatch<std::uint32_t>& hashes,
                                const PrefetchBatch<AccountId>& accounts) const {
  PrefetchBatch<Slot> slots;
  for (const std::uint32_t hash : hashes) slots.push_back(index_.predict_slot(hash));
  prefetch_writes(records_, slots);
  for (std::size_t index = 0; index < slots.size(); ++index)
    record_counts_.prefetch_for_write(accounts[index].value * static_cast<std::uint32_t>(slots[index] == kNoSlot));
}

void Sessions::rebuild_indexes() {
  records_.visit_records([&](Slot /*slot*/, const Record& record) {
    count_added_record(record.account);
    if (record.is_from_revocation != 0) ++revocation_counts_.mutate(record.account.value);
  });
  index_.load_slots(records_.get_used_count(), [&](const auto& add) {
    records_.visit_records([&](Slot slot, const Record& record) { add(hash_key(record.get_key()), slot); });
  });
  expiry_queue_.load_entries([&](const auto& add) {
    records_.visit_records([&](Slot slot, const Record& record) { add(0, record.make_queue_entry(slot)); });
  });
}

}  // namespace furrow::exchange
