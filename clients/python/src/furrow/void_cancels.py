"""Removes the stalled cancels that can change nothing, so that later requests do not wait for their allowance."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from furrow.actions import CancelAllInMarket, CancelOrder, CancelOrderById, CancelTriggerOrder, RevokeTradeKey
from furrow.errors import FurrowError
from furrow.payload import ALL_ORDERS, SCHEDULE, CancelScope
from furrow.proof_records import AccountQuery
from furrow.proven_state import ProvenState
from furrow.queries import QueryRunner
from furrow.submission import Submission

CHECK_INTERVAL_S = 0.5
VOID_REASON = "it lacked allowance, and its cancels name no open order or trade key"
_TARGETED_TYPES = {CancelOrder, CancelOrderById, CancelTriggerOrder, CancelAllInMarket}
ANY_TRIGGER_ORDER: CancelScope = (CancelTriggerOrder, None)


def read_open_scopes(state: ProvenState, account_key: bytes) -> set[CancelScope]:
    """Returns the scopes that have an order or a trade key, or will have one once an opening trigger order fires."""
    account, scopes = state.find_account(account_key), set[CancelScope]()
    orders = state.read_open_orders(account_key)
    scopes.update((CancelOrderById, order.order_id) for order in orders)
    triggers = account.trigger_orders if account else []
    for entry in orders + [trigger for trigger in triggers if not trigger.is_reduce_only]:
        scopes |= {(CancelOrder, entry.client_order_id), (CancelTriggerOrder, entry.client_order_id)}
        scopes |= {(CancelAllInMarket, entry.market), ALL_ORDERS}
    for trigger in triggers:
        scopes |= {(CancelTriggerOrder, trigger.client_order_id), ANY_TRIGGER_ORDER}
    return scopes | {(RevokeTradeKey, key) for key in (account.trade_keys if account else [])}


def remove_void_cancels(submissions: list[Submission], open_scopes: set[CancelScope]) -> None:
    """`submissions` are a result of `list_checkable_cancels`, and `open_scopes` are of a later state."""
    # No order lies between them, so only the last schedule of each session matters.
    last_schedules = {
        entry.session: entry for entry in submissions if entry.is_queued and SCHEDULE in entry.cancel_scopes
    }
    has_pending_revocation = False  # Until it executes, a thief can add orders for a CancelAll or CancelAllInMarket.
    for submission in submissions:
        void_scopes = {scope for scope in submission.cancel_scopes - open_scopes if scope[0] in _TARGETED_TYPES}
        if has_pending_revocation:  # An earlier request's, so that waiting for allowance cannot delay it.
            void_scopes = {scope for scope in void_scopes if scope[0] is not CancelAllInMarket}
        revocations = {scope for scope in submission.cancel_scopes if scope[0] is RevokeTradeKey}
        has_pending_revocation |= not revocations.isdisjoint(open_scopes)
        if not submission.is_queued:  # Its revocation counts, because `open_scopes` can precede its execution.
            continue
        # Together, the two also cancel the trigger orders of a key that was revoked earlier.
        can_cancel_triggers = ALL_ORDERS in submission.cancel_scopes and ANY_TRIGGER_ORDER in open_scopes
        if not (has_pending_revocation or (revocations and can_cancel_triggers)):
            void_scopes |= (revocations | {ALL_ORDERS}) - open_scopes
        # Removing only an appended schedule would report a failure, and still execute all of the caller's actions.
        is_appended = submission.request.appended_action_index is not None
        keeps_schedule = (
            is_appended and not submission.is_abandoned and void_scopes.isdisjoint(submission.cancel_scopes)
        )
        if last_schedules.get(submission.session) is not submission and not keeps_schedule:
            void_scopes.add(SCHEDULE)
        submission.remove_void_cancels(void_scopes.__contains__, VOID_REASON)


def select_earlier_submissions(submissions: list[Submission], time_ms: int) -> list[Submission]:
    """Returns those from before the Unix time `time_ms`. An older state can lack an order that the caller knew of."""
    max_start_time = time.monotonic() + time_ms / 1000 - time.time()
    return [entry for entry in submissions if entry.start_time <= max_start_time]


class VoidCancelChecker:
    """Runs at most one query for each account, and one in each CHECK_INTERVAL_S."""

    def __init__(self, queries: QueryRunner, on_check: Callable[[bytes], None]) -> None:
        self._queries = queries
        self._on_check = on_check
        self._tasks: dict[bytes, asyncio.Task[None]] = {}

    def is_checking(self, account_key: bytes) -> bool:
        return account_key in self._tasks

    def start_check(self, account_key: bytes, submissions: list[Submission]) -> None:
        self._tasks[account_key] = asyncio.create_task(self._check_cancels(account_key, submissions))

    async def close(self) -> None:
        tasks = list(self._tasks.values())
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _check_cancels(self, account_key: bytes, submissions: list[Submission]) -> None:
        try:
            with suppress(FurrowError):  # The next refusal starts another check.
                query = AccountQuery(account_key, True)
                time_ms, scopes = await self._queries.fetch_state(
                    query, lambda state: (state.time_ms, read_open_scopes(state, account_key))
                )
                skew_ms = self._queries.transport.genesis.max_clock_skew_ms
                remove_void_cancels(select_earlier_submissions(submissions, time_ms - skew_ms), scopes)
                self._on_check(account_key)
            await asyncio.sleep(CHECK_INTERVAL_S)
        finally:
            del self._tasks[account_key]
