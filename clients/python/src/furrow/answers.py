"""Applies the validators' answers to the requests that they name."""

import time
from collections.abc import Iterable, Iterator
from functools import partial

from furrow import frames
from furrow.account_sender import AccountSender
from furrow.endpoints import LatencyEstimator
from furrow.errors import ProofError, ProtocolError
from furrow.events import EVENT_CODEC, RECEIPT_CODEC, SessionAdvanced
from furrow.monitor import ChainMonitor
from furrow.outcomes import OutcomeTracker, retract_pending_result, send_update
from furrow.payload import NO_ACTIONS
from furrow.proof_records import EventProof
from furrow.proofs import ProofVerifier
from furrow.refusals import INVALID_REQUEST_REFUSALS, PERMANENT_REFUSALS
from furrow.request_connection import RequestConnectionPool
from furrow.requests import Request, SignedRequest
from furrow.results import Accepted, PendingEvents, Refused, Result, omit_session_event
from furrow.session import EXPIRY_REASON
from furrow.submission import Submission, Version
from furrow.transport import COMMIT_INTERVAL_COUNT, Transport

MIN_RESULT_TIMEOUT_S = 0.2
# A deposit or a trade key that is still being committed gets at least this long to reach the validators.
MIN_ACCOUNT_GRACE_S = 1.0
MAX_REFUSAL_MESSAGE_LENGTH = 500


def _read_previous_number(result: Result) -> int:
    """Returns a number that disproves nothing if the receipt has no SessionAdvanced."""
    events = EVENT_CODEC.iterate_values(result.encoded_events)
    return next((event.previous_number for event in events if isinstance(event, SessionAdvanced)), 1 << 64)


class AnswerHandler:
    def __init__(
        self,
        transport: Transport,
        verifier: ProofVerifier,
        monitor: ChainMonitor,
        pool: RequestConnectionPool,
        outcomes: OutcomeTracker,
        senders: dict[bytes, AccountSender],
    ) -> None:
        self.changed_accounts: set[bytes] = set()  # The caller empties it.
        self._transport = transport
        self._verifier = verifier
        self._monitor = monitor
        self._pool = pool
        self._outcomes = outcomes
        self._senders = senders
        self._block_interval_s = transport.genesis.block_interval_ms / 1000
        self._commit_latency = LatencyEstimator()

    def get_result_timeout_s(self) -> float:
        bound_s = self._commit_latency.get_upper_bound_s(2 * COMMIT_INTERVAL_COUNT * self._block_interval_s)
        return max(MIN_RESULT_TIMEOUT_S, bound_s)

    def handle_frame(self, endpoint: str, frame: frames.ServerFrame) -> None:
        match frame:
            case frames.CommittedFrame():
                self._handle_committed(endpoint, frame)
            case frames.AcceptedFrame():
                for version in self._find_versions(frame.request_ids):
                    if self._is_reported(version, endpoint) and version.submission.accepting_endpoint != endpoint:
                        version.submission.accepting_endpoint = endpoint
                        send_update(version.submission, Accepted(endpoint))
            case frames.PendingFrame():
                self._handle_pending(endpoint, frame)
            case frames.RetractedFrame():
                for submission in self._outcomes.submissions.values():
                    if submission.pending_block_id == frame.block_id and self._find_sender(submission, endpoint):
                        retract_pending_result(submission)
            case frames.RefusedFrame() if not frame.request_ids:
                raise ProtocolError(f"the validator refused a frame with {frame.code}: {frame.message:.200}")
            case frames.RefusedFrame():
                message = frame.message[:MAX_REFUSAL_MESSAGE_LENGTH]
                refusal = Refused(endpoint, frame.code, message, frame.retry_after_ms / 1000)
                for version in self._find_versions(frame.request_ids):
                    self._handle_refused(version, refusal)
            case frames.ExpiredFrame():
                for version in self._find_versions(frame.request_ids):
                    self._handle_expired(version, endpoint)
            case frames.UnknownFrame() | frames.SkippedFrame():
                for version in self._find_versions(frame.request_ids):
                    self._handle_declined(version, endpoint)
            case _:
                raise ProtocolError(f"unexpected {type(frame).__name__} on a connection without subscriptions")

    def _find_versions(self, request_ids: Iterable[bytes]) -> Iterator[Version]:
        return filter(None, map(self._pool.versions.get, request_ids))

    def _find_sender(self, submission: Submission, endpoint: str) -> AccountSender | None:
        """Returns the sender of `submission` if its current attempt is at `endpoint`."""
        sender = self._senders.get(submission.account_key)
        return sender if sender is not None and sender.endpoint == endpoint else None

    def _is_reported(self, version: Version, endpoint: str) -> bool:
        """True if `on_update` gets the progress that `endpoint` claims for `version`."""
        is_current = endpoint in version.holders and not version.is_substitute
        return is_current and self._find_sender(version.submission, endpoint) is not None

    def _handle_committed(self, endpoint: str, frame: frames.CommittedFrame) -> None:
        proof = EventProof(frame.finality, frame.pages)
        header, receipts = self._verifier.verify_receipts(proof)
        now = earliest_start_time = time.monotonic()
        for receipt in receipts:
            if receipt.request_id is None or (version := self._pool.versions.get(receipt.request_id)) is None:
                continue
            submission = version.submission
            if submission.pending_block_id == header.block_id and not version.is_substitute:
                submission.pending_block_id = None
            if sender := self._find_sender(submission, endpoint):
                # A request that had executed before it was sent is answered at once, without `accepted`.
                if submission.accepting_endpoint == endpoint:
                    earliest_start_time = min(earliest_start_time, submission.start_time)
                sender.record_commit()
            request = submission.request
            result = Result(receipt.request_id, header.height, header.time_ms, receipt.encoded_events, proof, request)
            self._apply_result(version, result)
        for version in self._find_versions(set(frame.request_ids).difference(entry.request_id for entry in receipts)):
            raise ProofError(f"the proof has no receipt for request {version.request_id.hex()}")
        if earliest_start_time < now:
            # The limit keeps one outage from lengthening the timeouts of the requests after it.
            self._commit_latency.add_sample(min(now - earliest_start_time, self.get_result_timeout_s()))
            self._monitor.record_new_result(header.height)
            if self._monitor.is_late(header.height):
                self._transport.ranking.demote_endpoint(endpoint)

    def _apply_result(self, version: Version, result: Result) -> None:
        submission = version.submission
        self.changed_accounts.add(submission.account_key)
        if submission.session is not None:
            read_previous = partial(_read_previous_number, result)
            session = submission.session
            apply_receipt = session.apply_substitute_receipt if version.is_substitute else session.apply_receipt
            for other in apply_receipt(submission, result.time_ms, read_previous):
                self._outcomes.check_abandoned(other)
        elif submission.is_queued:  # It was exported, and has executed while it waited here.
            self._senders[submission.account_key].queue.drop_waiting(submission, "")
        if version.is_substitute and submission.session is not None:
            result.request = Request(version.request_id, version.encoded)
            self._outcomes.check_abandoned(submission, None if version.actions is NO_ACTIONS else result)
        else:
            submission.request.executed_version = SignedRequest(version.request_id, version.encoded)
            submission.result = result
            self._outcomes.report_outcome(submission, result)

    def _handle_pending(self, endpoint: str, frame: frames.PendingFrame) -> None:
        for receipt in RECEIPT_CODEC.decode_values(frame.receipts):
            version = self._pool.versions.get(receipt.request_id or b"")
            if version is None or not self._is_reported(version, endpoint):
                continue
            if any(waiter.on_update for waiter in version.submission.waiters):
                events = omit_session_event(EVENT_CODEC.decode_values(receipt.encoded_events))
                retract_pending_result(version.submission)
                version.submission.pending_block_id = frame.block_id
                send_update(version.submission, PendingEvents(frame.height, frame.block_id, events))

    def _handle_refused(self, version: Version, refusal: Refused) -> None:
        submission, endpoint, now = version.submission, refusal.endpoint, time.monotonic()
        if endpoint not in version.endpoints:
            return
        version.unrefused_send_count = max(0, version.unrefused_send_count - 1)
        if refusal.code == "superseded":  # If that is true, a receipt decides the request. Otherwise it times out.
            if sender := self._senders.get(submission.account_key):
                sender.watch_earlier_versions(submission, endpoint)
            return
        if refusal.code == "rate_limited" and submission.cancel_scopes and submission.is_queued:
            self._senders[submission.account_key].has_stalled_cancels = True
        # Every refused request gets expiry_too_soon in the end, which would hide the cause.
        is_aged = now - submission.start_time > version.expiry_ms / 1000 - time.time()
        if not version.is_substitute and not (refusal.code == "expiry_too_soon" and is_aged):
            submission.last_refusal, submission.refusal_time = refusal, now
            if self._is_reported(version, endpoint):
                submission.accepting_endpoint = None
                send_update(submission, refusal)
            if refusal.code in INVALID_REQUEST_REFUSALS and self._add_void_report(version, endpoint):
                submission.cancel_deadline_ms = -1
                submission.abandon_actions(f"{len(version.void_reporters)} endpoints refused it")
            elif version.holders <= {endpoint} and version is submission.current:
                self._count_refusal(submission, refusal, now)
        self._handle_declined(version, endpoint, refusal.retry_after_s)

    def _count_refusal(self, submission: Submission, refusal: Refused, now: float) -> None:
        """Abandons `submission` once retries cannot help it, or would delay an order or a cancel."""
        transport, is_permanent = self._transport, refusal.code in PERMANENT_REFUSALS
        grace_s = max(MIN_ACCOUNT_GRACE_S, COMMIT_INTERVAL_COUNT * self._block_interval_s)
        if refusal.code == "unknown_account" and now < submission.start_time + grace_s:
            return
        payload = submission.payload
        # A nearly full disk lasts, and admits the cancels alone.
        withholds_cancels = (
            refusal.code == "disk_full" and bool(submission.cancel_scopes) and not payload.is_cancel_only
        )
        is_retried = transport.settings.retry_refused_orders or not payload.has_order
        if is_retried and not (is_permanent or withholds_cancels):
            return
        submission.refusing_endpoints |= {refusal.endpoint}
        if (count := len(submission.refusing_endpoints)) >= transport.agreement_count:
            reason = f"{count} endpoints refused it"
        elif is_permanent or any(self._pool.iterate_responsive_endpoints(submission.refusing_endpoints)):
            return
        else:
            reason = "no endpoint accepted it"
        submission.failure_reason = reason
        if not payload.is_cancel_only:
            submission.abandon_actions(reason)
        if is_permanent and count >= transport.confirmation_count:
            submission.stop_renewing_cancels()
        elif is_permanent and refusal.code != "expiry_too_soon":  # These endpoints would refuse a no-op too.
            reason += f", but {transport.confirmation_count} are needed to confirm that"
            self._outcomes.report_unknown(submission, reason)

    def _add_void_report(self, version: Version, endpoint: str) -> bool:
        version.void_reporters |= {endpoint}
        version.is_void = len(version.void_reporters) >= self._transport.confirmation_count
        return version.is_void

    def _handle_expired(self, version: Version, endpoint: str) -> None:
        submission, genesis = version.submission, self._transport.genesis
        if self._add_void_report(version, endpoint) and version is submission.current:
            version.holders &= {endpoint}
            if not submission.payload.is_cancel_only or submission.request.is_exported:
                reason = EXPIRY_REASON
                if (lifetime_s := version.expiry_ms / 1000 - time.time()) > genesis.max_clock_skew_ms / 1000:
                    reason += f"; this machine's clock is at least {lifetime_s:.0f} s behind the chain's"
                submission.abandon_actions(reason)
        self._handle_declined(version, endpoint)

    def _handle_declined(self, version: Version, endpoint: str, retry_after_s: float = 0.0) -> None:
        submission, was_holder = version.submission, endpoint in version.holders
        version.holders.discard(endpoint)
        self.changed_accounts.add(submission.account_key)
        if was_holder and version is submission.current:
            is_new_decline = endpoint not in submission.declining_endpoints
            submission.declining_endpoints |= {endpoint}
            if not version.holders:
                sender = self._senders[submission.account_key]
                sender.schedule_retry(submission, is_new_decline, retry_after_s, time.monotonic())
        if submission.is_abandoned:
            self._outcomes.check_abandoned(submission)
