"""The Python client reports no request as refused that can execute, and gets each cancel to a live chain."""

import argparse
import asyncio
import json
import pickle
import runpy
import subprocess
import time
from dataclasses import replace

import pytest
from aiohttp import web

import furrow
from furrow import frames
from localnet import TIMEOUT_S
from python_client_support import (
    EXAMPLE_ENVIRONMENT,
    PACKAGE_DIRECTORY,
    Proxy,
    create_funded_keys,
    decode_request,
    list_endpoints,
    make_example_command,
    run_with_proxies,
    wait_for_condition,
)

BID = furrow.PlaceOrder(0, "buy", 99_000, 100, 1)
WITHDRAWAL = furrow.Withdraw(7)


class ScriptedProxy(Proxy):
    """Answers the requests whose first action is in `actions` with `answer`, and keeps them instead of forwarding."""

    def __init__(self, client, actions, answer="overloaded"):
        super().__init__()
        self.chain_id, self.actions, self.answer = client.chain_id, actions, answer
        self.kept_requests = []

    async def forward_client_frame(self, frame, upstream, socket):
        for encoded in list(getattr(frame, "requests", ())):
            request = decode_request(self.chain_id, encoded)
            if request.actions[0] in self.actions:
                frame.requests.remove(encoded)
                self.kept_requests.append(request)
                if self.answer == "accepted":
                    await self.forward_server_frame(frames.AcceptedFrame([request.request_id]), socket)
                elif self.answer is not None:
                    refusal = frames.RefusedFrame([request.request_id], self.answer, 0, "")
                    await self.forward_server_frame(refusal, socket)
        await super().forward_client_frame(frame, upstream, socket)


async def release_after_cancel(client, actions, proposer):
    """Returns the outcome of a request that `proposer` commits after the client's later cancel."""
    request = client.sign_actions(*actions)
    future = await client.submit_request(request)
    await client.execute_actions(furrow.CancelOrderById(2**60))
    await asyncio.wrap_future(proposer.submit_request(request))
    return (await asyncio.gather(future, return_exceptions=True))[0]


@pytest.mark.parametrize("code", ["disk_full", "expiry_too_late"])
@pytest.mark.parametrize("action", [BID, WITHDRAWAL], ids=["order", "withdrawal"])
def test_request_that_a_silent_validator_holds_is_not_refused(shared_localnet, client, key, action, code):
    silent_proxy = ScriptedProxy(client, [action, furrow.CancelOrderById(2**60)], None)
    proxies = [silent_proxy, *(ScriptedProxy(client, [action], code) for _ in range(3))]

    async def run_scenario(other):
        request = other.sign_actions(action)
        future = await other.submit_request(request)
        await wait_for_condition(lambda: silent_proxy.kept_requests)
        await other.execute_actions(furrow.CancelOrderById(2**60))
        await asyncio.wrap_future(client.submit_request(request))
        await future

    run_with_proxies(shared_localnet, key, proxies, run_scenario, order_lifetime_s=30)


@pytest.mark.parametrize(
    ("actions", "refusing_count"),
    [
        ([BID], 1),
        ([WITHDRAWAL], 4),
        ([BID, WITHDRAWAL], 4),
    ],
)
def test_request_that_a_faulty_validator_refuses_and_keeps_is_not_refused(
    shared_localnet, client, key, actions, refusing_count
):
    proxies = [ScriptedProxy(client, actions[: index < refusing_count]) for index in range(4)]
    outcome = run_with_proxies(
        shared_localnet, key, proxies, lambda other: release_after_cancel(other, actions, client), order_lifetime_s=30
    )
    assert isinstance(outcome, furrow.Result)


@pytest.mark.parametrize(
    "codes",
    [
        ("overloaded", "overloaded"),
        ("rate_limited", "invalid_signature"),
        ("no_quorum", "disk_full"),
        ("no_quorum", "no_quorum"),
        ("unknown_account", "unknown_account"),
    ],
    ids="-".join,
)
def test_order_that_all_endpoints_refuse_cannot_execute(shared_localnet, client, key, codes):
    proxies = [ScriptedProxy(client, [BID], code) for code in 2 * codes]
    with pytest.raises(furrow.RequestRefusedError) as refusal:
        run_with_proxies(shared_localnet, key, proxies, lambda other: other.execute_actions(BID), order_lifetime_s=10)
    assert client.submit_request(refusal.value.request).exception(TIMEOUT_S) is not None


def test_refused_order_releases_its_capacity_before_its_expiry(shared_localnet, client, key):
    async def run_scenario(other):
        order = await other.submit_request(other.sign_actions(BID))
        await other.execute_actions(WITHDRAWAL)
        assert order.cancel()

    proxies = [ScriptedProxy(client, [BID]) for _ in range(4)]
    run_with_proxies(shared_localnet, key, proxies, run_scenario, order_lifetime_s=30, max_in_flight_requests=1)


def test_retried_order_follows_an_independent_one_after_a_committed_cancel(shared_localnet, client, key):
    async def run_scenario(other):
        await other.execute_actions(furrow.CancelAll())
        order = await other.submit_request(other.sign_actions(BID))
        await other.execute_actions(furrow.PlaceOrder(0, "buy", 99_000, 100, 2))
        proxy.actions = []
        (await order).raise_for_rejection()

    proxy = ScriptedProxy(client, [BID])
    run_with_proxies(shared_localnet, key, [proxy], run_scenario, order_lifetime_s=30, retry_refused_orders=True)


def test_restored_request_is_not_refused(shared_localnet, client, key):
    request = client.sign_actions(BID, expiry_ms=time.time_ns() // 10**6 + 30_000)
    restored, proxy = pickle.loads(pickle.dumps(request)), ScriptedProxy(client, [BID])

    async def run_scenario(other):
        updates = []
        future = await other.submit_request(restored, updates.append)
        await wait_for_condition(lambda: updates)
        await asyncio.wrap_future(client.submit_request(request))
        await future

    run_with_proxies(shared_localnet, key, [proxy], run_scenario)


def test_interrupted_call_names_its_request(shared_localnet, client, key):
    proxy = ScriptedProxy(client, [WITHDRAWAL], "accepted")

    async def run_scenario(other):
        task = asyncio.current_task()
        with pytest.raises(asyncio.CancelledError) as error:
            await other.execute_actions(WITHDRAWAL, on_update=lambda _update: task.cancel())
        assert proxy.kept_requests[0].request_id.hex() in error.value.__notes__[0]

    run_with_proxies(shared_localnet, key, [proxy], run_scenario)


def test_skipped_withdrawal_is_not_resent_after_a_later_one_commits(shared_localnet, client, key):
    async def run_scenario(other):
        skipped = await other.submit_request(other.sign_actions(WITHDRAWAL))
        await other.execute_actions(furrow.Withdraw(8))
        for proxy in proxies:
            proxy.actions = []
        with pytest.raises(furrow.RequestExpiredError):
            await skipped

    proxies = [ScriptedProxy(client, [WITHDRAWAL], "accepted") for _ in range(4)]
    run_with_proxies(shared_localnet, key, proxies, run_scenario, request_lifetime_s=8)


@pytest.mark.parametrize("later_action", [furrow.CancelOrderById(2**60), WITHDRAWAL], ids=["cancel", "withdrawal"])
def test_refused_cancel_is_resent_behind_a_later_request(shared_localnet, client, key, later_action):
    client.execute_actions(BID).raise_for_rejection()
    proxies = [ScriptedProxy(client, [furrow.CancelOrder(1)]), Proxy(), Proxy()]

    async def run_scenario(other):
        await asyncio.gather(other.execute_actions(furrow.CancelOrder(1)), other.execute_actions(later_action))
        assert await other.fetch_open_orders() == []

    run_with_proxies(shared_localnet, key, proxies, run_scenario)


def test_refused_revocation_is_resent_behind_a_later_cancel(shared_localnet, client, key):
    revocation = furrow.RevokeTradeKey(furrow.generate_key().public_key)
    client.execute_actions(furrow.AddTradeKey(revocation.trade_key)).raise_for_rejection()

    async def run_scenario(other):
        await asyncio.gather(other.execute_actions(revocation), other.execute_actions(furrow.CancelAll()))
        assert (await other.fetch_account()).trade_keys == []

    run_with_proxies(shared_localnet, key, [ScriptedProxy(client, [revocation]), Proxy(), Proxy()], run_scenario)


def test_refused_cancel_beside_a_schedule_is_resent_behind_a_later_schedule(shared_localnet, client, key):
    client.execute_actions(BID).raise_for_rejection()
    cancel, deadline_ms = furrow.CancelOrder(1), time.time_ns() // 10**6 + 600_000

    async def run_scenario(other):
        await asyncio.gather(
            other.execute_actions(cancel, furrow.ScheduleCancelAll(0)),
            other.execute_actions(furrow.ScheduleCancelAll(deadline_ms)),
        )
        return await other.fetch_account()

    account = run_with_proxies(shared_localnet, key, [ScriptedProxy(client, [cancel]), Proxy(), Proxy()], run_scenario)
    assert (account.open_order_count, account.cancel_all_deadline_ms) == (0, deadline_ms)


def refuse_cancel_before_schedule(localnet, client, key, signer_indexes, is_same_session=True):
    """Returns the account and the later deadline. Signer 0 is the owner, and a third signer sends another cancel."""
    keys = [key, *(furrow.generate_key().as_trade_key(key.public_key) for _ in range(2))]
    client.execute_actions(BID, *(furrow.AddTradeKey(entry.public_key) for entry in keys[1:])).raise_for_rejection()
    first_key, second_key, *other_keys = (keys[index] for index in signer_indexes)
    cancel, deadline_ms = furrow.CancelOrder(1), time.time_ns() // 10**6 + 600_000

    async def run_scenario(other):
        requests = [
            (other if is_same_session else client).sign_actions(cancel, furrow.ScheduleCancelAll(0), key=first_key),
            other.sign_actions(furrow.ScheduleCancelAll(deadline_ms), key=second_key),
            *(other.sign_actions(furrow.CancelOrder(2), key=entry) for entry in other_keys),
        ]
        assert is_same_session or requests[0].encoded
        futures = [await other.submit_request(request) for request in requests]
        await asyncio.gather(*futures[1:])
        proxy.actions = []
        await asyncio.gather(futures[0], return_exceptions=True)
        return await other.fetch_account()

    proxy = ScriptedProxy(client, [cancel])
    return run_with_proxies(localnet, key, [proxy], run_scenario), deadline_ms


@pytest.mark.parametrize(
    ("signer_indexes", "is_same_session"), [((0, 1), True), ((1, 2), True), ((1, 1, 2), True), ((0, 0), False)], ids=str
)
def test_refused_request_does_not_replace_a_later_schedule(
    shared_localnet, client, key, signer_indexes, is_same_session
):
    account, deadline_ms = refuse_cancel_before_schedule(shared_localnet, client, key, signer_indexes, is_same_session)
    assert account.cancel_all_deadline_ms == deadline_ms


@pytest.mark.parametrize(
    "signer_indexes",
    [
        (1, 0),
        (1, 1),
        pytest.param(
            (0, 1), marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it would replace the schedule")
        ),
    ],
    ids=str,
)
def test_refused_cancel_beside_a_schedule_is_resent_with_trade_keys(shared_localnet, client, key, signer_indexes):
    account, deadline_ms = refuse_cancel_before_schedule(shared_localnet, client, key, signer_indexes)
    assert (account.open_order_count, account.cancel_all_deadline_ms) == (0, deadline_ms)


def test_resends_of_a_schedule_end_once_another_trade_key_sends_a_request(shared_localnet, client, key):
    first_key, second_key = (furrow.generate_key().as_trade_key(key.public_key) for _ in range(2))
    client.execute_actions(furrow.AddTradeKey(first_key.public_key), furrow.AddTradeKey(second_key.public_key))
    cancel, deadline_ms = furrow.CancelOrder(1), time.time_ns() // 10**6 + 600_000

    async def run_scenario(other):
        future = await other.submit_request(other.sign_actions(cancel, furrow.ScheduleCancelAll(0), key=first_key))
        await other.execute_actions(furrow.ScheduleCancelAll(deadline_ms), key=first_key)
        send_count = len(proxy.kept_requests)
        await wait_for_condition(lambda: len(proxy.kept_requests) > send_count + 1)
        await other.execute_actions(furrow.CancelOrder(2), key=second_key)
        proxy.actions = []
        await asyncio.gather(future, return_exceptions=True)
        return await other.fetch_account()

    proxy = ScriptedProxy(client, [cancel])
    assert run_with_proxies(shared_localnet, key, [proxy], run_scenario).cancel_all_deadline_ms == deadline_ms


def test_cancel_beside_an_order_does_not_wait_for_the_status_after_an_outage(shared_localnet, client, key):
    class SilentStatusProxy(ScriptedProxy):
        async def handle_query(self, request):
            if self.kept_requests and request.path == "/v1/status":
                await asyncio.Event().wait()
            return await super().handle_query(request)

    async def run_scenario(other):
        future = await other.submit_request(other.sign_actions(furrow.CancelOrder(2)))
        await wait_for_condition(lambda: proxy.kept_requests)
        proxy.actions = []
        await future
        calls = other.execute_actions(BID), other.execute_actions(furrow.CancelAll())
        return (await asyncio.gather(*calls, return_exceptions=True))[1]

    proxy = SilentStatusProxy(client, [furrow.CancelOrder(2)], "no_quorum")
    assert isinstance(run_with_proxies(shared_localnet, key, [proxy], run_scenario), furrow.Result)


def test_no_order_is_sent_into_the_outage_of_a_distant_endpoint(shared_localnet, client, key):
    class DistantProxy(ScriptedProxy):
        async def handle_query(self, request):
            await asyncio.sleep(0.3)
            response = await super().handle_query(request)
            if request.path != "/v1/status":
                return response
            return web.json_response(json.loads(response.body) | {"refusal": "no_quorum"})

    proxy = DistantProxy(client, [BID], "no_quorum")
    with pytest.raises(furrow.RequestRefusedError):
        run_with_proxies(shared_localnet, key, [proxy], lambda other: other.execute_actions(BID))
    assert not proxy.kept_requests


@pytest.mark.parametrize("is_same_key", [False, True])
def test_refused_revocation_is_resent_unless_its_key_was_added_again(shared_localnet, client, key, is_same_key):
    revocation = furrow.RevokeTradeKey(furrow.generate_key().public_key)
    addition = furrow.AddTradeKey(revocation.trade_key if is_same_key else furrow.generate_key().public_key)
    if not is_same_key:
        client.execute_actions(BID, furrow.AddTradeKey(revocation.trade_key)).raise_for_rejection()

    async def run_scenario(other):
        calls = other.execute_actions(revocation, furrow.CancelOrder(1)), other.execute_actions(addition)
        await asyncio.gather(*calls, return_exceptions=True)
        return await other.fetch_account()

    proxies = [ScriptedProxy(client, [revocation]), Proxy(), Proxy()]
    account = run_with_proxies(shared_localnet, key, proxies, run_scenario, request_lifetime_s=8)
    assert (account.open_order_count, account.trade_keys) == (0, [addition.trade_key])


@pytest.mark.xfail(strict=True, raises=furrow.ActionRejectedError, reason="the exported request has the lower nonce")
def test_batch_executes_in_order_if_only_the_last_request_id_was_read(client):
    expiry_ms = time.time_ns() // 10**6 + 50_000
    first = client.sign_actions(furrow.CancelAll(), BID, expiry_ms=expiry_ms)
    second = client.sign_actions(replace(BID, client_order_id=2), expiry_ms=expiry_ms)
    assert second.request_id
    for request in (first, second):
        client.submit_request(request).result(TIMEOUT_S).raise_for_rejection()


@pytest.mark.parametrize("quote_ids", [[], [2]], ids=["cancel", "requote"])
def test_prepared_cancel_covers_a_later_order_whose_id_was_read(shared_localnet, client, key, quote_ids):
    async def run_scenario(other):
        cancel = other.sign_actions(furrow.CancelAll(), *(replace(BID, client_order_id=id_) for id_ in quote_ids))
        order = other.sign_actions(BID)
        assert order.request_id
        future = await other.submit_request(order)
        await wait_for_condition(lambda: proxy.kept_requests)
        await (await other.submit_request(cancel))
        await asyncio.wrap_future(client.submit_request(proxy.kept_requests[0]))
        future.cancel()

    proxy = ScriptedProxy(client, [BID], "accepted")
    run_with_proxies(shared_localnet, key, [proxy], run_scenario, order_lifetime_s=30)
    assert [order.client_order_id for order in client.fetch_open_orders()] == quote_ids


def mark_exported_case(exception_type, reason):
    """A request whose bytes were read before its submission is numbered in the order of those reads."""
    exported = pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=exception_type, reason=reason))
    return pytest.mark.parametrize("is_exported", [False, exported], ids=["private", "exported"])


def sign_batch(client, actions, is_exported, **options):
    requests = [client.sign_actions(action, **options) for action in actions]
    if is_exported:
        pickle.dumps(requests)
    return requests


@mark_exported_case(AssertionError, "the signed bytes do not give the order of submission")
def test_resent_cancel_does_not_cancel_a_later_order(shared_localnet, client, key, is_exported):
    async def run_scenario(other):
        request, order = sign_batch(other, [furrow.CancelAll(), BID], is_exported)
        cancel = await other.submit_request(request)
        (await (await other.submit_request(order))).raise_for_rejection()
        proxy.actions = []
        await cancel
        return await other.fetch_open_orders()

    proxy = ScriptedProxy(client, [furrow.CancelAll()])
    assert run_with_proxies(shared_localnet, key, [proxy], run_scenario, order_lifetime_s=30)


@pytest.mark.parametrize("is_exported", [False, True])
def test_cancel_covers_an_order_that_was_signed_later_but_submitted_earlier(shared_localnet, client, key, is_exported):
    async def run_scenario(other):
        cancel, order = sign_batch(other, [furrow.CancelAll(), BID], is_exported)
        (await other.submit_request(order)).cancel()
        await (await other.submit_request(cancel))
        await asyncio.wrap_future(client.submit_request(order))

    proxy = ScriptedProxy(client, [BID], "accepted")
    run_with_proxies(shared_localnet, key, [proxy], run_scenario, order_lifetime_s=30)
    assert client.fetch_open_orders() == []


def export_requote_before_order(client, order_ids):
    requote = client.sign_actions(furrow.CancelAllInMarket(0), replace(BID, client_order_id=2))
    orders = (replace(BID, client_order_id=order_id, market=order_id // 10) for order_id in order_ids)
    pickle.dumps(requests := [requote, client.sign_actions(*orders)])
    return requests


@pytest.mark.parametrize("is_copied", [False, True])
def test_exported_requote_cancels_only_the_overtaken_orders_in_its_scope(shared_localnet, client, key, is_copied):
    async def run_scenario(other):
        assert other.sign_actions(WITHDRAWAL).encoded  # While it is unsent, no later request is ordered.
        requote, order = export_requote_before_order(other, [1, 2, 3, 10])
        if is_copied:
            requote = furrow.Request(requote.request_id, requote.encoded)
        order_future, requote_future = [await other.submit_request(request) for request in (order, requote)]
        await asyncio.wrap_future(client.submit_request(requote))
        await other.execute_actions(replace(BID, client_order_id=3))
        await asyncio.wrap_future(client.submit_request(order))
        proxy.actions = []
        await asyncio.gather(order_future, requote_future)
        return [order.client_order_id for order in await other.fetch_open_orders()]

    proxy = ScriptedProxy(client, [BID, furrow.CancelAllInMarket(0)], "accepted")
    assert run_with_proxies(shared_localnet, key, [proxy], run_scenario, order_lifetime_s=30) == [2, 3, 10]


def test_exported_requote_that_overtakes_nothing_leaves_the_order_ids_usable(shared_localnet, key):
    async def run_scenario(client):
        requote, order = export_requote_before_order(client, [1])
        await asyncio.gather(*[await client.submit_request(request) for request in (order, requote)])
        (await client.execute_actions(BID)).raise_for_rejection()
        return [order.client_order_id for order in await client.fetch_open_orders()]

    assert run_with_proxies(shared_localnet, key, [Proxy()], run_scenario, order_lifetime_s=30) == [1, 2]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="this client has not verified that height")
def test_requote_that_another_client_has_executed_cancels_no_order_in_flight(shared_localnet, client, key):
    async def run_scenario(other):
        requote, order = export_requote_before_order(other, [1])
        # This blocks the event loop, so `other` verifies no height meanwhile.
        client.submit_request(furrow.Request(requote.request_id, requote.encoded)).result()
        await asyncio.gather(*[await other.submit_request(request) for request in (order, requote)])
        return [order.client_order_id for order in await other.fetch_open_orders()]

    order_ids = run_with_proxies(shared_localnet, key, [Proxy()], run_scenario, order_lifetime_s=30)
    if order_ids != [1, 2]:
        pytest.fail(f"the open orders are {order_ids}")


def test_resubmitted_requote_cancels_no_order_in_flight(shared_localnet, key):
    async def run_scenario(client):
        result = await client.execute_actions(furrow.CancelAll(), replace(BID, client_order_id=2))
        requests = client.sign_actions(BID), result.request
        await asyncio.gather(*[await client.submit_request(request) for request in requests])
        return [order.client_order_id for order in await client.fetch_open_orders()]

    assert run_with_proxies(shared_localnet, key, [Proxy()], run_scenario, order_lifetime_s=30) == [1, 2]


@mark_exported_case(AssertionError, "the result waits for a copy that needs allowance")
def test_cancel_that_was_signed_in_advance_does_not_wait_for_allowance(shared_localnet, client, key, is_exported):
    class NoAllowanceProxy(ScriptedProxy):
        """Forwards only `free_request`, which cancels the account's last open order."""

        free_request = None

        async def forward_client_frame(self, frame, upstream, socket):
            if self.free_request in getattr(frame, "requests", ()):
                frame.requests.remove(self.free_request)
                await Proxy.forward_client_frame(self, replace(frame, requests=[self.free_request]), upstream, socket)
            await super().forward_client_frame(frame, upstream, socket)

    async def run_scenario(other):
        (cancel, order), updates = sign_batch(other, [furrow.CancelAll(), BID], is_exported), []
        future = await other.submit_request(order, updates.append)
        await wait_for_condition(lambda: updates)
        future.cancel()
        cancel_future = await other.submit_request(cancel)
        for proxy in proxies:
            proxy.free_request = cancel.encoded
        await cancel_future
        return order.expiry_ms / 1000 - time.time()

    proxies = [NoAllowanceProxy(client, [BID, furrow.CancelAll()], "rate_limited") for _ in range(4)]
    remaining_lifetime_s = run_with_proxies(shared_localnet, key, proxies, run_scenario, order_lifetime_s=10)
    assert remaining_lifetime_s > 2


@mark_exported_case(furrow.ActionRejectedError, "the chain sees only the order of signing")
def test_order_that_is_submitted_after_a_cancel_rests_if_both_were_signed_in_reverse(client, is_exported):
    expiry_ms = time.time_ns() // 10**6 + 50_000
    order, cancel = sign_batch(client, [BID, furrow.CancelAll()], is_exported, expiry_ms=expiry_ms)
    client.submit_request(cancel).result(TIMEOUT_S)
    client.submit_request(order).result(TIMEOUT_S).raise_for_rejection()


def test_order_is_not_refused_on_the_claim_of_the_only_reachable_endpoint(shared_localnet, client, key):
    class UnavailableProxy(Proxy):
        async def handle_socket(self, request):
            return web.Response(status=503)

    proxies = [ScriptedProxy(client, [BID], "rate_limited"), UnavailableProxy(), UnavailableProxy()]
    with pytest.raises(furrow.OutcomeUnknownError):
        run_with_proxies(shared_localnet, key, proxies, lambda other: other.execute_actions(BID), outcome_timeout_s=3)
    assert proxies[0].kept_requests


def test_market_maker_cancels_its_quotes_before_a_refused_requote_expires(shared_localnet, client, key, tmp_path):
    key.save_file(tmp_path / "maker.key")
    proxies = [ScriptedProxy(client, [furrow.CancelAll()], "rate_limited") for _ in range(4)]
    requests = []
    for proxy in proxies:
        proxy.kept_requests = requests
        proxy.filter_frame = lambda frame: None if isinstance(frame, frames.ExpiredFrame) else frame

    async def read_errors_before_cancel(_client):
        command = make_example_command("market_maker.py", shared_localnet, tmp_path / "maker.key")
        command[2] = ",".join(proxy.url for proxy in proxies)
        with subprocess.Popen(command, env=EXAMPLE_ENVIRONMENT, stderr=subprocess.PIPE, text=True) as maker:
            try:
                await wait_for_condition(lambda: any(len(request.actions) == 1 for request in requests))
            finally:
                maker.kill()
            return maker.stderr.read()

    errors = run_with_proxies(shared_localnet, key, proxies, read_errors_before_cancel)
    assert isinstance(requests[0].actions[-1], furrow.PlaceOrder)
    assert requests[0].request_id.hex() not in errors, "the cancel waited for the outcome of the requote"


def test_market_maker_keeps_quotes_that_another_endpoint_accepts(shared_localnet, client, key):
    example = runpy.run_path(PACKAGE_DIRECTORY / "examples/market_maker.py")
    example["MarketMaker"].replace_quotes.__globals__["REFUSAL_CHECK_INTERVAL_S"] = TIMEOUT_S

    async def run_scenario(other):
        arguments = argparse.Namespace(market=0, half_spread="0.50", quantity="0.1")
        await example["MarketMaker"](other, await other.fetch_account(), arguments).replace_quotes()
        assert len(await other.fetch_open_orders()) == 2

    proxies = [ScriptedProxy(client, [furrow.CancelAll()]), Proxy(), Proxy()]
    run_with_proxies(shared_localnet, key, proxies, run_scenario, order_lifetime_s=30)


def test_market_maker_repeats_its_last_cancel_after_the_expiry(shared_localnet, client, key):
    example = runpy.run_path(PACKAGE_DIRECTORY / "examples/market_maker.py")
    client.execute_actions(BID).raise_for_rejection()

    async def run_scenario(other):
        arguments = argparse.Namespace(market=0, half_spread="0.50", quantity="0.1")
        maker = example["MarketMaker"](other, await other.fetch_account(), arguments)
        recorder, cancel = map(asyncio.create_task, (maker.record_fills(), maker.cancel_quotes()))
        await wait_for_condition(lambda: cancel.done() or len({entry.request_id for entry in proxy.kept_requests}) > 1)
        proxy.actions = []
        await cancel
        recorder.cancel()
        assert await other.fetch_open_orders() == []

    proxy = ScriptedProxy(client, [furrow.CancelAll()], "no_quorum")
    run_with_proxies(shared_localnet, key, [proxy], run_scenario, request_lifetime_s=3, max_faulty_endpoints=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only another node can disprove a refusal")
def test_order_that_the_only_endpoint_refuses_cannot_execute(shared_localnet, client, key):
    proxies = [ScriptedProxy(client, [BID])]
    with pytest.raises(furrow.RequestRefusedError) as refusal:
        run_with_proxies(shared_localnet, key, proxies, lambda other: other.execute_actions(BID), order_lifetime_s=30)
    assert client.submit_request(refusal.value.request).exception(TIMEOUT_S) is not None


def test_held_request_does_not_execute_after_a_later_one(shared_localnet, client, key):
    async def run_scenario(other):
        (await other.submit_request(request := other.sign_actions(WITHDRAWAL))).cancel()
        later_result = await other.execute_actions(furrow.Withdraw(8))
        result = await asyncio.wrap_future(client.submit_request(request))
        assert result.height <= later_result.height or result.events[0].reason == "already_cancelled"

    proxy = ScriptedProxy(client, [WITHDRAWAL], "accepted")
    run_with_proxies(shared_localnet, key, [proxy], run_scenario, request_lifetime_s=30)


class PausedProxy(Proxy):
    async def handle_query(self, request):
        await asyncio.Event().wait()


@pytest.mark.parametrize("is_paused", [False, True])
def test_cancel_commits_behind_33_faulty_endpoints(shared_localnet, client, key, is_paused):
    cancel = furrow.CancelAll()
    proxies = [ScriptedProxy(client, [cancel], "accepted") for _ in range(33)]
    for proxy in proxies * is_paused:
        proxy.handle_socket = PausedProxy().handle_query
    result = run_with_proxies(
        shared_localnet, key, [*proxies, Proxy()], lambda other: other.execute_actions(cancel), max_faulty_endpoints=33
    )
    assert isinstance(result.events[0], furrow.CancelAllAccepted)


def test_stream_tries_paused_endpoints_concurrently(shared_localnet, key):
    async def list_used_endpoints(client):
        books, endpoints = client.stream_book(0), set()
        read = asyncio.ensure_future(anext(books))
        await wait_for_condition(lambda: endpoints.add(books.endpoint) or read.done())
        await read
        return endpoints - {None}

    proxies = [*(PausedProxy() for _ in range(5)), Proxy()]
    endpoints = run_with_proxies(shared_localnet, key, proxies, list_used_endpoints, max_faulty_endpoints=5)
    assert endpoints <= {proxies[0].url, proxies[-1].url}


class LateCommitError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=LateCommitError, reason="a locked block commits after an outage of any length")
def test_no_order_commits_after_its_lifetime(start_localnet):
    localnet = start_localnet("--min-block-interval-ms", 250, block_interval_ms=250)
    (key,) = create_funded_keys(localnet, 1)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        futures = []
        while sum(future.done() and future.exception() is None for future in futures) < 50:
            futures.append(client.submit_request(client.sign_actions(BID)))
            time.sleep(0.01)
        for validator in localnet.validators[2:]:
            validator.pause_process()
        time.sleep(4)
        undecided = [future for future in futures if not future.done()]
        for validator in localnet.validators[2:]:
            validator.resume_process()
        if any(future.exception(TIMEOUT_S) is None for future in undecided):
            raise LateCommitError
