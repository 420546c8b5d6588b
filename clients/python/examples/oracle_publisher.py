"""Publishes the prices on standard input. Each line is a JSON object such as {"M0-PERP": "1001.25"}."""

import argparse
import json
import os
import sys
import time
from collections.abc import Iterator
from concurrent.futures import Future, wait
from decimal import Decimal

import furrow

MAX_LINE_BYTES = 1 << 20


def read_line_batches() -> Iterator[list[bytes]]:
    """Yields all lines that have arrived, so that a burst becomes one request."""
    remainder = b""
    while chunk := os.read(sys.stdin.fileno(), MAX_LINE_BYTES):
        *lines, remainder = (remainder + chunk).split(b"\n")
        yield lines
        if len(remainder) > MAX_LINE_BYTES:
            raise SystemExit(f"a line exceeds {MAX_LINE_BYTES} bytes")
    yield [remainder]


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

    def allocate_publish_time_ms(self) -> int:
        """The chain ignores a report unless its time is above that of the oracle's stored report."""
        time.sleep(0.001)
        now_ms = time.time_ns() // 1_000_000
        # The chain has rejected a time that is this far ahead, as after a step of the clock.
        is_too_far_ahead = self.publish_time_ms > now_ms + self.client.genesis.exchange.max_oracle_age_ms
        self.publish_time_ms = now_ms if is_too_far_ahead else max(now_ms, self.publish_time_ms + 1)
        return self.publish_time_ms

    def publish_prices(self, lines: list[bytes]) -> None:
        """Does not wait, because a line that waited through an outage would be published as a current price."""
        if prices := {price.market: price for line in lines if line.strip() for price in self.parse_line(line)}:
            action = furrow.UpdateOraclePrices(self.allocate_publish_time_ms(), list(prices.values()))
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
