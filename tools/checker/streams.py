"""Checks that recorded streams delivered each committed event exactly once and in order, across connections."""

from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from .cluster import Cluster, fetch_headers, get_worker_cluster, start_workers
from .codec import InvalidDataError, Record, decode, encode, require
from .events import list_account_stamps, list_events, sum_book_changes
from .history import FILE_HEADER, RECEIVED, read_records
from .proofs import verify_page
from .summary import Promise, Summary

MARKET_EVENT_TYPES = {
    "TradeStream": ("Fill",),
    "PriceStream": ("MarkPriceUpdated", "FundingApplied", "MarketStatusChanged"),
}


@dataclass
class _Stream:
    """The frames so far covered the heights from 1 to `cursor` - 1."""

    selector: Record
    account_id: int | None = None
    cursor: int = 1
    frames: dict[int, Record] = field(default_factory=dict)  # Those with content, by height.


def _select_events(selector: Record, account_id: int | None, events: list[Record]) -> list[Record]:
    if selector["type"] == "AccountStream":
        return [event for event in events if any(stamp["id"] == account_id for stamp in list_account_stamps(event))]
    event_types = MARKET_EVENT_TYPES.get(selector["type"], ())
    return [event for event in events if event["type"] in event_types and selector["market"] in (None, event["market"])]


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
    except InvalidDataError as error:
        summary.add_violation(Promise.VALID_PROOFS, f"an account's frame of height {header['height']}: {error}")


def _check_block(header: Record, deliveries: list[tuple[Record, int | None, Record | None]]) -> Summary:
    """`deliveries` has the selector, the account id and the frame, if any, of each stream that covered the height."""
    summary = Summary()
    if (receipts := get_worker_cluster().fetch_receipts(summary, header)) is None:
        return summary
    events = list(list_events(receipts))
    for selector, account_id, frame in deliveries:
        expected_events = _select_events(selector, account_id, events)
        expected_changes = sum_book_changes(events, selector["market"]) if selector["type"] == "BookStream" else {}
        actual_events, changes = (frame["events"], frame["book_changes"]) if frame else ([], [])
        actual_changes = sorted(((change["side"], change["price"]), change["quantity_change"]) for change in changes)
        message = (
            f"{selector} has other content at height {header['height']}: {len(actual_events)} events and "
            f"{len(actual_changes)} book changes, expected {len(expected_events)} and {len(expected_changes)}"
        )
        is_equal = (actual_events, actual_changes) == (expected_events, sorted(expected_changes.items()))
        summary.check_promise(Promise.COMPLETE_STREAMS, is_equal, message)
        summary.counters["stream_events"] += len(actual_events)
        if frame and selector["type"] == "AccountStream":
            _check_proof(header, frame, summary)
    return summary


def _read_streams(cluster: Cluster, path: Path, summary: Summary) -> list[_Stream]:
    content = path.read_bytes()
    require(content.startswith(FILE_HEADER), f"{path} does not start with {FILE_HEADER!r}")
    streams: dict[bytes, _Stream] = {}
    for kind, endpoint, _, begin, end in read_records(content, len(FILE_HEADER)):
        if kind != RECEIVED or (frame := decode("ServerFrame", content[begin:end]))["type"] != "StreamFrame":
            continue
        stream = streams.setdefault(encode("Stream", frame["stream"]), _Stream(frame["stream"]))
        first_height, height = frame["from_height"], frame["height"]
        message = f"endpoint {endpoint} sent heights {first_height} to {height} at the cursor {stream.cursor}"
        summary.check_promise(Promise.COMPLETE_STREAMS, stream.cursor == first_height <= height, message)
        stream.cursor = height + 1
        if frame["events"] or frame["book_changes"]:
            stream.frames[height] = frame
    for stream in streams.values():
        if key := stream.selector.get("key"):
            accounts = (cluster.fetch_json(validator, f"/v1/accounts/{key.hex()}") for validator in cluster.sources)
            stream.account_id = next((account["id"] for account in accounts if account), None)
    return list(streams.values())


def summarize_streams(cluster: Cluster, path: Path, worker_count: int) -> Summary:
    """`path` is a file of stream_recorder.py."""
    summary = Summary()
    with start_workers(cluster, worker_count) as pool:
        headers = {header["height"]: header for header in fetch_headers(cluster, pool, summary)}
        deliveries = defaultdict(list)
        for stream in _read_streams(cluster, path, summary):
            unknown_heights = sorted(stream.frames.keys() - headers.keys())
            message = f"{stream.selector} has content at the heights {unknown_heights}, which have no committed block"
            summary.check_promise(Promise.COMPLETE_STREAMS, not unknown_heights, message)
            for height in filter(stream.cursor.__gt__, headers):
                deliveries[height].append((stream.selector, stream.account_id, stream.frames.get(height)))
        for evidence in pool.starmap(_check_block, [(headers[height], rows) for height, rows in deliveries.items()]):
            summary.merge_evidence(evidence)
    summary.data = {"step": "streams"}
    return summary
