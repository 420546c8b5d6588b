#pragma once

#include "exchange/forest.h"
#include "exchange/hash_index.h"
#include "exchange/records.h"
#include "exchange_api/config.h"

namespace furrow::exchange {

struct SessionKey {
  AccountId account;
  PublicKey signer;
  std::uint64_t nonce = 0;

  bool operator==(const SessionKey& other) const {
    return account == other.account && nonce == other.nonce && are_keys_equal(signer, other.signer);
  }
};

// The number of each session's last executed request.
class Sessions {
 public:
  // The result of a lookup. It is valid until the next change.
  struct Session {
    Slot slot = kNoSlot;
    std::uint64_t current_number = 0;

    [[nodiscard]] bool has_record() const { return slot != kNoSlot; }
  };

  Sessions(state::Store& store, const ExchangeLimits& limits, const SeededHasher& hasher);

  template <typename Source>
  [[nodiscard]] Session find_session(const Source& source, const SessionKey& key) const {
    const Slot slot = index_.find_slot(source, hash_key(key),
                                       [&](Slot other) { return source.get(records_, other).get_key() == key; });
    return {slot, source.get(records_, slot).current_number};
  }
  // The last quarter of the table needs saved allowance for each of the account's records. Only capital saves up that
  // much, and a transfer does not move it. count_saved_actions() is called only if needed. A stolen trade
  // key can spend that allowance and the reserved records, so revocations have their own. Those leave the reserved
  // records of all `account_count` accounts.
  template <typename Source, typename Counter>
  [[nodiscard]] bool can_add_record(const Source& source, const Globals& globals, AccountId account,
                                    std::uint32_t account_count, bool is_revocation,
                                    const Counter& count_saved_actions) const {
    const std::uint64_t used_count = records_.get_used_count(source);
    if (globals.has_rules(6) ? 4 * used_count < 3ULL * max_count_ : used_count < max_count_) return true;
    if (used_count >= capacity_) return false;
    if (is_revocation && source.get(revocation_counts_, account.value) < kRevocationRecordCount &&
        source.get(unreserved_count_, 0) + (kReservedRecordCount * account_count) < capacity_) {
      return true;
    }
    const std::uint64_t own_count = source.get(record_counts_, account.value);
    return own_count < kReservedRecordCount ||
           (used_count < max_count_ && count_saved_actions() >= kSavedActionsPerRecord * own_count);
  }
  // Returns whether a quarter of the table is in use.
  template <typename Source>
  [[nodiscard]] bool is_congested(const Source& source) const {
    return 4ULL * records_.get_used_count(source) >= max_count_;
  }

  // `session` is that of `key`, and has a record or can get one. The record lasts beyond `min_expiry_ms`.
  void advance_session(const SessionKey& key, Session session, std::uint64_t number, UnixTimeMs min_expiry_ms,
                       bool is_revocation);
  // Removes up to `max_count` records whose expiry is at or before `time_ms`, by expiry and then by creation.
  void remove_expired_sessions(UnixTimeMs time_ms, std::uint32_t max_count);

  [[nodiscard]] std::uint32_t hash_key(const SessionKey& key) const {
    return hasher_.hash_pair((std::uint64_t{hasher_.hash_key(key.signer)} << 32U) | key.account.value, key.nonce);
  }
  // The two stages before find_session(). accounts[index] has the session with hashes[index].
  void prefetch_buckets(const PrefetchBatch<std::uint32_t>& hashes) const { index_.prefetch_buckets(hashes); }
  void prefetch_records(const PrefetchBatch<std::uint32_t>& hashes, const PrefetchBatch<AccountId>& accounts) const;

  void rebuild_indexes();

 private:
  // Each account can have this many records even beyond max_sessions.
  static constexpr std::uint32_t kReservedRecordCount = 2;
  // The same for the records that revocations create.
  static constexpr std::uint32_t kRevocationRecordCount = 4;
  // At the default prices, this takes at least $0.96 of equity.
  static constexpr std::uint32_t kSavedActionsPerRecord = 8;

  struct Record {
    AccountId account;
    std::uint32_t creation_number;  // Modulo 2^32. It orders records with equal expiry times.
    PublicKey signer;
    std::uint64_t nonce;
    std::uint64_t current_number;      // 0 in a released slot.
    Uint48 expiry_ms;                  // A whole second.
    std::uint16_t is_from_revocation;  // Version 5 leaves it 0.

    [[nodiscard]] bool is_used() const { return current_number != 0; }
    [[nodiscard]] SessionKey get_key() const { return {account, signer, nonce}; }
    [[nodiscard]] TreeEntry make_queue_entry(Slot slot) const {
      return make_expiry_entry(expiry_ms, creation_number, slot);
    }
  };
  static_assert(sizeof(Record) == state::kCacheLineSize);

  [[nodiscard]] static std::uint32_t get_capacity(const ExchangeLimits& limits) {
    return limits.max_sessions + (kReservedRecordCount * limits.max_accounts);
  }

  void count_added_record(AccountId account);
  // Moves `entry` to its record's expiry time. Returns false if it is there already.
  bool try_requeue_entry(TreeEntry entry);
  // Visits up to `max_count` entries shortly before they are due, so that no block has to move a whole second's.
  void requeue_upcoming_entries(UnixTimeMs time_ms, std::uint32_t max_count);

  SeededHasher hasher_;
  std::uint32_t max_count_;
  std::uint32_t capacity_;
  HashedPool<Record> records_;
  state::HashedTable<std::uint32_t> creation_count_;
  HashIndex index_;
  Forest expiry_queue_;  // A request does not move its entry, which can thus precede the record's expiry time.
  state::DerivedTable<TreeEntry> requeue_cursor_;
  state::DerivedTable<std::uint32_t> record_counts_;      // By account id.
  state::DerivedTable<std::uint32_t> revocation_counts_;  // Of those with is_from_revocation.
  state::DerivedTable<std::uint32_t> unreserved_count_;   // The records beyond each account's kReservedRecordCount.
};

}  // namespace furrow::exchange
