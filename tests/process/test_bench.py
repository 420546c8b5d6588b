"""`furrow bench` and `furrow bench-report`. The tests assert counts and agreement, never speed."""

import json
import os
import signal
import struct
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pytest

from localnet import TIMEOUT_S, ExitCode, Localnet, Validator, make_command, run_furrow

HISTORY_HEADER = b"furrow.history.v1\n"
HISTORY_RECORD_HEADER = struct.Struct("<BHqI")
START_DELAY_S = 4


def test_bench_starts_localnet_and_reports_contract_fields(tmp_path: Path) -> None:
    run_furrow(
        *("bench", "--validators", 4, "--rate", 2000, "--orders-per-request", 4, "--resting-orders", 10_000),
        *("--duration-s", 2, "--block-interval-ms", 50, "--seed", 3, "--markets", 8, "--lanes", 2, "--static-workload"),
        *("--report", tmp_path / "report.json", "--history-file", tmp_path / "history"),
    )
    report = json.loads((tmp_path / "report.json").read_text())

    assert report["offered_count"] == 4000
    assert sum(row["offered_count"] for row in report["time_series"]) == 4000
    assert sum(row["committed_count"] for row in report["time_series"]) == report["committed_count"] > 0
    assert sum(row["arrived_count"] for row in report["measurement"]["intervals"]) == report["committed_count"]
    assert {"refused_count", "p50_ms", "p99_ms"} <= report.keys()
    assert min(report["blocks_per_s"], report["max_rss_mib"], report["oracle_update_count"]) > 0
    assert report["events_per_order"]["fill"] > 0
    assert report["resting_orders_after"] == pytest.approx(10_000, rel=0.1)
    assert report["state_hash_check"]["agreeing_count"] == 4

    history = (tmp_path / "history").read_bytes()
    assert history.startswith(HISTORY_HEADER)
    offset, record_kinds = len(HISTORY_HEADER), set()
    while offset < len(history):
        kind, _, _, size = HISTORY_RECORD_HEADER.unpack_from(history, offset)
        record_kinds.add(kind)
        offset += HISTORY_RECORD_HEADER.size + size
    assert offset == len(history)
    assert record_kinds >= {0, 1, 2}


def test_default_flow_runs_on_the_preload_of_the_plain_flow(localnet: Localnet) -> None:
    plain, default = (
        json.loads(localnet.run_client("bench", "--duration-s", 1, option).stdout)
        for option in ("--plain-flow", "--skip-preload")
    )
    assert not {"session_advanced", "order_replaced"} & plain["events_per_order"].keys()
    assert default["events_per_order"]["session_advanced"] == 1
    assert default["events_per_order"]["order_replaced"] > 0
    assert "unknown_account" not in default["refusals"]


def test_uneven_load_commits_with_stream_readers(localnet: Localnet, tmp_path: Path) -> None:
    localnet.run_client(
        *("bench", "--rate", 1000, "--burst-factor", 4, "--large-request-share", 0.05, "--price-swing-ticks", 30),
        *("--step-rate", 3000, "--step-at-s", 1, "--duration-s", 2, "--stream-connections", 20),
        *("--series-interval-ms", 1000, "--report", tmp_path / "report.json"),
    )
    report = json.loads((tmp_path / "report.json").read_text())

    before, during = (row["offered_count"] for row in report["time_series"][:2])
    assert during > before > 0
    assert report["committed_count"] > 0
    assert report["wrong_receipt_count"] == report["stream_disconnect_count"] == 0
    assert report["stream_frame_count"] > 20


def test_shards_share_preloaded_cluster_and_merge(localnet: Localnet, tmp_path: Path) -> None:
    localnet.run_client("bench", "--preload-only")
    assert localnet.validators[0].fetch_json("/v1/status")["totals"]["account_count"] > 0
    report_files = [tmp_path / f"shard-{index}.json" for index in range(2)]
    arguments = (
        "bench",
        "--skip-preload",
        "--burst-factor",
        1,
        "--duration-s",
        1,
        "--shard-count",
        2,
        "--start-at",
        time.time() + START_DELAY_S,
    )
    shards = [
        localnet.start_client(*arguments, "--shard-index", index, "--report", report_file)
        for index, report_file in enumerate(report_files)
    ]
    assert [shard.wait(TIMEOUT_S) for shard in shards] == [0, 0]

    merged = json.loads(run_furrow("bench-report", *report_files).stdout)
    assert merged["committed_count"] == sum(json.loads(file.read_text())["committed_count"] for file in report_files)
    assert merged["offered_count"] == pytest.approx(1000, abs=2)
    assert merged["violations"] == []
    window = json.loads(run_furrow("bench-report", *report_files, "--window-s", 0, 0.5).stdout)
    assert window["offered_count"] == pytest.approx(500, abs=2)


def test_bench_fails_if_endpoint_has_other_state_hash(start_localnet: Callable[..., Localnet]) -> None:
    other_validator = start_localnet().validators[0]
    localnet = start_localnet()
    localnet.run_client("bench", "--preload-only")
    endpoints = ",".join(validator.api_url for validator in [*localnet.validators, other_validator])
    arguments = ("--skip-preload", "--duration-s", 0.2, "--ingress-count", 4, "--catch-up-timeout-s", TIMEOUT_S)
    result = localnet.run_client(
        "bench", "--endpoints", endpoints, *arguments, expected_exit_code=ExitCode.VERIFICATION_FAILURE
    )
    assert f"differs from the certified one on {other_validator.api_url}" in result.stderr


@pytest.mark.parametrize(("signal_number", "exit_code"), [(signal.SIGABRT, 7), (signal.SIGKILL, 0)])
def test_bench_fails_if_its_validator_crashes_but_not_if_it_is_killed(tmp_path, signal_number, exit_code) -> None:
    options = ("--rate", 200, "--resting-orders", 1000, "--markets", 8, "--block-interval-ms", 50, "--duration-s", 600)
    command = make_command("bench", "--directory", tmp_path, *options)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
        try:
            next(line for line in bench.stderr if "mean latency" in line)
            validator = Validator(json.loads((tmp_path / "localnet.json").read_text())["validators"][3])
            validator.kill_process(signal_number)
            bench.send_signal(signal.SIGINT)
            violations = json.loads(bench.communicate(timeout=TIMEOUT_S)[0])["violations"]
        finally:
            bench.kill()
    assert bench.returncode == exit_code
    assert [text.split(";")[0] for text in violations] == (["validator 3 was killed by signal 6"] if exit_code else [])


def assert_exchange_invariants(localnet: Localnet) -> None:
    validator = localnet.validators[0]
    validator.kill_process(signal.SIGTERM)
    records = localnet.export_records(validator, "state")
    (totals,) = (record["totals"] for record in records if record["type"] == "totals")
    balance = int(totals["insurance_fund"]) + int(totals["funding_balance"])
    net_sizes: Counter[int] = Counter()
    for account in (record["account"] for record in records if record["type"] == "account"):
        balance += int(account["collateral"])
        for position in account["positions"]:
            balance -= int(position["entry_notional"])
            net_sizes[position["market"]] += position["size"]
    assert balance == int(totals["net_deposits"])
    assert set(net_sizes.values()) == {0}
    assert int(totals["insurance_fund"]) >= 0


def test_price_drop_liquidates_leveraged_accounts(localnet: Localnet) -> None:
    arguments = ("bench", "--duration-s", 2, "--leveraged-accounts", 200, "--price-drop", 0.2, "--price-drop-at-s", 0.5)
    report = json.loads(localnet.run_client(*arguments).stdout)
    assert report["liquidation_check"] == {
        "account_count": 200,
        "liquidated_count": 200,
        "undermargined_count": 0,
        "crossed_book_count": 0,
    }
    assert_exchange_invariants(localnet)


@pytest.mark.parametrize(
    ("arguments", "expected_exit_code", "expected_message"),
    [
        (("--shard-index", 1), ExitCode.USAGE_ERROR, "shard_index=1 must be below shard_count=1"),
        (("--rate", "nan"), ExitCode.USAGE_ERROR, "--rate: nan is not a number"),
        (("--orders-per-request", 257), ExitCode.USAGE_ERROR, "--orders-per-request"),
        (("--endpoints", "missing.txt"), ExitCode.CONFIGURATION_ERROR, 'endpoint "missing.txt" is neither'),
        (("--skip-preload", "--start-at", 1), ExitCode.FAILURE, "--start-at 1.000 passed"),
    ],
)
def test_bad_option_names_cause(
    shared_localnet: Localnet, arguments: tuple[object, ...], expected_exit_code: int, expected_message: str
) -> None:
    result = shared_localnet.run_client("bench", *arguments, expected_exit_code=expected_exit_code)
    assert expected_message in result.stderr


def test_bench_report_rejects_other_file(shared_localnet: Localnet) -> None:
    result = run_furrow("bench-report", shared_localnet.genesis_file, expected_exit_code=ExitCode.FAILURE)
    assert "no field /measurement" in result.stderr


def test_sigint_to_the_process_group_ends_the_schedule_before_the_validators() -> None:
    command = make_command("bench", "--resting-orders", 0, "--duration-s", 600)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, **pipes, text=True, start_new_session=True) as bench:
        try:
            next(line for line in bench.stderr if "mean latency" in line)
        finally:
            os.killpg(bench.pid, signal.SIGINT)
        report = json.loads(bench.communicate(timeout=TIMEOUT_S)[0])
    assert bench.returncode == 0
    assert report["unanswered_count"] == 0
    assert report["state_hash_check"]["agreeing_count"] == 4
