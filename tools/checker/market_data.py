"""Computes candles, tickers and the histories of accounts from the certified events, and compares each node's."""

import json
from collections import defaultdict
from itertools import groupby
from typing import Any

from .cluster import Cluster, fetch_headers, start_workers
from .codec import Record, require
from .events import FILL_KIND, list_events
from .summary import Promise, Summary

INTERVALS_MS = {"1m": 60_000, "15m": 900_000, "1h": 3_600_000, "1d": 86_400_000}
# So many of the accounts with the most rows are checked, and as many of those with the fewest.
ACCOUNT_SAMPLE_COUNT = 8
# The ledger's kind, and the sign of the amount.
_PAYMENTS = {
    "Deposited": ("deposit", 1),
    "Withdrawn": ("withdrawal", -1),
    "Transferred": ("transfer", -1),
    "EntryFeePaid": ("entry_fee", -1),
    "InsuranceFunded": ("insurance_contribution", -1),
}
_CREATION_FIELDS = ("order_id", "client_order_id", "market", "price", "created_height", "previous_order_id")
_CLOSING_FIELDS = ("filled_quantity", "filled_notional", "next_order_id", "closed_time_ms")


def _summarize_trades(trades: list[Record]) -> Record:
    prices = [trade["price"] for trade in trades] or [None]
    return {
        "open": prices[0],
        "high": max(prices),
        "low": min(prices),
        "close": prices[-1],
        "volume": sum(trade["quantity"] for trade in trades),
        "notional": sum(trade["quantity"] * trade["price"] for trade in trades),
        "trade_count": len(trades),
    }


class _Statements:
    """The rows of every history, in execution order."""

    def __init__(self) -> None:
        self.trades: defaultdict[int, list[Record]] = defaultdict(list)  # By market.
        self.ledgers: defaultdict[int, list[Record]] = defaultdict(list)  # By account, as are the next two.
        self.payments: defaultdict[int, list[Record]] = defaultdict(list)
        self.orders: defaultdict[int, dict[int, Record]] = defaultdict(dict)
        self._positions: defaultdict[int, dict[int, int]] = defaultdict(dict)  # By market, then by account.
        self._funding_indexes: dict[int, int] = {}
        self._block: Record = {}

    def add_block(self, header: Record, receipts: bytes) -> None:
        self._block = {"height": header["height"], "time_ms": header["time_ms"]}
        for event in list_events(receipts):
            if (kind := event["type"]) in _PAYMENTS:
                self._add_entry(event["account"], _PAYMENTS[kind][0], _PAYMENTS[kind][1] * event["amount"])
            if kind == "Transferred":
                self._add_entry(event["recipient"], "transfer", event["amount"])
            elif kind == "AccountLiquidated":
                amount = event["insurance_payment"]
                self._add_entry(event["account"], "insurance_payment" if amount > 0 else "liquidation_fee", amount)
            elif kind == "Fill":
                self._add_fill(event)
            elif kind == "FundingApplied":
                self._add_funding(event)
            elif kind in ("OrderPlaced", "OrderReplaced", "OrderCancelled"):
                self._add_order_event(event)

    def _add_entry(self, stamp: Record, kind: str, amount: int, market: int | None = None) -> None:
        if amount:
            entry = {"sequence": stamp["sequence"], "kind": kind, "amount": amount, "market": market}
            self.ledgers[stamp["id"]].append(self._block | entry)

    def _get_order(self, stamp: Record, order_id: int) -> Record:
        initial = {"filled_quantity": 0, "filled_notional": 0, "next_order_id": None, "closed_time_ms": None}
        return self.orders[stamp["id"]].setdefault(order_id, initial)

    def _add_order_event(self, event: Record) -> None:
        order = self._get_order(event["account"], event["order_id"])
        if "order_id" not in order:
            order |= {name: event[name] for name in ("order_id", "client_order_id", "market", "price")}
            order |= {"created_height": self._block["height"], "previous_order_id": event.get("old_order_id")}
            order["created_time_ms"] = self._block["time_ms"]
            if "old_order_id" in event:
                previous = self._get_order(event["account"], event["old_order_id"])
                previous |= {"next_order_id": event["order_id"], "closed_time_ms": self._block["time_ms"]}
                order |= {name: order[name] + previous[name] for name in ("filled_quantity", "filled_notional")}
        if not event.get("resting_quantity"):
            order["closed_time_ms"] = self._block["time_ms"]

    def _add_fill(self, fill: Record) -> None:
        market = fill["market"]
        if fill["kind"] != FILL_KIND["deleverage"]:
            self.trades[market].append(self._block | {"price": fill["price"], "quantity": fill["quantity"]})
        taker_fee_kind = "trading_fee" if fill["kind"] == FILL_KIND["trade"] else "liquidation_fee"
        for party, fee_kind in ((fill["maker"], "trading_fee"), (fill["taker"], taker_fee_kind)):
            self._add_entry(party["account"], "funding", -party["funding_payment"], market)
            self._add_entry(party["account"], "realized_profit", party["realized_profit"], market)
            self._add_entry(party["account"], fee_kind, -party["fee"], market)
            self._positions[market][party["account"]["id"]] = party["position"]
            if party["order_id"]:
                order = self._get_order(party["account"], party["order_id"])
                order["filled_quantity"] += fill["quantity"]
                order["filled_notional"] += fill["quantity"] * fill["price"]
                if not party["remaining_quantity"]:
                    order["closed_time_ms"] = self._block["time_ms"]

    def _add_funding(self, event: Record) -> None:
        market = event["market"]
        growth = event["funding_index"] - self._funding_indexes.get(market, 0)
        self._funding_indexes[market] = event["funding_index"]
        for account, size in self._positions[market].items():
            if size:
                row = {"market": market, "position": size, "rate_ppm": event["rate_ppm"]}
                self.payments[account].append(self._block | row | {"amount": -size * growth // 10**6})


class _NodeChecker:
    """Compares one node's answers for the block times before that of the header `last`."""

    def __init__(self, cluster: Cluster, node: int, statements: _Statements, summary: Summary, last: Record) -> None:
        self._cluster = cluster
        self._node = node
        self._statements = statements
        self._summary = summary
        self._end_ms = last["time_ms"]
        self._min_height = last["height"]

    def _fetch_page(self, path: str) -> Any:
        page = self._cluster.fetch_json(
            self._node, f"{path}&min_height={self._min_height}&limit=1000&end_ms={self._end_ms}"
        )
        self._summary.counters["incomplete_market_data"] += not (page and page.get("is_complete", True))
        return page

    def _fetch_rows(self, path: str, list_name: str) -> list[Record] | None:
        """Returns them in execution order, or None if the node lacks some."""
        rows, cursor = [], ""
        while page := self._fetch_page(f"{path}?start_ms=0{cursor}"):
            rows += page[list_name]
            if page["next_cursor"] is None:
                return rows[::-1]
            cursor = f"&cursor={page['next_cursor']}"
        return None

    def _compare_rows(self, subject: str, rows: list[Record] | None, expected_rows: list[Record]) -> None:
        if rows is None:
            return
        subject = f"{subject} of node {self._node}"
        message = f"{subject} has {len(rows)} rows, expected {len(expected_rows)}"
        self._summary.check_promise(Promise.MARKET_DATA, len(rows) == len(expected_rows), message)
        for row, expected in zip(rows, expected_rows, strict=False):
            # JSON has a large integer as a string.
            is_equal = all(str(row.get(name)) == str(value) for name, value in expected.items())
            message = "" if is_equal else f"{subject} has {json.dumps(row)}, expected {json.dumps(expected)}"
            self._summary.check_promise(Promise.MARKET_DATA, is_equal, message)

    def _list_trades(self, market: int, height: int) -> list[Record]:
        return [trade for trade in self._statements.trades[market] if trade["height"] <= height]

    def check_tickers(self, answer: Record) -> None:
        self._summary.counters["incomplete_market_data"] += not answer["is_complete"]
        expected = []
        for market in range(len(answer["tickers"])):
            trades = self._list_trades(market, answer["trade_height"])
            figures = _summarize_trades([trade for trade in trades if trade["time_ms"] >= answer["start_ms"]])
            expected.append({"last_price": figures.pop("close")} | {f"{name}_24h": figures[name] for name in figures})
        self._compare_rows("/v1/tickers", answer["tickers"], expected)

    def check_candles(self, answer: Record) -> None:
        interval_ms, trades = INTERVALS_MS[answer["interval"]], self._list_trades(answer["market"], answer["height"])
        groups = groupby(trades, lambda trade: int(trade["time_ms"]) // interval_ms * interval_ms)
        expected = [{"open_time_ms": time_ms} | _summarize_trades(list(group)) for time_ms, group in groups]
        expected = [candle for candle in expected if candle["open_time_ms"] >= (answer["next_cursor"] or 0)]
        if not answer["is_complete"]:
            self._summary.counters["incomplete_market_data"] += 1
            expected = expected[len(expected) - len(answer["candles"]) :]
        self._compare_rows(
            f"the {answer['interval']} candles of market {answer['market']}", answer["candles"], expected
        )

    def check_account(self, account: int) -> None:
        if not (answer := self._cluster.fetch_json(self._node, f"/v1/account-ids/{account}")):
            self._summary.counters["incomplete_market_data"] += 1
            return
        path, statements = f"/v1/accounts/{answer['owner']}", self._statements
        for route, name, rows in (
            ("ledger", "entries", statements.ledgers),
            ("funding", "payments", statements.payments),
        ):
            expected = [row for row in rows[account] if row["time_ms"] < self._end_ms]
            self._compare_rows(f"{path}/{route}", self._fetch_rows(f"{path}/{route}", name), expected)
        expected = [
            {name: order[name] for name in _CREATION_FIELDS + (_CLOSING_FIELDS if order["closed_time_ms"] else ())}
            for _, order in sorted(statements.orders[account].items())
            if order["created_time_ms"] < self._end_ms
        ]
        self._compare_rows(f"{path}/order-history", self._fetch_rows(f"{path}/order-history", "orders"), expected)


def summarize_market_data(cluster: Cluster, worker_count: int) -> Summary:
    """The candles and tickers are fetched first, so that the downloaded chain covers their heights."""
    summary, statements = Summary(), _Statements()
    summary.data = {"step": "market_data"}
    answers = {}
    for node in cluster.sources:
        tickers = cluster.fetch_json(node, "/v1/tickers")
        require(tickers, f"node {node} does not serve /v1/tickers")
        paths = (f"/v1/markets/{market}/candles?limit=1000" for market in range(len(tickers["tickers"])))
        answers[node] = (
            tickers,
            [cluster.fetch_json(node, f"{path}&interval={name}") for path in paths for name in INTERVALS_MS],
        )
    cluster = Cluster(cluster.chain, cluster.addresses, cluster.faulty)
    with start_workers(cluster, worker_count) as pool:
        headers = fetch_headers(cluster, pool, summary)
    require(headers, "the chain has no block")
    for header in headers:
        receipts = cluster.fetch_receipts(summary, header) if header["result_page_count"] else b""
        require(receipts is not None, f"no node serves the results of height {header['height']}")
        statements.add_block(header, receipts or b"")
    accounts = sorted(statements.ledgers, key=lambda account: len(statements.ledgers[account]))
    for node, (tickers, candle_pages) in answers.items():
        checker = _NodeChecker(cluster, node, statements, summary, headers[-1])
        checker.check_tickers(tickers)
        summary.counters["incomplete_market_data"] += candle_pages.count(None)
        for page in (page for page in candle_pages if page):
            checker.check_candles(page)
        for account in {*accounts[:ACCOUNT_SAMPLE_COUNT], *accounts[-ACCOUNT_SAMPLE_COUNT:]}:
            checker.check_account(account)
    return summary
