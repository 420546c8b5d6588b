"""Publishes the prices on standard input. Each line is a JSON object such as {"M0-PERP": "1001.25"}."""

import argparse
import json
import os
import select
import sys
import time
from collections.abc import Iterator
from concurrent.futures import Future, wait
from decimal import Decimal

import furrow

MAX_LINE_BYTES = 1 << 20
# A backlog of this age may have blocked the feed, whose further old lines keep its date for this long.
CATCH_UP_S = 5.0
POLL_INTERVAL_S = 0.05


def wait_for_input(timeout_s: float) -> bool:
    return bool(select.select([sys.stdin], [], [], timeout_s)[0])


def read_chunks() -> Iterator[tuple[float, bytes]]:
    """Yields all input that has arrived, dated from when it was last seen empty, so a pause cannot make it newer."""
    input_time = poll_time = time.time()
    catch_up_end_time = 0.0
    while True:
        start_time = time.time()
        if not wait_for_input(POLL_INTERVAL_S):
            poll_time = start_time
            continue
        now, batch = time.time(), bytearray()
        if time.monotonic() >= catch_up_end_time:
            input_time = min(now, poll_time + 2 * POLL_INTERVAL_S)
        while chunk := os.read(sys.stdin.fileno(), MAX_LINE_BYTES):
            batch += chunk
            if len(batch) >= MAX_LINE_BYTES or not wait_for_input(0):
                break
        if now >= poll_time + CATCH_UP_S and len(batch) >= select.PIPE_BUF:
            catch_up_end_time = time.monotonic() + CATCH_UP_S
        poll_time = now
        yield input_time, bytes(batch)
        if not chunk:
            return


def read_line_batches() -> Iterator[list[tuple[float, bytes]]]:
    """Yields all lines that have arrived, each with the time of its first byte."""
    line_time, remainder = 0.0, b""
    for input_time, chunk in read_chunks():
        first_line, *other_lines = (remainder + chunk).split(b"\n")
        lines = [(line_time if remainder else input_time, first_line), *((input_time, line) for line in other_lines)]
        line_time, remainder = lines.pop()
        yield lines
        if len(remainder) > MAX_LINE_BYTES:
            raise SystemExit(f"a line exceeds {MAX_LINE_BYTES} bytes")
    yield [(line_time, remainder)]


class Publisher:
    def __init__(self, client: furrow.BlockingClient) -> None:
        self.client = client
        self.publish_time_ms = 0
        self.futures: set[Future[furrow.Result]] = set()
        self.has_failure = False

    def report_failure(self, message: str) -> None:
        self.has_failure = True
        print(message, file=sys.stderr)

    def parse_line(self, line: bytes) -> list[furrow.OraclePrice]:
        try:
            quotes = json.loads(line, parse_float=Decimal)
            if not isinstance(quotes, dict):
                raise ValueError("expected a JSON object")
            return [self.client.get_market(symbol).make_oracle_price(price) for symbol, price in quotes.items()]
        except ValueError as error:
            self.report_failure(f"skipped the line {line[:100]!r}: {error}")
            return []

    def allocate_publish_time_ms(self, line_time: float) -> int:
        """The chain ignores a report unless its time is above that of the oracle's stored report."""
        time.sleep(0.001)
        now_ms, time_ms = time.time_ns() // 1_000_000, int(1000 * line_time)
        # The chain has rejected a time that is this far ahead, as after a step of the clock.
        is_too_far_ahead = self.publish_time_ms > now_ms + self.client.genesis.exchange.max_oracle_age_ms
        self.publish_time_ms = time_ms if is_too_far_ahead else max(time_ms, self.publish_time_ms + 1)
        return self.publish_time_ms

    def publish_prices(self, lines: list[tuple[float, bytes]]) -> None:
        """Does not wait, because a line that waited through an outage would be published as a current price."""
        latest_prices = {
            price.market: (line_time, price)
            for line_time, line in lines
            if line.strip()
            for price in self.parse_line(line)
        }
        for publish_time in sorted({line_time for line_time, _ in latest_prices.values()}):
            prices = [price for line_time, price in latest_prices.values() if line_time == publish_time]
            action = furrow.UpdateOraclePrices(self.allocate_publish_time_ms(publish_time), prices)
            future = self.client.submit_request(self.client.sign_actions(action))
            self.futures.add(future)
            future.add_done_callback(self.print_outcome)

    def print_outcome(self, future: Future[furrow.Result]) -> None:
        try:
            print(f"published prices at height {future.result().raise_for_rejection().height}", flush=True)
        except furrow.FurrowError as error:
            # These prices are no longer current, so they are not sent again.
            self.report_failure(str(error))
        finally:
            self.futures.remove(future)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoints", help="API URLs, separated by commas")
    parser.add_argument("genesis_file")
    parser.add_argument("key_file", help="one of the genesis oracle keys")
    arguments = parser.parse_args()
    key = furrow.load_key(arguments.key_file)
    with furrow.BlockingClient(arguments.endpoints, arguments.genesis_file, key) as client:
        publisher = Publisher(client)
        for lines in read_line_batches():
            publisher.publish_prices(lines)
        wait(publisher.futures.copy())
    sys.exit(int(publisher.has_failure))


if __name__ == "__main__":
    main()
