"""Leverage limits. An action's method returns the name of its RejectReason, or None on success."""

from ..codec import Record, encode_varint
from .collateral import Collateral
from .orders import Orders
from .state import EVENT, Account


class Leverage(Collateral, Orders):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.leverage_limit_count = 0

    def set_leverage_limit(self, account: Account, action_index: int, market_index: int, limit: int) -> str | None:
        if market_index >= len(self.markets):
            return "unknown_market"
        old_limit = account.leverage_limits.get(market_index, 0)
        is_new = bool(limit and not old_limit)
        is_lower, fee = is_new or 0 < limit < old_limit, self.get_table_fee(self.leverage_limit_count) if is_new else 0
        if self.is_signed_by_trade_key and (fee or not (is_lower or limit == old_limit)):
            return "unauthorized"
        if is_lower and any(order.market.index == market_index for order in account.orders.values()):
            return "has_open_orders"
        if is_new and self.leverage_limit_count >= self.limits["max_accounts"]:
            return "account_limit"
        size = position.size if (position := account.positions.get(market_index)) else 0
        old_margin, new_margin = (self.valuator.get_margins(market_index, size, each)[0] for each in (old_limit, limit))
        if (amount := new_margin - old_margin + fee) > 0 and (reason := self.check_debit(account, amount)):
            return reason
        self.pay_entry_fee(account, fee)
        self.leverage_limit_count += bool(limit) - bool(old_limit)
        self.valuator.set_leverage_limit(account, market_index, limit)
        fields = b"".join(map(encode_varint, (*account.stamp_event(), action_index, market_index, limit)))
        self.events.append((EVENT["LeverageLimitSet"], 1, len(fields), fields))
        return None
