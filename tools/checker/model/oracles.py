"""One market's oracle reports: their agreement and their disputes."""

from dataclasses import dataclass, field

from ..codec import Record
from ..valuation import apply_rate

ANSWER_DELAY_MS = 2000
COOLDOWN_FACTOR = 300
MAX_CHARGED_DURATION_MS = 20_000
MAX_REMAINING_COOLDOWN_MS = 1_050_000


@dataclass(slots=True)
class Oracle:
    anchor_price: int
    price: int = 0
    publish_ms: int = 0
    receive_ms: int = 0
    start_ms: int = 0
    claim_ms: int = 0
    claimed_price: int = 0
    disputed_price: int = 0  # 0 without an open dispute.
    cooldown_end_ms: int = 0
    previous_cooldown_end_ms: int = 0
    has_free_dispute: bool = False


@dataclass(slots=True)
class Reports:
    majority: int
    max_age_ms: int
    maintenance_margin_ppm: int
    tolerance_ppm: int
    valid_until_ms: int = 0  # 0 until the first oracle price.
    oracles: dict[bytes, Oracle] = field(default_factory=dict)
    has_new_report: bool = False

    def set_parameters(self, config: Record) -> None:
        self.maintenance_margin_ppm = int(config["maintenance_margin_ppm"])
        self.tolerance_ppm, self.has_new_report = config.get("oracle_tolerance_ppm", self.tolerance_ppm), True

    def replace_oracles(self, oracle_count: int, removed_keys: list[bytes]) -> None:
        self.majority, self.has_new_report = oracle_count // 2 + 1, True
        self.oracles = {key: oracle for key, oracle in self.oracles.items() if key not in removed_keys}

    def is_far(self, price: int, reference_price: int, percent: int = 100) -> bool:
        threshold = apply_rate(reference_price, min(self.tolerance_ppm, self.maintenance_margin_ppm))
        return 100 * abs(price - reference_price) > percent * threshold

    def can_dispute(self, oracle: Oracle, now_ms: int) -> bool:
        is_current = oracle.publish_ms + self.max_age_ms >= now_ms
        return is_current and not oracle.disputed_price and oracle.cooldown_end_ms <= now_ms + MAX_REMAINING_COOLDOWN_MS

    def store_report(self, signer: bytes, price: int, publish_ms: int, oracle_price: int, now_ms: int) -> None:
        oracle = self.oracles.setdefault(signer, Oracle(price))
        if publish_ms < oracle.publish_ms:
            return
        oracle.price, oracle.publish_ms, oracle.receive_ms, self.has_new_report = price, publish_ms, now_ms, True
        if not (self.valid_until_ms and self.is_far(price, oracle_price)):
            oracle.start_ms, oracle.claimed_price = oracle.start_ms if oracle.disputed_price else now_ms, 0
        elif self.can_dispute(oracle, now_ms) and (
            self.is_far(price, oracle.claimed_price) or now_ms >= oracle.cooldown_end_ms
        ):
            oracle.start_ms = oracle.claim_ms = now_ms
            oracle.claimed_price, oracle.disputed_price = price, oracle_price

    def update_price(self, old_price: int, now_ms: int, oracle_count: int, rules_version: int) -> int:
        reports = [oracle for oracle in self.oracles.values() if oracle.publish_ms + self.max_age_ms >= now_ms]
        if len(reports) < self.majority:
            return old_price
        prices = sorted(report.price for report in reports)
        low, high = prices[-self.majority], prices[self.majority - 1]
        price = min(max(old_price, low), high) if self.valid_until_ms else (low + high) // 2
        tolerance = apply_rate(price, self.tolerance_ppm)
        if (
            rules_version >= 6
            and not self.valid_until_ms
            and len(reports) < oracle_count
            and 10 * (high - low) > tolerance
        ):
            return old_price
        times_ms = sorted(report.publish_ms for report in reports if abs(report.price - price) <= tolerance)
        if len(times_ms) >= self.majority:
            self.valid_until_ms = times_ms[-self.majority] + self.max_age_ms
        elif self.valid_until_ms:
            self.valid_until_ms = -1
        return price if self.valid_until_ms else old_price

    def is_answered(self, oracle: Oracle, price: int) -> bool:
        return self.majority <= sum(
            not self.is_far(oracle.price, other.price)
            or (
                other.receive_ms >= oracle.start_ms
                and min(other.receive_ms, other.publish_ms) > oracle.claim_ms + ANSWER_DELAY_MS
            )
            for other in self.oracles.values()
            if other is not oracle and not self.is_far(other.price, price)
        )

    def update_dispute(self, oracle: Oracle, old_price: int, price: int, now_ms: int) -> None:
        is_far = self.is_far(oracle.price, price)
        if not oracle.disputed_price:
            is_newly_far = is_far and not self.is_far(oracle.price, old_price)
            if is_newly_far and self.can_dispute(oracle, now_ms) and not self.is_answered(oracle, price):
                oracle.start_ms, oracle.disputed_price = now_ms, price
            return
        duration_ms = min(now_ms - oracle.start_ms, MAX_CHARGED_DURATION_MS)
        is_unconfirmed = self.is_far(oracle.price, oracle.disputed_price) and self.is_far(oracle.price, price, 40)
        needs_answer = is_far or (is_unconfirmed and duration_ms < MAX_CHARGED_DURATION_MS)
        if needs_answer and not self.is_answered(oracle, price):
            return
        if self.is_far(price, oracle.disputed_price):
            duration_ms = 0
        oracle.disputed_price = 0
        if duration_ms and oracle.has_free_dispute:
            oracle.has_free_dispute = False
        elif duration_ms:
            oracle.previous_cooldown_end_ms = max(oracle.cooldown_end_ms, now_ms)
            oracle.cooldown_end_ms = oracle.previous_cooldown_end_ms + COOLDOWN_FACTOR * duration_ms

    def update_disputes(self, old_price: int, price: int, now_ms: int) -> bool:
        """Returns whether a dispute is open."""
        oracles = self.oracles.values()
        for oracle in oracles:
            self.update_dispute(oracle, old_price, price, now_ms)
        if sum(self.is_far(oracle.price, oracle.anchor_price, 50) for oracle in oracles) >= self.majority:
            for oracle in oracles:
                oracle.anchor_price = oracle.price
                if oracle.disputed_price or oracle.cooldown_end_ms <= max(oracle.previous_cooldown_end_ms, now_ms):
                    oracle.has_free_dispute = True
                else:
                    oracle.cooldown_end_ms = oracle.previous_cooldown_end_ms
        return any(oracle.disputed_price for oracle in oracles)
