"""`furrow localnet --pin-cores`."""

import json
import os
import subprocess

from localnet import TIMEOUT_S, make_command


def test_validators_are_pinned_to_the_cores_in_turn(start_localnet):
    localnet, cores = start_localnet("--pin-cores", 1), sorted(os.sched_getaffinity(0))
    validators = json.loads((localnet.directory / "localnet.json").read_text())["validators"]
    expected = [{cores[index % len(cores)]} for index in range(4)]
    assert [os.sched_getaffinity(validator["pid"]) for validator in validators] == expected


def test_more_cores_than_are_available_are_refused(tmp_path):
    command = make_command("localnet", "--directory", tmp_path / "network", "--pin-cores", 5000)
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
    assert process.returncode == 1 and "--pin-cores 5000 exceeds" in process.stderr
