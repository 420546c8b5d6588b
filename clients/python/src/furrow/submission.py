"""One undecided request, and what the validators' answers establish about it.

A proof establishes a commit. Any other answer is a claim, which counts once enough endpoints make it. A confirmed
refusal is final only after the expiry, because a faulty validator can refuse a request and still propose it.
"""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from furrow.actions import Action
from furrow.errors import FurrowError, RequestRefusedError
from furrow.requests import Refused, Request, RequestUpdate, Result, Retraction
from furrow.threads import ReentrantSemaphore, ThreadFuture

UpdateCallback = Callable[[RequestUpdate], None]
ResultFuture = asyncio.Future[Result] | ThreadFuture[Result]

# The refusals that a retry cannot cure, with their usual cause.
PERMANENT_REFUSALS = {
    "malformed": "the request was not built by sign_actions",
    "too_large": "split the actions into several requests",
    "invalid_signature": "the request was changed after it was signed",
    "expiry_too_soon": "check order_lifetime_s, request_lifetime_s and this machine's clock",
    "expiry_too_late": "check expiry_ms and this machine's clock",
    "unknown_account": "deposit collateral first; a trade key needs AddTradeKey, and signs as key.as_trade_key(owner)",
}
# These are reported without a wait for the expiry: the request is invalid, or its expiry is too distant to await.
IMMEDIATE_REFUSALS = {"malformed", "too_large", "invalid_signature", "expiry_too_late"}
# The node sees no commit, so it reports no expiry.
OUTAGE_REFUSALS = {"no_quorum", "consensus_stalled", "recovering", "syncing"}
# After those, a proof is awaited for this long beyond the expiry, by this machine's clock.
OUTAGE_GRACE_S = 1.0
# The retry time of a request that the account's allowance will never cover.
INFINITE_RETRY_AFTER_S = (2**32 - 1) / 1000


@dataclass(slots=True)
class Waiter:
    """`capacity` is released when the request ends or is refused, even if the caller has cancelled `future`."""

    future: ResultFuture
    capacity: asyncio.Semaphore | ReentrantSemaphore | None

    def release_capacity(self) -> None:
        if self.capacity is not None:
            self.capacity.release()
            self.capacity = None


@dataclass(slots=True)
class Submission:
    """Times are those of `time.monotonic`."""

    request: Request
    index: int  # In the client's order of submission.
    start_time: float
    deadline: float
    has_other_copy: bool  # It was accepted or submitted earlier, which no later refusal undoes.
    is_resubmission: bool = False  # The initial value of `has_other_copy`.
    start_height: int = 0  # The highest height that was proven before the submission.
    waiters: list[Waiter] = field(default_factory=list)
    callbacks: list[UpdateCallback] = field(default_factory=list)
    send_time: float = 0.0
    unrefused_sends: list[str] = field(default_factory=list)  # The endpoint of each copy that can still execute.
    watch_round_count: int = 0
    last_refusal: Refused | None = None
    refusing_endpoints: frozenset[str] = frozenset()  # With a refusal that counts toward ending the request.
    all_refusing_endpoints: frozenset[str] = frozenset()
    # Set once refusals have ended its sending. It is reported if the outstanding copies are refused too.
    refusal_reason: str | None = None
    refusal_time: float = 0.0
    needs_expiry: bool = False  # The refusal is reported only after enough reports of the expiry.
    has_outage_refusal: bool = False
    was_sent: bool = False
    expired_endpoints: frozenset[str] = frozenset()
    # A cancel's outcome waits for those of its copies, each of which has it as its `original`.
    original: "Submission | None" = None
    undecided_copy_count: int = 0
    _outcome: Result | FurrowError | None = None
    pending_block_id: bytes | None = None
    _actions: list[Action] | None = None

    @property
    def actions(self) -> list[Action]:
        if self._actions is None:
            self._actions = self.request.actions
        return self._actions

    @property
    def may_be_held(self) -> bool:
        return self.has_other_copy or bool(self.unrefused_sends)

    @property
    def has_left_client(self) -> bool:
        return bool(self.unrefused_sends or self.last_refusal)

    def get_remaining_lifetime_s(self) -> float:
        return self.request.expiry_ms / 1000 - time.time()

    def is_awaiting_expiry(self) -> bool:
        may_outlast_outage = self.has_outage_refusal and self.get_remaining_lifetime_s() > -OUTAGE_GRACE_S
        return self.was_sent and (self.needs_expiry or may_outlast_outage)

    def send_update(self, update: RequestUpdate) -> None:
        # Scheduled, so that an exception in a callback cannot end the connection.
        for callback in self.callbacks:
            asyncio.get_running_loop().call_soon(callback, update)

    def retract_pending_result(self) -> None:
        if self.pending_block_id is not None:
            self.send_update(Retraction(self.pending_block_id))
            self.pending_block_id = None

    def describe_failure(self, reason: str) -> str:
        if refusal := self.last_refusal:
            reason += f"; the last refusal was {refusal.code} from {refusal.endpoint}: {refusal.message}"
        return f"request {self.request.request_id.hex()}: {reason}"

    def make_refusal_error(self, refusal: Refused, reason: str) -> RequestRefusedError:
        elapsed_s = time.monotonic() - self.refusal_time if self.needs_expiry else 0
        remedy = PERMANENT_REFUSALS.get(refusal.code)
        if refusal.retry_after_s == INFINITE_RETRY_AFTER_S:
            remedy = "deposit collateral, or send fewer actions"
        retry_after_s = None if remedy else round(max(0.0, refusal.retry_after_s - elapsed_s), 3)
        message = self.describe_failure(f"{reason} ({remedy or f'retry after {retry_after_s} s'})")
        return RequestRefusedError(message, self.request, refusal.code, retry_after_s)

    def get_outcome(self) -> Result | FurrowError | None:
        return self._outcome

    def set_outcome(self, outcome: Result | FurrowError) -> None:
        self.retract_pending_result()
        self._outcome = outcome
        self._deliver_outcome()
        if self.original is not None:
            self.original.undecided_copy_count -= 1
            self.original._deliver_outcome()

    def _deliver_outcome(self) -> None:
        if (outcome := self._outcome) is None or self.undecided_copy_count > 0:
            return
        for waiter in self.waiters:
            waiter.release_capacity()
            if isinstance(waiter.future, ThreadFuture):
                waiter.future.deliver_outcome(outcome)
            elif waiter.future.done():
                continue
            elif isinstance(outcome, Result):
                waiter.future.set_result(outcome)
            else:
                waiter.future.set_exception(outcome)
