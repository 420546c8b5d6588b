"""Checks solvency by bookkeeping on the certified events, with none of the model's rules of margin or liquidation."""

from dataclasses import dataclass

from .codec import Record
from .events import FILL_KIND, MARKET_STATUS
from .summary import Promise, Summary
from .valuation import LotValues, Portfolio, Valuator, apply_rate

FIRST_SOLVENT_RULES_VERSION = 3
IDLE_ACCOUNTS_RULES_VERSION = 2
DEFAULT_MIN_POSITION_MARGIN_MICROS = 1_000_000
# By event type: how `amount` changes the account's collateral and the insurance fund. The rest crosses the bridge.
PAYMENT_SIGNS = {"Deposited": (1, 0), "Withdrawn": (-1, 0), "EntryFeePaid": (-1, 1), "InsuranceFunded": (-1, 1)}
PRICE_EVENTS = {"MarkPriceUpdated", "FundingApplied"}
MONEY_EVENTS = {*PAYMENT_SIGNS, *PRICE_EVENTS, "Fill", "Transferred", "AccountLiquidated", "MarketStatusChanged"}


@dataclass(slots=True, eq=False)
class _Balance(Portfolio):
    """A fill moves its whole notional value into or out of the collateral, so no position has a cost."""

    last_fill_height: int = 0


class Ledger:
    def __init__(self, config: Record, summary: Summary, oracle_prices: list[int]) -> None:
        """`config` is the JSON form of the exchange's parameters, in any format_version."""
        self.oracle_prices = oracle_prices  # The caller updates them before each block.
        self.summary = summary
        self.maintenance_rates_ppm = [int(market["maintenance_margin_ppm"]) for market in config["markets"]]
        prices = [int(market["initial_price"]) for market in config["markets"]]
        micros = config.get("resource_prices", {}).get("min_position_margin_micros", DEFAULT_MIN_POSITION_MARGIN_MICROS)
        self.valuator: Valuator[_Balance] = Valuator(
            [self.make_lot_values(market, price, 0) for market, price in enumerate(prices)],
            apply_rate(10 ** config["collateral_decimals"], int(micros)),
        )
        self.open_interests = [0] * len(prices)
        self.paused_markets: set[int] = set()
        self.fund = self.assets = int(config["initial_insurance_fund"])
        self.balances: dict[int, _Balance] = {}
        self.height = self.rules_version = 0
        self.covered_height = 0  # Of the last block of IDLE_ACCOUNTS_RULES_VERSION whose fund covered all deficits.
        self.is_enforced = False
        self.step_rules_version = 0  # Of the last step, or of the first enforced block.
        self.was_step_partial = False

    def make_lot_values(self, market: int, mark: int, funding_index: int) -> LotValues:
        return LotValues(mark, funding_index, apply_rate(mark, self.maintenance_rates_ppm[market]))

    def update_markets(self, configs: list[Record]) -> None:
        self.maintenance_rates_ppm = [int(config["maintenance_margin_ppm"]) for config in configs]
        lot_values = self.valuator.lot_values
        self.valuator.set_lot_values(
            {market: self.make_lot_values(market, old.mark, old.funding_index) for market, old in enumerate(lot_values)}
        )
        for market in range(len(lot_values), len(configs)):
            lot_values.append(self.make_lot_values(market, configs[market]["initial_price"], 0))
            self.open_interests.append(0)

    def check_solvency(self, holds: bool, message: str, *values: object) -> None:
        """`message` is a format string for `values`."""
        if not holds and self.is_enforced:
            self.summary.add_violation(Promise.SOLVENCY, f"height {self.height}: {message.format(*values)}")

    def get_balance(self, stamp: Record) -> _Balance:
        balance = self.balances.get(stamp["id"]) or self.balances.setdefault(stamp["id"], _Balance(stamp["id"]))
        self.valuator.request_check(balance)
        return balance

    def check_own_action(self, balance: _Balance, needs_margin: bool, cause: str) -> None:
        if self.valuator.compute_surplus_bound(balance) < 0:
            equity = self.valuator.compute_equity(balance)
            message = "{} left account {} with an equity of {} for a maintenance margin of {}"
            self.check_solvency(
                equity >= 0 and not needs_margin, message, cause, balance.id, equity, balance.maintenance_margin
            )

    def apply_fill(self, fill: Record) -> None:
        market, price, kind = fill["market"], fill["price"], fill["kind"]
        taker_lots = -fill["quantity"] if fill["taker_side"] else fill["quantity"]
        is_trade = kind == FILL_KIND["trade"]
        if is_trade:
            self.check_solvency(market not in self.paused_markets, "a trade is in the paused market {}", market)
        is_forced_loss = (
            kind == FILL_KIND["deleverage"] and taker_lots * (self.valuator.lot_values[market].mark - price) > 0
        )
        for party, lots, is_checked in ((fill["maker"], -taker_lots, True), (fill["taker"], taker_lots, is_trade)):
            balance = self.get_balance(party["account"])
            had_margin = self.valuator.compute_surplus_bound(balance) >= 0
            balance.collateral -= lots * price + party["fee"] + party["funding_payment"]
            balance.last_fill_height = self.height
            size = self.valuator.change_position(balance, market, lots, 0).size
            self.open_interests[market] += max(size, 0) - max(size - lots, 0)
            self.fund += party["fee"]
            if is_checked:
                self.check_own_action(balance, had_margin or is_forced_loss, "a fill")

    def apply_payment(self, event: Record) -> None:
        balance, amount = self.get_balance(event["account"]), event["amount"]
        if event["type"] == "Transferred":
            self.get_balance(event["recipient"]).collateral += amount
            account_sign = -1
        else:
            account_sign, fund_sign = PAYMENT_SIGNS[event["type"]]
            self.fund += fund_sign * amount
            self.assets += (account_sign + fund_sign) * amount
        balance.collateral += account_sign * amount
        if account_sign < 0 and event["type"] != "EntryFeePaid":  # A fee can precede the deposit that pays it.
            self.check_own_action(balance, True, "a debit")

    def apply_liquidation(self, event: Record) -> None:
        balance, payment = self.get_balance(event["account"]), event["insurance_payment"]
        balance.collateral += payment
        self.fund -= payment
        equity = self.valuator.compute_equity(balance)
        message = "account {} was liquidated with an equity of {} for a maintenance margin of {}"
        old_values = event["equity"], event["maintenance_margin"]
        self.check_solvency(0 <= old_values[0] < old_values[1], message, balance.id, *old_values)
        is_covered = equity == 0 and self.fund >= 0 if payment > 0 else equity >= 0
        message = "an insurance_payment of {} left account {} with an equity of {} and the fund with {}"
        self.check_solvency(is_covered, message, payment, balance.id, equity, self.fund)

    def list_deficits(self) -> list[tuple[_Balance, int]]:
        equities = ((balance, self.valuator.compute_equity(balance)) for balance in self.valuator.list_shortfalls())
        return [(balance, -equity) for balance, equity in equities if equity < 0]

    def get_oracle_distance(self, market: int) -> int:
        return self.oracle_prices[market] - self.valuator.lot_values[market].mark

    def may_await_gain(self, balance: _Balance, is_funding: bool) -> bool:
        """Returns whether an account may begin a step below its maintenance margin."""
        if len(balance.positions) < 2:
            return False
        equity, max_step_loss, oracle_gain, is_owed_gain = self.valuator.compute_equity(balance), 0, 0, False
        for market, position in balance.positions.items():
            lots, maintenance = abs(position.size), self.valuator.lot_values[market].maintenance
            max_step_loss += lots * ((maintenance + 1) // 2)
            oracle_gain += (gain := position.size * self.get_oracle_distance(market))
            is_owed_gain |= gain > (0 if self.was_step_partial else lots * (maintenance // 4))
        # Version 3 does not visit an account again if the oracle prices change during a pass.
        if self.step_rules_version == FIRST_SOLVENT_RULES_VERSION:
            return equity >= max_step_loss
        return is_owed_gain and not is_funding and equity >= min(max_step_loss, -oracle_gain)

    def apply_step(self, events: list[Record]) -> None:
        """`events` change the mark prices, or the funding indexes, of distinct markets together."""
        changes = {}
        for event in events:
            market = event["market"]
            old = self.valuator.lot_values[market]
            mark, funding_index = event.get("mark_price", old.mark), event.get("funding_index", old.funding_index)
            if (mark, funding_index) != (old.mark, old.funding_index):
                changes[market] = self.make_lot_values(market, mark, funding_index)
            is_bounded = abs(mark - old.mark) <= (old.maintenance + 1) // 2 or not self.open_interests[market]
            self.check_solvency(is_bounded, "market {} moved from {} to {} in one step", market, old.mark, mark)
            oracle = self.oracle_prices[market]
            is_directed = (mark - old.mark) * (oracle - mark) >= 0 or self.rules_version <= FIRST_SOLVENT_RULES_VERSION
            self.check_solvency(is_directed, "market {} moved to {} with an oracle price of {}", market, mark, oracle)
        is_checked = self.is_enforced and any(self.open_interests[market] for market in changes)
        for balance in self.valuator.list_shortfalls() if is_checked else ():
            may_await_gain = self.may_await_gain(balance, events[0]["type"] == "FundingApplied")
            self.check_solvency(may_await_gain, "a step began with account {} below its maintenance margin", balance.id)
        self.valuator.set_lot_values(changes)
        if is_checked:
            self.step_rules_version = self.rules_version
            self.was_step_partial = any(self.open_interests[key] and self.get_oracle_distance(key) for key in changes)
        for balance, deficit in self.list_deficits() if is_checked else ():
            self.check_solvency(False, "a step left account {} with an equity of {}", balance.id, -deficit)

    def write_down_debt(self) -> None:
        """Follows the conversion of a state of earlier rules, which has no events."""
        for balance, deficit in self.list_deficits():
            balance.collateral += deficit
            self.fund -= deficit
        equities = {
            balance: self.valuator.compute_equity(balance)
            for balance in (self.balances.values() if self.fund < 0 else ())
            if balance.positions or balance.last_fill_height > self.covered_height or self.covered_height == 0
        }
        total = sum(equities.values())
        debt = min(-self.fund, total)
        for balance, equity in equities.items():
            share = equity and -(-debt * equity // total)
            balance.collateral -= share
            self.fund += share
            self.valuator.request_check(balance)

    def apply_event(self, event: Record) -> None:
        if event["type"] == "Fill":
            self.apply_fill(event)
        elif event["type"] == "AccountLiquidated":
            self.apply_liquidation(event)
        elif event["type"] != "MarketStatusChanged":
            self.apply_payment(event)
        elif event["status"] == MARKET_STATUS["active"]:
            self.paused_markets.discard(event["market"])
        else:
            self.paused_markets.add(event["market"])

    def apply_block(self, height: int, rules_version: int, events: list[Record]) -> None:
        """`events` are the block's MONEY_EVENTS. Earlier rules allowed bad debt, so their blocks are only recorded."""
        self.height, self.rules_version = height, rules_version
        if rules_version >= FIRST_SOLVENT_RULES_VERSION and not self.is_enforced:
            self.is_enforced, self.step_rules_version = True, rules_version
            self.write_down_debt()
        step: list[Record] = []
        for event in events:
            if step and (event["type"] != step[-1]["type"] or event["market"] <= step[-1]["market"]):
                self.apply_step(step)
                step = []
            if event["type"] in PRICE_EVENTS:
                step.append(event)
            else:
                self.apply_event(event)
        self.apply_step(step)
        if self.is_enforced:
            self.summary.count_checks(Promise.SOLVENCY, len(events))
        elif (
            rules_version == IDLE_ACCOUNTS_RULES_VERSION and sum(debt for _, debt in self.list_deficits()) <= self.fund
        ):
            self.covered_height = height

    def check_total_equity(self) -> None:
        total = sum(map(self.valuator.compute_equity, self.balances.values())) + self.fund
        self.check_solvency(
            total <= self.assets, "the equities and the fund are {}, and the assets {}", total, self.assets
        )
