"""The checker's verdicts on solvency and sequence numbers, for invented events."""

import pytest

from tools.checker.codec import Record
from tools.checker.events import FILL_KIND
from tools.checker.sequences import check_sequence_ranges, list_sequence_ranges
from tools.checker.solvency import Ledger
from tools.checker.summary import Summary

LONG, SHORT = 0, 1
INITIAL_FUND = 500


def make_payment(event_type: str, account: int, amount: int, sequence: int = 0) -> Record:
    return {"type": event_type, "account": {"id": account, "sequence": sequence}, "amount": amount}


def make_fill(buyer: int, seller: int, price: int, lots: int, kind: str = "trade") -> Record:
    """The seller is the taker, and pays a fee of 10."""
    maker, taker = (
        {"account": {"id": key}, "fee": fee, "funding_payment": 0} for key, fee in ((buyer, 0), (seller, 10))
    )
    terms = {"kind": FILL_KIND[kind], "market": 0, "taker_side": 1, "price": price, "quantity": lots}
    return {"type": "Fill", "maker": maker, "taker": taker, **terms}


def make_mark(price: int) -> Record:
    return {"type": "MarkPriceUpdated", "market": 0, "mark_price": price}


def make_insurance_payment(amount: int) -> Record:
    return {"type": "AccountLiquidated", "account": {"id": LONG}, "insurance_payment": amount}


WITHDRAWAL = make_payment("Withdrawn", SHORT, 1)
# Each follows deposits of 1,000 and a trade of 100 lots at 100, after which the fund has 510.
CASES: dict[str, tuple[list[Record], str | None]] = {
    "covered_deficit": ([make_mark(85), WITHDRAWAL], None),
    "uncovered_deficit": ([make_mark(84), WITHDRAWAL], "a fund of 510 for deficits of 600"),
    "uncovered_deficit_without_withdrawal": ([make_mark(50)], None),
    "deficit_of_a_short": ([make_mark(1000), make_payment("Withdrawn", LONG, 1)], "deficits of 89010"),
    "deficit_from_funding": (
        [{"type": "FundingApplied", "market": 0, "funding_index": 16 * 10**6}, WITHDRAWAL],
        "of 600",
    ),
    "overdrawn_fund": (
        [make_mark(80), make_fill(SHORT, LONG, 80, 100, "deleverage"), make_insurance_payment(1010), WITHDRAWAL],
        "a fund of -490",
    ),
    "deficit_charged_to_the_counterparty": (
        [make_mark(80), make_fill(SHORT, LONG, 85, 100, "deleverage"), make_insurance_payment(510), WITHDRAWAL],
        None,
    ),
    "trade_creates_a_deficit": ([make_fill(SHORT, LONG, 1, 20)], "added 990 to its taker's deficit"),
    "deleveraging_bankrupts_the_counterparty": (
        [make_fill(SHORT, LONG, 120, 100, "deleverage")],
        "its maker's deficit",
    ),
    "withdrawal_above_equity": ([make_payment("Withdrawn", LONG, 1001)], "1 more than its equity"),
}


@pytest.mark.parametrize(("events", "expected_message"), CASES.values(), ids=CASES)
def test_solvency_verdict(events: list[Record], expected_message: str | None) -> None:
    summary = Summary()
    ledger = Ledger({"markets": [{"initial_price": 100}], "initial_insurance_fund": INITIAL_FUND}, summary)
    deposits = [make_payment("Deposited", account, 1000) for account in (LONG, SHORT)]
    ledger.apply_block(
        1, True, [event | {"trade_id": 1} for event in (*deposits, make_fill(LONG, SHORT, 100, 100), *events)]
    )
    ledger.check_total_equity()
    if expected_message is None:
        assert summary.examples["solvency"] == []
    else:
        assert expected_message in summary.examples["solvency"][0]


@pytest.mark.parametrize("has_transfer", [False, True])
def test_idle_account_withdraws_during_deficit_unless_it_received_a_gain(has_transfer: bool) -> None:
    summary, idle_account = Summary(), 2
    ledger = Ledger({"markets": [{"initial_price": 100}], "initial_insurance_fund": INITIAL_FUND}, summary)
    deposits = [make_payment("Deposited", account, 1000) for account in (LONG, SHORT, idle_account)]
    ledger.apply_block(1, True, [*deposits, make_fill(LONG, SHORT, 100, 100) | {"trade_id": 1}])
    transfers = [make_payment("Transferred", SHORT, 1) | {"recipient": {"id": idle_account}}] if has_transfer else []
    ledger.apply_block(2, True, [make_mark(50), *transfers, make_payment("Withdrawn", idle_account, 1000)])
    assert len(summary.examples["solvency"]) == int(has_transfer)


def test_idle_withdrawal_must_leave_assets_for_other_idle_accounts() -> None:
    summary = Summary()
    ledger = Ledger({"markets": [{"initial_price": 100}], "initial_insurance_fund": INITIAL_FUND}, summary)
    ledger.apply_block(1, True, [make_payment("Deposited", account, 1000) for account in (LONG, SHORT)])
    ledger.apply_block(2, True, [make_insurance_payment(INITIAL_FUND + 1), WITHDRAWAL])
    assert "withdrew 1 with a fund of -1" in summary.examples["solvency"][0]


@pytest.mark.parametrize(
    ("blocks", "is_gapless"), [([[1, 2], [3]], True), ([[2]], False), ([[1, 3]], False), ([[1, 2], [2]], False)]
)
def test_sequence_verdict(blocks: list[list[int]], is_gapless: bool) -> None:
    summary, last_numbers = Summary(), {}
    for height, sequences in enumerate(blocks):
        events = [make_payment("Deposited", LONG, 1, sequence) for sequence in sequences]
        check_sequence_ranges(height, list_sequence_ranges(events), last_numbers, summary)
    assert (not summary.violation_counts) == is_gapless
