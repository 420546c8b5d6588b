"""A subaccount is an ordinary account whose owner key is derived from its parent's, which signs for it."""

from furrow.errors import InvalidInputError

# This plus a market's index is the subaccount of an isolated position in that market.
FIRST_ISOLATED_SUBACCOUNT = 1000
MAX_SUBACCOUNT_COUNT = FIRST_ISOLATED_SUBACCOUNT + 4096
_KEY_BYTES = 32
_INDEX_BYTES = 2
_TAG = b"subacc"


def derive_subaccount_key(parent_key: bytes, index: int) -> bytes:
    """Returns the owner key of a subaccount. The parent's first `Transfer` to it creates the subaccount."""
    if not isinstance(parent_key, bytes) or len(parent_key) != _KEY_BYTES or is_subaccount_key(parent_key):
        raise InvalidInputError(
            f"parent_key must be a public key of {_KEY_BYTES} bytes, and not that of a subaccount, got {parent_key!r}"
        )
    if type(index) is not int or not 0 <= index < MAX_SUBACCOUNT_COUNT:
        raise InvalidInputError(f"index must be an integer from 0 to {MAX_SUBACCOUNT_COUNT - 1}, got {index!r}")
    return index.to_bytes(_INDEX_BYTES, "little") + parent_key[_INDEX_BYTES : -len(_TAG)] + _TAG


def is_subaccount_key(key: bytes) -> bool:
    return key[-len(_TAG) :] == _TAG


def get_subaccount_index(key: bytes) -> int:
    return int.from_bytes(key[:_INDEX_BYTES], "little")


def has_owner_rights(signer: bytes, account_key: bytes) -> bool:
    """Returns whether `signer` is the account's owner key, or that of its parent."""
    return signer == account_key or account_key[_INDEX_BYTES:] == signer[_INDEX_BYTES : -len(_TAG)] + _TAG
