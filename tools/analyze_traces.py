"""Merges the trace files of all validators, and explains the typical and the slowest requests and rounds by stage.

docs/tracing.md describes the events and the output. All times are in ms.
"""

import argparse
import bisect
import lzma
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

CLOCK_ITERATION_COUNT = 8


class Event(NamedTuple):
    time: float
    validator: int
    peer: int
    value: int


# A block's events are found by its height, and a request's by its value.
Events = defaultdict[str, defaultdict[int, list[Event]]]


@dataclass
class Timeline:
    """When one request or round ended each stage. The first entry is its start."""

    stage_ends: dict[str, float]
    labels: dict[str, object]

    def get_start(self) -> float:
        return next(iter(self.stage_ends.values()))

    def compute_total(self) -> float:
        return next(reversed(self.stage_ends.values())) - self.get_start()

    def compute_durations(self) -> dict[str, float]:
        return {stage: end - start for (_, start), (stage, end) in pairwise(self.stage_ends.items())}


def read_events(paths: Iterable[Path]) -> Events:
    """Ignores an unterminated last line, which a running or killed node can leave."""
    events: Events = defaultdict(lambda: defaultdict(list))
    for path in paths:
        content = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
        for number, line in enumerate(content.decode("utf-8-sig", "replace").split("\n")[:-1], start=1):
            try:
                time, validator, name, height, peer, value = line.split()
                event = Event(float(time), int(validator), int(peer), int(value))
                if name == "request_included":
                    events[name][event.value].append(event._replace(value=int(height)))
                else:
                    events[name][event.value if name.startswith("request_") else int(height)].append(event)
            except ValueError:
                if line.strip():
                    raise ValueError(f"{path}: line {number} is not a trace event: {line[:80]!r}") from None
    return events


def index_unrepeated_events(events: list[Event]) -> dict[int, Event]:
    """Returns the event of each validator that has exactly one. A repeated message's arrival fits any departure."""
    counts = Counter(event.validator for event in events)
    return {event.validator: event for event in events if counts[event.validator] == 1}


def estimate_clock_offsets(events: Events) -> dict[int, float]:
    """Assumes that the fastest message between two validators takes equally long in both directions."""
    delays: dict[tuple[int, int], float] = {}
    for kind in ("proposal", "vote"):
        for height, arrivals in events[f"{kind}_received"].items():
            departures = index_unrepeated_events(events[f"{kind}_sent"][height])
            for arrival in arrivals:
                if departure := departures.get(arrival.peer):
                    link, delay = (arrival.peer, arrival.validator), arrival.time - departure.time
                    delays[link] = min(delay, delays.get(link, delay))
    # By validator, in ascending order of the round trip, which bounds the error: a peer, and the offset from its clock.
    samples: defaultdict[int, list[tuple[float, int, float]]] = defaultdict(list)
    for (peer, validator), delay in delays.items():
        if (reverse_delay := delays.get((validator, peer))) is not None:
            bisect.insort(samples[validator], (delay + reverse_delay, peer, (delay - reverse_delay) / 2))
    offsets = {max(samples, key=lambda validator: len(samples[validator]), default=0): 0.0}
    for _ in range(CLOCK_ITERATION_COUNT):
        for validator, peers in samples.items():
            if estimates := [offsets[peer] + offset for _, peer, offset in peers if peer in offsets]:
                offsets[validator] = statistics.median(estimates[: len(estimates) // 3 + 1])
    return offsets


class Trace:
    """The events of all validators on one clock. Those of a validator with an unknown clock offset are left out."""

    def __init__(self, events: Events) -> None:
        self.offsets = estimate_clock_offsets(events)
        self.events = events
        for by_key in events.values():
            for key, group in by_key.items():
                by_key[key] = sorted(
                    Event(time - self.offsets[validator], validator, peer, value)
                    for time, validator, peer, value in group
                    if validator in self.offsets
                )
        self.proposals = {
            height: event._replace(time=departures[0].time)
            for height, group in sorted(events["proposal_accepted"].items())
            for event in group
            if event.validator == event.peer and (departures := events["proposal_sent"][height])
        }
        # Pairs of a committed height and the height of the QC that commits it, in ascending order.
        self.commits = sorted((group[0].value, height) for height, group in events["certified"].items() if group)

    def get_event(self, name: str, key: int, validator: int) -> Event:
        """Returns the validator's first such event, or raises LookupError."""
        for event in self.events[name].get(key, ()):
            if event.validator == validator:
                return event
        raise LookupError(name)

    def build_request_timeline(self, key: int) -> Timeline:
        accepted = self.events["request_accepted"][key][0]
        entry = accepted.validator
        heights = [event.value for event in self.events["request_included"][key]]
        committed_heights = [height for height in heights if self.events["committed"].get(height)]
        height = committed_heights[0]
        proposal = self.proposals[height]
        broadcasts = [event for event in self.events["request_broadcast"][key] if event.time < proposal.time]
        sent = (broadcasts or self.events["request_sent"][key] or [accepted])[0]
        _, certified_height = self.commits[bisect.bisect_left(self.commits, (height, 0))]
        stage_ends = {
            "accepted": accepted.time,
            "until it is sent": sent.time,
            "until it is proposed": proposal.time,
            "until a QC commits it": self.events["certified"][certified_height][0].time,
            "until that QC arrives": self.get_event("certified", certified_height, entry).time,
            "until it is durable": self.get_event("committed", height, entry).time,
        }
        labels = {"route": "broadcast" if broadcasts else "inline", "entry validator": entry, "height": height}
        return Timeline(stage_ends, labels)

    def build_pending_timeline(self, key: int) -> Timeline:
        accepted = self.events["request_accepted"][key][0]
        entry, height = accepted.validator, self.events["request_included"][key][0].value
        stage_ends = {
            "accepted": accepted.time,
            "until it is proposed": self.proposals[height].time,
            "until the block is complete": self.get_event("payload_complete", height, entry).time,
            "checks and execution": self.get_event("executed", height, entry).time,
        }
        return Timeline(stage_ends, {"entry validator": entry})

    def build_round_timeline(self, height: int) -> Timeline:
        """Follows the last vote that reached the next leader before it had the QC."""
        proposal, next_proposal = self.proposals[height], self.proposals[height + 1]
        certified = self.get_event("certified", height, next_proposal.validator)
        votes = self.events["vote_received"][height]
        vote = [vote for vote in votes if vote.validator == certified.validator and vote.time <= certified.time][-1]
        is_own = vote.peer == proposal.validator
        arrival = proposal if is_own else self.get_event("proposal_received", height, vote.peer)
        stage_ends = {
            "proposed": proposal.time,
            "proposal to the relay": self.get_event("proposal_sent", height, arrival.peer).time,
            "proposal to the voter": arrival.time,
            "proposal check": self.get_event("proposal_accepted", height, vote.peer).time,
            "wait for the payload": self.get_event("payload_complete", height, vote.peer).time,
            "wait for execution": self.get_event("fsync_requested", height, vote.peer).time,
            "fsync": self.get_event("vote_sent", height, vote.peer).time,
            "vote to the leader": vote.time,
            "vote check": certified.time,
            "pacing": self.get_event("payload_requested", height + 1, certified.validator).time,
            "payload selection": next_proposal.time,
        }
        size = f"below {2 ** (proposal.value // 1024).bit_length()} KiB"
        return Timeline(stage_ends, {"leader": proposal.validator, "last voter": vote.peer, "block": size})


def build_timelines(trace: Trace) -> Iterator[tuple[str, list[Timeline]]]:
    """Skips each request or round that lacks an event, as those at the ends of a trace do."""
    for title, keys, build_timeline in (
        ("committed requests", list(trace.events["request_accepted"]), trace.build_request_timeline),
        ("pending results", list(trace.events["request_accepted"]), trace.build_pending_timeline),
        ("rounds", list(trace.proposals), trace.build_round_timeline),
    ):
        timelines = []
        for key in keys:
            try:
                timelines.append(build_timeline(key))
            except LookupError:
                continue
        yield f"{len(timelines)} of {len(keys)} {title}", sorted(timelines, key=Timeline.compute_total)


def format_shares(values: Iterable[object]) -> str:
    counts = Counter(values)
    return ", ".join(f"{value} ({count / counts.total():.0%})" for value, count in counts.most_common(4))


def print_stages(title: str, timelines: list[Timeline]) -> None:
    """`timelines` is in ascending order of the total time."""
    count = len(timelines)
    groups = {
        "all": timelines,
        "median": timelines[count * 45 // 100 : count * 55 // 100 + 1],
        "slowest 1%": timelines[count * 99 // 100 :],
    }
    p50, p99 = (timelines[count * percent // 100].compute_total() for percent in (50, 99))
    print(f"\n{title}: p50 {p50:.1f}, p99 {p99:.1f} ms")
    print(f"  {'mean ms':28}", *(f"{name:>10}" for name in groups))
    durations = [[timeline.compute_durations() for timeline in group] for group in groups.values()]
    for stage in durations[0][0]:
        print(f"  {stage:28}", *(f"{statistics.fmean(row[stage] for row in rows):10.2f}" for rows in durations))
    for label in timelines[0].labels:
        for name in ("all", "slowest 1%"):
            print(f"  {label}, {name}: {format_shares(timeline.labels[label] for timeline in groups[name])}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", nargs="+", type=Path, help="trace files, which may be compressed with xz")
    try:
        trace = Trace(read_events(parser.parse_args().traces))
    except (OSError, ValueError, lzma.LZMAError) as error:
        sys.exit(f"error: {error}")
    if len(trace.offsets) < 2:
        sys.exit("error: expected the traces of at least two validators that exchanged proposals and votes")
    spread = max(trace.offsets.values()) - min(trace.offsets.values())
    print(f"{len(trace.offsets)} validators, whose clocks differ by up to {spread:.1f} ms")
    print("heights after which a validator timed out:", sorted(trace.events["timeout_sent"]))
    for title, timelines in build_timelines(trace):
        if timelines:
            print_stages(title, timelines)


if __name__ == "__main__":
    main()
