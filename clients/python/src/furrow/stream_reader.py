"""The caller's side of a stream."""

import asyncio
import time
from collections.abc import AsyncGenerator
from contextlib import suppress
from typing import Any, TypeVar

from furrow.subscription import Subscription

T = TypeVar("T")


def compute_age_s(time_ms: int) -> float:
    """Returns the time since the block time `time_ms` by this machine's clock, or infinity if `time_ms` is 0."""
    return max(0.0, time.time() - time_ms / 1000) if time_ms else float("inf")


class Stream(AsyncGenerator[T, None]):
    """An asynchronous generator of updates that stays open, and loses nothing, when a read is cancelled."""

    def __init__(self, subscription: Subscription[T]) -> None:
        self._subscription = subscription
        self._time_ms = 0
        self._loop: asyncio.AbstractEventLoop | None = None

    @property
    def age_s(self) -> float:
        """The age of the last committed update that was read. It grows while nothing arrives."""
        return compute_age_s(self._time_ms)

    @property
    def endpoint(self) -> str | None:
        """The endpoint that serves the stream, from the first read."""
        return self._subscription.endpoint

    async def __anext__(self) -> T:
        self._loop = self._loop or asyncio.get_running_loop()
        update = await self._subscription.read_update()
        self._time_ms = getattr(update, "time_ms", self._time_ms)
        return update

    async def asend(self, _value: None) -> T:
        return await anext(self)

    async def athrow(self, error: Any, value: Any = None, _traceback: Any = None) -> T:
        await self.aclose()
        raise error if value is None else value

    async def aclose(self) -> None:
        self._subscription.end_subscription(StopAsyncIteration())

    def schedule_close(self) -> None:
        """Closes the stream from any thread."""
        if self._loop is not None:
            with suppress(RuntimeError):  # The event loop is closed.
                self._loop.call_soon_threadsafe(self._subscription.end_subscription, StopAsyncIteration())

    def __del__(self) -> None:
        self.schedule_close()
