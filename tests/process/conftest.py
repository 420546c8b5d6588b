"""Fixtures for tests that run real `furrow` processes. The environment variable FURROW_BINARY overrides the binary."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

import furrow
from localnet import Localnet
from python_client_support import create_funded_keys, list_endpoints


@pytest.fixture
def start_localnet(tmp_path: Path) -> Iterator[Callable[..., Localnet]]:
    """Returns a function that takes the arguments of Localnet after `directory`. Stops everything afterwards."""
    with ExitStack() as stack:
        localnets: list[Localnet] = []

        def start(*arguments: object, **options: int) -> Localnet:
            directory = tmp_path / f"localnet-{len(localnets)}"
            localnets.append(stack.enter_context(Localnet(directory, *arguments, **options)))
            return localnets[-1]

        yield start


@pytest.fixture
def localnet(start_localnet: Callable[..., Localnet]) -> Localnet:
    """Four validators for one test."""
    return start_localnet()


@pytest.fixture(scope="module")
def shared_localnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Localnet]:
    """Four validators for the tests of one module, which must inject no fault."""
    with Localnet(tmp_path_factory.mktemp("localnet")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def unused_keys(shared_localnet: Localnet) -> list[furrow.Key]:
    return create_funded_keys(shared_localnet, 64)


@pytest.fixture
def key(unused_keys: list[furrow.Key]) -> furrow.Key:
    """The key of a funded account of `shared_localnet` that no other test uses."""
    return unused_keys.pop()


@pytest.fixture
def client(shared_localnet: Localnet, key: furrow.Key) -> Iterator[furrow.BlockingClient]:
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key) as client:
        yield client
