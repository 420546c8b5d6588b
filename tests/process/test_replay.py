"""`furrow replay` and `furrow bench` where the exchange's rules could change or reject their flow."""

import csv
import io
import json
from collections.abc import Callable
from pathlib import Path

import pytest

from localnet import ExitCode, Localnet, wait_until


def test_replay_keeps_the_row_order_and_the_preload_prices_a_stale_market(
    start_localnet: Callable[..., Localnet], tmp_path: Path
) -> None:
    parameters_file = tmp_path / "parameters.json"
    parameters_file.write_text(json.dumps({"exchange": {"max_oracle_age_ms": 4000}}))
    localnet = start_localnet("--parameters", parameters_file)

    # By their own phases, the cancel and the better quote would precede the taker.
    actions_file = tmp_path / "actions.csv"
    actions_file.write_text(
        "account,action,order_id,side,price_ticks,quantity_lots,time_in_force\n"
        "a,place,1,sell,501,5,post_only\nb,place,2,buy,501,3,immediate_or_cancel\na,cancel,1\n"
        "c,place,3,sell,500,5,post_only\nc,cancel,3\n"
    )
    result = localnet.run_client("replay", actions_file)
    assert [fill["maker_order_id"] for fill in csv.DictReader(io.StringIO(result.stdout))] == ["1"]
    assert "rejects {}" in result.stderr

    node = localnet.validators[0]
    wait_until(lambda: node.fetch_json("/v1/markets")["markets"][0]["is_stale"], "the replay's price expires")
    localnet.run_client("bench", "--preload-only", "--resting-orders", 2000)
    wait_until(lambda: node.fetch_json("/v1/status")["totals"]["resting_order_count"] == 2000, "all orders rest")


def replay_sweeps(start_localnet, directory, taker_count, *arguments, time_in_force="immediate_or_cancel", **options):
    """Each taker has 50 fills, which is `max_matches_per_order`. A request then has 800 units of work."""
    parameters_file, actions_file = directory / "parameters.json", directory / "actions.csv"
    parameters_file.write_text(json.dumps({"exchange": {"limits": {"max_matches_per_order": 50}}}))
    localnet = start_localnet("--parameters", parameters_file, "--min-block-interval-ms", 250, block_interval_ms=250)
    rows = ["account,action,order_id,side,price_ticks,quantity_lots,time_in_force"]
    rows += [f"maker{index // 255},place,{index},sell,100000,100,post_only" for index in range(50 * taker_count)]
    rows += [f"taker,place,{index},buy,100000,5000,{time_in_force}" for index in range(taker_count)]
    actions_file.write_text("\n".join(rows))
    return localnet.run_client("replay", actions_file, *arguments, **options)


def test_replay_writes_every_fill_of_consecutive_sweeps(start_localnet, tmp_path):
    assert len(replay_sweeps(start_localnet, tmp_path, 40).stdout.splitlines()) == 1 + 50 * 40


def test_replay_fails_if_the_work_limit_of_a_block_truncates_a_row(start_localnet, tmp_path):
    result = replay_sweeps(start_localnet, tmp_path, 400, "--deposit", 10**10, expected_exit_code=ExitCode.FAILURE)
    assert "truncated line" in result.stderr


def test_work_limit_of_a_block_rejects_no_fill_or_kill_row(start_localnet, tmp_path):
    result = replay_sweeps(start_localnet, tmp_path, 160, "--deposit", 10**10, time_in_force="fill_or_kill")
    assert len(result.stdout.splitlines()) == 1 + 50 * 160


@pytest.mark.parametrize(
    "last_rows",
    [
        ["maker,place,1000,sell,100000,100", "taker,place,1,buy,100000,100"],
        ["other,place,1000,sell,100001,100", "taker,place,1,buy,100001,100"],
        ["other,place,1000,sell,100001,100", "taker,place,1,buy,100001,100,fill_or_kill"],
        ["other,place,1000,buy,100000,100,post_only", "taker,place,1,sell,100000,100"],
    ],
)
def test_cancel_all_beyond_the_work_limit_affects_no_later_row(start_localnet, tmp_path, last_rows):
    parameters_file, actions_file = tmp_path / "parameters.json", tmp_path / "actions.csv"
    parameters_file.write_text(
        json.dumps({"exchange": {"limits": {"max_matches_per_order": 50, "max_bulk_cancels_per_second": 10}}})
    )
    rows = [f"maker,place,{index},sell,100000,100" for index in range(1_000)]
    header = "account,action,order_id,side,price_ticks,quantity_lots,time_in_force"
    actions_file.write_text(
        "\n".join([header, *rows, "maker,cancel_all", *last_rows, "taker,place,2,buy,100000,100,fill_or_kill"])
    )
    localnet = start_localnet("--parameters", parameters_file)
    fills = csv.DictReader(io.StringIO(localnet.run_client("replay", actions_file).stdout))
    assert [fill["maker_order_id"] for fill in fills] == ["1000"]
