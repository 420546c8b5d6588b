"""Bounds on what accomplices can gain, on a running chain."""

import contextlib
import json
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import furrow
from localnet import Localnet, wait_until
from python_client_support import list_endpoints

DOLLAR = 10**6
MAX_ORACLE_AGE_MS = 10_000


class Market:
    def __init__(self, localnet, client):
        self.localnet, self.client = localnet, client

    def execute_action(self, key, action):
        result = self.client.execute_actions(action, key=key).raise_for_rejection()
        self.localnet.wait_until_ready(result.height)
        return result

    def create_account(self, dollars):
        key, bridge_key = furrow.generate_key(), furrow.load_key(self.localnet.description["bridge_key_file"])
        self.execute_action(bridge_key, furrow.Deposit(key.public_key, dollars * DOLLAR))
        return key

    def execute_trade(self, buyer, seller, price, lots, index=0):
        self.execute_action(buyer, furrow.PlaceOrder(index, "buy", price, lots, 1))
        is_closing = bool(self.client.fetch_account(seller.owner or seller.public_key).positions)
        result = self.execute_action(
            seller, furrow.PlaceOrder(index, "sell", price, lots, 1, "fill_or_kill", is_closing)
        )
        return result.time_ms

    def publish_price(self, index, price):
        for key_file in self.localnet.description["oracle_key_files"]:
            update = furrow.UpdateOraclePrices(time.time_ns() // 10**6, [furrow.OraclePrice(index, price)])
            self.execute_action(furrow.load_key(key_file), update)

    def wait_for_liquidation(self, key):
        wait_until(lambda: not self.client.fetch_account(key.public_key).positions, "the position is closed")

    def check_equity(self, keys, max_dollars):
        dollars = sum(self.client.fetch_account(key.public_key).equity for key in keys) / DOLLAR
        assert dollars <= max_dollars


@pytest.fixture
def market(start_localnet: Callable[..., Localnet], tmp_path: Path) -> Iterator[Market]:
    parameters = {"exchange": {"initial_insurance_fund": 10**6 * DOLLAR, "max_oracle_age_ms": MAX_ORACLE_AGE_MS}}
    (tmp_path / "parameters.json").write_text(json.dumps(parameters))
    localnet = start_localnet("--parameters", tmp_path / "parameters.json")
    settings = furrow.Settings(order_lifetime_s=25, retry_refused_orders=True)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, settings=settings) as client:
        yield Market(localnet, client)


def test_trade_key_passes_at_most_a_tenth_of_the_account_to_an_accomplice(market: Market) -> None:
    owner, accomplice, key = market.create_account(100_000), market.create_account(200_000), furrow.generate_key()
    market.execute_action(owner, furrow.AddTradeKey(key.public_key))
    filled_lots = 0
    for lots in (4_000_000 >> shift for shift in range(8)):
        with contextlib.suppress(furrow.ActionRejectedError):
            market.execute_trade(key.as_trade_key(owner.public_key), accomplice, 110_000, lots)
            filled_lots += lots
            market.execute_trade(accomplice, key.as_trade_key(owner.public_key), 90_100, lots)
        for signer in (owner, accomplice):
            market.execute_action(signer, furrow.CancelAll())
    assert filled_lots > 0
    market.check_equity([accomplice], 210_000)


def test_pair_that_opens_before_the_first_report_of_a_gap_gains_at_most_the_gap_beyond_its_margin(
    market: Market,
) -> None:
    older_long, older_short, *pair = map(market.create_account, (10_100, 20_000, 10_100, 10_100))
    insured_time_ms = market.execute_trade(older_long, older_short, 100_000, 10**6) + MAX_ORACLE_AGE_MS
    while market.execute_action(older_short, furrow.CancelAll()).time_ms <= insured_time_ms:
        time.sleep(0.5)
    market.execute_trade(*pair, 100_000, 10**6)
    market.publish_price(0, 80_000)
    market.wait_for_liquidation(pair[0])
    market.check_equity(pair, 20_200 + 100_000 * (20 - 10) // 100)


def test_outlier_does_not_stop_two_reports_that_are_three_percent_apart_from_moving_the_price(market: Market) -> None:
    market.publish_price(0, 100_000)
    for key_file, price in zip(market.localnet.description["oracle_key_files"], (1, 103_000, 106_000), strict=True):
        update = furrow.UpdateOraclePrices(time.time_ns() // 10**6, [furrow.OraclePrice(0, price)])
        market.execute_action(furrow.load_key(key_file), update)
    state = market.client.fetch_market(0)
    assert (state.is_stale, state.oracle_price) == (False, 103_000)
