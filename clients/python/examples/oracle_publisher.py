"""Publishes the prices on standard input. Each line is a JSON object such as {"M0-PERP": "1001.25"}."""

import argparse
import codecs
import json
import sys
import time
from concurrent.futures import Future
from decimal import Decimal

import furrow


def print_outcome(future: Future[furrow.Result]) -> None:
    try:
        print(f"published prices at height {future.result().raise_for_rejection().height}", flush=True)
    except furrow.FurrowError as error:
        # The next line supersedes these prices, so they are not sent again.
        print(error, file=sys.stderr)


def publish_prices(client: furrow.BlockingClient, line: str) -> Future[furrow.Result]:
    """Does not wait, because a line that waited through an outage would be published as a current price."""
    quotes = json.loads(line, parse_float=Decimal)
    prices = [client.get_market(symbol).make_oracle_price(price) for symbol, price in quotes.items()]
    future = client.submit_request(client.sign_actions(furrow.UpdateOraclePrices(time.time_ns() // 1_000_000, prices)))
    future.add_done_callback(print_outcome)
    return future


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoints", help="API URLs, separated by commas")
    parser.add_argument("genesis_file")
    parser.add_argument("key_file", help="one of the genesis oracle keys")
    arguments = parser.parse_args()
    key = furrow.load_key(arguments.key_file)
    with furrow.BlockingClient(arguments.endpoints, arguments.genesis_file, key) as client:
        future = None
        for line in filter(str.strip, codecs.iterdecode(sys.stdin.buffer, "utf-8-sig")):
            future = publish_prices(client, line)
        if future is not None:
            future.result().raise_for_rejection()


if __name__ == "__main__":
    main()
