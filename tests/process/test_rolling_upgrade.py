"""Rolls out `furrow-next`, which has one more rules version, as docs/upgrading.md describes."""

import json
import signal

import pytest

import furrow
from fault_run import FOLLOWER_DIRECTORY_NAME, SMALL_STORAGE_ARGUMENTS, FaultRun
from follower_node import create_follower_key
from governance import Operators
from localnet import FURROW_BINARY, ExitCode, run_command, wait_until
from python_client_support import create_funded_keys, list_endpoints

NEXT_BINARY = FURROW_BINARY.with_name("furrow-next")


def install_program(run, node, binary):
    node.kill_process(signal.SIGTERM)
    node.command = [str(binary), *node.command[1:]]
    node.restart_process()
    node.wait_until_ready()
    run.wait_for_progress(run.validators)


def fetch_block_version(node):
    return node.fetch_json(f"/v1/blocks/{node.get_committed_height()}/requests")["block"]["rules_version"]


def list_file_sizes(directory):
    return {path: path.stat().st_size for path in directory.rglob("*")}


def test_next_rules_version_is_rolled_out_rolled_back_and_activated_under_load(start_localnet, tmp_path):
    localnet = start_localnet(*SMALL_STORAGE_ARGUMENTS, *create_follower_key(tmp_path / FOLLOWER_DIRECTORY_NAME))
    run, operators = FaultRun(localnet, seed=1, rate=1000), Operators(localnet)
    first, second, third, fourth = localnet.validators
    old_version = first.fetch_json("/v1/epochs")["rules_version"]
    next_version = old_version + 1
    proposal_file = operators.propose_change({"rules_version": next_version})
    operators.sign_proposal(proposal_file, operators.key_files[: operators.quorum])

    def wait_for_signal_count(count):
        wait_until(lambda: first.fetch_json("/v1/epochs")["signal_count"] == count, f"{count} validators signal")

    for validator in (first, second, third):
        install_program(run, validator, NEXT_BINARY)
    wait_for_signal_count(3)
    assert "signal_count: 3" in localnet.run_client("governance", "epochs").stdout
    submission = ("governance", "submit", proposal_file, "--timeout-s", 2)
    result = localnet.run_client(*submission, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE)
    assert f"3 validators signal rules version {next_version}; it needs 4" in result.stderr

    install_program(run, third, FURROW_BINARY)
    install_program(run, fourth, NEXT_BINARY)
    wait_for_signal_count(3)
    assert [fetch_block_version(node) for node in run.nodes] == [old_version] * 5

    (trader,) = create_funded_keys(localnet, 1)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, trader) as client:
        client.fetch_account()
        install_program(run, third, NEXT_BINARY)
        wait_until(lambda: fetch_block_version(third) == next_version, "the pending change activates the version")
        client.execute_actions(furrow.CancelAll()).raise_for_rejection()
    settings = furrow.Settings(query_timeout_s=2)
    with (
        furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, trader, settings) as client,
        pytest.raises(furrow.FurrowError, match=f"rules_version {next_version}"),
    ):
        client.fetch_account()
    assert f"rules_version: {next_version}" in localnet.run_client("governance", "epochs").stdout

    message = f"the chain has activated rules version {next_version}"
    assert message in localnet.run_client("markets", expected_exit_code=ExitCode.UNSUPPORTED_RULES).stderr
    wait_until(lambda: not run.follower.is_running(), "the outdated follower stops")
    assert message in run.follower.log_file.read_text()
    install_program(run, run.follower, NEXT_BINARY)

    second.kill_process()
    file_sizes = list_file_sizes(second.data_directory)
    assert (
        message in run_command(FURROW_BINARY, *second.command[1:], expected_exit_code=ExitCode.UNSUPPORTED_RULES).stderr
    )
    assert list_file_sizes(second.data_directory) == file_sizes
    install_program(run, second, NEXT_BINARY)

    verdicts = run.check_promises()
    exercised = ("valid_proofs", "committed_is_final", "common_prefix", "no_double_signing", "correct_execution")
    assert [name for name in exercised if not verdicts[name].startswith("holds")] == []
    report = json.loads((localnet.directory / "background-report.json").read_text())
    assert report["committed_count"] + report["refused_count"] == report["offered_count"] > 0

    first.kill_process(signal.SIGTERM)
    localnet.run_inspect(first, "verify", expected_exit_code=ExitCode.UNSUPPORTED_RULES)
    inspection = ("inspect", "verify", "--replay", "--data-directory", first.data_directory)
    assert json.loads(run_command(NEXT_BINARY, *inspection, "--genesis", localnet.genesis_file).stdout)["is_valid"]
