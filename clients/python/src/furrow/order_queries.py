"""Looks up one order. The state proves that it is open, and an event that it has closed."""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import astuple, dataclass, fields, replace
from typing import Any

from furrow.actions import Side
from furrow.codec import Codec
from furrow.errors import ProofError
from furrow.events import (
    Event,
    Fill,
    FillParty,
    OrderCancelled,
    OrderPlaced,
    OrderReplaced,
    TriggerOrderCancelled,
    TriggerOrderFired,
)
from furrow.poll import Answer, AnswerFetcher
from furrow.proof_records import EVENT_PROOF_CODEC, AccountQuery, ClientOrderQuery, OrderQuery, TotalsQuery
from furrow.proven_state import ProvenState
from furrow.queries import NotFoundError, QueryRunner
from furrow.query_results import Order, OrderStatus
from furrow.transport import HistoryUnavailableError, StaleAnswerError

_ORDER_STATUS_CODEC: Codec[OrderStatus] = Codec(OrderStatus)


@dataclass(slots=True)
class _ProvenFields:
    """The fields of an OrderStatus that one record or the closing event proves."""

    status: str
    account: int
    order_id: int
    client_order_id: int
    market: int
    side: Side
    price: int


_PROVEN_FIELD_NAMES = tuple(field.name for field in fields(_ProvenFields))


def _find_closed_order(order_id: int, events: Iterable[Event]) -> _ProvenFields | None:
    def describe_order(
        status: str,
        owner: FillParty | OrderPlaced | OrderReplaced | OrderCancelled,
        market: int,
        side: Side,
        price: int,
    ) -> _ProvenFields:
        return _ProvenFields(status, owner.account.id, order_id, owner.client_order_id, market, side, price)

    is_filled = False
    for event in events:
        match event:
            case Fill() if event.taker.order_id == order_id:
                is_filled = event.taker.remaining_quantity == 0
            case Fill() if event.maker.order_id == order_id and event.maker.remaining_quantity == 0:
                side: Side = "sell" if event.taker_side == "buy" else "buy"
                return describe_order("filled", event.maker, event.market, side, event.price)
            case OrderCancelled() if event.order_id == order_id:
                return describe_order("cancelled", event, event.market, event.side, event.price)
            case OrderReplaced() if event.old_order_id == order_id != event.order_id:
                return describe_order("replaced", event, event.market, event.side, event.old_price)
            case OrderPlaced() | OrderReplaced() if event.order_id == order_id and event.resting_quantity == 0:
                status = "filled" if is_filled else "cancelled"
                return describe_order(status, event, event.market, event.side, event.price)
    return None


def _find_ended_trigger(order: OrderStatus, events: Iterable[Event]) -> _ProvenFields | None:
    """Returns the last trigger order with the ids of `order` that ended without becoming an order."""
    proven = None
    for event in events:
        if isinstance(event, TriggerOrderCancelled) or (isinstance(event, TriggerOrderFired) and event.rejection):
            account, trigger = event.account.id, event.order
            if (account, trigger.client_order_id) == (order.account, order.client_order_id):
                proven = _ProvenFields(
                    "cancelled",
                    account,
                    0,
                    trigger.client_order_id,
                    trigger.market,
                    trigger.side,
                    trigger.trigger_price,
                )
    return proven


def _describe_open_order(order: Order, height: int) -> OrderStatus:
    """The state does not hold the prices of its fills."""
    return OrderStatus(
        height=height,
        status="open",
        account=order.account,
        order_id=order.order_id,
        client_order_id=order.client_order_id,
        market=order.market,
        side=order.side,
        price=order.price,
        filled_quantity=order.filled_quantity,
        resting_quantity=order.resting_quantity,
        cancelled_quantity=None,
        cancel_reason=None,
        next_order_id=None,
        closed_height=None,
        closed_time_ms=None,
        filled_notional=None if order.filled_quantity else 0,
        average_fill_price=None,
    )


class OrderLookup:
    def __init__(self, queries: QueryRunner, query: OrderQuery | ClientOrderQuery) -> None:
        self._queries = queries
        self._query = query
        self._min_height = queries.verifier.highest_height
        if isinstance(query, OrderQuery):
            self._path = f"/v1/orders/{query.order_id}"
        else:
            self._path = f"/v1/accounts/{query.key.hex()}/orders/{query.client_order_id}"

    async def find_open_order(self) -> Order | None:
        node_wait_s = self._queries.node_wait_s
        order = await self._poll_order(self._try_fetch_record, 0 if self._min_height else node_wait_s)
        return order or await self._poll_order(self._fetch_latest_order, node_wait_s)

    async def find_status(self, min_order_id: int = 0) -> OrderStatus | None:
        """The totals of its fills have no proof, nor has the claim that no later closed order has its client_order_id.

        `min_order_id` is that of a proven order with the client_order_id, or 0.
        """
        if (state := await self._find_possible_state()) is None:
            return None
        order = await self._find_status_after(state, min_order_id)
        if isinstance(self._query, OrderQuery) or (order is not None and order.status in ("open", "waiting")):
            return order
        # Another client may have just placed a trigger order with this id.
        latest_state, key = await self._find_possible_state(is_latest=True), self._query.key
        if latest_state is None or latest_state.read_last_sequence(key) == state.read_last_sequence(key):
            return order
        return await self._find_status_after(latest_state, min_order_id)

    async def _find_status_after(self, state: ProvenState, min_order_id: int) -> OrderStatus | None:
        if (trigger_status := self._find_trigger_status(state)) is not None:
            return trigger_status

        async def fetch_answer(endpoint: str, timeout_s: float) -> Answer[OrderStatus | None]:
            order = await self._fetch_status(endpoint, timeout_s, state)
            if (order.order_id if order else 0) < min_order_id:
                raise ProofError(f"the answer to {self._path} precedes the proven order_id {min_order_id}")
            if order is None:
                return Answer(None, claim=f"{self._path} never existed", is_refutable=True)
            if order.is_verified:  # No two endpoints would show the same replacement.
                return Answer(order, order.height, claim=f"{self._path} was replaced during the query")
            return Answer(order, order.height, claim=astuple(replace(order, height=0)))

        answers = await self._queries.poll_endpoints(self._path, fetch_answer, self._queries.node_wait_s, True)
        if (order := min(answers, key=lambda answer: answer.height).value) is None:
            return None
        order.is_confirmed = len(answers) >= self._queries.transport.confirmation_count
        order.confirmed_fields = () if order.is_confirmed else _PROVEN_FIELD_NAMES
        if not order.is_confirmed and order.status != "open" and isinstance(self._query, ClientOrderQuery):
            # A replacement keeps the client_order_id, so a closing event does not prove that no such order is open.
            open_order = await OrderLookup(self._queries, self._query).find_open_order()
            if open_order is not None:
                return await self.find_status(open_order.order_id)
        return order

    def _find_trigger_status(self, state: ProvenState) -> OrderStatus | None:
        if isinstance(self._query, OrderQuery) or (account := state.find_account(self._query.key)) is None:
            return None
        for order in account.trigger_orders:
            if order.client_order_id == self._query.client_order_id:
                fill_total = None if order.is_reduce_only else 0  # The state does not show an earlier firing.
                status = OrderStatus(
                    height=state.height,
                    status="waiting",
                    account=account.id,
                    order_id=0,
                    client_order_id=order.client_order_id,
                    market=order.market,
                    side=order.side,
                    price=order.trigger_price,
                    filled_quantity=fill_total,
                    resting_quantity=0,
                    cancelled_quantity=0,
                    cancel_reason=None,
                    next_order_id=None,
                    closed_height=None,
                    closed_time_ms=None,
                    filled_notional=fill_total,
                    average_fill_price=None,
                )
                status.is_verified, status.is_confirmed = state.is_verified, True
                return status
        return None

    async def _poll_order(self, fetch_answer: AnswerFetcher[Order | None], node_wait_s: float) -> Order | None:
        answers = await self._queries.poll_endpoints(self._path, fetch_answer, node_wait_s)
        return max(answers, key=lambda answer: answer.height).value

    async def _find_possible_state(self, is_latest: bool = False) -> ProvenState | None:
        """Returns the current state, or None if it proves that the order has never existed."""
        query = self._make_scope_query(include_orders=False)
        return await self._queries.fetch_state(
            query, lambda state: state if self._can_exist(state) else None, is_latest
        )

    def _make_scope_query(self, include_orders: bool) -> TotalsQuery | AccountQuery:
        """Returns the query of the records within which the order's id is unique."""
        return TotalsQuery() if isinstance(self._query, OrderQuery) else AccountQuery(self._query.key, include_orders)

    def _can_exist(self, state: ProvenState) -> bool:
        if isinstance(self._query, OrderQuery):
            return 0 < self._query.order_id <= state.globals.last_order_id
        return state.find_account_id(self._query.key) is not None

    def _is_queried(self, state: ProvenState, order: Order | OrderStatus) -> bool:
        if isinstance(self._query, OrderQuery):
            return order.order_id == self._query.order_id
        has_id = order.client_order_id == self._query.client_order_id
        return has_id and order.account == state.find_account_id(self._query.key)

    def _find_order(self, state: ProvenState, orders: Iterable[Order]) -> Order | None:
        return next((order for order in orders if self._is_queried(state, order)), None)

    async def _fetch_record(self, endpoint: str, timeout_s: float, min_height: int) -> Answer[Order | None]:
        """Raises NotFoundError if the endpoint claims that the order is not open."""
        answer = await self._queries.fetch_current_state(endpoint, timeout_s, self._query, min_height)
        if (order := self._find_order(answer.value, answer.value.list_proven_orders())) is None:
            raise ProofError(f"the proof lacks the order {self._path}")
        return replace(answer.replace_value(order), height=answer.value.height)

    async def _try_fetch_record(self, endpoint: str, timeout_s: float) -> Answer[Order | None]:
        """The value None has no proof."""
        with suppress(NotFoundError):
            return await self._fetch_record(endpoint, timeout_s, self._min_height)
        return Answer(None)

    async def _fetch_latest_order(self, endpoint: str, timeout_s: float) -> Answer[Order | None]:
        """Uses the latest state, because another client may have just placed the order."""
        query = self._make_scope_query(include_orders=True)
        answer = await self._queries.fetch_current_state(endpoint, timeout_s, query, self._min_height, is_latest=True)
        if isinstance(query, AccountQuery):
            return answer.replace_value(self._find_order(answer.value, answer.value.read_open_orders(query.key)))
        if not self._can_exist(answer.value):
            return answer.replace_value(None)
        with suppress(NotFoundError):
            return await self._fetch_record(endpoint, timeout_s, answer.value.height)
        try:
            order = await self._fetch_status(endpoint, timeout_s, answer.value)
        except HistoryUnavailableError:
            return Answer(None, claim=f"{self._path} is not open", is_refutable=True)
        if order is None or order.status == "open":
            raise StaleAnswerError(f"the answers about {self._path} contradict each other")
        return Answer(None)

    async def _fetch_status(self, endpoint: str, timeout_s: float, state: ProvenState) -> OrderStatus | None:
        """Returns the endpoint's claim from `state` or later, after a check of its _ProvenFields."""
        path = f"{self._path}?proofs=true&min_height={state.height}&allow_stalled=true"
        if (body := await self._queries.transport.fetch_json(endpoint, path, timeout_s)) is None:
            return None
        order = _ORDER_STATUS_CODEC.parse_json(body)
        proven: Any
        if order.status == "open":
            try:
                record = await self._fetch_record(endpoint, timeout_s, max(order.height, state.height))
            except NotFoundError:
                record = None
            if record is None or (proven := record.value) is None or proven.order_id < order.order_id:
                raise StaleAnswerError(f"order {order.order_id} is no longer open")
            if proven.order_id != order.order_id:  # A quote can be replaced within each round trip.
                order = _describe_open_order(proven, record.height)
                order.is_verified = proven.is_verified
        else:
            _, events = self._queries.verifier.verify_events(EVENT_PROOF_CODEC.parse_json(body.get("proof")))
            proven = (
                _find_closed_order(order.order_id, events) if order.order_id else _find_ended_trigger(order, events)
            )
        is_proven = proven and all(
            getattr(order, name) == getattr(proven, name, "open") for name in _PROVEN_FIELD_NAMES
        )
        if not is_proven or not self._is_queried(state, order) or order.height < state.height:
            raise ProofError(f"the answer to {path} is {order}, but its proof shows {proven}")
        return order
