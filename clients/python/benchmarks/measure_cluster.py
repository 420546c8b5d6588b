"""Measures a running cluster as a Python trader sees it, and prints one JSON object. Offer other load separately.

interfaces  The latency of the Python client, JSON over WebSocket and JSON over HTTP, beside a bare binary WebSocket.
maker       The latency and the order of a maker's requests. Pause or kill its first endpoint meanwhile.
queries     The latency of verified queries of an account, its open orders and a market.
books       Whether one process keeps up with the books of all markets.
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import aiohttp

import furrow
from furrow import frames
from furrow.endpoints import parse_endpoints
from furrow.transport import SUBPROTOCOL

DEPOSIT = 1_000_000
# Requests are signed before the run, so the run must be shorter than their lifetime.
LIFETIME_MS = 55_000
MAX_DURATION_S = 45
WATCHER_START_S = 2.0
WARMUP_S = 3.0
WEBSOCKET_PROTOCOLS: dict[str, list[str]] = {"binary_websocket": [SUBPROTOCOL], "json_websocket": []}

Report = dict[str, object]
SendRequest = Callable[[furrow.Request], Awaitable[object]]


def summarize_ms(durations_s: list[float]) -> dict[str, float]:
    ordered = sorted(durations_s)
    shares = {"p50": 0.5, "p99": 0.99, "max": 1.0}
    return {name: round(1000 * ordered[round(share * (len(ordered) - 1))], 2) for name, share in shares.items()}


def make_action(client: furrow.Client, index: int) -> furrow.Action:
    """Alternates between a bid 5% below the initial price and its cancel."""
    if index % 2:
        return furrow.CancelOrder(index - 1)
    return furrow.PlaceOrder(0, "buy", client.get_market(0).config.initial_price * 95 // 100, 100, index, "post_only")


async def create_account(client: furrow.Client) -> furrow.Key:
    key = furrow.generate_key()
    result = await client.execute_actions(furrow.Deposit(key.public_key, client.collateral.to_units(DEPOSIT)))
    result.raise_for_rejection()
    return key


async def run_schedule(count: int, rate: float, send: Callable[[int], Awaitable[object]]) -> list[tuple[float, float]]:
    """An open loop. Returns each request's scheduled time and end time."""

    async def time_request(index: int) -> tuple[float, float]:
        await send(index)
        return start_time + index / rate, time.monotonic()

    start_time, tasks = time.monotonic(), []
    for index in range(count):
        await asyncio.sleep(start_time + index / rate - time.monotonic())
        tasks.append(asyncio.create_task(time_request(index)))
    return await asyncio.gather(*tasks)


def list_committed_ids(message: aiohttp.WSMessage) -> list[bytes]:
    if message.type == aiohttp.WSMsgType.TEXT:
        members = json.loads(message.data)
        if members["type"] in ("accepted", "committed"):
            return list(map(bytes.fromhex, members["request_ids"])) if members["type"] == "committed" else []
        raise SystemExit(f"unexpected frame {members}")
    frame = frames.SERVER_FRAME_CODEC.decode_value(message.data)
    if isinstance(frame, frames.AcceptedFrame | frames.CommittedFrame):
        return frame.request_ids if isinstance(frame, frames.CommittedFrame) else []
    raise SystemExit(f"unexpected frame {frame}")


def watch_requests(endpoint: str, request_ids: list[bytes]) -> list[float]:
    """Runs in its own process. Returns when each binary `committed` frame arrived, before any decoding."""

    async def receive_frames() -> list[float]:
        arrival_times: dict[bytes, float] = {}
        async with (
            aiohttp.ClientSession() as session,
            session.ws_connect(endpoint + "/v1/ws", protocols=[SUBPROTOCOL]) as socket,
        ):
            await socket.send_bytes(frames.CLIENT_FRAME_CODEC.encode_value(frames.WatchFrame(request_ids)))
            while len(arrival_times) < len(request_ids):
                message = await socket.receive()
                arrival_time = time.monotonic()
                arrival_times |= dict.fromkeys(list_committed_ids(message), arrival_time)
        return [arrival_times[request_id] for request_id in request_ids]

    return asyncio.run(receive_frames())


class BareSocket:
    """Submits requests without verifying their results."""

    def __init__(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        self._socket = socket
        self._futures: dict[bytes, asyncio.Future[None]] = {}
        self._reader = asyncio.create_task(self._read_frames())

    async def send_request(self, request: furrow.Request) -> None:
        future = self._futures[request.request_id] = asyncio.Future()
        if self._socket.protocol == SUBPROTOCOL:
            frame = frames.SubmitFrame([request.encoded], False)
            await self._socket.send_bytes(frames.CLIENT_FRAME_CODEC.encode_value(frame))
        else:
            await self._socket.send_json({"type": "submit", "requests": [request.encoded.hex()]})
        await future

    async def _read_frames(self) -> None:
        async for message in self._socket:
            for request_id in list_committed_ids(message):
                self._futures.pop(request_id).set_result(None)


async def post_request(session: aiohttp.ClientSession, endpoint: str, request: furrow.Request) -> None:
    async with session.post(endpoint + "/v1/requests?wait=true", json=request.encoded.hex()) as response:
        if (members := await response.json())["type"] != "committed":
            raise SystemExit(f"unexpected response {members}")


async def execute_request(client: furrow.Client, request: furrow.Request) -> None:
    (await (await client.submit_request(request))).raise_for_rejection()


async def measure_interface(client: furrow.Client, arguments: argparse.Namespace, send: SendRequest) -> Report:
    key, expiry_ms = await create_account(client), time.time_ns() // 1_000_000 + LIFETIME_MS
    count = round(arguments.rate * min(arguments.duration_s, MAX_DURATION_S))
    requests = client.sign_batch(
        *([make_action(client, index)] for index in range(count)), key=key, expiry_ms=expiry_ms
    )
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        watcher = pool.submit(watch_requests, arguments.endpoints[0], [request.request_id for request in requests])
        await asyncio.sleep(WATCHER_START_S)
        times = await run_schedule(count, arguments.rate, lambda index: send(requests[index]))
        arrival_times = await asyncio.wrap_future(watcher)
    delays_s = [end_time - arrival_time for (_, end_time), arrival_time in zip(times, arrival_times, strict=True)]
    latencies_s = [end_time - start_time for start_time, end_time in times]
    return {"latency_ms": summarize_ms(latencies_s), "after_binary_frame_ms": summarize_ms(delays_s)}


async def measure_interfaces(client: furrow.Client, arguments: argparse.Namespace) -> Report:
    endpoint, measure = arguments.endpoints[0], partial(measure_interface, client, arguments)
    report: Report = {"python": await measure(partial(execute_request, client))}
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        for name, protocols in WEBSOCKET_PROTOCOLS.items():
            async with session.ws_connect(endpoint + "/v1/ws", protocols=protocols) as socket:
                report[name] = await measure(BareSocket(socket).send_request)
        report["json_http"] = await measure(partial(post_request, session, endpoint))
    return report


async def measure_maker(client: furrow.Client, arguments: argparse.Namespace) -> Report:
    key, count = await create_account(client), round(arguments.rate * arguments.duration_s)
    sequences, endpoints = [0] * count, set()

    def record_update(update: furrow.RequestUpdate) -> None:
        if isinstance(update, furrow.Accepted):
            endpoints.add(update.endpoint)

    async def send_action(index: int) -> None:
        result = await client.execute_actions(make_action(client, index), key=key, on_update=record_update)
        sequences[index] = furrow.get_sequence(result.events[-1], account_id) or 0

    account = await client.fetch_account(key.public_key)
    account_id = account.id if account else 0
    latencies_s = [end - start for start, end in await run_schedule(count, arguments.rate, send_action)]
    return {
        "request_count": count,
        "latency_ms": summarize_ms(latencies_s),
        "executed_in_order": sequences == sorted(set(sequences)),
        "endpoints_used": sorted(endpoints),
    }


async def measure_books(client: furrow.Client, arguments: argparse.Namespace) -> Report:
    ages_s: list[float] = []

    async def follow_book(stream: furrow.Stream[furrow.Book]) -> None:
        async for book in stream:
            ages_s.append(book.age_s)  # noqa: PERF401

    streams = [client.stream_book(index) for index in range(len(client.genesis.exchange.markets))]
    tasks = [asyncio.create_task(follow_book(stream)) for stream in streams]
    await asyncio.sleep(WARMUP_S)
    ages_s.clear()
    start_cpu_s = time.process_time()
    await asyncio.sleep(arguments.duration_s)
    for task in tasks:
        task.cancel()
    return {
        "book_count": len(streams),
        "updates_per_s": round(len(ages_s) / arguments.duration_s),
        "cpu_share": round((time.process_time() - start_cpu_s) / arguments.duration_s, 2),
        "age_ms": summarize_ms(ages_s),
    }


async def measure_queries(client: furrow.Client, arguments: argparse.Namespace) -> Report:
    """The account has positions in up to 8 markets, and 10 open orders in each."""
    key, other_key = await create_account(client), await create_account(client)
    for index, config in enumerate(client.genesis.exchange.markets[:8]):
        price = config.initial_price
        bids = [furrow.PlaceOrder(index, "buy", price * 95 // 100, 1000, 11 * index + rank) for rank in range(10)]
        await client.execute_actions(furrow.PlaceOrder(index, "sell", price, 1000, index), key=other_key)
        await client.execute_actions(*bids, furrow.PlaceOrder(index, "buy", price, 1000, 11 * index + 10), key=key)
    queries: dict[str, Callable[[int], Awaitable[object]]] = {
        "account_ms": lambda _: client.fetch_account(key.public_key),
        "open_orders_ms": lambda _: client.fetch_open_orders(key.public_key),
        "market_ms": lambda _: client.fetch_market(0),
    }
    report: Report = {}
    for name, query in queries.items():
        times = await run_schedule(int(arguments.rate * arguments.duration_s), arguments.rate, query)
        report[name] = summarize_ms([end_time - start_time for start_time, end_time in times])
    return report


async def run_measurement(arguments: argparse.Namespace) -> Report:
    key = furrow.load_key(arguments.bridge_key) if arguments.bridge_key else None
    async with furrow.Client(arguments.endpoints, arguments.genesis, key) as client:
        first = await client.fetch_status()
        if arguments.gc_freeze:
            gc.collect()
            gc.freeze()
        report = await MEASUREMENTS[arguments.measurement](client, arguments)
        last = await client.fetch_status()
    block_rate = (
        1000 * (last.committed_height - first.committed_height) / (last.committed_time_ms - first.committed_time_ms)
    )
    return {"validator_count": len(client.genesis.validators), "blocks_per_s": round(block_rate, 1), **report}


MEASUREMENTS = {
    "interfaces": measure_interfaces,
    "maker": measure_maker,
    "books": measure_books,
    "queries": measure_queries,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurement", choices=MEASUREMENTS)
    parser.add_argument("--endpoints", required=True, type=parse_endpoints, help="URLs, separated by commas or spaces")
    parser.add_argument("--genesis", required=True)
    parser.add_argument("--bridge-key", help="the key file that funds the accounts; `books` needs none")
    parser.add_argument("--rate", type=float, default=100, help="requests per second")
    parser.add_argument("--duration-s", type=float, default=20)
    parser.add_argument("--gc-freeze", action="store_true", help="exclude start-up objects from garbage collection")
    print(json.dumps(asyncio.run(run_measurement(parser.parse_args()))))


if __name__ == "__main__":
    main()
