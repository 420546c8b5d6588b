"""Runs `furrow` commands and localnets, and injects process faults."""

import contextlib
import json
import os
import re
import select
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable
from enum import IntEnum
from pathlib import Path
from typing import Any, Self, TypeVar

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
FURROW_BINARY = Path(os.environ.get("FURROW_BINARY", REPOSITORY_DIRECTORY / "build/release/furrow")).resolve()
# Generous, because tests also run under sanitizers on loaded machines. No test passes by reaching it.
TIMEOUT_S = 120.0
POLL_INTERVAL_S = 0.02
PIPELINE_DEPTH = 3
LOG_TAIL_LINE_COUNT = 25
SANITIZER_REPORT = re.compile(r"^.*(Sanitizer|runtime error:)", re.MULTILINE)

T = TypeVar("T")


class ExitCode(IntEnum):
    """The documented exit codes of `furrow` that tests expect."""

    FAILURE = 1
    USAGE_ERROR = 2
    CONFIGURATION_ERROR = 3
    RESOURCE_UNAVAILABLE = 4
    STORAGE_FAILURE = 5
    VERIFICATION_FAILURE = 7
    REQUEST_REJECTED = 8
    UNCONFIRMED_ANSWER = 9
    UNSUPPORTED_RULES = 11


def wait_until(get_value: Callable[[], T | None], description: str, timeout_s: float = TIMEOUT_S) -> T:
    """Polls `get_value` and returns its first true result."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s: expected that {description}"
        time.sleep(POLL_INTERVAL_S)
    return value


def make_command(*arguments: object) -> list[str]:
    return [str(argument) for argument in (FURROW_BINARY, *arguments)]


def run_command(
    *arguments: object, expected_exit_code: int = 0, directory: Path | None = None, input_text: str = ""
) -> subprocess.CompletedProcess[str]:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, cwd=directory, input=input_text, capture_output=True, text=True, timeout=2 * TIMEOUT_S
    )
    assert result.returncode == expected_exit_code, f"exit code {result.returncode}\n{result.stdout}\n{result.stderr}"
    return result


def run_furrow(*arguments: object, expected_exit_code: int = 0) -> subprocess.CompletedProcess[str]:
    return run_command(FURROW_BINARY, *arguments, expected_exit_code=expected_exit_code)


def build_preload_environment(output_directory: Path) -> dict[str, str]:
    """Compiles data/system_faults.c, and returns the environment variables that preload it."""
    library_file = output_directory / "system_faults.so"
    run_command("cc", "-shared", "-fPIC", Path(__file__).parent / "data/system_faults.c", "-o", library_file)
    sanitizer_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    return {"LD_PRELOAD": str(library_file), "ASAN_OPTIONS": sanitizer_options}


def reserve_address(stack: contextlib.ExitStack) -> str:
    """The bound socket keeps other processes from being given the port, and still lets a node bind it."""
    reservation = stack.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{reservation.getsockname()[1]}"


def fetch_text(url: str) -> str:
    """Raises urllib.error.HTTPError for an error status, and another OSError if the server is unreachable."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=TIMEOUT_S) as response:
        return str(response.read().decode())


class Validator:
    """One validator of a localnet, across restarts. Signals go through a pidfd, so they never reach a reused pid."""

    def __init__(self, description: dict[str, Any]) -> None:
        self.api_url: str = description["api_url"]
        self.admin_url: str = description["admin_url"]
        self.data_directory = Path(description["data_directory"])
        self.log_file = Path(description["log_file"])
        self.command: list[str] = description["command"]
        self.pid: int = description["pid"]
        self._pidfd: int | None = os.pidfd_open(self.pid)
        self._child: subprocess.Popen[bytes] | None = None

    def is_running(self) -> bool:
        return self._pidfd is not None and not select.select([self._pidfd], [], [], 0)[0]

    def send_signal(self, signal_number: int) -> None:
        if self._pidfd is not None:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._pidfd, signal_number)

    def pause_process(self) -> None:
        self.send_signal(signal.SIGSTOP)

    def is_paused(self) -> bool:
        return "State:\tT" in Path(f"/proc/{self.pid}/status").read_text()

    def resume_process(self) -> None:
        self.send_signal(signal.SIGCONT)

    def kill_process(self, signal_number: int = signal.SIGKILL) -> None:
        """Sends the signal and waits for the exit."""
        self.send_signal(signal_number)
        wait_until(lambda: not self.is_running(), f"validator {self.api_url} exits")
        if self._child is not None:
            self._child.wait()
        if self._pidfd is not None:
            os.close(self._pidfd)
        self._pidfd = None

    def restart_process(self) -> None:
        """Kills the validator if it is running, and starts it again without waiting until it is ready."""
        self.kill_process()
        with self.log_file.open("ab") as log:
            self._child = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.pid = self._child.pid
        self._pidfd = os.pidfd_open(self.pid)

    def restart_as_liar(self, *arguments: object) -> None:
        """From now on the validator runs `furrow-liar` with the further `arguments`."""
        self.command = [str(FURROW_BINARY.with_name("furrow-liar")), *self.command[1:], *map(str, arguments)]
        self.restart_process()

    def fetch_json(self, path: str) -> Any:
        return json.loads(fetch_text(self.api_url + path))

    def fetch_metrics(self) -> dict[str, float]:
        """Returns each series' value by its name and labels."""
        lines = fetch_text(self.admin_url + "/metrics").splitlines()
        return {series: float(value) for series, value in (line.split() for line in lines if not line.startswith("#"))}

    def try_fetch_json(self, path: str) -> Any:
        """Returns None instead of raising."""
        with contextlib.suppress(OSError):
            return self.fetch_json(path)
        return None

    def get_committed_height(self) -> int:
        return int(self.fetch_json("/v1/status")["committed_height"])

    def wait_until_ready(self, min_height: int = 1) -> None:
        """Waits until the validator accepts orders, answers queries and has committed `min_height`."""

        def is_ready() -> bool:
            assert self.is_running(), f"validator {self.api_url} exited"
            status = self.try_fetch_json("/v1/status")
            if not status or status["syncing"]:
                return False
            return bool(status["accepting_orders"] and status["committed_height"] >= min_height)

        wait_until(is_ready, f"{self.api_url} accepts orders at height {min_height} or above")


class Localnet:
    """A context manager around `furrow localnet` on free ports. `arguments` are further command-line arguments."""

    def __init__(
        self,
        directory: Path,
        *arguments: object,
        validator_count: int = 4,
        block_interval_ms: int = 50,
        market_count: int = 8,
    ) -> None:
        self.directory = directory
        self.genesis_file = directory / "genesis.json"
        self.description: dict[str, Any] = {}
        self.validators: list[Validator] = []
        self.resources = contextlib.ExitStack()  # Closed with the localnet.
        self._command = make_command(
            *("localnet", "--directory", directory, "--base-port", 0, "--validators", validator_count),
            *("--block-interval-ms", block_interval_ms, "--markets", market_count, *arguments),
        )
        self._processes: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> Self:
        launcher = subprocess.Popen(self._command, stdin=subprocess.DEVNULL)
        self._processes.append(launcher)
        description_file = self.directory / "localnet.json"
        try:
            wait_until(lambda: description_file.exists() or launcher.poll() is not None, "the localnet commits")
            assert launcher.poll() is None, f"furrow localnet exited with code {launcher.returncode}"
            self.description = json.loads(description_file.read_text())
            self.validators = [Validator(entry) for entry in self.description["validators"]]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_exception: object) -> None:
        """Stops every process and prints the ends of the logs, which pytest shows for a failed test."""
        for validator in self.validators:
            validator.kill_process()
        for process in self._processes:
            process.kill()
            process.wait()
        self.resources.close()
        logs = {log_file: log_file.read_text(errors="replace") for log_file in sorted(self.directory.glob("*/*.log"))}
        for log_file, text in logs.items():
            print(f"--- {log_file}", *text.splitlines()[-LOG_TAIL_LINE_COUNT:], sep="\n")
        for validator in self.validators:
            shutil.rmtree(validator.data_directory, ignore_errors=True)
        reports = [text[match.start() :] for text in logs.values() if (match := SANITIZER_REPORT.search(text))]
        assert not reports, f"a sanitizer reported an error:\n{reports[0]}"

    def run_client(self, *arguments: object, expected_exit_code: int = 0) -> subprocess.CompletedProcess[str]:
        """Runs a client command, such as `order place ...`, against this localnet."""
        return run_furrow(*arguments, "--localnet", self.directory, expected_exit_code=expected_exit_code)

    def run_inspect(self, validator: Validator, *arguments: object, expected_exit_code: int = 0) -> str:
        """Returns the output of `furrow inspect` on the validator's data directory."""
        location = ("--data-directory", validator.data_directory, "--genesis", self.genesis_file)
        return run_furrow("inspect", *arguments, *location, expected_exit_code=expected_exit_code).stdout

    def export_records(self, validator: Validator, *arguments: object) -> list[Any]:
        return [json.loads(line) for line in self.run_inspect(validator, *arguments).splitlines()]

    def assert_state_equals_replay(self, validator: Validator) -> None:
        """Stops the validator. Executes its committed blocks, without speculation, against the certified headers."""
        validator.kill_process(signal.SIGTERM)
        assert json.loads(self.run_inspect(validator, "verify", "--replay"))["is_valid"]

    def start_client(self, *arguments: object) -> subprocess.Popen[bytes]:
        """Starts a client command in the background. It is killed with the localnet."""
        command = make_command(*arguments, "--localnet", self.directory)
        self._processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL))
        return self._processes[-1]

    def create_funded_key(self, name: str, amount: str = "1000000") -> Path:
        key_file = self.directory / f"{name}.key"
        run_furrow("keygen", "--output", key_file)
        self.run_client("order", "deposit", "--key", key_file, "--amount", amount)
        return key_file

    def list_running_validators(self) -> list[Validator]:
        return [validator for validator in self.validators if validator.is_running()]

    def wait_until_ready(self, min_height: int = 1) -> None:
        for validator in self.list_running_validators():
            validator.wait_until_ready(min_height)
