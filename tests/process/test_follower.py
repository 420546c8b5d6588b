"""A non-voting follower of validators that prune."""

import asyncio
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import pytest

import furrow
from follower_node import create_follower_key, list_validator_keys, start_follower
from furrow import frames
from localnet import TIMEOUT_S, ExitCode, Localnet, Validator, run_furrow, wait_until
from python_client_support import create_funded_keys

PRUNING_SETTINGS = ("storage.retention_age_s=5", "storage.segment_bytes=20000", "storage.snapshot_interval_blocks=10")
UPSTREAM_INDEXES = (1, 2)
SUBMITTED_SERIES = 'furrow_ingress_requests_total{outcome="submitted"}'


@dataclass
class FollowedNetwork:
    localnet: Localnet
    follower: Validator
    upstream_keys: list[str]

    def place_order(self, key_file: Path) -> str:
        """Sends an order through the follower alone. The command verifies the proof against the genesis."""
        return run_furrow(
            *("order", "place", "--key", key_file, "--market", "M0-PERP", "--side", "buy", "--price", "999"),
            *("--quantity", "0.1", "--endpoints", self.follower.api_url, "--genesis", self.localnet.genesis_file),
        ).stdout


@pytest.fixture
def network(start_localnet: Callable[..., Localnet], tmp_path: Path) -> Iterator[FollowedNetwork]:
    directory = tmp_path / "follower"
    settings = (argument for setting in PRUNING_SETTINGS for argument in ("--set", setting))
    localnet = start_localnet(*settings, *create_follower_key(directory))
    with start_follower(localnet, directory, UPSTREAM_INDEXES) as follower:
        yield FollowedNetwork(localnet, follower, list_validator_keys(localnet, UPSTREAM_INDEXES))


def test_follower_serves_orders_and_full_history_while_validators_prune_and_fail(network: FollowedNetwork) -> None:
    localnet, follower = network.localnet, network.follower
    key_file = localnet.create_funded_key("trader")
    follower.wait_until_ready(localnet.validators[0].get_committed_height())
    assert "committed" in network.place_order(key_file)
    order_height = follower.get_committed_height()

    upstreams = [localnet.validators[index] for index in UPSTREAM_INDEXES]
    active, standby = sorted(upstreams, key=lambda node: -node.fetch_metrics()[SUBMITTED_SERIES])
    active.kill_process()
    assert "committed" in network.place_order(key_file)
    assert standby.fetch_metrics()[SUBMITTED_SERIES] >= 1

    heights = [
        height for height in range(1, order_height + 1) if follower.fetch_json(f"/v1/blocks/{height}")["block_id"]
    ]
    wait_until(lambda: standby.try_fetch_json(f"/v1/blocks/{heights[0]}/requests") is None, "the upstream has pruned")
    assert any(follower.fetch_json(f"/v1/blocks/{height}/results")["receipts"] for height in heights)

    standby.kill_process()
    wait_until(lambda: follower.fetch_metrics()['furrow_not_ready{reason="no_quorum"}'], "the follower is not ready")
    assert follower.fetch_json("/v1/status")["refusal"] == "no_quorum"
    assert follower.fetch_metrics()["furrow_follower_usable_upstreams"] == 0
    active.restart_process()
    follower.wait_until_ready(follower.get_committed_height() + 20)
    assert "committed" in network.place_order(key_file)

    localnet.assert_state_equals_replay(follower)


def test_invalid_follower_configuration_names_the_cause(network: FollowedNetwork, tmp_path: Path) -> None:
    follower_arguments, validator_arguments = network.follower.command[1:], network.localnet.validators[0].command[1:]
    for arguments, setting, expected in [
        (follower_arguments, "network.upstream_keys=[]", "a follower needs network.upstream_keys"),
        (follower_arguments, f"network.upstream_keys=['{'ab' * 32}']", "which is not a validator's key"),
        (follower_arguments, "network.upstream_followers=['host:1']", "PUBLIC_KEY@host:port"),
        (follower_arguments, f"network.upstream_followers=['{network.upstream_keys[0]}@a:1']", "key of a validator"),
        (follower_arguments, f"network.upstream_followers={[f'{i:064x}@a:1' for i in range(3)]}", "more entries"),
        (validator_arguments, f"network.upstream_keys={network.upstream_keys}", "a follower needs its own"),
    ]:
        assert (
            expected in run_furrow(*arguments, "--set", setting, expected_exit_code=ExitCode.CONFIGURATION_ERROR).stderr
        )
    result = run_furrow(
        "init", "--directory", tmp_path, "--upstream-key", "ab", expected_exit_code=ExitCode.USAGE_ERROR
    )
    assert "--upstream-key is ab" in result.stderr


def test_request_with_the_longest_lifetime_is_refused_and_delays_no_other(network):
    keys = create_funded_keys(network.localnet, 2)
    follower = network.follower
    follower.wait_until_ready(max(node.get_committed_height() for node in network.localnet.validators))
    chain_id = bytes.fromhex(follower.fetch_json("/v1/status")["chain_id"])

    async def submit_orders():
        async with aiohttp.ClientSession() as session, session.ws_connect(f"{follower.api_url}/v1/ws") as socket:
            now_ms, order = int(time.time() * 1_000), furrow.PlaceOrder(0, "buy", 99_000, 200, 1)
            requests = [
                furrow.sign_request(key, chain_id, [order], now_ms + lifetime_ms, 1)
                for key, lifetime_ms in zip(keys, (60_000, 20_000), strict=True)
            ]
            frame = frames.SubmitFrame([request.encoded for request in requests], send_pending_results=False)
            await socket.send_bytes(frames.CLIENT_FRAME_CODEC.encode_value(frame))
            answer = await socket.receive_json(timeout=TIMEOUT_S)
            while answer["type"] != "refused":
                answer = await socket.receive_json(timeout=TIMEOUT_S)
            return requests, answer

    (longest, other), refusal = asyncio.run(submit_orders())
    assert (refusal["request_ids"], refusal["code"]) == ([longest.request_id.hex()], "expiry_too_late")
    path = f"/v1/requests/{other.request_id.hex()}"
    wait_until(lambda: (follower.try_fetch_json(path) or {}).get("receipts"), "the other order commits")
