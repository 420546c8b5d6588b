"""The Python client proves a book's best levels, and labels deeper ones as unverified."""

import dataclasses
import itertools
import time
from contextlib import aclosing

import pytest

import furrow
from furrow import book, frames
from localnet import Localnet
from python_client_support import Proxy, run_behind_proxy, run_with_proxies
from python_proof_support import StateProxy, falsify_records


def test_false_endpoint_cannot_add_a_level_to_a_streamed_book(shared_localnet, key):
    proxies = [*(StateProxy(falsify_records) for _ in range(3)), Proxy()]
    first_book = run_with_proxies(shared_localnet, key, proxies, lambda client: anext(client.stream_book(3)))
    assert (first_book.bids, first_book.is_verified) == ({}, True)


@pytest.mark.parametrize("fault", ["change", "replay", "withhold"])
def test_false_book_change_is_never_yielded(shared_localnet, key, fault):
    def filter_state(frame):
        if not is_faulty:
            old_frames.append(frame)
            return frame
        return {"change": falsify_records(frame), "replay": old_frames[0], "withhold": None}[fault]

    async def run_scenario(client):
        nonlocal is_faulty
        assert (await anext(books := client.stream_book(4))).bids == {}
        is_faulty = True
        height = (await client.execute_actions(furrow.PlaceOrder(4, "buy", 99_000, 5, 1))).height
        while (update := await anext(books)).height < height:
            assert update.bids == {}
        assert update.bids == {99_000: 5}
        shared_localnet.wait_until_ready((await client.execute_actions(furrow.CancelAll())).height)

    is_faulty, old_frames = False, []
    run_behind_proxy(shared_localnet, key, StateProxy(filter_state), run_scenario)


def test_only_the_best_levels_are_verified(client):
    prices = range(99_000, 98_970, -1)
    client.execute_actions(*(furrow.PlaceOrder(5, "buy", price, 1, price) for price in prices[:23]))
    assert client.fetch_book(5, depth=100).is_verified
    height = client.execute_actions(*(furrow.PlaceOrder(5, "buy", price, 1, price) for price in prices[23:])).height
    for options, level_count, is_verified in [({}, 24, True), ({"depth": 3}, 3, True), ({"depth": 25}, 25, False)]:
        snapshot = client.fetch_book(5, **options)
        assert [level.price for level in snapshot.bids] == list(prices[:level_count])
        assert snapshot.is_verified == snapshot.is_confirmed == is_verified
        update = next(entry for entry in client.stream_book(5, **options) if entry.height >= height)
        assert (list(update.bids), update.is_verified) == (list(prices[:level_count]), is_verified)
    with pytest.raises(furrow.InvalidInputError, match="depth must be from 1"):
        client.stream_book(5, depth=0)


@pytest.mark.parametrize(("market", "depth"), [(6, 24), (7, None)])
def test_streamed_levels_start_at_the_best_price(client, market, depth):
    books, order_ids = client.stream_book(market, depth), itertools.count()
    for distance in (20, 30, 10, 25):
        bid = furrow.PlaceOrder(market, "buy", 100_000 - distance, 1, next(order_ids))
        ask = furrow.PlaceOrder(market, "sell", 100_000 + distance, 1, next(order_ids))
        height = client.execute_actions(bid, ask).height
        update = next(entry for entry in books if entry.height >= height)
    assert list(update.bids) == [99_990, 99_980, 99_975, 99_970]
    assert list(update.asks) == [100_010, 100_020, 100_025, 100_030]
    assert (update.best_bid, update.best_ask) == (99_990, 100_010)


def test_unverified_book_height_does_not_decrease_after_a_failover(shared_localnet, key, monkeypatch):
    monkeypatch.setattr(book, "MAX_LAG_S", 0)

    def lower_height(frame):
        return dataclasses.replace(frame, from_height=1) if isinstance(frame, frames.SubscribedFrame) else frame

    async def read_heights(client):
        books = client.stream_book(2, depth=None)
        heights = [(await anext(books)).height]
        proxies[0].filter_frame = lambda _frame: frames.RefusedFrame([], "recovering", 0, "")
        while books.endpoint != proxies[2].url:
            heights.append((await anext(books)).height)
        return heights

    proxies = [Proxy(), Proxy(lower_height), Proxy()]
    heights = run_with_proxies(shared_localnet, key, proxies, read_heights)
    assert heights == sorted(heights)


def test_unverified_book_cannot_be_dated_in_the_future(shared_localnet, key):
    def raise_time(frame):
        return dataclasses.replace(frame, time_ms=2**60) if isinstance(frame, frames.StreamFrame) else frame

    async def read_second_book(client):
        await anext(books := client.stream_book(2, depth=None))
        return await anext(books)

    assert (
        run_with_proxies(shared_localnet, key, [Proxy(raise_time)], read_second_book).time_ms / 1000 < time.time() + 1
    )


def test_crossed_book_is_replaced_from_another_validator(shared_localnet: Localnet, key: furrow.Key) -> None:
    def cross_book(frame: frames.ServerFrame) -> frames.ServerFrame:
        if isinstance(frame, frames.SubscribedFrame):
            frame.book = frames.BookInfo([furrow.BookLevel(7, 1, 1)], [furrow.BookLevel(7, 1, 1)])
        return frame

    async def read_book(client: furrow.Client) -> furrow.Book:
        async with aclosing(client.stream_book(2, depth=None)) as books:
            return await anext(books)

    book = run_behind_proxy(shared_localnet, key, cross_book, read_book)
    assert (book.bids, book.asks) == ({}, {})
