#include "exchange/accounts.h"

#include "common/assert.h"
#include "exchange/provable_tables.h"
#include "exchange_api/actions.h"

namespace furrow::exchange {
namespace {

// Orders by deadline, then by account.
TreeEntry make_queue_entry(UnixTimeMs deadline_ms, AccountId id) {
  return {static_cast<std::uint32_t>(deadline_ms >> 32U), (deadline_ms << 32U) | id.value, id.value};
}

}  // namespace

Accounts::Accounts(state::Store& store, const ExchangeLimits& limits, const SeededHasher& hasher)
    : hasher_{hasher},
      accounts_{store, limits.max_accounts, kAccountTable.first_page},
      owner_keys_{store, limits.max_accounts, hasher},
      trade_keys_{store, limits.max_accounts, kTradeKeyTable.first_page},
      owner_index_{store, limits.max_accounts, hasher},
      trade_key_index_{store, limits.max_accounts, hasher},
      trade_keys_by_account_{store, count_account_trees(limits.max_accounts), limits.max_accounts},
      deadline_queue_{store, 1, limits.max_accounts} {}

AccountId Accounts::add_account(const PublicKey& owner) {
  const Slot slot = owner_keys_.add_key(owner);
  owner_index_.insert_slot(hasher_.hash_key(owner), slot);
  accounts_.mutate(slot - 1).trade_key_loss_limit_ppm = kDefaultLossLimitPpm;
  return AccountId{slot - 1};
}

void Accounts::add_trade_key(AccountHandle account, const PublicKey& key) {
  const Slot slot = trade_keys_.add_record({key, account.id, 1});
  trade_key_index_.insert_slot(hash_trade_key(account.id, key), slot);
  trade_keys_by_account_.insert_entry(get_account_tree(account.id), {account.id.value, slot, slot});
  ++account->trade_key_count;
}

void Accounts::remove_trade_key(AccountHandle account, const PublicKey& key) {
  const Slot slot = find_trade_key_slot(kNewestLayer, account.id, key);
  FURROW_ASSERT(slot != kNoSlot, "account={} has no trade key={}", account.id.value, key);
  trade_key_index_.erase_slot(hash_trade_key(account.id, key), slot);
  trade_keys_by_account_.erase_entry(get_account_tree(account.id), {account.id.value, slot});
  trade_keys_.release_slot(slot);
  --account->trade_key_count;
}

void Accounts::set_cancel_all_deadline(AccountHandle account, UnixTimeMs deadline_ms) {
  const UnixTimeMs old_deadline_ms = std::exchange(account->cancel_all_deadline_ms, deadline_ms);
  if (old_deadline_ms != 0) deadline_queue_.erase_entry(0, make_queue_entry(old_deadline_ms, account.id));
  if (deadline_ms != 0) deadline_queue_.insert_entry(0, make_queue_entry(deadline_ms, account.id));
}

std::optional<AccountId> Accounts::find_due_cancel_all(UnixTimeMs time_ms) const {
  const auto entry = deadline_queue_.find_first_entry(0);
  if (!entry || accounts_.get(entry->get_slot()).cancel_all_deadline_ms > time_ms) return std::nullopt;
  return AccountId{entry->get_slot()};
}

void Accounts::rebuild_indexes() {
  const std::uint32_t account_count = get_count(kNewestLayer);
  owner_index_.load_slots(account_count, [&](const auto& add) {
    for (Slot slot = 1; slot <= account_count; ++slot) add(hasher_.hash_key(owner_keys_.get(slot).key), slot);
  });
  for (AccountId id{0}; id.value < account_count; ++id.value) {
    const Account& account = accounts_.get(id.value);
    if (account.cancel_all_deadline_ms != 0) {
      deadline_queue_.insert_entry(0, make_queue_entry(account.cancel_all_deadline_ms, id));
    }
  }
  trade_key_index_.load_slots(trade_keys_.get_used_count(), [&](const auto& add) {
    trade_keys_.visit_records(
        [&](Slot slot, const TradeKey& record) { add(hash_trade_key(record.account, record.key), slot); });
  });
  trade_keys_by_account_.load_account_entries(
      trade_keys_, [](const TradeKey& record, Slot slot) { return TreeEntry{record.account.value, slot, slot}; });
}

void Accounts::prefetch_credits(const PrefetchBatch<const PublicKey*>& keys) const {
  PrefetchBatch<ByteView> new_keys;
  for (std::size_t index = 0; const std::optional<AccountId> id : find_by_owner_keys(keys)) {
    id ? accounts_.prefetch_for_write(id->value) : new_keys.push_back(keys[index]->get_view());
    ++index;
  }
  owner_keys_.prefetch_insertions(new_keys);
}

PrefetchBatch<std::optional<AccountId>> Accounts::find_by_owner_keys(
    const PrefetchBatch<const PublicKey*>& keys) const {
  PrefetchBatch<std::uint32_t> hashes;
  for (const PublicKey* key : keys) hashes.push_back(hasher_.hash_key(*key));
  owner_index_.prefetch_buckets(hashes);
  for (const std::uint32_t hash : hashes) owner_keys_.prefetch_for_read(owner_index_.predict_slot(hash));
  PrefetchBatch<std::optional<AccountId>> ids;
  for (std::size_t index = 0; index < keys.size(); ++index)
    ids.push_back(find_by_owner_key(kNewestLayer, *keys[index], hashes[index]));
  return ids;
}

}  // namespace furrow::exchange
