"""Writes NAME.tar.xz, the directory of a localnet that the margin cache of release 0.5.0 has stopped.

    PYTHONPATH=OLD/clients/python/src:tests/process FURROW_BINARY=OLD/build/release/furrow datefudge 2024-01-01 \\
        /usr/bin/python3 tests/migration/write_stopped_network.py NAME

NAME is a key of WITHDRAWALS.
OLD is a built checkout of that release. It pays a withdrawal above the withdrawable amount, after which its validators
exit at every start. Validator 3 misses that block. The keys are random and serve this network alone.
"""

import json
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from archive import clean_member

import furrow
from localnet import Localnet, wait_until

DOLLAR = 1_000_000
LOW_PRICE = 100  # A stale market's initial margin rises by one tick every 36 s.
POSITION_LOTS = 10**9
PARAMETERS = {
    "min_block_interval_ms": 250,
    "exchange": {"is_initial_price_tradable": False, "max_oracle_age_ms": 600_000},
}
# The trader count, the dollars above the withdrawable amount that pass, and the dollars that then fail.
WITHDRAWALS = {
    "stopped_network": (1, [400, 100], [400]),
    "stopped_network_of_two_traders": (2, [2] * 100, [2_000] + [2] * 100),
}
NETWORK_NAME = sys.argv[1]


def publish_prices(localnet, client, prices, age_ms=0):
    reports = [furrow.OraclePrice(*item) for item in prices.items()]
    update = furrow.UpdateOraclePrices(int(time.time() * 1000) - age_ms, reports)
    for key_file in localnet.description["oracle_key_files"]:
        client.execute_actions(update, key=furrow.load_key(key_file)).raise_for_rejection()


def count_snapshots(validator):
    return validator.log_file.read_text().count("wrote a snapshot")


def withdraw_excess(localnet, client):
    """Market 1's funding sample values the traders between the margin increases of the stale markets 0 and 2."""
    trader_count, passed_dollars, failed_dollars = WITHDRAWALS[NETWORK_NAME]
    *traders, seller, other_buyer = (furrow.generate_key() for _ in range(trader_count + 2))
    trader = traders[0]
    bridge_key = furrow.load_key(localnet.description["bridge_key_file"])
    deposits = [*((key, 11_220) for key in traders), (seller, 100_000 * trader_count), (other_buyer, 10_000)]
    for deposit_id, (key, dollars) in enumerate(deposits, 1):
        client.execute_actions(furrow.DepositOnce(key.public_key, dollars * DOLLAR, deposit_id), key=bridge_key)
    publish_prices(localnet, client, {1: 100_000})
    publish_prices(localnet, client, {0: LOW_PRICE, 2: LOW_PRICE}, PARAMETERS["exchange"]["max_oracle_age_ms"] - 9_000)
    for key, side, market, lots in (
        *((key, "buy", 2, POSITION_LOTS) for key in traders),
        (seller, "sell", 2, POSITION_LOTS * trader_count),
        (other_buyer, "buy", 0, POSITION_LOTS // 100),
        (seller, "sell", 0, POSITION_LOTS // 100),
    ):
        client.execute_actions(furrow.PlaceOrder(market, side, LOW_PRICE, lots, market), key=key).raise_for_rejection()
    for key in traders:
        client.execute_actions(furrow.PlaceOrder(1, "buy", 100_001, 1_000, 1), key=key).raise_for_rejection()
    margin = client.fetch_account(trader.public_key).initial_margin
    wait_until(lambda: client.fetch_account(trader.public_key).initial_margin > margin, "the margin rises")
    counts = {validator: count_snapshots(validator) for validator in localnet.validators}
    wait_until(lambda: all(count_snapshots(node) > count for node, count in counts.items()), "all write a snapshot")
    localnet.validators[3].kill_process(signal.SIGTERM)

    amounts = [dollars * DOLLAR for dollars in passed_dollars + failed_dollars]
    amounts[0] += client.fetch_account(trader.public_key).withdrawable_amount
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(lambda key: client.execute_actions(*map(furrow.Withdraw, amounts), key=key), traders))
    expected_types = [furrow.Withdrawn] * len(passed_dollars) + [furrow.ActionRejected] * len(failed_dollars)
    for result in results:
        assert [type(event) for event in result.events[: len(amounts)]] == expected_types, result
        assert result.height == results[0].height, f"heights {result.height} and {results[0].height} differ"
    result = results[0]
    return {
        "blocks": [{"height": result.height}],
        "request_id": result.request_id.hex(),
        "owner": trader.public_key.hex(),
        "collateral": client.fetch_account(trader.public_key).collateral,
    }


def write_archive(directory):
    (directory / "parameters.json").write_text(json.dumps(PARAMETERS))
    options = ("--parameters", directory / "parameters.json", "--set", "storage.snapshot_interval_blocks=40")
    with Localnet(directory, *options, block_interval_ms=250, market_count=400) as localnet:
        endpoints = [validator.api_url for validator in localnet.validators[:3]]
        with furrow.BlockingClient(endpoints, localnet.genesis_file) as client:
            (directory / "expected.json").write_text(json.dumps(withdraw_excess(localnet, client)))
        for validator in localnet.validators[:3]:
            validator.kill_process()
        for validator in localnet.validators[:3]:
            assert subprocess.run(validator.command, timeout=20, check=False).returncode == 6
        with tarfile.open(Path(__file__).with_name(f"{NETWORK_NAME}.tar.xz"), "w:xz") as archive:
            archive.add(directory, ".", filter=clean_member)


with tempfile.TemporaryDirectory() as name:
    write_archive(Path(name))
