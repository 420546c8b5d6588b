"""The actions of one request, encoded and classified for the rules of sessions."""

from collections.abc import Sequence

from furrow.actions import (
    ACTION_CODEC,
    Action,
    AddTradeKey,
    CancelAll,
    CancelAllInMarket,
    CancelOrder,
    CancelOrderById,
    CancelTriggerOrder,
    Deposit,
    DepositOnce,
    PlaceBracketOrder,
    PlaceOrder,
    ReplaceOrder,
    RevokeTradeKey,
    ScheduleCancelAll,
    UpdateOraclePrices,
)
from furrow.codec import Codec, read_varint
from furrow.errors import InvalidInputError
from furrow.transfers import resolve_transfer

# The type of a cancel, and the value that it names.
CancelScope = tuple[type, object]
ALL_ORDERS: CancelScope = (CancelAll, None)
SCHEDULE: CancelScope = (ScheduleCancelAll, None)

# By the type of a cancel: the field that names its scope. Any schedule replaces an earlier one.
_SCOPE_FIELDS: dict[type, str] = {
    CancelOrder: "client_order_id",
    CancelOrderById: "order_id",
    CancelTriggerOrder: "client_order_id",
    CancelAllInMarket: "market",
    CancelAll: "",
    ScheduleCancelAll: "",
    RevokeTradeKey: "trade_key",
}
CANCEL_TYPES = set(_SCOPE_FIELDS)
_ORDER_CANCEL_TYPES = {CancelOrder, CancelOrderById, CancelAllInMarket}
ORDER_TYPES = {PlaceOrder, ReplaceOrder, PlaceBracketOrder}
# Their signers need no account, and a session does.
_UNORDERED_TYPES = {Deposit, DepositOnce, UpdateOraclePrices}
_RENEWABLE_TYPES = {*ORDER_TYPES, *_SCOPE_FIELDS}
_NO_SCOPES: frozenset[CancelScope] = frozenset()
_ACTION_LIST_CODEC: Codec[Sequence[Action]] = Codec(list[Action])


def get_cancel_scope(cancel: Action) -> CancelScope:
    return type(cancel), getattr(cancel, _SCOPE_FIELDS[type(cancel)], None)


class EncodedActions:
    __slots__ = ("count", "data")

    def __init__(self, actions: Sequence[Action]) -> None:
        try:
            encoded = _ACTION_LIST_CODEC.encode_value(actions)
        except InvalidInputError as error:
            raise InvalidInputError(f"actions: {error}") from None
        self.count, offset = read_varint(encoded, 0)
        self.data = encoded[offset:]


NO_ACTIONS = EncodedActions([])


class Payload:
    """A snapshot, which later changes to the caller's actions do not affect."""

    def __init__(self, actions: Sequence[Action]) -> None:
        types = set(map(type, actions))
        self.actions = EncodedActions(list(map(resolve_transfer, actions)))
        self.has_order = not types.isdisjoint(ORDER_TYPES)
        self.is_order_only = types <= ORDER_TYPES
        self.is_cancel_only = types <= CANCEL_TYPES
        self.is_ordered = types.isdisjoint(_UNORDERED_TYPES)
        # Any other request, such as a payment, is resent only with identical bytes.
        self.is_renewable = types <= _RENEWABLE_TYPES
        self.added_keys = [action.trade_key for action in actions if type(action) is AddTradeKey]
        self.cancels = NO_ACTIONS
        self.cancel_scopes = self._leading_scopes = _NO_SCOPES
        if not types.isdisjoint(_SCOPE_FIELDS):
            cancels = [action for action in actions if type(action) in _SCOPE_FIELDS]
            self.cancels = self.actions if self.is_cancel_only else EncodedActions(cancels)
            scopes = list(map(get_cancel_scope, cancels))
            other_indexes = (index for index, action in enumerate(actions) if type(action) not in _SCOPE_FIELDS)
            self.cancel_scopes = frozenset(scopes)
            self._leading_scopes = frozenset(scopes[: next(other_indexes, None)])

    def repeats_cancel(self, scope: CancelScope) -> bool:
        """True if a cancel of `scope` directly before this request would change nothing."""
        if scope[0] is ScheduleCancelAll:
            return scope in self.cancel_scopes
        return scope in self._leading_scopes or (scope[0] in _ORDER_CANCEL_TYPES and ALL_ORDERS in self._leading_scopes)

    def is_cancel_all(self) -> bool:
        return self.is_cancel_only and ALL_ORDERS in self.cancel_scopes

    def decode_cancels(self) -> list[Action]:
        return ACTION_CODEC.decode_values(self.cancels.data)
