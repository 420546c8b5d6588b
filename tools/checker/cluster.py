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
from itertools import pairwise
from multiprocessing.pool import Pool
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from .codec import InvalidDataError, Record, convert_json, decode, encode, require
from .proofs import BATCH_DOMAIN, Chain, compute_digest, hash_block, hash_header, match_results, split_pages
from .summary import Promise, Summary

HTTP_TIMEOUT_S = 10
# Passes over all validators for one item, because a validator may refuse a query as `overloaded`.
FETCH_PASS_COUNT = 3

T = TypeVar("T")


def parse_endpoints(text: str) -> list[str]:
    """`text` has URLs that are separated by commas, or names a file that lists them."""
    return (Path(text).read_text() if os.path.isfile(text) else text).replace(",", " ").split()


def get_address(url: str) -> str:
    return urlsplit(url if "//" in url else f"//{url}").netloc


class Cluster:
    """The nodes' APIs: the validators in order, then any followers. Those in `faulty` are not held to the promises."""

    def __init__(self, chain: Chain, urls: list[str], faulty: set[int]) -> None:
        require(len(urls) >= len(chain.public_keys), f"{len(urls)} endpoints for {len(chain.public_keys)} validators")
        self.chain = chain
        self.addresses = [get_address(url) for url in urls]
        self.faulty = faulty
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

    def fetch_body(self, validator: int, path: str) -> bytes | None:
        """Returns None if the validator is unreachable or answers with an error status."""
        connection = http.client.HTTPConnection(self.addresses[validator], timeout=HTTP_TIMEOUT_S)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read() if response.status < 300 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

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

    def fetch_header(self, summary: Summary, height: int, validators: list[int]) -> Record | None:
        def verify_proof(body: bytes) -> Record:
            proof = decode("FinalityProof", body)
            header = self.chain.verify_finality(proof)
            require(header["height"] == height, f"the proof is for height {header['height']}")
            summary.add_certificate(self.chain, proof["certificate"])
            return header

        return self.fetch_verified(summary, height, "finality", verify_proof, validators)

    def fetch_content(self, summary: Summary, header: Record, item: str, verify: Callable[[bytes], T]) -> T | None:
        height = header["height"]
        content = self.fetch_verified(summary, height, item, verify, self.list_sources(height) * FETCH_PASS_COUNT)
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


def _fetch_header(height: int, validators: list[int]) -> tuple[Record | None, Summary]:
    summary = Summary()
    return get_worker_cluster().fetch_header(summary, height, validators), summary


def _download_headers(pool: Pool, summary: Summary, tasks: list[tuple[int, list[int]]]) -> dict[int, Record]:
    headers = {}
    for header, evidence in pool.starmap(_fetch_header, tasks):
        summary.merge_evidence(evidence)
        if header:
            headers[header["height"]] = header
    return headers


def _find_gaps(headers: dict[int, Record]) -> list[range]:
    """Returns the heights between each two adjacent headers that are not linked by their hash."""
    return [
        range(previous_height + 1, height)
        for previous_height, height in pairwise(sorted(headers))
        if headers[height]["previous_header_hash"] != hash_header(headers[previous_height])
    ]


def fetch_headers(cluster: Cluster, pool: Pool, summary: Summary) -> list[Record]:
    """Returns the proven headers above height 0 in ascending order, and checks that they are one hash chain."""
    committed_heights = cluster.committed_heights
    tasks = []
    for height in range(1, max(committed_heights.values()) + 1):
        candidates = [validator for validator, last_height in committed_heights.items() if last_height >= height]
        tasks.append((height, [candidates[height % len(candidates)]]))
    headers = _download_headers(pool, summary, tasks)
    headers[0] = _fetch_genesis_header(cluster)
    # A height without an answer was skipped by a view change, unless the hash chain has a gap there.
    tasks = [(height, cluster.list_sources(height)) for gap in _find_gaps(headers) for height in gap]
    headers |= _download_headers(pool, summary, tasks)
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
