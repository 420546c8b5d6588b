"""Endless answers delay the Python client's query only for a bounded time."""

import asyncio

import pytest

import furrow
from furrow.epochs import EpochHistory
from furrow.poll import Answer, Poll
from furrow.transport import Transport
from test_python_offline import GENESIS


@pytest.mark.parametrize(("bytes_per_wait", "max_wait_s"), [(0, 7), (10**9, 20)])
def test_33_endless_answers_delay_a_query_for_a_bounded_time(monkeypatch, bytes_per_wait, max_wait_s):
    endpoints, timeouts_s = [str(index) for index in range(34)], []  # Never connects.
    transport = Transport(endpoints, furrow.Settings(), GENESIS, EpochHistory(GENESIS))

    async def fetch_answer(endpoint, _timeout_s):
        with transport.track_download(endpoint):
            return Answer(endpoint) if endpoint == endpoints[-1] else await asyncio.Future()

    async def skip_wait(tasks, timeout, **_options):
        await asyncio.sleep(0)
        timeouts_s.append(timeout)
        transport.received_bytes.update(dict.fromkeys(endpoints, bytes_per_wait))
        return {task for task in tasks if task.done()}, set()

    monkeypatch.setattr(asyncio, "wait", skip_wait)
    assert asyncio.run(Poll(transport, fetch_answer).find_answers()) == [Answer(endpoints[-1])]
    assert sum(timeouts_s[:-1]) < max_wait_s
