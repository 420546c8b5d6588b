"""Shared by the tests of the Python client."""

import asyncio
import itertools
import os
import sys
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
from aiohttp import web

import furrow
from furrow import frames
from furrow.digests import REQUEST_DOMAIN, compute_digest
from furrow.keys import SIGNATURE_BYTES
from furrow.requests import REQUEST_BODY_CODEC
from furrow.transport import SUBPROTOCOL
from localnet import REPOSITORY_DIRECTORY, TIMEOUT_S, Localnet

PACKAGE_DIRECTORY = REPOSITORY_DIRECTORY / "clients/python"
EXAMPLE_ENVIRONMENT = {**os.environ, "PYTHONPATH": str(PACKAGE_DIRECTORY / "src")}

T = TypeVar("T")
FrameFilter = Callable[[frames.ServerFrame], frames.ServerFrame | list[frames.ServerFrame] | None]
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


def run_async(coroutine: Coroutine[Any, Any, T]) -> T:
    return asyncio.run(asyncio.wait_for(coroutine, TIMEOUT_S))


def list_endpoints(localnet: Localnet) -> list[str]:
    return [validator.api_url for validator in localnet.validators]


def make_example_command(name: str, localnet: Localnet, key_file: Path | str, *arguments: str) -> list[str]:
    script, endpoints = PACKAGE_DIRECTORY / "examples" / name, ",".join(list_endpoints(localnet))
    return [sys.executable, str(script), endpoints, str(localnet.genesis_file), str(key_file), *arguments]


def create_funded_keys(localnet: Localnet, count: int) -> list[furrow.Key]:
    """Returns once every running validator knows the accounts."""
    keys = [furrow.generate_key() for _ in range(count)]
    bridge_key = furrow.load_key(localnet.description["bridge_key_file"])
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, bridge_key) as client:
        deposits = [furrow.Deposit(key.public_key, client.collateral.to_units(1_000_000)) for key in keys]
        localnet.wait_until_ready(client.execute_actions(*deposits).raise_for_rejection().height)
    return keys


def decode_request(chain_id: bytes, encoded: bytes) -> furrow.Request:
    body = encoded[:-SIGNATURE_BYTES]
    expiry_ms = REQUEST_BODY_CODEC.decode_value(body).expiry_ms
    return furrow.Request(compute_digest(REQUEST_DOMAIN, chain_id + body)[:16] + expiry_ms.to_bytes(8, "big"), encoded)


async def release_request(localnet, request):
    """Submits `request` as a validator that has kept it would. Returns the type of its final status, or the refusal."""
    # A node can report a result before its own state has that block.
    height = max(validator.get_committed_height() for validator in localnet.validators)
    await asyncio.to_thread(localnet.validators[0].wait_until_ready, height + 1)
    url = localnet.validators[0].api_url + "/v1/requests?wait=true"
    async with aiohttp.request("POST", url, json=request.encoded.hex()) as response:
        status = await response.json()
    return status.get("code", status["type"])


def make_trade(client: furrow.BlockingClient, taker: furrow.Key, market_index: int) -> furrow.Result:
    market = client.get_market(market_index)
    client.execute_actions(market.make_order("sell", "1000", "1"))
    return client.execute_actions(market.make_order("buy", "1000", "1"), key=taker)


async def collect_events(stream: AsyncGenerator[furrow.StreamUpdate, None], count: int) -> list[furrow.Event]:
    """Reads whole updates until there are at least `count` committed events."""
    events: list[furrow.Event] = []
    async with aclosing(stream):
        while len(events) < count:
            update = await anext(stream)
            assert isinstance(update, furrow.CommittedEvents)
            events += update.events
    return events


async def collect_events_through(updates, height):
    events = []
    async for update in updates:
        events += update.events
        if update.height >= height:
            return events


async def wait_for_condition(is_met: Callable[[], object]) -> None:
    while not is_met():
        await asyncio.sleep(0.01)


@asynccontextmanager
async def start_server(handle_socket: Handler, handle_query: Handler) -> AsyncIterator[str]:
    """Serves on a free loopback port, and yields the URL."""
    application = web.Application()
    application.add_routes([web.get("/v1/ws", handle_socket), web.get("/{path:.*}", handle_query)])
    runner = web.AppRunner(application)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0, shutdown_timeout=0.01).start()
    try:
        yield f"http://127.0.0.1:{runner.addresses[0][1]}"
    finally:
        await runner.cleanup()


class Proxy:
    """Makes a validator faulty. `filter_frame` replaces each server frame by any number of frames."""

    def __init__(self, filter_frame: FrameFilter = lambda frame: frame) -> None:
        self.filter_frame = filter_frame
        self.url = ""
        self.open_socket_count = 0

    async def forward_client_frame(
        self, frame: frames.ClientFrame, upstream: aiohttp.ClientWebSocketResponse, socket: web.WebSocketResponse
    ) -> None:
        await upstream.send_bytes(frames.CLIENT_FRAME_CODEC.encode_value(frame))

    async def forward_server_frame(self, frame: frames.ServerFrame, socket: web.WebSocketResponse) -> None:
        output = self.filter_frame(frame) or []
        for entry in output if isinstance(output, list) else [output]:
            await socket.send_bytes(frames.SERVER_FRAME_CODEC.encode_value(entry))

    async def handle_socket(self, request: web.Request) -> web.StreamResponse:
        async def forward_server_frames() -> None:
            with suppress(ConnectionError):
                async for message in upstream:
                    await self.forward_server_frame(frames.SERVER_FRAME_CODEC.decode_value(message.data), socket)

        socket = web.WebSocketResponse(protocols=[SUBPROTOCOL])
        await socket.prepare(request)
        async with self._session.ws_connect(self._upstream_url + "/v1/ws", protocols=[SUBPROTOCOL]) as upstream:
            forwarder = asyncio.create_task(forward_server_frames())
            self.open_socket_count += 1
            try:
                async for message in socket:
                    frame = frames.CLIENT_FRAME_CODEC.decode_value(message.data)
                    await self.forward_client_frame(frame, upstream, socket)
            finally:
                self.open_socket_count -= 1
                forwarder.cancel()
        return socket

    async def handle_query(self, request: web.Request) -> web.StreamResponse:
        async with self._session.get(self._upstream_url + request.path_qs) as response:
            return web.Response(body=await response.read(), status=response.status, content_type=response.content_type)

    @asynccontextmanager
    async def serve_upstream(self, upstream_url: str) -> AsyncIterator[None]:
        self._upstream_url = upstream_url
        async with (
            aiohttp.ClientSession() as self._session,
            start_server(self.handle_socket, self.handle_query) as self.url,
        ):
            yield


class QueryProxy(Proxy):
    """`filter_body` gets the path and the parsed body. It changes the body, or returns another response."""

    def __init__(self, filter_body: Callable[[str, dict[str, Any]], web.Response | None]) -> None:
        super().__init__()
        self.filter_body = filter_body

    async def handle_query(self, request: web.Request) -> web.StreamResponse:
        async with self._session.get(self._upstream_url + request.path_qs) as response:
            replacement = self.filter_body(request.path_qs, body := await response.json())
        return web.json_response(body, status=response.status) if replacement is None else replacement


def run_with_proxies(
    localnet: Localnet,
    key: furrow.Key,
    proxies: list[Proxy],
    use_client: Callable[[furrow.Client], Awaitable[T]],
    **settings: Any,
) -> T:
    """Returns the result of `use_client` for a client whose endpoints are `proxies`, which share the validators."""

    async def run_client() -> T:
        async with AsyncExitStack() as stack:
            for proxy, endpoint in zip(proxies, itertools.cycle(list_endpoints(localnet))):
                await stack.enter_async_context(proxy.serve_upstream(endpoint))
            endpoints = [proxy.url for proxy in proxies]
            async with furrow.Client(endpoints, localnet.genesis_file, key, furrow.Settings(**settings)) as client:
                return await use_client(client)

    return run_async(run_client())


def run_behind_proxy(
    localnet: Localnet,
    key: furrow.Key,
    proxy: Proxy | FrameFilter,
    use_client: Callable[[furrow.Client], Awaitable[T]],
    honest_endpoint_count: int = 3,
    **settings: Any,
) -> T:
    """Returns the result of `use_client` for a client whose first endpoint is `proxy`."""
    server = proxy if isinstance(proxy, Proxy) else Proxy(proxy)

    async def run_client() -> T:
        first, *others = list_endpoints(localnet)
        async with server.serve_upstream(first):
            endpoints = [server.url, *others[:honest_endpoint_count]]
            async with furrow.Client(endpoints, localnet.genesis_file, key, furrow.Settings(**settings)) as client:
                return await use_client(client)

    return run_async(run_client())
