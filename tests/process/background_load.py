"""Runs `furrow bench` beside a test."""

import json
from typing import Any

from localnet import TIMEOUT_S, Localnet, Validator, wait_until

ONE_DAY_S = 86_400
# The preload makes one trade for each.
LEVERAGED_ACCOUNT_COUNT = 100


def get_trade_count(validator: Validator) -> int:
    return int(validator.fetch_json("/v1/status")["totals"]["last_trade_id"])


def wait_for_new_trade(validator: Validator, ignored_count: int = 0) -> None:
    initial_count = get_trade_count(validator) + ignored_count
    wait_until(lambda: get_trade_count(validator) > initial_count, f"{validator.api_url} commits a trade")


class BackgroundLoad:
    """Offers load from its construction, which waits for the first trade, until `stop_load`."""

    def __init__(self, localnet: Localnet, *arguments: object, rate: int = 2000) -> None:
        self._report_file = localnet.directory / "background-report.json"
        self._process = localnet.start_client(
            *("bench", "--rate", rate, "--orders-per-request", 5, "--resting-orders", 5000),
            *("--leveraged-accounts", LEVERAGED_ACCOUNT_COUNT),
            *("--duration-s", ONE_DAY_S, "--catch-up-timeout-s", TIMEOUT_S, "--report", self._report_file, *arguments),
        )
        wait_for_new_trade(localnet.validators[0], ignored_count=LEVERAGED_ACCOUNT_COUNT)

    def stop_load(self) -> Any:
        """Returns the report, after asserting that every proof and the final state hashes were right."""
        self._process.terminate()
        assert self._process.wait(2 * TIMEOUT_S) == 0
        report = json.loads(self._report_file.read_text())
        assert report["violations"] == []
        return report
