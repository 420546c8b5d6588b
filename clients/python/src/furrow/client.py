"""The asyncio client."""

import asyncio
import time
from collections.abc import AsyncGenerator, Sequence
from contextlib import suppress
from os import PathLike
from typing import Self

from furrow import queries
from furrow.actions import Action, contains_order, is_cancel_only
from furrow.book import Book, BookSubscription
from furrow.deferred_request import DeferredRequest, prepare_submission
from furrow.endpoints import parse_endpoints
from furrow.errors import ClientClosedError, InvalidInputError, check_type
from furrow.events import Fill, FundingApplied, MarkPriceUpdated
from furrow.genesis import Genesis, load_genesis
from furrow.keys import KEY_BYTES, Key
from furrow.market_history import BlockEvents, iterate_market_history
from furrow.market_trades import MarketPriceSubscription, MarketTradeSubscription
from furrow.monitor import ChainMonitor
from furrow.proofs import ProofVerifier
from furrow.queries import (
    Account,
    BlockFills,
    BookSnapshot,
    MarketState,
    OpenOrders,
    Order,
    OrderStatus,
    QueryRunner,
    ValidatorStatus,
)
from furrow.requests import Request, Result, add_request_note
from furrow.session import Session
from furrow.settings import Settings
from furrow.stream_connection import StreamConnectionPool
from furrow.stream_reader import Stream
from furrow.streams import AccountSubscription, Cursor, StreamUpdate, TradeSubscription
from furrow.submission import UpdateCallback, Waiter
from furrow.submitter import Submitter
from furrow.subscription import StreamContext
from furrow.threads import LoopThread
from furrow.transport import Transport
from furrow.units import MAX_AMOUNT, Market, Scale

MAX_BOOK_DEPTH = 10_000
# The default of `order_lifetime_s` is the greater of these.
ORDER_LIFETIME_S = 3.0
MIN_LIFETIME_INTERVAL_COUNT = 4


def _check_order_id(name: str, value: int) -> None:
    if type(value) is not int or not 0 <= value < 1 << 64:
        raise InvalidInputError(f"{name} must be an integer from 0 to 2^64 - 1, got {value!r}")


def _make_order_id_path(order_id: int) -> str:
    _check_order_id("order_id", order_id)
    return f"/v1/orders/{order_id}"


class Client:
    """A client of one chain, for one event loop. It connects on demand.

    `endpoints` are the API URLs of distinct validators, in order of preference. `genesis` must come from a trusted
    source. `key` is the default signer, and its account is the default `account_key` of queries and streams.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        genesis: Genesis | str | PathLike[str],
        key: Key | None = None,
        settings: Settings | None = None,
    ) -> None:
        if key is not None:
            check_type("key", key, Key, "load_key")
        self.genesis = genesis if isinstance(genesis, Genesis) else load_genesis(genesis)
        self.key = key
        self.settings = settings or Settings()
        self.collateral = Scale("amount", self.genesis.exchange.collateral_decimals, MAX_AMOUNT)
        self._markets = {
            entry.symbol: Market(index, entry) for index, entry in enumerate(self.genesis.exchange.markets)
        }
        self._verifier = ProofVerifier(self.genesis, self.settings.verify_proofs)
        self._transport = Transport(parse_endpoints(endpoints), self.settings, self.genesis)
        self._monitor = ChainMonitor(self._transport, self._verifier)
        pool = StreamConnectionPool(self._transport, self._verifier)
        self._queries = QueryRunner(self._transport, self._verifier)
        self._streams = StreamContext(self._transport, self._verifier, self._monitor, self._queries, pool)
        # Shared with BlockingClient; not part of the documented interface.
        self.session = Session(self.genesis.chain_id, self.settings.retry_refused_orders)
        self.submitter = Submitter(self._transport, self._verifier, self._monitor, self.session)
        self._capacity = asyncio.Semaphore(self.settings.max_in_flight_requests)
        self._cancel_capacity = asyncio.Semaphore(self.settings.max_in_flight_requests)
        self.chain_id = self._verifier.chain_id

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Ends each undecided request with OutcomeUnknownError."""
        self._transport.is_closed = True
        await self.submitter.close()
        await self._streams.close()
        await self._monitor.close()
        await self._transport.close()

    def set_loop_thread(self, thread: LoopThread) -> None:
        """Shared with BlockingClient; not part of the documented interface."""
        self._transport.execute_log_call = thread.defer_log_call
        self._monitor.execute_on_loop = thread.schedule_call

    def get_market(self, symbol_or_index: str | int) -> Market:
        """The metadata comes from the genesis, so no validator can change the scale of a price."""
        configs = self.genesis.exchange.markets
        if isinstance(symbol_or_index, int) and 0 <= symbol_or_index < len(configs):
            symbol_or_index = configs[symbol_or_index].symbol
        if isinstance(symbol_or_index, int) or symbol_or_index not in self._markets:
            symbols = list(self._markets)[:8]
            raise InvalidInputError(f"unknown market {symbol_or_index!r}; the first of {len(configs)} are {symbols}")
        return self._markets[symbol_or_index]

    def sign_actions(self, *actions: Action, key: Key | None = None, expiry_ms: int | None = None) -> Request:
        """Returns one request, which is signed when it is submitted or its id or bytes are first read. Thread-safe.

        Its lifetime starts now, and is short for an order.
        """
        if expiry_ms is None:
            expiry_ms = time.time_ns() // 1_000_000 + self._get_lifetime_ms(actions)
        return DeferredRequest(self.session, key or self._get_key(), actions, expiry_ms)

    async def submit_request(self, request: Request, on_update: UpdateCallback | None = None) -> asyncio.Future[Result]:
        """Queues `request`, after waiting while `max_in_flight_requests` are undecided. Cancels have as many again.

        The future ends with a verified Result or a RequestError. Cancelling it does not stop the request.
        `on_update` receives the unverified progress, including pending events and their retractions.
        """
        prepare_submission(request, self.session)
        capacity, cancel_all_count = self._capacity, self.session.begin_submission(request)
        if capacity.locked() and is_cancel_only(request.actions):
            capacity = self._cancel_capacity
            self.session.record_overtaking(request)
        try:
            await capacity.acquire()
        except asyncio.CancelledError:
            if not request.may_be_held:
                self.session.record_outcome(request)
            raise
        if error := self.session.check_overtaking(request, cancel_all_count):
            capacity.release()
            raise error
        if self._transport.is_closed:
            capacity.release()
            raise ClientClosedError
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self.submitter.track_request(request, on_update, Waiter(future, capacity))
        self.session.end_submission(request)
        return future

    async def execute_actions(
        self, *actions: Action, key: Key | None = None, on_update: UpdateCallback | None = None
    ) -> Result:
        """Signs and submits one request, and waits for its verified result. An action in it may be rejected."""
        request = self.sign_actions(*actions, key=key)
        future = await self.submit_request(request, on_update)
        try:
            return await future
        except BaseException as error:
            add_request_note(error, request)
            raise

    async def fetch_status(self) -> ValidatorStatus:
        return await self._queries.fetch_value("/v1/status", queries.STATUS_CODEC.parse_json, needs_recent_commit=False)

    async def fetch_markets(self) -> list[MarketState]:
        return (await self._queries.fetch_record("/v1/markets", queries.MARKET_LIST_CODEC.parse_json)).markets

    async def fetch_market(self, market: Market | str | int) -> MarketState:
        path = f"/v1/markets/{self._resolve_market_index(market)}"
        return await self._queries.fetch_record(path, queries.MARKET_CODEC.parse_json)

    async def fetch_book(self, market: Market | str | int, depth: int = 100) -> BookSnapshot:
        if not 1 <= depth <= MAX_BOOK_DEPTH:
            raise InvalidInputError(f"depth must be from 1 to {MAX_BOOK_DEPTH}, got {depth}")
        path = f"/v1/markets/{self._resolve_market_index(market)}/book?depth={depth}"
        return await self._queries.fetch_record(path, queries.BOOK_CODEC.parse_json)

    async def fetch_account(self, account_key: bytes | None = None) -> Account | None:
        """Returns the balances and positions, or None if the account does not exist."""
        path = f"/v1/accounts/{self._resolve_account_key(account_key).hex()}"
        start_time = time.monotonic()
        if not self._monitor.is_head_recent():
            # The head bounds the account's `height`, from which a stream can start.
            with suppress(TimeoutError):
                await asyncio.wait_for(self._monitor.refresh_head(), self._transport.settings.query_timeout_s / 2)
        return await self._queries.find_record(path, queries.ACCOUNT_CODEC.parse_json, time.monotonic() - start_time)

    async def fetch_open_orders(self, account_key: bytes | None = None) -> OpenOrders:
        """Reads all pages. Pages of 1,000 orders can come from different heights."""
        max_order_count = self.genesis.exchange.limits.max_orders_per_account
        return await self._queries.list_open_orders(self._resolve_account_key(account_key), max_order_count)

    async def fetch_order(self, client_order_id: int, account_key: bytes | None = None) -> Order | None:
        """Returns None unless the order is open."""
        return await self._queries.find_open_order(self._make_order_path(client_order_id, account_key))

    async def fetch_order_by_id(self, order_id: int) -> Order | None:
        """Returns None unless the order is open."""
        return await self._queries.find_open_order(_make_order_id_path(order_id))

    async def fetch_order_status(self, client_order_id: int, account_key: bytes | None = None) -> OrderStatus | None:
        """Returns the latest order with this id, open or closed, or None if there has been none."""
        path = self._make_order_path(client_order_id, account_key)
        return await self._queries.find_record(path, queries.ORDER_STATUS_CODEC.parse_json)

    async def fetch_order_status_by_id(self, order_id: int) -> OrderStatus | None:
        return await self._queries.find_record(_make_order_id_path(order_id), queries.ORDER_STATUS_CODEC.parse_json)

    def iterate_trades(self, market: Market | str | int) -> AsyncGenerator[BlockEvents[Fill], None]:
        """Yields the market's verified fills by block, from the latest block backwards, as do the next two methods."""
        return iterate_market_history(self._streams, self._resolve_market_index(market), Fill)

    def iterate_mark_prices(self, market: Market | str | int) -> AsyncGenerator[BlockEvents[MarkPriceUpdated], None]:
        index = self._resolve_market_index(market)
        return iterate_market_history(self._streams, index, MarkPriceUpdated)

    def iterate_funding(self, market: Market | str | int) -> AsyncGenerator[BlockEvents[FundingApplied], None]:
        return iterate_market_history(self._streams, self._resolve_market_index(market), FundingApplied)

    def iterate_fills(self, account_key: bytes | None = None) -> AsyncGenerator[BlockFills, None]:
        """Yields the account's verified fills by block, from the latest block backwards."""
        return self._queries.iterate_fills(self._resolve_account_key(account_key))

    def stream_account(
        self, cursor: Cursor | None = None, *, account_key: bytes | None = None, include_pending: bool = False
    ) -> Stream[StreamUpdate]:
        """Yields each event of the account once, from `cursor` or else from the account's first event."""
        key = self._resolve_account_key(account_key)
        return Stream(AccountSubscription(self._streams, key, cursor or Cursor(), include_pending))

    def stream_trades(
        self, market: Market | str | int | None = None, cursor: Cursor | None = None, *, include_pending: bool = False
    ) -> Stream[StreamUpdate]:
        """Yields the fills of `market`, or of all markets, from `cursor` or else from the committed height."""
        if market is None:
            return Stream(TradeSubscription(self._streams, None, cursor, include_pending))
        index = self._resolve_market_index(market)
        return Stream(MarketTradeSubscription(self._streams, index, cursor, include_pending))

    def stream_prices(
        self, market: Market | str | int | None = None, cursor: Cursor | None = None, *, include_pending: bool = False
    ) -> Stream[StreamUpdate]:
        """Like `stream_trades`, for the MarkPriceUpdated, FundingApplied and MarketStatusChanged events."""
        index = None if market is None else self._resolve_market_index(market)
        return Stream(MarketPriceSubscription(self._streams, index, cursor, include_pending))

    def stream_book(self, market: Market | str | int) -> Stream[Book]:
        """Yields the latest whole book, as of now and then after changes or an idle interval. Treat it as read-only."""
        return Stream(BookSubscription(self._streams, self._resolve_market_index(market)))

    def _get_lifetime_ms(self, actions: Sequence[Action]) -> int:
        lifetime_s = self.settings.request_lifetime_s
        if contains_order(actions):
            default_s = max(ORDER_LIFETIME_S, MIN_LIFETIME_INTERVAL_COUNT * self.genesis.block_interval_ms / 1000)
            lifetime_s = self.settings.order_lifetime_s or min(lifetime_s, default_s)
        else:
            # A cancel must outlive the order that it names.
            lifetime_s = max(lifetime_s, self.settings.order_lifetime_s or 0)
        # Half of the chain's limit allows for the difference between the clocks.
        return min(int(lifetime_s * 1000), self.genesis.max_request_lifetime_ms // 2)

    def _make_order_path(self, client_order_id: int, account_key: bytes | None) -> str:
        _check_order_id("client_order_id", client_order_id)
        return f"/v1/accounts/{self._resolve_account_key(account_key).hex()}/orders/{client_order_id}"

    def _get_key(self) -> Key:
        if self.key is None:
            raise InvalidInputError("the client has no key; pass one to Client or to this call")
        return self.key

    def _resolve_market_index(self, market: Market | str | int) -> int:
        return (market if isinstance(market, Market) else self.get_market(market)).index

    def _resolve_account_key(self, account_key: bytes | None) -> bytes:
        if account_key is None:
            return self._get_key().owner or self._get_key().public_key
        if not isinstance(account_key, bytes) or len(account_key) != KEY_BYTES:
            raise InvalidInputError(f"account_key must be a public key of {KEY_BYTES} bytes, got {account_key!r}")
        return account_key
