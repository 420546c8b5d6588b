"""A request of `sign_actions` has only one signed form, whichever thread or process first needs it."""

import os
import pickle
import time

import furrow
from furrow.deferred_request import DeferredRequest, prepare_submission
from furrow.session import MAX_ODD_NONCE_EXPIRIES, Session

CHAIN_ID = bytes(32)
KEY = furrow.generate_key()


def make_request(action, session=None, expiry_ms=2**50):
    return DeferredRequest(session or Session(CHAIN_ID, False), KEY, [action], expiry_ms)


def test_request_keeps_the_actions_of_the_call():
    request = make_request(action := furrow.Withdraw(7))
    action.amount = 8
    assert request == furrow.sign_request(KEY, CHAIN_ID, [furrow.Withdraw(7)], request.expiry_ms, request.nonce)
    assert pickle.loads(pickle.dumps(request)) == request


def test_submission_keeps_an_id_that_was_read():
    request = make_request(furrow.Withdraw(7))
    request_id = request.request_id
    prepare_submission(request, Session(CHAIN_ID, False))
    assert request.request_id == request_id


def test_call_that_interrupts_the_signing_gets_the_same_id():
    session, request_ids = Session(CHAIN_ID, False), []
    request = make_request(furrow.Withdraw(7), session)

    def interrupt_signing(*arguments):
        del session.sign_draft
        request_ids.append(request.request_id)
        return session.sign_draft(*arguments)

    session.sign_draft = interrupt_signing
    assert [request.request_id] == request_ids


def test_forked_process_gets_the_same_id():
    request = make_request(furrow.Withdraw(7))
    read_descriptor, write_descriptor = os.pipe()
    if (process_id := os.fork()) == 0:
        try:
            os.write(write_descriptor, request.request_id)
        finally:
            os._exit(0)
    os.close(write_descriptor)
    os.waitpid(process_id, 0)
    with open(read_descriptor, "rb") as child_output:
        assert child_output.read() == request.request_id


def test_equal_cancels_with_one_expiry_get_distinct_ids_while_an_order_is_unsent():
    session, request_ids = Session(CHAIN_ID, False), set()
    assert make_request(furrow.PlaceOrder(0, "buy", 1, 1, 1), session).encoded
    expiry_ms, cancel_count = time.time_ns() // 10**6 + 20_000, MAX_ODD_NONCE_EXPIRIES + 10
    for _ in range(cancel_count):
        prepare_submission(cancel := make_request(furrow.CancelAll(), session, expiry_ms), session)
        session.end_submission(cancel)
        request_ids.add(cancel.request_id)
    assert len(request_ids) == cancel_count


def test_export_signs_no_other_request():
    session = Session(CHAIN_ID, False)
    requests = [make_request(furrow.Withdraw(7), entry) for entry in (None, session, session, session)]
    assert requests[2].request_id
    assert ["request_id" in vars(request) for request in requests] == [False, False, True, False]
