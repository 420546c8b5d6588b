"""`furrow keygen`, `init`, `genesis`, `node` and `localnet`, as an operator runs them."""

import json
import signal
import stat
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from localnet import (
    TIMEOUT_S,
    ExitCode,
    Localnet,
    Validator,
    make_command,
    reserve_address,
    run_command,
    run_furrow,
    wait_until,
)

BRIDGE_KEY = "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29"


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as exit_stack:
        yield exit_stack


def initialize_operators(directory: Path, stack: ExitStack) -> dict[Path, str]:
    """Runs `init` four times and `genesis` once. Returns each operator's directory and API URL."""
    api_urls = {}
    for name in ("north", "east", "south", "west"):
        peer_address, api_address = reserve_address(stack), reserve_address(stack)
        run_furrow(
            *("init", "--directory", directory / name, "--name", name, "--address", peer_address),
            *("--set", f"network.listen_address={peer_address}", "--set", f"gateway.listen_address={api_address}"),
            *("--set", "gateway.admin_address=127.0.0.1:0"),
        )
        api_urls[directory / name] = f"http://{api_address}"
    descriptors = [operator / "descriptor.json" for operator in api_urls]
    # Each operator lists the descriptors in another order.
    for index, operator in enumerate(api_urls):
        run_furrow(
            *("genesis", "--directory", operator, "--bridge-key", BRIDGE_KEY, "--markets", 2),
            *("--oracle-key", BRIDGE_KEY, "--max-open-interest", 1000),
            *("--block-interval-ms", 50, *descriptors[index:], *descriptors[:index]),
        )
    return api_urls


def test_keygen_writes_a_private_file_once(tmp_path: Path) -> None:
    key_file = tmp_path / "trader.key"
    public_key = run_furrow("keygen", "--output", key_file).stdout.strip()
    assert "File exists" in run_furrow("keygen", "--output", key_file, expected_exit_code=ExitCode.FAILURE).stderr
    assert json.loads(key_file.read_text())["public_key"] == public_key
    assert stat.S_IMODE(key_file.stat().st_mode) == 0o600


def test_no_output_option_overwrites_a_key_file(localnet: Localnet, tmp_path: Path) -> None:
    key_file, actions_file, report_file = tmp_path / "trader.key", tmp_path / "actions.csv", tmp_path / "report.json"
    run_furrow("keygen", "--output", key_file)
    key_text = key_file.read_text()
    actions_file.write_text("account,action,order_id,side,price_ticks,quantity_lots\na,place,1,sell,501,5\n")
    report_file.write_text("an earlier report")
    bench = ["bench", "--rate", 100, "--duration-s", 1, "--warmup-s", 0]
    localnet.run_client(*bench, "--report", report_file)
    for arguments in (
        [*bench, "--report"],
        [*bench, "--history-file"],
        ["replay", actions_file, "--output"],
        ["governance", "epochs", "--output"],
    ):
        result = localnet.run_client(*arguments, key_file, expected_exit_code=ExitCode.FAILURE)
        assert "it is a key file" in result.stderr
    for output_file in (key_file, tmp_path / "reports/../trader.key"):
        run_furrow("bench-report", report_file, "--output", output_file, expected_exit_code=ExitCode.FAILURE)
    assert key_file.read_text() == key_text


def test_operators_form_a_chain_without_sharing_a_private_key(tmp_path: Path, stack: ExitStack) -> None:
    processes, validators = [], []
    for operator, api_url in initialize_operators(tmp_path, stack).items():
        private_key = json.loads((operator / "validator.key").read_text())["private_key"]
        assert [path for path in tmp_path.glob("*/*.*") if private_key in path.read_text()] == [
            operator / "validator.key"
        ]
        data_directory = tmp_path / "data" / operator.name
        command = make_command("node", "--config", operator / "node.toml", "--data-directory", data_directory)
        processes.append(stack.enter_context(subprocess.Popen(command)))
        stack.callback(processes[-1].kill)
        unused_fields = {"admin_url": "", "log_file": "", "data_directory": data_directory, "command": command}
        validators.append(Validator({"pid": processes[-1].pid, "api_url": api_url, **unused_fields}))

    for validator in validators:
        validator.wait_until_ready()
        assert any(validator.data_directory.iterdir())
    for process in processes:
        process.terminate()
    assert [process.wait(TIMEOUT_S) for process in processes] == [0] * 4


def test_node_names_the_cause_of_a_configuration_error(tmp_path: Path, stack: ExitStack) -> None:
    config_file = next(iter(initialize_operators(tmp_path, stack))) / "node.toml"
    run_furrow("keygen", "--output", tmp_path / "other.key")
    for setting, expected in [
        ("storage.retention=1", "unknown key storage.retention"),
        (f"genesis_file={tmp_path}/absent.json", "absent.json: No such file or directory"),
        (f"key_file={tmp_path}/other.key", "other.key is not a validator's"),
        (f"peers_file={config_file}", "node.toml: "),
    ]:
        result = run_furrow(
            "node", "--config", config_file, "--set", setting, expected_exit_code=ExitCode.CONFIGURATION_ERROR
        )
        assert expected in result.stderr


def test_node_refuses_a_data_directory_or_port_in_use(localnet: Localnet, tmp_path: Path) -> None:
    arguments = localnet.validators[0].command[1:]
    assert "lock" in run_furrow(*arguments, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE).stderr
    result = run_furrow(
        *arguments, "--data-directory", tmp_path / "data", expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE
    )
    assert "Address already in use" in result.stderr


def test_node_exits_with_the_storage_failure_code_on_a_full_disk(localnet: Localnet) -> None:
    validator = localnet.validators[0]
    validator.kill_process()
    run_furrow(
        *validator.command[1:], "--set", f"storage.min_free_bytes={2**50}", expected_exit_code=ExitCode.STORAGE_FAILURE
    )


def test_genesis_spreads_a_test_network_over_hosts(tmp_path: Path) -> None:
    parameters_file = tmp_path / "parameters.json"
    parameters_file.write_text(
        '{"term_length": 8, "block_interval_ms": 100, "exchange": {"funding_interval_ms": 9000}}'
    )
    run_furrow(
        *("genesis", "--directory", tmp_path, "--hosts", "a.invalid,b.invalid", "--validators", 5, "--base-port", 9000),
        *("--block-interval-ms", 25, "--parameters", parameters_file, "--markets", 3),
    )
    hosts = ["a.invalid", "b.invalid"] * 2 + ["a.invalid"]
    assert (tmp_path / "endpoints.txt").read_text().split() == [f"http://{h}:{9000 + i}" for i, h in enumerate(hosts)]
    peers = json.loads((tmp_path / "peers.json").read_text())["validators"]
    assert [peer["address"] for peer in peers] == [f"{host}:{9005 + index}" for index, host in enumerate(hosts)]
    assert 'listen_address = "0.0.0.0:9006"' in (tmp_path / "validator-1/node.toml").read_text()
    genesis = json.loads((tmp_path / "genesis.json").read_text())
    assert (genesis["term_length"], genesis["block_interval_ms"]) == (8, 25)
    assert (genesis["exchange"]["funding_interval_ms"], len(genesis["exchange"]["markets"])) == (9000, 3)
    assert genesis["exchange"]["is_initial_price_tradable"] is True


def test_test_network_keeps_is_initial_price_tradable_of_parameters_file(tmp_path: Path) -> None:
    parameters_file = tmp_path / "parameters.json"
    parameters_file.write_text('{"exchange": {"is_initial_price_tradable": false}}')
    run_furrow("genesis", "--directory", tmp_path, "--hosts", "a.invalid", "--parameters", parameters_file)
    assert json.loads((tmp_path / "genesis.json").read_text())["exchange"]["is_initial_price_tradable"] is False


@pytest.mark.parametrize(
    ("arguments", "exit_code", "expected"),
    [
        (["genesis"], ExitCode.USAGE_ERROR, "descriptor files or --hosts"),
        (["genesis", "--hosts", "a.invalid", "--validators", 3], ExitCode.USAGE_ERROR, "validator count is 3"),
        (["genesis", "--hosts", "a.invalid:7400"], ExitCode.USAGE_ERROR, "is not a DNS name or an IP address"),
        (["genesis", "--hosts", "0.0.0.0"], ExitCode.USAGE_ERROR, "to which peers can connect"),
        (["genesis", "--hosts", "a.invalid", "--base-port", 65530], ExitCode.USAGE_ERROR, "exceed 65535"),
        (
            ["genesis", "--hosts", "a.invalid", "--block-interval-ms", 1],
            ExitCode.CONFIGURATION_ERROR,
            "block_interval_ms is 1",
        ),
        (["init", "--name", "north", "--address", "a.invalid"], ExitCode.USAGE_ERROR, "is not host:port"),
        (["localnet", "--set", "log_level=loud"], ExitCode.FAILURE, 'log_level is "loud"'),
        (["localnet", "--set", "trace_file=validator.key"], ExitCode.FAILURE, "it is a key file"),
        (["localnet", "--set", "data_directory=validator.key"], ExitCode.FAILURE, "exited with code 4"),
    ],
)
def test_bad_arguments_are_named(tmp_path: Path, arguments: list[object], exit_code: int, expected: str) -> None:
    assert expected in run_furrow(*arguments, "--directory", tmp_path, expected_exit_code=exit_code).stderr


def test_genesis_refuses_a_symbol_that_is_a_number(tmp_path: Path) -> None:
    parameters_file = tmp_path / "parameters.json"
    parameters_file.write_text('{"exchange": {"markets": [{"symbol": "1"}]}}')
    arguments = ("genesis", "--directory", tmp_path, "--hosts", "a.invalid", "--parameters", parameters_file)
    assert "symbol 1 is a number" in run_furrow(*arguments, expected_exit_code=ExitCode.CONFIGURATION_ERROR).stderr


def test_resumed_localnet_keeps_edited_settings(tmp_path: Path, capfd) -> None:
    config_file = tmp_path / "validator-0/node.toml"
    with Localnet(tmp_path, "--set", "gateway.max_subscriptions=7", "--set", "gateway.max_connections=70"):
        text = config_file.read_text().replace("# retention_age_s = 0", "retention_age_s = 5000")
        text = text.replace("clock_step_timeout_s = 20", "clock_step_timeout_s = 25")
        config_file.write_text(text.replace("max_connections = 70", "max_connections = 71"))
    for _ in range(2):
        (tmp_path / "localnet.json").unlink()
        with Localnet(tmp_path, "--set", "gateway.max_connections=70"):
            config = tomllib.loads(config_file.read_text())
        assert (config["storage"].get("retention_age_s"), config["consensus"]["clock_step_timeout_s"]) == (5000, 25)
        assert (config["gateway"].get("max_subscriptions"), config["gateway"]["max_connections"]) == (None, 70)
    assert capfd.readouterr().err.count("is replaced") == 1


@pytest.mark.parametrize(
    "assignment",
    [
        *(f"gateway.max_{name}_bytes=1" for name in ("total_output", "total_input", "unverified")),
        f"signatures.key_cache_capacity_bytes={2**50}",
    ],
)
def test_setting_with_which_no_node_works_is_refused(tmp_path: Path, assignment: str) -> None:
    arguments = ("genesis", "--directory", tmp_path, "--hosts", "127.0.0.1", "--set", assignment)
    result = run_furrow(*arguments, expected_exit_code=ExitCode.CONFIGURATION_ERROR)
    assert assignment.replace("=", " is ") + "; expected an integer from" in result.stderr


def test_localnet_stops_its_validators_and_resumes_the_chain(tmp_path: Path, stack: ExitStack) -> None:
    def start_launcher() -> tuple[subprocess.Popen[bytes], list[Validator]]:
        command = make_command("localnet", "--directory", tmp_path, "--block-interval-ms", 50)
        launcher = stack.enter_context(subprocess.Popen(command))
        stack.callback(launcher.kill)
        wait_until((tmp_path / "localnet.json").exists, "localnet.json is written")
        return launcher, [
            Validator(entry) for entry in json.loads((tmp_path / "localnet.json").read_text())["validators"]
        ]

    launcher, validators = start_launcher()
    files = [tmp_path / name for name in ("localnet.json", "peers.json", "validator-0/node.toml")]
    contents = [file.read_text() for file in files]
    second_launch = run_furrow(
        "localnet", "--directory", tmp_path, "--block-interval-ms", 50, expected_exit_code=ExitCode.FAILURE
    )
    assert "is locked by another process" in second_launch.stderr
    assert [file.read_text() for file in files] == contents
    block_path = f"/v1/blocks/{validators[0].get_committed_height()}"
    block = validators[0].fetch_json(block_path)
    validators[1].kill_process()
    validators[2].pause_process()
    launcher.send_signal(signal.SIGTERM)
    assert launcher.wait(TIMEOUT_S) == 0
    assert not any(validator.is_running() for validator in validators)
    assert not (tmp_path / "localnet.json").exists()

    launcher, validators = start_launcher()
    assert validators[0].fetch_json(block_path)["state_hash"] == block["state_hash"]
    launcher.kill()
    wait_until(lambda: not any(validator.is_running() for validator in validators), "validators die with the launcher")


def test_file_is_not_taken_for_a_host_name(tmp_path: Path) -> None:
    (tmp_path / "hosts.txt").write_text("a.invalid\nb.invalid\n")
    command = make_command("genesis", "--directory", "net", "--hosts", "hosts.txt")
    assert "is a file" in run_command(*command, directory=tmp_path, expected_exit_code=ExitCode.USAGE_ERROR).stderr
