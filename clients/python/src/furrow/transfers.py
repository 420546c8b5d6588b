"""A client creates the account of a transfer's recipient only when told to."""

from furrow.actions import Action, Transfer, TransferToExistingAccount


class TransferAndCreateAccount(Transfer):
    """A Transfer that creates the recipient's account if it has none. A mistyped `recipient` can lose the amount."""

    __slots__ = ()


def resolve_transfer(action: Action) -> Action:
    """Returns the action that the client signs for `action`."""
    if isinstance(action, TransferAndCreateAccount):
        return Transfer(action.recipient, action.amount)
    if isinstance(action, Transfer):
        return TransferToExistingAccount(action.recipient, action.amount)
    return action
