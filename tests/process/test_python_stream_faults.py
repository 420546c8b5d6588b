"""Where the Python client's streams start, and what one false endpoint can do to them."""

import asyncio
import dataclasses
import time
import types

import pytest
from aiohttp import web

import furrow
from furrow import frames, height_search, monitor, streams, subscription
from localnet import TIMEOUT_S
from python_client_support import (
    Proxy,
    QueryProxy,
    collect_events,
    collect_events_through,
    create_funded_keys,
    list_endpoints,
    make_trade,
    run_behind_proxy,
    run_with_proxies,
    wait_for_condition,
)


def test_stream_starts_at_its_creation_and_not_at_its_first_read(client, unused_keys):
    taker = unused_keys.pop()
    make_trade(client, taker, 0)
    updates = client.stream_trades(0)
    results = [make_trade(client, taker, 0) for _ in range(3)]
    events = []
    for update in updates:
        events += update.events
        if update.height >= results[-1].height:
            break
    assert events == [result.events[0] for result in results]


@pytest.mark.parametrize("is_own_order", [False, True])
def test_stream_includes_later_blocks_of_a_leader_with_a_slow_clock(
    shared_localnet, client, key, unused_keys, monkeypatch, is_own_order
):
    # The blocks after the call seem to precede it, because the client's clocks stand still at a later time.
    time_ns, monotonic_time = time.time_ns() + 600 * 10**9, time.monotonic() + 600
    clock = types.SimpleNamespace(time_ns=lambda: time_ns, monotonic=lambda: monotonic_time)
    monkeypatch.setattr("furrow.height_search.time", clock)
    market, taker = client.get_market(0), unused_keys.pop()
    client.execute_actions(market.make_order("sell", 1000, 1))

    async def run_scenario(other):
        updates, order = other.stream_trades(market), market.make_order("buy", 1000, 1)
        if is_own_order:
            result = await other.execute_actions(order, key=taker)
        else:
            await other.fetch_account()
            result = await asyncio.to_thread(client.execute_actions, order, key=taker)
        await other.execute_actions(furrow.CancelAll())
        assert (await collect_events_through(updates, result.height))[-1:] == result.events[:1]

    run_with_proxies(shared_localnet, key, [Proxy() for _ in range(4)], run_scenario)


def test_stream_does_not_start_at_the_height_of_a_recovering_node(shared_localnet, client, key, unused_keys):
    old_statuses = [shared_localnet.validators[0].fetch_json("/v1/status") | {"recovering": True}] * 5
    height = make_trade(client, unused_keys.pop(), 1).height
    shared_localnet.wait_until_ready(height)
    proxy = QueryProxy(lambda path, body: body.update(old_statuses.pop() if "status" in path and old_statuses else {}))

    def read_events(other):
        return collect_events_through(other.stream_trades(1), height)

    assert run_with_proxies(shared_localnet, key, [proxy], read_events) == []


def test_cursor_with_a_false_sequence_number_is_an_error(shared_localnet, client, key):
    cursor = dataclasses.replace(furrow.make_account_cursor(client.fetch_account()), last_sequence=1000)
    with pytest.raises(furrow.StreamError, match="last_sequence above"):
        run_behind_proxy(shared_localnet, key, Proxy(), lambda other: collect_events(other.stream_account(cursor), 1))


def test_unexpected_exception_ends_the_stream(client, monkeypatch):
    async def open_channels(_self, _endpoint):
        raise ZeroDivisionError

    monkeypatch.setattr(streams.AccountSubscription, "open_channels", open_channels)
    with pytest.raises(ZeroDivisionError):
        next(client.stream_account())


def test_response_that_the_http_library_cannot_process_causes_a_failover(shared_localnet, key):
    class PaddingProxy(Proxy):
        async def handle_query(self, request):
            request.transport.write(b"HTTP/1.1 200 OK\r\nContent-Length: " + b"0" * 5000 + b"2\r\n\r\n{}")
            request.transport.close()
            return web.Response()

    assert run_behind_proxy(shared_localnet, key, PaddingProxy(), furrow.Client.fetch_account).owner == key.public_key


def test_book_change_does_not_move_an_event_cursor_past_the_chain(shared_localnet, key):
    def raise_height(frame):
        if not isinstance(frame, frames.SubscribedFrame):
            return frame
        changes, height = [frames.BookChange("buy", 1, 1)], frame.from_height
        return [frame, frames.StreamFrame(frame.stream, height, height + 60_000, 0, None, [], changes, None)]

    update = run_behind_proxy(shared_localnet, key, raise_height, lambda client: anext(client.stream_account()))
    assert update.height <= max(validator.get_committed_height() for validator in shared_localnet.validators)


def test_endpoint_cannot_hold_a_stream_by_filling_its_buffer(shared_localnet, key, monkeypatch):
    monkeypatch.setattr(subscription, "MAX_UNREAD_BYTES", 10_000)

    def send_pending_content(frame):
        if isinstance(frame, frames.SubscribedFrame):
            events = [furrow.OraclePricesAccepted(0)] * 10_000
            return [frame, frames.PendingStreamFrame(frame.stream, 1, bytes(32), events, [])]
        return frame

    async def read_committed_events(client):
        async for update in client.stream_account(include_pending=True):
            if isinstance(update, furrow.CommittedEvents) and update.events:
                return update.events

    events = run_behind_proxy(shared_localnet, key, send_pending_content, read_committed_events)
    assert isinstance(events[0], furrow.Deposited)


def test_errors_of_a_passed_cursor_do_not_end_the_stream(shared_localnet, client, key):
    cursor = furrow.make_account_cursor(client.fetch_account())

    def report_pruned(frame):
        if isinstance(frame, frames.SubscribedFrame) and frame.from_height <= cursor.next_height:
            return frames.UnsubscribedFrame(frame.stream, frame.from_height, "history_unavailable", "")
        return frame

    async def run_scenario(other):
        updates = other.stream_prices(cursor=cursor)
        height = (await anext(updates)).height
        archive.filter_frame = lambda _frame: frames.RefusedFrame([], "recovering", 0, "")
        while updates.endpoint == archive.url:
            await anext(updates)
        await wait_for_condition(lambda: archive.open_socket_count == 0)
        assert (await anext(updates)).height > height

    archive = Proxy()
    run_with_proxies(shared_localnet, key, [*(Proxy(report_pruned) for _ in range(3)), archive], run_scenario)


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


def test_stream_starts_while_the_standby_endpoint_is_silent(localnet, monkeypatch):
    monkeypatch.setattr(monitor, "IDLE_TIMEOUT_S", 0)  # The probes have stopped, as after a long outage.
    localnet.validators[1].pause_process()
    settings = furrow.Settings(failover_timeout_s=5)  # Each refresh of the head takes longer than it stays recent.
    with furrow.BlockingClient(list_endpoints(localnet)[:2], localnet.genesis_file, settings=settings) as client:
        assert client.stream_trades().read_update(TIMEOUT_S).events == []


def test_stream_starts_without_the_standby_endpoint(localnet):
    key, taker = create_funded_keys(localnet, 2)
    localnet.validators[1].kill_process()
    with furrow.BlockingClient(list_endpoints(localnet)[:2], localnet.genesis_file, key) as client:
        updates = client.stream_trades(0)
        expected = make_trade(client, taker, 0).events[:1]
        while not (events := updates.read_update(TIMEOUT_S).events):
            pass
        assert events == expected


def test_streams_share_the_search_for_their_start(shared_localnet, key, monkeypatch):
    paths, poll_endpoints = [], furrow.queries.QueryRunner.poll_endpoints

    def record_path(runner, path, *arguments, **options):
        paths.append(path)
        return poll_endpoints(runner, path, *arguments, **options)

    async def run_scenario(client):
        streams = [client.stream_prices(market) for market in range(8)]
        # This blocks the event loop, so the head at the time of the calls is unknown.
        shared_localnet.wait_until_ready(
            shared_localnet.validators[0].fetch_json("/v1/status")["committed_height"] + 20
        )
        await asyncio.gather(*map(anext, streams))

    monkeypatch.setattr(furrow.queries.QueryRunner, "poll_endpoints", record_path)
    run_with_proxies(shared_localnet, key, [Proxy() for _ in range(4)], run_scenario)
    assert 0 < len(paths) == len(set(paths))
