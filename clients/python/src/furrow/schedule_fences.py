"""Makes the chain reject the obsolete ScheduleCancelAll of a request, so that its cancels can be resent.

A fence is an ordered request with the next number, whose only action is a schedule with an invalid deadline. It raises
the session's schedule number and changes no deadline, however late it executes.
"""

from collections.abc import Iterable

from furrow.actions import (
    AddTradeKey,
    RevokeTradeKey,
    ScheduleCancelAll,
    contains_cancel,
    is_cancel_or_revocation_only,
    list_trade_keys,
)
from furrow.nonces import is_ordered_nonce
from furrow.requests import sign_request
from furrow.submission import Submission

INVALID_DEADLINE_MS = 1


def _revokes_later_key(submission: Submission, other: Submission) -> bool:
    revoked_keys = list_trade_keys(submission.actions, RevokeTradeKey) if other.index > submission.index else set()
    return bool(revoked_keys and revoked_keys & list_trade_keys(other.actions, AddTradeKey))


class ScheduleFences:
    def __init__(self, chain_id: bytes) -> None:
        self._chain_id = chain_id
        self._waiting_submissions: dict[bytes, Submission] = {}  # By the request id of the fence.

    def create_fence(self, submission: Submission, successors: Iterable[Submission]) -> Submission | None:
        """Returns the fence, with the index of the overtaken `submission`, or None if none makes a resend safe."""
        request, actions, key = submission.request, submission.actions, submission.request.session_key
        # Another trade key would reset the schedule number of a trade key's fence.
        if key is None or key.public_key != request.account_key or not is_ordered_nonce(request.nonce):
            return None
        has_cancel = contains_cancel(actions) or RevokeTradeKey in map(type, actions)
        if not has_cancel or not is_cancel_or_revocation_only(actions):
            return None
        if any(_revokes_later_key(submission, entry) for entry in successors):
            return None
        schedule = ScheduleCancelAll(INVALID_DEADLINE_MS)
        fence = sign_request(key, self._chain_id, [schedule], request.expiry_ms, request.nonce + 1)
        if fence.request_id in self._waiting_submissions:
            return None
        self._waiting_submissions[fence.request_id] = submission
        submission.awaits_fence = True
        return Submission(
            fence, submission.index, submission.start_time, submission.deadline, False, is_schedule_fence=True
        )

    def record_submission(self, later: Submission) -> None:
        """A waiting revocation of a key that `later` adds is left to expire."""
        for submission in self._waiting_submissions.values():
            submission.awaits_fence &= not _revokes_later_key(submission, later)

    def remove_fence(self, fence: Submission) -> Submission:
        """Returns the submission for which `fence` was created."""
        return self._waiting_submissions.pop(fence.request.request_id)
