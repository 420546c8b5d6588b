"""Blocks and requests."""

from collections.abc import Callable

from ..codec import Record
from .allowance import charge_actions, charge_lifetime
from .block_order import (
    CANCEL_ACTIONS,
    IS_REDUCE_ONLY_FIELD,
    TIME_IN_FORCE_FIELD,
    Action,
    Request,
    assign_phases,
    is_authorized,
)
from .collateral import Collateral
from .orders import IMMEDIATE_OR_CANCEL, Orders
from .prices import Prices
from .state import BUY, EVENT, PERIOD_MS, REJECT_REASON, Account, Event

Receipt = tuple[bytes | None, list[Event]]

EVENTS_PER_RECEIPT = 16
PERIODS_PER_SECOND = 1000 // PERIOD_MS
OWNER_ACTIONS = {"Withdraw", "Transfer", "FundInsurance", "AddTradeKey", "RevokeTradeKey"}
RELEASE_ACTIONS = {*CANCEL_ACTIONS, "RevokeTradeKey"}


def _releases_resources(account: Account, is_owner: bool, actions: list[Action]) -> bool:
    if any(name not in RELEASE_ACTIONS for name, _ in actions):
        return False
    distinct_actions = set(actions)
    count = sum(
        ("CancelOrder", (order.client_order_id,)) in distinct_actions
        or ("CancelOrderById", (order.id,)) in distinct_actions
        for order in account.orders.values()
    )
    count += ("CancelAll", ()) in distinct_actions and bool(account.orders)
    count += is_owner and any(("RevokeTradeKey", (key,)) in distinct_actions for key in account.trade_keys)
    return len(actions) <= 2 * count


def _check_permission(account: Account, is_owner: bool, action: Action) -> str | None:
    """Also takes the action's cost from the allowance."""
    name, fields = action
    has_allowance = account.allowance > 0
    charge_actions(account, 1 + len(fields[1]) if name == "UpdateOraclePrices" else 1)
    if not has_allowance and name not in RELEASE_ACTIONS:
        is_immediate = name == "PlaceOrder" and fields[TIME_IN_FORCE_FIELD] == IMMEDIATE_OR_CANCEL
        if not (is_immediate and fields[IS_REDUCE_ONLY_FIELD]):
            return "rate_limited"
    return "unauthorized" if not is_owner and name in OWNER_ACTIONS else None


def _split_events(events: list[Event]) -> list[Receipt]:
    """Returns the receipts for events that no request caused."""
    return [(None, events[index : index + EVENTS_PER_RECEIPT]) for index in range(0, len(events), EVENTS_PER_RECEIPT)]


class Exchange(Collateral, Orders, Prices):
    def __init__(self, config: Record, max_request_event_count: int) -> None:
        super().__init__(config)
        self.max_request_event_count = max_request_event_count
        self.request_event_count = 0  # In this block.
        self.executed_ids: set[bytes] = set()  # In this block.
        self.action_count = 0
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
            "Transfer": self.transfer_collateral,
            "AddTradeKey": self.add_trade_key,
            "RevokeTradeKey": self.revoke_trade_key,
        }

    def execute_block(
        self, height: int, time_ms: int, requests: list[Request], is_request_log_congested: bool
    ) -> list[Receipt]:
        """No request has executed in an earlier block."""
        self.is_request_log_congested = is_request_log_congested
        is_pass_due = self.height == 0 or time_ms // PERIOD_MS > self.now_ms // PERIOD_MS
        if self.height == 0:
            self.now_ms = self.funding_time_ms = time_ms
        elapsed_ms, previous_order_id = time_ms - self.now_ms, self.last_order_id
        self.height, self.now_ms, self.request_event_count, self.executed_ids = height, time_ms, 0, set()
        if is_pass_due:
            self.cancel_budget = self.record_budget = self.get_period_budget("max_bulk_cancels_per_second")
            self.liquidation_budget = self.get_period_budget("max_liquidation_steps_per_second")
        self.run_timed_cancels()
        receipts = _split_events(self.take_events())
        system_requests, cancel_requests, passive_requests, taking_requests = assign_phases(self, requests)
        receipts += self.execute_requests(system_requests)
        self.update_mark_prices()
        is_pass_due = is_pass_due or bool(self.events)
        receipts += _split_events(self.take_events()) + self.execute_requests(cancel_requests + passive_requests)
        if self.is_funding_due() and not self.has_backlog:
            self.apply_funding()
            is_pass_due = True
        if is_pass_due:
            self.run_liquidation_pass()
        receipts += _split_events(self.take_events()) + self.execute_requests(taking_requests)
        if not self.has_uncovered_deficit():
            self.covered_height = self.height
        self.sample_premiums(elapsed_ms, previous_order_id)
        return receipts

    def get_period_budget(self, limit_name: str) -> int:
        return -(-self.limits[limit_name] // PERIODS_PER_SECOND)

    def take_events(self) -> list[Event]:
        events, self.events = self.events, []
        return events

    def execute_requests(self, requests: list[Request]) -> list[Receipt]:
        receipts: list[Receipt] = []
        for request_id, self.request_expiry_ms, signer, owner, actions in requests:
            if request_id not in self.executed_ids and self.request_event_count < self.max_request_event_count:
                self.execute_request(signer, owner, actions)
            if self.events:
                self.executed_ids.add(request_id)
                self.action_count += len(actions)
                self.request_event_count += len(self.events)
                receipts.append((request_id, self.take_events()))
        return receipts

    def is_system_action(self, signer: bytes, name: str) -> bool:
        if name == "UpdateOraclePrices":
            return signer in self.config["oracle_keys"]
        return name in self.signer_actions and signer == self.config["bridge_key"]

    def execute_request(self, signer: bytes, owner: bytes, actions: list[Action]) -> None:
        account, pays_for_lifetime = None, False
        if not all(self.is_system_action(signer, name) for name, _ in actions):
            account = self.accounts.get(owner)
            if account is None or not is_authorized(account, signer, owner):
                return
            if self.is_reserve_spent(account) and not _releases_resources(account, signer == owner, actions):
                return
            self.refill_allowance(account)
            pays_for_lifetime = self.is_request_log_congested and not self.is_reserve_spent(account)
        for action_index, (name, fields) in enumerate(actions):
            reason = _check_permission(account, signer == owner, (name, fields)) if account else None
            if name in self.signer_actions:
                if reason := reason or self.signer_actions[name](signer, action_index, *fields):
                    self.emit_rejection(action_index, None, reason)
            elif reason := reason or self.account_actions[name](account, action_index, *fields):
                self.emit_rejection(action_index, account, reason)
        if account and pays_for_lifetime:
            charge_lifetime(account, self.request_expiry_ms - self.now_ms)

    def emit_rejection(self, action_index: int, account: Account | None, reason: str) -> None:
        stamp = (1, *account.stamp_event()) if account else (0,)
        self.events.append((EVENT["ActionRejected"], action_index, *stamp, REJECT_REASON[reason]))

    def evaluate_invariants(self) -> dict[str, bool]:
        positions = [position for market in self.markets for position in market.positions.values()]
        signed_cost = sum(position.cost if position.size > 0 else -position.cost for position in positions)
        collateral = sum(account.collateral for account in self.accounts.values())
        total = collateral - signed_cost + self.insurance_fund + self.funding_balance
        return {
            "collateral is conserved": total == self.total_collateral,
            "positions sum to zero": not any(
                sum(position.size for position in market.positions.values()) for market in self.markets
            ),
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
            "chain_liquidations": self.liquidation_count,
        }
