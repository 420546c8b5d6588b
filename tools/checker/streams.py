"""Checks that recorded streams delivered each committed event exactly once and in order, across connections."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from .cluster import Cluster, fetch_headers, get_worker_cluster, split_into_tasks, start_workers
from .codec import InvalidDataError, Record, decode, decode_prefix, encode, require
from .events import Levels, has_sequence_numbers, list_account_stamps, list_events, sum_book_changes
from .history import FILE_HEADER, FRAME_TYPES, RECEIVED, SENT, map_history, read_records
from .proofs import verify_page
from .summary import Promise, Summary

MARKET_EVENT_TYPES = {
    "TradeStream": ("Fill",),
    "PriceStream": ("MarkPriceUpdated", "FundingApplied", "MarketStatusChanged"),
}


class _Delivery(NamedTuple):
    """A StreamFrame as it was received. Workers decode it."""

    payload: bytes
    endpoint: int
    time_ms: int
    needs_proof: bool

    def describe_mismatch(self, actual: object, expected: object) -> str:
        prefix, _ = decode_prefix("StreamFramePrefix", self.payload, 1)
        return f"endpoint {self.endpoint} sent {prefix} at {self.time_ms} ms with {actual}, expected {expected}"


# The selector, the account id and the frame, if any, of a stream that covered a height.
_Coverage = tuple[Record, int | None, _Delivery | None]
# A height, a market, the block's certified changes to its book, and those of the stream's frame, if any.
_BookUpdate = tuple[int, int, Levels, Levels | None]


def _list_differences(actual: Levels, expected: Levels) -> list[dict[tuple[int, int], int]]:
    """Returns both arguments without the levels in which they agree."""
    keys = sorted(key for key in actual.keys() | expected.keys() if actual[key] != expected[key])
    return [{key: levels[key] for key in keys} for levels in (actual, expected)]


@dataclass
class _Stream:
    """The frames so far covered the heights from 1 to `cursor` - 1."""

    selector: Record
    account_id: int | None = None
    cursor: int = 1
    has_proofs: bool = False  # In the current subscription.
    deliveries: dict[int, _Delivery] = field(default_factory=dict)  # By height.
    snapshots: defaultdict[int, list[tuple[int, Record]]] = field(default_factory=lambda: defaultdict(list))
    book: Levels = field(default_factory=Counter)
    undelivered_changes: list[Levels] = field(default_factory=list)  # Of each block since the last frame.

    def check_book(self, height: int, certified: Levels, delivered: Levels | None, summary: Summary) -> None:
        """Call it for each height with changes, a frame or a snapshot, in ascending order."""
        if any(certified.values()):
            self.book.update(certified)
            self.undelivered_changes.append(certified)
        for endpoint, snapshot in self.snapshots.get(height, ()):
            sides = enumerate((snapshot["bids"], snapshot["asks"]))
            book = Counter({(side, level["price"]): level["quantity"] for side, levels in sides for level in levels})
            actual, expected = _list_differences(book, self.book)
            message = f"endpoint {endpoint} gave {self.selector} at height {height} as {actual}, expected {expected}"
            summary.check_promise(Promise.COMPLETE_STREAMS, not actual, message)
            summary.counters["stream_book_snapshots"] += 1
        if delivered is not None:
            self.check_book_frame(self.deliveries[height], certified, delivered, summary)

    def check_book_frame(self, delivery: _Delivery, certified: Levels, delivered: Levels, summary: Summary) -> None:
        blocks, self.undelivered_changes = self.undelivered_changes, []
        total: Levels = Counter()
        for changes in blocks:
            total.update(changes)
        actual, expected = _list_differences(delivered, total)
        is_sum = any(changes is not certified for changes in blocks)
        if actual:
            summary.add_violation(Promise.COMPLETE_STREAMS, delivery.describe_mismatch(actual, expected))
        elif is_sum:
            message = delivery.describe_mismatch("changes of earlier blocks", "a frame for each block")
            summary.add_violation(Promise.COMPLETE_STREAMS, message)


def _select_events(selector: Record, account_id: int | None, events: list[Record]) -> list[Record]:
    if selector["type"] == "AccountStream":
        return [event for event in events if account_id in [stamp["id"] for stamp in list_account_stamps(event)]]
    if not (event_types := MARKET_EVENT_TYPES.get(selector["type"])):
        return []
    return [event for event in events if event["type"] in event_types and selector["market"] in (None, event["market"])]


def _get_levels(frame: Record) -> Levels:
    return Counter({(change["side"], change["price"]): change["quantity_change"] for change in frame["book_changes"]})


def _check_proof(header: Record, frame: Record, summary: Summary) -> None:
    summary.count_checks(Promise.VALID_PROOFS)
    try:
        proof = frame["proof"]
        require(proof, "the proof is missing")
        require(get_worker_cluster().chain.verify_finality(proof["finality"]) == header, "it proves another header")
        for page_proof in proof["pages"]:
            verify_page(header, page_proof)
        proven_events = list_events(b"".join(page_proof["page"] for page_proof in proof["pages"]))
        require(all(event in proven_events for event in frame["events"]), "an event is not in the proven pages")
        if frame["book_changes"]:
            proven_changes = sum_book_changes(proven_events)[frame["stream"]["market"]]
            require(proven_changes == _get_levels(frame), "the proven pages have other book changes")
    except InvalidDataError as error:
        summary.add_violation(Promise.VALID_PROOFS, f"{frame['stream']} at height {header['height']}: {error}")


def _check_stream(header: Record, events: list[Record], coverage: _Coverage, summary: Summary) -> Levels | None:
    """Returns the book changes of the stream's frame, if it has one."""
    selector, account_id, delivery = coverage
    expected = _select_events(selector, account_id, events)
    summary.count_checks(Promise.COMPLETE_STREAMS)
    if delivery is None:
        if expected:
            summary.add_violation(Promise.COMPLETE_STREAMS, f"{selector} omits height {header['height']}: {expected}")
        return None
    frame = decode("ServerFrame", delivery.payload)
    levels, changes = _get_levels(frame), frame["book_changes"]
    summary.counters["stream_events"] += len(frame["events"])
    if frame["events"] != expected:
        summary.add_violation(Promise.COMPLETE_STREAMS, delivery.describe_mismatch(frame["events"], expected))
    if len(changes) != (sum(map(bool, levels.values())) if selector["type"] == "BookStream" else 0):
        summary.add_violation(Promise.COMPLETE_STREAMS, delivery.describe_mismatch(changes, "a book's net changes"))
    elif delivery.needs_proof and (frame["events"] or changes):
        _check_proof(header, frame, summary)
    return levels


def _check_blocks(blocks: list[tuple[Record, list[_Coverage]]]) -> tuple[list[_BookUpdate], Summary]:
    summary = Summary()
    updates = []
    for header, coverages in blocks:
        if not coverages or (receipts := get_worker_cluster().fetch_receipts(summary, header)) is None:
            continue
        events = list(list_events(receipts))
        changes = sum_book_changes(events)
        for coverage in coverages:
            selector, delivered = coverage[0], _check_stream(header, events, coverage, summary)
            if selector["type"] == "BookStream":
                updates.append((header["height"], selector["market"], changes[selector["market"]], delivered))
    return updates, summary


class _Recording:
    def __init__(self, path: Path, summary: Summary) -> None:
        self.summary = summary
        self.streams: dict[bytes, _Stream] = {}
        with map_history(path) as content:
            for kind, endpoint, time_ms, begin, end in read_records(content, len(FILE_HEADER)):
                if kind == SENT:
                    subscription = decode("ClientFrame", content[begin:end])
                    self.get_stream(subscription["stream"]).has_proofs = subscription["send_proofs"]
                elif kind == RECEIVED:
                    self.add_frame(content[begin:end], endpoint, time_ms)

    def get_stream(self, selector: Record) -> _Stream:
        key = encode("Stream", selector)
        return self.streams.get(key) or self.streams.setdefault(key, _Stream(selector))

    def add_frame(self, payload: bytes, endpoint: int, time_ms: int) -> None:
        if FRAME_TYPES[payload[0]] == "StreamFrame":
            self.add_delivery(payload, endpoint, time_ms)
        elif (frame := decode("ServerFrame", payload)).get("book"):
            self.get_stream(frame["stream"]).snapshots[frame["from_height"] - 1].append((endpoint, frame["book"]))
        elif frame["type"] == "PendingStreamFrame":
            message = f"endpoint {endpoint} streamed sequence numbers pending at height {frame['height']}"
            is_numbered = any(map(has_sequence_numbers, frame["events"]))
            self.summary.check_promise(Promise.PENDING_IS_LABELLED, not is_numbered, message)

    def add_delivery(self, payload: bytes, endpoint: int, time_ms: int) -> None:
        prefix, _ = decode_prefix("StreamFramePrefix", payload, 1)
        stream, first_height, height = self.get_stream(prefix["stream"]), prefix["from_height"], prefix["height"]
        message = f"endpoint {endpoint} sent heights {first_height} to {height} at the cursor {stream.cursor}"
        self.summary.check_promise(Promise.COMPLETE_STREAMS, stream.cursor == first_height <= height, message)
        stream.cursor = height + 1
        needs_proof = stream.has_proofs or stream.selector["type"] == "AccountStream"
        stream.deliveries[height] = _Delivery(payload, endpoint, time_ms, needs_proof)

    def list_coverages(self, headers: list[Record]) -> list[tuple[Record, list[_Coverage]]]:
        def list_at_height(height: int) -> list[_Coverage]:
            streams = (stream for stream in self.streams.values() if height < stream.cursor)
            return [(stream.selector, stream.account_id, stream.deliveries.get(height)) for stream in streams]

        return [(header, list_at_height(header["height"])) for header in headers]

    def check_heights(self, committed_heights: set[int]) -> None:
        for stream in self.streams.values():
            heights = stream.snapshots.keys() - committed_heights - {0}
            for height in stream.deliveries.keys() - committed_heights:
                frame = decode("ServerFrame", stream.deliveries[height].payload)
                if frame["events"] or frame["book_changes"]:
                    heights.add(height)
            message = f"{stream.selector} has content at the heights {sorted(heights)}, which have no committed block"
            self.summary.check_promise(Promise.COMPLETE_STREAMS, not heights, message)


def summarize_streams(cluster: Cluster, path: Path, worker_count: int) -> Summary:
    """`path` is a file of stream_recorder.py."""
    summary = Summary()
    with start_workers(cluster, worker_count) as pool:
        headers = fetch_headers(cluster, pool, summary)
        recording = _Recording(path, summary)
        recording.check_heights({header["height"] for header in headers})
        books = {}
        for stream in recording.streams.values():
            if key := stream.selector.get("key"):
                accounts = (cluster.fetch_json(node, f"/v1/accounts/{key.hex()}") for node in cluster.sources)
                stream.account_id = next((account["id"] for account in accounts if account), None)
            elif stream.selector["type"] == "BookStream":
                books[stream.selector["market"]] = stream
        for updates, evidence in pool.imap(_check_blocks, map(recording.list_coverages, split_into_tasks(headers))):
            summary.merge_evidence(evidence)
            for height, market, certified, delivered in updates:
                books[market].check_book(height, certified, delivered, summary)
    for book in books.values():
        message = f"{book.selector} ends at the cursor {book.cursor} without {book.undelivered_changes}"
        summary.check_promise(Promise.COMPLETE_STREAMS, not book.undelivered_changes, message)
    summary.counters["stream_heights"] = min((stream.cursor - 1 for stream in recording.streams.values()), default=0)
    summary.data = {"step": "streams"}
    return summary
