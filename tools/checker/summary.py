"""What each step hands to the verdict: findings for each promise, signed statements, and step-specific data."""

import gzip
import json
from collections import Counter, defaultdict
from enum import Enum
from pathlib import Path
from typing import Any

from .codec import Record, require
from .proofs import Chain

FORMAT_VERSION = 1
MAX_EXAMPLE_COUNT = 5
MAX_EXAMPLE_LENGTH = 4000
# Summaries compare digests by this many leading bytes, which keeps them small.
DIGEST_PREFIX_BYTES = 6


class Promise(Enum):
    """docs/guarantees.md describes each by its value."""

    VALID_PROOFS = "valid_proofs"
    COMMIT_RULE = "commit_rule"
    COMMITTED_IS_FINAL = "committed_is_final"
    SERVED_AGAIN = "served_again"
    QUORUM_OF_DISKS = "quorum_of_disks"
    COMMON_PREFIX = "common_prefix"
    CORRECT_EXECUTION = "correct_execution"
    SOLVENCY = "solvency"
    AT_MOST_ONCE = "at_most_once"
    GAPLESS_SEQUENCES = "gapless_sequences"
    COMPLETE_STREAMS = "complete_streams"
    REFUSED_NEVER_EXECUTES = "refused_never_executes"
    EXPIRED_NEVER_EXECUTES = "expired_never_executes"
    PENDING_IS_LABELLED = "pending_is_labelled"
    NO_COMMIT_WITHOUT_QUORUM = "no_commit_without_quorum"
    REFUSAL_WITHOUT_QUORUM = "refusal_without_quorum"
    COMMITS_RESUME = "commits_resume"
    NO_DOUBLE_SIGNING = "no_double_signing"
    REJOIN = "rejoin"
    MARKET_DATA = "market_data"


def shorten_digest(digest: bytes) -> str:
    return digest[:DIGEST_PREFIX_BYTES].hex()


class Summary:
    """Mergeable evidence. Dictionaries about promises are keyed by Promise.value."""

    def __init__(self) -> None:
        self.check_counts: Counter[str] = Counter()
        self.violation_counts: Counter[str] = Counter()
        self.examples: defaultdict[str, list[str]] = defaultdict(list)
        self.counters: Counter[str] = Counter()
        # (height, block id, vote digest or "" for a proposal) -> bit mask of the validators that signed it.
        self.signers: defaultdict[tuple[int, str, str], int] = defaultdict(int)
        self.data: Record = {}

    def count_checks(self, promise: Promise, count: int = 1) -> None:
        self.check_counts[promise.value] += count

    def add_violation(self, promise: Promise, message: str) -> None:
        self.violation_counts[promise.value] += 1
        if len(self.examples[promise.value]) < MAX_EXAMPLE_COUNT:
            self.examples[promise.value].append(message[:MAX_EXAMPLE_LENGTH])

    def check_promise(self, promise: Promise, holds: object, violation_message: str) -> None:
        self.count_checks(promise)
        if not holds:
            self.add_violation(promise, violation_message)

    def add_proposal(self, height: int, block_id: bytes, validator: int) -> None:
        self.signers[height, shorten_digest(block_id), ""] |= 1 << validator

    def add_votes(self, chain: Chain, data: Record, validators: list[int]) -> None:
        key = (data["height"], shorten_digest(data["block_id"]), shorten_digest(chain.hash_vote(data)))
        self.signers[key] |= sum(1 << validator for validator in validators)

    def add_certificate(self, chain: Chain, certificate: Record) -> None:
        self.add_votes(chain, certificate["data"], [entry["signer"] for entry in certificate["signatures"]])

    def merge_evidence(self, other: "Summary") -> None:
        """Adds everything but `data`."""
        self.check_counts.update(other.check_counts)
        self.violation_counts.update(other.violation_counts)
        self.counters.update(other.counters)
        for name, examples in other.examples.items():
            self.examples[name] = (self.examples[name] + examples)[:MAX_EXAMPLE_COUNT]
        for key, mask in other.signers.items():
            self.signers[key] |= mask

    def write_file(self, path: Path, chain: Chain) -> None:
        content: dict[str, Any] = vars(self) | {"format_version": FORMAT_VERSION, "chain_id": chain.chain_id.hex()}
        content["signers"] = [[*key, f"{mask:x}"] for key, mask in sorted(self.signers.items())]
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(gzip.compress(json.dumps(content, separators=(",", ":")).encode(), compresslevel=3))


def read_summary(path: Path, chain: Chain) -> Summary:
    content = json.loads(gzip.decompress(path.read_bytes()))
    require(content["format_version"] == FORMAT_VERSION, f"{path} has format_version {content['format_version']}")
    require(content["chain_id"] == chain.chain_id.hex(), f"{path} belongs to chain {content['chain_id']}")
    summary = Summary()
    for name in ("check_counts", "violation_counts", "examples", "counters", "data"):
        getattr(summary, name).update(content[name])
    for height, block_id, vote_digest, mask in content["signers"]:
        summary.signers[height, block_id, vote_digest] = int(mask, 16)
    return summary
