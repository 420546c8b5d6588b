"""Random requests through the Python client and `furrow order`, under faults, checked against the chain."""

import asyncio
import random
import subprocess
from collections import Counter, defaultdict

import pytest

import furrow
from furrow import frames
from furrow.actions import is_cancel_only
from localnet import make_command, wait_until
from python_client_support import Proxy, decode_request, run_with_proxies, wait_for_condition

PYTHON_REQUEST_COUNT = 120
COMMAND_COUNT = 30
LIFETIME_S = 6
FAULT_WEIGHTS = {"forward": 55, "refuse": 25, "skip": 5, "hold": 10, "reset": 5, "refuse_and_hold": 5}


class FaultInjector:
    """The seed decides the fault for each attempt of each request. Only the timing differs between runs."""

    def __init__(self, seed, chain_id):
        self.seed, self.chain_id = seed, chain_id
        self.requests = defaultdict(list)  # By account key, in the order of their first arrival.
        self.attempt_counts = Counter()
        self.fault_counts = Counter()
        self.tasks = []

    def draw_fault(self, request):
        """Returns the fault, and the delay of a copy that is held."""
        requests = self.requests[request.account_key]
        if request not in requests:
            requests.append(request)
        self.attempt_counts[request.request_id] += 1
        generator = random.Random(f"{self.seed} {requests.index(request)} {self.attempt_counts[request.request_id]}")
        (fault,) = generator.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))
        # Each fault occurs in every run.
        fault = next((name for name in FAULT_WEIGHTS if not self.fault_counts[name]), fault)
        self.fault_counts[fault] += 1
        return fault, 2 * generator.random()


class UnreliableProxy(Proxy):
    """With `refuse_and_hold` it acts as a faulty validator, and otherwise as a correct one."""

    def __init__(self, injector):
        super().__init__()
        self.injector = injector

    async def release_request(self, request, delay_s):
        await asyncio.sleep(delay_s)
        async with self._session.post(self._upstream_url + "/v1/requests", json=request.encoded.hex()):
            pass

    async def forward_client_frame(self, frame, upstream, socket):
        if not isinstance(frame, frames.SubmitFrame):
            await super().forward_client_frame(frame, upstream, socket)
            return
        for encoded in frame.requests:
            request = decode_request(self.injector.chain_id, encoded)
            fault, delay_s = self.injector.draw_fault(request)
            if fault == "forward":
                await super().forward_client_frame(frames.SubmitFrame([encoded], False), upstream, socket)
            elif fault in ("refuse", "refuse_and_hold"):
                await self.forward_server_frame(frames.RefusedFrame([request.request_id], "overloaded", 0, ""), socket)
            elif fault == "skip":
                await self.forward_server_frame(frames.AcceptedFrame([request.request_id]), socket)
            if fault in ("hold", "reset", "refuse_and_hold"):
                self.injector.tasks.append(asyncio.create_task(self.release_request(request, delay_s)))
            if fault == "reset":
                await socket.close()
                return


def draw_request(generator, index, recipient):
    """Returns an action, and the equivalent arguments of `furrow order`."""
    market, cancelled_id = generator.randrange(2), generator.randint(max(1, index - 5), index)
    order = ["place", "--market", market, "--side", "buy", "--price", 990, "--quantity", 1, "--id", index]
    choices = [
        (furrow.PlaceOrder(market, "buy", 99_000, 10_000, index), order),
        (furrow.CancelOrder(cancelled_id), ["cancel", "--id", cancelled_id]),
        (furrow.CancelAll(), ["cancel", "--all"]),
        (furrow.CancelAllInMarket(market), ["cancel", "--all", "--market", market]),
        (furrow.Withdraw(index * 10**6), ["withdraw", "--amount", index]),
        (furrow.Transfer(recipient, index * 10**6), ["transfer", "--recipient", recipient.hex(), "--amount", index]),
    ]
    return generator.choices(choices, [10, 2, 1, 1, 3, 3])[0]


async def send_python_requests(client, generator, recipient):
    """Returns each request with True if it was reported as executed, False if as failed, or else None."""
    requests, futures = [], []
    for index in range(1, PYTHON_REQUEST_COUNT + 1):
        requests.append(client.sign_actions(draw_request(generator, index, recipient)[0]))
        futures.append(await client.submit_request(requests[-1]))
        await asyncio.sleep(generator.choice([0, 0, 0.01, 0.1]))
    reports = {furrow.Result: True, furrow.RequestRefusedError: False, furrow.RequestExpiredError: False}
    outcomes = await asyncio.gather(*futures, return_exceptions=True)
    return [(request, reports[type(outcome)]) for request, outcome in zip(requests, outcomes, strict=True)]


async def run_commands(options, requests, generator, recipient):
    """Like send_python_requests. A command starts once the request of the previous one is in `requests`."""
    processes = []
    for index in range(1, COMMAND_COUNT + 1):
        command = make_command("order", *draw_request(generator, index, recipient)[1], *options)
        processes.append(await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        await wait_for_condition(lambda: len(requests) == len(processes) or processes[-1].returncode is not None)
        assert len(requests) == len(processes), await processes[-1].communicate()
    reports = []
    for request, process in zip(requests, processes, strict=True):
        output, errors = await process.communicate()
        if b'"committed"' in output:
            reports.append((request, True))
        else:
            assert process.returncode != 0
            reports.append((request, None if b"may have executed" in errors else False))
    return reports


def fetch_events(validator, request):
    """Returns None if `request` has expired."""

    def fetch_final_status():
        status = validator.fetch_json(f"/v1/requests/{request.request_id.hex()}")
        return status if status["status"] in ("committed", "expired") else None

    status = wait_until(fetch_final_status, f"{request} is decided")
    return status["receipts"][0]["events"] if status["status"] == "committed" else None


def check_reports(localnet, key, reports):
    validator, placements, paid_amount = localnet.validators[0], [], 0
    for request, is_reported_as_executed in reports:
        events, (action,) = fetch_events(validator, request), request.actions
        assert is_reported_as_executed in (None, events is not None), f"{action} has the events {events}"
        if events is None or events[-1]["type"] == "action_rejected":
            continue
        sequence = events[-1]["account"]["sequence"]
        paid_amount += getattr(action, "amount", 0)
        if isinstance(action, furrow.PlaceOrder):
            placements.append((action, sequence))
        for order, order_sequence in placements:
            cancels = (
                furrow.CancelAll(),
                furrow.CancelAllInMarket(order.market),
                furrow.CancelOrder(order.client_order_id),
            )
            assert action not in cancels or order_sequence < sequence, f"{order} has outlived the later {action}"
    assert validator.fetch_json(f"/v1/accounts/{key.public_key.hex()}")["collateral"] == 10**12 - paid_amount
    assert placements and paid_amount


def check_submission_order(localnet, reports):
    """Only a cancel may take effect out of order, and it cancels no order that was submitted after it."""
    last_sequence = 0
    for index, (request, _) in enumerate(reports, 1):
        events = fetch_events(localnet.validators[0], request)
        if events is None or events[-1]["type"] == "action_rejected":
            continue
        if is_cancel_only(request.actions):
            cancelled_ids = [event["client_order_id"] for event in events if event["type"] == "order_cancelled"]
            assert max(cancelled_ids, default=0) < index, f"{request.actions} has cancelled a later order"
        else:
            assert events[-1]["account"]["sequence"] > last_sequence, f"{request.actions} follows a later request"
            last_sequence = events[-1]["account"]["sequence"]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("interface", ["python", "command"])
def test_reports_agree_with_the_chain(shared_localnet, client, key, unused_keys, tmp_path, interface, seed):
    injector, generator = FaultInjector(seed, client.chain_id), random.Random(seed)
    proxies, recipient = [UnreliableProxy(injector) for _ in range(4)], unused_keys.pop().public_key
    key.save_file(tmp_path / "trader.key")

    async def send_requests(other):
        if interface == "python":
            reports = await send_python_requests(other, generator, recipient)
        else:
            options = [
                "--endpoints",
                ",".join(proxy.url for proxy in proxies),
                "--genesis",
                shared_localnet.genesis_file,
            ]
            options += ["--key", tmp_path / "trader.key", "--lifetime-ms", 1000 * LIFETIME_S, "--json"]
            reports = await run_commands(options, injector.requests[key.public_key], generator, recipient)
        await asyncio.gather(*injector.tasks)
        return reports

    settings = {"request_lifetime_s": LIFETIME_S, "order_lifetime_s": LIFETIME_S}
    reports = run_with_proxies(shared_localnet, key, proxies, send_requests, **settings)
    check_reports(shared_localnet, key, reports)
    if interface == "python":  # Concurrent commands are separate clients.
        check_submission_order(shared_localnet, reports)
    assert injector.fault_counts.keys() == FAULT_WEIGHTS.keys()
