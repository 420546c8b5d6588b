"""Chooses the expiry of a new request, and the deadline of its cancels."""

import time
from collections.abc import Sequence

from furrow.actions import Action
from furrow.genesis import Genesis
from furrow.payload import ORDER_TYPES
from furrow.settings import Settings

# The default of `order_lifetime_s` is the greater of these.
ORDER_LIFETIME_S = 3.0
MIN_LIFETIME_INTERVAL_COUNT = 4
REQUEST_LIFETIME_S = 20.0


class Lifetimes:
    def __init__(self, genesis: Genesis, settings: Settings) -> None:
        self._settings = settings
        self._max_lifetime_ms = genesis.max_request_lifetime_ms
        self._order_default_s = max(ORDER_LIFETIME_S, MIN_LIFETIME_INTERVAL_COUNT * genesis.block_interval_ms / 1000)

    def choose_expiries_ms(self, actions: Sequence[Action]) -> tuple[int, int]:
        """Returns the expiry of a request with `actions`, and the latest one of its cancels."""
        start_time_ms, types = time.time_ns() // 1_000_000, set(map(type, actions))
        cancel_lifetime_ms = self._max_lifetime_ms
        if self._settings.request_lifetime_s is not None:
            cancel_lifetime_ms = self.get_lifetime_ms(has_order=False)
        lifetime_ms = self.get_lifetime_ms(has_order=not types.isdisjoint(ORDER_TYPES))
        return start_time_ms + lifetime_ms, start_time_ms + cancel_lifetime_ms

    def get_lifetime_ms(self, has_order: bool) -> int:
        lifetime_s = self._settings.request_lifetime_s or REQUEST_LIFETIME_S
        if has_order:
            lifetime_s = self._settings.order_lifetime_s or min(lifetime_s, self._order_default_s)
        else:
            # A cancel must outlive the order that it names.
            lifetime_s = max(lifetime_s, self._settings.order_lifetime_s or 0)
        # Half of the chain's limit allows for the difference between the clocks.
        return min(int(lifetime_s * 1000), self._max_lifetime_ms // 2)
