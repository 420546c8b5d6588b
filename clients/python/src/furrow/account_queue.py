"""The undecided requests of one account, which move between validators together.

A validator gets a request only behind all of the account's earlier undecided requests, and executes them in that order.
A request executes at most once. So however the copies of several validators interleave, including those that a paused
validator releases later, each request first executes after its predecessors.

A refusal breaks such a sequence. The queue then sends nothing until the validator has answered every request, which
shows whether a later request has overtaken the refused one.
"""

import itertools
from collections import OrderedDict
from dataclasses import dataclass, field

from furrow.actions import contains_cancel, contains_order
from furrow.requests import Refused, list_client_order_ids
from furrow.submission import Submission

# The timeouts double with each consecutive timeout, up to this factor.
MAX_BACKOFF_FACTOR = 64


def _are_dependent(first_ids: set[int] | None, second_ids: set[int] | None) -> bool:
    return first_ids is None or second_ids is None or not first_ids.isdisjoint(second_ids)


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

    def double_timeouts(self) -> None:
        self.backoff_factor = min(2 * self.backoff_factor, MAX_BACKOFF_FACTOR)

    def end_attempt(self) -> None:
        self.endpoint, self.retry_after_s = None, 0.0
        self.unanswered_ids, self.accepted_ids, self.declined = set(), set(), {}

    def list_overtaken_orders(self, committed: Submission) -> list[Submission]:
        """Returns the earlier requests with orders that a cancel in `committed`, which is queued, may cover."""
        if self.get_oldest_submission() is committed or not contains_cancel(committed.request.actions):
            return []
        earlier = itertools.takewhile(lambda submission: submission is not committed, self.submissions.values())
        later_ids = list_client_order_ids(committed.request)
        orders = [submission for submission in earlier if contains_order(submission.request.actions)]
        return [entry for entry in orders if _are_dependent(list_client_order_ids(entry.request), later_ids)]

    def list_overtaken_submissions(self) -> list[tuple[Submission, Refused]]:
        """Returns the refused requests whose effect can depend on a later request that the validator has accepted."""
        if not self.declined or not self.accepted_ids:
            return []
        overtaken, is_overtaken = [], False
        later_order_ids: set[int] | None = set()
        for request_id, submission in reversed(self.submissions.items()):
            if request_id in self.accepted_ids:
                is_overtaken = True
                order_ids = list_client_order_ids(submission.request)
                if order_ids is None or later_order_ids is None:
                    later_order_ids = None
                else:
                    later_order_ids |= order_ids
            elif is_overtaken and (refusal := self.declined.get(request_id)):
                order_ids = list_client_order_ids(submission.request)
                if _are_dependent(order_ids, later_order_ids):
                    overtaken.append((submission, refusal))
        return overtaken
