"""One set of scenarios of isolated margin, for all three clients."""

import asyncio
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from aiohttp import web

import furrow
from account_readers import CLIENT_NAMES, ByteProxy, build_typescript_library
from furrow import frames
from localnet import TIMEOUT_S, make_command, wait_until
from python_client_support import decode_request, list_endpoints, run_with_proxies

DOLLAR = 10**6
LOTS = 10_000  # A quantity of 1.
TYPESCRIPT_PROGRAM = """
import { readFileSync } from "node:fs";
const { library, genesisFile, keyFile, calls, market, ...options } = JSON.parse(process.argv[1]);
const furrow = await import(library);
const genesis = furrow.parseGenesis(readFileSync(genesisFile, "utf8"));
const key = await furrow.Key.parseFile(readFileSync(keyFile, "utf8"));
const client = new furrow.Client({ ...options, genesis, key });
const startCall = (order) =>
  order
    ? client.openIsolatedPosition(market, order[0], order[1], { margin: order[2] })
    : client.closeIsolatedPosition(market);
try {
  await Promise.all(calls.map(startCall));
} catch (error) {
  console.log(error.name);
}
client.close();
"""


@pytest.fixture(scope="module")
def typescript_library(tmp_path_factory):
    return build_typescript_library(tmp_path_factory.mktemp("typescript"))


@pytest.fixture(scope="module", autouse=True)
def place_quotes(shared_localnet):
    key = furrow.load_key(shared_localnet.create_funded_key("maker", "10000000"))
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key) as client:
        quotes = (client.get_market(0).make_order(*order, "1000") for order in (("buy", "999"), ("sell", "1001")))
        client.execute_actions(*quotes).raise_for_rejection()


class Trader:
    """A call is None for a close, or an order's side, quantity and margin."""

    def __init__(self, client_name, localnet, key_file, library, observer):
        self.client_name, self.localnet, self.key_file, self.library = client_name, localnet, key_file, library
        self.observer, self.key = observer, furrow.load_key(key_file)
        self.subaccount_key = self.key.as_subaccount(furrow.FIRST_ISOLATED_SUBACCOUNT)
        self.endpoints, self.query_timeout_s, self.market = list_endpoints(localnet), 30, 0

    def run_calls(self, *calls):
        """Starts all calls at once. Returns the name of an error, or an empty string."""
        return getattr(self, f"_run_with_{self.client_name}")(calls)

    def fetch_subaccount(self):
        """Returns the size of its position and its equity in dollars."""
        self.observer.execute_actions(furrow.CancelAll())  # The observer's next proof is above this height.
        account = self.observer.fetch_account(self.subaccount_key.owner)
        return sum(position.size for position in account.positions), account.equity / DOLLAR

    def _run_with_python(self, calls):
        settings = furrow.Settings(query_timeout_s=self.query_timeout_s)
        with furrow.BlockingClient(self.endpoints, self.localnet.genesis_file, self.key, settings) as client:

            def run_call(order):
                if order is None:
                    return client.close_isolated_position(self.market)
                return client.open_isolated_position(self.market, order[0], order[1], margin=order[2])

            try:
                with ThreadPoolExecutor() as executor:
                    list(executor.map(run_call, calls))
            except furrow.FurrowError as error:
                return type(error).__name__
        return ""

    def _run_with_typescript(self, calls):
        options = {"library": self.library, "genesisFile": self.localnet.genesis_file, "keyFile": self.key_file}
        options |= {
            "market": self.market,
            "calls": calls,
            "endpoints": self.endpoints,
            "queryTimeoutMs": 1000 * self.query_timeout_s,
        }
        command = ["node", "--input-type=module", "--eval", TYPESCRIPT_PROGRAM, json.dumps(options, default=str)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_S, check=True).stdout.strip()

    def _run_with_command(self, calls):
        (order,) = calls
        arguments = ["close", "--isolated"]
        if order:
            arguments = ["market", "--side", order[0], "--quantity", order[1], "--isolated-margin", order[2]]
        arguments += ["--market", self.market, "--key", self.key_file, "--endpoints", ",".join(self.endpoints)]
        command = make_command("order", *arguments, "--genesis", self.localnet.genesis_file)
        exit_code = subprocess.run(command, timeout=TIMEOUT_S, check=False).returncode
        return {0: "", 10: "MarginTransferError"}.get(exit_code, f"exit code {exit_code}")


@pytest.fixture(params=CLIENT_NAMES)
def trader(request, shared_localnet, key_file, typescript_library, client):
    return Trader(request.param, shared_localnet, key_file, typescript_library, client)


def test_order_that_ends_the_position_returns_the_margin(trader):
    assert trader.run_calls(("buy", "1", "500")) == trader.run_calls(("sell", "1", "200")) == ""
    assert trader.fetch_subaccount() == (0, 0)


def test_new_position_holds_no_margin_of_one_that_another_order_ended(trader):
    assert trader.run_calls(("buy", "1", "5000")) == ""
    trader.observer.execute_actions(furrow.CancelAll())
    trader.observer.close_position(0, key=trader.subaccount_key)
    assert trader.run_calls(("buy", "1", "200")) == ""
    assert trader.fetch_subaccount() == (LOTS, pytest.approx(200, abs=2))


def test_reversal_holds_only_its_margin_and_only_an_increase_adds_margin(trader):
    assert trader.run_calls(("buy", "2", "3000")) == trader.run_calls(("buy", "1", "100")) == ""
    assert trader.run_calls(("sell", "2", "100")) == ""
    assert trader.run_calls(("buy", "500", "300")) != ""  # Its margin does not suffice.
    assert trader.fetch_subaccount() == (LOTS, pytest.approx(3100, abs=10))
    assert trader.run_calls(("sell", "2", "200")) == ""
    assert trader.fetch_subaccount() == (-LOTS, pytest.approx(200, abs=2))


def test_close_before_any_isolated_position_succeeds(trader):
    assert trader.run_calls(None) == ""


@pytest.mark.parametrize("trader", ["python", "typescript"], indirect=True)
def test_concurrent_calls_keep_each_others_margin(trader):
    assert trader.run_calls(*[("buy", "1", "200")] * 3) == ""
    assert trader.fetch_subaccount() == (3 * LOTS, pytest.approx(600, abs=6))


class QueryOutageProxy(ByteProxy):
    """Proves no account once the client has sent an order."""

    def __init__(self):
        super().__init__(self.refuse_query)
        self.has_order = False

    async def refuse_query(self, request):
        return web.Response(status=502) if self.has_order and "/accounts/" in request.path else None

    async def forward_client_frame(self, frame, upstream, socket):
        for request in getattr(frame, "requests", []):
            self.has_order |= isinstance(decode_request(bytes(32), request).actions[0], furrow.PlaceOrder)
        await super().forward_client_frame(frame, upstream, socket)


def test_failed_transfer_after_a_fill_reports_that_the_order_executed(trader, start_proxy):
    assert trader.run_calls(("buy", "1", "500")) == ""
    trader.endpoints, trader.query_timeout_s = [start_proxy(QueryOutageProxy())], 4
    assert trader.run_calls(None) == "MarginTransferError"
    assert trader.fetch_subaccount() == (0, pytest.approx(500, abs=5))
    trader.endpoints, trader.query_timeout_s = list_endpoints(trader.localnet), 30
    assert trader.run_calls(None) == ""
    assert trader.fetch_subaccount() == (0, 0)


class OrderRefusingProxy(ByteProxy):
    def __init__(self, chain_id):
        super().__init__(lambda request: asyncio.sleep(0))
        self.chain_id = chain_id

    async def forward_client_frame(self, frame, upstream, socket):
        for encoded in list(getattr(frame, "requests", ())):
            request = decode_request(self.chain_id, encoded)
            if furrow.PlaceOrder in map(type, request.actions):
                frame.requests.remove(encoded)
                await self.forward_server_frame(frames.RefusedFrame([request.request_id], "overloaded", 0, ""), socket)
        await super().forward_client_frame(frame, upstream, socket)


def test_refused_order_adds_no_margin(trader, start_proxy, client):
    assert trader.run_calls(("buy", "1", "200")) == ""
    trader.endpoints = [start_proxy(OrderRefusingProxy(client.chain_id), index) for index in range(4)]
    assert trader.run_calls(("buy", "1", "500")) != ""
    assert trader.fetch_subaccount() == (LOTS, pytest.approx(200, abs=2))


class OutcomeHidingProxy(ByteProxy):
    """Forwards an order, but no status from then until the client's next transfer."""

    def __init__(self):
        super().__init__(lambda request: asyncio.sleep(0))
        self.is_hiding = False

    async def forward_client_frame(self, frame, upstream, socket):
        for request in getattr(frame, "requests", []):
            action_types = set(map(type, decode_request(bytes(32), request).actions))
            self.is_hiding |= furrow.PlaceOrder in action_types
            self.is_hiding &= furrow.TransferToExistingAccount not in action_types
        await super().forward_client_frame(frame, upstream, socket)

    async def forward_server_frame(self, frame, socket):
        if not (self.is_hiding and hasattr(frame, "request_ids")):
            await super().forward_server_frame(frame, socket)


@pytest.mark.parametrize("trader", ["command"], indirect=True)
def test_order_with_an_unknown_outcome_keeps_its_margin(trader, start_proxy):
    assert trader.run_calls(("buy", "1", "200")) == ""
    trader.endpoints = [start_proxy(OutcomeHidingProxy())]
    assert trader.run_calls(("buy", "1", "500")) == "exit code 8"
    assert trader.fetch_subaccount()[1] == pytest.approx(700, abs=4)


class TransferRacingProxy(ByteProxy):
    """Calls `return_margin` before it forwards the first transfer."""

    def __init__(self, return_margin):
        super().__init__(lambda request: asyncio.sleep(0))
        self.return_margin, self.task = return_margin, None

    async def forward_client_frame(self, frame, upstream, socket):
        for request in getattr(frame, "requests", []):
            if furrow.TransferToExistingAccount in map(type, decode_request(bytes(32), request).actions):
                self.task = self.task or asyncio.create_task(asyncio.to_thread(self.return_margin))
                await asyncio.shield(self.task)
        await super().forward_client_frame(frame, upstream, socket)


def test_close_succeeds_if_another_close_returns_the_margin_first(trader, start_proxy, client):
    assert trader.run_calls(("buy", "1", "500")) == ""
    proxy = TransferRacingProxy(lambda: client.close_isolated_position(0, key=trader.key))
    trader.endpoints = [start_proxy(proxy)]
    assert trader.run_calls(None) == ""
    assert proxy.task.done() and trader.fetch_subaccount() == (0, 0)


class TransferHoldingProxy(ByteProxy):
    """Forwards no request until `is_released` is set."""

    def __init__(self):
        super().__init__(lambda request: asyncio.sleep(0))
        self.has_request, self.is_released = asyncio.Event(), asyncio.Event()

    async def forward_client_frame(self, frame, upstream, socket):
        if getattr(frame, "requests", None):
            self.has_request.set()
            await self.is_released.wait()
        await super().forward_client_frame(frame, upstream, socket)


def test_repeated_call_holds_no_margin_of_an_interrupted_transfer(shared_localnet, key):
    proxy = TransferHoldingProxy()

    async def open_twice(client):
        first_call = asyncio.create_task(client.open_isolated_position(0, "buy", "1", margin="200"))
        await proxy.has_request.wait()
        first_call.cancel()
        asyncio.get_running_loop().call_later(0.5, proxy.is_released.set)
        await client.open_isolated_position(0, "buy", "1", margin="200")
        return await client.fetch_account(key.as_subaccount(furrow.FIRST_ISOLATED_SUBACCOUNT).owner)

    assert run_with_proxies(shared_localnet, key, [proxy], open_twice).equity / DOLLAR == pytest.approx(200, abs=2)


@pytest.mark.parametrize(
    ("has_position", "next_call", "expected_equity"), [(True, "open", 400), (True, "close", 0), (False, "close", 0)]
)
def test_interrupted_transfer_returns(shared_localnet, client, key, has_position, next_call, expected_equity):
    proxy, subaccount_key = TransferHoldingProxy(), key.as_subaccount(furrow.FIRST_ISOLATED_SUBACCOUNT).owner
    if has_position:
        shared_localnet.wait_until_ready(client.open_isolated_position(0, "buy", "1", margin="200").result.height)

    async def interrupt_call(client):
        first_call = asyncio.create_task(client.open_isolated_position(0, "buy", "1", margin="200"))
        await proxy.has_request.wait()
        first_call.cancel()
        asyncio.get_running_loop().call_later(0.5, proxy.is_released.set)
        if next_call == "open":
            await client.open_isolated_position(0, "buy", "1", margin="200")
        else:
            await client.close_isolated_position(0)
        await client.execute_actions(furrow.CancelAll())  # It follows the interrupted transfer.
        return await client.fetch_account(subaccount_key)

    account = run_with_proxies(shared_localnet, key, [proxy], interrupt_call)
    assert account.equity / DOLLAR == pytest.approx(expected_equity, abs=4)


def publish_price(localnet, client, market, price):
    prices = furrow.UpdateOraclePrices(time.time_ns() // 10**6, [market.make_oracle_price(price)])
    for key_file in localnet.description["oracle_key_files"]:
        client.execute_actions(prices, key=furrow.load_key(key_file)).raise_for_rejection()
    wait_until(lambda: client.fetch_market(market).mark_price == prices.prices[0].price, "the mark price follows")


def test_failed_order_adds_no_margin_to_a_position_below_its_initial_margin(shared_localnet, trader, client):
    trader.market = 1 + CLIENT_NAMES.index(trader.client_name)
    trader.subaccount_key = trader.key.as_subaccount(furrow.FIRST_ISOLATED_SUBACCOUNT + trader.market)
    market = client.get_market(trader.market)
    maker_key = furrow.load_key(shared_localnet.create_funded_key(f"seller-{trader.market}", "10000"))
    client.execute_actions(market.make_order("sell", "1000", "1"), key=maker_key).raise_for_rejection()
    assert trader.run_calls(("buy", "1", "110")) == ""
    publish_price(shared_localnet, client, market, "980")
    size_and_equity = trader.fetch_subaccount()
    error = trader.run_calls(("buy", "1", "200"))
    assert trader.fetch_subaccount() == size_and_equity
    assert error == ("exit code 1" if trader.client_name == "command" else "InvalidInputError")

    client.execute_actions(furrow.Transfer(trader.subaccount_key.owner, 50 * DOLLAR)).raise_for_rejection()
    client.execute_actions(market.make_order("sell", "980", "1"), key=maker_key).raise_for_rejection()
    assert trader.run_calls(("buy", "1", "200")) == ""
    assert trader.fetch_subaccount()[0] == 2 * LOTS


class PriceMovingProxy(ByteProxy):
    """Calls `move_price` before it forwards the first request."""

    def __init__(self, move_price):
        super().__init__(lambda request: asyncio.sleep(0))
        self.move_price, self.task = move_price, None

    async def forward_client_frame(self, frame, upstream, socket):
        if getattr(frame, "requests", None):
            self.task = self.task or asyncio.create_task(asyncio.to_thread(self.move_price))
            await asyncio.shield(self.task)
        await super().forward_client_frame(frame, upstream, socket)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the withdrawable amount can return")
def test_failed_order_adds_no_margin_if_the_price_moves_meanwhile(shared_localnet, trader, client, start_proxy):
    trader.market = 7
    trader.subaccount_key = trader.key.as_subaccount(furrow.FIRST_ISOLATED_SUBACCOUNT + trader.market)
    market = client.get_market(trader.market)
    publish_price(shared_localnet, client, market, "1000")
    maker_key = furrow.load_key(shared_localnet.create_funded_key(f"seller-{trader.client_name}", "10000"))
    client.execute_actions(market.make_order("sell", "1000", "1"), key=maker_key).raise_for_rejection()
    assert trader.run_calls(("buy", "1", "110")) == ""
    size, equity = trader.fetch_subaccount()
    trader.endpoints = [start_proxy(PriceMovingProxy(lambda: publish_price(shared_localnet, client, market, "980")))]
    trader.run_calls(("buy", "1", "200"))  # The book is empty.
    new_size, new_equity = trader.fetch_subaccount()
    assert new_size == size and new_equity <= 99  # At most the initial margin of 98 remains.
    if (added_margin := new_equity - (equity - 20)) > 1:
        pytest.fail(f"the failed order has added a margin of {added_margin}")


def test_position_below_its_initial_margin_is_reduced_without_a_transfer(shared_localnet, trader, client):
    trader.market = 4 + CLIENT_NAMES.index(trader.client_name)
    trader.subaccount_key = trader.key.as_subaccount(furrow.FIRST_ISOLATED_SUBACCOUNT + trader.market)
    market = client.get_market(trader.market)
    maker_key = furrow.load_key(shared_localnet.create_funded_key(f"buyer-{trader.market}", "10000"))
    client.execute_actions(market.make_order("buy", "1000", "1"), key=maker_key).raise_for_rejection()
    assert trader.run_calls(("sell", "1", "110")) == ""
    publish_price(shared_localnet, client, market, "1020")
    size_and_equity = trader.fetch_subaccount()
    assert trader.run_calls(("buy", "0.5", "200")) != ""  # The book is empty.
    client.execute_actions(market.make_order("sell", "1020", "2"), key=maker_key).raise_for_rejection()
    assert trader.run_calls(("buy", "1.5", "200")) != ""  # A reversal needs margin.
    assert trader.fetch_subaccount() == size_and_equity
    assert trader.run_calls(("buy", "0.05", "200")) == ""
    assert trader.fetch_subaccount() == (-0.95 * LOTS, pytest.approx(size_and_equity[1], abs=1))
    assert trader.run_calls(("buy", "0.95", "200")) == ""
    assert trader.fetch_subaccount() == (0, 0)
