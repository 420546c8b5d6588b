"""The number of each session's last executed request."""

from collections import Counter
from dataclasses import dataclass
from heapq import heappop, heappush

from ..codec import encode_varint
from .state import EVENT, Event

# The owner key, the signer and the nonce.
SessionKey = tuple[bytes, bytes, int]

RECORD_COST = 8
RESERVED_RECORD_COUNT = 2
REVOCATION_RECORD_COUNT = 4
UNFUNDED_ACTION_COUNT = 256


@dataclass(slots=True)
class Session:
    creation_number: int
    current: int = 0
    expiry_ms: int = 0
    is_from_revocation: bool = False


class Sessions:
    def __init__(self, max_count: int, lifetime_ms: int) -> None:
        self._max_count = max_count
        self._lifetime_ms = lifetime_ms
        self._sessions: dict[SessionKey, Session] = {}
        self._record_counts: Counter[bytes] = Counter()  # By owner key.
        self._revocation_counts: Counter[bytes] = Counter()
        self._creation_count = 0
        # A heap by expiry and creation number. An obsolete entry is dropped when it reaches the top.
        self._expiries: list[tuple[int, int, SessionKey]] = []

    def get_current(self, key: SessionKey) -> int:
        return session.current if (session := self._sessions.get(key)) else 0

    def has_revocation_record(self, key: SessionKey, unused_account_count: int) -> bool:
        """Returns whether the account has one of its records for revocations left, and no other account reserves it."""
        unreserved_count = sum(max(0, count - RESERVED_RECORD_COUNT) for count in self._record_counts.values())
        has_capacity = unreserved_count < self._max_count + RESERVED_RECORD_COUNT * unused_account_count
        return has_capacity and self._revocation_counts[key[0]] < REVOCATION_RECORD_COUNT

    def can_advance(self, key: SessionKey, number: int, after: int, is_reserved: bool, max_accounts: int) -> bool:
        is_reserved = is_reserved or self._record_counts[key[0]] < RESERVED_RECORD_COUNT
        has_capacity = len(self._sessions) < self._max_count + (
            RESERVED_RECORD_COUNT * max_accounts if is_reserved else 0
        )
        return (has_capacity or key in self._sessions) and after <= self.get_current(key) < number

    def count_required_actions(self, key: SessionKey) -> int:
        """Returns the available actions that the account needs for a record in the last quarter of the table."""
        own_count = self._record_counts[key[0]]
        is_exempt = (
            key in self._sessions or own_count < RESERVED_RECORD_COUNT or 4 * len(self._sessions) < 3 * self._max_count
        )
        return 0 if is_exempt else UNFUNDED_ACTION_COUNT + RECORD_COST * own_count

    def compute_record_cost(self, key: SessionKey) -> int:
        return RECORD_COST if key not in self._sessions and 4 * len(self._sessions) >= self._max_count else 0

    def advance_session(self, key: SessionKey, number: int, now_ms: int, is_revocation: bool) -> Event:
        if (session := self._sessions.get(key)) is None:
            self._creation_count += 1
            self._record_counts[key[0]] += 1
            self._revocation_counts[key[0]] += is_revocation
            session = self._sessions[key] = Session(self._creation_count, is_from_revocation=is_revocation)
        expiry_ms = ((now_ms + self._lifetime_ms) // 1000 + 1) * 1000
        if expiry_ms != session.expiry_ms:
            heappush(self._expiries, (expiry_ms, session.creation_number, key))
        fields = encode_varint(session.current)
        session.current, session.expiry_ms = number, expiry_ms
        return EVENT["SessionAdvanced"], 0, len(fields), fields

    def remove_expired_sessions(self, now_ms: int, max_count: int) -> None:
        while max_count and self._expiries and self._expiries[0][0] <= now_ms:
            expiry_ms, _, key = heappop(self._expiries)
            if self._sessions[key].expiry_ms == expiry_ms:
                self._revocation_counts[key[0]] -= self._sessions.pop(key).is_from_revocation
                self._record_counts[key[0]] -= 1
                max_count -= 1
