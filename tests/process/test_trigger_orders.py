"""Stop-loss and take-profit orders, through the Python client, the commands and the checker."""

import json
import time

import pytest

import furrow
from localnet import ExitCode, Localnet, wait_until
from python_client_support import create_funded_keys, list_endpoints
from tools.checker.cluster import Cluster
from tools.checker.market_data import summarize_market_data
from tools.checker.proofs import Chain
from tools.checker.replay import summarize_chain

BRACKET_MARKET, COMMAND_MARKET, LIMIT_MARKET, TRADE_KEY_MARKET, STATUS_MARKET, EXEMPT_MARKET, SHARED_MARKET = range(7)
LATER_STOP_MARKET, REVOKED_KEY_MARKET, REUSED_ID_MARKET, SECOND_FIRING_MARKET = range(7, 11)


@pytest.fixture(scope="module")
def shared_localnet(tmp_path_factory):
    with Localnet(tmp_path_factory.mktemp("localnet"), market_count=SECOND_FIRING_MARKET + 1) as cluster:
        yield cluster


def publish_price(localnet, client, market, price):
    for path in localnet.directory.glob("keys/oracle-*.key"):
        update = furrow.UpdateOraclePrices(time.time_ns() // 10**6, [market.make_oracle_price(price)])
        result = client.execute_actions(update, key=furrow.load_key(path)).raise_for_rejection()
    localnet.wait_until_ready(result.height)


def test_stop_loss_of_an_entry_closes_the_position_without_its_client(shared_localnet, client, unused_keys):
    market, trader = client.get_market(BRACKET_MARKET), unused_keys.pop()
    client.execute_actions(market.make_order("sell", "1000", "2"), market.make_order("buy", "965", "5"))
    exits = [market.make_exit("stop_loss", "975", client_order_id=1), market.make_exit("take_profit", "1100")]
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, trader) as other:
        assert other.execute_market_order(market, "buy", "3", exits=exits).filled_quantity == 20_000
        other.execute_actions(furrow.CancelAll())
        account = other.fetch_account()
    assert [(order.kind, order.quantity) for order in account.trigger_orders] == [
        ("stop_loss", 20_000),
        ("take_profit", 20_000),
    ]
    assert account.is_verified
    status = client.fetch_order_status(1, trader.public_key)
    assert (status.status, status.price, status.is_verified) == ("waiting", 97_500, True)
    output = shared_localnet.run_client("order", "status", "--owner", trader.public_key.hex(), "--id", "1").stdout
    assert "order 1 is a waiting trigger order" in output

    publish_price(shared_localnet, client, market, "970")
    wait_until(lambda: not client.fetch_account(trader.public_key).positions, "the position is closed")
    account, key = client.fetch_account(trader.public_key), {"account_key": trader.public_key}
    assert account.trigger_orders == []
    assert sum(entry.amount for entry in client.iterate_ledger(**key)) == account.collateral
    close, entry = client.iterate_order_history(**key)
    assert (close.trigger.kind, close.status, close.average_fill_price) == ("stop_loss", "filled", 96_500)
    assert (close.client_order_id, close.time_in_force, close.is_reduce_only) == (1, "immediate_or_cancel", True)
    assert (entry.trigger, entry.original_quantity, entry.time_in_force) == (None, 30_000, "immediate_or_cancel")
    assert [(row.order.kind, row.status, row.mark_price) for row in client.iterate_trigger_history(**key)] == [
        ("take_profit", "cancelled", None),
        ("stop_loss", "fired", 97_000),
    ]
    fired = list(client.iterate_trigger_history(**key))[-1]
    assert (fired.order_id, fired.filled_quantity, fired.cancel_reason) == (close.order_id, 20_000, None)
    assert client.fetch_order_status(1, **key).status == "filled"
    events = (event for update in client.stream_account(**key) for event in update.events)
    assert next(event for event in events if isinstance(event, furrow.TriggerOrderFired)).rejection is None


def test_status_of_a_fired_order_is_proven_wherever_a_page_ends(shared_localnet, client, unused_keys):
    market, traders = client.get_market(STATUS_MARKET), [unused_keys.pop() for _ in range(8)]
    bids = [market.make_order("buy", "985", "0.7") for _ in range(2 * len(traders))]
    client.execute_actions(market.make_order("sell", "1000", len(traders)), *bids).raise_for_rejection()
    for trader in traders:
        exits = [market.make_exit("stop_loss", "990", client_order_id=7), market.make_exit("take_profit", "1100")]
        client.execute_market_order(market, "buy", "1", exits=exits, key=trader)
    publish_price(shared_localnet, client, market, "989")
    keys = [trader.public_key for trader in traders]
    wait_until(lambda: not any(client.fetch_account(key).positions for key in keys), "the positions are closed")
    assert [client.fetch_order_status(7, key).status for key in keys] == ["filled"] * len(traders)


def test_cancelled_stop_loss_has_only_its_own_fills(localnet):
    key, maker_key = create_funded_keys(localnet, 2)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        market, cancel = client.get_market(0), furrow.CancelTriggerOrder(7)
        quotes = market.make_order("sell", "1000", "2"), market.make_order("buy", "985", "0.5")
        client.execute_actions(*quotes, key=maker_key).raise_for_rejection()
        entry = market.make_order("buy", "1000", "1", client_order_id=7)
        stop_loss = market.make_trigger_order("stop_loss", "sell", "990", "1", client_order_id=7)
        # The order with the same id fills in the block of the cancel, and then in an earlier one.
        for actions in ([entry, stop_loss, cancel], [entry], [stop_loss, cancel]):
            client.execute_actions(*actions).raise_for_rejection()
            status = client.fetch_order_status(7)
            expected = ("cancelled", "sell", 0) if cancel in actions else ("filled", "buy", 10_000)
            assert (status.status, status.side, status.filled_quantity) == expected
        assert (status.order_id, status.price, status.cancelled_quantity, status.is_confirmed) == (
            0,
            99_000,
            10_000,
            True,
        )
        localnet.wait_until_ready(status.height)
        output = localnet.run_client("order", "status", "--owner", key.public_key.hex(), "--id", "7").stdout
        assert "is cancelled (requested)" in output

        client.execute_actions(stop_loss).raise_for_rejection()
        publish_price(localnet, client, market, "989")
        wait_until(lambda: client.fetch_account().positions[0].size == 15_000, "the stop-loss fills in part")
        assert client.fetch_order_status(7).filled_quantity is None
        client.execute_actions(cancel).raise_for_rejection()
        status = client.fetch_order_status(7)
        assert (status.status, status.filled_quantity, status.cancelled_quantity) == ("cancelled", 5_000, 5_000)

        # The id is reused for a stop-loss that fills in two firings.
        client.execute_actions(market.make_order("buy", "980", "0.5"), key=maker_key).raise_for_rejection()
        client.execute_actions(market.make_trigger_order("stop_loss", "sell", "985", client_order_id=7))
        publish_price(localnet, client, market, "984")
        wait_until(lambda: client.fetch_account().positions[0].size == 10_000, "the stop-loss fills in part")
        client.execute_actions(market.make_order("buy", "977", "1"), key=maker_key).raise_for_rejection()
        publish_price(localnet, client, market, "983")
        wait_until(lambda: not client.fetch_account().positions, "the position is closed")
        status = client.fetch_order_status(7)
        assert (status.status, status.filled_quantity, status.average_fill_price) == ("filled", 15_000, 97_800)
        assert client.fetch_order_status_by_id(status.order_id).filled_quantity == 10_000


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the route omits waiting trigger orders")
def test_http_status_shows_no_older_order_while_a_trigger_order_with_its_id_waits(shared_localnet, client, key):
    market = client.get_market(REUSED_ID_MARKET)
    order = market.make_order("buy", "990", "1", client_order_id=7)
    stop = market.make_trigger_order("stop_loss", "buy", "1010", "1", client_order_id=7, is_reduce_only=False)
    height = client.execute_actions(order, furrow.CancelOrder(7), stop).raise_for_rejection().height
    shared_localnet.wait_until_ready(height)
    assert client.fetch_order_status(7).status == "waiting"
    path = f"/v1/accounts/{key.public_key.hex()}/orders/7?min_height={height}"
    if (status := shared_localnet.validators[0].fetch_json(path)["status"]) != "waiting":
        pytest.fail(f"the status is {status}; expected waiting")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a closed order has its earlier firings")
def test_status_of_a_resting_fired_order_includes_its_earlier_firings(shared_localnet, client, key, unused_keys):
    market, trade_key, other = client.get_market(SECOND_FIRING_MARKET), furrow.generate_key(), unused_keys.pop()
    client.execute_actions(market.make_order("sell", "1000", "2"), market.make_order("buy", "985", "2"), key=other)
    stop = market.make_trigger_order("stop_loss", "sell", "990", limit_price="970", client_order_id=7)
    actions = market.make_order("buy", "1000", "1"), furrow.AddTradeKey(trade_key.public_key), stop
    shared_localnet.wait_until_ready(client.execute_actions(*actions).raise_for_rejection().height)
    client.execute_actions(market.make_order("buy", "1000", "1"), key=trade_key.as_trade_key(key.public_key))
    client.execute_actions(furrow.SetTradeKeyLossLimit(0))
    publish_price(shared_localnet, client, market, "990")
    wait_until(lambda: client.fetch_account().positions[0].size == 10_000, "the first firing fills the owner's lots")
    client.execute_actions(furrow.CancelAll(), key=other).raise_for_rejection()
    client.execute_actions(furrow.SetTradeKeyLossLimit(1_000_000)).raise_for_rejection()
    publish_price(shared_localnet, client, market, "985")
    assert wait_until(lambda: client.fetch_order(7), "the second firing rests").resting_quantity == 10_000
    open_quantity = client.fetch_order_status(7).filled_quantity
    client.execute_actions(furrow.CancelOrder(7)).raise_for_rejection()
    assert client.fetch_order_status(7).filled_quantity == 10_000
    if open_quantity != 10_000:
        pytest.fail(f"filled_quantity was {open_quantity} while the order rested; expected 10000")


def test_fired_limit_order_rests_under_its_id_and_one_without_margin_is_rejected(shared_localnet, client):
    market = client.get_market(LIMIT_MARKET)
    options = {"limit_price": "1000", "is_reduce_only": False}
    orders = [
        market.make_trigger_order("stop_loss", "buy", "1010", quantity, client_order_id=index, **options)
        for index, quantity in enumerate(("1", "1000000", "2"))
    ]
    client.execute_actions(*orders).raise_for_rejection()
    assert client.execute_actions(furrow.CancelOrder(2)).events[0].reason == "is_trigger_order"
    assert isinstance(client.execute_actions(furrow.CancelTriggerOrder(2)).events[0], furrow.TriggerOrderCancelled)
    publish_price(shared_localnet, client, market, "1010")
    assert wait_until(lambda: client.fetch_order(0), "the order rests").price == 100_000
    assert [(row.status, row.reject_reason) for row in client.iterate_trigger_history(market, start_ms=1)] == [
        ("rejected", "insufficient_margin"),
        ("fired", None),
        ("cancelled", None),
    ]
    statuses = [client.fetch_order_status(index) for index in (1, 2)]
    assert [(row.status, row.cancel_reason) for row in statuses] == [("cancelled", None), ("cancelled", "requested")]
    with pytest.raises(furrow.InvalidInputError, match="different kinds"):
        furrow.attach_exits(market.make_order("buy", "990", "1"))


def block_stop_loss_by_empty_loss_budget(shared_localnet, client, key, maker_key, market):
    """Returns the trade key, whose stop-loss waits again at 989.99."""
    trade_key = furrow.generate_key()
    client.execute_actions(market.make_order("sell", "1000", "1"), market.make_order("buy", "985", "1"), key=maker_key)
    actions = (
        market.make_order("buy", "1000", "1"),
        furrow.AddTradeKey(trade_key.public_key),
        furrow.SetTradeKeyLossLimit(0),
    )
    shared_localnet.wait_until_ready(client.execute_actions(*actions).height)
    entry = market.make_trigger_order("take_profit", "buy", "995", "100", is_reduce_only=False)
    stop_loss = market.make_trigger_order("stop_loss", "sell", "990")
    client.execute_actions(entry, stop_loss, key=trade_key.as_trade_key(key.public_key)).raise_for_rejection()
    client.execute_actions(furrow.CancelAll())
    publish_price(shared_localnet, client, market, "990")
    assert [(row.status, row.cancel_reason) for row in client.iterate_trigger_history()] == [
        ("fired", "trade_key_loss_limit"),
        ("cancelled", "cancel_all"),
    ]
    assert [order.trigger_price for order in client.fetch_account().trigger_orders] == [98_999]
    return trade_key


def test_revoked_trade_keys_stop_loss_outlasts_an_empty_loss_budget_and_closes_the_position(
    shared_localnet, client, key, unused_keys
):
    market = client.get_market(REVOKED_KEY_MARKET)
    trade_key = block_stop_loss_by_empty_loss_budget(shared_localnet, client, key, unused_keys.pop(), market)
    client.execute_actions(furrow.RevokeTradeKey(trade_key.public_key)).raise_for_rejection()
    publish_price(shared_localnet, client, market, "985")
    assert client.fetch_account().positions == []


def test_trade_keys_stop_loss_outlasts_an_empty_loss_budget_but_not_a_revocation_and_a_cancel_all(
    shared_localnet, client, key, unused_keys
):
    market = client.get_market(TRADE_KEY_MARKET)
    trade_key = block_stop_loss_by_empty_loss_budget(shared_localnet, client, key, unused_keys.pop(), market)
    take_profit = market.make_trigger_order("take_profit", "sell", "1100")
    client.execute_actions(take_profit, key=trade_key.as_trade_key(key.public_key)).raise_for_rejection()
    client.execute_actions(furrow.RevokeTradeKey(trade_key.public_key))
    client.execute_actions(furrow.CancelAll())
    assert len(client.fetch_account().trigger_orders) == 2
    client.execute_actions(furrow.RevokeTradeKey(trade_key.public_key), furrow.CancelAll())
    assert client.fetch_account().trigger_orders == []


def test_resting_stop_limit_fills_the_owners_lots_and_keeps_a_stop_for_a_trade_keys(
    shared_localnet, client, key, unused_keys
):
    market, trade_key, other = client.get_market(EXEMPT_MARKET), furrow.generate_key(), unused_keys.pop()
    client.execute_actions(market.make_order("sell", "1000", "5"), market.make_order("buy", "985", "0.25"), key=other)
    stop = market.make_trigger_order("stop_loss", "sell", "990", limit_price="970", client_order_id=7)
    actions = market.make_order("buy", "1000", "1"), furrow.AddTradeKey(trade_key.public_key), stop
    shared_localnet.wait_until_ready(client.execute_actions(*actions).raise_for_rejection().height)
    client.execute_actions(market.make_order("buy", "1000", "4"), key=trade_key.as_trade_key(key.public_key))
    client.execute_actions(furrow.SetTradeKeyLossLimit(0))
    publish_price(shared_localnet, client, market, "990")
    assert wait_until(lambda: client.fetch_order(7), "the order rests").resting_quantity == 47_500
    client.execute_actions(market.make_order("buy", "980", "5"), key=other).raise_for_rejection()
    account = client.fetch_account()
    assert [position.size for position in account.positions] == [40_000]
    assert [(order.trigger_price, order.quantity) for order in account.trigger_orders] == [(98_999, 40_000)]
    assert client.fetch_order_status(7).status == "waiting"
    assert [row.filled_quantity for row in client.iterate_order_history(market) if row.trigger] == [7_500, 2_500]


def test_resting_stop_limits_share_the_owners_exempt_lots(shared_localnet, client, key, unused_keys):
    market, trade_key, other = client.get_market(SHARED_MARKET), furrow.generate_key(), unused_keys.pop()
    client.execute_actions(market.make_order("sell", "1000", "5"), key=other)
    stops = [
        market.make_trigger_order("stop_loss", "sell", "990", quantity="1", limit_price="970", client_order_id=order_id)
        for order_id in (7, 8, 9)
    ]
    actions = market.make_order("buy", "1000", "1"), furrow.AddTradeKey(trade_key.public_key), *stops
    shared_localnet.wait_until_ready(client.execute_actions(*actions).raise_for_rejection().height)
    client.execute_actions(market.make_order("buy", "1000", "4"), key=trade_key.as_trade_key(key.public_key))
    client.execute_actions(furrow.SetTradeKeyLossLimit(0))
    publish_price(shared_localnet, client, market, "990")
    wait_until(lambda: client.fetch_order(9), "the orders rest")
    client.execute_actions(market.make_order("sell", "960", "0.5"), key=other).raise_for_rejection()
    client.execute_actions(market.make_order("buy", "960", "0.5")).raise_for_rejection()
    for quantity, expected_size in (("1.6", 55_000), ("1.5", 40_000), ("0.1", 40_000)):
        client.execute_actions(market.make_order("buy", "970", quantity, time_in_force="fill_or_kill"), key=other)
        assert [position.size for position in client.fetch_account().positions] == [expected_size]


def test_owners_later_stop_limit_leaves_the_first_one_its_exempt_lots(shared_localnet, client, key, unused_keys):
    market, trade_key, other = client.get_market(LATER_STOP_MARKET), furrow.generate_key(), unused_keys.pop()
    client.execute_actions(market.make_order("sell", "1000", "2"), key=other)
    first_stop, later_stop = (
        market.make_trigger_order("stop_loss", "sell", "990", quantity="1", limit_price=price, client_order_id=order_id)
        for order_id, price in ((7, "971"), (8, "970"))
    )
    actions = market.make_order("buy", "1000", "1"), furrow.AddTradeKey(trade_key.public_key), first_stop
    shared_localnet.wait_until_ready(client.execute_actions(*actions).raise_for_rejection().height)
    client.execute_actions(market.make_order("buy", "1000", "1"), key=trade_key.as_trade_key(key.public_key))
    client.execute_actions(later_stop, furrow.SetTradeKeyLossLimit(0)).raise_for_rejection()
    publish_price(shared_localnet, client, market, "990")
    wait_until(lambda: client.fetch_order(8), "the orders rest")
    order = market.make_order("buy", "971", "2", time_in_force="fill_or_kill")
    client.execute_actions(order, key=other).raise_for_rejection()
    wait_until(lambda: not client.fetch_account().positions, "the position is closed")


def test_commands_place_show_and_cancel_trigger_orders(shared_localnet, client, key_file):
    market, run = client.get_market(COMMAND_MARKET), shared_localnet.run_client
    options = ("--key", key_file, "--market", market.symbol)
    stop_loss = ("order", "stop-loss", *options, "--trigger-price")
    client.execute_actions(market.make_order("sell", "1000", "1"), market.make_order("buy", "990", "1"))
    assert "no position" in run(*stop_loss, "950", expected_exit_code=ExitCode.FAILURE).stderr
    output = run("order", "market", *options, "--side", "buy", "--quantity", "1", "--take-profit", "1100").stdout
    assert "now covers 1.0000" in output
    assert "fire at once" in run(*stop_loss, "1050", expected_exit_code=ExitCode.REQUEST_REJECTED).stderr
    run(*stop_loss, "900", "--id", "7", "--quantity", "0.5", "--limit-price", "899")
    run(*stop_loss, "995")
    assert f"7  stop_loss at 900.00: sell 0.5000 {market.symbol} at 899.00" in run("account", "--key", key_file).stdout
    cancel = ("order", "cancel", "--key", key_file, "--id", "7")
    assert "add --trigger" in run(*cancel, expected_exit_code=ExitCode.REQUEST_REJECTED).stderr
    assert "cancelled (requested)" in run(*cancel, "--trigger").stdout
    publish_price(shared_localnet, client, market, "994")
    account = json.loads(run("account", "--key", key_file, "--json").stdout)
    assert (account["positions"], account["trigger_orders"]) == ([], [])
    history = run("history", "triggers", "--key", key_file).stdout
    assert all(text in history for text in ("fired", "994.00", "requested", "reduce_only")), history

    cluster = Cluster(Chain(shared_localnet.genesis_file), list_endpoints(shared_localnet), set())
    assert dict(summarize_chain(cluster, 2).examples) == dict(summarize_market_data(cluster, 2).examples) == {}
