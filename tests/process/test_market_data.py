"""Candles, tickers, account histories and market orders, through the Python client, the commands and the checker."""

import json
import shutil
import time
from itertools import islice, pairwise

import pytest

import furrow
from localnet import ExitCode, wait_until
from python_client_support import QueryProxy, create_funded_keys, list_endpoints, make_trade
from tools.checker.cluster import Cluster
from tools.checker.market_data import summarize_market_data
from tools.checker.proofs import Chain

ORDER_MARKET, COMMAND_MARKET, CANDLE_MARKET, HISTORY_MARKET, CHECKER_MARKET = range(5)


def assert_market_data_matches_events(localnet):
    for node in localnet.validators:
        wait_until(lambda node=node: node.try_fetch_json("/readyz"), "the node has the whole history")
    summary = summarize_market_data(Cluster(Chain(localnet.genesis_file), list_endpoints(localnet), set()), 2)
    assert dict(summary.examples) == {}
    assert (summary.check_counts["market_data"] > 0, summary.counters["incomplete_market_data"]) == (True, 0)


def test_market_order_stops_at_its_slippage_limit_and_a_position_closes_in_one_call(client, unused_keys):
    market, maker = client.get_market(ORDER_MARKET), unused_keys.pop()
    quotes = [("sell", "1004"), ("sell", "1010"), ("sell", "1010.01"), ("buy", "980"), ("buy", "979")]
    client.execute_actions(*(market.make_order(side, price, "1") for side, price in quotes), key=maker)
    outcome = client.execute_market_order(market, "buy", "3")
    assert (outcome.filled_quantity, outcome.unfilled_quantity, outcome.average_fill_price) == (20_000, 10_000, 100_700)
    with pytest.raises(furrow.UnfilledOrderError, match="99000"):
        client.close_position(market)
    assert client.close_position(market, max_slippage="0.03").filled_quantity == 20_000
    assert client.fetch_account().positions == []
    assert client.close_position(market) is None
    with pytest.raises(furrow.InvalidInputError, match="max_slippage"):
        client.execute_market_order(market, "buy", "1", max_slippage="1")


def test_commands_trade_at_the_market_and_print_unverified_histories(shared_localnet, client, key_file):
    market = client.get_market(COMMAND_MARKET)
    options = ("--key", key_file, "--market", market.symbol)
    buy = ("order", "market", *options, "--side", "buy", "--quantity", "1")
    client.execute_actions(market.make_order("sell", "1015", "1.5"), market.make_order("buy", "995", "2"))
    assert "filled 0.0000" in shared_localnet.run_client(*buy, expected_exit_code=ExitCode.REQUEST_REJECTED).stderr
    shared_localnet.run_client(*buy, "--max-slippage", "0.02")
    assert "filled 0.5000" in shared_localnet.run_client(*buy, "--max-slippage", "0.02", expected_exit_code=10).stderr
    shared_localnet.run_client("order", "close", *options)
    assert "no position" in shared_localnet.run_client("order", "close", *options).stderr
    account = client.fetch_account(furrow.load_key(key_file).public_key)
    account = wait_until(
        lambda: (new := client.fetch_account(account.owner)) and not new.positions and new, "it is flat"
    )
    ledger = json.loads(shared_localnet.run_client("history", "ledger", "--key", key_file, "--json").stdout)
    assert (sum(entry["amount"] for entry in ledger["entries"]), ledger["is_verified"]) == (account.collateral, False)
    for command, expected in (
        (("history", "ledger", *options), "-30.000000"),
        (("history", "orders", *options), "immediate_or_cancel"),
        (("history", "funding", *options), "rate"),
        (("candles", "--market", market.symbol, "--interval", "1d"), "1015.00"),
        (("tickers",), "995.00"),
    ):
        output = shared_localnet.run_client(*command).stdout
        assert "unverified" in output and expected in output, output


def test_candle_stream_updates_the_open_candle(client, unused_keys):
    updates = client.stream_candles(CANDLE_MARKET, "1h")
    assert updates.read_update(30).candles == []
    for trade_count in (1, 2):
        height = make_trade(client, unused_keys.pop(), CANDLE_MARKET).height
        update = next(update for update in updates if update.height >= height)
        assert sum(candle.trade_count for candle in update.candles) == trade_count
    assert (update.is_verified, update.is_complete) == (False, True)
    assert client.fetch_candles(CANDLE_MARKET, "1h").candles == update.candles
    [ticker] = client.fetch_tickers(CANDLE_MARKET).tickers
    assert (ticker.last_price, ticker.volume_24h, ticker.open_interest) == (100_000, 20_000, 20_000)


def test_order_history_has_what_the_requests_asked_for(client, unused_keys):
    market = client.get_market(HISTORY_MARKET)
    client.execute_actions(market.make_order("sell", "1001", "3", client_order_id=1, time_in_force="post_only"))
    client.execute_market_order(market, "buy", "1", key=unused_keys.pop())
    time_ms = client.execute_actions(market.make_replacement(1, "1002", "4")).time_ms
    client.execute_actions(market.make_order("buy", "990", "2", time_in_force="immediate_or_cancel"))
    orders = list(client.iterate_order_history())
    assert [(row.time_in_force, row.original_quantity, row.status, row.average_fill_price) for row in orders] == [
        ("immediate_or_cancel", 20_000, "cancelled", None),
        ("post_only", 40_000, "open", 100_100),
        ("post_only", 30_000, "replaced", 100_100),
    ]
    assert list(client.iterate_order_history(market, start_ms=time_ms)) == orders[:2]
    assert list(client.iterate_order_history(end_ms=time_ms)) == orders[2:]
    assert list(client.iterate_order_history(ORDER_MARKET)) == []


def test_streamed_rejection_leads_to_its_action_and_an_id_to_its_key(client, key):
    client.execute_actions(furrow.CancelAll(), furrow.CancelOrder(77))
    update = next(update for update in client.stream_account() if furrow.ActionRejected in map(type, update.events))
    assert client.fetch_rejected_action(update, update.events[-1]) == furrow.CancelOrder(77)
    assert client.fetch_account_key(update.events[-1].account.id) == key.public_key
    assert client.fetch_account_key(1_000_000) is None


def test_block_stream_yields_every_block_from_the_history_and_then_new_ones(client):
    result = client.execute_actions(furrow.CancelOrder(78))
    stream, blocks = client.stream_blocks(client.fetch_header(0)), []
    while not blocks or blocks[-1].height < result.height + 20:
        blocks.append(stream.read_update(30))
    assert all(earlier.height < later.height for earlier, later in pairwise(blocks))
    assert result.events[0] in next(block for block in blocks if block.height == result.height).events
    assert list(islice(client.stream_blocks(blocks[2].header), 3)) == blocks[3:6]
    assert client.stream_blocks().read_update(30).height > result.height


@pytest.mark.parametrize(
    ("list_name", "field"), [("candles", "high"), ("tickers", "volume_24h"), ("entries", "amount")]
)
def test_checker_detects_a_false_row(shared_localnet, client, unused_keys, start_proxy, list_name, field):
    def falsify_rows(_path, body):
        for row in body.get(list_name, []):
            row[field] += 1

    shared_localnet.wait_until_ready(make_trade(client, unused_keys.pop(), CHECKER_MARKET).height)
    urls = [start_proxy(QueryProxy(falsify_rows)), *list_endpoints(shared_localnet)[1:]]
    summary = summarize_market_data(Cluster(Chain(shared_localnet.genesis_file), urls, {2, 3}), 2)
    assert summary.examples["market_data"] and all("of node 0" in text for text in summary.examples["market_data"])


def test_histories_match_the_events_through_a_liquidation_a_restart_and_an_empty_disk(start_localnet, tmp_path):
    parameters = {"exchange": {"funding_interval_ms": 2000, "initial_insurance_fund": 10**9}}
    (tmp_path / "parameters.json").write_text(json.dumps(parameters))
    localnet = start_localnet("--parameters", tmp_path / "parameters.json", market_count=2)
    maker, trader = create_funded_keys(localnet, 1)[0], furrow.generate_key()
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, trader) as client:
        market = client.get_market(1)
        transfer = furrow.TransferAndCreateAccount(trader.public_key, client.collateral.to_units(125))
        quotes = [("sell", "1004", "1"), ("buy", "1002", "20")]
        result = client.execute_actions(transfer, *(market.make_order(*quote) for quote in quotes), key=maker)
        localnet.wait_until_ready(result.raise_for_rejection().height)
        client.execute_actions(furrow.Withdraw(1_000_000), furrow.FundInsurance(1_000_000)).raise_for_rejection()
        client.execute_market_order(market, "buy", "1")
        wait_until(lambda: any(row.amount < 0 for row in client.iterate_funding_payments()), "the long pays funding")
        client.execute_actions(furrow.CancelAll(), market.make_order("buy", "920", "1"), key=maker)
        prices = furrow.UpdateOraclePrices(int(time.time() * 1000), [market.make_oracle_price("910")])
        for key_file in localnet.description["oracle_key_files"]:
            client.execute_actions(prices, key=furrow.load_key(key_file)).raise_for_rejection()
        wait_until(lambda: not client.fetch_account().positions, "the position is liquidated")
        for key in (maker, trader):
            entries = list(client.iterate_ledger(account_key=key.public_key))
            assert sum(entry.amount for entry in entries) == client.fetch_account(key.public_key).collateral
        assert {"liquidation_fee", "funding", "withdrawal", "insurance_contribution"} < {row.kind for row in entries}
        payments = [row.amount for row in client.iterate_funding_payments(market)]
        assert 0 <= sum(row.amount for row in entries if row.kind == "funding") - sum(payments) < len(payments)
    restarted, emptied = localnet.validators[2:]
    emptied.kill_process()
    shutil.rmtree(emptied.data_directory)
    for node in (emptied, restarted):
        node.restart_process()
        localnet.wait_until_ready(localnet.validators[0].get_committed_height() + 1)
    assert_market_data_matches_events(localnet)
