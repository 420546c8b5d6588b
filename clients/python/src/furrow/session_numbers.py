"""The numbers of batches, and of all requests with a `session_nonce`.

They ascend with the Unix time, so a number of a later process ends each request of an earlier one in the same session.
A batch has the odd numbers of one aligned range, which identifies its requests after pickling too. All others are even.
"""

import threading
import time

from furrow.errors import InvalidInputError

_NUMBERS_PER_NS = 4
_MIN_NUMBER = 1 << 62  # It corresponds to the year 2006.
_BATCH_RANGE_SIZE = 1 << 18
MAX_BATCH_SIZE = _BATCH_RANGE_SIZE // 2 - 1

_lock = threading.RLock()  # A signal handler can export a request.
_next_number = _MIN_NUMBER


def _reserve_range(size: int, min_time_ms: int = 0) -> int:
    """Returns the start of the range, which is a multiple of `size`."""
    global _next_number
    with _lock:
        time_ns = max(time.time_ns(), min_time_ms * 1_000_000)
        start = -(-max(_next_number, _NUMBERS_PER_NS * time_ns) // size) * size
        _next_number = start + size
    return start


def reserve_number(min_time_ms: int = 0) -> int:
    """`min_time_ms` replaces this machine's clock while that is lower."""
    return _reserve_range(2, min_time_ms)


def reserve_batch_numbers(request_count: int) -> range:
    if request_count > MAX_BATCH_SIZE:
        raise InvalidInputError(f"a batch has at most {MAX_BATCH_SIZE} requests, got {request_count}")
    start = _reserve_range(_BATCH_RANGE_SIZE)
    return range(start + 1, start + 2 * request_count, 2)


def find_closing_number(number: int) -> int | None:
    """Returns the number above all of the batch with `number`, or None if that belongs to no batch."""
    return number | (_BATCH_RANGE_SIZE - 1) if number >= _MIN_NUMBER and number % 2 else None
