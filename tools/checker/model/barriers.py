"""Cancel barriers: a session's cancels reject its earlier orders."""

from collections import Counter, OrderedDict

from ..codec import Record
from .allowance import Allowances
from .state import Account

SESSION_TAG = 0xC5
ORDERED_SESSION_TAG = 0xC6
RESERVED_BARRIER_COUNT = 2
FREE_RECORD_COUNT = 16
CLIENT_ORDER_ID_MODULUS = 2**31 - 1

# A market index, a negative number for a client order id, or a revoked trade key. None stands for all orders.
Scope = int | bytes | None


def get_order_scope(client_order_id: int) -> int:
    return -1 - client_order_id % CLIENT_ORDER_ID_MODULUS


class Barriers(Allowances):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.request_nonce = 0  # With SESSION_TAG also for an ordered request.
        self.is_signed_by_owner = self.is_ordered = False
        self.trade_key: bytes | None = None
        self.ordered_nonce = self.schedule_nonce = 0  # Of the request's session.
        # By the barrier's key, and then by the trade key (None for the owner) and whether only schedules do.
        self.ordered_nonces: dict[tuple[int, int, Scope], dict[tuple[bytes | None, bool], int]] = {}
        self.barrier_lifetime_ms = 0
        self.owner_nonces: Counter[tuple[int, int, Scope]] = Counter()  # No revocation affects these.
        self.trade_key_expiries: Counter[tuple[int, int, Scope]] = Counter()
        # The nonce, the expiry and the trade key by account id, session and scope, in the order of the expiry changes.
        self.barriers: OrderedDict[tuple[int, int, Scope], tuple[int, int, bytes | None]] = OrderedDict()
        # Both by whether the scope is all orders.
        self.barrier_counts: Counter[tuple[int, bool]] = Counter()
        self.shared_barrier_counts: Counter[bool] = Counter()
        self.blocked_sessions: dict[int, tuple[int, set[int]]] = {}  # The end and the residues, by account id.

    def has_free_records(self, total_count: int) -> bool:
        return bool(self.is_version3 or 4 * total_count < self.limits["max_orders"])

    def count_paid_records(self, own_count: int, total_count: int) -> int:
        return own_count - (FREE_RECORD_COUNT if self.has_free_records(total_count) else 0)

    def can_back_record(self, account: Account, own_count: int, total_count: int) -> bool:
        capital = self.count_paid_records(own_count + 1, total_count) * self.equity_per_order
        has_equity = self.has_free_records(total_count) or self.valuator.has_equity(account, capital)
        return has_equity and capital <= max(0, account.collateral)

    def get_barrier_counts(self, account: Account, is_for_all_orders: bool) -> tuple[int, int]:
        return self.barrier_counts[account.id, is_for_all_orders], self.shared_barrier_counts[is_for_all_orders]

    def has_reserved_barrier(self, account_id: int, scope: Scope) -> bool:
        return scope is None and self.barrier_counts[account_id, True] < RESERVED_BARRIER_COUNT

    def get_blocked_residues(self, account: Account) -> set[int]:
        end_ms, residues = self.blocked_sessions.get(account.id, (0, set()))
        return residues if self.now_ms < end_ms else set()

    def allocate_barrier(self, account: Account, scope: Scope) -> bool:
        if not self.has_reserved_barrier(account.id, scope):
            own_count, shared_count = self.get_barrier_counts(account, scope is None)
            capital = 0 if self.has_free_records(shared_count) else (own_count + 1) * self.equity_per_order
            if shared_count == self.limits["max_orders"] or not self.valuator.has_equity(account, capital):
                return False
            self.shared_barrier_counts[scope is None] += 1
        self.barrier_counts[account.id, scope is None] += 1
        return True

    def get_barrier_expiry(self) -> int:
        return (self.now_ms + self.barrier_lifetime_ms) // 1000 * 1000 + 1000

    def covers_nonce(self, account: Account, scope: Scope, nonce: int) -> bool:
        stored_nonce, _, trade_key = self.barriers.get((account.id, nonce >> 32, scope), (0, 0, None))
        if nonce >= stored_nonce or self.now_ms > self.trade_key_expiries[account.id, nonce >> 32, scope]:
            return False
        return nonce < self.owner_nonces.get((account.id, nonce >> 32, trade_key), stored_nonce)

    def store_barrier(self, key: tuple[int, int, Scope], nonce: int, trade_key: bytes | None) -> None:
        if key in self.barriers and self.barriers[key][1] != self.get_barrier_expiry():
            self.barriers.move_to_end(key)
        self.barriers[key] = nonce, self.get_barrier_expiry(), trade_key

    def try_set_barrier(self, account: Account, scope: Scope, nonce: int) -> bool:
        if self.trade_key and (revocation := (account.id, nonce >> 32, self.trade_key)) in self.barriers:
            self.owner_nonces[revocation] = max(self.owner_nonces[revocation], nonce)
            self.store_barrier(revocation, 0, None)
        if (key := (account.id, nonce >> 32, scope)) not in self.barriers and not self.allocate_barrier(account, scope):
            return False
        stored_nonce, _, trade_key = self.barriers.get(key, (0, 0, None))
        if self.trade_key not in (None, trade_key):
            self.owner_nonces[key] = max(self.owner_nonces[key], min(stored_nonce, nonce))
        if self.trade_key is None:
            self.owner_nonces[key] = max(self.owner_nonces[key], nonce)
        elif not self.covers_nonce(account, scope, nonce):
            stored_nonce, trade_key = nonce, self.trade_key
            self.trade_key_expiries[key] = self.get_barrier_expiry()
        self.store_barrier(key, stored_nonce, trade_key)
        return True

    def select_session(self, account: Account) -> None:
        self.is_ordered = self.request_nonce >> 56 == ORDERED_SESSION_TAG and not self.is_version3
        if self.is_ordered:
            self.request_nonce -= (ORDERED_SESSION_TAG - SESSION_TAG) << 56
        self.load_ordered_nonces(account)

    def update_session(self, account: Account, is_cancel_only: bool, has_schedule: bool) -> None:
        nonce = self.request_nonce
        key = account.id, nonce >> 32, None
        nonces = self.ordered_nonces.get(key, {})
        if self.is_ordered and self.try_set_barrier(account, None, nonce >> 32 << 32 if is_cancel_only else nonce):
            if self.trade_key:
                nonces = {entry: value for entry, value in nonces.items() if entry[0] in (None, self.trade_key)}
            self.ordered_nonces[key] = nonces
            for is_schedule in [False] * (not is_cancel_only) + [True] * has_schedule:
                nonces[self.trade_key, is_schedule] = max(nonce, nonces.get((self.trade_key, is_schedule), 0))
        self.load_ordered_nonces(account)

    def load_ordered_nonces(self, account: Account) -> None:
        nonces = self.ordered_nonces.get((account.id, self.request_nonce >> 32, None), {})
        self.ordered_nonce = max(nonces.get((None, False), 0), nonces.get((self.trade_key, False), 0))
        self.schedule_nonce = max(nonces.get((None, True), 0), nonces.get((self.trade_key, True), 0))

    def is_late(self) -> bool:
        return self.request_nonce < self.ordered_nonce

    def add_barrier(self, account: Account, exact_scope: Scope) -> None:
        if (nonce := self.request_nonce) >> 56 != SESSION_TAG or self.is_version3:
            return
        if not any(self.try_set_barrier(account, scope, nonce) for scope in (exact_scope, None)):
            residues = {*self.get_blocked_residues(account), (nonce >> 32) % 64}
            self.blocked_sessions[account.id] = self.get_barrier_expiry(), residues

    def record_revocation(self, account: Account, trade_key: bytes) -> None:
        if self.request_nonce >> 56 == SESSION_TAG and not self.is_version3:
            self.try_set_barrier(account, trade_key, self.request_nonce)

    def is_overtaken(self, account: Account, market_index: int, client_order_id: int) -> bool:
        if (nonce := self.request_nonce) >> 56 != SESSION_TAG:
            return False
        return (nonce >> 32) % 64 in self.get_blocked_residues(account) or any(
            nonce < self.owner_nonces[account.id, nonce >> 32, scope] or self.covers_nonce(account, scope, nonce)
            for scope in (None, market_index, get_order_scope(client_order_id))
        )

    def remove_expired_barriers(self, max_count: int) -> None:
        while max_count and self.barriers and next(iter(self.barriers.values()))[1] < self.now_ms:
            (account_id, session, scope), _ = self.barriers.popitem(last=False)
            del self.owner_nonces[account_id, session, scope], self.trade_key_expiries[account_id, session, scope]
            self.ordered_nonces.pop((account_id, session, scope), None)
            self.barrier_counts[account_id, scope is None] -= 1
            self.shared_barrier_counts[scope is None] -= not self.has_reserved_barrier(account_id, scope)
            max_count -= 1
