"""Each account's allowance of actions, in points."""

from .state import PERIOD_MS, Account, State, clamp_value

ACTION_POINTS = 40
BASE_CAPACITY = 2_000
BURST_PER_EARNED_POINT = 4_000
MAX_BURST = 38_000
PERIODS_PER_MINUTE = 240
ORDERS_PER_SCAN_ACTION = 16
FREE_LIFETIME_S = 20
MAX_LIFETIME_COST = 256
MIN_ALLOWANCE = -(2**31)


def compute_burst(points: int) -> int:
    return min(MAX_BURST, BURST_PER_EARNED_POINT * max(0, points))


def charge_actions(account: Account, action_count: int) -> None:
    account.allowance = max(MIN_ALLOWANCE, account.allowance - ACTION_POINTS * action_count)


def charge_scan(account: Account, order_count: int) -> None:
    charge_actions(account, order_count // ORDERS_PER_SCAN_ACTION)


def charge_lifetime(account: Account, lifetime_ms: int) -> None:
    charge_actions(account, clamp_value(lifetime_ms // 1000 - FREE_LIFETIME_S, 0, MAX_LIFETIME_COST))


class Allowances(State):
    def get_earned_points(self, amount: int) -> int:
        max_points = 10 * self.limits["max_actions_per_second"]
        price = self.resource_prices["collateral_per_action_rate"]
        return min(max_points, 10 * max(0, amount) // price) if price else max_points

    def get_refill(self, account: Account) -> int:
        base = 0 if not account.positions and account.collateral < self.resource_prices["entry_fee"] else 1
        return min(10 * self.limits["max_actions_per_second"], base + self.get_earned_points(account.collateral))

    def get_capacity(self, refill: int) -> int:
        points = BASE_CAPACITY + compute_burst(refill - 1) + PERIODS_PER_MINUTE * refill
        return min(ACTION_POINTS * self.limits["max_actions_per_second"], points)

    def get_refilled_allowance(self, account: Account) -> int:
        if period_count := self.now_ms // PERIOD_MS - account.refill_time_ms // PERIOD_MS:
            refill = self.get_refill(account)
            return min(self.get_capacity(refill), account.allowance + refill * period_count)
        return account.allowance

    def is_reserve_spent(self, account: Account) -> bool:
        if account.allowance > 0:
            return False
        return self.get_refilled_allowance(account) <= -self.get_capacity(self.get_refill(account))

    def refill_allowance(self, account: Account) -> None:
        account.allowance, account.refill_time_ms = self.get_refilled_allowance(account), self.now_ms

    def grant_deposit_allowance(self, account: Account, amount: int) -> None:
        points = self.get_earned_points(amount)
        allowance = account.allowance + compute_burst(points) + PERIODS_PER_MINUTE * points
        account.allowance = min(self.get_capacity(self.get_refill(account)), allowance)
