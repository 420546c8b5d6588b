"""One market's oracle reports: their agreement and their disputes."""

from dataclasses import dataclass, field
from itertools import combinations

from ..valuation import apply_rate

TOLERANCE_PPM = 20_000
ANSWER_DELAY_MS = 2000
COOLDOWN_FACTOR = 300
VERSION3_COOLDOWN_FACTOR = 100
MAX_CHARGED_DURATION_MS = 20_000
MAX_REMAINING_COOLDOWN_MS = 1_050_000


@dataclass(slots=True)
class _Oracle:
    price: int = 0
    publish_ms: int = 0
    receive_ms: int = 0
    near_ms: int = 0
    claim_ms: int = 0
    has_free_dispute: bool = False
    cooldown_factor: int = 0
    claimed_price: int = 0
    has_new_claim: bool = False
    dispute_start_ms: int = 0  # 0 without an open dispute.
    disputed_price: int = 0
    cooldown_end_ms: int = 0
    previous_cooldown_end_ms: int = 0

    def can_dispute(self, now_ms: int) -> bool:
        return not self.dispute_start_ms and self.cooldown_end_ms <= now_ms + MAX_REMAINING_COOLDOWN_MS


def _list_agreeing_times(reports: list[_Oracle], price: int) -> list[int]:
    tolerance = apply_rate(price, TOLERANCE_PPM)
    return sorted([report.publish_ms for report in reports if abs(report.price - price) <= tolerance])


@dataclass(slots=True)
class Reports:
    majority: int
    max_age_ms: int
    maintenance_margin_ppm: int
    valid_until_ms: int = 0  # 0 until the first oracle price.
    oracles: dict[bytes, _Oracle] = field(default_factory=dict)
    has_new_report: bool = False

    def is_far(self, distance: int, price: int) -> bool:
        return abs(distance) > apply_rate(price, self.maintenance_margin_ppm)

    def store_report(
        self, signer: bytes, price: int, publish_ms: int, oracle_price: int, now_ms: int, is_version3: bool
    ) -> None:
        oracle = self.oracles.get(signer) or _Oracle()
        if publish_ms <= oracle.publish_ms:
            return
        self.oracles[signer], self.has_new_report = oracle, True
        oracle.price, oracle.publish_ms = price, publish_ms
        is_far = self.valid_until_ms and self.is_far(price - oracle_price, oracle_price)
        if is_version3:
            if is_far and not oracle.dispute_start_ms and now_ms >= oracle.cooldown_end_ms:
                oracle.dispute_start_ms, oracle.disputed_price = now_ms, oracle_price
            return
        oracle.receive_ms = now_ms
        if not is_far:
            oracle.near_ms, oracle.claimed_price = oracle.near_ms if oracle.dispute_start_ms else now_ms, 0
        elif oracle.can_dispute(now_ms) and (
            self.is_far(price - oracle.claimed_price, oracle.claimed_price) or now_ms >= oracle.cooldown_end_ms
        ):
            oracle.claim_ms, oracle.claimed_price, oracle.has_new_claim = now_ms, price, True

    def update_price(self, old_price: int, now_ms: int, is_version3: bool) -> int:
        reports = [oracle for oracle in self.oracles.values() if oracle.publish_ms + self.max_age_ms >= now_ms]
        if len(reports) < self.majority:
            return old_price
        prices, is_bare = sorted(report.price for report in reports), len(reports) == self.majority and not is_version3
        low, high = prices[(len(prices) - 1) // 2], prices[len(prices) // 2]
        candidates = [(-1, min(max(old_price, low), high) if is_bare and self.valid_until_ms else (low + high) // 2)]
        if not is_version3 and len(_list_agreeing_times(reports, candidates[0][1])) < len(reports):
            candidates += sorted((second - first, (first + second) // 2) for first, second in combinations(prices, 2))
        agreements = [
            (distance, price, times_ms[-self.majority])
            for distance, price in candidates
            if len(times_ms := _list_agreeing_times(reports, price)) >= self.majority
        ]
        mean = (low + high) // 2
        is_near = abs(mean - old_price) <= apply_rate(old_price, TOLERANCE_PPM)
        if agreements and agreements[0][0] >= 0 and not is_near:
            agreements = [
                (distance, price, time_ms)
                for distance, price, time_ms in agreements
                if -(distance // 2) <= old_price - price <= (distance + 1) // 2 <= apply_rate(price, TOLERANCE_PPM)
            ]
        if agreements and (agreements[0][0] < 0 or (not is_bare and self.valid_until_ms)):
            self.valid_until_ms = max(time_ms for _, _, time_ms in agreements) + self.max_age_ms
            return agreements[0][1] if agreements[0][0] < 0 else old_price
        if self.valid_until_ms and len(reports) - len(_list_agreeing_times(reports, old_price)) >= self.majority:
            self.valid_until_ms = -1
        if now_ms <= self.valid_until_ms or len(times_ms := _list_agreeing_times(reports, mean)) < self.majority:
            return old_price
        self.valid_until_ms = times_ms[-self.majority] + self.max_age_ms
        return mean

    def end_version3_disputes(self, price: int, now_ms: int) -> bool:
        """Returns whether a dispute is open."""
        for oracle in self.oracles.values():
            is_answered = self.valid_until_ms > oracle.dispute_start_ms + ANSWER_DELAY_MS + self.max_age_ms
            if oracle.dispute_start_ms and (is_answered or not self.is_far(oracle.price - price, price)):
                duration_ms = min(max(now_ms - oracle.dispute_start_ms, ANSWER_DELAY_MS), self.max_age_ms)
                oracle.dispute_start_ms, oracle.cooldown_end_ms = 0, now_ms + VERSION3_COOLDOWN_FACTOR * duration_ms
            if oracle.disputed_price and self.is_confirmed(oracle, price):
                oracle.disputed_price = oracle.cooldown_end_ms = 0
        return any(oracle.dispute_start_ms for oracle in self.oracles.values())

    def is_confirmed(self, oracle: _Oracle, price: int) -> bool:
        return not oracle.dispute_start_ms and self.is_far(2 * (price - oracle.disputed_price), price)

    def credit_price_move(self, oracle: _Oracle, price: int, now_ms: int) -> None:
        if not self.is_confirmed(oracle, price):
            return
        needs_refund = oracle.cooldown_end_ms > max(oracle.previous_cooldown_end_ms, now_ms)
        oracle.has_free_dispute |= not needs_refund or self.is_far(price - oracle.disputed_price, price)
        oracle.disputed_price, oracle.cooldown_end_ms = price, oracle.previous_cooldown_end_ms

    def is_answered(self, oracle: _Oracle, price: int) -> bool:
        return self.majority <= sum(
            other.receive_ms >= oracle.near_ms
            and min(other.receive_ms, other.publish_ms) > oracle.claim_ms + ANSWER_DELAY_MS
            and not self.is_far(other.price - price, price)
            for other in self.oracles.values()
        )

    def is_evaded(self, oracle: _Oracle, old_price: int, price: int, now_ms: int) -> bool:
        disputed_price = oracle.disputed_price if oracle.dispute_start_ms else old_price
        if not self.is_far(oracle.price - disputed_price, disputed_price) or _list_agreeing_times([oracle], price):
            return False
        return self.majority > sum(
            not self.is_far(oracle.price - other.price, other.price)
            or other.receive_ms > (oracle.dispute_start_ms or now_ms) + ANSWER_DELAY_MS
            for other in self.oracles.values()
            if other is not oracle
        )

    def update_disputes(self, old_price: int, price: int, now_ms: int) -> bool:
        """Returns whether a dispute is open."""
        for oracle in self.oracles.values():
            oracle.disputed_price = oracle.disputed_price or old_price
            self.credit_price_move(oracle, price, now_ms)
            has_new_claim, oracle.has_new_claim = oracle.has_new_claim, False
            is_far = self.is_far(oracle.price - price, price)
            if not self.is_answered(oracle, price) if is_far else self.is_evaded(oracle, old_price, price, now_ms):
                is_new = has_new_claim or not self.is_far(oracle.price - old_price, old_price)
                if is_new and oracle.can_dispute(now_ms) and oracle.publish_ms + self.max_age_ms >= now_ms:
                    oracle.dispute_start_ms, oracle.disputed_price = now_ms, price if is_far else old_price
                    oracle.previous_cooldown_end_ms = oracle.cooldown_end_ms
                    oracle.cooldown_factor = 0 if oracle.has_free_dispute else COOLDOWN_FACTOR
                    oracle.has_free_dispute = False
            elif oracle.dispute_start_ms:
                duration_ms = min(now_ms - oracle.dispute_start_ms, MAX_CHARGED_DURATION_MS)
                oracle.dispute_start_ms = 0
                oracle.cooldown_end_ms = max(oracle.cooldown_end_ms, now_ms) + oracle.cooldown_factor * duration_ms
            self.credit_price_move(oracle, price, now_ms)
        return any(oracle.dispute_start_ms for oracle in self.oracles.values())
