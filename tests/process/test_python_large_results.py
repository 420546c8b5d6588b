"""The Python client reads whatever has committed, but no faulty endpoint raises its limits."""

import asyncio

import pytest

import furrow
from furrow import codec, connection, frames, transport
from furrow.limit_scale import MAX_UNCONFIRMED_SCALE, SCALE_STEP, LimitScale
from localnet import TIMEOUT_S
from python_client_support import Proxy, QueryProxy, collect_events, list_endpoints, make_trade, run_with_proxies

FILL_COUNT = 200


@pytest.fixture(params=["bytes", "list_length"])
def low_limit(request, monkeypatch):
    """A receipt with FILL_COUNT fills exceeds it several times."""
    if request.param == "bytes":
        for module in (connection, transport):
            monkeypatch.setattr(module, "MAX_MESSAGE_BYTES", 2048)
    else:
        monkeypatch.setattr(codec, "MAX_LIST_LENGTH", 20)


@pytest.mark.usefixtures("low_limit")
def test_receipt_above_the_limits_is_returned_streamed_and_paged(shared_localnet, key, unused_keys):
    def make_client():
        settings = furrow.Settings(order_lifetime_s=20)
        return furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key, settings)

    with make_client() as client:
        market = client.get_market(0)
        for _ in range(FILL_COUNT // 10):
            client.execute_actions(*(market.make_order("sell", 1000, 1) for _ in range(10)))
        result = client.execute_actions(market.make_order("buy", 1000, FILL_COUNT), key=unused_keys.pop())
    shared_localnet.wait_until_ready(result.height)
    fills = [event for event in result.events if isinstance(event, furrow.Fill)]
    assert len(fills) == FILL_COUNT
    for read_fills in (
        lambda client: client.stream_trades(0, furrow.Cursor(result.height)).read_update(TIMEOUT_S).events,
        lambda client: next(client.iterate_fills()).fills,
        lambda client: next(client.iterate_trades(0)).events,
    ):
        with make_client() as client:
            assert read_fills(client) == fills


def test_frame_that_takes_longer_than_the_idle_timeout_everywhere_is_read(shared_localnet, client, key, unused_keys):
    result = make_trade(client, unused_keys.pop(), 1)

    class SlowProxy(Proxy):
        async def forward_server_frame(self, frame, socket):
            if isinstance(frame, frames.StreamFrame) and frame.events:
                await asyncio.sleep(6)
            await super().forward_server_frame(frame, socket)

    def read_events(other):
        return collect_events(other.stream_trades(1, furrow.Cursor(result.height)), 1)

    assert run_with_proxies(shared_localnet, key, [SlowProxy()], read_events) == result.events[:1]


def test_response_above_the_limit_is_never_read(shared_localnet, client, key, unused_keys, monkeypatch):
    shared_localnet.wait_until_ready(make_trade(client, unused_keys.pop(), 2).height)
    monkeypatch.setattr(transport, "MAX_MESSAGE_BYTES", 2048)
    proxy = QueryProxy(lambda _path, body: body.update(padding=" " * 4096))

    def read_fills(client):
        return anext(client.iterate_fills(), None)

    with pytest.raises(furrow.UnavailableError, match="exceeds 2048 bytes"):
        run_with_proxies(shared_localnet, key, [proxy], read_fills, query_timeout_s=10)
    assert run_with_proxies(shared_localnet, key, [proxy], read_fills, max_faulty_endpoints=0).fills


def test_faulty_endpoints_cannot_raise_a_limit_that_correct_ones_meet():
    limit = LimitScale(agreement_count=3)
    for endpoint in "abab":
        limit.record_excess(endpoint, 1)
    assert limit.get_scale() == 1
    for endpoint in "cdef":
        limit.record_excess(endpoint, 1)
    assert limit.get_scale() == SCALE_STEP
    for _ in range(9):
        limit.record_excess("a", limit.get_scale())
        limit.accept_excess(["a"])
    assert limit.get_scale() == MAX_UNCONFIRMED_SCALE
