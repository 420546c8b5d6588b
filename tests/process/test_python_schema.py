"""The generated records are current, and decode what a later release adds."""

import subprocess
import sys
import typing
from dataclasses import dataclass

import pytest

import furrow
from furrow.codec import U64, Codec
from furrow.events import EVENT_CODEC
from localnet import REPOSITORY_DIRECTORY

# Index 100, two stamps and five bytes: account 1 at sequence 2, account 3 at sequence 4, and a further field.
LATER_EVENT = bytes.fromhex("6402050102030409")


def test_generated_files_are_current():
    subprocess.run([sys.executable, "-B", "-m", "tools.schema", "--check"], cwd=REPOSITORY_DIRECTORY, check=True)


def test_package_exports_every_action_and_event():
    assert set(typing.get_args(furrow.Action | furrow.Event)) <= {getattr(furrow, name) for name in furrow.__all__}


def test_unknown_event_keeps_its_sequence_numbers():
    deposit = furrow.Deposited(0, furrow.AccountStamp(1, 3), 7)
    unknown_event, next_event = EVENT_CODEC.decode_values(LATER_EVENT + EVENT_CODEC.encode_value(deposit))
    assert next_event == deposit
    assert [furrow.get_sequence(unknown_event, account_id) for account_id in (1, 2, 3)] == [2, None, 4]
    assert EVENT_CODEC.encode_value(unknown_event) == LATER_EVENT


def test_unknown_reason_is_decoded():
    assert EVENT_CODEC.decode_value(bytes.fromhex("040000c801")) == furrow.ActionRejected(0, None, "unknown")


@dataclass
class AddedEvent:
    JSON_TYPE = "added"
    account: furrow.AccountStamp
    number: U64


def test_delimited_event_has_one_encoding():
    event_codec = Codec(typing.Union[*typing.get_args(furrow.Event)[:22], AddedEvent, furrow.UnknownEvent])
    event = AddedEvent(furrow.AccountStamp(1, 2), 3)
    assert event_codec.encode_value(event).hex() == "160103010203"
    assert event_codec.decode_value(bytes.fromhex("160103010203")) == event
    for encoded in ("160003010203", "160102010203", "16010401020300", "1601030102", "6403050102030409"):
        with pytest.raises(furrow.ProtocolError):
            event_codec.decode_value(bytes.fromhex(encoded))
