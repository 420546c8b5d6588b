"""An isolated position is held by a subaccount for its market, so it can lose only that subaccount's collateral.

The chain does not order the requests of two accounts, so each step waits for the commit of the previous one.
"""

from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING

from furrow.actions import Transfer
from furrow.errors import FurrowError, InvalidInputError
from furrow.keys import Key
from furrow.market_orders import MarketOrderResult
from furrow.query_results import Account
from furrow.subaccounts import FIRST_ISOLATED_SUBACCOUNT, derive_subaccount_key

if TYPE_CHECKING:
    from furrow.client import Client


async def check_no_isolated_position(client: "Client", parent: Account, market: int) -> None:
    """A close that finds no position must not succeed while the caller may have meant the isolated one."""
    if (index := FIRST_ISOLATED_SUBACCOUNT + market) in parent.subaccounts:
        subaccount = await client.fetch_account(derive_subaccount_key(parent.owner, index))
        if subaccount and subaccount.positions:
            raise InvalidInputError(f"the only position in market {market} is isolated; use close_isolated_position")


class IsolatedSubaccount:
    def __init__(self, client: "Client", parent: Key, market: int) -> None:
        if parent.owner not in (None, parent.public_key):
            raise InvalidInputError(
                "isolated margin needs the owner key of the parent, not a trade key or a subaccount"
            )
        self._client = client
        self._parent = parent
        self._account_key = derive_subaccount_key(parent.public_key, FIRST_ISOLATED_SUBACCOUNT + market)
        self.key = parent.as_subaccount(FIRST_ISOLATED_SUBACCOUNT + market)

    async def open_position(
        self, margin: int, execute_order: Callable[[], Awaitable[MarketOrderResult]]
    ) -> MarketOrderResult:
        (
            await self._client.execute_actions(Transfer(self._account_key, margin), key=self._parent)
        ).raise_for_rejection()
        try:
            return await execute_order()
        except FurrowError as error:
            try:
                await self.return_margin()
            except FurrowError as transfer_error:
                error.add_note(f"close_isolated_position returns the margin, which may remain: {transfer_error}")
            raise

    async def return_margin(self) -> None:
        """Transfers the withdrawable amount to the parent, unless the subaccount has a position."""
        account = await self._client.fetch_account(self._account_key)
        if account and not account.positions and account.withdrawable_amount:
            transfer = Transfer(self._parent.public_key, account.withdrawable_amount)
            (await self._client.execute_actions(transfer, key=self.key)).raise_for_rejection()
