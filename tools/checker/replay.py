"""Replays the committed chain through the reference model and compares its results with the certified ones.

Workers download, verify and decode blocks, the main process runs the model, and workers encode and hash its events.
Equal Merkle roots show that every event is equal. Blocks and events travel in marshal's format, which is the fastest.
One more process checks solvency and sequence numbers in the certified events, without the model.
"""

import marshal
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice, zip_longest
from multiprocessing.pool import AsyncResult, Pool
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from .cluster import Cluster, fetch_headers, get_worker_cluster, split_into_tasks, start_workers
from .codec import InvalidDataError, Record, convert_json, decode, decode_concatenation, encode, encode_varint
from .event_checks import check_events, finish_event_checks, reduce_receipts
from .model.block_order import Request
from .model.exchange import Exchange, Receipt
from .native import verify_cofactored_signature, verify_signature
from .proofs import (
    INVALID_SIGNATURES_DOMAIN,
    Chain,
    compute_digest,
    get_expiry_ms,
    hash_header,
    make_request_id,
    match_results,
)
from .summary import Promise, Summary, shorten_digest

MAX_REQUEST_BYTES = 16384
MAX_ACTION_COUNT = 256
MIN_MODEL_GENESIS_FORMAT_VERSION = 4
FIRST_COFACTORED_RULES_VERSION = 3
FIRST_SESSION_RULES_VERSION = 5
MAX_EVENTS_PER_BLOCK_ACTION = 4
PAGE_BYTES = 512
PREFETCHED_TASKS_PER_WORKER = 2
STATE_HASH_SAMPLE_COUNT = 8
SMALL_VARINTS = {value: encode_varint(value) for value in range(1 << 14)}


def _list_entries(full_block: Record) -> list[bytes]:
    entries = []
    for batch in full_block["batches"]:
        with suppress(InvalidDataError):  # A malformed length ends the batch.
            for entry in decode_concatenation("bytes", batch["requests"]):
                entries.append(entry)
    return entries


def _has_valid_actions(actions: list[Record], rules_version: int) -> bool:
    if rules_version >= FIRST_SESSION_RULES_VERSION and actions and actions[-1]["type"] == "Sequence":
        *payload, sequence = actions
        is_valid = sequence["after"] < sequence["number"]
    else:
        payload, is_valid = actions, bool(actions)
    return is_valid and len(payload) <= MAX_ACTION_COUNT and all(action["type"] != "Sequence" for action in payload)


def _select_requests(chain: Chain, header: Record, full_block: Record, summary: Summary) -> list[Request]:
    """Returns the requests that execute unless they are duplicates."""
    requests: list[Request] = []
    invalid_indexes = []
    entries = _list_entries(full_block)
    rules_version = full_block["block"]["rules_version"]
    is_cofactored = rules_version >= FIRST_COFACTORED_RULES_VERSION
    is_valid_signature = verify_cofactored_signature if is_cofactored else verify_signature
    for index, entry in enumerate(entries):
        try:
            request = decode("SignedRequest", entry)
        except InvalidDataError:
            continue
        body = request["body"]
        if len(entry) > MAX_REQUEST_BYTES or not _has_valid_actions(body["actions"], rules_version):
            continue
        digest = chain.hash_request(entry)
        expiry_ms = body["expiry_ms"]
        if not is_valid_signature(body["signer"], digest, request["signature"]):
            invalid_indexes.append(index)
        elif 0 <= expiry_ms - header["time_ms"] <= chain.genesis["max_request_lifetime_ms"]:
            actions = [(action.pop("type"), tuple(action.values())) for action in body["actions"]]
            owner = body["owner"] or body["signer"]
            requests.append(
                (make_request_id(digest, expiry_ms), expiry_ms, body["nonce"], body["signer"], owner, actions)
            )
    digest = compute_digest(INVALID_SIGNATURES_DOMAIN, encode("u32[]", invalid_indexes))
    message = f"invalid_signatures_hash of height {header['height']} is not that of {invalid_indexes}"
    summary.check_promise(Promise.CORRECT_EXECUTION, digest == header["invalid_signatures_hash"], message)
    summary.counters.update(chain_entries=len(entries), chain_invalid_signatures=len(invalid_indexes))
    return requests


def _prepare_blocks(headers: list[Record], directory: Path) -> tuple[Path, Summary]:
    """Returns a file, because a Pool's threads slow down the model's thread while they read a long result."""
    cluster = get_worker_cluster()
    summary = Summary()
    requests, reduced_receipts = [], []
    for header in headers:
        full_block, receipts = cluster.fetch_block(summary, header), cluster.fetch_receipts(summary, header)
        if full_block is None or receipts is None:
            break
        block = full_block["block"]
        is_consistent = (block["height"], block["time_ms"]) == (header["height"], header["time_ms"])
        summary.check_promise(Promise.COMMON_PREFIX, is_consistent, f"header {header['height']} differs from its block")
        summary.check_promise(
            Promise.CORRECT_EXECUTION,
            cluster.chain.list_epochs_below(block["height"])[0].allows_rules_version(block["rules_version"]),
            f"height {block['height']} has rules version {block['rules_version']}, which is not its epoch's",
        )
        requests.append(_select_requests(cluster.chain, header, full_block, summary))
        reduced_receipts.append(reduce_receipts(block, requests[-1], receipts))
    path = directory / str(headers[0]["height"])
    path.write_bytes(marshal.dumps((requests, reduced_receipts)))
    return path, summary


def _encode_pages(receipts: list[Receipt]) -> list[bytes]:
    pages = [b""]
    for request_id, events in receipts:
        fields: Iterator[Any] = (value for event in events for value in event)
        encoded = b"".join(
            [SMALL_VARINTS.get(value) or (value if type(value) is bytes else encode_varint(value)) for value in fields]
        )
        pages[-1] += (b"\1" + request_id if request_id else b"\0") + encode_varint(len(encoded)) + encoded
        if len(pages[-1]) >= PAGE_BYTES:
            pages.append(b"")
    return pages if pages[-1] else pages[:-1]


def _list_events(receipts: bytes) -> Iterator[tuple[str, Record]]:
    for receipt in decode_concatenation("Receipt", receipts):
        for event in decode_concatenation("Event", receipt["encoded_events"]):
            yield (receipt["request_id"] or b"").hex(), event


def _compare_block(header: Record, receipts: list[Receipt], summary: Summary) -> None:
    pages = _encode_pages(receipts)
    if match_results(header, pages):
        # The model executes each request id once, so equal results do too.
        summary.count_checks(Promise.CORRECT_EXECUTION, sum(len(events) for _, events in receipts))
        summary.count_checks(Promise.AT_MOST_ONCE, len(receipts))
        return
    certified = get_worker_cluster().fetch_receipts(summary, header) or b""
    pairs = zip_longest(_list_events(certified), _list_events(b"".join(pages)))
    actual, expected = next((pair for pair in pairs if pair[0] != pair[1]), ("other pages", "equal events"))
    summary.add_violation(Promise.CORRECT_EXECUTION, f"height {header['height']} has {actual}, expected {expected}")


def _compare_results(marshalled_results: bytes) -> Summary:
    summary = Summary()
    for header, receipts in marshal.loads(marshalled_results):
        _compare_block(header, receipts, summary)
    return summary


def _prefetch_blocks(
    pool: Pool, headers: list[Record], window: int, summary: Summary
) -> Iterator[tuple[list[tuple[Record, list[Request]]], list[bytes]]]:
    """Yields each task's headers with their requests, and its argument of check_events.

    Stops at a missing block.
    """
    results: deque[AsyncResult[tuple[Path, Summary]]] = deque()
    tasks = split_into_tasks(headers)
    with TemporaryDirectory() as directory:
        unstarted = (pool.apply_async(_prepare_blocks, (task, Path(directory))) for task in tasks)
        for task in tasks:
            results.extend(islice(unstarted, window - len(results)))
            path, evidence = results.popleft().get()
            summary.merge_evidence(evidence)
            requests, reduced_receipts = marshal.loads(path.read_bytes())
            path.unlink()
            yield list(zip(task, requests, strict=False)), reduced_receipts
            if len(requests) < len(task):
                break
        for result in results:
            result.wait()


class _RequestLog:
    """The ids of executed requests that may be unexpired, in the node's buckets by expiry."""

    BUCKET_COUNT = 64
    IDS_PER_PAGE = 10
    PAGE_CAPACITY = 2**22

    def __init__(self, max_lifetime_ms: int) -> None:
        self._bucket_width_ms = max_lifetime_ms // (self.BUCKET_COUNT - 1) + 1
        self._ids: defaultdict[int, set[bytes]] = defaultdict(set)

    def remove_duplicates(self, requests: list[Request], time_ms: int) -> list[Request]:
        for bucket in [bucket for bucket in self._ids if bucket < time_ms // self._bucket_width_ms]:
            del self._ids[bucket]
        return [request for request in requests if request[0] not in self._ids[request[1] // self._bucket_width_ms]]

    def is_congested(self) -> bool:
        page_count = sum(-(-len(ids) // self.IDS_PER_PAGE) for ids in self._ids.values())
        return 1 + self.BUCKET_COUNT + page_count > self.PAGE_CAPACITY // 4

    def add_receipts(self, receipts: list[Receipt]) -> None:
        for request_id, _ in receipts:
            if request_id:
                self._ids[get_expiry_ms(request_id) // self._bucket_width_ms].add(request_id)


def _create_model(genesis: Record) -> Exchange | None:
    """The model starts from an empty state, so it cannot follow a chain that began under earlier rules."""
    if genesis["format_version"] < MIN_MODEL_GENESIS_FORMAT_VERSION:
        return None
    max_event_count = MAX_EVENTS_PER_BLOCK_ACTION * genesis["max_block_actions"]
    config = convert_json("ExchangeConfig", genesis["exchange"])
    return Exchange(config, max_event_count, genesis["max_request_lifetime_ms"])


def _replay_blocks(pool: Pool, event_pool: Pool, headers: list[Record], window: int, summary: Summary) -> None:
    chain = get_worker_cluster().chain
    exchange = _create_model(chain.genesis)
    event_checks: deque[AsyncResult[None]] = deque()
    request_log = _RequestLog(chain.genesis["max_request_lifetime_ms"])
    comparisons = []
    for blocks, reduced_receipts in _prefetch_blocks(pool, headers, window, summary):
        event_checks.append(event_pool.apply_async(check_events, (reduced_receipts,)))
        if len(event_checks) > window:
            event_checks.popleft().get()
        if exchange is None:
            summary.counters["chain_blocks_without_model"] += len(blocks)
            continue
        results = []
        for header, candidates in blocks:
            requests = request_log.remove_duplicates(candidates, header["time_ms"])
            summary.counters["chain_duplicates"] += len(candidates) - len(requests)
            if update := chain.get_exchange_update(exchange.height):
                exchange.apply_update(update)
            exchange.rules_version = chain.list_epochs_below(header["height"])[0].rules_version
            receipts = exchange.execute_block(header["height"], header["time_ms"], requests, request_log.is_congested())
            request_log.add_receipts(receipts)
            results.append((header, receipts))
        comparisons.append(pool.apply_async(_compare_results, (marshal.dumps(results),)))
    for event_check in event_checks:
        event_check.get()
    summary.merge_evidence(event_pool.apply(finish_event_checks))
    for comparison in comparisons:
        summary.merge_evidence(comparison.get())
    if exchange is None:
        # The signature checks alone must not count as a verdict on the results.
        del summary.check_counts[Promise.CORRECT_EXECUTION.value]
        return
    for invariant, holds in exchange.evaluate_invariants().items():
        summary.check_promise(Promise.CORRECT_EXECUTION, holds, f"the final state violates: {invariant}")
    summary.counters.update(exchange.get_counters())


def _check_state_hashes(validator: int, headers: list[Record]) -> Summary:
    cluster = get_worker_cluster()
    summary = Summary()
    for header in headers:
        if block := cluster.fetch_json(validator, f"/v1/blocks/{header['height']}"):
            message = f"validator {validator} reports state_hash {block['state_hash']} at height {header['height']}"
            summary.check_promise(Promise.COMMON_PREFIX, block["state_hash"] == header["state_hash"].hex(), message)
    return summary


def summarize_chain(cluster: Cluster, worker_count: int) -> Summary:
    summary = Summary()
    with start_workers(cluster, worker_count) as pool, start_workers(cluster, 1) as event_pool:
        headers = fetch_headers(cluster, pool, summary, verifies_each_proof=True)
        sample = headers[:: -(len(headers) // STATE_HASH_SAMPLE_COUNT + 1)]
        for evidence in pool.starmap(_check_state_hashes, [(validator, sample) for validator in cluster.sources]):
            summary.merge_evidence(evidence)
        _replay_blocks(pool, event_pool, headers, worker_count * PREFETCHED_TASKS_PER_WORKER, summary)
    summary.data = {
        "step": "chain",
        "time_s": cluster.query_time_s,
        "headers": [
            [
                header["height"],
                shorten_digest(header["block_id"]),
                shorten_digest(hash_header(header)),
                header["time_ms"],
            ]
            for header in headers
        ],
    }
    return summary
