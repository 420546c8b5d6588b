"""Measures the client's throughput, CPU time and added latency against a running localnet."""

import argparse
import asyncio
import json
import time
from collections import deque
from concurrent.futures import Future
from pathlib import Path

import furrow

WINDOW_ORDER_COUNT = 8000
LATENCY_SAMPLE_COUNT = 40


class Workload:
    """Immediate-or-cancel orders that do not cross, built from decimal strings. Each yields one event."""

    def __init__(self, localnet_directory: Path) -> None:
        description = json.loads((localnet_directory / "localnet.json").read_text())
        self.endpoints = [validator["api_url"] for validator in description["validators"]]
        self.genesis = furrow.load_genesis(description["genesis_file"])
        self.settings = furrow.Settings(order_lifetime_s=20, retry_refused_orders=True)
        self.key = furrow.generate_key()
        with self.make_blocking_client() as client:
            self.market = client.get_market(0)
            deposit = furrow.Deposit(self.key.public_key, client.collateral.to_units(1_000_000))
            client.execute_actions(deposit, key=furrow.load_key(description["bridge_key_file"])).raise_for_rejection()

    def make_blocking_client(self) -> furrow.BlockingClient:
        return furrow.BlockingClient(self.endpoints, self.genesis, self.key, self.settings)

    def make_orders(self, count: int) -> list[furrow.PlaceOrder]:
        return [
            self.market.make_order("buy", "999.50", "0.25", time_in_force="immediate_or_cancel") for _ in range(count)
        ]

    async def run_async(self, request_count: int, batch_size: int, window_size: int) -> None:
        async with furrow.Client(self.endpoints, self.genesis, self.key, self.settings) as client:
            futures: deque[asyncio.Future[furrow.Result]] = deque()
            for index in range(request_count):
                futures.append(await client.submit_request(client.sign_actions(*self.make_orders(batch_size))))
                while len(futures) >= window_size or (futures and index == request_count - 1):
                    (await futures.popleft()).raise_for_rejection()

    def run_blocking(self, request_count: int, batch_size: int, window_size: int) -> None:
        with self.make_blocking_client() as client:
            futures: deque[Future[furrow.Result]] = deque()
            for index in range(request_count):
                futures.append(client.submit_request(client.sign_actions(*self.make_orders(batch_size))))
                while len(futures) >= window_size or (futures and index == request_count - 1):
                    futures.popleft().result().raise_for_rejection()


def measure_case(workload: Workload, is_async: bool, batch_size: int, order_count: int) -> dict[str, object]:
    def run_requests(request_count: int, window_size: int) -> tuple[float, float]:
        start_s, start_cpu_s = time.perf_counter(), time.process_time()
        if is_async:
            asyncio.run(workload.run_async(request_count, batch_size, window_size))
        else:
            workload.run_blocking(request_count, batch_size, window_size)
        return time.perf_counter() - start_s, time.process_time() - start_cpu_s

    request_count = order_count // batch_size
    elapsed_s, cpu_s = run_requests(request_count, WINDOW_ORDER_COUNT // batch_size)
    # With one request at a time, all of the client's CPU time is on that request's path.
    _, sequential_cpu_s = run_requests(LATENCY_SAMPLE_COUNT, 1)
    return {
        "interface": "asyncio" if is_async else "blocking",
        "orders_per_request": batch_size,
        "orders_per_s": round(request_count * batch_size / elapsed_s),
        "cpu_us_per_order": round(cpu_s / (request_count * batch_size) * 1e6, 1),
        "cpu_ms_per_sequential_request": round(sequential_cpu_s / LATENCY_SAMPLE_COUNT * 1e3, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("localnet_directory", type=Path)
    parser.add_argument("--orders", type=int, default=30_000)
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[1, 10, 250])
    arguments = parser.parse_args()
    workload = Workload(arguments.localnet_directory)
    for is_async in (True, False):
        for batch_size in arguments.batch_sizes:
            print(json.dumps(measure_case(workload, is_async, batch_size, arguments.orders)), flush=True)


if __name__ == "__main__":
    main()
