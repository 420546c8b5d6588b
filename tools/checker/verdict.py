"""Merges the summaries of all steps, checks the promises that span them, and formats one verdict for each promise."""

import json
import math
import statistics
from array import array
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate
from operator import itemgetter
from pathlib import Path

from .codec import InvalidDataError, Record, require
from .history import INTERVAL_MS
from .proofs import Chain
from .summary import Promise, Summary

REFUSAL_BOUND_MS = 1000
RESUME_BOUND_MS = 5000
REJOIN_BOUND_MS = 30_000
# The label of a disk that was read before it was wiped, damaged or replaced by an older copy.
RETIRED_LABEL = "retired"


@dataclass(frozen=True)
class QuorumLoss:
    """No quorum was connected from `start_s` to `end_s`, and one was from `healed_s` on. All are Unix times.

    The injection of the fault began at `injected_s`.
    """

    injected_s: float
    start_s: float
    end_s: float
    healed_s: float


@dataclass(frozen=True)
class Restart:
    """The validator started at `start_s` and then ran, in a network with a quorum, at least until it voted."""

    validator: int
    start_s: float


Fault = QuorumLoss | Restart


def read_faults(path: Path) -> list[Fault]:
    faults: list[Fault] = []
    for line in filter(str.strip, path.read_text(encoding="utf-8-sig").splitlines()):
        try:
            fields = json.loads(line)
            if (kind := fields.pop("kind")) == "quorum_loss":
                faults.append(QuorumLoss(**{"injected_s": fields["start_s"], "healed_s": fields["end_s"]} | fields))
            else:
                require(kind == "restart", f"{path} has kind {kind!r}, expected quorum_loss or restart")
                faults.append(Restart(**fields))
        except (KeyError, TypeError, ValueError) as error:
            raise InvalidDataError(f"{path} has the invalid line {line!r}: {error!r}") from error
    return faults


@dataclass(frozen=True)
class _Disk:
    validator: int
    label: str
    time_s: float
    stored_heights: Sequence[int]  # Of the committed blocks that it holds completely.
    vote_times_ms: Sequence[int]  # Of the committed blocks at whose height it holds a vote, ascending.


class Verdict(Summary):
    def __init__(self, chain: Chain, summaries: Iterable[Summary], faulty: set[int], faults: list[Fault]) -> None:
        """In `summaries`, the chain step precedes the disks, so that each disk is reduced before the next is read."""
        super().__init__()
        self.chain = chain
        self.faulty = faulty
        self.measurements: defaultdict[Promise, list[str]] = defaultdict(list)
        self.chain_time_s = 0.0
        self.last_height = 0
        self.block_ids: dict[int, str] = {}
        self.header_hashes: dict[int, str] = {}  # Above last_height, those of the first disk that has the height.
        self.block_times_ms: dict[int, int] = {}
        self.disks: list[_Disk] = []
        self.histories: list[Record] = []
        for summary in summaries:
            self.add_summary(summary)
        require(self.chain_time_s, "no summary of the chain step is given")
        self.counters.update(chain_blocks=len(self.block_ids), disks=len(self.disks), histories=len(self.histories))
        self.intervals = sorted((row for step in self.histories for row in step["intervals"]), key=itemgetter(0))
        self.check_heard_headers()
        self.check_disk_copies()
        self.check_signatures()
        losses = [fault for fault in faults if isinstance(fault, QuorumLoss)]
        self.check_quorum_losses(losses)
        self.check_progress(losses)
        self.check_restarts([fault for fault in faults if isinstance(fault, Restart)])

    def add_summary(self, summary: Summary) -> None:
        data = summary.data
        if data.get("validator") not in self.faulty:
            self.merge_evidence(summary)
        if data["step"] == "history":
            self.histories.append(data)
        elif data["step"] == "disk":
            self.add_disk(data)
        elif data["step"] == "chain":
            require(
                not self.chain_time_s and not self.disks, "expected one summary of the chain step, before the disks"
            )
            self.chain_time_s = data["time_s"]
            for height, block_id, header_hash, time_ms in data["headers"]:
                self.block_ids[height], self.header_hashes[height] = block_id, header_hash
                self.block_times_ms[height], self.last_height = time_ms, height

    def add_disk(self, data: Record) -> None:
        """Checks the common prefix: a header's hash covers its state hash and all earlier headers."""
        validator = data["validator"]
        self.count_checks(Promise.COMMON_PREFIX, len(data["committed_headers"]))
        for height, header_hash in data["committed_headers"]:
            if height > self.last_height:
                self.header_hashes.setdefault(height, header_hash)
            if header_hash != (expected := self.header_hashes.get(height)):
                message = (
                    f"validator {validator} committed header {header_hash} at height {height}, expected {expected}"
                )
                self.add_violation(Promise.COMMON_PREFIX, message)
        heights = array("Q", [height for height, block_id in data["blocks"] if self.block_ids.get(height) == block_id])
        vote_times_ms = array("Q", sorted(filter(None, map(self.block_times_ms.get, data["voted_heights"]))))
        self.disks.append(_Disk(validator, data["label"], data["time_s"], heights, vote_times_ms))

    def check_heard_headers(self) -> None:
        for history in self.histories:
            for height, header_hash, time_ms in history["heard_headers"]:
                if height > self.last_height and time_ms > self.chain_time_s * 1000:
                    raise InvalidDataError(f"the chain step began at {self.chain_time_s}, before {height} was heard")
                actual = self.header_hashes.get(height) if height <= self.last_height else None
                message = f"a client heard header {header_hash} at height {height}, where the chain has {actual}"
                self.check_promise(Promise.COMMITTED_IS_FINAL, actual == header_hash, message)

    def check_disk_copies(self) -> None:
        validator_disks = [disk for disk in self.disks if self.chain.is_validator(disk.validator)]
        for label in sorted({disk.label for disk in self.disks} - {RETIRED_LABEL}):
            time_s = min(disk.time_s for disk in self.disks if disk.label == label)
            heard = (row for history in self.histories for row in history["heard_headers"] if row[2] <= time_s * 1000)
            last_height = max((row[0] for row in heard), default=0)
            heights: defaultdict[int, set[int]] = defaultdict(set)
            for disk in validator_disks:
                if disk.label == label or (disk.label == RETIRED_LABEL and disk.time_s <= time_s):
                    heights[disk.validator].update(disk.stored_heights)
            copy_counts = Counter(height for stored_heights in heights.values() for height in stored_heights)
            checked_heights = [height for height in self.block_ids if height <= last_height]
            for height in checked_heights:
                # Nothing can make a faulty validator keep the copy that its vote claims.
                claimed_count = copy_counts[height] + sum(height not in heights[index] for index in self.faulty)
                message = f"{label}: block {height} is on {copy_counts[height]} disks, expected {self.chain.quorum}"
                self.check_promise(Promise.QUORUM_OF_DISKS, claimed_count >= self.chain.quorum, message)
            if checked_heights:
                min_count = min(copy_counts[height] for height in checked_heights)
                self.measurements[Promise.QUORUM_OF_DISKS].append(f"{label}: at least {min_count} copies")

    def check_signatures(self) -> None:
        statements: defaultdict[int, list[tuple[str, str, int]]] = defaultdict(list)
        for (height, block_id, vote_digest), mask in self.signers.items():
            statements[height].append((block_id, vote_digest, mask))
            self.count_checks(Promise.NO_DOUBLE_SIGNING, mask.bit_count())
        for height, entries in statements.items():
            conflict_mask = 0
            for index, (block_id, vote_digest, mask) in enumerate(entries):
                for other_id, other_digest, other_mask in entries[:index]:
                    if block_id != other_id or (vote_digest and other_digest):
                        conflict_mask |= mask & other_mask
            for validator in range(conflict_mask.bit_length()):
                if conflict_mask >> validator & 1 and validator in self.faulty:
                    self.counters["double_signatures_of_faulty_validators"] += 1
                elif conflict_mask >> validator & 1:
                    message = f"validator {validator} signed conflicting statements at height {height}"
                    self.add_violation(Promise.NO_DOUBLE_SIGNING, message)

    def check_quorum_losses(self, losses: list[QuorumLoss]) -> None:
        acceptance_durations_ms: list[float] = []
        for loss in losses:
            start_ms, end_ms = loss.start_s * 1000, loss.end_s * 1000
            last_acceptance_ms = 0
            for interval_ms, count, refused_count, accepted_ms, committed_ms in self.intervals:
                if not start_ms <= interval_ms < end_ms:
                    continue
                delay_ms = round(interval_ms - start_ms)
                description = f"a request sent {delay_ms} ms after the quorum loss at {loss.start_s}"
                self.counters["requests_refused_without_quorum"] += refused_count
                self.count_checks(Promise.NO_COMMIT_WITHOUT_QUORUM, count)
                if committed_ms and committed_ms < end_ms:
                    self.add_violation(Promise.NO_COMMIT_WITHOUT_QUORUM, f"{description} was committed")
                if accepted_ms and accepted_ms < end_ms:
                    last_acceptance_ms = delay_ms + INTERVAL_MS
                    if delay_ms >= REFUSAL_BOUND_MS:
                        self.add_violation(Promise.REFUSAL_WITHOUT_QUORUM, f"{description} was accepted")
                if delay_ms >= REFUSAL_BOUND_MS:
                    self.count_checks(Promise.REFUSAL_WITHOUT_QUORUM, count)
            if end_ms - start_ms > REFUSAL_BOUND_MS:
                acceptance_durations_ms.append(last_acceptance_ms)
        self.add_measurement(Promise.REFUSAL_WITHOUT_QUORUM, "losses, last acceptance", acceptance_durations_ms)

    def check_progress(self, losses: list[QuorumLoss]) -> None:
        """From each heal, and from each submission with a quorum, some newly sent request commits in time."""
        starts_ms = [row[0] for row in self.intervals]
        commit_times_ms: list[float] = [math.inf, *(row[4] or math.inf for row in reversed(self.intervals))]
        next_commits_ms = list(accumulate(commit_times_ms, lambda earliest, time_ms: min(earliest, time_ms)))[::-1]
        end_ms = max((history["end_ms"] for history in self.histories), default=0)

        def measure_delay_ms(from_ms: float) -> float:
            return next_commits_ms[bisect_left(starts_ms, from_ms)] - from_ms

        heal_delays_ms = []
        for loss in losses:
            delay_ms = measure_delay_ms(loss.healed_s * 1000)
            deadline_s = loss.healed_s + min(delay_ms, RESUME_BOUND_MS) / 1000
            if any(loss.healed_s < later.injected_s < deadline_s for later in losses):
                self.counters["heals_ended_by_the_next_loss"] += 1
                continue
            heal_delays_ms.append(delay_ms)
            message = f"the first new request committed {delay_ms:.0f} ms after the heal at {loss.healed_s}"
            self.check_promise(Promise.COMMITS_RESUME, delay_ms <= RESUME_BOUND_MS, message)
        self.add_measurement(Promise.COMMITS_RESUME, "heals", heal_delays_ms)
        delays_ms = []
        for start_ms in starts_ms:
            delay_ms = min(measure_delay_ms(start_ms), end_ms - start_ms)
            deadline_ms = start_ms + min(delay_ms, RESUME_BOUND_MS)
            if not any(start_ms < loss.healed_s * 1000 and loss.injected_s * 1000 < deadline_ms for loss in losses):
                delays_ms.append(delay_ms)
                message = f"no request that was sent after {start_ms} ms committed for {delay_ms:.0f} ms"
                self.check_promise(Promise.COMMITS_RESUME, delay_ms <= RESUME_BOUND_MS, message)
        self.add_measurement(Promise.COMMITS_RESUME, "intervals with a quorum", delays_ms)

    def check_restarts(self, restarts: list[Restart]) -> None:
        """A validator has rejoined at the time of the first new committed block for which its disk has its vote."""
        delays_ms = []
        for restart in restarts:
            start_ms = restart.start_s * 1000
            first_times_ms = (
                disk.vote_times_ms[index]
                for disk in self.disks
                if disk.validator == restart.validator
                and (index := bisect_left(disk.vote_times_ms, start_ms)) < len(disk.vote_times_ms)
            )
            delays_ms.append(min(first_times_ms, default=math.inf) - start_ms)
            message = f"validator {restart.validator} voted {delays_ms[-1]:.0f} ms after its start at {restart.start_s}"
            self.check_promise(Promise.REJOIN, delays_ms[-1] <= REJOIN_BOUND_MS, message)
        self.add_measurement(Promise.REJOIN, "restarts", delays_ms)

    def add_measurement(self, promise: Promise, subject: str, durations_ms: list[float]) -> None:
        if durations_ms:
            figures = f"median {statistics.median_high(durations_ms):.0f} ms, at most {max(durations_ms):.0f} ms"
            self.measurements[promise].append(f"{len(durations_ms):,} {subject}: {figures}")

    def list_violated_promises(self) -> list[Promise]:
        return [promise for promise in Promise if self.violation_counts[promise.value]]

    def format_report(self) -> str:
        lines = []
        for promise in Promise:
            check_count, violation_count = self.check_counts[promise.value], self.violation_counts[promise.value]
            status = f"{violation_count} VIOLATED" if violation_count else "holds" if check_count else "not exercised"
            details = "; ".join([f"{check_count:,} checks", *self.measurements[promise]])
            lines.append(f"{promise.value:26}{status:15}{details}")
            lines += [f"    {example}" for example in self.examples[promise.value]]
        lines.append(", ".join(f"{name} {count:,}" for name, count in sorted(self.counters.items())))
        return "\n".join(lines)
