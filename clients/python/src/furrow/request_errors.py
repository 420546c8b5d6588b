"""The exceptions with which a request ends."""

from furrow.errors import FurrowError
from furrow.requests import Request
from furrow.results import Result


class RequestError(FurrowError):
    """`request` ended without a result.

    The cancels of a request with other actions are still sent. `cancel_result` is their result, if it is known.
    """

    cancel_result: Result | None = None

    def __init__(self, message: str, request: Request) -> None:
        super().__init__(message)
        self.request = request


class RequestExpiredError(RequestError):
    """Final: the request did not execute and never will, because it expired or a later one executed first."""


class OutcomeUnknownError(RequestError):
    """Not a failure: the request may have executed. Submit `request` again to learn its outcome."""


class RequestRefusedError(OutcomeUnknownError):
    """Final: the request did not execute and never will. The last answer to it was a refusal with `code`.

    A new request can succeed after `retry_after_s`, which is None if waiting cannot help.
    """

    def __init__(self, message: str, request: Request, code: str, retry_after_s: float | None) -> None:
        super().__init__(message, request)
        self.code = code
        self.retry_after_s = retry_after_s
