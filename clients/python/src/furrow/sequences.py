"""The sequence numbers that events give to accounts."""

from collections.abc import Sequence

from furrow.events import AccountStamp, Event, Fill, Transferred, UnknownEvent


def get_sequence(event: Event, account_id: int) -> int | None:
    """Returns the sequence number of `account_id` in `event`, or None if `event` does not name that account."""
    stamps: Sequence[AccountStamp | None]
    if isinstance(event, Fill):
        stamps = (event.maker.account, event.taker.account)
    elif isinstance(event, Transferred):
        stamps = (event.account, event.recipient)
    elif isinstance(event, UnknownEvent):
        stamps = event.accounts
    else:
        stamps = (getattr(event, "account", None),)
    for stamp in stamps:
        if stamp is not None and stamp.id == account_id:
            return stamp.sequence
    return None
