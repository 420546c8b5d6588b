"""Runs `furrow-liar` among honest validator processes."""

import json
from collections.abc import Callable
from pathlib import Path

from localnet import Localnet

LIAR_COUNT = 2
BLOCK_COUNT = 150


def test_honest_validators_agree_while_two_of_seven_lie(
    start_localnet: Callable[..., Localnet], tmp_path: Path
) -> None:
    localnet = start_localnet(validator_count=7)
    liars, honest = localnet.validators[:LIAR_COUNT], localnet.validators[LIAR_COUNT:]
    for liar in liars:
        liar.restart_as_liar("--lie-percent", 50, "--accomplices", ",".join(map(str, range(LIAR_COUNT))))
    first_height = honest[0].get_committed_height()
    for liar in liars:
        liar.wait_until_ready(first_height)

    report_file = tmp_path / "report.json"
    localnet.run_client(
        *("bench", "--endpoints", ",".join(validator.api_url for validator in honest)),
        *("--rate", 200, "--resting-orders", 200, "--duration-s", 4, "--report", report_file),
    )
    assert json.loads(report_file.read_text())["committed_count"] > 0

    last_height = first_height + BLOCK_COUNT
    for validator in honest:
        validator.wait_until_ready(last_height)
    blocks = [validator.fetch_json(f"/v1/blocks/{last_height}") for validator in honest]
    assert len({(block["block_id"], block["state_hash"]) for block in blocks}) == 1
    assert all(liar.is_running() for liar in liars)
