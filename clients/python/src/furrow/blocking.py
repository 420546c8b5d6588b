"""A blocking wrapper that runs a `Client` on its own thread."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from os import PathLike
from typing import Any, ParamSpec, Self, TypeVar

from furrow.actions import Action
from furrow.client import Client
from furrow.errors import ClientClosedError
from furrow.genesis import Genesis
from furrow.keys import Key
from furrow.requests import Request, add_request_note, check_request
from furrow.results import Result
from furrow.settings import Settings
from furrow.stream_reader import Stream
from furrow.threads import LoopThread, ReentrantSemaphore, ThreadFuture
from furrow.waiter import UpdateCallback, Waiter

P = ParamSpec("P")
T = TypeVar("T")


class BlockingStream(Generator[T, None, None]):
    """A `Stream` as a generator."""

    def __init__(self, stream: Stream[T], run_call: Callable[[Coroutine[Any, Any, None]], None]) -> None:
        self._stream = stream
        self._run_call = run_call
        # An update passes through here instead of a call's result, which an interrupted caller would never see.
        self._unread_updates: deque[T] = deque()
        self._is_closed = False

    @property
    def age_s(self) -> float:
        return self._stream.age_s

    @property
    def endpoint(self) -> str | None:
        return self._stream.endpoint

    def read_update(self, timeout_s: float | None = None) -> T:
        """Raises TimeoutError after `timeout_s`. After that or a KeyboardInterrupt, the stream continues unchanged."""

        async def receive_update() -> None:
            async with asyncio.timeout(timeout_s):
                if not self._unread_updates:
                    self._unread_updates.append(await anext(self._stream))

        while not self._is_closed:
            # No Python code, such as a context manager's, may run after `popleft`: a signal could interrupt it.
            if self._unread_updates:
                return self._unread_updates.popleft()
            try:
                self._run_call(receive_update())
            except StopAsyncIteration:
                break
        raise StopIteration

    def send(self, _value: None) -> T:
        return self.read_update()

    def throw(self, error: Any, value: Any = None, _traceback: Any = None) -> T:
        self._is_closed = True
        self._stream.schedule_close()
        raise error if value is None else value


class BlockingClient:
    """The methods of `Client` without `await`, for any thread or signal handler of the process that created it.

    Callbacks run in order on one thread of the client. They can call the client, which delays only later callbacks.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        genesis: Genesis | str | PathLike[str],
        key: Key | None = None,
        settings: Settings | None = None,
    ) -> None:
        self._client = client = Client(endpoints, genesis, key, settings)
        self.genesis = client.genesis
        self.chain_id = client.chain_id
        self.collateral = client.collateral
        self.get_market = client.get_market
        self.sign_actions = client.sign_actions
        self.sign_batch = client.sign_batch
        self.fetch_status = self._wrap_query(client.fetch_status)
        self.fetch_markets = self._wrap_query(client.fetch_markets)
        self.fetch_book = self._wrap_query(client.fetch_book)
        self.fetch_account = self._wrap_query(client.fetch_account)
        self.fetch_open_orders = self._wrap_query(client.fetch_open_orders)
        self.fetch_order = self._wrap_query(client.fetch_order)
        self.fetch_order_by_id = self._wrap_query(client.fetch_order_by_id)
        self.fetch_order_status = self._wrap_query(client.fetch_order_status)
        self.fetch_order_status_by_id = self._wrap_query(client.fetch_order_status_by_id)
        self.fetch_market = self._wrap_query(client.fetch_market)
        self.fetch_candles = self._wrap_query(client.fetch_candles)
        self.fetch_tickers = self._wrap_query(client.fetch_tickers)
        self.fetch_account_key = self._wrap_query(client.fetch_account_key)
        self.fetch_header = self._wrap_query(client.fetch_header)
        self.fetch_rejected_action = self._wrap_query(client.fetch_rejected_action)
        self.execute_market_order = self._wrap_query(client.execute_market_order)
        self.close_position = self._wrap_query(client.close_position)
        self.open_isolated_position = self._wrap_query(client.open_isolated_position)
        self.close_isolated_position = self._wrap_query(client.close_isolated_position)
        self.iterate_ledger = self._wrap_history(client.iterate_ledger)
        self.iterate_funding_payments = self._wrap_history(client.iterate_funding_payments)
        self.iterate_order_history = self._wrap_history(client.iterate_order_history)
        self.iterate_trigger_history = self._wrap_history(client.iterate_trigger_history)
        self.iterate_trades = self._wrap_history(client.iterate_trades)
        self.iterate_mark_prices = self._wrap_history(client.iterate_mark_prices)
        self.iterate_funding = self._wrap_history(client.iterate_funding)
        self.iterate_fills = self._wrap_history(client.iterate_fills)
        self.stream_account = self._wrap_stream(client.stream_account)
        self.stream_withdrawals = self._wrap_stream(client.stream_withdrawals)
        self.stream_trades = self._wrap_stream(client.stream_trades)
        self.stream_prices = self._wrap_stream(client.stream_prices)
        self.stream_candles = self._wrap_stream(client.stream_candles)
        self.stream_blocks = self._wrap_stream(client.stream_blocks)
        self.stream_book = self._wrap_stream(client.stream_book)
        self._capacity = ReentrantSemaphore(client.settings.max_in_flight_requests)
        self._cancel_capacity = ReentrantSemaphore(client.settings.max_in_flight_requests)
        self._thread = LoopThread()
        client.set_loop_thread(self._thread)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends each undecided request with OutcomeUnknownError."""
        self._thread.stop_loop(self._client.close)

    def submit_request(self, request: Request, on_update: UpdateCallback | None = None) -> Future[Result]:
        """See `Client.submit_request`. The future cannot be cancelled."""
        check_request(request, self.chain_id)
        self._thread.check_caller()
        future: ThreadFuture[Result] = ThreadFuture(self._thread, on_update is not None)
        if on_update is not None:
            on_update = partial(self._thread.defer_callback, on_update)
        request.wait_for_submission = self._thread.wait_for_scheduled_calls
        capacity = self._capacity
        if not (has_capacity := capacity.acquire(blocking=False)) and request.is_cancel_only():
            capacity = self._cancel_capacity
            has_capacity = capacity.acquire(blocking=False)
        waiter = Waiter(future, on_update, capacity if has_capacity else None)
        try:
            self._thread.schedule_call(partial(self._client.submitter.track_request, request, waiter))
        except ClientClosedError:
            waiter.release_capacity()
            raise
        if not has_capacity:
            self._wait_for_capacity(request, waiter, capacity)
        return future

    def execute_actions(
        self, *actions: Action, key: Key | None = None, on_update: UpdateCallback | None = None
    ) -> Result:
        """See `Client.execute_actions`."""
        request = self.sign_actions(*actions, key=key)
        try:
            return self.submit_request(request, on_update).result()
        except BaseException as error:
            add_request_note(error, request)
            raise

    def _wait_for_capacity(self, request: Request, waiter: Waiter, capacity: ReentrantSemaphore) -> None:
        try:
            capacity.acquire()
            self._thread.schedule_call(partial(self._client.submitter.grant_capacity, request, waiter, capacity))
        except ClientClosedError:  # The future has the outcome.
            capacity.release()
        except BaseException:
            with suppress(ClientClosedError):
                self._thread.schedule_call(partial(self._client.submitter.withdraw_request, request, waiter))
            raise

    def _wrap_query(self, query: Callable[P, Coroutine[Any, Any, T]]) -> Callable[P, T]:
        def run_query(*arguments: P.args, **options: P.kwargs) -> T:
            return self._thread.run_coroutine(query(*arguments, **options))

        return run_query

    def _wrap_stream(self, open_stream: Callable[P, Stream[T]]) -> Callable[P, BlockingStream[T]]:
        def open_blocking_stream(*arguments: P.args, **options: P.kwargs) -> BlockingStream[T]:
            return BlockingStream(open_stream(*arguments, **options), self._thread.run_coroutine)

        return open_blocking_stream

    def _wrap_history(
        self, read_history: Callable[P, AsyncGenerator[T, None]]
    ) -> Callable[P, Generator[T, None, None]]:
        def iterate_history(*arguments: P.args, **options: P.kwargs) -> Generator[T, None, None]:
            # The event loop closes `blocks` when this generator releases it.
            blocks = read_history(*arguments, **options)

            async def receive_block() -> T | None:
                return await anext(blocks, None)

            while (block := self._thread.run_coroutine(receive_block())) is not None:
                yield block

        return iterate_history
