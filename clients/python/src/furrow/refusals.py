"""What each refusal implies for a request, and the error of a request that did not execute."""

from furrow.request_errors import RequestError, RequestExpiredError, RequestRefusedError
from furrow.submission import Submission

# No block can execute such bytes, so f + 1 of these refusals are as final as f + 1 reports of the expiry.
INVALID_REQUEST_REFUSALS = {"malformed", "too_large", "invalid_signature"}
# A retry cannot cure these.
PERMANENT_REFUSALS = {*INVALID_REQUEST_REFUSALS, "expiry_too_soon", "unknown_account"}
OUTAGE_REFUSALS = {"no_quorum", "consensus_stalled", "recovering", "syncing"}
# What a node without a quorum answers to a submission. Its status has no retry time.
OUTAGE_RETRY_AFTER_MS = 500
OUTAGE_MESSAGE = "the node's status has this refusal, so the request was not sent to it"
# The retry time of a request that the account's allowance will never cover.
INFINITE_RETRY_AFTER_S = (2**32 - 1) / 1000
_REMEDIES = {
    "malformed": "the request was not built by sign_actions",
    "too_large": "split the actions into several requests",
    "invalid_signature": "the request was changed after it was signed",
    "expiry_too_soon": "check order_lifetime_s, request_lifetime_s and this machine's clock",
    "expiry_too_late": "check expiry_ms and this machine's clock",
    "unknown_account": "deposit collateral first, or transfer some to a subaccount; a trade key needs AddTradeKey, "
    "and signs as key.as_trade_key(owner)",
}


def describe_failure(submission: Submission, reason: str) -> str:
    if refusal := submission.last_refusal:
        if refusal.code in _REMEDIES:
            reason += f" ({_REMEDIES[refusal.code]})"
        source = f" from {refusal.endpoint}" if refusal.endpoint else ""
        reason += f"; the last refusal was {refusal.code}{source}: {refusal.message}"
    return f"{submission.request.describe_ids()}: {reason}"


def make_failure_error(submission: Submission, now: float) -> RequestError:
    """Requires that no version with all actions has executed or can execute."""
    refusal, reason = submission.last_refusal, submission.failure_reason
    if refusal is None or submission.accepting_endpoint is not None:
        return RequestExpiredError(describe_failure(submission, reason), submission.request)
    retry_after_s = None
    if refusal.retry_after_s == INFINITE_RETRY_AFTER_S:
        reason += " (deposit collateral, or send fewer actions)"
    elif refusal.code not in _REMEDIES:
        elapsed_s = now - submission.refusal_time if any(entry.was_sent for entry in submission.versions) else 0
        retry_after_s = round(max(0.0, refusal.retry_after_s - elapsed_s), 3)
        reason += f" (retry after {retry_after_s} s)"
    return RequestRefusedError(describe_failure(submission, reason), submission.request, refusal.code, retry_after_s)
