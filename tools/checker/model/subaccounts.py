"""The keys of subaccounts, from docs/exchange-rules.md."""

TAG = b"subacc"
MAX_SUBACCOUNT_COUNT = 5_096


def is_parent(parent_key: bytes, key: bytes) -> bool:
    return key[2:] == parent_key[2:26] + TAG and not parent_key.endswith(TAG)


def is_fundable_subaccount(parent_key: bytes, key: bytes) -> bool:
    return is_parent(parent_key, key) and int.from_bytes(key[:2], "little") < MAX_SUBACCOUNT_COUNT


def is_owner_signature(signer: bytes, owner: bytes) -> bool:
    return signer == owner or is_parent(signer, owner)
