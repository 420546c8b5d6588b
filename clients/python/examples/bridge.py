"""Pays each withdrawal exactly once, however often this program is killed.

A payment and the bridge's record of it are in two systems, so a crash can separate them. The payment therefore carries
a reference that the paying system accepts only once, and the cursor is saved afterwards. A restart repeats at most the
payments since the last saved cursor, and those repetitions have no effect. Without the cursor file, the bridge resumes
after the highest id that the paying system has, so it needs no block that the nodes may have pruned.
"""

import argparse
import dataclasses
import json
import os
import sqlite3
import time
from pathlib import Path

import furrow

# An update without withdrawals only shortens the next start.
IDLE_SAVE_INTERVAL_S = 10.0


class PaymentSystem:
    """Stands for a bank's API with idempotency keys, or a contract that stores the references that it has paid."""

    def __init__(self, database_file: Path) -> None:
        self.database = sqlite3.connect(database_file)
        self.database.executescript(
            """
            CREATE TABLE IF NOT EXISTS payments (reference TEXT PRIMARY KEY);
            CREATE TABLE IF NOT EXISTS balances (destination BLOB PRIMARY KEY, amount INTEGER NOT NULL);
            """
        )

    def pay_once(self, reference: str, destination: bytes, amount: int) -> bool:
        """Returns False, without a payment, if `reference` has been paid."""
        with self.database:
            if self.database.execute("INSERT OR IGNORE INTO payments VALUES (?)", [reference]).rowcount == 0:
                return False
            self.database.execute(
                "INSERT INTO balances VALUES (?, ?) ON CONFLICT DO UPDATE SET amount = amount + excluded.amount",
                [destination, amount],
            )
        return True

    def find_last_number(self, prefix: str) -> int:
        """Returns the highest number that follows `prefix` in a paid reference, or 0."""
        rows = self.database.execute("SELECT reference FROM payments WHERE instr(reference, ?) = 1", [prefix])
        return max((int(reference.removeprefix(prefix)) for (reference,) in rows), default=0)


def load_cursor(cursor_file: Path, chain_id: bytes) -> furrow.Cursor | None:
    if not cursor_file.exists():
        return None
    try:
        fields = json.loads(cursor_file.read_text())
        if fields.pop("chain_id") != chain_id.hex():
            raise ValueError("it belongs to another chain")
        return furrow.Cursor(**fields)
    except (ValueError, KeyError, TypeError, AttributeError) as error:
        raise SystemExit(f"cannot read {cursor_file}: {error}; delete it to resume after the last payment") from None


def save_cursor(cursor_file: Path, chain_id: bytes, cursor: furrow.Cursor) -> None:
    temporary_file = cursor_file.with_name(cursor_file.name + ".tmp")
    with temporary_file.open("w") as output:
        json.dump({"chain_id": chain_id.hex(), **dataclasses.asdict(cursor)}, output)
        output.flush()
        os.fsync(output.fileno())
    temporary_file.replace(cursor_file)


def pay_withdrawals(client: furrow.BlockingClient, payments: PaymentSystem, cursor_file: Path) -> None:
    save_time = time.monotonic()
    prefix = f"{client.chain_id.hex()}/"
    # Withdrawals are paid in the order of their ids.
    cursor = load_cursor(cursor_file, client.chain_id) or furrow.Cursor(last_sequence=payments.find_last_number(prefix))
    # The stream verifies each withdrawal's proof, and that no withdrawal_id is missing.
    for update in client.stream_withdrawals(cursor):
        assert isinstance(update, furrow.CommittedEvents)
        for withdrawal in update.events:
            assert isinstance(withdrawal, furrow.WithdrawalRecorded)
            if payments.pay_once(f"{prefix}{withdrawal.withdrawal_id}", withdrawal.destination, withdrawal.amount):
                amount, destination = client.collateral.to_decimal(withdrawal.amount), withdrawal.destination.hex()
                print(f"paid withdrawal {withdrawal.withdrawal_id}: {amount:f} to {destination}", flush=True)
        if update.events or time.monotonic() - save_time >= IDLE_SAVE_INTERVAL_S:
            save_cursor(cursor_file, client.chain_id, update.cursor)
            save_time = time.monotonic()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("endpoints", help="API URLs, separated by commas")
    parser.add_argument("genesis_file")
    parser.add_argument("cursor_file", type=Path, help="where the bridge saves its progress")
    parser.add_argument("payments_file", type=Path, help="the SQLite database that stands for the paying system")
    arguments = parser.parse_args()
    try:
        with furrow.BlockingClient(arguments.endpoints, arguments.genesis_file) as client:
            pay_withdrawals(client, PaymentSystem(arguments.payments_file), arguments.cursor_file)
    except (furrow.FurrowError, OSError, sqlite3.Error) as error:
        raise SystemExit(str(error)) from None


if __name__ == "__main__":
    main()
