"""Runs the checker's stream recorder beside a test."""

import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from localnet import REPOSITORY_DIRECTORY, Validator
from tools.checker.codec import InvalidDataError, decode, decode_concatenation

ACCOUNT_STREAM_COUNT = 2
CONNECTION_DURATION_S = 0.5


def list_recent_accounts(node: Validator) -> list[str]:
    """Returns the owner keys of the most frequent accounts of the latest blocks."""
    owner_keys: Counter[str] = Counter()
    for height in range(node.get_committed_height(), 0, -1):
        for batch in (node.try_fetch_json(f"/v1/blocks/{height}/requests") or {}).get("batches", []):
            with suppress(InvalidDataError):  # A faulty validator's batch can be malformed.
                for entry in decode_concatenation("bytes", bytes.fromhex(batch["requests"])):
                    body = decode("SignedRequest", entry)["body"]
                    owner_keys[(body["owner"] or body["signer"]).hex()] += 1
        if len(owner_keys) >= 10 * ACCOUNT_STREAM_COUNT:
            break
    return [key for key, _ in owner_keys.most_common(ACCOUNT_STREAM_COUNT)]


@contextmanager
def record_streams(nodes: list[Validator], history_file: Path) -> Iterator[None]:
    command = [
        *(sys.executable, "-m", "tools.checker.stream_recorder", str(history_file)),
        *("--endpoints", ",".join(node.api_url for node in nodes), "--account", *list_recent_accounts(nodes[0])),
        *("--connection-duration-s", str(CONNECTION_DURATION_S)),
    ]
    with subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY) as recorder:
        try:
            yield
            assert recorder.poll() is None, f"the stream recorder exited with code {recorder.returncode}"
        finally:
            recorder.terminate()
