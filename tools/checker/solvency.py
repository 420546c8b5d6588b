"""Checks solvency by bookkeeping on the certified events, with none of the model's rules."""

from collections import defaultdict
from dataclasses import dataclass, field

from .codec import Record
from .events import FILL_KIND
from .summary import Promise, Summary

PPM = 1_000_000
# By event type: how `amount` changes the account's cash and the insurance fund. The rest crosses the bridge.
PAYMENT_SIGNS = {"Deposited": (1, 0), "Withdrawn": (-1, 0), "EntryFeePaid": (-1, 1), "InsuranceFunded": (-1, 1)}
MONEY_EVENTS = {*PAYMENT_SIGNS, "Fill", "Transferred", "AccountLiquidated", "MarkPriceUpdated", "FundingApplied"}


@dataclass(slots=True, eq=False)
class _Balance:
    cash: int = 0  # A fill moves its whole notional value.
    lot_count: int = 0
    positions: dict[int, tuple[int, int]] = field(default_factory=dict)  # The size and funding index, by market.


class Ledger:
    """Nobody can be made to repay a negative equity, so the exchange is solvent only if its fund covers them all."""

    def __init__(self, config: Record, summary: Summary) -> None:
        """`config` is the JSON form of the exchange's parameters."""
        self.summary = summary
        self.marks = [int(market["initial_price"]) for market in config["markets"]]
        self.funding_indexes = [0] * len(self.marks)
        self.fund = self.assets = int(config["initial_insurance_fund"])
        self.balances: defaultdict[int, _Balance] = defaultdict(_Balance)
        # No lot is worth less than -lot_bound. Only an exposed account, whose cash may not cover that, is revalued.
        self.lot_bound = 2 * max(self.marks)
        self.exposed_balances: set[_Balance] = set()
        self.deficits: dict[_Balance, int] = {}
        self.are_deficits_current = True
        # Since the last block that ended solvent, each had a fill or a transfer from an account that was not idle.
        self.involved_account_ids: set[int] = set()
        self.has_been_solvent = False  # At the end of an enforced block.
        self.height = 0
        self.is_enforced = False

    def compute_equity(self, balance: _Balance) -> int:
        return balance.cash + sum(
            size * self.marks[market] + size * (index - self.funding_indexes[market]) // PPM
            for market, (size, index) in balance.positions.items()
        )

    def update_deficit(self, balance: _Balance) -> int:
        self.deficits.pop(balance, None)
        if balance.cash >= balance.lot_count * self.lot_bound:
            self.exposed_balances.discard(balance)
            return 0
        self.exposed_balances.add(balance)
        if deficit := max(0, -self.compute_equity(balance)):
            self.deficits[balance] = deficit
        return deficit

    def sum_deficits(self) -> int:
        if not self.are_deficits_current:
            self.are_deficits_current = True
            for balance in list(self.exposed_balances):
                self.update_deficit(balance)
        return sum(self.deficits.values())

    def is_idle(self, account_id: int) -> bool:
        is_involved = account_id in self.involved_account_ids or self.balances[account_id].positions
        return self.has_been_solvent and not is_involved

    def sum_idle_claims(self) -> int:
        balances = (balance for account_id, balance in self.balances.items() if self.is_idle(account_id))
        return sum(max(0, self.compute_equity(balance)) for balance in balances)

    def check_solvency(self, holds: bool, message: str) -> None:
        if self.is_enforced:
            self.summary.check_promise(Promise.SOLVENCY, holds, f"height {self.height}: {message}")

    def change_balance(self, account_id: int, cash: int, trade: tuple[int, int] | None = None) -> int:
        """`trade` has a market and the lots bought. Returns by how much the account's deficit grew."""
        balance = self.balances[account_id]
        previous_deficit = self.update_deficit(balance)
        balance.cash += cash
        if trade:
            market, lots = trade
            size, _ = balance.positions.pop(market, (0, 0))
            balance.lot_count += abs(size + lots) - abs(size)
            if size + lots:
                balance.positions[market] = (size + lots, self.funding_indexes[market])
        return self.update_deficit(balance) - previous_deficit

    def apply_fill(self, fill: Record) -> None:
        taker_lots = -fill["quantity"] if fill["taker_side"] else fill["quantity"]
        for role, lots in (("maker", -taker_lots), ("taker", taker_lots)):
            party = fill[role]
            self.involved_account_ids.add(party["account"]["id"])
            self.fund += party["fee"]
            cash = -lots * fill["price"] - party["fee"] - party["funding_payment"]
            growth = self.change_balance(party["account"]["id"], cash, (fill["market"], lots))
            if role == "maker" or fill["kind"] == FILL_KIND["trade"]:
                self.check_solvency(growth <= 0, f"trade {fill['trade_id']} added {growth} to its {role}'s deficit")

    def apply_payment(self, event: Record) -> None:
        account_id, amount = event["account"]["id"], event["amount"]
        if event["type"] == "Transferred":
            self.change_balance(event["recipient"]["id"], amount)
            if not self.is_idle(account_id):
                self.involved_account_ids.add(event["recipient"]["id"])
            account_sign = -1
        else:
            account_sign, fund_sign = PAYMENT_SIGNS[event["type"]]
            self.fund += fund_sign * amount
            self.assets += (account_sign + fund_sign) * amount
        growth = self.change_balance(account_id, account_sign * amount)
        if event["type"] != "EntryFeePaid":  # It can precede the deposit from which it is paid.
            self.check_solvency(growth <= 0, f"account {account_id} paid {growth} more than its equity")
        if event["type"] == "Withdrawn":
            deficit = self.sum_deficits()
            message = f"account {account_id} withdrew {amount} with a fund of {self.fund} for deficits of {deficit}"
            is_covered = deficit <= self.fund or (self.is_idle(account_id) and self.sum_idle_claims() <= self.assets)
            self.check_solvency(is_covered and self.assets >= 0, message)

    def apply_price(self, event: Record) -> None:
        market = event["market"]
        self.marks[market] = event.get("mark_price", self.marks[market])
        self.funding_indexes[market] = event.get("funding_index", self.funding_indexes[market])
        self.are_deficits_current = False
        if (bound := 2 * (self.marks[market] + abs(self.funding_indexes[market]) // PPM + 2)) > self.lot_bound:
            self.lot_bound = 2 * bound
            self.exposed_balances.update(self.balances.values())

    def apply_block(self, height: int, is_enforced: bool, events: list[Record]) -> None:
        """`events` are the block's MONEY_EVENTS. Without `is_enforced`, insolvency is recorded and not reported."""
        self.height, self.is_enforced = height, is_enforced
        for event in events:
            if event["type"] == "Fill":
                self.apply_fill(event)
            elif event["type"] == "AccountLiquidated":
                self.fund -= event["insurance_payment"]
                self.change_balance(event["account"]["id"], event["insurance_payment"])
            elif "amount" in event:
                self.apply_payment(event)
            else:
                self.apply_price(event)
        if is_enforced and self.sum_deficits() <= self.fund:
            self.has_been_solvent = True
            self.involved_account_ids.clear()

    def check_total_equity(self) -> None:
        total = sum(map(self.compute_equity, self.balances.values())) + self.fund
        self.check_solvency(
            total <= self.assets, f"the equities and the fund are {total}, and the assets {self.assets}"
        )
