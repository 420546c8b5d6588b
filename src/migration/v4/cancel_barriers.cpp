#include "v4/cancel_barriers.h"

namespace furrow::frozen::exchange {
namespace {

std::uint32_t get_barrier_capacity(const ExchangeLimits& limits) {
  return (CancelBarriers::kReservedRecordCount * limits.max_accounts) + (2 * limits.max_orders);
}

std::size_t get_count_index(CancelScope scope) { return scope == kAllOrdersScope ? 0 : 1; }

std::uint64_t get_session_mask(std::uint32_t session_id) { return 1ULL << (session_id % 64); }

std::uint64_t get_key_prefix(const PublicKey& key) { return std::bit_cast<std::array<std::uint64_t, 4>>(key).front(); }

}  // namespace

CancelScope get_revocation_scope(const PublicKey& trade_key) {
  constexpr CancelScope kFirstScope = 1U << 30U;
  return kFirstScope + static_cast<CancelScope>(get_key_prefix(trade_key) % kFirstScope);
}

CancelBarriers::CancelBarriers(state::Store& store, const ExchangeLimits& limits)
    : barriers_{store, get_barrier_capacity(limits)},
      accounts_{store, limits.max_accounts},
      totals_{store, 1},
      index_{store, count_account_trees(limits.max_accounts), get_barrier_capacity(limits)},
      expiry_queue_{store, 1, get_barrier_capacity(limits)} {}

template <typename Source>
Slot CancelBarriers::find_slot(AccountId account, std::uint32_t session_id, CancelScope scope,
                               const Source& source) const {
  return index_.find_slot(source, get_account_tree(account),
                          Barrier{session_id, account, scope}.make_index_entry(kNoSlot));
}

bool CancelBarriers::is_covered_by_trade_key(const Barrier& barrier, std::uint32_t request_number,
                                             UnixTimeMs time_ms) const {
  const auto [revocation_scope, end_number, expiry_ms] = barrier.trade_key_barrier;
  if (request_number >= end_number || time_ms > expiry_ms) return false;
  const Slot revocation_slot = find_slot(barrier.account, barrier.session_id, revocation_scope);
  return revocation_slot == kNoSlot || request_number < barriers_.get(revocation_slot).request_number;
}

bool CancelBarriers::is_cancelled(AccountId account, SessionNonce nonce, MarketId market, ClientOrderId id,
                                  UnixTimeMs time_ms) const {
  const AccountBarriers& own = accounts_.get(account.value);
  if (time_ms < own.blocked_until_ms && (own.blocked_session_mask & get_session_mask(nonce.session_id)) != 0)
    return true;
  return std::ranges::any_of(std::array{kAllOrdersScope, get_cancel_scope(market), get_cancel_scope(id)},
                             [&](CancelScope scope) {
                               if (own.counts[get_count_index(scope)] == 0) return false;
                               const Barrier& barrier = barriers_.get(find_slot(account, nonce.session_id, scope));
                               return nonce.request_number < barrier.request_number ||
                                      is_covered_by_trade_key(barrier, nonce.request_number, time_ms);
                             });
}

std::uint32_t CancelBarriers::get_shared_count(CancelScope scope) const {
  return totals_.get(0).shared_counts[get_count_index(scope)];
}

CancelBarriers::Usage CancelBarriers::get_usage(AccountId account, CancelScope scope) const {
  const std::uint32_t own_count = accounts_.get(account.value).counts[get_count_index(scope)];
  return {own_count, get_shared_count(scope), scope == kAllOrdersScope && own_count < kReservedRecordCount};
}

void CancelBarriers::set_expiry(Slot slot, UnixTimeMs expiry_ms) {
  Barrier& barrier = barriers_.mutate(slot);
  if (barrier.expiry_ms == expiry_ms) return;
  if (barrier.is_used()) expiry_queue_.erase_entry(0, barrier.make_queue_entry(slot));
  barrier.expiry_ms = expiry_ms;
  barrier.queue_number = ++totals_.mutate(0).last_queue_number;
  expiry_queue_.insert_entry(0, barrier.make_queue_entry(slot));
}

bool CancelBarriers::try_raise_barrier(AccountId account, SessionNonce nonce, CancelScope scope, UnixTimeMs time_ms,
                                       UnixTimeMs expiry_ms, const PublicKey* trade_key) {
  const Slot slot = find_slot(account, nonce.session_id, scope);
  if (slot == kNoSlot) return false;
  Barrier& barrier = barriers_.mutate(slot);
  if (trade_key != nullptr && get_revocation_scope(*trade_key) != barrier.trade_key_barrier.revocation_scope) {
    // The record names one trade key, and its revocation must not remove the other's barrier.
    const std::uint32_t stored_number = barrier.trade_key_barrier.request_number;
    barrier.request_number = std::max(barrier.request_number, std::min(stored_number, nonce.request_number));
  }
  if (trade_key == nullptr) {
    barrier.request_number = std::max(barrier.request_number, nonce.request_number);
  } else if (!is_covered_by_trade_key(barrier, nonce.request_number, time_ms)) {
    barrier.trade_key_barrier = {get_revocation_scope(*trade_key), nonce.request_number, expiry_ms};
  }
  set_expiry(slot, expiry_ms);
  return true;
}

void CancelBarriers::add_barrier(AccountId account, SessionNonce nonce, CancelScope scope, UnixTimeMs expiry_ms,
                                 const PublicKey* trade_key) {
  if (!get_usage(account, scope).has_reserved_record) ++totals_.mutate(0).shared_counts[get_count_index(scope)];
  ++accounts_.mutate(account.value).counts[get_count_index(scope)];
  Barrier barrier{nonce.session_id, account, scope, trade_key == nullptr ? nonce.request_number : 0};
  if (trade_key != nullptr)
    barrier.trade_key_barrier = {get_revocation_scope(*trade_key), nonce.request_number, expiry_ms};
  const Slot slot = barriers_.add_record(barrier);
  index_.insert_entry(get_account_tree(account), barrier.make_index_entry(slot));
  set_expiry(slot, expiry_ms);
}

template <typename Source>
OrderedNumbers CancelBarriers::get_ordered_numbers(const Source& source, AccountId account, std::uint32_t session_id,
                                                   const PublicKey* trade_key) const {
  if (source.get(accounts_, account.value).counts[get_count_index(kAllOrdersScope)] == 0) return {};
  const Barrier& barrier = source.get(barriers_, find_slot(account, session_id, kAllOrdersScope, source));
  OrderedNumbers numbers = barrier.owner_numbers;
  if (trade_key != nullptr && get_key_prefix(*trade_key) == barrier.ordered_key_prefix)
    numbers.raise_numbers(barrier.trade_key_numbers);
  return numbers;
}

template OrderedNumbers CancelBarriers::get_ordered_numbers(const NewestLayer&, AccountId, std::uint32_t,
                                                            const PublicKey*) const;
template OrderedNumbers CancelBarriers::get_ordered_numbers(const state::View&, AccountId, std::uint32_t,
                                                            const PublicKey*) const;

void CancelBarriers::raise_ordered_numbers(AccountId account, std::uint32_t session_id, const PublicKey* trade_key,
                                           OrderedNumbers numbers) {
  Barrier& barrier = barriers_.mutate(find_slot(account, session_id, kAllOrdersScope));
  if (trade_key == nullptr) return barrier.owner_numbers.raise_numbers(numbers);
  const std::uint64_t prefix = get_key_prefix(*trade_key);
  if (std::exchange(barrier.ordered_key_prefix, prefix) != prefix) barrier.trade_key_numbers = {};
  barrier.trade_key_numbers.raise_numbers(numbers);
}

void CancelBarriers::block_session(AccountId account, std::uint32_t session_id, UnixTimeMs time_ms,
                                   UnixTimeMs expiry_ms) {
  AccountBarriers& own = accounts_.mutate(account.value);
  if (time_ms >= std::exchange(own.blocked_until_ms, expiry_ms)) own.blocked_session_mask = 0;
  own.blocked_session_mask |= get_session_mask(session_id);
}

void CancelBarriers::remove_expired_barriers(UnixTimeMs time_ms, std::uint32_t max_count) {
  for (; max_count != 0; --max_count) {
    const std::optional<TreeEntry> entry = expiry_queue_.find_first_entry(0);
    if (!entry) return;
    const Barrier barrier = barriers_.get(entry->get_slot());
    if (barrier.expiry_ms >= time_ms) return;
    expiry_queue_.erase_entry(0, *entry);
    index_.erase_entry(get_account_tree(barrier.account), barrier.make_index_entry(kNoSlot));
    barriers_.release_slot(entry->get_slot());
    --accounts_.mutate(barrier.account.value).counts[get_count_index(barrier.scope)];
    if (!get_usage(barrier.account, barrier.scope).has_reserved_record)
      --totals_.mutate(0).shared_counts[get_count_index(barrier.scope)];
  }
}

void CancelBarriers::rebuild_indexes() {
  index_.load_account_entries(barriers_, std::mem_fn(&Barrier::make_index_entry));
  expiry_queue_.load_entries([&](const auto& add) {
    barriers_.visit_records([&](Slot slot, const Barrier& barrier) { add(0, barrier.make_queue_entry(slot)); });
  });
}

}  // namespace furrow::frozen::exchange
