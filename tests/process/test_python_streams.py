"""The Python client's streams: shared connections, cancelled reads, freshness and lying validators."""

import asyncio
import dataclasses
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing

import pytest

import furrow
from furrow import book, frames, stream_connection, streams, subscription
from furrow.proof_records import BookQuery
from localnet import TIMEOUT_S, Localnet
from python_client_support import Proxy, collect_events, make_trade, run_behind_proxy, wait_for_condition

MAX_U64 = 2**64 - 1


def test_cancelled_reads_lose_no_event(shared_localnet: Localnet, key: furrow.Key) -> None:
    async def run_scenario(client: furrow.Client) -> None:
        futures = [await client.submit_request(client.sign_actions(furrow.Withdraw(1))) for _ in range(5)]
        sequences, timeout_count = [], 0
        async with aclosing(client.stream_account()) as updates:
            while not futures[-1].done() or futures[-1].result().events[-1].account.sequence not in sequences:
                try:
                    update = await asyncio.wait_for(anext(updates), 0.001)
                    sequences += [event.account.sequence for event in update.events]
                except TimeoutError:
                    timeout_count += 1
        assert timeout_count > 0
        assert sequences == list(range(1, len(sequences) + 1))
        assert await anext(updates, None) is None

    run_behind_proxy(shared_localnet, key, Proxy(), run_scenario)


def test_interrupted_blocking_read_loses_no_fill(client: furrow.BlockingClient, unused_keys: list[furrow.Key]) -> None:
    updates = client.stream_account(furrow.make_account_cursor(client.fetch_account()))
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.3, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR1)).start()
            list(updates)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    fill, events = make_trade(client, unused_keys.pop(), 7).events[0], []
    while fill not in events:
        events += updates.read_update(TIMEOUT_S).events
    assert [type(event) for event in events] == [furrow.OrderPlaced, furrow.Fill]


def test_blocking_stream_has_a_read_timeout_and_an_age(client: furrow.BlockingClient) -> None:
    books = client.stream_book(0)
    assert books.age_s == float("inf")
    with pytest.raises(TimeoutError):
        books.read_update(timeout_s=0)
    start_time_ms = client.execute_actions(client.get_market(0).make_order("buy", "990", "1")).time_ms
    latest = next(entry for entry in books if entry.time_ms >= start_time_ms)
    assert books.age_s <= latest.age_s <= time.time() - start_time_ms / 1000
    books.close()
    assert list(books) == []


def test_streams_share_one_connection_and_release_it(shared_localnet: Localnet, key: furrow.Key) -> None:
    proxy = Proxy()

    async def run_scenario(client: furrow.Client) -> None:
        readers = [method(index) for method in (client.stream_book, client.stream_trades) for index in range(8)]
        readers += [client.stream_account(account_key=bytes([index]) * 32) for index in range(1, 9)]
        await asyncio.gather(*map(anext, readers))
        await wait_for_condition(lambda: proxy.open_socket_count == 1)
        await anext(client.stream_book(0))  # A second reader of one stream.
        readers.clear()  # No `aclose`.
        await wait_for_condition(lambda: proxy.open_socket_count == 0)

    run_behind_proxy(shared_localnet, key, proxy, run_scenario, honest_endpoint_count=0)


def test_too_many_readers_of_one_stream_are_an_error(
    client: furrow.BlockingClient, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(stream_connection, "MAX_STREAM_CONNECTIONS", 2)
    readers = [client.stream_trades(0) for _ in range(9)]
    with pytest.raises(furrow.StreamError, match="already open 2 times"):
        list(map(next, readers * 2))


def test_slow_reader_is_unsubscribed_and_misses_nothing(
    shared_localnet: Localnet, key: furrow.Key, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(subscription, "MAX_UNREAD_BYTES", 1)
    proxy = Proxy()

    async def run_scenario(client: furrow.Client) -> None:
        updates = client.stream_account()
        while not (await anext(updates)).events:
            pass
        expected = [(await client.execute_actions(furrow.Withdraw(1))).events[0] for _ in range(3)]
        await wait_for_condition(lambda: proxy.open_socket_count == 1)  # That of the requests.
        assert await collect_events(updates, 3) == expected

    run_behind_proxy(shared_localnet, key, proxy, run_scenario, honest_endpoint_count=0)


class HalfSpeedProxy(Proxy):
    def __init__(self) -> None:
        super().__init__()
        self.start_time = time.time()

    async def forward_server_frame(self, frame, socket) -> None:
        if isinstance(frame, frames.StreamFrame):
            await asyncio.sleep(2 * frame.time_ms / 1000 - self.start_time - time.time())
        elif isinstance(frame, frames.StateFrame) and isinstance(frame.query, BookQuery):
            header = frame.finality.certificate.data.committed_header
            await asyncio.sleep(2 * header.time_ms / 1000 - self.start_time - time.time())
        await super().forward_server_frame(frame, socket)


def claim_last_height(frame: frames.ServerFrame) -> frames.ServerFrame | list[frames.ServerFrame] | None:
    if isinstance(frame, frames.SubscribedFrame):
        return [frame, frames.StreamFrame(frame.stream, frame.from_height, MAX_U64, MAX_U64, None, [], [], None)]
    return None if isinstance(frame, frames.StreamFrame) else frame


def send_only_retractions(frame: frames.ServerFrame) -> frames.ServerFrame | list[frames.ServerFrame]:
    return [frames.RetractedFrame(bytes(32))] * 100 if isinstance(frame, frames.StreamFrame) else frame


def test_streams_leave_an_endpoint_that_is_not_current(
    shared_localnet: Localnet, unused_keys: list[furrow.Key]
) -> None:
    def check_proxy(proxy: Proxy) -> None:
        async def follow_stream(client: furrow.Client, updates: furrow.Stream) -> None:
            async with aclosing(updates):
                async for update in updates:
                    if isinstance(update, furrow.CommittedEvents):
                        assert update.cursor.next_height <= (await client.fetch_status()).committed_height + 1
                    if updates.endpoint != proxy.url and update.height != MAX_U64:
                        return

        async def follow_streams(client: furrow.Client) -> None:
            await follow_stream(client, open_stream(client))

        open_stream = stream_openers[proxy]
        run_behind_proxy(shared_localnet, unused_keys[0], proxy, follow_streams)

    # The cases mostly wait, so they run concurrently.
    stream_openers = {
        proxy: open_stream
        for open_stream in (
            furrow.Client.stream_account,
            furrow.Client.stream_trades,
            lambda client: client.stream_book(0, depth=None),
        )
        for proxy in (HalfSpeedProxy(), Proxy(claim_last_height), Proxy(send_only_retractions))
    }
    stream_openers[HalfSpeedProxy()] = lambda client: client.stream_book(0)
    with ThreadPoolExecutor(len(stream_openers)) as pool:
        list(pool.map(check_proxy, stream_openers))


@pytest.mark.parametrize("repeats_subscribed", [False, True])
def test_emptied_frames_do_not_hide_a_fill(
    shared_localnet: Localnet,
    client: furrow.BlockingClient,
    key: furrow.Key,
    unused_keys: list[furrow.Key],
    repeats_subscribed: bool,
) -> None:
    cursor = furrow.make_account_cursor(client.fetch_account())
    fill = make_trade(client, unused_keys.pop(), 1).events[0]

    def empty_frame(frame: frames.ServerFrame) -> list[frames.ServerFrame]:
        if not isinstance(frame, frames.StreamFrame):
            return [frame]
        prefix = [frames.SubscribedFrame(frame.stream, frame.from_height, None)] * repeats_subscribed
        return [*prefix, dataclasses.replace(frame, events=[], proof=None)]

    def read_events(other: furrow.Client):
        return collect_events(other.stream_account(cursor), 2)

    assert run_behind_proxy(shared_localnet, key, empty_frame, read_events, audit_interval_s=0.5)[-1] == fill


@pytest.mark.parametrize("false_height", [1, 2**40])
def test_validator_cannot_choose_where_a_trade_stream_starts(
    shared_localnet: Localnet,
    client: furrow.BlockingClient,
    key: furrow.Key,
    unused_keys: list[furrow.Key],
    false_height: int,
) -> None:
    taker, subscribe_frames = unused_keys.pop(), []
    shared_localnet.wait_until_ready(make_trade(client, taker, 2).height)

    class FalseStartProxy(Proxy):
        async def forward_client_frame(self, frame, upstream, socket) -> None:
            if isinstance(frame, frames.SubscribeFrame) and isinstance(frame.stream, frames.TradeStream):
                frame.from_height = false_height
                subscribe_frames.append(frame)
            await super().forward_client_frame(frame, upstream, socket)

    async def run_scenario(other: furrow.Client) -> None:
        reader = asyncio.create_task(collect_events(other.stream_trades(2), 1))
        await wait_for_condition(lambda: subscribe_frames)
        assert [(await asyncio.to_thread(make_trade, client, taker, 2)).events[0]] == await reader

    run_behind_proxy(shared_localnet, key, FalseStartProxy(), run_scenario)


def test_cursor_beyond_the_chain_is_rewound_or_named(client: furrow.BlockingClient) -> None:
    assert next(update.events for update in client.stream_account(furrow.Cursor(2**64)) if update.events)
    with pytest.raises(furrow.StreamError, match="beyond the chain's height"):
        next(client.stream_trades(cursor=furrow.Cursor(2**64, 2**64)))


@pytest.mark.parametrize("kind", ["pending_blocks", "book_levels"])
def test_validator_cannot_grow_a_stream_without_limit(
    shared_localnet: Localnet,
    key: furrow.Key,
    monkeypatch: pytest.MonkeyPatch,
    caplog: pytest.LogCaptureFixture,
    kind: str,
) -> None:
    monkeypatch.setattr(streams, "MAX_PENDING_BLOCKS", 8)
    monkeypatch.setattr(book, "MAX_BOOK_LEVELS", 8)

    def add_content(frame: frames.ServerFrame) -> list[frames.ServerFrame]:
        if not isinstance(frame, frames.SubscribedFrame) or isinstance(frame.stream, frames.StateStream):
            return [frame]
        if kind == "book_levels":
            frame.book.bids += [furrow.BookLevel(price, 1, 1) for price in range(9)]
            return [frame]
        return [frame, *(frames.PendingStreamFrame(frame.stream, 2**40, bytes([n]) * 32, [], []) for n in range(9))]

    async def read_until_failover(client: furrow.Client) -> None:
        updates = client.stream_book(7, None) if kind == "book_levels" else client.stream_account(include_pending=True)
        async for _ in updates:
            if "more than 8" in caplog.text:
                return

    run_behind_proxy(shared_localnet, key, add_content, read_until_failover)
