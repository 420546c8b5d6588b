"""Writes versionN_network.tar.xz, the directory of a localnet that the release of rules version N ran.

    PYTHONPATH=OLD/clients/python/src datefudge 2024-01-01 \\
        /usr/bin/python3 tests/migration/write_released_network.py OLD/build/release/furrow N

OLD is a built checkout of that release. A chain waits until the clock passes its last block's time, hence datefudge.

Validator 3 and the follower stop cleanly and miss the last blocks. The others are killed under load.
expected.json holds what the old release reported. The keys are random and serve this network alone.
"""

import asyncio
import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

from archive import clean_member

import furrow

OLD_BINARY = str(Path(sys.argv[1]).resolve())
RULES_VERSION = int(sys.argv[2])
PARAMETERS: dict[str, Any] = {"exchange": {"initial_insurance_fund": 5_000_000_000, "funding_interval_ms": 500}}
OPTIONS = ["--validators", "4", "--markets", "3", "--block-interval-ms", "100"]
# The fixed cadence keeps several blocks in flight.
PARAMETERS |= {"min_block_interval_ms": 100} if RULES_VERSION > 1 else {}
PARAMETERS["exchange"] |= {"limits": {"max_matches_per_order": 10}} if RULES_VERSION >= 3 else {}
ACCOUNT_NAMES = ["first_maker", "second_maker", "taker", "debtor", "creditor", "winner", "busy"]


def run_furrow(*arguments: object) -> str:
    return subprocess.run([OLD_BINARY, *map(str, arguments)], check=True, capture_output=True, text=True).stdout


def stop_process(pid: int, signal_number: int) -> None:
    os.kill(pid, signal_number)
    while Path(f"/proc/{pid}/exe").exists():
        time.sleep(0.01)


class Scenario:
    def __init__(self, client: furrow.Client, directory: Path, description: dict[str, Any]) -> None:
        self.client = client
        self.description = description
        self.keys = {name: furrow.generate_key() for name in [*ACCOUNT_NAMES, "trade_key"]}
        for name, key in self.keys.items():
            key.save_file(directory / f"{name}.key")
        self.committed_requests: list[dict[str, Any]] = []

    async def execute_actions(self, key: furrow.Key, *actions: furrow.Action) -> None:
        request = self.client.sign_actions(*actions, key=key)
        result = (await (await self.client.submit_request(request))).raise_for_rejection()
        self.committed_requests.append(
            {"id": request.request_id.hex(), "bytes": request.encoded.hex(), "height": result.height}
        )

    async def place_orders(self, name: str, *orders: tuple[int, Any, str, str]) -> None:
        actions = [self.client.get_market(market).make_order(side, price, size) for market, side, price, size in orders]
        await self.execute_actions(self.keys[name], *actions)

    async def publish_prices(self, *prices: str) -> None:
        reports = [self.client.get_market(market).make_oracle_price(price) for market, price in enumerate(prices)]
        update = furrow.UpdateOraclePrices(int(time.time() * 1000), reports)
        keys = map(furrow.load_key, self.description["oracle_key_files"])
        await asyncio.gather(*(self.execute_actions(key, update) for key in keys))

    async def create_state(self) -> None:
        """Market 0 gets positions, funding and a queue."""
        amounts = dict.fromkeys(ACCOUNT_NAMES, 100_000) | {"debtor": 1_100, "creditor": 2_100}
        deposits = [
            furrow.Deposit(*fields) if RULES_VERSION == 1 else furrow.DepositOnce(*fields, deposit_id)
            for deposit_id, (name, amount) in enumerate(amounts.items())
            if (fields := (self.keys[name].public_key, amount * 10**6))
        ]
        await self.execute_actions(furrow.load_key(self.description["bridge_key_file"]), *deposits)
        await asyncio.gather(
            self.publish_prices("1000", "1000"),
            self.execute_actions(self.keys["taker"], furrow.AddTradeKey(self.keys["trade_key"].public_key)),
            self.place_orders("second_maker", (0, "buy", "1001", "3"), (0, "sell", "1020", "1")),
            self.place_orders("creditor", (1, "sell", "1000", "10")),
            self.place_orders("winner", (2, "sell", "1000", "10")),
        )
        await asyncio.gather(
            self.place_orders("first_maker", (0, "buy", "1001", "2")),
            self.place_orders("taker", (0, "sell", "1001", "1")),
            self.place_orders("debtor", (1, "buy", "1000", "10")),
        )
        await self.place_orders("second_maker", (0, "buy", "1001", "4"))

    async def create_bad_debt(self) -> None:
        if RULES_VERSION == 1:  # A position in a market without a price prevents the fund's payment.
            await self.place_orders("debtor", (2, "buy", "1000", "0.02"))
            await self.publish_prices("1000", "700")
        else:  # The creditor loses its gain in another market, so the fund pays more than it has.
            await self.place_orders("creditor", (2, "buy", "1000", "10"))
            await self.publish_prices("1000", "100", "100")

    async def exercise_changed_rules(self) -> None:
        """Each step gives other results or another state under the next version."""
        oracle_keys = [furrow.load_key(path) for path in self.description["oracle_key_files"]]
        market, key = self.client.get_market(2), self.keys["winner"]
        expiry_ms = int(time.time() * 1000) + 20_000
        for number, action in ((2, furrow.CancelAllInMarket(1)), (1, furrow.PlaceOrder(1, "buy", 5_000, 100, 1))):
            request = furrow.sign_request(key, self.client.chain_id, [action], expiry_ms, (0xC5 << 56) + number)
            await (await self.client.submit_request(request))
        # A retracted confirmation, a report in its oracle's cooldown, and an outlier beside two that are 3% apart.
        for index, price in ((0, "80"), (1, "80"), (1, "100"), (0, "70"), (0, "100"), (0, "1"), (1, "103")):
            update = furrow.UpdateOraclePrices(int(time.time() * 1000), [market.make_oracle_price(price)])
            await self.execute_actions(oracle_keys[index], update)
        await self.publish_prices("1000", "100", "100")
        await self.execute_actions(key, furrow.AddTradeKey(self.keys["trade_key"].public_key))
        await self.execute_actions(self.keys["busy"], *(market.make_order("sell", "109", "1") for _ in range(200)))
        sweeps = (market.make_order("buy", "109", "10") for _ in range(10))
        await self.execute_actions(self.keys["trade_key"].as_trade_key(key.public_key), *sweeps)
        await self.execute_actions(self.keys["busy"], *(market.make_order("sell", "109", "1") for _ in range(200)))
        await self.execute_actions(self.keys["busy"], furrow.CancelAll())

    async def exercise_trigger_orders(self) -> None:
        """Each step gives other results or another state under version 6."""
        market, key = self.client.get_market(2), self.keys["winner"]
        await self.execute_actions(key, furrow.AddTradeKey(self.keys["trade_key"].public_key))
        await self.execute_actions(key, furrow.Transfer(key.as_subaccount(1).owner, 10**9))
        entry = market.make_order("buy", "96", "1", client_order_id=1)
        await self.execute_actions(key, furrow.attach_exits(entry, market.make_exit("take_profit", "98")))
        await self.execute_actions(self.keys["busy"], market.make_order("sell", "100", "1"))
        trade_key = self.keys["trade_key"].as_trade_key(key.public_key)
        await self.execute_actions(trade_key, market.make_replacement(1, "100", "1"))

    async def send_load(self, duration_s: float, tasks: list[asyncio.Task[None]]) -> None:
        for _ in range(round(duration_s / 0.03)):
            tasks.append(asyncio.create_task(self.place_orders("busy", (0, "buy", "950", "0.1"))))
            await asyncio.sleep(0.03)


async def run_scenario(directory: Path, follower_pid: int) -> dict[str, Any]:
    description = json.loads((directory / "localnet.json").read_text())
    validators = description["validators"]
    async with furrow.Client([entry["api_url"] for entry in validators[:3]], description["genesis_file"]) as client:
        scenario = Scenario(client, directory, description)
        await scenario.create_state()
        await scenario.create_bad_debt()
        if RULES_VERSION in (3, 4):
            await scenario.exercise_changed_rules()
        if RULES_VERSION == 5:
            await scenario.exercise_trigger_orders()
        request_id = scenario.committed_requests[0]["id"]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{validators[0]['api_url']}/v1/requests/{request_id}") as response:
            old_frame = json.load(response)
        for pid in (follower_pid, validators[3]["pid"]):
            stop_process(pid, signal.SIGTERM)
        tasks: list[asyncio.Task[None]] = []
        while sum(task.done() for task in tasks) < 10:
            await scenario.send_load(0.03, tasks)
        for entry in validators[:3]:
            stop_process(entry["pid"], signal.SIGKILL)
        for task in tasks:
            task.cancel()
        return {"requests": scenario.committed_requests, "committed_frame": old_frame}


def run_network(directory: Path) -> dict[str, Any]:
    follower_directory = directory / "follower"
    follower_directory.mkdir()
    follower_key = run_furrow("keygen", "--output", follower_directory / "validator.key").strip()
    (directory / "parameters.json").write_text(json.dumps(PARAMETERS))
    command = [OLD_BINARY, "localnet", "--directory", ".", "--base-port", "0", "--parameters", "parameters.json"]
    for setting in (
        "storage.snapshot_interval_blocks=12",
        "storage.segment_bytes=30000",
        f"network.follower_keys=['{follower_key}']",
    ):
        command += ["--set", setting]
    processes = [subprocess.Popen(command + OPTIONS, cwd=directory)]
    try:
        while not (directory / "localnet.json").exists():
            assert processes[0].poll() is None, "furrow localnet exited"
            time.sleep(0.01)
        upstream_key = json.loads((directory / "genesis.json").read_text())["validators"][0]["public_key"]
        addresses = [f"--set=gateway.{name}=127.0.0.1:0" for name in ("listen_address", "admin_address")]
        run_furrow("init", "--directory", follower_directory, *addresses, "--upstream-key", upstream_key)
        for name in ("genesis.json", "peers.json"):
            (follower_directory / name).symlink_to(f"../{name}")
        processes.append(subprocess.Popen([OLD_BINARY, "node", "--config", follower_directory / "node.toml"]))
        return asyncio.run(run_scenario(directory, processes[1].pid))
    finally:
        for process in processes:
            process.kill()
            process.wait()


def export_records(directory: Path, kind: str) -> list[Any]:
    location = ("--data-directory", directory / "validator-0/data", "--genesis", directory / "genesis.json")
    return [json.loads(line) for line in run_furrow("inspect", kind, *location).splitlines()]


def write_archive() -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        expected = run_network(directory) | {
            kind: export_records(directory, kind) for kind in ("state", "results", "blocks")
        }
        accounts = [record["account"] for record in expected["state"] if record["type"] == "account"]
        totals = next(record["totals"] for record in expected["state"] if record["type"] == "totals")
        has_bad_debt = totals.get("uncovered_deficit") or any(account["equity"] < 0 for account in accounts)
        assert has_bad_debt or RULES_VERSION >= 3, "no bad debt"
        in_flight = [block for block in expected["blocks"] if not block["is_committed"] and block["batches"]]
        assert len(in_flight) >= 2, "the validators were killed during a view change; run this again"
        (directory / "expected.json").write_text(json.dumps(expected))
        with tarfile.open(Path(__file__).with_name(f"version{RULES_VERSION}_network.tar.xz"), "w:xz") as archive:
            archive.add(directory, ".", filter=clean_member)


write_archive()
