"""Subaccounts and isolated margin, through the Python client and the command line."""

import json

import pytest

import furrow
from localnet import ExitCode, Localnet

DOLLAR = 10**6


def place_quotes(client: furrow.BlockingClient, localnet: Localnet, market_index: int) -> None:
    key = furrow.load_key(localnet.create_funded_key(f"maker-{market_index}", "1000000"))
    market = client.get_market(market_index)
    quotes = market.make_order("buy", "999", "100"), market.make_order("sell", "1001", "100")
    client.execute_actions(*quotes, key=key).raise_for_rejection()


def test_parent_funds_controls_and_lists_its_subaccounts(client: furrow.BlockingClient, key: furrow.Key) -> None:
    parent, trade_key = key, furrow.generate_key()
    subaccount = parent.as_subaccount(7)
    transfers = [furrow.Transfer(furrow.derive_subaccount_key(parent.public_key, index), DOLLAR) for index in (9, 3)]
    client.execute_actions(furrow.Transfer(subaccount.owner, 500 * DOLLAR), *transfers).raise_for_rejection()
    assert client.fetch_account().subaccounts == [3, 7, 9]
    client.execute_actions(furrow.AddTradeKey(trade_key.public_key), key=subaccount).raise_for_rejection()

    delegate = trade_key.as_trade_key(parent.public_key).as_subaccount(7)
    order = client.get_market(0).make_order("buy", "900", "1")
    events = client.execute_actions(order, furrow.Transfer(parent.public_key, 1), key=delegate).events
    assert (events[0].resting_quantity, events[1].reason) == (10_000, "unauthorized")
    assert (len(client.fetch_open_orders(subaccount.owner)), len(client.fetch_open_orders())) == (1, 0)
    with pytest.raises(furrow.RequestError, match="unknown_account|unauthorized"):
        client.execute_actions(order, key=trade_key.as_trade_key(parent.public_key))

    client.execute_actions(furrow.Withdraw(DOLLAR), key=subaccount).raise_for_rejection()
    assert next(client.iterate_ledger(account_key=subaccount.owner)).destination == parent.public_key
    foreign_key = furrow.derive_subaccount_key(trade_key.public_key, 0)
    assert client.execute_actions(furrow.Transfer(foreign_key, DOLLAR)).events[0].reason == "invalid_recipient"
    for index in (-1, 5096, "7"):
        with pytest.raises(furrow.InvalidInputError, match="index"):
            parent.as_subaccount(index)


def test_client_opens_and_closes_isolated_positions(client: furrow.BlockingClient, shared_localnet: Localnet) -> None:
    place_quotes(client, shared_localnet, 1)
    market, collateral = client.get_market(1), client.fetch_account().collateral
    account_key = client.fetch_account().owner
    subaccount_key = furrow.derive_subaccount_key(account_key, furrow.FIRST_ISOLATED_SUBACCOUNT + 1)
    with pytest.raises(furrow.InvalidInputError, match="side"):
        client.open_isolated_position(market, "long", "1", margin="200")
    assert client.fetch_account().collateral == collateral
    with pytest.raises(furrow.ActionRejectedError, match="insufficient_margin"):
        client.open_isolated_position(market, "buy", "1", margin="50")
    assert client.fetch_account().collateral == collateral - DOLLAR

    # An emptied subaccount has no allowance of its own.
    for _ in range(3):
        exits = [market.make_exit("stop_loss", "950")]
        assert client.open_isolated_position(market, "buy", "0.1", margin="20", exits=exits).filled_quantity == 1_000
        account = client.fetch_account(subaccount_key)
        assert ([position.size for position in account.positions], len(account.trigger_orders)) == ([1_000], 1)
        with pytest.raises(furrow.InvalidInputError, match="close_isolated_position"):
            client.close_position(market)
        assert client.close_isolated_position(market).filled_quantity == 1_000
        assert client.fetch_account(subaccount_key).equity == 0
    round_trip_cost = 200_000 + 80_000  # The spread and two taker fees.
    assert client.fetch_account().collateral == collateral - DOLLAR - 3 * round_trip_cost
    assert (client.close_isolated_position(market), client.close_position(market)) == (None, None)


def test_commands_act_for_a_subaccount(client: furrow.BlockingClient, shared_localnet: Localnet) -> None:
    key = ("--key", shared_localnet.create_funded_key("parent", "1000"))
    run_client = shared_localnet.run_client
    output = run_client("account", *key, "--subaccount", 2, expected_exit_code=ExitCode.FAILURE)
    assert "--to-subaccount" in output.stderr
    run_client("account", *key, "--subaccount", 5096, expected_exit_code=ExitCode.USAGE_ERROR)
    run_client("order", "transfer", *key, "--to-subaccount", 2, "--amount", 300)
    run_client("order", "place", *key, "--subaccount", 2, "--side", "buy", "--price", 900, "--quantity", 1)
    run_client("order", "transfer", *key, "--subaccount", 2, "--to-parent", "--amount", 100)
    subaccount = json.loads(run_client("account", *key, "--subaccount", 2, "--json").stdout)
    assert (subaccount["collateral"], len(subaccount["orders"])) == (200 * DOLLAR, 1)
    assert f"subaccount 2: {subaccount['owner']}" in run_client("account", *key).stdout
    assert "transfer" in run_client("history", "ledger", *key, "--subaccount", 2).stdout


def test_commands_open_and_close_an_isolated_position(client: furrow.BlockingClient, shared_localnet: Localnet) -> None:
    key_file = shared_localnet.create_funded_key("isolated", "1000")
    run_client, options = shared_localnet.run_client, ("--key", key_file, "--market", 2)
    command = ("order", "market", *options, "--side", "sell", "--quantity", 1, "--isolated-margin", 200)

    def fetch_account(*options: object) -> dict:
        return json.loads(run_client("account", "--key", key_file, "--json", *options).stdout)

    run_client(*command, expected_exit_code=ExitCode.REQUEST_REJECTED)  # The book is empty.
    assert fetch_account()["collateral"] == 999 * DOLLAR
    place_quotes(client, shared_localnet, 2)
    run_client(*command, "--stop-loss", 1100)
    assert fetch_account("--subaccount", 1002)["positions"][0]["size"] == -10_000
    assert "isolated margin in M2-PERP" in run_client("account", "--key", key_file).stdout
    assert "--isolated" in run_client("order", "close", *options, expected_exit_code=ExitCode.FAILURE).stderr
    run_client("order", "close", *options, "--isolated")
    run_client("order", "close", *options)
    assert fetch_account()["collateral"] == 999 * DOLLAR - 2_800_000
