"""No client takes a proof as current that is old once it is complete, or below a height that it has verified."""

import asyncio
import dataclasses
import json
import time

import pytest
from aiohttp import web

import furrow
from account_readers import CLIENT_NAMES, AccountReader, ByteProxy, build_typescript_library
from python_client_support import list_endpoints

ORDER_COUNT = 1088  # Each is on a page of its own, so their proof has two parts.
ORDERS_PER_PAGE = 4
MAX_AGE_MS = 2000


@pytest.fixture(scope="module")
def large_account_reader(shared_localnet, tmp_path_factory):
    key_file = shared_localnet.create_funded_key("large")
    key, settings = furrow.load_key(key_file), furrow.Settings(order_lifetime_s=25)
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key, settings) as client:
        orders = []
        for _ in range(ORDERS_PER_PAGE * ORDER_COUNT // 256):
            orders += [client.get_market(0).make_order("buy", "990", "0.1") for _ in range(256)]
            client.execute_actions(*orders[-256:]).raise_for_rejection()
        del orders[::ORDERS_PER_PAGE]
        for index in range(0, len(orders), 256):
            cancels = [furrow.CancelOrder(order.client_order_id) for order in orders[index : index + 256]]
            height = client.execute_actions(*cancels).raise_for_rejection().height
    shared_localnet.wait_until_ready(height)
    return AccountReader(shared_localnet, key_file, build_typescript_library(tmp_path_factory.mktemp("typescript")))


def read_with_late_part(reader, client_name, change_account):
    """Returns the verified height, and the height of each proof whose part was delayed."""
    delayed_heights = []

    async def delay_further_parts(request):
        if int(request.query.get("part_index", 0)) > 0:
            delayed_heights.append(int(request.query["known_height"]))
            await asyncio.gather(asyncio.to_thread(change_account), asyncio.sleep(reader.max_age_ms / 1000 + 0.1))

    height = reader.read_height(client_name, ByteProxy(delay_further_parts))
    return height, delayed_heights


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_proof_whose_last_part_is_late_is_not_current(large_account_reader, client_name):
    """The delay exceeds the limit by less than 1 ms for each order."""
    reader = dataclasses.replace(large_account_reader, max_age_ms=MAX_AGE_MS, timeout_s=5)
    localnet, key = reader.localnet, furrow.load_key(reader.key_file)
    settings = furrow.Settings(order_lifetime_s=25)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key, settings) as client:

        def place_order():
            result = client.execute_actions(client.get_market(0).make_order("buy", "990", "0.1"))
            localnet.wait_until_ready(result.raise_for_rejection().height)

        height, delayed_heights = read_with_late_part(reader, client_name, place_order)
    assert height is None
    assert delayed_heights


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_late_orders_of_an_unchanged_account_are_current(large_account_reader, client_name):
    reader = dataclasses.replace(large_account_reader, max_age_ms=2 * MAX_AGE_MS)
    height, delayed_heights = read_with_late_part(reader, client_name, lambda: None)
    assert delayed_heights
    assert height > delayed_heights[0]


def test_large_account_proof_is_compressed(large_account_reader):
    localnet, key = large_account_reader.localnet, furrow.load_key(large_account_reader.key_file)
    settings = furrow.Settings(max_state_age_s=60)

    async def count_received_bytes():
        async with furrow.Client(list_endpoints(localnet)[:1], localnet.genesis_file, key, settings) as client:
            assert len(await client.fetch_open_orders()) >= ORDER_COUNT
            return client._transport.received_bytes.total()

    path = f"/v1/proofs/accounts/{key.public_key.hex()}?include_orders=true"
    assert asyncio.run(count_received_bytes()) < len(json.dumps(localnet.validators[0].fetch_json(path))) / 2


@pytest.mark.xfail(
    strict=True,
    raises=furrow.UnavailableError,
    reason="no smaller proof shows that an account's positions and prices are still current",
)
def test_account_whose_download_exceeds_the_age_limit_is_verified(large_account_reader):
    localnet, key = large_account_reader.localnet, furrow.load_key(large_account_reader.key_file)

    async def delay_proof(request):
        if not request.path.startswith("/v1/proofs/accounts/"):
            return None
        document = localnet.validators[0].fetch_json(request.path_qs)
        await asyncio.sleep(0.6)
        return web.json_response(document)

    async def fetch_account():
        proxy, settings = ByteProxy(delay_proof), furrow.Settings(max_state_age_s=0.5, query_timeout_s=2)
        async with (
            proxy.serve_upstream(list_endpoints(localnet)[0]),
            furrow.Client([proxy.url], localnet.genesis_file, key, settings) as client,
        ):
            return await client.fetch_account()

    assert asyncio.run(fetch_account()).is_verified


def test_command_returns_the_isolated_margin_despite_a_cached_proof(shared_localnet, key_file, key, start_proxy):
    endpoints, owner_key = list_endpoints(shared_localnet), furrow.load_key(key_file)
    with furrow.BlockingClient(
        endpoints, shared_localnet.genesis_file, owner_key, furrow.Settings(order_lifetime_s=25)
    ) as client:
        market = client.get_market(1)
        client.execute_actions(market.make_order("buy", "999", "1"), market.make_order("sell", "1001", "1"), key=key)
        shared_localnet.wait_until_ready(client.open_isolated_position(1, "buy", "1", margin="500").result.height)
        documents = {}

        async def repeat_first_proof(request):
            if not request.path.startswith("/v1/proofs/"):
                return None
            if request.path not in documents:
                documents[request.path] = shared_localnet.validators[0].fetch_json(request.path_qs)
            return web.json_response(documents[request.path])

        urls = ",".join([start_proxy(ByteProxy(repeat_first_proof)), *endpoints[1:]])
        shared_localnet.run_client(
            "order", "close", "--isolated", "--market", 1, "--key", key_file, "--endpoints", urls
        )
    with furrow.BlockingClient(endpoints, shared_localnet.genesis_file) as client:
        subaccount = client.fetch_account(owner_key.as_subaccount(furrow.FIRST_ISOLATED_SUBACCOUNT + 1).owner)
    assert (subaccount.positions, subaccount.withdrawable_amount) == ([], 0)


def test_python_client_with_a_slow_clock_verifies_no_state_and_names_the_clock(client, monkeypatch):
    read_time_ns = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: read_time_ns() - 600 * 10**9)
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 10**9)
    assert not client.fetch_account().is_verified
    with pytest.raises(furrow.RequestError, match=r"this machine's clock is \d+ s behind"):
        client.execute_actions(client.get_market(2).make_order("buy", "990", "1"))
