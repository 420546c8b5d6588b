"""Plots reports of `furrow bench`: latency against load, or latency over time. Needs python3-matplotlib."""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt  # type: ignore

Report = dict[str, Any]


def compute_offered_rate(report: Report) -> float:
    """Returns thousands of orders per second."""
    return float(report["offered_count"] / report["measurement"]["duration_ms"])


def plot_against_load(axes: Any, reports: dict[Path, Report]) -> None:
    """Draws one pair of lines for each directory of reports, and marks the runs in which over 0.1% failed."""
    groups: dict[str, list[Report]] = defaultdict(list)
    for path, report in reports.items():
        groups[path.parent.name].append(report)
    for index, (name, group) in enumerate(groups.items()):
        group.sort(key=compute_offered_rate)
        rates = [compute_offered_rate(report) for report in group]
        for percentile, style in (("p99", "o-"), ("p50", "o--")):
            latencies = [report[f"committed_{percentile}_ms"] for report in group]
            axes.plot(rates, latencies, style, color=f"C{index}", label=f"{percentile}, {name}")
        for rate, report in zip(rates, group, strict=True):
            failed_share = 1 - report["committed_count"] / report["offered_count"]
            if failed_share > 0.001:
                position = (rate, report["committed_p99_ms"])
                axes.annotate(f"{failed_share:.1%} failed", position, xytext=(-30, 7), textcoords="offset points")
    axes.set_xlabel("Offered load, thousand orders/s")


def plot_over_time(axes: Any, reports: dict[Path, Report]) -> None:
    for index, (path, report) in enumerate(reports.items()):
        steps = report["time_series"]
        times_s = [step["time_ms"] / 1000 for step in steps]
        for percentile, style in (("p99", "-"), ("p50", "--")):
            label = f"{percentile}, {path.stem}"
            axes.plot(times_s, [step[f"{percentile}_ms"] for step in steps], style, color=f"C{index}", label=label)
    axes.set_xlabel("Scheduled send time, s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=("load", "time"))
    parser.add_argument("reports", nargs="+", type=Path)
    parser.add_argument("--output", required=True, type=Path)
    arguments = parser.parse_args()
    figure, axes = plt.subplots(figsize=(9, 4), layout="tight")
    plot_reports = plot_against_load if arguments.kind == "load" else plot_over_time
    plot_reports(axes, {path: json.loads(path.read_text()) for path in arguments.reports})
    axes.set_ylabel("Submit to verified commit, ms")
    axes.margins(x=0.1, y=0.12)
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend(loc="best")
    figure.savefig(arguments.output, dpi=100)


if __name__ == "__main__":
    main()
