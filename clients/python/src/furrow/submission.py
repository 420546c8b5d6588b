"""One submitted request, and what the validators' answers establish about it.

A proof establishes that it executed, or that it never will. Any other answer is a claim, which counts once f + 1
endpoints make it. A refusal establishes nothing, because a faulty validator can refuse a request and still propose it.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from furrow.actions import ACTION_CODEC, RevokeTradeKey, ScheduleCancelAll
from furrow.keys import Key
from furrow.payload import CancelScope, EncodedActions, Payload, get_cancel_scope
from furrow.requests import MAX_ACTIONS, Request, SignedRequest
from furrow.results import Refused, Result
from furrow.waiter import Waiter


class ReceiptHandler(Protocol):
    """The part of a Session that the answers to its submissions need."""

    def apply_receipt(
        self, executed: "Submission", time_ms: int, read_previous: Callable[[], int]
    ) -> list["Submission"]: ...

    def apply_substitute_receipt(
        self, replaced: "Submission", time_ms: int, read_previous: Callable[[], int]
    ) -> list["Submission"]: ...


class Version:
    """One signed form of a submission. A *substitute* has only its cancels, or as a *no-op* no action."""

    __slots__ = (
        "actions",
        "after",
        "encoded",
        "endpoints",
        "expiry_ms",
        "holders",
        "is_void",
        "request_id",
        "submission",
        "unrefused_send_count",
        "void_reporters",
        "was_sent",
    )

    def __init__(self, submission: "Submission", signed: SignedRequest, actions: EncodedActions, after: int) -> None:
        self.submission, self.actions, self.after = submission, actions, after
        self.request_id, self.encoded, self.expiry_ms = signed.request_id, signed.encoded, signed.expiry_ms
        self.endpoints: set[str] = set()  # Those for which it was ever queued, to be submitted or watched.
        self.holders: set[str] = set()  # Those that are still expected to get it committed.
        self.was_sent = False
        self.unrefused_send_count = 0
        self.void_reporters: frozenset[str] = frozenset()  # Those that have reported it as expired or invalid.
        self.is_void = False  # They include a correct one.

    @property
    def is_substitute(self) -> bool:
        return self.actions is not self.submission.payload.actions

    def may_have_executed(self) -> bool:
        return not self.is_void and (self.was_sent or bool(self.holders) or self.submission.request.may_be_held)


@dataclass(slots=True, eq=False)
class Submission:
    """Times without a unit are those of `time.monotonic`."""

    request: Request
    payload: Payload
    key: Key | None  # Without it, the client can sign no substitute.
    signer: bytes
    start_time: float
    expiry_ms: int
    cancel_deadline_ms: int  # Its cancels are retried, and later requests wait for them, until this block time.
    account_key: bytes = field(init=False)
    # The cancels of `payload` that are not void, and their scopes.
    cancels: EncodedActions = field(init=False)
    cancel_scopes: frozenset[CancelScope] = field(init=False)
    void_expiry_ms: int = -1  # Until this block time, a version with void cancels can execute.
    session: ReceiptHandler | None = None  # None while it waits in the queue of its account.
    index: int = 0  # In its account's order of submission.
    nonce: int = 0
    number: int = 0  # 0 if it is unordered or not yet signed.
    deadline_ms: int = 0  # No later receipt disproves it, and the client signs no version with a later expiry.
    versions: list[Version] = field(default_factory=list)
    current: Version | None = None  # The one that is being sent.
    is_queued: bool = True  # Later requests of its account can depend on it.
    has_capacity: bool = False  # It does not wait for `max_in_flight_requests`.
    is_expedited: bool = False  # A revocation that waits for no other session.
    is_abandoned: bool = False  # Only substitutes are still sent.
    is_disproved: bool = False
    failure_reason: str = ""
    has_outcome: bool = False
    result: Result | None = None
    waiters: list[Waiter] = field(default_factory=list)
    pending_block_id: bytes | None = None
    send_time: float = 0.0
    accepting_endpoint: str | None = None  # None again after a later refusal.
    last_refusal: Refused | None = None
    refusal_time: float = 0.0
    refusing_endpoints: frozenset[str] = frozenset()  # With a refusal that counts toward abandoning it.
    declining_endpoints: frozenset[str] = frozenset()  # With any negative answer to its current actions.
    retry_count: int = 0

    def __post_init__(self) -> None:
        self.account_key = self.request.account_key
        self.cancels, self.cancel_scopes = self.payload.cancels, self.payload.cancel_scopes

    def abandon_actions(self, reason: str) -> None:
        """Ends the sending of all but its cancels. The first reason is reported."""
        if self.request.may_be_held and not (self.versions or self.is_abandoned):
            self.request.export_versions()  # Another client can have it, and sign it later.
        self.load_versions_if_exported()
        self.is_abandoned, self.failure_reason = True, self.failure_reason or reason

    def remove_from_queue(self, reason: str) -> None:
        self.abandon_actions(reason)
        self.is_queued, self.current = False, None

    def list_undecided_versions(self) -> list[Version]:
        """Returns those with all of the actions that have executed or can execute, as far as the client knows."""
        if self.is_disproved:
            return []
        return [version for version in self.versions if not version.is_substitute and version.may_have_executed()]

    def has_pending_cancels(self, block_time_ms: int) -> bool:
        return bool(self.cancel_scopes) and block_time_ms <= self.cancel_deadline_ms

    def has_revocation(self) -> bool:
        return any(cancel_type is RevokeTradeKey for cancel_type, _ in self.cancel_scopes)

    def can_take_effect(self, block_time_ms: int) -> bool:
        """A void cancel counts, because it would remove a later order with its id."""
        has_cancels = self.has_pending_cancels(block_time_ms) or block_time_ms <= self.void_expiry_ms
        return has_cancels or self.can_execute_fully(block_time_ms)

    def can_change_state(self, block_time_ms: int) -> bool:
        """Like `can_take_effect`, provided that no later order executes."""
        return self.has_pending_cancels(block_time_ms) or self.can_execute_other_actions(block_time_ms)

    def can_execute_other_actions(self, block_time_ms: int) -> bool:
        """True if any action that is not a cancel can still execute."""
        return not self.payload.is_cancel_only and self.can_execute_fully(block_time_ms)

    def can_renew_cancels(self) -> bool:
        """True if no version has left this process, so that the next verified block sets the cancels' deadline."""
        is_final = self.payload.is_cancel_only and self.request.is_exported
        return bool(self.cancel_scopes) and self.key is not None and not (is_final or self.request.may_be_held)

    def remove_void_cancels(self, is_void: Callable[[CancelScope], bool], reason: str) -> None:
        """If it has any, it is abandoned, and its substitutes have only the other cancels."""
        scopes = frozenset(scope for scope in self.cancel_scopes if not is_void(scope))
        if scopes != self.cancel_scopes:
            self.abandon_actions(reason)
            cancels = ACTION_CODEC.decode_values(self.cancels.data)
            self.cancels = EncodedActions([cancel for cancel in cancels if get_cancel_scope(cancel) in scopes])
            self.cancel_scopes = scopes
            self.void_expiry_ms = max((version.expiry_ms for version in self.versions), default=-1)

    def can_execute_fully(self, block_time_ms: int) -> bool:
        if not self.is_abandoned:
            return True
        return any(block_time_ms <= version.expiry_ms for version in self.list_undecided_versions())

    def repeat_schedule(self, earlier: "Submission") -> None:
        """Appends the schedule of `earlier` to this cancel-only request, unless that is signed or full."""
        if self.request.draft is None or self.request.get_versions() or self.payload.actions.count == MAX_ACTIONS:
            return
        schedules = [cancel for cancel in earlier.payload.decode_cancels() if type(cancel) is ScheduleCancelAll]
        self.request.appended_action_index = self.payload.actions.count
        self.payload = self.request.draft.payload = Payload([*self.payload.decode_cancels(), schedules[-1]])
        self.cancels, self.cancel_scopes = self.payload.cancels, self.payload.cancel_scopes

    def stop_renewing_cancels(self) -> None:
        self.cancel_deadline_ms = min(self.cancel_deadline_ms, max(version.expiry_ms for version in self.versions))

    def load_versions_if_exported(self) -> None:
        """The caller can export a request while it waits. After its failure, that no longer concerns its cancels."""
        if not self.versions and not self.is_abandoned and self.request.get_versions():
            self.load_exported_versions()

    def load_exported_versions(self) -> None:
        """For a request that was signed before its admission."""
        for signed in self.request.export_versions() if self.request.may_be_held else self.request.get_versions():
            body, sequence = signed.decode_body()
            self.nonce, self.number = body.nonce, sequence.number if sequence else 0
            self.versions.append(Version(self, signed, self.payload.actions, sequence.after if sequence else 0))
        expiries_ms = [version.expiry_ms for version in self.versions]
        self.expiry_ms = max(expiries_ms)
        # The record of a session outlasts the expiry of each request that has executed in it.
        self.deadline_ms = min(expiries_ms)


def make_submission(request: Request, default_key: Key | None, now: float) -> Submission:
    if request.was_submitted:
        request.may_be_held = True
    request.was_submitted = True
    if (draft := request.draft) is not None:
        signer = draft.key.public_key
        submission = Submission(request, draft.payload, draft.key, signer, now, draft.expiry_ms, draft.cancel_expiry_ms)
    else:
        body, _ = request.get_versions()[0].decode_body()
        is_signer = default_key is not None and (default_key.public_key, default_key.owner) == (body.signer, body.owner)
        key = default_key if is_signer else None
        submission = Submission(request, Payload(body.actions), key, body.signer, now, body.expiry_ms, body.expiry_ms)
    if request.get_versions() or not submission.payload.is_ordered:
        request.export_versions()
        submission.load_exported_versions()
    return submission
