"""The Python client needs f + 1 endpoints for a claim without a proof, and labels one that has fewer."""

import asyncio
import contextlib
import itertools
import time
import types

import pytest
from aiohttp import web

import furrow
from furrow import transport
from localnet import TIMEOUT_S, ExitCode, wait_until
from python_client_support import (
    Proxy,
    QueryProxy,
    create_funded_keys,
    list_endpoints,
    make_trade,
    run_with_proxies,
)
from python_proof_support import StateProxy, make_rewriting_proxy


class EndlessResponseProxy(Proxy):
    async def handle_query(self, request):
        if "/accounts/" not in request.path:
            return await super().handle_query(request)
        response = web.StreamResponse()
        await response.prepare(request)
        with contextlib.suppress(ConnectionError):
            while True:
                await response.write(b" ")
                await asyncio.sleep(0.1)
        return response


def make_editing_proxy(**members):
    """Replaces the members that a response has. An iterator supplies a new value for each response."""

    def replace_members(_path, body):
        for name in members.keys() & body.keys():
            body[name] = next(members[name]) if isinstance(members[name], itertools.count) else members[name]

    return QueryProxy(replace_members)


def halt_chain(localnet):
    for validator in localnet.validators[2:]:
        validator.kill_process()
    wait_until(lambda: localnet.validators[0].fetch_json("/v1/status")["last_commit_age_ms"] > 4000, "commits stop")


def test_halted_chain_reports_an_absent_order(localnet):
    (key,) = create_funded_keys(localnet, 1)
    halt_chain(localnet)
    localnet.run_client("order", "status", "--order-id", 7, expected_exit_code=ExitCode.FAILURE)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        assert client.fetch_order(7) is None
        assert client.fetch_account(bytes(32)) is None


def test_endless_response_does_not_block_a_query_during_a_halt(localnet):
    (key,) = create_funded_keys(localnet, 1)
    halt_chain(localnet)
    proxies = [Proxy(), Proxy(), Proxy(), Proxy(), EndlessResponseProxy()]
    assert run_with_proxies(localnet, key, proxies, furrow.Client.fetch_account).is_confirmed


def test_endless_response_does_not_block_a_query(shared_localnet, key):
    proxies = [EndlessResponseProxy(), Proxy()]
    assert run_with_proxies(shared_localnet, key, proxies, furrow.Client.fetch_account)


def test_false_endpoint_cannot_empty_the_fills_of_an_account_that_trades(shared_localnet, client, key, unused_keys):
    taker = unused_keys.pop()
    heights = [make_trade(client, taker, 2).height for _ in range(3)]
    shared_localnet.wait_until_ready(heights[-1])
    proxies = [*(make_editing_proxy(blocks=[], next_cursor=None) for _ in range(3)), Proxy()]

    async def list_heights(other):
        return [block.height async for block in other.iterate_fills()]

    assert run_with_proxies(shared_localnet, key, proxies, list_heights) == heights[::-1]


def test_state_of_a_halted_chain_needs_more_endpoints_than_can_be_faulty(localnet):
    (key,) = create_funded_keys(localnet, 1)
    halt_chain(localnet)

    def fetch_account(endpoint_count, **settings):
        proxies = [Proxy() for _ in range(endpoint_count)]
        return run_with_proxies(localnet, key, proxies, furrow.Client.fetch_account, **settings)

    with pytest.raises(furrow.UnavailableError, match="older than max_state_age_s.*needs 2 endpoints, but has 1"):
        fetch_account(1, query_timeout_s=5)
    for account in (fetch_account(2), fetch_account(1, max_faulty_endpoints=0)):
        assert (account.collateral, account.is_confirmed, account.is_verified) == (10**12, True, False)
    assert fetch_account(1, max_state_age_s=3600).is_verified


def test_reported_halt_does_not_confirm_state_below_a_provable_height(shared_localnet, client, key):
    paths = ["/v1/status", "/v1/finality", f"/v1/proofs/accounts/{key.public_key.hex()}"]
    old_bodies = {path: shared_localnet.validators[0].fetch_json(path) for path in paths}
    shared_localnet.wait_until_ready(client.execute_actions(furrow.PlaceOrder(0, "buy", 99_000, 100, 1)).height)
    wait_until(lambda: time.time() > old_bodies[paths[-1]]["time_ms"] / 1000 + 3, "the proof is old")
    proxies = [QueryProxy(lambda path, body: body.update(old_bodies[path.split("?")[0]])) for _ in range(3)]
    assert (
        run_with_proxies(shared_localnet, key, [*proxies, Proxy()], furrow.Client.fetch_account).open_order_count == 1
    )


def test_trades_from_an_old_state_are_not_verified(shared_localnet, client, key, unused_keys):
    shared_localnet.wait_until_ready(make_trade(client, taker := unused_keys.pop(), 3).height)
    old_bodies = {
        path: shared_localnet.validators[0].fetch_json(path) for path in ("/v1/finality", "/v1/proofs/markets/3")
    }
    result = make_trade(client, taker, 3)
    wait_until(lambda: time.time() > result.time_ms / 1000 + 3, "the proof is old")
    proxies = [QueryProxy(lambda path, body: body.update(old_bodies.get(path.split("?")[0], {}))) for _ in range(2)]
    block = run_with_proxies(shared_localnet, key, proxies, lambda other: anext(other.iterate_trades(3)))
    assert block.height < result.height and not block.is_verified


def test_client_with_a_fast_clock_gets_confirmed_state(shared_localnet, key, monkeypatch):
    clock = types.SimpleNamespace(time=lambda: time.time() + 60, monotonic=time.monotonic)
    monkeypatch.setattr("furrow.queries.time", clock)
    account = run_with_proxies(shared_localnet, key, [Proxy(), Proxy()], furrow.Client.fetch_account)
    assert account.is_confirmed and not account.is_verified


@pytest.fixture
def order_ids(shared_localnet, client, unused_keys):
    """The account's orders 1, 2 and 3 are filled, cancelled and open."""
    orders = [
        furrow.PlaceOrder(1, "sell", price, 100, index + 1) for index, price in enumerate((100_000, 100_001, 100_002))
    ]
    events = client.execute_actions(*orders, furrow.CancelOrder(2)).raise_for_rejection().events
    result = client.execute_actions(furrow.PlaceOrder(1, "buy", 100_000, 100, 1), key=unused_keys.pop())
    shared_localnet.wait_until_ready(result.height)
    return [event.order_id for event in events[:3]]


def test_single_endpoint_proves_a_status_but_not_that_an_order_never_existed(shared_localnet, key, order_ids):
    async def run_scenario(client):
        for client_order_id, expected in enumerate(["filled", "cancelled", "open"], 1):
            order = await client.fetch_order_status(client_order_id)
            assert (order.status, order.is_confirmed) == (expected, False)
            assert "status" in order.confirmed_fields and "filled_notional" not in order.confirmed_fields
        assert await client.fetch_order_by_id(order_ids[0]) is await client.fetch_order_status_by_id(2**40) is None
        with pytest.raises(furrow.UnavailableError, match="never existed.*needs 2 endpoints, but has 1"):
            await client.fetch_order_status(4)

    run_with_proxies(shared_localnet, key, [Proxy()], run_scenario)


@pytest.mark.parametrize(
    "make_proxy",
    [
        lambda: make_editing_proxy(status="open"),
        lambda: make_editing_proxy(status="cancelled"),
        lambda: make_editing_proxy(price=7),
        lambda: make_rewriting_proxy("orders/1?", "orders/2?"),
        lambda: make_rewriting_proxy("orders/1?", "orders/4?"),
    ],
)
@pytest.mark.usefixtures("order_ids")
def test_status_needs_one_correct_endpoint(shared_localnet, key, make_proxy, monkeypatch):
    monkeypatch.setattr(transport, "MIN_RESPONSE_TIMEOUT_S", TIMEOUT_S)
    proxies = [make_proxy(), make_proxy(), make_proxy(), Proxy()]
    order = run_with_proxies(shared_localnet, key, proxies, lambda client: client.fetch_order_status(1))
    assert (order.status, order.price) == ("filled", 100_000)


def test_replaced_order_does_not_hide_its_open_successor(shared_localnet, client, key, monkeypatch):
    monkeypatch.setattr(transport, "MIN_RESPONSE_TIMEOUT_S", TIMEOUT_S)
    result = client.execute_actions(furrow.PlaceOrder(0, "buy", 99_000, 100, 1), furrow.ReplaceOrder(1, 99_001, 100))
    shared_localnet.wait_until_ready(result.raise_for_rejection().height)

    def fetch_status(*other_proxies, **settings):
        paths = f"accounts/{key.public_key.hex()}/orders/1?proofs", f"orders/{result.events[0].order_id}?proofs"
        proxies = [make_rewriting_proxy(*paths), *other_proxies]
        return run_with_proxies(shared_localnet, key, proxies, lambda other: other.fetch_order_status(1), **settings)

    with pytest.raises(furrow.UnavailableError, match="precedes the proven order_id"):
        fetch_status(query_timeout_s=3)
    assert fetch_status(Proxy()).status == "open"


def test_status_of_a_quote_that_is_replaced_before_each_proof(shared_localnet, client, key):
    prices = itertools.count(98_000)

    class ReplacingProxy(Proxy):
        async def handle_query(self, request):
            if request.path.startswith("/v1/proofs/") and request.path.endswith("/orders/1"):
                result = await asyncio.to_thread(client.execute_actions, furrow.ReplaceOrder(1, next(prices), 100))
                await asyncio.to_thread(shared_localnet.wait_until_ready, result.height)
            return await super().handle_query(request)

    shared_localnet.wait_until_ready(client.execute_actions(furrow.PlaceOrder(0, "buy", 97_000, 100, 1)).height)
    status = run_with_proxies(shared_localnet, key, [ReplacingProxy()], lambda other: other.fetch_order_status(1))
    assert (status.status, status.resting_quantity) == ("open", 100) and status.price >= 98_000


def test_status_finds_a_trigger_order_that_an_endpoints_first_state_lacks(shared_localnet, client, key):
    saved_frames, proxy = [], StateProxy()

    async def run_scenario(reader):
        proxy.filter_state = lambda frame: saved_frames.append(frame) or frame
        await reader.fetch_account()
        order = client.get_market(0).make_trigger_order("stop_loss", "buy", "1500", "1", is_reduce_only=False)
        (await asyncio.to_thread(client.execute_actions, order)).raise_for_rejection()
        proxy.filter_state = lambda frame: saved_frames.pop() if saved_frames else frame
        return await reader.fetch_order_status(order.client_order_id)

    status = run_with_proxies(shared_localnet, key, [proxy], run_scenario, max_state_age_s=3600, max_faulty_endpoints=0)
    assert status.status == "waiting"


@pytest.mark.parametrize("members", [{"filled_notional": 7}, {"height": 2**40}, {"height": 1}])
@pytest.mark.usefixtures("order_ids")
def test_false_endpoint_changes_no_field_of_a_confirmed_status(shared_localnet, key, members):
    proxies = [make_editing_proxy(**members), Proxy(), Proxy(), Proxy()]
    order = run_with_proxies(shared_localnet, key, proxies, lambda client: client.fetch_order_status(1))
    assert (order.is_confirmed, order.filled_notional) == (True, 10**7)
    assert order.closed_height <= order.height < 2**40


@pytest.mark.parametrize(
    "standby",
    [EndlessResponseProxy(), QueryProxy(lambda _path, _body: web.Response(status=503))],
    ids=["endless", "503"],
)
@pytest.mark.usefixtures("order_ids")
def test_status_is_unconfirmed_if_the_only_standby_fails(shared_localnet, key, standby):
    order = run_with_proxies(shared_localnet, key, [Proxy(), standby], lambda client: client.fetch_order_status(1))
    assert (order.status, order.is_confirmed) == ("filled", False)


def test_query_ends_at_its_timeout(shared_localnet, key):
    with pytest.raises(furrow.UnavailableError, match="query_timeout_s"):
        run_with_proxies(
            shared_localnet, key, [EndlessResponseProxy()], furrow.Client.fetch_account, query_timeout_s=0.2
        )


@pytest.mark.parametrize("status", [400, 404])
def test_error_for_an_old_node_names_the_upgrade(shared_localnet, key, status):
    def reject_query(path, _body):
        return web.json_response({"message": 'unknown field "latest"'}, status=status) if "proofs" in path else None

    with pytest.raises(furrow.UnavailableError, match="upgrade the node"):
        run_with_proxies(
            shared_localnet, key, [QueryProxy(reject_query)], furrow.Client.fetch_account, query_timeout_s=4
        )
