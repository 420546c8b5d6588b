"""Records Python and TypeScript traders and the example bridge during faults, partitions and epoch changes.

It checks their records against the final chain, and runs the independent checker on the background load.
"""

import argparse
import json
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import closing
from functools import partial
from pathlib import Path

import furrow
from client_record_checks import INITIAL_PRICE, Block, RecordChecker, make_plan
from fault_run import FOLLOWER_DIRECTORY_NAME, SMALL_STORAGE_ARGUMENTS, FaultRun
from follower_node import create_follower_key
from furrow.actions import ACTION_CODEC
from governance import Operators
from localnet import REPOSITORY_DIRECTORY, TIMEOUT_S, Localnet, make_command, wait_until
from peer_proxy import insert_link_proxies
from plain_client_probe import PlainClientProbe
from python_client_support import EXAMPLE_ENVIRONMENT, PACKAGE_DIRECTORY

SYMBOL = "NEW-PERP"
PRICE_INTERVAL_S = 0.5
OUTAGE_DURATIONS_S = (1, 3, 8)
RECORDER_COMMANDS = (
    (sys.executable, Path(__file__).with_name("client_recorder.py")),
    ("node", REPOSITORY_DIRECTORY / "clients/typescript/test/record-client.js"),
)


class ClientSoak:
    def __init__(self, localnet, options):
        self.localnet, self.options, self.directory = localnet, options, localnet.directory
        self.random = random.Random(options.seed)
        self.proxies = insert_link_proxies(localnet, (options.validators - 1) // 3 + 1)
        self.run = FaultRun(localnet, options.seed, options.rate, liar_count=options.liars)
        self.operators = Operators(localnet)
        self.market = len(localnet.validators[0].fetch_json("/v1/markets")["markets"])
        self.operators.apply_change({"add_markets": [{"symbol": SYMBOL, "max_open_interest": 10**12}]})
        self.is_stopping = threading.Event()
        threading.Thread(target=self.publish_prices, daemon=True).start()
        self.traders = [self.start_trader(index) for index in range(options.traders)]
        self.bridge = self.start_bridge()
        key = furrow.load_key(localnet.create_funded_key("probe"))
        client = furrow.BlockingClient(self.shuffle_endpoints(), localnet.genesis_file, key)
        urls = [node.api_url for node in (*self.run.honest, self.run.follower)]
        self.probe = PlainClientProbe(localnet.resources.enter_context(client), key.public_key, self.market, urls)
        self.probe_future = self.run.checker_executor.submit(self.probe.probe_until, self.is_stopping)
        localnet.resources.callback(self.is_stopping.set)

    def start_process(self, name, *command):
        with (self.directory / f"{name}.out").open("a") as output, (self.directory / f"{name}.err").open("a") as errors:
            streams = {"stdin": subprocess.PIPE, "stdout": output, "stderr": errors}
            process = subprocess.Popen(list(map(str, command)), env=EXAMPLE_ENVIRONMENT, text=True, **streams)
        self.localnet.resources.callback(process.kill)
        return process

    def shuffle_endpoints(self):
        return ",".join(node.api_url for node in self.random.sample(self.run.nodes, len(self.run.nodes)))

    def publish_prices(self):
        command = make_command("order", "publish-prices", "--localnet", self.directory, "--key")
        oracles = [
            self.start_process("oracle", *command, path) for path in self.localnet.description["oracle_key_files"]
        ]
        generator = random.Random(self.options.seed)
        while not self.is_stopping.wait(PRICE_INTERVAL_S):
            price = INITIAL_PRICE + generator.randint(-1, 1) * generator.choice([300] * 6 + [1000, 2300, 6000])
            for oracle in oracles:
                print(
                    json.dumps({"time_ms": int(time.time() * 1000), SYMBOL: price / 100}), file=oracle.stdin, flush=True
                )

    def start_trader(self, index):
        name = f"trader-{index}"
        key_file = self.localnet.create_funded_key(name, "10000000")
        request_count = int((self.options.duration_s + TIMEOUT_S) * self.options.trader_rate)
        plan = make_plan(f"{self.options.seed}/{index}", self.market, request_count, 1000 / self.options.trader_rate)
        lines = (
            [str(delay), *(ACTION_CODEC.encode_value(action).hex() for action in actions)] for delay, actions in plan
        )
        (plan_file := self.directory / f"{name}.plan").write_text("\n".join(map(" ".join, lines)))
        arguments = self.shuffle_endpoints(), self.localnet.genesis_file, key_file, SYMBOL, plan_file
        return name, plan, self.start_process(name, *RECORDER_COMMANDS[index % 2], *arguments)

    def start_bridge(self):
        files = self.localnet.genesis_file, self.directory / "cursor.json", self.directory / "payments.db"
        script = PACKAGE_DIRECTORY / "examples/bridge.py"
        return self.start_process("bridge", sys.executable, script, self.shuffle_endpoints(), *files)

    def restart_bridge(self):
        assert self.bridge.poll() is None, (self.directory / "bridge.err").read_text()
        self.bridge.kill()
        self.bridge.wait()
        self.bridge = self.start_bridge()

    def cut_off_validators(self, loses_quorum, run_meanwhile=lambda: None):
        """Separates the last f or f + 1 validators from the others. Clients still reach all of them."""
        first_index = len(self.run.validators) - self.run.max_faulty_count - loses_quorum
        links = [proxy.is_open for (high, low), proxy in self.proxies.items() if high >= first_index > low]
        injected_s = time.time()
        for link in links:
            link.clear()
        start_s = time.time()
        run_meanwhile()
        time.sleep(self.random.choice(OUTAGE_DURATIONS_S))
        end_s = time.time()
        for link in links:
            link.set()
        if loses_quorum:
            times_s = {"injected_s": injected_s, "start_s": start_s, "end_s": end_s, "healed_s": time.time()}
            self.run.record_fault(kind="quorum_loss", **times_s)
        self.run.wait_for_progress(self.run.validators)

    def change_fee(self):
        update = {"symbol": SYMBOL, "taker_fee_ppm": self.random.randint(100, 900)}
        self.operators.apply_change({"update_markets": [update]})

    def kill_all_after_change(self):
        self.change_fee()
        self.run.kill_all_validators()

    def halt_market(self):
        for is_halted in (True, False):
            self.operators.apply_change({"update_markets": [{"symbol": SYMBOL, "is_halted": is_halted}]})

    def rotate_key(self):
        validator = self.run.choose_honest_target()
        index, (key_file, public_key) = self.run.validators.index(validator), self.operators.create_key()
        self.operators.apply_change({"update_validators": [{"index": index, "public_key": public_key}]}, key_file)
        wait_until(lambda: validator.fetch_json("/v1/status")["connected_peer_count"] == 0, "its links close")
        epochs_file = self.operators.make_path(".epochs")
        self.localnet.run_client("governance", "epochs", "--output", epochs_file)
        for node in self.run.nodes:
            node.command.append(f"--set=epochs_file={epochs_file}")
        validator.command += [f"--set=key_file={key_file}", f"--set=validator_index={index}"]
        validator.kill_process(signal.SIGTERM)
        self.run.restart_validators([validator])

    def restore_disk_of_earlier_epoch(self):
        target = self.run.choose_honest_target()
        backup_directory = target.data_directory.with_name("backup")
        target.kill_process()
        shutil.copytree(target.data_directory, backup_directory)
        self.run.restart_validators([target])
        self.rotate_key()
        self.change_fee()
        self.run.retire_disk(target)
        shutil.rmtree(target.data_directory)
        backup_directory.rename(target.data_directory)
        self.run.restart_validators([target])

    def restart_follower(self):
        self.run.follower.restart_process()
        self.run.follower.wait_until_ready()

    def inject_faults(self):
        run = self.run
        methods = [run.kill_max_faulty, run.restart_rapidly, self.kill_all_after_change, self.halt_market]
        methods.append(self.restart_follower)
        if len(run.liars) < run.max_faulty_count:
            methods += [run.kill_leader, run.pause_leader, run.restart_with_old_disk, run.restart_with_empty_disk]
            methods += [run.restart_with_damaged_disk, self.rotate_key, self.restore_disk_of_earlier_epoch]
        faults = {method.__name__: method for method in methods} | {
            "pause_quorum": lambda: run.lose_quorum(self.random.choice(OUTAGE_DURATIONS_S), is_killed=False),
            "kill_quorum": lambda: run.lose_quorum(self.random.choice(OUTAGE_DURATIONS_S), is_killed=True),
            "cut_off_quorum": partial(self.cut_off_validators, True),
            "cut_off_minority": partial(self.cut_off_validators, False),
            "cut_off_minority_during_change": partial(self.cut_off_validators, False, self.change_fee),
        }
        deadline_s, names = time.monotonic() + self.options.duration_s, []
        while time.monotonic() < deadline_s:
            names = names or self.random.sample(sorted(faults), len(faults))
            time.sleep(self.random.uniform(0, 3))
            print(f"{time.time():.3f} {names[-1]}", flush=True)
            faults[names.pop()]()
            self.restart_bridge()
            for name, _, process in self.traders:
                assert process.poll() is None, (self.directory / f"{name}.err").read_text()

    def stop_traders(self):
        """Returns each account's plan and records."""
        clients = {}
        for _, _, process in self.traders:
            process.stdin.close()
        for name, plan, process in self.traders:
            assert process.wait(TIMEOUT_S) == 0, (self.directory / f"{name}.err").read_text()
            client_records = list(map(json.loads, (self.directory / f"{name}.out").read_text().splitlines()))
            print(name, dict(Counter(record["kind"] for record in client_records)))
            owner = furrow.load_key(self.directory / f"{name}.key").public_key.hex()
            clients[self.run.honest[0].fetch_json(f"/v1/accounts/{owner}")["id"]] = plan, client_records
        self.is_stopping.set()
        return clients

    def read_payments(self):
        with closing(sqlite3.connect(self.directory / "payments.db")) as database:
            return dict(database.execute("SELECT destination, amount FROM balances"))

    def check_ledgers(self, checker):
        for node in [*self.run.honest, self.run.follower]:
            with furrow.BlockingClient([node.api_url], self.localnet.genesis_file) as client:
                for name, _, _ in self.traders:
                    owner = furrow.load_key(self.directory / f"{name}.key").public_key
                    total = sum(entry.amount for entry in client.iterate_ledger(account_key=owner))
                    collateral = client.fetch_account(owner).collateral
                    checker.check_promise("ledger_sums_to_collateral", total == collateral, node.api_url, name)

    def check_records(self):
        checker = RecordChecker([], self.market, self.stop_traders())
        self.probe_future.result()
        print("refusals of plain queries", dict(self.probe.refusal_counts))
        for check in self.probe.checks:
            checker.check_promise(*check)
        try:
            self.run.check_promises()
        except AssertionError as error:  # The records are still checked.
            checker.check_promise("independent_checker", False, str(error)[:200])
        self.check_ledgers(checker)
        self.run.run_checker("market-data", "--endpoints", self.run.endpoints)
        verdict = self.run.run_checker("verdict", "--faults", self.run.faults_file, self.run.summary_directory)
        print(*(line for line in verdict.stdout.splitlines() if "market_data" in line), sep="\n")
        checker.check_promise("independent_checker", verdict.returncode == 0)
        validator = self.run.follower  # No fault damages its disk.
        self.localnet.assert_state_equals_replay(validator)
        checker.blocks += map(Block.parse_export, self.localnet.export_records(validator, "results"))
        checker.check_all()
        amounts = Counter()
        for event in (event for block in checker.blocks for event in block.list_events()):
            if isinstance(event, furrow.WithdrawalRecorded):
                amounts[event.destination] += event.amount
        checker.check_promise("bridge_pays_exactly_once", self.read_payments() == amounts, amounts)
        print(checker.format_report())
        assert not checker.violations, list(checker.violations)


def run_soak():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the localnet and records")
    parser.add_argument("--duration-s", type=float, default=300)
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--liars", type=int, default=0)
    parser.add_argument("--traders", type=int, default=4, help="half of them use each client library")
    parser.add_argument("--trader-rate", type=int, default=16, help="each trader's requests per second")
    parser.add_argument("--rate", type=int, default=200, help="background orders per second")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    directory = options.directory.resolve()
    arguments = (*SMALL_STORAGE_ARGUMENTS, *create_follower_key(directory / FOLLOWER_DIRECTORY_NAME))
    sizes = {"validator_count": options.validators, "block_interval_ms": 250}
    with Localnet(directory / "localnet", "--min-block-interval-ms", 20, *arguments, **sizes) as localnet:
        soak = ClientSoak(localnet, options)
        soak.inject_faults()
        soak.check_records()


if __name__ == "__main__":
    run_soak()
