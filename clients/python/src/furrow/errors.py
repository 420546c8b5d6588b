"""The exceptions of this package."""

from typing import Any

# What a trader can do about the rejections whose name does not say it.
_REJECTION_REMEDIES = {
    "unknown_recipient": "no account has this key; check it, or use TransferAndCreateAccount",
    "has_open_orders": "cancel the orders in this market before you lower its leverage limit",
    "market_stale": "the market is paused, and takes only passive resting orders. If fetch_market gives the status "
    "mark_lagging or disputed, retry in a second; if stale, a majority of the oracles must publish a price",
}


def _restore_error(error_type: type[Exception], arguments: tuple[object, ...]) -> Exception:
    return Exception.__new__(error_type, *arguments)


class FurrowError(Exception):
    """The base class."""

    def __reduce__(self) -> tuple[Any, ...]:
        # By default, unpickling passes the message to a constructor that can have other parameters.
        return _restore_error, (type(self), self.args), vars(self)


class InvalidInputError(FurrowError, ValueError):
    """An argument or a file is invalid. Nothing was sent."""


class ConfigurationError(InvalidInputError):
    """The endpoints serve another chain than the genesis describes, or do not serve the client API."""


class ClientClosedError(FurrowError):
    """The client was closed before this call sent a request, or before its query or stream was answered."""

    def __init__(self) -> None:
        super().__init__("the client is closed")


class ProtocolError(FurrowError):
    """Data from a validator is malformed or inconsistent. The client reacts by using another validator."""


class SizeLimitError(ProtocolError):
    """A message exceeds the current limit on its bytes."""


class ListLengthError(ProtocolError):
    """A list in a message exceeds the current limit on its length."""


class ProofError(ProtocolError):
    """A proof does not verify against the genesis."""


class ActionRejectedError(FurrowError):
    """Final: the request committed, and the exchange rejected an action."""

    def __init__(self, action_index: int, reason: str, client_order_id: int | None = None) -> None:
        order = "" if client_order_id is None else f" (client_order_id {client_order_id})"
        remedy = f"; {_REJECTION_REMEDIES[reason]}" if reason in _REJECTION_REMEDIES else ""
        super().__init__(f"the action at index {action_index} was rejected: {reason}{order}{remedy}")
        self.client_order_id = client_order_id
        self.action_index = action_index
        self.reason = reason


class UnfilledOrderError(FurrowError):
    """Final: a market order committed, and filled nothing."""

    def __init__(self, limit_price: int, reason: str | None) -> None:
        cause = "the book has no order within max_slippage" if reason == "expired" else reason
        super().__init__(f"the market order filled nothing at its limit price of {limit_price} ticks: {cause}")
        self.limit_price = limit_price
        self.reason = reason


class UnavailableError(FurrowError):
    """No validator answered a query within `query_timeout_s`, or none has the history that it needs."""


class StreamError(FurrowError):
    """No reachable validator can continue a stream from its cursor."""


def check_type(name: str, value: object, expected_type: type, source: str) -> None:
    """`source` tells the caller where to get a valid value."""
    if not isinstance(value, expected_type):
        raise InvalidInputError(
            f"{name} must be a {expected_type.__name__} from {source}, got a {type(value).__name__}"
        )
