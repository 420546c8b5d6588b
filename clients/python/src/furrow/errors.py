"""The exceptions of this package."""


class FurrowError(Exception):
    """The base class."""


class InvalidInputError(FurrowError, ValueError):
    """An argument or a file is invalid. Nothing was sent."""


class ClientClosedError(FurrowError):
    """The client was closed before this call sent a request, or before its query or stream was answered."""

    def __init__(self) -> None:
        super().__init__("the client is closed")


class ProtocolError(FurrowError):
    """Data from a validator is malformed or inconsistent. The client reacts by using another validator."""


class ProofError(ProtocolError):
    """A proof does not verify against the genesis."""


class RequestExpiredError(FurrowError):
    """Final: the request did not execute and never will, according to at least one correct validator."""


class OutcomeUnknownError(FurrowError):
    """Not a failure: the request may have executed. Submit the same `Request` again to learn its outcome."""


class ActionRejectedError(FurrowError):
    """Final: the request committed, and the exchange rejected an action."""

    def __init__(self, action_index: int, reason: str) -> None:
        super().__init__(f"the action at index {action_index} was rejected: {reason}")
        self.action_index = action_index
        self.reason = reason


class UnavailableError(FurrowError):
    """No validator answered a query within `query_timeout_s`."""


class StreamError(FurrowError):
    """No reachable validator can continue a stream from its cursor."""


def check_type(name: str, value: object, expected_type: type, source: str) -> None:
    """`source` tells the caller where to get a valid value."""
    if not isinstance(value, expected_type):
        raise InvalidInputError(
            f"{name} must be a {expected_type.__name__} from {source}, got a {type(value).__name__}"
        )
