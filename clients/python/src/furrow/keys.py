"""Ed25519 keys and key files."""

import json
import os
import stat
from pathlib import Path

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

from furrow.errors import InvalidInputError
from furrow.subaccounts import derive_subaccount_key

KEY_FILE_FORMAT_VERSION = 1
KEY_BYTES = 32
SIGNATURE_BYTES = 64


class Key:
    """A private key. `owner` is the public key of the account, if this key signs as its trade key or parent."""

    def __init__(self, seed: bytes, owner: bytes | None = None) -> None:
        if len(seed) != KEY_BYTES:
            raise InvalidInputError(f"a private key has {KEY_BYTES} bytes, got {len(seed)}")
        if owner is not None and (not isinstance(owner, bytes) or len(owner) != KEY_BYTES):
            raise InvalidInputError(f"owner must be a public key of {KEY_BYTES} bytes, got {owner!r}")
        self.public_key, self._secret = crypto_sign_seed_keypair(seed)
        self.owner = owner

    def __repr__(self) -> str:
        return f"Key(public_key={self.public_key.hex()})"

    def as_trade_key(self, owner: bytes) -> "Key":
        """Returns this key as a signer for the account of `owner`, which must have sent `AddTradeKey`."""
        return Key(self._secret[:KEY_BYTES], owner)

    def as_subaccount(self, index: int) -> "Key":
        """Returns this key as a signer for a subaccount of its account. A trade key must have been added there."""
        return Key(self._secret[:KEY_BYTES], derive_subaccount_key(self.owner or self.public_key, index))

    def sign_digest(self, digest: bytes) -> bytes:
        return crypto_sign(digest, self._secret)[:SIGNATURE_BYTES]

    def save_file(self, path: str | os.PathLike[str]) -> None:
        """Creates a key file with mode 0600. Raises FileExistsError instead of overwriting a file."""
        members = {
            "format_version": KEY_FILE_FORMAT_VERSION,
            "public_key": self.public_key.hex(),
            "private_key": self._secret[:KEY_BYTES].hex(),
        }
        with open(path, "x", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            print(json.dumps(members, indent=2), file=file, flush=True)
            os.fsync(file.fileno())


def generate_key() -> Key:
    return Key(os.urandom(KEY_BYTES))


def load_key(path: str | os.PathLike[str]) -> Key:
    """Reads a file of `furrow keygen` or `Key.save_file`, which only its owner may access."""
    try:
        members = json.loads(Path(path).read_bytes())
        mode = stat.S_IMODE(Path(path).stat().st_mode)
        # Windows reports no owner-only modes.
        if os.name == "posix" and mode & (stat.S_IRWXG | stat.S_IRWXO):
            raise ValueError(f"mode {mode:04o} gives other users access to the private key; run chmod 600 {path}")
        if members["format_version"] != KEY_FILE_FORMAT_VERSION:
            raise ValueError(f"unsupported format_version {members['format_version']!r}")
        key = Key(bytes.fromhex(members["private_key"]))
        if key.public_key != bytes.fromhex(members["public_key"]):
            raise ValueError("public_key does not match private_key")
    except json.JSONDecodeError as error:
        raise InvalidInputError(f"key file {path} is not valid JSON: {error}") from None
    except KeyError as error:
        raise InvalidInputError(f"key file {path}: the member {error} is missing") from None
    except (OSError, ValueError, TypeError) as error:
        raise InvalidInputError(f"key file {path}: {error}") from None
    return key
