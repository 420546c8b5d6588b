"""The client's settings."""

import re
from dataclasses import dataclass

from furrow.errors import InvalidInputError


@dataclass(frozen=True, kw_only=True)
class Settings:
    """docs/python-client.md describes each setting."""

    verify_proofs: bool = True
    trusted_epoch_id: str | None = None
    max_faulty_endpoints: int | None = None
    request_lifetime_s: float | None = None
    order_lifetime_s: float | None = None
    retry_refused_orders: bool = False
    session_nonce: int | None = None
    failover_timeout_s: float = 3.0
    outcome_timeout_s: float = 30.0
    query_timeout_s: float = 30.0
    audit_interval_s: float = 1.0
    max_state_age_s: float | None = None
    max_in_flight_requests: int = 10_000

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            if (name.endswith("_s") or name == "max_in_flight_requests") and value is not None and not value > 0:
                raise InvalidInputError(f"{name} must be positive, got {value}")
        if (epoch_id := self.trusted_epoch_id) is not None and not re.fullmatch("[0-9a-fA-F]{64}", str(epoch_id)):
            raise InvalidInputError(f"trusted_epoch_id must be a string of 64 hexadecimal digits, got {epoch_id!r}")
        if (self.max_faulty_endpoints or 0) < 0:
            raise InvalidInputError(f"max_faulty_endpoints must not be negative, got {self.max_faulty_endpoints}")
        if (nonce := self.session_nonce) is not None and (type(nonce) is not int or not 0 <= nonce < 1 << 64):
            raise InvalidInputError(f"session_nonce must be an integer from 0 to 2^64 - 1, got {nonce!r}")
