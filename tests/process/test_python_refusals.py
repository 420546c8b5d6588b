"""The Python client's orders are current or refused, its cancels are retried, and its errors can be acted on."""

import asyncio
import json
import pickle
import time
from collections.abc import Callable

import pytest

import furrow
from furrow import frames
from localnet import TIMEOUT_S, Localnet, Validator, wait_until
from python_client_support import (
    Proxy,
    create_funded_keys,
    list_endpoints,
    run_behind_proxy,
    run_with_proxies,
    wait_for_condition,
)

BID = furrow.PlaceOrder(0, "buy", 99_000, 100, 1)


def wait_for_refusal(validators: list[Validator]) -> None:
    for validator in validators:
        wait_until(lambda node=validator: node.fetch_json("/v1/status")["refusal"] == "no_quorum", "orders are refused")


@pytest.mark.parametrize("running_count", [2, 1])
def test_without_quorum_order_fails_and_cancel_is_retried(localnet: Localnet, running_count: int) -> None:
    (key,) = create_funded_keys(localnet, 1)
    for validator in localnet.validators[running_count:]:
        validator.kill_process()
    wait_for_refusal(localnet.list_running_validators())
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        expiry_ms = time.time_ns() // 10**6 + 55_000
        *orders, cancel = [
            client.submit_request(client.sign_actions(action, expiry_ms=expiry_ms))
            for action in (*[BID] * 50, furrow.CancelAll())
        ]
        for order in orders:
            error = order.exception(TIMEOUT_S)
            assert (type(error), error.code, error.retry_after_s) == (furrow.RequestRefusedError, "no_quorum", 0.5)
            assert "retry after 0.5 s" in str(error)
        assert not cancel.done()
        for validator in localnet.validators[running_count:]:
            validator.restart_process()
        assert [type(event) for event in cancel.result(TIMEOUT_S).events] == [furrow.CancelAllAccepted]


def test_connected_client_refuses_orders_throughout_an_outage(localnet: Localnet) -> None:
    (key,) = create_funded_keys(localnet, 1)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        client.execute_actions(furrow.CancelAll())
        for validator in localnet.validators[2:]:
            validator.kill_process()
        wait_for_refusal(localnet.validators[:2])
        # A copy of this order may be sent, and then only the resumed chain can decide it.
        updates = []
        first_order = client.submit_request(client.sign_actions(BID), updates.append)
        wait_until(lambda: len(updates) == 2 or first_order.done(), "both validators refuse the order")
        with pytest.raises(furrow.RequestRefusedError, match=r"no_quorum.*was not sent"):
            client.execute_actions(BID)
        for validator in localnet.validators[2:]:
            validator.restart_process()
        assert first_order.exception(TIMEOUT_S).code == "no_quorum"


def test_order_fails_and_cancel_waits_unsigned_while_the_latest_block_is_old(start_localnet, tmp_path) -> None:
    (tmp_path / "parameters.json").write_text(json.dumps({"max_request_lifetime_ms": 30_000}))
    localnet = start_localnet("--parameters", tmp_path / "parameters.json")
    (key,) = create_funded_keys(localnet, 1)
    for validator in localnet.validators[2:]:
        validator.kill_process()
    time.sleep(16)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        cancel = client.submit_request(client.sign_actions(furrow.CancelAll()))
        with pytest.raises(furrow.RequestRefusedError, match="without a signature.*no_quorum"):
            client.execute_actions(BID)
        for validator in localnet.validators[2:]:
            validator.restart_process()
        cancel.result(TIMEOUT_S).raise_for_rejection()


def test_single_endpoint_names_a_permanent_refusal_but_cannot_confirm_it(shared_localnet: Localnet) -> None:
    endpoint, key = list_endpoints(shared_localnet)[0], furrow.generate_key()
    with furrow.BlockingClient(endpoint, shared_localnet.genesis_file, key) as client:
        error = client.submit_request(client.sign_actions(BID)).exception(TIMEOUT_S)
    assert type(error) is furrow.OutcomeUnknownError and "deposit collateral first" in str(error)


def test_orders_behind_a_retried_cancel_do_not_wait_at_paused_validators(localnet: Localnet) -> None:
    (key,) = create_funded_keys(localnet, 1)
    for validator in localnet.validators[:2]:
        validator.pause_process()
    wait_for_refusal(localnet.validators[2:])
    settings = furrow.Settings(order_lifetime_s=30)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key, settings) as client:
        cancel = client.sign_actions(furrow.CancelAll())
        client.submit_request(cancel)
        for _ in range(4):
            with pytest.raises(furrow.RequestRefusedError, match="no_quorum"):
                client.execute_actions(BID)
        assert time.time() < cancel.expiry_ms / 1000, "the orders must fail while the cancel is still retried"


def test_order_that_a_validator_holds_through_an_outage_expires(localnet: Localnet) -> None:
    (key,) = create_funded_keys(localnet, 1)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        client.execute_actions(furrow.CancelAll())
        for validator in localnet.validators:
            validator.pause_process()
        order, withdrawal = [client.submit_request(client.sign_actions(action)) for action in (BID, furrow.Withdraw(1))]
        time.sleep(3.1)
        for validator in localnet.validators:
            validator.resume_process()
        assert isinstance(order.exception(TIMEOUT_S), furrow.RequestExpiredError)
        withdrawal.result(TIMEOUT_S).raise_for_rejection()
        assert client.fetch_open_orders() == []


def test_order_beyond_the_allowance_says_when_to_retry(
    client: furrow.BlockingClient, shared_localnet: Localnet
) -> None:
    key = furrow.generate_key()
    client.execute_actions(furrow.TransferAndCreateAccount(key.public_key, client.collateral.to_units(10)))
    allowance = client.fetch_account(key.public_key).remaining_allowance
    orders = [furrow.PlaceOrder(0, "buy", 99_000, 1, index, "immediate_or_cancel") for index in range(allowance)]
    shared_localnet.wait_until_ready(client.execute_actions(*orders, key=key).height)
    assert client.fetch_account(key.public_key).remaining_allowance < allowance
    with pytest.raises(furrow.RequestRefusedError, match="retry after.*rate_limited") as error:
        client.execute_actions(*orders, key=key)
    assert error.value.retry_after_s > 1


def test_account_without_refill_gets_no_retry_time(client: furrow.BlockingClient, shared_localnet: Localnet) -> None:
    key = furrow.generate_key()
    client.execute_actions(furrow.TransferAndCreateAccount(key.public_key, 1))
    shared_localnet.wait_until_ready(client.execute_actions(BID, key=key).height)
    with pytest.raises(furrow.RequestRefusedError, match="rate_limited") as error:
        client.execute_actions(*[BID] * 256, key=key)
    assert error.value.retry_after_s is None


class RateLimitingProxy(Proxy):
    """Refuses `order` while it is set."""

    order: furrow.Request | None = None

    async def forward_client_frame(self, frame, upstream, socket) -> None:
        if isinstance(frame, frames.SubmitFrame) and self.order and self.order.encoded in frame.requests:
            frame.requests.remove(self.order.encoded)
            refusal = frames.RefusedFrame([self.order.request_id], "rate_limited", 1000, "")
            await self.forward_server_frame(refusal, socket)
        await super().forward_client_frame(frame, upstream, socket)

    async def submit_refused_order(self, client: furrow.Client) -> asyncio.Future[furrow.Result]:
        self.order, updates = client.sign_actions(BID), []
        future = await client.submit_request(self.order, updates.append)
        await wait_for_condition(lambda: updates)
        return future

    def run_scenario(self, localnet: Localnet, key: furrow.Key, scenario: Callable) -> None:
        settings = {"retry_refused_orders": True, "order_lifetime_s": 30, "max_in_flight_requests": 1}
        run_behind_proxy(localnet, key, self, scenario, honest_endpoint_count=0, **settings)


def test_caller_can_wait_for_a_refused_order(shared_localnet: Localnet, key: furrow.Key) -> None:
    async def run_scenario(client: furrow.Client) -> None:
        order = await proxy.submit_refused_order(client)
        proxy.order = None
        assert (await order).events[0].resting_quantity == BID.quantity

    (proxy := RateLimitingProxy()).run_scenario(shared_localnet, key, run_scenario)


def test_cancel_waits_neither_for_a_retry_delay_nor_for_capacity(
    shared_localnet: Localnet, key: furrow.Key, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name in ("MIN_RETRY_DELAY_S", "MAX_RETRY_DELAY_S"):
        monkeypatch.setattr(f"furrow.account_sender.{name}", 2 * TIMEOUT_S)

    async def run_scenario(client: furrow.Client) -> None:
        order = await proxy.submit_refused_order(client)
        await client.execute_actions(furrow.CancelAll())
        assert order.exception().code == "rate_limited"

    (proxy := RateLimitingProxy()).run_scenario(shared_localnet, key, run_scenario)


def run_behind_proxies(localnet: Localnet, key: furrow.Key, proxies: list[Proxy], scenario: Callable) -> None:
    """Only all of `proxies` together confirm a refusal, as on a chain with many validators."""
    run_with_proxies(localnet, key, proxies, scenario, max_faulty_endpoints=len(proxies) - 1, order_lifetime_s=30)


@pytest.fixture
def disabled_timeouts(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("furrow.submitter.TIMER_INTERVAL_S", 2 * TIMEOUT_S)


@pytest.mark.usefixtures("disabled_timeouts")
def test_refused_order_does_not_execute_after_a_later_cancel_all(shared_localnet: Localnet, key: furrow.Key) -> None:
    has_third_attempt, has_cancel, has_cancel_result = asyncio.Event(), asyncio.Event(), asyncio.Event()

    class ThirdProxy(RateLimitingProxy):
        async def forward_client_frame(self, frame, upstream, socket) -> None:
            has_third_attempt.set()
            await has_cancel.wait()
            await super().forward_client_frame(frame, upstream, socket)

    class DelayingProxy(Proxy):
        async def forward_client_frame(self, frame, upstream, socket) -> None:
            await has_cancel_result.wait()
            await super().forward_client_frame(frame, upstream, socket)

    async def run_scenario(client: furrow.Client) -> None:
        request = client.sign_actions(BID)
        for proxy in proxies:
            proxy.order = request
        order = await client.submit_request(request)
        await has_third_attempt.wait()
        cancel = await client.submit_request(client.sign_actions(furrow.CancelAll()))
        has_cancel.set()
        await cancel
        has_cancel_result.set()
        await client.execute_actions(furrow.Withdraw(1))
        assert await client.fetch_open_orders() == []
        with pytest.raises(furrow.RequestRefusedError, match="rate_limited"):
            await order

    proxies = [RateLimitingProxy(), RateLimitingProxy(), ThirdProxy()]
    run_behind_proxies(shared_localnet, key, [*proxies, DelayingProxy()], run_scenario)


@pytest.mark.usefixtures("disabled_timeouts")
def test_order_tries_further_endpoints_after_an_unconfirmed_refusal(shared_localnet: Localnet, key: furrow.Key) -> None:
    async def execute_order(client: furrow.Client) -> furrow.Result:
        request = client.sign_actions(BID)
        for proxy in proxies:
            proxy.order = request
        return await (await client.submit_request(request))

    async def run_scenario(client: furrow.Client) -> None:
        (await execute_order(client)).raise_for_rejection()

    proxies = [RateLimitingProxy() for _ in range(5)]
    run_behind_proxies(shared_localnet, key, [*proxies, Proxy()], run_scenario)


def test_unknown_outcome_is_resolved_with_the_request_in_the_error(
    shared_localnet: Localnet, key: furrow.Key, client: furrow.BlockingClient
) -> None:
    server_frames: list[frames.ServerFrame] = []

    async def withdraw_and_close(other: furrow.Client) -> BaseException:
        task = asyncio.create_task(other.execute_actions(furrow.Withdraw(7)))
        await wait_for_condition(lambda: server_frames)
        await other.close()
        return (await asyncio.gather(task, return_exceptions=True))[0]

    error = run_behind_proxy(shared_localnet, key, server_frames.append, withdraw_and_close, honest_endpoint_count=0)
    assert isinstance(error, furrow.OutcomeUnknownError)
    assert client.submit_request(error.request).result(TIMEOUT_S).events[0].amount == 7
    assert client.fetch_account().collateral == client.collateral.to_units(1_000_000) - 7


def test_errors_can_be_pickled() -> None:
    request = furrow.sign_request(furrow.generate_key(), bytes(32), [BID], 1, 2)
    for error in (
        furrow.RequestRefusedError("refused", request, "no_quorum", 0.5),
        furrow.RequestExpiredError("expired", request),
        furrow.ActionRejectedError(3, "market_stale", 7),
        furrow.ClientClosedError(),
        furrow.ConfigurationError("another chain"),
    ):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
