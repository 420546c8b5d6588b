"""Evaluates queries on proven pages of the state. A method raises ProofError if it needs a page that is absent."""

from hashlib import sha256
from typing import TypeVar

from furrow import state_tables as tables
from furrow import valuation
from furrow.errors import ProofError
from furrow.events import MarketStreamKind, TriggerOrderInfo
from furrow.frames import BookLevel
from furrow.genesis import Genesis
from furrow.proof_records import ExecutionHeader
from furrow.query_results import Account, BookSnapshot, LeverageLimit, MarketState, OpenOrders, Order, StateRecord
from furrow.state_pages import Pages
from furrow.subaccounts import MAX_SUBACCOUNT_COUNT, get_subaccount_index, is_subaccount_key
from furrow.valuation import MarketValuation, saturate_amount

# The tables and the valuation are those of these versions.
RULES_VERSIONS = (5, 6)
PROVEN_BOOK_DEPTH = 24

R = TypeVar("R", bound=StateRecord)
T = TypeVar("T")


def _check_count(name: str, records: list[T], expected_count: int) -> list[T]:
    if len(records) != expected_count:
        raise ProofError(f"the proof has {len(records)} of the account's {expected_count} {name}")
    return records


def _describe_trigger_order(record: tables.TriggerOrder) -> TriggerOrderInfo:
    return TriggerOrderInfo(
        trigger_id=record.id,
        client_order_id=record.client_order_id,
        market=record.market_index,
        side="sell" if record.is_sell else "buy",
        kind="take_profit" if record.is_take_profit else "stop_loss",
        trigger_price=record.trigger_price,
        quantity=record.lots if record.lots or record.is_exit else None,
        limit_price=record.limit_price or None,
        max_slippage_ppm=record.max_slippage_ppm,
        is_reduce_only=bool(record.is_reduce_only),
        entry_client_order_id=record.entry_client_order_id if record.is_exit else None,
    )


class ProvenState:
    def __init__(self, genesis: Genesis, header: ExecutionHeader, pages: Pages, is_verified: bool) -> None:
        self.height = header.height
        self.time_ms = header.time_ms
        self.is_verified = is_verified  # Copied to each result.
        self._genesis = genesis
        self._pages = pages
        if (version := tables.VERSION.read_record(pages, 0).rules_version) not in RULES_VERSIONS:
            raise ProofError(f"the state has rules_version {version}, and this package reads {RULES_VERSIONS}")
        self._rules_version = version
        self.globals = tables.GLOBALS.read_record(pages, 0)

    def find_account_id(self, key: bytes) -> int | None:
        """Returns None if the list of owner keys, which ascends by their digests, proves that `key` is not in it."""
        records = dict(tables.OWNER_KEYS.iterate_records(self._pages))
        for slot, record in records.items():
            if slot > 0 and record.is_active and record.key == key:
                return slot - 1
        digest = sha256(key).digest()
        for slot, record in records.items():
            is_lower = slot == 0 or (record.is_active and sha256(record.key).digest() < digest)
            successor = records.get(record.next_slot)
            if is_lower and (record.next_slot == 0 or (successor and sha256(successor.key).digest() > digest)):
                return None
        raise ProofError(f"the proof shows neither the account of key {key.hex()} nor its absence")

    def read_last_sequence(self, key: bytes) -> int:
        account_id = self.find_account_id(key)
        return 0 if account_id is None else tables.ACCOUNTS.read_record(self._pages, account_id).last_sequence

    def advance_orders(self, key: bytes, later_state: "ProvenState") -> bool:
        """Takes the block of `later_state` if the account has had no event until then. Only its orders stay valid."""
        if is_unchanged := later_state.read_last_sequence(key) == self.read_last_sequence(key):
            self.height, self.time_ms = later_state.height, later_state.time_ms
        return is_unchanged

    def read_last_event_height(self, kind: MarketStreamKind, market: int | None) -> int:
        """Returns the height of the latest block with an event of the stream, or an upper bound up to the upgrade."""
        record: tables.Globals | tables.Market
        record = self.globals if market is None else tables.MARKETS.read_record(self._pages, market)
        return record.last_trade_height if kind == "trades" else record.last_price_height

    def find_account(self, key: bytes) -> Account | None:
        if (account_id := self.find_account_id(key)) is None:
            return None
        record = tables.ACCOUNTS.read_record(self._pages, account_id)
        portfolio = tables.PORTFOLIOS.read_record(self._pages, record.portfolio) if record.portfolio else None
        positions = self._list_positions(account_id, portfolio.position_count if portfolio else 0)
        limits = self._read_leverage_limits(account_id, record.leverage_limit_count)
        equity, initial_margin, maintenance_margin = record.collateral, 0, 0
        for position, market in positions:
            equity += market.compute_unrealized_profit(position) - market.compute_unsettled_funding(position)
            initial_margin += market.compute_initial_margin(position.size, limits.get(position.market_index))
            maintenance_margin += market.compute_maintenance_margin(position.size)
        remaining, capacity, refill = valuation.compute_allowance(
            self._genesis, record, equity, self.globals.time_ms, self._rules_version
        )
        account = Account(
            height=self.height,
            id=account_id,
            owner=key,
            collateral=saturate_amount(record.collateral),
            equity=saturate_amount(equity),
            initial_margin=saturate_amount(initial_margin),
            maintenance_margin=saturate_amount(maintenance_margin),
            order_margin=record.order_margin,
            open_order_count=record.order_count,
            cancel_all_deadline_ms=record.cancel_all_deadline_ms,
            last_sequence=record.last_sequence,
            last_fill_height=portfolio.last_fill_height if portfolio else 0,
            positions=[market.describe_position(entry, equity - maintenance_margin) for entry, market in positions],
            trade_keys=self._list_trade_keys(account_id, record.trade_key_count),
            remaining_allowance=remaining,
            allowance_capacity=capacity,
            allowance_per_minute=refill,
            withdrawable_amount=valuation.compute_withdrawable_amount(
                self._genesis,
                equity,
                initial_margin + record.order_margin,
                record.order_count - record.cancelled_order_count + record.trigger_order_count,
            ),
            trade_key_loss_limit_ppm=record.trade_key_loss_limit_ppm,
            trade_key_loss_budget=valuation.compute_loss_budget(
                record, equity, self.globals.time_ms, self._rules_version
            ),
            trigger_orders=self._list_trigger_orders(account_id, record.trigger_order_count),
            subaccounts=[] if is_subaccount_key(key) else self._list_subaccounts(account_id + 1),
            leverage_limits=[LeverageLimit(*entry) for entry in sorted(limits.items())],
        )
        return self._label_result(account)

    def read_open_orders(self, key: bytes) -> OpenOrders:
        if (account_id := self.find_account_id(key)) is None:
            return OpenOrders([], self.height, self.is_verified)
        records = tables.ORDERS.list_account_records(self._pages, account_id)
        orders = [self._describe_order(order) for order in records if order.price]
        _check_count("orders", orders, tables.ACCOUNTS.read_record(self._pages, account_id).order_count)
        return OpenOrders(sorted(orders, key=lambda order: order.client_order_id), self.height, self.is_verified)

    def list_proven_orders(self) -> list[Order]:
        """Returns the open orders, of any account, that the pages happen to have."""
        return [self._describe_order(order) for _, order in tables.ORDERS.iterate_records(self._pages) if order.price]

    def list_markets(self) -> list[MarketState]:
        return list(map(self.read_market, range(len(self._genesis.exchange.markets))))

    def read_market(self, index: int) -> MarketState:
        market, details = self._read_valuation(index), tables.MARKET_DETAILS.read_record(self._pages, index)
        state = MarketState(
            market=index,
            symbol=market.config.symbol,
            mark_price=market.record.mark_price,
            is_stale=bool(market.record.is_stale),
            funding_rate_ppm=details.funding_rate_ppm,
            funding_index=market.record.funding_index,
            open_interest=market.record.open_interest,
            status=market.get_status(),
            oracle_price=market.record.oracle_price,
            predicted_funding_rate_ppm=market.predict_funding_rate_ppm(details),
            delisting_time_ms=market.record.delisting_time_ms,
        )
        return self._label_result(state)

    def read_book_header(self, market: int) -> tables.BookHeader:
        return tables.BOOK_HEADERS.read_record(self._pages, market)

    def read_book(self, market: int) -> BookSnapshot:
        """Its height is that at which the rules copied the levels."""
        header = self.read_book_header(market)
        book = BookSnapshot(header.height, self._list_levels(2 * market), self._list_levels(2 * market + 1))
        book.may_include_cancelled_orders = bool(header.may_include_cancelled_orders)
        return self._label_result(book)

    def _label_result(self, result: R) -> R:
        result.is_verified, result.is_confirmed = self.is_verified, True
        return result

    def _read_valuation(self, market: int) -> MarketValuation:
        if market >= len(self._genesis.exchange.markets):
            raise ProofError(f"market {market} is not listed at height {self.height}")
        return MarketValuation(self._genesis, market, tables.MARKETS.read_record(self._pages, market))

    def _list_positions(self, account_id: int, expected_count: int) -> list[tuple[tables.Position, MarketValuation]]:
        records = tables.POSITIONS.list_account_records(self._pages, account_id)
        positions = [position for position in records if position.size]
        _check_count("positions", positions, expected_count).sort(key=lambda position: position.market_index)
        return [(position, self._read_valuation(position.market_index)) for position in positions]

    def _list_trade_keys(self, account_id: int, expected_count: int) -> list[bytes]:
        records = tables.TRADE_KEYS.list_account_records(self._pages, account_id)
        keys = sorted(record.key for record in records if record.is_active)
        return _check_count("trade keys", keys, expected_count)

    def _read_leverage_limits(self, account_id: int, expected_count: int) -> dict[int, int]:
        limits = [
            entry
            for entry in tables.LEVERAGE_LIMITS.list_account_records(self._pages, account_id)
            if entry.max_leverage
        ]
        return {
            entry.market_index: entry.max_leverage for entry in _check_count("leverage limits", limits, expected_count)
        }

    def _list_subaccounts(self, parent_slot: int) -> list[int]:
        indexes: list[int] = []
        record = tables.OWNER_KEYS.read_record(self._pages, parent_slot)
        while record.next_subaccount_slot not in (0, parent_slot):
            if len(indexes) == MAX_SUBACCOUNT_COUNT:
                raise ProofError(f"the proof has over {MAX_SUBACCOUNT_COUNT} subaccounts of the account")
            record = tables.OWNER_KEYS.read_record(self._pages, record.next_subaccount_slot)
            indexes.append(get_subaccount_index(record.key))
        return sorted(indexes)

    def _list_trigger_orders(self, account_id: int, expected_count: int) -> list[TriggerOrderInfo]:
        records = tables.TRIGGER_ORDERS.list_account_records(self._pages, account_id)
        orders = [_describe_trigger_order(order) for order in records if order.trigger_price]
        return sorted(_check_count("trigger orders", orders, expected_count), key=lambda order: order.client_order_id)

    def _list_levels(self, side_index: int) -> list[BookLevel]:
        levels = []
        for index in range(side_index * PROVEN_BOOK_DEPTH, (side_index + 1) * PROVEN_BOOK_DEPTH):
            if (level := tables.BOOK_LEVELS.read_record(self._pages, index)).price == 0:
                break
            levels.append(BookLevel(level.price, level.quantity, level.order_count))
        return levels

    def _describe_order(self, record: tables.Order) -> Order:
        order = Order(
            account=record.account,
            order_id=record.id,
            client_order_id=record.client_order_id,
            market=record.market_index,
            side="sell" if record.is_sell else "buy",
            price=record.price,
            filled_quantity=record.filled_lots,
            resting_quantity=record.resting_lots,
            is_post_only=bool(record.is_post_only),
            is_reduce_only=bool(record.is_reduce_only),
            good_till_ms=record.good_till_ms,
        )
        return self._label_result(order)
