"""The oracle price under rules versions 3 and 4, for the solvency check of an upgraded chain's old blocks."""

from itertools import combinations

from .model.oracles import Oracle, Reports
from .valuation import apply_rate

TOLERANCE_PPM = 20_000


def _list_agreeing_times(reports: list[Oracle], price: int) -> list[int]:
    tolerance = apply_rate(price, TOLERANCE_PPM)
    return sorted([report.publish_ms for report in reports if abs(report.price - price) <= tolerance])


def update_earlier_price(market: Reports, old_price: int, now_ms: int, is_version3: bool) -> int:
    reports = [oracle for oracle in market.oracles.values() if oracle.publish_ms + market.max_age_ms >= now_ms]
    if len(reports) < market.majority:
        return old_price
    prices, is_bare = sorted(report.price for report in reports), len(reports) == market.majority and not is_version3
    low, high = prices[(len(prices) - 1) // 2], prices[len(prices) // 2]
    candidates = [(-1, min(max(old_price, low), high) if is_bare and market.valid_until_ms else (low + high) // 2)]
    if not is_version3 and len(_list_agreeing_times(reports, candidates[0][1])) < len(reports):
        candidates += sorted((second - first, (first + second) // 2) for first, second in combinations(prices, 2))
    agreements = [
        (distance, price, times_ms[-market.majority])
        for distance, price in candidates
        if len(times_ms := _list_agreeing_times(reports, price)) >= market.majority
    ]
    mean = (low + high) // 2
    is_near = abs(mean - old_price) <= apply_rate(old_price, TOLERANCE_PPM)
    if agreements and agreements[0][0] >= 0 and not is_near:
        agreements = [
            (distance, price, time_ms)
            for distance, price, time_ms in agreements
            if -(distance // 2) <= old_price - price <= (distance + 1) // 2 <= apply_rate(price, TOLERANCE_PPM)
        ]
    if agreements and (agreements[0][0] < 0 or (not is_bare and market.valid_until_ms)):
        market.valid_until_ms = max(time_ms for _, _, time_ms in agreements) + market.max_age_ms
        return agreements[0][1] if agreements[0][0] < 0 else old_price
    if market.valid_until_ms and len(reports) - len(_list_agreeing_times(reports, old_price)) >= market.majority:
        market.valid_until_ms = -1
    if now_ms <= market.valid_until_ms or len(times_ms := _list_agreeing_times(reports, mean)) < market.majority:
        return old_price
    market.valid_until_ms = times_ms[-market.majority] + market.max_age_ms
    return mean
