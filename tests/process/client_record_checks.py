"""Checks what a recorded client sent and got against the receipts of the final chain."""

import bisect
import random
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import furrow
from furrow import events as records
from furrow.events import EVENT_CODEC, RECEIPT_CODEC

INITIAL_PRICE = 100_000
# The clients count 60 s from their latest verified block, which can be 30 s old.
MIN_CANCEL_DEADLINE_MS = 30_000
BOOK_DEPTH = 24
MAX_DETAIL_COUNT = 3
MAX_DETAIL_LENGTH = 2000
EXIT_ID_OFFSET = 10**9


def make_plan(seed, market, request_count, mean_delay_ms):
    """Returns (delay_ms, actions) for each request. An order's id and a withdrawal's amount are its index plus 1."""
    generator, plan = random.Random(seed), []
    for marker in range(1, request_count + 1):
        side, sign = generator.choice([("buy", 1), ("sell", -1)])
        terms = market, side, INITIAL_PRICE - sign * 100 * generator.randint(-12, 20), generator.randint(1, 2000)
        order = furrow.PlaceOrder(*terms, marker)
        exits = [
            furrow.ExitOrder("stop_loss", INITIAL_PRICE - sign * 2100, EXIT_ID_OFFSET + marker),
            furrow.ExitOrder("take_profit", INITIAL_PRICE + sign * 2100, 2 * EXIT_ID_OFFSET + marker),
        ]
        kind = generator.choice(["stop_loss", "take_profit"])
        trigger = furrow.PlaceTriggerOrder(market, side, kind, terms[2], marker, terms[3], is_reduce_only=False)
        cancel = furrow.CancelOrder(max(1, marker - generator.randint(1, 8)))
        weighted_actions = [
            (40, [order]),
            (15, [cancel]),
            (15, [cancel, order]),
            (2, [furrow.CancelAll()]),
            (2, [furrow.CancelAll(), order]),
            (8, [furrow.WithdrawTo(marker, b"bank")]),
            (8, [trigger]),
            (3, [furrow.PlaceBracketOrder(*terms, marker, exits)]),
        ]
        weights, choices = zip(*weighted_actions, strict=True)
        delay_ms = 0 if generator.random() < 0.5 else int(generator.expovariate(0.5 / mean_delay_ms))
        plan.append((delay_ms, generator.choices(choices, weights)[0]))
    return plan


@dataclass
class Block:
    height: int
    time_ms: int
    receipts: list  # The events of each.

    @classmethod
    def parse_export(cls, results):
        receipts = RECEIPT_CODEC.decode_values(bytes.fromhex(results["pages"]["bytes"]))
        return cls(
            results["height"], results["header"]["time_ms"], [decode_events(entry.encoded_events) for entry in receipts]
        )

    def list_events(self):
        return [event for receipt in self.receipts for event in receipt]


def decode_events(encoded):
    """Omits `session_advanced`, as the Python client does."""
    return [event for event in EVENT_CODEC.decode_values(encoded) if not isinstance(event, records.SessionAdvanced)]


def read_events(record):
    return decode_events(bytes.fromhex("".join(record["events"])))


def list_parties(event):
    if isinstance(event, records.Fill):
        return [event.maker, event.taker]
    return [event] if isinstance(getattr(event, "account", None), records.AccountStamp) else []


def get_marker(event):
    """Returns the marker of the request that `event` is the outcome of, or None."""
    if isinstance(event, records.OrderPlaced) and event.action_index != 0xFFFF:
        return event.client_order_id
    if isinstance(event, records.TriggerOrderPlaced) and event.order.client_order_id < EXIT_ID_OFFSET:
        return event.order.client_order_id
    return event.amount if isinstance(event, records.Withdrawn) else None


@dataclass
class AccountModel:
    last_sequence: int = 0
    collateral: int = 0
    position: int = 0
    orders: dict = field(default_factory=dict)  # [side, price, quantity] by client order id.
    triggers: dict = field(default_factory=dict)

    def apply_event(self, party, event):
        self.last_sequence = party.account.sequence
        match event:
            case records.Fill():
                self.position = party.position
                self.collateral += party.realized_profit - party.fee - party.funding_payment
                if party is event.maker and event.kind != "deleverage":
                    self.orders[party.client_order_id][2] = party.remaining_quantity
            case records.OrderPlaced() | records.OrderReduced():
                self.orders[event.client_order_id] = [event.side, event.price, event.resting_quantity]
            case records.OrderCancelled():
                del self.orders[event.client_order_id]
            case records.TriggerOrderPlaced() | records.TriggerOrderResized():
                self.triggers[event.order.client_order_id] = event.order
            case records.TriggerOrderCancelled() | records.TriggerOrderFired():
                del self.triggers[event.order.client_order_id]
            case records.Deposited():
                self.collateral += event.amount
            case records.Withdrawn() | records.EntryFeePaid():
                self.collateral -= event.amount
        self.orders = {key: order for key, order in self.orders.items() if order[2]}


def is_due(order, mark_price):
    sign = 1 if (order.side == "sell") == (order.kind == "stop_loss") else -1
    return order.quantity != 0 and sign * (order.trigger_price - mark_price) >= 0


def compute_book(models):
    levels = {"buy": Counter(), "sell": Counter()}
    for side, price, quantity in (order for model in models for order in model.orders.values()):
        levels[side][price] += quantity
    return [sorted(map(list, levels[side].items()), reverse=side == "buy")[:BOOK_DEPTH] for side in levels]


class RecordChecker:
    """`clients` maps the id of each account that trades in `market` to its (plan, records)."""

    def __init__(self, blocks, market, clients):
        self.blocks, self.market, self.clients = blocks, market, clients
        self.models = {account_id: AccountModel() for account_id in clients}
        self.check_counts, self.violations = Counter(), defaultdict(list)

    def check_promise(self, name, is_kept, *details):
        self.check_counts[name] += 1
        if not is_kept:
            self.violations[name].append(details)

    def format_report(self):
        lines = []
        for name, count in sorted(self.check_counts.items()):
            violations = self.violations.get(name, [])
            lines.append(f"{name:32}{f'{len(violations)} VIOLATED' if violations else 'holds':16}{count:,} checks")
            lines += (f"    {details}"[:MAX_DETAIL_LENGTH] for details in violations[:MAX_DETAIL_COUNT])
        return "\n".join(lines)

    def check_all(self):
        self.check_states()
        for account_id, (plan, client_records) in self.clients.items():
            self.check_outcomes(account_id, client_records)
            self.check_request_order(account_id, plan, client_records)
            self.check_streams(account_id, client_records)

    def iterate_account_events(self, account_id):
        for block in self.blocks:
            for event in block.list_events():
                if any(party.account.id == account_id for party in list_parties(event)):
                    yield block, event

    def check_outcomes(self, account_id, client_records):
        blocks = {block.height: block for block in self.blocks}
        heights = {get_marker(event): block.height for block, event in self.iterate_account_events(account_id)}
        for record in client_records:
            if record["kind"] == "committed":
                is_final = record["height"] in blocks and read_events(record) in blocks[record["height"]].receipts
                self.check_promise("committed_is_final", is_final, account_id, record)
                is_own = heights.get(record["index"] + 1, record["height"]) == record["height"]
                self.check_promise("result_belongs_to_request", is_own, account_id, record)
            elif record["kind"] == "failed":
                self.check_promise("failed_never_executes", record["index"] + 1 not in heights, account_id, record)

    def check_request_order(self, account_id, plan, client_records):
        times_ms = {record["index"]: record["time_ms"] for record in client_records if record["kind"] == "submitted"}
        model, last_marker, cancelled = AccountModel(), 0, []

        def list_cancels(order_id, marker):
            """Returns the indexes of the requests up to `marker` that follow the order and cancel it."""
            cancels = furrow.CancelAll(), furrow.CancelOrder(order_id)
            return [index for index in range(order_id, marker) if plan[index][1][0] in cancels]

        for block, event in self.iterate_account_events(account_id):
            if marker := get_marker(event):
                self.check_promise("at_most_once_in_order", marker > last_marker, account_id, last_marker, event)
                last_marker = marker
                for order_id in model.orders:
                    indexes = list_cancels(order_id, marker)
                    is_late = all(block.time_ms > times_ms[index] + MIN_CANCEL_DEADLINE_MS for index in indexes)
                    self.check_promise("cancel_precedes_later_requests", is_late, account_id, order_id, indexes, event)
                for order_id in cancelled:
                    self.check_promise("cancel_spares_later_orders", list_cancels(order_id, marker), account_id, event)
                cancelled.clear()
            if isinstance(event, records.OrderCancelled) and event.reason in ("requested", "cancel_all"):
                cancelled.append(event.client_order_id)
            for party in list_parties(event):
                if party.account.id == account_id:
                    model.apply_event(party, event)

    def check_streams(self, account_id, client_records):
        fills = [
            (block, event) for block in self.blocks for event in block.list_events() if type(event) is records.Fill
        ]
        sources = {
            "account": list(self.iterate_account_events(account_id)),
            "trades": [(block, fill) for block, fill in fills if fill.market == self.market],
        }
        for name, source in sources.items():
            heights, offset = [block.height for block, _ in source], 0
            for record in (record for record in client_records if record.get("name") == name):
                events = read_events(record)
                expected = [(block.height, event) for block, event in source[offset : offset + len(events)]]
                is_next = [(record["height"], event) for event in events] == expected
                offset += len(events)
                is_complete = bool(events) or offset >= bisect.bisect_right(heights, record["height"])
                self.check_promise(f"{name}_stream_is_complete", is_next and is_complete, account_id, record)

    def check_states(self):
        queries = defaultdict(list)
        for account_id, (_, client_records) in self.clients.items():
            for record in (record for record in client_records if "min_height" in record):
                self.check_promise("query_reflects_results", record["height"] >= record["min_height"], record)
                queries[record["height"]].append((self.models[account_id], record))
        mark_price, status = INITIAL_PRICE, "active"
        for block in self.blocks:
            old_ids = {order.trigger_id for model in self.models.values() for order in model.triggers.values()}
            for event in block.list_events():
                if isinstance(event, records.MarkPriceUpdated) and event.market == self.market:
                    mark_price = event.mark_price
                elif isinstance(event, records.MarketStatusChanged) and event.market == self.market:
                    status = event.status
                elif isinstance(event, records.TriggerOrderFired) and event.account.id in self.models:
                    is_allowed = status == "active" and is_due(event.order, mark_price)
                    self.check_promise("trigger_fires_only_when_due", is_allowed, block.height, status, event)
                for party in list_parties(event):
                    if party.account.id in self.models:
                        self.models[party.account.id].apply_event(party, event)
            for order in (order for model in self.models.values() for order in model.triggers.values()):
                if status == "active" and order.trigger_id in old_ids and order.entry_client_order_id is None:
                    self.check_promise(
                        "due_trigger_fires", not is_due(order, mark_price), block.height, mark_price, order
                    )
            for model, record in queries.pop(block.height, []):
                self.check_state(model, record)
        self.check_promise("query_has_a_committed_height", not queries, sorted(queries))

    def check_state(self, model, record):
        if record["kind"] == "account":
            expected = {name: getattr(model, name) for name in ("last_sequence", "collateral", "position")}
            expected["trigger_ids"] = sorted(model.triggers)
        elif record["kind"] == "orders":
            expected = {"rows": sorted([order_id, order[2]] for order_id, order in model.orders.items())}
        else:
            expected = {"rows": compute_book(self.models.values())}
        self.check_promise(f"{record['kind']}_query_equals_events", record == record | expected, record, expected)
