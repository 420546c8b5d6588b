"""A node's standard streams, and its exit code after a failed start."""

import contextlib
import json
import os
import resource
import signal
import subprocess
from pathlib import Path

import pytest

from localnet import TIMEOUT_S, ExitCode, make_command, run_command, run_furrow, wait_until


def open_full_pipe(localnet):
    read_end, write_end = os.pipe2(os.O_NONBLOCK)
    for descriptor in (read_end, write_end):
        localnet.resources.callback(os.close, descriptor)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_end, bytes(4096))
    os.set_blocking(write_end, True)
    return write_end


def test_closed_standard_streams_leave_the_data_intact(localnet):
    validator = localnet.validators[0]
    height = validator.get_committed_height()
    validator.command = ["sh", "-c", 'exec "$@" >&- 2>&-', "sh", *validator.command]
    validator.restart_process()
    validator.wait_until_ready(height + 5)
    assert [Path(f"/proc/{validator.pid}/fd/{number}").readlink() for number in range(3)] == [Path("/dev/null")] * 3
    validator.kill_process(signal.SIGTERM)
    localnet.run_inspect(validator, "verify", "--from", 1)


def test_closed_standard_output_is_a_failure(tmp_path):
    command = make_command("keygen", "--output", tmp_path / "trader.key")
    result = run_command("sh", "-c", 'exec "$@" >&-', "sh", *command, expected_exit_code=ExitCode.FAILURE)
    assert "standard output is closed" in result.stderr


def test_full_log_pipe_stops_neither_commits_nor_the_exit(localnet):
    validator = localnet.validators[0]
    height = validator.get_committed_height()
    validator.kill_process(signal.SIGTERM)
    process = localnet.resources.enter_context(subprocess.Popen(validator.command, stderr=open_full_pipe(localnet)))
    localnet.resources.callback(process.kill)
    wait_until(
        lambda: (validator.try_fetch_json("/v1/status") or {}).get("committed_height", 0) > height + 20,
        "the validator with a full log pipe commits",
    )
    process.terminate()
    assert process.wait(TIMEOUT_S) == 0


def test_log_names_a_peer_without_an_address_and_one_that_is_unreachable(localnet):
    peers_path = localnet.directory / "peers.json"
    omitted, unreachable, *others = json.loads(peers_path.read_text())["validators"]
    peers_path.write_text(json.dumps({"validators": [unreachable, *others]}))
    localnet.validators[1].kill_process()
    dialer = localnet.validators[3]
    dialer.restart_process()
    expected = f"warning cannot connect to {unreachable['name']} at {unreachable['address']}"
    wait_until(lambda: expected in dialer.log_file.read_text(), "the unreachable peer is logged")
    assert f"cannot connect to {omitted['name']}: peers_file has no address" in dialer.log_file.read_text()


def test_write_failure_during_the_start_is_a_storage_failure(localnet):
    validator = localnet.validators[0]
    validator.kill_process(signal.SIGTERM)

    def forbid_file_growth():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    result = subprocess.run(
        validator.command, preexec_fn=forbid_file_growth, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert "File too large" in result.stderr
    assert result.returncode == ExitCode.STORAGE_FAILURE
    result = subprocess.run(
        validator.command, preexec_fn=forbid_file_growth, stderr=open_full_pipe(localnet), timeout=TIMEOUT_S
    )
    assert result.returncode == ExitCode.STORAGE_FAILURE


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ('[network]\nfollower_keys = ["a",}\n', "line 2: unexpected character"),
        ("\n\n[\u201cnetwork\u201d]\n", "line 3: unexpected character"),
        ('[gateway]\nlisten_address = "localhost:0"\n', "line 2: gateway.listen_address"),
    ],
)
def test_invalid_configuration_names_the_file_and_line(tmp_path, text, expected_message):
    config_file = tmp_path / "node.toml"
    config_file.write_text(text, encoding="utf-8")
    result = run_furrow("node", "--config", config_file, expected_exit_code=ExitCode.CONFIGURATION_ERROR)
    assert f"{config_file}: {expected_message}" in result.stderr
