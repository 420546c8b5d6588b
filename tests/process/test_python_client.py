"""The Python client against four running validators, some of them behind a lying proxy."""

import asyncio
import dataclasses
import itertools
import queue
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing
from pathlib import Path

import pytest

import furrow
from furrow import frames, history
from localnet import TIMEOUT_S, Localnet, wait_until
from python_client_support import (
    EXAMPLE_ENVIRONMENT,
    FrameFilter,
    collect_events,
    create_funded_keys,
    list_endpoints,
    make_example_command,
    run_async,
    run_behind_proxy,
)

# Each test trades in its own market, so that no test matches another's orders.
ACTIONS_MARKET, THREADS_MARKET, RESUME_MARKET, LIES_MARKET, HISTORY_MARKET, ORACLE_MARKET, TRADES_MARKET = range(1, 8)


def list_types(events: list[furrow.Event]) -> list[str]:
    return [type(event).__name__ for event in events]


def test_every_trading_action_and_query(client: furrow.BlockingClient, key: furrow.Key) -> None:
    market, recipient = client.get_market(ACTIONS_MARKET), furrow.generate_key().public_key
    orders = [market.make_order("buy", "990", "1", client_order_id=index) for index in (1, 2, 3)]
    placed = client.execute_actions(*orders).events
    assert [order.client_order_id for order in client.fetch_open_orders()] == [1, 2, 3]
    assert client.execute_actions(furrow.ScheduleCancelAll(0)).height <= client.fetch_open_orders().height
    assert client.fetch_order(2) == client.fetch_order_by_id(placed[1].order_id) is not None
    assert client.fetch_book(market).bids == [furrow.BookLevel(99000, 30000, 3)]
    assert client.fetch_account(recipient) is None

    result = client.execute_actions(
        market.make_replacement(1, "991", "2"),
        furrow.CancelOrder(2),
        furrow.CancelOrderById(placed[2].order_id),
        furrow.ScheduleCancelAll(0),
        furrow.CancelAll(),
        furrow.Withdraw(client.collateral.to_units("0.5")),
        furrow.TransferAndCreateAccount(recipient, client.collateral.to_units("1.25")),
    )
    assert list_types(result.events) == [
        *("OrderReplaced", "OrderCancelled", "OrderCancelled", "CancelAllScheduled", "OrderCancelled"),
        *("CancelAllAccepted", "Withdrawn", "EntryFeePaid", "Transferred"),
    ]
    assert client.fetch_order(1) is None
    assert str(client.collateral.to_decimal(client.fetch_account().collateral)) == "999997.250000"
    assert client.fetch_account(recipient).collateral == 1_250_000
    assert client.fetch_status().chain_id == client.chain_id
    with pytest.raises(furrow.InvalidInputError, match="unknown market 'BTC'"):
        client.get_market("BTC")


def test_market_argument_accepts_symbol_and_index(client: furrow.BlockingClient) -> None:
    market = client.get_market(0)
    client.execute_actions(market.make_order("buy", "7", "1")).raise_for_rejection()
    for argument in (market, "M0-PERP", 0):
        assert market.price.to_units("7") in [level.price for level in client.fetch_book(argument).bids]
    with pytest.raises(furrow.InvalidInputError, match="unknown market 'BTC'"):
        client.fetch_book("BTC")


def test_key_path_is_rejected_as_key(shared_localnet: Localnet) -> None:
    with pytest.raises(furrow.InvalidInputError, match="key must be a Key"):
        furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, "trader.key")


def test_trade_key_trades_but_cannot_withdraw(client: furrow.BlockingClient, key: furrow.Key) -> None:
    trade_key = furrow.generate_key().as_trade_key(key.public_key)
    client.execute_actions(furrow.AddTradeKey(trade_key.public_key)).raise_for_rejection()
    order = client.get_market(LIES_MARKET).make_order("buy", "1", "1")
    result = client.execute_actions(order, furrow.Withdraw(1), key=trade_key)
    assert result.events[0].account.id == client.fetch_account().id
    with pytest.raises(furrow.ActionRejectedError, match="index 1 was rejected: unauthorized"):
        result.raise_for_rejection()
    assert not client.execute_actions(furrow.RevokeTradeKey(trade_key.public_key)).events[0].is_active


def test_1000_orders_from_8_threads_execute_once_each(client: furrow.BlockingClient) -> None:
    market = client.get_market(THREADS_MARKET)

    def place_orders(thread_index: int) -> list[furrow.Result]:
        orders = [market.make_order("buy", "900", "0.01", client_order_id=n) for n in range(thread_index, 1000, 8)]
        futures = [client.submit_request(client.sign_actions(order)) for order in orders]
        return [future.result(TIMEOUT_S) for future in futures]

    with ThreadPoolExecutor(8) as pool:
        results = list(itertools.chain.from_iterable(pool.map(place_orders, range(8))))
    assert sorted(event.client_order_id for result in results for event in result.events) == list(range(1000))
    client.execute_actions(market.make_order("buy", "900", "0.01", client_order_id=1000))  # Needs a second page.
    assert [order.client_order_id for order in client.fetch_open_orders()] == list(range(1001))
    assert client.fetch_account().last_sequence == 1 + 1001


def test_same_bytes_to_3_validators_execute_once(shared_localnet: Localnet, client: furrow.BlockingClient) -> None:
    request = client.sign_actions(furrow.Withdraw(7))

    async def submit_to(endpoint: str) -> furrow.Result:
        async with furrow.Client([endpoint], client.genesis) as other:
            return await (await other.submit_request(request))

    async def submit_to_all() -> list[furrow.Result]:
        return await asyncio.gather(*map(submit_to, list_endpoints(shared_localnet)[1:]))

    results = [*run_async(submit_to_all()), client.submit_request(request).result(TIMEOUT_S)]
    assert len({(result.height, result.encoded_events) for result in results}) == 1
    assert client.fetch_account().collateral == client.collateral.to_units(1_000_000) - 7


def test_maker_resumes_on_another_validator(
    shared_localnet: Localnet, client: furrow.BlockingClient, key: furrow.Key, unused_keys: list[furrow.Key]
) -> None:
    market, taker = client.get_market(RESUME_MARKET), unused_keys.pop()
    client.execute_actions(market.make_order("sell", "1000", "3"))
    cursor = next(update.cursor for update in client.stream_account() if update.cursor.last_sequence == 2)
    expected = [client.execute_actions(market.make_order("buy", "1000", "1"), key=taker).events[0] for _ in range(3)]
    assert list_types(expected) == ["Fill"] * 3

    async def resume_stream() -> list[furrow.Event]:
        async with furrow.Client(list_endpoints(shared_localnet)[::-1], client.genesis, key) as other:
            return await collect_events(other.stream_account(cursor), 3)

    assert run_async(resume_stream()) == expected
    assert client.fetch_account().last_sequence == 5


def test_fill_history_spans_pages(client: furrow.BlockingClient, unused_keys: list[furrow.Key]) -> None:
    market, taker, expected = client.get_market(HISTORY_MARKET), unused_keys.pop(), []
    assert list(client.iterate_fills()) == []
    client.execute_actions(market.make_order("sell", "1000", "100"))
    for request_count in (1, 4):
        orders = [market.make_order("buy", "1000", "0.01") for _ in range(256)]
        futures = [client.submit_request(client.sign_actions(*orders, key=taker)) for _ in range(request_count)]
        expected += [event for future in futures for event in future.result().events if isinstance(event, furrow.Fill)]
    fills = [fill for block in reversed(list(client.iterate_fills())) for fill in block.fills]
    assert len(fills) == 5 * 256
    assert fills == sorted(expected, key=lambda fill: fill.trade_id)


def test_trade_streams_yield_verified_fills(client: furrow.BlockingClient, unused_keys: list[furrow.Key]) -> None:
    market = client.get_market(TRADES_MARKET)
    height = client.execute_actions(market.make_order("sell", "1000", "1")).height
    fill = client.execute_actions(market.make_order("buy", "1000", "1"), key=unused_keys.pop()).events[0]
    for selected in (market, None):
        updates = client.stream_trades(selected, furrow.Cursor(height, height))
        assert next(update.events for update in updates if update.events) == [fill]


def test_closed_orders_and_recent_trades_can_be_looked_up(
    client: furrow.BlockingClient, unused_keys: list[furrow.Key], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(history, "EVENTS_PER_PAGE", 1)
    market, taker = client.get_market(TRADES_MARKET), unused_keys.pop()
    orders = [market.make_order("sell", 1000 + index, "2", client_order_id=index) for index in range(3)]
    placed = client.execute_actions(*orders, furrow.CancelOrder(1)).events[:3]
    fills = [client.execute_actions(market.make_order("buy", 1000, "1"), key=taker).events[0] for _ in range(2)]
    for event, expected in zip(placed, [("filled", 20_000), ("cancelled", 0), ("open", 0)], strict=True):
        for order in (
            client.fetch_order_status(event.client_order_id),
            client.fetch_order_status_by_id(event.order_id),
        ):
            assert (order.status, order.filled_quantity) == expected
    assert client.fetch_order(0) is client.fetch_order_status(3) is None
    assert [block.events[0] for block in client.iterate_trades(market)][:2] == fills[::-1]


def test_mark_prices_and_funding_are_streamed_and_kept(start_localnet, tmp_path: Path) -> None:
    (tmp_path / "parameters.json").write_text('{"exchange": {"funding_interval_ms": 1000}}')
    localnet = start_localnet("--parameters", tmp_path / "parameters.json")
    maker, taker = create_funded_keys(localnet, 2)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, maker) as client:
        market = client.get_market(1)
        for key_file in localnet.description["oracle_key_files"]:
            prices = [client.get_market(index).make_oracle_price("999") for index in (0, 1)]
            client.execute_actions(
                furrow.UpdateOraclePrices(time.time_ns() // 10**6, prices), key=furrow.load_key(key_file)
            )
        client.execute_actions(market.make_order("buy", "1003", "100"))
        client.execute_actions(market.make_order("sell", "1003", "1"), key=taker)
        streamed: list[furrow.Event] = []
        for update in client.stream_prices(market, furrow.Cursor()):
            streamed += update.events
            if any(isinstance(event, furrow.FundingApplied) and event.rate_ppm > 0 for event in streamed):
                break
        assert furrow.MarkPriceUpdated(1, 99_900, False) in streamed
        state = client.fetch_market(market)
        assert (state.status, state.mark_price, state.oracle_price) == ("active", 99_900, 99_900)
        for event_type, method in {
            furrow.MarkPriceUpdated: client.iterate_mark_prices,
            furrow.FundingApplied: client.iterate_funding,
        }.items():
            expected = [event for event in streamed if isinstance(event, event_type)]
            events = [event for block in reversed(list(method(market))) for event in block.events]
            assert events[: len(expected)] == expected


def test_bot_can_read_its_risk_and_sees_a_market_pause(start_localnet, tmp_path: Path) -> None:
    (tmp_path / "parameters.json").write_text('{"exchange": {"max_oracle_age_ms": 4000}}')
    localnet = start_localnet("--parameters", tmp_path / "parameters.json")
    maker, taker = create_funded_keys(localnet, 2)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, taker) as client:
        market = client.get_market(0)
        client.execute_actions(market.make_order("buy", 1005, 1000), market.make_order("buy", 1003, 2000), key=maker)
        client.execute_actions(market.make_order("sell", 1000, 2000, client_order_id=1)).raise_for_rejection()
        assert client.fetch_order_status(1).average_fill_price == 100_400
        account = client.fetch_account()
        expected_price = (100_000 - account.equity / account.positions[0].size) / (
            1 + market.config.maintenance_margin_ppm / 1e6
        )
        assert account.positions[0].liquidation_price == pytest.approx(expected_price, abs=2)

        prices = furrow.UpdateOraclePrices(time.time_ns() // 10**6, [market.make_oracle_price(1000)])
        for key_file in localnet.description["oracle_key_files"]:
            client.submit_request(client.sign_actions(prices, key=furrow.load_key(key_file)))
        wait_until(lambda: client.fetch_market(market).predicted_funding_rate_ppm > 0, "funding accrues")
        updates, expected_event = (
            client.stream_prices(market, furrow.Cursor()),
            furrow.MarketStatusChanged(0, "stale", 100_000),
        )
        wait_until(lambda: expected_event in next(updates).events, "the market is paused")
        with pytest.raises(furrow.ActionRejectedError, match="market_stale.*oracles must publish"):
            client.execute_actions(market.make_order("sell", 1000, 1)).raise_for_rejection()


def tamper_with_page(frame: frames.ServerFrame) -> frames.ServerFrame:
    if isinstance(frame, frames.CommittedFrame):
        frame.pages[0].page = frame.pages[0].page[:-1] + b"\x7f"
    return frame


def omit_pages(frame: frames.ServerFrame) -> frames.ServerFrame:
    return dataclasses.replace(frame, pages=[]) if isinstance(frame, frames.CommittedFrame) else frame


def report_expired(frame: frames.ServerFrame) -> frames.ServerFrame:
    return frames.ExpiredFrame(frame.request_ids)


def report_refused(frame: frames.ServerFrame) -> frames.ServerFrame:
    return frames.RefusedFrame(frame.request_ids, "invalid_signature", 0, "a false refusal")


def report_unknown(frame: frames.ServerFrame) -> frames.ServerFrame:
    return frames.UnknownFrame(frame.request_ids)


def drop_frame(_frame: frames.ServerFrame) -> None:
    return None


@pytest.mark.parametrize(
    "filter_frame", [tamper_with_page, omit_pages, report_expired, report_refused, report_unknown, drop_frame]
)
def test_lying_validator_cannot_change_a_result(
    shared_localnet: Localnet, key: furrow.Key, filter_frame: FrameFilter
) -> None:
    async def withdraw(client: furrow.Client) -> None:
        result = await client.execute_actions(furrow.Withdraw(5))
        assert [event.amount for event in result.events] == [5]
        assert (await client.fetch_account()).last_sequence == 2

    run_behind_proxy(shared_localnet, key, filter_frame, withdraw, failover_timeout_s=1)


def test_expiry_needs_more_reports_than_there_can_be_liars(shared_localnet: Localnet, key: furrow.Key) -> None:
    endpoints = list_endpoints(shared_localnet)

    def submit_expired_request(endpoint_count: int, **settings: float) -> None:
        options = furrow.Settings(**settings)
        with furrow.BlockingClient(endpoints[:endpoint_count], shared_localnet.genesis_file, key, options) as client:
            request = client.sign_actions(furrow.CancelAll(), expiry_ms=time.time_ns() // 1_000_000 - 1)
            assert request.encoded  # No receipt disproves an exported request after its expiry.
            client.submit_request(request).result(TIMEOUT_S)

    with pytest.raises(furrow.RequestExpiredError):
        submit_expired_request(2)
    with pytest.raises(furrow.RequestExpiredError):
        submit_expired_request(1, max_faulty_endpoints=0)
    with pytest.raises(furrow.OutcomeUnknownError, match="of 2 required"):
        submit_expired_request(1, outcome_timeout_s=0.5)


def test_refusal_is_an_update_and_closing_leaves_the_outcome_unknown(client: furrow.BlockingClient) -> None:
    updates: queue.Queue[furrow.RequestUpdate] = queue.Queue()
    future = client.submit_request(client.sign_actions(furrow.CancelAll(), key=furrow.generate_key()), updates.put)
    assert updates.get(timeout=TIMEOUT_S).code == "unknown_account"
    client.close()
    with pytest.raises(furrow.OutcomeUnknownError, match="closed.*unknown_account"):
        future.result(TIMEOUT_S)
    with pytest.raises(furrow.FurrowError, match="the client is closed"):
        client.execute_actions(furrow.CancelAll())


def test_submission_waits_at_the_in_flight_limit(shared_localnet: Localnet, key: furrow.Key) -> None:
    endpoints, settings = list_endpoints(shared_localnet), furrow.Settings(max_in_flight_requests=1)
    with furrow.BlockingClient(endpoints, shared_localnet.genesis_file, key, settings) as client:
        first = client.submit_request(client.sign_actions(furrow.Withdraw(1)))
        second = client.submit_request(client.sign_actions(furrow.Withdraw(1)))
        assert first.result(TIMEOUT_S).height < second.result(TIMEOUT_S).height


def test_pending_result_of_another_block_is_retracted(shared_localnet: Localnet, key: furrow.Key) -> None:
    def change_block_id(frame: frames.ServerFrame) -> frames.ServerFrame:
        return dataclasses.replace(frame, block_id=bytes(32)) if isinstance(frame, frames.PendingFrame) else frame

    async def withdraw(client: furrow.Client) -> list[furrow.RequestUpdate]:
        updates: list[furrow.RequestUpdate] = []
        # A validator that falls behind can commit a block without a pending result.
        while not any(isinstance(update, furrow.PendingEvents) for update in updates):
            await client.execute_actions(furrow.Withdraw(5), on_update=updates.append)
        return [update for update in updates if isinstance(update, furrow.PendingEvents | furrow.Retraction)]

    *_, pending, retraction = run_behind_proxy(shared_localnet, key, change_block_id, withdraw, honest_endpoint_count=0)
    assert [(event.amount, event.account.sequence) for event in pending.events] == [(5, 0)]
    assert retraction == furrow.Retraction(bytes(32))


def test_pending_stream_content_is_retracted_with_its_connection(shared_localnet: Localnet, key: furrow.Key) -> None:
    def inject_fork(frame: frames.ServerFrame) -> frames.ServerFrame:
        stream = frames.AccountStream(key.public_key)
        if isinstance(frame, frames.SubscribedFrame) and frame.stream == stream:
            return frames.PendingStreamFrame(stream, 2**40, bytes(32), [], [])
        if not isinstance(frame, frames.StreamFrame):
            return frame
        return frames.UnsubscribedFrame(stream, None, "slow_reader", "")

    async def read_updates(client: furrow.Client) -> list[furrow.StreamUpdate]:
        async with aclosing(client.stream_account(include_pending=True)) as updates:
            return [await anext(updates) for _ in range(3)]

    pending, retraction, committed = run_behind_proxy(shared_localnet, key, inject_fork, read_updates)
    assert (pending, retraction) == (furrow.PendingEvents(2**40, bytes(32), []), furrow.Retraction(bytes(32)))
    assert isinstance(committed, furrow.CommittedEvents)


@pytest.mark.parametrize("lie", ["omit_middle_block", "omit_last_block", "omit_last_page", "change_events"])
def test_lying_validator_cannot_change_a_stream(
    shared_localnet: Localnet, client: furrow.BlockingClient, key: furrow.Key, lie: str
) -> None:
    cursor = furrow.make_account_cursor(client.fetch_account())
    futures = [client.submit_request(client.sign_actions(*[furrow.Withdraw(1)] * 100)) for _ in range(4)]
    results = [*(future.result(TIMEOUT_S) for future in futures), client.execute_actions(furrow.Withdraw(2))]
    expected = sorted((event for result in results for event in result.events), key=lambda e: e.account.sequence)
    omitted_height = results[-1 if lie == "omit_last_block" else 0].height

    def filter_frame(frame: frames.ServerFrame) -> frames.ServerFrame:
        if not isinstance(frame, frames.StreamFrame) or frame.proof is None:
            return frame
        if lie == "change_events":
            frame.events[0].amount = 999
        elif lie == "omit_last_page":
            frame.proof.pages.pop()
        elif frame.height == omitted_height:
            frame.events, frame.proof = [], None
        return frame

    async def read_events(other: furrow.Client) -> list[furrow.Event]:
        return await collect_events(other.stream_account(cursor), len(expected))

    assert run_behind_proxy(shared_localnet, key, filter_frame, read_events, audit_interval_s=0.2) == expected


def test_cursor_that_skips_an_event_is_an_error(client: furrow.BlockingClient) -> None:
    height = client.execute_actions(furrow.CancelAll()).height
    with pytest.raises(furrow.StreamError, match="sequence number 2 follows 0"):
        list(client.stream_account(furrow.Cursor(height, height, last_sequence=0)))


def test_first_order_example(shared_localnet: Localnet, client: furrow.BlockingClient, key: furrow.Key, tmp_path: Path):
    key.save_file(tmp_path / "trader.key")
    command = make_example_command("first_order.py", shared_localnet, tmp_path / "trader.key")
    output = subprocess.check_output(command, env=EXAMPLE_ENVIRONMENT, text=True, timeout=TIMEOUT_S)
    shared_localnet.wait_until_ready(int(output.removeprefix("committed at height ").split(":")[0]))
    assert [(order.price, order.resting_quantity) for order in client.fetch_open_orders()] == [(99950, 2500)]
