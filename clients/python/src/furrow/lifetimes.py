"""Chooses the expiry of a new request, and the deadline of its cancels."""

import time
from collections.abc import Sequence

from furrow.actions import Action
from furrow.genesis import Genesis
from furrow.payload import CANCEL_TYPES, ORDER_TYPES
from furrow.settings import Settings

# The default of `order_lifetime_s` is the greater of these.
ORDER_LIFETIME_S = 3.0
MIN_LIFETIME_INTERVAL_COUNT = 4
REQUEST_LIFETIME_S = 20.0


class Lifetimes:
    """A number ends only the requests of its own session. So with a `session_nonce`, each default lifetime is that of
    an order, and requests wait until the chain has passed `start_time_ms`, when an earlier program's have expired.
    """

    def __init__(self, genesis: Genesis, settings: Settings) -> None:
        self._settings = settings
        self._max_lifetime_ms = genesis.max_request_lifetime_ms
        self._order_default_s = max(ORDER_LIFETIME_S, MIN_LIFETIME_INTERVAL_COUNT * genesis.block_interval_ms / 1000)
        self.restart_wait_ms = 0 if settings.session_nonce is None else int(1000 * self._order_default_s)
        self.start_time_ms = time.time_ns() // 1_000_000 + self.restart_wait_ms if self.restart_wait_ms else 0

    def choose_expiries_ms(self, actions: Sequence[Action]) -> tuple[int, int]:
        """Returns the expiry of a request with `actions`, and the latest one of its cancels."""
        start_time_ms, types = max(time.time_ns() // 1_000_000, self.start_time_ms), set(map(type, actions))
        cancel_lifetime_ms = self._max_lifetime_ms
        if self._settings.request_lifetime_s is not None:
            cancel_lifetime_ms = self._get_lifetime_ms(REQUEST_LIFETIME_S, has_order=False)
        # The expiry of an exported cancel is its deadline, so it stays long.
        default_s = self._order_default_s if self.restart_wait_ms and not types <= CANCEL_TYPES else REQUEST_LIFETIME_S
        lifetime_ms = self._get_lifetime_ms(default_s, has_order=not types.isdisjoint(ORDER_TYPES))
        return start_time_ms + lifetime_ms, start_time_ms + cancel_lifetime_ms

    def _get_lifetime_ms(self, default_s: float, has_order: bool) -> int:
        lifetime_s = self._settings.request_lifetime_s or default_s
        if has_order:
            lifetime_s = self._settings.order_lifetime_s or min(lifetime_s, self._order_default_s)
        else:
            # A cancel must outlive the order that it names.
            lifetime_s = max(lifetime_s, self._settings.order_lifetime_s or 0)
        # Half of the chain's limit allows for the difference between the clocks.
        return min(int(lifetime_s * 1000), self._max_lifetime_ms // 2)
