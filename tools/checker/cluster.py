"""Downloads the committed chain from running validators and verifies everything that it receives."""

import http.client
import json
import multiprocessing
import os
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from multiprocessing.pool import Pool
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from .codec import InvalidDataError, Record, convert_json, decode, encode, require
from .proofs import (
    BATCH_DOMAIN,
    Chain,
    compute_digest,
    hash_block,
    hash_header,
    list_headers,
    match_results,
    split_pages,
)
from .summary import Promise, Summary

HTTP_TIMEOUT_S = 10
# Passes over all validators for one item, because a validator may refuse a query as `overloaded`.
FETCH_PASS_COUNT = 3
# A worker's task covers consecutive heights, which one node serves from few archived runs. It ends at either limit.
TASK_HEIGHT_COUNT = 64
TASK_PAGE_COUNT = 1000

T = TypeVar("T")


def parse_endpoints(text: str) -> list[str]:
    """`text` has URLs that are separated by commas, or names a file that lists them."""
    return (Path(text).read_text(encoding="utf-8-sig") if os.path.isfile(text) else text).replace(",", " ").split()


def get_address(url: str) -> str:
    return urlsplit(url if "//" in url else f"//{url}").netloc


class Cluster:
    """The nodes' APIs: the validators in order, then any followers. Those in `faulty` are not held to the promises."""

    def __init__(self, chain: Chain, urls: list[str], faulty: set[int]) -> None:
        require(len(urls) >= len(chain.public_keys), f"{len(urls)} endpoints for {len(chain.public_keys)} validators")
        self.chain = chain
        self.addresses = [get_address(url) for url in urls]
        self.faulty = faulty
        self._main_pid = os.getpid()
        self._connections: dict[int, http.client.HTTPConnection] = {}  # Kept open only in workers.
        honest = [validator for validator in range(len(urls)) if validator not in faulty]
        self.query_time_s = time.time()
        with ThreadPoolExecutor(len(honest)) as executor:
            statuses = executor.map(self.fetch_json, honest, ["/v1/status"] * len(honest))
        # Of the reachable honest validators, no earlier than query_time_s.
        self.committed_heights = {
            validator: int(status["committed_height"])
            for validator, status in zip(honest, statuses, strict=True)
            if status
        }
        self.sources = list(self.committed_heights)
        require(self.sources, "no honest validator is reachable")
        self._fetch_epochs(max(self.sources, key=self.committed_heights.__getitem__))

    def _fetch_epochs(self, validator: int) -> None:
        epochs = self.chain.epochs
        while (page := self.fetch_json(validator, f"/v1/epochs?from={len(epochs) - 1}")) and page["proofs"]:
            for encoded_block, proof in zip(page["encoded_blocks"], page["proofs"], strict=True):
                block = decode("BlockContent", bytes.fromhex(encoded_block))
                certificate = convert_json("QuorumCertificate", proof["certificate"])
                self.chain.add_epoch_proof(len(epochs) - 1, block, certificate)

    def fetch_body(self, validator: int, path: str) -> bytes | None:
        """Returns None if the validator is unreachable or answers with an error status."""
        reused = self._connections.pop(validator, None)
        connection = reused or http.client.HTTPConnection(self.addresses[validator], timeout=HTTP_TIMEOUT_S)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return self.fetch_body(validator, path) if reused else None
        if os.getpid() == self._main_pid:  # A forked worker would inherit its socket.
            connection.close()
        else:
            self._connections[validator] = connection
        return body if response.status < 300 else None

    def fetch_json(self, validator: int, path: str) -> Any:
        body = self.fetch_body(validator, path)
        return None if body is None else json.loads(body)

    def list_sources(self, first_index: int) -> list[int]:
        first_index %= len(self.sources)
        return self.sources[first_index:] + self.sources[:first_index]

    def fetch_verified(
        self, summary: Summary, height: int, item: str, verify: Callable[[bytes], T], validators: list[int]
    ) -> T | None:
        """Returns what `verify` makes of the first valid answer."""
        for validator in validators:
            if (body := self.fetch_body(validator, f"/v1/blocks/{height}/{item}?format=binary")) is not None:
                summary.count_checks(Promise.VALID_PROOFS)
                try:
                    return verify(body)
                except InvalidDataError as error:
                    message = f"validator {validator} served invalid {item} of height {height}: {error}"
                    summary.add_violation(Promise.VALID_PROOFS, message)
        return None

    def fetch_proven_headers(self, summary: Summary, height: int, validators: list[int]) -> list[Record]:
        """Returns the header of `height` and the later ones in its proof, or none if there is no valid answer."""

        def verify_proof(body: bytes) -> list[Record]:
            proof = decode("FinalityProof", body)
            header = self.chain.verify_finality(proof)
            require(header["height"] == height, f"the proof is for height {header['height']}")
            summary.add_certificate(self.chain, proof["certificate"])
            return list_headers(proof)

        return self.fetch_verified(summary, height, "finality", verify_proof, validators) or []

    def fetch_unverified_headers(self, height: int, validator: int) -> list[Record]:
        def read_proof(body: bytes) -> list[Record]:
            return list_headers(decode("FinalityProof", body))

        return self.fetch_verified(Summary(), height, "finality", read_proof, [validator]) or []

    def fetch_content(self, summary: Summary, header: Record, item: str, verify: Callable[[bytes], T]) -> T | None:
        height = header["height"]
        validators = self.list_sources(height // TASK_HEIGHT_COUNT) * FETCH_PASS_COUNT
        content = self.fetch_verified(summary, height, item, verify, validators)
        summary.check_promise(Promise.SERVED_AGAIN, content is not None, f"no validator serves {item} of {height}")
        return content

    def fetch_block(self, summary: Summary, header: Record) -> Record | None:
        def verify_block(body: bytes) -> Record:
            full_block: Record = decode("FullBlock", body)
            block = full_block["block"]
            require(hash_block(block) == header["block_id"], "the block differs from its header's block_id")
            digests = [compute_digest(BATCH_DOMAIN, encode("BatchContent", batch)) for batch in full_block["batches"]]
            require(digests == [batch["digest"] for batch in block["batches"]], "a batch differs from its digest")
            return full_block

        return self.fetch_content(summary, header, "requests", verify_block)

    def fetch_receipts(self, summary: Summary, header: Record) -> bytes | None:
        def verify_results(body: bytes) -> bytes:
            pages = split_pages(decode("ResultPages", body))
            require(match_results(header, pages), "the pages differ from results_root")
            return b"".join(pages)

        return self.fetch_content(summary, header, "results", verify_results)


@dataclass
class _WorkerState:
    cluster: Cluster | None = None


_worker_state = _WorkerState()


def get_worker_cluster() -> Cluster:
    """Returns the cluster of the enclosing start_workers, which forked workers inherit."""
    assert _worker_state.cluster is not None
    return _worker_state.cluster


@contextmanager
def start_workers(cluster: Cluster, worker_count: int) -> Iterator[Pool]:
    _worker_state.cluster = cluster
    with multiprocessing.get_context("fork").Pool(worker_count) as pool:
        try:
            yield pool
        finally:
            # Pool.terminate deadlocks if it kills a worker that holds the result queue's lock, so pending tasks finish
            # first. SIGINT also ends the workers, whose tasks then never finish.
            if not isinstance(sys.exception(), KeyboardInterrupt):
                pool.close()
                pool.join()


def split_into_tasks(headers: list[Record]) -> list[list[Record]]:
    tasks: list[list[Record]] = []
    page_count = 0
    for header in headers:
        if not tasks or len(tasks[-1]) == TASK_HEIGHT_COUNT or page_count >= TASK_PAGE_COUNT:
            tasks.append([])
            page_count = 0
        tasks[-1].append(header)
        page_count += header["result_page_count"]
    return tasks


def _find_gaps(headers: dict[int, Record]) -> list[range]:
    """Returns the heights between each two adjacent headers that are not linked by their hash."""
    return [
        range(previous_height + 1, height)
        for previous_height, height in pairwise(sorted(headers))
        if headers[height]["previous_header_hash"] != hash_header(headers[previous_height])
    ]


def _collect_headers(heights: range, fetch_from_height: Callable[[int], list[Record]]) -> dict[int, Record]:
    headers: dict[int, Record] = {}
    for height in heights:
        if height > next(reversed(headers), 0):
            headers |= {header["height"]: header for header in fetch_from_height(height)}
    return headers


def _fetch_range(heights: range, validators: list[int], verifies_each_proof: bool) -> tuple[dict[int, Record], Summary]:
    cluster, summary = get_worker_cluster(), Summary()
    fetch_proven_headers = partial(cluster.fetch_proven_headers, summary, validators=validators)
    if not verifies_each_proof:
        headers = _collect_headers(heights, partial(cluster.fetch_unverified_headers, validator=validators[0]))
        if headers and not _find_gaps(headers) and fetch_proven_headers(max(headers))[:1] == [headers[max(headers)]]:
            return headers, summary
    return _collect_headers(heights, fetch_proven_headers), summary


def fetch_headers(cluster: Cluster, pool: Pool, summary: Summary, verifies_each_proof: bool = False) -> list[Record]:
    """Returns the proven headers above height 0 in ascending order, and checks that they are one hash chain.

    Without `verifies_each_proof`, one certificate and the hash chain prove all headers of a task.
    """
    headers = {0: _fetch_genesis_header(cluster)}

    def download_ranges(ranges: list[range], source_count: int) -> None:
        tasks = []
        for heights in ranges:
            for index in range(0, len(heights), TASK_HEIGHT_COUNT):
                part = heights[index : index + TASK_HEIGHT_COUNT]
                sources = cluster.list_sources(part.start // TASK_HEIGHT_COUNT)
                is_behind = {validator: height < part[-1] for validator, height in cluster.committed_heights.items()}
                sources.sort(key=is_behind.__getitem__)
                tasks.append((part, sources[:source_count], verifies_each_proof or source_count > 1))
        for new_headers, evidence in pool.starmap(_fetch_range, tasks, chunksize=1):
            headers.update(new_headers)
            summary.merge_evidence(evidence)

    end_height = max(cluster.committed_heights.values()) + 1
    download_ranges([range(1, end_height)], 1)
    # A height without an answer was skipped by a view change, unless the hash chain has a gap there or ends before it.
    download_ranges([*_find_gaps(headers), range(max(headers) + 1, end_height)], len(cluster.sources))
    summary.count_checks(Promise.COMMON_PREFIX, len(headers))
    for gap in _find_gaps(headers):
        message = f"no validator serves the header that precedes height {gap.stop} in its hash chain"
        summary.add_violation(Promise.COMMON_PREFIX, message)
    return [headers[height] for height in sorted(headers)[1:]]


def _fetch_genesis_header(cluster: Cluster) -> Record:
    """The genesis file does not give the initial state_hash. The first block's header authenticates it."""
    for validator in cluster.sources:
        if block := cluster.fetch_json(validator, "/v1/blocks/0"):
            header: Record = convert_json("ExecutionHeader", block["header"])
            require(header["block_id"] == cluster.chain.chain_id, f"validator {validator} serves another chain")
            return header
    raise InvalidDataError("no validator serves height 0")
