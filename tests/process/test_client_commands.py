"""`furrow order`, `status`, `replay` and `demo`."""

import csv
import io
import json
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from localnet import (
    REPOSITORY_DIRECTORY,
    TIMEOUT_S,
    ExitCode,
    Localnet,
    make_command,
    run_command,
    run_furrow,
    wait_until,
)


@pytest.fixture(scope="module")
def trader_key(shared_localnet: Localnet) -> Path:
    return shared_localnet.create_funded_key("trader")


def run_order(localnet: Localnet, *arguments: object) -> list[Any]:
    return [json.loads(line) for line in localnet.run_client("order", *arguments, "--json").stdout.splitlines()]


def test_orders_cross_and_remainder_is_cancelled(shared_localnet: Localnet, trader_key: Path) -> None:
    buyer_key = shared_localnet.create_funded_key("buyer")
    order = ("place", "--market", "M1-PERP", "--price", "999.5")
    run_order(shared_localnet, *order, "--key", trader_key, "--side", "sell", "--quantity", "2", "--id", 11)
    statuses = run_order(shared_localnet, *order, "--key", buyer_key, "--side", "buy", "--quantity", "0.5")

    assert {status["status"] for status in statuses[:-1]} == {"pending"}
    assert statuses[-1]["status"] == "committed"
    fill = statuses[-1]["events"][0]
    assert (fill["market"], fill["price"], fill["quantity"], fill["maker"]["client_order_id"]) == (1, 99_950, 5_000, 11)
    (cancel,) = run_order(shared_localnet, "cancel", "--key", trader_key, "--id", 11)[-1]["events"]
    assert cancel["cancelled_quantity"] == 15_000
    assert run_order(shared_localnet, "cancel", "--key", trader_key, "--all")[-1]["events"][-1]["action_index"] == 0


def test_concurrent_orders_get_distinct_default_ids(shared_localnet):
    key_file = shared_localnet.create_funded_key("concurrent")
    order = ("place", "--key", key_file, "--side", "buy", "--price", 1, "--quantity", 1, "--lifetime-ms", 30_000)
    with ThreadPoolExecutor(16) as pool:
        arguments = (*order, "--time-in-force", "immediate_or_cancel")
        futures = [pool.submit(run_order, shared_localnet, *arguments) for _ in range(128)]
    order_ids = {future.result()[-1]["events"][0]["client_order_id"] for future in futures}
    assert len(order_ids) == len(futures)
    assert all(isinstance(order_id, int) for order_id in order_ids)


@pytest.mark.parametrize(
    ("option", "value", "expected_exit_code", "expected_message"),
    [
        ("--price", "1.001", ExitCode.USAGE_ERROR, "--price: 1.001 is not a multiple of 0.01"),
        ("--side", "long", ExitCode.USAGE_ERROR, "--side: expected one of buy, sell"),
        ("--market", "8", ExitCode.USAGE_ERROR, 'unknown market "8"'),
        ("--id", "-1", ExitCode.USAGE_ERROR, '--id: "-1" is not a decimal integer'),
        ("--id", str(2**64), ExitCode.USAGE_ERROR, "is not a decimal integer"),
        ("--key", "missing.key", ExitCode.CONFIGURATION_ERROR, "missing.key"),
        ("--quantity", "1000000", ExitCode.REQUEST_REJECTED, "insufficient_margin"),
    ],
)
def test_bad_order_names_cause(
    shared_localnet: Localnet, trader_key: Path, option: str, value: str, expected_exit_code: int, expected_message: str
) -> None:
    options = {"--key": trader_key, "--side": "buy", "--price": "1000", "--quantity": "1", option: value}
    arguments = [argument for pair in options.items() for argument in pair]
    result = shared_localnet.run_client("order", "place", *arguments, expected_exit_code=expected_exit_code)
    assert expected_message in result.stderr


def test_trade_key_trades_and_the_account_shows_the_result(
    shared_localnet: Localnet, trader_key: Path, tmp_path: Path
) -> None:
    owner_file, key_file = shared_localnet.create_funded_key("owner"), tmp_path / "trade.key"
    trade_key = run_furrow("keygen", "--output", key_file).stdout.strip()
    owner = ("--owner", json.loads(owner_file.read_text())["public_key"])
    run_order(shared_localnet, "add-trade-key", "--key", owner_file, "--trade-key", trade_key)
    cancel_all = ("order", "cancel", "--all", "--key", key_file)
    assert "--owner" in shared_localnet.run_client(*cancel_all, expected_exit_code=ExitCode.REQUEST_REJECTED).stderr
    for market in (3, 4):
        order = ("place", "--market", market, "--price", "1000.5", "--id", market)
        run_order(shared_localnet, *order, "--key", key_file, *owner, "--side", "sell", "--quantity", "2")
    run_order(shared_localnet, *order, "--key", trader_key, "--side", "buy", "--quantity", "0.5")
    shared_localnet.run_client(*cancel_all, *owner, "--market", "M3-PERP")

    account = json.loads(shared_localnet.run_client("account", *owner, "--json").stdout)
    assert [entry["market"] for entry in account["orders"] + account["positions"]] == [4, 4]
    text = " ".join(shared_localnet.run_client("account", "--key", owner_file).stdout.split())
    for expected in (f"trade key {trade_key}", "M4-PERP -0.5000 -500.250000", "M4-PERP 4 sell 1000.50 1.5000 0.5000"):
        assert expected in text
    assert "is cancelled (cancel_all)" in shared_localnet.run_client("order", "status", *owner, "--id", 3).stdout
    order_id = account["orders"][0]["order_id"]
    status = shared_localnet.run_client("order", "status", "--order-id", order_id).stdout
    assert "is open" in status and "filled 0.5000 at an average of 1000.50" in status
    assert f"of {account['allowance_capacity']} actions remain" in text and "liquidation price" in text

    run_order(shared_localnet, "stop-loss", "--market", 4, "--trigger-price", "1100", "--key", key_file, *owner)
    revocation = ("order", "revoke-trade-key", "--key", owner_file, "--trade-key", trade_key)
    shared_localnet.run_client(*revocation)
    shared_localnet.run_client(*cancel_all, *owner, expected_exit_code=ExitCode.REQUEST_REJECTED)
    shared_localnet.run_client(*revocation, "--cancel-all", expected_exit_code=ExitCode.REQUEST_REJECTED)
    account = json.loads(shared_localnet.run_client("account", *owner, "--json").stdout)
    assert not account["orders"] and not account["trigger_orders"]
    result = shared_localnet.run_client("account", "--key", key_file, expected_exit_code=ExitCode.FAILURE)
    assert "has no account" in result.stderr


def test_deposit_with_an_id_is_credited_once(shared_localnet: Localnet, trader_key: Path) -> None:
    deposit = ("order", "deposit", "--key", trader_key, "--amount", 5, "--deposit-id", 77)
    shared_localnet.run_client(*deposit)
    assert (
        "duplicate_deposit" in shared_localnet.run_client(*deposit, expected_exit_code=ExitCode.REQUEST_REJECTED).stderr
    )


def test_collateral_is_withdrawn_transferred_and_given_to_the_fund(shared_localnet: Localnet) -> None:
    sender, recipient = (shared_localnet.create_funded_key(name, "100") for name in ("sender", "recipient"))
    transfer = ("transfer", "--recipient", json.loads(recipient.read_text())["public_key"])
    for command, amount in ((("withdraw",), "0.5"), (("fund-insurance",), "2"), (transfer, "10.25")):
        height = run_order(shared_localnet, *command, "--key", sender, "--amount", amount)[-1]["height"]
    shared_localnet.wait_until_ready(height)
    accounts = [shared_localnet.run_client("account", "--key", key, "--json").stdout for key in (sender, recipient)]
    assert [json.loads(account)["collateral"] for account in accounts] == [87_250_000, 110_250_000]


def test_published_prices_open_a_stale_market(start_localnet: Callable[..., Localnet], tmp_path: Path) -> None:
    (tmp_path / "parameters.json").write_text(
        '{"exchange": {"is_initial_price_tradable": false, "allows_deposit_without_id": true}}'
    )
    localnet = start_localnet("--parameters", tmp_path / "parameters.json", market_count=3)
    trader, oracles = localnet.create_funded_key("trader"), localnet.description["oracle_key_files"]
    order = ("order", "place", "--key", trader, "--side", "buy", "--price", 1000, "--quantity", 1)
    order += ("--time-in-force", "immediate_or_cancel")
    assert "publish-prices" in localnet.run_client(*order, expected_exit_code=ExitCode.REQUEST_REJECTED).stderr

    publish = make_command("order", "publish-prices", "--localnet", localnet.directory, "--key")
    assert "oracle_keys" in run_command(*publish, trader, expected_exit_code=ExitCode.CONFIGURATION_ERROR).stderr
    assert "without a price" in run_command(*publish, oracles[0], expected_exit_code=ExitCode.FAILURE).stderr
    run_command(*publish, oracles[0], "M0-PERP=1001.1", "1=7")
    lines = '\ufeff{"M0-PERP": "5", "M1-PERP": 7}\r\n\r\n{"M2-PERP": 1, "M1-PERP": 0.001}\r\n{"M0-PERP": 1001.1}'
    lines = lines.replace("{", f'{{"time_ms": {time.time_ns() // 10**6}, ')
    result = run_command(*publish, oracles[1], input_text=lines, expected_exit_code=ExitCode.FAILURE)
    assert "line 3: price of M1-PERP: 0.001 is not a multiple of 0.01" in result.stderr
    assert result.stdout.count("committed") == 1, "a backlog must be merged"
    localnet.run_client(*order)
    assert [line.split()[:3] for line in localnet.run_client("markets").stdout.splitlines()[2:]] == [
        ["M0-PERP", "active", "1001.10"],
        ["M1-PERP", "active", "7.00"],
        ["M2-PERP", "stale", "1000.00"],
    ]


def test_without_quorum_an_order_fails_unless_it_is_retried(localnet: Localnet) -> None:
    key = ("--key", localnet.create_funded_key("trader"))
    order = ("order", "place", *key, "--side", "buy", "--price", 999, "--quantity", 1, "--lifetime-ms", 55_000)
    for validator in localnet.validators[2:]:
        validator.kill_process()
    for validator in localnet.validators[:2]:
        wait_until(lambda node=validator: node.fetch_json("/v1/status")["refusal"] == "no_quorum", "orders are refused")
    cancel = localnet.start_client("order", "cancel", *key, "--id", 7, "--lifetime-ms", 55_000)
    retried_order = localnet.start_client(*order, "--id", 1, "--retry")
    result = localnet.run_client(*order, "--id", 2, expected_exit_code=ExitCode.REQUEST_REJECTED)
    assert "no_quorum; retry after 500 ms" in result.stderr
    for validator in localnet.validators[2:]:
        validator.restart_process()
    assert (cancel.wait(TIMEOUT_S), retried_order.wait(TIMEOUT_S)) == (0, 0)


def test_order_id_is_decimal_and_empty_id_cancels_nothing(shared_localnet: Localnet, trader_key: Path) -> None:
    order = ("place", "--key", trader_key, "--side", "buy", "--price", "1", "--quantity", "1", "--id", "010")
    assert run_order(shared_localnet, *order)[-1]["events"][0]["client_order_id"] == 10
    cancel = ("cancel", "--key", trader_key, "--id")
    result = shared_localnet.run_client("order", *cancel, "", expected_exit_code=ExitCode.USAGE_ERROR)
    assert "--id: the value is empty" in result.stderr
    assert run_order(shared_localnet, *cancel, 10)[-1]["events"][0]["type"] == "order_cancelled"


def test_options_override_the_localnet_variable(
    shared_localnet: Localnet, trader_key: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("FURROW_LOCALNET", str(tmp_path))
    assert "is not running" in run_furrow("status", expected_exit_code=ExitCode.CONFIGURATION_ERROR).stderr
    endpoints = ("--endpoints", shared_localnet.validators[0].api_url)
    run_furrow("status", *endpoints)
    run_furrow("order", "cancel", "--all", "--key", trader_key, *endpoints, "--genesis", shared_localnet.genesis_file)

    monkeypatch.setenv("FURROW_LOCALNET", str(Path(shared_localnet.genesis_file).parent))
    assert len(run_furrow("status").stdout.splitlines()) == 4
    report_file = tmp_path / "report.json"
    run_furrow("bench", "--validators", 5, "--resting-orders", 0, "--duration-s", 0.1, "--report", report_file)
    assert json.loads(report_file.read_text())["settings"]["validators"] == 5


@pytest.mark.parametrize("row_count", [1, 10_000])
def test_unwritable_standard_output_fails_the_command(tmp_path: Path, row_count: int) -> None:
    (tmp_path / "actions.csv").write_text("account,action\n" + "a,cancel_all\n" * row_count)
    with open("/dev/full", "w") as full_device:
        command = make_command("replay", tmp_path / "actions.csv", "--dry-run")
        result = subprocess.run(command, stdout=full_device, stderr=subprocess.PIPE, text=True, check=False)
    assert (result.returncode, result.stderr[:8]) == (ExitCode.FAILURE, "furrow: ")


def test_order_of_unfunded_key_is_refused(shared_localnet: Localnet, tmp_path: Path) -> None:
    run_furrow("keygen", "--output", tmp_path / "new.key")
    arguments = ("order", "cancel", "--all", "--key", tmp_path / "new.key")
    assert (
        "unknown_account" in shared_localnet.run_client(*arguments, expected_exit_code=ExitCode.REQUEST_REJECTED).stderr
    )


def test_order_with_genesis_of_another_chain_names_both_chain_ids(
    shared_localnet: Localnet, trader_key: Path, tmp_path: Path
) -> None:
    run_furrow("genesis", "--directory", tmp_path, "--hosts", "a.invalid")
    genesis_file = tmp_path / "genesis.json"
    cluster = ("--endpoints", shared_localnet.validators[0].api_url, "--genesis", genesis_file)
    arguments = ("order", "cancel", "--all", "--key", trader_key, *cluster)
    result = run_furrow(*arguments, expected_exit_code=ExitCode.REQUEST_REJECTED)
    for file in (genesis_file, Path(shared_localnet.genesis_file)):
        assert f"chain_id {json.loads(file.read_text())['chain_id']}" in result.stderr


def test_status_lists_validators_and_fails_for_dead_one(localnet: Localnet) -> None:
    statuses = json.loads(localnet.run_client("status", "--json").stdout)
    assert [status["validator"] for status in statuses.values()] == [0, 1, 2, 3]
    localnet.validators[1].kill_process()
    lines = localnet.run_client("status", expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE).stdout.splitlines()
    assert ["unreachable" in line for line in lines] == [False, True, False, False]


def test_replay_writes_fills_in_price_time_order(shared_localnet: Localnet, tmp_path: Path) -> None:
    actions_file = tmp_path / "actions.csv"
    actions_file.write_text(
        "account,action,order_id,market,side,price_ticks,quantity_lots\n"
        "a,place,1,2,sell,101,5\nb,place,2,2,sell,100,5\na,place,3,2,sell,100,5\nb,place,4,2,sell,100,5\n"
        "a,cancel,3\nc,place,5,2,buy,101,12\n"
    )
    fills = csv.DictReader(io.StringIO(shared_localnet.run_client("replay", actions_file).stdout))
    assert [(fill["line"], fill["maker_order_id"], fill["price_ticks"], fill["quantity_lots"]) for fill in fills] == [
        ("7", "2", "100", "5"),
        ("7", "4", "100", "5"),
        ("7", "1", "101", "2"),
    ]


def test_converted_bitstamp_capture_gives_recorded_maker(
    start_localnet: Callable[..., Localnet], tmp_path: Path
) -> None:
    def run_tool(*arguments: object) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, REPOSITORY_DIRECTORY / "tools/bitstamp.py", *arguments]
        return subprocess.run(list(map(str, command)), cwd=tmp_path, capture_output=True, text=True, check=False)

    # Invented rows: order 1 is stale, order 3 crosses without trading, and order 4 takes from order 2.
    (tmp_path / "orders.csv").write_text(
        "id,timestamp,exchange_timestamp,price,volume,action,direction\n"
        "1,0,0,99.0,1.0,created,ask\n2,0,0,100.0,0.5,created,ask\n"
        "3,1,1,100.0,0.1,created,bid\n3,1,1,100.0,0.1,deleted,bid\n"
        "4,2,2,101.0,2e-06,created,bid\n4,2,2,100.0,0.0,deleted,bid\n2,2,2,100.0,0.499998,changed,ask\n"
        "1,9,9,99.0,1.0,deleted,ask\n2,9,9,100.0,0.499998,deleted,ask\n"
    )
    (tmp_path / "trades.csv").write_text("price,amount,buy_order_id,sell_order_id\n100.0,2e-06,4,2\n")
    (tmp_path / "other_trades.csv").write_text("price,amount,buy_order_id,sell_order_id\n100.0,2e-06,4,1\n")
    (tmp_path / "actions.csv").write_text(run_tool("convert", "orders.csv", "trades.csv").stdout)
    start_localnet().run_client("replay", tmp_path / "actions.csv", "--output", tmp_path / "fills.csv")

    assert "1 also with the recorded price and size" in run_tool("compare", "fills.csv", "trades.csv").stdout
    assert run_tool("compare", "fills.csv", "other_trades.csv").returncode == 1


def test_demo_without_terminal_exits_after_trade() -> None:
    result = run_furrow("demo")
    assert re.search(r"pending .*\n +fill: buy 0.5000.*\n.*\n.* committed .*verified.*\n +fill: buy", result.stdout)
    assert not Path(re.findall(r"validators in (\S+)", result.stderr)[0]).exists()


def test_demo_prints_address_and_stops_on_sigint() -> None:
    with subprocess.Popen(make_command("demo", "--keep-running"), stdout=subprocess.PIPE, text=True) as demo:
        try:
            assert demo.stdout is not None
            url = next(line for line in demo.stdout if line.startswith("Web page: ")).split()[-1]
            assert "accepting orders" in run_furrow("status", "--endpoints", url).stdout
        finally:
            demo.send_signal(signal.SIGINT)
        assert demo.wait(TIMEOUT_S) == 0


def test_refusal_that_waiting_cannot_end_names_the_remedy(shared_localnet: Localnet) -> None:
    # An emptied account earns no allowance, and started with about 50 actions.
    key = ("--key", shared_localnet.create_funded_key("emptied", "1"))
    run_order(shared_localnet, "withdraw", *key, "--amount", 1)
    for _ in range(100):
        withdrawal = ("order", "withdraw", *key, "--amount", 1)
        message = shared_localnet.run_client(*withdrawal, expected_exit_code=ExitCode.REQUEST_REJECTED).stderr
        if "rate_limited" in message:
            break
    assert "deposit collateral" in message and "retry after" not in message
