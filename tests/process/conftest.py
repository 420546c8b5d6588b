"""Fixtures for tests that run real `furrow` processes. The environment variable FURROW_BINARY overrides the binary."""

import asyncio
import threading
from collections.abc import Callable, Iterator
from contextlib import AsyncExitStack, ExitStack
from pathlib import Path

import pytest

import furrow
from browser_support import start_browser
from localnet import TIMEOUT_S, Localnet, build_preload_environment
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
    return create_funded_keys(shared_localnet, 128)


@pytest.fixture
def key(unused_keys: list[furrow.Key]) -> furrow.Key:
    """The key of a funded account of `shared_localnet` that no other test uses."""
    return unused_keys.pop()


@pytest.fixture
def client(shared_localnet: Localnet, key: furrow.Key) -> Iterator[furrow.BlockingClient]:
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key) as client:
        yield client


@pytest.fixture(scope="module")
def browser():
    with start_browser() as driver:
        yield driver


@pytest.fixture
def start_proxy(shared_localnet):
    """Returns a function that serves a Proxy of validator `index` on another thread, and returns its URL."""
    loop, stack = asyncio.new_event_loop(), AsyncExitStack()
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()

    def start(proxy, index=0):
        context = proxy.serve_upstream(shared_localnet.validators[index].api_url)
        asyncio.run_coroutine_threadsafe(stack.enter_async_context(context), loop).result(TIMEOUT_S)
        return proxy.url

    yield start
    asyncio.run_coroutine_threadsafe(stack.aclose(), loop).result(TIMEOUT_S)
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


@pytest.fixture
def key_file(shared_localnet, tmp_path):
    key_file = shared_localnet.create_funded_key(tmp_path.name, "10000")
    shared_localnet.wait_until_ready(max(node.get_committed_height() for node in shared_localnet.validators))
    return key_file


@pytest.fixture
def key_file_client(shared_localnet, key_file):
    endpoints, genesis_file = list_endpoints(shared_localnet), shared_localnet.genesis_file
    with furrow.BlockingClient(endpoints, genesis_file, furrow.load_key(key_file)) as client:
        yield client


@pytest.fixture
def offset_files(shared_localnet, tmp_path, monkeypatch):
    """Preloads data/system_faults.c into later commands, not the validators. Returns its files by clock name."""
    for name, value in build_preload_environment(tmp_path).items():
        monkeypatch.setenv(name, value)
    files = {clock: tmp_path / clock for clock in ("REALTIME", "BOOTTIME")}
    for clock, path in files.items():
        monkeypatch.setenv(f"{clock}_OFFSET_FILE", str(path))
    return files
