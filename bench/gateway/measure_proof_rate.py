"""Queries account proofs at a fixed rate, on a localnet that `furrow bench` is loading. See docs/performance-api.md."""

import argparse
import asyncio
import json
import selectors
import socket
import time
from collections import deque
from dataclasses import dataclass, field
from itertools import accumulate
from pathlib import Path
from random import Random
from urllib.parse import urlsplit

import aiohttp
from measure_api import SAMPLED_KEY_COUNT, Target

CONNECTION_COUNT = 64
DRAIN_TIMEOUT_S = 5
RECEIVE_BYTES = 1 << 16


@dataclass
class Connection:
    """A minimal HTTP client, because aiohttp cannot send 10,000 requests a second."""

    stream: socket.socket
    scheduled_time_s: float = 0
    response: bytearray = field(default_factory=bytearray)

    def receive_response(self) -> bytearray | None:
        """Reads once, and returns the response if it is complete."""
        if not (data := self.stream.recv(RECEIVE_BYTES)):
            raise ConnectionError("the node closed the connection")
        self.response += data
        if (header_size := self.response.find(b"\r\n\r\n") + 4) < 4:
            return None
        body_size = int(self.response[:header_size].partition(b"Content-Length: ")[2].partition(b"\r\n")[0])
        if len(self.response) < header_size + body_size:
            return None
        response, self.response = self.response, bytearray()
        return response


async def fetch_keys(url: str) -> list[str]:
    async with aiohttp.ClientSession() as session:
        target = Target(session, url)
        await target.collect_keys(SAMPLED_KEY_COUNT)
        return target.keys


def send_queries(url: str, keys: list[str], rate: float) -> list[tuple[float, int]]:
    """Returns the latency in seconds from the scheduled time, and the size, of each successful query."""
    address = urlsplit(url)
    idle = deque(
        Connection(socket.create_connection((address.hostname, address.port or 80))) for _ in range(CONNECTION_COUNT)
    )
    selector = selectors.DefaultSelector()
    for connection in idle:
        selector.register(connection.stream, selectors.EVENT_READ, connection)
    samples = []
    sent_count, start_time_s = 0, time.perf_counter()
    end_time_s = start_time_s + len(keys) / rate + DRAIN_TIMEOUT_S
    while (sent_count < len(keys) or len(idle) < CONNECTION_COUNT) and (now_s := time.perf_counter()) < end_time_s:
        while idle and sent_count < min(len(keys), (now_s - start_time_s) * rate):
            connection = idle.popleft()
            connection.scheduled_time_s = start_time_s + sent_count / rate
            path = f"/v1/proofs/accounts/{keys[sent_count]}?format=binary"
            connection.stream.sendall(f"GET {path} HTTP/1.1\r\nHost: {address.netloc}\r\n\r\n".encode())
            sent_count += 1
        for ready, _ in selector.select(0.001):
            if (response := ready.data.receive_response()) is not None:
                idle.append(ready.data)
                if response.startswith(b"HTTP/1.1 200"):
                    samples.append((time.perf_counter() - ready.data.scheduled_time_s, len(response)))
    return samples


def read_cpu_s(pid: int) -> dict[str, float]:
    """Returns the processor time of the gateway's I/O thread and of its query threads."""
    times_s = {"gateway": 0.0, "gateway-query": 0.0}
    for task in Path(f"/proc/{pid}/task").iterdir():
        if (name := (task / "comm").read_text().strip()) in times_s:
            times_s[name] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return times_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("localnet", type=Path, help="the localnet's directory")
    parser.add_argument("--rate", type=float, default=10_000, help="queries per second")
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--skip-accounts", type=int, default=100, help="leave out this many of the busiest accounts")
    arguments = parser.parse_args()
    validator = json.loads((arguments.localnet / "localnet.json").read_text())["validators"][0]
    keys = asyncio.run(fetch_keys(validator["api_url"]))[arguments.skip_accounts :]
    query_count = int(arguments.rate * arguments.duration_s)
    zipf_weights = list(accumulate(1 / rank for rank in range(1, len(keys) + 1)))
    queried_keys = Random(1).choices(keys, cum_weights=zipf_weights, k=query_count)

    start_cpu_s, start_time_s = read_cpu_s(validator["pid"]), time.perf_counter()
    samples = send_queries(validator["api_url"], queried_keys, arguments.rate)
    elapsed_s = time.perf_counter() - start_time_s
    core_counts = {
        name: round((cpu_s - start_cpu_s[name]) / elapsed_s, 2) for name, cpu_s in read_cpu_s(validator["pid"]).items()
    }
    latencies_ms = sorted(1000 * latency_s for latency_s, _ in samples) + [float("inf")] * (query_count - len(samples))
    mean_kib = sum(size_bytes for _, size_bytes in samples) / max(len(samples), 1) / 1024
    print(
        f"{len(samples) / elapsed_s:.0f} proofs/s of {mean_kib:.0f} KiB, p50/p99 ms "
        f"{latencies_ms[query_count // 2]:.1f}/{latencies_ms[query_count * 99 // 100]:.1f}, "
        f"I/O and query cores {core_counts['gateway']} {core_counts['gateway-query']}"
    )


if __name__ == "__main__":
    main()
