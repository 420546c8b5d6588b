"""The unordered requests that were skipped for lack of allowance."""

from collections import Counter

MULTIPLIER = 0x9E3779B97F4A7C15
INDEX_BITS = 18


def _compute_index(account_id: int, expiry_ms: int, nonce: int) -> int:
    return ((account_id * MULTIPLIER + expiry_ms) * MULTIPLIER + nonce) * MULTIPLIER % 2**64 >> (64 - INDEX_BITS)


class SkippedRequests:
    def __init__(self) -> None:
        self.records: dict[int, tuple[bytes, int]] = {}  # The request id and the number of its first listing.
        self.listing_count = 0
        # All by account id.
        self.max_expiries_ms: Counter[int] = Counter()
        self.max_executed_numbers: Counter[int] = Counter()
        self.max_dependent_numbers: Counter[int] = Counter()

    def assign_number(self, index: int, request_id: bytes) -> int:
        self.listing_count += 1
        stored_id, number = self.records.get(index, (b"", 0))
        return number if stored_id == request_id else self.listing_count

    def record_skip(self, request_id: bytes, account_id: int, expiry_ms: int, nonce: int) -> None:
        index = _compute_index(account_id, expiry_ms, nonce)
        self.records[index] = request_id, self.assign_number(index, request_id)
        self.max_expiries_ms[account_id] = max(self.max_expiries_ms[account_id], expiry_ms)

    def record_execution(
        self, request_id: bytes, account_id: int, expiry_ms: int, nonce: int, now_ms: int, is_independent: bool
    ) -> bool:
        """Returns whether the request is overtaken."""
        if self.max_expiries_ms[account_id] < now_ms:
            return False
        number = self.assign_number(_compute_index(account_id, expiry_ms, nonce), request_id)
        self.max_executed_numbers[account_id] = max(self.max_executed_numbers[account_id], number)
        if is_independent:
            return number < self.max_dependent_numbers[account_id]
        self.max_dependent_numbers[account_id] = max(self.max_dependent_numbers[account_id], number)
        return number < self.max_executed_numbers[account_id]
