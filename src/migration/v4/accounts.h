#pragma once

#include <optional>
#include <vector>

#include "v4/config.h"
#include "v4/events.h"
#include "v4/forest.h"
#include "v4/hash_index.h"

namespace furrow::frozen::exchange {

struct Account {
  Int128 collateral;
  Amount order_margin;  // The sum of resting_quantity * margin_per_lot over the account's orders.
  std::uint64_t last_sequence;
  UnixTimeMs cancel_all_deadline_ms;
  std::uint32_t order_count;
  std::uint32_t recorded_cancel_count;
  std::uint32_t allowance_period;  // Of the last refill, modulo 2^32.
  std::int32_t allowance_points;   // Allowance defines their meaning.
  Slot portfolio;                  // kNoSlot until the first fill.
  std::uint32_t trade_key_count : 30;
  std::uint32_t has_position : 1;
  std::uint32_t has_unfinished_cancel_all : 1;

  // While this is true the account's orders cannot fill, and no new one can rest.
  [[nodiscard]] bool is_cancelling_all(UnixTimeMs time_ms) const {
    return has_unfinished_cancel_all != 0 || (cancel_all_deadline_ms != 0 && cancel_all_deadline_ms <= time_ms);
  }
};
static_assert(sizeof(Account) == state::kCacheLineSize);

// An account that the open layer has made writable.
struct AccountHandle {
  AccountId id;
  Account* record = nullptr;

  Account* operator->() const { return record; }
  [[nodiscard]] AccountStamp allocate_stamp() const { return {id, AccountSequence{++record->last_sequence}}; }
};

struct ClientOrderKey {
  AccountId account;
  ClientOrderId id;

  bool operator==(const ClientOrderKey&) const = default;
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

  template <typename Source>
  [[nodiscard]] decltype(auto) get_owner_key(const Source& source, AccountId id) const {
    return source.get(owner_keys_, id.value + 1);
  }
  template <typename Source>
  [[nodiscard]] std::optional<AccountId> find_by_owner_key(const Source& source, const PublicKey& key) const {
    const Slot slot = owner_index_.find_slot(source, hasher_.hash_key(key),
                                             [&](Slot other) { return source.get(owner_keys_, other) == key; });
    if (slot == kNoSlot) return std::nullopt;
    return AccountId{slot - 1};
  }

  template <typename Source>
  [[nodiscard]] bool has_trade_key(const Source& source, AccountId id, const PublicKey& key) const {
    return find_trade_key_slot(source, {key, id, 1}) != kNoSlot;
  }
  template <typename Source>
  [[nodiscard]] std::vector<PublicKey> list_trade_keys(const Source& source, AccountId id) const {
    std::vector<PublicKey> keys;
    trade_keys_by_account_.visit_group(source, get_account_tree(id), id.value,
                                       [&](Slot slot) { keys.push_back(source.get(trade_keys_, slot).key); });
    std::ranges::sort(keys);
    return keys;
  }
  [[nodiscard]] std::uint32_t get_trade_key_count() const { return trade_keys_.get_used_count(); }
  void add_trade_key(AccountHandle account, const PublicKey& key);
  void remove_trade_key(AccountHandle account, const PublicKey& key);

  void set_cancel_all_deadline(AccountHandle account, UnixTimeMs deadline_ms);
  void set_unfinished_cancel_all(AccountHandle account, bool is_unfinished);
  // Returns the next account with an unfinished cancel-all, in cyclic order from `first_id`.
  [[nodiscard]] std::optional<AccountId> find_unfinished_cancel_all(AccountId first_id) const;
  // Returns the account with the earliest deadline, if that is at or before `time_ms`.
  [[nodiscard]] std::optional<AccountId> find_due_cancel_all(UnixTimeMs time_ms) const;

  // Returns the account that each key owns.
  [[nodiscard]] PrefetchBatch<std::optional<AccountId>> find_by_owner_keys(
      const PrefetchBatch<const PublicKey*>& keys) const;
  void prefetch_accounts_for_read(const PrefetchBatch<AccountId>& ids) const {
    prefetch_reads(accounts_, ids, &AccountId::value);
  }
  void prefetch_accounts_for_write(const PrefetchBatch<AccountId>& ids) const {
    prefetch_writes(accounts_, ids, &AccountId::value);
  }

  void rebuild_indexes();

 private:
  struct TradeKey {
    PublicKey key;
    AccountId account;
    std::uint32_t is_active;

    [[nodiscard]] bool is_used() const { return is_active != 0; }
    bool operator==(const TradeKey&) const = default;
  };

  // Includes the account, because any number of accounts can register one key.
  [[nodiscard]] std::uint32_t hash_trade_key(const TradeKey& record) const {
    return hasher_.hash_key(record.key) ^ hasher_.hash_sequence_number(record.account.value);
  }
  template <typename Source>
  [[nodiscard]] Slot find_trade_key_slot(const Source& source, const TradeKey& record) const {
    return trade_key_index_.find_slot(source, hash_trade_key(record),
                                      [&](Slot slot) { return source.get(trade_keys_, slot) == record; });
  }

  SeededHasher hasher_;
  state::HashedTable<Account> accounts_;
  HashedPool<PublicKey> owner_keys_;  // The slot is the account id plus 1.
  HashedPool<TradeKey> trade_keys_;

  HashIndex<> owner_index_;
  HashIndex<> trade_key_index_;
  Forest trade_keys_by_account_;
  Forest cancel_all_queues_;
};

}  // namespace furrow::frozen::exchange
