"""The Python client compares streamed books and one market's trades with further endpoints."""

import asyncio
import dataclasses
import time
from unittest import mock

import pytest
from aiohttp import web

import furrow
from furrow import audit, frames, market_trades, stream_connection
from furrow.book import BookSubscription
from furrow.endpoints import EndpointRanking
from localnet import TIMEOUT_S
from python_client_support import (
    Proxy,
    QueryProxy,
    collect_events_through,
    make_trade,
    run_behind_proxy,
    run_with_proxies,
)


@pytest.fixture(autouse=True)
def extend_audit_timeouts(monkeypatch):
    monkeypatch.setattr(audit, "MAX_UPDATE_DELAY_S", TIMEOUT_S)
    monkeypatch.setattr(market_trades, "MAX_WAITING_AGE_S", TIMEOUT_S, raising=False)


def make_omitting_filter(height):
    def omit_events(frame):
        if not isinstance(frame, frames.StreamFrame) or frame.proof is None or frame.height != height:
            return frame
        return [frames.FinalityFrame(frame.proof.finality), dataclasses.replace(frame, events=[], proof=None)]

    return omit_events


def add_book_change(frame):
    if isinstance(frame, frames.StreamFrame):
        frame.book_changes.append(frames.BookChange("buy", 7, 1))
    return frame


def test_false_endpoint_cannot_add_a_level_to_a_streamed_book(shared_localnet, key):
    def add_level(frame):
        if isinstance(frame, frames.SubscribedFrame):
            frame.book.bids.append(furrow.BookLevel(7, 1, 1))
        return frame

    assert run_behind_proxy(shared_localnet, key, add_level, lambda client: anext(client.stream_book(3))).bids == {}


def test_book_stream_leaves_an_endpoint_that_adds_a_level_later(shared_localnet, key):
    async def read_book_after_failover(client):
        await anext(books := client.stream_book(3))
        return await anext(book async for book in books if books.endpoint != proxy.url and not book.bids)

    assert run_behind_proxy(shared_localnet, key, proxy := Proxy(add_book_change), read_book_after_failover).height


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="book changes are yielded before their audit")
def test_false_book_change_is_never_yielded(shared_localnet, key):
    async def read_second_book(client):
        await anext(books := client.stream_book(3))
        proxy.filter_frame = add_book_change
        height = (await client.execute_actions(furrow.CancelAll())).height
        return await anext(book async for book in books if book.height >= height)

    assert not run_behind_proxy(
        shared_localnet, key, proxy := Proxy(), read_second_book, audit_interval_s=TIMEOUT_S
    ).bids


async def audit_conflated_frame(state_quantity, final_quantity):
    """Returns the verdict on a frame of heights 2 to 4 that changes one bid from 100 to 101.

    The other endpoint has `state_quantity` at height 3, `final_quantity` at height 4, and a further change after it.
    """

    async def replay_heights(_endpoint, _stream, from_height, to_height, accept_frame):
        assert (from_height, to_height) == (4, 4)
        height, change = (4, final_quantity - state_quantity) if final_quantity != state_quantity else (5, 1)
        return accept_frame(mock.Mock(height=height, book_changes=[frames.BookChange("buy", 7, change)]))

    subscription = BookSubscription(mock.MagicMock(audited_stream_count=1), 0)
    subscription.fetch_state, subscription.replay_heights = mock.AsyncMock(), replay_heights
    subscription._book = furrow.Book(1, {7: 100}, {})
    subscription.begin_audit()
    frame = mock.Mock(from_height=2, height=4, book_changes=[frames.BookChange("buy", 7, 1)])
    subscription._record_audited_frame(frame, 1)
    snapshot = mock.Mock(height=3, bids=[furrow.BookLevel(7, state_quantity, 1)] if state_quantity else [], asks=[])
    with mock.patch("furrow.book.BOOK_CODEC", **{"parse_json.return_value": snapshot}):
        return await subscription.compare_endpoint("endpoint")


@pytest.mark.parametrize("state_quantity", [0, 5, 6, 100, 101])
@pytest.mark.parametrize("final_quantity", [0, 5, 100, 101])
def test_audit_compares_a_conflated_frame_at_its_last_height(state_quantity, final_quantity):
    is_consistent = state_quantity == 100 or final_quantity == 101  # The first confirms the book before the frame.
    assert asyncio.run(audit_conflated_frame(state_quantity, final_quantity)) == is_consistent


def test_audit_detects_a_false_quantity_of_a_level_that_keeps_changing():
    assert not any(asyncio.run(audit_conflated_frame(quantity, quantity + 1)) for quantity in range(1, 10))


def test_false_endpoint_cannot_omit_a_fill_of_one_market(shared_localnet, client, key, unused_keys):
    height = make_trade(client, unused_keys.pop(), 4).height

    def read_events(other):
        return collect_events_through(other.stream_trades(4, furrow.Cursor(height, height)), height)

    assert run_behind_proxy(shared_localnet, key, make_omitting_filter(height), read_events)


def test_trade_stream_continues_if_the_audited_history_is_pruned(shared_localnet, key):
    def report_pruned(path, _body):
        return web.Response(status=410) if "/trades" in path else None

    proxies = [QueryProxy(report_pruned) for _ in range(4)]
    assert run_with_proxies(shared_localnet, key, proxies, lambda client: anext(client.stream_trades(0))).events == []


def test_audit_waits_for_an_endpoint_that_is_below_its_cursor(shared_localnet, key, caplog):
    responses = [web.Response(status=404)]

    def report_missing_once(path, _body):
        return responses.pop() if "/trades" in path and responses else None

    proxies = [Proxy(), QueryProxy(report_missing_once)]
    run_with_proxies(shared_localnet, key, proxies, lambda client: anext(client.stream_trades(0)))
    assert not responses
    assert "ProtocolError" not in caplog.text


def test_idle_stream_yields_while_its_audit_waits_for_an_endpoint(shared_localnet, key, monkeypatch):
    monkeypatch.setattr(audit, "MAX_UPDATE_DELAY_S", 0.1)

    async def read_heights(client):
        updates = client.stream_trades(0)
        return [(await asyncio.wait_for(anext(updates), TIMEOUT_S / 2)).height for _ in range(3)]

    proxies = [Proxy(), QueryProxy(lambda path, body: body.update({"height": 0} if "/trades" in path else {}))]
    assert len(set(run_with_proxies(shared_localnet, key, proxies, read_heights, failover_timeout_s=TIMEOUT_S))) == 3


def test_update_waits_for_its_audit_only_until_the_maximum_age(shared_localnet, client, key, unused_keys, monkeypatch):
    monkeypatch.setattr(market_trades, "MAX_WAITING_AGE_S", 2.75)
    height = make_trade(client, unused_keys.pop(), 4).height

    async def read_idle_update(other):
        updates = other.stream_trades(4, furrow.Cursor(height))
        assert (await anext(updates)).events
        return await asyncio.wait_for(anext(updates), TIMEOUT_S / 2)

    proxies = [Proxy(), QueryProxy(lambda path, body: body.update({"height": 0} if "/trades" in path else {}))]
    assert run_with_proxies(shared_localnet, key, proxies, read_idle_update, failover_timeout_s=TIMEOUT_S).events == []


def read_trades_with_a_gap(localnet, key, heights, max_height):
    """The first endpoint merges the frames through `heights[0]`, without their fills, into that of `heights[1]`."""

    def merge_frames(frame):
        if not isinstance(frame, frames.StreamFrame) or frame.height > heights[1]:
            return frame
        return dataclasses.replace(frame, from_height=heights[0]) if frame.height == heights[1] else None

    def read_events(client):
        return collect_events_through(client.stream_trades(5, furrow.Cursor(heights[0], heights[0])), max_height)

    return run_behind_proxy(localnet, key, merge_frames, read_events)


def test_omission_before_a_yielded_fill_is_an_error(shared_localnet, client, key, unused_keys):
    heights = [make_trade(client, unused_keys.pop(), 5).height for _ in range(2)]
    with pytest.raises(furrow.StreamError, match=f"omitted the fills of height {heights[0]} "):
        read_trades_with_a_gap(shared_localnet, key, heights, 2**40)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fills are yielded before their audit")
def test_fill_is_never_yielded_after_an_omission(shared_localnet, client, key, unused_keys):
    heights = [make_trade(client, unused_keys.pop(), 5).height for _ in range(2)]
    assert len(read_trades_with_a_gap(shared_localnet, key, heights, heights[1])) == 2


@pytest.mark.parametrize(("market", "price"), [(7, 100_100), (None, 100_200)], ids=["one_market", "all_markets"])
def test_false_endpoint_cannot_omit_a_price(shared_localnet, client, key, market, price):
    prices = furrow.UpdateOraclePrices(time.time_ns() // 10**6, [furrow.OraclePrice(7, price)])
    oracle_keys = map(furrow.load_key, shared_localnet.description["oracle_key_files"])
    cursor = furrow.Cursor(min(client.execute_actions(prices, key=oracle_key).height for oracle_key in oracle_keys))
    height = next(update.height for update in client.stream_prices(7, cursor) if update.events)

    def read_events(other):
        return collect_events_through(other.stream_prices(market, cursor), height)

    assert run_behind_proxy(shared_localnet, key, make_omitting_filter(height), read_events)


def test_false_endpoint_cannot_omit_a_status_change(shared_localnet, client, key):
    def report_price(price, key_file):
        prices = furrow.UpdateOraclePrices(time.time_ns() // 10**6, [furrow.OraclePrice(7, price)])
        return client.execute_actions(prices, key=furrow.load_key(key_file)).raise_for_rejection().height

    key_files = shared_localnet.description["oracle_key_files"]
    for key_file in key_files:
        report_price(100_000, key_file)
    cursor = furrow.Cursor(report_price(150_000, key_files[0]))
    update = next(update for update in client.stream_prices(7, cursor) if update.events)
    if [type(event) for event in update.events] != [furrow.MarketStatusChanged]:
        pytest.fail(f"expected only the start of a dispute, got {update.events}")

    def read_events(other):
        return collect_events_through(other.stream_prices(7, cursor), update.height)

    assert run_behind_proxy(shared_localnet, key, make_omitting_filter(update.height), read_events)


@pytest.mark.parametrize("book_interval_ms", [0, 200])
def test_audits_accept_a_correct_endpoint_despite_a_false_one(
    shared_localnet, key, unused_keys, monkeypatch, caplog, book_interval_ms
):
    monkeypatch.setattr(stream_connection, "BOOKS_PER_INTERVAL_STEP", 1)
    monkeypatch.setattr(stream_connection, "BOOK_INTERVAL_STEP_MS", book_interval_ms)
    # On a loaded machine, delays could lower the false endpoint's rank, and no audit would then ask it.
    for method_name in ("demote_endpoint", "promote_if_faster"):
        monkeypatch.setattr(EndpointRanking, method_name, lambda _ranking, _endpoint: None)
    taker, audit_paths = unused_keys.pop(), []

    def contradict_streams(path, body):
        if "/markets/" in path and "height" in body:
            audit_paths.append(path)
            body.update(bids=[{"price": 7, "quantity": 1, "order_count": 1}], blocks=[{"height": 2**40}])

    async def run_scenario(client):
        market, fills = client.get_market(6), []
        books, trades = client.stream_book(market), client.stream_trades(market)
        await asyncio.gather(anext(books), anext(trades))
        audit_paths.clear()
        while len(fills) < 10 or len(audit_paths) < 20:
            await client.execute_actions(market.make_order("sell", "1000", "2"))
            result = await client.execute_actions(market.make_order("buy", "1000", "1"), key=taker)
            fills.append(result.events[0])
        assert (await collect_events_through(trades, result.height))[-len(fills) :] == fills

    proxies = [Proxy(), QueryProxy(contradict_streams), Proxy(), Proxy()]
    run_with_proxies(shared_localnet, key, proxies, run_scenario, audit_interval_s=0.02)
    assert "contradict" not in caplog.text
