#pragma once

#include "exchange/forest.h"
#include "exchange_api/config.h"
#include "exchange_api/session_nonce.h"

namespace furrow::exchange {

// The orders that a cancel covers: all, those of a market, or those with a client order id.
using CancelScope = std::uint32_t;
inline constexpr CancelScope kAllOrdersScope = 0;
[[nodiscard]] constexpr CancelScope get_cancel_scope(MarketId market) { return 1U + market.value; }
[[nodiscard]] constexpr CancelScope get_cancel_scope(ClientOrderId id) {
  return (1U << 31U) + static_cast<CancelScope>(id.value % INT32_MAX);
}

// The recent cancels of each session. Each rejects the orders in its scope that have a lower request number.
//
// Memory is bounded by widening barriers, never by dropping one: first to all orders of the session, and if a session
// gets no record, to all sessions of the account.
class CancelBarriers {
 public:
  // Each account can have this many sessions, whatever other accounts use.
  static constexpr std::uint32_t kReservedSessionCount = 2;

  CancelBarriers(state::Store& store, const ExchangeLimits& limits);

  [[nodiscard]] bool is_cancelled(AccountId account, SessionNonce nonce, MarketId market, ClientOrderId id,
                                  UnixTimeMs time_ms) const;

  // Returns kNoSlot if the session has no record.
  [[nodiscard]] Slot find_session(AccountId account, std::uint32_t session_id) const;
  // The account has a reserved session left, or get_shared_count() is below max_orders.
  [[nodiscard]] Slot add_session(AccountId account, std::uint32_t session_id, UnixTimeMs expiry_ms);
  void add_barrier(Slot slot, CancelScope scope, std::uint32_t request_number, UnixTimeMs expiry_ms);
  void block_account(AccountId account, UnixTimeMs expiry_ms) {
    accounts_.mutate(account.value).blocked_until_ms = expiry_ms;
  }
  // Removes up to `max_count` sessions whose expiry is before `time_ms`, by expiry, account and session id.
  void remove_expired_sessions(UnixTimeMs time_ms, std::uint32_t max_count);

  [[nodiscard]] std::uint64_t get_session_count(AccountId account) const {
    return accounts_.get(account.value).session_count;
  }
  // The sessions of all accounts beyond their reserved ones.
  [[nodiscard]] std::uint32_t get_shared_count() const { return shared_count_.get(0); }

  void rebuild_indexes();

 private:
  static constexpr std::size_t kBarriersPerSession = 13;

  struct Barrier {
    CancelScope scope;
    std::uint32_t request_number;
  };
  struct Session {
    std::uint32_t session_id;
    AccountId account;
    UnixTimeMs expiry_ms;              // A whole number of seconds; 0 in a released slot.
    std::uint64_t min_request_number;  // The barrier of kAllOrdersScope.
    std::array<Barrier, kBarriersPerSession> barriers;

    [[nodiscard]] bool is_used() const { return expiry_ms != 0; }
    [[nodiscard]] TreeEntry make_index_entry(Slot slot) const { return {account.value, session_id, slot}; }
    [[nodiscard]] TreeEntry make_queue_entry(Slot slot) const;
  };
  struct AccountSessions {
    UnixTimeMs blocked_until_ms;
    std::uint64_t session_count;
  };

  HashedPool<Session> sessions_;
  state::HashedTable<AccountSessions> accounts_;
  state::HashedTable<std::uint32_t> shared_count_;
  Forest index_;
  Forest expiry_queue_;
};

}  // namespace furrow::exchange
