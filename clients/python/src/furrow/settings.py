"""The client's settings."""

from dataclasses import dataclass

from furrow.errors import InvalidInputError


@dataclass(frozen=True, kw_only=True)
class Settings:
    """docs/python-client.md describes each setting."""

    verify_proofs: bool = True
    max_faulty_endpoints: int | None = None
    request_lifetime_s: float = 20.0
    order_lifetime_s: float | None = None
    retry_refused_orders: bool = False
    failover_timeout_s: float = 3.0
    outcome_timeout_s: float = 30.0
    query_timeout_s: float = 30.0
    audit_interval_s: float = 2.0
    max_in_flight_requests: int = 10_000

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            if (name.endswith("_s") or name == "max_in_flight_requests") and value is not None and not value > 0:
                raise InvalidInputError(f"{name} must be positive, got {value}")
        if (self.max_faulty_endpoints or 0) < 0:
            raise InvalidInputError(f"max_faulty_endpoints must not be negative, got {self.max_faulty_endpoints}")
