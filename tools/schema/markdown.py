"""Renders the tables at the end of docs/encoding.md."""

from typing import Any

_HEADINGS = {
    "record": "| Record | Fields, in order |",
    "variant": "| Variant | Index, JSON `type` and record of each alternative |",
    "enumeration": "| Enumeration | Values |",
    "table": "| State table | Record, and the byte offset of each field |",
}


def _describe_type(definition: dict[str, Any]) -> str:
    match definition["kind"]:
        case "record":
            return ", ".join(f"`{name}` {type_name}" for name, type_name in definition["fields"].items())
        case "variant":
            alternatives = enumerate(definition["alternatives"].items())
            return ", ".join(f"{index} `{json_type}` {record}" for index, (json_type, record) in alternatives)
        case "enumeration":
            return ", ".join(f"{index} `{value}`" for index, value in enumerate(definition["values"]))
    location = "{record} of {record_size} bytes, {capacity} from page {first_page}: ".format_map(definition)
    fields = definition["fields"].items()
    return location + ", ".join(f"{offset} `{name}` {type_name}" for name, (offset, type_name) in fields)


def replace_tables(document: str, schema: dict[str, dict[str, Any]]) -> str:
    tables = []
    for kind, heading in _HEADINGS.items():
        rows = [f"| {name} | {_describe_type(entry)} |\n" for name, entry in schema.items() if entry["kind"] == kind]
        if rows:
            tables.append(f"{heading}\n|---|---|\n{''.join(rows)}")
    return document[: document.index(_HEADINGS["record"])] + "\n".join(tables)
