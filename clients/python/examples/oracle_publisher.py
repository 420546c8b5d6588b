"""Publishes the prices on standard input. A line is JSON such as {"time_ms": 1800000000000, "M0-PERP": "1001.25"}."""

import argparse
import json
import os
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, wait
from contextlib import suppress
from decimal import Decimal
from itertools import groupby
from operator import itemgetter

import furrow

MAX_LINE_BYTES = 1 << 20
MIN_TIME_MS = 10**12  # September 2001. A lower value is a time in seconds.
MAX_PRICES_PER_REQUEST = 256
# Unknown symbols cause a query of the markets at most this often. Only the first query is awaited, for this long.
MARKET_REFRESH_INTERVAL_S = 2.0


def read_line_batches() -> Iterator[list[bytes]]:
    """Yields all lines that have arrived."""
    remainder = b""
    os.set_blocking(sys.stdin.fileno(), True)
    while chunk := os.read(sys.stdin.fileno(), MAX_LINE_BYTES):
        *lines, remainder = (remainder + chunk).split(b"\n")
        yield lines
        if len(remainder) > MAX_LINE_BYTES:
            raise SystemExit(f"a line exceeds {MAX_LINE_BYTES} bytes")
    yield [remainder]


class Publisher:
    def __init__(self, client: furrow.BlockingClient) -> None:
        self.client = client
        self.futures: set[Future[furrow.Result]] = set()
        self.has_failure = False
        self.has_refreshed = threading.Event()
        self.needs_refresh = threading.Event()
        self.first_refresh_deadline = time.monotonic() + MARKET_REFRESH_INTERVAL_S
        threading.Thread(target=self.refresh_markets, daemon=True).start()

    def report_failure(self, message: str) -> None:
        self.has_failure = True
        print(message, file=sys.stderr)

    def refresh_markets(self) -> None:
        """The client learns of a listing only from a verified answer. A slow query must delay no price."""
        while True:
            with suppress(furrow.FurrowError):
                self.client.fetch_markets()
            self.has_refreshed.set()
            time.sleep(MARKET_REFRESH_INTERVAL_S)
            self.needs_refresh.wait()
            self.needs_refresh.clear()

    def find_market(self, symbol: str) -> furrow.Market | None:
        with suppress(furrow.InvalidInputError):
            return self.client.get_market(symbol)
        self.has_refreshed.wait(self.first_refresh_deadline - time.monotonic())
        with suppress(furrow.InvalidInputError):
            return self.client.get_market(symbol)
        self.needs_refresh.set()
        return None

    def parse_line(self, line: bytes) -> list[tuple[int, furrow.OraclePrice]]:
        """Returns each price with its time. A feed can include a market before its listing, which skips only that."""
        try:
            quotes = json.loads(line, parse_float=Decimal)
            if not isinstance(quotes, dict):
                raise ValueError("expected a JSON object")
            time_ms = quotes.pop("time_ms", None)
            # A time in the future would make the chain ignore the following lines.
            max_time_ms = time.time_ns() // 10**6 + self.client.genesis.max_clock_skew_ms
            if not isinstance(time_ms, int) or not MIN_TIME_MS <= time_ms <= max_time_ms:
                raise ValueError(
                    f"time_ms is {time_ms}; expected a Unix time in whole milliseconds, at most {max_time_ms}"
                )
            markets = {symbol: self.find_market(symbol) for symbol in quotes}
            if unknown_symbols := [symbol for symbol, market in markets.items() if market is None]:
                self.report_failure(f"skipped the prices of the unknown markets {unknown_symbols[:8]}")
            return [(time_ms, market.make_oracle_price(quotes[symbol])) for symbol, market in markets.items() if market]
        except ValueError as error:
            self.report_failure(f"skipped the line {line[:100]!r}: {error}")
            return []

    def publish_prices(self, lines: list[bytes]) -> None:
        """Submits each market's latest price, without waiting for the result."""
        quotes = sorted((quote for line in lines if line.strip() for quote in self.parse_line(line)), key=itemgetter(0))
        latest_quotes = sorted({quote[1].market: quote for quote in quotes}.values(), key=itemgetter(0))
        for offset in range(0, len(latest_quotes), MAX_PRICES_PER_REQUEST):
            groups = groupby(latest_quotes[offset : offset + MAX_PRICES_PER_REQUEST], key=itemgetter(0))
            actions = [furrow.UpdateOraclePrices(time_ms, [price for _, price in group]) for time_ms, group in groups]
            future = self.client.submit_request(self.client.sign_actions(*actions))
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
    parser.add_argument("key_file", help="one of the oracle keys")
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
