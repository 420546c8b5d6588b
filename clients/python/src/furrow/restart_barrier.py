"""Delays the owner's first results with a `session_nonce` while an earlier program's order of a trade key can execute.

A number ends only the requests of its own key. No request waits here, and no result does without a trade key.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from furrow.errors import FurrowError
from furrow.proof_records import AccountQuery
from furrow.proven_state import ProvenState
from furrow.queries import QueryRunner
from furrow.subaccounts import has_owner_rights
from furrow.submission import Submission

POLL_INTERVAL_S = 0.1


class RestartBarrier:
    def __init__(self, queries: QueryRunner, order_lifetime_ms: int) -> None:
        self._queries = queries
        has_nonce = queries.transport.settings.session_nonce is not None
        # No order of an earlier program with the same settings expires later.
        self._expiry_ms = time.time_ns() // 1_000_000 + order_lifetime_ms if has_nonce else 0
        self._callbacks: dict[bytes, list[Callable[[], None]]] = {}  # By account key, in the order of the results.
        self._tasks: dict[bytes, asyncio.Task[None]] = {}  # One for each account, which stays when it is done.

    def schedule_delivery(self, submission: Submission, time_ms: int, deliver_result: Callable[[], None]) -> None:
        """`time_ms` is the block time of the result."""
        if submission.payload.is_cancel_only and submission.has_revocation():
            deliver_result()  # The caller's next request can be the revocation of another stolen key.
            return
        account_key = submission.account_key
        is_early = time_ms <= self._expiry_ms and account_key not in self._tasks
        if is_early and submission.number and has_owner_rights(submission.signer, account_key):
            self._callbacks[account_key] = []
            self._tasks[account_key] = asyncio.create_task(self._wait_for_expiry(account_key))
        if account_key in self._callbacks:
            self._callbacks[account_key].append(deliver_result)
        else:
            deliver_result()

    async def close(self) -> None:
        for account_key, task in self._tasks.items():
            task.cancel()
            self._deliver_results(account_key)
        await asyncio.gather(*self._tasks.values(), return_exceptions=True)

    async def _wait_for_expiry(self, account_key: bytes) -> None:
        def can_old_order_execute(state: ProvenState) -> bool:
            account = state.find_account(account_key)
            return state.time_ms <= self._expiry_ms and account is not None and bool(account.trade_keys)

        # Validators vote for no block with an earlier time after that, so the wait also ends if the chain halts.
        timeout_s = (self._expiry_ms + self._queries.transport.genesis.max_clock_skew_ms) / 1000 - time.time()
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while True:
                    with suppress(FurrowError):
                        if not await self._queries.fetch_state(AccountQuery(account_key, False), can_old_order_execute):
                            break
                    await asyncio.sleep(POLL_INTERVAL_S)
        self._deliver_results(account_key)

    def _deliver_results(self, account_key: bytes) -> None:
        for deliver_result in self._callbacks.pop(account_key, []):
            deliver_result()
