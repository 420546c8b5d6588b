"""The rules of docs/epochs.md: who may sign a change, and which keys follow from it."""

from collections import Counter
from dataclasses import dataclass, field
from hashlib import sha256

from .codec import Record, encode, require
from .native import verify_signature

CHANGE_DOMAIN = 28
CLOSING_MARKER = 32767
FIRST_EPOCH_RULES_VERSION = 5


def find_closing_height(vote_data: Record) -> int | None:
    """Returns the height of the closing block that the voted block is or descends from."""
    entries = [entry for entry in vote_data["demotions"][-1:] if entry["validator"] == CLOSING_MARKER]
    return int(entries[0]["until_term"]) if entries else None


@dataclass
class Epoch:
    id: bytes
    root_height: int
    public_keys: list[bytes]
    operator_keys: list[bytes | None]  # None stands for the validator's key.
    change_counts: Counter[int | None] = field(default_factory=Counter)  # By sole_operator.
    exchange_update: Record | None = None  # Its first block applies that.
    rules_version: int = FIRST_EPOCH_RULES_VERSION

    def allows_rules_version(self, version: int) -> bool:
        """Epoch 0 also has the blocks of the releases without epochs."""
        has_earlier_blocks = self.root_height == 0 and self.rules_version == FIRST_EPOCH_RULES_VERSION
        return version == self.rules_version or (has_earlier_blocks and version < self.rules_version)

    def verify_change(self, chain_id: bytes, quorum: int, block: Record) -> None:
        change, signatures = block["epoch_end"]["change"], block["epoch_end"]["signatures"]
        digest = sha256(bytes([CHANGE_DOMAIN]) + chain_id + encode("Change", change)).digest()
        signers = {
            entry["public_key"]
            for entry in signatures
            if verify_signature(entry["public_key"], digest, entry["signature"])
        }
        operators = [operator or key for operator, key in zip(self.operator_keys, self.public_keys, strict=True)]
        if (sole_operator := change["sole_operator"]) is None:
            require(
                len(signers.intersection(operators)) >= quorum, "fewer than a quorum of operators signed the change"
            )
        else:
            require(operators[sole_operator] in signers, f"operator {sole_operator} did not sign its change")
            is_own = all(
                entry["type"] == "UpdateValidator" and entry["index"] == sole_operator for entry in change["operations"]
            )
            require(is_own, f"operator {sole_operator} alone changed more than its validator")
        new_keys = {entry[name] for entry in list_validator_updates(block) for name in ("public_key", "operator_key")}
        if update := find_operation(block, "UpdateExchange"):
            new_keys.update(update["add_oracle_keys"], update["add_bridge_keys"])
        if activation := find_operation(block, "ActivateRules"):
            require(activation["rules_version"] == self.rules_version + 1, "it activates another than the next version")
            require(len(change["operations"]) == 1, "the activation has further operations")
        require(new_keys - {None} <= signers, "a new key did not sign the change")
        require(change["sequence"] == self.change_counts[sole_operator], "the change is out of sequence")
        require(block["time_ms"] <= change["deadline_ms"], "the change had expired")
        require(not block["batches"], "the closing block has batches")

    def make_successor(self, block_id: bytes, block: Record) -> "Epoch":
        counts = self.change_counts + Counter([block["epoch_end"]["change"]["sole_operator"]])
        epoch = Epoch(block_id, block["height"], self.public_keys.copy(), self.operator_keys.copy(), counts)
        epoch.exchange_update = find_operation(block, "UpdateExchange")
        activation = find_operation(block, "ActivateRules")
        epoch.rules_version = activation["rules_version"] if activation else self.rules_version
        for update in list_validator_updates(block):
            index = update["index"]
            epoch.public_keys[index] = update["public_key"] or epoch.public_keys[index]
            epoch.operator_keys[index] = update["operator_key"] or epoch.operator_keys[index]
        return epoch


def find_operation(block: Record, type_name: str) -> Record | None:
    operations = block["epoch_end"]["change"]["operations"]
    return next((entry for entry in operations if entry["type"] == type_name), None)


def list_validator_updates(block: Record) -> list[Record]:
    return [entry for entry in block["epoch_end"]["change"]["operations"] if entry["type"] == "UpdateValidator"]
