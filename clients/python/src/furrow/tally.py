"""Counts the answers of one poll across its rounds."""

from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import fields, is_dataclass
from hashlib import sha256
from typing import Any, Generic, TypeVar

T = TypeVar("T")
# The name and the digest of each compared field. It is empty for None.
_AnswerKey = tuple[tuple[str, bytes], ...]

# These differ between the heights of an otherwise unchanged state.
_RANGE_FIELDS = ("height", "remaining_allowance")


def _compute_key(answer: object) -> _AnswerKey:
    if answer is None:
        return ()
    members = {"": answer}
    if is_dataclass(answer):
        names = (entry.name for entry in fields(answer) if entry.init and entry.name not in _RANGE_FIELDS)
        members = {name: getattr(answer, name) for name in names}
    return tuple((name, sha256(repr(value).encode()).digest()) for name, value in members.items())


def _find_common_value(ranges: Collection[tuple[int, int]], range_count: int) -> int | None:
    """Returns a value within `range_count` of the inclusive `ranges`."""
    values = {low for low, _ in ranges}
    return next((value for value in values if sum(low <= value <= high for low, high in ranges) >= range_count), None)


class Tally(Generic[T]):
    """A value is agreed once `value_count` endpoints have given it, and None once `absence_count` have.

    Each of _RANGE_FIELDS also needs one value within the range that each of those endpoints has reported.
    """

    def __init__(self, value_count: int, absence_count: int) -> None:
        self.latest_answers: dict[str, T | None] = {}
        self.changing_endpoints: set[str] = set()  # Those that have given different answers.
        self.is_agreed = False
        self.agreed_answer: T | None = None
        self._value_count = value_count
        self._absence_count = absence_count
        self._latest_keys: dict[str, _AnswerKey] = {}
        self._ranges: defaultdict[tuple[_AnswerKey, str], dict[str, tuple[int, int]]] = defaultdict(dict)
        self._field_endpoints: defaultdict[tuple[str, bytes], set[str]] = defaultdict(set)

    def add_answer(self, endpoint: str, answer: T | None) -> None:
        self.latest_answers[endpoint] = answer
        if self.is_agreed:
            return
        if (answer is not None and self._value_count == 1) or self._record_claim(endpoint, answer):
            self.is_agreed, self.agreed_answer = True, answer

    def list_missing_counts(self) -> list[int]:
        """Returns how many further endpoints each distinct latest answer needs, whatever the heights."""
        return [self._get_required_count(key) - count for key, count in Counter(self._latest_keys.values()).items()]

    def list_confirmed_fields(self, endpoint: str) -> tuple[str, ...]:
        """Returns the fields of the latest answer of `endpoint` whose value `value_count` endpoints have given."""
        key = self._latest_keys[endpoint]
        return tuple(name for name, digest in key if len(self._field_endpoints[name, digest]) >= self._value_count)

    def _get_required_count(self, key: _AnswerKey) -> int:
        return self._value_count if key else self._absence_count

    def _record_claim(self, endpoint: str, answer: Any) -> bool:
        """Returns whether `answer` is now agreed, and then sets its _RANGE_FIELDS to the agreed values."""
        key = _compute_key(answer)
        if self._latest_keys.get(endpoint, key) != key:
            self.changing_endpoints.add(endpoint)
        self._latest_keys[endpoint] = key
        for member in key:
            self._field_endpoints[member].add(endpoint)
        common_values = {}
        for name in _RANGE_FIELDS:
            ranges = self._ranges[key, name]
            values = (*ranges.get(endpoint, ()), getattr(answer, name, 0))
            ranges[endpoint] = min(values), max(values)
            common_values[name] = _find_common_value(ranges.values(), self._get_required_count(key))
        if None in common_values.values():
            return False
        for name, value in common_values.items():
            if hasattr(answer, name):
                setattr(answer, name, value)
        return True
