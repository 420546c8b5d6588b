"""`furrow genesis` with the descriptors of independent operators."""

import json
from pathlib import Path

import pytest

import furrow
from localnet import ExitCode, run_furrow

BRIDGE_KEY, *ORACLE_KEYS = (furrow.generate_key().public_key.hex() for _ in range(4))
ORACLE_OPTIONS = [f"--oracle-key={key}" for key in ORACLE_KEYS]
OPTIONS = [*ORACLE_OPTIONS, "--max-open-interest", "2.5"]


def write_descriptors(directory: Path, last_address: str = "west.invalid:7400") -> list[Path]:
    paths = []
    for index, address in enumerate(["north.invalid:7400", "east.invalid:7400", "south.invalid:7400", last_address]):
        descriptor = {"name": str(index), "public_key": furrow.generate_key().public_key.hex(), "address": address}
        paths.append(directory / f"descriptor-{index}.json")
        paths[-1].write_text(json.dumps(descriptor))
    return paths


def run_genesis(directory: Path, parameters, *arguments, **options):
    (directory / "parameters.json").write_text(json.dumps(parameters))
    common_options = ("--directory", directory, "--parameters", directory / "parameters.json")
    return run_furrow("genesis", *common_options, "--bridge-key", BRIDGE_KEY, *arguments, **options)


def read_genesis(directory: Path):
    return json.loads((directory / "genesis.json").read_text())


def test_options_replace_the_keys_and_limits_of_a_rehearsal(tmp_path: Path) -> None:
    run_furrow("genesis", "--directory", tmp_path / "rehearsal", "--hosts", "127.0.0.1", "--markets", 2)
    rehearsal = read_genesis(tmp_path / "rehearsal")["exchange"]
    rehearsal["markets"][1] |= {"max_open_interest": 7, "price_decimals": 5, "quantity_decimals": 1}
    parameters = {"exchange": {name: rehearsal[name] for name in ("markets", "bridge_key", "oracle_keys")}}
    run_genesis(tmp_path, parameters, *OPTIONS, *write_descriptors(tmp_path))
    exchange = read_genesis(tmp_path)["exchange"]
    assert (exchange["bridge_key"], exchange["oracle_keys"]) == (BRIDGE_KEY, ORACLE_KEYS)
    assert [market["max_open_interest"] for market in exchange["markets"]] == [25_000, 25]


def test_parameters_file_can_give_the_oracles_and_limits(tmp_path: Path) -> None:
    parameters = {"exchange": {"oracle_keys": ORACLE_KEYS, "markets": [{"symbol": "A", "max_open_interest": 7}]}}
    run_genesis(tmp_path, parameters, *write_descriptors(tmp_path))
    exchange = read_genesis(tmp_path)["exchange"]
    assert (exchange["oracle_keys"], exchange["markets"][0]["max_open_interest"]) == (ORACLE_KEYS, 7)


def test_several_bridge_keys_need_a_threshold(tmp_path: Path) -> None:
    arguments = (*OPTIONS, "--bridge-key", ORACLE_KEYS[0], *write_descriptors(tmp_path))
    result = run_genesis(tmp_path, {}, *arguments, expected_exit_code=ExitCode.USAGE_ERROR)
    assert "require --bridge-threshold" in result.stderr
    run_genesis(tmp_path, {}, "--bridge-threshold", 2, *arguments)
    assert read_genesis(tmp_path)["exchange"]["bridge"] == {"keys": [BRIDGE_KEY, ORACLE_KEYS[0]], "threshold": 2}


def test_existing_chain_needs_no_max_open_interest(tmp_path: Path) -> None:
    run_furrow("genesis", "--directory", tmp_path, "--hosts", "127.0.0.1", "--markets", 2)
    genesis = read_genesis(tmp_path)
    for descriptor in json.loads((tmp_path / "peers.json").read_text())["validators"]:
        (tmp_path / f"{descriptor['name']}.json").write_text(json.dumps(descriptor))
    chain_id = genesis.pop("chain_id")
    (tmp_path / "parameters.json").write_text(json.dumps(genesis))
    options = ("--directory", tmp_path, "--parameters", tmp_path / "parameters.json")
    assert chain_id in run_furrow("genesis", *options, *tmp_path.glob("validator-*.json")).stdout


@pytest.mark.parametrize(
    ("exchange", "options", "expected"),
    [
        ({}, ORACLE_OPTIONS, "market M0-PERP has no max_open_interest"),
        ({}, ["--max-open-interest", 1], "oracle_keys is empty"),
        ({}, [*OPTIONS, ORACLE_OPTIONS[0]], "is repeated"),
        ({}, [*OPTIONS, "--chain-name", "\udcff"], "chain_name is not valid UTF-8"),
        ({"max_oracle_age_ms": 60}, OPTIONS, "max_oracle_age_ms is 60"),
        ({"limits": {"max_accounts": 1}}, OPTIONS, "limits.max_accounts is 1"),
        ({"limits": {"max_positions": 1}}, OPTIONS, "limits.max_positions is 1"),
        ({"initial_insurance_fund": str(9 * 10**18)}, OPTIONS, "leaves 0 units for all deposits"),
    ],
)
def test_unusable_parameters_are_rejected(tmp_path: Path, exchange, options, expected: str) -> None:
    arguments = ({"exchange": exchange}, *options, *write_descriptors(tmp_path))
    assert expected in run_genesis(tmp_path, *arguments, expected_exit_code=ExitCode.CONFIGURATION_ERROR).stderr
    assert not (tmp_path / "genesis.json").exists()


def test_request_lifetime_must_exceed_the_commit_delay_of_an_idle_chain(tmp_path: Path) -> None:
    parameters = {"block_interval_ms": 2_000, "max_request_lifetime_ms": 5_000}
    arguments = (parameters, *OPTIONS, *write_descriptors(tmp_path))
    result = run_genesis(tmp_path, *arguments, expected_exit_code=ExitCode.CONFIGURATION_ERROR)
    assert "max_request_lifetime_ms is 5000" in result.stderr


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--max-open-interest", 0], "--max-open-interest for market A"),
        (["--max-open-interest", 1, "--markets", 2], "--markets is 2, but --parameters lists 1"),
    ],
)
def test_invalid_options_are_rejected(tmp_path: Path, options, expected: str) -> None:
    arguments = ({"exchange": {"markets": [{"symbol": "A"}]}}, *ORACLE_OPTIONS, *options, *write_descriptors(tmp_path))
    assert expected in run_genesis(tmp_path, *arguments, expected_exit_code=ExitCode.USAGE_ERROR).stderr


@pytest.mark.parametrize(
    ("address", "expected"),
    [
        ("NORTH.invalid:7400", "both have the address north.invalid:7400"),
        *((address, "to which peers can connect") for address in ("0.0.0.0:7400", "[::]:7400", "west.invalid:0")),
    ],
)
def test_unreachable_validator_is_rejected(tmp_path: Path, address: str, expected: str) -> None:
    arguments = (*OPTIONS, *write_descriptors(tmp_path, address))
    message = run_genesis(tmp_path, {}, *arguments, expected_exit_code=ExitCode.CONFIGURATION_ERROR).stderr
    assert expected in message
    assert "descriptor-3.json" in message


@pytest.mark.parametrize("name", ["", "north\nsouth"])
def test_an_empty_or_unprintable_name_is_refused(tmp_path: Path, name: str) -> None:
    paths = write_descriptors(tmp_path)
    paths[0].write_text(json.dumps(json.loads(paths[0].read_text()) | {"name": name}))
    result = run_genesis(tmp_path, {}, *OPTIONS, *paths, expected_exit_code=ExitCode.CONFIGURATION_ERROR)
    assert "name must have 1 to 64 printable ASCII characters" in result.stderr
