"""The Python client's requests and queries while its first endpoint is paused, refuses, lies or is misconfigured."""

import asyncio
import dataclasses
import errno
import gzip
import select
import tracemalloc
from pathlib import Path
from socket import SO_ERROR, SOL_SOCKET

import aiohttp
import pytest
from aiohttp import web

import furrow
from furrow import frames
from furrow.codec import MAX_LIST_LENGTH
from furrow.endpoints import EndpointRanking
from furrow.transport import MAX_MESSAGE_BYTES
from localnet import TIMEOUT_S, Localnet, run_furrow
from python_client_support import (
    Proxy,
    create_funded_keys,
    decode_request,
    list_endpoints,
    run_async,
    run_behind_proxy,
    run_with_proxies,
    start_server,
    wait_for_condition,
)


def make_bid(client_order_id: int) -> furrow.PlaceOrder:
    return furrow.PlaceOrder(0, "buy", 99_000, 100, client_order_id)


async def submit_actions(client: furrow.Client, actions: list[furrow.Action], interval_s: float = 0.0) -> list:
    """Sends one request per action without waiting for results. Returns each Result or exception."""
    futures = []
    for action in actions:
        futures.append(await client.submit_request(client.sign_actions(action)))
        if interval_s:
            await asyncio.sleep(interval_s)
    return await asyncio.gather(*futures, return_exceptions=True)


def assert_executed_in_order(results: list[furrow.Result]) -> None:
    sequences = [result.raise_for_rejection().events[-1].account.sequence for result in results]
    assert sequences == sorted(sequences)


def test_cancel_all_follows_the_orders_that_a_paused_validator_holds(localnet: Localnet) -> None:
    (key,) = create_funded_keys(localnet, 1)

    async def run_scenario() -> None:
        settings = furrow.Settings(failover_timeout_s=TIMEOUT_S)  # Only the measured timeouts can cause the failover.
        async with furrow.Client(list_endpoints(localnet), localnet.genesis_file, key, settings) as client:
            await client.execute_actions(furrow.CancelAll())
            localnet.validators[0].pause_process()
            assert_executed_in_order(
                await submit_actions(client, [*map(make_bid, range(13)), furrow.CancelAll()], 0.02)
            )
            localnet.validators[0].resume_process()
            localnet.wait_until_ready((await client.fetch_status()).committed_height + 10)
            assert await client.fetch_open_orders() == []

    run_async(run_scenario())


@pytest.mark.parametrize("delay_s", [0.1, 0.2, 0.4])
def test_late_copies_keep_the_order(shared_localnet: Localnet, key: furrow.Key, delay_s: float) -> None:
    class DelayingProxy(Proxy):
        async def forward_client_frame(self, frame, upstream, socket) -> None:
            await asyncio.sleep(delay_s)
            await super().forward_client_frame(frame, upstream, socket)

    def send_requests(client: furrow.Client):
        return submit_actions(client, [furrow.Withdraw(1)] * 60, 0.01)

    assert_executed_in_order(run_behind_proxy(shared_localnet, key, DelayingProxy(), send_requests))


class RefusingProxy(Proxy):
    """Refuses the first `refusal_count` requests, and forwards the others."""

    def __init__(self, code: frames.ErrorCode, refusal_count: int) -> None:
        super().__init__()
        self.code, self.refusal_count = code, refusal_count

    async def forward_client_frame(self, frame, upstream, socket) -> None:
        if isinstance(frame, frames.SubmitFrame) and self.refusal_count:
            refused_ids = [
                decode_request(self.chain_id, encoded).request_id for encoded in frame.requests[: self.refusal_count]
            ]
            self.refusal_count -= len(refused_ids)
            await self.forward_server_frame(frames.RefusedFrame(refused_ids, self.code, 0, ""), socket)
            frame = dataclasses.replace(frame, requests=frame.requests[len(refused_ids) :])
        await super().forward_client_frame(frame, upstream, socket)

    def send_actions(self, localnet: Localnet, key: furrow.Key, actions: list[furrow.Action], **options: int) -> list:
        self.chain_id = furrow.load_genesis(localnet.genesis_file).chain_id
        return run_behind_proxy(localnet, key, self, lambda client: submit_actions(client, actions), **options)


@pytest.mark.parametrize("code", ["overloaded", "syncing", "unknown_account", "invalid_signature"])
def test_refused_requests_move_together(shared_localnet: Localnet, key: furrow.Key, code: frames.ErrorCode) -> None:
    actions = [*map(make_bid, range(5)), furrow.CancelAll()]
    assert_executed_in_order(RefusingProxy(code, len(actions)).send_actions(shared_localnet, key, actions))


def test_refused_order_is_not_resent_behind_an_accepted_cancel_all(
    shared_localnet: Localnet, client: furrow.BlockingClient, key: furrow.Key
) -> None:
    actions = [make_bid(1), furrow.CancelAll()]
    error, result = RefusingProxy("overloaded", 1).send_actions(shared_localnet, key, actions, honest_endpoint_count=0)
    assert (type(error), error.code) == (furrow.RequestRefusedError, "overloaded")
    assert isinstance(result, furrow.Result)
    client.execute_actions(furrow.Withdraw(1))
    assert client.fetch_open_orders() == []


def test_refused_order_precedes_an_accepted_one_or_fails(shared_localnet: Localnet, key: furrow.Key) -> None:
    first, second = RefusingProxy("overloaded", 1).send_actions(shared_localnet, key, [make_bid(1), make_bid(2)])
    assert isinstance(first, furrow.Result | furrow.RequestExpiredError | furrow.RequestRefusedError)
    assert_executed_in_order([first, second] if isinstance(first, furrow.Result) else [second])


def test_permanent_refusal_names_its_cause(client: furrow.BlockingClient) -> None:
    signed = client.sign_actions(furrow.CancelAll())
    corrupted_request = furrow.Request(signed.request_id, signed.encoded[:-8] + bytes(8))
    unfunded_request = client.sign_actions(furrow.CancelAll(), key=furrow.generate_key())
    for request, pattern in [
        (corrupted_request, "2 endpoints refused.*was changed.*invalid_signature"),
        (unfunded_request, "[2-4] endpoints refused.*as_trade_key.*unknown_account"),
    ]:
        with pytest.raises(furrow.RequestRefusedError, match=pattern):
            client.submit_request(request).result(TIMEOUT_S)


def test_rejection_names_the_client_order_id(client: furrow.BlockingClient) -> None:
    result = client.execute_actions(make_bid(7), make_bid(7))
    assert result.events[-1].client_order_id == 7
    with pytest.raises(furrow.ActionRejectedError, match="client_order_id 7"):
        result.raise_for_rejection()


@pytest.mark.parametrize(("mistake", "message"), [("genesis", "reports chain_id"), ("port", "has no /v1/status")])
def test_wrong_configuration_fails_every_call(
    shared_localnet: Localnet, key: furrow.Key, tmp_path: Path, mistake: str, message: str
) -> None:
    endpoints, genesis_file = list_endpoints(shared_localnet), shared_localnet.genesis_file
    if mistake == "genesis":
        run_furrow("genesis", "--directory", tmp_path, "--hosts", "127.0.0.1", "--validators", 4)
        genesis_file = tmp_path / "genesis.json"
    else:
        endpoints = [validator.admin_url for validator in shared_localnet.validators]
    for call in (
        lambda client: client.execute_actions(furrow.CancelAll()),
        lambda client: client.fetch_account(),
        lambda client: next(client.stream_book(0)),
        lambda client: next(client.stream_trades()),
        lambda client: next(client.stream_account()),
    ):
        with (
            furrow.BlockingClient(endpoints, genesis_file, key) as client,
            pytest.raises(furrow.ConfigurationError, match=message),
        ):
            call(client)


async def use_every_interface(client: furrow.Client) -> None:
    await asyncio.gather(
        client.execute_actions(furrow.CancelAll()), client.fetch_account(), anext(client.stream_book(0))
    )


@pytest.mark.parametrize("method_name", ["handle_socket", "handle_query"])
def test_redirect_is_not_followed(shared_localnet: Localnet, key: furrow.Key, method_name: str) -> None:
    proxy, target_urls, visits = Proxy(), [], []

    async def send_redirect(_request: web.Request) -> web.Response:
        raise web.HTTPTemporaryRedirect(target_urls[0])

    async def record_visit(request: web.Request) -> web.Response:
        visits.append(request.path)
        return web.Response()

    async def run_scenario(client: furrow.Client) -> None:
        async with start_server(record_visit, record_visit) as url:
            target_urls.append(url)
            with pytest.raises(furrow.ConfigurationError, match="redirects to"):
                await client.execute_actions(furrow.CancelAll())

    setattr(proxy, method_name, send_redirect)
    run_behind_proxy(shared_localnet, key, proxy, run_scenario, honest_endpoint_count=0)
    assert visits == []


def test_flood_of_frames_ends_the_connection(
    shared_localnet: Localnet, key: furrow.Key, caplog: pytest.LogCaptureFixture
) -> None:
    async def run_scenario(client: furrow.Client) -> None:
        await client.submit_request(client.sign_actions(furrow.CancelAll()))
        await wait_for_condition(lambda: "frames per request" in caplog.text)

    proxy = Proxy(lambda _frame: [frames.RetractedFrame(bytes(32))] * 1000)
    run_behind_proxy(shared_localnet, key, proxy, run_scenario, honest_endpoint_count=0)


def test_close_discards_the_requests_that_a_peer_has_not_read(shared_localnet: Localnet, key: furrow.Key) -> None:
    stream_sockets = []

    class NonReadingProxy(Proxy):
        async def handle_socket(self, request: web.Request) -> web.StreamResponse:
            await web.WebSocketResponse().prepare(request)
            request.transport.pause_reading()
            stream_sockets.append(request.transport.get_extra_info("socket"))
            await asyncio.Event().wait()

    async def run_scenario(client: furrow.Client) -> None:
        for _ in range(200):
            (await client.submit_request(client.sign_actions(*[furrow.Transfer(key.public_key, 1)] * 250))).cancel()
        await wait_for_condition(lambda: stream_sockets and select.select(stream_sockets, [], [], 0)[0])
        await client.close()
        await wait_for_condition(lambda: stream_sockets[0].getsockopt(SOL_SOCKET, SO_ERROR) == errno.ECONNRESET)

    run_with_proxies(shared_localnet, key, [NonReadingProxy()], run_scenario, failover_timeout_s=TIMEOUT_S)


def test_silent_socket_is_closed(shared_localnet: Localnet, key: furrow.Key, monkeypatch: pytest.MonkeyPatch) -> None:
    sockets, demote_endpoint = [], EndpointRanking.demote_endpoint

    def demote_after_both_connections(ranking: EndpointRanking, endpoint: str) -> None:
        """A slow query must not move the stream or the requests to another endpoint before they have connected."""
        if len(sockets) >= 2:
            demote_endpoint(ranking, endpoint)

    monkeypatch.setattr(EndpointRanking, "demote_endpoint", demote_after_both_connections)

    class SilentProxy(Proxy):
        async def handle_socket(self, request: web.Request) -> web.StreamResponse:
            socket = web.WebSocketResponse(autoping=False)
            await socket.prepare(request)
            sockets.append(socket)
            async for _ in socket:
                pass
            return socket

    async def run_scenario(client: furrow.Client) -> None:
        await use_every_interface(client)
        await wait_for_condition(lambda: len(sockets) == 2 and all(socket.closed for socket in sockets))

    run_behind_proxy(shared_localnet, key, SilentProxy(), run_scenario, failover_timeout_s=1)


@pytest.mark.parametrize(
    "kind", ["endless_body", "compressed_body", "many_values", "long_message", "old_aiohttp", "long_list"]
)
def test_oversized_answer_takes_bounded_memory(
    shared_localnet: Localnet,
    key: furrow.Key,
    caplog: pytest.LogCaptureFixture,
    monkeypatch: pytest.MonkeyPatch,
    kind: str,
) -> None:
    max_memory_bytes, open_socket = MAX_MESSAGE_BYTES, aiohttp.ClientSession.ws_connect

    def open_socket_without_limit(*arguments, **options):
        return open_socket(*arguments, **{**options, "max_msg_size": 0})

    if kind == "old_aiohttp":
        # It buffers a frame of any size, so each of the two connections holds up to the client's own limit.
        monkeypatch.setattr(aiohttp.ClientSession, "ws_connect", open_socket_without_limit)
        max_memory_bytes *= 3
    chunk = b" " * (1 << 20)
    bodies = {"compressed_body": gzip.compress(chunk) * 300, "many_values": b"[" + b"{}," * (1 << 20) + b"0]"}
    levels = [furrow.BookLevel(1, 1, 1)] * (MAX_LIST_LENGTH + 1 if kind == "long_list" else 0)
    snapshot = frames.SubscribedFrame(frames.BookStream(0), 1, frames.BookInfo(levels, []))
    encoded_snapshot = frames.SERVER_FRAME_CODEC.encode_value(snapshot)

    class FloodingProxy(Proxy):
        async def handle_query(self, request: web.Request) -> web.StreamResponse:
            if kind in bodies:
                return web.Response(body=bodies[kind], headers={"Content-Encoding": "gzip"})
            if kind != "endless_body":
                return await super().handle_query(request)
            response = web.StreamResponse()
            await response.prepare(request)
            while True:
                await response.write(chunk)

        async def handle_socket(self, request: web.Request) -> web.StreamResponse:
            socket = web.WebSocketResponse()
            writer = await socket.prepare(request)
            if kind == "long_list":
                await socket.send_bytes(encoded_snapshot)
            else:
                request.transport.write(b"\x82\x7f" + (300 << 20).to_bytes(8, "big"))
                while request.transport is not None and not request.transport.is_closing():
                    request.transport.write(chunk)
                    await writer.drain()
            async for _ in socket:
                pass
            return socket

    async def run_scenario(client: furrow.Client) -> None:
        await use_every_interface(client)
        await wait_for_condition(lambda: any(record.name == "furrow" for record in caplog.records))

    caplog.set_level("INFO", "furrow")
    tracemalloc.start()
    try:
        run_behind_proxy(shared_localnet, key, FloodingProxy(), run_scenario)
        assert tracemalloc.get_traced_memory()[1] < max_memory_bytes
    finally:
        tracemalloc.stop()
