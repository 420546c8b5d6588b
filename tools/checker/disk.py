"""Reduces a data directory to the blocks that it holds and the statements that were signed in it."""

import re
import struct
import time
from collections.abc import Iterator
from pathlib import Path

from .archive import decode_archived_blocks, decode_archived_proof, decode_archived_run, decode_archived_statements
from .codec import InvalidDataError, Record, decode, require
from .native import compute_xxh3
from .proofs import BATCH_DOMAIN, Chain, compute_digest, hash_block, hash_header, list_headers
from .summary import Promise, Summary, shorten_digest

DISK_FORMAT_VERSIONS = (1, 2, 3, 4, 5)
FILE_HEADER = struct.Struct("<8sI32sQQ")
FRAME = struct.Struct("<IBBQI")
BATCH_TYPE, BLOCK_TYPE, SAFETY_TYPE, EQUIVOCATION_TYPE, COMMIT_TYPE = range(5)
ARCHIVED_BLOCKS_TYPE, ARCHIVED_COMMIT_TYPE, ARCHIVED_STATEMENTS_TYPE, ARCHIVED_RUN_TYPE = range(10, 14)
COMMIT_REFERENCE_TYPE = 16
EPOCH_PROOF_TYPE = 18
# Where a frame may start: a payload size from 1 to 2^28 - 1, a record type and a flag.
FRAME_CANDIDATE = re.compile(rb"(?!\x00{4})...[\x00-\x0f][\x00-\x1f][\x00\x01]", re.DOTALL)


def _read_salt(path: Path, content: bytes, chain: Chain) -> int | None:
    for offset in (0, FILE_HEADER.size):
        _, version, chain_id, salt, checksum = FILE_HEADER.unpack_from(content, offset)
        if checksum == compute_xxh3(content[offset : offset + FILE_HEADER.size - 8], 0):
            require(version in DISK_FORMAT_VERSIONS, f"{path} has format {version}, expected {DISK_FORMAT_VERSIONS}")
            require(chain_id == chain.chain_id, f"{path} belongs to chain {chain_id.hex()}")
            return int(salt)
    return None


def read_records(path: Path, chain: Chain) -> Iterator[tuple[int, int, bytes]]:
    """Yields the offset, type and payload of each record with valid checksums, and skips everything else."""
    offset = 2 * FILE_HEADER.size
    try:
        content = path.read_bytes()
    except FileNotFoundError:  # A running validator has compacted or pruned the segment.
        return
    if len(content) < offset:
        return
    salt = _read_salt(path, content, chain)
    while salt is not None and offset + FRAME.size <= len(content):
        size, record_type, _, payload_checksum, checksum = FRAME.unpack_from(content, offset)
        if checksum == compute_xxh3(content[offset : offset + FRAME.size - 4], salt + offset) % 2**32:
            payload = content[offset + FRAME.size : offset + FRAME.size + size]
            if payload_checksum == compute_xxh3(payload, salt):
                yield offset, record_type, payload
            offset += FRAME.size + size
        elif candidate := FRAME_CANDIDATE.search(content, offset + 1):
            offset = candidate.start()
        else:
            break


def iterate_segments(data_directory: Path) -> Iterator[Path]:
    """Yields the archives last, because a running validator moves log segments into them meanwhile."""
    yield from sorted(path for path in data_directory.iterdir() if path.suffix in (".log", ".backfill"))
    yield from sorted(data_directory.glob("*.archive"))


class _DiskScan:
    def __init__(self, chain: Chain, validator: int) -> None:
        self.chain = chain
        self.validator = validator
        self.summary = Summary()
        self.batch_digests: set[bytes] = set()
        self.block_batches: dict[tuple[int, str], list[bytes]] = {}
        self.parent_ids: dict[bytes, bytes] = {}  # By block id.
        self.closing_ids: set[bytes] = set()
        # The height and block id of each vote or certificate that commits, then those of the committed block.
        self.commit_links: set[tuple[int, bytes, int, bytes]] = set()
        self.committed_headers: set[tuple[int, str]] = set()
        self.voted_heights: set[int] = set()

    def add_epochs(self, path: Path) -> None:
        records = read_records(path, self.chain) if path.exists() else []
        for number, payload in enumerate(payload for _, kind, payload in records if kind == EPOCH_PROOF_TYPE):
            try:
                self.chain.add_epoch_proof(number, **decode("EpochProof", payload))
            except InvalidDataError as error:
                message = f"validator {self.validator} stored a proof of the end of epoch {number}: {error}"
                return self.summary.add_violation(Promise.VALID_PROOFS, message)
        return None

    def add_segment(self, path: Path) -> None:
        payloads: dict[tuple[int, int], bytes] = {}  # Those that a commit can refer to, by type and offset.
        for offset, record_type, payload in read_records(path, self.chain):
            if record_type in (BLOCK_TYPE, SAFETY_TYPE):
                payloads[record_type, offset] = payload
            try:
                if record_type == COMMIT_REFERENCE_TYPE:
                    self.add_commit_reference(decode("CommitReference", payload), payloads)
                else:
                    self.add_record(record_type, payload)
            except InvalidDataError as error:
                message = f"validator {self.validator} stored at offset {offset} of {path}: {error}"
                self.summary.add_violation(Promise.VALID_PROOFS, message)

    def add_record(self, record_type: int, payload: bytes) -> None:
        if record_type == BATCH_TYPE:
            self.batch_digests.add(compute_digest(BATCH_DOMAIN, payload))
        elif record_type == BLOCK_TYPE:
            self.add_block(decode("BlockRecord", payload)["block"])
        elif record_type == SAFETY_TYPE:
            self.add_safety_record(decode("SafetyRecord", payload))
        elif record_type == EQUIVOCATION_TYPE:
            evidence = decode("Equivocation", payload)
            self.add_statement(evidence["validator"], evidence["first"])
            self.add_statement(evidence["validator"], evidence["second"])
        elif record_type == COMMIT_TYPE:
            self.add_commit(decode("CommitRecord", payload))
        elif record_type in (ARCHIVED_BLOCKS_TYPE, ARCHIVED_RUN_TYPE):
            decode_blocks = decode_archived_run if record_type == ARCHIVED_RUN_TYPE else decode_archived_blocks
            for block in decode_blocks(payload):
                self.add_block(block)
                self.batch_digests.update(reference["digest"] for reference in block["batches"])
        elif record_type == ARCHIVED_COMMIT_TYPE:
            proof = decode_archived_proof(payload)
            self.add_headers(list_headers(proof), proof["certificate"])
        elif record_type == ARCHIVED_STATEMENTS_TYPE:
            for statement in decode_archived_statements(payload):
                self.add_own_statement(statement)

    def add_block(self, block: Record) -> bytes:
        block_id = hash_block(block)
        self.block_batches[block["height"], shorten_digest(block_id)] = [batch["digest"] for batch in block["batches"]]
        self.parent_ids[block_id] = block["parent_id"]
        if "epoch_end" in block:
            self.closing_ids.add(block_id)
        self.summary.add_proposal(block["height"], block_id, block["proposer"])
        return block_id

    def add_commit_link(self, data: Record) -> None:
        if header := data["committed_header"]:
            self.commit_links.add((data["height"], data["block_id"], header["height"], header["block_id"]))

    def add_statement(self, validator: int, statement: Record) -> None:
        self.chain.verify_statement(validator, statement)
        if statement["type"] == "Vote":
            self.summary.add_votes(self.chain, statement["data"], [validator])
        else:
            self.summary.add_proposal(statement["height"], statement["block_id"], validator)

    def add_own_statement(self, statement: Record) -> None:
        self.add_statement(self.validator, statement)
        if statement["type"] == "Vote":
            self.voted_heights.add(statement["data"]["height"])
            self.add_commit_link(statement["data"])

    def add_safety_record(self, record: Record) -> None:
        if record["statement"]:
            self.add_own_statement(record["statement"])
        for certificate in (record["highest_qc"], record["commit_qc"]):
            if certificate and not self.chain.is_initial_certificate(certificate):
                self.chain.verify_certificate(certificate)
                self.summary.add_certificate(self.chain, certificate)

    def add_headers(self, headers: list[Record], certificate: Record) -> None:
        self.chain.verify_finality({"headers": headers[:-1], "certificate": certificate})
        require(headers[-1] == certificate["data"]["committed_header"], "the last header is not certified")
        self.summary.add_certificate(self.chain, certificate)
        self.add_commit_link(certificate["data"])
        self.committed_headers.update((header["height"], shorten_digest(hash_header(header))) for header in headers)

    def add_commit(self, record: Record) -> None:
        self.add_headers([entry["header"] for entry in record["blocks"]], record["certificate"])
        for entry in record["blocks"]:
            block_id = self.add_block(entry["stored"]["block"])
            require(block_id == entry["header"]["block_id"], "a block differs from its header")

    def add_commit_reference(self, reference: Record, payloads: dict[tuple[int, int], bytes]) -> None:
        """The commit is missing if a record that it refers to is damaged."""
        block_payload = payloads.get((BLOCK_TYPE, reference["block_offset"]))
        safety_payload = payloads.get((SAFETY_TYPE, reference["safety_offset"]))
        if block_payload and safety_payload:
            safety = decode("SafetyRecord", safety_payload)
            certificate = safety["commit_qc"] or safety["highest_qc"]
            entry = {"stored": decode("BlockRecord", block_payload), "header": certificate["data"]["committed_header"]}
            self.add_commit({"blocks": [entry], "certificate": certificate})

    def find_ancestor(self, block_id: bytes, depth: int) -> bytes | None:
        """Returns None if the disk lacks a block on the path, as it may after sync or damage."""
        if depth == 0:
            return block_id
        return self.find_ancestor(self.parent_ids[block_id], depth - 1) if block_id in self.parent_ids else None

    def check_commit_rule(self) -> None:
        depth = self.chain.commit_depth
        for height, block_id, committed_height, committed_id in sorted(self.commit_links):
            holds = height == committed_height + depth and self.find_ancestor(block_id, depth) in (committed_id, None)
            # A vote that would commit a descendant of a closing block commits that block.
            if committed_id in self.closing_ids and height > committed_height + depth:
                ancestors = (
                    self.find_ancestor(block_id, count) for count in range(depth, height - committed_height + 1)
                )
                holds = any(ancestor in (committed_id, None) for ancestor in ancestors)
            message = (
                f"validator {self.validator} stored a vote at height {height} that commits height {committed_height}, "
                f"expected its ancestor at height {height - depth}"
            )
            self.summary.check_promise(Promise.COMMIT_RULE, holds, message)


def summarize_disk(
    chain: Chain, label: str, validator: int, data_directory: Path, copy_time_s: float | None = None
) -> Summary:
    """Summaries with one `label` describe the disks of all validators at one moment: `copy_time_s`, or now."""
    require(data_directory.is_dir(), f"{data_directory} is not a directory")
    start_s = copy_time_s or time.time()
    scan = _DiskScan(chain, validator)
    scan.add_epochs(data_directory / "epochs")
    for path in iterate_segments(data_directory):
        scan.add_segment(path)
    scan.check_commit_rule()
    scan.summary.data = {
        "step": "disk",
        "validator": validator,
        "label": label,
        "time_s": start_s,
        "blocks": sorted(key for key, digests in scan.block_batches.items() if scan.batch_digests.issuperset(digests)),
        "committed_headers": sorted(scan.committed_headers),
        "voted_heights": sorted(scan.voted_heights),
    }
    return scan.summary
