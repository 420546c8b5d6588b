"""Resumes the chains of tests/migration/write_stopped_network.py, which certified a wrong margin check."""

import json
from contextlib import ExitStack

import pytest

from localnet import wait_until
from test_upgrade import OldNetwork


@pytest.fixture(params=["stopped_network", "stopped_network_of_two_traders"])
def network(request, tmp_path):
    """Validator 3 lacks the block. With two traders, only its certified results identify the passed checks."""
    with ExitStack() as stack:
        yield OldNetwork(tmp_path, stack, 5, request.param)


def test_validators_resume_with_the_certified_result(network):
    nodes = [network.start_node(f"validator-{index}") for index in range(4)]
    for node in nodes:
        node.wait_until_ready(network.last_height + 10)
        assert (
            node.fetch_json(f"/v1/accounts/{network.expected['owner']}")["collateral"] == network.expected["collateral"]
        )
        assert node.fetch_json(f"/v1/requests/{network.expected['request_id']}")["type"] == "committed"


def test_inspect_replays_the_certified_result(network):
    assert json.loads(network.run_inspect("validator-0", "verify", "--replay"))["is_valid"]


@pytest.mark.parametrize("network", ["stopped_network_of_two_traders"], indirect=True)
def test_validator_without_the_results_waits_for_a_peer(network):
    for path in (network.directory / "validator-0/data").glob("*.results"):
        path.unlink()
    node = network.start_node("validator-0", writes_log_file=True)
    wait_until(lambda: "waiting for a peer that has the certified results" in node.log_file.read_text(), "it waits")
    for index in (1, 2):
        network.start_node(f"validator-{index}")
    node.wait_until_ready(network.last_height + 10)
    assert node.fetch_json(f"/v1/accounts/{network.expected['owner']}")["collateral"] == network.expected["collateral"]
