"""Resumes a network that each earlier release wrote. tests/migration/write_released_network.py gives its history."""

import json
import re
import shutil
import signal
import subprocess
import tarfile
import time
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

import furrow
from furrow.codec import Codec
from furrow.proof_records import EventProof
from furrow.proofs import ProofVerifier
from governance import Operators
from localnet import REPOSITORY_DIRECTORY, Localnet, Validator, make_command, reserve_address, run_furrow, wait_until
from test_api import validate_value
from test_market_data import assert_market_data_matches_events
from tools.checker.cluster import Cluster
from tools.checker.proofs import Chain
from tools.checker.replay import summarize_chain

# These accounts have no request in an uncommitted block and no position against the debtor.
UNINVOLVED_ACCOUNTS = ("first_maker", "second_maker", "taker")
PRESERVED_FIELDS = ("id", "positions", "trade_keys", "last_sequence", "last_fill_height")


def is_subset(old: Any, new: Any) -> bool:
    """Compares JSON values. Objects of the current release may have more members."""
    if isinstance(old, dict):
        old = {name: value for name, value in old.items() if name != "liquidation_price"}  # 0.3.0 only estimated it.
        return all(name in new and is_subset(value, new[name]) for name, value in old.items())
    if isinstance(old, list):
        return len(old) == len(new) and all(map(is_subset, old, new))
    return bool(old == new)


class OldNetwork:
    def __init__(self, directory: Path, stack: ExitStack, rules_version: int, archive_name: str = "") -> None:
        archive_name = archive_name or f"version{rules_version}_network"
        with tarfile.open(REPOSITORY_DIRECTORY / f"tests/migration/{archive_name}.tar.xz") as archive:
            archive.extractall(directory)
        self.rules_version = rules_version
        self.directory = directory
        self.genesis_file = directory / "genesis.json"
        self.expected = json.loads((directory / "expected.json").read_text())
        self.last_height: int = self.expected["blocks"][-1]["height"]
        self._stack = stack
        self._replace_addresses()

    def _replace_addresses(self) -> None:
        """The archived ports may belong to other programs now."""
        addresses: dict[str, str] = {}

        def replace_address(match: re.Match[str]) -> str:
            if match[0] not in addresses or match[0].endswith(":0"):
                addresses[match[0]] = reserve_address(self._stack)
            return addresses[match[0]]

        for path in [self.directory / "peers.json", *self.directory.glob("*/node.toml")]:
            path.write_text(re.sub(r"127\.0\.0\.1:\d+", replace_address, path.read_text()))

    def start_node(self, name: str, writes_log_file: bool = False) -> Validator:
        directory = self.directory / name
        command = make_command("node", "--config", directory / "node.toml")
        log = self._stack.enter_context((directory / "node.log").open("wb")) if writes_log_file else None
        process = self._stack.enter_context(subprocess.Popen(command, stderr=log))
        gateway = tomllib.loads((directory / "node.toml").read_text())["gateway"]
        urls = {"api_url": f"http://{gateway['listen_address']}", "admin_url": f"http://{gateway['admin_address']}"}
        node = Validator(
            urls
            | {
                "pid": process.pid,
                "command": command,
                "data_directory": directory / "data",
                "log_file": directory / "node.log",
            }
        )
        self._stack.callback(node.kill_process)
        return node

    def load_key(self, name: str) -> furrow.Key:
        return furrow.load_key(self.directory / f"{name}.key")

    def connect_client(self, node: Validator) -> furrow.BlockingClient:
        return furrow.BlockingClient([node.api_url], self.genesis_file, self.load_key("taker"))

    def run_inspect(self, name: str, *arguments: object) -> str:
        location = ("--data-directory", self.directory / name / "data", "--genesis", self.genesis_file)
        return run_furrow("inspect", *arguments, *location).stdout

    def list_old_records(self, kind: str) -> list[Any]:
        return [record[kind] for record in self.expected["state"] if record["type"] == kind]

    def compute_debt_share(self, account: Any) -> float:
        """The accounts with fills pay the deficit that the fund cannot."""
        total_equity = sum(other["equity"] for other in self.list_old_records("account") if other["last_fill_height"])
        debt = self.list_old_records("totals")[0].get("uncovered_deficit", 0)
        return debt * account["equity"] / total_equity if account["last_fill_height"] else 0

    def assert_state_preserved(self, node: Validator) -> None:
        assert node.fetch_json("/v1/genesis") == json.loads(self.genesis_file.read_text())
        old_accounts = {account["owner"]: account for account in self.list_old_records("account")}
        for owner in (self.load_key(name).public_key.hex() for name in UNINVOLVED_ACCOUNTS):
            old_account = {name: old_accounts[owner][name] for name in PRESERVED_FIELDS}
            # Funding continues to accrue on the positions.
            old_account["positions"] = [
                {name: position[name] for name in ("market", "size", "entry_notional")}
                for position in old_account["positions"]
            ]
            account = node.fetch_json(f"/v1/accounts/{owner}")
            assert is_subset(old_account, account)
            expected_share = pytest.approx(self.compute_debt_share(old_accounts[owner]), rel=1e-3)
            assert old_accounts[owner]["collateral"] - account["collateral"] == expected_share
            old_orders = [order for order in self.list_old_records("order") if order["account"] == old_account["id"]]
            assert is_subset(old_orders, node.fetch_json(f"/v1/accounts/{owner}/orders")["orders"])

    def assert_old_results_proven(self, node: Validator) -> None:
        verifier = ProofVerifier(furrow.load_genesis(self.genesis_file))
        for request in self.expected["requests"]:
            wait_until(
                lambda height=request["height"]: node.try_fetch_json(f"/v1/blocks/{height}/results"),
                "the node has the block",
            )
            frame = node.fetch_json(f"/v1/requests/{request['id']}")
            assert verify_frame(verifier, frame)[request["id"]] == request["height"]


def verify_frame(verifier: ProofVerifier, frame: Any) -> dict[str, int]:
    """Returns the height of each request that a `committed` frame proves."""
    header, receipts = verifier.verify_receipts(Codec(EventProof).parse_json(frame))
    return {receipt.request_id.hex(): header.height for receipt in receipts if receipt.request_id}


@pytest.fixture(params=[1, 2, 3, 4, 5], ids="rules_version_{}".format)
def network(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[OldNetwork]:
    with ExitStack() as stack:
        yield OldNetwork(tmp_path, stack, request.param)


def test_old_genesis_matches_the_api_schema(network: OldNetwork) -> None:
    validate_value(json.loads(network.genesis_file.read_text()), {"$ref": "#/components/schemas/Genesis"})


def test_parameters_in_the_old_format_describe_the_same_chain(network: OldNetwork) -> None:
    parameters = {"chain_name": "furrow-test", "exchange": json.loads(network.genesis_file.read_text())["exchange"]}
    parameters_file = network.directory / "parameters.json"
    parameters = json.loads(parameters_file.read_text()) | parameters
    command = ("genesis", "--directory", network.directory, "--hosts", "127.0.0.1", "--parameters", parameters_file)
    parameters_file.write_text(json.dumps(parameters))
    run_furrow(*command, "--block-interval-ms", 100)
    assert "another chain" in run_furrow(*command, "--block-interval-ms", 101, expected_exit_code=3).stderr
    parameters["exchange"]["limits"]["max_actions_per_second"] += 1
    parameters_file.write_text(json.dumps(parameters))
    run_furrow(*command, "--block-interval-ms", 100, expected_exit_code=3)


def test_inspect_reads_the_old_history(network: OldNetwork) -> None:
    for kind in ("blocks", "results", "state"):
        records = [json.loads(line) for line in network.run_inspect("validator-0", kind).splitlines()]
        assert is_subset(network.expected[kind], records), kind
    for name in ("validator-0", "validator-3", "follower"):
        assert json.loads(network.run_inspect(name, "verify", "--replay"))["is_valid"]


def test_proof_that_a_client_kept_still_verifies(network: OldNetwork) -> None:
    request = network.expected["requests"][0]
    verifier = ProofVerifier(furrow.load_genesis(network.genesis_file))
    assert verify_frame(verifier, network.expected["committed_frame"])[request["id"]] == request["height"]


def test_nodes_upgrade_one_by_one_with_their_old_files(network: OldNetwork) -> None:
    config_file, snapshot_file = (network.directory / "validator-0" / name for name in ("node.toml", "data/snapshot"))
    if network.rules_version < 5:  # Only a conversion then causes a snapshot. Version 5 needs none.
        config_file.write_text(re.sub(r"(?m)^snapshot_interval_blocks = .*", "", config_file.read_text()))
    old_snapshot = snapshot_file.read_bytes()
    first = network.start_node("validator-0")
    old_header = network.list_old_records("header")[0]
    old_status = {"state_hash": old_header["state_hash"]}
    network.start_node("validator-1")
    wait_until(lambda: is_subset(old_status, first.try_fetch_json("/v1/status") or {}), "the old state is restored")

    (network.directory / "validator-2/data/snapshot").unlink()
    nodes = [first, network.start_node("validator-2")]
    first.wait_until_ready(network.last_height + 1)
    nodes += [network.start_node("validator-3"), network.start_node("follower")]
    for node in nodes:
        node.wait_until_ready(first.get_committed_height())
        network.assert_state_preserved(node)
        network.assert_old_results_proven(node)

    # A quorum had certified this block when the validators were killed.
    certified_block = next(block for block in network.expected["blocks"] if not block["is_committed"])
    assert first.fetch_json(f"/v1/blocks/{certified_block['height']}")["block_id"] == certified_block["block_id"]
    wait_until(lambda: snapshot_file.read_bytes() != old_snapshot, "a snapshot follows the conversion")
    first.restart_process()
    first.wait_until_ready(nodes[1].get_committed_height())
    assert "converted the state" not in (network.directory / "validator-0/node.log").read_text()
    first.kill_process(signal.SIGTERM)
    assert json.loads(network.run_inspect("validator-0", "verify", "--replay"))["is_valid"]


def test_localnet_resumes_and_trades_on_the_converted_state(network: OldNetwork) -> None:
    shutil.rmtree(network.directory / "validator-3/data")
    parameters = ("--parameters", network.directory / "parameters.json")
    with Localnet(network.directory, *parameters, block_interval_ms=100, market_count=3) as localnet:
        node = localnet.validators[3]
        node.wait_until_ready(network.last_height + 1)
        network.assert_old_results_proven(node)
        old_totals = network.list_old_records("totals")[0]
        with network.connect_client(node) as client:
            deposit = network.expected["requests"][0]
            repeated = client.submit_request(
                furrow.Request(bytes.fromhex(deposit["id"]), bytes.fromhex(deposit["bytes"]))
            )
            assert repeated.result().height == deposit["height"]
            network.assert_state_preserved(node)
            if network.rules_version > 1:
                same_id = furrow.DepositOnce(network.load_key("taker").public_key, 1, 0)
                with pytest.raises(furrow.ActionRejectedError, match="duplicate_deposit"):
                    client.execute_actions(same_id, key=network.load_key("keys/bridge")).raise_for_rejection()

            market = client.get_market(0)
            update = furrow.UpdateOraclePrices(int(time.time() * 1000), [market.make_oracle_price("1000")])
            for key_file in localnet.description["oracle_key_files"]:
                client.execute_actions(update, key=furrow.load_key(key_file)).raise_for_rejection()
            trade_key = network.load_key("trade_key").as_trade_key(network.load_key("taker").public_key)
            events = client.execute_actions(market.make_order("sell", "1001", "8"), key=trade_key).events
        fills = [event for event in events if isinstance(event, furrow.Fill)]
        queue = sorted(order["order_id"] for order in network.list_old_records("order") if order["price"] == 100_100)
        assert [fill.maker.order_id for fill in fills] == queue
        assert fills[0].trade_id > old_totals["last_trade_id"]
        assert node.fetch_json("/v1/status")["totals"]["net_deposits"] == old_totals["net_deposits"]

        debtor = node.fetch_json(f"/v1/accounts/{network.load_key('debtor').public_key.hex()}")
        assert (debtor["equity"], debtor["positions"]) == (0, [])
        old_debt = -network.list_old_records("account")[debtor["id"]]["equity"]
        fees = sum(fill.maker.fee + fill.taker.fee for fill in fills)
        totals = node.fetch_json("/v1/status")["totals"]
        # Each share of an uncovered deficit is rounded up.
        max_rounding = totals["account_count"] if old_totals.get("uncovered_deficit") else 0
        assert 0 <= totals["insurance_fund"] - (old_totals["insurance_fund"] - old_debt + fees) <= max_rounding
        assert totals["uncovered_deficit"] == 0

        urls = [validator.api_url for validator in localnet.validators]
        summary = summarize_chain(Cluster(Chain(network.genesis_file), urls, set()), 2)
        assert dict(summary.examples) == {}
        assert summary.check_counts["solvency"] > 0
        assert ("correct_execution" in summary.check_counts) == (network.rules_version >= 5)  # The model starts there.
        assert summary.check_counts["gapless_sequences"] > 0
        assert_market_data_matches_events(localnet)


@pytest.mark.parametrize("network", [1, 2, 3, 4], ids="rules_version_{}".format, indirect=True)
def test_python_client_labels_the_trades_of_the_old_rules_as_unverified(network: OldNetwork) -> None:
    parameters = ("--parameters", network.directory / "parameters.json")
    with Localnet(network.directory, *parameters, block_interval_ms=100, market_count=3) as localnet:
        localnet.wait_until_ready(network.last_height + 1)
        with network.connect_client(localnet.validators[0]) as client:
            market = client.get_market(0)
            prices = furrow.UpdateOraclePrices(int(time.time() * 1000), [market.make_oracle_price("1000")])
            for key_file in localnet.description["oracle_key_files"]:
                client.execute_actions(prices, key=furrow.load_key(key_file)).raise_for_rejection()
            height = client.execute_actions(market.make_order("sell", "1001", "1")).raise_for_rejection().height
            blocks = list(client.iterate_trades(market))[::-1]
            updates = (update for update in client.stream_trades(market, furrow.Cursor()) if update.events)
            for block, update in zip(blocks, updates, strict=False):
                assert (update.height, update.events) == (block.height, block.events)
                assert block.height > network.last_height or not (block.is_verified or update.is_verified)
            assert (blocks[0].is_verified, blocks[-1].is_verified, blocks[-1].height) == (False, True, height)
            for index in range(3):
                assert any(update.is_verified for update in client.stream_prices(index, furrow.Cursor()))
            account = client.fetch_account()
            expected = localnet.validators[0].fetch_json(f"/v1/accounts/{account.owner.hex()}")
            assert (account.collateral, account.is_verified) == (expected["collateral"], True)


@pytest.mark.parametrize("network", [4, 5], ids="rules_version_{}".format, indirect=True)
def test_chain_stays_at_version_5_until_its_operators_activate_version_6(network: OldNetwork) -> None:
    parameters = ("--parameters", network.directory / "parameters.json")
    with Localnet(network.directory, *parameters, block_interval_ms=100, market_count=3) as localnet:
        localnet.wait_until_ready(network.last_height + 1)
        node = localnet.validators[0]
        with network.connect_client(node) as client:
            for rules_version in (5, 6):
                if rules_version == 6:
                    Operators(localnet).apply_change({"rules_version": 6})
                height = client.execute_actions(furrow.CancelAll()).raise_for_rejection().height
                assert node.fetch_json(f"/v1/blocks/{height}/requests")["block"]["rules_version"] == rules_version
                assert client.fetch_account().is_verified
        urls = [validator.api_url for validator in localnet.validators]
        assert dict(summarize_chain(Cluster(Chain(network.genesis_file), urls, set()), 2).examples) == {}
        node.kill_process(signal.SIGTERM)
        assert json.loads(network.run_inspect("validator-0", "verify", "--replay"))["is_valid"]
