"""The validators' keys and the markets in each epoch, as far as epoch proofs lead. docs/epochs.md has the rules."""

import bisect
import copy
import itertools
from dataclasses import asdict, dataclass, fields, replace
from typing import Any

from furrow.changes import Change, EpochEnd, UpdateExchange, UpdateValidator
from furrow.codec import U32, U64, Codec
from furrow.digests import BLOCK_DOMAIN, EPOCH_HISTORY_DOMAIN, VOTE_DOMAIN, compute_digest
from furrow.errors import ProofError, ProtocolError
from furrow.genesis import Genesis, MarketConfig, get_max_faulty_count
from furrow.linked_headers import LinkedHeaders
from furrow.proof_records import VOTE_DATA_CODEC, QuorumCertificate, ValidatorSignature
from furrow.signatures import SignatureChecker

MAX_CACHED_CERTIFICATES = 256
_CLOSING_BLOCK_PREFIX = b"\x00\x00"


@dataclass(frozen=True, slots=True)
class Epoch:
    """Its validators commit the heights above `root_height`. `change` started it, and is None for epoch 0.

    `configuration` has the markets and oracle keys after all changes so far. `history_id` hashes the ids of all epochs
    up to this one, so it determines the keys, which `id` does not.
    """

    number: int
    id: bytes
    history_id: bytes
    root_height: int
    public_keys: list[bytes]
    configuration: Genesis
    change: Change | None = None


@dataclass(slots=True)
class _ClosingBlockStart:
    epoch_end: EpochEnd
    rules_version: U32
    height: U64


_CLOSING_BLOCK_CODEC: Codec[_ClosingBlockStart] = Codec(_ClosingBlockStart)


def _select_market_parameters(record: Any) -> dict[str, Any]:
    members = asdict(record)
    return {entry.name: members[entry.name] for entry in fields(MarketConfig) if members.get(entry.name) is not None}


def _update_exchange(configuration: Genesis, update: UpdateExchange) -> Genesis:
    exchange = configuration.exchange
    markets = {market.symbol: market for market in exchange.markets}
    markets |= {market.symbol: MarketConfig(**_select_market_parameters(market)) for market in update.add_markets}
    for entry in update.update_markets:
        markets[entry.symbol] = replace(markets[entry.symbol], **_select_market_parameters(entry))
    oracle_keys = [key for key in exchange.oracle_keys + update.add_oracle_keys if key not in update.remove_oracle_keys]
    return replace(configuration, exchange=replace(exchange, markets=list(markets.values()), oracle_keys=oracle_keys))


class EpochHistory:
    """With `trusted_epoch_id`, in hexadecimal, it accepts no certificate until it has adopted the epochs up to that."""

    def __init__(self, genesis: Genesis, trusted_epoch_id: str | None = None) -> None:
        public_keys = [validator.public_key for validator in genesis.validators]
        self.epochs = [Epoch(0, genesis.chain_id, genesis.chain_id, 0, public_keys, genesis)]
        self.linked_headers = LinkedHeaders()
        # The trusted epoch's `history_id` or `id`, until `epochs` has it.
        self.missing_id = bytes.fromhex(trusted_epoch_id) if trusted_epoch_id else None
        if self.missing_id == genesis.chain_id:
            self.missing_id = None
        self._trusted_epoch = self.epochs[0]
        self._max_faulty_count = get_max_faulty_count(genesis)
        self._quorum = len(genesis.validators) - self._max_faulty_count
        self._checker = SignatureChecker()
        self._verified_signatures: dict[bytes, list[ValidatorSignature]] = {}  # By vote digest, oldest first.
        self._certified_epochs: dict[bytes, Epoch] = {}  # By history id. The candidates share it.

    def make_candidates(self, count: int) -> list["EpochHistory"]:
        """Returns copies that take separate proofs, but verify equal epochs only once."""
        certified_epochs: dict[bytes, Epoch] = {}
        candidates = [copy.copy(self) for _ in range(count)]
        for candidate in candidates:
            candidate.epochs, candidate._certified_epochs = self.epochs.copy(), certified_epochs
        return candidates

    def adopt_candidate(self, candidate: "EpochHistory") -> None:
        """`candidate` ends with the trusted epoch."""
        self.epochs[:], self._trusted_epoch, self.missing_id = candidate.epochs, candidate.epochs[-1], None

    def verify_certificate(self, certificate: QuorumCertificate) -> None:
        """Raises ProofError unless `certificate` is signed, and proves its header without relying on a retired key."""
        self._verify_epoch_signatures(certificate)
        if (height := self.find_unlinked_height(certificate)) is not None:
            number = self.epochs[-1].number
            raise ProofError(f"a retired key has signed height {height}, and no headers link that to epoch {number}")

    def is_signed(self, certificate: QuorumCertificate) -> bool:
        """Returns whether the epoch of the height that `certificate` commits is known and has signed it."""
        try:
            self._verify_epoch_signatures(certificate)
        except ProofError:
            return False
        return True

    def find_unlinked_height(self, certificate: QuorumCertificate) -> int | None:
        """Returns the committed height if the signatures do not suffice, and `linked_headers` lacks the header.

        They suffice if no signer's key was retired before the trusted epoch, and f + 1 signers still have their keys.
        """
        header, latest, trusted = certificate.data.committed_header, self.epochs[-1], self._trusted_epoch
        if header is None or header.height > latest.root_height:
            return None
        keys, signers = self.find_epoch(header.height).public_keys, [entry.signer for entry in certificate.signatures]

        def count_retired_signers(epoch: Epoch) -> int:
            return sum(keys[signer : signer + 1] != epoch.public_keys[signer : signer + 1] for signer in signers)

        is_distrusted = header.height <= trusted.root_height and count_retired_signers(trusted) > 0
        if not is_distrusted and count_retired_signers(latest) < self._quorum - self._max_faulty_count:
            return None
        return None if self.linked_headers.contains_header(header) else header.height

    def find_last_rotation_height(self) -> int:
        """Returns the height above which every epoch has the latest epoch's keys."""
        pairs = itertools.pairwise(reversed(self.epochs))
        return next((epoch.root_height for epoch, previous in pairs if epoch.public_keys != previous.public_keys), 0)

    def find_epoch(self, height: int) -> Epoch:
        """Returns the epoch of `height`, unless an unknown one has started below it."""
        return self.epochs[max(bisect.bisect_left(self.epochs, height, key=lambda epoch: epoch.root_height) - 1, 0)]

    def add_proof(self, encoded_block: bytes, certificate: QuorumCertificate) -> None:
        """Ends the latest epoch, or raises ProofError."""
        block_id = compute_digest(BLOCK_DOMAIN, encoded_block)
        history_id = compute_digest(EPOCH_HISTORY_DOMAIN, self.epochs[-1].history_id + block_id)
        if history_id not in self._certified_epochs:
            self._certified_epochs[history_id] = self._verify_proof(encoded_block, certificate, block_id, history_id)
        self.epochs.append(self._certified_epochs[history_id])

    def _verify_proof(
        self, encoded_block: bytes, certificate: QuorumCertificate, block_id: bytes, history_id: bytes
    ) -> Epoch:
        latest, header = self.epochs[-1], certificate.data.committed_header
        self._verify_signatures(latest, certificate)
        message = f"the proof that ends epoch {latest.number} commits no closing block of that epoch"
        is_closing = encoded_block.startswith(_CLOSING_BLOCK_PREFIX) and encoded_block != _CLOSING_BLOCK_PREFIX
        if header is None or header.block_id != block_id or not is_closing:
            raise ProofError(message)
        try:
            block = next(_CLOSING_BLOCK_CODEC.iterate_values(encoded_block[len(_CLOSING_BLOCK_PREFIX) :]))
        except ProtocolError as error:
            raise ProofError(f"the change that ends epoch {latest.number} needs a newer client: {error}") from None
        # The epoch's id covers the block, but not the header.
        if not latest.root_height < block.height == header.height:
            raise ProofError(message)
        change, public_keys = block.epoch_end.signed_change.change, latest.public_keys.copy()
        configuration = latest.configuration
        try:
            for operation in change.operations:
                if isinstance(operation, UpdateValidator) and operation.public_key is not None:
                    public_keys[operation.index] = operation.public_key
                elif isinstance(operation, UpdateExchange):
                    configuration = _update_exchange(configuration, operation)
        except LookupError as error:
            raise ProofError(f"the change that ends epoch {latest.number} is invalid: {error!r:.100}") from None
        return Epoch(latest.number + 1, block_id, history_id, block.height, public_keys, configuration, change)

    def _verify_epoch_signatures(self, certificate: QuorumCertificate) -> None:
        if self.missing_id is not None:
            raise ProofError(
                f"no epoch proofs lead to trusted_epoch_id {self.missing_id.hex()}; an epoch_id needs equal proofs "
                "from f + 1 endpoints, a history_id only from one"
            )
        header = certificate.data.committed_header
        self._verify_signatures(self.find_epoch(header.height if header else 0), certificate)

    def _verify_signatures(self, epoch: Epoch, certificate: QuorumCertificate) -> None:
        digest = compute_digest(VOTE_DOMAIN, epoch.id + VOTE_DATA_CODEC.encode_value(certificate.data))
        # The signatures are compared too, so that each proof that the caller keeps is valid by itself.
        if self._verified_signatures.get(digest) == certificate.signatures:
            return
        signers = [entry.signer for entry in certificate.signatures]
        if len(signers) != self._quorum or signers != sorted(set(signers)) or signers[-1] >= len(epoch.public_keys):
            raise ProofError(f"expected {self._quorum} distinct validators in ascending order, got signers {signers}")
        signed_digests = [(entry.signer, entry.signature + digest) for entry in certificate.signatures]
        if (signer := self._checker.find_invalid_signer(epoch.public_keys, signed_digests)) is not None:
            raise ProofError(f"the signature of validator {signer} is invalid")
        self._verified_signatures[digest] = certificate.signatures
        if len(self._verified_signatures) > MAX_CACHED_CERTIFICATES:
            del self._verified_signatures[next(iter(self._verified_signatures))]
