"""A market maker with many requotes in flight, through refusals and a failover."""

import asyncio
import itertools
import random
import time

import pytest

import furrow
from furrow import answers, frames
from python_client_support import Proxy, create_funded_keys, decode_request, run_with_proxies

REQUOTE_INTERVAL_S = 0.02
IN_FLIGHT_COUNT = 50
REQUOTE_COUNT = 500
# The last cancel-all can supersede the requotes of one order lifetime, so those follow the ones that are counted.
FINAL_REQUOTE_COUNT = 150
REFUSAL_SHARE = 0.1


class LossyProxy(Proxy):
    """Refuses REFUSAL_SHARE of the requests, and delays the results so that IN_FLIGHT_COUNT requotes are undecided."""

    def __init__(self, chain_id, generator):
        super().__init__()
        self.chain_id, self.generator, self.refusal_count, self.tasks = chain_id, generator, 0, []

    async def forward_client_frame(self, frame, upstream, socket):
        for encoded in [entry for entry in getattr(frame, "requests", ()) if self.generator.random() < REFUSAL_SHARE]:
            frame.requests.remove(encoded)
            self.refusal_count += 1
            request_id = decode_request(self.chain_id, encoded).request_id
            await self.forward_server_frame(frames.RefusedFrame([request_id], "overloaded", 250, ""), socket)
        await super().forward_client_frame(frame, upstream, socket)

    async def forward_server_frame(self, frame, socket):
        if isinstance(frame, frames.CommittedFrame):
            self.tasks.append(asyncio.create_task(self.forward_delayed_frame(frame, socket)))
        else:
            await super().forward_server_frame(frame, socket)

    async def forward_delayed_frame(self, frame, socket):
        await asyncio.sleep(IN_FLIGHT_COUNT * REQUOTE_INTERVAL_S)
        if not socket.closed:
            await super().forward_server_frame(frame, socket)


class CancelDroppingProxy(Proxy):
    """The first such proxy to get a request claims to accept it, and drops it."""

    def __init__(self, chain_id, dropped_ids):
        super().__init__()
        self.chain_id, self.dropped_ids = chain_id, dropped_ids

    async def forward_client_frame(self, frame, upstream, socket):
        if isinstance(frame, frames.SubmitFrame) and not self.dropped_ids:
            self.dropped_ids.append(decode_request(self.chain_id, frame.requests.pop(0)).request_id)
            await self.forward_server_frame(frames.AcceptedFrame(self.dropped_ids), socket)
        await super().forward_client_frame(frame, upstream, socket)


def make_requote(index, style):
    """With `one_market`, each requote repeats the previous one's cancel. Otherwise each waits for the previous one."""
    market = index % 2 if style == "two_markets" else 0
    cancels = [furrow.CancelAllInMarket(market)]
    if style == "by_id":
        cancels = [furrow.CancelOrder(2 * index), furrow.CancelOrder(2 * index + 1)]
    quotes = enumerate((("buy", 99_000), ("sell", 101_000)), 2 * index + 2)
    return [*cancels, *(furrow.PlaceOrder(market, *quote, 200, order_id, "post_only") for order_id, quote in quotes)]


@pytest.mark.parametrize("style", ["one_market", "two_markets", "by_id"])
def test_maker_keeps_quoting_and_its_last_cancel_all_leaves_no_order(localnet, style):
    (key,) = create_funded_keys(localnet, 1)
    chain_id, generator = furrow.load_genesis(localnet.genesis_file).chain_id, random.Random(1)
    proxies, in_flight_counts = [LossyProxy(chain_id, generator) for _ in localnet.validators], []

    async def run_maker(client):
        futures, updates, start_time = [], [], time.monotonic()
        for index in range(REQUOTE_COUNT + FINAL_REQUOTE_COUNT):
            futures.append(
                await client.submit_request(client.sign_actions(*make_requote(index, style)), updates.append)
            )
            in_flight_counts.append(sum(not future.done() for future in futures))
            if index == REQUOTE_COUNT // 2:
                endpoint = next(entry.endpoint for entry in reversed(updates) if isinstance(entry, furrow.Accepted))
                localnet.validators[[proxy.url for proxy in proxies].index(endpoint)].kill_process()
            await asyncio.sleep(start_time + (index + 1) * REQUOTE_INTERVAL_S - time.monotonic())
        (await client.execute_actions(furrow.CancelAll())).raise_for_rejection()
        outcomes = await asyncio.gather(*futures, return_exceptions=True)
        assert await client.fetch_open_orders() == []
        return outcomes

    outcomes = run_with_proxies(localnet, key, proxies, run_maker)
    assert set(map(type, outcomes)) <= {furrow.Result, furrow.RequestRefusedError, furrow.RequestExpiredError}
    results = [outcome for outcome in outcomes if isinstance(outcome, furrow.Result)]
    assert all(isinstance(event, furrow.OrderPlaced) for result in results for event in result.events[-2:])
    sequences = [result.events[-1].account.sequence for result in results]
    assert sequences == sorted(sequences)
    refusal_count = sum(proxy.refusal_count for proxy in proxies)
    max_gap_ms = max(second.time_ms - first.time_ms for first, second in itertools.pairwise(results))
    print(f"{style}: {len(results)} requotes executed, {refusal_count} refusals, longest gap {max_gap_ms} ms")
    assert max(in_flight_counts) >= IN_FLIGHT_COUNT and refusal_count >= REFUSAL_SHARE * REQUOTE_COUNT
    for start_index in range(0, REQUOTE_COUNT, IN_FLIGHT_COUNT):
        window = outcomes[start_index : start_index + IN_FLIGHT_COUNT]
        assert sum(isinstance(outcome, furrow.Result) for outcome in window) >= len(window) / 2, (start_index, window)


def test_requotes_behind_a_lost_cancel_are_resent_without_a_timeout(localnet, monkeypatch):
    monkeypatch.setattr(answers, "MIN_RESULT_TIMEOUT_S", 3600)
    (key,) = create_funded_keys(localnet, 1)
    chain_id, dropped_ids = furrow.load_genesis(localnet.genesis_file).chain_id, []
    proxies = [CancelDroppingProxy(chain_id, dropped_ids) for _ in localnet.validators]

    async def send_requotes(client):
        requests = [client.sign_actions(*make_requote(index, "by_id")) for index in range(10)]
        await asyncio.gather(*[await client.submit_request(request) for request in requests])
        return sorted(order.client_order_id for order in await client.fetch_open_orders())

    settings = {"failover_timeout_s": 3600, "order_lifetime_s": 30}
    assert run_with_proxies(localnet, key, proxies, send_requotes, **settings) == [20, 21]
    assert len(dropped_ids) == 1
