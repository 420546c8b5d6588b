"""In each client, cancels that cannot execute stay in order, and delay a later request only if they matter."""

import asyncio
import time

import pytest

import furrow
from client_drivers import INTERFACES, start_driver
from furrow import frames
from furrow.actions import Sequence
from python_client_support import Proxy, run_with_proxies
from request_order_checker import decode_session_request

# A quarter of the deadline of a cancel, and less than the lifetime of its first version in the Python client.
RESULT_TIMEOUT_S = 15
EXPIRED_SCHEDULE = furrow.ScheduleCancelAll(1)


def make_bid(client_order_id, market=0):
    return furrow.PlaceOrder(market, "buy", 99_000, 100, client_order_id)


class RecordingProxy(Proxy):
    def __init__(self, requests):
        super().__init__()
        self.decoded_requests = requests

    async def forward_client_frame(self, frame, upstream, socket):
        if isinstance(frame, frames.SubmitFrame):
            self.decoded_requests += map(decode_session_request, frame.requests)
        await super().forward_client_frame(frame, upstream, socket)


@pytest.fixture(params=INTERFACES)
def run_with_driver(request, shared_localnet, tmp_path):
    """The scenario gets a driver for `keys`, and the list of the versions that it has sent."""

    def run_with_keys(keys, scenario):
        requests = []
        proxies = [RecordingProxy(requests) for _ in range(4)]

        async def run_scenario(client):
            endpoints = [proxy.url for proxy in proxies]
            driver = await start_driver(request.param, client, keys, endpoints, shared_localnet.genesis_file, tmp_path)
            try:
                await scenario(driver, requests)
            finally:
                await driver.close()

        run_with_proxies(shared_localnet, keys[0], proxies, run_scenario)

    return run_with_keys


async def execute_actions(driver, key_index, *actions):
    outcome = await driver.submit_actions(key_index, list(actions), False)
    _, has_executed = await asyncio.wait_for(outcome, RESULT_TIMEOUT_S)
    assert has_executed, actions


def create_exhausted_account(client, shared_localnet):
    """Returns the key of an account with the open orders 1 and 2, and no allowance."""
    key = furrow.generate_key()
    transfer = furrow.TransferAndCreateAccount(key.public_key, client.collateral.to_units(50))
    shared_localnet.wait_until_ready(client.execute_actions(transfer).height)
    client.execute_actions(make_bid(1), make_bid(2), key=key).raise_for_rejection()
    while remaining_count := client.fetch_account(key.public_key).remaining_allowance:
        client.execute_actions(*[furrow.PlaceOrder(0, "buy", 0, 1, 3)] * min(remaining_count, 256), key=key)
    return key


async def submit_requotes(driver, count):
    """Each cancels the order of the previous one. Returns their schedule."""
    schedule = furrow.ScheduleCancelAll(time.time_ns() // 10**6 + 600_000)
    for order_id in range(100, 100 + count):
        await driver.submit_actions(0, [schedule, furrow.CancelOrder(order_id), make_bid(order_id + 1, 1)], False)
    return schedule


def list_open_order_ids(client, key):
    """The client's own result makes its next query at least as recent as the driver's results."""
    client.execute_actions(furrow.CancelOrder(1000))
    return [order.client_order_id for order in client.fetch_open_orders(key.public_key)]


def test_cancel_all_passes_earlier_cancels_without_allowance(client, shared_localnet, run_with_driver):
    schedules = []

    async def run_scenario(driver, _requests):
        schedules.append(await submit_requotes(driver, 200))
        await execute_actions(driver, 0, furrow.CancelAll())

    run_with_driver([key := create_exhausted_account(client, shared_localnet)], run_scenario)
    assert list_open_order_ids(client, key) == []
    assert client.fetch_account(key.public_key).cancel_all_deadline_ms == schedules[0].deadline_ms


def test_python_cancel_all_reports_no_rejection_of_a_schedule_that_the_client_appended(shared_localnet, key):
    async def run_scenario(client):
        (await client.submit_request(client.sign_actions(EXPIRED_SCHEDULE))).cancel()
        return await client.execute_actions(furrow.CancelAll())

    result = run_with_proxies(shared_localnet, key, [Proxy()], run_scenario)
    assert result.request.actions == [furrow.CancelAll(), EXPIRED_SCHEDULE]
    result.raise_for_rejection()


def test_refused_order_with_the_id_of_an_open_one_keeps_the_next_cancel(client, shared_localnet, run_with_driver):
    async def run_scenario(driver, _requests):
        await submit_requotes(driver, 34)  # Their cancels exceed the overdraft.
        await driver.submit_actions(0, [make_bid(1)], False)
        cancel = await driver.submit_actions(0, [furrow.CancelOrder(1)], False)
        await driver.submit_actions(0, [make_bid(3)], False)
        assert (await asyncio.wait_for(cancel, 2 * RESULT_TIMEOUT_S))[1]

    run_with_driver([key := create_exhausted_account(client, shared_localnet)], run_scenario)
    assert list_open_order_ids(client, key) in ([2], [2, 3])


# The C++ client's only user with substitutes is the command line, which sends each request in a session of its own.
@pytest.mark.parametrize("run_with_driver", ["python", "typescript"], indirect=True)
def test_single_cancel_does_not_wait_for_cancels_without_an_order(client, shared_localnet, run_with_driver):
    async def run_scenario(driver, _requests):
        for order_id in range(100, 300):
            await driver.submit_actions(0, [furrow.CancelOrder(order_id), make_bid(order_id + 1, 1)], False)
        # Only one of these cancels has an order, so the request is not free.
        await driver.submit_actions(0, list(map(furrow.CancelOrder, [2, *range(400, 420)])), False)
        await execute_actions(driver, 0, furrow.CancelOrder(1))

    run_with_driver([key := create_exhausted_account(client, shared_localnet)], run_scenario)
    assert {1, 2}.isdisjoint(list_open_order_ids(client, key))


@pytest.fixture
def trade_key(client, shared_localnet, key):
    trade_key = furrow.generate_key().as_trade_key(key.public_key)
    shared_localnet.wait_until_ready(client.execute_actions(furrow.AddTradeKey(trade_key.public_key)).height)
    return trade_key


def test_cancel_all_of_the_owner_passes_the_cancel_of_a_revoked_key(
    client, shared_localnet, key, trade_key, run_with_driver
):
    async def run_scenario(driver, _requests):
        stalled_cancel = await driver.submit_actions(1, [furrow.CancelOrder(1)], False)
        await execute_actions(driver, 0, furrow.CancelAll())
        assert not stalled_cancel.done()

    client.execute_actions(make_bid(1), key=trade_key).raise_for_rejection()
    shared_localnet.wait_until_ready(client.execute_actions(furrow.RevokeTradeKey(trade_key.public_key)).height)
    run_with_driver([key, trade_key], run_scenario)
    assert list_open_order_ids(client, key) == []


def test_thief_does_not_delay_a_revocation_with_a_cancel_all(client, key, trade_key, run_with_driver):
    async def run_scenario(driver, requests):
        await execute_actions(driver, 1, make_bid(1))
        actions, expiry_ms = [make_bid(2), Sequence(2**64 - 1, 0)], time.time_ns() // 10**6 + 20_000
        request = furrow.sign_request(trade_key, client.chain_id, actions, expiry_ms, requests[0].nonce)
        await asyncio.wrap_future(client.submit_request(request))
        await driver.submit_actions(1, [furrow.CancelOrder(1)], False)
        await driver.submit_actions(0, [furrow.ScheduleCancelAll(time.time_ns() // 10**6 + 600_000)], False)
        await execute_actions(driver, 0, furrow.RevokeTradeKey(trade_key.public_key), furrow.CancelAll())

    run_with_driver([key, trade_key], run_scenario)
    assert list_open_order_ids(client, key) == []
    assert client.fetch_account().trade_keys == [] and client.fetch_account().cancel_all_deadline_ms


def test_cancel_all_passes_a_cancel_that_waits_for_a_revoked_key(
    client, shared_localnet, key, trade_key, run_with_driver
):
    async def run_scenario(driver, _requests):
        await driver.submit_actions(1, [furrow.CancelOrder(1)], False)
        for action in (furrow.CancelOrder(2), furrow.CancelTriggerOrder(3), furrow.Withdraw(1)):
            await driver.submit_actions(0, [action], False)
        await execute_actions(driver, 0, furrow.CancelAll())

    client.execute_actions(make_bid(1), key=trade_key).raise_for_rejection()
    shared_localnet.wait_until_ready(client.execute_actions(furrow.RevokeTradeKey(trade_key.public_key)).height)
    run_with_driver([key, trade_key], run_scenario)
    assert list_open_order_ids(client, key) == []


def test_thief_does_not_delay_a_revocation_through_the_cancel_of_a_stop_loss(client, key, trade_key, run_with_driver):
    async def run_scenario(driver, requests):
        await execute_actions(driver, 1, make_bid(1))
        actions, expiry_ms = [make_bid(2), Sequence(2**64 - 1, 0)], time.time_ns() // 10**6 + 20_000
        request = furrow.sign_request(trade_key, client.chain_id, actions, expiry_ms, requests[0].nonce)
        await asyncio.wrap_future(client.submit_request(request))
        await driver.submit_actions(1, [furrow.CancelOrder(1)], False)
        trigger_cancel = await driver.submit_actions(0, [furrow.CancelTriggerOrder(7)], False)
        await execute_actions(driver, 0, furrow.RevokeTradeKey(trade_key.public_key), furrow.CancelAll())
        assert (await asyncio.wait_for(trigger_cancel, RESULT_TIMEOUT_S))[1]

    run_with_driver([key, trade_key], run_scenario)
    assert list_open_order_ids(client, key) == [] and client.fetch_account().trade_keys == []
