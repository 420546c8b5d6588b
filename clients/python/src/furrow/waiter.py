"""One caller's wait for the outcome of a request."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

from furrow.errors import FurrowError
from furrow.results import RequestUpdate, Result
from furrow.threads import ReentrantSemaphore, ThreadFuture

UpdateCallback = Callable[[RequestUpdate], None]
Capacity = asyncio.Semaphore | ReentrantSemaphore


@dataclass(slots=True, eq=False)
class Waiter:
    """`capacity` is released when the request ends or is abandoned, even if the caller has cancelled `future`."""

    future: asyncio.Future[Result] | ThreadFuture[Result]
    on_update: UpdateCallback | None
    capacity: Capacity | None = None

    def release_capacity(self) -> None:
        if self.capacity is not None:
            self.capacity.release()
            self.capacity = None

    def send_update(self, update: RequestUpdate) -> None:
        if self.on_update is not None:
            # Scheduled, so that an exception in the callback cannot end the connection.
            asyncio.get_running_loop().call_soon(self.on_update, update)

    def deliver_outcome(self, outcome: Result | FurrowError) -> None:
        self.release_capacity()
        if isinstance(self.future, ThreadFuture):
            self.future.deliver_outcome(outcome)
        elif self.future.done():
            return
        elif isinstance(outcome, Result):
            self.future.set_result(outcome)
        else:
            self.future.set_exception(outcome)
