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
    release_request,
    run_async,
    run_with_proxies,
    wait_for_condition,
)

BID = furrow.PlaceOrder(0, "buy", 99_000, 100, 1)
WITHDRAWAL = furrow.Withdraw(7)
NOOP = None  # Selects the requests without an action in a ScriptedProxy.
FINAL_ERRORS = (furrow.RequestRefusedError, furrow.RequestExpiredError)


class ScriptedProxy(Proxy):
    """Answers the requests whose first action is in `actions` with `answer`, and keeps them instead of forwarding."""

    def __init__(self, client, actions, answer="overloaded"):
        super().__init__()
        self.chain_id, self.actions, self.answer = client.chain_id, actions, answer
        self.kept_requests = []

    async def forward_client_frame(self, frame, upstream, socket):
        for encoded in list(getattr(frame, "requests", ())):
            request = decode_request(self.chain_id, encoded)
            if next(iter(request.actions), NOOP) in self.actions:
                frame.requests.remove(encoded)
                self.kept_requests.append(request)
                if self.answer == "accepted":
                    await self.forward_server_frame(frames.AcceptedFrame([request.request_id]), socket)
                elif self.answer is not None:
                    refusal = frames.RefusedFrame([request.request_id], self.answer, 0, "")
                    await self.forward_server_frame(refusal, socket)
        await super().forward_client_frame(frame, upstream, socket)


async def submit_requests(client, *requests):
    """Returns the Result or the exception of each."""
    return await asyncio.gather(*[await client.submit_request(entry) for entry in requests], return_exceptions=True)


@pytest.mark.parametrize("first_answer", [None, "overloaded"], ids=["silent", "refusing"])
@pytest.mark.parametrize("code", ["disk_full", "expiry_too_late", "no_quorum"])
@pytest.mark.parametrize("actions", [[BID], [WITHDRAWAL], [BID, WITHDRAWAL]], ids=["order", "withdrawal", "both"])
def test_request_that_a_validator_keeps_is_not_reported_as_refused(
    shared_localnet, client, key, actions, code, first_answer
):
    proxies = [ScriptedProxy(client, [actions[0], NOOP], answer) for answer in (first_answer, code, code, code)]

    async def run_scenario(other):
        future = await other.submit_request(other.sign_actions(*actions))
        await wait_for_condition(lambda: all(proxy.kept_requests for proxy in proxies))
        assert await release_request(shared_localnet, proxies[0].kept_requests[0]) == "committed"
        for proxy in proxies:
            proxy.actions = []
        await future

    run_with_proxies(shared_localnet, key, proxies, run_scenario, order_lifetime_s=30)


@pytest.mark.parametrize(
    "codes",
    [
        ("overloaded",),
        ("rate_limited",),
        ("no_quorum",),
        ("expiry_too_late",),
        ("overloaded", "overloaded") * 2,
        ("rate_limited", "invalid_signature") * 2,
        ("no_quorum", "disk_full") * 2,
        ("no_quorum", "no_quorum") * 2,
        ("expiry_too_late", "expiry_too_late") * 2,
        ("unknown_account", "unknown_account") * 2,
    ],
    ids="-".join,
)
def test_order_that_all_endpoints_refuse_cannot_execute(shared_localnet, client, key, codes):
    proxies = [ScriptedProxy(client, [BID], code) for code in codes]
    with pytest.raises(furrow.RequestRefusedError):
        run_with_proxies(shared_localnet, key, proxies, lambda other: other.execute_actions(BID), order_lifetime_s=10)
    assert run_async(release_request(shared_localnet, proxies[0].kept_requests[0])) in ("superseded", "expired")


def test_request_with_a_distant_expiry_reaches_no_endpoint_in_that_form(shared_localnet, client, key):
    async def run_scenario(other):
        requests = [other.sign_actions(BID, expiry_ms=time.time_ns() // 10**6 + 3_600_000) for _ in range(3)]
        assert requests[1].request_id and requests[2].encoded
        return await submit_requests(other, *requests)

    proxy = ScriptedProxy(client, [BID], "expiry_too_late")
    errors = run_with_proxies(shared_localnet, key, [proxy], run_scenario)
    assert list(map(type, errors)) == [
        furrow.RequestRefusedError,
        furrow.RequestRefusedError,
        furrow.OutcomeUnknownError,
    ]
    assert all("expiry_ms and this machine's clock" in str(error) for error in errors)
    (request,) = proxy.kept_requests
    assert request.expiry_ms <= time.time() * 1000 + client.genesis.max_request_lifetime_ms


def test_refused_requote_still_cancels_the_previous_quote(shared_localnet, client, key):
    client.execute_actions(BID).raise_for_rejection()
    quote = replace(BID, client_order_id=2)
    proxies = [ScriptedProxy(client, [quote], "rate_limited") for _ in range(4)]
    with pytest.raises(furrow.RequestRefusedError) as refusal:
        run_with_proxies(
            shared_localnet, key, proxies, lambda other: other.execute_actions(quote, furrow.CancelOrder(1))
        )
    assert list(map(type, refusal.value.cancel_result.events)) == [furrow.OrderCancelled]


@pytest.mark.parametrize("action", [replace(BID, client_order_id=2), WITHDRAWAL], ids=["order", "withdrawal"])
def test_cancel_does_not_expire_with_an_action_that_full_disks_refuse(shared_localnet, client, key, action):
    async def run_scenario(other):
        request = other.sign_actions(action, furrow.CancelOrder(1))
        assert request.encoded  # Its expiry is now the deadline of its cancel.
        return (await submit_requests(other, request))[0]

    shared_localnet.wait_until_ready(client.execute_actions(BID).raise_for_rejection().height)
    proxies = [ScriptedProxy(client, [action], "disk_full") for _ in range(4)]
    error = run_with_proxies(
        shared_localnet, key, proxies, run_scenario, retry_refused_orders=True, order_lifetime_s=20
    )
    assert error.code == "disk_full"
    assert list(map(type, error.cancel_result.events)) == [furrow.OrderCancelled]


def test_refused_order_releases_its_capacity_before_its_expiry(shared_localnet, client, key):
    async def run_scenario(other):
        order = await other.submit_request(other.sign_actions(BID))
        await other.execute_actions(WITHDRAWAL)
        assert order.exception().request.expiry_ms > 1000 * time.time()

    proxies = [ScriptedProxy(client, [BID, NOOP]) for _ in range(4)]
    run_with_proxies(shared_localnet, key, proxies, run_scenario, order_lifetime_s=30, max_in_flight_requests=1)


def test_retried_order_is_not_superseded_by_a_later_order(shared_localnet, client, key):
    async def run_scenario(other):
        await other.execute_actions(furrow.CancelAll())
        order = await other.submit_request(other.sign_actions(BID))
        later_order = await other.submit_request(other.sign_actions(replace(BID, client_order_id=2)))
        await wait_for_condition(lambda: len(proxy.kept_requests) > 3)
        proxy.actions = []
        assert (await order).events[0].order_id < (await later_order).events[0].order_id

    proxy = ScriptedProxy(client, [BID])
    run_with_proxies(shared_localnet, key, [proxy], run_scenario, order_lifetime_s=30, retry_refused_orders=True)


def test_restored_request_is_not_refused(shared_localnet, client, key):
    request = client.sign_actions(BID, expiry_ms=time.time_ns() // 10**6 + 30_000)
    restored, proxy = pickle.loads(pickle.dumps(request)), ScriptedProxy(client, [BID, NOOP])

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


@pytest.mark.parametrize("is_exported", [False, True], ids=["private", "exported"])
@pytest.mark.parametrize("signer_indexes", [(0, 0), (0, 1), (1, 0), (1, 1), (1, 2), (1, 1, 2)], ids=str)
def test_refused_cancel_beside_a_schedule_is_resent_with_trade_keys(
    shared_localnet, client, key, signer_indexes, is_exported
):
    """Signer 0 is the owner, and a third signer sends another cancel."""
    keys = [key, *(furrow.generate_key().as_trade_key(key.public_key) for _ in range(2))]
    client.execute_actions(BID, *(furrow.AddTradeKey(entry.public_key) for entry in keys[1:])).raise_for_rejection()
    first_key, second_key, *other_keys = (keys[index] for index in signer_indexes)
    cancel, deadline_ms = furrow.CancelOrder(1), time.time_ns() // 10**6 + 600_000

    async def run_scenario(other):
        requests = [
            other.sign_actions(cancel, furrow.ScheduleCancelAll(0), key=first_key),
            other.sign_actions(furrow.ScheduleCancelAll(deadline_ms), key=second_key),
            *(other.sign_actions(furrow.CancelOrder(2), key=entry) for entry in other_keys),
        ]
        assert not is_exported or requests[0].encoded
        futures = [await other.submit_request(request) for request in requests]
        await wait_for_condition(lambda: len(proxy.kept_requests) > 3)
        proxy.actions = []
        await asyncio.gather(*futures)
        return await other.fetch_account()

    proxy = ScriptedProxy(client, [cancel])
    account = run_with_proxies(shared_localnet, key, [proxy], run_scenario)
    assert (account.open_order_count, account.cancel_all_deadline_ms) == (0, deadline_ms)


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
def test_refused_revocation_executes_before_a_later_addition(shared_localnet, client, key, is_same_key):
    revocation = furrow.RevokeTradeKey(furrow.generate_key().public_key)
    addition = furrow.AddTradeKey(revocation.trade_key if is_same_key else furrow.generate_key().public_key)
    client.execute_actions(BID, furrow.AddTradeKey(revocation.trade_key)).raise_for_rejection()

    async def run_scenario(other):
        calls = other.execute_actions(revocation, furrow.CancelOrder(1)), other.execute_actions(addition)
        await asyncio.gather(*calls, return_exceptions=True)
        return await other.fetch_account()

    proxies = [ScriptedProxy(client, [revocation]), Proxy(), Proxy()]
    account = run_with_proxies(shared_localnet, key, proxies, run_scenario, request_lifetime_s=8)
    assert (account.open_order_count, account.trade_keys) == (0, [addition.trade_key])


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
        assert type(future.exception()) is furrow.RequestExpiredError
        assert await release_request(shared_localnet, proxy.kept_requests[0]) == "superseded"

    proxy = ScriptedProxy(client, [BID], "accepted")
    run_with_proxies(shared_localnet, key, [proxy], run_scenario, order_lifetime_s=30)
    assert [order.client_order_id for order in client.fetch_open_orders()] == quote_ids


with_and_without_export = pytest.mark.parametrize("is_exported", [False, True], ids=["private", "exported"])


def sign_batch(client, actions, is_exported, **options):
    requests = [client.sign_actions(action, **options) for action in actions]
    if is_exported:
        pickle.dumps(requests)
    return requests


@with_and_without_export
def test_resent_cancel_does_not_cancel_a_later_order(shared_localnet, client, key, is_exported):
    async def run_scenario(other):
        request, order = sign_batch(other, [furrow.CancelAll(), BID], is_exported)
        futures = [await other.submit_request(entry) for entry in (request, order)]
        await wait_for_condition(lambda: len(proxy.kept_requests) > 3)
        proxy.actions = []
        await asyncio.gather(*futures)
        return await other.fetch_open_orders()

    proxy = ScriptedProxy(client, [furrow.CancelAll()])
    assert run_with_proxies(shared_localnet, key, [proxy], run_scenario, order_lifetime_s=30)


@pytest.mark.parametrize("is_exported", [False, True])
def test_cancel_covers_an_order_that_was_signed_later_but_submitted_earlier(shared_localnet, client, key, is_exported):
    async def run_scenario(other):
        cancel, order = sign_batch(other, [furrow.CancelAll(), BID], is_exported)
        (await other.submit_request(order)).cancel()
        await wait_for_condition(lambda: proxy.kept_requests)
        await (await other.submit_request(cancel))
        assert await release_request(shared_localnet, order) == "superseded"

    proxy = ScriptedProxy(client, [BID], "accepted")
    run_with_proxies(shared_localnet, key, [proxy], run_scenario, order_lifetime_s=30)
    assert client.fetch_open_orders() == []


def export_requote_before_order(client, order_ids):
    requote = client.sign_actions(furrow.CancelAllInMarket(0), replace(BID, client_order_id=2))
    orders = (replace(BID, client_order_id=order_id) for order_id in order_ids)
    pickle.dumps(requests := [requote, client.sign_actions(*orders)])
    return requests


@pytest.mark.parametrize("is_copied", [False, True])
def test_exported_requote_ends_a_delayed_earlier_order_and_no_later_one(shared_localnet, client, key, is_copied):
    async def run_scenario(other):
        requote, order = export_requote_before_order(other, [1, 2, 3])
        if is_copied:
            requote = furrow.Request(requote.request_id, requote.encoded)
        outcomes = await submit_requests(other, order, requote, other.sign_actions(replace(BID, client_order_id=3)))
        assert list(map(type, outcomes)) == [furrow.RequestExpiredError, furrow.Result, furrow.Result]
        assert await release_request(shared_localnet, order) == "superseded"
        return [order.client_order_id for order in await other.fetch_open_orders()]

    proxy = ScriptedProxy(client, [BID], "accepted")
    assert run_with_proxies(shared_localnet, key, [proxy], run_scenario, order_lifetime_s=30) == [2, 3]


def test_exported_requote_that_overtakes_nothing_leaves_the_order_ids_usable(shared_localnet, key):
    async def run_scenario(client):
        requote, order = export_requote_before_order(client, [1])
        await asyncio.gather(*[await client.submit_request(request) for request in (order, requote)])
        (await client.execute_actions(BID)).raise_for_rejection()
        return [order.client_order_id for order in await client.fetch_open_orders()]

    assert run_with_proxies(shared_localnet, key, [Proxy()], run_scenario, order_lifetime_s=30) == [1, 2]


def test_requote_that_another_client_has_executed_cancels_no_order_in_flight(shared_localnet, client, key):
    async def run_scenario(other):
        requote, order = export_requote_before_order(other, [1])
        # This blocks the event loop, so `other` verifies no height meanwhile.
        client.submit_request(furrow.Request(requote.request_id, requote.encoded)).result()
        await asyncio.gather(*[await other.submit_request(request) for request in (order, requote)])
        return [order.client_order_id for order in await other.fetch_open_orders()]

    assert run_with_proxies(shared_localnet, key, [Proxy()], run_scenario, order_lifetime_s=30) == [1, 2]


def test_resubmitted_requote_cancels_no_order_in_flight(shared_localnet, key):
    async def run_scenario(client):
        result = await client.execute_actions(furrow.CancelAll(), replace(BID, client_order_id=2))
        requests = client.sign_actions(BID), result.request
        await asyncio.gather(*[await client.submit_request(request) for request in requests])
        return [order.client_order_id for order in await client.fetch_open_orders()]

    assert run_with_proxies(shared_localnet, key, [Proxy()], run_scenario, order_lifetime_s=30) == [1, 2]


@with_and_without_export
def test_cancel_that_was_signed_in_advance_does_not_wait_for_allowance(shared_localnet, client, is_exported):
    key, bridge_key = furrow.generate_key(), furrow.load_key(shared_localnet.description["bridge_key_file"])
    deposit = furrow.Deposit(key.public_key, client.collateral.to_units(15))
    shared_localnet.wait_until_ready(client.execute_actions(deposit, key=bridge_key).height)

    async def run_scenario(other):
        while remaining_count := (await other.fetch_account()).remaining_allowance:
            await other.execute_actions(*[replace(BID, price=0)] * min(remaining_count, 256))
        (cancel, order), updates = sign_batch(other, [furrow.CancelAll(), BID], is_exported), []
        future = await other.submit_request(order, updates.append)
        await wait_for_condition(lambda: updates)
        result = await (await other.submit_request(cancel))
        assert (future.exception().code, result.time_ms < order.expiry_ms) == ("rate_limited", True)

    run_with_proxies(shared_localnet, key, [Proxy() for _ in range(4)], run_scenario, order_lifetime_s=30)


@with_and_without_export
def test_order_that_is_submitted_after_a_cancel_rests_if_both_were_signed_in_reverse(client, is_exported):
    expiry_ms = time.time_ns() // 10**6 + 50_000
    order, cancel = sign_batch(client, [BID, furrow.CancelAll()], is_exported, expiry_ms=expiry_ms)
    client.submit_request(cancel).result(TIMEOUT_S)
    client.submit_request(order).result(TIMEOUT_S).raise_for_rejection()


def test_order_is_not_refused_on_the_claim_of_the_only_reachable_endpoint(shared_localnet, client, key):
    class UnavailableProxy(Proxy):
        async def handle_socket(self, request):
            return web.Response(status=503)

    proxies = [ScriptedProxy(client, [BID, NOOP], "rate_limited"), UnavailableProxy(), UnavailableProxy()]
    with pytest.raises(furrow.OutcomeUnknownError) as error:
        run_with_proxies(shared_localnet, key, proxies, lambda other: other.execute_actions(BID), outcome_timeout_s=3)
    assert proxies[0].kept_requests and not isinstance(error.value, FINAL_ERRORS)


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
                await wait_for_condition(lambda: any(request.is_cancel_only() for request in requests))
            finally:
                maker.kill()
            return maker.stderr.read()

    errors = run_with_proxies(shared_localnet, key, proxies, read_errors_before_cancel)
    assert isinstance(requests[0].actions[-1], furrow.PlaceOrder)
    assert requests[0].request_id.hex() not in errors, "the cancel waited for the outcome of the requote"


def test_market_maker_keeps_quotes_that_another_endpoint_accepts(shared_localnet, client, key):
    example = runpy.run_path(PACKAGE_DIRECTORY / "examples/market_maker.py")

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


def test_stored_request_reports_the_version_that_executed(shared_localnet, client, key):
    """The order's first version commits unseen, after the client has signed another."""
    proxy = ScriptedProxy(client, [BID], "accepted")
    proxy.filter_frame = lambda frame: None if isinstance(frame, frames.CommittedFrame) else frame

    async def run_scenario(other):
        future = await other.submit_request(other.sign_actions(BID))
        await wait_for_condition(lambda: len({request.request_id for request in proxy.kept_requests}) > 1)
        assert await release_request(shared_localnet, proxy.kept_requests[0]) == "committed"
        await other.close()
        return pickle.dumps(future.exception().request)

    request = pickle.loads(run_with_proxies(shared_localnet, key, [proxy], run_scenario, order_lifetime_s=30))
    result = client.submit_request(request).result(TIMEOUT_S)
    assert result.request_id == request.request_id == proxy.kept_requests[0].request_id


def test_cancel_all_ends_the_orders_of_an_earlier_client_with_the_same_session_nonce(shared_localnet, client, key):
    async def submit_order(other):
        (await other.submit_request(other.sign_actions(BID))).cancel()
        await wait_for_condition(lambda: proxy.kept_requests)

    proxy, settings = ScriptedProxy(client, [BID], "accepted"), {"session_nonce": 7, "order_lifetime_s": 30}
    run_with_proxies(shared_localnet, key, [proxy], submit_order, **settings)
    run_with_proxies(shared_localnet, key, [proxy], lambda other: other.execute_actions(furrow.CancelAll()), **settings)
    assert run_async(release_request(shared_localnet, proxy.kept_requests[0])) == "superseded"


@pytest.mark.parametrize(
    "actions",
    [
        [BID],
        pytest.param(
            [furrow.CancelAll()],
            marks=pytest.mark.xfail(strict=True, reason="a restart ends only the orders of another key"),
        ),
    ],
)
def test_first_result_with_a_session_nonce_ends_a_request_of_a_trade_key(shared_localnet, client, key, actions):
    trade_key = furrow.generate_key().as_trade_key(key.public_key)
    client.execute_actions(furrow.AddTradeKey(trade_key.public_key)).raise_for_rejection()

    async def submit_request(other):
        (await other.submit_request(other.sign_actions(*actions, key=trade_key))).cancel()
        await wait_for_condition(lambda: proxy.kept_requests)

    proxy = ScriptedProxy(client, actions, "accepted")
    run_with_proxies(shared_localnet, key, [proxy], submit_request, session_nonce=7)
    run_with_proxies(shared_localnet, key, [proxy], lambda other: other.execute_actions(WITHDRAWAL), session_nonce=7)
    assert run_async(release_request(shared_localnet, proxy.kept_requests[0])) == "expired"


@pytest.mark.parametrize("is_same_key", [True, False])
def test_held_request_does_not_execute_after_a_later_one(shared_localnet, client, key, is_same_key):
    trade_key = furrow.generate_key().as_trade_key(key.public_key)
    client.execute_actions(furrow.AddTradeKey(trade_key.public_key)).raise_for_rejection()

    async def run_scenario(other):
        requests = other.sign_actions(WITHDRAWAL), other.sign_actions(BID, key=key if is_same_key else trade_key)
        assert list(map(type, await submit_requests(other, *requests))) == [furrow.RequestExpiredError, furrow.Result]
        assert await release_request(shared_localnet, proxy.kept_requests[0]) == "superseded"

    proxy = ScriptedProxy(client, [WITHDRAWAL], "accepted")
    run_with_proxies(shared_localnet, key, [proxy], run_scenario, request_lifetime_s=30, order_lifetime_s=30)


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
        # A proven book starts with a query, which would find the responsive endpoint before the stream does.
        books, endpoints = client.stream_book(0, depth=None), set()
        read = asyncio.ensure_future(anext(books))
        await wait_for_condition(lambda: endpoints.add(books.endpoint) or read.done())
        await read
        return endpoints - {None}

    proxies = [*(PausedProxy() for _ in range(5)), Proxy()]
    endpoints = run_with_proxies(shared_localnet, key, proxies, list_used_endpoints, max_faulty_endpoints=5)
    assert endpoints <= {proxies[0].url, proxies[-1].url}


def test_order_that_commits_after_an_outage_has_matched_within_its_lifetime(start_localnet):
    localnet = start_localnet("--min-block-interval-ms", 250, block_interval_ms=250)
    (key,) = create_funded_keys(localnet, 1)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        futures = {}  # The values are the ends of the lifetimes.
        while sum(future.done() and future.exception() is None for future in futures) < 50:
            request = client.sign_actions(BID)
            futures[client.submit_request(request)] = time.time_ns() // 10**6 + 3_000
            time.sleep(0.01)
        for validator in localnet.validators[2:]:
            validator.pause_process()
        time.sleep(4)
        undecided = [future for future in futures if not future.done()]
        for validator in localnet.validators[2:]:
            validator.resume_process()
        committed = [future for future in undecided if future.exception(TIMEOUT_S) is None]
        assert committed
        assert all(future.result().time_ms <= futures[future] for future in committed)
