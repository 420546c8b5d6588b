"""Digests, certificates and Merkle proofs of docs/encoding.md."""

import json
from bisect import bisect_right
from hashlib import sha256
from itertools import pairwise
from pathlib import Path

from .codec import InvalidDataError, Record, convert_json, decode_concatenation, decode_prefix, encode, require
from .epochs import FIRST_EPOCH_RULES_VERSION, Epoch, find_closing_height
from .native import SIGNATURE_BYTES, verify_signature

GENESIS_DOMAIN, REQUEST_DOMAIN, BATCH_DOMAIN, BLOCK_DOMAIN = 16, 17, 18, 19
HEADER_DOMAIN, INVALID_SIGNATURES_DOMAIN, PROPOSAL_DOMAIN, VOTE_DOMAIN = 20, 21, 22, 23
# By CommitRule: the heights from a block to the block whose certificate commits it.
COMMIT_DEPTHS = {"three_chain": 2, "two_chain": 1}


def compute_digest(domain: int, encoded: bytes) -> bytes:
    return sha256(bytes([domain]) + encoded).digest()


def hash_header(header: Record) -> bytes:
    return compute_digest(HEADER_DOMAIN, encode("ExecutionHeader", header))


def hash_block(block: Record) -> bytes:
    return compute_digest(BLOCK_DOMAIN, encode("BlockContent", block))


def make_request_id(digest: bytes, expiry_ms: int) -> bytes:
    return digest[:16] + expiry_ms.to_bytes(8, "big")


def get_expiry_ms(request_id: bytes) -> int:
    return int.from_bytes(request_id[16:], "big")


def compute_merkle_root(pages: list[bytes]) -> bytes:
    level = [sha256(b"\0" + page).digest() for page in pages]
    while len(level) > 1:
        parents = [sha256(b"\1" + level[index] + level[index + 1]).digest() for index in range(0, len(level) - 1, 2)]
        level = parents + level[2 * len(parents) :]
    return level[0] if level else bytes(32)


def match_results(header: Record, pages: list[bytes]) -> bool:
    return bool(len(pages) == header["result_page_count"] and compute_merkle_root(pages) == header["results_root"])


def split_pages(results: Record) -> list[bytes]:
    return [results["bytes"][begin:end] for begin, end in pairwise([0, *results["page_end_offsets"]])]


def verify_page(header: Record, proof: Record) -> None:
    index, count, path = proof["page_index"], header["result_page_count"], proof["path"][::-1]
    require(index < count, f"page_index {index} is not below result_page_count {count}")
    node = sha256(b"\0" + proof["page"]).digest()
    while count > 1:
        if index % 2 == 1 or index + 1 < count:
            require(path, "the Merkle path is too short")
            sibling = path.pop()
            node = sha256(b"\1" + (sibling + node if index % 2 == 1 else node + sibling)).digest()
        index, count = index // 2, (count + 1) // 2
    require(not path and node == header["results_root"], f"a page is not in the results of height {header['height']}")


def list_headers(proof: Record) -> list[Record]:
    """Returns the headers of a FinalityProof in ascending order, without verifying them."""
    certified = proof["certificate"]["data"]["committed_header"]
    require(certified is not None, "the certificate commits no header")
    return [*proof["headers"], certified]


def _compute_chain_id(genesis: Record) -> bytes:
    if (version := genesis.get("format_version")) == 1:
        return compute_digest(GENESIS_DOMAIN, encode("Version1Genesis", convert_json("Version1Genesis", genesis)))
    require(version in (2, 3, 4, 5), f"the genesis has format_version {version}, expected 1 to 5")
    text = json.dumps(genesis, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    return compute_digest(GENESIS_DOMAIN, encode("u32", version) + text.encode())


class Chain:
    """Verifies signed data from the genesis file and the epoch proofs that it is given."""

    def __init__(self, genesis_file: Path) -> None:
        self.genesis: Record = json.loads(genesis_file.read_text(encoding="utf-8-sig"))  # In its JSON form.
        self.genesis.pop("chain_id", None)
        self.chain_id = _compute_chain_id(self.genesis)
        self.public_keys = [bytes.fromhex(validator["public_key"]) for validator in self.genesis["validators"]]
        self.quorum = len(self.public_keys) - (len(self.public_keys) - 1) // 3
        self.commit_depth: int = COMMIT_DEPTHS[self.genesis["commit_rule"]]
        operator_keys = [validator.get("operator_key") for validator in self.genesis["validators"]]
        self.epochs = [Epoch(self.chain_id, 0, self.public_keys, [key and bytes.fromhex(key) for key in operator_keys])]
        self.epochs[0].rules_version = max(FIRST_EPOCH_RULES_VERSION, self.genesis["format_version"] + 1)
        self._verified_certificates: set[bytes] = set()

    def add_epoch_proof(self, number: int, block: Record, certificate: Record) -> None:
        """Verifies the proof that ends the known epoch `number`, against any other proof of that epoch too."""
        epoch, block_id, header = self.epochs[number], hash_block(block), certificate["data"]["committed_header"]
        require("epoch_end" in block and header and header["block_id"] == block_id, "it commits no closing block")
        require(block["height"] > epoch.root_height, f"height {block['height']} precedes epoch {number}")
        self._verify_quorum(epoch, certificate)
        epoch.verify_change(self.chain_id, self.quorum, block)
        if number + 1 == len(self.epochs):
            self.epochs.append(epoch.make_successor(block_id, block))
        require(self.epochs[number + 1].id == block_id, f"two closing blocks end epoch {number}")

    def get_exchange_update(self, parent_height: int) -> Record | None:
        """Returns the update with which the block after the committed `parent_height` starts."""
        epoch = self.epochs[bisect_right(self.epochs, parent_height, key=lambda entry: entry.root_height) - 1]
        return epoch.exchange_update if epoch.root_height == parent_height else None

    def is_validator(self, node_index: int) -> bool:
        """Followers have the indexes after the validators'."""
        return node_index < len(self.public_keys)

    def hash_request(self, encoded_request: bytes) -> bytes:
        return compute_digest(REQUEST_DOMAIN, self.chain_id + encoded_request[:-SIGNATURE_BYTES])

    def compute_request_id(self, encoded_request: bytes) -> bytes:
        prefix, _ = decode_prefix("RequestPrefix", encoded_request)
        return make_request_id(self.hash_request(encoded_request), prefix["expiry_ms"])

    def hash_vote(self, data: Record, epoch: Epoch | None = None) -> bytes:
        return compute_digest(VOTE_DOMAIN, (epoch or self.epochs[0]).id + encode("VoteData", data))

    def is_signer(self, epoch: Epoch, validator: int, digest: bytes, signature: bytes) -> bool:
        return self.is_validator(validator) and verify_signature(epoch.public_keys[validator], digest, signature)

    def list_epochs_below(self, height: int) -> list[Epoch]:
        """The latest comes first. An earlier one can sign uncertified blocks above its closing block."""
        return [epoch for epoch in reversed(self.epochs) if epoch.root_height < height] or self.epochs[:1]

    def verify_statement(self, validator: int, statement: Record) -> None:
        height = statement.get("data", statement)["height"]
        for epoch in self.list_epochs_below(height):
            if statement["type"] == "Vote":
                digest = self.hash_vote(statement["data"], epoch)
            else:
                digest = compute_digest(PROPOSAL_DOMAIN, epoch.id + encode("u64", height) + statement["block_id"])
            if self.is_signer(epoch, validator, digest, statement["signature"]):
                return
        raise InvalidDataError(f"invalid signature of validator {validator}")

    def is_initial_certificate(self, certificate: Record) -> bool:
        """An epoch starts on a certificate without signatures."""
        data = certificate["data"]
        return (
            any((epoch.root_height, epoch.id) == (data["height"], data["block_id"]) for epoch in self.epochs)
            and not certificate["signatures"]
        )

    def verify_certificate(self, certificate: Record) -> None:
        """One that commits a height must be signed by the epoch of that height."""
        data = certificate["data"]
        height = (data["committed_header"] or {}).get("height") or find_closing_height(data) or data["height"]
        self._verify_quorum(self.list_epochs_below(height)[0], certificate)

    def _verify_quorum(self, epoch: Epoch, certificate: Record) -> None:
        signers = [entry["signer"] for entry in certificate["signatures"]]
        require(len(signers) == self.quorum, f"{len(signers)} signers, expected {self.quorum}")
        require(signers == sorted(set(signers)), "the signers do not ascend")
        digest = self.hash_vote(certificate["data"], epoch)
        signatures = b"".join(entry["signature"] for entry in certificate["signatures"])
        cache_key = sha256(digest + signatures + repr(signers).encode()).digest()
        if cache_key not in self._verified_certificates:
            for entry in certificate["signatures"]:
                is_valid = self.is_signer(epoch, entry["signer"], digest, entry["signature"])
                require(is_valid, f"invalid signature of validator {entry['signer']}")
            self._verified_certificates.add(cache_key)

    def verify_finality(self, proof: Record) -> Record:
        """Returns the proven ExecutionHeader."""
        self.verify_certificate(proof["certificate"])
        headers = list_headers(proof)
        for header, child in pairwise(headers):
            require(hash_header(header) == child["previous_header_hash"], "the headers form no hash chain")
        return headers[0]

    def verify_committed_frame(self, frame: Record) -> Record:
        """Returns the header of the block in which every request of the frame has a proven receipt."""
        header = self.verify_finality(frame["finality"])
        unproven_ids = set(frame["request_ids"])
        for proof in frame["pages"]:
            verify_page(header, proof)
            unproven_ids.difference_update(list_request_ids(proof["page"]))
        require(not unproven_ids, f"{len(unproven_ids)} request ids have no receipt in the proven pages")
        return header


def list_request_ids(receipts: bytes) -> list[bytes]:
    return [receipt["request_id"] for receipt in decode_concatenation("Receipt", receipts) if receipt["request_id"]]
