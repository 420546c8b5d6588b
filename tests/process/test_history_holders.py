"""A key is replaced only while a quorum holds the history."""

import shutil
import signal

from governance import Operators
from localnet import ExitCode, wait_until


def wait_until_voting(validator):
    wait_until(lambda: (validator.try_fetch_json("/v1/status") or {}).get("voting"), "the validator votes")


def restart_without_history(validator):
    """The validator keeps only its snapshot, and downloads almost nothing below it."""
    validator.command = [*validator.command, "--set=sync.backfill_bytes_per_s=1"]

    def has_gap():
        return validator.fetch_json("/v1/status")["missing_height_count"] > 0

    def restart_with_gap():
        wait_until(lambda: validator.fetch_metrics()["furrow_storage_snapshot_height"] >= 100, "it has a snapshot")
        validator.kill_process(signal.SIGTERM)
        for path in validator.data_directory.iterdir():
            if path.name != "snapshot":
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        validator.restart_process()
        wait_until_voting(validator)
        wait_until(lambda: validator.try_fetch_json("/v1/blocks/50") or has_gap(), "it has checked its history")
        return has_gap()

    # The blocks of so short a chain can all arrive before the snapshot is restored, which leaves no gap.
    wait_until(restart_with_gap, "it restores its snapshot")


def test_replacement_waits_until_a_quorum_has_the_history(start_localnet):
    localnet = start_localnet("--set", "storage.snapshot_interval_blocks=8")
    operators, backfilling_validators = Operators(localnet), localnet.validators[2:]
    key_file, public_key = operators.create_key()
    proposal_file = operators.propose_change({"update_validators": [{"index": 0, "public_key": public_key}]})
    operators.sign_proposal(proposal_file, [*operators.key_files, key_file])
    for validator in backfilling_validators:
        restart_without_history(validator)
    for validator in backfilling_validators:
        wait_until(lambda node=validator: node.fetch_json("/v1/status")["missing_height_count"] > 0, "it finds the gap")

    result = localnet.run_client(
        "governance", "submit", proposal_file, "--timeout-s", 2, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE
    )
    assert "a quorum hold the history" in result.stderr

    for validator in backfilling_validators:
        validator.command = validator.command[:-1]
        validator.restart_process()
        wait_until_voting(validator)
    assert "Epoch 1 has the id" in localnet.run_client("governance", "submit", proposal_file).stdout


def test_a_stopped_validator_is_replaced_while_another_backfills(start_localnet):
    localnet = start_localnet("--set", "storage.snapshot_interval_blocks=8")
    operators, (backfilling_validator, stopped_validator) = Operators(localnet), localnet.validators[2:]
    key_file, public_key = operators.create_key()
    proposal_file = operators.propose_change({"update_validators": [{"index": 3, "public_key": public_key}]})
    operators.sign_proposal(proposal_file, [*operators.key_files, key_file])
    restart_without_history(backfilling_validator)
    wait_until(lambda: backfilling_validator.fetch_json("/v1/status")["missing_height_count"] > 0, "it finds the gap")
    stopped_validator.kill_process()

    assert "Epoch 1 has the id" in localnet.run_client("governance", "submit", proposal_file).stdout
    assert backfilling_validator.fetch_json("/v1/status")["missing_height_count"] > 0


def test_the_last_validator_without_a_retention_limit_is_not_replaced(start_localnet):
    localnet = start_localnet()
    operators = Operators(localnet)
    key_file, public_key = operators.create_key()
    proposal_file = operators.propose_change({"update_validators": [{"index": 3, "public_key": public_key}]})
    operators.sign_proposal(proposal_file, [*operators.key_files, key_file])

    def restart_validator(validator, command):
        validator.kill_process(signal.SIGTERM)
        validator.command = command
        validator.restart_process()
        wait_until_voting(validator)

    for validator in localnet.validators[:3]:
        restart_validator(validator, [*validator.command, "--set=storage.retention_age_s=86400"])
    for validator in localnet.validators:
        wait_until(lambda node=validator: node.fetch_json("/v1/status")["connected_peer_count"] == 3, "it connects")
    result = localnet.run_client(
        "governance", "submit", proposal_file, "--timeout-s", 2, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE
    )
    assert "last validator without a retention limit" in result.stderr

    restart_validator(localnet.validators[2], localnet.validators[2].command[:-1])
    assert "Epoch 1 has the id" in localnet.run_client("governance", "submit", proposal_file).stdout
