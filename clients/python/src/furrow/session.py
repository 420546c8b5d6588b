"""The client's side of one session, without I/O. docs/python-client.md states the resulting guarantee.

The chain executes a request only if `after` <= `current` < `number`, and then sets `current` to `number`. So any
version of any request can be sent anywhere, at any time. This module chooses `number`, `after` and the expiry.
"""

from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from furrow.actions import Sequence
from furrow.payload import NO_ACTIONS, CancelScope, EncodedActions
from furrow.requests import SignedRequest, draw_nonce, sign_body
from furrow.submission import Submission, Version

# With this many versions, a request gets another only if the latest one cannot execute.
MAX_VERSION_COUNT = 32
# The same holds among more undecided requests than this, where the signatures would cost more than a timeout.
MAX_RENEWED_REQUEST_COUNT = 512
# A version of only cancels has this share of `max_lifetime_ms`, so that a gateway that lags still accepts it.
CANCEL_LIFETIME_SHARE = 1 / 3
EXPIRY_REASON = "it expired without executing"
SUPERSEDED_REASON = "a later request of this client executed first"


class Clock(NamedTuple):
    local_time_ms: int
    block_time_ms: int  # Of the highest verified block.


def is_block_time_recent(clock: Clock, max_lifetime_ms: int) -> bool:
    """True if a request that is signed now has at least half of `max_lifetime_ms` until its deadline."""
    return clock.local_time_ms <= clock.block_time_ms + max_lifetime_ms // 2


@dataclass(frozen=True, slots=True)
class SessionOptions:
    chain_id: bytes
    max_lifetime_ms: int  # The chain also keeps a session's record for this long after its last execution.
    min_lifetime_ms: int  # Gateways refuse a request that has less left.
    # A request that is not cancel-only waits for its predecessor, so that it cannot end the retries of an order.
    waits_for_predecessor: bool = False
    # If it is set, the drafts reserve their numbers, which continue those of an earlier process.
    nonce: int | None = None


class _Predecessors:
    """The undecided requests that a later one may have to name as its `after`."""

    def __init__(self) -> None:
        self._cancel_numbers: dict[CancelScope, int] = {}  # The latest of each scope, in ascending order.
        self._last_number = 0

    def add_request(self, submission: Submission, block_time_ms: int) -> None:
        if not submission.is_abandoned:
            self._last_number = submission.number
        if submission.has_pending_cancels(block_time_ms):
            for scope in submission.cancel_scopes:
                self._cancel_numbers.pop(scope, None)
                self._cancel_numbers[scope] = submission.number

    def remove_oldest_request(self, submission: Submission) -> None:
        if self._last_number == submission.number:
            self._last_number = 0
        for scope in submission.payload.cancel_scopes:
            if self._cancel_numbers.get(scope) == submission.number:
                del self._cancel_numbers[scope]

    def choose_after(self, submission: Submission, actions: EncodedActions, waits_for_predecessor: bool) -> int:
        payload = submission.payload
        is_cancel_only = actions is submission.cancels or actions is NO_ACTIONS
        after = self._last_number if waits_for_predecessor and not is_cancel_only else 0
        for scope, number in reversed(self._cancel_numbers.items()):
            if actions is NO_ACTIONS or not payload.repeats_cancel(scope):
                return max(after, number)
        return after


class Session:
    """`nonce` is None for the session in which this client numbers the requests of `signer`.

    Any other instance holds exported requests of one session, or unordered requests.
    """

    def __init__(self, options: SessionOptions, signer: bytes, nonce: int | None = None) -> None:
        self.signer, self.is_own = signer, nonce is None
        if nonce is None:
            nonce = draw_nonce() if options.nonce is None else options.nonce
        self.nonce = nonce
        self.last_number = 0
        self.last_cancel_number = 0
        self._max_deadline_ms = 0
        self.proven_number = 0  # The highest with a receipt.
        # Those of which a version can still execute, in the order of submission.
        self.submissions: OrderedDict[Submission, None] = OrderedDict()
        self.is_closing = False
        self.is_revoked = False  # A later request revokes `signer`.
        self._options = options
        self._predecessors = _Predecessors()
        # They can no longer execute, and a receipt can still show that they never did.
        self._unproven: list[Submission] = []

    def can_sign(self, submission: Submission, clock: Clock) -> bool:
        """False if an earlier request could outlast the record that `submission` would leave."""
        return self._compute_deadline_ms(submission, clock) >= self._max_deadline_ms

    def sign_submission(self, submission: Submission, clock: Clock) -> bool:
        """Gives `submission` the next number. Returns False if it was signed elsewhere meanwhile."""
        min_number = submission.request.draft.number if submission.request.draft else 0
        submission.nonce, submission.number = self.nonce, max(self.last_number + 1, min_number)
        submission.deadline_ms = self._max_deadline_ms = self._compute_deadline_ms(submission, clock)
        submission.expiry_ms = min(submission.expiry_ms, submission.deadline_ms)
        submission.cancel_deadline_ms = min(submission.cancel_deadline_ms, submission.deadline_ms)
        actions = submission.payload.actions
        after = self._choose_after(submission, actions)
        signed = self._sign_actions(submission, actions, self._choose_expiry_ms(submission, actions, clock), after)
        if not submission.request.set_first_version(signed) and not submission.is_abandoned:
            return False
        submission.versions.append(Version(submission, signed, actions, after))
        return True

    def add_submission(self, submission: Submission, clock: Clock) -> None:
        """`submission` is signed, with a number above `last_number` or with none."""
        self.submissions[submission], submission.session = None, self
        self.last_number, self.is_closing = submission.number, False
        if submission.cancel_scopes:
            self.last_cancel_number = submission.number
        if not self.is_own:
            self._set_exported_deadlines(submission, clock)
        if submission.is_abandoned:
            self._update_substitute(submission, clock, needs_noop=False, needs_new_bytes=False)
        else:
            submission.current = submission.versions[-1]
        if self.is_own:
            self._predecessors.add_request(submission, clock.block_time_ms)

    def start_closing(self) -> None:
        """Lets the next `update_versions` sign substitutes, which decide all requests within one block."""
        self.is_closing = True
        for submission in self.submissions:
            if submission.key is not None and not submission.payload.is_cancel_only:
                submission.abandon_actions("a later request of another key, or an exported one, could not wait for it")

    def update_versions(self, clock: Clock, endpoint: str) -> list[Submission]:
        """Sets each request's `current` version before a resend to `endpoint`. Returns the abandoned requests."""
        self._predecessors = _Predecessors()
        self._unproven = [entry for entry in self._unproven if not entry.has_outcome]
        abandoned, noop_candidates = [], self._list_noop_candidates()
        # A version that waits for one of these numbers may have been skipped.
        resent_numbers: set[int] = set()
        is_small = len(self.submissions) <= MAX_RENEWED_REQUEST_COUNT
        for submission in list(self.submissions):
            version = submission.versions[-1]
            # Leaders drop the bytes that an uncommitted block holds, even if that block skips them.
            may_be_skipped = version.after in resent_numbers or (version.after > 0 and not version.holders)
            is_repeated = endpoint in version.endpoints and endpoint not in version.holders
            is_affordable = is_small and len(submission.versions) < MAX_VERSION_COUNT
            needs_new_bytes = is_affordable and version.unrefused_send_count > 0 and (may_be_skipped or is_repeated)
            self._limit_cancel_deadline(submission)
            if not submission.is_abandoned:
                self._update_version(submission, submission.payload.actions, clock, needs_new_bytes)
                if submission.current is None:
                    submission.abandon_actions(EXPIRY_REASON)
            if submission.is_abandoned:
                abandoned.append(submission)
                self._update_substitute(submission, clock, submission in noop_candidates, needs_new_bytes)
            if submission.number and submission.current is not None and not submission.current.holders:
                resent_numbers.add(submission.number)
            self._predecessors.add_request(submission, clock.block_time_ms)
        return abandoned

    def apply_receipt(self, executed: Submission, time_ms: int, read_previous: Callable[[], int]) -> list[Submission]:
        """Returns the other requests that can no longer execute. `read_previous` decodes the `previous_number`."""
        if not executed.number:
            self.submissions.pop(executed, None)
            executed.remove_from_queue("")
            return []
        self.proven_number = max(self.proven_number, executed.number)
        while self.submissions and (submission := next(iter(self.submissions))).number <= executed.number:
            del self.submissions[submission]
            self._predecessors.remove_oldest_request(submission)
            submission.remove_from_queue(SUPERSEDED_REASON)
            self._unproven.append(submission)
        others = [entry for entry in self._unproven if entry is not executed]
        previous_number = read_previous() if others else 0
        for entry in others:
            entry.is_disproved = previous_number < entry.number <= executed.number and self.is_covered(entry, time_ms)
        self._unproven = [entry for entry in others if not (entry.is_disproved or entry.has_outcome)]
        return others

    def apply_substitute_receipt(
        self, replaced: Submission, time_ms: int, read_previous: Callable[[], int]
    ) -> list[Submission]:
        """Like `apply_receipt`, for a version of `replaced` without all of its actions."""
        others = self.apply_receipt(replaced, time_ms, read_previous)
        replaced.is_disproved = self.is_covered(replaced, time_ms)
        return others

    def is_covered(self, submission: Submission, time_ms: int) -> bool:
        """True if the session's record at the block time `time_ms` exists whenever `submission` can execute."""
        return time_ms <= submission.deadline_ms <= time_ms + self._options.max_lifetime_ms

    def _compute_deadline_ms(self, submission: Submission, clock: Clock) -> int:
        """Returns a time until which the session's record stays if `submission` executes.

        It executes after the verified block, and at most `max_lifetime_ms` before its expiry.
        """
        max_lifetime_ms = self._options.max_lifetime_ms
        if is_block_time_recent(clock, max_lifetime_ms):
            return clock.block_time_ms + max_lifetime_ms
        expiry_ms = submission.cancel_deadline_ms if submission.cancel_scopes else submission.expiry_ms
        return min(expiry_ms, clock.local_time_ms + max_lifetime_ms // 2)

    def _set_exported_deadlines(self, submission: Submission, clock: Clock) -> None:
        """Unless its bytes have left this process, it executes after the verified block, like an unsigned request."""
        if submission.number and submission.can_renew_cancels():
            submission.deadline_ms = max(submission.deadline_ms, self._compute_deadline_ms(submission, clock))
        limit_ms = max(submission.deadline_ms, submission.expiry_ms)
        submission.cancel_deadline_ms = min(submission.cancel_deadline_ms, limit_ms)

    def _limit_cancel_deadline(self, submission: Submission) -> None:
        """An exported request of only cancels is not signed again."""
        if submission.request.is_exported and submission.cancels is submission.payload.actions:
            submission.stop_renewing_cancels()

    def _list_noop_candidates(self) -> set[Submission]:
        """Any later receipt is a proof, so only the newest request needs one, and those that a fixed `after` names."""
        fixed = (entry for entry in self.submissions if not (self.is_own and self._is_renewable(entry)))
        named_numbers = {entry.current.after for entry in fixed if entry.current is not None}
        candidates = {entry for entry in self.submissions if entry.number in named_numbers}
        in_flight = (entry for entry in self.submissions if entry.current and entry.current.actions is NO_ACTIONS)
        newest = next((entry for entry in in_flight if not entry.has_outcome), next(reversed(self.submissions), None))
        if newest is not None and (self.is_closing or (not newest.has_outcome and newest.list_undecided_versions())):
            candidates.add(newest)
        return candidates

    def _is_renewable(self, submission: Submission) -> bool:
        return submission.is_abandoned or (submission.payload.is_renewable and not submission.request.is_exported)

    def _update_substitute(self, submission: Submission, clock: Clock, needs_noop: bool, needs_new_bytes: bool) -> None:
        submission.current = None
        if submission.has_pending_cancels(clock.block_time_ms):
            if submission.cancels is not submission.payload.actions:
                self._update_version(submission, submission.cancels, clock, needs_new_bytes)
        elif needs_noop:
            self._update_version(submission, NO_ACTIONS, clock, needs_new_bytes)
        if submission.current is None and not submission.can_take_effect(clock.block_time_ms):
            self._remove_submission(submission)

    def _remove_submission(self, submission: Submission) -> None:
        del self.submissions[submission]
        submission.remove_from_queue(EXPIRY_REASON)
        if submission.number and not submission.has_outcome:
            self._unproven.append(submission)

    def _choose_after(self, submission: Submission, actions: EncodedActions) -> int:
        if not self.is_own:
            return submission.versions[-1].after
        return self._predecessors.choose_after(submission, actions, self._options.waits_for_predecessor)

    def _update_version(
        self, submission: Submission, actions: EncodedActions, clock: Clock, needs_new_bytes: bool
    ) -> None:
        """Sets `current` to a version with `actions` that gateways accept, or to None if there can be none."""
        version, min_expiry_ms = submission.versions[-1], max(clock) + self._options.min_lifetime_ms
        is_usable = version.actions is actions and version.expiry_ms >= min_expiry_ms and not version.is_void
        submission.current = version if is_usable else None
        if submission.key is None or not submission.number or not self._is_renewable(submission):
            return
        after = self._choose_after(submission, actions)
        is_after_obsolete = version.after > max(after, self.proven_number) and not version.holders
        if is_usable and not needs_new_bytes and not is_after_obsolete:
            return
        expiry_ms = self._choose_expiry_ms(submission, actions, clock)
        used_expiries_ms = {entry.expiry_ms for entry in submission.versions}
        while expiry_ms in used_expiries_ms:
            expiry_ms -= 1
        # Without a recent block, an earlier version could outlast the record that the new one would leave.
        min_record_expiry_ms = max(expiry_ms, clock.block_time_ms + self._options.max_lifetime_ms)
        if expiry_ms < min_expiry_ms or submission.deadline_ms > min_record_expiry_ms:
            return
        signed = self._sign_actions(submission, actions, expiry_ms, after)
        if submission.is_abandoned or submission.request.add_version(signed):
            if version.actions is not actions:
                submission.declining_endpoints, submission.retry_count = frozenset(), 0
            submission.current = Version(submission, signed, actions, after)
            submission.versions.append(submission.current)

    def _choose_expiry_ms(self, submission: Submission, actions: EncodedActions, clock: Clock) -> int:
        if actions is not NO_ACTIONS and actions is not submission.cancels:
            return submission.expiry_ms
        if submission.deadline_ms > clock.block_time_ms + self._options.max_lifetime_ms and actions is not NO_ACTIONS:
            return min(submission.deadline_ms, submission.cancel_deadline_ms)
        limit_ms = submission.deadline_ms if actions is NO_ACTIONS else submission.cancel_deadline_ms
        lifetime_ms = int(CANCEL_LIFETIME_SHARE * self._options.max_lifetime_ms)
        return min(limit_ms, max(clock) + lifetime_ms)

    def _sign_actions(
        self, submission: Submission, actions: EncodedActions, expiry_ms: int, after: int
    ) -> SignedRequest:
        assert submission.key is not None
        sequence = Sequence(self._get_version_number(submission), after)
        return sign_body(submission.key, self._options.chain_id, actions, expiry_ms, submission.nonce, sequence)

    def _get_version_number(self, submission: Submission) -> int:
        return submission.number
