"""The command line. Exits with 1 if `verdict` finds a violation, and with 2 if the input is unusable."""

import argparse
import gc
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from .cluster import Cluster, parse_endpoints
from .codec import InvalidDataError, require
from .disk import summarize_disk
from .history import summarize_history
from .market_data import summarize_market_data
from .proofs import Chain
from .replay import summarize_chain
from .streams import summarize_streams
from .summary import Summary, read_summary
from .verdict import RETIRED_LABEL, Verdict, read_faults

SUMMARY_SUFFIX = ".summary.gz"
# Each step holds millions of objects. At the default threshold, garbage collection would dominate its time.
GC_ALLOCATION_THRESHOLD = 10_000_000


def parse_validators(text: str) -> set[int]:
    """Parses a list such as 3,67-99."""
    ranges = [part.split("-") for part in text.split(",") if part]
    return {index for bounds in ranges for index in range(int(bounds[0]), int(bounds[-1]) + 1)}


def parse_disk(text: str) -> tuple[int, Path]:
    index, directory = text.split("=", 1)
    return int(index), Path(directory)


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m tools.checker", description="Checks docs/guarantees.md.")
    commands = parser.add_subparsers(dest="step", required=True)
    disk = commands.add_parser("disk", help="summarize data directories")
    history = commands.add_parser("history", help="check client histories against a running cluster")
    streams = commands.add_parser("streams", help="check the files of stream_recorder against a running cluster")
    chain = commands.add_parser("chain", help="replay a running cluster's chain through the reference model")
    market_data = commands.add_parser("market-data", help="check candles, tickers and account histories")
    verdict = commands.add_parser("verdict", help="merge the summaries and print a verdict for each promise")
    for command in (disk, history, streams, chain, market_data, verdict):
        command.add_argument("--genesis", type=Path, required=True)
    for command in (disk, history, streams, chain, market_data):
        command.add_argument("--output-directory", type=Path, required=True)
        command.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="worker processes")
    for command in (history, streams, chain, market_data, verdict):
        command.add_argument("--faulty", type=parse_validators, default="", help="validators that lie, as in 3,67-99")
    for command in (history, streams, chain, market_data):
        help_text = "the API URLs of all validators in genesis order and then of any followers, or a file of them"
        command.add_argument("--endpoints", type=parse_endpoints, required=True, help=help_text)
    disk.add_argument("--label", default="final", help=f"names the moment; {RETIRED_LABEL} before a disk is replaced")
    disk.add_argument("--copy-time-s", type=float, help="if the directories are copies, the Unix time of the copy")
    disk.add_argument("disks", type=parse_disk, nargs="+", metavar="VALIDATOR=DATA_DIRECTORY")
    for command in (history, streams):
        command.add_argument("history_files", type=Path, nargs="+")
    verdict.add_argument("--faults", type=Path, help="JSON lines with the times of quorum losses and restarts")
    verdict.add_argument("summary_directories", type=Path, nargs="+", help="searched recursively")
    return parser


def write_summary(summary: Summary, chain: Chain, output_directory: Path, name: str) -> None:
    path = output_directory / f"{name}{SUMMARY_SUFFIX}"
    summary.write_file(path, chain)
    print(f"{path}: {path.stat().st_size} bytes, {summary.violation_counts.total()} violations", flush=True)


def run_step(options: argparse.Namespace) -> int:
    chain = Chain(options.genesis)
    if options.step == "verdict":
        paths = [path for directory in options.summary_directories for path in directory.rglob(f"*{SUMMARY_SUFFIX}")]
        require(len(options.faulty) <= len(chain.public_keys) - chain.quorum, "--faulty lists more than f validators")
        faults = read_faults(options.faults) if options.faults else []
        paths.sort(key=os.path.basename)  # The chain step's summary precedes those of the disks.
        verdict = Verdict(chain, (read_summary(path, chain) for path in paths), options.faulty, faults)
        print(verdict.format_report())
        return 1 if verdict.list_violated_promises() else 0
    if options.step == "disk":
        with ProcessPoolExecutor(min(options.jobs, len(options.disks))) as executor:
            summarize_directory = partial(summarize_disk, chain, options.label, copy_time_s=options.copy_time_s)
            for summary in executor.map(summarize_directory, *zip(*options.disks, strict=True)):
                name = "disk-{validator}-{label}-{time_s:.3f}".format_map(summary.data)
                write_summary(summary, chain, options.output_directory, name)
        return 0
    cluster = Cluster(chain, options.endpoints, options.faulty)
    if options.step == "chain":
        write_summary(summarize_chain(cluster, options.jobs), chain, options.output_directory, "chain")
    elif options.step == "market-data":
        write_summary(summarize_market_data(cluster, options.jobs), chain, options.output_directory, "market-data")
    else:
        summarize_file = summarize_history if options.step == "history" else summarize_streams
        for index, path in enumerate(options.history_files):
            summary = summarize_file(cluster, path, options.jobs)
            write_summary(summary, chain, options.output_directory, f"{options.step}-{index}-{path.name}")
    return 0


if __name__ == "__main__":
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    try:
        sys.exit(run_step(make_parser().parse_args()))
    except (InvalidDataError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
