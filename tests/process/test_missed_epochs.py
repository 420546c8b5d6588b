"""Nodes that have missed or lost the epochs that changed their peers' keys, addresses or roles."""

import json
import signal

import pytest

from follower_node import create_follower_key, start_follower, start_follower_process
from governance import Operators
from localnet import reserve_address, wait_until


def expect_epoch(node, number):
    wait_until(lambda: (node.try_fetch_json("/v1/epochs") or {}).get("epoch") == number, f"it is in epoch {number}")
    node.wait_until_ready()


@pytest.mark.parametrize("has_unreachable_address", [False, True])
def test_a_follower_learns_the_new_key_of_its_upstream(start_localnet, tmp_path, has_unreachable_address):
    localnet = start_localnet(*create_follower_key(tmp_path / "follower"))
    operators, upstream = Operators(localnet), localnet.validators[0]
    with start_follower(localnet, tmp_path / "follower", [0]) as follower:
        if has_unreachable_address:
            operators.apply_change(
                {"update_validators": [{"index": 0, "address": reserve_address(localnet.resources)}]}
            )
            expect_epoch(follower, 1)
        follower.kill_process(signal.SIGTERM)
        key_file, public_key = operators.create_key()
        operators.apply_change({"update_validators": [{"index": 0, "public_key": public_key}]}, key_file)
        wait_until(lambda: upstream.fetch_json("/v1/status")["connected_peer_count"] == 0, "its links close")
        upstream.command = [*upstream.command, f"--set=key_file={key_file}", "--set=validator_index=0"]
        upstream.restart_process()
        upstream.wait_until_ready()
        follower.restart_process()
        expect_epoch(follower, 1 + has_unreachable_address)


def test_a_follower_restarts_after_its_upstream_follower_has_become_a_validator(start_localnet, tmp_path):
    _, leaf_setting = create_follower_key(tmp_path / "leaf")
    localnet = start_localnet(*create_follower_key(tmp_path / "middle"))
    key_file, address = tmp_path / "middle/validator.key", reserve_address(localnet.resources)
    public_key = json.loads(key_file.read_text())["public_key"]
    settings = [f"--set=network.listen_address={address}", f"--set={leaf_setting}"]
    upstream_key = json.loads(localnet.genesis_file.read_text())["validators"][0]["public_key"]
    with (
        start_follower_process(localnet, tmp_path / "middle", ["--upstream-key", upstream_key, *settings]) as middle,
        start_follower_process(localnet, tmp_path / "leaf", ["--upstream-follower", f"{public_key}@{address}"]) as leaf,
    ):
        update = {"index": 3, "public_key": public_key, "address": address}
        Operators(localnet).apply_change({"update_validators": [update]}, key_file)
        middle.kill_process(signal.SIGTERM)
        middle.command = [*middle.command, "--set=network.upstream_keys=[]", "--set=validator_index=3"]
        middle.restart_process()
        expect_epoch(leaf, 1)
        leaf.restart_process()
        leaf.wait_until_ready(localnet.validators[0].get_committed_height())


def test_a_damaged_epochs_file_is_logged_and_repaired(localnet):
    validator = localnet.validators[0]
    Operators(localnet).apply_change({"update_validators": [{"index": 1, "name": "north"}]})
    expect_epoch(validator, 1)
    validator.kill_process(signal.SIGTERM)
    path = validator.data_directory / "epochs"
    content = bytearray(path.read_bytes())
    content[-20] ^= 1
    path.write_bytes(content)
    for _ in range(2):
        validator.restart_process()
        expect_epoch(validator, 1)
        assert validator.log_file.read_text().count("the file epochs is damaged or torn after 0 proofs") == 1


def test_a_quorum_without_epochs_files_keeps_its_locks_and_waits_for_the_proofs(localnet):
    *damaged_validators, intact = localnet.validators
    Operators(localnet).apply_change({"update_validators": [{"index": 1, "name": "north"}]})
    for validator in localnet.validators:
        expect_epoch(validator, 1)
    height = intact.get_committed_height()
    for validator in localnet.validators:
        validator.wait_until_ready(height + 8)
    for validator in localnet.validators:
        validator.kill_process(signal.SIGTERM)
    for validator in damaged_validators:
        (validator.data_directory / "epochs").unlink()
        validator.restart_process()
    # A quorum has voted in epoch 1, but one slow validator may not have.
    wait_until(
        lambda: sum("is of an epoch after 0" in node.log_file.read_text() for node in damaged_validators) >= 2,
        "two validators wait for the proofs",
    )
    intact.restart_process()
    expect_epoch(intact, 1)
    height = intact.get_committed_height()
    for validator in damaged_validators:
        expect_epoch(validator, 1)
        validator.wait_until_ready(height + 8)
        log = validator.log_file.read_text().partition("is of an epoch after 0")[2]
        assert "voting starts" not in log.partition("epoch 1 starts")[0]


def test_the_last_validator_learns_the_new_addresses_of_its_peers(localnet):
    *moved_validators, absent = localnet.validators
    absent.kill_process(signal.SIGTERM)
    updates = [{"index": index, "address": reserve_address(localnet.resources)} for index in range(3)]
    Operators(localnet).apply_change({"update_validators": updates})
    for validator, update in zip(moved_validators, updates, strict=True):
        wait_until(lambda node=validator: node.fetch_json("/v1/epochs")["epoch"] == 1, "it has stored the change")
        validator.command = [*validator.command, f"--set=network.listen_address={update['address']}"]
    for validator in moved_validators:
        validator.restart_process()
    localnet.wait_until_ready()
    absent.restart_process()
    expect_epoch(absent, 1)
