"""The validators' keys and the markets in each epoch, as far as epoch proofs lead. docs/epochs.md has the rules."""

import bisect
from dataclasses import asdict, dataclass, fields, replace
from typing import Any

from furrow.changes import EPOCH_END_CODEC, Change, UpdateExchange, UpdateValidator
from furrow.digests import BLOCK_DOMAIN, VOTE_DOMAIN, compute_digest
from furrow.errors import ProofError, ProtocolError
from furrow.genesis import Genesis, MarketConfig, get_max_faulty_count
from furrow.proof_records import VOTE_DATA_CODEC, QuorumCertificate, ValidatorSignature
from furrow.signatures import SignatureChecker

MAX_CACHED_CERTIFICATES = 256
_CLOSING_BLOCK_PREFIX = b"\x00\x00"


@dataclass(frozen=True, slots=True)
class Epoch:
    """Its validators commit the heights above `root_height`. `change` started it, and is None for epoch 0.

    `configuration` has the markets and oracle keys after all changes so far.
    """

    number: int
    id: bytes
    root_height: int
    public_keys: list[bytes]
    configuration: Genesis
    change: Change | None = None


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
    """With `trusted_epoch_id`, in hexadecimal, it accepts no certificate until the proofs lead to that epoch."""

    def __init__(self, genesis: Genesis, trusted_epoch_id: str | None = None) -> None:
        self.epochs = [
            Epoch(0, genesis.chain_id, 0, [validator.public_key for validator in genesis.validators], genesis)
        ]
        self._missing_id = bytes.fromhex(trusted_epoch_id) if trusted_epoch_id else None
        if self._missing_id == genesis.chain_id:
            self._missing_id = None
        self._quorum = len(genesis.validators) - get_max_faulty_count(genesis)
        self._checker = SignatureChecker()
        self._verified_signatures: dict[bytes, list[ValidatorSignature]] = {}  # By vote digest, oldest first.

    def verify_certificate(self, certificate: QuorumCertificate) -> None:
        """Raises ProofError unless the epoch of the height that `certificate` commits is known and has signed it."""
        if self._missing_id is not None:
            raise ProofError(f"no epoch proofs lead to trusted_epoch_id {self._missing_id.hex()}")
        header = certificate.data.committed_header
        self._verify_signatures(self.find_epoch(header.height if header else 0), certificate)

    def find_epoch(self, height: int) -> Epoch:
        """Returns the epoch of `height`, unless an unknown one has started below it."""
        return self.epochs[max(bisect.bisect_left(self.epochs, height, key=lambda epoch: epoch.root_height) - 1, 0)]

    def is_valid(self, certificate: QuorumCertificate) -> bool:
        try:
            self.verify_certificate(certificate)
        except ProofError:
            return False
        return True

    def add_proof(self, encoded_block: bytes, certificate: QuorumCertificate) -> None:
        """Ends the latest epoch, or raises ProofError."""
        latest = self.epochs[-1]
        self._verify_signatures(latest, certificate)
        header, block_id = certificate.data.committed_header, compute_digest(BLOCK_DOMAIN, encoded_block)
        is_closing = encoded_block.startswith(_CLOSING_BLOCK_PREFIX)
        if header is None or header.block_id != block_id or header.height <= latest.root_height or not is_closing:
            raise ProofError(f"the proof that ends epoch {latest.number} commits no closing block of that epoch")
        try:
            epoch_end = next(EPOCH_END_CODEC.iterate_values(encoded_block[len(_CLOSING_BLOCK_PREFIX) :]))
        except ProtocolError as error:
            raise ProofError(f"the change that ends epoch {latest.number} needs a newer client: {error}") from None
        change, public_keys = epoch_end.signed_change.change, latest.public_keys.copy()
        configuration = latest.configuration
        for operation in change.operations:
            if isinstance(operation, UpdateValidator) and operation.public_key is not None:
                public_keys[operation.index] = operation.public_key
            elif isinstance(operation, UpdateExchange):
                configuration = _update_exchange(configuration, operation)
        self.epochs.append(Epoch(latest.number + 1, block_id, header.height, public_keys, configuration, change))
        if self._missing_id == block_id:
            self._missing_id = None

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
