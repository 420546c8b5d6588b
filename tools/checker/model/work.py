"""The limits on the resting orders that a request and a block visit."""

from collections import Counter
from dataclasses import dataclass, field

from ..codec import Record
from .allowance import Allowances
from .state import Account

FREE_WORK = 8
MAX_REQUEST_WORK = 16_000
REQUESTS_PER_POOL = 4
ACTIONS_PER_SHARE_UNIT = 32


@dataclass(slots=True)
class WorkPool:
    remaining_work: int = 0
    used_shares: Counter[int] = field(default_factory=Counter)  # By account id.


class Work(Allowances):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.max_steps = 16 * self.limits["max_matches_per_order"]
        self.request_work = self.max_request_work = min(self.max_steps, MAX_REQUEST_WORK)
        self.is_cancel_only = False  # Of the current request.
        self.fill_work_pools()

    def fill_work_pools(self) -> None:
        self.matching_pool = WorkPool(REQUESTS_PER_POOL * self.max_request_work)
        self.cancel_pool = WorkPool(REQUESTS_PER_POOL * self.max_request_work)

    def compute_work_limit(self, pool: WorkPool, account: Account) -> int:
        request_work = self.request_work
        if pool is self.cancel_pool and not self.is_cancel_only:
            request_work = max(0, request_work - self.max_request_work // 2)
        if pool.remaining_work >= request_work:
            return FREE_WORK + request_work
        share = self.count_available_actions(account) // ACTIONS_PER_SHARE_UNIT - pool.used_shares[account.id]
        return FREE_WORK + min(request_work, pool.remaining_work + max(0, share))

    def charge_work(self, pool: WorkPool, account: Account, work: int) -> None:
        if (paid_work := work - FREE_WORK) > 0:
            self.request_work = max(0, self.request_work - paid_work)
            pool.used_shares[account.id] += max(0, paid_work - pool.remaining_work)
            pool.remaining_work = max(0, pool.remaining_work - paid_work)
