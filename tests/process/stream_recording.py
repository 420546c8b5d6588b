"""Runs the checker's stream recorder beside a test."""

import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from localnet import REPOSITORY_DIRECTORY, Validator
from tools.checker.codec import decode_concatenation
from tools.checker.native import PUBLIC_KEY_BYTES

ACCOUNT_STREAM_COUNT = 2
CONNECTION_DURATION_S = 0.5


def list_recent_signers(node: Validator) -> list[str]:
    """Returns the most frequent signers of the latest blocks."""
    signers: Counter[str] = Counter()
    for height in range(node.get_committed_height(), 0, -1):
        for batch in (node.try_fetch_json(f"/v1/blocks/{height}/requests") or {}).get("batches", []):
            entries = decode_concatenation("bytes", bytes.fromhex(batch["requests"]))
            signers.update(entry[:PUBLIC_KEY_BYTES].hex() for entry in entries)
        if len(signers) >= 10 * ACCOUNT_STREAM_COUNT:
            break
    return [key for key, _ in signers.most_common(ACCOUNT_STREAM_COUNT)]


@contextmanager
def record_streams(nodes: list[Validator], history_file: Path) -> Iterator[None]:
    command = [
        *(sys.executable, "-m", "tools.checker.stream_recorder", str(history_file)),
        *("--endpoints", ",".join(node.api_url for node in nodes), "--account", *list_recent_signers(nodes[0])),
        *("--connection-duration-s", str(CONNECTION_DURATION_S)),
    ]
    with subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY) as recorder:
        try:
            yield
            assert recorder.poll() is None, f"the stream recorder exited with code {recorder.returncode}"
        finally:
            recorder.terminate()
