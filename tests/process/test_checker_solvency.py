"""The checker's verdicts on solvency and sequence numbers, for invented events."""

import pytest

from tools.checker.codec import Record
from tools.checker.events import FILL_KIND, MARKET_STATUS
from tools.checker.sequences import check_sequence_ranges, list_sequence_ranges
from tools.checker.solvency import Ledger
from tools.checker.summary import Summary

LONG, SHORT, IDLE = range(3)
INITIAL_FUND = 500


def make_payment(event_type: str, account: int, amount: int, sequence: int = 0) -> Record:
    return {"type": event_type, "account": {"id": account, "sequence": sequence}, "amount": amount}


def make_fill(buyer: int, seller: int, price: int, lots: int, kind: str = "trade") -> Record:
    """The seller is the taker, and pays a fee of 10 for a trade."""
    maker, taker = (
        {"account": {"id": key}, "fee": fee, "funding_payment": 0}
        for key, fee in ((buyer, 0), (seller, 10 * (kind == "trade")))
    )
    terms = {"kind": FILL_KIND[kind], "market": 0, "taker_side": 1, "price": price, "quantity": lots}
    return {"type": "Fill", "maker": maker, "taker": taker, **terms}


def make_marks(*prices: int) -> list[Record]:
    return [{"type": "MarkPriceUpdated", "market": 0, "mark_price": price} for price in prices]


def make_liquidation(payment: int, equity: int = 400) -> Record:
    values = {"equity": equity, "maintenance_margin": 500, "insurance_payment": payment}
    return {"type": "AccountLiquidated", "account": {"id": LONG}, **values}


def make_funding(amount_per_lot: int) -> Record:
    return {"type": "FundingApplied", "market": 0, "funding_index": amount_per_lot * 10**6}


def make_status(name: str) -> Record:
    return {"type": "MarketStatusChanged", "market": 0, "status": MARKET_STATUS[name]}


def close_long(price: int, kind: str, payment: int) -> list[Record]:
    """Two steps leave the long an equity of 400 for a maintenance margin of 500."""
    return [*make_marks(97, 94), make_fill(SHORT, LONG, price, 100, kind), make_liquidation(payment)]


def list_violations(*blocks: tuple[int, list[Record]], oracle_prices=(100, 100)) -> list[str]:
    """Each block is a rules version and events. They follow deposits of 1,000 and a trade of 100 lots at 100."""
    summary = Summary()
    markets = [{"initial_price": 100, "maintenance_margin_ppm": 50_000}] * 2
    config = {"markets": markets, "initial_insurance_fund": INITIAL_FUND, "collateral_decimals": 0}
    ledger = Ledger(config, summary, list(oracle_prices))
    deposits = [make_payment("Deposited", account, 1000) for account in (LONG, SHORT, IDLE)]
    for height, block in enumerate([(blocks[0][0], [*deposits, make_fill(LONG, SHORT, 100, 100)]), *blocks], 1):
        ledger.apply_block(height, *block)
    ledger.check_total_equity()
    return summary.examples["solvency"]


CASES: dict[str, tuple[list[Record], str | None]] = {
    "liquidation_within_equity": ([*close_long(92, "liquidation", -46), *make_marks(50)], None),
    "fund_pays_beyond_equity": (close_long(85, "deleverage", 500), None),
    "unpaid_deficit": (close_long(85, "deleverage", 0), "with an equity of -500"),
    "overdrawn_fund": (close_long(84, "deleverage", 600), "the fund with -90"),
    "fund_pays_a_profit": (close_long(85, "deleverage", 501), "with an equity of 1 "),
    "deleveraging_within_the_makers_margin": (close_long(95, "deleverage", 0), None),
    "deleveraging_takes_the_makers_margin": ([make_fill(SHORT, LONG, 160, 10, "deleverage")], "a fill left account 1"),
    "deleveraging_at_the_mark": ([*make_marks(103, 106), make_fill(SHORT, LONG, 106, 1, "deleverage")], None),
    "deleveraging_deepens_a_shortfall": (
        [*make_marks(103, 106), make_fill(SHORT, LONG, 107, 1, "deleverage")],
        "a fill left account 1",
    ),
    "liquidation_with_margin": ([make_liquidation(0, equity=1000)], "liquidated with an equity of 1000"),
    "long_step": (make_marks(96), "from 100 to 96 in one step"),
    "step_before_liquidation": (make_marks(97, 94, 92), "a step began with account 0 below"),
    "funding_before_liquidation": ([*make_marks(103, 106), make_funding(1)], "a step began with account 1 below"),
    "deficit_from_funding": ([make_funding(16)], "a step left account 0 with an equity of -600"),
    "trade_causes_liquidation": ([make_fill(SHORT, LONG, 40, 10)], "a fill left account 0 with an equity of 390"),
    "trade_reduces_a_shortfall": ([*make_marks(97, 94), make_fill(SHORT, LONG, 94, 10)], None),
    "trade_creates_a_deficit": ([*make_marks(97, 94), make_fill(SHORT, LONG, 1, 10)], "an equity of -540"),
    "trade_while_paused": ([make_status("stale"), make_fill(SHORT, LONG, 100, 1)], "the paused market 0"),
    "trade_after_a_pause": ([make_status("stale"), make_status("active"), make_fill(SHORT, LONG, 100, 1)], None),
    "withdrawal_of_margin": ([make_payment("Withdrawn", LONG, 501)], "a debit left account 0 with an equity of 499"),
}


@pytest.mark.parametrize(("events", "expected_message"), CASES.values(), ids=CASES)
def test_solvency_verdict(events: list[Record], expected_message: str | None) -> None:
    violations = list_violations((3, events))
    assert violations == [] if expected_message is None else expected_message in violations[0]


# The last mark prices and the oracle prices. At 94 the long has an equity of 400 for a maintenance margin of 550, and
# at 91 it has 100.
WAITING_CASES = {
    "gain": ([(93, 99)], (93, 99), True),
    "no_gain": ([(93, 100)], (93, 100), False),
    "loss": ([(91, 101)], (91, 101), False),
    "gain_that_a_long_step_rounds_to_0": ([(91, 100), (90, 99)], (90, 99), True),
    "no_gain_in_a_long_step": ([(91, 100)], (90, 100), False),
    "insolvent_with_half_its_margin": ([(91, 99)], (80, 95), True),
    "insolvent_below_half_its_margin": ([(91, 99), (90, 98)], (80, 95), False),
    "solvent_below_half_its_margin": ([(91, 99), (90, 98)], (89, 89), True),
    "step_beyond_the_oracle_price": ([(93, 98)], (93, 99), False),
}


@pytest.mark.parametrize(("steps", "oracle_prices", "is_allowed"), WAITING_CASES.values(), ids=WAITING_CASES)
def test_account_waits_below_its_margin_only_for_a_gain(steps, oracle_prices, is_allowed: bool) -> None:
    events = [make_fill(IDLE, LONG, 100, 10) | {"market": 1}, *make_marks(97, 94)]
    events += [event | {"market": market} for marks in steps for market, event in enumerate(make_marks(*marks))]
    assert (list_violations((4, events), oracle_prices=oracle_prices) == []) == is_allowed


def test_no_account_waits_through_funding() -> None:
    events = [make_fill(IDLE, LONG, 100, 10) | {"market": 1}, *make_marks(97, 94), make_funding(1)]
    assert "a step began" in list_violations((4, events), oracle_prices=(93, 90))[0]


# The long's deficit is 1,000 and the fund has 510. Only version 2 has idle accounts, which do not share the rest.
@pytest.mark.parametrize(
    ("rules_version", "account", "remaining_equity"),
    [(1, SHORT, 2622), (1, IDLE, 877), (2, SHORT, 2500), (2, IDLE, 1000)],
)
@pytest.mark.parametrize("excess", [0, 1])
def test_conversion_writes_down_bad_debt(rules_version: int, account: int, remaining_equity: int, excess: int) -> None:
    events = [make_fill(SHORT, LONG, 80, 100, "deleverage"), make_liquidation(0, equity=0)]
    withdrawal = make_payment("Withdrawn", account, remaining_equity + excess)
    assert len(list_violations((rules_version, make_marks(80)), (3, [*events, withdrawal]))) == excess


@pytest.mark.parametrize(
    ("blocks", "is_gapless"), [([[1, 2], [3]], True), ([[2]], False), ([[1, 3]], False), ([[1, 2], [2]], False)]
)
def test_sequence_verdict(blocks: list[list[int]], is_gapless: bool) -> None:
    summary, last_numbers = Summary(), {}
    for height, sequences in enumerate(blocks):
        events = [make_payment("Deposited", LONG, 1, sequence) for sequence in sequences]
        check_sequence_ranges(height, list_sequence_ranges(events), last_numbers, summary)
    assert (not summary.violation_counts) == is_gapless
