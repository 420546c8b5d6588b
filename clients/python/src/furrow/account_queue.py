"""The order of one account's requests across sessions, without I/O.

The chain orders requests only within a session. So a request of another session waits here, unsigned if possible,
until no earlier one can take effect.
"""

import functools
import itertools
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator

from furrow.actions import RevokeTradeKey
from furrow.payload import ALL_ORDERS, SCHEDULE
from furrow.results import Refused
from furrow.session import Clock, Session, SessionOptions, is_block_time_recent
from furrow.subaccounts import has_owner_rights
from furrow.submission import Submission

# A request waits this long for the receipts of another session. Then substitutes decide that session.
SESSION_CHANGE_TIMEOUT_S = 0.5


def _can_change_state_after(cancel_all: Submission, earlier: Submission, block_time_ms: int) -> bool:
    """False if at most cancels of orders remain of `earlier`, which find no order after `cancel_all`."""
    if not earlier.payload.is_cancel_only and earlier.can_execute_fully(block_time_ms):
        return True
    scopes = earlier.payload.cancel_scopes
    is_repeated = SCHEDULE not in scopes and all(map(cancel_all.payload.repeats_cancel, scopes))
    return not is_repeated and earlier.can_take_effect(block_time_ms)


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
        self._ready_count = 0  # Of the waiting requests with `has_capacity`.

    def is_idle(self) -> bool:
        return not self.waiting and next(self.iterate_admitted(), None) is None

    def iterate_admitted(self) -> Iterator[Submission]:
        sessions = (self._deposits_and_prices, *self._active_sessions)
        return itertools.chain.from_iterable(session.submissions for session in sessions)

    def add_submission(self, submission: Submission, has_capacity: bool) -> None:
        submission.index = next(self._indexes)
        while self._schedules and not self._schedules[0].is_queued:
            self._schedules.popleft()
        if self._schedules and submission.payload.is_cancel_all() and SCHEDULE not in submission.payload.cancel_scopes:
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
            if not submission.versions and submission.request.get_versions():
                submission.load_exported_versions()
            session = self._choose_session(submission)
            if (blocking_session := self._find_blocking_session(submission, session, clock)) is not None:
                if self._drop_before_revocation(blocking_session):
                    continue
                return
            if not submission.versions:
                is_recent = is_block_time_recent(clock, self._options.max_lifetime_ms)
                if not is_recent and (needs_recent_block or submission.is_abandoned):
                    return
                if not session.can_sign(submission, clock):
                    return
                if not session.sign_submission(submission, clock):
                    continue
            self._remove_waiting(submission)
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
        if session is None or session.is_closing:
            return False
        if now >= oldest.start_time + SESSION_CHANGE_TIMEOUT_S or self._waiting_cancel_alls:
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
        if submission.payload.cancel_scopes:
            submission.abandon_actions(reason)
            self.changed.append(submission)
        else:
            self.drop_waiting(submission, reason)

    def _remove_waiting(self, submission: Submission) -> None:
        del self.waiting[submission]
        self._waiting_cancel_alls.pop(submission, None)
        self._ready_count -= submission.has_capacity

    def _choose_session(self, submission: Submission) -> Session:
        if not submission.versions:
            if submission.signer not in self._own_sessions:
                self._own_sessions[submission.signer] = Session(self._options, submission.signer)
            return self._own_sessions[submission.signer]
        if not submission.number:
            return self._unordered if submission.payload.is_ordered else self._deposits_and_prices
        for session in self._active_sessions[-1:]:
            is_exported = not session.is_own and session is not self._unordered
            is_same = is_exported and (session.signer, session.nonce) == (submission.signer, submission.nonce)
            if is_same and submission.number > session.last_number:
                return session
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
        time_ms = clock.block_time_ms
        for session in self._active_sessions if own_session is not self._deposits_and_prices else ():
            # No substitute can decide an unordered request, so a CancelAll could wait until that expires.
            if session is own_session or (session is self._unordered and submission.payload.is_cancel_all()):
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
            if any(can_block(entry, time_ms) for entry in reversed(session.submissions)):
                return session
        return None

    def _drop_before_revocation(self, session: Session) -> bool:
        """Ends the waiting requests before a `[RevokeTradeKey, CancelAll]` for the key of `session`.

        Returns True if any has left the queue. One with a cancel that the revocation does not repeat stays before it.
        """
        revocations = (entry for entry in self._waiting_cancel_alls if self._revokes_signer(entry, session))
        if (revocation := next(revocations, None)) is None:
            return False
        earlier = list(itertools.takewhile(lambda entry: entry is not revocation, self.waiting))
        reason = "it waited for a trade key's requests, and a later revocation of that key was sent first"
        for submission in earlier:
            scopes = () if submission.signer == session.signer else submission.payload.cancel_scopes
            if all(map(revocation.payload.repeats_cancel, scopes)):
                self.drop_waiting(submission, reason)
            elif not submission.payload.is_cancel_only:
                self.abandon_waiting(submission, reason)
        return not all(entry.is_queued for entry in earlier)
