"""Renders the Python client's records, in the format that ruff keeps."""

import re
from collections import defaultdict
from dataclasses import dataclass

from .common import EXTENSIBLE_ENUMERATIONS, Schema, select_layout


@dataclass(frozen=True)
class _Module:
    """It defines the types of its `codecs`, and all that they contain unless an earlier module does."""

    name: str
    summary: str
    codecs: dict[str, str]  # The type of each constant.


_MODULES = [
    _Module(
        "actions",
        "The actions of a request. Prices are ticks, quantities are lots and amounts are units of collateral.",
        {"ACTION_CODEC": "Action"},
    ),
    _Module(
        "events",
        "The events of a receipt or a stream. docs/exchange-rules.md specifies when each is emitted.",
        {"EVENT_CODEC": "Event", "RECEIPT_CODEC": "Receipt"},
    ),
    _Module(
        "proof_records",
        "The proofs of headers, of results and of the state.",
        {
            "HEADER_CODEC": "ExecutionHeader",
            "VOTE_DATA_CODEC": "VoteData",
            "FINALITY_CODEC": "FinalityProof",
            "EVENT_PROOF_CODEC": "EventProof",
            "STATE_QUERY_CODEC": "StateQuery",
            "STATE_PROOF_CODEC": "StateProof",
        },
    ),
    _Module("changes", "The changes that end an epoch.", {"EPOCH_END_CODEC": "EpochEnd"}),
    _Module(
        "frames",
        "The messages of the client API.",
        {"CLIENT_FRAME_CODEC": "ClientFrame", "SERVER_FRAME_CODEC": "ServerFrame"},
    ),
]
_DEFAULT_VALUES = {
    "PlaceOrder": {"time_in_force": '"good_till_cancel"', "is_reduce_only": "False", "good_till_ms": "0"},
    "PlaceTriggerOrder": {
        "quantity": "None",
        "limit_price": "None",
        "max_slippage_ppm": "10_000",
        "is_reduce_only": "True",
    },
    "ExitOrder": {"limit_price": "None", "max_slippage_ppm": "10_000"},
    "PlaceBracketOrder": {"time_in_force": '"good_till_cancel"', "good_till_ms": "0"},
}
_UNENCODED_MEMBERS = {
    "ActionRejected": [
        "# Not part of the encoding. A Result takes it from its request; in a stream it is None.",
        "client_order_id: int | None = field(default=None, init=False, compare=False)",
    ]
}
# These types, and all that they contain, are dictionary keys.
_HASHABLE_TYPES = {"StateQuery", "Stream"}
_UNKNOWN_ALTERNATIVE = '''@dataclass(slots=True)
class Unknown{name}:
    """An alternative from a later release. `accounts` are the fields with which `encoded_fields` starts."""

    FIRST_DELIMITED_INDEX = {first_delimited_index}

    index: U64
    accounts: list[AccountStamp]
    encoded_fields: bytes'''
# The pattern of the names that a generated module can take from each of these modules.
_STANDARD_IMPORTS = {"dataclasses": r"dataclass|field(?=\()", "typing": "Annotated|Literal"}
_PACKAGE_IMPORTS = {"furrow.codec": r"(?:U|I|Bytes)\d+|Codec", "furrow.state_pages": "Table"}


def _render_hint(type_name: str) -> str:
    if type_name.endswith("?"):
        return f"{_render_hint(type_name[:-1])} | None"
    if type_name.endswith("[]"):
        return f"list[{_render_hint(type_name[:-2])}]"
    if re.fullmatch(r"(u|i|bytes)\d+", type_name):
        return type_name.capitalize()
    return "str" if type_name == "string" else type_name


def _indent_lines(lines: list[str], suffix: str = "") -> str:
    return "".join(f"\n    {line}{suffix}" for line in lines)


def _render_class(name: str, members: list[str], is_frozen: bool = False) -> str:
    options = "frozen=True, slots=True" if is_frozen else "slots=True"
    return f"@dataclass({options})\nclass {name}:{_indent_lines(members or ['pass'])}"


def _render_imports(patterns: dict[str, str], source: str) -> str:
    def get_sort_key(name: str) -> tuple[bool, str]:
        return not name.isupper(), re.sub(r"\d+", lambda digits: digits[0].zfill(4), name.lower())

    statements = []
    for module, pattern in sorted(patterns.items()):
        if names := sorted(set(re.findall(rf"\b(?:{pattern})\b", source)), key=get_sort_key):
            prefix = f"from {module} import "
            statements.append(select_layout(prefix + ", ".join(names), f"{prefix}({_indent_lines(names, ',')}\n)"))
    return "\n".join(statements)


def _join_statements(statements: list[str]) -> str:
    """A class has two blank lines on each side."""
    source = "\n\n".join(f"\n{statement}\n" if statement.startswith("@") else statement for statement in statements)
    return source.replace("\n\n\n\n", "\n\n\n").rstrip() + "\n"


class _Renderer:
    def __init__(self, schema: Schema) -> None:
        self._schema = schema
        variants = (definition.get("alternatives", {}) for definition in schema.values())
        self._json_types = {record: json_type for variant in variants for json_type, record in variant.items()}
        self._names_by_module: defaultdict[str, list[str]] = defaultdict(list)

    def render_records(self, module: _Module) -> str:
        statements = [text for name in module.codecs.values() for text in self._define_type(module.name, name)]
        codecs = [f"{constant}: Codec[{name}] = Codec({name})" for constant, name in module.codecs.items()]
        return self._render_module(module.name, module.summary, [*statements, "\n".join(codecs)])

    def render_tables(self) -> str:
        statements: dict[str, str] = {}
        for name, table in self._schema.items():
            if table["kind"] != "table":
                continue
            fields = table["fields"].items()
            members = [f"{field}: {'bytes' if kind.startswith('bytes') else 'int'}" for field, (_, kind) in fields]
            statements[table["record"]] = _render_class(table["record"], members)
            layout = [f'    "{field}": ({offset}, "{kind}"),' for field, (offset, kind) in fields]
            options = [f"{option}={table[option]}," for option in ("first_page", "capacity", "record_size")]
            arguments = [f"{table['record']},", *options, "fields={", *layout, "},"]
            statements[name] = f"{name.upper()} = Table({_indent_lines(arguments)}\n)"
        return self._render_module("state_tables", "The provable tables of the state.", list(statements.values()))

    def _render_module(self, module: str, summary: str, statements: list[str]) -> str:
        source = "\n".join(statements)
        modules = {f"furrow.{name}": "|".join(names) for name, names in self._names_by_module.items() if name != module}
        imports = [_render_imports(_STANDARD_IMPORTS, source), _render_imports(_PACKAGE_IMPORTS | modules, source)]
        notice = "# Generated from docs/schema.json by `make schema`. Do not edit."
        return _join_statements([f'{notice}\n"""{summary}"""', *imports, *statements])

    def _define_type(self, module: str, type_name: str, is_hashable: bool = False) -> list[str]:
        """Returns the statements that define the type and those that it contains, unless they are already defined."""
        name = type_name.rstrip("?[]")
        if name not in self._schema or any(name in names for names in self._names_by_module.values()):
            return []
        self._names_by_module[module].append(name)
        definition, is_hashable = self._schema[name], is_hashable or name in _HASHABLE_TYPES
        if definition["kind"] == "enumeration":
            return [_render_enumeration(name, definition["values"])]
        members = definition["fields" if definition["kind"] == "record" else "alternatives"]
        statements = [text for member in members.values() for text in self._define_type(module, member, is_hashable)]
        if definition["kind"] == "record":
            return [*statements, _render_record(name, members, self._json_types.get(name), is_hashable)]
        alternatives = list(members.values())
        if "first_delimited_index" in definition:
            statements.append(_UNKNOWN_ALTERNATIVE.format(name=name, **definition))
            alternatives.append(f"Unknown{name}")
        return [*statements, _render_variant(name, alternatives)]


def _render_enumeration(name: str, values: list[str]) -> str:
    literals = [f'"{value}"' for value in values] + ['"unknown"'] * (name in EXTENSIBLE_ENUMERATIONS)
    prefix = f"{name} = Literal["
    return select_layout(f"{prefix}{', '.join(literals)}]", f"{prefix}{_indent_lines(literals, ',')}\n]")


def _render_record(name: str, fields: dict[str, str], json_type: str | None, is_hashable: bool) -> str:
    defaults = {field: f" = {value}" for field, value in _DEFAULT_VALUES.get(name, {}).items()}
    members = [f"{field}: {_render_hint(type_name)}{defaults.get(field, '')}" for field, type_name in fields.items()]
    constants = [f'JSON_TYPE = "{json_type}"'] if json_type else []
    return _render_class(name, constants + members + _UNENCODED_MEMBERS.get(name, []), is_hashable)


def _render_variant(name: str, alternatives: list[str]) -> str:
    if len(alternatives) == 1:  # The codec would take a union of one type for a record.
        return f'{name} = Annotated[{alternatives[0]}, "variant"]'
    union, wrapped_union = " | ".join(alternatives), "\n    | ".join(alternatives)
    return select_layout(f"{name} = {union}", f"{name} = (\n    {union}\n)", f"{name} = (\n    {wrapped_union}\n)")


def render_modules(schema: Schema) -> dict[str, str]:
    """Returns the source of each generated module by its name."""
    renderer = _Renderer(schema)
    sources = {"state_tables": renderer.render_tables()}
    return sources | {module.name: renderer.render_records(module) for module in _MODULES}
