"""The Python client's queries return no false, old or foreign state, and find the history that an endpoint has."""

import asyncio
import json
import subprocess

import pytest
from aiohttp import web

import furrow
from localnet import TIMEOUT_S, wait_until
from python_client_support import (
    EXAMPLE_ENVIRONMENT,
    Proxy,
    QueryProxy,
    create_funded_keys,
    list_endpoints,
    make_example_command,
    make_trade,
    run_behind_proxy,
    run_with_proxies,
)
from python_proof_support import StateProxy, falsify_records

STATE_MARKET, EXAMPLE_MARKET, CURSOR_MARKET, SLOW_MARKET, ARCHIVE_MARKET, ORACLE_MARKET = range(6)


def falsify_state(_path, body):
    for name in ("mark_price", "collateral", "last_sequence", "filled_quantity"):
        if name in body:
            body[name] += 9_000
    for name in ("orders", "blocks", "bids"):
        if name in body:
            body.update({name: [], "next_cursor": None})


def test_false_endpoint_changes_no_answer(shared_localnet, client, key, unused_keys):
    make_trade(client, unused_keys.pop(), STATE_MARKET)
    shared_localnet.wait_until_ready(client.execute_actions(furrow.PlaceOrder(0, "buy", 99_000, 100, 1)).height)

    async def read_state(other):
        account = await other.fetch_account()
        return [
            (account.collateral, account.last_sequence),
            (await other.fetch_market(STATE_MARKET)).mark_price,
            (await other.fetch_book(STATE_MARKET)).bids,
            await other.fetch_open_orders(),
            await other.fetch_order(1),
            [block async for block in other.iterate_trades(STATE_MARKET)],
            [block async for block in other.iterate_fills()],
        ]

    expected = run_behind_proxy(shared_localnet, key, Proxy(), read_state)
    assert all(expected)
    for proxy in (QueryProxy(falsify_state), StateProxy(falsify_records)):
        assert run_behind_proxy(shared_localnet, key, proxy, read_state) == expected


@pytest.mark.parametrize("method_name", ["fetch_account", "fetch_order", "fetch_order_by_id", "fetch_order_status"])
def test_commit_of_another_client_is_found_at_a_lagging_node(shared_localnet, method_name):
    key, validator = furrow.generate_key(), shared_localnet.validators[0]
    old_bodies = {}

    def answer_from_old_state(path, _body):
        if "latest=true" in path:
            old_bodies.clear()
        if not old_bodies or "/proofs/" not in path:
            return None
        body = old_bodies.get(path.split("?")[0])
        return web.json_response(body, status=200 if body else 404)

    def place_order():
        with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key) as client:
            bridge_key = furrow.load_key(shared_localnet.description["bridge_key_file"])
            client.execute_actions(furrow.Deposit(key.public_key, 10**10), key=bridge_key)
            return client.execute_actions(furrow.PlaceOrder(7, "buy", 99_000, 100, 1)).events[-1].order_id

    async def run_scenario(client):
        await client.fetch_market(0)
        for path in ("/v1/proofs/totals", f"/v1/proofs/accounts/{key.public_key.hex()}"):
            old_bodies[path] = validator.fetch_json(path)
        arguments = {"fetch_account": key.public_key, "fetch_order_by_id": await asyncio.to_thread(place_order)}
        return await getattr(client, method_name)(arguments.get(method_name, 1))

    proxies = [QueryProxy(answer_from_old_state)]
    assert run_with_proxies(shared_localnet, key, proxies, run_scenario, max_state_age_s=TIMEOUT_S) is not None


def test_market_maker_quotes_around_the_proven_mark_price(shared_localnet, key, tmp_path):
    key.save_file(tmp_path / "maker.key")
    proxy = StateProxy(falsify_records)

    async def read_quotes(client):
        command = make_example_command("market_maker.py", shared_localnet, tmp_path / "maker.key")
        command[2] = ",".join([proxy.url, *list_endpoints(shared_localnet)[1:]])
        command += ["--market", f"M{EXAMPLE_MARKET}-PERP", "--interval-s", str(TIMEOUT_S)]
        with subprocess.Popen(command, env=EXAMPLE_ENVIRONMENT, stdout=subprocess.PIPE) as maker:
            try:
                shared_localnet.wait_until_ready(json.loads(await asyncio.to_thread(maker.stdout.readline))["height"])
            finally:
                maker.kill()

    run_behind_proxy(shared_localnet, key, proxy, read_quotes)
    book = shared_localnet.validators[0].fetch_json(f"/v1/markets/{EXAMPLE_MARKET}/book")
    assert [level["price"] for level in book["bids"] + book["asks"]] == [99_950, 100_050]


def test_state_of_a_halted_chain_is_returned(localnet):
    (key,) = create_funded_keys(localnet, 1)
    for validator in localnet.validators[:2]:
        validator.kill_process()
    for validator in localnet.validators[2:]:
        wait_until(lambda node=validator: node.fetch_json("/v1/status")["refusal"] == "no_quorum", "orders are refused")
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        assert client.fetch_account().collateral == client.collateral.to_units(1_000_000)


@pytest.mark.parametrize("honest_endpoint_count", [0, 3])
def test_endless_empty_pages_do_not_hang_market_history(
    shared_localnet, client, key, unused_keys, honest_endpoint_count
):
    result, cursors = make_trade(client, unused_keys.pop(), CURSOR_MARKET), iter(range(2**62, 0, -1))
    shared_localnet.wait_until_ready(result.height)

    def replace_page(path, _body):
        page = {"height": 2**62, "blocks": [], "next_cursor": next(cursors)}
        return web.json_response(page) if "/trades" in path else None

    proxy = QueryProxy(replace_page)

    def read_block(**settings):
        def read_first_block(other):
            return anext(other.iterate_trades(CURSOR_MARKET))

        return run_behind_proxy(shared_localnet, key, proxy, read_first_block, honest_endpoint_count, **settings)

    if honest_endpoint_count:
        assert read_block().events == result.events[:1]
    else:
        with pytest.raises(furrow.UnavailableError):
            read_block(query_timeout_s=1)


def test_history_query_waits_for_an_archive_that_is_behind(shared_localnet, client, key, unused_keys):
    result, stale_answers = make_trade(client, unused_keys.pop(), ARCHIVE_MARKET), [503] * 3

    def report_pruned(path, _body):
        return web.Response(status=410) if "/fills" in path else None

    def report_old_height(path, _body):
        return web.Response(status=stale_answers.pop()) if "/fills" in path and stale_answers else None

    async def read_fills(other):
        await other.execute_actions(furrow.CancelAll())
        return (await anext(other.iterate_fills())).fills

    proxies = [*(QueryProxy(report_pruned) for _ in range(3)), QueryProxy(report_old_height)]
    assert run_with_proxies(shared_localnet, key, proxies, read_fills) == result.events[:1]


def test_page_that_arrives_for_longer_than_the_failover_timeout_is_read(shared_localnet, client, key, unused_keys):
    result = make_trade(client, unused_keys.pop(), SLOW_MARKET)
    shared_localnet.wait_until_ready(result.height)

    class SlowProxy(Proxy):
        async def handle_query(self, request):
            whole = await super().handle_query(request)
            if "/fills" not in request.path:
                return whole
            await (response := web.StreamResponse()).prepare(request)
            for chunk in [b" "] * 40 + [whole.body]:
                await response.write(chunk)
                await asyncio.sleep(0.1)
            return response

    block = run_with_proxies(shared_localnet, key, [SlowProxy()], lambda other: anext(other.iterate_fills()))
    assert block.fills == result.events[:1]


def test_chain_id_is_checked_again_for_a_new_connection(shared_localnet, key, monkeypatch):
    def close_connection(_path, body):
        response = web.json_response(body | replaced_fields if "chain_id" in body else body)
        response.set_status(404 if body.get("code") == "not_found" else 200)
        response.force_close()
        return response

    async def run_scenario(client):
        await client.fetch_order_status(1)
        replaced_fields["chain_id"] = "00" * 32
        with pytest.raises(furrow.ConfigurationError, match="reports chain_id"):
            await client.fetch_order_status(1)

    replaced_fields = {}
    monkeypatch.setattr("furrow.transport.STATUS_LIFETIME_S", TIMEOUT_S)
    run_with_proxies(shared_localnet, key, [QueryProxy(close_connection) for _ in range(4)], run_scenario)


def test_chain_id_is_checked_again_after_an_idle_time(shared_localnet, key):
    async def run_scenario(client):
        await client.fetch_order_status(1)
        for proxy in proxies:
            proxy.filter_body = lambda _path, body: body.update(chain_id="00" * 32)
        await asyncio.sleep(0.5)
        with pytest.raises(furrow.ConfigurationError, match="reports chain_id"):
            await client.fetch_order_status(1)

    proxies = [QueryProxy(lambda _path, _body: None) for _ in range(4)]
    run_with_proxies(shared_localnet, key, proxies, run_scenario)
