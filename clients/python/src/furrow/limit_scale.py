"""A factor for limits that a correct endpoint can exceed, but that faulty endpoints must not raise."""

import time
from collections.abc import Iterable

SCALE_STEP = 4
MAX_SCALE = 64
MAX_UNCONFIRMED_SCALE = 16
# The scale returns to 1 this long after its last increase.
SCALE_LIFETIME_S = 600.0


class LimitScale:
    """Grows once `agreement_count` endpoints, of which one is correct, have exceeded the scaled limit."""

    def __init__(self, agreement_count: int) -> None:
        self._agreement_count = agreement_count
        self._scale = 1
        self._expiry_time = 0.0
        self._exceeding_endpoints: set[str] = set()

    def get_scale(self) -> int:
        if self._scale > 1 and time.monotonic() > self._expiry_time:
            self.reset_scale()
        return self._scale

    def reset_scale(self) -> None:
        self._scale = 1
        self._exceeding_endpoints.clear()

    def record_excess(self, endpoint: str, scale: int) -> None:
        """`scale` is that of the limit that `endpoint` has exceeded."""
        if scale >= self.get_scale():
            self._exceeding_endpoints.add(endpoint)
            if len(self._exceeding_endpoints) >= self._agreement_count:
                self._increase_scale(MAX_SCALE)

    def accept_excess(self, endpoints: Iterable[str]) -> None:
        """Only `endpoints` can serve the data, and they are too few to confirm its size."""
        if not self._exceeding_endpoints.isdisjoint(endpoints):
            self._increase_scale(MAX_UNCONFIRMED_SCALE)

    def _increase_scale(self, max_scale: int) -> None:
        if self._scale < max_scale:
            self._scale *= SCALE_STEP
            self._expiry_time = time.monotonic() + SCALE_LIFETIME_S
            self._exceeding_endpoints.clear()
