"""Blocks and requests."""

from collections.abc import Callable

from ..codec import Record
from .block_order import CANCEL_ACTIONS, Action, Request, assign_phases, is_authorized
from .collateral import Collateral
from .liquidation import Liquidation
from .orders import Orders
from .state import BUY, EVENT, REJECT_REASON, Account, Event, clamp_value

Receipt = tuple[bytes | None, list[Event]]

EVENTS_PER_RECEIPT = 16
FREE_LIFETIME_S = 20
MAX_LIFETIME_COST = 256
OWNER_ACTIONS = {"Withdraw", "Transfer", "FundInsurance", "AddTradeKey", "RevokeTradeKey"}
RELEASE_ACTIONS = {*CANCEL_ACTIONS, "RevokeTradeKey"}


def _split_events(events: list[Event]) -> list[Receipt]:
    """Returns the receipts for events that no request caused."""
    return [(None, events[index : index + EVENTS_PER_RECEIPT]) for index in range(0, len(events), EVENTS_PER_RECEIPT)]


class Exchange(Collateral, Orders, Liquidation):
    def __init__(self, config: Record, max_request_event_count: int, barrier_lifetime_ms: int) -> None:
        super().__init__(config)
        self.max_request_event_count = max_request_event_count
        self.barrier_lifetime_ms = barrier_lifetime_ms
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
        if self.height == 0:
            self.now_ms = self.funding_time_ms = time_ms
        self.height, self.previous_ms, self.now_ms = height, self.now_ms, time_ms
        self.request_event_count, self.executed_ids, previous_order_id = 0, set(), self.last_order_id
        self.cancel_budget = self.record_budget = self.get_block_budget(self.limits["max_bulk_cancels_per_second"])
        self.fill_work_pools()
        self.run_timed_cancels()
        receipts = _split_events(self.take_events())
        system_requests, cancel_requests, passive_requests, taking_requests = assign_phases(self, requests)
        receipts += self.execute_requests(system_requests)
        self.apply_oracle_prices()
        receipts += _split_events(self.take_events()) + self.execute_requests(cancel_requests + passive_requests)
        self.run_steps_and_passes()
        receipts += _split_events(self.take_events()) + self.execute_requests(taking_requests)
        self.sample_markets(previous_order_id)
        return receipts

    def take_events(self) -> list[Event]:
        events, self.events = self.events, []
        return events

    def execute_requests(self, requests: list[Request]) -> list[Receipt]:
        receipts: list[Receipt] = []
        for request_id, self.request_expiry_ms, self.request_nonce, signer, owner, actions in requests:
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

    def releases_resources(self, account: Account, is_owner: bool, actions: list[Action]) -> bool:
        released: set[object] = set()
        for name, fields in actions:
            if name not in RELEASE_ACTIONS:
                return False
            if name in ("CancelOrder", "CancelOrderById"):
                order = (account.orders if name == "CancelOrder" else self.orders).get(fields[0])
                if order and order.account is account:
                    released.add(order)
            elif name == "CancelAllInMarket" and not self.is_version3:
                orders = [order for order in account.orders.values() if order.market.index == fields[0]]
                if not self.is_redundant_cancel(orders):
                    released.add(min(orders, key=lambda order: order.id))
            elif (name == "CancelAll" and not self.is_redundant_cancel(account.orders.values())) or (
                name == "RevokeTradeKey" and is_owner and fields[0] in account.trade_keys
            ):
                released.add(name)
        return len(actions) <= 2 * len(released)

    def compute_request_cost(self, actions: list[Action]) -> int:
        cost = len(actions) + sum([len(fields[1]) for name, fields in actions if name == "UpdateOraclePrices"])
        if self.is_request_log_congested:
            cost += clamp_value((self.request_expiry_ms - self.now_ms) // 1000 - FREE_LIFETIME_S, 0, MAX_LIFETIME_COST)
        return cost

    def execute_request(self, signer: bytes, owner: bytes, actions: list[Action]) -> None:
        account, is_owner, self.schedule_rejection = None, signer == owner, None
        self.request_work = self.max_request_work
        if actions[0][0] in self.account_actions or not all(self.is_system_action(signer, name) for name, _ in actions):
            account = self.accounts.get(owner)
            if account is None or not is_authorized(account, signer, owner):
                return
            self.is_signed_by_owner, self.trade_key = is_owner, None if is_owner else signer
            self.select_session(account)
            is_free = self.releases_resources(account, is_owner, actions)
            if not is_free and not self.charge_actions(account, self.compute_request_cost(actions)):
                return
            names = {name for name, _ in actions}
            self.update_session(account, names.issubset(CANCEL_ACTIONS), "ScheduleCancelAll" in names)
        for action_index, (name, fields) in enumerate(actions):
            if name in self.signer_actions:
                reason = self.signer_actions[name](signer, action_index, *fields)
            elif not is_owner and name in OWNER_ACTIONS:
                reason = "unauthorized"
            elif name not in RELEASE_ACTIONS and self.is_late():
                reason = "already_cancelled"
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
            "chain_liquidations": self.liquidation_count,
        }
