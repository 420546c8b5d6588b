"""Rewrites the files that are generated from docs/schema.json."""

import argparse
import json
import sys
from pathlib import Path

from .markdown import replace_tables
from .python import render_modules
from .typescript import render_records

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


def render_files() -> dict[Path, str]:
    schema = json.loads((REPOSITORY_DIRECTORY / "docs/schema.json").read_bytes())
    document_file = REPOSITORY_DIRECTORY / "docs/encoding.md"
    package_directory = REPOSITORY_DIRECTORY / "clients/python/src/furrow"
    contents = {package_directory / f"{name}.py": source for name, source in render_modules(schema).items()}
    contents[REPOSITORY_DIRECTORY / "clients/typescript/src/encoding/records.ts"] = render_records(schema)
    return contents | {document_file: replace_tables(document_file.read_text("utf-8"), schema)}


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m tools.schema", description=__doc__)
    parser.add_argument("--check", action="store_true", help="write nothing, and exit with 1 if a file is out of date")
    arguments = parser.parse_args()
    for path, content in render_files().items():
        if path.exists() and path.read_text("utf-8") == content:
            continue
        if arguments.check:
            sys.exit(f"{path} is out of date; run `make schema`")
        path.write_text(content, "utf-8")


main()
