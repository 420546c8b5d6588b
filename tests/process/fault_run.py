"""Injects faults into a localnet under recorded load, and runs the independent checker on the outcome."""

import json
import random
import resource
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from typing import Any

from background_load import BackgroundLoad, wait_for_new_trade
from follower_node import start_follower
from localnet import PIPELINE_DEPTH, POLL_INTERVAL_S, REPOSITORY_DIRECTORY, Localnet, Validator, wait_until
from stream_recording import record_streams

CHECKER_JOB_COUNT = 2
MAX_CHECKER_STEP_COUNT = 4  # At a time.
DAMAGED_BYTE_COUNT = 64
FOLLOWER_DIRECTORY_NAME = "follower"
RAPID_RESTART_COUNT = 12
MAX_RAPID_RESTART_GAP_S = 0.3
# Short, so that requests expire during a quorum loss.
REQUEST_LIFETIME_MS = 3000
# Small files and frequent snapshots, so that short runs also seal segments, download snapshots and backfill.
SMALL_STORAGE_ARGUMENTS = (
    *("--set", "storage.segment_bytes=1048576", "--set", "storage.snapshot_interval_bytes=1048576"),
    *("--set", "storage.snapshot_period_s=1", "--set", "sync.snapshot_sync_gap_bytes=1048576"),
)


def has_locked(validator: Validator, height: int) -> bool:
    return bool(validator.fetch_json("/v1/status")["locked_height"] >= height)


class FaultRun:
    """The last `liar_count` validators run `furrow-liar`, and every second validator verifies with libsodium.

    Each fault method returns when all validators vote again. Liars count among the f validators that it may stop.
    The validators in `protected` are paused instead of killed, except by `kill_all_validators`.
    A follower takes a share of the load, and streams are recorded from it and from the honest validators.
    """

    def __init__(
        self, localnet: Localnet, seed: int, rate: int, liar_count: int = 0, protected: Iterable[int] = ()
    ) -> None:
        """`localnet` admits the follower whose directory, FOLLOWER_DIRECTORY_NAME, is beside its own."""
        self.localnet = localnet
        self.validators = localnet.validators
        self.random = random.Random(seed)
        self.checker_job_count = CHECKER_JOB_COUNT
        self.max_faulty_count = (len(self.validators) - 1) // 3
        self.honest = self.validators[: len(self.validators) - liar_count]
        self.liars = self.validators[len(self.honest) :]
        self.protected = [self.validators[index] for index in protected]
        self.history_file = localnet.directory / "load.history"
        self.faults_file = localnet.directory / "faults.jsonl"
        self.faults_file.touch()
        self.summary_directory = localnet.directory / "summaries"
        self.checker_executor = localnet.resources.enter_context(ThreadPoolExecutor(MAX_CHECKER_STEP_COUNT))
        self.checker_steps: list[Future[Any]] = []
        for validator in self.validators[1::2]:
            validator.command = [*validator.command, "--set", "signatures.use_vector_kernel=false"]
            validator.restart_process()
        self.wait_for_progress(self.validators)
        follower_directory = localnet.directory.with_name(FOLLOWER_DIRECTORY_NAME)
        self.follower = localnet.resources.enter_context(
            start_follower(localnet, follower_directory, range(len(self.honest)))
        )
        self.nodes = [*self.validators, self.follower]
        self.endpoints = ",".join(node.api_url for node in self.nodes)
        load_arguments = (
            *("--history-file", self.history_file, "--request-lifetime-ms", REQUEST_LIFETIME_MS),
            *("--endpoints", self.endpoints, *["--tolerate-lies"] * bool(self.liars)),
        )
        self.load = BackgroundLoad(localnet, *load_arguments, rate=rate)
        self.streams_file = localnet.directory / "streams.history"
        self.stream_recording = localnet.resources.enter_context(ExitStack())
        self.stream_recording.enter_context(record_streams([*self.honest, self.follower], self.streams_file))
        for liar in self.liars:
            liar.restart_as_liar("--seed", seed, "--lie-percent", 50)

    def record_fault(self, **fields: object) -> None:
        with self.faults_file.open("a") as file:
            print(json.dumps(fields), file=file)

    def run_checker(self, step: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        options: list[object] = ["--genesis", self.localnet.genesis_file]
        if step != "verdict":
            options += ["--output-directory", self.summary_directory, "--jobs", self.checker_job_count]
        if step != "disk":
            options += ["--faulty", ",".join(str(self.validators.index(liar)) for liar in self.liars)]
        if step in ("history", "streams", "chain"):
            options += ["--endpoints", self.endpoints]
        command = [sys.executable, "-m", "tools.checker", step, *map(str, (*options, *arguments))]
        result = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, capture_output=True, text=True)
        assert not result.stderr, result.stderr
        return result

    def summarize_disks(self, label: str, validators: list[Validator]) -> None:
        """Reads copies of the stopped validators' disks in the background, so that a long chain delays no fault."""
        time_s = time.time()
        directory = self.localnet.directory / f"disks-{time_s}"
        disks = []
        for index in map(self.nodes.index, validators):
            disks.append(f"{index}={shutil.copytree(self.nodes[index].data_directory, directory / str(index))}")

        def summarize_copies() -> None:
            self.run_checker("disk", "--label", label, "--copy-time-s", time_s, *disks)
            shutil.rmtree(directory)

        self.checker_steps.append(self.checker_executor.submit(summarize_copies))
        for step in self.checker_steps[:-MAX_CHECKER_STEP_COUNT]:
            step.result()

    def wait_for_progress(self, validators: list[Validator]) -> None:
        """Waits until the honest ones of `validators` have voted, which raises their lock, and committed new blocks."""
        honest = [validator for validator in validators if validator in self.honest]
        for validator in honest:
            validator.wait_until_ready()
        height = max(validator.fetch_json("/v1/status")["current_height"] for validator in honest) + PIPELINE_DEPTH
        for validator in honest:
            wait_until(partial(has_locked, validator, height), f"{validator.api_url} locks height {height}")
            validator.wait_until_ready(height + PIPELINE_DEPTH)

    def list_others(self, excluded: list[Validator]) -> list[Validator]:
        return [validator for validator in self.validators if validator not in excluded]

    def choose_targets(self, count: int) -> list[Validator]:
        """Returns the liars and then random honest validators."""
        candidates = [validator for validator in self.honest if validator not in self.protected]
        return self.liars + self.random.sample(candidates, count - len(self.liars))

    def choose_honest_target(self) -> Validator:
        assert len(self.liars) < self.max_faulty_count
        return self.choose_targets(len(self.liars) + 1)[-1]

    def restart_validators(self, validators: list[Validator]) -> None:
        for validator in validators:
            if validator in self.honest:
                self.record_fault(kind="restart", validator=self.validators.index(validator), start_s=time.time())
            validator.restart_process()
        self.wait_for_progress(self.validators)

    def stop_temporarily(self, targets: list[Validator], is_killed: bool) -> None:
        for target in targets:
            target.send_signal(signal.SIGKILL if is_killed else signal.SIGSTOP)
        self.wait_for_progress(self.list_others(targets))
        for target in targets:
            target.resume_process()
        self.restart_validators(targets if is_killed else [])

    def get_leader(self) -> Validator:
        return self.validators[self.honest[0].fetch_json("/v1/status")["leader"]]

    def kill_leader(self) -> None:
        leader = self.get_leader()
        self.stop_temporarily([leader], is_killed=leader not in self.protected)

    def pause_leader(self) -> None:
        self.stop_temporarily([self.get_leader()], is_killed=False)

    def kill_max_faulty(self) -> None:
        self.stop_temporarily(self.choose_targets(self.max_faulty_count), is_killed=True)

    def lose_quorum(self, duration_s: float, is_killed: bool) -> None:
        """Stops f + 1 validators, and heals with exactly a quorum. A paused validator's sockets stay open."""
        *still_stopped, first_restored = targets = self.choose_targets(self.max_faulty_count + 1)
        injected_s = time.time()
        for target in targets:
            target.kill_process() if is_killed else target.pause_process()
        start_s = end_s = time.time()
        wait_until(lambda: is_killed or all(map(Validator.is_paused, targets)), "the validators are paused")
        # A SIGCONT from outside this run ends the loss early.
        while (now_s := time.time()) < start_s + duration_s and (is_killed or all(map(Validator.is_paused, targets))):
            end_s = now_s
            time.sleep(POLL_INTERVAL_S)
        self.record_fault(kind="quorum_loss", injected_s=injected_s, start_s=start_s, end_s=end_s)
        first_restored.restart_process() if is_killed else first_restored.resume_process()
        self.wait_for_progress(self.list_others(still_stopped))
        wait_for_new_trade(first_restored)
        for target in still_stopped:
            target.resume_process()
        self.restart_validators(still_stopped if is_killed else [])

    def kill_all_validators(self) -> None:
        injected_s = time.time()
        for validator in self.validators:
            validator.send_signal(signal.SIGKILL)
        for validator in self.validators:
            validator.kill_process()
        start_s = time.time()
        self.summarize_disks(f"all-killed-{start_s:.0f}", self.validators)
        self.record_fault(kind="quorum_loss", injected_s=injected_s, start_s=start_s, end_s=time.time())
        self.restart_validators(self.validators)

    def restart_rapidly(self) -> None:
        """Restarts random validators, also while they or others are still recovering. The quorum comes and goes."""
        injected_s = time.time()
        for target in self.random.choices(self.list_others(self.protected), k=RAPID_RESTART_COUNT):
            target.restart_process()
            time.sleep(self.random.uniform(0, MAX_RAPID_RESTART_GAP_S))
        end_s = time.time()
        self.record_fault(kind="quorum_loss", injected_s=injected_s, start_s=end_s, end_s=end_s)
        self.wait_for_progress(self.validators)

    def retire_disk(self, target: Validator) -> None:
        target.kill_process()
        self.summarize_disks("retired", [target])

    def restart_with_empty_disk(self) -> None:
        target = self.choose_honest_target()
        self.retire_disk(target)
        shutil.rmtree(target.data_directory)
        for _ in range(self.random.randrange(4)):  # Interrupts the download.
            target.restart_process()
            time.sleep(self.random.uniform(0, 2 * MAX_RAPID_RESTART_GAP_S))
        self.restart_validators([target])

    def restart_with_old_disk(self) -> None:
        target = self.choose_honest_target()
        backup_directory = target.data_directory.with_name("backup")
        target.kill_process()
        shutil.copytree(target.data_directory, backup_directory)
        self.restart_validators([target])
        self.retire_disk(target)
        shutil.rmtree(target.data_directory)
        backup_directory.rename(target.data_directory)
        self.restart_validators([target])

    def restart_with_damaged_disk(self) -> None:
        """Overwrites bytes in three random files of storage and one of the index, and truncates the newest log."""
        target = self.choose_honest_target()
        self.retire_disk(target)
        paths = sorted(path for path in target.data_directory.rglob("*") if path.is_file() and path.stat().st_size > 0)
        storage_paths = [path for path in paths if path.parent == target.data_directory]
        index_paths = [path for path in paths if path not in storage_paths]
        for path in self.random.choices(storage_paths, k=3) + index_paths[-1:]:
            with path.open("r+b") as file:
                file.seek(self.random.randrange(path.stat().st_size))
                file.write(self.random.randbytes(DAMAGED_BYTE_COUNT))
        with max(target.data_directory.glob("*.log")).open("r+b") as file:
            file.truncate(self.random.randint(0, file.seek(0, 2)))
        self.restart_validators([target])

    def fill_disk(self) -> None:
        """First the free space is below the threshold for new orders. Then writes fail, through a file size limit."""
        target = self.choose_honest_target()
        command = target.command
        threshold = f"storage.nearly_full_free_bytes={2**50}"
        target.command = ["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh", *command, "--set", threshold]
        target.restart_process()
        target.command = command

        def is_refusing() -> bool:
            return (target.try_fetch_json("/v1/status") or {}).get("refusal") == "disk_full"

        wait_until(is_refusing, f"{target.api_url} refuses orders with disk_full")
        self.wait_for_progress(self.list_others([target]))
        limit_bytes = target.log_file.stat().st_size + 4096
        resource.prlimit(target.pid, resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes))
        wait_until(lambda: not target.is_running(), f"{target.api_url} stops after a failed write")
        self.restart_validators([target])

    def check_promises(self) -> dict[str, str]:
        """Ends the load and asserts that the checker finds no violation. Returns each promise's line of the report."""
        wait_for_new_trade(self.honest[0])
        self.load.stop_load()
        self.stream_recording.close()
        assert all(validator.is_running() for validator in self.honest)
        self.follower.wait_until_ready(self.honest[0].get_committed_height())
        disks = (f"{index}={node.data_directory}" for index, node in enumerate(self.nodes))
        steps = [("chain",), ("streams", self.streams_file), ("history", self.history_file), ("disk", *disks)]
        self.checker_steps += [self.checker_executor.submit(self.run_checker, *step) for step in steps]
        for step in self.checker_steps:
            step.result()
        result = self.run_checker("verdict", "--faults", self.faults_file, self.summary_directory)
        print(result.stdout)
        assert result.returncode == 0, result.stdout
        return dict(line.split(maxsplit=1) for line in result.stdout.splitlines())
