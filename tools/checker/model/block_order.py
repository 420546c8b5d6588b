"""The order of a block's requests, from docs/execution.md."""

from collections import defaultdict
from typing import Any

from .orders import POST_ONLY
from .sessions import SessionKey, Sessions
from .state import Account, State
from .subaccounts import is_owner_signature

# The record name and the field values.
Action = tuple[str, tuple[Any, ...]]
# The request id, expiry_ms, nonce, signer, owner key and actions.
Request = tuple[bytes, int, int, bytes, bytes, list[Action]]

SYSTEM_PHASE, CANCEL_PHASE, PASSIVE_PHASE, TAKING_PHASE = PHASES = range(4)
SYSTEM_ACTIONS = {"Deposit", "DepositOnce", "UpdateOraclePrices"}
CANCEL_ACTIONS = {
    "CancelOrder",
    "CancelOrderById",
    "CancelAll",
    "CancelAllInMarket",
    "ScheduleCancelAll",
    "CancelTriggerOrder",
}
TIME_IN_FORCE_FIELD = 5


def _is_passive(account: Account | None, name: str, fields: tuple[Any, ...]) -> bool:
    if name == "PlaceOrder":
        return bool(fields[TIME_IN_FORCE_FIELD] == POST_ONLY)
    if name == "ReplaceOrder":
        order = account.orders.get(fields[0]) if account else None
        return order is None or order.is_post_only
    return name in CANCEL_ACTIONS or name in SYSTEM_ACTIONS or name in ("RevokeTradeKey", "Sequence")


def is_authorized(account: Account | None, signer: bytes, owner: bytes) -> bool:
    return is_owner_signature(signer, owner) or (account is not None and signer in account.trade_keys)


def sort_sessions(sessions: Sessions, requests: list[Request]) -> list[Request]:
    """Drops the superseded requests, and sorts each session's others within the indexes that they occupy."""
    kept: list[Request] = []
    indexes: defaultdict[SessionKey, list[int]] = defaultdict(list)
    numbers: dict[int, int] = {}  # By index.
    for request in requests:
        _, _, nonce, signer, owner, (*_, (name, fields)) = request
        if name == "Sequence":
            if fields[0] <= sessions.get_current((owner, signer, nonce)):
                continue
            indexes[owner, signer, nonce].append(len(kept))
            numbers[len(kept)] = fields[0]
        kept.append(request)
    ordered = kept.copy()
    for targets in indexes.values():
        for target, source in zip(targets, sorted(targets, key=numbers.__getitem__), strict=True):
            ordered[target] = kept[source]
    return ordered


def assign_phases(state: State, requests: list[Request]) -> list[list[Request]]:
    """No request has executed in an earlier block."""
    system_keys = {*state.bridge_keys, *state.config["oracle_keys"]}
    phases: list[list[Request]] = [[] for _ in PHASES]
    latest_phases: dict[bytes, int] = {}
    for request in requests:
        *_, signer, owner, actions = request
        account, names = state.accounts.get(owner), {name for name, _ in actions}
        if signer == owner and signer in system_keys and names <= SYSTEM_ACTIONS:
            phase = SYSTEM_PHASE
        elif names - {"Sequence"} <= CANCEL_ACTIONS:
            phase = CANCEL_PHASE
        else:
            phase = PASSIVE_PHASE if all(_is_passive(account, *action) for action in actions) else TAKING_PHASE
        phase = max(phase, latest_phases.get(owner, SYSTEM_PHASE))
        if is_authorized(account, signer, owner):
            latest_phases[owner] = phase
        phases[phase].append(request)
    return phases
