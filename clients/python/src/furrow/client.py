"""The asyncio client."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Sequence
from dataclasses import replace
from os import PathLike
from typing import Self

from furrow import blocks, market_data
from furrow.actions import Action, ExitOrder, PlaceOrder, Side
from furrow.book import Book, fetch_book, make_book_subscription
from furrow.endpoints import parse_endpoints
from furrow.errors import ClientClosedError, InvalidInputError, check_type
from furrow.events import ActionRejected, Fill, FundingApplied, MarkPriceUpdated
from furrow.genesis import Genesis, load_genesis
from furrow.height_search import BlockTimes
from furrow.history import MarketHistory, iterate_fills
from furrow.isolated_margin import IsolatedSubaccount, check_no_isolated_position
from furrow.keys import KEY_BYTES, Key
from furrow.lifetimes import Lifetimes
from furrow.market_orders import MarketOrderResult, make_market_order, summarize_market_order
from furrow.monitor import ChainMonitor
from furrow.order_queries import OrderLookup
from furrow.proof_records import AccountQuery, ClientOrderQuery, ExecutionHeader, MarketQuery, OrderQuery
from furrow.proofs import ProofVerifier, decode_events
from furrow.proven_state import PROVEN_BOOK_DEPTH, ProvenState
from furrow.queries import QueryRunner
from furrow.query_results import (
    Account,
    BlockEvents,
    BlockFills,
    BookSnapshot,
    MarketState,
    OpenOrders,
    Order,
    OrderStatus,
    ValidatorStatus,
)
from furrow.requests import Request, RequestDraft, add_request_note, check_request, sign_drafts
from furrow.results import Result
from furrow.settings import Settings
from furrow.stream_connection import StreamConnectionPool
from furrow.stream_reader import Stream
from furrow.streams import (
    AccountSubscription,
    CommittedEvents,
    Cursor,
    MarketSubscription,
    StreamUpdate,
    WithdrawalSubscription,
)
from furrow.subaccounts import is_subaccount_key
from furrow.submitter import Submitter
from furrow.subscription import StreamContext
from furrow.threads import LoopThread
from furrow.transport import Transport
from furrow.trigger_orders import attach_exits
from furrow.units import DEFAULT_MAX_SLIPPAGE, MAX_AMOUNT, MAX_LOTS, Market, Number, Scale
from furrow.waiter import UpdateCallback, Waiter


def _check_order_id(name: str, value: int) -> None:
    if type(value) is not int or not 0 <= value < 1 << 64:
        raise InvalidInputError(f"{name} must be an integer from 0 to 2^64 - 1, got {value!r}")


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
        self._isolated_subaccounts: dict[tuple[bytes, int], IsolatedSubaccount] = {}  # By parent and market.
        self._markets: tuple[int, dict[str | int, Market]] = -1, {}  # Of one epoch, by symbol and by index.
        self._verifier = ProofVerifier(self.genesis, self.settings.verify_proofs, self.settings.trusted_epoch_id)
        self._transport = Transport(parse_endpoints(endpoints), self.settings, self.genesis, self._verifier.history)
        self._monitor = ChainMonitor(self._transport, self._verifier)
        pool = StreamConnectionPool(self._transport, self._verifier)
        self._queries = QueryRunner(self._transport, self._verifier)
        block_times = BlockTimes(self._queries)
        self._streams = StreamContext(self._transport, self._verifier, self._monitor, self._queries, block_times, pool)
        self._lifetimes = Lifetimes(self.genesis, self.settings)
        # Shared with BlockingClient; not part of the documented interface.
        order_lifetime_ms = self._lifetimes.get_lifetime_ms(has_order=True)
        self.submitter = Submitter(
            self._transport, self._verifier, self._monitor, key, self._queries, order_lifetime_ms
        )
        self._capacity = asyncio.Semaphore(self.settings.max_in_flight_requests)
        self._cancel_capacity = asyncio.Semaphore(self.settings.max_in_flight_requests)
        self.chain_id = self._verifier.chain_id

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Ends each undecided request with OutcomeUnknownError."""
        self._transport.check_event_loop()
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
        """The metadata comes from the genesis and the epoch proofs, so no validator can change the scale of a price.

        It is as recent as the client's latest verified answer, so `fetch_markets` makes a later listing known.
        """
        epoch, (epoch_number, markets) = self._verifier.history.epochs[-1], self._markets
        configs = epoch.configuration.exchange.markets
        if epoch.number != epoch_number:
            markets = {}
            for index, config in enumerate(configs):
                markets[index] = markets[config.symbol] = Market(index, config)
            self._markets = epoch.number, markets
        if symbol_or_index not in markets:
            raise InvalidInputError(
                f"unknown market {symbol_or_index!r}; the first of {len(configs)} are "
                f"{[config.symbol for config in configs[:8]]}, and fetch_markets() finds those listed since"
            )
        return markets[symbol_or_index]

    def sign_actions(self, *actions: Action, key: Key | None = None, expiry_ms: int | None = None) -> Request:
        """Returns one request, which is signed when it is submitted or its id or bytes are first read. Thread-safe.

        Its lifetime starts now, and is short for an order.
        """
        return Request.from_draft(self._make_draft(actions, key, expiry_ms))

    def sign_batch(
        self, *action_lists: Sequence[Action], key: Key | None = None, expiry_ms: int | None = None
    ) -> list[Request]:
        """Returns one exported request for each list. On any path, each executes only after its predecessor."""
        return sign_drafts([self._make_draft(actions, key, expiry_ms) for actions in action_lists])

    async def submit_request(self, request: Request, on_update: UpdateCallback | None = None) -> asyncio.Future[Result]:
        """Queues `request`, after waiting while `max_in_flight_requests` are undecided. Cancels have as many again.

        The future ends with a verified Result or a RequestError. Cancelling it does not stop the request.
        `on_update` receives the unverified progress, including pending events and their retractions.
        """
        self._transport.check_event_loop()
        check_request(request, self.chain_id)
        if self._transport.is_closed:
            raise ClientClosedError
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        capacity = self._cancel_capacity if self._capacity.locked() and request.is_cancel_only() else self._capacity
        waiter = Waiter(future, on_update)
        if has_capacity := not capacity.locked():
            await capacity.acquire()  # It does not suspend.
            waiter.capacity = capacity
        self.submitter.track_request(request, waiter)
        if not has_capacity:
            try:
                await capacity.acquire()
            except asyncio.CancelledError:
                future.cancel()
                self.submitter.withdraw_request(request, waiter)
                raise
            self.submitter.grant_capacity(request, waiter, capacity)
        return future

    async def execute_actions(
        self, *actions: Action, key: Key | None = None, on_update: UpdateCallback | None = None
    ) -> Result:
        """Signs and submits one request, and waits for its verified result. An action in it may be rejected."""
        request = self.sign_actions(*actions, key=key)
        try:
            return await (await self.submit_request(request, on_update))
        except BaseException as error:
            add_request_note(error, request)
            raise

    async def execute_market_order(
        self,
        market: Market | str | int,
        side: Side,
        quantity: Number,
        *,
        max_slippage: Number = DEFAULT_MAX_SLIPPAGE,
        exits: Sequence[ExitOrder] = (),
        key: Key | None = None,
    ) -> MarketOrderResult:
        """Fills what the book offers within the fraction `max_slippage` of the proven mark price.

        Raises UnfilledOrderError if that is nothing. After a partial fill, the result has an `unfilled_quantity`.
        `exits` are a stop-loss and a take-profit for the filled quantity.
        """
        index = self._resolve_market_index(market)
        order, action = await self._prepare_market_order(index, side, quantity, max_slippage, exits)
        return summarize_market_order(order, await self.execute_actions(action, key=key))

    async def _prepare_market_order(
        self, index: int, side: Side, quantity: Number, max_slippage: Number, exits: Sequence[ExitOrder]
    ) -> tuple[PlaceOrder, Action]:
        lots = self.get_market(index).quantity.to_units(quantity)
        order = make_market_order(index, side, lots, (await self.fetch_market(index)).mark_price, max_slippage)
        return order, attach_exits(order, *exits) if exits else order

    async def close_position(
        self, market: Market | str | int, *, max_slippage: Number = DEFAULT_MAX_SLIPPAGE, key: Key | None = None
    ) -> MarketOrderResult | None:
        """Like `execute_market_order`, reduce-only and for the whole position. Returns None if there is none."""
        index, key = self._resolve_market_index(market), key or self._get_key()
        owner = key.owner or key.public_key
        if (account := await self._fetch_latest_account(owner)) is None:
            remedy = "a trade key is used as key.as_trade_key(owner)"
            remedy = "the parent's first transfer creates a subaccount" if is_subaccount_key(owner) else remedy
            raise InvalidInputError(f"key {owner.hex()} has no account; {remedy}")
        if (size := sum(position.size for position in account.positions if position.market == index)) == 0:
            await check_no_isolated_position(self, account, index)
            return None
        mark_price = (await self.fetch_market(index)).mark_price
        order = make_market_order(
            index, "sell" if size > 0 else "buy", min(abs(size), MAX_LOTS), mark_price, max_slippage
        )
        order = replace(order, is_reduce_only=True)
        return summarize_market_order(order, await self.execute_actions(order, key=key))

    async def open_isolated_position(
        self,
        market: Market | str | int,
        side: Side,
        quantity: Number,
        *,
        margin: Number,
        max_slippage: Number = DEFAULT_MAX_SLIPPAGE,
        exits: Sequence[ExitOrder] = (),
        key: Key | None = None,
    ) -> MarketOrderResult:
        """Transfers `margin` to the market's isolated subaccount, and calls `execute_market_order` for that.

        A new position holds only `margin`. If no position remains, the margin returns.
        """
        index = self._resolve_market_index(market)
        subaccount = self._get_isolated_subaccount(key or self._get_key(), index)
        # Invalid input must fail before the transfer.
        order = make_market_order(index, side, self.get_market(index).quantity.to_units(quantity), 1, max_slippage)
        if exits:
            attach_exits(order, *exits)
        return await subaccount.open_position(
            order,
            self.collateral.to_units(margin),
            lambda: self._prepare_market_order(index, side, quantity, max_slippage, exits),
        )

    async def close_isolated_position(
        self, market: Market | str | int, *, max_slippage: Number = DEFAULT_MAX_SLIPPAGE, key: Key | None = None
    ) -> MarketOrderResult | None:
        """Calls `close_position` for the market's isolated subaccount. If no position remains, its margin returns."""
        subaccount = self._get_isolated_subaccount(key or self._get_key(), self._resolve_market_index(market))
        return await subaccount.close_position(max_slippage)

    def _get_isolated_subaccount(self, parent: Key, market: int) -> IsolatedSubaccount:
        subaccount = IsolatedSubaccount(self, parent, market, self._fetch_latest_account)
        return self._isolated_subaccounts.setdefault((parent.public_key, market), subaccount)

    async def _fetch_latest_account(self, owner: bytes) -> Account | None:
        query = AccountQuery(owner, False)
        return await self._queries.fetch_state(query, lambda state: state.find_account(owner), is_latest=True)

    async def fetch_status(self) -> ValidatorStatus:
        """Returns one endpoint's unverified description of itself."""
        return await self._queries.fetch_status()

    async def fetch_markets(self) -> list[MarketState]:
        return await self._queries.fetch_state(MarketQuery(None), lambda state: state.list_markets())

    async def fetch_market(self, market: Market | str | int) -> MarketState:
        index = self._resolve_market_index(market)
        return await self._queries.fetch_state(MarketQuery(index), lambda state: state.read_market(index))

    async def fetch_book(self, market: Market | str | int, depth: int = PROVEN_BOOK_DEPTH) -> BookSnapshot:
        """Returns at most `depth` levels of each side. A result that needs more than the default is unverified."""
        return await fetch_book(self._queries, self._resolve_market_index(market), depth)

    async def fetch_account(self, account_key: bytes | None = None) -> Account | None:
        """Returns the balances and positions, or None if the account does not exist."""
        key = self._resolve_account_key(account_key)
        return await self._queries.fetch_state(AccountQuery(key, False), lambda state: state.find_account(key))

    async def fetch_open_orders(self, account_key: bytes | None = None) -> OpenOrders:
        key = self._resolve_account_key(account_key)

        def read_orders(state: ProvenState) -> OpenOrders:
            if state.find_account_id(key) is None:
                message = "key %s has no account; a trade key is used as key.as_trade_key(owner)"
                self._transport.log_message(logging.WARNING, message, key.hex())
            return state.read_open_orders(key)

        return await self._queries.fetch_state(AccountQuery(key, True), read_orders)

    async def fetch_order(self, client_order_id: int, account_key: bytes | None = None) -> Order | None:
        """Returns None unless the order is open."""
        return await self._make_order_lookup(client_order_id, account_key).find_open_order()

    async def fetch_order_by_id(self, order_id: int) -> Order | None:
        """Returns None unless the order is open."""
        return await self._make_order_id_lookup(order_id).find_open_order()

    async def fetch_order_status(self, client_order_id: int, account_key: bytes | None = None) -> OrderStatus | None:
        """Returns the latest order with this id, waiting, open or closed, or None if there has been none."""
        return await self._make_order_lookup(client_order_id, account_key).find_status()

    async def fetch_order_status_by_id(self, order_id: int) -> OrderStatus | None:
        return await self._make_order_id_lookup(order_id).find_status()

    async def fetch_candles(
        self,
        market: Market | str | int,
        interval: market_data.CandleInterval = "1m",
        *,
        start_ms: int = 0,
        end_ms: int | None = None,
        limit: int = 500,
    ) -> market_data.Candles:
        """Returns the unverified candles of the last `limit` intervals that open in the range."""
        filters = market_data.make_filters(None, start_ms, end_ms)
        return await market_data.fetch_candles(
            self._queries, self._resolve_market_index(market), interval, filters, limit
        )

    async def fetch_tickers(self, market: Market | str | int | None = None) -> market_data.Tickers:
        """Returns the unverified ticker of `market`, or of every market."""
        return await market_data.fetch_tickers(self._queries, self._resolve_optional_market(market))

    async def fetch_account_key(self, account_id: int) -> bytes | None:
        """Returns the proven owner key of an account id, or None if there is no such account."""
        return await blocks.fetch_account_key(self._queries, account_id)

    async def fetch_header(self, height: int) -> ExecutionHeader:
        """Returns the proven header of the last block at or below `height`, once a later block has committed."""
        return await blocks.fetch_header(self._queries, height)

    async def fetch_rejected_action(
        self, update: CommittedEvents | blocks.CommittedBlock, rejection: ActionRejected
    ) -> Action:
        """Returns the proven action, with any `client_order_id`, of an account's rejection in a stream's `update`."""
        for receipt in update.receipts:
            if rejection.account and receipt.request_id and rejection in decode_events([receipt]):
                body = await blocks.fetch_request_body(self._queries, update.height, receipt.request_id)
                return body.actions[rejection.action_index]
        raise InvalidInputError(f"{rejection} names no account, or is not an event of height {update.height}")

    def iterate_ledger(
        self,
        market: Market | str | int | None = None,
        *,
        start_ms: int = 0,
        end_ms: int | None = None,
        account_key: bytes | None = None,
    ) -> AsyncGenerator[market_data.LedgerEntry, None]:
        """Yields each change of the collateral, unverified and the latest first."""
        key = self._resolve_account_key(account_key)
        filters = market_data.make_filters(self._resolve_optional_market(market), start_ms, end_ms)
        return market_data.iterate_rows(self._queries, key, "ledger", "entries", market_data.LEDGER_CODEC, filters)

    def iterate_funding_payments(
        self,
        market: Market | str | int | None = None,
        *,
        start_ms: int = 0,
        end_ms: int | None = None,
        account_key: bytes | None = None,
    ) -> AsyncGenerator[market_data.FundingPayment, None]:
        """Like `iterate_ledger`, with one row for each position and funding interval."""
        key = self._resolve_account_key(account_key)
        filters = market_data.make_filters(self._resolve_optional_market(market), start_ms, end_ms)
        return market_data.iterate_rows(self._queries, key, "funding", "payments", market_data.FUNDING_CODEC, filters)

    def iterate_order_history(
        self,
        market: Market | str | int | None = None,
        *,
        start_ms: int = 0,
        end_ms: int | None = None,
        account_key: bytes | None = None,
    ) -> AsyncGenerator[market_data.OrderRecord, None]:
        """Like `iterate_ledger`, for the open and closed orders, by their creation."""
        key = self._resolve_account_key(account_key)
        filters = market_data.make_filters(self._resolve_optional_market(market), start_ms, end_ms)
        return market_data.iterate_rows(
            self._queries, key, "order-history", "orders", market_data.ORDER_HISTORY_CODEC, filters
        )

    def iterate_trigger_history(
        self,
        market: Market | str | int | None = None,
        *,
        start_ms: int = 0,
        end_ms: int | None = None,
        account_key: bytes | None = None,
    ) -> AsyncGenerator[market_data.TriggerRecord, None]:
        """Like `iterate_ledger`, for the trigger orders that fired or were cancelled."""
        key = self._resolve_account_key(account_key)
        filters = market_data.make_filters(self._resolve_optional_market(market), start_ms, end_ms)
        return market_data.iterate_rows(
            self._queries, key, "trigger-history", "trigger_orders", market_data.TRIGGER_HISTORY_CODEC, filters
        )

    def iterate_trades(self, market: Market | str | int) -> AsyncGenerator[BlockEvents[Fill], None]:
        """Yields the market's verified fills by block, from the latest block backwards, as do the next two methods."""
        return MarketHistory(self._queries, self._resolve_market_index(market), Fill).iterate_blocks()

    def iterate_mark_prices(self, market: Market | str | int) -> AsyncGenerator[BlockEvents[MarkPriceUpdated], None]:
        return MarketHistory(self._queries, self._resolve_market_index(market), MarkPriceUpdated).iterate_blocks()

    def iterate_funding(self, market: Market | str | int) -> AsyncGenerator[BlockEvents[FundingApplied], None]:
        return MarketHistory(self._queries, self._resolve_market_index(market), FundingApplied).iterate_blocks()

    def iterate_fills(self, account_key: bytes | None = None) -> AsyncGenerator[BlockFills, None]:
        """Yields the account's verified fills by block, from the latest block backwards."""
        return iterate_fills(self._queries, self._resolve_account_key(account_key))

    def stream_account(
        self, cursor: Cursor | None = None, *, account_key: bytes | None = None, include_pending: bool = False
    ) -> Stream[StreamUpdate]:
        """Yields each event of the account once, from `cursor` or else from the account's first event."""
        key = self._resolve_account_key(account_key)
        return Stream(AccountSubscription(self._streams, key, cursor or Cursor(), include_pending))

    def stream_withdrawals(self, cursor: Cursor | None = None) -> Stream[StreamUpdate]:
        """Yields each WithdrawalRecorded of all accounts once, from `cursor` or else from the first."""
        return Stream(WithdrawalSubscription(self._streams, cursor or Cursor()))

    def stream_trades(
        self, market: Market | str | int | None = None, cursor: Cursor | None = None, *, include_pending: bool = False
    ) -> Stream[StreamUpdate]:
        """Yields the fills of `market`, or of all markets, from `cursor` or else from the committed height."""
        index = self._resolve_optional_market(market)
        return Stream(MarketSubscription(self._streams, "trades", index, cursor, include_pending))

    def stream_prices(
        self, market: Market | str | int | None = None, cursor: Cursor | None = None, *, include_pending: bool = False
    ) -> Stream[StreamUpdate]:
        """Like `stream_trades`, for the MarkPriceUpdated, FundingApplied and MarketStatusChanged events."""
        index = self._resolve_optional_market(market)
        return Stream(MarketSubscription(self._streams, "prices", index, cursor, include_pending))

    def stream_book(self, market: Market | str | int, depth: int | None = PROVEN_BOOK_DEPTH) -> Stream[Book]:
        """Yields the latest book, as of now and then after changes or an idle interval. Treat it as read-only.

        With a `depth` above the default, or None for the whole book, it is unverified.
        """
        return Stream(make_book_subscription(self._streams, self._resolve_market_index(market), depth))

    def stream_candles(
        self, market: Market | str | int, interval: market_data.CandleInterval = "1m"
    ) -> Stream[market_data.Candles]:
        """Yields the previous and the open candle, unverified, every 250 ms."""
        return Stream(market_data.CandleSubscription(self._streams, self._resolve_market_index(market), interval))

    def stream_blocks(self, after: ExecutionHeader | None = None) -> Stream[blocks.CommittedBlock]:
        """Yields every block after the header `after`, or else from the committed height, with all its events."""
        if after is not None:
            check_type("after", after, ExecutionHeader, "fetch_header or an earlier block")
        return Stream(blocks.BlockSubscription(self._streams, after))

    def _make_draft(self, actions: Sequence[Action], key: Key | None, expiry_ms: int | None) -> RequestDraft:
        expiries_ms = self._lifetimes.choose_expiries_ms(actions) if expiry_ms is None else (expiry_ms, expiry_ms)
        draft = RequestDraft(key or self._get_key(), self.chain_id, actions, *expiries_ms)
        draft.session_nonce = self.settings.session_nonce
        return draft

    def _make_order_lookup(self, client_order_id: int, account_key: bytes | None) -> OrderLookup:
        _check_order_id("client_order_id", client_order_id)
        return OrderLookup(self._queries, ClientOrderQuery(self._resolve_account_key(account_key), client_order_id))

    def _make_order_id_lookup(self, order_id: int) -> OrderLookup:
        _check_order_id("order_id", order_id)
        return OrderLookup(self._queries, OrderQuery(order_id))

    def _get_key(self) -> Key:
        if self.key is None:
            raise InvalidInputError("the client has no key; pass one to Client or to this call")
        return self.key

    def _resolve_market_index(self, market: Market | str | int) -> int:
        return (market if isinstance(market, Market) else self.get_market(market)).index

    def _resolve_optional_market(self, market: Market | str | int | None) -> int | None:
        return None if market is None else self._resolve_market_index(market)

    def _resolve_account_key(self, account_key: bytes | None) -> bytes:
        if account_key is None:
            return self._get_key().owner or self._get_key().public_key
        if not isinstance(account_key, bytes) or len(account_key) != KEY_BYTES:
            raise InvalidInputError(f"account_key must be a public key of {KEY_BYTES} bytes, got {account_key!r}")
        return account_key
