"""Checks the order of one client's requests against what a chain executed. It shares no logic with the clients."""

import itertools
from dataclasses import dataclass, field

import furrow
from furrow.actions import Sequence
from furrow.keys import SIGNATURE_BYTES
from furrow.requests import REQUEST_BODY_CODEC

ORDER_CANCEL_TYPES = (furrow.CancelOrder, furrow.CancelOrderById, furrow.CancelAllInMarket, furrow.CancelAll)
CANCEL_TYPES = (*ORDER_CANCEL_TYPES, furrow.ScheduleCancelAll, furrow.RevokeTradeKey)


@dataclass
class DecodedRequest:
    signer: bytes
    nonce: int
    number: int
    after: int
    expiry_ms: int
    actions: list
    signature: bytes = field(repr=False)

    @property
    def position(self):
        return self.signer, self.nonce, self.number


def decode_session_request(encoded):
    body = REQUEST_BODY_CODEC.decode_value(encoded[:-SIGNATURE_BYTES])
    *actions, sequence = body.actions
    if not actions and isinstance(sequence, CANCEL_TYPES):  # `furrow order` sends its single cancel unordered.
        actions, sequence = [sequence], Sequence(0, 0)
    assert isinstance(sequence, Sequence), f"{body} has no session"
    return DecodedRequest(
        body.signer, body.nonce, sequence.number, sequence.after, body.expiry_ms, actions, encoded[-SIGNATURE_BYTES:]
    )


@dataclass
class Report:
    """What the caller submitted, and what the client reported."""

    actions: list
    min_deadline_ms: int  # Its cancels may be lost after this block time.
    positions: set = field(default_factory=set)  # Of its signed versions.
    has_executed: bool | None = None


@dataclass
class Execution:
    request: DecodedRequest
    time_ms: int


def list_cancels(actions):
    return [action for action in actions if isinstance(action, CANCEL_TYPES)]


def repeats_cancel(actions, cancel):
    if isinstance(cancel, furrow.ScheduleCancelAll):
        return furrow.ScheduleCancelAll in map(type, actions)
    leading = list(itertools.takewhile(lambda action: isinstance(action, CANCEL_TYPES), actions))
    return cancel in leading or (isinstance(cancel, ORDER_CANCEL_TYPES) and furrow.CancelAll() in leading)


def is_cancel_all(actions):
    return furrow.CancelAll() in actions and actions == list_cancels(actions)


def list_schedules(reports):
    return [action for report in reports for action in report.actions if type(action) is furrow.ScheduleCancelAll]


def check_request_order(reports, executions):
    """`reports` are in the order of submission, and `executions` are the client's, in the order of the chain."""
    indexes = {position: index for index, report in enumerate(reports) for position in report.positions}
    executed_indexes, effective_indexes, last_index, last_request = set(), set(), -1, None
    for execution in executions:
        if not (actions := execution.request.actions):
            continue
        index = indexes[execution.request.position]
        assert index not in effective_indexes, f"order: request {index} took effect twice"
        effective_indexes.add(index)
        # Directly after another session's CancelAll, cancels of orders change nothing.
        assert index > last_index or (
            is_cancel_all(last_request.actions)
            and last_request.position[:2] != execution.request.position[:2]
            and all(isinstance(action, ORDER_CANCEL_TYPES) for action in actions)
        ), f"order: request {index} took effect after request {last_index}"
        submitted = reports[index].actions
        is_revocation = furrow.RevokeTradeKey in map(type, submitted) and submitted == list_cancels(submitted)
        if actions == submitted or (
            (is_cancel_all(submitted) or is_revocation) and actions == submitted + list_schedules(reports[:index])[-1:]
        ):
            executed_indexes.add(index)
        else:
            assert actions == list_cancels(submitted), f"substitute: {actions} for {reports[index]}"
        for skipped in reports[last_index + 1 : index]:
            for cancel in list_cancels(skipped.actions) if execution.time_ms <= skipped.min_deadline_ms else ():
                assert repeats_cancel(actions, cancel), (
                    f"cancels: request {index} executed without the earlier {cancel}"
                )
        if index > last_index:
            last_index, last_request = index, execution.request
    for index, report in enumerate(reports):
        assert report.has_executed in (None, index in executed_indexes), f"report: request {index} has {report}"
