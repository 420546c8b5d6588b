"""The undecided requests of one account, which move between validators together.

A validator gets a request only behind all of the account's earlier undecided requests, and executes them in that order.
A request executes at most once. So however the copies of several validators interleave, including those that a paused
validator releases later, each request first executes after its predecessors.

A refusal breaks such a sequence. The queue then sends nothing until the validator has answered every request, which
shows whether a later request has overtaken the refused one.
"""

import itertools
from collections import OrderedDict, deque
from dataclasses import dataclass, field

from furrow.actions import (
    AddTradeKey,
    RevokeTradeKey,
    ScheduleCancelAll,
    contains_cancel,
    contains_order,
    is_cancel_only,
)
from furrow.keys import KEY_BYTES
from furrow.nonces import is_earlier_in_session, is_ordered_nonce
from furrow.requests import Refused, Request, list_client_order_ids
from furrow.submission import Submission

# The timeouts double with each consecutive timeout, up to this factor.
MAX_BACKOFF_FACTOR = 64


def _are_dependent(first_ids: set[int] | None, second_ids: set[int] | None) -> bool:
    return first_ids is None or second_ids is None or not first_ids.isdisjoint(second_ids)


def _get_signer(request: Request) -> bytes:
    return request.encoded[:KEY_BYTES]


def _is_schedule_rejected(request: Request, schedule_nonces: dict[bytes, int], later_signers: set[bytes]) -> bool:
    """True if the chain rejects the schedule in `request` after the ordered ones with `schedule_nonces`, by signer.

    The owner's schedule number applies to every key. A trade key's applies only to itself, and another one resets it.
    """
    signers = {request.account_key, _get_signer(request)}
    if not later_signers <= signers:
        signers = {request.account_key}
    return any(is_earlier_in_session(request.nonce, schedule_nonces.get(signer, 0)) for signer in signers)


def _find_overtaken(candidates: list[Submission], successors: list[Submission]) -> dict[int, Submission]:
    """Returns, by index, each of `candidates` that depends on one of `successors` with a higher index."""
    if not candidates or not successors:
        return {}
    successor_indexes = {submission.index for submission in successors}
    overtaken, has_successor, has_later_schedule, has_ordered_successor = {}, False, False, False
    added_keys: set[bytes] = set()
    later_signers: set[bytes] = set()
    schedule_nonces: dict[bytes, int] = {}
    later_order_ids: set[int] | None = set()
    for submission in sorted(candidates + successors, key=lambda entry: -entry.index):
        order_ids = list_client_order_ids(submission.actions)
        has_schedule = ScheduleCancelAll in map(type, submission.actions)
        if submission.index in successor_indexes:
            has_successor, has_later_schedule = True, has_later_schedule or has_schedule
            later_signers.add(signer := _get_signer(submission.request))
            if has_schedule and is_ordered_nonce(submission.request.nonce):
                schedule_nonces.setdefault(signer, submission.request.nonce)
            added_keys.update(action.trade_key for action in submission.actions if type(action) is AddTradeKey)
            if is_ordered_nonce(submission.request.nonce) and not is_cancel_only(submission.actions):
                has_ordered_successor = True
            if order_ids is None or later_order_ids is None:
                later_order_ids = None
            else:
                later_order_ids |= order_ids
        elif is_cancel_only(action for action in submission.actions if type(action) is not RevokeTradeKey):
            revoked_keys = {action.trade_key for action in submission.actions if type(action) is RevokeTradeKey}
            # The chain executes the cancels and revocations beside a rejected schedule.
            is_rejected = _is_schedule_rejected(submission.request, schedule_nonces, later_signers)
            has_safe_cancel = is_rejected and (contains_cancel(submission.actions) or bool(revoked_keys))
            is_obsolete = has_schedule and has_later_schedule and not has_safe_cancel
            if is_obsolete or not revoked_keys.isdisjoint(added_keys):
                overtaken[submission.index] = submission
        elif has_successor and (_are_dependent(order_ids, later_order_ids) or (has_ordered_successor and order_ids)):
            overtaken[submission.index] = submission
    return overtaken


@dataclass(slots=True)
class AccountQueue:
    # By request id, in the order of submission.
    submissions: OrderedDict[bytes, Submission] = field(default_factory=OrderedDict)
    endpoint: str | None = None  # None until `retry_time`.
    retry_time: float = 0.0
    retry_after_s: float = 0.0
    backoff_factor: int = 1
    failure_count: int = 0
    # The endpoints that have declined a request since the last commit.
    excluded_endpoints: set[str] = field(default_factory=set)
    # The state of the attempt at `endpoint`. `declined` has None for `expired` and `unknown`.
    unanswered_ids: set[bytes] = field(default_factory=set)
    accepted_ids: set[bytes] = field(default_factory=set)
    declined: dict[bytes, Refused | None] = field(default_factory=dict)
    # Since the start of the latest attempt.
    has_unsent_cancel: bool = False
    has_refused_cancel: bool = False
    # Those that committed before an earlier request. They are dropped when that ends or times out.
    early_commits: deque[Submission] = field(default_factory=deque)
    # The earliest time at which overdue cancels are sent to further endpoints, and how often in a row they were.
    broadcast_time: float = 0.0
    broadcast_count: int = 0

    def get_oldest_submission(self) -> Submission:
        return next(iter(self.submissions.values()))

    def is_declined(self) -> bool:
        """True once `endpoint` has declined a request and answered all others."""
        return bool(self.declined) and not self.unanswered_ids

    def is_cancel_due(self) -> bool:
        """True if the delay before the next attempt would hold back a cancel only because of other requests."""
        return self.has_unsent_cancel and not self.has_refused_cancel

    def remove_submission(self, request_id: bytes) -> None:
        del self.submissions[request_id]
        self.unanswered_ids.discard(request_id)
        self.accepted_ids.discard(request_id)

    def record_commit(self, submission: Submission) -> None:
        oldest = self.get_oldest_submission()
        while self.early_commits and self.early_commits[0].index < oldest.index:
            self.early_commits.popleft()
        if submission.index > oldest.index:
            self.early_commits.append(submission)

    def prune_early_commits(self) -> None:
        """Keeps each signer's last schedule, which a resend could replace after a request of another trade key."""
        schedules = (entry for entry in self.early_commits if ScheduleCancelAll in map(type, entry.actions))
        by_signer = {_get_signer(entry.request): entry for entry in sorted(schedules, key=lambda entry: entry.index)}
        self.early_commits = deque(by_signer.values())

    def list_through_last_cancel(self, max_start_time: float) -> list[Submission]:
        """Returns the last cancel that was submitted by `max_start_time`, behind all of its predecessors."""
        entries = list(itertools.takewhile(lambda entry: entry.start_time <= max_start_time, self.submissions.values()))
        while entries and not is_cancel_only(entries[-1].actions):
            entries.pop()
        return entries

    def double_timeouts(self) -> None:
        self.backoff_factor = min(2 * self.backoff_factor, MAX_BACKOFF_FACTOR)

    def end_attempt(self) -> None:
        self.endpoint, self.retry_after_s = None, 0.0
        self.unanswered_ids, self.accepted_ids, self.declined = set(), set(), {}

    def list_overtaken_orders(self, committed: Submission) -> list[Submission]:
        """Returns the earlier requests with orders that a cancel in `committed`, which is queued, may cover."""
        if self.get_oldest_submission() is committed or not contains_cancel(committed.actions):
            return []
        earlier = itertools.takewhile(lambda submission: submission is not committed, self.submissions.values())
        later_ids = list_client_order_ids(committed.actions)
        orders = [submission for submission in earlier if contains_order(submission.actions)]
        return [entry for entry in orders if _are_dependent(list_client_order_ids(entry.actions), later_ids)]

    def list_overtaken_submissions(self) -> list[Submission]:
        """Returns the requests whose effect can depend on a later one that has committed, or was accepted instead.

        A late cancel or revocation is safer than a lost one, so it is listed only if it could undo a later
        ScheduleCancelAll or AddTradeKey.
        """
        refused = [
            self.submissions[key] for key, refusal in self.declined.items() if refusal and key in self.submissions
        ]
        accepted = [self.submissions[request_id] for request_id in self.accepted_ids]
        overtaken = _find_overtaken(refused, accepted)
        overtaken |= _find_overtaken(list(self.submissions.values()), list(self.early_commits))
        return list(overtaken.values())
