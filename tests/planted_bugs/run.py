#!/usr/bin/python3
"""Plants each bug of the *bugs.toml files in a temporary copy of the sources and requires that its detector fails."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
PYTEST_DETECTOR = "pytest"
PROCESS_TEST_TARGETS = {"furrow", "furrow-client-driver"}


@dataclass(frozen=True)
class Bug:
    """`edits` holds (path, old text, new text). `expected` is a regular expression for the detector's output."""

    name: str
    edits: list[tuple[str, str, str]]
    detector: list[str]
    expected: str


def load_bugs() -> list[Bug]:
    tables = tomllib.loads("\n".join(path.read_text() for path in sorted(Path(__file__).parent.glob("*bugs.toml"))))
    bugs = []
    for name, table in tables.items():
        if "test" in table:
            detector = [f"tests/{table.get('program', 'sim_test')}", f"--gtest_filter={table['test']}"]
        elif "process_test" in table:
            detector = [PYTEST_DETECTOR, f"tests/process/{table['process_test']}"]
        else:
            detector = ["furrow-sim", *table["seeds"].split()]
        bugs.append(Bug(name, table["edits"], detector, table.get("expected", r"\[  FAILED  \]")))
    return bugs


def mutate_sources(bug: Bug, root: Path) -> dict[Path, str]:
    """Returns the mutated content of each edited file. Matching ignores differences in white space."""
    contents: dict[Path, str] = {}
    for relative_path, old_text, new_text in bug.edits:
        path = root / relative_path
        pattern = r"\s*".join(re.escape(word) for word in old_text.split())
        contents[path], match_count = re.subn(pattern, new_text, contents.get(path) or path.read_text())
        if match_count != 1:
            sys.exit(f"{bug.name}: {relative_path} has {match_count} matches of {old_text!r}; expected 1")
    return contents


def build_detectors(bugs: list[Bug], root: Path, job_count: int) -> None:
    names = {Path(bug.detector[0]).name for bug in bugs}
    if PYTEST_DETECTOR in names:
        names = names - {PYTEST_DETECTOR} | PROCESS_TEST_TARGETS
    targets = ["--target", *sorted(names)]
    command = ["cmake", "--build", "build/release", "--parallel", str(job_count), *targets]
    result = subprocess.run(command, cwd=root, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(f"the build failed:\n{result.stdout}{result.stderr}")


def run_detector(bug: Bug, root: Path, job_count: int) -> subprocess.CompletedProcess[str]:
    command = [str(root / "build/release" / bug.detector[0]), *bug.detector[1:]]
    if bug.detector[0] == "furrow-sim":
        command.append(f"--jobs={job_count}")
    elif bug.detector[0] == PYTEST_DETECTOR:
        command = [sys.executable, "-m", "pytest", "--tb=line", "--show-capture=no", str(root / bug.detector[1])]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)


def is_bug_caught(bug: Bug, root: Path, job_count: int) -> bool:
    mutated_contents = mutate_sources(bug, root)
    original_contents = {path: path.read_text() for path in mutated_contents}
    for path, content in mutated_contents.items():
        path.write_text(content)
    build_detectors([bug], root, job_count)
    result = run_detector(bug, root, job_count)
    for path, content in original_contents.items():
        path.write_text(content)
    evidence = re.search(f".*({bug.expected}).*(\n  replay.*)?", result.stdout)
    if result.returncode == 0 or evidence is None:
        print(f"MISSED {bug.name}: no match of {bug.expected!r} in\n{result.stdout[-2000:]}", flush=True)
        return False
    print(f"caught {bug.name}: {evidence.group(0)}", flush=True)
    return True


def plant_bugs(bugs: list[Bug], job_count: int) -> int:
    with tempfile.TemporaryDirectory(prefix="furrow-planted-") as directory:
        root = Path(directory) / "furrow"
        shutil.copytree(REPOSITORY, root, ignore=shutil.ignore_patterns("build", ".git"))
        subprocess.run(["cmake", "--preset", "release"], cwd=root, stdout=subprocess.DEVNULL, check=True)
        build_detectors(bugs, root, job_count)
        for bug in {tuple(bug.detector): bug for bug in bugs}.values():
            if (result := run_detector(bug, root, job_count)).returncode != 0:
                sys.exit(f"{' '.join(bug.detector)} fails without a planted bug:\n{result.stdout}")
        caught_count = sum(is_bug_caught(bug, root, job_count) for bug in bugs)
    print(f"{caught_count} of {len(bugs)} planted bugs were caught")
    return 0 if caught_count == len(bugs) else 1


def main() -> int:
    bugs = load_bugs()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant; by default all")
    parser.add_argument("--check", action="store_true", help="only check that every edit still applies")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="parallel compilations and simulations")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - {bug.name for bug in bugs}:
        parser.error(f"there is no bug named {', '.join(sorted(unknown_names))}")
    bugs = [bug for bug in bugs if bug.name in arguments.names or not arguments.names]
    for bug in bugs:
        mutate_sources(bug, REPOSITORY)
    if arguments.check:
        print(f"the edits of {len(bugs)} planted bugs apply")
        return 0
    return plant_bugs(bugs, arguments.jobs)


if __name__ == "__main__":
    sys.exit(main())
