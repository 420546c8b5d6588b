"""Each account's allowance of actions, in points."""

from ..codec import Record
from .state import PERIOD_MS, Account, State, clamp_value

ACTION_POINTS = 40
NEW_ACCOUNT_POINTS = 2_000
MIN_CAPACITY = 10_240
BURST_PER_EARNED_POINT = 4_000
MAX_BURST = 38_000
PERIODS_PER_MINUTE = 240
MAX_OVERDRAFT_POINTS = 64 * ACTION_POINTS


def compute_savings(earned_points: int) -> int:
    return min(BURST_PER_EARNED_POINT * earned_points, MAX_BURST) + PERIODS_PER_MINUTE * earned_points


class Allowances(State):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.entry_fee = self.resource_prices["entry_fee"]
        self.action_rate_price = self.resource_prices["collateral_per_action_rate"]
        self.max_refill = 10 * self.limits["max_actions_per_second"]
        self.max_capacity = ACTION_POINTS * self.limits["max_actions_per_second"]

    def get_earned_points(self, amount: int) -> int:
        price = self.action_rate_price
        return clamp_value(10 * amount // price, 0, self.max_refill) if price else self.max_refill

    def compute_allowance_at(self, account: Account, equity: int) -> tuple[int, int]:
        """Returns the capacity, and the points that the periods since the account's last charge add."""
        earned = self.get_earned_points(equity)
        base = 1 if account.positions or account.collateral >= self.entry_fee else 0
        capacity = max(MIN_CAPACITY, NEW_ACCOUNT_POINTS + PERIODS_PER_MINUTE + compute_savings(earned))
        period_count = self.now_ms // PERIOD_MS - account.allowance_period
        return min(self.max_capacity, capacity), min(self.max_refill, base + earned) * period_count

    def get_kept_points(self) -> int:
        return MIN_CAPACITY if self.rules_version >= 6 else 0

    def compute_points(self, account: Account) -> int:
        capacity, refill = self.compute_allowance_at(account, self.valuator.compute_equity(account))
        points = max(self.get_kept_points(), capacity - account.used_points)
        return min(capacity, (points if account.low_points is None else account.low_points) + refill)

    def count_available_actions(self, account: Account) -> int:
        return self.compute_points(account) // ACTION_POINTS

    def set_points(self, account: Account, points: int) -> None:
        capacity, refill = self.compute_allowance_at(account, self.valuator.compute_equity(account))
        account.overdraft_points = max(0, account.overdraft_points - refill)
        account.used_points, account.allowance_period = max(0, capacity - points), self.now_ms // PERIOD_MS
        account.low_points = points if points < self.get_kept_points() else None

    def charge_actions(self, account: Account, action_count: int) -> bool:
        """Returns False, without a change, if fewer actions are available."""
        cost = ACTION_POINTS * action_count
        # If a lower equity refills all or nothing and covers the cost, the exact equity gives the same used_points.
        capacity, refill = self.compute_allowance_at(account, self.valuator.get_equity_bound(account))
        period = self.now_ms // PERIOD_MS
        used = 0 if refill >= account.used_points else account.used_points
        is_refilled = used == 0 and not account.overdraft_points
        is_high = account.low_points is None and used + cost + self.get_kept_points() <= capacity
        if (is_refilled or period == account.allowance_period) and is_high:
            account.used_points, account.allowance_period = used + cost, period
            return True
        if (points := self.compute_points(account)) >= cost:
            self.set_points(account, points - cost)
        return points >= cost

    def charge_with_overdraft(self, account: Account, action_count: int, kept_count: int) -> bool:
        """Like charge_actions, but the overdraft pays what is not available beyond `kept_count` actions."""
        if not kept_count and self.charge_actions(account, action_count):
            return True
        points = self.compute_points(account)
        paid_count = clamp_value(points // ACTION_POINTS - kept_count, 0, action_count)
        overdrawn_points = ACTION_POINTS * (action_count - paid_count)
        _, refill = self.compute_allowance_at(account, self.valuator.compute_equity(account))
        if max(0, account.overdraft_points - refill) + overdrawn_points > MAX_OVERDRAFT_POINTS:
            return False
        self.set_points(account, points - ACTION_POINTS * paid_count)
        account.overdraft_points += overdrawn_points
        return True
