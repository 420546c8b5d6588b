"""The Python client confirms changing state despite a false endpoint, and stays available without a confirmation."""

import asyncio
import contextlib
import itertools
import json
import time
import types

import pytest
from aiohttp import web

import furrow
from furrow import height_search, monitor, transport
from localnet import TIMEOUT_S, ExitCode, wait_until
from python_client_support import (
    EXAMPLE_ENVIRONMENT,
    Proxy,
    QueryProxy,
    collect_events_through,
    create_funded_keys,
    list_endpoints,
    make_example_command,
    make_trade,
    run_with_proxies,
)


@pytest.fixture
def disable_overdue_timeout(monkeypatch):
    monkeypatch.setattr(transport, "MIN_RESPONSE_TIMEOUT_S", TIMEOUT_S)


class EndlessResponseProxy(Proxy):
    async def handle_query(self, request):
        if not request.path.startswith("/v1/accounts/"):
            return await super().handle_query(request)
        response = web.StreamResponse()
        await response.prepare(request)
        with contextlib.suppress(ConnectionError):
            while True:
                await response.write(b" ")
                await asyncio.sleep(0.1)
        return response


def make_editing_proxy(**members):
    """Replaces the members that a response has. An iterator supplies a new value for each response."""

    def replace_members(_path, body):
        for name in members.keys() & body.keys():
            body[name] = next(members[name]) if isinstance(members[name], itertools.count) else members[name]

    return QueryProxy(replace_members)


@pytest.mark.parametrize("false_height", [1, 2**40])
def test_height_of_a_confirmed_answer_is_confirmed(shared_localnet, client, key, false_height):
    min_height = client.execute_actions(furrow.PlaceOrder(0, "buy", 99_000, 100, 1)).height
    shared_localnet.wait_until_ready(min_height)
    proxies = [Proxy(), make_editing_proxy(height=false_height), Proxy(), Proxy()]
    orders = run_with_proxies(shared_localnet, key, proxies, furrow.Client.fetch_open_orders)
    assert orders.is_confirmed
    assert min_height <= orders.height < 2**40


@pytest.mark.parametrize("false_index", [0, 1])
def test_allowance_of_a_confirmed_account_is_confirmed(shared_localnet, client, key, false_index):
    proxies = [Proxy(), Proxy(), Proxy()]
    proxies.insert(false_index, make_editing_proxy(remaining_allowance=1))
    account = run_with_proxies(shared_localnet, key, proxies, furrow.Client.fetch_account)
    assert account.remaining_allowance > 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="state has no proof, and no query selects its height")
def test_false_endpoint_cannot_falsify_a_list_that_changes_in_every_block(shared_localnet, key):
    quantities = itertools.count(1)

    def make_proxy(price):
        return QueryProxy(
            lambda _path, body: body.update(bids=[{"price": price, "quantity": next(quantities), "order_count": 1}])
        )

    proxies = [make_proxy(price) for price in (108_000, 99_000, 99_000, 99_000)]
    assert run_with_proxies(shared_localnet, key, proxies, lambda client: client.fetch_book(0)).bids[0].price == 99_000


@pytest.mark.usefixtures("disable_overdue_timeout")
@pytest.mark.parametrize("false_index", [1, 2])
def test_standby_endpoint_cannot_replace_an_unconfirmed_account(shared_localnet, client, key, false_index):
    proxies = [make_editing_proxy(equity=value, last_sequence=value) for value in (1, 3)]
    proxies.insert(false_index, make_editing_proxy(equity=3, last_sequence=2, collateral=7))
    account = run_with_proxies(shared_localnet, key, proxies, furrow.Client.fetch_account)
    assert (account.equity, account.collateral) == (1, client.fetch_account().collateral)


def test_reported_halt_does_not_confirm_state_below_a_provable_height(shared_localnet, client, key):
    height = client.execute_actions(furrow.PlaceOrder(0, "buy", 99_000, 100, 1)).height
    shared_localnet.wait_until_ready(max(height, 10))
    members = {"committed_height": 1, "height": 1, "last_commit_age_ms": 12_000, "refusal": "no_quorum", "orders": []}
    proxies = [Proxy(), make_editing_proxy(**members), make_editing_proxy(**members)]
    assert len(run_with_proxies(shared_localnet, key, proxies, furrow.Client.fetch_open_orders)) == 1


def halt_chain(localnet):
    for validator in localnet.validators[2:]:
        validator.kill_process()
    wait_until(lambda: localnet.validators[0].fetch_json("/v1/status")["last_commit_age_ms"] > 4000, "commits stop")


def test_single_endpoint_answers_during_a_halt(localnet):
    (key,) = create_funded_keys(localnet, 1)
    halt_chain(localnet)
    assert "has halted" in localnet.run_client("markets", "--endpoints", list_endpoints(localnet)[0]).stderr
    with furrow.BlockingClient(list_endpoints(localnet)[:1], localnet.genesis_file, key) as client:
        account = client.fetch_account()
        assert account.collateral == client.collateral.to_units(1_000_000)
        assert not account.is_confirmed and not account.confirmed_fields


def test_halted_chain_reports_an_absent_order(localnet):
    (key,) = create_funded_keys(localnet, 1)
    halt_chain(localnet)
    localnet.run_client("order", "status", "--order-id", 7, expected_exit_code=ExitCode.FAILURE)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        assert client.fetch_order(7) is None
        assert client.fetch_account(bytes(32)) is None


def test_endless_response_does_not_block_a_query_during_a_halt(localnet):
    (key,) = create_funded_keys(localnet, 1)
    halt_chain(localnet)
    proxies = [Proxy(), Proxy(), Proxy(), Proxy(), EndlessResponseProxy()]
    assert run_with_proxies(localnet, key, proxies, furrow.Client.fetch_account).is_confirmed


def test_fallback_does_not_restart_the_timeouts_of_silent_endpoints():
    transport = types.SimpleNamespace(endpoints=["a"], agreement_count=1, settings=furrow.Settings())
    previous = furrow.poll.Poll(transport, None, 1)
    previous._first_request_times["a"] = time.monotonic() - 4
    assert furrow.poll.Poll(transport, None, 1, previous).has_only_overdue_requests()


def test_endless_response_of_the_only_standby_does_not_block_a_query(shared_localnet, key):
    proxies = [Proxy(), EndlessResponseProxy()]
    assert run_with_proxies(shared_localnet, key, proxies, furrow.Client.fetch_account, query_timeout_s=8)


def test_query_timeout_includes_the_refresh_of_the_head(shared_localnet, key, monkeypatch):
    monkeypatch.setattr(monitor.ChainMonitor, "refresh_head", lambda _monitor: asyncio.Future())

    def fetch_account(client):
        return asyncio.wait_for(client.fetch_account(), 10)

    with pytest.raises(furrow.UnavailableError, match="query_timeout_s"):
        run_with_proxies(shared_localnet, key, [EndlessResponseProxy()], fetch_account, query_timeout_s=0.2)


def test_error_for_an_unknown_parameter_names_the_upgrade(shared_localnet, key):
    def reject_parameter(path, _body):
        return web.json_response({"message": 'unknown field "events"'}, status=400) if "events=" in path else None

    proxies = [QueryProxy(reject_parameter)]
    with pytest.raises(furrow.UnavailableError, match=r"events.*upgrade the node"):
        run_with_proxies(shared_localnet, key, proxies, lambda client: anext(client.iterate_fills()), query_timeout_s=4)


def test_query_of_changing_state_does_not_wait_for_a_paused_endpoint(shared_localnet, key):
    class PausedProxy(Proxy):
        async def handle_query(self, request):
            await asyncio.Future()

    open_interests = itertools.count()
    proxies = [
        make_editing_proxy(open_interest=open_interests),
        make_editing_proxy(open_interest=open_interests),
        PausedProxy(),
    ]
    # A query that waits for `failover_timeout_s` ends with UnavailableError.
    settings = {"failover_timeout_s": TIMEOUT_S, "query_timeout_s": TIMEOUT_S / 2}
    state = run_with_proxies(shared_localnet, key, proxies, lambda client: client.fetch_market(0), **settings)
    assert "mark_price" in state.confirmed_fields
    assert "open_interest" not in state.confirmed_fields


def test_query_does_not_wait_for_a_standby_that_refuses_it(shared_localnet, key):
    proxies = [Proxy(), QueryProxy(lambda path, _body: None if path == "/v1/status" else web.Response(status=503))]
    settings = {"failover_timeout_s": TIMEOUT_S, "query_timeout_s": TIMEOUT_S / 2}
    state = run_with_proxies(shared_localnet, key, proxies, lambda client: client.fetch_market(0), **settings)
    assert not state.is_confirmed


def test_market_maker_quotes_while_the_open_interest_changes(shared_localnet, key, tmp_path):
    key.save_file(tmp_path / "maker.key")
    open_interests = itertools.count()
    proxies = [make_editing_proxy(open_interest=open_interests) for _ in range(4)]

    async def read_first_line(_client):
        command = make_example_command("market_maker.py", shared_localnet, tmp_path / "maker.key", "--market=M1-PERP")
        command[2] = ",".join(proxy.url for proxy in proxies)
        pipes = {"stdout": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.STDOUT}
        maker = await asyncio.create_subprocess_exec(*command, env=EXAMPLE_ENVIRONMENT, **pipes)
        try:
            return await anext(line async for line in maker.stdout if b"mark_price" in line or line.startswith(b"{"))
        finally:
            maker.kill()
            await maker.wait()

    line = run_with_proxies(shared_localnet, key, proxies, read_first_line)
    assert b"mark_price" not in line
    assert json.loads(line)["type"] == "quote"


def test_false_endpoint_cannot_empty_the_fills_of_an_account_that_trades(shared_localnet, client, key, unused_keys):
    taker = unused_keys.pop()
    heights = [make_trade(client, taker, 2).height for _ in range(3)]
    shared_localnet.wait_until_ready(heights[-1])
    proxies = [make_editing_proxy(last_fill_height=0, blocks=[], next_cursor=None)]
    proxies += [make_editing_proxy(last_fill_height=height) for height in heights]

    async def list_heights(other):
        return [block.height async for block in other.iterate_fills()]

    assert run_with_proxies(shared_localnet, key, proxies, list_heights) == heights[::-1]


def test_proven_event_disproves_the_cursor_of_an_unconfirmed_account(client):
    account = client.fetch_account()
    account.is_confirmed = False
    result = client.execute_actions(furrow.Withdraw(1), furrow.Withdraw(2))

    def read_events():
        return next(
            update.events for update in client.stream_account(furrow.make_account_cursor(account)) if update.events
        )

    assert read_events() == result.events
    account.last_sequence += 1
    with pytest.raises(furrow.StreamError, match="false state"):
        read_events()


def test_stream_of_a_client_with_a_fast_clock_starts_at_the_call(
    shared_localnet, client, key, unused_keys, monkeypatch
):
    clock = types.SimpleNamespace(time_ns=lambda: time.time_ns() + 60 * 10**9, monotonic=time.monotonic)
    monkeypatch.setattr(height_search, "time", clock)

    async def run_scenario(other):
        updates = other.stream_trades(3)
        result = await asyncio.to_thread(make_trade, client, unused_keys.pop(), 3)
        await asyncio.to_thread(shared_localnet.wait_until_ready, result.height)
        assert await collect_events_through(updates, result.height) == result.events[:1]

    run_with_proxies(shared_localnet, key, [Proxy() for _ in range(4)], run_scenario)


def test_concurrent_queries_share_a_limit_on_requests(shared_localnet, key, monkeypatch):
    monkeypatch.setattr("furrow.transport.MAX_CONCURRENT_QUERY_REQUESTS", 8, raising=False)
    monkeypatch.setattr("furrow.query.MAX_CAPACITY_HOLD_S", TIMEOUT_S, raising=False)
    started_paths, finished_depths, open_counts = set(), [], []

    def count_queries(path, _body):
        if "/book" in path:
            started_paths.add(path)
            open_counts.append(len(started_paths) - len(finished_depths))

    async def run_scenario(client):
        async def fetch_book(depth):
            await client.fetch_book(0, depth)
            finished_depths.append(depth)

        await asyncio.gather(*map(fetch_book, range(1, 51)))

    run_with_proxies(shared_localnet, key, [QueryProxy(count_queries) for _ in range(4)], run_scenario)
    assert max(open_counts) <= 4


def test_query_takes_one_answer_if_concurrent_downloads_are_too_slow(shared_localnet, key):
    download_starts = []

    class SharedLinkProxy(EndlessResponseProxy):
        """The first downloads never end. One that starts after the client has abandoned them does."""

        async def handle_query(self, request):
            if request.path.startswith("/v1/accounts/") and self not in download_starts:
                download_starts.append(self)
                return await super().handle_query(request)
            return await Proxy.handle_query(self, request)

    account = run_with_proxies(shared_localnet, key, [SharedLinkProxy() for _ in range(4)], furrow.Client.fetch_account)
    assert not account.is_confirmed


def test_stream_starts_while_the_standby_endpoint_is_silent(localnet, monkeypatch):
    monkeypatch.setattr(monitor, "IDLE_TIMEOUT_S", 0)  # The probes have stopped, as after a long outage.
    localnet.validators[1].pause_process()
    settings = furrow.Settings(failover_timeout_s=5)  # Each refresh of the head takes longer than it stays recent.
    with furrow.BlockingClient(list_endpoints(localnet)[:2], localnet.genesis_file, settings=settings) as client:
        assert client.stream_trades().read_update(TIMEOUT_S).events == []


def test_query_that_gets_no_capacity_takes_one_answer(shared_localnet, key):
    async def fetch_account(client):
        client._transport.query_capacity = asyncio.Semaphore(0)
        return await client.fetch_account()

    assert not run_with_proxies(
        shared_localnet, key, [Proxy(), Proxy()], fetch_account, query_timeout_s=15
    ).is_confirmed


def test_streams_share_the_search_for_their_start(shared_localnet, key, monkeypatch):
    paths, find_record = [], furrow.queries.QueryRunner.find_record

    def record_path(runner, path, *arguments, **options):
        paths.append(path)
        return find_record(runner, path, *arguments, **options)

    async def run_scenario(client):
        streams = [client.stream_prices(market) for market in range(8)]
        # This blocks the event loop, so the head at the time of the calls is unknown.
        shared_localnet.wait_until_ready(
            shared_localnet.validators[0].fetch_json("/v1/status")["committed_height"] + 20
        )
        await asyncio.gather(*map(anext, streams))

    monkeypatch.setattr(furrow.queries.QueryRunner, "find_record", record_path)
    run_with_proxies(shared_localnet, key, [Proxy() for _ in range(4)], run_scenario)
    assert 0 < len(paths) == len(set(paths))


def test_stream_starts_without_the_standby_endpoint(localnet):
    key, taker = create_funded_keys(localnet, 2)
    localnet.validators[1].kill_process()
    with furrow.BlockingClient(list_endpoints(localnet)[:2], localnet.genesis_file, key) as client:
        updates = client.stream_trades(0)
        expected = make_trade(client, taker, 0).events[:1]
        while not (events := updates.read_update(TIMEOUT_S).events):
            pass
        assert events == expected
