"""Runs a follower of a localnet."""

import json
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from localnet import Localnet, Validator, make_command, reserve_address, run_furrow


def create_follower_key(directory: Path) -> tuple[str, str]:
    """Creates `directory` with a key. Returns the arguments with which a localnet admits that key."""
    directory.mkdir(parents=True)
    public_key = run_furrow("keygen", "--output", directory / "validator.key").stdout.strip()
    return "--set", f"network.follower_keys=['{public_key}']"


def list_validator_keys(localnet: Localnet, indexes: Iterable[int]) -> list[str]:
    validators = json.loads(localnet.genesis_file.read_text())["validators"]
    return [validators[index]["public_key"] for index in indexes]


def start_follower(
    localnet: Localnet, directory: Path, upstream_indexes: Iterable[int]
) -> AbstractContextManager[Validator]:
    return start_follower_process(
        localnet, directory, ("--upstream-key", *list_validator_keys(localnet, upstream_indexes))
    )


@contextmanager
def start_follower_process(localnet: Localnet, directory: Path, init_arguments: Iterable[str]) -> Iterator[Validator]:
    """`directory` is from create_follower_key. Yields once the follower accepts orders."""
    with ExitStack() as stack:
        api_address, admin_address = reserve_address(stack), reserve_address(stack)
        run_furrow(
            *("init", "--directory", directory, *init_arguments),
            *("--set", f"gateway.listen_address={api_address}", "--set", f"gateway.admin_address={admin_address}"),
        )
        for name in ("genesis.json", "peers.json"):
            (directory / name).symlink_to(localnet.directory / name)
        command = make_command("node", "--config", directory / "node.toml")
        log = stack.enter_context((directory / "node.log").open("ab"))
        process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        urls = {"api_url": f"http://{api_address}", "admin_url": f"http://{admin_address}"}
        files = {"data_directory": directory / "data", "log_file": directory / "node.log"}
        follower = Validator({"pid": process.pid, "command": command, **urls, **files})
        stack.callback(follower.kill_process)
        follower.wait_until_ready()
        yield follower
