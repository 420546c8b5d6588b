"""The Python client's session rules without I/O, against a model of the chain's rule and an arbitrary network."""

import asyncio
import pickle
import random
import time
from types import SimpleNamespace

import pytest

import furrow
from furrow import session_numbers
from furrow.account_queue import SESSION_CHANGE_TIMEOUT_S, AccountQueue
from furrow.payload import ALL_ORDERS
from furrow.requests import RequestDraft, sign_drafts
from furrow.restart_barrier import RestartBarrier
from furrow.session import Clock, SessionOptions
from furrow.submission import make_submission
from furrow.void_cancels import ANY_TRIGGER_ORDER, read_open_scopes, remove_void_cancels, select_earlier_submissions
from request_order_checker import Execution, Report, check_request_order, decode_session_request

CHAIN_ID = bytes(32)
MAX_LIFETIME_MS = 60_000
OWNER_KEY = furrow.generate_key()
TRADE_KEY = furrow.generate_key().as_trade_key(OWNER_KEY.public_key)
REVOCATION = furrow.RevokeTradeKey(TRADE_KEY.public_key)
ADDITION = furrow.AddTradeKey(TRADE_KEY.public_key)
BID = furrow.PlaceOrder(0, "buy", 99_000, 100, 1)
CANCEL, CANCEL_ALL, WITHDRAWAL = furrow.CancelOrder(1), furrow.CancelAll(), furrow.Withdraw(7)
SCHEDULE = furrow.ScheduleCancelAll(1)


class ModelClient:
    def __init__(self, **options):
        self.queue = AccountQueue(OWNER_KEY.public_key, SessionOptions(CHAIN_ID, MAX_LIFETIME_MS, 250, **options))
        self.time_ms, self.session_nonce = 10**6, options.get("nonce")

    def get_clock(self):
        return Clock(self.time_ms, self.time_ms)

    def make_draft(self, *actions, key=OWNER_KEY):
        draft = RequestDraft(key, CHAIN_ID, actions, self.time_ms + 3000, self.time_ms + MAX_LIFETIME_MS)
        draft.session_nonce = self.session_nonce
        return draft

    def submit_actions(self, *actions, key=OWNER_KEY, has_capacity=True):
        return self.submit_request(furrow.Request.from_draft(self.make_draft(*actions, key=key)), has_capacity)

    def submit_request(self, request, has_capacity=True):
        self.queue.add_submission(submission := make_submission(request, None, self.time_ms / 1000), has_capacity)
        self.advance_time(0)
        return submission

    def advance_time(self, elapsed_ms):
        self.time_ms += elapsed_ms
        self.queue.expire_waiting(self.get_clock(), "")
        list(self.queue.admit_submissions(self.get_clock()))
        if self.queue.close_blocking_session(self.get_clock(), self.time_ms / 1000) or elapsed_ms:
            self.queue.update_versions(self.get_clock(), "endpoint")

    def apply_receipt(self, submission, previous_number, time_ms=None):
        submission.session.apply_receipt(submission, time_ms or self.time_ms, lambda: previous_number)
        self.advance_time(0)


def decode_current(submission):
    return decode_session_request(submission.current.encoded)


@pytest.mark.parametrize(
    ("earlier_requests", "actions", "expected_after"),
    [
        ([[BID], [WITHDRAWAL]], [BID], 0),
        ([[CANCEL], [BID]], [BID], 1),
        ([[CANCEL], [furrow.CancelOrder(2)]], [furrow.CancelOrder(2)], 1),
        ([[CANCEL], [furrow.CancelAllInMarket(0)], [furrow.CancelOrderById(1)]], [CANCEL_ALL], 0),
        ([[CANCEL_ALL, BID]], [CANCEL_ALL, BID], 0),
        ([[CANCEL_ALL]], [BID, CANCEL_ALL], 1),
        ([[CANCEL_ALL]], [furrow.CancelAllInMarket(0)], 1),
        ([[furrow.CancelAllInMarket(1)], [furrow.CancelAllInMarket(0)]], [furrow.CancelAllInMarket(0), BID], 1),
        ([[furrow.ScheduleCancelAll(1)]], [BID, furrow.ScheduleCancelAll(2)], 0),
        ([[furrow.ScheduleCancelAll(1)]], [CANCEL_ALL, BID], 1),
        ([[REVOCATION]], [CANCEL_ALL], 1),
    ],
)
def test_request_names_the_latest_cancel_that_it_does_not_repeat(earlier_requests, actions, expected_after):
    client = ModelClient()
    for earlier_actions in earlier_requests:
        client.submit_actions(*earlier_actions)
    assert decode_current(client.submit_actions(*actions)).after == expected_after


def test_cancel_is_signed_again_until_its_deadline_and_then_delays_nothing():
    client = ModelClient()
    cancel, deadline_ms = client.submit_actions(CANCEL), client.time_ms + MAX_LIFETIME_MS
    client.advance_time(59_000)
    order = client.submit_actions(BID)
    assert (decode_current(cancel).number, decode_current(cancel).expiry_ms) == (1, deadline_ms)
    assert decode_current(order).after == 1
    client.advance_time(1001)
    assert cancel.current is None
    assert (decode_current(order).number, decode_current(order).after) == (2, 0)


def test_only_the_newest_abandoned_order_gets_a_noop_and_a_requote_keeps_its_cancels():
    client = ModelClient()
    requote, older, newest = [client.submit_actions(*actions) for actions in ([CANCEL, BID], [BID], [BID])]
    for submission in (requote, older, newest):
        submission.current.was_sent = True
        submission.abandon_actions("refused")
    client.advance_time(1)
    assert (decode_current(requote).number, decode_current(requote).actions, older.current) == (1, [CANCEL], None)
    assert (decode_current(newest).number, decode_current(newest).after, decode_current(newest).actions) == (3, 1, [])


def test_possibly_skipped_order_gets_new_bytes_and_a_payment_does_not():
    client = ModelClient()
    _, order, payment = [client.submit_actions(action) for action in (CANCEL, BID, WITHDRAWAL)]
    order.current.unrefused_send_count = payment.current.unrefused_send_count = 1
    client.advance_time(1)
    assert (len(order.request.get_versions()), len(payment.request.get_versions())) == (2, 1)
    assert order.current.expiry_ms < order.expiry_ms


def test_receipt_disproves_only_the_numbers_above_its_previous_number():
    client = ModelClient()
    first, second, third = [client.submit_actions(BID) for _ in range(3)]
    client.apply_receipt(third, previous_number=1)
    assert (first.is_disproved, second.is_disproved, first.current) == (False, True, None)


def test_request_of_another_key_waits_for_a_receipt_and_then_for_a_noop():
    client = ModelClient()
    order, payment = client.submit_actions(BID, key=TRADE_KEY), client.submit_actions(WITHDRAWAL)
    order.current.was_sent = True
    assert (decode_current(order).actions, payment.versions) == ([BID], [])
    client.advance_time(int(1000 * SESSION_CHANGE_TIMEOUT_S))
    assert (decode_current(order).actions, payment.versions) == ([], [])
    client.apply_receipt(order, previous_number=0)
    assert decode_current(payment).actions == [WITHDRAWAL]


def test_cancel_all_of_another_key_causes_a_noop_at_once():
    client = ModelClient()
    (order := client.submit_actions(BID, key=TRADE_KEY)).current.was_sent = True
    client.submit_actions(CANCEL_ALL)
    assert decode_current(order).actions == []


def test_revocation_with_cancel_all_waits_for_no_request_of_its_key():
    client = ModelClient()
    client.submit_actions(CANCEL, key=TRADE_KEY)
    payment, revocation = client.submit_actions(WITHDRAWAL), client.submit_actions(REVOCATION, CANCEL_ALL)
    assert (payment.is_queued, payment.versions) == (False, [])
    assert decode_current(client.submit_actions(BID)).after == decode_current(revocation).number
    assert client.submit_actions(furrow.AddTradeKey(TRADE_KEY.public_key)).versions == []


def test_revocation_between_waiting_requests_passes_its_key_once_that_is_admitted():
    client = ModelClient()
    first = client.submit_actions(CANCEL)
    client.submit_actions(CANCEL, key=TRADE_KEY)
    _, revocation, order = [client.submit_actions(*actions) for actions in ([BID], [REVOCATION, CANCEL_ALL], [BID])]
    client.apply_receipt(first, previous_number=0)
    assert decode_current(order).after == decode_current(revocation).number == 2


def test_revocation_alone_waits_only_for_the_cancels_of_its_key():
    for action, is_sent in ((BID, True), (CANCEL, False)):
        client = ModelClient()
        client.submit_actions(action, key=TRADE_KEY)
        assert bool(client.submit_actions(REVOCATION).versions) == is_sent


def test_cancel_takes_its_predecessors_past_the_capacity_limit():
    client = ModelClient()
    order = client.submit_actions(BID, has_capacity=False)
    assert order.versions == []
    cancel = client.submit_actions(CANCEL)
    assert (order.number, cancel.number) == (1, 2)


def test_retried_order_is_named_by_a_later_order_but_not_by_a_cancel():
    client = ModelClient(waits_for_predecessor=True)
    submissions = [client.submit_actions(action) for action in (BID, BID, CANCEL_ALL)]
    assert [decode_current(submission).after for submission in submissions] == [0, 1, 0]


def submit_batch(client, *action_lists):
    submissions = list(map(client.submit_request, sign_drafts([client.make_draft(*entry) for entry in action_lists])))
    for submission in submissions:
        submission.current.was_sent = True
    return submissions


def test_noop_of_a_batch_ends_the_successors_of_an_abandoned_request_and_not_its_predecessors():
    client = ModelClient()
    first, order, payment = submit_batch(client, [BID], [BID], [WITHDRAWAL])
    order.abandon_actions("refused")
    client.advance_time(1)
    (noop,) = [decode_current(entry) for entry in (order, payment) if entry.current]
    assert (noop.actions, noop.after, decode_current(first).actions) == ([], first.number, [BID])
    assert noop.number > payment.number


@pytest.mark.parametrize("nonce", [None, 7])
@pytest.mark.parametrize(("executed_count", "expected_cancels"), enumerate([[[CANCEL]], [[SCHEDULE]], [], []]))
def test_only_the_first_failed_request_of_a_batch_has_its_cancels_sent(nonce, executed_count, expected_cancels):
    client = ModelClient(nonce=nonce)
    batch = submit_batch(client, [CANCEL, BID], [SCHEDULE, BID], [CANCEL_ALL])
    order = client.submit_actions(BID)
    batch[0].abandon_actions("refused")
    client.advance_time(1)
    noop_number = next(decode_current(entry).number for entry in batch if entry.current)
    previous_number = batch[executed_count - 1].number if executed_count else 0
    batch[0].session.apply_substitute_receipt(batch[0], client.time_ms, lambda: previous_number)
    client.advance_time(1)
    client.advance_time(0)
    assert [entry.is_disproved for entry in batch] == [index >= executed_count for index in range(3)]
    requests = list(map(decode_current, order.session.submissions))
    assert [entry.actions for entry in requests] == [*expected_cancels, [BID]]
    assert [entry.after for entry in requests] == [0, *(entry.number for entry in requests[:-1])]
    assert nonce is None or requests[0].number > noop_number


@pytest.mark.parametrize("first_actions", [[BID], [CANCEL]])
def test_expired_batch_sends_no_cancel(first_actions):
    client = ModelClient()
    requests = sign_drafts([client.make_draft(*entry) for entry in (first_actions, [CANCEL_ALL], [SCHEDULE, BID])])
    client.advance_time(3500)
    for request in requests:
        client.submit_request(request)
    for _ in range(3):
        client.advance_time(1)
        assert not any(entry.current for entry in client.queue.iterate_admitted())
    assert client.queue.is_idle()


def test_cancels_of_a_failed_request_wait_for_its_predecessor_in_the_batch():
    client = ModelClient()
    first, requote = submit_batch(client, [BID], [CANCEL, BID])
    requote.current.was_sent = False
    requote.abandon_actions("refused")
    client.advance_time(1)
    assert [entry for entry in client.queue.iterate_admitted() if entry.current] == [first]
    client.apply_receipt(first, previous_number=0)
    client.advance_time(1)
    client.advance_time(0)
    assert [decode_current(entry).actions for entry in client.queue.iterate_admitted()] == [[CANCEL]]


def test_nothing_is_signed_without_a_recent_block_time():
    client = ModelClient()
    client.get_clock = lambda: Clock(client.time_ms, client.time_ms - MAX_LIFETIME_MS // 2 - 1)
    order = client.submit_actions(BID)
    client.advance_time(3001)
    assert (order.versions, order.is_queued) == ([], False)
    assert "30 s old by this machine's clock" in order.failure_reason


def test_without_a_recent_block_the_expiry_is_the_deadline_and_expiries_never_fall():
    client = ModelClient()
    client.get_clock = lambda: Clock(client.time_ms, 0)
    first_order, cancel, second_order = [client.submit_actions(action) for action in (BID, CANCEL, BID)]
    assert list(client.queue.admit_submissions(client.get_clock(), needs_recent_block=False)) == [first_order, cancel]
    assert first_order.deadline_ms == first_order.current.expiry_ms < cancel.deadline_ms == cancel.current.expiry_ms
    assert list(client.queue.admit_submissions(Clock(client.time_ms, client.time_ms))) == [second_order]


def test_cancel_of_a_reused_id_stays_before_a_later_order_while_all_are_refused():
    client = ModelClient()
    requote, duplicate, cancel = [client.submit_actions(*actions) for actions in ([CANCEL, BID], [BID], [CANCEL])]
    for submission in (requote, duplicate):
        submission.abandon_actions("refused")
    client.advance_time(1)
    assert decode_current(cancel).actions == [CANCEL]
    assert decode_current(client.submit_actions(BID)).after == cancel.number


def test_cancel_all_repeats_the_latest_schedule_while_one_is_pending():
    client = ModelClient()
    for index in (1, 2):
        client.submit_actions(furrow.ScheduleCancelAll(index), furrow.CancelOrder(index), BID)
    current = decode_current(cancel_all := client.submit_actions(CANCEL_ALL))
    assert (current.actions, current.after) == ([CANCEL_ALL, furrow.ScheduleCancelAll(2)], 0)
    client.apply_receipt(cancel_all, previous_number=0)
    assert decode_current(client.submit_actions(CANCEL_ALL)).actions == [CANCEL_ALL]


@pytest.mark.parametrize(
    ("earlier_action", "action", "is_sent"),
    [(CANCEL, CANCEL_ALL, True), (CANCEL, CANCEL, False), (SCHEDULE, CANCEL_ALL, False)],
)
def test_only_a_cancel_all_passes_another_key_and_only_its_cancels_of_orders(earlier_action, action, is_sent):
    client = ModelClient()
    client.submit_actions(earlier_action, key=TRADE_KEY)
    assert bool(client.submit_actions(action).versions) == is_sent
    assert client.submit_actions(BID).versions == []


def test_waiting_schedule_takes_effect_with_the_revocation_and_not_before_it():
    client = ModelClient()
    client.submit_actions(CANCEL, BID, key=TRADE_KEY)
    schedule, revocation = client.submit_actions(SCHEDULE, CANCEL), client.submit_actions(REVOCATION, CANCEL_ALL)
    assert (schedule.versions, decode_current(revocation).actions) == ([], [REVOCATION, CANCEL_ALL, SCHEDULE])


@pytest.mark.parametrize("actions", [[WITHDRAWAL], [CANCEL, WITHDRAWAL]])
def test_request_that_is_exported_while_it_waits_stays_undecided_after_its_expiry(actions):
    client = ModelClient()
    client.submit_actions(CANCEL, key=TRADE_KEY)
    _, payment = client.submit_actions(BID), client.submit_actions(*actions)
    pickle.dumps(payment.request)
    client.advance_time(3001)
    assert payment.is_abandoned and payment.list_undecided_versions()


@pytest.mark.parametrize(
    ("actions", "read_request", "delay_ms"),
    [
        ([CANCEL_ALL, BID], lambda request: request.request_id, 0),
        ([CANCEL_ALL, BID], lambda request: request.request_id, 3001),
        ([CANCEL_ALL, BID], pickle.dumps, 3001),
        ([CANCEL_ALL], lambda request: request.request_id, 0),
    ],
)
def test_reading_a_waiting_request_does_not_shorten_the_deadline_of_its_cancels(actions, read_request, delay_ms):
    client = ModelClient()
    client.get_clock = lambda: Clock(client.time_ms, 0)
    submission = client.submit_actions(*actions)
    client.advance_time(delay_ms)
    read_request(submission.request)
    client.advance_time(10_000)
    del client.get_clock
    for elapsed_ms in (1, 40_000):
        client.advance_time(elapsed_ms)
        assert decode_current(submission).actions == [CANCEL_ALL]
        assert submission.current.expiry_ms > client.time_ms


@pytest.mark.parametrize("is_signed", [False, True])
def test_request_that_another_client_also_has_stays_undecided_after_its_expiry(is_signed):
    client, other = ModelClient(), ModelClient()
    client.submit_actions(CANCEL, key=TRADE_KEY)
    _, order = client.submit_actions(BID), client.submit_actions(BID)
    other.submit_request(order.request, has_capacity=is_signed)
    client.advance_time(3001)
    assert order.request.is_exported and order.list_undecided_versions()


def test_without_a_recent_block_the_cancels_of_a_requote_are_sent_alone():
    client = ModelClient()
    client.get_clock = lambda: Clock(client.time_ms, 0)
    requote = client.submit_actions(CANCEL_ALL, BID)
    assert list(client.queue.admit_submissions(client.get_clock(), needs_recent_block=False)) == [requote]
    assert (decode_current(requote).actions, requote.list_undecided_versions()) == ([CANCEL_ALL], [])
    assert requote.current.expiry_ms == client.time_ms + MAX_LIFETIME_MS // 2


def test_cancel_all_fails_a_payment_that_waits_for_another_key_only_after_the_timeout():
    client = ModelClient()
    client.submit_actions(CANCEL, key=TRADE_KEY)
    payment, cancel_all = client.submit_actions(WITHDRAWAL), client.submit_actions(CANCEL_ALL)
    assert (payment.is_queued, cancel_all.versions) == (True, [])
    client.advance_time(int(1000 * SESSION_CHANGE_TIMEOUT_S))
    client.advance_time(0)
    assert (payment.is_queued, decode_current(cancel_all).after) == (False, 0)


@pytest.mark.parametrize("actions", [[CANCEL_ALL], [REVOCATION, CANCEL_ALL]])
def test_waiting_cancel_that_a_cancel_all_passes_still_precedes_later_orders(actions):
    client = ModelClient()
    stalled = client.submit_actions(CANCEL, key=TRADE_KEY)
    repeated, trigger_cancel = client.submit_actions(CANCEL), client.submit_actions(furrow.CancelTriggerOrder(7))
    assert decode_current(cancel_all := client.submit_actions(*actions)).after == 0
    order = client.submit_actions(BID)
    client.apply_receipt(stalled, previous_number=0)
    assert not repeated.is_queued
    assert [decode_current(entry).after for entry in (trigger_cancel, order)] == [cancel_all.number, 2]


def test_cancel_all_does_not_pass_a_waiting_revocation():
    client = ModelClient()
    client.submit_actions(CANCEL, key=TRADE_KEY)
    client.submit_actions(REVOCATION)
    assert client.submit_actions(CANCEL_ALL).versions == []


def test_cancel_is_void_only_without_an_open_order_and_after_the_earlier_orders():
    client = ModelClient()
    open_scopes, other_cancel = {(furrow.CancelOrder, 2)}, furrow.CancelOrder(2)
    first, second, last = [
        client.submit_actions(*actions)
        for actions in ([SCHEDULE, other_cancel, BID], [SCHEDULE, CANCEL], [furrow.CancelOrder(3)])
    ]
    first.current.was_sent = True
    assert client.queue.list_checkable_cancels(client.time_ms) == [first]
    client.advance_time(3001)
    remove_void_cancels(client.queue.list_checkable_cancels(client.time_ms), open_scopes)
    client.advance_time(1)
    assert [decode_current(entry).actions for entry in (first, second)] == [[other_cancel], [SCHEDULE]]
    assert decode_current(last).after == second.number


OLD_REVOCATION = furrow.RevokeTradeKey(bytes(32))


def check_void_cancels(client, *open_scopes):
    checkable = client.queue.list_checkable_cancels(client.time_ms)
    remove_void_cancels(checkable, {(furrow.RevokeTradeKey, TRADE_KEY.public_key), *open_scopes})
    client.advance_time(1)


@pytest.mark.parametrize(
    ("earlier_actions", "open_scopes"),
    [
        ([OLD_REVOCATION, CANCEL_ALL], []),
        ([OLD_REVOCATION], [ANY_TRIGGER_ORDER]),
        ([CANCEL_ALL, SCHEDULE], [ANY_TRIGGER_ORDER]),
        pytest.param(
            [OLD_REVOCATION, CANCEL_ALL],
            [ANY_TRIGGER_ORDER],
            marks=pytest.mark.xfail(strict=True, reason="a proven state does not name the key of a trigger order"),
        ),
    ],
)
def test_revocation_waits_for_no_request_that_needs_allowance(earlier_actions, open_scopes):
    client = ModelClient()
    client.submit_actions(*earlier_actions)
    revocation = client.submit_actions(REVOCATION)
    check_void_cancels(client, *open_scopes)
    assert not revocation.is_abandoned and decode_current(revocation).after == 0


def test_schedule_of_a_revocation_releases_the_cancels_before_it():
    client = ModelClient()
    _, cancel, revocation = [client.submit_actions(action) for action in (SCHEDULE, CANCEL, REVOCATION)]
    check_void_cancels(client, (furrow.CancelOrder, 1))
    assert (decode_current(cancel).after, decode_current(revocation).actions) == (0, [REVOCATION, SCHEDULE])


@pytest.mark.parametrize("action", [REVOCATION, CANCEL_ALL])
def test_later_schedule_does_not_fail_a_request_with_an_appended_one(action):
    client = ModelClient()
    _, submission, *_ = [client.submit_actions(entry) for entry in (SCHEDULE, action, SCHEDULE, SCHEDULE)]
    check_void_cancels(client, ALL_ORDERS)
    assert not submission.is_abandoned
    assert (decode_current(submission).after, decode_current(submission).actions) == (0, [action, SCHEDULE])


def test_cancel_all_is_not_void_while_a_key_awaits_its_revocation():
    client = ModelClient()
    *submissions, _ = [client.submit_actions(action) for action in (REVOCATION, CANCEL_ALL, BID)]
    check_void_cancels(client)
    assert not any(entry.is_abandoned for entry in submissions)


def test_cancel_all_is_not_void_in_a_state_from_before_an_executed_revocation():
    client = ModelClient()
    revocation, cancel_all, _ = [client.submit_actions(action) for action in (REVOCATION, CANCEL_ALL, BID)]
    checkable = client.queue.list_checkable_cancels(client.time_ms)
    client.apply_receipt(revocation, previous_number=0)
    remove_void_cancels(checkable, {(furrow.RevokeTradeKey, TRADE_KEY.public_key)})
    assert not cancel_all.is_abandoned


@pytest.mark.xfail(strict=True, reason="waiting for its allowance would let a thief delay the revocation")
def test_market_cancel_is_not_void_in_the_request_of_a_revocation():
    client = ModelClient()
    revocation = client.submit_actions(REVOCATION, furrow.CancelAllInMarket(0))
    client.submit_actions(BID)
    check_void_cancels(client)
    assert not revocation.is_abandoned


def test_market_cancel_is_not_void_behind_a_pending_revocation():
    client = ModelClient()
    _, cancel, _ = [client.submit_actions(action) for action in (REVOCATION, furrow.CancelAllInMarket(0), BID)]
    check_void_cancels(client)
    assert not cancel.is_abandoned
    remove_void_cancels(client.queue.list_checkable_cancels(client.time_ms), set())
    assert cancel.is_abandoned


@pytest.mark.parametrize(
    "is_reduce_only",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="its cancel is neither free nor void"))],
)
def test_revocation_waits_for_no_market_cancel_beside_a_trigger_order(is_reduce_only):
    trigger = SimpleNamespace(client_order_id=1, market=0, is_reduce_only=is_reduce_only)
    account = SimpleNamespace(trigger_orders=[trigger], trade_keys=[])
    state = SimpleNamespace(find_account=lambda _: account, read_open_orders=lambda _: [])
    open_scopes = read_open_scopes(state, OWNER_KEY.public_key)
    assert (furrow.CancelTriggerOrder, 1) in open_scopes
    client = ModelClient()
    client.submit_actions(furrow.CancelAllInMarket(0), CANCEL)
    revocation = client.submit_actions(REVOCATION)
    check_void_cancels(client, *open_scopes)
    assert decode_current(revocation).after == 0


def test_void_cancel_of_another_key_delays_an_order_and_no_cancel():
    client = ModelClient()
    client.submit_actions(CANCEL, key=TRADE_KEY)
    cancel, order = client.submit_actions(furrow.CancelOrder(2)), client.submit_actions(BID)
    remove_void_cancels(client.queue.list_checkable_cancels(client.time_ms), set())
    client.advance_time(0)
    assert (decode_current(cancel).after, order.versions) == (0, [])


def test_state_from_before_a_cancel_does_not_make_it_void():
    client = ModelClient()
    earlier, later = client.submit_actions(CANCEL), client.submit_actions(furrow.CancelOrder(2))
    earlier.start_time, later.start_time = time.monotonic() - 200, time.monotonic()
    assert select_earlier_submissions([earlier, later], int(1000 * (time.time() - 100))) == [earlier]


def export_actions(client, *actions):
    request = furrow.Request.from_draft(client.make_draft(*actions))
    request.export_versions()
    return request


def test_first_request_with_a_session_nonce_is_sent_at_once_and_supersedes_earlier_exports():
    earlier_client = ModelClient(nonce=7)
    exported = [export_actions(earlier_client, BID), *sign_drafts([earlier_client.make_draft(WITHDRAWAL)] * 2)]
    first = decode_current(ModelClient(nonce=7).submit_actions(CANCEL))
    for body, sequence in (request.get_versions()[0].decode_body() for request in exported):
        assert body.nonce == 7 and sequence.number < first.number


@pytest.mark.parametrize(
    ("old_offset_ms", "new_offset_ms"),
    [(0, -2000), pytest.param(2000, 0, marks=pytest.mark.xfail(strict=True, reason="the old number is in the future"))],
)
def test_restarted_program_on_a_slower_clock_continues_its_session(monkeypatch, old_offset_ms, new_offset_ms):
    def submit_after_start(time_ms, offset_ms, *actions):
        monkeypatch.setattr(session_numbers, "_next_number", 0)
        monkeypatch.setattr(session_numbers, "time", SimpleNamespace(time_ns=lambda: (time_ms + offset_ms) * 10**6))
        client = ModelClient(nonce=7)
        client.time_ms, client.get_clock = time_ms, lambda: Clock(time_ms + offset_ms, time_ms - 100)
        return [client.submit_actions(action).number for action in actions]

    start_time_ms = 1_800_000_000_000
    (order_number,) = submit_after_start(start_time_ms, old_offset_ms, BID)
    cancel_number, next_number = submit_after_start(start_time_ms + 500, new_offset_ms, CANCEL, BID)
    assert order_number < cancel_number < next_number


def test_exported_order_with_a_session_nonce_waits_for_an_exported_cancel():
    client = ModelClient(nonce=7)
    cancel, order = [client.submit_request(export_actions(client, action)) for action in (CANCEL, BID)]
    assert order.current is None
    client.apply_receipt(cancel, previous_number=0)
    assert decode_current(order).number > cancel.number


def test_waiting_request_with_a_session_nonce_does_not_supersede_a_later_export():
    client = ModelClient(nonce=7)
    client.get_clock = lambda: Clock(client.time_ms, 0)
    order = client.submit_actions(BID)
    withdrawal = client.submit_request(export_actions(client, WITHDRAWAL))
    del client.get_clock
    client.advance_time(0)
    client.apply_receipt(order, previous_number=0)
    assert decode_current(withdrawal).number > order.number


def test_superseded_export_without_cancels_fails_at_once_and_delays_nothing():
    client = ModelClient(nonce=7)
    request = export_actions(client, WITHDRAWAL)
    client.apply_receipt(client.submit_actions(BID), previous_number=0)
    withdrawal = client.submit_request(request)
    assert (withdrawal.is_queued, withdrawal.list_undecided_versions()) == (False, [])
    assert decode_current(client.submit_actions(BID)).after == 0


@pytest.mark.parametrize("is_batch", [False, True])
@pytest.mark.parametrize("actions", [[CANCEL], [REVOCATION, CANCEL_ALL], [SCHEDULE], [CANCEL, BID]])
def test_later_request_with_a_session_nonce_does_not_supersede_an_exported_cancel(actions, is_batch):
    client = ModelClient(nonce=7)
    request = sign_drafts([client.make_draft(*actions)])[0] if is_batch else export_actions(client, *actions)
    client.apply_receipt(client.submit_actions(BID), previous_number=0)
    cancel, order = client.submit_request(request), client.submit_actions(BID)
    assert decode_current(cancel).actions == actions and decode_current(cancel).nonce != 7
    assert order.current is None
    client.apply_receipt(cancel, previous_number=0)
    assert decode_current(order).actions == [BID]


@pytest.mark.xfail(strict=True, reason="an export with cancels is not in the session of the session_nonce")
def test_restart_with_a_session_nonce_ends_an_exported_cancel():
    body, _ = export_actions(ModelClient(nonce=7), CANCEL_ALL).get_versions()[0].decode_body()
    assert body.nonce == decode_current(ModelClient(nonce=7).submit_actions(BID)).nonce


@pytest.mark.parametrize("nonce", [None, 7])
def test_failed_batch_request_keeps_its_cancel_after_a_request_outside_the_batch(nonce):
    client = ModelClient(nonce=nonce)
    first, requote = sign_drafts([client.make_draft(BID), client.make_draft(CANCEL, BID)])
    client.apply_receipt(client.submit_request(first), previous_number=0)
    client.apply_receipt(client.submit_actions(WITHDRAWAL), previous_number=0)
    client.advance_time(3500)
    client.submit_request(requote)
    client.advance_time(1)
    client.advance_time(1)
    assert [decode_current(entry).actions for entry in client.queue.iterate_admitted()] == [[CANCEL]]


@pytest.mark.parametrize(
    "actions",
    [
        [REVOCATION, CANCEL_ALL],
        pytest.param([CANCEL], marks=pytest.mark.xfail(strict=True, reason="it waits for trade keys' old orders")),
    ],
)
def test_restart_barrier_does_not_delay_the_result_of_a_cancel(actions):
    async def count_immediate_deliveries():
        queries = SimpleNamespace(transport=SimpleNamespace(settings=furrow.Settings(session_nonce=7)))
        barrier, submission, deliveries = (
            RestartBarrier(queries, 3000),
            ModelClient(nonce=7).submit_actions(*actions),
            [],
        )
        barrier.schedule_delivery(submission, 0, lambda: deliveries.append(submission))
        delivery_count = len(deliveries)
        await barrier.close()
        return delivery_count

    assert asyncio.run(count_immediate_deliveries()) == 1


class Simulation:
    """Any signed version can reach the chain at any time, and any receipt can reach the client late or never."""

    ACTION_LISTS = [
        [BID],
        [WITHDRAWAL],
        [CANCEL],
        [CANCEL_ALL],
        [CANCEL, WITHDRAWAL],
        [furrow.CancelAllInMarket(0), BID],
        [furrow.CancelAllInMarket(1), BID],
        [CANCEL, furrow.PlaceOrder(0, "buy", 99_000, 100, 2)],
        [SCHEDULE, furrow.CancelOrder(2), BID],
        [furrow.ScheduleCancelAll(2), CANCEL],
    ]

    def __init__(self, seed, nonce):
        self.generator, self.client = random.Random(seed), ModelClient(waits_for_predecessor=seed % 4 == 0, nonce=nonce)
        self.keys = [OWNER_KEY, TRADE_KEY, TRADE_KEY] if seed % 3 else [OWNER_KEY]
        self.submissions, self.reports, self.executions, self.receipts = [], [], [], []
        self.records = {}  # By signer and nonce: `current`, and the time of the last execution.
        self.is_revoked, self.rotates_key = False, seed % 2 == 1

    def submit_request(self):
        key, actions = self.generator.choice(self.keys), self.generator.choice(self.ACTION_LISTS)
        if self.generator.random() < 0.03:
            key, actions, self.keys = OWNER_KEY, [REVOCATION, CANCEL_ALL], [OWNER_KEY]
            self.exempt_trade_key()
        elif self.rotates_key and self.generator.random() < 0.15:
            key, actions = OWNER_KEY, [REVOCATION if TRADE_KEY in self.keys else ADDITION]
            self.keys = [OWNER_KEY] if TRADE_KEY in self.keys else [OWNER_KEY, TRADE_KEY, TRADE_KEY]
        request = furrow.Request.from_draft(self.client.make_draft(*actions, key=key))
        is_exported = self.generator.random() < 0.1 and REVOCATION not in actions and request.encoded
        self.reports.append(Report(actions, self.client.time_ms + (3000 if is_exported else MAX_LIFETIME_MS)))
        self.submissions.append(self.client.submit_request(request))

    def exempt_trade_key(self):
        for submission, report in zip(self.submissions, self.reports, strict=True):
            if submission.signer == TRADE_KEY.public_key:
                report.min_deadline_ms = 0

    def choose_version(self):
        versions = [version for submission in self.submissions for version in submission.versions]
        versions = [version for version in versions if version.expiry_ms >= self.client.time_ms]
        candidates = [version for version in versions if version.was_sent or version is version.submission.current]
        if not candidates:
            return None
        version = self.generator.choice(candidates)
        version.was_sent, version.unrefused_send_count = True, 1
        return version

    def execute_version(self):
        if (version := self.choose_version()) is None:
            return
        request, time_ms = decode_session_request(version.encoded), self.client.time_ms
        current, last_time_ms = self.records.get((request.signer, request.nonce), (0, 0))
        current *= time_ms <= last_time_ms + MAX_LIFETIME_MS
        assert request.expiry_ms <= time_ms + MAX_LIFETIME_MS
        if request.after <= current < request.number and not (
            self.is_revoked and request.signer == TRADE_KEY.public_key
        ):
            self.records[request.signer, request.nonce] = request.number, time_ms
            self.is_revoked = REVOCATION in request.actions or (self.is_revoked and ADDITION not in request.actions)
            self.executions.append(Execution(request, time_ms))
            self.receipts.append((version.submission, current, time_ms))

    def refuse_version(self):
        if (version := self.choose_version()) and not version.submission.payload.is_cancel_only:
            version.submission.abandon_actions("refused")
        self.client.advance_time(1)

    def deliver_receipt(self):
        if self.receipts:
            receipt = self.receipts.pop(self.generator.randrange(len(self.receipts)))
            if self.generator.random() < 0.8:
                self.client.apply_receipt(*receipt)

    def advance_time(self):
        self.client.advance_time(self.generator.choice([10, 10, 10, 600, 3000, 31_000, 61_000]))

    def run_steps(self):
        steps = self.submit_request, self.execute_version, self.refuse_version, self.deliver_receipt, self.advance_time
        for step in self.generator.choices(steps, [3, 10, 1, 5, 1], k=150):
            step()
        for submission, report in zip(self.submissions, self.reports, strict=True):
            report.positions = {decode_session_request(version.encoded).position for version in submission.versions}
            if submission.is_abandoned and not submission.list_undecided_versions():
                report.has_executed = False
        check_request_order(self.reports, self.executions)
        return len(self.executions)


def run_simulations(seed_count=1000, nonce=None):
    assert sum(Simulation(seed, nonce).run_steps() for seed in range(seed_count)) > 5 * seed_count


@pytest.mark.parametrize("nonce", [None, 7])
def test_guarantee_holds_in_random_executions(nonce):
    run_simulations(nonce=nonce)


@pytest.mark.parametrize(
    ("target", "replacement", "expected_message"),
    [
        ("furrow.session._Predecessors.choose_after", lambda *_: 0, "cancels: "),
        ("furrow.session.Session.is_covered", lambda *_: True, "report: "),
        ("furrow.account_queue.AccountQueue._find_blocking_session", lambda *_: None, "order: |cancels: "),
        ("furrow.account_queue._can_change_state_after", lambda *_: False, "order: |cancels: "),
    ],
    ids=["after", "proof_deadline", "session_change", "cancel_all"],
)
def test_random_executions_detect_a_removed_rule(monkeypatch, target, replacement, expected_message):
    monkeypatch.setattr(target, replacement)
    with pytest.raises(AssertionError, match=expected_message):
        run_simulations()
