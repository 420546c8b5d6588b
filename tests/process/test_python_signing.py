"""An exported request has only one signed form, whichever thread or process first needs it."""

import os
import pickle

import pytest

import furrow
from furrow.actions import Sequence
from furrow.requests import RequestDraft, check_request, sign_drafts
from request_order_checker import decode_session_request

CHAIN_ID = bytes(32)
KEY = furrow.generate_key()
BID = furrow.PlaceOrder(0, "buy", 1, 1, 1)


def make_draft(*actions):
    return RequestDraft(KEY, CHAIN_ID, actions, 2**50, 2**50)


def make_request(action):
    return furrow.Request.from_draft(make_draft(action))


def test_request_keeps_the_actions_of_the_call():
    request = make_request(action := furrow.Withdraw(7))
    action.amount = 8
    nonce = decode_session_request(request.encoded).nonce
    assert request == furrow.sign_request(KEY, CHAIN_ID, [furrow.Withdraw(7), Sequence(1, 0)], request.expiry_ms, nonce)
    assert pickle.loads(pickle.dumps(request)) == request
    assert pickle.loads(pickle.dumps(request)).actions == request.actions == [furrow.Withdraw(7)]


def test_call_that_interrupts_the_signing_gets_the_same_id(monkeypatch):
    request, request_ids = make_request(furrow.Withdraw(7)), []

    def interrupt_signing(*arguments):
        monkeypatch.undo()
        request_ids.append(request.request_id)
        return RequestDraft.sign_payload(*arguments)

    monkeypatch.setattr(RequestDraft, "sign_payload", interrupt_signing)
    assert [request.request_id] == request_ids


def test_forked_process_can_use_only_an_exported_request():
    unsigned, exported = make_request(furrow.Withdraw(7)), make_request(furrow.Withdraw(7))
    request_id = exported.request_id
    if (process_id := os.fork()) == 0:
        try:
            for call in (lambda: unsigned.request_id, lambda: check_request(unsigned, CHAIN_ID)):
                with pytest.raises(furrow.InvalidInputError, match="before a fork"):
                    call()
            check_request(exported, CHAIN_ID)
            os._exit(exported.request_id != request_id)
        finally:
            os._exit(1)
    assert os.waitpid(process_id, 0)[1] == 0


def test_equal_exported_requests_have_distinct_sessions():
    assert len({decode_session_request(make_request(furrow.CancelAll()).encoded).nonce for _ in range(100)}) == 100


def test_printing_and_comparing_export_nothing():
    first, second = make_request(BID), make_request(BID)
    assert (repr(first), first == second, first.get_versions()) == ("<request without a signature>", False, [])


def test_request_with_several_versions_is_stored_whole_and_has_no_single_id():
    request = make_request(BID)
    first, second, third = (request.draft.sign_payload(1, Sequence(3, after)) for after in range(3))
    assert request.set_first_version(first) and request.add_version(second)
    with pytest.raises(furrow.InvalidInputError, match="no single id"):
        assert request.request_id
    assert not request.add_version(third)
    assert pickle.loads(pickle.dumps(request)).get_versions() == [first, second]


def test_each_request_of_a_batch_names_its_predecessor():
    requests = [decode_session_request(request.encoded) for request in sign_drafts([make_draft(BID)] * 3)]
    numbers = [request.number for request in requests]
    assert 0 < numbers[0] < numbers[1] < numbers[2]
    assert [request.after for request in requests] == [0, *numbers[:2]]
    assert len({request.nonce for request in requests}) == 1


def test_invalid_use_of_sessions_names_its_cause():
    with pytest.raises(furrow.InvalidInputError, match="has a Sequence"):
        make_draft(BID, Sequence(1, 0))
    with pytest.raises(furrow.InvalidInputError, match="deposits or oracle prices"):
        sign_drafts([make_draft(furrow.Deposit(KEY.public_key, 1))])
    with pytest.raises(furrow.InvalidInputError, match="session_nonce"):
        furrow.Settings(session_nonce=-1)
