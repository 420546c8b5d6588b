"""A client creates the account of a transfer's recipient only when told to, or if it is a subaccount."""

from furrow.actions import Action, Transfer, TransferToExistingAccount
from furrow.subaccounts import is_subaccount_key


class TransferAndCreateAccount(Transfer):
    """A Transfer that creates the recipient's account if it has none. A mistyped `recipient` can lose the amount."""

    __slots__ = ()


def resolve_transfer(action: Action) -> Action:
    """Returns the action that the client signs for `action`."""
    if isinstance(action, TransferAndCreateAccount):
        return Transfer(action.recipient, action.amount)
    # The chain lets only the parent create a subaccount, so a mistyped key of one loses nothing.
    if isinstance(action, Transfer) and not (
        isinstance(action.recipient, bytes) and is_subaccount_key(action.recipient)
    ):
        return TransferToExistingAccount(action.recipient, action.amount)
    return action
