"""Checks that the ids and the account sequence numbers in the certified events count up by one."""

from collections import defaultdict

from .codec import Record
from .events import list_account_stamps
from .summary import Promise, Summary

# A counter's key is an account id or one of these.
ORDER_ID_KEY, TRADE_ID_KEY, WITHDRAWAL_ID_KEY, TRIGGER_ID_KEY = range(-1, -5, -1)
KEY_NAMES = {
    ORDER_ID_KEY: "order_id",
    TRADE_ID_KEY: "trade_id",
    WITHDRAWAL_ID_KEY: "withdrawal_id",
    TRIGGER_ID_KEY: "trigger_id",
}


def list_sequence_ranges(events: list[Record]) -> list[tuple[int, int, int]]:
    """Returns each counter's runs of consecutive numbers, as its key, the first number and the last."""
    runs: defaultdict[int, list[list[int]]] = defaultdict(list)
    for event in events:
        numbers = [(stamp["id"], stamp["sequence"]) for stamp in list_account_stamps(event)]
        if event["type"] == "Fill":
            numbers.append((TRADE_ID_KEY, event["trade_id"]))
        elif event["type"] in ("OrderPlaced", "OrderReplaced") and event["order_id"] != event.get("old_order_id"):
            numbers.append((ORDER_ID_KEY, event["order_id"]))
        elif event["type"] == "WithdrawalRecorded":
            numbers.append((WITHDRAWAL_ID_KEY, event["withdrawal_id"]))
        elif event["type"] == "TriggerOrderPlaced":
            numbers.append((TRIGGER_ID_KEY, event["order"]["trigger_id"]))
        for key, number in numbers:
            if runs[key] and runs[key][-1][1] == number - 1:
                runs[key][-1][1] = number
            else:
                runs[key].append([number, number])
    return [(key, first, last) for key, key_runs in runs.items() for first, last in key_runs]


def check_sequence_ranges(
    height: int, sequence_ranges: list[tuple[int, int, int]], last_numbers: dict[int, int], summary: Summary
) -> None:
    """Updates `last_numbers`, which has each counter's value after the previous block."""
    for key, first, last in sequence_ranges:
        if first != (expected := last_numbers.get(key, 0) + 1):
            name = KEY_NAMES.get(key, f"sequence of account {key}")
            summary.add_violation(Promise.GAPLESS_SEQUENCES, f"height {height}: {name} is {first}, expected {expected}")
        last_numbers[key] = last
    summary.count_checks(Promise.GAPLESS_SEQUENCES, sum(last - first + 1 for _, first, last in sequence_ranges))
