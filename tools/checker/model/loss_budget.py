"""The loss budget of trade keys. An action's method returns the name of its RejectReason, or None on success."""

from ..codec import encode_varint
from ..valuation import apply_rate
from .state import EVENT, SIGNS, Account, Order, State

NO_LOSS_LIMIT_PPM = 10**6
LIMIT_PER_SLIPPAGE = 50
REFILL_MS = 86_400_000


def is_budgeted(order: Order) -> bool:
    return order.is_from_trade_key and order.account.loss_limit_ppm != NO_LOSS_LIMIT_PPM


def compute_fill_loss(order: Order, price: int, lots: int, fee_ppm: int) -> int:
    return SIGNS[order.side] * (price - order.market.mark) * lots + apply_rate(lots * price, fee_ppm)


def compute_budgeted_loss(order: Order, price: int, lots: int, fee_ppm: int, is_opening: bool = False) -> int:
    closed_lots = 0 if is_opening else min(lots, order.account.get_reducible(order.market, order.side))
    prepaid_ppm = order.market.config["taker_fee_ppm"] + order.account.loss_limit_ppm // LIMIT_PER_SLIPPAGE
    prepayment = apply_rate((lots - 2 * closed_lots) * order.market.mark, prepaid_ppm)
    return compute_fill_loss(order, price, lots, max(0, fee_ppm)) + prepayment


class LossBudget(State):
    def compute_limit_and_spent_loss(self, account: Account) -> tuple[int, int]:
        limit = min(max(0, self.valuator.compute_equity(account)) * account.loss_limit_ppm // 10**6, 2**63 - 1)
        if self.rules_version >= 6:
            sums = (
                (account.key_loss, account.key_loss_time_ms),
                (account.earlier_key_loss, account.earlier_key_loss_time_ms),
            )
            return limit, sum(loss for loss, time_ms in sums if self.now_ms < time_ms + REFILL_MS)
        refill = max(limit, account.key_loss) * (self.now_ms - account.key_loss_time_ms) // REFILL_MS
        return limit, max(0, account.key_loss - refill)

    def has_loss_budget(self, account: Account, loss: int) -> bool:
        limit, spent = self.compute_limit_and_spent_loss(account)
        return loss <= max(0, limit - spent)

    def charge_loss_budget(self, order: Order, price: int, lots: int, fee_ppm: int) -> None:
        if not is_budgeted(order) or order.count_exempt_lots():
            return
        account, loss = order.account, compute_budgeted_loss(order, price, lots, fee_ppm)
        _, spent = self.compute_limit_and_spent_loss(account)
        total = max(0, spent + loss)
        if self.now_ms >= account.earlier_key_loss_time_ms + REFILL_MS:
            account.earlier_key_loss = 0
        if self.rules_version >= 6 and loss > 0 and not account.earlier_key_loss:
            account.earlier_key_loss, account.earlier_key_loss_time_ms = spent, account.key_loss_time_ms
        account.earlier_key_loss = min(account.earlier_key_loss, total)
        account.key_loss = total - account.earlier_key_loss
        if self.rules_version < 6 or loss > 0:
            account.key_loss_time_ms = self.now_ms

    def set_loss_limit(self, account: Account, action_index: int, loss_limit_ppm: int) -> str | None:
        if loss_limit_ppm > NO_LOSS_LIMIT_PPM:
            return "invalid_amount"
        account.loss_limit_ppm, account.key_loss, account.earlier_key_loss = loss_limit_ppm, 0, 0
        fields = b"".join(map(encode_varint, (*account.stamp_event(), action_index, loss_limit_ppm)))
        self.events.append((EVENT["TradeKeyLossLimitSet"], 1, len(fields), fields))
        return None
