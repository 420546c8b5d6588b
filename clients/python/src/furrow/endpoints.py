"""Ranks the endpoints by their failures and their measured round trips."""

import time
from collections.abc import Container, Sequence
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from furrow.errors import InvalidInputError

# A demoted endpoint is not promoted for this long. The time doubles with each demotion that follows a promotion.
PROMOTION_DELAY_S = 30.0
# An endpoint is promoted if its round trip is below this share of the first endpoint's, and lower by this much.
PROMOTION_RATIO = 0.5
PROMOTION_MARGIN_S = 0.02
MIN_PROMOTION_SAMPLE_COUNT = 3


def parse_endpoints(endpoints: str | Sequence[str]) -> list[str]:
    """Returns the distinct URLs of a sequence, or of a string in which commas or whitespace separate them."""
    entries = endpoints.replace(",", " ").split() if isinstance(endpoints, str) else endpoints
    urls = [url.strip().rstrip("/") for url in entries]
    if not urls:
        raise InvalidInputError("endpoints is empty")
    for url in urls:
        if not _is_valid_url(url):
            raise InvalidInputError(f"endpoint {url!r} is not of the form http://host:port or https://host:port")
    return list(dict.fromkeys(urls))


def _is_valid_url(url: str) -> bool:
    try:
        parts = urlsplit(url)
        has_address = bool(parts.hostname) and parts.port != 0
    except ValueError:
        return False
    return parts.scheme in ("http", "https") and has_address and not (parts.query or parts.fragment)


class LatencyEstimator:
    """A smoothed mean and mean deviation, with the gains of TCP's retransmission timer."""

    def __init__(self) -> None:
        self.sample_count = 0
        self._mean_s = 0.0
        self._deviation_s = 0.0

    def add_sample(self, latency_s: float) -> None:
        if self.sample_count == 0:
            self._mean_s, self._deviation_s = latency_s, latency_s / 4
        self._deviation_s += (abs(latency_s - self._mean_s) - self._deviation_s) / 4
        self._mean_s += (latency_s - self._mean_s) / 8
        self.sample_count += 1

    def get_upper_bound_s(self, default_s: float) -> float:
        """Returns a latency that few samples exceed, or `default_s` before the first sample."""
        return self._mean_s + max(self._mean_s, 4 * self._deviation_s) if self.sample_count else default_s


@dataclass(slots=True)
class _EndpointRecord:
    round_trip: LatencyEstimator = field(default_factory=LatencyEstimator)
    recent_round_trips_s: list[float] = field(default_factory=list)
    promotion_delay_s: float = PROMOTION_DELAY_S
    earliest_promotion_time: float = 0.0


class EndpointRanking:
    """Requests, streams and queries share one ranking, which starts in the caller's order of preference."""

    def __init__(self, endpoints: list[str]) -> None:
        self.endpoints = list(endpoints)
        self._records = {endpoint: _EndpointRecord() for endpoint in endpoints}
        self._round_trip = LatencyEstimator()  # Of all endpoints.

    def choose_endpoint(self, excluded: Container[str] = ()) -> str:
        """Returns the best endpoint that is not in `excluded`, or else the best of all."""
        return next((endpoint for endpoint in self.endpoints if endpoint not in excluded), self.endpoints[0])

    def demote_endpoint(self, endpoint: str) -> None:
        self.endpoints.remove(endpoint)
        self.endpoints.append(endpoint)
        record = self._records[endpoint]
        record.earliest_promotion_time = time.monotonic() + record.promotion_delay_s

    def promote_if_faster(self, endpoint: str) -> None:
        """The caller has checked that `endpoint` is at the chain's height and accepts orders."""
        record, first = self._records[endpoint], self._records[self.endpoints[0]]
        if time.monotonic() < record.earliest_promotion_time:
            return
        if not record.recent_round_trips_s or len(first.recent_round_trips_s) < MIN_PROMOTION_SAMPLE_COUNT:
            return
        first_round_trip_s = min(first.recent_round_trips_s)
        limit_s = min(PROMOTION_RATIO * first_round_trip_s, first_round_trip_s - PROMOTION_MARGIN_S)
        if max(record.recent_round_trips_s) < limit_s:
            self.endpoints.remove(endpoint)
            self.endpoints.insert(0, endpoint)
            record.promotion_delay_s *= 2

    def record_round_trip(self, endpoint: str, round_trip_s: float) -> None:
        record = self._records[endpoint]
        record.round_trip.add_sample(round_trip_s)
        record.recent_round_trips_s = [*record.recent_round_trips_s, round_trip_s][-MIN_PROMOTION_SAMPLE_COUNT:]
        self._round_trip.add_sample(round_trip_s)

    def get_round_trip_bound_s(self, endpoint: str, default_s: float) -> float:
        return self._records[endpoint].round_trip.get_upper_bound_s(self._round_trip.get_upper_bound_s(default_s))
