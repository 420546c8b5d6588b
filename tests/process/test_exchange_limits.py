"""Known ways in which the trading rules move money wrongly. docs/exchange-rules.md lists them as limits."""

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


class WrongGainError(Exception):
    """Separates the expected failure from one of the set-up."""


class LateLiquidationError(Exception):
    """Likewise."""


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
        if dollars > max_dollars:
            raise WrongGainError(f"the equity is ${dollars}, expected at most ${max_dollars}")


@pytest.fixture
def market(start_localnet: Callable[..., Localnet], tmp_path: Path, request) -> Iterator[Market]:
    parameters = {"exchange": {"initial_insurance_fund": 10**6 * DOLLAR, "max_oracle_age_ms": MAX_ORACLE_AGE_MS}}
    parameters["exchange"]["limits"] = {"max_liquidation_steps_per_second": 32}  # A thousandth of the default.
    parameters["exchange"]["limits"] |= getattr(request, "param", {})
    (tmp_path / "parameters.json").write_text(json.dumps(parameters))
    localnet = start_localnet("--parameters", tmp_path / "parameters.json")
    settings = furrow.Settings(order_lifetime_s=25, retry_refused_orders=True)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, settings=settings) as client:
        yield Market(localnet, client)


@pytest.mark.xfail(strict=True, raises=WrongGainError, reason="a trade key can trade at the edges of the price band")
def test_trade_key_passes_at_most_a_tenth_of_the_account_to_an_accomplice(market: Market) -> None:
    owner, accomplice, key = market.create_account(100_000), market.create_account(200_000), furrow.generate_key()
    market.execute_action(owner, furrow.AddTradeKey(key.public_key))
    market.execute_trade(key.as_trade_key(owner.public_key), accomplice, 110_000, 4_000_000)
    market.execute_trade(accomplice, key.as_trade_key(owner.public_key), 90_100, 4_000_000)
    market.check_equity([accomplice], 210_000)


@pytest.mark.xfail(strict=True, raises=WrongGainError, reason="the losing side cannot lose more than its collateral")
def test_pair_that_opens_before_the_first_report_of_a_gap_gains_nothing(market: Market) -> None:
    older_long, older_short, *pair = map(market.create_account, (10_100, 20_000, 10_100, 10_100))
    insured_time_ms = market.execute_trade(older_long, older_short, 100_000, 10**6) + MAX_ORACLE_AGE_MS
    while market.execute_action(older_short, furrow.CancelAll()).time_ms <= insured_time_ms:
        time.sleep(0.5)
    market.execute_trade(*pair, 100_000, 10**6)
    market.publish_price(0, 80_000)
    market.wait_for_liquidation(pair[0])
    market.check_equity(pair, 20_200)


@pytest.mark.xfail(strict=True, raises=LateLiquidationError, reason="no mark price moves before a pass has ended")
def test_small_bids_in_another_market_delay_a_liquidation_by_at_most_three_seconds(market: Market) -> None:
    long, short, other_long, other_short, bidder = map(market.create_account, (1_010, 10**5, 1_620, 10**5, 2_000))
    market.execute_trade(other_long, other_short, 100_000, 160_000, 1)
    market.execute_trade(long, short, 100_000, 100_000)
    for first_id in range(0, 1_400, 200):
        bids = [furrow.PlaceOrder(1, "buy", 92_000, 110, first_id + index) for index in range(200)]
        market.client.execute_actions(*bids, key=bidder).raise_for_rejection()
    prices = [furrow.OraclePrice(index, 91_000) for index in range(2)]
    for key_file in market.localnet.description["oracle_key_files"][:2]:
        result = market.execute_action(
            furrow.load_key(key_file), furrow.UpdateOraclePrices(time.time_ns() // 10**6, prices)
        )
    wait_until(lambda: market.client.fetch_account(long.public_key).last_fill_height >= result.height, "a liquidation")
    delay_ms = max(block.time_ms for block in market.client.iterate_fills(long.public_key)) - result.time_ms
    if delay_ms > 3_000:
        raise LateLiquidationError(f"the liquidation took {delay_ms} ms of block time")


@pytest.mark.parametrize("market", [{"max_orders": 1_000}], indirect=True)
def test_capital_behind_recorded_cancels_cannot_pass_to_another_account(market: Market) -> None:
    key, accomplice = market.create_account(1_000), market.create_account(2_000)
    for first_id in range(100, 1_000, 225):
        cancels = map(furrow.CancelOrder, range(first_id, first_id + 225))
        request = market.client.sign_actions(*cancels, key=key, expiry_ms=time.time_ns() // 10**6 + 50_000)
        market.client.submit_request(request).result().raise_for_rejection()
    market.execute_trade(key, accomplice, 110_000, 39_000)
    with pytest.raises(furrow.ActionRejectedError, match="fill_or_kill_unfilled"):
        market.execute_trade(accomplice, key, 90_100, 39_000)
    market.check_equity([accomplice], 3_000 - 900 // 2)


class PausedMarketError(Exception):
    """Separates the expected failure from one of the set-up."""


@pytest.mark.xfail(strict=True, raises=PausedMarketError, reason="no majority is within 2% of the median")
def test_outlier_does_not_stop_two_reports_that_are_three_percent_apart_from_moving_the_price(market: Market) -> None:
    market.publish_price(0, 100_000)
    for key_file, price in zip(market.localnet.description["oracle_key_files"], (1, 103_000, 106_000), strict=True):
        update = furrow.UpdateOraclePrices(time.time_ns() // 10**6, [furrow.OraclePrice(0, price)])
        market.execute_action(furrow.load_key(key_file), update)
    if market.client.fetch_market(0).status == "stale":
        raise PausedMarketError
