#include "v4/accounts.h"

#include "common/assert.h"

namespace furrow::frozen::exchange {
namespace {

constexpr TreeIndex kDeadlineQueue = 0;
constexpr TreeIndex kUnfinishedQueue = 1;
constexpr std::uint32_t kQueueCount = 2;

// Orders by deadline, then by account.
TreeEntry make_queue_entry(UnixTimeMs deadline_ms, AccountId id) {
  return {static_cast<std::uint32_t>(deadline_ms >> 32U), (deadline_ms << 32U) | id.value, id.value};
}

}  // namespace

Accounts::Accounts(state::Store& store, const ExchangeLimits& limits, const SeededHasher& hasher)
    : hasher_{hasher},
      accounts_{store, limits.max_accounts},
      owner_keys_{store, limits.max_accounts},
      trade_keys_{store, limits.max_accounts},
      owner_index_{store, limits.max_accounts},
      trade_key_index_{store, limits.max_accounts},
      trade_keys_by_account_{store, count_account_trees(limits.max_accounts), limits.max_accounts},
      cancel_all_queues_{store, kQueueCount, kQueueCount * limits.max_accounts} {}

AccountId Accounts::add_account(const PublicKey& owner) {
  const Slot slot = owner_keys_.add_record(owner);
  owner_index_.insert_slot(slot, [&](Slot other) { return hasher_.hash_key(owner_keys_.get(other)); });
  return AccountId{slot - 1};
}

void Accounts::add_trade_key(AccountHandle account, const PublicKey& key) {
  const Slot slot = trade_keys_.add_record({key, account.id, 1});
  trade_key_index_.insert_slot(slot, [&](Slot other) { return hash_trade_key(trade_keys_.get(other)); });
  trade_keys_by_account_.insert_entry(get_account_tree(account.id), {account.id.value, slot, slot});
  ++account->trade_key_count;
}

void Accounts::remove_trade_key(AccountHandle account, const PublicKey& key) {
  const Slot slot = find_trade_key_slot(kNewestLayer, {key, account.id, 1});
  FURROW_ASSERT(slot != kNoSlot, "account={} has no trade key={}", account.id.value, key);
  trade_key_index_.erase_slot(hash_trade_key(trade_keys_.get(slot)), slot);
  trade_keys_by_account_.erase_entry(get_account_tree(account.id), {account.id.value, slot});
  trade_keys_.release_slot(slot);
  --account->trade_key_count;
}

void Accounts::set_cancel_all_deadline(AccountHandle account, UnixTimeMs deadline_ms) {
  const UnixTimeMs old_deadline_ms = std::exchange(account->cancel_all_deadline_ms, deadline_ms);
  if (old_deadline_ms != 0)
    cancel_all_queues_.erase_entry(kDeadlineQueue, make_queue_entry(old_deadline_ms, account.id));
  if (deadline_ms != 0) cancel_all_queues_.insert_entry(kDeadlineQueue, make_queue_entry(deadline_ms, account.id));
}

void Accounts::set_unfinished_cancel_all(AccountHandle account, bool is_unfinished) {
  if (is_unfinished == (account->has_unfinished_cancel_all != 0)) return;
  account->has_unfinished_cancel_all = is_unfinished ? 1 : 0;
  if (is_unfinished) {
    cancel_all_queues_.insert_entry(kUnfinishedQueue, make_queue_entry(0, account.id));
  } else {
    cancel_all_queues_.erase_entry(kUnfinishedQueue, make_queue_entry(0, account.id));
  }
}

std::optional<AccountId> Accounts::find_unfinished_cancel_all(AccountId first_id) const {
  auto entry = cancel_all_queues_.find_first_entry(kUnfinishedQueue, make_queue_entry(0, first_id));
  if (!entry) entry = cancel_all_queues_.find_first_entry(kUnfinishedQueue);
  if (!entry) return std::nullopt;
  return AccountId{entry->get_slot()};
}

std::optional<AccountId> Accounts::find_due_cancel_all(UnixTimeMs time_ms) const {
  const auto entry = cancel_all_queues_.find_first_entry(kDeadlineQueue);
  if (!entry || accounts_.get(entry->get_slot()).cancel_all_deadline_ms > time_ms) return std::nullopt;
  return AccountId{entry->get_slot()};
}

void Accounts::rebuild_indexes() {
  const std::uint32_t account_count = get_count(kNewestLayer);
  owner_index_.load_slots(account_count, [&](const auto& add) {
    for (Slot slot = 1; slot <= account_count; ++slot) add(hasher_.hash_key(owner_keys_.get(slot)), slot);
  });
  for (AccountId id{0}; id.value < account_count; ++id.value) {
    const Account& account = accounts_.get(id.value);
    if (account.cancel_all_deadline_ms != 0) {
      cancel_all_queues_.insert_entry(kDeadlineQueue, make_queue_entry(account.cancel_all_deadline_ms, id));
    }
    if (account.has_unfinished_cancel_all != 0) {
      cancel_all_queues_.insert_entry(kUnfinishedQueue, make_queue_entry(0, id));
    }
  }
  trade_key_index_.load_slots(trade_keys_.get_used_count(), [&](const auto& add) {
    trade_keys_.visit_records([&](Slot slot, const TradeKey& record) { add(hash_trade_key(record), slot); });
  });
  trade_keys_by_account_.load_account_entries(
      trade_keys_, [](const TradeKey& record, Slot slot) { return TreeEntry{record.account.value, slot, slot}; });
}

PrefetchBatch<std::optional<AccountId>> Accounts::find_by_owner_keys(
    const PrefetchBatch<const PublicKey*>& keys) const {
  PrefetchBatch<std::uint32_t> hashes;
  for (const PublicKey* key : keys) hashes.push_back(hasher_.hash_key(*key));
  const PrefetchBatch<Slot> slots = owner_index_.prefetch_lookups(
      hashes, [&](const PrefetchBatch<Slot>& candidates) { prefetch_reads(owner_keys_, candidates); },
      [&](std::size_t index, Slot slot) { return owner_keys_.get(slot) == *keys[index]; });
  PrefetchBatch<std::optional<AccountId>> ids;
  for (const Slot slot : slots) ids.push_back(slot == kNoSlot ? std::nullopt : std::optional{AccountId{slot - 1}});
  return ids;
}

}  // namespace furrow::frozen::exchange
