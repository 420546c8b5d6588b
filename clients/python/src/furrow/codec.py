"""The binary encoding and the JSON form of docs/encoding.md, derived from type annotations.

A record is a dataclass, a variant is a union of dataclasses with a `JSON_TYPE`, and an enumeration is a `Literal` of
strings. Fields, alternatives and values are declared in the order of the specification.
"""

import dataclasses
import itertools
from collections.abc import Callable, Iterator
from types import NoneType, UnionType
from typing import Annotated, Any, Generic, Literal, TypeVar, Union, get_args, get_origin, get_type_hints

from furrow.errors import InvalidInputError, ListLengthError, ProtocolError

U8 = Annotated[int, range(1 << 8)]
U16 = Annotated[int, range(1 << 16)]
U32 = Annotated[int, range(1 << 32)]
U64 = Annotated[int, range(1 << 64)]
I32 = Annotated[int, range(-(1 << 31), 1 << 31)]
I64 = Annotated[int, range(-(1 << 63), 1 << 63)]
Bytes24 = Annotated[bytes, 24]
Bytes32 = Annotated[bytes, 32]
Bytes64 = Annotated[bytes, 64]

# A decoded element takes up to 50 times its encoding, so a limit on the bytes alone does not bound the memory.
MAX_LIST_LENGTH = 1 << 18
MAX_PREFIX_COUNT = 16
# An enumeration that ends with this value decodes the values of later releases as it.
UNKNOWN_VALUE = "unknown"

T = TypeVar("T")


@dataclasses.dataclass(slots=True)
class _Format:
    """The operations on one type. `read` takes the data and an offset, and returns the value and the next offset."""

    write: Callable[[bytearray, Any], None]
    read: Callable[[bytes, int], tuple[Any, int]]
    parse_json: Callable[[Any], Any]


def write_varint(output: bytearray, value: int) -> None:
    while value > 0x7F:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    output.append(value)


def read_varint(data: bytes, offset: int) -> tuple[int, int]:
    byte = data[offset]
    if byte < 0x80:
        return byte, offset + 1
    value = byte & 0x7F
    for shift in range(7, 70, 7):
        offset += 1
        byte = data[offset]
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            if byte == 0:
                break
            return value, offset + 1
    raise ValueError(f"the integer that ends at offset {offset} is not in its shortest form, or is too long")


def _make_integer_format(bounds: range) -> _Format:
    minimum, maximum = bounds.start, bounds.stop - 1
    is_signed = minimum < 0

    def check_range(value: Any) -> Any:
        if type(value) is not int or not minimum <= value <= maximum:
            raise ValueError(f"expected an integer from {minimum} to {maximum}, got {value!r}")
        return value

    def write(output: bytearray, value: Any) -> None:
        check_range(value)
        write_varint(output, (value << 1) ^ (value >> 63) if is_signed else value)

    def read(data: bytes, offset: int) -> tuple[Any, int]:
        value = data[offset]
        if value < 0x80:  # One byte fits every integer type.
            offset += 1
        else:
            value, offset = read_varint(data, offset)
            if value > maximum - minimum:
                raise ValueError(f"the integer before offset {offset} is outside {minimum} to {maximum}")
        return (value >> 1) ^ -(value & 1) if is_signed else value, offset

    def parse_json(value: Any) -> Any:
        if type(value) is int and minimum <= value <= maximum:
            return value
        return check_range(int(value) if isinstance(value, str) else value)

    return _Format(write, read, parse_json)


def _make_bytes_format(fixed_size: int | None) -> _Format:
    def check_size(value: Any) -> Any:
        if not isinstance(value, bytes) or fixed_size not in (None, len(value)):
            raise ValueError(f"expected {fixed_size or 'a string of'} bytes, got {value!r}")
        return value

    def write(output: bytearray, value: Any) -> None:
        check_size(value)
        if fixed_size is None:
            write_varint(output, len(value))
        output += value

    def read(data: bytes, offset: int) -> tuple[Any, int]:
        size, offset = read_varint(data, offset) if fixed_size is None else (fixed_size, offset)
        if offset + size > len(data):
            raise ValueError(f"{size} bytes at offset {offset} exceed the size {len(data)}")
        return data[offset : offset + size], offset + size

    return _Format(write, read, lambda value: check_size(bytes.fromhex(value)))


def _make_string_format() -> _Format:
    content = _make_bytes_format(None)

    def read(data: bytes, offset: int) -> tuple[Any, int]:
        value, offset = content.read(data, offset)
        return value.decode(), offset

    def check_string(value: Any) -> Any:
        if not isinstance(value, str):
            raise ValueError(f"expected a string, got {value!r}")
        return value

    return _Format(lambda output, value: content.write(output, check_string(value).encode()), read, check_string)


def _make_enumeration_format(values: tuple[Any, ...]) -> _Format:
    def get_index(value: Any) -> int:
        if value not in values:
            raise ValueError(f"expected one of {values}, got {value!r}")
        return values.index(value)

    def write(output: bytearray, value: Any) -> None:
        output.append(get_index(value))

    def read_extensible(data: bytes, offset: int) -> tuple[Any, int]:
        index, offset = read_varint(data, offset)
        return values[index] if index < len(values) else UNKNOWN_VALUE, offset

    if values[-1] == UNKNOWN_VALUE:
        check_string = _make_string_format().parse_json
        return _Format(write, read_extensible, lambda value: value if check_string(value) in values else UNKNOWN_VALUE)
    # Every enumeration and variant has fewer than 128 known values, so its index is one byte.
    return _Format(
        write, lambda data, offset: (values[data[offset]], offset + 1), lambda value: values[get_index(value)]
    )


def _make_list_format(element: _Format, max_length: int) -> _Format:
    def write(output: bytearray, values: Any) -> None:
        write_varint(output, len(values))
        for value in values:
            element.write(output, value)

    def read(data: bytes, offset: int) -> tuple[Any, int]:
        count, offset = read_varint(data, offset)
        if count > max_length:
            raise ListLengthError(f"a list has {count} elements; the limit is {max_length}")
        values = []
        for _ in range(count):
            value, offset = element.read(data, offset)
            values.append(value)
        return values, offset

    return _Format(write, read, lambda values: [element.parse_json(value) for value in values])


def _make_optional_format(content: _Format) -> _Format:
    def write(output: bytearray, value: Any) -> None:
        output.append(value is not None)
        if value is not None:
            content.write(output, value)

    def read(data: bytes, offset: int) -> tuple[Any, int]:
        is_present = (False, True)[data[offset]]
        return content.read(data, offset + 1) if is_present else (None, offset + 1)

    return _Format(write, read, lambda value: None if value is None else content.parse_json(value))


def _make_variant_format(alternatives: tuple[Any, ...], max_list_length: int) -> _Format:
    formats = [_make_format(alternative, max_list_length) for alternative in alternatives]
    indexes = {alternative: index for index, alternative in enumerate(alternatives)}
    json_types = [alternative.JSON_TYPE for alternative in alternatives]

    def write(output: bytearray, value: Any) -> None:
        index = indexes.get(type(value))
        if index is None:
            raise ValueError(f"expected one of {[alternative.__name__ for alternative in indexes]}, got {value!r}")
        output.append(index)
        formats[index].write(output, value)

    return _Format(
        write,
        lambda data, offset: formats[data[offset]].read(data, offset + 1),
        lambda value: formats[json_types.index(value["type"])].parse_json(value),
    )


def _make_extensible_variant_format(alternatives: tuple[Any, ...], max_list_length: int) -> _Format:
    """The last alternative holds those of later releases: their index, their leading fields and their encoding."""
    *known_types, unknown_type = alternatives
    first_index = unknown_type.FIRST_DELIMITED_INDEX
    (prefix_type,) = get_args(list_encoded_fields(unknown_type)[1][1])
    prefix_counts = [[hint for _, hint in list_encoded_fields(entry)].count(prefix_type) for entry in known_types]
    formats = [_make_format(alternative, max_list_length) for alternative in known_types]
    plain = _make_variant_format(tuple(known_types), max_list_length)
    prefix, content = _make_format(prefix_type, max_list_length), _make_bytes_format(None)

    def write(output: bytearray, value: Any) -> None:
        if type(value) is unknown_type:
            index, prefixes, fields = (getattr(value, field.name) for field in dataclasses.fields(value))
            prefix_count = len(prefixes)
        else:
            plain.write(encoded := bytearray(), value)
            if (index := encoded[0]) < first_index:
                output += encoded
                return
            prefix_count, fields = prefix_counts[index], bytes(encoded[1:])
        write_varint(output, index)
        write_varint(output, prefix_count)
        content.write(output, fields)

    def read(data: bytes, offset: int) -> tuple[Any, int]:
        if (index := data[offset]) < first_index:
            return formats[index].read(data, offset + 1)
        index, offset = read_varint(data, offset)
        prefix_count, offset = read_varint(data, offset)
        fields, offset = content.read(data, offset)
        if index < len(formats):
            value, size = formats[index].read(fields, 0)
            if (prefix_count, size) != (prefix_counts[index], len(fields)):
                raise ValueError(f"{type(value).__name__} has prefix count {prefix_count} and length {len(fields)}")
            return value, offset
        if prefix_count > MAX_PREFIX_COUNT:
            raise ValueError(f"alternative {index} has prefix count {prefix_count}; the limit is {MAX_PREFIX_COUNT}")
        prefixes, size = [], 0
        for _ in range(prefix_count):
            value, size = prefix.read(fields, size)
            prefixes.append(value)
        return unknown_type(index, prefixes, fields), offset

    return _Format(write, read, plain.parse_json)


def list_encoded_fields(record_type: type) -> list[tuple[str, Any]]:
    """Returns the name and the annotation of each parameter of the record's constructor."""
    hints = get_type_hints(record_type, include_extras=True)
    return [(field.name, hints[field.name]) for field in dataclasses.fields(record_type) if field.init]


def _make_record_format(record_type: type, max_list_length: int) -> _Format:
    fields = [(name, _make_format(hint, max_list_length)) for name, hint in list_encoded_fields(record_type)]

    def write(output: bytearray, record: Any) -> None:
        for name, field in fields:
            try:
                field.write(output, getattr(record, name))
            except (ValueError, TypeError) as error:
                raise ValueError(f"{name}: {error}") from None

    def read(data: bytes, offset: int) -> tuple[Any, int]:
        values = []
        for _, field in fields:
            value, offset = field.read(data, offset)
            values.append(value)
        return record_type(*values), offset

    def parse_json(members: Any) -> Any:
        values = []
        for name, field in fields:
            try:
                values.append(field.parse_json(members.get(name)))
            except (ValueError, TypeError, LookupError, AttributeError) as error:
                raise ValueError(f"{name}: {error}") from None
        return record_type(*values)

    return _Format(write, read, parse_json)


def _make_format(hint: Any, max_list_length: int) -> _Format:
    origin, arguments = get_origin(hint), get_args(hint)
    if origin is Annotated and arguments[1] == "variant":
        return _make_variant_format(arguments[:1], max_list_length)
    if origin is Annotated:
        return _make_integer_format(arguments[1]) if arguments[0] is int else _make_bytes_format(arguments[1])
    if origin is Literal:
        return _make_enumeration_format(arguments)
    if origin is list:
        return _make_list_format(_make_format(arguments[0], max_list_length), max_list_length)
    if origin in (Union, UnionType):
        if arguments[-1] is NoneType:
            return _make_optional_format(_make_format(arguments[0], max_list_length))
        if hasattr(arguments[-1], "FIRST_DELIMITED_INDEX"):
            return _make_extensible_variant_format(arguments, max_list_length)
        return _make_variant_format(arguments, max_list_length)
    if hint is bool:
        return _make_enumeration_format((False, True))
    if hint is bytes:
        return _make_bytes_format(None)
    return _make_string_format() if hint is str else _make_record_format(hint, max_list_length)


class Codec(Generic[T]):
    """Converts values of the type `hint`."""

    def __init__(self, hint: object, max_list_length: int = MAX_LIST_LENGTH) -> None:
        self._hint = hint
        self._format = _make_format(hint, max_list_length)
        self._codecs = {max_list_length: self}

    def scale_list_limit(self, scale: int) -> "Codec[T]":
        """Returns a codec of the same type for lists of up to `scale` times MAX_LIST_LENGTH."""
        max_list_length = scale * MAX_LIST_LENGTH
        if max_list_length not in self._codecs:
            self._codecs[max_list_length] = Codec(self._hint, max_list_length)
        return self._codecs[max_list_length]

    def encode_value(self, value: T) -> bytes:
        output = bytearray()
        try:
            self._format.write(output, value)
        except ValueError as error:
            raise InvalidInputError(str(error)) from None
        return bytes(output)

    def decode_values(self, data: bytes) -> list[T]:
        """Decodes a concatenation of values that no proof covers."""
        values = list(itertools.islice(self.iterate_values(data), MAX_LIST_LENGTH + 1))
        if len(values) > MAX_LIST_LENGTH:
            raise ProtocolError(f"{len(data)} bytes have more than {MAX_LIST_LENGTH} values")
        return values

    def iterate_values(self, data: bytes) -> Iterator[T]:
        """Decodes a concatenation of any number of values."""
        offset, read = 0, self._format.read
        try:
            while offset < len(data):
                value, offset = read(data, offset)
                yield value
        except IndexError:
            raise ProtocolError(f"the value at offset {offset} is truncated or has an unknown tag") from None
        except ValueError as error:
            raise ProtocolError(f"the value at offset {offset} is malformed: {error}") from None

    def decode_value(self, data: bytes) -> T:
        values = self.decode_values(data)
        if len(values) != 1:
            raise ProtocolError(f"expected 1 value in {len(data)} bytes, got {len(values)}")
        return values[0]

    def parse_json(self, json_value: object) -> T:
        """Converts the output of `json.loads`. Unknown members are ignored."""
        try:
            value: T = self._format.parse_json(json_value)
        except (ValueError, TypeError, LookupError) as error:
            raise ProtocolError(f"invalid JSON value: {error}") from None
        return value
