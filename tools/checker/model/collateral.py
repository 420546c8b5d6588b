"""Deposits, debits and trade keys. An action's method returns the name of its RejectReason, or None on success."""

from collections import OrderedDict

from ..codec import Record, encode
from ..native import can_sign_requests
from .allowance import ACTION_POINTS, NEW_ACCOUNT_POINTS, compute_savings
from .book import Book
from .state import EVENT, MAX_AMOUNT, Account, Event, encode_amount
from .subaccounts import TAG, is_fundable_subaccount

APPROVALS_PER_KEY = 65_536
MAX_DESTINATION_BYTES = 64


class Collateral(Book):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.trade_key_count = 0
        self.total_collateral: int = config["initial_insurance_fund"]
        self.deposit_ids: OrderedDict[int, None] = OrderedDict()
        self.highest_evicted_deposit_id = -1
        self.deposit_approvals: dict[tuple[bytes, int], tuple[int, bytes, int]] = {}
        self.owner_keys: list[bytes] = []  # By account id.
        self.last_withdrawal_id = 0
        self.bridge_records: list[Event] = []  # Of this block.

    def add_bridge_record(self, name: str, account: Account, **fields: object) -> None:
        fields |= {"owner": self.owner_keys[account.id], "account_id": account.id, "account_sequence": account.sequence}
        self.bridge_records.append((encode("Event", {"type": name, **fields}),))

    def get_table_fee(self, entry_count: int) -> int:
        return self.entry_fee if 4 * entry_count >= self.limits["max_accounts"] else 0

    def check_recipient(self, key: bytes, is_from_parent: bool = False) -> str | None:
        if key in self.accounts:
            return None
        if len(self.accounts) >= self.limits["max_accounts"]:
            return "account_limit"
        return None if is_from_parent or (can_sign_requests(key) and not key.endswith(TAG)) else "invalid_recipient"

    def credit_account(self, key: bytes, amount: int, saved_amount: int) -> Account:
        """Grants the savings of `saved_amount`."""
        if account := self.accounts.get(key):
            points = self.compute_points(account)
        else:
            account, points = self.accounts.setdefault(key, Account(len(self.accounts))), NEW_ACCOUNT_POINTS
            self.owner_keys.append(key)
        account.collateral += amount
        self.set_points(account, points + compute_savings(self.get_earned_points(saved_amount)))
        return account

    def check_debit(self, account: Account, amount: int, fee: int = 0) -> str | None:
        if amount <= 0:
            return "invalid_amount"
        equity = self.valuator.compute_equity(account)
        order_count = account.live_order_count + len(account.trigger_ids)
        required = max(account.initial_margin + account.order_margin, order_count * self.equity_per_order)
        return "insufficient_margin" if amount + fee > equity - required else None

    def debit_account(self, account: Account, amount: int) -> None:
        points = self.compute_points(account)
        account.collateral -= amount
        if self.rules_version >= 6:
            self.set_points(account, points)
        self.valuator.request_check(account)

    def pay_entry_fee(self, account: Account, fee: int) -> None:
        if fee:
            self.debit_account(account, fee)
            self.insurance_fund += fee
            self.events.append((EVENT["EntryFeePaid"], *account.stamp_event(), encode_amount(fee)))

    def deposit_collateral(self, signer: bytes, action_index: int, recipient_key: bytes, amount: int) -> str | None:
        if signer not in self.bridge_keys or self.bridge_threshold > 1 or not self.config["allows_deposit_without_id"]:
            return "unauthorized"
        return self.credit_deposit(action_index, recipient_key, amount)

    def credit_deposit(self, action_index: int, recipient_key: bytes, amount: int) -> str | None:
        if amount <= 0 or self.total_collateral + amount > MAX_AMOUNT:
            return "invalid_amount"
        is_new = recipient_key not in self.accounts
        if is_new and amount < self.entry_fee:
            return "deposit_below_entry_fee"
        if reason := self.check_recipient(recipient_key):
            return reason
        recipient = self.credit_account(recipient_key, amount, amount)
        self.total_collateral += amount
        self.pay_entry_fee(recipient, self.get_table_fee(recipient.id) if is_new else 0)
        self.events.append((EVENT["Deposited"], action_index, *recipient.stamp_event(), encode_amount(amount)))
        return None

    def deposit_once(self, signer: bytes, action_index: int, key: bytes, amount: int, deposit_id: int) -> str | None:
        if signer not in self.bridge_keys:
            return "unauthorized"
        if deposit_id in self.deposit_ids or deposit_id <= self.highest_evicted_deposit_id:
            return "duplicate_deposit"
        slot, deposit = deposit_id % APPROVALS_PER_KEY, (deposit_id, key, amount)
        count = sum(
            other == signer or self.deposit_approvals.get((other, slot)) == deposit for other in self.bridge_keys
        )
        if count < self.bridge_threshold:
            self.deposit_approvals[signer, slot] = deposit
            fields = {"action_index": action_index, "deposit_id": deposit_id, "approval_count": count}
            self.events.append((encode("Event", {"type": "DepositApproved", **fields}),))
            return None
        if reason := self.credit_deposit(action_index, key, amount):
            return reason
        self.deposit_ids[deposit_id] = None
        self.add_bridge_record("DepositRecorded", self.accounts[key], deposit_id=deposit_id, amount=amount)
        if len(self.deposit_ids) > self.limits["max_deposit_ids"]:
            evicted_id, _ = self.deposit_ids.popitem(last=False)
            self.highest_evicted_deposit_id = max(self.highest_evicted_deposit_id, evicted_id)
        return None

    def withdraw_collateral(self, account: Account, action_index: int, amount: int) -> str | None:
        return self.withdraw_to(account, action_index, amount, self.signer)

    def withdraw_to(self, account: Account, action_index: int, amount: int, destination: bytes) -> str | None:
        if not 1 <= len(destination) <= MAX_DESTINATION_BYTES:
            return "invalid_destination"
        if reason := self.check_debit(account, amount):
            return reason
        self.debit_account(account, amount)
        self.total_collateral -= amount
        self.events.append((EVENT["Withdrawn"], action_index, *account.stamp_event(), encode_amount(amount)))
        self.last_withdrawal_id += 1
        fields = {"withdrawal_id": self.last_withdrawal_id, "destination": destination, "amount": amount}
        self.add_bridge_record("WithdrawalRecorded", account, **fields)
        return None

    def fund_insurance(self, account: Account, action_index: int, amount: int) -> str | None:
        if reason := self.check_debit(account, amount):
            return reason
        self.debit_account(account, amount)
        self.insurance_fund += amount
        self.events.append((EVENT["InsuranceFunded"], action_index, *account.stamp_event(), encode_amount(amount)))
        return None

    def transfer_collateral(self, account: Account, action_index: int, recipient_key: bytes, amount: int) -> str | None:
        if self.accounts.get(recipient_key) is account:
            return "self_transfer"
        fee = 0 if recipient_key in self.accounts else self.entry_fee
        if reason := self.check_debit(account, amount, fee):
            return reason
        is_from_parent = is_fundable_subaccount(self.owner_keys[account.id], recipient_key)
        if reason := self.check_recipient(recipient_key, is_from_parent):
            return reason
        recipient = self.credit_account(recipient_key, amount, 0)
        self.pay_entry_fee(account, fee)
        self.debit_account(account, amount)
        if is_from_parent:
            self.share_actions(account, recipient)
        stamps = account.stamp_event() + recipient.stamp_event()
        self.events.append((EVENT["Transferred"], action_index, *stamps, encode_amount(amount)))
        return None

    def share_actions(self, parent: Account, subaccount: Account) -> None:
        missing_count = NEW_ACCOUNT_POINTS // ACTION_POINTS - self.count_available_actions(subaccount)
        if (count := min(missing_count, self.count_available_actions(parent) // 2)) > 0:
            self.charge_actions(parent, count)
            self.set_points(subaccount, self.compute_points(subaccount) + ACTION_POINTS * count)

    def transfer_to_existing_account(self, account: Account, action_index: int, key: bytes, amount: int) -> str | None:
        if key not in self.accounts:
            return "unknown_recipient"
        return self.transfer_collateral(account, action_index, key, amount)

    def add_trade_key(self, account: Account, action_index: int, key: bytes) -> str | None:
        if key in account.trade_keys:
            return "duplicate_trade_key"
        is_account_full = len(account.trade_keys) >= self.limits["max_trade_keys_per_account"]
        if is_account_full or self.trade_key_count >= self.limits["max_accounts"]:
            return "trade_key_limit"
        if (fee := self.get_table_fee(self.trade_key_count)) and (reason := self.check_debit(account, fee)):
            return reason
        self.pay_entry_fee(account, fee)
        account.trade_keys |= {key}
        self.trade_key_count += 1
        self.events.append((EVENT["TradeKeyChanged"], action_index, *account.stamp_event(), key, 1))
        return None

    def revoke_trade_key(self, account: Account, action_index: int, key: bytes) -> str | None:
        if key not in account.trade_keys:
            return "unknown_trade_key"
        account.trade_keys -= {key}
        self.trade_key_count -= 1
        self.events.append((EVENT["TradeKeyChanged"], action_index, *account.stamp_event(), key, 0))
        return None
