"""Feeds the independent checker altered records of one healthy run. It must name exactly the violated promises."""

import copy
import json
import shutil
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from nacl.signing import SigningKey

from background_load import BackgroundLoad
from localnet import Localnet, wait_until
from stream_recording import record_streams
from tools.checker import disk, history
from tools.checker.cluster import Cluster
from tools.checker.codec import InvalidDataError, Record, decode, encode
from tools.checker.events import list_events
from tools.checker.model.state import Account, State
from tools.checker.native import compute_xxh3
from tools.checker.proofs import Chain, compute_merkle_root, hash_block
from tools.checker.replay import summarize_chain
from tools.checker.streams import summarize_streams
from tools.checker.summary import Summary
from tools.checker.verdict import Fault, QuorumLoss, Restart, Verdict

# Long enough for a claimed quorum loss of more than a second.
MIN_DURATION_S = 2.5
HEIGHT_COUNT = 50
WORKER_COUNT = 2

# Kind, endpoint, time in ms, payload.
HistoryRecord = tuple[int, int, int, bytes]


def read_history(path: Path) -> list[HistoryRecord]:
    content = path.read_bytes()
    located = history.read_records(content, len(history.FILE_HEADER))
    return [(kind, endpoint, time_ms, content[begin:end]) for kind, endpoint, time_ms, begin, end in located]


def has_passed_snapshot(records: list[HistoryRecord]) -> bool:
    frames = [decode("ServerFrame", data) for kind, _, _, data in records if kind == history.RECEIVED]
    height = max(
        (frame["height"] for frame in frames if frame["type"] == "StreamFrame" and frame["book_changes"]), default=0
    )
    return any(frame["from_height"] <= height for frame in frames if frame.get("book"))


@dataclass
class RecordedRun:
    localnet: Localnet
    chain: Chain
    cluster: Cluster
    records: list[HistoryRecord]
    stream_records: list[HistoryRecord]
    summaries: dict[str, Summary]

    def list_violations(self, faults: tuple[Fault, ...] = (), **replaced: Summary) -> set[str]:
        verdict = Verdict(self.chain, list((self.summaries | replaced).values()), set(), list(faults))
        return {promise.value for promise in verdict.list_violated_promises()}

    def write_history(self, records: list[HistoryRecord]) -> Path:
        path = self.localnet.directory / "altered.history"
        framed = (history.RECORD_HEADER.pack(*key, ms * 1000, len(data)) + data for *key, ms, data in records)
        path.write_bytes(history.FILE_HEADER + b"".join(framed))
        return path

    def summarize_records(self, records: list[HistoryRecord]) -> Summary:
        return history.summarize_history(self.cluster, self.write_history(records), WORKER_COUNT)

    def list_violations_with_streams(self, frames: list[Record], subscription: Record | None = None) -> set[str]:
        records = [(history.SENT, 0, 0, encode("ClientFrame", subscription))] if subscription else []
        records += [(history.RECEIVED, 0, self.records[-1][2], encode("ServerFrame", frame)) for frame in frames]
        return self.list_violations(streams=summarize_streams(self.cluster, self.write_history(records), WORKER_COUNT))

    def list_stream_frames(self, stream_type: str, frame_type: str = "StreamFrame") -> list[Record]:
        frames = (decode("ServerFrame", data) for kind, _, _, data in self.stream_records if kind == history.RECEIVED)
        return [frame for frame in frames if frame["type"] == frame_type and frame["stream"]["type"] == stream_type]

    def list_violations_with_frame(self, frame: Record) -> set[str]:
        record = (history.RECEIVED, 0, self.records[-1][2] + 1, encode("ServerFrame", frame))
        return self.list_violations(history=self.summarize_records([*self.records, record]))

    def list_committed_frames(self) -> list[Record]:
        frames = (decode("ServerFrame", data) for kind, _, _, data in self.records if kind == history.RECEIVED)
        return [frame for frame in frames if frame["type"] == "CommittedFrame"]

    def get_committed_frame(self) -> Record:
        """Returns one from the middle of the run."""
        committed = self.list_committed_frames()
        return committed[len(committed) // 2]

    def sign_vote(self, validator: int, data: Record) -> bytes:
        key = json.loads((self.localnet.directory / f"validator-{validator}/validator.key").read_text())
        return SigningKey(bytes.fromhex(key["private_key"])).sign(self.chain.hash_vote(data)).signature

    def forge_certificate(self, header: Record) -> Record:
        """Signs at a height that the chain has not reached, so that no genuine vote conflicts."""
        data = {"height": 10**9, "block_id": bytes(32), "proposer": 0, "demotions": [], "committed_header": header}
        signatures = [{"signer": index, "signature": self.sign_vote(index, data)} for index in range(self.chain.quorum)]
        return {"data": data, "signatures": signatures}

    def copy_disk(self, validator: int, directory: Path) -> Path:
        shutil.copytree(self.localnet.validators[validator].data_directory, directory)
        return min(directory.glob("*.log"))

    def list_violations_with_disk_record(self, directory: Path, record_type: int, payload: bytes) -> set[str]:
        path = self.copy_disk(0, directory)
        content = path.read_bytes()
        salt = disk.FILE_HEADER.unpack_from(content)[3]
        fields = (len(payload), record_type, 1, compute_xxh3(payload, salt))
        checksum = compute_xxh3(disk.FRAME.pack(*fields, 0)[:-4], salt + len(content)) % 2**32
        path.write_bytes(content + disk.FRAME.pack(*fields, checksum) + payload)
        return self.list_violations(disk_0=disk.summarize_disk(self.chain, "final", 0, directory))


@pytest.fixture(scope="module")
def run(shared_localnet: Localnet) -> Iterator[RecordedRun]:
    history_file = shared_localnet.directory / "load.history"
    load = BackgroundLoad(shared_localnet, "--history-file", history_file, rate=500)
    start_s = time.time()
    streams_file = shared_localnet.directory / "streams.history"
    with record_streams(shared_localnet.validators, streams_file):
        wait_until(lambda: streams_file.exists() and len(read_history(streams_file)) > 1, "the recorder has a frame")
        shared_localnet.wait_until_ready(shared_localnet.validators[0].get_committed_height() + HEIGHT_COUNT)
        time.sleep(max(0, start_s + MIN_DURATION_S - time.time()))
        wait_until(lambda: has_passed_snapshot(read_history(streams_file)), "the book stream passes a snapshot")
    load.stop_load()
    chain = Chain(shared_localnet.genesis_file)
    cluster = Cluster(chain, [validator.api_url for validator in shared_localnet.validators], set())
    summaries = {
        "history": history.summarize_history(cluster, history_file, WORKER_COUNT),
        "chain": summarize_chain(cluster, WORKER_COUNT),
    }
    for index, validator in enumerate(shared_localnet.validators):
        summaries[f"disk_{index}"] = disk.summarize_disk(chain, "final", index, validator.data_directory)
    yield RecordedRun(
        shared_localnet, chain, cluster, read_history(history_file), read_history(streams_file), summaries
    )


def test_genuine_records_violate_nothing(run: RecordedRun) -> None:
    assert run.list_violations(history=run.summarize_records(run.records)) == set()
    streams = summarize_streams(run.cluster, run.write_history(run.stream_records), WORKER_COUNT)
    assert run.list_violations(streams=streams) == set()


@pytest.mark.parametrize(
    ("stream_type", "defect"),
    [
        ("AccountStream", "omitted_element"),
        ("AccountStream", "emptied_frame"),
        ("TradeStream", "reordered_elements"),
        ("TradeStream", "repeated_frame"),
        ("BookStream", "omitted_element"),
        ("BookStream", "emptied_frame"),
    ],
)
def test_detects_stream_that_differs_from_the_chain(run: RecordedRun, stream_type: str, defect: str) -> None:
    frames = run.list_stream_frames(stream_type)
    name = "book_changes" if stream_type == "BookStream" else "events"
    frame = max(frames, key=lambda candidate: len(candidate[name]))
    match defect:
        case "omitted_element":
            frame[name].pop()
        case "emptied_frame":
            frame[name].clear()
        case "reordered_elements":
            frame[name].reverse()
        case "repeated_frame":
            frames.insert(frames.index(frame), frame)
    assert run.list_violations_with_streams(frames) == {"complete_streams"}


def test_detects_book_frame_that_sums_blocks(run: RecordedRun) -> None:
    frames = run.list_stream_frames("BookStream")
    totals = Counter()
    for change in (change for frame in frames for change in frame["book_changes"]):
        totals[change["side"], change["price"]] += change["quantity_change"]
    changes = [
        {"side": side, "price": price, "quantity_change": total} for (side, price), total in totals.items() if total
    ]
    summed = frames[-1] | {"from_height": 1, "book_changes": changes, "proof": None}
    large_frame = {"type": "UnknownFrame", "request_ids": [bytes(24)] * 20_000}
    subscription = summed | {"type": "SubscribeFrame", "send_pending_results": False, "send_proofs": False}
    violations = run.list_violations_with_streams([large_frame, summed], subscription)
    assert violations - {"valid_proofs"} == {"complete_streams"}


def test_detects_book_snapshot_that_differs_from_the_chain(run: RecordedRun) -> None:
    snapshot = next(frame for frame in run.list_stream_frames("BookStream", "SubscribedFrame") if frame["book"])
    snapshot["book"]["bids"][0]["quantity"] += 1
    assert run.list_violations_with_streams([snapshot, *run.list_stream_frames("BookStream")]) == {"complete_streams"}


def test_detects_sequence_numbers_in_pending_stream_frame(run: RecordedRun) -> None:
    frame = next(frame for frame in run.list_stream_frames("TradeStream") if frame["events"])
    pending = frame | {"type": "PendingStreamFrame", "block_id": bytes(32)}
    assert run.list_violations_with_streams([pending]) == {"pending_is_labelled"}


def test_violation_quotes_the_answers_to_its_request(run: RecordedRun) -> None:
    frame = {"type": "ExpiredFrame", "request_ids": run.get_committed_frame()["request_ids"][:1]}
    record = (history.RECEIVED, 0, run.records[-1][2], encode("ServerFrame", frame))
    example = run.summarize_records([*run.records, record]).examples["expired_never_executes"][0]
    assert "CommittedFrame of node" in example
    assert example.endswith(f"ExpiredFrame of node 0 at {record[2]} ms")


@pytest.mark.parametrize("defect", ["page", "signature", "signer_count", "repeated_signer", "header", "request_id"])
def test_detects_invalid_proof(run: RecordedRun, defect: str) -> None:
    frame = run.get_committed_frame()
    certificate = frame["finality"]["certificate"]
    signatures = certificate["signatures"]
    match defect:
        case "page":
            frame["pages"][0]["page"] += b"\0\0"
        case "signature":
            signatures[0]["signature"] = signatures[1]["signature"]
        case "signer_count":
            signatures.pop()
        case "repeated_signer":
            signatures[0] = signatures[1]
        case "header":
            certificate["data"]["committed_header"]["time_ms"] += 1
        case "request_id":
            frame["request_ids"].append(bytes(24))
    assert run.list_violations_with_frame(frame) == {"valid_proofs"}


@pytest.mark.parametrize(
    ("frame_type", "promise"), [("RefusedFrame", "refused_never_executes"), ("ExpiredFrame", "expired_never_executes")]
)
def test_detects_failure_reported_for_executed_request(run: RecordedRun, frame_type: str, promise: str) -> None:
    # Repeated, so that every submission of the request is refused.
    request_ids = run.get_committed_frame()["request_ids"][:1] * 10
    frame = {"type": frame_type, "request_ids": request_ids, "code": "no_quorum", "retry_after_ms": 0, "message": ""}
    assert run.list_violations_with_frame(frame) == {promise}


def test_detects_sequence_numbers_in_pending_result(run: RecordedRun) -> None:
    def has_fill(page: bytes) -> bool:
        return any(event["type"] == "Fill" for event in list_events(page))

    frame = next(frame for frame in run.list_committed_frames() if has_fill(frame["pages"][0]["page"]))
    pending = {"type": "PendingFrame", "receipts": frame["pages"][0]["page"]}
    assert run.list_violations_with_frame(run.chain.verify_committed_frame(frame) | pending) == {"pending_is_labelled"}


def test_detects_discarded_block_without_retraction(run: RecordedRun) -> None:
    frame = {"type": "PendingFrame", "height": 1, "block_id": bytes(32), "receipts": b""}
    assert run.list_violations_with_frame(frame) == {"pending_is_labelled"}


def make_forked_frame(run: RecordedRun, **header_fields: Any) -> Record:
    frame = run.get_committed_frame()
    page = b"".join(proof["page"] for proof in frame["pages"])
    results = {"results_root": compute_merkle_root([page]), "result_page_count": 1, "state_hash": bytes(32)}
    certificate = run.forge_certificate(run.chain.verify_committed_frame(frame) | results | header_fields)
    pages = [{"page_index": 0, "page": page, "path": []}]
    return frame | {"finality": {"headers": [], "certificate": certificate}, "pages": pages}


def test_detects_committed_result_of_another_fork(run: RecordedRun) -> None:
    assert run.list_violations_with_frame(make_forked_frame(run)) == {"committed_is_final"}


def test_detects_request_committed_twice(run: RecordedRun) -> None:
    assert run.list_violations_with_frame(make_forked_frame(run, height=1)) == {"at_most_once", "committed_is_final"}


@pytest.mark.parametrize("path_part", ["/requests?format", "/results?format", "/v1/requests/"])
def test_detects_history_that_is_no_longer_served(
    run: RecordedRun, monkeypatch: pytest.MonkeyPatch, path_part: str
) -> None:
    fetch_body = run.cluster.fetch_body
    monkeypatch.setattr(
        run.cluster, "fetch_body", lambda validator, path: None if path_part in path else fetch_body(validator, path)
    )
    replaced = {"chain": summarize_chain(run.cluster, WORKER_COUNT), "history": run.summarize_records(run.records)}
    assert run.list_violations(**replaced) - {"committed_is_final"} == {"served_again"}


def test_detects_results_that_differ_from_the_model(run: RecordedRun, monkeypatch: pytest.MonkeyPatch) -> None:
    settle_party = State.settle_party
    monkeypatch.setattr(State, "settle_party", lambda *arguments: settle_party(*arguments[:-1], arguments[-1] + 100))
    assert run.list_violations(chain=summarize_chain(run.cluster, WORKER_COUNT)) == {"correct_execution"}


def test_detects_sequence_numbers_that_differ_from_the_model(run: RecordedRun, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Account, "stamp_event", lambda account: (account.id, account.sequence))
    assert run.list_violations(chain=summarize_chain(run.cluster, WORKER_COUNT)) == {"correct_execution"}


def test_detects_block_on_fewer_disks_than_a_quorum(run: RecordedRun, tmp_path: Path) -> None:
    """Corrupts the same batch on two of four disks. The records after it are still read."""
    replaced = {}
    damaged_batch = None
    for validator in (0, 1):
        path = run.copy_disk(validator, tmp_path / str(validator))
        batches = [
            data for _, record_type, data in disk.read_records(path, run.chain) if record_type == disk.BATCH_TYPE
        ]
        damaged_batch = damaged_batch or batches[len(batches) // 2]
        content = path.read_bytes()
        offset = content.index(damaged_batch) - disk.FRAME.size
        path.write_bytes(content[:offset] + b"\xff" * 4 + content[offset + 4 :])
        replaced[f"disk_{validator}"] = disk.summarize_disk(run.chain, "final", validator, path.parent)
    verdict = Verdict(run.chain, list((run.summaries | replaced).values()), set(), [])
    assert verdict.violation_counts == {"quorum_of_disks": 1}


def test_reads_the_archive_that_replaces_a_segment_during_the_scan(run: RecordedRun, tmp_path: Path) -> None:
    first, compacted, archive = (tmp_path / name for name in ("01.log", "02.log", "03.archive"))
    first.touch()
    compacted.touch()
    segments = disk.iterate_segments(tmp_path)
    assert next(segments) == first
    compacted.rename(archive)
    assert list(segments) == [compacted, archive]
    assert list(disk.read_records(compacted, run.chain)) == []


def list_violations_with_vote(run: RecordedRun, directory: Path, data: Record) -> set[str]:
    record = {
        **dict.fromkeys(("last_proposed_height", "last_voted_height", "locked_height", "first_signing_term"), 0),
        "highest_qc": run.get_committed_frame()["finality"]["certificate"],
        **dict.fromkeys(("commit_qc", "highest_tc")),
        "statement": {"type": "Vote", "data": data, "signature": run.sign_vote(0, data)},
    }
    return run.list_violations_with_disk_record(directory, disk.SAFETY_TYPE, encode("SafetyRecord", record))


def test_detects_second_vote_at_one_height(run: RecordedRun, tmp_path: Path) -> None:
    height = run.summaries["disk_0"].data["voted_heights"][0]
    data = {"height": height, "block_id": bytes(32), "proposer": 0, "demotions": [], "committed_header": None}
    assert list_violations_with_vote(run, tmp_path / "data", data) == {"no_double_signing"}


@pytest.mark.parametrize("defect", ["height", "block_id"])
def test_detects_vote_that_breaks_the_commit_rule(run: RecordedRun, tmp_path: Path, defect: str) -> None:
    data = run.get_committed_frame()["finality"]["certificate"]["data"]
    header = data["committed_header"]
    header[defect] = header["height"] + 1 if defect == "height" else bytes(32)
    assert list_violations_with_vote(run, tmp_path / "data", data) - {"no_double_signing"} == {"commit_rule"}


def test_detects_other_state_hash_on_a_disk(run: RecordedRun, tmp_path: Path) -> None:
    header = run.chain.verify_committed_frame(run.get_committed_frame())
    block = run.cluster.fetch_block(Summary(), header)["block"]
    assert hash_block(block) == header["block_id"]
    header["state_hash"] = bytes(32)
    entry = {"stored": {"block": block, "batch_locations": []}, "header": header, "invalid_signature_indexes": []}
    payload = encode("CommitRecord", {"blocks": [entry], "certificate": run.forge_certificate(header)})
    violations = run.list_violations_with_disk_record(tmp_path / "data", disk.COMMIT_TYPE, payload)
    assert violations == {"common_prefix", "commit_rule"}


def test_missing_end_of_the_chain_is_a_violation_unless_the_chain_step_began_too_early(run: RecordedRun) -> None:
    chain = copy.deepcopy(run.summaries["chain"])
    last_heard_height = run.summaries["history"].data["heard_headers"][-1][0]
    chain.data["headers"] = [row for row in chain.data["headers"] if row[0] < last_heard_height]
    assert run.list_violations(chain=chain) == {"committed_is_final"}
    chain.data["time_s"] = run.records[0][2] / 1000
    with pytest.raises(InvalidDataError, match="the chain step began"):
        run.list_violations(chain=chain)


def test_detects_orders_accepted_and_committed_without_a_quorum(run: RecordedRun) -> None:
    start_s, end_s = run.records[0][2] / 1000, run.records[-1][2] / 1000
    violations = run.list_violations((QuorumLoss(start_s, start_s, end_s, end_s),))
    assert violations - {"commits_resume"} == {"no_commit_without_quorum", "refusal_without_quorum"}


def test_detects_late_commit_after_a_heal(run: RecordedRun) -> None:
    heal_s = run.records[0][2] / 1000 - 5
    assert run.list_violations((QuorumLoss(heal_s - 1, heal_s - 1, heal_s, heal_s),)) == {"commits_resume"}


@pytest.mark.parametrize(("healed_duration_s", "expected"), [(4.9, set()), (5.1, {"commits_resume"})])
def test_heal_counts_only_if_it_lasts_for_the_bound(
    run: RecordedRun, healed_duration_s: float, expected: set[str]
) -> None:
    second_loss_s = run.records[0][2] / 1000
    first_loss_s = second_loss_s - healed_duration_s
    losses = tuple(QuorumLoss(time_s, time_s, time_s, time_s) for time_s in (first_loss_s, second_loss_s))
    assert run.list_violations(losses) == expected


def test_detects_stall_with_a_quorum(run: RecordedRun) -> None:
    middle_ms = run.records[len(run.records) * 3 // 4][2]
    delayed = [
        (kind, endpoint, ms + 5000 * (ms > middle_ms and kind != history.SENT), data)
        for kind, endpoint, ms, data in run.records
    ]
    delayed.sort(key=lambda record: record[2])
    assert run.list_violations(history=run.summarize_records(delayed)) == {"commits_resume"}


@pytest.mark.parametrize("offset_s", [-3600, 3600], ids=["late", "never"])
def test_detects_validator_that_does_not_rejoin_in_time(run: RecordedRun, offset_s: int) -> None:
    assert run.list_violations((Restart(0, time.time() + offset_s),)) == {"rejoin"}
