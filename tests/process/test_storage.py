"""Pruning, snapshot sync, repair and `furrow inspect` on real data directories."""

import json
import shutil
import signal
from collections.abc import Callable
from http import HTTPStatus
from pathlib import Path
from urllib.error import HTTPError

from background_load import BackgroundLoad
from localnet import ExitCode, Localnet, Validator, run_furrow, wait_until

# Consensus serves the last 2 s of committed blocks from memory, which is 400 blocks at the default interval of 5 ms.
BLOCK_COUNT_BEYOND_CONSENSUS_CACHE = 450


def has_pruned_first_block(validator: Validator) -> bool:
    try:
        validator.fetch_json("/v1/blocks/1")
    except HTTPError as error:
        return error.code == HTTPStatus.GONE
    return False


def test_empty_disk_restores_a_snapshot_from_peers_that_have_pruned(start_localnet: Callable[..., Localnet]) -> None:
    settings = ("storage.retention_age_s=1", "storage.segment_bytes=20000", "storage.snapshot_interval_blocks=10")
    localnet = start_localnet(*(argument for setting in settings for argument in ("--set", setting)))
    load = BackgroundLoad(localnet)
    wait_until(lambda: all(map(has_pruned_first_block, localnet.validators)), "every validator has pruned")
    observer, _, _, restarted = localnet.validators
    observer.wait_until_ready(observer.get_committed_height() + BLOCK_COUNT_BEYOND_CONSENSUS_CACHE)
    restarted.kill_process()
    shutil.rmtree(restarted.data_directory)
    restarted.restart_process()
    restarted.wait_until_ready(observer.get_committed_height())
    assert "downloading the snapshot" in restarted.log_file.read_text()
    assert load.stop_load()["state_hash_check"]["agreeing_count"] == 4


def test_sighup_does_not_stop_a_validator(localnet: Localnet) -> None:
    validator = localnet.validators[0]
    validator.send_signal(signal.SIGHUP)
    validator.wait_until_ready(validator.get_committed_height() + 5)
    assert validator.is_running()


def test_directory_without_data_does_not_verify(tmp_path: Path) -> None:
    run_furrow("genesis", "--directory", tmp_path, "--hosts", "a.invalid")
    arguments = ("inspect", "verify", "--data-directory", tmp_path, "--genesis", tmp_path / "genesis.json")
    result = run_furrow(*arguments, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE)
    assert "has no readable log segment or snapshot" in result.stderr


def test_missing_directory_is_reported_as_unavailable(tmp_path: Path) -> None:
    run_furrow("genesis", "--directory", tmp_path, "--hosts", "a.invalid")
    arguments = ("inspect", "verify", "--data-directory", tmp_path / "missing", "--genesis", tmp_path / "genesis.json")
    run_furrow(*arguments, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE)


def test_flipped_bit_is_reported_and_then_repaired_from_peers(localnet: Localnet) -> None:
    load = BackgroundLoad(localnet)
    damaged = localnet.validators[3]
    damaged.wait_until_ready(damaged.get_committed_height() + 10)
    localnet.run_inspect(damaged, "verify", expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE)
    damaged.kill_process(signal.SIGTERM)
    blocks = localnet.export_records(damaged, "blocks")
    block = next(block for block in blocks if block["batches"])
    request_bytes = bytes.fromhex(block["batches"][0]["requests"][0]["bytes"])
    log_file = min(damaged.data_directory.glob("*.log"))
    content = bytearray(log_file.read_bytes())
    content[content.index(request_bytes)] ^= 1
    log_file.write_bytes(content)
    report = json.loads(localnet.run_inspect(damaged, "verify", expected_exit_code=ExitCode.VERIFICATION_FAILURE))
    assert [damage["file"] for damage in report["damage"]] == [log_file.name]

    damaged.restart_process()
    damaged.wait_until_ready(blocks[-1]["height"] + 1)
    load.stop_load()
    localnet.assert_state_equals_replay(damaged)
    (repaired,) = localnet.export_records(damaged, "blocks", "--from", block["height"], "--to", block["height"])
    assert repaired["batches"] == block["batches"]
    header = localnet.export_records(damaged, "state", "--height", block["height"])[0]["header"]
    assert header == block["header"]
    assert localnet.export_records(damaged, "votes")
