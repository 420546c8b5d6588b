"""Nodes that were down while all the peers that they dial changed their keys or addresses."""

import signal

from follower_node import create_follower_key, start_follower
from governance import Operators
from localnet import reserve_address, wait_until


def expect_epoch(node, number):
    wait_until(lambda: (node.try_fetch_json("/v1/epochs") or {}).get("epoch") == number, f"it is in epoch {number}")
    node.wait_until_ready()


def test_a_follower_learns_the_new_key_of_its_upstream(start_localnet, tmp_path):
    localnet = start_localnet(*create_follower_key(tmp_path / "follower"))
    operators, upstream = Operators(localnet), localnet.validators[0]
    with start_follower(localnet, tmp_path / "follower", [0]) as follower:
        follower.kill_process(signal.SIGTERM)
        key_file, public_key = operators.create_key()
        operators.apply_change({"update_validators": [{"index": 0, "public_key": public_key}]}, key_file)
        wait_until(lambda: upstream.fetch_json("/v1/status")["connected_peer_count"] == 0, "its links close")
        upstream.command = [*upstream.command, f"--set=key_file={key_file}", "--set=validator_index=0"]
        upstream.restart_process()
        upstream.wait_until_ready()
        follower.restart_process()
        expect_epoch(follower, 1)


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
