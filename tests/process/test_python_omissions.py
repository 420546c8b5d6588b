"""A stream or a history yields each event once and in order, whatever its endpoints omit."""

import asyncio
import dataclasses
import itertools
import time

import pytest
from aiohttp import web

import furrow
from furrow import frames
from localnet import Localnet
from python_client_support import (
    Proxy,
    QueryProxy,
    collect_events,
    collect_events_through,
    make_trade,
    run_behind_proxy,
    run_with_proxies,
)
from python_proof_support import StateProxy, omit_events

# The events of this many markets or fills complete a result page.
PAGE_EVENT_COUNT = 80
ORACLE_PRICES = itertools.count(100_001)


@pytest.fixture(scope="module")
def shared_localnet(tmp_path_factory):
    with Localnet(tmp_path_factory.mktemp("localnet"), market_count=2 * PAGE_EVENT_COUNT) as cluster:
        yield cluster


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


@pytest.mark.parametrize("page_index", [0, 1, -1])
def test_block_is_not_yielded_without_one_of_its_pages(shared_localnet, key, two_page_block, page_index):
    open_stream, update = two_page_block

    def replace_page(frame):
        if isinstance(frame, frames.StreamFrame) and frame.proof is not None:
            frame.proof.pages[page_index] = frame.proof.pages[page_index - 1]
        return frame

    assert run_behind_proxy(shared_localnet, key, replace_page, lambda client: anext(open_stream(client))) == update


@pytest.mark.parametrize("two_page_block", ["trades"], indirect=True)
def test_fills_of_a_block_are_complete_or_unconfirmed(shared_localnet, key, two_page_block):
    def omit_fills(_path, body):
        for block in body.get("blocks", []):
            block["fill_count"] = PAGE_EVENT_COUNT
            if block["proof"]:
                del block["proof"]["pages"][1:]

    def read_block(client):
        return anext(client.iterate_fills())

    block = run_behind_proxy(shared_localnet, key, QueryProxy(omit_fills), read_block)
    assert block.fills == two_page_block[1].events and block.is_confirmed
    assert not run_with_proxies(shared_localnet, key, [QueryProxy(omit_fills)], read_block).is_confirmed


@pytest.mark.parametrize("status", [404, 410])
def test_denied_blocks_do_not_move_the_start_of_a_stream(shared_localnet, client, key, unused_keys, status):
    taker, results = unused_keys.pop(), []
    shared_localnet.wait_until_ready(make_trade(client, taker, 4).height + 20)

    def deny_blocks(path, _body):
        if not results:
            return web.Response(status=503)
        return web.Response(status=status) if "/finality?min_height" in path else None

    async def read_events(other):
        updates = other.stream_trades(4)
        result = await asyncio.to_thread(make_trade, client, taker, 4)
        await asyncio.to_thread(shared_localnet.wait_until_ready, result.height + 10)
        results.append(result)
        return await collect_events_through(updates, result.height)

    assert run_with_proxies(shared_localnet, key, [QueryProxy(deny_blocks)], read_events) == results[0].events[:1]


@pytest.fixture(params=["trades", "all_trades", "prices", "all_prices", "account"])
def two_blocks(request, shared_localnet, client, unused_keys):
    """Returns a function that opens a stream before its last two blocks with events, and their updates."""
    taker = unused_keys.pop()
    account_cursor = furrow.make_account_cursor(client.fetch_account(taker.public_key))
    for _ in range(2):
        change_prices(shared_localnet, client, [1]) if "prices" in request.param else make_trade(client, taker, 1)

    def open_stream(other):
        if request.param == "account":
            return other.stream_account(account_cursor, account_key=taker.public_key)
        method = other.stream_prices if "prices" in request.param else other.stream_trades
        return method(None if "all" in request.param else 1, furrow.Cursor(account_cursor.next_height))

    updates = list(itertools.islice((update for update in open_stream(client) if update.events), 2))
    shared_localnet.wait_until_ready(updates[-1].height)
    return open_stream, updates


def make_merging_proxy(height):
    """Merges all earlier frames, without their events, into that of `height`."""
    from_heights = []

    def merge_frames(frame):
        if isinstance(frame, frames.SubscribedFrame):
            from_heights.append(frame.from_height)
        if not isinstance(frame, frames.StreamFrame) or frame.height > height:
            return frame
        return dataclasses.replace(frame, from_height=from_heights[-1]) if frame.height == height else None

    return Proxy(merge_frames)


def test_event_is_never_yielded_after_an_omission(shared_localnet, key, two_blocks):
    open_stream, (first, second) = two_blocks

    def read_events(client):
        return collect_events_through(open_stream(client), second.height)

    proxies = [make_merging_proxy(second.height), Proxy(omit_events), make_merging_proxy(second.height)]
    assert run_with_proxies(shared_localnet, key, [*proxies, Proxy()], read_events) == first.events + second.events
    with pytest.raises(furrow.StreamError, match="omitted"):
        run_with_proxies(shared_localnet, key, proxies, lambda client: anext(open_stream(client)))


@pytest.mark.parametrize("two_blocks", ["trades", "account"], indirect=True)
@pytest.mark.parametrize("withheld_type", [frames.StreamFrame, frames.StateFrame])
def test_stream_leaves_an_endpoint_that_withholds_the_latest_events(shared_localnet, key, two_blocks, withheld_type):
    open_stream, (first, second) = two_blocks

    def withhold_frames(frame):
        if not has_sent_first_block:
            if isinstance(frame, frames.StreamFrame) and frame.height == first.height:
                has_sent_first_block.append(True)
            return frame
        return None if isinstance(frame, withheld_type) else omit_events(frame)

    def read_events(client):
        return collect_events_through(open_stream(client), second.height)

    has_sent_first_block = []
    assert run_behind_proxy(shared_localnet, key, withhold_frames, read_events) == first.events + second.events


@pytest.mark.parametrize("two_blocks", ["trades", "prices"], indirect=True)
@pytest.mark.parametrize("block_index", [0, 1])
def test_false_endpoint_cannot_omit_a_block_from_a_history(shared_localnet, key, two_blocks, block_index):
    updates = two_blocks[1][::-1]
    has_trades = isinstance(updates[0].events[0], furrow.Fill)

    def omit_block(_path, body):
        del body.get("blocks", [])[block_index : block_index + 1]

    async def read_blocks(client):
        blocks = client.iterate_trades(1) if has_trades else client.iterate_mark_prices(1)
        return [await anext(blocks) for _ in updates]

    # Trades prove an omission, and mark prices need f + 1 equal pages.
    proxies = [QueryProxy(omit_block) if index < (3 if has_trades else 1) else Proxy() for index in range(4)]
    blocks = run_with_proxies(shared_localnet, key, proxies, read_blocks)
    assert [block.height for block in blocks] == [update.height for update in updates]
    assert all(block.is_confirmed and block.is_verified == has_trades for block in blocks)


def test_omission_is_not_attributed_to_the_next_endpoint(shared_localnet, client, key, caplog):
    update = change_prices(shared_localnet, client, [3])

    def omit_and_unsubscribe(frame):
        if len(output := omit_events(frame)) > 1:
            output.append(frames.UnsubscribedFrame(frame.stream, None, "overloaded", ""))
        return output

    def read_events(other):
        return collect_events_through(other.stream_prices(3, furrow.Cursor(update.height)), update.height + 1)

    assert run_behind_proxy(shared_localnet, key, proxy := Proxy(omit_and_unsubscribe), read_events) == update.events
    assert all(message.startswith(proxy.url) for message in caplog.messages if "omitted" in message)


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

    assert run_behind_proxy(shared_localnet, key, omit_events, read_events)


def test_replay_of_old_states_does_not_hide_an_omission(shared_localnet, client, key, monkeypatch):
    monkeypatch.setattr("furrow.stream_progress.MIN_CATCH_UP_RATIO", 0)  # Any rising heights look like a catch-up.
    old_frames = []
    for _ in range(12):
        body = shared_localnet.validators[0].fetch_json(f"/v1/proofs/accounts/{key.public_key.hex()}")
        old_frames.append(frames.SERVER_FRAME_CODEC.parse_json(body))
        shared_localnet.wait_until_ready(body["height"] + 1)
    cursor = furrow.make_account_cursor(client.fetch_account())
    expected = client.execute_actions(furrow.Withdraw(1)).events

    def replay_states(frame):
        return (old_frames and old_frames.pop(0)) if isinstance(frame, frames.StateFrame) else omit_events(frame)

    async def read_events(other):
        await other.fetch_account()
        return await collect_events(other.stream_account(cursor), 1)

    proxy = StateProxy()
    proxy.filter_frame = replay_states
    assert run_behind_proxy(shared_localnet, key, proxy, read_events) == expected
    assert old_frames
