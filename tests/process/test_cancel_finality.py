"""A committed cancel is final for its client's earlier orders, whenever those reach the chain."""

import asyncio
import copy
import queue
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

import furrow
from furrow import frames
from localnet import TIMEOUT_S, Localnet
from python_client_support import (
    Proxy,
    create_funded_keys,
    list_endpoints,
    release_request,
    run_async,
    run_behind_proxy,
    wait_for_condition,
)

SETTINGS = furrow.Settings(order_lifetime_s=25)


def make_bid(client_order_id):
    return furrow.PlaceOrder(0, "buy", 99_000, 200, client_order_id)


def test_batch_that_arrives_in_reverse_executes_in_order(shared_localnet, client):
    expiry_ms = time.time_ns() // 10**6 + 30_000
    requests = client.sign_batch([make_bid(1)], [furrow.CancelAll()], [make_bid(2)], expiry_ms=expiry_ms)
    with ExitStack() as stack:
        futures = []
        for request in reversed(requests):
            relay = stack.enter_context(furrow.BlockingClient(list_endpoints(shared_localnet), client.genesis))
            updates = queue.SimpleQueue()
            futures.append(relay.submit_request(copy.copy(request), updates.put))
            updates.get(timeout=TIMEOUT_S)
        for future in futures:
            future.result(TIMEOUT_S).raise_for_rejection()
    shared_localnet.wait_until_ready(futures[0].result().height)
    assert [order.client_order_id for order in client.fetch_open_orders()] == [2]


def test_order_that_is_signed_before_but_submitted_after_a_cancel_rests(localnet: Localnet) -> None:
    (key,) = create_funded_keys(localnet, 1)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key, SETTINGS) as client:
        order = client.sign_actions(make_bid(1))
        client.execute_actions(furrow.CancelAll()).raise_for_rejection()
        client.execute_actions(make_bid(2)).raise_for_rejection()
        client.execute_actions(furrow.CancelAll(), furrow.ScheduleCancelAll(order.expiry_ms)).raise_for_rejection()
        assert client.fetch_open_orders() == []
        client.submit_request(order).result().raise_for_rejection()


def test_orders_that_wait_for_capacity_fail_once_a_cancel_all_overtakes_them(localnet: Localnet) -> None:
    (key,) = create_funded_keys(localnet, 1)

    async def send_requests():
        settings = furrow.Settings(order_lifetime_s=25, max_in_flight_requests=1)
        async with furrow.Client(list_endpoints(localnet), localnet.genesis_file, key, settings) as client:
            calls = map(client.execute_actions, (make_bid(1), make_bid(2), furrow.CancelAll()))
            return await asyncio.gather(*calls, return_exceptions=True)

    assert list(map(type, run_async(send_requests())))[1:] == [furrow.RequestRefusedError, furrow.Result]


class ReorderingProxy(Proxy):
    """Forwards each request after a delay of its own, also once the client has moved to another endpoint."""

    def __init__(self, draw_delay_s):
        super().__init__()
        self.draw_delay_s = draw_delay_s
        self.requests = []
        self.tasks = []

    async def forward_client_frame(self, frame, upstream, socket):
        async def forward_request(request):
            await asyncio.sleep(self.draw_delay_s())
            await Proxy.forward_client_frame(self, frames.SubmitFrame([request], False), upstream, socket)

        if not isinstance(frame, frames.SubmitFrame):
            await super().forward_client_frame(frame, upstream, socket)
            return
        self.requests += frame.requests
        self.tasks += [asyncio.create_task(forward_request(request)) for request in frame.requests]


@pytest.mark.parametrize("seed", range(3))
def test_no_order_is_placed_after_a_later_cancel_in_a_random_arrival_order(localnet: Localnet, seed) -> None:
    (key,) = create_funded_keys(localnet, 1)
    generator = random.Random(seed)
    actions = []
    for index in range(200):
        order = furrow.PlaceOrder(generator.randrange(3), "buy", 99_000, 200, index)
        cancels = [furrow.CancelAll(), furrow.CancelAllInMarket(order.market), furrow.CancelOrder(max(index - 1, 0))]
        actions += generator.choices([order, *cancels], [90, 1, 3, 6])

    async def send_requests(client):
        return await asyncio.gather(*map(client.execute_actions, actions), return_exceptions=True)

    outcomes = run_behind_proxy(localnet, key, ReorderingProxy(lambda: generator.random() / 20), send_requests)
    events = [outcome.events[-1] if isinstance(outcome, furrow.Result) else None for outcome in outcomes]
    indexes = sorted(
        (index for index, event in enumerate(events) if event), key=lambda index: events[index].account.sequence
    )
    assert indexes == sorted(indexes)
    for index, action in enumerate(actions):
        if type(action) is not furrow.PlaceOrder:
            assert actions[min(entry for entry in indexes if entry >= index)] in (action, furrow.CancelAll())


@pytest.mark.parametrize(
    ("signer", "quotes"),
    [
        ("same_client", []),
        ("other_client", []),
        ("own_nonce", []),
        ("exported", []),
        pytest.param("same_client", [make_bid(2)], id="with_orders"),
        pytest.param("exported", [make_bid(2)], id="exported_with_orders"),
    ],
)
def test_cancel_that_was_signed_in_advance_covers_an_order_that_is_sent_before_it(
    shared_localnet, client, key, signer, quotes
):
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key) as other:
        cancel = (client if signer == "same_client" else other).sign_actions(
            furrow.CancelAll(), *quotes, expiry_ms=time.time_ns() // 10**6 + 30_000
        )
    if signer == "own_nonce":
        cancel = furrow.sign_request(key, client.chain_id, cancel.actions, cancel.expiry_ms, 7)
    if signer != "same_client":
        assert cancel.encoded  # This read exports it.
    order = client.sign_actions(make_bid(1), expiry_ms=cancel.expiry_ms + 5000)

    class WithholdingProxy(Proxy):
        async def forward_client_frame(self, frame, upstream, socket):
            if order.encoded in getattr(frame, "requests", ()):
                frame.requests.remove(order.encoded)
            await super().forward_client_frame(frame, upstream, socket)

    async def send_requests(sender):
        (await sender.submit_request(order)).cancel()
        await wait_for_condition(lambda: order.may_be_held)
        await (await sender.submit_request(cancel))

    run_behind_proxy(shared_localnet, key, WithholdingProxy(), send_requests, honest_endpoint_count=0)
    assert run_async(release_request(shared_localnet, order)) == "superseded"


def test_cancel_that_was_signed_in_advance_cancels_later_orders_through_another_client(shared_localnet, client, key):
    cancel = copy.copy(client.sign_actions(furrow.CancelAll()))
    client.execute_actions(make_bid(1)).raise_for_rejection()
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key) as other:
        other.submit_request(cancel).result().raise_for_rejection()
        assert other.fetch_open_orders() == []


def test_cancel_covers_an_order_that_another_client_has_submitted(shared_localnet, client, key):
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key) as other:
        other.submit_request(copy.copy(client.sign_actions(make_bid(1)))).result().raise_for_rejection()
    client.execute_actions(furrow.CancelAll()).raise_for_rejection()
    assert client.fetch_open_orders() == []


@pytest.mark.parametrize("cancels", [[], [furrow.CancelAll()]], ids=repr)
def test_schedule_replaces_one_that_another_client_has_submitted(shared_localnet, client, key, cancels):
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key) as other:
        other.submit_request(copy.copy(client.sign_actions(furrow.ScheduleCancelAll(0)))).result().raise_for_rejection()
    client.execute_actions(*cancels, furrow.ScheduleCancelAll(0)).raise_for_rejection()


def test_orders_of_concurrent_threads_and_reversed_submissions_all_rest(shared_localnet, key):
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key, SETTINGS) as client:
        with ThreadPoolExecutor(8) as pool:
            results = list(pool.map(client.execute_actions, map(make_bid, range(200))))
        requests = [client.sign_actions(make_bid(index)) for index in range(200, 210)]
        results += [client.submit_request(request).result() for request in reversed(requests)]
    assert {type(result.events[-1]) for result in results} == {furrow.OrderPlaced}
