"""Trigger orders. An action's method returns the name of its RejectReason, or None on success."""

from collections import defaultdict
from dataclasses import dataclass

from ..codec import Record, encode
from .matching import Match
from .orders import GOOD_TILL_CANCEL, IMMEDIATE_OR_CANCEL, MAX_QUANTITY, NO_ACTION_INDEX, Orders
from .state import ACTIVE, CANCEL_REASON, EVENT, MAX_PRICE, SELL, SIGNS, Account, Market, Order, clamp_value

STOP_LOSS = 0
MAX_COUNT_PER_MARKET = 32
MAX_COUNT_PER_ACCOUNT = 1_024
MAX_OPENING_COUNT = 128
PARTS_PER_MILLION = 1_000_000
UNPAID_DISTANCE_DIVISOR = 200


def compute_key_tag(key: bytes) -> int:
    return int.from_bytes(key[:2], "little") % 65_535


def follow_owner_fill(owner_lots: int, growth: int, position: int) -> int:
    return clamp_value(owner_lots + growth, 0, max(owner_lots, min(position, MAX_QUANTITY)))


@dataclass(slots=True, eq=False)
class Trigger:
    account: Account
    info: Record  # A TriggerOrderInfo.
    is_from_trade_key: bool
    bracket_number: int = 0
    key_tag: int | None = None
    exempt_lots: int | None = None  # None means no limit.
    owner_lots: int = 0  # The position if no trade key had traded since its placement.
    has_enlarged_entry: bool = False

    def compute_overshoot(self, price: int) -> int:
        fires_on_fall = (self.info["side"] == SELL) == (self.info["kind"] == STOP_LOSS)
        return (int(self.info["trigger_price"]) - price) * (1 if fires_on_fall else -1)


class Triggers(Orders):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.triggers: dict[int, Trigger] = {}  # By trigger id.
        self.last_trigger_id = self.bracket_count = self.fired_count = self.market_cursor = self.account_cursor = 0
        self.has_limited_exemption = False  # Of the trigger order that is firing.
        self.fired_triggers: dict[int, Trigger] = {}  # The reduce-only ones that rest as budgeted orders, by order id.
        self.new_exits: list[Trigger] = []  # Of the entry that is being placed.
        self.incoming_bracket_number = 0
        self.revoked_keys: list[bytes] = []  # Those that the current request names.
        self.blocked_markets: set[int] = set()  # Skipped orders stopped a firing there in this block.

    def emit_trigger_event(self, name: str, trigger: Trigger, **fields: object) -> Record:
        stamp = dict(zip(("id", "sequence"), trigger.account.stamp_event(), strict=True))
        event: Record = {"type": name, "account": stamp, "order": trigger.info, **fields}
        self.events.append((encode("Event", event),))
        return event

    def has_new_exits(self) -> bool:
        return bool(self.new_exits)

    def list_triggers(self, account: Account, market_index: int) -> list[Trigger]:
        triggers = (self.triggers[trigger_id] for trigger_id in account.trigger_ids.values())
        return [trigger for trigger in triggers if trigger.info["market"] == market_index]

    def list_exits(self, account: Account, market_index: int, number: int) -> list[Trigger]:
        triggers = self.list_triggers(account, market_index) if number else []
        return [trigger for trigger in triggers if trigger.bracket_number == number]

    def find_entry(self, trigger: Trigger) -> Order | None:
        order = trigger.account.orders.get(trigger.info["entry_client_order_id"])
        return order if order and order.bracket_number == trigger.bracket_number else None

    def list_opening_triggers(self, account: Account) -> list[Trigger]:
        triggers = (self.triggers[trigger_id] for trigger_id in account.trigger_ids.values())
        return [trigger for trigger in triggers if not trigger.info["is_reduce_only"] or self.find_entry(trigger)]

    def check_terms(self, account: Account, info: Record) -> str | None:
        if not all(price is None or 1 <= price <= MAX_PRICE for price in (info["trigger_price"], info["limit_price"])):
            return "invalid_price"
        if info["max_slippage_ppm"] >= PARTS_PER_MILLION:
            return "invalid_slippage"
        order = account.orders.get(info["client_order_id"])
        is_used = (order and order.cancel_scope is None) or info["client_order_id"] in account.trigger_ids
        return "duplicate_client_order_id" if is_used else None

    def check_trigger_limits(
        self, account: Account, market_index: int, new_count: int, are_opening: bool
    ) -> str | None:
        if are_opening and len(self.list_opening_triggers(account)) + new_count > MAX_OPENING_COUNT:
            return "trigger_order_limit"
        count, market_count = len(account.trigger_ids), len(self.list_triggers(account, market_index))
        if count + new_count > MAX_COUNT_PER_ACCOUNT or market_count + new_count > MAX_COUNT_PER_MARKET:
            return "trigger_order_limit"
        if len(self.triggers) + new_count > self.limits["max_orders"]:
            return "exchange_order_limit"
        min_equity = (account.live_order_count + count + new_count) * self.equity_per_order
        return None if self.valuator.has_equity(account, min_equity) else "insufficient_margin"

    def is_reached_by_entry(self, trigger: Trigger, entry_price: int) -> bool:
        select_price = min if trigger.info["side"] == SELL else max
        return trigger.compute_overshoot(select_price(entry_price, self.markets[trigger.info["market"]].mark)) >= 0

    def admit_order(self, order: Order, can_rest: bool, old: Order | None) -> str | None:
        exits = self.list_exits(order.account, order.market.index, order.bracket_number)
        if self.rules_version >= 6 and any(self.is_reached_by_entry(trigger, order.price) for trigger in exits):
            return "trigger_price_reached"
        return super().admit_order(order, can_rest, old)

    def add_trigger(self, trigger: Trigger, action_index: int | None) -> None:
        self.evict_cancelled_order(trigger.account, trigger.info["client_order_id"], False)
        if self.rules_version >= 6 and self.is_signed_by_trade_key and "trigger_id" not in trigger.info:
            trigger.key_tag = compute_key_tag(self.signer)
        trigger.info["trigger_id"] = self.last_trigger_id = self.last_trigger_id + 1
        self.triggers[self.last_trigger_id] = trigger
        trigger.account.trigger_ids[trigger.info["client_order_id"]] = self.last_trigger_id
        self.emit_trigger_event("TriggerOrderPlaced", trigger, action_index=action_index)

    def remove_trigger(self, trigger: Trigger) -> None:
        del self.triggers[trigger.account.trigger_ids.pop(trigger.info["client_order_id"])]

    def cancel_trigger(self, trigger: Trigger, reason: str, action_index: int | None = None) -> None:
        self.remove_trigger(trigger)
        self.emit_trigger_event("TriggerOrderCancelled", trigger, action_index=action_index, reason=reason)

    def resize_exit(self, trigger: Trigger, quantity: int) -> None:
        if quantity != trigger.info["quantity"]:
            trigger.info["quantity"] = quantity
            self.emit_trigger_event("TriggerOrderResized", trigger)

    def place_trigger_order(self, account: Account, action_index: int, *fields: int | None) -> str | None:
        names = "market side kind trigger_price client_order_id quantity limit_price max_slippage_ppm is_reduce_only"
        info: Record = dict(zip(names.split(), fields, strict=True), entry_client_order_id=None)
        if info["market"] >= len(self.markets):
            return "unknown_market"
        if reason := self.markets[info["market"]].check_restrictions(info["is_reduce_only"]):
            return reason
        if not (info["is_reduce_only"] if info["quantity"] is None else 1 <= info["quantity"] <= MAX_QUANTITY):
            return "invalid_quantity"
        if self.rules_version >= 6 and self.schedule_rejection and not info["is_reduce_only"]:
            return self.schedule_rejection
        trigger, market = Trigger(account, info, self.is_signed_by_trade_key), self.markets[info["market"]]
        if reason := self.check_terms(account, info):
            return reason
        if trigger.compute_overshoot(market.mark) >= 0:
            return "trigger_price_reached"
        if info["is_reduce_only"] and not account.get_reducible(market, info["side"]):
            return "reduce_only_would_increase"
        if not (reason := self.check_trigger_limits(account, market.index, 1, not info["is_reduce_only"])):
            self.add_trigger(trigger, action_index)
        return reason

    def place_bracket_order(
        self,
        account: Account,
        action_index: int,
        market_index: int,
        side: int,
        price: int,
        quantity: int,
        client_order_id: int,
        exits: list[Record],
        time_in_force: int,
        good_till_ms: int,
    ) -> str | None:
        if market_index >= len(self.markets):
            return "unknown_market"
        if not exits or len({terms["kind"] for terms in exits}) != len(exits):
            return "invalid_exits"
        if not 1 <= price <= MAX_PRICE:
            return "invalid_price"
        common = {"market": market_index, "side": 1 - side, "quantity": 0, "is_reduce_only": 1}
        common["entry_client_order_id"] = client_order_id
        self.bracket_count += 1
        triggers = [
            Trigger(account, terms | common, self.is_signed_by_trade_key, self.bracket_count) for terms in exits
        ]
        used_ids = {client_order_id}
        for trigger in triggers:
            if reason := self.check_terms(account, trigger.info):
                return reason
            if trigger.info["client_order_id"] in used_ids:
                return "duplicate_client_order_id"
            used_ids.add(trigger.info["client_order_id"])
            if self.is_reached_by_entry(trigger, price):
                return "trigger_price_reached"
        if reason := self.check_trigger_limits(account, market_index, len(triggers), True):
            return reason
        self.new_exits = triggers
        fields = market_index, side, price, quantity, client_order_id, time_in_force, 0, good_till_ms
        reason = self.place_order(account, action_index, *fields)
        self.new_exits = []
        return reason

    def cancel_order(self, account: Account, action_index: int, client_order_id: int) -> str | None:
        if client_order_id in account.trigger_ids:
            return "is_trigger_order"
        return super().cancel_order(account, action_index, client_order_id)

    def cancel_trigger_order(self, account: Account, action_index: int, client_order_id: int) -> str | None:
        if client_order_id not in account.trigger_ids:
            return self.cancel_order(account, action_index, client_order_id)
        self.cancel_trigger(self.triggers[account.trigger_ids[client_order_id]], "requested", action_index)
        return None

    def cancel_opening_triggers(
        self, account: Account, market_index: int | None = None, reason: str = "cancel_all"
    ) -> int:
        triggers = self.list_opening_triggers(account)
        for trigger in (trigger for trigger in triggers if market_index in (None, trigger.info["market"])):
            if entry := self.find_entry(trigger):
                entry.bracket_number = 0
            if not (trigger.bracket_number and trigger.info["quantity"]):
                self.cancel_trigger(trigger, reason)
        return len(triggers)

    def cancel_all(self, account: Account, action_index: int) -> None:
        self.cancel_opening_triggers(account)
        if self.rules_version >= 6 and self.revoked_keys and not self.is_signed_by_trade_key:
            tags = {None, *map(compute_key_tag, self.revoked_keys)}
            for _, trigger_id in sorted(account.trigger_ids.items()):
                if (trigger := self.triggers[trigger_id]).is_from_trade_key and trigger.key_tag in tags:
                    self.cancel_trigger(trigger, "cancel_all")
        super().cancel_all(account, action_index)

    def cancel_all_in_market(self, account: Account, action_index: int, market_index: int) -> str | None:
        self.cancel_opening_triggers(account, market_index)
        return super().cancel_all_in_market(account, action_index, market_index)

    def apply_due_schedule(self, account: Account) -> int:
        count = self.cancel_opening_triggers(account) if self.is_schedule_due(account) else 0
        return count + super().apply_due_schedule(account)

    def submit_order(self, order: Order, can_rest: bool, is_new: bool) -> None:
        for trigger in self.new_exits:
            order.bracket_number = trigger.bracket_number
            self.add_trigger(trigger, None)
        self.incoming_bracket_number = order.bracket_number
        super().submit_order(order, can_rest, is_new)
        self.incoming_bracket_number = 0
        if not order.open_quantity:
            self.cancel_inactive_exits(order)

    def cancel_inactive_exits(self, entry: Order) -> None:
        for trigger in self.list_exits(entry.account, entry.market.index, entry.bracket_number):
            if not trigger.info["quantity"]:
                self.cancel_trigger(trigger, "entry_ended")

    def cancel_open_order(self, order: Order, reason: str, action_index: int | None = None) -> None:
        self.cancel_inactive_exits(order)
        super().cancel_open_order(order, reason, action_index)

    def update_exempt_lots(self, order: Order, lots: int) -> None:
        for trigger in self.list_triggers(order.account, order.market.index):
            if trigger.is_from_trade_key or not trigger.info["is_reduce_only"]:
                continue
            position = order.account.get_reducible(order.market, trigger.info["side"])
            growth = -lots if order.side == trigger.info["side"] else lots
            is_entry = 0 < order.bracket_number == trigger.bracket_number
            if order.is_from_trade_key and order.filled_quantity > order.exempt_lots:
                if trigger.exempt_lots is None:
                    trigger.exempt_lots = trigger.owner_lots = max(0, position - growth)
                max_lots: int = trigger.info["quantity"] if is_entry else MAX_QUANTITY
                trigger.exempt_lots = min(trigger.exempt_lots, max_lots)
                trigger.owner_lots = min(trigger.owner_lots, trigger.exempt_lots)
                trigger.has_enlarged_entry |= is_entry
            elif trigger.exempt_lots is not None and (growth < 0 or is_entry or not trigger.has_enlarged_entry):
                trigger.owner_lots = follow_owner_fill(trigger.owner_lots, growth, position)
                kept_lots = min(trigger.exempt_lots, position) if growth < 0 else trigger.exempt_lots
                trigger.exempt_lots = max(trigger.owner_lots, kept_lots)

    def limit_waiting_exempt_lots(self, account: Account, market: Market, side: int, remaining_lots: int) -> None:
        for trigger in self.list_triggers(account, market.index):
            if trigger.exempt_lots is not None and trigger.info["side"] == side:
                trigger.exempt_lots = max(trigger.owner_lots, min(trigger.exempt_lots, remaining_lots))

    def limit_resting_orders(self, order: Order, lots: int) -> None:
        for other in self.list_closing_orders(order.account, order.market):
            if other.id in self.fired_triggers and not other.is_from_trade_key and other.side != order.side:
                position = clamp_value(order.account.get_reducible(order.market, other.side) - lots, 0, MAX_QUANTITY)
                other.exempt_lots = other.owner_lots = max(other.owner_lots, other.filled_quantity + position)
                other.is_from_trade_key = True

    def update_resting_exempt_lots(self, order: Order, lots: int, is_taker: bool) -> None:
        if order.is_from_trade_key and order.filled_quantity > order.exempt_lots:
            self.limit_resting_orders(order, lots)
            return
        for other in self.list_closing_orders(order.account, order.market):
            if other is order or other.id not in self.fired_triggers or self.fired_triggers[other.id].is_from_trade_key:
                continue
            is_close, position = other.side == order.side, order.account.get_reducible(order.market, other.side)
            owner_lots = max(0, other.owner_lots - other.filled_quantity)
            other.owner_lots = other.filled_quantity + follow_owner_fill(
                owner_lots, -lots if is_close else lots, position
            )
            if is_close and (order.is_from_trade_key or (is_taker and self.has_limited_exemption)):
                other.exempt_lots -= lots
            other.exempt_lots = max(other.exempt_lots, other.owner_lots)
        if order.id in self.fired_triggers and not self.fired_triggers[order.id].is_from_trade_key:
            remaining_lots = order.exempt_lots - order.filled_quantity
            self.limit_waiting_exempt_lots(order.account, order.market, order.side, remaining_lots)

    def add_exit_lots(self, entry: Order, lots: int, is_taker: bool) -> None:
        if self.rules_version >= 6 and lots:
            self.update_exempt_lots(entry, lots)
            self.update_resting_exempt_lots(entry, lots, is_taker)
        for trigger in self.list_exits(entry.account, entry.market.index, entry.bracket_number):
            self.resize_exit(trigger, trigger.info["quantity"] + lots)

    def emit_fill(self, kind: int, maker: Order, taker: Order, lots: int, fees: tuple[int, int]) -> None:
        super().emit_fill(kind, maker, taker, lots, fees)
        self.add_exit_lots(maker, lots, is_taker=False)

    def match_order(self, match: Match, can_rest: bool) -> None:
        old_quantity = match.taker.filled_quantity
        super().match_order(match, can_rest)
        self.add_exit_lots(match.taker, match.taker.filled_quantity - old_quantity, is_taker=True)

    def count_reviewed_orders(self, account: Account, market: Market) -> int:
        return super().count_reviewed_orders(account, market) + len(self.list_triggers(account, market.index))

    def review_account(self, account: Account, market: Market) -> None:
        for trigger in self.list_triggers(account, market.index):
            if not trigger.info["is_reduce_only"] or account.get_reducible(market, trigger.info["side"]):
                continue
            if self.find_entry(trigger) or 0 < trigger.bracket_number == self.incoming_bracket_number:
                self.resize_exit(trigger, 0)
            else:
                self.cancel_trigger(trigger, "reduce_only")
        super().review_account(account, market)

    def fire_trigger(self, trigger: Trigger) -> None:
        account, info = trigger.account, trigger.info
        self.apply_due_schedule(account)
        if info["trigger_id"] not in self.triggers:
            return
        market, side, event_index = self.markets[info["market"]], info["side"], len(self.events)
        self.fired_count += 1
        self.remove_trigger(trigger)
        event = self.emit_trigger_event("TriggerOrderFired", trigger, mark_price=market.mark, rejection=None)
        if entry := self.find_entry(trigger):
            self.cancel_open_order(entry, "exit_fired")
        quantity = info["quantity"] or MAX_QUANTITY
        if info["is_reduce_only"]:
            quantity = min(quantity, account.get_reducible(market, side))
        slippage = market.mark * info["max_slippage_ppm"] // PARTS_PER_MILLION
        price = info["limit_price"] or clamp_value(market.mark + SIGNS[side] * slippage, 1, MAX_PRICE)
        exceeds_exempt_lots = trigger.exempt_lots is not None and trigger.exempt_lots < quantity
        is_split = bool(exceeds_exempt_lots and trigger.exempt_lots) and (
            not info["limit_price"] or self.crosses_book(market, side, price)
        )
        lots = trigger.exempt_lots if trigger.exempt_lots and is_split else quantity
        time_in_force = GOOD_TILL_CANCEL if info["limit_price"] and not is_split else IMMEDIATE_OR_CANCEL
        self.fill_work_pools()
        self.request_work, self.schedule_rejection = self.max_request_work, None
        self.is_signed_by_trade_key = trigger.is_from_trade_key or (exceeds_exempt_lots and not is_split)
        self.has_limited_exemption = trigger.exempt_lots is not None
        fields = market.index, side, price, lots, info["client_order_id"], time_in_force, info["is_reduce_only"], 0
        filled_quantity = resting_quantity = 0
        if reason := self.place_order(account, NO_ACTION_INDEX, *fields):
            self.events[event_index] = (encode("Event", event | {"rejection": reason}),)
        else:  # The filled and the resting quantity end the OrderPlaced.
            filled_quantity, resting_quantity = map(int, self.events[-1][-2:])
            quantity -= filled_quantity + resting_quantity
        self.has_limited_exemption = False
        if trigger.exempt_lots is not None and filled_quantity and not self.is_signed_by_trade_key:
            self.limit_waiting_exempt_lots(account, market, side, trigger.exempt_lots - filled_quantity)
        for other in self.list_exits(account, market.index, trigger.bracket_number):
            if quantity:
                self.resize_exit(other, quantity)
            else:
                self.cancel_trigger(other, "exit_fired")
        can_need_budget = self.is_signed_by_trade_key or trigger.exempt_lots is not None
        if self.rules_version >= 6 and info["is_reduce_only"] and resting_quantity:
            if not can_need_budget:
                position = account.get_reducible(market, side) + filled_quantity
                trigger.exempt_lots = trigger.owner_lots = min(position, MAX_QUANTITY)
            self.orders[self.last_order_id].is_from_trade_key = can_need_budget
            self.orders[self.last_order_id].is_placed_by_trade_key = trigger.is_from_trade_key
            self.orders[self.last_order_id].owner_lots = trigger.owner_lots
            self.orders[self.last_order_id].exempt_lots = trigger.exempt_lots or 0
            self.fired_triggers[self.last_order_id] = trigger
        blocked_ends = EVENT["RemainderCancelled"], CANCEL_REASON["trade_key_loss_limit"]
        needs_retry = any((event[0], event[-1]) == blocked_ends for event in self.events[event_index:])
        if self.rules_version >= 6:
            needs_retry = quantity > 0 and not resting_quantity
        if not needs_retry:
            return
        trigger.exempt_lots = trigger.exempt_lots and max(0, trigger.exempt_lots - filled_quantity)
        trigger.owner_lots = max(0, trigger.owner_lots - filled_quantity)
        can_rest = is_split and info["limit_price"] and not self.crosses_book(market, side, price)
        continues_split = can_rest or (is_split and not trigger.exempt_lots)
        if self.rules_version >= 6 and self.is_blocked(market, side, price):
            self.blocked_markets.add(market.index)
        elif not (continues_split or (info["is_reduce_only"] and self.try_move_trigger_price(trigger, market.mark))):
            return
        info["quantity"] = info["quantity"] and quantity
        self.add_trigger(trigger, None)

    def remove_order(self, order: Order) -> None:
        self.fired_triggers.pop(order.id, None)
        super().remove_order(order)

    def cancel_maker(self, maker: Order, reason: str) -> None:
        trigger, account = self.fired_triggers.get(maker.id), maker.account
        super().cancel_maker(maker, reason)
        if not trigger or reason != "trade_key_loss_limit" or len(self.triggers) + 3 > self.limits["max_orders"]:
            return
        market_count = len(self.list_triggers(account, maker.market.index))
        if len(account.trigger_ids) >= MAX_COUNT_PER_ACCOUNT or market_count >= MAX_COUNT_PER_MARKET:
            return
        trigger.info.update(quantity=maker.open_quantity, entry_client_order_id=None)
        trigger.bracket_number, trigger.has_enlarged_entry = 0, False
        trigger.exempt_lots, trigger.owner_lots = None if trigger.is_from_trade_key else 0, 0
        if self.try_move_trigger_price(trigger, maker.market.mark):
            self.add_trigger(trigger, None)

    def try_move_trigger_price(self, trigger: Trigger, mark: int) -> bool:
        """Charges the retry. Returns False if the order ends instead."""
        trigger.info["trigger_price"] = mark
        direction = trigger.compute_overshoot(mark + 1)
        if not 1 <= mark + direction <= MAX_PRICE:
            return False
        if self.rules_version < 6:
            trigger.info["trigger_price"] += direction
            return self.charge_actions(trigger.account, 1)
        distance = 1 if self.charge_with_overdraft(trigger.account, 1, 0) else 1 + mark // UNPAID_DISTANCE_DIVISOR
        trigger.info["trigger_price"] = clamp_value(mark + direction * distance, 1, MAX_PRICE)
        return True

    def find_next_trigger(self) -> Trigger | None:
        due_triggers: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)  # By market.
        for trigger_id, trigger in self.triggers.items():
            market = self.markets[trigger.info["market"]]
            if market.index in self.blocked_markets:
                continue
            overshoot = trigger.compute_overshoot(market.mark)
            if overshoot >= 0 and trigger.info["quantity"] != 0 and market.get_status() == ACTIVE:
                due_triggers[market.index].append((-overshoot, trigger_id))
        if not due_triggers:
            return None
        market_index = min(due_triggers, key=lambda index: (index < self.market_cursor, index))
        self.market_cursor = market_index + 1
        return self.triggers[min(due_triggers[market_index])[1]]

    def run_trigger_stage(self) -> None:
        end_count = len(self.events) + self.get_block_budget(4 * self.limits["max_liquidation_steps_per_second"])
        pools = self.matching_pool, self.cancel_pool
        self.blocked_markets.clear()
        while len(self.events) < end_count and (trigger := self.find_next_trigger()):
            self.fire_trigger(trigger)
        self.matching_pool, self.cancel_pool = pools
        if 4 * len(self.triggers) < self.limits["max_orders"]:
            return
        accounts = (account for account in self.accounts.values() if account.id >= self.account_cursor)
        while len(self.events) < end_count:
            if (account := next((account for account in accounts if account.trigger_ids), None)) is None:
                self.account_cursor = 0
                return
            self.account_cursor = account.id + 1
            end_count -= 1 + len(account.positions) // 32
            if 2 * self.valuator.compute_equity(account) < len(account.trigger_ids) * self.equity_per_order:
                for _, trigger_id in sorted(account.trigger_ids.items()):
                    self.cancel_trigger(self.triggers[trigger_id], "insufficient_margin")
