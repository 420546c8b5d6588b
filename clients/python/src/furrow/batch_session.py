"""The session of a batch, in which each request executes only after its predecessor.

A substitute with a request's number would satisfy the `after` of its successor. So a batch has one kind of substitute:
a no-op with a number above all of the batch. The cancels of the first request that fails are sent in the client's own
session, if it has other actions too. Its successors have no effect.
"""

import itertools
from collections.abc import Callable

from furrow.payload import NO_ACTIONS, EncodedActions
from furrow.session import Clock, Session, SessionOptions
from furrow.submission import Submission

PREDECESSOR_REASON = "its predecessor in the batch failed"


class BatchSession(Session):
    def __init__(
        self,
        options: SessionOptions,
        signer: bytes,
        nonce: int,
        closing_number: int,
        resubmit_cancels: Callable[[Submission], None],
    ) -> None:
        """`resubmit_cancels` gets each request with pending cancels of which no version has executed or can."""
        super().__init__(options, signer, nonce)
        self._resubmit_cancels = resubmit_cancels
        self.closing_number = self._first_abandoned_number = closing_number
        self.executed_number = 0  # The highest that is known to have executed with all of its actions.

    def update_versions(self, clock: Clock, endpoint: str) -> list[Submission]:
        for submission in self.submissions:
            if submission.is_abandoned:
                self._first_abandoned_number = min(self._first_abandoned_number, submission.number)
            elif submission.number > self._first_abandoned_number and submission.key is not None:
                submission.abandon_actions(PREDECESSOR_REASON)
        return super().update_versions(clock, endpoint)

    def apply_receipt(self, executed: Submission, time_ms: int, read_previous: Callable[[], int]) -> list[Submission]:
        self.executed_number = max(self.executed_number, executed.number)
        return super().apply_receipt(executed, time_ms, read_previous)

    def apply_substitute_receipt(
        self, replaced: Submission, time_ms: int, read_previous: Callable[[], int]
    ) -> list[Submission]:
        previous_number, self.proven_number = read_previous(), self.closing_number
        self.executed_number = max(self.executed_number, previous_number)
        ended = [*self._unproven, *self.submissions]
        for submission in ended:
            submission.abandon_actions(PREDECESSOR_REASON)
            submission.current = None
            submission.is_disproved = submission.number > previous_number and self.is_covered(submission, time_ms)
            if submission.is_queued and not self._can_resubmit_cancels(submission, time_ms):
                self._remove_submission(submission)
        self._unproven.clear()
        return [submission for submission in ended if submission is not replaced]

    def _set_exported_deadlines(self, submission: Submission, clock: Clock) -> None:
        """The cancels of a request with other actions outlast its expiry, outside the batch."""
        if submission.key is None or submission.payload.is_cancel_only:
            super()._set_exported_deadlines(submission, clock)

    def _can_resubmit_cancels(self, submission: Submission, block_time_ms: int) -> bool:
        """True if it has pending cancels and other actions, and its predecessor is the last that has executed."""
        has_cancels = submission.has_pending_cancels(block_time_ms) and not submission.payload.is_cancel_only
        return has_cancels and submission.versions[0].after <= self.executed_number < submission.number

    def _has_undecided_predecessor(self, submission: Submission) -> bool:
        earlier = itertools.takewhile(lambda entry: entry is not submission, self.submissions)
        return any(not entry.is_abandoned or entry.list_undecided_versions() for entry in earlier)

    def _list_noop_candidates(self) -> set[Submission]:
        """The no-op can expire as late as the request that it replaces."""
        undecided = (entry for entry in self.submissions if entry.is_abandoned and entry.list_undecided_versions())
        latest = max(undecided, key=lambda entry: entry.deadline_ms, default=None)
        return set() if latest is None or self.proven_number == self.closing_number else {latest}

    def _update_substitute(self, submission: Submission, clock: Clock, needs_noop: bool, needs_new_bytes: bool) -> None:
        submission.current = None
        self._first_abandoned_number = min(self._first_abandoned_number, submission.number)
        if needs_noop:
            self._update_version(submission, NO_ACTIONS, clock, needs_new_bytes)
        elif submission.has_pending_cancels(clock.block_time_ms) and not submission.list_undecided_versions():
            if self._can_resubmit_cancels(submission, clock.block_time_ms):
                self._resubmit_cancels(submission)
                self._remove_submission(submission)
            elif not self._has_undecided_predecessor(submission):
                self._remove_submission(submission)
        if submission.is_queued and submission.current is None and not submission.can_take_effect(clock.block_time_ms):
            self._remove_submission(submission)

    def _choose_after(self, submission: Submission, actions: EncodedActions) -> int:
        """The no-op ends no request that is still being sent."""
        return max((entry.number for entry in self.submissions if not entry.is_abandoned), default=0)

    def _get_version_number(self, submission: Submission) -> int:
        return self.closing_number
