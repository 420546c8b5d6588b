"""The binary encoding of docs/encoding.md, driven by the tables in schema.py."""

import struct
from collections.abc import Callable, Iterator
from functools import cache
from typing import Any

from .schema import ENUMERATIONS, RECORDS, VARIANTS, get_indexes

Record = dict[str, Any]
# Takes the data and an offset. Returns the value and the offset after it. May raise IndexError on truncated data.
Decoder = Callable[[bytes, int], tuple[Any, int]]
Encoder = Callable[[Any], bytes]

# From this index on, an event's fields follow the number of its account stamps and their length.
FIRST_DELIMITED_EVENT_INDEX = 22


class InvalidDataError(Exception):
    """Data that is malformed or fails verification."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise InvalidDataError(message)


def encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value > 127:
        encoded.append(value & 127 | 128)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)


def encode_zigzag(value: int) -> int:
    return value << 1 if value >= 0 else ~(value << 1)


@cache
def _list_fields(record_name: str) -> list[list[str]]:
    return [field.split(":") for field in RECORDS[record_name].split()]


@cache
def _count_stamps(event_name: str) -> int:
    return sum(type_name == "AccountStamp" for _, type_name in _list_fields(event_name))


def _make_unsigned_decoder(limit: int) -> Decoder:
    def decode_unsigned(data: bytes, offset: int) -> tuple[int, int]:
        value = byte = data[offset]
        if byte > 127:
            value &= 127
            shift = 0
            while byte > 127 and shift < 63:
                offset += 1
                shift += 7
                byte = data[offset]
                value |= (byte & 127) << shift
            if not 0 < byte < 128:
                raise InvalidDataError(f"non-canonical integer at offset {offset}")
        if value >= limit:
            raise InvalidDataError(f"integer {value} at offset {offset}, expected less than {limit}")
        return value, offset + 1

    return decode_unsigned


_decode_count = _make_unsigned_decoder(2**64)
_decode_flag = _make_unsigned_decoder(2)


def _make_signed_decoder(bit_count: int) -> Decoder:
    decode_unsigned = _make_unsigned_decoder(2**bit_count)

    def decode_signed(data: bytes, offset: int) -> tuple[int, int]:
        value, offset = decode_unsigned(data, offset)
        return ~(value >> 1) if value & 1 else value >> 1, offset

    return decode_signed


def _make_bytes_decoder(fixed_size: int | None) -> Decoder:
    def decode_bytes(data: bytes, offset: int) -> tuple[bytes, int]:
        size, offset = (fixed_size, offset) if fixed_size else _decode_count(data, offset)
        end = offset + size
        if end > len(data):
            raise InvalidDataError(f"{size} bytes at offset {offset} exceed the data size {len(data)}")
        return data[offset:end], end

    return decode_bytes


def _make_list_decoder(decode_element: Decoder) -> Decoder:
    def decode_list(data: bytes, offset: int) -> tuple[list[Any], int]:
        count, offset = _decode_count(data, offset)
        elements = []
        for _ in range(count):
            element, offset = decode_element(data, offset)
            elements.append(element)
        return elements, offset

    return decode_list


def _make_optional_decoder(decode_value: Decoder) -> Decoder:
    def decode_optional(data: bytes, offset: int) -> tuple[Any, int]:
        is_present, offset = _decode_flag(data, offset)
        return decode_value(data, offset) if is_present else (None, offset)

    return decode_optional


def _make_record_decoder(record_name: str, initial_fields: Record) -> Decoder:
    fields = [(name, get_decoder(type_name)) for name, type_name in _list_fields(record_name)]

    def decode_record(data: bytes, offset: int) -> tuple[Record, int]:
        record = initial_fields.copy()
        for name, decode_field in fields:
            record[name], offset = decode_field(data, offset)
        return record, offset

    return decode_record


def _make_variant_decoder(variant_name: str) -> Decoder:
    alternatives = [_make_record_decoder(name, {"type": name}) for name in VARIANTS[variant_name].split()]
    decode_index = _make_unsigned_decoder(len(alternatives))

    def decode_variant(data: bytes, offset: int) -> tuple[Any, int]:
        index, offset = decode_index(data, offset)
        return alternatives[index](data, offset)

    def decode_event(data: bytes, offset: int) -> tuple[Any, int]:
        index, offset = _decode_count(data, offset)
        if index < FIRST_DELIMITED_EVENT_INDEX:
            return alternatives[index](data, offset)
        stamp_count, offset = _decode_count(data, offset)
        fields, offset = get_decoder("bytes")(data, offset)
        if index >= len(alternatives):
            stamps, _ = decode_prefix("AccountStamp[]", encode_varint(stamp_count) + fields)
            return {"type": "UnknownEvent", "index": index, "accounts": stamps, "fields": fields}, offset
        event, size = alternatives[index](fields, 0)
        if size != len(fields) or stamp_count != _count_stamps(event["type"]):
            raise InvalidDataError(f"{event['type']} has stamp_count {stamp_count} and length {len(fields)}")
        return event, offset

    return decode_event if variant_name == "Event" else decode_variant


_BLOCK_TYPES = {b"\0\0": "ClosingBlock", b"\0\2": "Version2Block"}


def _decode_block(data: bytes, offset: int) -> tuple[Record, int]:
    prefix = bytes(data[offset : offset + 2])
    type_name = _BLOCK_TYPES.get(prefix, "Version3Block" if prefix.startswith(b"\0") else "Version1Block")
    block, offset = get_decoder(type_name)(data, offset)
    return {"rules_version": 1} | block, offset


_SHORT_SIGNATURE = struct.Struct("B64s")  # A ValidatorSignature whose signer is below 128.


def _decode_signatures(data: bytes, offset: int) -> tuple[list[Record], int]:
    """Certificates are most of a history's bytes, so the common case has no call for each field."""
    count, begin = _decode_count(data, offset)
    end = begin + count * _SHORT_SIGNATURE.size
    if end > len(data) or not data[begin : end : _SHORT_SIGNATURE.size].isascii():
        return _make_list_decoder(get_decoder("ValidatorSignature"))(data, offset)
    entries = _SHORT_SIGNATURE.iter_unpack(data[begin:end])
    return [{"signer": signer, "signature": signature} for signer, signature in entries], end


_NAMED_DECODERS: dict[str, Decoder] = {
    "bool": _decode_flag,
    "bytes": _make_bytes_decoder(None),
    "string": _make_bytes_decoder(None),
    "BlockContent": _decode_block,
    "ValidatorSignature[]": _decode_signatures,
}


@cache
def get_decoder(type_name: str) -> Decoder:
    """Booleans and enumerations decode to integers, and strings to bytes."""
    if type_name.endswith("[]"):
        return _make_list_decoder(get_decoder(type_name[:-2]))
    if type_name.endswith("?"):
        return _make_optional_decoder(get_decoder(type_name[:-1]))
    if type_name in RECORDS:
        return _make_record_decoder(type_name, {})
    if type_name in VARIANTS:
        return _make_variant_decoder(type_name)
    if type_name in ENUMERATIONS:
        return _make_unsigned_decoder(len(ENUMERATIONS[type_name].split()))
    if type_name in _NAMED_DECODERS:
        return _NAMED_DECODERS[type_name]
    if type_name.startswith("bytes"):
        return _make_bytes_decoder(int(type_name.removeprefix("bytes")))
    bit_count = int(type_name[1:])
    return _make_signed_decoder(bit_count) if type_name[0] == "i" else _make_unsigned_decoder(2**bit_count)


def decode_prefix(type_name: str, data: bytes, offset: int = 0) -> tuple[Any, int]:
    try:
        return get_decoder(type_name)(data, offset)
    except IndexError:
        raise InvalidDataError(f"truncated {type_name} of {len(data)} bytes") from None


def decode(type_name: str, data: bytes) -> Any:
    value, offset = decode_prefix(type_name, data)
    if offset != len(data):
        raise InvalidDataError(f"{len(data) - offset} bytes follow a {type_name}")
    return value


def decode_concatenation(type_name: str, data: bytes) -> Iterator[Any]:
    offset = 0
    while offset < len(data):
        value, offset = decode_prefix(type_name, data, offset)
        yield value


def _encode_fixed_bytes(value: bytes | str) -> bytes:
    return bytes.fromhex(value) if isinstance(value, str) else bytes(value)


def _add_size(data: bytes) -> bytes:
    return encode_varint(len(data)) + data


_NAMED_ENCODERS: dict[str, Encoder] = {
    "bytes": lambda value: _add_size(_encode_fixed_bytes(value)),
    "string": lambda value: _add_size(value.encode() if isinstance(value, str) else value),
    "BlockContent": lambda block: encode(
        "ClosingBlock" if "epoch_end" in block else f"Version{min(block['rules_version'], 3)}Block", block
    ),
}


def _make_variant_encoder(variant_name: str) -> Encoder:
    indexes = get_indexes(VARIANTS[variant_name])

    def encode_variant(value: Record) -> bytes:
        if (name := value["type"]) == "UnknownEvent":
            return encode_varint(value["index"]) + encode_varint(len(value["accounts"])) + _add_size(value["fields"])
        fields = encode(name, value)
        if variant_name == "Event" and indexes[name] >= FIRST_DELIMITED_EVENT_INDEX:
            fields = encode_varint(_count_stamps(name)) + _add_size(fields)
        return encode_varint(indexes[name]) + fields

    return encode_variant


@cache
def _get_encoder(type_name: str) -> Encoder:
    if type_name.endswith("[]"):
        encode_element = _get_encoder(type_name[:-2])
        return lambda elements: encode_varint(len(elements)) + b"".join(map(encode_element, elements))
    if type_name.endswith("?"):
        return lambda value: b"\0" if value is None else b"\1" + encode(type_name[:-1], value)
    if type_name in RECORDS:
        fields = [(name, _get_encoder(field_type)) for name, field_type in _list_fields(type_name)]
        return lambda record: b"".join([encode_field(record[name]) for name, encode_field in fields])
    if type_name in VARIANTS:
        return _make_variant_encoder(type_name)
    if type_name in ENUMERATIONS:
        indexes = get_indexes(ENUMERATIONS[type_name])
        return lambda value: encode_varint(indexes[value] if isinstance(value, str) else value)
    if type_name in _NAMED_ENCODERS or type_name.startswith("bytes"):
        return _NAMED_ENCODERS.get(type_name, _encode_fixed_bytes)
    if type_name[0] == "i":
        return lambda value: encode_varint(encode_zigzag(int(value)))
    return lambda value: encode_varint(int(value))


def encode(type_name: str, value: Any) -> bytes:
    """Accepts a decoded value, or the JSON form of a value without variants."""
    return _get_encoder(type_name)(value)


def convert_json(type_name: str, value: Any) -> Any:
    """Converts a JSON form without variants to the decoded form."""
    try:
        return decode(type_name, encode(type_name, value))
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise InvalidDataError(f"invalid JSON form of {type_name}: {error!r}") from error
