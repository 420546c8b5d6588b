#pragma once

#include <optional>
#include <vector>

#include "exchange/hash_index.h"
#include "exchange/owner_keys.h"
#include "exchange_api/config.h"
#include "exchange_api/events.h"

namespace furrow::exchange {

// An account that the open layer has made writable.
struct AccountHandle {
  AccountId id;
  Account* record = nullptr;

  Account* operator->() const { return record; }
  [[nodiscard]] AccountStamp allocate_stamp() const { return {id, AccountSequence{++record->last_sequence}}; }
};

// Accounts, their keys and their cancel-all schedules.
class Accounts {
 public:
  Accounts(state::Store& store, const ExchangeLimits& limits, const SeededHasher& hasher);

  template <typename Source>
  [[nodiscard]] std::uint32_t get_count(const Source& source) const {
    return owner_keys_.get_used_count(source);
  }
  template <typename Source>
  [[nodiscard]] decltype(auto) get_account(const Source& source, AccountId id) const {
    return source.get(accounts_, id.value);
  }
  [[nodiscard]] AccountHandle mutate_account(AccountId id) { return {id, &accounts_.mutate(id.value)}; }
  [[nodiscard]] AccountId add_account(const PublicKey& owner);
  void link_subaccount(AccountId parent, AccountId id) { owner_keys_.link_subaccount(parent.value + 1, id.value + 1); }

  template <typename Source>
  [[nodiscard]] PublicKey get_owner_key(const Source& source, AccountId id) const {
    return source.get(owner_keys_, id.value + 1).key;
  }
  [[nodiscard]] const OwnerKeys& get_owner_keys() const { return owner_keys_; }
  template <typename Source>
  [[nodiscard]] std::optional<AccountId> find_by_owner_key(const Source& source, const PublicKey& key) const {
    return find_by_owner_key(source, key, hasher_.hash_key(key));
  }

  template <typename Source>
  [[nodiscard]] bool has_trade_key(const Source& source, AccountId id, const PublicKey& key) const {
    return find_trade_key_slot(source, id, key) != kNoSlot;
  }
  template <typename Source, typename Visitor>
  void visit_trade_key_slots(const Source& source, AccountId id, const Visitor& visit) const {
    trade_keys_by_account_.visit_group(source, get_account_tree(id), id.value, visit);
  }
  template <typename Source>
  [[nodiscard]] std::vector<PublicKey> list_trade_keys(const Source& source, AccountId id) const {
    std::vector<PublicKey> keys;
    visit_trade_key_slots(source, id, [&](Slot slot) { keys.push_back(source.get(trade_keys_, slot).key); });
    std::ranges::sort(keys);
    return keys;
  }
  [[nodiscard]] std::uint32_t get_trade_key_count() const { return trade_keys_.get_used_count(); }
  void add_trade_key(AccountHandle account, const PublicKey& key);
  void remove_trade_key(AccountHandle account, const PublicKey& key);

  void set_cancel_all_deadline(AccountHandle account, UnixTimeMs deadline_ms);
  // Returns the account with the earliest deadline, if that is at or before `time_ms`.
  [[nodiscard]] std::optional<AccountId> find_due_cancel_all(UnixTimeMs time_ms) const;

  // Returns the account that each key owns.
  [[nodiscard]] PrefetchBatch<std::optional<AccountId>> find_by_owner_keys(
      const PrefetchBatch<const PublicKey*>& keys) const;
  // For a credit to each key, which may create its account.
  void prefetch_credits(const PrefetchBatch<const PublicKey*>& keys) const;
  void prefetch_accounts_for_read(const PrefetchBatch<AccountId>& ids) const {
    prefetch_reads(accounts_, ids, &AccountId::value);
  }
  void prefetch_accounts_for_write(const PrefetchBatch<AccountId>& ids) const {
    prefetch_writes(accounts_, ids, &AccountId::value);
  }

  // Includes the account, because any number of accounts can register one key.
  [[nodiscard]] std::uint32_t hash_trade_key(AccountId id, const PublicKey& key) const {
    return hasher_.hash_pair(hasher_.hash_key(key), id.value);
  }
  // The two stages before has_trade_key().
  void prefetch_trade_key_buckets(const PrefetchBatch<std::uint32_t>& hashes) const {
    trade_key_index_.prefetch_buckets(hashes);
  }
  void prefetch_trade_key(std::uint32_t hash) const {
    trade_keys_.prefetch_for_read(trade_key_index_.predict_slot(hash));
  }

  // These two can run concurrently.
  void rebuild_key_order() { owner_keys_.rebuild_index(); }
  void rebuild_indexes();

 private:
  template <typename Source>
  [[nodiscard]] std::optional<AccountId> find_by_owner_key(const Source& source, const PublicKey& key,
                                                           std::uint32_t hash) const {
    const Slot slot = owner_index_.find_slot(
        source, hash, [&](Slot other) { return are_keys_equal(source.get(owner_keys_, other).key, key); });
    if (slot == kNoSlot) return std::nullopt;
    return AccountId{slot - 1};
  }

  template <typename Source>
  [[nodiscard]] Slot find_trade_key_slot(const Source& source, AccountId id, const PublicKey& key) const {
    return trade_key_index_.find_slot(source, hash_trade_key(id, key), [&](Slot slot) {
      const TradeKey& record = source.get(trade_keys_, slot);
      return record.account == id && are_keys_equal(record.key, key);
    });
  }

  SeededHasher hasher_;
  state::HashedTable<Account> accounts_;
  OwnerKeys owner_keys_;
  HashedPool<TradeKey> trade_keys_;

  HashIndex owner_index_;
  HashIndex trade_key_index_;
  Forest trade_keys_by_account_;
  Forest deadline_queue_;
};

}  // namespace furrow::exchange
