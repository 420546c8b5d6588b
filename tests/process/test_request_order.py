"""Random requests through the Python and the C++ client, under faults, checked against the chain."""

import asyncio
import json
import os
import random
import subprocess
import time
import urllib.request
from collections import Counter, defaultdict

import pytest

import furrow
from client_drivers import PythonDriver, start_driver
from furrow import frames
from furrow.actions import Sequence
from localnet import Localnet, make_command, wait_until
from python_client_support import Proxy, decode_request, run_with_proxies, wait_for_condition
from request_order_checker import Execution, Report, check_request_order, decode_session_request

# The chain's `max_request_lifetime_ms`. It is short, so that a run can outlast the record of a session.
MAX_LIFETIME_MS = 8000
BURST_COUNT = 30
COMMAND_COUNT = 30
FAULT_WEIGHTS = {"forward": 55, "refuse": 25, "skip": 5, "hold": 10, "reset": 5, "refuse_and_hold": 5}
LOW_FAULT_WEIGHTS = {"forward": 65, "refuse": 15, "skip": 5, "hold": 8, "reset": 2, "refuse_and_hold": 5}
# The weights, the longest delay of a held request, and the minimum share of the delivered requests that execute.
FAULT_RATES = {"low_fault_rate": (LOW_FAULT_WEIGHTS, 1, 0.6), "high_fault_rate": (FAULT_WEIGHTS, 2, 0.4)}
OWNER_INDEX, TRADE_KEY_INDEX, STOLEN_KEY_INDEX = range(3)


def read_time_ms():
    return time.time_ns() // 10**6


@pytest.fixture(scope="module")
def shared_localnet(tmp_path_factory):
    parameters_file = tmp_path_factory.mktemp("parameters") / "parameters.json"
    parameters_file.write_text(json.dumps({"max_request_lifetime_ms": MAX_LIFETIME_MS}))
    with Localnet(tmp_path_factory.mktemp("localnet"), "--parameters", parameters_file) as localnet:
        yield localnet


class FaultInjector:
    """The seed decides the sequence of faults. Only the timing differs between runs."""

    def __init__(self, seed, chain_id, weights=FAULT_WEIGHTS, max_delay_s=2):
        self.generator, self.chain_id = random.Random(seed), chain_id
        self.weights, self.max_delay_s = weights, max_delay_s
        self.requests = {}  # Each version that a client has sent, by id, in the order of its first arrival.
        self.fault_counts = Counter()
        self.lost_signatures = set()  # Of the versions whose latest copy was not forwarded at once.
        self.tasks = []
        self.fixed_fault = None
        self.hidden_ids = set()  # No endpoint reports their commit.
        self.hidden_action = None  # It is forwarded and hidden, and all later requests are then skipped.

    def draw_fault(self, request):
        if request.actions == [self.hidden_action]:
            self.hidden_action, self.fixed_fault = None, "skip"
            self.hidden_ids.add(request.request_id)
            return "forward"
        if self.fixed_fault is not None:
            return self.fixed_fault
        (fault,) = self.generator.choices(list(self.weights), list(self.weights.values()))
        # Each fault occurs in every run.
        fault = next((name for name in FAULT_WEIGHTS if not self.fault_counts[name]), fault)
        self.fault_counts[fault] += 1
        return fault


class UnreliableProxy(Proxy):
    """It also shuffles the requests that it forwards within 5 ms, and sends them in one frame."""

    def __init__(self, injector):
        super().__init__(self.filter_hidden_commit)
        self.injector, self.unsent_requests = injector, {}

    def filter_hidden_commit(self, frame):
        is_hidden = isinstance(frame, frames.CommittedFrame) and self.injector.hidden_ids & set(frame.request_ids)
        return None if is_hidden else frame

    async def release_request(self, request, delay_s):
        await asyncio.sleep(delay_s)
        async with self._session.post(self._upstream_url + "/v1/requests", json=request.encoded.hex()):
            pass

    async def forward_shuffled_requests(self, upstream, socket):
        await asyncio.sleep(0.005)
        requests = self.unsent_requests.pop(upstream)
        self.injector.generator.shuffle(requests)
        if not upstream.closed:
            self.injector.lost_signatures -= {decode_session_request(encoded).signature for encoded in requests}
            await super().forward_client_frame(frames.SubmitFrame(requests, False), upstream, socket)

    async def forward_client_frame(self, frame, upstream, socket):
        if not isinstance(frame, frames.SubmitFrame):
            await super().forward_client_frame(frame, upstream, socket)
            return
        injector = self.injector
        requests = [decode_request(injector.chain_id, encoded) for encoded in frame.requests]
        injector.requests.update((entry.request_id, decode_session_request(entry.encoded)) for entry in requests)
        injector.lost_signatures |= {injector.requests[entry.request_id].signature for entry in requests}
        for request in requests:
            fault = injector.draw_fault(request)
            if fault in ("hold", "reset", "refuse_and_hold"):
                delay_s = injector.max_delay_s * injector.generator.random()
                injector.tasks.append(asyncio.create_task(self.release_request(request, delay_s)))
            if fault == "forward":
                if upstream not in self.unsent_requests:
                    injector.tasks.append(asyncio.create_task(self.forward_shuffled_requests(upstream, socket)))
                self.unsent_requests.setdefault(upstream, []).append(request.encoded)
            elif fault in ("refuse", "refuse_and_hold"):
                await self.forward_server_frame(frames.RefusedFrame([request.request_id], "overloaded", 0, ""), socket)
            elif fault == "skip":
                await self.forward_server_frame(frames.AcceptedFrame([request.request_id]), socket)
            elif fault == "reset":
                await socket.close()
                return


def make_bid(market, client_order_id):
    return furrow.PlaceOrder(market, "buy", 99_000, 10_000, client_order_id)


def draw_actions(generator, index, recipient):
    """Client order ids are reused, so that a late cancel would remove a later order."""
    market = generator.randrange(2)
    order, cancel = make_bid(market, 1 + index % 8), furrow.CancelOrder(generator.randint(1, 8))
    choices = [
        ([order], 8),
        ([cancel], 2),
        ([cancel, order], 1),
        ([furrow.CancelAll()], 1),
        ([furrow.CancelAllInMarket(market), order], 3),
        ([furrow.Withdraw(10**6 + index)], 2),
        ([cancel, furrow.TransferToExistingAccount(recipient, 10**6 + index)], 1),
    ]
    return generator.choices(*zip(*choices, strict=True))[0]


class Scenario:
    def __init__(self, driver, injector, generator, recipient):
        self.driver, self.injector, self.generator, self.recipient = driver, injector, generator, recipient
        self.reports, self.outcomes = [], []
        self.reports_by_client = defaultdict(list)

    async def submit_actions(self, key_index, actions, can_export=False):
        # An exported request with an order has the shortest deadline, which is its expiry.
        self.reports.append(Report(actions, read_time_ms() + 3000))
        self.reports_by_client[OWNER_INDEX if self.driver.ORDERS_ALL_KEYS else key_index].append(self.reports[-1])
        self.outcomes.append(await self.driver.submit_actions(key_index, actions, can_export))
        return self.outcomes[-1]

    async def submit_burst(self, key_index, can_export):
        for _ in range(self.generator.randint(1, 6)):
            actions = draw_actions(self.generator, len(self.reports), self.recipient)
            await self.submit_actions(key_index, actions, can_export)

    async def submit_random_requests(self):
        for _ in range(BURST_COUNT):
            await self.submit_burst(self.generator.randrange(3), can_export=True)
            await asyncio.sleep(self.generator.choice([0, 0.01, 0.05]))
            await wait_for_condition(lambda: sum(not outcome.done() for outcome in self.outcomes) < 10)
        outcomes = await asyncio.gather(*self.outcomes)
        if isinstance(self.driver, PythonDriver):
            assert [index for index, (_, has_executed) in enumerate(outcomes) if has_executed is None] == []

    async def hide_commit_until_the_record_is_removed(self):
        """The next receipt then has `previous_number` 0, although the hidden request has executed."""
        self.injector.hidden_action = withdrawal = furrow.Withdraw(1)
        hidden_outcome = await self.submit_actions(OWNER_INDEX, [withdrawal])
        await wait_for_condition(lambda: self.injector.hidden_ids)
        await asyncio.sleep(MAX_LIFETIME_MS / 1000 + 1)
        self.injector.fixed_fault = "forward"
        await (await self.submit_actions(OWNER_INDEX, [furrow.Withdraw(2)]))
        self.injector.fixed_fault, self.injector.hidden_ids = None, set()
        await hidden_outcome

    async def steal_and_revoke_key(self, thief, key):
        """The thief takes the session's next number, and then its last one."""
        await (await self.submit_actions(STOLEN_KEY_INDEX, [make_bid(0, 100)]))
        latest = next(entry for entry in reversed(self.injector.requests.values()) if entry.signer == key.public_key)
        first_index = len(self.reports)
        for number in (latest.number + 1, 2**64 - 1):
            actions = [make_bid(0, 101), Sequence(number, 0)]
            request = furrow.sign_request(key, thief.chain_id, actions, read_time_ms() + 4000, latest.nonce)
            await asyncio.wrap_future(thief.submit_request(request))
            await self.submit_burst(STOLEN_KEY_INDEX, can_export=False)
        for report in self.reports[first_index:]:
            report.min_deadline_ms = 0
        await self.submit_actions(OWNER_INDEX, [furrow.RevokeTradeKey(key.public_key), furrow.CancelAll()])
        for key_index in (OWNER_INDEX, TRADE_KEY_INDEX):
            await self.submit_burst(key_index, can_export=False)

    async def run_phases(self, thief, stolen_key):
        await self.submit_random_requests()
        await self.hide_commit_until_the_record_is_removed()
        await self.steal_and_revoke_key(thief, stolen_key)
        if not self.driver.ORDERS_ALL_KEYS:
            await asyncio.gather(*self.outcomes)
        await self.submit_actions(TRADE_KEY_INDEX, [furrow.CancelAll()])
        outcomes = await asyncio.gather(*self.outcomes)
        for report, (list_positions, has_executed) in zip(self.reports, outcomes, strict=True):
            report.positions, report.has_executed = list_positions(), has_executed


def fetch_blocks(validator, requests):
    """For each block that executed some of `requests`, yields its height, its time, and those with their events."""
    max_expiry_ms = max(request.expiry_ms for request in requests.values())
    wait_until(lambda: validator.fetch_json("/v1/status")["committed_time_ms"] > max_expiry_ms, "all requests expire")
    statuses = [validator.fetch_json(f"/v1/requests/{request_id.hex()}") for request_id in requests]
    assert {status["status"] for status in statuses} <= {"committed", "expired"}
    for height in sorted({status["height"] for status in statuses if status["status"] == "committed"}):
        receipts = validator.fetch_json(f"/v1/blocks/{height}/results")["receipts"]
        pairs = [(requests.get(bytes.fromhex(entry["request_id"] or "")), entry["events"]) for entry in receipts]
        time_ms = validator.fetch_json(f"/v1/blocks/{height}")["header"]["time_ms"]
        yield height, time_ms, [pair for pair in pairs if pair[0] is not None]


def check_block_order(block, time_ms, receipts, injector):
    """A block sorts each session's requests, so none is skipped only because a later one is listed first."""
    for listed in injector.requests.values():
        if listed.signature not in block or listed.expiry_ms < time_ms:
            continue
        for executed, events in (pair for pair in receipts if pair[0].number > 0):
            is_passed = listed.after <= int(events[-1]["previous_number"]) < listed.number < executed.number
            assert not (is_passed and listed.nonce == executed.nonce), f"block: {executed} superseded {listed}"


def check_chain(validator, key, injector, report_lists):
    executions, paid_amount, placed_count = [], 0, 0
    for height, time_ms, receipts in fetch_blocks(validator, injector.requests):
        with urllib.request.urlopen(f"{validator.api_url}/v1/blocks/{height}/requests?format=binary") as response:
            check_block_order(response.read(), time_ms, receipts, injector)
        for request, events in receipts:
            executions.append(Execution(request, time_ms))
            paid_amount += sum(event["amount"] for event in events if event["type"] in ("withdrawn", "transferred"))
            placed_count += sum(event["type"] == "order_placed" for event in events)
    assert placed_count > 0
    positions = [set().union(*(report.positions for report in reports)) for reports in report_lists]
    for request in (entry.request for entry in executions if entry.request.actions):
        assert any(request.position in entry for entry in positions), f"{request} belongs to no report"
    for reports, client_positions in zip(report_lists, positions, strict=True):
        check_request_order(reports, [entry for entry in executions if entry.request.position in client_positions])
    assert validator.fetch_json(f"/v1/accounts/{key.public_key.hex()}")["collateral"] == 10**12 - paid_amount < 10**12


def is_exposed_to_a_fault(report, injector):
    """True if the thief has taken its number, or a proxy has lost its last version with all of its actions."""
    versions = [
        entry
        for entry in injector.requests.values()
        if entry.position in report.positions and entry.actions == report.actions
    ]
    return report.min_deadline_ms == 0 or (bool(versions) and versions[-1].signature in injector.lost_signatures)


@pytest.mark.parametrize("seed", range(int(os.environ.get("FURROW_SEED_COUNT", 2))))
@pytest.mark.parametrize("interface", ["python", "cpp"])
@pytest.mark.parametrize("fault_rate", FAULT_RATES)
def test_requests_take_effect_in_order(
    shared_localnet, client, key, unused_keys, tmp_path, interface, seed, fault_rate
):
    weights, max_delay_s, min_delivered_ratio = FAULT_RATES[fault_rate]
    injector, generator = FaultInjector(seed, client.chain_id, weights, max_delay_s), random.Random(seed)
    proxies = [UnreliableProxy(injector) for _ in range(4)]
    keys = [key, *(furrow.generate_key().as_trade_key(key.public_key) for _ in range(2))]
    additions = client.execute_actions(*(furrow.AddTradeKey(entry.public_key) for entry in keys[1:]))
    shared_localnet.wait_until_ready(additions.raise_for_rejection().height)

    async def run_scenario(other):
        endpoints, genesis_file = [proxy.url for proxy in proxies], shared_localnet.genesis_file
        options = {"generator": generator, "requests": injector.requests, "lifetime_ms": MAX_LIFETIME_MS // 2}
        driver = await start_driver(interface, other, keys, endpoints, genesis_file, tmp_path, **options)
        scenario = Scenario(driver, injector, generator, unused_keys[0].public_key)
        try:
            await scenario.run_phases(client, keys[STOLEN_KEY_INDEX])
        finally:
            await driver.close()
        await asyncio.gather(*injector.tasks, return_exceptions=True)
        return scenario.reports, list(scenario.reports_by_client.values())

    reports, report_lists = run_with_proxies(shared_localnet, key, proxies, run_scenario)
    check_chain(shared_localnet.validators[0], key, injector, report_lists)
    account = client.fetch_account()
    assert (account.open_order_count, account.trade_keys) == (0, [keys[TRADE_KEY_INDEX].public_key])
    claim_counts = Counter(report.has_executed for report in reports)
    print(f"claims {claim_counts}, {len(injector.requests)} versions, faults {injector.fault_counts}")
    # Any later request may supersede a lost one, and the timing decides which versions are lost.
    delivered = [bool(report.has_executed) for report in reports if not is_exposed_to_a_fault(report, injector)]
    print(f"{sum(delivered)} of {len(delivered)} delivered requests executed")
    assert sum(delivered) > min_delivered_ratio * len(delivered)
    assert claim_counts[True] > len(reports) / 4 and claim_counts[False] > 0
    assert injector.fault_counts.keys() == FAULT_WEIGHTS.keys()


def draw_command(generator, index, recipient):
    """Returns an action, and the equivalent arguments of `furrow order`."""
    market, cancelled_id = generator.randrange(2), generator.randint(max(1, index - 5), index)
    order = ["place", "--market", market, "--side", "buy", "--price", 990, "--quantity", 1, "--id", index]
    choices = [
        (make_bid(market, index), order),
        (furrow.CancelOrder(cancelled_id), ["cancel", "--id", cancelled_id]),
        (furrow.CancelAll(), ["cancel", "--all"]),
        (furrow.CancelAllInMarket(market), ["cancel", "--all", "--market", market]),
        (furrow.Withdraw(index * 10**6), ["withdraw", "--amount", index]),
        (
            furrow.TransferToExistingAccount(recipient, index * 10**6),
            ["transfer", "--recipient", recipient.hex(), "--amount", index],
        ),
    ]
    return generator.choices(choices, [10, 2, 1, 1, 3, 3])[0]


async def run_commands(options, injector, generator, recipient):
    """A command starts once the session of the previous one has reached a proxy."""

    def list_nonces():
        return list(dict.fromkeys(request.nonce for request in injector.requests.values()))

    reports, processes = [], []
    for index in range(1, COMMAND_COUNT + 1):
        action, arguments = draw_command(generator, index, recipient)
        command = make_command("order", *arguments, *options)
        reports.append(Report([action], 0))
        processes.append(await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        await wait_for_condition(lambda: len(list_nonces()) == len(processes) or processes[-1].returncode is not None)
        assert len(list_nonces()) == len(processes), await processes[-1].communicate()
    for report, process, nonce in zip(reports, processes, list_nonces(), strict=True):
        output, errors = await process.communicate()
        report.positions = {request.position for request in injector.requests.values() if request.nonce == nonce}
        if b'"committed"' in output:
            report.has_executed = True
        else:
            assert process.returncode != 0
            report.has_executed = None if b"may have executed" in errors else False
    return reports


@pytest.mark.parametrize("seed", range(3))
def test_reports_of_commands_agree_with_the_chain(shared_localnet, client, key, unused_keys, tmp_path, seed):
    injector = FaultInjector(seed, client.chain_id)
    proxies = [UnreliableProxy(injector) for _ in range(4)]
    key.save_file(tmp_path / "trader.key")

    async def run_scenario(_client):
        options = ["--endpoints", ",".join(proxy.url for proxy in proxies), "--genesis", shared_localnet.genesis_file]
        options += ["--key", tmp_path / "trader.key", "--lifetime-ms", MAX_LIFETIME_MS // 2, "--json"]
        reports = await run_commands(options, injector, random.Random(seed), unused_keys[0].public_key)
        await asyncio.gather(*injector.tasks, return_exceptions=True)
        return reports

    reports = run_with_proxies(shared_localnet, key, proxies, run_scenario)
    # Concurrent commands are separate clients.
    check_chain(shared_localnet.validators[0], key, injector, [[report] for report in reports])
    assert injector.fault_counts.keys() == FAULT_WEIGHTS.keys()
