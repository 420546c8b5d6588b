"""Renders the TypeScript client's types and their layouts, in the format that prettier keeps."""

import json
import re
from typing import Any

from .common import EXTENSIBLE_ENUMERATIONS, MAX_LINE_LENGTH, Schema, select_layout

# The client gets these types and all that they contain.
_ROOT_TYPES = ("SignedRequest", "Receipt", "ClientFrame", "ServerFrame", "ResultPages", "EpochEnd")
_HEADER = """// Generated from docs/schema.json by `make schema`. Do not edit.

import type { TableLayout, TypeLayout } from "./layout.js";"""
_UNKNOWN_ALTERNATIVE = """/** An alternative from a later release. `encodedFields` starts with `accounts`. */
export interface Unknown{name} {{
  type: "unknown";
  index: number;
  accounts: AccountStamp[];
  encodedFields: Uint8Array;
}}"""


def _convert_keys_to_camel_case(members: dict[str, Any]) -> dict[str, Any]:
    return {re.sub(r"_(.)", lambda match: match[1].upper(), name): value for name, value in members.items()}


def _render_type(type_name: str) -> str:
    if type_name.endswith("?"):
        return f"{_render_type(type_name[:-1])} | null"
    if type_name.endswith("[]"):
        element = _render_type(type_name[:-2])
        return f"({element})[]" if "|" in element else f"{element}[]"
    if re.fullmatch(r"[ui]\d+", type_name):
        return "number" if int(type_name[1:]) <= 32 else "bigint"
    if type_name.startswith("bytes"):
        return "Uint8Array"
    return "boolean" if type_name == "bool" else type_name


def _render_literal(prefix: str, value: object, suffix: str, indent: str = "") -> str:
    line = indent + prefix + re.sub(r'"(\w+)":', r"\1:", json.dumps(value)) + suffix
    line = line.replace("{", "{ ").replace("}", " }").replace("{  }", "{}")
    if len(line) > MAX_LINE_LENGTH and isinstance(value, dict):
        members = [_render_literal(f"{name}: ", member, ",", indent + "  ") for name, member in value.items()]
        return "\n".join([f"{indent}{prefix}{{", *members, f"{indent}}}{suffix}"])
    if len(line) > MAX_LINE_LENGTH and isinstance(value, list):
        elements = [_render_literal("", element, ",", indent + "  ") for element in value]
        return "\n".join([f"{indent}{prefix}[", *elements, f"{indent}]{suffix}"])
    return line


def _render_interface(name: str, fields: dict[str, str]) -> str:
    members = "".join(f"\n  {field}: {_render_type(type_name)};" for field, type_name in fields.items())
    return f"export interface {name} {{{members}\n}}"


def _render_union(name: str, alternatives: list[str]) -> str:
    wrapped_union = "".join(f"\n  | {alternative}" for alternative in alternatives)
    union, prefix = " | ".join(alternatives), f"export type {name} ="
    return select_layout(f"{prefix} {union};", f"{prefix}\n  {union};", f"{prefix}{wrapped_union};")


def _collect_types(schema: Schema, type_name: str, names: set[str]) -> None:
    name = type_name.rstrip("?[]")
    if name in schema and name not in names:
        names.add(name)
        for member in (schema[name].get("fields", {}) | schema[name].get("alternatives", {})).values():
            _collect_types(schema, member, names)


def _render_types(schema: Schema) -> list[str]:
    names: set[str] = set()
    for root in _ROOT_TYPES:
        _collect_types(schema, root, names)
    layouts = {name: _convert_keys_to_camel_case(schema[name]) for name in schema if name in names}
    tags = {record: tag for layout in layouts.values() for tag, record in layout.get("alternatives", {}).items()}
    statements = []
    for name, layout in layouts.items():
        if layout["kind"] == "record":
            layout["fields"] = fields = _convert_keys_to_camel_case(layout["fields"])
            if name in tags:
                layout["tag"], fields = tags[name], {"type": f'"{tags[name]}"'} | fields
            statements.append(_render_interface(name, fields))
        elif layout["kind"] == "enumeration":
            values = layout["values"]
            if name in EXTENSIBLE_ENUMERATIONS:
                layout["isExtensible"], values = True, [*values, "unknown"]
            statements.append(_render_union(name, [f'"{value}"' for value in values]))
        else:
            alternatives = list(layout["alternatives"].values())
            if "firstDelimitedIndex" in layout:
                statements.append(_UNKNOWN_ALTERNATIVE.format(name=name))
                alternatives.append(f"Unknown{name}")
            statements.append(_render_union(name, alternatives))
    statements.append(_render_interface("NamedTypes", {name: name for name in layouts}))
    return [*statements, _render_literal("export const TYPE_LAYOUTS: Record<string, TypeLayout> = ", layouts, ";")]


def _render_tables(schema: Schema) -> list[str]:
    tables = {name: _convert_keys_to_camel_case(table) for name, table in schema.items() if table["kind"] == "table"}
    interfaces, row_types = {}, {}
    for name, table in tables.items():
        row_type = row_types[name] = table.pop("record").removesuffix("Record") + "Row"
        fields = table["fields"] = _convert_keys_to_camel_case(table["fields"])
        interfaces[row_type] = _render_interface(row_type, {field: entry[1] for field, entry in fields.items()})
        del table["kind"]
    layouts = _render_literal("export const TABLE_LAYOUTS: Record<keyof TableRows, TableLayout> = ", tables, ";")
    return [*interfaces.values(), _render_interface("TableRows", row_types), layouts]


def render_records(schema: Schema) -> str:
    return "\n\n".join([_HEADER, *_render_types(schema), *_render_tables(schema)]) + "\n"
