"""An isolated position is held by a subaccount for its market, so it can lose only that subaccount's collateral.

The chain does not order the requests of two accounts, so each step waits for the commit of the previous one.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TYPE_CHECKING

from furrow.actions import Action, PlaceOrder, Transfer
from furrow.errors import ActionRejectedError, FurrowError, InvalidInputError
from furrow.keys import Key
from furrow.market_orders import MarketOrderResult, summarize_market_order
from furrow.query_results import Account
from furrow.request_errors import OutcomeUnknownError, RequestRefusedError
from furrow.results import Result
from furrow.subaccounts import FIRST_ISOLATED_SUBACCOUNT, derive_subaccount_key
from furrow.units import Number

if TYPE_CHECKING:
    from furrow.client import Client

# Returns the latest state of the account with this key.
AccountFetcher = Callable[[bytes], Awaitable[Account | None]]
# Returns a market order at the current mark price, and the action that places it with its exits.
OrderPreparer = Callable[[], Awaitable[tuple[PlaceOrder, Action]]]


async def check_no_isolated_position(client: "Client", parent: Account, market: int) -> None:
    """A close that finds no position must not succeed while the caller may have meant the isolated one."""
    if (index := FIRST_ISOLATED_SUBACCOUNT + market) in parent.subaccounts:
        subaccount = await client.fetch_account(derive_subaccount_key(parent.owner, index))
        if subaccount and subaccount.positions:
            raise InvalidInputError(f"the only position in market {market} is isolated; use close_isolated_position")


class MarginTransferError(FurrowError):
    """The order executed, with `result`, but its margin may not have returned to the parent."""

    def __init__(self, result: MarketOrderResult, cause: FurrowError) -> None:
        super().__init__(
            f"the order executed at height {result.result.height}, but margin may remain in the isolated subaccount, "
            f"which close_isolated_position returns: {cause}"
        )
        self.result = result


class IsolatedSubaccount:
    """One client has one for each subaccount, and opens in turn, so that no call takes another's margin as old."""

    def __init__(self, client: "Client", parent: Key, market: int, fetch_account: AccountFetcher) -> None:
        if parent.owner not in (None, parent.public_key):
            raise InvalidInputError(
                "isolated margin needs the owner key of the parent, not a trade key or a subaccount"
            )
        self._client = client
        self._parent = parent
        self._market = market
        self._fetch_account = fetch_account
        self._opening_lock = asyncio.Lock()
        self._refund: asyncio.Task[None] | None = None
        self._account_key = derive_subaccount_key(parent.public_key, FIRST_ISOLATED_SUBACCOUNT + market)
        self._key = parent.as_subaccount(FIRST_ISOLATED_SUBACCOUNT + market)

    async def open_position(self, order: PlaceOrder, margin: int, prepare_order: OrderPreparer) -> MarketOrderResult:
        async with self._opening_lock:
            await self._wait_for_refund()
            account = await self._fetch_account(self._account_key)
            sign = 1 if order.side == "buy" else -1
            if account and account.positions and account.withdrawable_amount == 0:
                if order.quantity > -sign * self._get_size(account):
                    raise InvalidInputError(
                        f"the isolated position in market {self._market} has no withdrawable amount, so the margin of "
                        f"a failed order could not return; reduce it, or first transfer collateral to subaccount "
                        f"{FIRST_ISOLATED_SUBACCOUNT + self._market}"
                    )
                return await self._finish_order(await self._execute_order(await prepare_order()))  # It needs no margin.
            action = Transfer(self._account_key, margin)
            transfer = asyncio.create_task(self._client.execute_actions(action, key=self._parent))
            try:
                (await asyncio.shield(transfer)).raise_for_rejection()
            except asyncio.CancelledError:
                self._refund = asyncio.create_task(self._refund_transfer(transfer, margin))
                raise
            try:
                if account and not account.positions:
                    await self._return_old_margin(account.withdrawable_amount, margin)
                prepared_order = await prepare_order()
            except asyncio.CancelledError:
                self._refund = asyncio.create_task(self._refund_transfer(transfer, margin))
                raise
            except FurrowError as error:
                await self._return_margin_after_failure(error, margin)
                raise
            result = await self._execute_order(prepared_order, margin)
            if not (account and account.positions):
                return await self._finish_order(result)
            return await self._finish_order(result, margin, sign * result.filled_quantity)

    async def close_position(self, max_slippage: Number) -> MarketOrderResult | None:
        if not await self._fetch_account(self._account_key):
            if not await self._fetch_account(self._parent.public_key):
                raise InvalidInputError(f"key {self._parent.public_key.hex()} has no account")
            if self._refund:  # Its transfer can have created the subaccount since.
                await self._return_margin()
            return None
        try:
            result = await self._client.close_position(self._market, max_slippage=max_slippage, key=self._key)
        except FurrowError as error:  # A stop-loss can have closed the position since the query.
            await self._return_margin_after_failure(error)
            raise
        if result is not None:
            return await self._finish_order(result)
        await self._return_margin()
        return None

    async def _execute_order(self, prepared_order: tuple[PlaceOrder, Action], margin: int = 0) -> MarketOrderResult:
        order, action = prepared_order
        try:
            return summarize_market_order(order, await self._client.execute_actions(action, key=self._key))
        except FurrowError as error:
            may_have_executed = isinstance(error, OutcomeUnknownError) and not isinstance(error, RequestRefusedError)
            await self._return_margin_after_failure(error, 0 if may_have_executed else margin)
            raise

    async def _refund_transfer(self, transfer: Awaitable[Result], margin: int) -> None:
        """Returns the margin of a call that was cancelled before it sent its order."""
        with suppress(FurrowError):  # `close_position` returns what remains.
            (await transfer).raise_for_rejection()
            await self._return_margin(margin)

    async def _wait_for_refund(self) -> None:
        if self._refund and self._refund is not asyncio.current_task():
            await asyncio.wait([self._refund])

    def _get_size(self, account: Account) -> int:
        return sum(position.size for position in account.positions if position.market == self._market)

    async def _return_old_margin(self, amount: int, new_margin: int) -> None:
        """A stop-loss, a liquidation or an interrupted call has left `amount`, unless another program now uses it."""
        if amount > 0 and (account := await self._fetch_account(self._account_key)) and not account.positions:
            await self._transfer_to_parent(min(amount, account.withdrawable_amount - new_margin))

    async def _finish_order(
        self, result: MarketOrderResult, margin: int = 0, filled_size: int = 0
    ) -> MarketOrderResult:
        try:
            await self._return_margin(margin, filled_size)
        except FurrowError as error:  # It would say that nothing has executed.
            raise MarginTransferError(result, error) from error
        return result

    async def _return_margin_after_failure(self, error: FurrowError, margin: int = 0) -> None:
        try:
            await self._return_margin(margin)
        except FurrowError as transfer_error:
            error.add_note(f"close_isolated_position returns the margin, which may remain: {transfer_error}")

    async def _return_margin(self, margin: int = 0, filled_size: int = 0) -> None:
        """Returns all if no position remains. Otherwise an order has brought `margin`, and filled `filled_size`."""
        await self._wait_for_refund()
        if not (account := await self._fetch_account(self._account_key)):
            return
        size = self._get_size(account)
        if not account.positions:
            await self._return_all_margin(account.withdrawable_amount)
        elif size * filled_size <= 0:  # The order added nothing to the position.
            await self._transfer_to_parent(min(margin, account.withdrawable_amount))
        elif abs(size) <= abs(filled_size):  # The earlier position has ended.
            await self._transfer_to_parent(min(account.equity - margin, account.withdrawable_amount))

    async def _return_all_margin(self, amount: int) -> None:
        """A rejection is no failure if a concurrent call has returned the margin."""
        try:
            await self._transfer_to_parent(amount)
        except ActionRejectedError:
            if (account := await self._fetch_account(self._account_key)) and account.withdrawable_amount > 0:
                raise

    async def _transfer_to_parent(self, amount: int) -> None:
        if amount > 0:
            transfer = Transfer(self._parent.public_key, amount)
            (await self._client.execute_actions(transfer, key=self._key)).raise_for_rejection()
