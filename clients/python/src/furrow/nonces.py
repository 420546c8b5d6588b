"""The layout of a session nonce: a tag of 8 bits, a session id of 24 bits and a request number of 32 bits."""

SESSION_TAG = 0xC5
# It also states that each request of the session with a lower number was submitted earlier, or never will be.
ORDERED_SESSION_TAG = 0xC6
_TAG_DIFFERENCE = (ORDERED_SESSION_TAG - SESSION_TAG) << 56


def is_ordered_nonce(nonce: int) -> bool:
    return nonce >> 56 == ORDERED_SESSION_TAG


def make_ordered_nonce(unordered_nonce: int) -> int:
    return unordered_nonce + _TAG_DIFFERENCE


def make_unordered_nonce(nonce: int) -> int:
    return nonce - _TAG_DIFFERENCE if is_ordered_nonce(nonce) else nonce


def get_session_prefix(nonce: int) -> int:
    """It is equal for the nonces of one session."""
    return make_unordered_nonce(nonce) >> 32


def is_earlier_in_session(nonce: int, other_nonce: int) -> bool:
    first, second = make_unordered_nonce(nonce), make_unordered_nonce(other_nonce)
    return first >> 32 == second >> 32 and first < second
