"""Downloads of a proof with many parts."""

import asyncio

import pytest
from aiohttp import web

import furrow
from account_readers import CLIENT_NAMES, AccountReader, ByteProxy, build_typescript_library
from python_client_support import list_endpoints

PART_COUNT = 3
ORDERS_PER_PART = 4096


@pytest.fixture(scope="module")
def reader(shared_localnet, tmp_path_factory):
    key_file = shared_localnet.create_funded_key("large", "100000000")
    key, settings = furrow.load_key(key_file), furrow.Settings(order_lifetime_s=25)
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key, settings) as client:
        for _ in range(1 + (PART_COUNT - 1) * ORDERS_PER_PART // 256):
            orders = [client.get_market(0).make_order("buy", "990", "0.1") for _ in range(256)]
            height = client.execute_actions(*orders).raise_for_rejection().height
    shared_localnet.wait_until_ready(height)
    return AccountReader(shared_localnet, key_file, build_typescript_library(tmp_path_factory.mktemp("typescript")))


class CachingProxy(ByteProxy):
    """Serves proofs from `cache`, so that the node's load does not delay a part."""

    def __init__(self, cache, delay_query):
        super().__init__(lambda request: asyncio.sleep(0))
        self.cache, self.delay_query = cache, delay_query

    async def handle_query(self, request):
        if "/proofs/" not in request.path:
            return await super().handle_query(request)
        await self.delay_query(request)
        if (response := self.cache.get(request.path_qs)) is None or response.status != 200:
            response = self.cache[request.path_qs] = await super().handle_query(request)
        return web.Response(body=response.body, status=response.status, content_type=response.content_type)


@pytest.fixture
def cache(reader, client_name):
    responses = {}
    assert reader.read_height(client_name, CachingProxy(responses, lambda request: asyncio.sleep(0))) is not None
    return responses


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_further_parts_are_sequential_after_a_slow_first_part(reader, client_name, cache):
    pending_counts, pending_requests = [], []

    async def delay_parts(request):
        pending_requests.append(request.path_qs)
        pending_counts.append(len(pending_requests))
        await asyncio.sleep(0.3 if "known_height" in request.query else 2.6)
        pending_requests.remove(request.path_qs)

    assert reader.read_height(client_name, CachingProxy(cache, delay_parts)) is not None
    assert len(pending_counts) >= PART_COUNT
    assert max(pending_counts) == 1


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_further_parts_share_one_round_trip(reader, client_name, cache):
    last_part_requested = asyncio.Event()

    async def hold_parts(request):
        part_index = int(request.query.get("part_index", 0))
        if part_index == PART_COUNT - 1:
            last_part_requested.set()
        elif part_index > 0:
            await last_part_requested.wait()

    assert reader.read_height(client_name, CachingProxy(cache, hold_parts)) is not None
    assert last_part_requested.is_set()


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_another_endpoint_replaces_one_whose_part_fails(reader, client_name):
    async def break_first_part(request):
        part_index = int(request.query.get("part_index", 0))
        if part_index == 1:
            return web.json_response({"code": "overloaded", "message": ""}, status=503)
        if part_index > 1:
            await asyncio.sleep(1)
        return None

    assert reader.read_height(client_name, ByteProxy(break_first_part), honest_count=1) is not None


@pytest.mark.parametrize(
    "client_name",
    [
        "python",
        "typescript",
        pytest.param("command", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it lacks gzip")),
    ],
)
def test_client_accepts_compressed_parts(reader, client_name):
    encodings = []

    async def record_encoding(request):
        if request.path.startswith("/v1/proofs/accounts/"):
            encodings.append(request.headers.get("Accept-Encoding", ""))

    if reader.read_height(client_name, ByteProxy(record_encoding)) is None:
        pytest.fail("the account is not verified")
    assert all("gzip" in encoding for encoding in encodings)
