"""Injects random faults into a localnet under load, reports memory over time, and runs the independent checker.

Validator 0 is killed only by the first and the last fault, so that its memory shows a leak.
"""

import argparse
import csv
import os
import statistics
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from functools import partial
from pathlib import Path

from fault_run import FOLLOWER_DIRECTORY_NAME, FaultRun
from follower_node import create_follower_key
from localnet import Localnet

SAMPLE_INTERVAL_S = 5
REPORT_PERIOD_COUNT = 12
QUORUM_LOSS_DURATIONS_S = (2, 5, 30)
STORAGE_SETTINGS = (
    "storage.segment_bytes=16777216",
    "storage.snapshot_interval_bytes=16777216",
    "storage.snapshot_period_s=5",
    "sync.snapshot_sync_gap_bytes=8388608",
)


def read_resident_mib(pid: int) -> float:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(status["VmRSS"].split()[0]) / 1024


def sample_memory(run: FaultRun, path: Path, stop_event: threading.Event) -> None:
    start_s = time.monotonic()
    with path.open("w", buffering=1) as file:
        while not stop_event.wait(SAMPLE_INTERVAL_S):
            for index, validator in enumerate(run.honest):
                with suppress(OSError, KeyError):  # The validator is down.
                    print(f"{time.monotonic() - start_s:.0f},{index},{read_resident_mib(validator.pid):.1f}", file=file)


def print_memory_report(path: Path, duration_s: float) -> None:
    period_s = duration_s / REPORT_PERIOD_COUNT
    periods: defaultdict[int, list[tuple[int, float]]] = defaultdict(list)
    for time_s, index, resident_mib in csv.reader(path.read_text().splitlines()):
        periods[int(float(time_s) // period_s)].append((int(index), float(resident_mib)))
    print("from_s  validator_0_median_mib  all_median_mib  all_max_mib")
    for period, samples in sorted(periods.items()):
        first_mib = statistics.median([size for index, size in samples if index == 0] or [0])
        sizes_mib = [size for _, size in samples]
        print(f"{period * period_s:6.0f}{first_mib:24.0f}{statistics.median(sizes_mib):16.0f}{max(sizes_mib):13.0f}")


def inject_random_faults(run: FaultRun, duration_s: float, max_gap_s: float) -> Counter[str]:
    def lose_quorum(is_killed: bool) -> None:
        run.lose_quorum(run.random.choice(QUORUM_LOSS_DURATIONS_S), is_killed)

    methods = [run.kill_max_faulty, run.restart_rapidly]
    if len(run.liars) < run.max_faulty_count:
        methods += [run.kill_leader, run.pause_leader, run.fill_disk]
        methods += [run.restart_with_old_disk, run.restart_with_empty_disk, run.restart_with_damaged_disk]
    faults = {method.__name__: method for method in methods}
    faults |= {"pause_quorum": partial(lose_quorum, False), "kill_quorum": partial(lose_quorum, True)}
    fault_counts: Counter[str] = Counter()
    deadline_s = time.monotonic() + duration_s
    while time.monotonic() < deadline_s:
        time.sleep(run.random.uniform(0, max_gap_s))
        name = run.random.choice(sorted(faults))
        print(f"{time.time():.3f} {name}", flush=True)
        faults[name]()
        fault_counts[name] += 1
    return fault_counts


def run_soak() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the localnet and records")
    parser.add_argument("--duration-s", type=float, default=3600)
    parser.add_argument("--validators", type=int, default=7)
    parser.add_argument("--liars", type=int, default=1)
    parser.add_argument("--rate", type=int, default=1000, help="orders per second")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--max-gap-s", type=float, default=10, help="the longest time between two faults")
    parser.add_argument("--block-interval-ms", type=int, default=250)
    parser.add_argument("--checker-jobs", type=int, default=len(os.sched_getaffinity(0)), help="worker processes")
    parser.add_argument("--set", action="append", default=[], help="key=value for every node.toml")
    options = parser.parse_args()
    settings = [argument for setting in (*STORAGE_SETTINGS, *options.set) for argument in ("--set", setting)]
    sizes = {"validator_count": options.validators, "block_interval_ms": options.block_interval_ms}
    directory = options.directory.resolve()
    settings += create_follower_key(directory / FOLLOWER_DIRECTORY_NAME)
    with Localnet(directory / "localnet", *settings, **sizes) as localnet:
        run = FaultRun(localnet, options.seed, options.rate, liar_count=options.liars, protected=[0])
        run.checker_job_count = options.checker_jobs
        run.kill_all_validators()
        stop_event = threading.Event()
        memory_file = directory / "memory.csv"
        threading.Thread(target=sample_memory, args=(run, memory_file, stop_event), daemon=True).start()
        fault_counts = inject_random_faults(run, options.duration_s, options.max_gap_s)
        stop_event.set()
        run.kill_all_validators()
        print(dict(fault_counts))
        print_memory_report(memory_file, options.duration_s)
        run.check_promises()


if __name__ == "__main__":
    run_soak()
