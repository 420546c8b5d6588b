"""A follower of a follower, and followers that join and leave while their upstreams run."""

import json
import re
import signal
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from follower_node import create_follower_key, list_validator_keys, start_follower_process
from localnet import Localnet, Validator, reserve_address, run_furrow, wait_until


def create_public_key(directory: Path) -> str:
    create_follower_key(directory)
    return json.loads((directory / "validator.key").read_text())["public_key"]


def reload_follower_keys(node: Validator, keys: list[str], expected_message: str) -> None:
    config_file = Path(node.command[node.command.index("--config") + 1])
    text = re.sub(r"(?m)^follower_keys.*\n", "", config_file.read_text())
    config_file.write_text(text.replace("[network]\n", f"[network]\nfollower_keys = {json.dumps(keys)}\n"))
    log_size = len(node.log_file.read_text())
    node.send_signal(signal.SIGHUP)
    wait_until(lambda: expected_message in node.log_file.read_text()[log_size:], f"the log has {expected_message}")


def test_followers_join_running_upstreams_and_serve_through_each_other(
    start_localnet: Callable[..., Localnet], tmp_path: Path
) -> None:
    localnet = start_localnet()
    key_file = localnet.create_funded_key("trader")
    upstreams = localnet.validators[:2]
    middle_key, leaf_key = create_public_key(tmp_path / "middle"), create_public_key(tmp_path / "leaf")
    for validator in upstreams:
        reload_follower_keys(validator, [middle_key], "which has 1 keys")

    with ExitStack() as stack:
        peer_address = reserve_address(stack)
        middle_arguments = (
            *("--upstream-key", *list_validator_keys(localnet, [0, 1])),
            *("--set", f"network.listen_address={peer_address}", "--set", f"network.follower_keys=['{leaf_key}']"),
        )
        middle = stack.enter_context(start_follower_process(localnet, tmp_path / "middle", middle_arguments))
        leaf_arguments = ("--upstream-follower", f"{middle_key}@{peer_address}")
        leaf = stack.enter_context(start_follower_process(localnet, tmp_path / "leaf", leaf_arguments))

        def place_order() -> str:
            return run_furrow(
                *("order", "place", "--key", key_file, "--market", "M0-PERP", "--side", "buy", "--price", "999"),
                *("--quantity", "0.1", "--endpoints", leaf.api_url, "--genesis", localnet.genesis_file),
            ).stdout

        leaf.wait_until_ready(upstreams[0].get_committed_height())
        assert "committed" in place_order()
        assert leaf.fetch_json("/v1/markets/0/book?latest=true")["height"] > 0
        assert f"follower at {peer_address}" in [peer["name"] for peer in leaf.fetch_json("/v1/pipeline")["validators"]]

        # A reload that fails changes nothing.
        reload_follower_keys(middle, ["ab"], "expected an array of public keys")
        reload_follower_keys(middle, [f"{index:064x}" for index in range(1, 19)], "18 followers need a restart")
        reload_follower_keys(leaf, ["ab" * 32], "needs a restart to open its peer port")
        reload_follower_keys(upstreams[0], [], "which has 0 keys")
        wait_until(lambda: middle.fetch_json("/v1/status")["connected_peer_count"] == 1, "one upstream is left")
        assert "committed" in place_order()

        reload_follower_keys(upstreams[1], [], "which has 0 keys")
        wait_until(lambda: leaf.fetch_json("/v1/status")["refusal"] == "no_quorum", "the leaf refuses orders")
        reload_follower_keys(upstreams[0], [middle_key], "which has 1 keys")
        leaf.wait_until_ready(upstreams[0].get_committed_height())
        assert "committed" in place_order()
        localnet.assert_state_equals_replay(leaf)
