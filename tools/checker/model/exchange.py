"""Blocks and requests."""

from collections.abc import Callable
from typing import Any

from ..codec import Record
from .block_order import CANCEL_ACTIONS, Action, Request, assign_phases, is_authorized, sort_sessions
from .changes import Changes
from .market_streams import MarketStreams
from .sessions import Sessions
from .state import BUY, EVENT, REJECT_REASON, Account, Event, clamp_value
from .subaccounts import is_owner_signature

Receipt = tuple[bytes | None, list[Event]]

EVENTS_PER_RECEIPT = 16
FREE_LIFETIME_S = 20
MAX_LIFETIME_COST = 256
SYSTEM_BYTES_PER_MS = 256
MAX_SYSTEM_BYTES = 2_048_000
MAX_ENCODED_DESTINATION_BYTES = 128
ACTIONS_KEPT_BY_NO_OP = 256
OWNER_ACTIONS = {
    "Withdraw",
    "WithdrawTo",
    "Transfer",
    "TransferToExistingAccount",
    "FundInsurance",
    "SetTradeKeyLossLimit",
    "AddTradeKey",
    "RevokeTradeKey",
}
EXTRA_COSTS: dict[str, Callable[[tuple[Any, ...]], int]] = {
    "UpdateOraclePrices": lambda fields: len(fields[1]),
    "PlaceTriggerOrder": lambda _fields: 1,
    "PlaceBracketOrder": lambda fields: 2 * len(fields[5]),
}
RELEASE_ACTIONS = {*CANCEL_ACTIONS, "RevokeTradeKey"}


def has_oversized_destination(action: Action) -> bool:
    return action[0] == "WithdrawTo" and len(action[1][1]) > MAX_ENCODED_DESTINATION_BYTES


def _split_events(events: list[Event]) -> list[Receipt]:
    """Returns the receipts for events that no request caused."""
    return [(None, events[index : index + EVENTS_PER_RECEIPT]) for index in range(0, len(events), EVENTS_PER_RECEIPT)]


class Exchange(Changes):
    def __init__(self, config: Record, max_request_event_count: int, max_request_lifetime_ms: int) -> None:
        super().__init__(config)
        self.max_request_event_count = max_request_event_count
        self.sessions = Sessions(self.limits["max_sessions"], max_request_lifetime_ms)
        self.market_streams = MarketStreams()
        self.request_event_count = 0  # In this block.
        self.executed_ids: set[bytes] = set()  # In this block.
        self.action_count = 0
        # By whether the key is an oracle's, and its index: the used bytes and their time.
        self.system_bytes: dict[tuple[bool, int], tuple[int, int]] = {}
        self.is_request_log_congested = False  # At the start of this block.
        self.signer_actions: dict[str, Callable[..., str | None]] = {
            "Deposit": self.deposit_collateral,
            "DepositOnce": self.deposit_once,
            "UpdateOraclePrices": self.update_oracle_prices,
        }
        self.account_actions: dict[str, Callable[..., str | None]] = {
            "PlaceOrder": self.place_order,
            "CancelOrder": self.cancel_order,
            "ReplaceOrder": self.replace_order,
            "CancelOrderById": self.cancel_order_by_id,
            "CancelAll": self.cancel_all,
            "ScheduleCancelAll": self.schedule_cancel_all,
            "CancelAllInMarket": self.cancel_all_in_market,
            "FundInsurance": self.fund_insurance,
            "Withdraw": self.withdraw_collateral,
            "WithdrawTo": self.withdraw_to,
            "PlaceTriggerOrder": self.place_trigger_order,
            "CancelTriggerOrder": self.cancel_trigger_order,
            "PlaceBracketOrder": self.place_bracket_order,
            "Transfer": self.transfer_collateral,
            "TransferToExistingAccount": self.transfer_to_existing_account,
            "SetTradeKeyLossLimit": self.set_loss_limit,
            "SetLeverageLimit": self.set_leverage_limit,
            "AddTradeKey": self.add_trade_key,
            "RevokeTradeKey": self.revoke_trade_key,
        }

    def execute_block(
        self, height: int, time_ms: int, requests: list[Request], is_request_log_congested: bool
    ) -> list[Receipt]:
        """No request has executed in an earlier block."""
        self.is_request_log_congested = is_request_log_congested
        if self.height == 0:
            self.now_ms = self.funding_time_ms = time_ms
        self.height, self.previous_ms, self.now_ms = height, self.now_ms, time_ms
        self.request_event_count, self.executed_ids, previous_order_id = 0, set(), self.last_order_id
        self.cancel_budget = self.get_block_budget(self.limits["max_bulk_cancels_per_second"])
        self.fill_work_pools()
        self.detach_counts.clear()
        self.sessions.remove_expired_sessions(time_ms, self.cancel_budget)
        self.run_timed_cancels()
        self.cancel_delisted_orders()
        receipts = _split_events(self.take_events())
        requests = sort_sessions(self.sessions, requests)
        system_requests, cancel_requests, passive_requests, taking_requests = assign_phases(self, requests)
        receipts += self.execute_requests(system_requests)
        self.apply_oracle_prices()
        receipts += _split_events(self.take_events()) + self.execute_requests(cancel_requests + passive_requests)
        self.run_steps_and_passes()
        self.run_trigger_stage()
        receipts += _split_events(self.take_events()) + self.execute_requests(taking_requests)
        self.sample_markets(previous_order_id)
        events = (event for _, receipt_events in receipts for event in receipt_events)
        records, self.bridge_records = self.bridge_records, []
        return receipts + _split_events(records + self.market_streams.end_block(height, events))

    def take_events(self) -> list[Event]:
        events, self.events = self.events, []
        return events

    def execute_requests(self, requests: list[Request]) -> list[Receipt]:
        receipts: list[Receipt] = []
        for request in requests:
            request_id = request[0]
            if request_id not in self.executed_ids and self.request_event_count < self.max_request_event_count:
                self.execute_request(request)
            if self.events:
                self.executed_ids.add(request_id)
                self.request_event_count += len(self.events)
                receipts.append((request_id, self.take_events()))
        return receipts

    def is_system_action(self, signer: bytes, name: str) -> bool:
        if name == "UpdateOraclePrices":
            return signer in self.config["oracle_keys"]
        return name in self.signer_actions and signer in self.bridge_keys

    def releases_resources(self, account: Account, is_owner: bool, actions: list[Action]) -> bool:
        released: set[object] = set()
        for name, fields in actions:
            if name not in RELEASE_ACTIONS:
                return False
            if name in ("CancelOrder", "CancelOrderById", "CancelTriggerOrder"):
                order = (self.orders if name == "CancelOrderById" else account.orders).get(fields[0])
                if order and order.account is account:
                    released.add(order)
                elif name == "CancelTriggerOrder" and fields[0] in account.trigger_ids:
                    released.add(fields[0])
            elif name == "CancelAllInMarket":
                orders = [order for order in account.orders.values() if order.market.index == fields[0]]
                if orders:
                    released.add(min(orders, key=lambda order: order.id))
            elif name == "CancelAll":
                if account.orders or (self.rules_version >= 6 and self.list_opening_triggers(account)):
                    released.add(name)
            elif name == "RevokeTradeKey" and is_owner and fields[0] in account.trade_keys:
                released.update((name, fields[0]) if self.rules_version >= 6 else (name,))
        return 0 < len(actions) <= 2 * len(released)

    def compute_request_cost(self, actions: list[Action], expiry_ms: int) -> int:
        cost = max(1, len(actions)) + sum(
            [EXTRA_COSTS[name](fields) for name, fields in actions if name in EXTRA_COSTS]
        )
        if self.is_request_log_congested:
            cost += clamp_value((expiry_ms - self.now_ms) // 1000 - FREE_LIFETIME_S, 0, MAX_LIFETIME_COST)
        return cost

    def pay_for_request(self, account: Account, is_owner: bool, actions: list[Action], cost: int) -> bool:
        if self.releases_resources(account, is_owner, actions):
            return True
        if all(name in RELEASE_ACTIONS for name, _ in actions):
            return self.charge_with_overdraft(account, cost, 0 if actions else ACTIONS_KEPT_BY_NO_OP)
        return self.charge_actions(account, cost)

    def pay_for_system_request(self, signer: bytes, actions: list[Action]) -> bool:
        is_oracle = signer in self.config["oracle_keys"]
        if not is_oracle and self.bridge_threshold == 1:
            return True
        key = is_oracle, (self.config["oracle_keys"] if is_oracle else self.bridge_keys).index(signer)
        used_bytes, time_ms = self.system_bytes.get(key, (0, 0))
        used_bytes = max(0, used_bytes - SYSTEM_BYTES_PER_MS * (self.now_ms - time_ms)) + 128
        used_bytes += sum(8 + 8 * len(fields[1]) if name == "UpdateOraclePrices" else 56 for name, fields in actions)
        if used_bytes <= MAX_SYSTEM_BYTES:
            self.system_bytes[key] = used_bytes, self.now_ms
        return used_bytes <= MAX_SYSTEM_BYTES

    def execute_request(self, request: Request) -> None:
        _, expiry_ms, nonce, signer, owner, actions = request
        if actions[0][0] in self.signer_actions and all(self.is_system_action(signer, name) for name, _ in actions):
            if self.rules_version < 6 or self.pay_for_system_request(signer, actions):
                self.execute_actions(None, signer, owner, actions)
            return
        if self.rules_version >= 6 and any(map(has_oversized_destination, actions)):
            return
        account, key, number = self.accounts.get(owner), (owner, signer, nonce), 0
        if account is None or not is_authorized(account, signer, owner):
            return
        revokes_key = any(name == "RevokeTradeKey" and fields[0] in account.trade_keys for name, fields in actions)
        is_revocation = self.rules_version >= 6 and revokes_key and is_owner_signature(signer, owner)
        if actions[-1][0] == "Sequence":
            *actions, (_, (number, after)) = actions
            unused_account_count = self.limits["max_accounts"] - len(self.accounts)
            is_reserved = is_revocation and self.sessions.has_revocation_record(key, unused_account_count)
            if not self.sessions.can_advance(key, number, after, is_reserved, self.limits["max_accounts"]):
                return
            required_count = self.sessions.count_required_actions(key) if self.rules_version >= 6 else 0
            if required_count and not is_reserved and self.count_available_actions(account) < required_count:
                return
        cost = self.compute_request_cost(actions, expiry_ms) + (self.sessions.compute_record_cost(key) if number else 0)
        if not self.pay_for_request(account, is_owner_signature(signer, owner), actions, cost):
            return
        self.apply_due_schedule(account)
        self.execute_actions(account, signer, owner, actions)
        if number:
            self.events.append(self.sessions.advance_session(key, number, self.now_ms, is_revocation))

    def execute_actions(self, account: Account | None, signer: bytes, owner: bytes, actions: list[Action]) -> None:
        self.is_signed_by_trade_key, self.schedule_rejection = not is_owner_signature(signer, owner), None
        self.signer = signer
        self.revoked_keys = [fields[0] for name, fields in actions if name == "RevokeTradeKey"]
        self.request_work = self.max_request_work
        self.is_cancel_only = all(name in CANCEL_ACTIONS for name, _ in actions)
        self.action_count += len(actions)
        for action_index, (name, fields) in enumerate(actions):
            if name in self.signer_actions:
                reason = self.signer_actions[name](signer, action_index, *fields)
            elif self.is_signed_by_trade_key and name in OWNER_ACTIONS:
                reason = "unauthorized"
            else:
                reason = self.account_actions[name](account, action_index, *fields)
            if name == "ScheduleCancelAll":
                self.schedule_rejection = reason
            if reason:
                self.emit_rejection(action_index, None if name in self.signer_actions else account, reason)

    def emit_rejection(self, action_index: int, account: Account | None, reason: str) -> None:
        stamp = (1, *account.stamp_event()) if account else (0,)
        self.events.append((EVENT["ActionRejected"], action_index, *stamp, REJECT_REASON[reason]))

    def evaluate_invariants(self) -> dict[str, bool]:
        sizes, signed_cost = [0] * len(self.markets), 0
        for account in self.accounts.values():
            for index, position in account.positions.items():
                sizes[index] += position.size
                signed_cost += position.cost if position.size > 0 else -position.cost
        collateral = sum(account.collateral for account in self.accounts.values())
        total = collateral - signed_cost + self.insurance_fund + self.funding_balance
        return {
            "collateral is conserved": total == self.total_collateral,
            "positions sum to zero": not any(sizes),
            "no fill increased a deficit at the oracle prices": self.deficit_growth_count == 0,
            "no book is crossed": not any(
                market.is_crossed_by(BUY, key) for market in self.markets for key in market.level_keys[BUY][-1:]
            ),
        }

    def get_counters(self) -> dict[str, int]:
        return {
            "chain_actions": self.action_count,
            "chain_accounts": len(self.accounts),
            "chain_resting_orders": len(self.orders),
            "chain_fills": self.last_trade_id,
            "chain_fired_trigger_orders": self.fired_count,
            "chain_liquidations": self.liquidation_count,
        }
