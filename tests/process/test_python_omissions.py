"""After an audit finds an omission, a stream yields each event once and in order, or raises StreamError."""

import asyncio
import dataclasses
import itertools
import time

import pytest

import furrow
from furrow import audit, frames, market_trades
from furrow.events import EVENT_CODEC, RECEIPT_CODEC
from localnet import TIMEOUT_S, Localnet
from python_client_support import Proxy, collect_events_through, run_behind_proxy, run_with_proxies

# The events of this many markets or fills complete a result page.
PAGE_EVENT_COUNT = 80
ORACLE_PRICES = itertools.count(100_001)


@pytest.fixture(scope="module")
def shared_localnet(tmp_path_factory):
    with Localnet(tmp_path_factory.mktemp("localnet"), market_count=2 * PAGE_EVENT_COUNT) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def extend_audit_timeouts(monkeypatch):
    monkeypatch.setattr(audit, "MAX_UPDATE_DELAY_S", TIMEOUT_S)
    monkeypatch.setattr(market_trades, "MAX_WAITING_AGE_S", TIMEOUT_S)


def execute_together(client, key, action_lists):
    futures = [client.submit_request(client.sign_actions(*actions, key=key)) for actions in action_lists]
    return [future.result().raise_for_rejection() for future in futures]


def change_prices(localnet, client, *market_groups):
    """Returns the first update of the price stream after one request for each of `market_groups`."""
    price, time_ms = next(ORACLE_PRICES), time.time_ns() // 10**6
    price_lists = [[furrow.OraclePrice(market, price) for market in markets] for markets in market_groups]
    action_lists = [[furrow.UpdateOraclePrices(time_ms, prices)] for prices in price_lists]
    oracle_keys = map(furrow.load_key, localnet.description["oracle_key_files"])
    height = min(result.height for key in oracle_keys for result in execute_together(client, key, action_lists))
    return next(update for update in client.stream_prices(None, furrow.Cursor(height)) if update.events)


@pytest.fixture(params=["prices", "trades"])
def two_page_block(request, shared_localnet, client, unused_keys):
    """Returns a function that opens a stream at a block with two pages of its events, and that block's update."""
    market, taker = client.get_market(0), unused_keys.pop()

    def open_stream(other):
        cursor = furrow.Cursor(height, height)
        return other.stream_prices(None, cursor) if request.param == "prices" else other.stream_trades(0, cursor)

    while True:
        if request.param == "prices":
            groups = range(PAGE_EVENT_COUNT), range(PAGE_EVENT_COUNT, 2 * PAGE_EVENT_COUNT)
            height = change_prices(shared_localnet, client, *groups).height
        else:
            client.execute_actions(*(market.make_order("sell", "1000", "1") for _ in range(2 * PAGE_EVENT_COUNT)))
            orders = [[market.make_order("buy", "1000", PAGE_EVENT_COUNT)] for _ in range(2)]
            height = execute_together(client, taker, orders)[0].height
        if len((update := next(open_stream(client))).events) >= 2 * PAGE_EVENT_COUNT:
            return open_stream, update


def read_without_page(localnet, key, two_page_block, event_index):
    """The first endpoint omits the page that has the event at `event_index`."""
    open_stream, update = two_page_block

    def has_event(page):
        receipts = RECEIPT_CODEC.iterate_values(page.page)
        return any(update.events[event_index] in EVENT_CODEC.iterate_values(entry.encoded_events) for entry in receipts)

    def omit_page(frame):
        if isinstance(frame, frames.StreamFrame) and frame.proof is not None:
            frame.proof.pages = list(itertools.filterfalse(has_event, frame.proof.pages))
        return frame

    async def read_events(client):
        first_events = (await anext(updates := open_stream(client))).events
        assert 0 < len(first_events) < len(update.events)
        return first_events + await collect_events_through(updates, update.height + 1)

    return run_behind_proxy(localnet, key, omit_page, read_events)


def test_omitted_last_page_is_yielded_without_a_repeat(shared_localnet, key, two_page_block):
    assert read_without_page(shared_localnet, key, two_page_block, -1) == two_page_block[1].events


def test_omitted_first_page_is_an_error(shared_localnet, key, two_page_block):
    with pytest.raises(furrow.StreamError, match=f"omitted the .* of height {two_page_block[1].height} "):
        read_without_page(shared_localnet, key, two_page_block, 0)


def read_prices_after_omission(localnet, key, omitted, later):
    """The first endpoint merges the heights from the update `omitted` into the frame of the update `later`."""

    def merge_frames(frame):
        if not isinstance(frame, frames.StreamFrame) or frame.height > later.height:
            return frame
        return dataclasses.replace(frame, from_height=omitted.height) if frame.height == later.height else None

    async def read_events(client):
        updates = client.stream_prices(None, furrow.Cursor(omitted.height))
        events = await collect_events_through(updates, later.height + 1)
        assert updates.endpoint != proxy.url
        return events

    return run_behind_proxy(localnet, key, proxy := Proxy(merge_frames), read_events)


def test_omitted_price_before_that_of_another_market_is_an_error(shared_localnet, client, key):
    omitted, later = (change_prices(shared_localnet, client, [market]) for market in (1, 2))
    with pytest.raises(furrow.StreamError, match=f"omitted the price events of height {omitted.height} "):
        read_prices_after_omission(shared_localnet, key, omitted, later)


def test_omitted_price_that_is_superseded_causes_only_a_failover(shared_localnet, client, key):
    omitted, later = (change_prices(shared_localnet, client, [1]) for _ in range(2))
    assert read_prices_after_omission(shared_localnet, key, omitted, later) == later.events


def omit_events(frame):
    if not isinstance(frame, frames.StreamFrame) or frame.proof is None:
        return [frame]
    return [frames.FinalityFrame(frame.proof.finality), dataclasses.replace(frame, events=[], proof=None)]


def test_omission_is_not_attributed_to_the_next_endpoint(shared_localnet, client, key, caplog):
    update = change_prices(shared_localnet, client, [3])

    def omit_and_unsubscribe(frame):
        if len(output := omit_events(frame)) > 1:
            output.append(frames.UnsubscribedFrame(frame.stream, None, "overloaded", ""))
        return output

    def read_events(other):
        return collect_events_through(other.stream_prices(3, furrow.Cursor(update.height)), update.height + 1)

    assert run_behind_proxy(shared_localnet, key, omit_and_unsubscribe, read_events) == update.events
    assert "contradict" not in caplog.text


def test_heights_are_audited_again_if_no_other_endpoint_answers(shared_localnet, client, key):
    update = change_prices(shared_localnet, client, [4])
    standbys = [Proxy(lambda _frame: frames.RefusedFrame([], "recovering", 0, "")) for _ in range(3)]

    async def read_events(other):
        first_update = await anext(updates := other.stream_prices(None, furrow.Cursor(update.height)))
        assert not first_update.events
        for proxy in standbys:
            proxy.filter_frame = lambda frame: frame
        return await collect_events_through(updates, (await other.execute_actions(furrow.CancelAll())).height)

    assert run_with_proxies(shared_localnet, key, [Proxy(omit_events), *standbys], read_events) == update.events


def test_false_replay_does_not_move_a_price_stream(shared_localnet, client, key, caplog):
    expected, false_frames = [change_prices(shared_localnet, client, [5])], []

    def add_event(frame):
        if isinstance(frame, frames.StreamFrame):
            frame.events.append(expected[0].events[0])
            false_frames.append(frame)
        return frame

    async def run_scenario(other):
        events = (await anext(updates := other.stream_prices(None, furrow.Cursor(expected[0].height)))).events
        while len(expected) < 5:
            expected.append(await asyncio.to_thread(change_prices, shared_localnet, client, [5]))
        return events + await collect_events_through(updates, expected[-1].height + 1)

    proxies = [Proxy(), Proxy(add_event), Proxy(), Proxy()]
    events = run_with_proxies(shared_localnet, key, proxies, run_scenario, audit_interval_s=0.02)
    assert events == [event for update in expected for event in update.events]
    assert false_frames
    assert "contradict" not in caplog.text
