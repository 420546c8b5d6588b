"""`trace_file` and tools/analyze_traces.py. The tests assert counts and agreement, never speed."""

import re
import signal
import sys
from pathlib import Path

import pytest

from localnet import REPOSITORY_DIRECTORY, ExitCode, Localnet, run_command

ANALYZER = (sys.executable, REPOSITORY_DIRECTORY / "tools/analyze_traces.py")


def shift_times(path: Path, offset_ms: float) -> None:
    lines = (line.split(" ", 1) for line in path.read_text().splitlines())
    path.write_text("".join(f"{float(time) + offset_ms:.2f} {rest}\n" for time, rest in lines))


def read_stage_means(output: str) -> list[float]:
    return [float(mean) for mean in re.findall(r"^  [\w ]+? +(-?\d+\.\d\d) ", output, re.MULTILINE)]


def test_analysis_follows_sampled_requests_whatever_the_clock_offsets(localnet: Localnet, tmp_path: Path) -> None:
    paths = [tmp_path / f"{index}.trace" for index in range(len(localnet.validators))]
    for validator, path in zip(localnet.validators, paths, strict=True):
        validator.command += ["--set", f"trace_file={path}"]
        validator.restart_process()
    localnet.wait_until_ready()
    localnet.run_client("bench", "--rate", 1000, "--duration-s", 2, "--resting-orders", 1000, "--static-workload")
    for validator in localnet.validators:
        validator.kill_process(signal.SIGTERM)

    output = run_command(*ANALYZER, *paths).stdout
    assert output.startswith("4 validators")
    complete_count, sampled_count = map(int, re.findall(r"(\d+) of (\d+) committed requests", output)[0])
    assert complete_count > sampled_count / 2 > 20
    assert "pending results" in output
    assert "rounds" in output

    shift_times(paths[1], 5000)
    shift_times(paths[2], -70)
    shifted_output = run_command(*ANALYZER, *paths).stdout
    assert len(read_stage_means(output)) == 18
    assert read_stage_means(shifted_output) == pytest.approx(read_stage_means(output), abs=0.1)


def test_node_names_a_trace_file_that_it_cannot_open(localnet: Localnet, tmp_path: Path) -> None:
    path = tmp_path / "missing" / "node.trace"
    command = (*localnet.validators[0].command, "--set", f"trace_file={path}")
    result = run_command(*command, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE)
    assert f"cannot open trace_file {path}: No such file or directory" in result.stderr


def test_analysis_names_a_malformed_line(tmp_path: Path) -> None:
    path = tmp_path / "node.trace"
    path.write_bytes(b"\xef\xbb\xbf1.00 0 committed 1 0 0\r\n\r\nhello\r\n")
    assert f"{path}: line 3 is not a trace event" in run_command(*ANALYZER, path, expected_exit_code=1).stderr
