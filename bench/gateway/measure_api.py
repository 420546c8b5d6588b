"""Measures the streams of a running localnet that `furrow bench` is loading. See docs/performance-api.md."""

import argparse
import asyncio
import json
import os
import resource
import statistics
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

import aiohttp

BINARY_SUBPROTOCOL = "furrow.binary.v1"
RESUME_AGE_S = 60
FAILOVER_AGE_S = 10
RESUME_TIMEOUT_S = 20
MAX_LIVE_AGE_MS = 2000
CONCURRENT_HANDSHAKE_COUNT = 200
SAMPLED_KEY_COUNT = 1000


class Target:
    """One validator, and identifiers of busy objects taken from a recent block."""

    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self.session = session
        self.url = url
        self.height = 0
        self.keys: list[str] = []  # The busiest first.

    async def fetch_bytes(self, path: str) -> bytes:
        async with self.session.get(self.url + path) as response:
            return await response.read()

    async def fetch_json(self, path: str) -> Any:
        return json.loads(await self.fetch_bytes(path))

    async def count_blocks(self, duration_s: int) -> int:
        """Returns how many blocks commit in `duration_s` at the current rate."""
        rates = (await self.fetch_json("/v1/pipeline"))["rates"]
        return int(1000 * duration_s * rates["block_count"] // rates["window_ms"])

    async def collect_keys(self, min_count: int) -> None:
        """Finds the owner keys of the accounts that the latest blocks name."""
        self.height = (await self.fetch_json("/v1/status"))["committed_height"]
        event_counts: Counter[int] = Counter()
        for height in range(self.height, 0, -1):
            for receipt in (await self.fetch_json(f"/v1/blocks/{height}/results?or_next=true"))["receipts"]:
                event_counts.update(event["account"]["id"] for event in receipt["events"] if event.get("account"))
            if len(event_counts) >= min_count:
                break
        self.keys = [
            (await self.fetch_json(f"/v1/account-ids/{account}"))["owner"] for account, _ in event_counts.most_common()
        ]

    @asynccontextmanager
    async def open_stream(
        self, is_binary: bool = False, **fields: Any
    ) -> AsyncIterator[aiohttp.ClientWebSocketResponse]:
        protocols = [BINARY_SUBPROTOCOL] if is_binary else []
        async with self.session.ws_connect(f"{self.url}/v1/ws", max_msg_size=0, protocols=protocols) as socket:
            await socket.send_json({"type": "subscribe", **fields})
            yield socket


async def print_timing(name: str, run_once: Callable[[], Awaitable[int]], repeat_count: int) -> None:
    """`run_once` returns the number of bytes received."""
    durations_ms, byte_count = [], 0
    for _ in range(repeat_count):
        start = time.perf_counter()
        byte_count += await run_once()
        durations_ms.append((time.perf_counter() - start) * 1000)
    print(f"{name}: {statistics.median(durations_ms):.0f} ms, {byte_count / repeat_count / 2**20:.1f} MiB", flush=True)


async def time_streams(target: Target) -> None:
    async def read_snapshot() -> int:
        async with target.open_stream(stream={"type": "book", "market": 0}) as socket:
            return len(await socket.receive_str())

    await target.collect_keys(SAMPLED_KEY_COUNT)
    await print_timing("book snapshot", read_snapshot, 20)
    streams: dict[str, dict[str, Any]] = {
        "busiest account": {"type": "account", "key": target.keys[0]},
        "quiet account": {"type": "account", "key": target.keys[-1]},
        "book": {"type": "book", "market": 0},
        "all trades": {"type": "trades"},
    }
    block_count = await target.count_blocks(RESUME_AGE_S)
    for name, stream in streams.items():

        async def resume_stream(stream: dict[str, Any] = stream) -> int:
            byte_count, cursor = 0, max(1, target.height - block_count)
            async with target.open_stream(stream=stream, from_height=cursor) as socket:
                await socket.receive_str()
                while cursor < target.height:
                    text = await socket.receive_str()
                    cursor = json.loads(text[: text.index(',"time_ms"')] + "}")["height"] + 1
                    byte_count += len(text)
            return byte_count

        await print_timing(f"resume {name}", resume_stream, 1)


def read_gateway_cpu_s(pid: int) -> float:
    """Returns the processor time of the gateway's I/O thread."""
    task_fields = [path.read_text().split() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    tick_count = sum(int(fields[13]) + int(fields[14]) for fields in task_fields if fields[1] == "(gateway)")
    return tick_count / os.sysconf("SC_CLK_TCK")


async def hold_connections(targets: list[Target], pid: int, arguments: argparse.Namespace) -> None:
    """Each connection follows one account; every tenth also follows a book."""
    await targets[0].collect_keys(arguments.connections + 100)
    keys = targets[0].keys[100:]
    message_count = 0

    async def read_messages(index: int, is_open: asyncio.Event) -> None:
        nonlocal message_count
        stream = {"type": "account", "key": keys[index % len(keys)]}
        async with targets[index % len(targets)].open_stream(arguments.binary, stream=stream) as socket:
            if index // len(targets) % 10 == 0:
                await socket.send_json({"type": "configure", "book_interval_ms": 250})
                await socket.send_json({"type": "subscribe", "stream": {"type": "book", "market": index % 100}})
            is_open.set()
            async for _ in socket:
                message_count += 1

    readers = []
    for first_index in range(0, arguments.connections, CONCURRENT_HANDSHAKE_COUNT):
        indexes = range(first_index, min(first_index + CONCURRENT_HANDSHAKE_COUNT, arguments.connections))
        open_events = {index: asyncio.Event() for index in indexes}
        readers += [asyncio.create_task(read_messages(index, is_open)) for index, is_open in open_events.items()]
        await asyncio.wait_for(asyncio.gather(*(is_open.wait() for is_open in open_events.values())), timeout=30)
    print(f"opened {len(readers)} connections", flush=True)
    message_count, start_cpu_s = 0, read_gateway_cpu_s(pid)
    await asyncio.sleep(arguments.duration_s)
    core_count = (read_gateway_cpu_s(pid) - start_cpu_s) / arguments.duration_s
    closed_count = sum(reader.done() for reader in readers)
    message_rate = message_count / arguments.duration_s
    print(f"{message_rate:.0f} messages/s; {closed_count} closed; I/O thread {core_count:.2f} cores")


async def resume_connections(target: Target, connection_count: int) -> None:
    """Every connection resumes an account stream from a cursor in the last FAILOVER_AGE_S, as after a failover."""
    await target.collect_keys(connection_count + 100)
    keys = target.keys[100:]
    block_count = await target.count_blocks(FAILOVER_AGE_S)
    handshake_limit = asyncio.Semaphore(CONCURRENT_HANDSHAKE_COUNT)

    async def resume_stream(index: int) -> bool:
        stream = {"type": "account", "key": keys[index % len(keys)]}
        await handshake_limit.acquire()
        async with target.open_stream(stream=stream, from_height=target.height - index % block_count) as socket:
            handshake_limit.release()
            async for message in socket:
                frame = message.json()
                if frame["type"] == "unsubscribed" or time.time() * 1000 - frame.get("time_ms", 0) < MAX_LIVE_AGE_MS:
                    return bool(frame["type"] == "stream")
        return False

    start = time.perf_counter()
    tasks = [asyncio.create_task(resume_stream(index)) for index in range(connection_count)]
    finished, _ = await asyncio.wait(tasks, timeout=RESUME_TIMEOUT_S)
    live_count = sum(task.result() for task in finished)
    print(f"{live_count} of {connection_count} streams caught up in {time.perf_counter() - start:.1f} s")


async def run_measurement(arguments: argparse.Namespace) -> None:
    validators = json.loads((arguments.localnet / "localnet.json").read_text())["validators"]
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        targets = [Target(session, validator["api_url"]) for validator in validators[: arguments.validators]]
        if arguments.connections is None:
            await time_streams(targets[0])
        elif arguments.resume:
            await resume_connections(targets[0], arguments.connections)
        else:
            await hold_connections(targets, validators[0]["pid"], arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("localnet", type=Path, help="the localnet's directory")
    parser.add_argument("--connections", type=int, help="hold this many subscribers instead of timing resumes")
    parser.add_argument("--validators", type=int, default=1, help="how many validators share the connections")
    parser.add_argument("--duration-s", type=float, default=30, help="how long to hold the connections")
    parser.add_argument("--resume", action="store_true", help="time the connections' catch-up from recent cursors")
    parser.add_argument("--binary", action="store_true", help="subscribe with the binary protocol")
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    asyncio.run(run_measurement(parser.parse_args()))


if __name__ == "__main__":
    main()
