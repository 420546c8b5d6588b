"""A key is replaced only while a quorum holds the history."""

import shutil
import signal

from governance import Operators
from localnet import ExitCode, run_furrow, wait_until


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


def restart_validator(validator, command):
    validator.kill_process(signal.SIGTERM)
    validator.command = command
    validator.restart_process()


def test_the_last_validator_without_a_retention_limit_is_not_replaced(start_localnet):
    settings = ("--set", "storage.segment_bytes=20000", "--set", "storage.snapshot_interval_blocks=10")
    localnet = start_localnet("--min-block-interval-ms", 50, *settings)
    operators, (*pruning_validators, archive) = Operators(localnet), localnet.validators
    successor, block_path = pruning_validators[2], f"/v1/blocks/{archive.get_committed_height()}"
    assert archive.fetch_json(block_path)
    key_file, public_key = operators.create_key()
    proposal_file = operators.propose_change({"update_validators": [{"index": 3, "public_key": public_key}]})
    operators.sign_proposal(proposal_file, [*operators.key_files, key_file])

    def expect_refusal(validators):
        for validator in validators:
            wait_until_voting(validator)
        for validator in validators:
            wait_until(
                lambda node=validator: node.fetch_json("/v1/status")["connected_peer_count"] == len(validators) - 1,
                "it connects",
            )
        endpoints = ",".join(validator.api_url for validator in validators)
        arguments = (proposal_file, "--endpoints", endpoints, "--genesis", localnet.genesis_file, "--timeout-s", 2)
        result = run_furrow("governance", "submit", *arguments, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE)
        assert "last validator without a retention limit" in result.stderr

    for validator in pruning_validators:
        restart_validator(validator, [*validator.command, "--set=storage.retention_age_s=1"])
        wait_until_voting(validator)
    # At this interval, peers keep 40 blocks in memory, from which a restarted validator could get the whole chain.
    later_height = archive.get_committed_height() + 100
    localnet.wait_until_ready(later_height)
    for validator in pruning_validators:
        wait_until(lambda node=validator: not node.try_fetch_json(f"/v1/blocks/{later_height}"), "it prunes")
    expect_refusal(localnet.validators)

    # Nothing commits from the archive's stop until the successor runs without a limit, so no height is lost everywhere.
    successor.kill_process(signal.SIGTERM)
    archive.kill_process(signal.SIGTERM)
    successor.command = successor.command[:-1]
    successor.restart_process()
    wait_until_voting(successor)
    wait_until(lambda: successor.fetch_metrics()["furrow_sync_lost_heights"] > 0, "it finds no source")
    expect_refusal(pruning_validators)

    # No running validator has seen the archive.
    for validator in pruning_validators[:2]:
        restart_validator(validator, validator.command)
    expect_refusal(pruning_validators)

    archive.restart_process()
    assert "Epoch 1 has the id" in localnet.run_client("governance", "submit", proposal_file).stdout
    assert successor.fetch_json(block_path)
