"""Limits and signals at the start of a node."""

import os
import resource
import signal
import subprocess
from pathlib import Path

import pytest

from localnet import FURROW_BINARY, TIMEOUT_S, ExitCode


@pytest.mark.parametrize(("limit", "name"), [(resource.RLIMIT_AS, "ulimit -v"), (resource.RLIMIT_DATA, "ulimit -d")])
def test_limit_on_address_space_is_named(limit, name):
    def run_with_limit(*arguments):
        return subprocess.run(
            [FURROW_BINARY, *arguments],
            preexec_fn=lambda: resource.setrlimit(limit, (200 << 30, 200 << 30)),
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
            check=False,
        )

    if run_with_limit("--version").returncode != 0:
        pytest.skip("a sanitizer needs more address space than the limit")
    result = run_with_limit("node", "--config", "node.toml")
    assert (result.returncode, name in result.stderr) == (ExitCode.CONFIGURATION_ERROR, True), result.stderr


def test_sighup_while_the_configuration_is_read_does_not_end_the_node(tmp_path):
    config_file = tmp_path / "node.toml"
    os.mkfifo(config_file)
    with subprocess.Popen([FURROW_BINARY, "node", "--config", config_file], stderr=subprocess.DEVNULL) as process:
        with config_file.open("w") as writer:  # It returns once the node has opened the file.
            process.send_signal(signal.SIGHUP)
            writer.write("unknown_setting = 1\n")
        assert process.wait(TIMEOUT_S) == ExitCode.CONFIGURATION_ERROR


def test_a_core_dump_cannot_hold_the_private_key(tmp_path):
    config_file = tmp_path / "node.toml"
    os.mkfifo(config_file)
    command = [FURROW_BINARY, "node", "--config", config_file]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process, config_file.open("w"):
        assert int(Path(f"/proc/{process.pid}/coredump_filter").read_text(), 16) == 0
        expected_limit = 0 if resource.getrlimit(resource.RLIMIT_CORE)[1] == 0 else 1
        assert resource.prlimit(process.pid, resource.RLIMIT_CORE) == (expected_limit, expected_limit)
