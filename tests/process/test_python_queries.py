"""The Python client's queries return no false, old or foreign state, and find the history that an endpoint has."""

import asyncio
import json
import os
import signal
import subprocess
import time

import pytest
from aiohttp import web

import furrow
from localnet import TIMEOUT_S, wait_until
from python_client_support import (
    EXAMPLE_ENVIRONMENT,
    Proxy,
    QueryProxy,
    create_funded_keys,
    decode_request,
    list_endpoints,
    make_example_command,
    make_trade,
    run_behind_proxy,
    run_with_proxies,
    wait_for_condition,
)

STATE_MARKET, EXAMPLE_MARKET, CURSOR_MARKET, SLOW_MARKET, ARCHIVE_MARKET, ORACLE_MARKET = range(6)


def falsify_state(_path, body):
    for name in ("mark_price", "collateral", "last_sequence", "filled_quantity"):
        if name in body:
            body[name] += 9_000
    for name in ("orders", "blocks", "bids"):
        if name in body:
            body.update({name: [], "next_cursor": None})


def test_false_endpoint_changes_no_answer(shared_localnet, client, key, unused_keys):
    make_trade(client, unused_keys.pop(), STATE_MARKET)
    shared_localnet.wait_until_ready(client.execute_actions(furrow.PlaceOrder(0, "buy", 99_000, 100, 1)).height)

    async def read_state(other):
        account = await other.fetch_account()
        return [
            (account.collateral, account.last_sequence),
            (await other.fetch_market(STATE_MARKET)).mark_price,
            (await other.fetch_book(STATE_MARKET)).bids,
            await other.fetch_open_orders(),
            await other.fetch_order(1),
            [block async for block in other.iterate_trades(STATE_MARKET)],
            [block async for block in other.iterate_fills()],
        ]

    expected = run_behind_proxy(shared_localnet, key, Proxy(), read_state)
    assert all(expected)
    assert run_behind_proxy(shared_localnet, key, QueryProxy(falsify_state), read_state) == expected


def test_market_maker_quotes_around_the_confirmed_mark_price(shared_localnet, key, tmp_path):
    key.save_file(tmp_path / "maker.key")
    proxy = QueryProxy(falsify_state)

    async def read_quotes(client):
        command = make_example_command("market_maker.py", shared_localnet, tmp_path / "maker.key")
        command[2] = ",".join([proxy.url, *list_endpoints(shared_localnet)[1:]])
        command += ["--market", f"M{EXAMPLE_MARKET}-PERP", "--interval-s", str(TIMEOUT_S)]
        with subprocess.Popen(command, env=EXAMPLE_ENVIRONMENT, stdout=subprocess.PIPE) as maker:
            try:
                shared_localnet.wait_until_ready(json.loads(await asyncio.to_thread(maker.stdout.readline))["height"])
            finally:
                maker.kill()

    run_behind_proxy(shared_localnet, key, proxy, read_quotes)
    book = shared_localnet.validators[0].fetch_json(f"/v1/markets/{EXAMPLE_MARKET}/book")
    assert [level["price"] for level in book["bids"] + book["asks"]] == [99_950, 100_050]


def fetch_changing_account(localnet, key):
    """The first endpoint lies, and the `equity` differs in every answer."""
    equities = iter(range(10**6))

    def change_equity(_path, body):
        body["equity"] = next(equities)

    def falsify_and_change(path, body):
        falsify_state(path, body)
        change_equity(path, body)
        body["height"] = 2**40

    proxies = [QueryProxy(falsify_and_change), *(QueryProxy(change_equity) for _ in range(3))]
    return run_with_proxies(localnet, key, proxies, furrow.Client.fetch_account, failover_timeout_s=TIMEOUT_S)


def test_state_that_changes_too_fast_is_marked_as_unconfirmed(shared_localnet, client, key):
    assert client.fetch_account().is_confirmed
    account = fetch_changing_account(shared_localnet, key)
    assert not account.is_confirmed
    assert "collateral" not in account.confirmed_fields or account.collateral == client.fetch_account().collateral


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unconfirmed answer is that of the first endpoint")
def test_false_endpoint_cannot_falsify_a_number_in_state_that_changes_in_every_block(shared_localnet, client, key):
    assert fetch_changing_account(shared_localnet, key).collateral == client.fetch_account().collateral


@pytest.mark.parametrize("has_recovered", [False, True])
def test_stalled_state_is_not_returned_after_a_concurrent_status_change(shared_localnet, client, key, has_recovered):
    class StalledProxy(QueryProxy):
        """While its first answer of stalled state is in flight, it fails another call or reports its recovery."""

        user = None
        has_answered = False

        async def handle_query(self, request):
            response = await super().handle_query(request)
            if "allow_stalled" in request.query and not self.has_answered:
                self.has_answered = True
                if has_recovered:
                    await self.user._transport.fetch_status(self.url)
                else:
                    self.user._transport.record_failure(self.url, ConnectionError("no_quorum"))
            return response

    def freeze_state(path, body):
        if not proxy.has_answered:
            body.update({"last_commit_age_ms": 12_000} if path == "/v1/status" else {"collateral": 1})

    def fetch_account(other):
        proxy.user = other
        return other.fetch_account()

    account = run_with_proxies(shared_localnet, key, [proxy := StalledProxy(freeze_state)], fetch_account)
    assert account.collateral == client.fetch_account().collateral


@pytest.mark.parametrize("honest_endpoint_count", [0, 3])
def test_state_of_an_isolated_validator_is_not_returned(shared_localnet, client, key, honest_endpoint_count):
    def freeze_state(path, body):
        body.update({"last_commit_age_ms": 12_000} if path == "/v1/status" else {"collateral": 1})

    def fetch_account():
        settings = {"max_faulty_endpoints": 0, "query_timeout_s": TIMEOUT_S if honest_endpoint_count else 1}
        proxy = QueryProxy(freeze_state)
        return run_behind_proxy(
            shared_localnet, key, proxy, furrow.Client.fetch_account, honest_endpoint_count, **settings
        )

    if honest_endpoint_count:
        assert fetch_account().collateral == client.fetch_account().collateral
    else:
        with pytest.raises(furrow.UnavailableError):
            fetch_account()


def test_state_of_a_halted_chain_is_returned(localnet):
    (key,) = create_funded_keys(localnet, 1)
    for validator in localnet.validators[:2]:
        validator.kill_process()
    for validator in localnet.validators[2:]:
        wait_until(lambda node=validator: node.fetch_json("/v1/status")["refusal"] == "no_quorum", "orders are refused")
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        assert client.fetch_account().collateral == client.collateral.to_units(1_000_000)


def test_chain_id_is_checked_again_for_a_new_connection(shared_localnet, key, monkeypatch):
    def close_connection(_path, body):
        response = web.json_response(body | replaced_fields if "chain_id" in body else body)
        response.force_close()
        return response

    async def run_scenario(client):
        await client.fetch_account()
        replaced_fields["chain_id"] = "00" * 32
        with pytest.raises(furrow.ConfigurationError, match="reports chain_id"):
            await client.fetch_account()

    replaced_fields = {}
    monkeypatch.setattr("furrow.transport.STATUS_LIFETIME_S", TIMEOUT_S)
    run_with_proxies(shared_localnet, key, [QueryProxy(close_connection) for _ in range(4)], run_scenario)


def test_chain_id_is_checked_again_after_an_idle_time(shared_localnet, key):
    async def run_scenario(client):
        await client.fetch_account()
        for proxy in proxies:
            proxy.filter_body = lambda _path, body: body.update(chain_id="00" * 32)
        await asyncio.sleep(0.5)
        with pytest.raises(furrow.ConfigurationError, match="reports chain_id"):
            await client.fetch_account()

    proxies = [QueryProxy(lambda _path, _body: None) for _ in range(4)]
    run_with_proxies(shared_localnet, key, proxies, run_scenario)


@pytest.mark.parametrize("honest_endpoint_count", [0, 3])
def test_endless_empty_pages_do_not_hang_market_history(
    shared_localnet, client, key, unused_keys, honest_endpoint_count
):
    result, cursors = make_trade(client, unused_keys.pop(), CURSOR_MARKET), iter(range(2**62, 0, -1))
    shared_localnet.wait_until_ready(result.height)

    def replace_page(path, _body):
        page = {"height": 2**62, "blocks": [], "next_cursor": next(cursors)}
        return web.json_response(page) if "/trades" in path else None

    proxy = QueryProxy(replace_page)

    def read_block(**settings):
        def read_first_block(other):
            return anext(other.iterate_trades(CURSOR_MARKET))

        return run_behind_proxy(shared_localnet, key, proxy, read_first_block, honest_endpoint_count, **settings)

    if honest_endpoint_count:
        assert read_block().events == result.events[:1]
    else:
        with pytest.raises(furrow.UnavailableError):
            read_block(query_timeout_s=1)


def test_history_query_waits_for_an_archive_that_is_behind(shared_localnet, client, key, unused_keys):
    result, stale_answers = make_trade(client, unused_keys.pop(), ARCHIVE_MARKET), [0] * 3

    def report_pruned(path, _body):
        return web.Response(status=410) if "/fills" in path else None

    def report_old_height(path, body):
        if "/fills" in path and stale_answers:
            body["height"] = stale_answers.pop()

    async def read_fills(other):
        await other.execute_actions(furrow.CancelAll())
        return (await anext(other.iterate_fills())).fills

    proxies = [*(QueryProxy(report_pruned) for _ in range(3)), QueryProxy(report_old_height)]
    assert run_with_proxies(shared_localnet, key, proxies, read_fills) == result.events[:1]


def test_page_that_arrives_for_longer_than_the_failover_timeout_is_read(shared_localnet, client, key, unused_keys):
    result = make_trade(client, unused_keys.pop(), SLOW_MARKET)
    shared_localnet.wait_until_ready(result.height)

    class SlowProxy(Proxy):
        async def handle_query(self, request):
            whole = await super().handle_query(request)
            if "/fills" not in request.path:
                return whole
            await (response := web.StreamResponse()).prepare(request)
            for chunk in [b" "] * 40 + [whole.body]:
                await response.write(chunk)
                await asyncio.sleep(0.1)
            return response

    block = run_with_proxies(shared_localnet, key, [SlowProxy()], lambda other: anext(other.iterate_fills()))
    assert block.fills == result.events[:1]


@pytest.mark.parametrize("is_paused", [True, False], ids=["paused_process", "incomplete_line"])
def test_oracle_publisher_dates_a_line_from_before_its_delay(shared_localnet, key, is_paused):
    publish_times_ms = {}

    class RecordingProxy(Proxy):
        async def forward_client_frame(self, frame, upstream, socket):
            for encoded in getattr(frame, "requests", ()):
                (action,) = decode_request(bytes(32), encoded).actions
                publish_times_ms[action.prices[0].price] = action.publish_time_ms

    async def run_publisher(_client):
        key_file = shared_localnet.description["oracle_key_files"][0]
        command = make_example_command("oracle_publisher.py", shared_localnet, key_file)
        command[2] = proxy.url
        with subprocess.Popen(command, env=EXAMPLE_ENVIRONMENT, stdin=subprocess.PIPE, bufsize=0) as publisher:
            try:
                publisher.stdin.write(b'{"M0-PERP": 1000}\n')
                await wait_for_condition(lambda: publish_times_ms)
                if is_paused:
                    publisher.send_signal(signal.SIGSTOP)
                    os.waitpid(publisher.pid, os.WUNTRACED)
                publisher.stdin.write(b'{"M0-PERP": 1001}' + b"\n" * is_paused)
                await asyncio.sleep(1)
                resume_time_ms = time.time_ns() // 10**6
                publisher.send_signal(signal.SIGCONT)
                publisher.stdin.write(b"\n")
                await wait_for_condition(lambda: 100_100 in publish_times_ms)
                assert publish_times_ms[100_100] < resume_time_ms - 500
            finally:
                publisher.kill()

    run_with_proxies(shared_localnet, key, [proxy := RecordingProxy()], run_publisher)


def test_oracle_publisher_publishes_the_last_line_of_a_burst(shared_localnet, client):
    for last_price in range(1001, 1004):
        lines = [json.dumps({f"M{ORACLE_MARKET}-PERP": price}) for price in [1000] * 19 + [last_price]]
        for key_file in shared_localnet.description["oracle_key_files"]:
            command = make_example_command("oracle_publisher.py", shared_localnet, key_file)
            text = "\n".join([*lines[:9], *["[invalid"] * (last_price == 1003), *lines[9:]])
            process = subprocess.run(
                command, input=text, env=EXAMPLE_ENVIRONMENT, text=True, capture_output=True, timeout=TIMEOUT_S
            )
            assert process.returncode == (last_price == 1003), process.stderr
        client.execute_actions(furrow.CancelAll())
        assert client.fetch_market(ORACLE_MARKET).oracle_price == 100 * last_price
