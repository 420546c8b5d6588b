"""Cancel barriers: a session's cancels reject its earlier orders."""

from collections import Counter
from dataclasses import dataclass, field
from heapq import heappop, heappush

from ..codec import Record
from .allowance import Allowances
from .state import Account

SESSION_TAG = 0xC5
RESERVED_SESSION_COUNT = 2
BARRIERS_PER_SESSION = 13
FREE_RECORD_COUNT = 16
CLIENT_ORDER_ID_MODULUS = 2**31 - 1

# A market index, or a negative number for a client order id. None stands for all orders.
Scope = int | None


def get_order_scope(client_order_id: int) -> int:
    return -1 - client_order_id % CLIENT_ORDER_ID_MODULUS


@dataclass(slots=True)
class _Session:
    expiry_ms: int = 0
    min_nonce: int = 0
    barriers: dict[int, int] = field(default_factory=dict)  # The cancel's nonce, by scope.


class Barriers(Allowances):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.request_nonce = 0
        self.barrier_lifetime_ms = 0
        self.sessions: dict[tuple[int, int], _Session] = {}  # By account id and the nonce's high 32 bits.
        self.session_expiries: list[tuple[int, tuple[int, int]]] = []  # A heap with obsolete entries.
        self.session_counts: Counter[int] = Counter()
        self.shared_session_count = 0
        self.blocked_until_ms: dict[int, int] = {}

    def count_paid_records(self, own_count: int, total_count: int) -> int:
        return own_count - (FREE_RECORD_COUNT if 4 * total_count < self.limits["max_orders"] else 0)

    def can_back_record(self, account: Account, own_count: int, total_count: int) -> bool:
        return self.count_paid_records(own_count + 1, total_count) * self.equity_per_order <= max(0, account.collateral)

    def add_barrier(self, account: Account, scope: Scope) -> None:
        if (nonce := self.request_nonce) >> 56 != SESSION_TAG:
            return
        key, expiry_ms = (account.id, nonce >> 32), (self.now_ms + self.barrier_lifetime_ms) // 1000 * 1000 + 1000
        if key not in self.sessions:
            own_count, shared_count = self.session_counts[account.id], self.shared_session_count
            if own_count >= RESERVED_SESSION_COUNT:
                if shared_count == self.limits["max_orders"] or not self.can_back_record(
                    account, own_count, shared_count
                ):
                    self.blocked_until_ms[account.id] = expiry_ms
                    return
                self.shared_session_count += 1
            self.session_counts[account.id] += 1
            self.sessions[key] = _Session()
        session = self.sessions[key]
        if session.expiry_ms < expiry_ms:
            session.expiry_ms = expiry_ms
            heappush(self.session_expiries, (expiry_ms, key))
        if scope is not None:
            barriers = session.barriers
            barriers[scope] = max(barriers.get(scope, 0), nonce)
            if len(barriers) <= BARRIERS_PER_SESSION:
                return
            nonce = barriers.pop(min(barriers, key=barriers.__getitem__))
        session.min_nonce = max(session.min_nonce, nonce)

    def is_overtaken(self, account: Account, market_index: int, client_order_id: int) -> bool:
        if (nonce := self.request_nonce) >> 56 != SESSION_TAG:
            return False
        session = self.sessions.get((account.id, nonce >> 32)) or _Session()
        nonces = (session.barriers.get(scope, 0) for scope in (market_index, get_order_scope(client_order_id)))
        return nonce < max(session.min_nonce, *nonces) or self.now_ms < self.blocked_until_ms.get(account.id, 0)

    def remove_expired_sessions(self, max_count: int) -> None:
        while max_count and self.session_expiries and self.session_expiries[0][0] < self.now_ms:
            expiry_ms, key = heappop(self.session_expiries)
            if self.sessions[key].expiry_ms == expiry_ms:
                del self.sessions[key]
                self.shared_session_count -= self.session_counts[key[0]] > RESERVED_SESSION_COUNT
                self.session_counts[key[0]] -= 1
                max_count -= 1
