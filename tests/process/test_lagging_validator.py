"""A validator whose own state is behind serves its clients with receipts from its peers."""

import ctypes
import os
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import furrow
from localnet import TIMEOUT_S, Localnet, Validator, wait_until
from python_client_support import create_funded_keys

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000
FUTEX_WAIT_BITSET_PRIVATE = 0x89
ORDER_COUNT = 20


@contextmanager
def stop_executor(validator: Validator) -> Iterator[None]:
    """Stops the executor thread alone, while it waits for a message and so holds no lock."""
    threads = Path(f"/proc/{validator.pid}/task").iterdir()
    thread = next(path for path in threads if (path / "comm").read_text() == "executor\n")
    libc = ctypes.CDLL(None, use_errno=True)

    def call_ptrace(request: int) -> None:
        assert libc.ptrace(request, int(thread.name), None, None) == 0, os.strerror(ctypes.get_errno())

    def try_stop_thread() -> bool:
        call_ptrace(PTRACE_SEIZE)
        call_ptrace(PTRACE_INTERRUPT)
        os.waitpid(int(thread.name), WAIT_FOR_THREADS)
        is_waiting = int((thread / "syscall").read_text().split()[2], 16) & ~0x100 == FUTEX_WAIT_BITSET_PRIVATE
        if not is_waiting:
            call_ptrace(PTRACE_DETACH)
        return is_waiting

    wait_until(try_stop_thread, "the executor is idle")
    try:
        yield
    finally:
        call_ptrace(PTRACE_DETACH)


def count_refusals(validator: Validator) -> float:
    return sum(value for series, value in validator.fetch_metrics().items() if "requests_refused_total" in series)


def place_orders(localnet: Localnet, validator: Validator, key: furrow.Key) -> int:
    """Sends orders through `validator` alone. None is refused, and they execute in order. Returns the last height."""
    refusal_count = count_refusals(validator)
    with furrow.BlockingClient([validator.api_url], localnet.genesis_file, key) as client:
        orders = [furrow.PlaceOrder(0, "buy", 99_000, 100, number) for number in range(1, ORDER_COUNT + 1)]
        expiry_ms = int(1000 * time.time()) + 50_000
        futures = [client.submit_request(client.sign_actions(order, expiry_ms=expiry_ms)) for order in orders]
        results = [future.result(TIMEOUT_S).raise_for_rejection() for future in futures]
    order_ids = [result.events[-1].order_id for result in results]
    assert order_ids == sorted(order_ids)
    assert count_refusals(validator) == refusal_count
    return results[-1].height


def fund_key_through(localnet: Localnet, validator: Validator) -> furrow.Key:
    key, bridge_key = furrow.generate_key(), furrow.load_key(localnet.description["bridge_key_file"])
    with furrow.BlockingClient([validator.api_url], localnet.genesis_file, bridge_key) as client:
        deposit = furrow.Deposit(key.public_key, client.collateral.to_units(1_000_000))
        client.execute_actions(deposit).raise_for_rejection()
    return key


def test_validator_that_executes_nothing_serves_a_new_account_despite_lying_peers(
    start_localnet: Callable[..., Localnet],
) -> None:
    localnet = start_localnet(validator_count=7)
    for liar in localnet.validators[1:3]:
        liar.restart_as_liar("--behaviors", "false_sync_data")
    localnet.wait_until_ready(localnet.validators[0].get_committed_height() + 20)
    slow = localnet.validators[0]
    with stop_executor(slow):
        height = place_orders(localnet, slow, fund_key_through(localnet, slow))
        assert slow.get_committed_height() < height
    slow.wait_until_ready(height)


def test_validator_with_an_empty_disk_serves_before_it_has_the_state(start_localnet: Callable[..., Localnet]) -> None:
    localnet = start_localnet()
    (key,) = create_funded_keys(localnet, 1)
    validator, *peers = localnet.validators
    validator.kill_process()
    shutil.rmtree(validator.data_directory)
    for peer in peers:
        peer.pause_process()
    validator.restart_process()
    wait_until(lambda: validator.try_fetch_json("/v1/blocks/0"), "the validator has the genesis state")
    with stop_executor(validator):
        for peer in peers:
            peer.resume_process()
        localnet.validators[1].wait_until_ready(localnet.validators[1].get_committed_height() + 10)
        wait_until(lambda: validator.fetch_json("/v1/status")["accepting_orders"], "the validator accepts orders")
        place_orders(localnet, validator, key)
        status = validator.fetch_json("/v1/status")
        assert (status["syncing"], status["totals"]["account_count"]) == (True, 0)


def test_resumed_validator_serves_an_account_that_was_created_during_its_pause(localnet: Localnet) -> None:
    paused, other = localnet.validators[:2]
    paused.pause_process()
    wait_until(lambda: other.fetch_json("/v1/status")["connected_peer_count"] == 2, "its links are down")
    key = fund_key_through(localnet, other)
    other.wait_until_ready(other.get_committed_height() + 40)
    height = other.get_committed_height()
    paused.resume_process()

    def has_links() -> bool:
        status = paused.fetch_json("/v1/status")
        return bool(status["certified_height"] >= height and status["refusal"] != "no_quorum")

    wait_until(has_links, "the validator has a quorum of new links")
    place_orders(localnet, paused, key)
