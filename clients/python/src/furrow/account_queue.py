"""The order of one account's requests across sessions, without I/O.

The chain orders requests only within a session. So a request of another session waits here, unsigned if possible,
until no earlier one can take effect.
"""

import functools
import itertools
import operator
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator

from furrow.actions import ACTION_CODEC, RevokeTradeKey
from furrow.batch_session import BatchSession
from furrow.payload import ALL_ORDERS, SCHEDULE
from furrow.requests import Request, RequestDraft
from furrow.results import Refused
from furrow.session import Clock, Session, SessionOptions, is_block_time_recent
from furrow.session_numbers import find_closing_number, reserve_number
from furrow.subaccounts import has_owner_rights
from furrow.submission import Submission, make_submission

# A request waits this long for the receipts of another session. Then substitutes decide that session.
SESSION_CHANGE_TIMEOUT_S = 0.5
OVERTAKEN_REASON = "with a session_nonce, its export fixed its number, and a request with a higher one has executed"

_BatchId = tuple[bytes, int, int]  # The signer, the nonce and the closing number.
_get_index = operator.attrgetter("index")


def _can_change_state_after(cancel_all: Submission, earlier: Submission, block_time_ms: int) -> bool:
    """False if at most cancels of orders remain of `earlier`, which find no order after `cancel_all`."""
    if earlier.can_execute_other_actions(block_time_ms):
        return True
    scopes = earlier.cancel_scopes
    is_repeated = SCHEDULE not in scopes and all(map(cancel_all.payload.repeats_cancel, scopes))
    return not is_repeated and earlier.has_pending_cancels(block_time_ms)


def _can_repeat_schedule(submission: Submission, earlier: Submission) -> bool:
    """A schedule needs allowance, for which neither a cancel-all nor a revocation may wait."""
    if not submission.payload.is_cancel_only or SCHEDULE in submission.payload.cancel_scopes:
        return False
    return submission.payload.is_cancel_all() or (submission.has_revocation() and submission.signer == earlier.signer)


class AccountQueue:
    def __init__(self, account_key: bytes, options: SessionOptions) -> None:
        self.waiting: OrderedDict[Submission, None] = OrderedDict()  # In the order of submission.
        # Those that were abandoned or have left the queue. The caller empties this list.
        self.changed: list[Submission] = []
        self._indexes = itertools.count()
        self._account_key = account_key
        self._options = options
        self._own_sessions: dict[bytes, Session] = {}  # By signer.
        # Those with undecided requests. A revocation or a CancelAll has passed all but the last.
        self._active_sessions: list[Session] = []
        # Requests without a Sequence have no order among themselves. Deposits and prices have none at all.
        self._unordered = Session(options, account_key, nonce=0)
        self._deposits_and_prices = Session(options, account_key, nonce=0)
        self._waiting_cancel_alls: dict[Submission, None] = {}
        self._schedules: deque[Submission] = deque()  # With a ScheduleCancelAll, from the oldest that is queued.
        self._overdue_submission: Submission | None = None  # It has waited SESSION_CHANGE_TIMEOUT_S for a session.
        # With a `session_nonce`, several Session instances share one session of the chain.
        self._last_shared_number = 0
        self._proven_shared_numbers: dict[bytes, int] = {}  # By signer.
        # The latest BatchSession of each batch, and the time of its last admission, from the oldest.
        self._batch_sessions: OrderedDict[_BatchId, tuple[BatchSession, int]] = OrderedDict()
        self._ready_count = 0  # Of the waiting requests with `has_capacity`.

    def is_idle(self) -> bool:
        return not self.waiting and next(self.iterate_admitted(), None) is None

    def iterate_admitted(self) -> Iterator[Submission]:
        sessions = (self._deposits_and_prices, *self._active_sessions)
        return itertools.chain.from_iterable(session.submissions for session in sessions)

    def add_submission(self, submission: Submission, has_capacity: bool) -> None:
        submission.index = next(self._indexes)
        if self._options.nonce is not None and submission.request.draft is not None:
            submission.request.draft.reserve_number()
        while self._schedules and not self._schedules[0].is_queued:
            self._schedules.popleft()
        if self._schedules and _can_repeat_schedule(submission, self._schedules[-1]):
            submission.repeat_schedule(self._schedules[-1])
        if SCHEDULE in submission.payload.cancel_scopes:
            self._schedules.append(submission)
        if submission.payload.is_cancel_all():
            self._waiting_cancel_alls[submission] = None
            for entry in [entry for entry in self.waiting if entry.payload.is_order_only and not entry.has_capacity]:
                entry.last_refusal = Refused("", "overloaded", "it waited for max_in_flight_requests", 0.0)
                self.drop_waiting(entry, "a later CancelAll was sent first")
        self.waiting[submission] = None
        if has_capacity:
            self.grant_capacity(submission)

    def list_checkable_cancels(self, block_time_ms: int) -> list[Submission]:
        """Returns the requests whose cancels delay a later one, and can meet no order that executes after that time."""
        admitted = sorted((entry for session in self._active_sessions for entry in session.submissions), key=_get_index)
        checkable = []
        # The schedule of a final revocation replaces the earlier ones, for which the cancels between them wait.
        includes_last = self.waiting or any(
            entry.has_revocation() and SCHEDULE in entry.cancel_scopes for entry in admitted[-1:]
        )
        for submission in admitted if includes_last else admitted[:-1]:
            is_own = submission.session is self._own_sessions.get(submission.signer)
            if is_own and submission.has_pending_cancels(block_time_ms):
                checkable.append(submission)
            if submission.can_execute_other_actions(block_time_ms):
                break
        return checkable

    def grant_capacity(self, submission: Submission) -> None:
        """Its predecessors stop waiting for capacity too, because it must not overtake them."""
        if submission in self.waiting and not submission.has_capacity:
            submission.has_capacity = True
            self._ready_count += 1

    def drop_waiting(self, submission: Submission, reason: str) -> None:
        self._remove_waiting(submission)
        submission.remove_from_queue(reason)
        self.changed.append(submission)

    def admit_submissions(self, clock: Clock, needs_recent_block: bool = True) -> Iterator[Submission]:
        """Signs and yields each waiting request that can now be sent."""
        while self._ready_count:
            submission = next(iter(self.waiting))
            self._update_proven_numbers()
            submission.load_versions_if_exported()
            if submission.number and self._is_superseded(submission.signer, submission.nonce, submission.number):
                self.drop_waiting(submission, OVERTAKEN_REASON)
                continue
            session = self._choose_session(submission)
            if (blocking_session := self._find_blocking_session(submission, session, clock)) is not None:
                if self._expedite_cancel_all(blocking_session, clock):
                    continue
                return
            needs_deadline = not submission.versions or submission.can_renew_cancels()
            if needs_deadline and not is_block_time_recent(clock, self._options.max_lifetime_ms):
                if needs_recent_block:
                    return
                if submission.cancel_scopes and not (submission.payload.is_cancel_only or submission.is_abandoned):
                    self.abandon_waiting(submission, "without a recent block, its cancels would expire with it")
            if not submission.versions:
                if not session.can_sign(submission, clock):
                    return
                draft = submission.request.draft
                if self._options.nonce is not None and draft is not None and self._needs_new_number(draft, clock):
                    draft.number = reserve_number(clock.block_time_ms)
                if not session.sign_submission(submission, clock):
                    continue
            if submission.nonce == self._options.nonce:
                last_number = find_closing_number(submission.number) or submission.number
                self._last_shared_number = max(self._last_shared_number, last_number)
            self._remove_waiting(submission)
            if isinstance(session, BatchSession):
                self._record_batch_session(session, max(clock))
            session.add_submission(submission, clock)
            if session is not self._deposits_and_prices:
                self._activate_session(session, submission)
            yield submission

    def close_blocking_session(self, clock: Clock, now: float) -> bool:
        """Returns True if a session has started to close, so that it needs `update_versions`."""
        if not self._ready_count:
            return False
        oldest = next(iter(self.waiting))
        session = self._find_blocking_session(oldest, self._choose_session(oldest), clock)
        if session is not None and now >= oldest.start_time + SESSION_CHANGE_TIMEOUT_S:
            self._overdue_submission = oldest
        if session is None or session.is_closing:
            return False
        if oldest is self._overdue_submission or self._waiting_cancel_alls:
            session.start_closing()
        return session.is_closing

    def update_versions(self, clock: Clock, endpoint: str) -> None:
        for session in (self._deposits_and_prices, *self._active_sessions):
            self.changed += session.update_versions(clock, endpoint)

    def expire_waiting(self, clock: Clock, connection_failure: str) -> None:
        reason = "it expired behind earlier requests before it could be sent"
        if not clock.block_time_ms:
            reason = "it expired before it could be sent, because no endpoint proved a block" + connection_failure
        elif not is_block_time_recent(clock, self._options.max_lifetime_ms):
            age_s = (clock.local_time_ms - clock.block_time_ms) // 1000
            reason = f"it expired before it could be sent: the latest block is {age_s} s old by this machine's clock"
        for submission in [entry for entry in self.waiting if clock.local_time_ms > entry.expiry_ms]:
            if not submission.has_pending_cancels(clock.local_time_ms):
                self.drop_waiting(submission, reason)
            elif not submission.payload.is_cancel_only and not submission.is_abandoned:
                self.abandon_waiting(submission, reason)

    def abandon_waiting(self, submission: Submission, reason: str) -> None:
        """Its cancels keep their position."""
        if submission.cancel_scopes:
            submission.abandon_actions(reason)
            self.changed.append(submission)
        else:
            self.drop_waiting(submission, reason)

    def _remove_waiting(self, submission: Submission) -> None:
        del self.waiting[submission]
        self._waiting_cancel_alls.pop(submission, None)
        self._ready_count -= submission.has_capacity

    def _needs_new_number(self, draft: RequestDraft, clock: Clock) -> bool:
        """A first number from a clock that is behind the chain can be below one that an earlier process executed."""
        is_clock_slow = clock.local_time_ms < clock.block_time_ms
        return draft.number <= self._last_shared_number or (is_clock_slow and not self._last_shared_number)

    def _update_proven_numbers(self) -> None:
        for session in self._active_sessions:
            if session.nonce == self._options.nonce and session.proven_number:
                proven_number = self._proven_shared_numbers.get(session.signer, 0)
                self._proven_shared_numbers[session.signer] = max(proven_number, session.proven_number)

    def _is_superseded(self, signer: bytes, nonce: int, number: int) -> bool:
        return nonce == self._options.nonce and number < self._proven_shared_numbers.get(signer, 0)

    def _record_batch_session(self, session: BatchSession, time_ms: int) -> None:
        """`session` continues the batch's previous BatchSession, which a request outside the batch has ended."""
        batch_id = session.signer, session.nonce, session.closing_number
        previous, _ = self._batch_sessions.pop(batch_id, (session, time_ms))
        session.executed_number = max(session.executed_number, previous.executed_number)
        self._batch_sessions[batch_id] = session, time_ms
        # A request executes within `max_lifetime_ms`, and the chain keeps its session's record for as long again.
        while next(iter(self._batch_sessions.values()))[1] < time_ms - 2 * self._options.max_lifetime_ms:
            self._batch_sessions.popitem(last=False)

    def _resubmit_cancels(self, failed: Submission) -> None:
        """Adds a request without a caller, with the cancels, the key, the deadline and the position of `failed`."""
        if failed.key is None:
            return
        cancels, deadline_ms = ACTION_CODEC.decode_values(failed.cancels.data), failed.cancel_deadline_ms
        draft = RequestDraft(failed.key, self._options.chain_id, cancels, deadline_ms, deadline_ms)
        submission = make_submission(Request.from_draft(draft), None, failed.start_time)
        submission.index, submission.has_outcome = failed.index, True
        earlier = list(itertools.takewhile(lambda entry: entry.index < failed.index, self.waiting))
        self.waiting[submission] = None
        self._move_to_front([*earlier, submission])
        self.grant_capacity(submission)

    def _move_to_front(self, submissions: list[Submission]) -> None:
        for submission in reversed(submissions):
            self.waiting.move_to_end(submission, last=False)

    def _choose_session(self, submission: Submission) -> Session:
        if not submission.versions:
            if submission.signer not in self._own_sessions:
                self._own_sessions[submission.signer] = Session(self._options, submission.signer)
            return self._own_sessions[submission.signer]
        if not submission.number:
            return self._unordered if submission.payload.is_ordered else self._deposits_and_prices
        closing_number = find_closing_number(submission.number)
        for session in self._active_sessions[-1:]:
            is_exported = not session.is_own and session is not self._unordered
            is_same = is_exported and (session.signer, session.nonce) == (submission.signer, submission.nonce)
            if isinstance(session, BatchSession):
                is_ordered = session.closing_number == closing_number
            else:
                is_ordered = closing_number is None and submission.versions[-1].after >= session.last_cancel_number
            if is_same and is_ordered and submission.number > session.last_number:
                return session
        if closing_number is not None:
            return BatchSession(
                self._options, submission.signer, submission.nonce, closing_number, self._resubmit_cancels
            )
        return Session(self._options, submission.signer, submission.nonce)

    def _activate_session(self, session: Session, submission: Submission) -> None:
        session.is_revoked = False
        if self._active_sessions != [session]:
            others = [entry for entry in self._active_sessions if entry is not session and entry.submissions]
            for other in others:
                other.is_revoked |= self._revokes_signer(submission, other)
            self._active_sessions = [*others, session]

    def _revokes_signer(self, submission: Submission, session: Session) -> bool:
        is_owner = has_owner_rights(submission.signer, self._account_key) and submission.signer != session.signer
        return is_owner and submission.payload.repeats_cancel((RevokeTradeKey, session.signer))

    def _find_blocking_session(self, submission: Submission, own_session: Session, clock: Clock) -> Session | None:
        """A thief can keep the requests of a stolen key undecided, so its revocation does not wait for them."""
        if submission.is_expedited or own_session is self._deposits_and_prices:
            return None
        time_ms = clock.block_time_ms
        for session in self._active_sessions:
            # No substitute can decide an unordered request, so a CancelAll could wait until that expires.
            if session is own_session or (session is self._unordered and submission.payload.is_cancel_all()):
                continue
            last_number = find_closing_number(session.last_number) or session.last_number
            if self._is_superseded(session.signer, session.nonce, last_number):
                continue
            can_block: Callable[[Submission, int], bool] = Submission.can_take_effect
            if session.signer not in submission.payload.added_keys:
                is_revocation = self._revokes_signer(submission, session)
                if session.is_revoked or (is_revocation and submission.payload.repeats_cancel(ALL_ORDERS)):
                    continue
                if is_revocation:
                    can_block = Submission.has_pending_cancels
                elif submission.payload.is_cancel_all():
                    can_block = functools.partial(_can_change_state_after, submission)
                elif submission.payload.is_cancel_only:
                    can_block = Submission.can_change_state
            if any(can_block(entry, time_ms) for entry in reversed(session.submissions)):
                return session
        return None

    def _expedite_cancel_all(self, blocking_session: Session, clock: Clock) -> bool:
        """Moves a waiting cancel-all that no session blocks to the front of `waiting`. Returns True if there is one."""
        if not (cancel_alls := self._waiting_cancel_alls):
            return False
        revocation = next((entry for entry in cancel_alls if self._revokes_signer(entry, blocking_session)), None)
        for cancel_all in filter(None, (revocation, next(iter(cancel_alls)), next(reversed(cancel_alls)))):
            cancel_all.load_versions_if_exported()
            if self._find_blocking_session(cancel_all, self._choose_session(cancel_all), clock) is not None:
                continue
            earlier = list(itertools.takewhile(functools.partial(operator.is_not, cancel_all), self.waiting))
            if cancel_all is revocation or all(self._can_pass_waiting(entry, cancel_all) for entry in earlier):
                for submission in earlier:
                    self._pass_waiting(submission, cancel_all)
                # A key's order could execute between the cancel-all and a revocation of that key that follows it.
                revocations = [entry for entry in earlier if entry.is_queued and entry.has_revocation()]
                for submission in revocations:
                    submission.is_expedited = True
                self._move_to_front([*revocations, cancel_all])
                return True
        return False

    def _is_replaced(self, submission: Submission, cancel_all: Submission) -> bool:
        """False for a cancel-all that can fail first: one with an earlier deadline, or of a key that may be revoked."""
        if cancel_all.request.is_exported or cancel_all.cancel_deadline_ms < submission.cancel_deadline_ms:
            return False
        is_authorized = submission.signer == cancel_all.signer or has_owner_rights(cancel_all.signer, self._account_key)
        return is_authorized and all(map(cancel_all.payload.repeats_cancel, submission.cancel_scopes))

    def _can_pass_waiting(self, submission: Submission, cancel_all: Submission) -> bool:
        if not (submission.payload.is_cancel_only or submission.is_abandoned):
            # A change of key usually takes one commit, which is no reason to fail an order or a payment.
            is_overdue = next(iter(self.waiting)) is self._overdue_submission
            if not is_overdue or cancel_all.signer in submission.payload.added_keys:
                return False
        # The cancel-all would supersede an exported request with a lower number in its session.
        is_exported = submission.request.is_exported and submission.signer == cancel_all.signer
        is_repeated = all(map(cancel_all.payload.repeats_cancel, submission.cancel_scopes))
        if submission.nonce == self._options.nonce and is_exported and not is_repeated:
            return False
        is_commutative = SCHEDULE not in submission.cancel_scopes and not submission.has_revocation()
        return is_commutative or self._is_replaced(submission, cancel_all)

    def _pass_waiting(self, submission: Submission, cancel_all: Submission) -> None:
        """Leaves of `submission` only the cancels that `cancel_all` does not replace."""
        reason = "it waited for another session, and a later CancelAll was sent first"
        repeats_cancel = cancel_all.payload.repeats_cancel
        is_owner = has_owner_rights(cancel_all.signer, self._account_key)
        is_revoked = is_owner and repeats_cancel((RevokeTradeKey, submission.signer))
        if is_revoked or self._is_replaced(submission, cancel_all):
            self.drop_waiting(submission, reason)
        elif not submission.payload.is_cancel_only or (
            SCHEDULE in submission.cancel_scopes and repeats_cancel(SCHEDULE)
        ):
            submission.remove_void_cancels(lambda scope: scope == SCHEDULE and repeats_cancel(scope), reason)
            self.abandon_waiting(submission, reason)
