"""Closes, transfers and loss limits, through the Python client and the command line."""

import pytest

import furrow
from localnet import ExitCode, Localnet

DOLLAR = 10**6


def test_client_creates_the_account_of_a_recipient_only_when_told_to(client: furrow.BlockingClient) -> None:
    recipient, collateral = furrow.generate_key().public_key, client.fetch_account().collateral
    for action, reason in (
        (furrow.Transfer(recipient, 400 * DOLLAR), "unknown_recipient"),
        (furrow.TransferAndCreateAccount(b"\x02" + bytes(31), 400 * DOLLAR), "invalid_recipient"),
    ):
        with pytest.raises(furrow.ActionRejectedError, match=reason):
            client.execute_actions(action).raise_for_rejection()
    assert client.fetch_account().collateral == collateral
    client.execute_actions(furrow.TransferAndCreateAccount(recipient, 1), furrow.Transfer(recipient, 2))
    assert client.fetch_account(recipient).collateral == 3


def test_command_creates_the_account_of_a_recipient_only_when_told_to(shared_localnet: Localnet) -> None:
    key_file = shared_localnet.create_funded_key("payer", "1000")
    command = ("order", "transfer", "--key", key_file, "--amount", 400)
    command += ("--recipient", furrow.generate_key().public_key.hex())
    message = shared_localnet.run_client(*command, expected_exit_code=ExitCode.REQUEST_REJECTED).stderr
    assert "--create-account" in message
    shared_localnet.run_client(*command, "--create-account")
    rows = [line.split() for line in shared_localnet.run_client("account", "--key", key_file).stdout.splitlines()]
    assert ["withdrawable", "599.000000"] in rows


def test_both_clients_set_and_show_the_loss_limit(client: furrow.BlockingClient, shared_localnet: Localnet) -> None:
    key_file = shared_localnet.create_funded_key("delegator", "1000")
    key = furrow.load_key(key_file)
    assert client.fetch_account(key.public_key).trade_key_loss_budget == 100 * DOLLAR
    (event,) = client.execute_actions(furrow.SetTradeKeyLossLimit(5_000), key=key).events
    assert event.loss_limit_ppm == 5_000
    assert client.fetch_account(key.public_key).trade_key_loss_budget == 5 * DOLLAR
    assert "2.5%" in shared_localnet.run_client("order", "set-loss-limit", "--key", key_file, "--ppm", 25_000).stdout
    assert "25.000000 remain of 2.5%" in shared_localnet.run_client("account", "--key", key_file).stdout


def test_both_clients_set_and_show_a_leverage_limit(client: furrow.BlockingClient, shared_localnet: Localnet) -> None:
    key_file = shared_localnet.create_funded_key("cautious", "1000")
    key, market = furrow.load_key(key_file), client.get_market(3)
    client.execute_actions(market.make_order("sell", "1000", "5")).raise_for_rejection()
    client.execute_actions(furrow.SetLeverageLimit(market.index, 3), key=key).raise_for_rejection()
    with pytest.raises(furrow.ActionRejectedError, match="insufficient_margin"):
        client.execute_market_order(market, "buy", "3", key=key)
    client.execute_market_order(market, "buy", "1", key=key)
    account = client.fetch_account(key.public_key)
    assert (account.leverage_limits, account.initial_margin) == ([furrow.LeverageLimit(3, 3)], 333_340_000)

    command = ("order", "set-leverage", "--key", key_file, "--market", "M3-PERP", "--max-leverage")
    assert "M3-PERP: 2x" in shared_localnet.run_client(*command, 2).stdout
    assert "leverage limit in M3-PERP: 2x" in shared_localnet.run_client("account", "--key", key_file).stdout
    client.execute_actions(market.make_order("buy", "900", "0.1"), key=key).raise_for_rejection()
    output = shared_localnet.run_client(*command, 1, expected_exit_code=ExitCode.REQUEST_REJECTED)
    assert "cancel the orders" in output.stderr
    shared_localnet.run_client(*command, 65_536, expected_exit_code=ExitCode.USAGE_ERROR)
    shared_localnet.run_client(*command, 0)
    assert client.fetch_account(key.public_key).initial_margin == 100 * DOLLAR


def test_status_of_an_unfilled_order_gives_its_whole_quantity(client: furrow.BlockingClient) -> None:
    orders = [
        furrow.PlaceOrder(0, "buy", 90_001, 70, 1),
        furrow.PlaceOrder(0, "buy", 90_001, 80, 2, "immediate_or_cancel"),
    ]
    client.execute_actions(*orders, furrow.CancelOrder(1)).raise_for_rejection()
    statuses = map(client.fetch_order_status, (1, 2))
    assert [(status.cancelled_quantity, status.cancel_reason) for status in statuses] == [
        (70, "requested"),
        (80, "expired"),
    ]
