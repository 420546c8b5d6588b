#include "exchange/cancel_barriers.h"

namespace furrow::exchange {
namespace {

std::uint32_t get_session_capacity(const ExchangeLimits& limits) {
  return (CancelBarriers::kReservedSessionCount * limits.max_accounts) + limits.max_orders;
}

}  // namespace

CancelBarriers::CancelBarriers(state::Store& store, const ExchangeLimits& limits)
    : sessions_{store, get_session_capacity(limits)},
      accounts_{store, limits.max_accounts},
      shared_count_{store, 1},
      index_{store, count_account_trees(limits.max_accounts), get_session_capacity(limits)},
      expiry_queue_{store, 1, get_session_capacity(limits)} {}

// The key is 40 bits of seconds, the account and the session id.
TreeEntry CancelBarriers::Session::make_queue_entry(Slot slot) const {
  const std::uint64_t expiry_s = expiry_ms / kSecondMs;
  return {static_cast<std::uint32_t>(expiry_s >> 8U),
          (expiry_s << 56U) | ((std::uint64_t{account.value} * kSessionIdCount) + session_id), slot};
}

Slot CancelBarriers::find_session(AccountId account, std::uint32_t session_id) const {
  return index_.find_slot(kNewestLayer, get_account_tree(account), {account.value, session_id});
}

bool CancelBarriers::is_cancelled(AccountId account, SessionNonce nonce, MarketId market, ClientOrderId id,
                                  UnixTimeMs time_ms) const {
  if (time_ms < accounts_.get(account.value).blocked_until_ms) return true;
  const Session& session = sessions_.get(find_session(account, nonce.session_id));
  return nonce.request_number < session.min_request_number ||
         std::ranges::any_of(
             session.barriers,
             [&](const Barrier& barrier) {
               return nonce.request_number < barrier.request_number &&
                      (barrier.scope == get_cancel_scope(market) || barrier.scope == get_cancel_scope(id));
             });
}

Slot CancelBarriers::add_session(AccountId account, std::uint32_t session_id, UnixTimeMs expiry_ms) {
  const Session session{session_id, account, expiry_ms};
  const Slot slot = sessions_.add_record(session);
  index_.insert_entry(get_account_tree(account), session.make_index_entry(slot));
  expiry_queue_.insert_entry(0, session.make_queue_entry(slot));
  if (++accounts_.mutate(account.value).session_count > kReservedSessionCount) ++shared_count_.mutate(0);
  return slot;
}

void CancelBarriers::add_barrier(Slot slot, CancelScope scope, std::uint32_t request_number, UnixTimeMs expiry_ms) {
  Session& session = sessions_.mutate(slot);
  if (session.expiry_ms < expiry_ms) {
    expiry_queue_.erase_entry(0, session.make_queue_entry(slot));
    session.expiry_ms = expiry_ms;
    expiry_queue_.insert_entry(0, session.make_queue_entry(slot));
  }
  Barrier widened_barrier{scope, request_number};
  if (scope != kAllOrdersScope) {
    if (auto* const barrier = std::ranges::find(session.barriers, scope, &Barrier::scope);
        barrier != session.barriers.end()) {
      barrier->request_number = std::max(barrier->request_number, request_number);
      return;
    }
    Barrier& oldest_barrier = *std::ranges::min_element(session.barriers, {}, &Barrier::request_number);
    if (oldest_barrier.request_number < request_number) std::swap(oldest_barrier, widened_barrier);
  }
  session.min_request_number = std::max<std::uint64_t>(session.min_request_number, widened_barrier.request_number);
}

void CancelBarriers::remove_expired_sessions(UnixTimeMs time_ms, std::uint32_t max_count) {
  for (; max_count != 0; --max_count) {
    const std::optional<TreeEntry> entry = expiry_queue_.find_first_entry(0);
    if (!entry) return;
    const Session& session = sessions_.get(entry->get_slot());
    if (session.expiry_ms >= time_ms) return;
    expiry_queue_.erase_entry(0, *entry);
    index_.erase_entry(get_account_tree(session.account), session.make_index_entry(kNoSlot));
    if (accounts_.mutate(session.account.value).session_count-- > kReservedSessionCount) --shared_count_.mutate(0);
    sessions_.release_slot(entry->get_slot());
  }
}

void CancelBarriers::rebuild_indexes() {
  index_.load_account_entries(sessions_, std::mem_fn(&Session::make_index_entry));
  expiry_queue_.load_entries([&](const auto& add) {
    sessions_.visit_records([&](Slot slot, const Session& session) { add(0, session.make_queue_entry(slot)); });
  });
}

}  // namespace furrow::exchange
