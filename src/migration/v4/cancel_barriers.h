#pragma once

#include "v4/accounts.h"
#include "v4/config.h"
#include "v4/forest.h"
#include "v4/session_nonce.h"

namespace furrow::frozen::exchange {

// The orders that a cancel covers: all, those of a market, or those with a client order id.
using CancelScope = std::uint32_t;
inline constexpr CancelScope kAllOrdersScope = 0;
[[nodiscard]] constexpr CancelScope get_cancel_scope(MarketId market) { return 1U + market.value; }
[[nodiscard]] constexpr CancelScope get_cancel_scope(ClientOrderId id) {
  return (1U << 31U) + static_cast<CancelScope>(id.value % INT32_MAX);
}
// A record of this scope covers no order. Its number is the upper limit of those that the revoked key has set.
[[nodiscard]] CancelScope get_revocation_scope(const PublicKey& trade_key);

// The highest numbers among a session's executed ordered requests.
struct OrderedNumbers {
  std::uint32_t request_number = 0;   // Of those that do more than cancel.
  std::uint32_t schedule_number = 0;  // Of those with a ScheduleCancelAll.

  void raise_numbers(OrderedNumbers other) {
    request_number = std::max(request_number, other.request_number);
    schedule_number = std::max(schedule_number, other.schedule_number);
  }
};

// The recent cancels of each session. Each rejects the orders in its scope that have a lower request number.
//
// Memory is bounded by widening barriers, never by dropping one: first to all orders of the session, and if that gets
// no record either, to all request numbers of one in 64 of the account's sessions.
class CancelBarriers {
 public:
  // Each account can have this many records of kAllOrdersScope, whatever other accounts use.
  static constexpr std::uint32_t kReservedRecordCount = 2;

  // The records of kAllOrdersScope, or those of the other scopes. Each kind has its own limits.
  struct Usage {
    std::uint32_t own_count = 0;
    std::uint32_t shared_count = 0;  // Of all accounts, without their reserved records. At most max_orders.
    bool has_reserved_record = false;
  };

  // Each `trade_key` argument is null for the owner key.
  CancelBarriers(state::Store& store, const ExchangeLimits& limits);

  [[nodiscard]] bool is_cancelled(AccountId account, SessionNonce nonce, MarketId market, ClientOrderId id,
                                  UnixTimeMs time_ms) const;
  [[nodiscard]] std::uint32_t get_shared_count(CancelScope scope) const;
  [[nodiscard]] Usage get_usage(AccountId account, CancelScope scope) const;

  // Returns false if the session has no barrier for `scope`.
  [[nodiscard]] bool try_raise_barrier(AccountId account, SessionNonce nonce, CancelScope scope, UnixTimeMs time_ms,
                                       UnixTimeMs expiry_ms, const PublicKey* trade_key);
  // It has none, and get_usage() allows one.
  void add_barrier(AccountId account, SessionNonce nonce, CancelScope scope, UnixTimeMs expiry_ms,
                   const PublicKey* trade_key);
  // A trade key's requests count only for itself, so that it cannot disable another key's withdrawals or cancels.
  template <typename Source>
  [[nodiscard]] OrderedNumbers get_ordered_numbers(const Source& source, AccountId account, std::uint32_t session_id,
                                                   const PublicKey* trade_key) const;
  // The session has a barrier of kAllOrdersScope, whose record holds the numbers.
  void raise_ordered_numbers(AccountId account, std::uint32_t session_id, const PublicKey* trade_key,
                             OrderedNumbers numbers);
  void block_session(AccountId account, std::uint32_t session_id, UnixTimeMs time_ms, UnixTimeMs expiry_ms);
  // Removes up to `max_count` barriers whose expiry is before `time_ms`, in the order in which that was set.
  void remove_expired_barriers(UnixTimeMs time_ms, std::uint32_t max_count);

  void rebuild_indexes();

 private:
  // A stolen key can set the highest number in any session, so other requests do not renew this expiry.
  struct TradeKeyBarrier {
    CancelScope revocation_scope;
    std::uint32_t request_number;
    UnixTimeMs expiry_ms;
  };
  struct Barrier {
    std::uint32_t session_id;
    AccountId account;
    CancelScope scope;
    std::uint32_t request_number;
    UnixTimeMs expiry_ms;  // 0 in a released slot.
    std::uint64_t queue_number;
    TradeKeyBarrier trade_key_barrier;  // No revocation affects request_number.
    OrderedNumbers owner_numbers;
    OrderedNumbers trade_key_numbers;
    std::uint64_t ordered_key_prefix;  // Of the trade key of trade_key_numbers.

    [[nodiscard]] bool is_used() const { return expiry_ms != 0; }
    [[nodiscard]] TreeEntry make_index_entry(Slot slot) const {
      return {account.value, (std::uint64_t{session_id} << 32U) | scope, slot};
    }
    [[nodiscard]] TreeEntry make_queue_entry(Slot slot) const {
      return make_expiry_entry(expiry_ms, queue_number, slot);
    }
  };
  // Both arrays of counts start with that of kAllOrdersScope.
  struct AccountBarriers {
    UnixTimeMs blocked_until_ms;
    std::uint64_t blocked_session_mask;
    std::array<std::uint32_t, 2> counts;
  };
  struct Totals {
    std::uint64_t last_queue_number;
    std::array<std::uint32_t, 2> shared_counts;
  };

  template <typename Source = NewestLayer>
  [[nodiscard]] Slot find_slot(AccountId account, std::uint32_t session_id, CancelScope scope,
                               const Source& source = {}) const;
  void set_expiry(Slot slot, UnixTimeMs expiry_ms);
  [[nodiscard]] bool is_covered_by_trade_key(const Barrier& barrier, std::uint32_t request_number,
                                             UnixTimeMs time_ms) const;

  HashedPool<Barrier> barriers_;
  state::HashedTable<AccountBarriers> accounts_;
  state::HashedTable<Totals> totals_;
  Forest index_;
  Forest expiry_queue_;
};

}  // namespace furrow::frozen::exchange
