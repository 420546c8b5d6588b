"""Checks what one client sent and received against the committed chain."""

import mmap
import re
import struct
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from multiprocessing.pool import Pool
from pathlib import Path
from typing import Any

from .cluster import Cluster, fetch_headers, get_address, get_worker_cluster, split_into_tasks, start_workers
from .codec import InvalidDataError, Record, convert_json, decode, decode_concatenation, require
from .events import has_sequence_numbers
from .proofs import get_expiry_ms, hash_header, list_request_ids
from .schema import ENUMERATIONS, VARIANTS
from .summary import Promise, Summary, shorten_digest

FILE_HEADER = b"furrow.history.v1\n"
RECORD_HEADER = struct.Struct("<BHqI")
SENT, RECEIVED, CONNECTED, DISCONNECTED = range(4)
CHUNK_BYTES = 8 << 20
# Requests are grouped into intervals of this length by the time of their first submission.
INTERVAL_MS = 50
# How many committed requests are queried again: so many spread over the history, and so many of the last.
QUERY_SAMPLE_COUNT = 200
FRAME_TYPES = VARIANTS["ServerFrame"].split()
ERROR_CODES = ENUMERATIONS["ErrorCode"].split()
REQUEST_ID_PATTERN = re.compile(r"request ([0-9a-f]{48})")
MAX_QUOTED_FRAME_COUNT = 20


@contextmanager
def map_history(path: Path) -> Iterator[mmap.mmap]:
    with path.open("rb") as file:
        require(file.read(len(FILE_HEADER)) == FILE_HEADER, f"{path} does not start with {FILE_HEADER!r}")
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
            yield content


def read_records(content: bytes | mmap.mmap, offset: int = 0) -> Iterator[tuple[int, int, int, int, int]]:
    """Yields kind, endpoint index, Unix time in ms, and the payload's begin and end. Drops a truncated last record."""
    while offset + RECORD_HEADER.size <= len(content):
        kind, endpoint, time_us, size = RECORD_HEADER.unpack_from(content, offset)
        offset += RECORD_HEADER.size + size
        if offset <= len(content):
            yield kind, endpoint, time_us // 1000, offset - size, offset


@dataclass
class _Observations:
    """The verified content of one chunk. Of faulty validators' frames, only those with valid proofs are kept."""

    summary: Summary = field(default_factory=Summary)
    submissions: list[tuple[int, list[bytes]]] = field(default_factory=list)  # With the time in ms.
    acceptances: list[tuple[int, list[bytes]]] = field(default_factory=list)  # With the time in ms.
    commits: list[tuple[int, int, str, list[bytes]]] = field(default_factory=list)  # Time, height, header hash.
    refused_ids: list[bytes] = field(default_factory=list)
    expired_ids: list[bytes] = field(default_factory=list)
    pending_blocks: list[tuple[int, int, bytes, int]] = field(default_factory=list)  # Validator, height, id, time.
    retractions: list[tuple[int, bytes]] = field(default_factory=list)  # Validator, block id.

    def add_server_frame(self, cluster: Cluster, validator: int, time_ms: int, frame: Record) -> None:
        kind = frame["type"]
        if kind == "CommittedFrame":
            self.summary.count_checks(Promise.VALID_PROOFS)
            header = cluster.chain.verify_committed_frame(frame)
            self.summary.add_certificate(cluster.chain, frame["finality"]["certificate"])
            self.commits.append((time_ms, header["height"], shorten_digest(hash_header(header)), frame["request_ids"]))
        elif kind == "FinalityFrame":
            self.summary.count_checks(Promise.VALID_PROOFS)
            cluster.chain.verify_finality(frame["finality"])
            self.summary.add_certificate(cluster.chain, frame["finality"]["certificate"])
        elif validator in cluster.faulty:
            return
        elif kind == "AcceptedFrame":
            # A follower also answers so for a request whose upstream has failed, with or without a quorum.
            if cluster.chain.is_validator(validator):
                self.acceptances.append((time_ms, frame["request_ids"]))
        elif kind == "RefusedFrame":
            self.refused_ids += frame["request_ids"]
            self.summary.counters[f"refused_{ERROR_CODES[frame['code']]}"] += len(frame["request_ids"])
        elif kind == "ExpiredFrame":
            self.expired_ids += frame["request_ids"]
        elif kind == "RetractedFrame":
            self.retractions.append((validator, frame["block_id"]))
        elif kind == "PendingFrame":
            self.pending_blocks.append((validator, frame["height"], frame["block_id"], time_ms))
            for receipt in decode_concatenation("Receipt", frame["receipts"]):
                is_numbered = any(map(has_sequence_numbers, decode_concatenation("Event", receipt["encoded_events"])))
                message = f"validator {validator} sent sequence numbers pending at height {frame['height']}"
                self.summary.check_promise(Promise.PENDING_IS_LABELLED, not is_numbered, message)


def _read_chunk(path: Path, validators: dict[int, int], chunk: tuple[int, int]) -> _Observations:
    cluster = get_worker_cluster()
    observations = _Observations()
    with path.open("rb") as file:
        file.seek(chunk[0])
        content = file.read(chunk[1] - chunk[0])
    for kind, endpoint, time_ms, begin, end in read_records(content):
        if kind == SENT:
            requests = decode("ClientFrame", content[begin:end]).get("requests", [])
            observations.submissions.append((time_ms, list(map(cluster.chain.compute_request_id, requests))))
        elif kind == RECEIVED:
            validator = validators[endpoint]
            try:
                observations.add_server_frame(cluster, validator, time_ms, decode("ServerFrame", content[begin:end]))
            except InvalidDataError as error:
                if validator in cluster.faulty:
                    observations.summary.counters["invalid_frames_of_faulty_validators"] += 1
                else:
                    message = f"validator {validator} sent an invalid frame at {time_ms} ms: {error}"
                    observations.summary.add_violation(Promise.VALID_PROOFS, message)
    return observations


def _fetch_executed_ids(headers: list[Record]) -> tuple[list[tuple[bytes, int]], Summary]:
    """Returns each id with its height."""
    summary = Summary()
    return [
        (request_id, header["height"])
        for header in headers
        for request_id in list_request_ids(get_worker_cluster().fetch_receipts(summary, header) or b"")
    ], summary


def _query_request(request_id: bytes, height: int) -> Summary:
    cluster = get_worker_cluster()
    summary = Summary()
    answer = "unknown"
    for validator in cluster.list_sources(request_id[0]):
        frame = cluster.fetch_json(validator, f"/v1/requests/{request_id.hex()}")
        if frame and frame["type"] != "unknown":
            answer = f"{frame['type']} by validator {validator}"
            try:
                proof = convert_json("CommittedFrame", frame | {"request_ids": [request_id]})
                answer = f"height {cluster.chain.verify_committed_frame(proof)['height']}"
            except InvalidDataError as error:
                answer += f" ({error})"
            break
    message = f"request {request_id.hex()} was committed at height {height} and is now reported as {answer}"
    summary.check_promise(Promise.SERVED_AGAIN, answer == f"height {height}", message)
    return summary


class _HistoryCheck:
    def __init__(self, cluster: Cluster, pool: Pool) -> None:
        self.cluster = cluster
        self.pool = pool
        self.summary = Summary()
        self.send_times_ms: dict[bytes, int] = {}
        # Submissions minus refusals by honest validators.
        self.unrefused_counts: Counter[bytes] = Counter()
        self.committed_heights: dict[bytes, int] = {}
        self.expired_ids: set[bytes] = set()
        self.header_times_ms: dict[tuple[int, str], int] = {}  # When each (height, header hash) was first heard.
        self.acceptances: list[tuple[int, list[bytes]]] = []
        self.commits: list[tuple[int, list[bytes]]] = []
        self.pending_times_ms: dict[tuple[int, int, bytes], int] = {}
        self.retractions: set[tuple[int, bytes]] = set()
        self.disconnect_times_ms: dict[int, int] = {}
        self.end_ms = 0

    def split_file(self, path: Path) -> tuple[dict[int, int], list[tuple[int, int]]]:
        """Returns the validator of each endpoint index, and the byte ranges of the chunks."""
        validators: dict[int, int] = {}
        chunks = []
        chunk_begin = end = len(FILE_HEADER)
        with map_history(path) as content:
            for kind, endpoint, time_ms, begin, end in read_records(content, chunk_begin):
                self.end_ms = time_ms
                if kind == CONNECTED:
                    address = get_address(content[begin:end].decode())
                    require(address in self.cluster.addresses, f"{address} of {path} is not among the endpoints")
                    validators[endpoint] = self.cluster.addresses.index(address)
                elif kind == DISCONNECTED:
                    self.disconnect_times_ms[validators[endpoint]] = time_ms
                if end - chunk_begin >= CHUNK_BYTES:
                    chunks.append((chunk_begin, end))
                    chunk_begin = end
        return validators, [*chunks, (chunk_begin, end)]

    def add_observations(self, observations: _Observations) -> None:
        self.summary.merge_evidence(observations.summary)
        for time_ms, request_ids in observations.submissions:
            self.unrefused_counts.update(request_ids)
            for request_id in request_ids:
                self.send_times_ms.setdefault(request_id, time_ms)
        self.unrefused_counts.subtract(observations.refused_ids)
        self.expired_ids.update(observations.expired_ids)
        self.acceptances += observations.acceptances
        self.retractions.update(observations.retractions)
        for validator, height, block_id, time_ms in observations.pending_blocks:
            self.pending_times_ms.setdefault((validator, height, block_id), time_ms)
        for time_ms, height, header_hash, request_ids in observations.commits:
            self.header_times_ms.setdefault((height, header_hash), time_ms)
            self.commits.append((time_ms, request_ids))
            for request_id in request_ids:
                if (first_height := self.committed_heights.setdefault(request_id, height)) != height:
                    message = f"request {request_id.hex()} was committed at heights {first_height} and {height}"
                    self.summary.add_violation(Promise.AT_MOST_ONCE, message)

    def fetch_executed_heights(self, headers: list[Record]) -> dict[bytes, int]:
        """Returns the height at which each request of this history executed."""
        expiries_ms = [get_expiry_ms(request_id) for request_id in self.send_times_ms] or [0]
        first_ms = min(expiries_ms) - self.cluster.chain.genesis["max_request_lifetime_ms"]
        # Blocks outside the requests' lifetimes cannot execute them, which the replay checks.
        last_ms = max(expiries_ms)
        headers = [header for header in headers if first_ms <= header["time_ms"] <= last_ms]
        executed_heights: dict[bytes, int] = {}
        for executions, evidence in self.pool.imap(_fetch_executed_ids, split_into_tasks(headers)):
            self.summary.merge_evidence(evidence)
            for request_id, height in executions:
                if request_id in executed_heights:
                    message = f"request {request_id.hex()} executed again at height {height}"
                    self.summary.add_violation(Promise.AT_MOST_ONCE, message)
                if request_id in self.send_times_ms:
                    executed_heights[request_id] = height
        self.summary.count_checks(Promise.AT_MOST_ONCE, len(executed_heights))
        return executed_heights

    def check_outcomes(self, headers: list[Record]) -> None:
        executed_heights = self.fetch_executed_heights(headers)

        def check_heights(promise: Promise, status: str, expected_heights: dict[bytes, Any]) -> None:
            self.summary.count_checks(promise, len(expected_heights))
            for request_id, expected_height in expected_heights.items():
                if (height := executed_heights.get(request_id)) != expected_height:
                    message = f"request {request_id.hex()} was {status}; height {height}, expected {expected_height}"
                    self.summary.add_violation(promise, message)

        refused_ids = [request_id for request_id, count in self.unrefused_counts.items() if count <= 0]
        own_heights = {key: height for key, height in self.committed_heights.items() if key in self.send_times_ms}
        check_heights(Promise.COMMITTED_IS_FINAL, "committed", own_heights)
        check_heights(Promise.REFUSED_NEVER_EXECUTES, "refused", dict.fromkeys(refused_ids))
        check_heights(Promise.EXPIRED_NEVER_EXECUTES, "expired", dict.fromkeys(self.expired_ids))
        for request_id in self.expired_ids:
            if not headers or get_expiry_ms(request_id) > headers[-1]["time_ms"]:
                message = f"request {request_id.hex()} was reported as expired before any block reached its expiry"
                self.summary.add_violation(Promise.EXPIRED_NEVER_EXECUTES, message)
        self.summary.counters.update(
            requests_sent=len(self.send_times_ms),
            requests_committed=len(own_heights),
            requests_refused=len(refused_ids),
            requests_expired=len(self.expired_ids),
        )

    def check_retractions(self, headers: list[Record]) -> None:
        """A pending block that is not in the chain is retracted, unless the connection or the history ends first."""
        block_ids = {header["block_id"] for header in headers}
        last_heard_height = max(self.header_times_ms, default=(0, ""))[0]
        for (validator, height, block_id), time_ms in self.pending_times_ms.items():
            if block_id in block_ids or height > last_heard_height:
                continue
            self.summary.counters["pending_blocks_discarded"] += 1
            is_void = (validator, block_id) in self.retractions or self.disconnect_times_ms.get(validator, 0) >= time_ms
            message = f"validator {validator} did not retract the discarded block {block_id.hex()} of height {height}"
            self.summary.check_promise(Promise.PENDING_IS_LABELLED, is_void, message)

    def query_requests_again(self) -> None:
        committed = list(self.committed_heights.items())
        sample = dict(committed[:: len(committed) // QUERY_SAMPLE_COUNT + 1] + committed[-QUERY_SAMPLE_COUNT:])
        for evidence in self.pool.starmap(_query_request, sample.items()):
            self.summary.merge_evidence(evidence)

    def list_intervals(self) -> list[list[int | None]]:
        """Returns each interval's start, request count, refused count, earliest acceptance and earliest commit."""
        starts_ms = {key: time_ms - time_ms % INTERVAL_MS for key, time_ms in self.send_times_ms.items()}
        refused_counts = Counter(starts_ms.get(key) for key, count in self.unrefused_counts.items() if count <= 0)
        earliest_ms: defaultdict[int | None, list[int | None]] = defaultdict(lambda: [None, None])
        for column, answers in enumerate((self.acceptances, self.commits)):
            for time_ms, request_ids in reversed(answers):
                for start_ms in set(map(starts_ms.get, request_ids)):
                    earliest_ms[start_ms][column] = time_ms
        return [
            [start_ms, count, refused_counts[start_ms], *earliest_ms[start_ms]]
            for start_ms, count in sorted(Counter(starts_ms.values()).items())
        ]


def _quote_answers(path: Path, validators: dict[int, int], message: str) -> str:
    """Appends what the client heard about the request that `message` names, so that the summary explains itself."""
    if not (match := REQUEST_ID_PATTERN.search(message)):
        return message
    request_id = bytes.fromhex(match[1])
    with map_history(path) as content:
        answers = (
            f"{FRAME_TYPES[content[begin]]} of node {validators[endpoint]} at {time_ms} ms"
            for kind, endpoint, time_ms, begin, end in read_records(content, len(FILE_HEADER))
            if kind == RECEIVED and content.find(request_id, begin, end) >= 0 and content[begin] < len(FRAME_TYPES)
        )
        return "; ".join([message, *islice(answers, MAX_QUOTED_FRAME_COUNT)])


def summarize_history(cluster: Cluster, path: Path, worker_count: int) -> Summary:
    with start_workers(cluster, worker_count) as pool:
        check = _HistoryCheck(cluster, pool)
        validators, chunks = check.split_file(path)
        for observations in pool.imap(partial(_read_chunk, path, validators), chunks):
            check.add_observations(observations)
        headers = fetch_headers(cluster, pool, check.summary)
        check.check_outcomes(headers)
        check.check_retractions(headers)
        check.query_requests_again()
    for examples in check.summary.examples.values():
        examples[:] = [_quote_answers(path, validators, message) for message in examples]
    check.summary.data = {
        "step": "history",
        "end_ms": check.end_ms,
        "heard_headers": [[*key, time_ms] for key, time_ms in sorted(check.header_times_ms.items())],
        "intervals": check.list_intervals(),
    }
    return check.summary
